"""Numba loops over 64-bit keys. `numerics/jit/kernels.py` states the conventions.

A hash table has a power of two of buckets and uses linear probing. A bucket holds a slot, or 0 if it is empty.
"""

import numpy as np

from detnewton.numerics.jit.intrinsics import prefetch_line
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.layout import ROW_KEY_MULTIPLIER

_PREFETCH_DISTANCE = 16


@compile_kernel()
def _hash_key(key: np.uint64, table: np.ndarray) -> np.uint64:
    mixed = (key ^ (key >> np.uint64(32))) * np.uint64(ROW_KEY_MULTIPLIER)
    return (mixed >> np.uint64(32)) & np.uint64(len(table) - 1)


@compile_kernel()
def _find_bucket(keys: np.ndarray, index: int, table: np.ndarray, slot_keys: np.ndarray) -> np.uint64:
    """Return the bucket that holds `keys[index]`, or the empty one that would. Also prefetch for later keys."""
    if index + 2 * _PREFETCH_DISTANCE < len(keys):
        prefetch_line(table.ctypes.data + np.uint64(4) * _hash_key(keys[index + 2 * _PREFETCH_DISTANCE], table))
        prefetch_line(slot_keys.ctypes.data + np.uint64(8) * table[_hash_key(keys[index + _PREFETCH_DISTANCE], table)])
    bucket = _hash_key(keys[index], table)
    while table[bucket] != 0 and slot_keys[table[bucket]] != keys[index]:
        bucket = (bucket + np.uint64(1)) & np.uint64(len(table) - 1)
    return bucket


@compile_kernel()
def insert_keys(
    keys: np.ndarray, table: np.ndarray, slot_keys: np.ndarray, counts: np.ndarray, slots: np.ndarray
) -> None:
    """Fill `slots` until `slot_keys` is full. `counts` has the numbers of used slots and of processed keys."""
    slot_count, index = counts[0], counts[1]
    while index < len(keys) and slot_count < len(slot_keys):
        bucket = _find_bucket(keys, index, table, slot_keys)
        if table[bucket] == 0:
            table[bucket], slot_keys[slot_count] = slot_count, keys[index]
            slot_count += 1
        slots[index] = table[bucket]
        index += 1
    counts[0], counts[1] = slot_count, index


@compile_kernel()
def find_keys(keys: np.ndarray, table: np.ndarray, slot_keys: np.ndarray, slots: np.ndarray) -> None:
    for index in range(len(keys)):
        slots[index] = table[_find_bucket(keys, index, table, slot_keys)]


@compile_kernel()
def rehash_keys(slot_keys: np.ndarray, table: np.ndarray) -> None:
    for slot in range(1, len(slot_keys)):
        table[_find_bucket(slot_keys, slot, table, slot_keys)] = slot


@compile_kernel()
def merge_counts(
    left_keys: np.ndarray,
    left_counts: np.ndarray,
    left_squares: np.ndarray,
    right_keys: np.ndarray,
    right_counts: np.ndarray,
    right_squares: np.ndarray,
    keys: np.ndarray,
    counts: np.ndarray,
    squares: np.ndarray,
    output_count: np.ndarray,
) -> None:
    """Merge two non-empty sorted key arrays without branches, and add the values of equal keys."""
    left = right = count = 0
    while left < len(left_keys) or right < len(right_keys):
        i, j = np.uint64(min(left, len(left_keys) - 1)), np.uint64(min(right, len(right_keys) - 1))
        uses_left = (left < len(left_keys)) & ((right == len(right_keys)) | (left_keys[i] <= right_keys[j]))
        uses_right = (right < len(right_keys)) & ((left == len(left_keys)) | (right_keys[j] <= left_keys[i]))
        keys[np.uint64(count)] = left_keys[i] if uses_left else right_keys[j]
        counts[np.uint64(count)] = left_counts[i] * uses_left + right_counts[j] * uses_right
        squares[np.uint64(count)] = left_squares[i] * uses_left + right_squares[j] * uses_right
        left, right, count = left + uses_left, right + uses_right, count + 1
    output_count[0] = count


@compile_kernel()
def copy_matches(source_keys: np.ndarray, source_values: np.ndarray, keys: np.ndarray, values: np.ndarray) -> None:
    """Copy the value of each key that both sorted arrays have. `values` must start as zeros."""
    source = target = 0
    while source < len(source_keys) and target < len(keys):
        source_key, key = source_keys[np.uint64(source)], keys[np.uint64(target)]
        values[np.uint64(target)] = source_values[np.uint64(source)] if source_key == key else 0.0
        source, target = source + (source_key <= key), target + (key <= source_key)
