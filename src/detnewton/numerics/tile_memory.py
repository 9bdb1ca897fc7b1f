"""Memory for tiles that passes from evicted rows to new ones.

A page fault on new memory costs more than decoding the page's cells, above all in a virtual machine that returns free
pages to its host. See journal/decisions/loading.md.
"""

import contextlib
import math
import mmap
import threading
import weakref
from collections import deque
from collections.abc import Callable

import numpy as np

_HUGE_PAGE_BYTES = 2 * 2**20
_MIN_ROUNDED_BYTES = 16 * _HUGE_PAGE_BYTES
_CHOICE_FACTOR = 4
"""This many times the requested bytes are made spare, so that a mapping of about the right size is among them."""


def create_mapping(byte_count: int) -> mmap.mmap:
    mapping = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # A kernel without huge pages refuses the advice.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return mapping


def choose_page_size(byte_count: int) -> int:
    """The kernel aligns a mapping to huge pages if its size is a multiple of theirs."""
    return _HUGE_PAGE_BYTES if byte_count >= _MIN_ROUNDED_BYTES else mmap.PAGESIZE


def round_to_pages(byte_count: int) -> int:
    return byte_count + -byte_count % choose_page_size(byte_count)


class TileMemory:
    """Creates one memory mapping for each array, and takes it back when the array is no longer referenced.

    It takes new pages only if it has no spare ones. Any thread may call it.
    """

    def __init__(self, free_tiles: Callable[[], bool] = lambda: False) -> None:
        """`free_tiles` is called under `lock` while the spare pages are too few, until it returns False."""
        self._free_tiles = free_tiles
        self.lock = threading.RLock()
        self._returned: deque[mmap.mmap] = deque()
        """Appended to by finalizers, which must not take the lock."""
        self._spare: deque[mmap.mmap] = deque()
        self._spare_byte_count = 0

    def allocate_tiles(self, shape: tuple[int, int, int]) -> np.ndarray:
        """Return a page-aligned float32 array with undefined content."""
        cell_count = math.prod(shape)
        byte_count = round_to_pages(4 * cell_count)
        with self.lock:
            self._collect_mappings()
            while self._spare_byte_count < _CHOICE_FACTOR * byte_count and self._free_tiles():
                self._collect_mappings()
            if self._spare:
                mapping = min(self._spare, key=lambda mapping: abs(len(mapping) - byte_count))
                self._spare.remove(mapping)
                self._spare_byte_count -= len(mapping)
                self._release_bytes(byte_count - len(mapping))
                mapping.resize(byte_count)
            else:
                mapping = create_mapping(byte_count)
        cells = np.frombuffer(mapping, np.float32, cell_count)
        weakref.finalize(cells.base, self._returned.append, mapping)
        return cells.reshape(shape)

    def grow_spare_bytes(self, max_byte_count: int) -> bool:
        """Fault in one more mapping. Return False instead if the spare pages would exceed `max_byte_count`."""
        with self.lock:
            self._collect_mappings()
            if self._spare_byte_count + _MIN_ROUNDED_BYTES > max_byte_count:
                return False
        mapping = create_mapping(_MIN_ROUNDED_BYTES)
        np.frombuffer(mapping, np.uint8)[:: mmap.PAGESIZE] = 0
        self._returned.append(mapping)
        return True

    def limit_spare_bytes(self, max_byte_count: int) -> None:
        with self.lock:
            self._collect_mappings()
            self._release_bytes(self._spare_byte_count - max_byte_count)

    def _collect_mappings(self) -> None:
        while self._returned:
            self._spare.append(self._returned.popleft())
            self._spare_byte_count += len(self._spare[-1])

    def _release_bytes(self, byte_count: int) -> None:
        while self._spare and byte_count > 0:
            released = min(byte_count, len(self._spare[-1]))
            if released == len(self._spare[-1]):
                self._spare.pop()
            else:
                self._spare[-1].resize(len(self._spare[-1]) - released)
            self._spare_byte_count -= released
            byte_count -= released
