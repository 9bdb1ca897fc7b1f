"""Sums and products whose results do not depend on the BLAS kernel or on cancellation."""

import math
from collections.abc import Callable, Sequence

import numpy as np

_VELTKAMP_FACTOR = 2.0**27 + 1
_BLOCK_VALUE_COUNT = 16_000
"""The temporary arrays of a block stay in the L2 cache."""


def sum_rows(rows: np.ndarray) -> np.ndarray:
    """Return the column sums of `rows` (row_count, column_count), as if accumulated in about 90 bits.

    Adding and subtracting a large power of two splits each term into a high part, whose sum is exact in any order,
    and a remainder (Rump, Ogita and Oishi, "Accurate floating-point summation", 2008).
    """
    magnitudes = np.maximum(rows.max(axis=0), -rows.min(axis=0)) * (len(rows) + 2)
    pivots = np.ldexp(1.0, np.frexp(magnitudes)[1])
    parts = rows + pivots
    parts -= pivots
    high_sum = parts.sum(axis=0)
    total: np.ndarray = high_sum + np.subtract(rows, parts, out=parts).sum(axis=0)
    return total


def average_rows(weights: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """Return the sum of `rows` with the given `weights`, which sum to 1 in most uses."""
    return sum_rows(weights[:, None] * rows)


def compute_dot(left: np.ndarray, right: np.ndarray) -> float:
    return math.fsum((left * right).tolist())


def _split_mantissas(values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    scaled = values * _VELTKAMP_FACTOR
    high = scaled - (scaled - values)
    return high, values - high


def add_with_error(left: np.ndarray, right: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the rounded sum, and the exact sum less that (Knuth's TwoSum)."""
    total = left + right
    right_part = total - left
    return total, (left - (total - right_part)) + (right - right_part)


def sum_with_remainder(arrays: Sequence[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
    """Return the rounded sum of `arrays`, as if accumulated in about 100 bits, and the exact sum less that."""
    total, remainder = arrays[0], np.zeros(len(arrays[0]))
    for array in arrays[1:]:
        total, error = add_with_error(total, array)
        remainder += error
    return add_with_error(total, remainder)


def multiply_with_error(left: np.ndarray, right: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the rounded product, and the exact product less that (Dekker's TwoProduct)."""
    (left_high, left_low), (right_high, right_low) = _split_mantissas(left), _split_mantissas(right)
    product = left * right
    error = (left_high * right_high - product) + left_high * right_low + left_low * right_high
    return product, error + left_low * right_low


def compute_exact_dot(left: np.ndarray, right: np.ndarray) -> float:
    """Return the correctly rounded dot product, however much its terms cancel."""
    if len(left) == 1:
        return float(left[0] * right[0])
    products = [a * b for a in _split_mantissas(left) for b in _split_mantissas(right)]
    return math.fsum(np.concatenate(products).tolist())


def compute_residual(
    symmetric_matrix: np.ndarray,
    vector: np.ndarray,
    target: np.ndarray,
    multiply: Callable[[np.ndarray, np.ndarray], np.ndarray] = np.matmul,
) -> np.ndarray:
    """Return `target - symmetric_matrix @ vector`, with products in about 78 bits."""
    (vector_high, vector_low), residuals = _split_mantissas(vector), []
    for rows in np.array_split(np.arange(len(vector)), math.ceil(symmetric_matrix.size / _BLOCK_VALUE_COUNT)):
        matrix_high, matrix_low = _split_mantissas(symmetric_matrix[rows])
        corrections = multiply(matrix_high, vector_low) + multiply(matrix_low, vector)
        residuals.append(sum_rows(np.column_stack([matrix_high * -vector_high, target[rows], -corrections]).T))
    return np.concatenate(residuals)
