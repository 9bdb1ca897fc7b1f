"""Hashes the buffers that readers receive from a file, in any order. See journal/decisions/verify-while-loading.md."""

import struct
import threading
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
import xxhash

from detnewton.formats.block_lists import HASH_PAGE_BYTES, HashBlock, find_hash_pages
from detnewton.formats.fingerprints import PAGED_PREFIX, format_fingerprint
from detnewton.readers.stores.chunk_checksums import ChunkChecksums
from detnewton.readers.stores.read_timeouts import ReadTimer, Result

_HASH_BYTES = 8


class PageHashes:
    """The hash of each page of one file that has been read. Any thread may call it.

    The bytes of a partly read page are kept as fragments until the rest of that page arrives.
    """

    def __init__(self, byte_count: int, blocks: Sequence[HashBlock] = ()) -> None:
        """`blocks` are those that will be compared, so that `expand_ranges` can request them whole."""
        self.pages = find_hash_pages(0, byte_count)
        self.has_conflict = False
        """Two reads of one page have returned different bytes."""
        self._byte_count, self._blocks = byte_count, blocks
        self._hashes = np.zeros(_HASH_BYTES * len(self.pages), np.uint8).data
        self._is_hashed = bytearray(len(self.pages))
        """Neither is an array, because NumPy's calls would cost as much as hashing a read."""
        self._fragments: dict[int, set[tuple[int, bytes]]] = {}
        """By page, with their offsets in it."""
        self._lock = threading.Lock()

    def add_bytes(self, offset: int, content: memoryview) -> None:
        content, stop = content.cast("B"), offset + content.nbytes
        first = min(-offset % HASH_PAGE_BYTES, len(content))
        last = len(content) if stop == self._byte_count else max(len(content) - stop % HASH_PAGE_BYTES, first)
        pages = [content[start : start + HASH_PAGE_BYTES] for start in range(first, last, HASH_PAGE_BYTES)]
        hashes = _hash_pages(pages)
        with self._lock:
            if stop > self._byte_count:
                self.has_conflict |= bool(content)
                return
            self._store_pages((offset + first) // HASH_PAGE_BYTES, pages, hashes)
            self._add_fragment(offset, content[:first])
            self._add_fragment(offset + last, content[last:])

    def list_partial_pages(self) -> list[range]:
        with self._lock:
            return [range(page, page + 1) for page in self._fragments]

    def list_missing_ranges(self, page_ranges: Iterable[range]) -> list[tuple[int, int]]:
        """Return the byte ranges that must be read before `compute_hash` covers all that was read of these pages."""
        is_missing = self._build_mask(page_ranges)
        with self._lock:
            is_complete = np.array(self._is_hashed, bool)
            is_complete[list(self._fragments)] = False
        return self._convert_mask(is_missing & ~is_complete)

    def find_used_blocks(self, blocks: Sequence[HashBlock]) -> list[HashBlock] | None:
        """Return some of `blocks` that contain every byte that was read, or None if there are none."""
        return _cover_pages(self._build_used_mask(), blocks)

    def list_used_ranges(self) -> list[tuple[int, int]]:
        """Return the byte ranges of the pages of which any byte was read."""
        return self._convert_mask(self._build_used_mask())

    def is_verifiable(self, start: int, stop: int) -> bool:
        return _cover_pages(self._build_mask([find_hash_pages(start, stop)]), self._blocks) is not None

    def expand_ranges(self, ranges: list[tuple[int, int]]) -> list[tuple[int, int]]:
        """Return the byte ranges that are needed to verify `ranges`."""
        blocks = _cover_pages(self._build_mask(find_hash_pages(*item) for item in ranges), self._blocks)
        return ranges if blocks is None else self._convert_mask(self._build_mask(block.pages for block in blocks))

    def compute_hash(self, pages: range) -> str:
        return xxhash.xxh3_64_hexdigest(self._hashes[_HASH_BYTES * pages.start : _HASH_BYTES * pages.stop])

    def compute_fingerprint(self) -> str:
        return PAGED_PREFIX + format_fingerprint(self._byte_count, self.compute_hash(self.pages))

    def _store_pages(self, first_page: int, pages: list[memoryview], hashes: bytes) -> None:
        stop_page, start = first_page + len(pages), _HASH_BYTES * first_page
        if 1 in (was_hashed := self._is_hashed[first_page:stop_page]):
            is_other = np.frombuffer(self._hashes, "<u8", len(pages), start) != np.frombuffer(hashes, "<u8")
            self.has_conflict |= bool(is_other[np.array(was_hashed, bool)].any())
        self._hashes[start : start + len(hashes)], self._is_hashed[first_page:stop_page] = hashes, b"\1" * len(pages)
        for page in self._fragments.keys() & range(first_page, stop_page):
            content = bytes(pages[page - first_page])
            self.has_conflict |= not all(content.startswith(item, start) for start, item in self._fragments.pop(page))

    def _add_fragment(self, offset: int, content: memoryview) -> None:
        if not content:
            return
        page, start = divmod(offset, HASH_PAGE_BYTES)
        self._fragments.setdefault(page, set()).add((start, bytes(content)))
        joined = b""
        for start, fragment in sorted(self._fragments[page]):
            if start > len(joined):
                return
            joined += fragment[len(joined) - start :]
        if len(joined) == min(HASH_PAGE_BYTES, self._byte_count - page * HASH_PAGE_BYTES):
            self._store_pages(page, pages := [memoryview(joined)], _hash_pages(pages))

    def _build_used_mask(self) -> np.ndarray:
        with self._lock:
            is_used = np.array(self._is_hashed, bool)
            is_used[list(self._fragments)] = True
        return is_used

    def _build_mask(self, page_ranges: Iterable[range]) -> np.ndarray:
        mask = np.zeros(len(self.pages), bool)
        for pages in page_ranges:
            mask[pages.start : pages.stop] = True
        return mask

    def _convert_mask(self, mask: np.ndarray) -> list[tuple[int, int]]:
        edges = np.flatnonzero(np.diff(mask, prepend=False, append=False))
        bounds = np.minimum(edges * HASH_PAGE_BYTES, self._byte_count).tolist()
        return list(zip(bounds[::2], bounds[1::2], strict=True))


def _hash_pages(pages: list[memoryview]) -> bytes:
    return struct.pack(f"<{len(pages)}Q", *map(xxhash.xxh3_64_intdigest, pages))


def _cover_pages(is_uncovered: np.ndarray, blocks: Sequence[HashBlock]) -> list[HashBlock] | None:
    """A block's first and last pages may belong to its neighbours too, so those decide last. It clears the mask."""
    selected = []
    for margin in 1, 0:
        for block in sorted(blocks, key=lambda block: len(block.pages)):
            if is_uncovered[block.pages.start + margin : block.pages.stop - margin].any():
                is_uncovered[block.pages.start : block.pages.stop] = False
                selected.append(block)
    return None if is_uncovered.any() else selected


@dataclass(frozen=True)
class ReadObserver:
    """Receives every buffer that is read from a file. All are equal, because none is part of a file's identity."""

    count_bytes: Callable[[int], object] | None = field(default=None, compare=False)
    page_hashes: PageHashes | None = field(default=None, compare=False)
    checksums: ChunkChecksums | None = field(default=None, compare=False)
    timer: ReadTimer | None = field(default=None, compare=False)
    check_needed: Callable[[], object] | None = field(default=None, compare=False)
    """Called before a request that has waited for its store's request rate. It may raise to cancel the read."""
    may_have_checksums: bool = field(default=True, compare=False)
    """False if a listing has ruled out a file with `checksums`."""

    @property
    def is_active(self) -> bool:
        return bool(self.count_bytes or self.page_hashes or self.checksums or self.timer)

    def run_call(self, call: Callable[[], Result], release: Callable[[Result], object] = lambda _: None) -> Result:
        """See `ReadTimer.run_call`."""
        return self.timer.run_call(call, release) if self.timer else call()

    def record_read(self, offset: int, content: memoryview) -> None:
        if self.count_bytes:
            self.count_bytes(content.nbytes)
        if self.page_hashes:
            self.page_hashes.add_bytes(offset, content)
