"""The most frequent value of each column, estimated from a sample of the rows."""

import msgspec
import numpy as np

from detnewton.numerics.split_rows import SplitRows


class ColumnModes(msgspec.Struct, frozen=True, eq=False, array_like=True):
    weight_sum: float
    sample_count: int
    entries: np.ndarray
    """Column indices, then values, then their shares of `weight_sum`. A column without a repeated value has none."""

    def get_entries(self) -> np.ndarray:
        return self.entries.reshape(3, -1)

    def is_well_formed(self, feature_count: int) -> bool:
        if len(self.entries) % 3 or not np.isfinite(self.entries).all():
            return False
        columns = self.get_entries()[0]
        has_rows = 0 < self.weight_sum < np.inf and self.sample_count > 0
        return has_rows and bool(((columns >= 0) & (columns < feature_count)).all())


def sample_repeated_values(rows: SplitRows, sample_count: int) -> list[ColumnModes]:
    """Return parts for `combine_modes`, which list every value that repeats in a sample of `sample_count` rows."""
    parts, max_value = [], float(np.finfo(np.float32).max)
    for part in (part for part in rows.slices if part.weight_sum > 0):
        block = part.block
        count = min(block.row_count, max(16, sample_count * block.row_count // rows.row_count))
        indices = np.random.default_rng(block.first_row).choice(block.row_count, count, replace=False)
        if not len(indices := indices[block.weights[indices] > 0]):
            continue
        cells = np.ascontiguousarray(block.get_cells(indices).T)
        cells.sort()
        is_repeated = cells[:, 1:] == cells[:, :-1]
        columns, edges = np.nonzero(np.diff(is_repeated, prepend=False, append=False))
        columns, first, last = columns[::2], edges[::2], edges[1::2]
        values = np.clip(block.shifts[columns] + block.units[columns] * cells[columns, first], -max_value, max_value)
        entries = np.concatenate([columns, values, (last - first + 1) / len(indices)], dtype=np.float32)
        parts.append(ColumnModes(part.weight_sum, len(indices), entries))
    return parts


def combine_modes(parts: list[ColumnModes]) -> ColumnModes:
    """Add the shares of equal values, and keep the most frequent value of each column."""
    weight_sum = sum(part.weight_sum for part in parts)
    columns, values, shares = np.hstack([part.get_entries() for part in parts])
    shares = shares * np.repeat([p.weight_sum / weight_sum for p in parts], [len(p.entries) // 3 for p in parts])
    keys = columns.astype(np.int64) << 32 | values.view(np.uint32)
    order = np.argsort(keys)
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    entries = np.array([columns[order[starts]], values[order[starts]], np.add.reduceat(shares[order], starts)])
    entries = entries[:, np.lexsort((-entries[2], entries[0]))]
    entries = entries[:, np.diff(entries[0], prepend=-1) > 0]
    return ColumnModes(weight_sum, sum(part.sample_count for part in parts), entries.astype(np.float32).ravel())
