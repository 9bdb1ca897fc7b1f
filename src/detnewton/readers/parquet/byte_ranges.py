"""The byte ranges of a Parquet file that a reader needs: the footer, and the selected column chunks."""

import itertools
import threading
from collections import deque
from collections.abc import Callable, Collection, Iterable
from functools import lru_cache, partial
from typing import NamedTuple
from weakref import WeakValueDictionary

import pyarrow as pa

from detnewton.formats.block_lists import HASH_PAGE_BYTES
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.parquet.pages import ParquetLayout
from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.downloads import ReadAhead, download_range

_TRAILER_BYTES = 8
"""The footer's length and the magic number."""
_SMALL_FILE_BYTES = 2**17
_FIRST_TAIL_SHARE = 0.001
_TAIL_MARGIN_BYTES = 2**13
_footer_sizes: deque[int] = deque(maxlen=16)
"""Of the files that were opened last. They predict the next one, since a snapshot's files are alike."""
_footer_locks: WeakValueDictionary[DataFile, threading.Lock] = WeakValueDictionary()
"""The splits of a file wait for one request."""
_footer_locks_lock = threading.Lock()


class InputPlan(NamedTuple):
    """See `RowSpan` for the last two fields."""

    open_input: Callable[[], pa.NativeFile]
    buffer_byte_count: int = 0
    receive_bytes: Callable[[TileMemory], Iterable[float]] = lambda _memory: ()


def read_tail(file: DataFile) -> bytes:
    """Return the file's last bytes, which include the footer if it has a valid one."""
    if file.tail:
        return file.tail
    if file.is_local:
        return _read_local_tail(file)
    if file.size <= _SMALL_FILE_BYTES:
        return download_range(file, 0, file.size)
    page_hashes, file = file.observer.page_hashes, file.hash_reads(None)
    with _footer_locks_lock:
        lock = _footer_locks.setdefault(file, threading.Lock())
    with lock:  # A cached footer may not have been compared with the checksums.
        tail = (_read_footer.__wrapped__ if file.observer.checksums else _read_footer)(file)
    if page_hashes:
        if not page_hashes.is_verifiable(file.size - len(tail), file.size):  # Its excess belongs to another split.
            tail = tail[_align_offset(file.size - measure_footer(file, tail)) - file.size :]
        page_hashes.add_bytes(file.size - len(tail), memoryview(tail))
    return tail


def clear_footer_cache() -> None:
    """Call it after a failed read, whose cause may be a corrupt response for a footer."""
    _read_footer.cache_clear()


def measure_footer(file: DataFile, tail: bytes) -> int:
    """Return the size of the footer with its trailer, or only that of the trailer if it is invalid."""
    footer_size = int.from_bytes(tail[-_TRAILER_BYTES:-4], "little") + _TRAILER_BYTES
    return (
        footer_size if tail[-4:] in (b"PAR1", b"PARE") and footer_size <= file.size else min(_TRAILER_BYTES, file.size)
    )


def _align_offset(offset: int) -> int:
    return offset - offset % HASH_PAGE_BYTES


def _read_local_tail(file: DataFile) -> bytes:
    """Arrow would read the last 64 KiB, whatever the footer's size."""
    with file.open_local_input() as source:
        trailer = bytes(source.read_range(start := max(file.size - _TRAILER_BYTES, 0), file.size))
        return b"".join([source.read_range(file.size - measure_footer(file, trailer), start), trailer])


@lru_cache(maxsize=16)
def _read_footer(file: DataFile) -> bytes:
    """The cache serves a file's other splits. A footer that exceeds the prediction takes a second request."""
    predicted_size = max(_footer_sizes.copy(), default=_SMALL_FILE_BYTES + int(_FIRST_TAIL_SHARE * file.size))
    start = max(file.size - predicted_size - _TAIL_MARGIN_BYTES, 0)
    tail = download_range(file, start, file.size)
    if (footer_size := measure_footer(file, tail)) == _TRAILER_BYTES:
        return tail
    _footer_sizes.append(footer_size)
    return download_range(file, file.size - footer_size, start) + tail


def plan_inputs(layout: ParquetLayout, spans: Collection[list[int]], names: list[str]) -> list[InputPlan]:
    """Return, for the row groups of each span, the input of the columns `names`."""
    file, tail = layout.file, layout.tail
    if file.is_local:
        return [InputPlan(file.open_input)] * len(spans)
    if len(tail) == file.size:
        return [InputPlan(partial(pa.BufferReader, tail), file.size)] * len(spans)
    span_ranges = [layout.list_chunk_ranges(row_groups, names) or [(0, 0)] for row_groups in spans]
    chunk_ranges, page_hashes = list(itertools.chain(*span_ranges)), file.observer.page_hashes
    requested_ranges = page_hashes.expand_ranges(chunk_ranges) if page_hashes and names else ()
    read_ahead = ReadAhead(file, chunk_ranges, tail=tail, requested_ranges=requested_ranges)
    return [
        InputPlan(
            partial(read_ahead.open_input, start),
            read_ahead.count_buffer_bytes(start, stop),
            partial(read_ahead.receive_range, start, stop),
        )
        for start, stop in ((ranges[0][0], ranges[-1][1]) for ranges in span_ranges)
    ]
