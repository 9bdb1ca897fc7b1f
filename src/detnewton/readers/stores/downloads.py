"""Reads of remote files with few, large and concurrent range requests. See journal/decisions/object-store-reads.md."""

import bisect
import io
import itertools
import threading
import weakref
from abc import abstractmethod
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol

import numpy as np
import pyarrow as pa

from detnewton.errors import InputError
from detnewton.numerics.buffers import allocate_buffer
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.errors import FILE_CHANGED_MESSAGE, DataUnavailableError

ByteRange = tuple[int, int]
"""The offset of the first byte, and the offset after the last."""

READ_AHEAD_BYTES = 128 * 2**20
_READ_AHEAD_REQUEST_COUNT = 32
_REQUEST_BYTES = 32 * 10**6
"""A range is divided into requests of at least this size."""
_GAP_SHARE = 0.1
"""Of the needed bytes: how many unneeded ones are received to save requests."""
_SMALL_GAP_BYTES = 2**16
"""Such a gap is always received, since that takes 2% of a request's latency."""
_MAX_POOLED_BYTES = 2**23
"""Larger responses exchange their pages with the tiles, because the pool of buffers would keep few of them."""
_PROGRESS_BYTES = 2**20
_receivers = ThreadPoolExecutor(128, "download")


class RemoteFile(Protocol):
    @property
    def size(self) -> int: ...

    def read_blocks(self, start: int, stop: int) -> Iterator[memoryview]: ...


class _Download:
    """One request. Its first bytes can be read while the rest arrives. It ends when its owner is dropped."""

    def __init__(self, owner: "ReadAhead", start: int, stop: int, memory: TileMemory | None) -> None:
        self.start = self._position = start
        self.stop = self._awaited_position = stop
        if memory and stop - start > _MAX_POOLED_BYTES:
            self._buffer = memory.allocate_bytes(stop - start)
        else:
            self._buffer = allocate_buffer(stop - start)
        self._condition = threading.Condition()
        self._failure: tuple[type[Exception], str] | None = None
        _receivers.submit(self._receive_blocks, owner.file, weakref.ref(owner))

    def read_range(self, start: int, stop: int) -> memoryview:
        with self._condition:
            while self._position < stop:
                if self._failure is not None:
                    error_type, message = self._failure
                    raise error_type(message)
                self._awaited_position = min(self._awaited_position, stop)
                self._condition.wait()
        return self._buffer.data[start - self.start : stop - self.start]

    def _receive_blocks(self, file: RemoteFile, get_owner: Callable[[], object]) -> None:
        failure: tuple[type[Exception], str] = DataUnavailableError, FILE_CHANGED_MESSAGE
        try:
            for block in file.read_blocks(self.start, self.stop):
                if get_owner() is None:
                    break
                # Unlike a memoryview, NumPy releases the GIL during the copy and its page faults.
                self._buffer[self._position - self.start :][: len(block)] = np.frombuffer(block, np.uint8)
                with self._condition:
                    self._position += len(block)
                    if self._position >= self._awaited_position:
                        self._awaited_position = self.stop
                        self._condition.notify_all()
        except BaseException as error:  # The readers would wait forever after a panic in native code.
            failure = InputError if isinstance(error, InputError) else DataUnavailableError, str(error)
        with self._condition:
            self._failure = failure
            self._condition.notify_all()


def _follow_downloads(downloads: list[_Download], stop: int) -> Iterator[float]:
    for download in downloads:
        for position in reversed(positions := range(min(stop, download.stop), download.start, -_PROGRESS_BYTES)):
            download.read_range(position, position)
            yield 1 / len(positions) / len(downloads)


def download_range(file: RemoteFile, start: int, stop: int) -> bytes:
    try:
        content = b"".join(file.read_blocks(start, stop)) if start < stop else b""
    except InputError:
        raise
    except Exception as error:
        raise DataUnavailableError(str(error)) from None
    if len(content) < stop - start:
        raise DataUnavailableError(FILE_CHANGED_MESSAGE)
    return content


