"""A summary of a numeric column that, up to rounding, does not depend on how its cells are divided or ordered."""

import math
import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from detnewton.numerics.layout import SKETCH_TAIL_SIZE
from detnewton.numerics.native import call_kernel
from detnewton.objective.column_histogram import (
    build_histogram,
    count_histogram_cells,
    merge_histograms,
    sample_quantiles,
)

_VALUE_COUNT = 2 * SKETCH_TAIL_SIZE
_SKETCH_FORMAT = struct.Struct(f"<{2 * _VALUE_COUNT + 3}d")
"""The lowest and the highest distinct values, then their counts, then the other cells' count, mean and variance."""
_MAX_PENDING_COUNT = 256
_PROBABILITIES = np.array([1, 3, 5]) / 6
_MAX_NEAR_DISTANCE = 2
"""From the interval between the outer quantiles, in multiples of its width."""
_MAX_DISTANCE_RATIO = 16
"""Of the outer quantiles' distances from the median. It applies if outliers are over a sixth of the cells."""


class _ColumnSum:
    """Merges the summaries of each column in batches."""

    def __init__(self, merge_summaries: Callable[[Sequence[bytes]], bytes]) -> None:
        self._merge_summaries = merge_summaries
        self._summaries: dict[str, list[bytes]] = defaultdict(list)

    def add_columns(self, summaries: Mapping[str, bytes]) -> None:
        for name, summary in summaries.items():
            self._summaries[name].append(summary)
            if len(self._summaries[name]) > _MAX_PENDING_COUNT:
                self._merge_column(name)

    def merge_columns(self) -> dict[str, bytes]:
        return {name: self._merge_column(name) for name in sorted(self._summaries)}

    def _merge_column(self, name: str) -> bytes:
        if len(self._summaries[name]) > 1:
            self._summaries[name] = [self._merge_summaries(self._summaries[name])]
        return self._summaries[name][0]


class SketchSum(_ColumnSum):
    def __init__(self) -> None:
        super().__init__(_merge_sketches)
        self.histograms = _ColumnSum(merge_histograms)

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
        self.histograms.add_columns({name: build_histogram(cells)})


class Quantiles(NamedTuple):
    """At `_PROBABILITIES`."""

    low: float
    median: float
    high: float

    def is_near(self, value: float) -> bool:
        distance = _MAX_NEAR_DISTANCE * (self.high - self.low)
        return self.low - distance <= value <= self.high + distance


def estimate_quantiles(sketch: bytes, histogram: bytes | None) -> Quantiles | None:
    """Return None if the column has no cell.

    The median of `sketch` moves exactly with a constant that is added to the column, so it is preferred. Unless it is
    exact, it is a mean, and `histogram` must confirm it. That lacks the splits of workers of release 0.5.0.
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
    cell_count = count + sum(tail_count for _, tail_count in tail_items)
    if not count or histogram is None or count_histogram_cells(histogram) < _PROBABILITIES[0] * cell_count:
        return estimate
    sampled = _estimate_histogram_quantiles(histogram)
    is_exact = not SKETCH_TAIL_SIZE <= indices[1] < SKETCH_TAIL_SIZE + len(_PROBABILITIES)
    return sampled._replace(median=estimate.median) if is_exact or sampled.is_near(estimate.median) else sampled


def _estimate_histogram_quantiles(histogram: bytes) -> Quantiles:
    samples = sample_quantiles(histogram, _PROBABILITIES)
    low, median, high = (float(np.quantile(values, 0.5, method="lower")) for values in samples)
    deviation = np.quantile(np.abs(samples[1] - median), 0.5, method="lower")  # One bin may hold all three quantiles.
    distances = np.maximum([median - low, high - median], deviation)
    below, above = np.minimum(distances, _MAX_DISTANCE_RATIO * distances.min()).tolist()
    return Quantiles(median - below, median, median + above)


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
