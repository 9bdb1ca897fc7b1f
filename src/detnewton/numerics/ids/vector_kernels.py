"""Numba loops over vectors with one entry for each id. `numerics/jit/kernels.py` states the conventions."""

from typing import Any

import numba
import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from detnewton.numerics.ids.signatures import LANE_COUNT
from detnewton.numerics.jit.intrinsics import cast_address
from detnewton.numerics.jit.kernels import compile_reproducible_kernel

_BLOCK_LENGTH = 64 * LANE_COUNT
"""A block of each operand stays in the L2 cache."""


@compile_reproducible_kernel
def _view_block(address: int, start: int, length: int) -> Any:
    return numba.carray(cast_address(address + 4 * start), length, np.float32)


@compile_reproducible_kernel
def dot_differences(addresses: np.ndarray, vector: np.ndarray, lanes: np.ndarray) -> None:
    """Add to `lanes[k]` the products of `vector` and float32 array `k + 1` less array `k`, which `addresses` locate."""
    for block_start in range(0, len(vector), _BLOCK_LENGTH):
        for k in range(len(addresses) - 1):
            for start in range(block_start, min(block_start + _BLOCK_LENGTH, len(vector)), LANE_COUNT):
                block, sums = vector[start : start + LANE_COUNT], lanes[k]
                old = _view_block(addresses[k], start, len(block))
                new = _view_block(addresses[k + 1], start, len(block))
                for i in range(len(block)):
                    sums[i] += block[i] * (np.float64(new[i]) - old[i])


@compile_reproducible_kernel
def add_differences(addresses: np.ndarray, factors: np.ndarray, vector: np.ndarray) -> None:
    """Add to `vector` each `factors[k]` times float32 array `k + 1` less array `k`."""
    for start in range(0, len(vector), _BLOCK_LENGTH):
        for k in range(len(factors)):
            block, factor = vector[start : start + _BLOCK_LENGTH], factors[k]
            old, new = _view_block(addresses[k], start, len(block)), _view_block(addresses[k + 1], start, len(block))
            for i in range(len(block)):
                block[i] += factor * (np.float64(new[i]) - old[i])


@compile_reproducible_kernel
def move_point(origin: np.ndarray, step: np.ndarray, length: float, limit: float, point: np.ndarray) -> None:
    for i in range(len(origin)):
        point[i] = origin[i] - min(max(length * step[i], -limit), limit)


@compile_reproducible_kernel
def pack_sparse(vector: np.ndarray, bitmap: np.ndarray, values: np.ndarray, squared_error: np.ndarray) -> None:
    """Write the entries that are not 0 in float32, their bitmap, and the sum of the squared rounding errors."""
    count, total = np.uint64(0), 0.0
    for word_index in range(len(bitmap)):
        word, block = np.uint64(0), vector[64 * word_index : 64 * word_index + 64]
        for bit in range(len(block)):
            value = np.float32(block[bit])
            values[count] = value
            total += (block[bit] - value) * (block[bit] - value)
            word |= np.uint64(value != 0) << np.uint64(bit)
            count += np.uint64(value != 0)
        bitmap[word_index] = word
    squared_error[0] = total


@compile_reproducible_kernel
def add_sparse(bitmap: np.ndarray, values: np.ndarray, vector: np.ndarray) -> None:
    count = 0
    for word_index in range(len(bitmap)):
        word = bitmap[word_index]
        while word:
            vector[np.uint64(64 * word_index) + trailing_zeros(word)] += values[np.uint64(count)]
            word &= word - np.uint64(1)
            count += 1


@compile_reproducible_kernel
def pack_remainders(
    bitmap: np.ndarray,
    values: np.ndarray,
    value_bits: np.ndarray,
    units: np.ndarray,
    vector: np.ndarray,
    codes: np.ndarray,
) -> None:
    """Subtract `values`, the rounded entries of `vector`, and then the multiples of their units that `codes` receives.

    `units` is by float32 exponent, and a code is 128 plus the multiple.
    """
    count = np.uint64(0)
    for word_index in range(len(bitmap)):
        word = bitmap[word_index]
        while word:
            index = np.uint64(64 * word_index) + trailing_zeros(word)
            remainder, unit = vector[index] - values[count], units[np.uint64(value_bits[count] >> 23 & 255)]
            multiple = np.int64(remainder / unit)
            vector[index], codes[count] = remainder - multiple * unit, 128 + multiple
            word &= word - np.uint64(1)
            count += np.uint64(1)


@compile_reproducible_kernel
def add_remainders(
    bitmap: np.ndarray, value_bits: np.ndarray, units: np.ndarray, codes: np.ndarray, vector: np.ndarray
) -> None:
    """Add the multiples that `pack_remainders` has subtracted."""
    count = np.uint64(0)
    for word_index in range(len(bitmap)):
        word = bitmap[word_index]
        while word:
            unit = units[np.uint64(value_bits[count] >> 23 & 255)]
            vector[np.uint64(64 * word_index) + trailing_zeros(word)] += (np.int64(codes[count]) - 128) * unit
            word &= word - np.uint64(1)
            count += np.uint64(1)


@compile_reproducible_kernel
def add_vote(index: int, candidate: int, weight: float, candidates: np.ndarray, surpluses: np.ndarray) -> None:
    """One step of the weighted Boyer-Moore majority vote. A surplus never exceeds its candidate's total weight."""
    surplus = surpluses[index] + (weight if candidates[index] == candidate else -weight)
    candidates[index], surpluses[index] = candidate if surplus < 0 else candidates[index], abs(surplus)


@compile_reproducible_kernel
def merge_votes(
    indices: np.ndarray, new_candidates: np.ndarray, weights: np.ndarray, candidates: np.ndarray, surpluses: np.ndarray
) -> None:
    """Negative `indices` are skipped."""
    for k in range(len(indices)):
        if indices[k] >= 0:
            add_vote(indices[k], new_candidates[k], weights[k], candidates, surpluses)