def plan_requests(ranges: Sequence[ByteRange], gap_share: float = _GAP_SHARE) -> list[ByteRange]:
    """Return sorted requests that cover the sorted, disjoint `ranges` and the smallest gaps between them."""
    if not ranges:
        return []
    gaps = sorted((right[0] - left[1], left[1], right[0]) for left, right in itertools.pairwise(ranges))
    spare_byte_count = gap_share * sum(stop - start for start, stop in ranges)
    bounds = [ranges[0][0], ranges[-1][1]]
    for byte_count, start, stop in gaps:
        spare_byte_count -= byte_count
        if spare_byte_count < 0 and byte_count > _SMALL_GAP_BYTES:
            bounds += start, stop
    bounds.sort()
    requests: list[ByteRange] = []
    for start, stop in zip(bounds[::2], bounds[1::2], strict=True):
        count = max((stop - start) // _REQUEST_BYTES, 1)
        requests += itertools.pairwise([start + (stop - start) * index // count for index in range(count + 1)])
    return requests


class ReadAhead:
    """Serves reads of `ranges`, which are expected about once each and roughly in order, from any thread.

    Requests start no later than the first read outside `head` and `tail`, the file's known first and last bytes. They
    run at most `READ_AHEAD_BYTES` ahead. A response whose ranges have been read makes room for the next.
    Any other read below `min_request_bytes` requests that many bytes, which are kept until the next such request.
    `requested_ranges` contain `ranges`, and are received although the rest of them is not read.
    """

    def __init__(
        self,
        file: RemoteFile,
        ranges: Sequence[ByteRange],
        head: bytes = b"",
        tail: bytes = b"",
        min_request_bytes: int = 0,
        requested_ranges: Sequence[ByteRange] = (),
    ) -> None:
        self._min_request_bytes, self._block = min_request_bytes, (0, b"")
        self.file, self._head, self._tail = file, memoryview(head), memoryview(tail)
        self._tail_start = file.size - len(tail)
        ranges = self._clip_ranges(ranges)
        self._range_starts, self._range_stops = [start for start, _ in ranges], [stop for _, stop in ranges]
        self._requests = plan_requests(self._clip_ranges(requested_ranges) or ranges)
        self._request_stops = [stop for _, stop in self._requests]
        self._lock = threading.Lock()
        self._responses: dict[int, tuple[_Download, set[int]]] = {}
        """By the request's index, with the stop offsets of its unread ranges."""
        self._next_index = 0
        self._memory: TileMemory | None = None
        self._started_indexes: set[int] = set()

    def count_buffer_bytes(self, start: int, stop: int) -> int:
        """Return a bound on the bytes of the responses that are held while `range(start, stop)` is read."""
        requests = (self._requests[index] for index in self._find_requests(start, stop))
        needed_byte_count = sum(stop - start for start, stop in requests)
        return max(needed_byte_count, min(sum(stop - start for start, stop in self._requests), READ_AHEAD_BYTES))

    def receive_range(self, start: int, stop: int, memory: TileMemory) -> Iterator[float]:
        """Start the requests for `range(start, stop)`. The iterator waits for them, and yields each share that arrives.

        It is empty if they are too many to be held at once.
        """
        self._memory = memory
        self._skip_requests(start)
        with self._lock:
            self._prefetch_requests()
            responses = list(map(self._responses.get, self._find_requests(start, stop)))
        return _follow_downloads([response[0] for response in responses if response] * all(responses), stop)

    def open_input(self, start: int = 0) -> pa.NativeFile:
        """Return a file for one thread. The ranges before `start` are no longer expected to be read."""
        self._skip_requests(start)
        return pa.PythonFile(PrefixInput(self.file.size, self.read_prefix), "r")

    def read_prefix(self, start: int, stop: int) -> memoryview:
        """Return a non-empty prefix of the range."""
        if start < len(self._head):
            return self._head[start:stop]
        if start >= self._tail_start:
            return self._tail[start - self._tail_start : stop - self._tail_start]
        index = bisect.bisect_right(self._request_stops, start)
        if index == len(self._requests) or start < self._requests[index][0]:
            return self._read_unplanned_range(start, stop)
        stop = min(stop, self._request_stops[index])
        with self._lock:
            if index not in self._responses:
                self._evict_to_fit(index)
                self._start_request(index)
            download, unread_stops = self._responses[index]
            unread_stops.add(stop)
            self._prefetch_requests()
        content = download.read_range(start, stop)
        covered = slice(bisect.bisect_right(self._range_stops, start), bisect.bisect_right(self._range_stops, stop))
        unread_stops.difference_update([stop], self._range_stops[covered])
        return content

    def _clip_ranges(self, ranges: Sequence[ByteRange]) -> list[ByteRange]:
        clipped = ((max(start, len(self._head)), min(stop, self._tail_start)) for start, stop in ranges)
        return sorted((start, stop) for start, stop in clipped if start < stop)

    def _read_unplanned_range(self, start: int, stop: int) -> memoryview:
        if stop - start >= self._min_request_bytes:
            return memoryview(download_range(self.file, start, stop))
        block_start, block = self._block
        if not block_start <= start <= stop <= block_start + len(block):
            block = download_range(self.file, start, min(start + self._min_request_bytes, self.file.size))
            self._block = (block_start := start), block
        return memoryview(block)[start - block_start : stop - block_start]

    def _skip_requests(self, start: int) -> None:
        with self._lock:
            first_index = bisect.bisect_right(self._request_stops, start)
            self._next_index = max(self._next_index, first_index)
            self._responses = {index: item for index, item in self._responses.items() if index >= first_index}

    def _find_requests(self, start: int, stop: int) -> range:
        first, last = bisect.bisect_right(self._request_stops, start), bisect.bisect_left(self._request_stops, stop)
        return range(first, min(last + 1, len(self._requests)))

    def _prefetch_requests(self) -> None:
        while self._next_index < len(self._requests):
            if self._next_index not in self._started_indexes:
                if not self._evict_to_fit(self._next_index):
                    return
                self._start_request(self._next_index)
            self._next_index += 1

    def _start_request(self, index: int) -> None:
        start, stop = self._requests[index]
        overlapping = slice(bisect.bisect_right(self._range_stops, start), bisect.bisect_left(self._range_starts, stop))
        unread_stops = {min(range_stop, stop) for range_stop in self._range_stops[overlapping]}
        self._responses[index] = _Download(self, start, stop, self._memory), unread_stops
        self._started_indexes.add(index)

    def _count_held_bytes(self) -> int:
        return sum(download.stop - download.start for download, _ in self._responses.values())

    def _evict_to_fit(self, index: int) -> bool:
        """Return whether request `index` is within the limits after the eviction of responses that have been read."""
        start, stop = self._requests[index]
        max_byte_count = READ_AHEAD_BYTES - (stop - start)
        while self._count_held_bytes() > max_byte_count or len(self._responses) >= _READ_AHEAD_REQUEST_COUNT:
            evicted = next((other for other, (_, unread_stops) in self._responses.items() if not unread_stops), None)
            if evicted is None:
                return False
            del self._responses[evicted]
        return True


class PositionedInput(io.RawIOBase):
    """Adapts `read_range` to `pa.PythonFile`."""

    def __init__(self, size: int) -> None:
        self._size, self._position = size, 0

    @abstractmethod
    def read_range(self, start: int, stop: int) -> memoryview: ...

    def readable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        if (position := offset + (0, self._position, self._size)[whence]) < 0:
            raise ValueError(f"cannot seek to the negative position={position}")
        self._position = position
        return self._position

    def read(self, byte_count: int = -1) -> bytes:
        return bytes(self.read_buffer(self._size if byte_count < 0 else byte_count))

    def read_buffer(self, byte_count: int) -> memoryview:
        """Arrow prefers this method to `read`."""
        content = self.read_range(self._position, max(min(self._position + byte_count, self._size), self._position))
        self._position += len(content)
        return content


class PrefixInput(PositionedInput):
    def __init__(self, size: int, read_prefix: Callable[[int, int], memoryview]) -> None:
        """`read_prefix` returns a non-empty prefix of a range."""
        super().__init__(size)
        self._read_prefix = read_prefix

    def read_range(self, start: int, stop: int) -> memoryview:
        """Only a range that takes several prefixes is copied."""
        parts = []
        while start < stop:
            parts.append(self._read_prefix(start, stop))
            start += len(parts[-1])
        if len(parts) <= 1:
            return parts[0] if parts else memoryview(b"")
        return np.concatenate(parts, out=allocate_buffer(sum(map(len, parts)))).data
