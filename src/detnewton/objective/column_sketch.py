"""A summary of a numeric column that, up to rounding, does not depend on how its cells are divided or ordered."""

import math
import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from detnewton.numerics.layout import SKETCH_TAIL_SIZE
from detnewton.numerics.native import call_kernel
from detnewton.objective.order_statistics import build_order_statistics, decode_order_statistics, merge_order_statistics

_VALUE_COUNT = 2 * SKETCH_TAIL_SIZE
_SKETCH_FORMAT = struct.Struct(f"<{2 * _VALUE_COUNT + 3}d")
"""The lowest and the highest distinct values, then their counts, then the other cells' count, mean and variance."""
_MAX_PENDING_COUNT = 256
_PROBABILITIES = np.array([1, 3, 5]) / 6
RANK_SHARES = np.array([1 / 6, 0.47, 5 / 6])
"""For inexact ranks. At exactly 1/2, their error would decide between the two values of a balanced flag."""
_MAX_NEAR_DISTANCE = 2
"""From the interval between the outer quantiles, in multiples of its width."""
_MAX_DISTANCE_RATIO = 16
"""Of the outer quantiles' distances from the median. It applies if outliers are over a sixth of the cells."""
_MIN_STEP_SHARE, _ROUNDING_OFFSET = 3**-0.5, 5**-0.5
"""See `_round_to_grid`. Both are irrational, so that no column of round numbers is on a boundary."""


class _ColumnSum:
    """Merges the summaries of each column in batches, and then the batches, so that errors do not accumulate."""

    def __init__(self, merge_summaries: Callable[[Sequence[bytes]], bytes]) -> None:
        self._merge_summaries = merge_summaries
        self._pending: dict[str, list[bytes]] = defaultdict(list)
        self._batches: dict[str, list[bytes]] = defaultdict(list)

    def add_columns(self, summaries: Mapping[str, bytes]) -> None:
        for name, summary in summaries.items():
            self._pending[name].append(summary)
            if len(self._pending[name]) > _MAX_PENDING_COUNT:
                self._batches[name].append(self._merge_summaries(self._pending[name]))
                self._pending[name] = []

    def merge_columns(self) -> dict[str, bytes]:
        return {name: self._merge_column(name) for name in sorted(self._pending)}

    def _merge_column(self, name: str) -> bytes:
        summaries = self._batches.pop(name, []) + self._pending[name]
        self._pending[name] = [self._merge_summaries(summaries)] if len(summaries) > 1 else summaries
        return self._pending[name][0]


class SketchSum(_ColumnSum):
    def __init__(self) -> None:
        super().__init__(_merge_sketches)
        self.order_statistics = _ColumnSum(merge_order_statistics)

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
        self.order_statistics.add_columns({name: build_order_statistics(cells)})


class Quantiles(NamedTuple):
    """At `_PROBABILITIES`."""

    low: float
    median: float
    high: float

    def is_near(self, value: float, distance_factor: float = 1.0) -> bool:
        distance = distance_factor * _MAX_NEAR_DISTANCE * (self.high - self.low)
        return self.low - distance <= value <= self.high + distance

    def exclude_outliers(self) -> "Quantiles":
        """Limit the distance of each outer quantile from the median to a multiple of the other one's."""
        low, median, high = self
        max_distance = _MAX_DISTANCE_RATIO * min(median - low, high - median)
        return Quantiles(max(low, median - max_distance), median, min(high, median + max_distance))


def estimate_quantiles(sketch: bytes, order_statistics: bytes) -> Quantiles | None:
    """Return None if the column has no cell.

    The median of `sketch` does not depend on the cells' division, so it is preferred. Unless it is exact, it is a mean,
    and `order_statistics` must confirm it.
    """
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
    indices = counts.cumsum().searchsorted(_PROBABILITIES * counts.sum())
    estimate = Quantiles(*values[indices].tolist())
    if not count:
        return estimate
    _, ranked = decode_order_statistics(order_statistics)
    quantiles = Quantiles(*ranked[(RANK_SHARES * len(ranked)).astype(np.intp)].tolist()).exclude_outliers()
    is_exact = not SKETCH_TAIL_SIZE <= indices[1] < SKETCH_TAIL_SIZE + len(_PROBABILITIES)
    if is_exact or quantiles.is_near(estimate.median):
        return quantiles._replace(median=estimate.median)
    median = _round_to_grid(quantiles, [value for value, _ in tail_items])
    with np.errstate(over="ignore"):
        is_single = (ranked.astype(np.float32) == ranked).all()
    return quantiles._replace(median=float(np.float32(median)) if is_single else median)


def _round_to_grid(quantiles: Quantiles, tail_values: list[float]) -> float:
    """Return a value near the median that the error of the ranks, and thus the cells' division, rarely changes.

    The grid passes through the nearest of `tail_values`. Its step is a power of 4 near the width of `quantiles`.
    """
    low, median, high = quantiles
    if low == high:
        return median
    step = 4.0 ** math.ceil(math.log(_MIN_STEP_SHARE * (high - low), 4))
    phase = math.fmod(min(tail_values, key=lambda value: abs(value - median)), step)
    return phase + step * math.floor((median - phase) / step + _ROUNDING_OFFSET)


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
