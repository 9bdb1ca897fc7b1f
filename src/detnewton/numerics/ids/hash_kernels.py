"""Numba loops around the functions of `ids/keys.py`. `numerics/kernels.py` states the conventions."""

from typing import Any

import numpy as np
from numba.extending import register_jitable

from detnewton.ids.keys import (
    BYTE_CLASSES,
    MAX_DIGIT_COUNT,
    absorb_word,
    classify_text,
    compute_integer_key,
    compute_text_key,
    mix_bits,
)
from detnewton.numerics.kernels import compile_kernel

for _function in mix_bits, absorb_word, classify_text, compute_integer_key, compute_text_key:
    register_jitable(forceinline=True, error_model="numpy")(_function)

_BYTE_CLASSES = np.array(list(BYTE_CLASSES), np.uint8)


@compile_kernel()
def hash_text(content: np.ndarray, start: int, stop: int) -> tuple[np.uint64, bool]:
    """Return the key that `content[start:stop]` has as an identity, and whether its identity may differ."""
    if stop <= start:
        return np.uint64(0), False
    state = classes = magnitude = np.uint64(0)
    for word_start in range(start, stop, 8):
        word = np.uint64(0)
        for position in range(min(word_start + 8, stop) - 1, word_start - 1, -1):
            word = (word << np.uint64(8)) | content[np.uint64(position)]
        state = absorb_word(state, word)
    prefix = np.uint64(content[start] == 45)
    first = start + int(content[start] == 45)
    for position in range(first, stop):
        classes |= _BYTE_CLASSES[content[np.uint64(position)]]
        magnitude = magnitude * np.uint64(10) + np.uint64(content[np.uint64(position)] & 15)
    first_byte = content[min(first, stop - 1)]
    is_integer, has_zero, is_irregular = classify_text(classes, stop - first, first_byte, content[stop - 1])
    prefix += np.uint64((stop - first == MAX_DIGIT_COUNT) * (first_byte & 15) * 2)
    key = compute_integer_key(magnitude, prefix) if is_integer else compute_text_key(state, np.uint64(has_zero))
    return key, is_irregular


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
