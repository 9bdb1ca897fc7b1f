"""The binary file of a model's id coefficients, and the search for keys in it.

The file has `MAGIC`, the id count as uint64, all uint64 keys, then all float32 coefficients, in little-endian order.
The fields are consecutive, and the keys of each ascend.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np

from detnewton.model.cached_attribute import CachedAttribute

MAGIC = b"DNIDS\x00\x00\x01"
_HEADER_BYTES = 16
_BUCKET_SIZE_BITS = 2
"""A bucket of the directory has 2 to 4 keys on average."""
_FIRST_STEP_COUNT = 3


class _Directory(NamedTuple):
    """The index of the first key with each value of the leading bits. Keys are uniform, so few share those bits."""

    starts: np.ndarray
    """It ends with the key count."""
    first_buckets: np.ndarray
    shifts: np.ndarray
    """These two have an entry for each field."""


def encode_table(fields: Sequence[tuple[np.ndarray, np.ndarray]]) -> bytes:
    """`fields` has the keys and the coefficients of each field."""
    keys = [np.ascontiguousarray(item, "<u8") for item, _ in fields]
    coefficients = [np.ascontiguousarray(item, "<f4") for _, item in fields]
    for field_keys, values in zip(keys, coefficients, strict=True):
        if len(field_keys) != len(values) or (field_keys[1:] <= field_keys[:-1]).any() or not np.isfinite(values).all():
            raise ValueError("the keys of a field must ascend strictly, and each must have a finite coefficient")
    return b"".join([MAGIC, sum(map(len, keys)).to_bytes(8, "little"), *(item.data for item in keys + coefficients)])


class IdTable:
    def __init__(self, content: Any, id_counts: Iterable[int]) -> None:
        """`content` has the buffer protocol, and is not copied. Raise `ValueError` unless it has these fields."""
        self.content = content
        self._bounds = np.array([0, *accumulate(id_counts)])
        count = int(self._bounds[-1])
        if content[:_HEADER_BYTES] != MAGIC + count.to_bytes(8, "little") or len(content) != _HEADER_BYTES + 12 * count:
            raise ValueError(f"it is not a table of {count} ids")
        self._keys = np.frombuffer(content, "<u8", count, _HEADER_BYTES)
        self._coefficients = np.frombuffer(content, "<f4", count, _HEADER_BYTES + 8 * count)

    def get_field(self, index: int) -> tuple[np.ndarray, np.ndarray]:
        entries = slice(*self._bounds[index : index + 2])
        return self._keys[entries], self._coefficients[entries]

    @CachedAttribute
    def _directory(self) -> _Directory:
        parts, shifts = [], []
        for index, first_index in enumerate(self._bounds[:-1]):
            keys = self.get_field(index)[0]
            bit_count = max(len(keys).bit_length() - _BUCKET_SIZE_BITS, 1)
            sizes = np.bincount((keys >> (64 - bit_count)).view(np.int64), minlength=2**bit_count)
            parts.append((sizes.cumsum() - sizes + first_index).astype(np.uint32))
            shifts.append(64 - bit_count)
        first_buckets = np.array([0, *accumulate(map(len, parts))])
        parts.append(self._bounds[-1:].astype(np.uint32))
        return _Directory(np.concatenate(parts), first_buckets, np.array(shifts, np.uint64))

    def find_coefficients(
        self, keys: np.ndarray, field_indices: np.ndarray, search_kernel: Callable[..., None] | None = None
    ) -> np.ndarray:
        """Return the float32 coefficient of each key, or 0 if it is absent. `field_indices` has one per row."""
        if not len(self._keys):
            return np.zeros(keys.shape, np.float32)
        starts, first_buckets, shifts = self._directory
        if search_kernel:
            fields, rows = field_indices.ravel(), np.ascontiguousarray(np.atleast_2d(keys)).view("L")
            values = np.empty(rows.shape, np.float32)
            search_kernel(starts, first_buckets[fields], shifts[fields], self._keys, self._coefficients, rows, values)
            return values.reshape(keys.shape)
        buckets = (keys >> shifts[field_indices]).view(np.int64) + first_buckets[field_indices]
        last_indices = (self._bounds[field_indices + 1] - 1).repeat(keys.shape[-1])
        indices = starts.take(buckets.ravel(), mode="clip").astype(np.int64)
        return self._search_keys(keys.ravel(), indices, last_indices, _FIRST_STEP_COUNT).reshape(keys.shape)

    def _search_keys(
        self, keys: np.ndarray, indices: np.ndarray, last_indices: np.ndarray, step_count: int
    ) -> np.ndarray:
        """Bisect the `2**step_count` entries from each of `indices`, and then longer ranges for the keys beyond."""
        for bit in reversed(range(step_count)):
            probes = np.minimum(indices + ((1 << bit) - 1), last_indices)
            indices += (self._keys.take(probes, mode="clip") < keys) * (1 << bit)
        found_keys, is_in_field = self._keys.take(indices, mode="clip"), indices <= last_indices
        coefficients: np.ndarray = self._coefficients.take(indices, mode="clip") * ((found_keys == keys) & is_in_field)
        if len(beyond := np.flatnonzero((found_keys < keys) & is_in_field)):
            coefficients[beyond] = self._search_keys(
                keys[beyond], indices[beyond] + 1, last_indices[beyond], step_count + 1
            )
        return coefficients
