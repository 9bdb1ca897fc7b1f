"""Nearby coefficients whose terms a reader adds to the large terms with little or no rounding.

A term that is a multiple of the quantum, the last bit of the largest partial sum, is added exactly in every order.
The result is only a new starting point, which is verified like any other.
"""

import math
import threading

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
_RANDOM_SHIFT_SHARE = 1 / 8
"""Of `ShiftQuery.max_shifts`. It moves a term by several quanta, for 1/64 of `_SEARCH_GAP`."""
_INTEGER_TOLERANCE = 1e-6
"""A cell is restored only to within the precision of its column."""


class ShiftQuery(msgspec.Struct, frozen=True, eq=False):
    """Asks for the shift of each coefficient that brings its frequent terms near multiples of `quantum`."""

    quantum: float
    max_shifts: np.ndarray

    @property
    def value_count(self) -> int:
        return 2 * len(self.max_shifts)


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


class RowReservoir:
    """The sample that `search_shifts` needs: the `_SAMPLE_ROW_COUNT` training rows with the smallest random keys.

    Its memory does not depend on the number of rows, and its content not on the order of `add_block` calls.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._parts: list[tuple[np.ndarray, RowBlock]] = []
        self._row_count = 0
        self._max_key = 1.0

    def add_block(self, block: RowBlock, seed: tuple[int, int]) -> None:
        keys = np.where(block.weights > 0, np.random.default_rng(seed).random(len(block.weights)), np.inf)
        with self._lock:
            self._lower_max_key(keys)
            self._add_part(keys, block)
            if self._row_count > 2 * _SAMPLE_ROW_COUNT:
                self._drop_surplus_rows()

    def get_samples(self) -> list[RowBlock]:
        self._drop_surplus_rows()
        return [block for _, block in self._parts]

    def _lower_max_key(self, keys: np.ndarray) -> None:
        if len(keys) > _SAMPLE_ROW_COUNT:
            self._max_key = min(self._max_key, np.partition(keys, _SAMPLE_ROW_COUNT - 1)[_SAMPLE_ROW_COUNT - 1])

    def _add_part(self, keys: np.ndarray, block: RowBlock) -> None:
        if len(rows := np.flatnonzero(keys <= self._max_key)):
            self._parts.append((keys[rows], block.take_rows(rows, block.weights[rows])))
            self._row_count += len(rows)

    def _drop_surplus_rows(self) -> None:
        parts, self._parts, self._row_count = self._parts, [], 0
        self._lower_max_key(np.concatenate([np.zeros(0), *(keys for keys, _ in parts)]))
        for keys, block in parts:
            self._add_part(keys, block)


def search_shifts(query: ShiftQuery, point: np.ndarray, samples: list[RowBlock]) -> np.ndarray:
    """Return the shift of each coefficient, then 1 for each column of fractions and 0 for the others.

    A shift is 0 if none halves the mean squared remainder of its column's terms. A column of fractions has more cells
    that only a shift makes exact, the frequent fractions, than cells that only rounding does, the rare integers.
    """
    shifts, is_fractional = np.zeros((2, len(query.max_shifts)))
    for column in np.flatnonzero(query.max_shifts).tolist():
        cells = np.concatenate([np.zeros(0), *(sample.restore_column(column)[0] for sample in samples)])
        is_frequent, is_integer = find_frequent_values(cells) > 0, np.abs(cells - np.rint(cells)) < _INTEGER_TOLERANCE
        is_fractional[column] = (is_frequent & ~is_integer).sum() > (is_integer & ~is_frequent).sum()
        values, counts = np.unique(cells[is_frequent], return_counts=True)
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
    return np.append(shifts, is_fractional)


def add_random_shifts(query: ShiftQuery, answer: np.ndarray, seed: int) -> np.ndarray:
    """Return `answer` with a random shift for each coefficient that `search_shifts` gave none."""
    shifts, is_fractional = np.split(answer, 2)
    random_shifts = _RANDOM_SHIFT_SHARE * query.max_shifts * np.random.default_rng(seed).uniform(-1, 1, len(shifts))
    return np.append(np.where(shifts == 0, random_shifts, shifts), is_fractional)


def quantize_coefficients(
    coefficients: np.ndarray, sizes: np.ndarray, moments: ColumnMoments, answer: np.ndarray, origins: np.ndarray
) -> np.ndarray:
    """Round the coefficients of small integer columns, which is exact for all values, and shift the others.

    `answer` is the result of `search_shifts`.
    """
    shifts, is_fractional = np.split(answer, 2)
    quantum, magnitudes = np.spacing(sizes.sum()), np.maximum(np.abs(moments.minima), np.abs(moments.maxima))
    is_integer = (moments.minima % 1 == 0) & (moments.maxima % 1 == 0) & (is_fractional == 0)
    is_rounded = is_integer & (quantum * magnitudes * math.sqrt(is_integer.sum()) < _MAX_QUANTIZATION_SHIFT)
    shifts = shifts * ~is_rounded
    shifted = coefficients + np.append(shifts, -shifts @ origins)
    is_rounded = np.append(is_rounded, quantum < _MAX_QUANTIZATION_SHIFT)  # The intercept's column is all 1.
    return np.asarray(np.where(is_rounded, np.rint(shifted / quantum) * quantum, shifted))
