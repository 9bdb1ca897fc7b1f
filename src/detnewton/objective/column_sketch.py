"""A summary of a numeric column that, up to rounding, does not depend on how its cells are divided or ordered."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from detnewton.numerics.layout import SKETCH_TAIL_SIZE
from detnewton.numerics.native import call_kernel

_SKETCH_TYPE = np.dtype([("tails", "<f8", (2, 2 * SKETCH_TAIL_SIZE)), ("interior", "<f8", 3)])
"""The lowest and the highest distinct values with their counts, then the other cells' count, mean and variance."""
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
        tails = list(zip(*tail_items, *[(0.0, 0.0)] * (2 * SKETCH_TAIL_SIZE - len(tail_items)), strict=True))
        self.add_columns({name: np.array((tails, interior), _SKETCH_TYPE).tobytes()})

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
    ((tails, (count, mean, variance)),) = np.frombuffer(sketch, _SKETCH_TYPE)
    values, counts = _sum_counts(*tails)
    if not len(values):
        return None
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


def _sum_counts(values: np.ndarray, counts: np.ndarray) -> np.ndarray:
    """Return the distinct values that have a count, in ascending order, and their total counts."""
    distinct_values, indices = np.unique(values[counts > 0], return_inverse=True)
    return np.array([distinct_values, np.bincount(indices, counts[counts > 0])])


def _merge_sketches(sketches: Sequence[bytes]) -> bytes:
    table = np.frombuffer(b"".join(sorted(sketches)), _SKETCH_TYPE)
    tails = _sum_counts(table["tails"][:, 0], table["tails"][:, 1])
    inner_values, inner_counts = tails[:, SKETCH_TAIL_SIZE:-SKETCH_TAIL_SIZE]
    counts, means, variances = np.hstack([table["interior"].T, [inner_counts, inner_values, 0 * inner_counts]])
    interior = [0.0, 0.0, 0.0]
    if counts.any():
        mean = np.average(means, weights=counts)
        interior = [counts.sum(), mean, np.average(variances + (means - mean) ** 2, weights=counts)]
    tails = np.delete(tails, slice(SKETCH_TAIL_SIZE, -SKETCH_TAIL_SIZE), axis=1)
    tails = np.hstack([tails, np.zeros((2, 2 * SKETCH_TAIL_SIZE - tails.shape[1]))])
    return np.array((tails, interior), _SKETCH_TYPE).tobytes()
