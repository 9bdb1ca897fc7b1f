"""A summary of a numeric column that, up to rounding, does not depend on how its cells are divided or ordered."""

import math
import struct
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from detnewton.numerics.layout import SKETCH_TAIL_SIZE
from detnewton.numerics.native import call_kernel

_VALUE_COUNT = 2 * SKETCH_TAIL_SIZE
_SKETCH_FORMAT = struct.Struct(f"<{2 * _VALUE_COUNT + 3}d")
"""The lowest and the highest distinct values, then their counts, then the other cells' count, mean and variance."""
_MAX_PENDING_COUNT = 256
_PROBABILITIES = np.array([1, 3, 5]) / 6


class SketchSum:
    def __init__(self) -> None:
        self._sketches: dict[str, list[bytes]] = defaultdict(list)

    def add_values(self, name: str, values: np.ndarray) -> None:
        """Cells that are missing or out of range do not count."""
        cells = np.ascontiguousarray(values, np.float32 if values.dtype == np.float32 else np.float64)
        extremes, counts, interior = (
            np.empty(2 * SKETCH_TAIL_SIZE, cells.dtype),
            np.zeros(2 * SKETCH_TAIL_SIZE),
            np.zeros(3),
        )
        call_kernel("sketch_column", cells, extremes, counts, interior)
        # With few distinct values, the two tails overlap. Adding 0.0 removes the sign of a zero.
        pairs = zip(extremes.tolist(), counts.tolist(), strict=True)
        tail_items = sorted({(value + 0.0, count) for value, count in pairs if math.isfinite(value)})
        self.add_columns({name: _pack_sketch(tail_items, interior.tolist())})

    def add_columns(self, sketches: Mapping[str, bytes]) -> None:
        for name, sketch in sketches.items():
            self._sketches[name].append(sketch)
            if len(self._sketches[name]) > _MAX_PENDING_COUNT:
                self._merge_column(name)

    def merge_columns(self) -> dict[str, bytes]:
        return {name: self._merge_column(name) for name in sorted(self._sketches)}

    def _merge_column(self, name: str) -> bytes:
        if len(self._sketches[name]) > 1:
            self._sketches[name] = [_merge_sketches(self._sketches[name])]
        return self._sketches[name][0]


def estimate_quantiles(sketch: bytes) -> list[float] | None:
    """Return the quantiles at 1/6, 1/2 and 5/6, or None if the column has no cell."""
    *_, count, mean, variance = fields = _SKETCH_FORMAT.unpack(sketch)
    if not (tail_items := _sum_counts([fields])):
        return None
    values, counts = np.transpose(tail_items)
    if count:
        estimates = np.clip(
            mean + math.sqrt(variance) * np.array([-1, 0, 1]), *values[SKETCH_TAIL_SIZE - 1 : SKETCH_TAIL_SIZE + 1]
        )
        values = np.insert(values, SKETCH_TAIL_SIZE, _round_like_cells(estimates, values))
        counts = np.insert(3 * counts, SKETCH_TAIL_SIZE, [count] * 3)
    return list(map(float, values[counts.cumsum().searchsorted(_PROBABILITIES * counts.sum())]))


def _round_like_cells(estimates: np.ndarray, cells: np.ndarray) -> np.ndarray:
    """A fill value with more digits than the cells would double the memory of a column of integers or float32."""
    if not ((cells - cells[SKETCH_TAIL_SIZE]) % 1).any():
        estimates = cells[SKETCH_TAIL_SIZE] + np.round(estimates - cells[SKETCH_TAIL_SIZE])
    with np.errstate(over="ignore"):
        return estimates.astype(np.float32) if (cells.astype(np.float32) == cells).all() else estimates


def _pack_sketch(tail_items: Sequence[tuple[float, float]], interior: Sequence[float]) -> bytes:
    values, counts = zip(*tail_items, *[(0.0, 0.0)] * (_VALUE_COUNT - len(tail_items)), strict=True)
    return _SKETCH_FORMAT.pack(*values, *counts, *interior)


def _sum_counts(unpacked_sketches: Iterable[Sequence[float]]) -> list[tuple[float, float]]:
    """Return the distinct tail values that have a count, in ascending order, each with its total count."""
    totals: dict[float, float] = defaultdict(float)
    for fields in unpacked_sketches:
        for value, count in zip(fields[:_VALUE_COUNT], fields[_VALUE_COUNT:], strict=False):
            totals[value] += count
    return sorted(item for item in totals.items() if item[1] > 0)


def _merge_sketches(sketches: Sequence[bytes]) -> bytes:
    """It runs for every column of every split, mostly on two sketches, for which NumPy is several times slower."""
    unpacked_sketches = list(map(_SKETCH_FORMAT.unpack, sketches))
    tail_items, inner = _sum_counts(unpacked_sketches), slice(SKETCH_TAIL_SIZE, -SKETCH_TAIL_SIZE)
    parts = [fields[-3:] for fields in unpacked_sketches] + [(count, value, 0.0) for value, count in tail_items[inner]]
    del tail_items[inner]
    total_count = math.fsum(count for count, _, _ in parts)
    mean = math.fsum(count * value for count, value, _ in parts) / (total_count or 1)
    square_total = math.fsum(count * (variance + (value - mean) ** 2) for count, value, variance in parts)
    return _pack_sketch(tail_items, (total_count, mean, square_total / (total_count or 1)))
