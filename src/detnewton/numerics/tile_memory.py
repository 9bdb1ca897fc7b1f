"""Memory for tiles that passes from evicted rows to new ones.

A page fault on new memory costs more than decoding the page's cells, above all in a virtual machine that returns free
pages to its host. See journal/decisions/loading.md.
"""

import contextlib
import mmap
import sys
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


class OpenMapping:
    """Address space that is being filled from its start. Only the touched part takes memory."""

    def __init__(self, mapping: mmap.mmap, max_byte_count: int, return_mapping: Callable[[mmap.mmap], None]) -> None:
        """`return_mapping` receives `mapping`, at its present size, if this object is dropped before it is detached."""
        self._mapping = mapping
        self.expected_byte_count = expected_byte_count = len(mapping)

        def abandon_mapping() -> None:
            mapping.resize(expected_byte_count)
            return_mapping(mapping)

        mapping.resize(max_byte_count)
        self.address: int = np.frombuffer(mapping, np.uint8).ctypes.data
        self._finalizer = weakref.finalize(self, abandon_mapping)
        self._finalizer.atexit = False

    def detach_mapping(self, byte_count: int) -> mmap.mmap:
        self._finalizer.detach()
        self._mapping.resize(byte_count)
        return self._mapping


class TileMemory:
    """Creates one memory mapping for each array, and takes it back when the array is no longer referenced.

    It takes new pages only if it has no spare ones. Any thread may call it.
    """

    def __init__(
        self, free_tiles: Callable[[], bool] = lambda: False, count_free_bytes: Callable[[], int] = lambda: sys.maxsize
    ) -> None:
        """`free_tiles` is called under `lock` while the spare pages are too few, until it returns False.

        `count_free_bytes` returns the memory that no reservation needs, and is called under `lock` too.
        """
        self._free_tiles, self._count_free_bytes = free_tiles, count_free_bytes
        self.lock = threading.RLock()
        self._returned: deque[mmap.mmap] = deque()
        """Appended to by finalizers, which must not take the lock."""
        self._spare: list[mmap.mmap] = []
        self._spare_byte_count = 0

    def allocate_bytes(self, byte_count: int) -> np.ndarray:
        """Return page-aligned bytes with undefined content."""
        return self._export_mapping(self._take_mapping(round_to_pages(byte_count)), byte_count)

    def open_mapping(self, expected_byte_count: int, max_byte_count: int) -> OpenMapping:
        """Return room for an array whose size is known only once it is filled."""
        with self.lock:
            mapping = self._take_mapping(round_to_pages(min(expected_byte_count, max_byte_count)))
            # If the array grows beyond the expected size, its new pages must fit beside the spare ones.
            self.limit_spare_bytes(self._count_free_bytes())
        return OpenMapping(mapping, round_to_pages(max_byte_count), self._returned.append)

    def close_mapping(self, opened: OpenMapping, byte_count: int) -> np.ndarray:
        """Return the first `byte_count` bytes of `opened`, and release the rest."""
        size = round_to_pages(byte_count)
        with self.lock:
            self._release_bytes(size - opened.expected_byte_count)
        return self._export_mapping(opened.detach_mapping(size), byte_count)

    def _take_mapping(self, byte_count: int) -> mmap.mmap:
        with self.lock:
            self._collect_mappings()
            # Mappings cannot be joined, so one of under half the size would leave most pages to be faulted in.
            small_byte_count = sum(size for size in map(len, self._spare) if 2 * size < byte_count)
            while self._spare_byte_count - small_byte_count < _CHOICE_FACTOR * byte_count and self._free_tiles():
                self._collect_mappings()
            if not self._spare:
                return create_mapping(byte_count)
            mapping = min(self._spare, key=lambda mapping: abs(len(mapping) - byte_count))
            self._spare.remove(mapping)
            self._spare_byte_count -= len(mapping)
            self._release_bytes(byte_count - len(mapping))
            mapping.resize(byte_count)
            return mapping

    def _export_mapping(self, mapping: mmap.mmap, byte_count: int) -> np.ndarray:
        array = np.frombuffer(mapping, np.uint8, byte_count)
        weakref.finalize(array.base, self._returned.append, mapping)
        return array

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

    def count_spare_bytes(self) -> int:
        with self.lock:
            self._collect_mappings()
            return self._spare_byte_count

    def limit_spare_bytes(self, max_byte_count: int) -> None:
        with self.lock:
            self._collect_mappings()
            self._release_bytes(self._spare_byte_count - max_byte_count)

    def _collect_mappings(self) -> None:
        while self._returned:
            self._spare.append(self._returned.popleft())
            self._spare_byte_count += len(self._spare[-1])

    def _release_bytes(self, byte_count: int) -> None:
        """The smallest mappings are released first, because they are the least likely to be reused whole."""
        if byte_count > 0:
            self._spare.sort(key=len, reverse=True)
        while self._spare and byte_count > 0:
            released = min(byte_count, len(self._spare[-1]))
            if released == len(self._spare[-1]):
                self._spare.pop()
            else:
                self._spare[-1].resize(len(self._spare[-1]) - released)
            self._spare_byte_count -= released
            byte_count -= released
