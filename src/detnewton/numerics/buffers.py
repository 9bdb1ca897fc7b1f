"""Temporary buffers that pass from thread to thread. An allocator would keep separate free ones for each thread."""

import mmap
import threading
import weakref

import numpy as np

from detnewton.numerics.tile_memory import create_mapping

_MAX_SPARE_BYTES = 96 * 2**20
_MIN_BUFFER_BYTES = 2**16
_lock = threading.RLock()
"""The garbage collector may return a buffer while its thread holds the lock."""
_spare: list[mmap.mmap] = []


def allocate_buffer(byte_count: int) -> np.ndarray:
    """Return page-aligned bytes with undefined content. They are reused once nothing refers to them."""
    size = max(1 << int(byte_count - 1).bit_length(), _MIN_BUFFER_BYTES)
    with _lock:
        mapping = next((mapping for mapping in _spare[::-1] if len(mapping) == size), None)
        if mapping in _spare:
            _spare.remove(mapping)
    mapping = mapping or create_mapping(size)
    buffer = np.frombuffer(mapping, np.uint8, byte_count)
    weakref.finalize(buffer.base, _return_mapping, mapping).atexit = False
    return buffer


def _return_mapping(mapping: mmap.mmap) -> None:
    with _lock:
        _spare.append(mapping)
        while sum(map(len, _spare)) > _MAX_SPARE_BYTES:
            del _spare[0]
