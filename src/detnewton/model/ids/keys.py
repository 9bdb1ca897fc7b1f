"""Frozen: the 64-bit key of an id. Stored models depend on every constant. See journal/decisions/id-keys.md.

An id's identity is that of a text category. An identity that is an integer has the key of that integer, so the key
does not depend on the column's type. The functions before `hash_texts` take uint64 arrays, and are also compiled for
scalars by `numerics/ids/hash_kernels.py`.
"""

from typing import Any

import numpy as np

NULL_KEY = 0
"""Of a missing cell."""
LEADING_ZERO_BIT = np.uint64(1)
"""Set in the key of digits with a leading zero, which a parser of numbers would drop. A cross has its columns' bits."""
MAX_DIGIT_COUNT = 20
"""Longer integers are hashed as text."""
_HASH_MASK = np.uint64(2**64 - 4)
_INTEGER_SEED, _TEXT_SEED = np.uint64(0x9E3779B97F4A7C15), np.uint64(0xD1B54A32D192ED03)
_MAX_WORD_LENGTH = 5
"""Of the markers of a missing cell, and of `true` and `false`."""
_NOT_DIGIT, _NOT_DECIMAL, _NOT_WORD, _NOT_ASCII = (np.uint64(0x0101010101010101 << bit) for bit in range(4))
_CLASS_MEMBERS = b"0123456789", b"0123456789.", b"\\/#<>nNtTrRuUeEfFaAlLsS", bytes(range(128))
BYTE_CLASSES = bytes(sum((byte not in item) << bit for bit, item in enumerate(_CLASS_MEMBERS)) for byte in range(256))
_LOW_BYTE_MASKS = np.array([2 ** (8 * count) - 1 for count in range(9)], np.uint64)
_PADDING = bytes(24)


def mix_bits(value: Any) -> Any:
    """The finalizer of SplitMix64: a bijection that maps 0 to 0."""
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


def compute_integer_key(magnitude: Any, prefix: Any) -> Any:
    """`magnitude` is modulo 2^64. `prefix` is twice the multiple of 10^19 in it, plus 1 for a negative integer."""
    return (mix_bits(magnitude + _INTEGER_SEED) + prefix * _TEXT_SEED) & _HASH_MASK


def absorb_word(state: Any, word: Any) -> Any:
    """`state` starts at 0. `word` has the next 8 bytes of UTF-8 in little-endian order, padded with zeros."""
    return mix_bits((state + _TEXT_SEED) ^ word)


def compute_text_key(state: Any, has_leading_zero: Any) -> Any:
    return (state & _HASH_MASK) | has_leading_zero


def classify_text(classes: Any, length: Any, first_byte: Any, last_byte: Any) -> tuple[Any, Any, Any]:
    """Return whether a text is an integer, is digits with a leading zero, and may differ from its identity.

    The arguments describe it without a leading minus sign. `classes` is the union of `BYTE_CLASSES`, in any byte.
    """
    is_digits = ((classes & _NOT_DIGIT) == 0) & (length > 0)
    has_leading_zero = is_digits & (first_byte == 48) & (length > 1)
    may_be_widened = ((classes & _NOT_DECIMAL) == 0) & ((classes & _NOT_DIGIT) != 0) & (last_byte == 48)
    may_be_word = ((classes & _NOT_WORD) == 0) & (length > 1) & (length <= _MAX_WORD_LENGTH)
    is_padded = (first_byte <= 32) | (last_byte <= 32)
    is_irregular = (may_be_widened | may_be_word | is_padded | ((classes & _NOT_ASCII) != 0)) & (length > 0)
    return (is_digits ^ has_leading_zero) & (length <= MAX_DIGIT_COUNT), has_leading_zero, is_irregular


def hash_texts(content: Any, starts: np.ndarray, stops: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the key that each `content[start:stop]` has as an identity, and whether its identity may differ."""
    content = b"".join([_PADDING, content, _PADDING])
    starts, stops, data = starts + len(_PADDING), stops + len(_PADDING), np.frombuffer(content, np.uint8)
    lengths, words = stops - starts, np.ndarray(len(content) - 7, "<u8", content, strides=(1,))
    is_negative = data.take(starts) == 45
    word, classes = _read_words(words, starts, lengths)
    states, classes = absorb_word(np.uint64(0), word), classes >> (is_negative * np.uint64(8))
    indices, position = np.flatnonzero(lengths > 8), 8
    while len(indices):
        word, word_classes = _read_words(words, starts[indices] + position, remaining := lengths[indices] - position)
        states[indices] = absorb_word(states[indices], word)
        classes[indices] |= word_classes
        indices, position = indices[remaining > 8], position + 8
    digit_counts, first_bytes = lengths - is_negative, data.take(starts + is_negative)
    is_integer, has_leading_zero, is_irregular = classify_text(classes, digit_counts, first_bytes, data.take(stops - 1))
    keys = compute_text_key(states, has_leading_zero) * (lengths > 0)
    if len(indices := np.flatnonzero(is_integer)):
        digit_counts = digit_counts[indices]
        prefixes = (digit_counts == MAX_DIGIT_COUNT) * (first_bytes[indices] & 15) * 2 + is_negative[indices]
        keys[indices] = compute_integer_key(_parse_digits(words, stops[indices], digit_counts), prefixes)
    return keys, is_irregular


def _read_words(words: np.ndarray, starts: np.ndarray, lengths: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the first 8 of `lengths` bytes at `starts`, and their classes. `words` has an entry for each byte."""
    values, masks = words[starts], _LOW_BYTE_MASKS.take(lengths, mode="clip")
    return values & masks, np.frombuffer(values.tobytes().translate(BYTE_CLASSES), "<u8") & masks


def _parse_digits(words: np.ndarray, stops: np.ndarray, digit_counts: np.ndarray) -> np.ndarray:
    """Convert 8 digits at a time, by adding neighbouring groups of 1, 2 and 4 digits."""
    magnitudes = np.zeros(len(stops), np.uint64)
    for position in range(0, int(digit_counts.max()), 8):
        digits = words[stops - (position + 8)] & ~_LOW_BYTE_MASKS.take(position + 8 - digit_counts, mode="clip")
        for width, mask in (1, 0x0F0F0F0F0F0F0F0F), (2, 0x00FF00FF00FF00FF), (4, 0x0000FFFF0000FFFF):
            digits = ((digits & mask) * ((10**width << 8 * width) + 1)) >> (8 * width)
        magnitudes += digits * 10**position
    return magnitudes


def hash_integers(values: np.ndarray) -> np.ndarray:
    """`values` are int64 or uint64."""
    prefixes = (values >= 10**19) * np.uint64(2) if values.dtype.kind == "u" else values < 0
    keys: np.ndarray = compute_integer_key(np.abs(values).view(np.uint64), prefixes)
    return keys


def cross_keys(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """A pair with a missing cell is missing."""
    flags = (left & LEADING_ZERO_BIT) | ((right & LEADING_ZERO_BIT) << np.uint64(1))
    keys: np.ndarray = (mix_bits(left * _TEXT_SEED + (right >> np.uint64(2))) & _HASH_MASK) | flags
    keys *= (left != NULL_KEY) & (right != NULL_KEY)
    return keys
