"""Parquet's hybrid of run-length encoding and bit packing, which holds levels, dictionary codes and booleans.

A reader is a few words at an address, so that it can continue in a later batch. Its input must be followed by 8
readable bytes.
"""

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import BLOCK_BYTES, copy_bytes, load_value, read_varint, store_value

_ADDRESS, _END, _BIT_WIDTH, _ITEM_SIZE, _RUN_COUNT, _RUN_VALUE, _SURPLUS_INDEX, _SURPLUS_COUNT = range(8)
"""The words of a reader. `_RUN_COUNT` values of the current run are unread. The surplus are the values of the last
group of 8 that were unpacked beyond the requested count."""
_PACKED = -1
"""The `_RUN_VALUE` of a bit-packed run."""
_MAX_RUN_HEADER = 2**29


@compile_kernel()
def _get_words(reader: int) -> np.ndarray:
    return carray(cast_address(reader), _SURPLUS_COUNT + 1, np.int64)  # type: ignore[no-any-return]


@compile_kernel()
def start_runs(reader: int, address: int, end: int, bit_width: int, item_size: int) -> None:
    """`item_size` is that of the outputs: 4 for a `bit_width` of up to 32, or 1 for one of up to 8."""
    words = _get_words(reader)
    words[_ADDRESS], words[_END] = address, end
    words[_BIT_WIDTH], words[_ITEM_SIZE] = bit_width, item_size
    words[_RUN_COUNT] = words[_SURPLUS_INDEX] = words[_SURPLUS_COUNT] = 0


@compile_kernel()
def start_bits(reader: int, address: int, end: int) -> None:
    """Start reading plain booleans, which are a bit-packed run without a header."""
    start_runs(reader, address, end, np.int64(1), np.int64(1))  # type: ignore[arg-type]
    words = _get_words(reader)
    words[_RUN_COUNT], words[_RUN_VALUE] = 8 * (end - address), _PACKED


@compile_kernel()
def get_item_size(reader: int) -> int:
    return _get_words(reader)[_ITEM_SIZE]  # type: ignore[no-any-return]


@compile_kernel()
def read_runs(reader: int, target: int, count: int) -> bool:
    """Write the next `count` values to `target`, and return whether the input has them.

    `target` must be followed by `PADDING_BYTES`, which the next call with the same `target` reads.
    """
    words = _get_words(reader)
    address, end = words[_ADDRESS], words[_END]
    bit_width, item_size = words[_BIT_WIDTH], words[_ITEM_SIZE]
    run_count, run_value = words[_RUN_COUNT], words[_RUN_VALUE]
    copy_bytes(target, target + words[_SURPLUS_INDEX] * item_size, 8 * 4)
    position = words[_SURPLUS_COUNT]
    while position < count:
        if not run_count:
            header, address = read_varint(address, end)
            if not 1 < header < _MAX_RUN_HEADER:
                return False
            if header & 1:
                run_count, run_value = 8 * (header >> 1), _PACKED
                if (header >> 1) * bit_width > end - address:
                    return False
            else:
                value_bytes = (bit_width + 7) >> 3
                run_count, run_value = header >> 1, load_value(address, np.int64) & (1 << 8 * value_bytes) - 1
                address += value_bytes
                if address > end:
                    return False
        output = target + position * item_size
        if run_value == _PACKED:
            group_count = min(run_count, count - position + 7) >> 3
            if item_size == 1:
                _unpack_bytes(address, bit_width, group_count, output)
            else:
                _unpack_words(address, bit_width, group_count, output)
            address += group_count * bit_width
            value_count = 8 * group_count
        else:
            value_count = min(run_count, count - position)
            pattern = run_value * (0x0101010101010101 if item_size == 1 else 0x0000000100000001)
            _repeat_word(pattern, output, output + value_count * item_size)
        position += value_count
        run_count -= value_count
    words[_ADDRESS], words[_RUN_COUNT], words[_RUN_VALUE] = address, run_count, run_value
    words[_SURPLUS_INDEX], words[_SURPLUS_COUNT] = count, position - count
    return True


@compile_kernel()
def _repeat_word(word: int, target: int, end: int) -> None:
    while target < end:
        for offset in range(0, BLOCK_BYTES, 8):
            store_value(target + offset, word)
        target += BLOCK_BYTES


@compile_kernel()
def _unpack_bytes(address: int, bit_width: int, group_count: int, target: int) -> None:
    """Spread each group's 8 values over the bytes of a word, by halving the group three times."""
    half_mask = (1 << 4 * bit_width) - 1
    quarter_mask = ((1 << 2 * bit_width) - 1) * 0x0000000100000001
    eighth_mask = ((1 << bit_width) - 1) * 0x0001000100010001
    for group in range(group_count):
        word = load_value(address + group * bit_width, np.int64)
        word = word & half_mask | (word >> 4 * bit_width & half_mask) << 32
        word = word & quarter_mask | (word >> 2 * bit_width & quarter_mask) << 16
        store_value(target + 8 * group, word & eighth_mask | (word >> bit_width & eighth_mask) << 8)


@compile_kernel()
def _unpack_words(address: int, bit_width: int, group_count: int, target: int) -> None:
    mask = (1 << bit_width) - 1
    for group in range(group_count):
        for index in range(8):
            word = load_value(address + group * bit_width + (index * bit_width >> 3), np.int64)
            store_value(target + 32 * group + 4 * index, np.uint32(word >> (index * bit_width & 7) & mask))
