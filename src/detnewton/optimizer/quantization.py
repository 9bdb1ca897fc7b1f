"""Nearby coefficients whose terms a reader adds to the large terms with little or no rounding.

A term that is a multiple of the quantum, the last bit of the largest partial sum, is added exactly in every order.
The result is only a new starting point, which is verified like any other.
"""

import math

import msgspec
import numpy as np

from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.row_block import RowBlock

_MAX_QUANTIZATION_SHIFT = 3e-5
"""Of a margin. It adds about a twentieth of its square to the gap."""
_SEARCH_GAP = 5e-10
"""What shifts that are uniform within `ShiftQuery.max_shifts` add to the gap, on average."""
_FREQUENT_VALUE_SHARE = 1 / 128
_SAMPLE_ROW_COUNT = 2048
_CANDIDATE_POSITIONS = np.linspace(-1.0, 1.0, 1025)
_NEGLIGIBLE_SQUARED_REMAINDER = 1e-4


class ShiftQuery(msgspec.Struct, frozen=True, eq=False):
    """Asks for the shift of each coefficient that brings its frequent terms near multiples of `quantum`."""

    quantum: float
    max_shifts: np.ndarray


def build_shift_query(
    coefficients: np.ndarray, sizes: np.ndarray, curvatures: np.ndarray, objective: float
) -> ShiftQuery:
    """`curvatures` is the penalized Hessian's diagonal. No shift crosses 0, where the slope of `l1` changes."""
    max_shifts = np.sqrt(6 * _SEARCH_GAP * objective / (np.count_nonzero(coefficients) * curvatures))
    # The large terms cancel, so the positive ones are half of the total.
    return ShiftQuery(float(np.spacing(sizes.sum() / 2)), np.fmin(max_shifts, np.abs(coefficients))[:-1])


def find_frequent_values(values: np.ndarray) -> np.ndarray:
    """Return a positive code for each row's value, or 0 where that value is rare."""
    _, codes, counts = np.unique(values, return_inverse=True, return_counts=True)
    return np.asarray((codes + 1) * (counts > _FREQUENT_VALUE_SHARE * len(values))[codes])


def sample_rows(block: RowBlock, worker_row_count: int, seed: tuple[int, int]) -> RowBlock:
    """Return this block's share of the sample of training rows that `search_shifts` needs."""
    is_sampled = np.random.default_rng(seed).random(len(block.weights)) * worker_row_count < _SAMPLE_ROW_COUNT
    rows = np.flatnonzero(is_sampled & (block.weights > 0))
    return block.take_rows(rows, block.weights[rows])


def search_shifts(query: ShiftQuery, point: np.ndarray, samples: list[RowBlock]) -> np.ndarray:
    """Return the shift of each coefficient, or 0 if none halves the mean squared remainder of its column's terms."""
    shifts = np.zeros(len(query.max_shifts))
    for column in np.flatnonzero(query.max_shifts).tolist():
        cells = np.concatenate([np.zeros(0), *(sample.restore_column(column)[0] for sample in samples)])
        values, counts = np.unique(cells[find_frequent_values(cells) > 0], return_counts=True)
        if not values.any():
            continue
        # Every candidate but the first, which is the coefficient itself, is exact for the largest value.
        period, max_shift = query.quantum / np.abs(values).max(), query.max_shifts[column]
        candidates = np.rint((point[column] + max_shift * _CANDIDATE_POSITIONS) / period) * period
        candidates = np.append(point[column], candidates[np.abs(candidates - point[column]) <= max_shift])
        quotients, moves = np.outer(candidates, values) / query.quantum, candidates - point[column]
        costs = np.square(quotients - np.rint(quotients)) @ counts / counts.sum()
        costs += _NEGLIGIBLE_SQUARED_REMAINDER * (1 + np.square(moves / max_shift))
        shifts[column] = moves[costs.argmin()] * (costs.min() < costs[0] / 2)
    return shifts


def quantize_coefficients(
    coefficients: np.ndarray, sizes: np.ndarray, moments: ColumnMoments, shifts: np.ndarray, origins: np.ndarray
) -> np.ndarray:
    """Round the coefficients of small integer columns, which is exact for all values. Add `shifts` to the others."""
    quantum, magnitudes = np.spacing(sizes.sum()), np.maximum(np.abs(moments.minima), np.abs(moments.maxima))
    is_integer = (moments.minima % 1 == 0) & (moments.maxima % 1 == 0)
    is_rounded = is_integer & (quantum * magnitudes * math.sqrt(is_integer.sum()) < _MAX_QUANTIZATION_SHIFT)
    shifts = shifts * ~is_rounded
    shifted = coefficients + np.append(shifts, -shifts @ origins)
    is_rounded = np.append(is_rounded, quantum < _MAX_QUANTIZATION_SHIFT)  # The intercept's column is all 1.
    return np.asarray(np.where(is_rounded, np.rint(shifted / quantum) * quantum, shifted))
