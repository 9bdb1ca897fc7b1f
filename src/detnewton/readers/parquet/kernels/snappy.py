"""Snappy decompression."""

import numpy as np

from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import (
    BLOCK_BYTES,
    copy_bytes,
    load_byte,
    load_value,
    read_varint,
    store_value,
)

_LITERAL, _SHORT_COPY, _LONG_COPY = 0, 1, 3
_MAX_SHORT_LITERAL_BYTES = 60
_HALF_BLOCK_BYTES = BLOCK_BYTES // 2
_LENGTHS = np.array([4 + (tag >> 2 & 7) if tag & 3 == _SHORT_COPY else 1 + (tag >> 2) for tag in range(256)])
_OFFSET_ADDENDS = np.array([tag >> 5 << 8 if tag & 3 == _SHORT_COPY else 0 for tag in range(256)])
_OFFSET_MASKS = np.array([0, 0xFF, 0xFFFF, 0xFFFFFFFF])
_MIN_OFFSETS = np.array(
    [
        2**32
        if tag & 3 == _LONG_COPY or (tag & 3 == _LITERAL and length > _MAX_SHORT_LITERAL_BYTES)
        else length * (tag & 3 > 0)
        for tag, length in enumerate(_LENGTHS)
    ]
)
"""From this offset on, one block move executes the tag."""
_PATTERN_MULTIPLIERS = np.array([sum(1 << 8 * k for k in range(0, 8, size or 8)) for size in range(9)])
_PATTERN_STEPS = np.array([8 - 8 % (size or 8) for size in range(9)])


@compile_kernel()
def decompress_snappy(source: int, source_end: int, target_start: int, byte_count: int) -> bool:
    """Return whether the input is valid and has `byte_count` bytes. It may overwrite `2 * BLOCK_BYTES` more."""
    stated_count, source = read_varint(source, source_end)
    target, target_end = target_start, target_start + byte_count
    while source < source_end and target < target_end:
        tag = load_byte(source)
        kind, length = tag & 3, _LENGTHS[tag]
        if source + BLOCK_BYTES < source_end:
            # Literals and copies alternate unpredictably, so no branch distinguishes them.
            offset = (load_value(source + 1, np.int64) & _OFFSET_MASKS[kind]) + _OFFSET_ADDENDS[tag]
            if _MIN_OFFSETS[tag] <= offset <= target - target_start:
                literal_mask = (kind - 1) >> 63
                origin = target - offset + (source + 1 - target & literal_mask)
                copy_bytes(target, origin, _HALF_BLOCK_BYTES)
                if length > _HALF_BLOCK_BYTES:  # Most tags are short, and an unaligned block spans two cache lines.
                    copy_bytes(target + _HALF_BLOCK_BYTES, origin + _HALF_BLOCK_BYTES, _HALF_BLOCK_BYTES)
                source, target = source + 1 + kind + ((tag >> 2) + 1 & literal_mask), target + length
                continue
        operand_bytes = max(length - _MAX_SHORT_LITERAL_BYTES, 0) if kind == _LITERAL else 1 << kind - 1
        if source + operand_bytes >= source_end:
            return False
        operand, source = _load_operand(source + 1, source_end, operand_bytes), source + 1 + operand_bytes
        if kind == _LITERAL:
            length = operand + 1 if operand_bytes else length
            if length > min(source_end - source, target_end - target):
                return False
            copy_bytes(target, source, length)
            source += length
        elif 0 < operand + _OFFSET_ADDENDS[tag] <= target - target_start:
            _repeat_pattern(target, operand + _OFFSET_ADDENDS[tag], length)
        else:
            return False
        target += length
    return source == source_end and target == target_end and stated_count == byte_count


@compile_kernel()
def _load_operand(address: int, end: int, byte_count: int) -> int:
    value = 0
    if address + 8 <= end:
        value = load_value(address, np.int64) & (1 << 8 * byte_count) - 1
    else:
        for k in range(byte_count):
            value |= load_byte(address + k) << 8 * k
    return value


@compile_kernel()
def _repeat_pattern(target: int, pattern_bytes: int, length: int) -> None:
    """Repeat the `pattern_bytes` bytes before `target`. Loading what was just stored would stall, so none is loaded."""
    if pattern_bytes <= 8:
        pattern = load_value(target - pattern_bytes, np.int64) & (2 << 8 * pattern_bytes - 1) - 1
        word, step = pattern * _PATTERN_MULTIPLIERS[pattern_bytes], _PATTERN_STEPS[pattern_bytes]
        if step == 8:
            for k in range(BLOCK_BYTES // 8):
                store_value(target + 8 * k, word)
        else:
            for k in range(BLOCK_BYTES // 5 + 1):
                store_value(target + step * k, word)
    else:
        position = 0
        while position < length:
            copy_bytes(target + position, target - pattern_bytes, BLOCK_BYTES)
            position += pattern_bytes
