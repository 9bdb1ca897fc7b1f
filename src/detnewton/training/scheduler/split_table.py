"""The split table: the splits of a retrain's snapshots under consecutive indices, as arrays."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import accumulate, chain, groupby, islice

import numpy as np
from msgspec.structs import replace

from detnewton.formats.settings import TrainingSettings, compute_decay
from detnewton.formats.split_table import SplitRecord
from detnewton.formats.splits import Split, SplitSize, SplitSummary
from detnewton.training.scheduler.messages import SplitFailure, compute_split_key
from detnewton.training.scheduler.snapshot_table import SnapshotTable


class SplitTable:
    """Sizes have the shape (2, count): row counts, and weight sums without decay. They are NaN where unknown."""

    def __init__(
        self,
        tables: list[SnapshotTable],
        snapshots: list[str],
        settings: TrainingSettings,
        snapshot_ages: tuple[int, ...] = (),
    ) -> None:
        """`tables` are by age. A checkpoint that has no table digests holds one table for all ages."""
        self.tables = tables
        self.snapshots = snapshots
        self.settings = settings
        self.snapshot_ages = snapshot_ages
        self.revision = 0
        self.offsets = [0, *accumulate(len(table.records) for table in tables)]
        self.shard_offsets = [0, *accumulate(len(table.shards) for table in tables)]
        self.shards = list(chain.from_iterable(table.shards for table in tables))
        self.records = list(chain.from_iterable(table.records for table in tables))
        """Their `shard_index` is that in their snapshot's table."""

        values = np.hstack([table.shard_values.T for table in tables])
        self.ages = values[0].astype(np.intp) + np.repeat(np.arange(len(tables)), np.diff(self.shard_offsets))
        self._snapshot_decays = [compute_decay(age, settings.half_life, snapshot_ages) for age in range(len(snapshots))]
        self.decays = np.array(self._snapshot_decays)[self.ages]
        self.name_counts, self.is_exact, self.declared_sizes = values[1].astype(int), values[2] > 0, values[3:]
        """These and the two above are by shard. Those below are by split."""

        values = self._values = np.hstack([table.split_values.T for table in tables])
        self.shard_indices = values[0].astype(np.intp) + np.repeat(self.shard_offsets[:-1], np.diff(self.offsets))
        self.byte_counts, self.is_active, self.is_placeholder = values[1], values[2] > 0, values[3] > 0
        self.sizes, self.training_row_counts = values[4:6], values[6]
        self.selected_sizes = values[11:13]
        """Those of the rows that `where` selects. Until a split is loaded, any of its rows may be selected."""
        self.training_weights, self.squared_weights = values[7], values[8]
        self.training_weights *= self.decays[self.shard_indices]
        self.squared_weights *= self.decays[self.shard_indices] ** 2
        self.split_ages = np.repeat(np.arange(len(tables)), np.diff(self.offsets))
        self._keys = np.concatenate([table.keys for table in tables])
        for table, keys in zip(tables, np.split(self._keys, self.offsets[1:-1]), strict=True):
            table.keys = keys  # A view, so that later retrains find the keys that this one computes.

    def __len__(self) -> int:
        return len(self.records)

    def get_keys(self, indices: Sequence[int] | np.ndarray) -> np.ndarray:
        indices = np.asarray(indices, np.intp)
        for index in indices[self._keys[indices] == 0].tolist():
            self._keys[index] = compute_split_key(self.tables[self.get_age(index)].snapshot, self.get_split(index))
        return self._keys.take(indices)

    def get_key(self, index: int) -> int:
        return int(self._keys.item(index) or self.get_keys([index])[0])

    def find_indices(self, keys: Iterable[int]) -> np.ndarray:
        """Return the sorted indices of those of `keys` that are in the table."""
        (known_keys, indices), values = self._key_index, np.fromiter(keys, np.uint64)
        if not len(known_keys):
            return indices
        positions = known_keys[:-1].searchsorted(values := np.sort(values))
        return np.sort(indices[positions[known_keys[positions] == values]])

    @cached_property
    def _key_index(self) -> tuple[np.ndarray, np.ndarray]:
        keys = self.get_keys(indices := np.flatnonzero(~self.is_placeholder))
        order = keys.argsort()
        return keys[order], indices[order]

    def get_age(self, index: int) -> int:
        return int(self.split_ages.item(index))

    def get_split(self, index: int) -> Split:
        split = self.records[index].split
        assert split is not None, f"split {index} is a placeholder"
        return split

    def build_mask(self, indices: Iterable[int]) -> np.ndarray:
        mask = np.zeros(len(self), bool)
        mask[np.fromiter(indices, np.intp)] = True
        return mask

    def divide_by_snapshot(self, values: np.ndarray) -> Iterator[tuple[SnapshotTable, np.ndarray]]:
        """Yield each snapshot's table with its range of `values`, which are by split."""
        return zip(self.tables, np.split(values, self.offsets[1:-1]), strict=True)

    def sum_squared_impression_weights(self, mask: np.ndarray) -> float | None:
        """Return `RoundInputs.squared_impression_weight_sum` of the loaded splits in `mask`."""
        is_counted = np.isin(self.split_ages, self.split_ages[mask & (self._values[13] > 0)])
        squares = np.where(is_counted, self.decays[self.shard_indices] * self.training_weights, self.squared_weights)
        return float(squares[mask].sum()) if is_counted.any() else None

    def find_shards(self, mask: np.ndarray) -> np.ndarray:
        """Return, by shard, whether one of its splits is in `mask`."""
        return np.bincount(self.shard_indices[mask], minlength=len(self.shards)) > 0

    def list_shard_names(self, shard_mask: np.ndarray, limit: int | None = None) -> list[str]:
        indices = np.flatnonzero(shard_mask)[:limit].tolist()
        return sorted(islice((self._add_snapshot(i, name) for i in indices for name in self.shards[i].names), limit))

    def group_by_name(self, mask: np.ndarray, limit: int | None = None) -> dict[str, list[int]]:
        """Group the first `limit` splits in `mask` under their shard's name if it has no others, or else by path."""
        has_others, groups = self.find_shards(self.is_active & ~mask), defaultdict(list)
        for index in np.flatnonzero(mask)[:limit].tolist():
            shard_index, split = self.shard_indices[index], self.records[index].split
            paths = [file.path for file in split.files] if split and has_others[shard_index] else []
            for name in paths or self.shards[shard_index].names:
                groups[self._add_snapshot(shard_index, name)].append(index)
        return dict(sorted(groups.items()))

    def find_shard_errors(self) -> dict[int, SplitFailure]:
        """Return `SnapshotTable.shard_errors` by split."""
        return {
            offset + index: error
            for table, offset in zip(self.tables, self.offsets, strict=False)
            for shard_index, error in table.shard_errors.items()
            for index in table.list_shard_splits(shard_index)
        }

    def set_columns(self, columns_digest: str) -> None:
        """Forget the summaries that were made with other features."""
        for table, offset in zip(self.tables, self.offsets, strict=False):
            if table.columns_digest not in ("", columns_digest):
                self._set_records({i: replace(record, summary=None) for i, record in enumerate(table.records, offset)})
            table.columns_digest = columns_digest

    def set_size(self, index: int, size: SplitSize) -> None:
        """Record a measurement, unless the split has been loaded. Of two that differ, the larger counts."""
        record = self.records[index]
        row_counts = [value for value in (record.size.row_count, size.row_count) if value is not None]
        weight_sums = [value for value in (record.size.weight_sum, size.weight_sum) if value is not None]
        merged = SplitSize(max(row_counts, default=None), max(weight_sums, default=None))
        is_valid = all(0 <= value < math.inf for value in (*row_counts, *weight_sums))
        if record.summary is None and merged != record.size and is_valid:
            self._set_records({index: replace(record, size=merged)})

    def set_summaries(self, summaries: dict[int, SplitSummary], worker: str, site: str) -> None:
        records = {}
        for index, summary in summaries.items():
            old, size = self.records[index], SplitSize(summary.row_count, summary.weight_sum)
            records[index] = SplitRecord(old.shard_index, old.split, size, summary, worker, site)
        self._set_records(records)

    def _set_records(self, records: dict[int, SplitRecord]) -> None:
        for age, group in groupby(sorted(records), self.split_ages.item):
            indices, offset, decay = list(group), self.offsets[age], self._snapshot_decays[age]
            values = self.tables[age].set_records({index - offset: records[index] for index in indices})
            self._values[4:, indices] = (values * (1, 1, 1, decay, decay**2, 1, 1, 1, 1, 1)).T
            for index in indices:
                self.records[index] = records[index]
            self.revision += 1

    def _add_snapshot(self, shard_index: int, name: str) -> str:
        return f"{self.snapshots[age]}/{name}" if (age := self.ages[shard_index]) else name
