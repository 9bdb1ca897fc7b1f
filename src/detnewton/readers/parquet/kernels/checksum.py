"""CRC-32 with vector exclusive ors, on any processor.

x^300 + x^155 + x^117 + x^89 + 1 is a multiple of the CRC's polynomial, and so is its 64th power, which has the same
five terms. A 64-bit word can thus be removed by adding it to four later ones. Only the last 300 words need tables.
"""

import zlib

import numpy as np

from detnewton.numerics.jit.intrinsics import prefetch_line
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import (
    BLOCK_BYTES,
    copy_bytes,
    load_byte,
    load_value,
    store_value,
    xor_blocks,
)

_DEGREE_BYTES = 8 * 300
_MARGIN_BYTES = 40 * BLOCK_BYTES
EXTRA_SCRATCH_BYTES = 3 * _MARGIN_BYTES
_PREFETCH_BYTES = 4096
_ONES = 0xFFFFFFFF
_TABLES = np.array(
    [[zlib.crc32(bytes([byte]) + bytes(count), _ONES) ^ _ONES for byte in range(256)] for count in range(8)], np.uint32
)
"""The remainder of each byte that is followed by `count` zero bytes."""


@compile_kernel()
def compute_crc32(address: int, byte_count: int, scratch: int) -> int:
    """`scratch` is the address of `byte_count + EXTRA_SCRATCH_BYTES` bytes."""
    state, folded_count = _ONES, (byte_count - _DEGREE_BYTES) // BLOCK_BYTES * BLOCK_BYTES
    if folded_count > 0:
        removed, remainder = scratch + _MARGIN_BYTES, scratch + 2 * _MARGIN_BYTES + folded_count
        for offset in range(0, _MARGIN_BYTES, BLOCK_BYTES):
            xor_blocks(scratch + offset, (address, address))
            xor_blocks(removed + folded_count + offset, (address, address))
        store_value(removed - _DEGREE_BYTES, np.uint32(_ONES))
        for offset in range(0, folded_count, BLOCK_BYTES):
            prefetch_line(address + offset + _PREFETCH_BYTES)
            _add_removed_words(removed + offset, address + offset, removed + offset)
        byte_count -= folded_count
        copy_bytes(remainder, address + folded_count, byte_count)
        for offset in range(0, byte_count, BLOCK_BYTES):
            _add_removed_words(remainder + offset, remainder + offset, removed + folded_count + offset)
        state, address = 0, remainder
    for index in range(byte_count // 8):
        word, state = load_value(address + 8 * index, np.int64) ^ state, 0
        for k in range(8):
            state ^= _TABLES[7 - k, (word >> 8 * k) & 255]
    for offset in range(byte_count // 8 * 8, byte_count):
        state = (state >> 8) ^ _TABLES[0, (state ^ load_byte(address + offset)) & 255]
    return state ^ _ONES


@compile_kernel()
def _add_removed_words(target: int, source: int, removed: int) -> None:
    xor_blocks(target, (source, removed - 8 * 145, removed - 8 * 183, removed - 8 * 211, removed - _DEGREE_BYTES))
