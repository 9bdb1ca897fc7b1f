"""The distinct keys of one field in some training rows."""

from collections.abc import Sequence

import msgspec
import numpy as np

from detnewton.numerics.native import call_kernel


class KeyCounts(msgspec.Struct, frozen=True, eq=False, array_like=True):
    keys: bytes
    """uint64, strictly increasing."""
    counts: np.ndarray
    """float32: each key's occurrences in rows of positive training weight."""
    mean_squares: np.ndarray
    """float32: the weighted mean square of each key's column."""
    weight_sum: float
    max_row_length: int
    has_lists: bool

    def get_keys(self) -> np.ndarray:
        return np.frombuffer(self.keys, np.uint64)

    def is_well_formed(self) -> bool:
        return (
            all(
                array.dtype == np.float32 and 8 * len(array) == len(self.keys) and np.isfinite(array).all()
                for array in (self.counts, self.mean_squares)
            )
            and bool((self.get_keys()[1:] > self.get_keys()[:-1]).all())
            and 0 <= self.weight_sum < np.inf
        )


def merge_key_counts(parts: Sequence[KeyCounts]) -> KeyCounts:
    if len(parts) == 1:
        return parts[0]
    halves = merge_key_counts(parts[: len(parts) // 2]), merge_key_counts(parts[len(parts) // 2 :])
    weight_sum = sum(half.weight_sum for half in halves)
    left, right = (
        (half.get_keys(), half.counts, half.mean_squares * np.float32(half.weight_sum / (weight_sum or 1.0)))
        for half in halves
    )
    keys, counts, squares = left if len(left[0]) else right
    if len(left[0]) and len(right[0]):
        outputs, count = [np.empty(len(left[0]) + len(right[0]), array.dtype) for array in left], np.zeros(1, np.int64)
        call_kernel("merge_counts", *left, *right, *outputs, count)
        keys, counts, squares = (output[: count[0]] for output in outputs)
    max_row_length, has_lists = max(half.max_row_length for half in halves), any(half.has_lists for half in halves)
    return KeyCounts(keys.tobytes(), counts, squares, weight_sum, max_row_length, has_lists)
