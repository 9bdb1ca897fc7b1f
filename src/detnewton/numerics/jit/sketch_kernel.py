"""The Numba loops of `objective/column_sketch.py` and `column_histogram.py`. `kernels.py` states the conventions."""

import numpy as np

from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.layout import (
    HISTOGRAM_BIN_COUNT,
    HISTOGRAM_BIN_MULTIPLIERS,
    HISTOGRAM_SLOT_BITS,
    HISTOGRAM_SLOT_MULTIPLIER,
    SKETCH_TAIL_SIZE,
)
from detnewton.numerics.limits import MAX_MAGNITUDE

_BLOCK_LENGTH = 512
_MULTIPLIERS = tuple(map(np.uint64, HISTOGRAM_BIN_MULTIPLIERS))
_SLOT_MULTIPLIER, _SLOT_SHIFT = np.uint64(HISTOGRAM_SLOT_MULTIPLIER), np.uint64(64 - HISTOGRAM_SLOT_BITS)
_UNUSED_KEY = np.uint64(2**64 - 1)


@compile_kernel()
def sketch_column(cells: np.ndarray, extremes: np.ndarray, counts: np.ndarray, interior: np.ndarray) -> None:
    """Write the lowest and then the highest distinct values, their counts, and the others' count, mean and variance.

    `counts` and `interior` start as zeros. An unused entry of `extremes` is infinite, and its count is meaningless.
    """
    lowest, highest = extremes[:SKETCH_TAIL_SIZE], extremes[SKETCH_TAIL_SIZE:]
    lowest[:], highest[:] = np.inf, -np.inf
    for start in range(0, len(cells), _BLOCK_LENGTH):
        block = cells[start : start + _BLOCK_LENGTH]
        if _has_tail_cell(block, lowest[-1], highest[-1]):
            _extend_tail(block, lowest, counts[:SKETCH_TAIL_SIZE], np.float32(1))
            _extend_tail(block, highest, counts[SKETCH_TAIL_SIZE:], np.float32(-1))
    _measure_interior(cells, lowest[-1], highest[-1], interior)


@compile_kernel()
def _has_tail_cell(block: np.ndarray, low: float, high: float) -> bool:
    has_tail_cell = False
    for i in range(len(block)):
        has_tail_cell |= (block[i] <= low) | (block[i] >= high)
    return has_tail_cell


@compile_kernel()
def _extend_tail(block: np.ndarray, tail: np.ndarray, counts: np.ndarray, sign: np.float32) -> None:
    """`sign * tail` ascends. A value that enters it cannot have occurred in an earlier block."""
    new_count, limit = 0, sign * tail[-1]
    for i in range(len(block)):
        is_new = sign * block[i] < limit
        for k in range(SKETCH_TAIL_SIZE - 1):
            is_new &= block[i] != tail[k]
        new_count += is_new
    for i in range(len(block) if new_count else 0):
        if sign * block[i] < sign * tail[-1] and abs(block[i]) <= MAX_MAGNITUDE:
            position = 0
            while sign * tail[position] < sign * block[i]:
                position += 1
            if tail[position] != block[i]:
                for k in range(SKETCH_TAIL_SIZE - 1, 0, -1):
                    if k > position:
                        tail[k], counts[k] = tail[k - 1], counts[k - 1]
                tail[position], counts[position] = block[i], 0
    for k in range(SKETCH_TAIL_SIZE):
        count, value = np.int32(0), tail[k]
        for i in range(len(block)):
            count = np.int32(count + (block[i] == value))
        counts[k] += count


@compile_kernel(reorders_sums=True)
def _measure_interior(cells: np.ndarray, low: float, high: float, interior: np.ndarray) -> None:
    """The second pass corrects the rounding error of the first one's mean."""
    for _ in range(2):
        center, count, total, square_total = interior[1], 0.0, 0.0, 0.0
        for i in range(len(cells)):
            is_interior = (cells[i] > low) & (cells[i] < high)
            deviation = cells[i] - center if is_interior else 0.0
            count += 1.0 if is_interior else 0.0
            total += deviation
            square_total += deviation * deviation
        shift = total / max(count, 1.0)
        interior[0], interior[1] = count, center + shift
        interior[2] = max(square_total / max(count, 1.0) - shift * shift, 0.0)


@compile_kernel()
def count_column_bins(
    cells: np.ndarray, keys: np.ndarray, bins: np.ndarray, slots: np.ndarray, shift: np.ndarray
) -> None:
    """Write the slots, and the bins in ascending order of their bits. `bins` and `shift` start as zeros.

    `keys` is scratch space. It and `bins` have one more entry than `HISTOGRAM_BIN_COUNT`.
    """
    keys[:], slots[:] = _UNUSED_KEY, _UNUSED_KEY
    for i in range(len(cells)):
        value = np.float64(cells[i])
        if not abs(value) <= MAX_MAGNITUDE:
            continue
        bits = np.float64(value + 0.0).view(np.uint64)  # Adding 0.0 removes the sign of a zero.
        product = bits * _SLOT_MULTIPLIER
        slots[product >> _SLOT_SHIFT] = min(slots[product >> _SLOT_SHIFT], product)
        key, index = bits >> shift[0], 0
        for k in range(HISTOGRAM_BIN_COUNT):
            index += keys[k] < key
        if keys[index] != key:
            for k in range(HISTOGRAM_BIN_COUNT, index, -1):
                _move_bin(keys, bins, k - 1, k)
            keys[index], bins[index, 0] = key, 0
            for j in range(len(_MULTIPLIERS)):
                bins[index, 1 + j] = _UNUSED_KEY
        bins[index, 0] += np.uint64(1)
        for j in range(len(_MULTIPLIERS)):
            bins[index, 1 + j] = min(bins[index, 1 + j], bits * _MULTIPLIERS[j])
        while keys[HISTOGRAM_BIN_COUNT] != _UNUSED_KEY:
            _widen_bins(keys, bins)
            shift[0] += np.uint64(1)


@compile_kernel()
def _move_bin(keys: np.ndarray, bins: np.ndarray, source: int, target: int) -> None:
    keys[target] = keys[source]
    for j in range(bins.shape[1]):
        bins[target, j] = bins[source, j]


@compile_kernel()
def _widen_bins(keys: np.ndarray, bins: np.ndarray) -> None:
    """Drop the lowest bit of each key, all of which are in use, and merge the bins whose keys become equal."""
    count = 0
    for k in range(len(keys)):
        keys[k] >>= np.uint64(1)
        if count and keys[count - 1] == keys[k]:
            bins[count - 1, 0] += bins[k, 0]
            for j in range(1, bins.shape[1]):
                bins[count - 1, j] = min(bins[count - 1, j], bins[k, j])
        else:
            _move_bin(keys, bins, k, count)
            count += 1
    for k in range(count, len(keys)):
        keys[k], bins[k, 0] = _UNUSED_KEY, 0
