"""Memory for tiles that passes from one shard to the next.

A page fault on new memory costs more than decoding the page's cells, above all in a virtual machine that returns free
pages to its host. See journal/loading.md.
"""

import contextlib
import math
import mmap
from collections import deque

import numpy as np

_HUGE_PAGE_BYTES = 2 * 2**20
_MIN_ROUNDED_BYTES = 16 * _HUGE_PAGE_BYTES


class TileMemory:
    """Owns one memory mapping for each array. Its size never exceeds that of the old shard or of the new one."""

    def __init__(self) -> None:
        self._allocated: list[mmap.mmap] = []
        self._spare: deque[mmap.mmap] = deque()

    def allocate_tiles(self, shape: tuple[int, int, int]) -> np.ndarray:
        """Return a page-aligned float32 array with undefined content."""
        cell_count = math.prod(shape)
        # The kernel aligns a mapping to huge pages if its size is a multiple of theirs.
        unit = _HUGE_PAGE_BYTES if 4 * cell_count >= _MIN_ROUNDED_BYTES else mmap.PAGESIZE
        byte_count = math.ceil(4 * cell_count / unit) * unit
        if self._spare:
            mapping = self._spare.popleft()
            self._release_bytes(byte_count - len(mapping))
            mapping.resize(byte_count)
        else:
            mapping = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
            with contextlib.suppress(OSError):  # A kernel without huge pages refuses the advice.
                mapping.madvise(mmap.MADV_HUGEPAGE)
        self._allocated.append(mapping)
        return np.frombuffer(mapping, np.float32, cell_count).reshape(shape)

    def reclaim_tiles(self) -> None:
        """Make the memory of every array that is no longer referenced available to `allocate_tiles`."""
        for mapping in self._allocated:
            with contextlib.suppress(BufferError):  # A mapping cannot be resized while an array refers to it.
                mapping.resize(len(mapping))
                self._spare.append(mapping)
        self._allocated.clear()

    def release_spare_memory(self) -> None:
        self._spare.clear()

    def _release_bytes(self, byte_count: int) -> None:
        while self._spare and byte_count >= len(self._spare[-1]):
            byte_count -= len(self._spare.pop())
        if self._spare and byte_count > 0:
            self._spare[-1].resize(len(self._spare[-1]) - byte_count)
