"""An append-only map from the 64-bit keys of one field to consecutive slots."""

import threading

import numpy as np

from detnewton.numerics.native import call_kernel

NULL_SLOT = 0
"""The slot of a null cell. It has no key, and adds nothing to a margin."""
_INITIAL_CAPACITY = 256
_SLOT_BYTES = 44
"""Up to 32 for the keys and the table, and 12 for the index and the coefficient with which a round evaluates it."""


class IdDictionary:
    """Slots start at 1, in the order of insertion. No result depends on that order. Methods are thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._keys = np.zeros(_INITIAL_CAPACITY, np.uint64)
        self._table = np.zeros(2 * _INITIAL_CAPACITY, np.uint32)
        self.slot_count = 1
        """It includes `NULL_SLOT`."""

    @property
    def byte_count(self) -> int:
        """An upper bound that grows evenly, so that a doubling of the capacity has been counted before it occurs."""
        return _SLOT_BYTES * max(self.slot_count, _INITIAL_CAPACITY)

    def insert_keys(self, keys: np.ndarray) -> np.ndarray:
        """Return the uint32 slot of each of the uint64 `keys`, and append those that are new."""
        keys, slots = np.ascontiguousarray(keys).view("L"), np.empty(len(keys), np.uint32)
        with self._lock:
            counts = np.array([self.slot_count, 0])
            while counts[1] < len(keys):
                if self.slot_count == len(self._keys):
                    self._double_capacity()
                call_kernel("insert_keys", keys, self._table, self._keys, counts, slots)
                self.slot_count = int(counts[0])
        return slots

    def find_slots(self, keys: np.ndarray) -> np.ndarray:
        """Return the slot of each of the uint64 `keys`, or `NULL_SLOT` if it is absent."""
        keys, slots = np.ascontiguousarray(keys).view("L"), np.empty(len(keys), np.uint32)
        with self._lock:
            call_kernel("find_keys", keys, self._table, self._keys, slots)
        return slots

    def get_keys(self) -> np.ndarray:
        """Return the key of each slot. The entry of `NULL_SLOT` is meaningless."""
        with self._lock:
            return self._keys[: self.slot_count]

    def _double_capacity(self) -> None:
        keys, table = np.zeros(2 * len(self._keys), np.uint64), np.zeros(2 * len(self._table), np.uint32)
        keys[: self.slot_count] = self._keys
        call_kernel("rehash_keys", self._keys, table)
        self._keys, self._table = keys, table
