"""Numba loops around the functions of `model/ids/keys.py`. `numerics/jit/kernels.py` states the conventions."""

from typing import Any

import numpy as np
from numba.extending import register_jitable

from detnewton.model.ids.keys import (
    BYTE_CLASSES,
    MAX_DIGIT_COUNT,
    absorb_word,
    classify_text,
    compute_integer_key,
    compute_text_key,
    mix_bits,
)
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import load_value

for _function in mix_bits, absorb_word, classify_text, compute_integer_key, compute_text_key:
    register_jitable(forceinline=True, error_model="numpy")(_function)

_BYTE_CLASSES = np.array(list(BYTE_CLASSES), np.uint8)


@compile_kernel()
def hash_text(content: np.ndarray, start: int, stop: int) -> tuple[np.uint64, bool]:
    """Return the key that `content[start:stop]` has as an identity, and whether its identity may differ."""
    if stop <= start:
        return np.uint64(0), False
    state = classes = magnitude = np.uint64(0)
    first = start + int(content[start] == 45)
    for word_start in range(start, stop, 8):
        word = word_classes = np.uint64(0)
        mask = ~np.uint64(0) >> np.uint64(8 * max(word_start + 8 - stop, 0))
        if word_start + 8 <= len(content):
            word = load_value(np.int64(content.ctypes.data) + word_start, np.uint64) & mask
        else:
            for position in range(stop - 1, word_start - 1, -1):
                word = (word << np.uint64(8)) | content[np.uint64(position)]
        for shift in range(0, 64, 8):
            word_classes |= np.uint64(_BYTE_CLASSES[(word >> np.uint64(shift)) & np.uint64(255)]) << np.uint64(shift)
        classes |= (word_classes & mask) >> np.uint64(8 * (word_start < first))
        state = absorb_word(state, word)
    first_byte = content[min(first, stop - 1)]
    is_integer, has_zero, is_irregular = classify_text(classes, stop - first, first_byte, content[stop - 1])
    if not is_integer:
        return compute_text_key(state, np.uint64(has_zero)), is_irregular
    for position in range(first, stop):
        magnitude = magnitude * np.uint64(10) + np.uint64(content[np.uint64(position)] & 15)
    prefix = np.uint64(first - start) + np.uint64((stop - first == MAX_DIGIT_COUNT) * (first_byte & 15) * 2)
    return compute_integer_key(magnitude, prefix), is_irregular


@compile_kernel()
def hash_integer(value: np.uint64, is_signed: int) -> Any:
    if is_signed and np.int64(value) < 0:
        return compute_integer_key(np.uint64(0) - value, np.uint64(1))
    return compute_integer_key(value, np.uint64(2 * (value >= np.uint64(10_000_000_000_000_000_000))))


@compile_kernel()
def hash_texts(
    content: np.ndarray,
    starts: np.ndarray,
    stops: np.ndarray,
    keys: np.ndarray,
    is_irregular: np.ndarray,
) -> None:
    for index in range(len(starts)):
        start, stop = max(starts[index], 0), min(stops[index], len(content))
        keys[index], is_irregular[index] = hash_text(content, start, stop)


@compile_kernel()
def hash_integers(values: np.ndarray, is_signed: int, keys: np.ndarray) -> None:
    """`values` are the bits of int64 or uint64 integers."""
    for index in range(len(values)):
        keys[index] = hash_integer(values[index], is_signed)
