"""The byte ranges of a remote Parquet file that a reader needs: the footer, and the selected column chunks."""

import itertools
import threading
from collections import deque
from collections.abc import Callable, Collection, Iterable
from functools import lru_cache, partial
from typing import NamedTuple
from weakref import WeakValueDictionary

import pyarrow as pa

from detnewton.data.data_file import DataFile
from detnewton.data.downloads import ReadAhead, download_range
from detnewton.data.parquet_pages import ParquetLayout
from detnewton.numerics.tile_memory import TileMemory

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


class SpanInput(NamedTuple):
    """See `RowSpan` for the last two fields."""

    open_input: Callable[[], pa.NativeFile]
    buffer_byte_count: int = 0
    receive_bytes: Callable[[TileMemory], Iterable[float]] = lambda _memory: ()


def read_tail(file: DataFile) -> bytes:
    """Return the file's last bytes, which include the footer if it has a valid one."""
    if file.tail or file.size <= _SMALL_FILE_BYTES:
        return file.tail or download_range(file, 0, file.size)
    with _footer_locks_lock:
        lock = _footer_locks.setdefault(file, threading.Lock())
    with lock:
        return _read_footer(file)


@lru_cache(maxsize=16)
def _read_footer(file: DataFile) -> bytes:
    """The cache serves a file's other splits. A footer that exceeds the prediction takes a second request."""
    predicted_size = max(_footer_sizes.copy(), default=_SMALL_FILE_BYTES + int(_FIRST_TAIL_SHARE * file.size))
    start = max(file.size - predicted_size - _TAIL_MARGIN_BYTES, 0)
    tail = download_range(file, start, file.size)
    footer_size = int.from_bytes(tail[-_TRAILER_BYTES:-4], "little") + _TRAILER_BYTES
    if not tail.endswith(b"PAR1") or footer_size > file.size:
        return tail
    _footer_sizes.append(footer_size)
    return download_range(file, file.size - footer_size, start) + tail


def plan_inputs(layout: ParquetLayout, spans: Collection[list[int]], names: list[str]) -> list[SpanInput]:
    """Return, for the row groups of each span, the input of the columns `names`."""
    file, tail = layout.file, layout.tail
    if file.is_local:
        return [SpanInput(file.open_input)] * len(spans)
    if len(tail) == file.size:
        return [SpanInput(partial(pa.BufferReader, tail), file.size)] * len(spans)
    span_ranges = [layout.list_chunk_ranges(row_groups, names) or [(0, 0)] for row_groups in spans]
    read_ahead = ReadAhead(file, list(itertools.chain(*span_ranges)), tail=tail)
    return [
        SpanInput(
            partial(read_ahead.open_input, start),
            read_ahead.count_buffer_bytes(start, stop),
            partial(read_ahead.receive_range, start, stop),
        )
        for start, stop in ((ranges[0][0], ranges[-1][1]) for ranges in span_ranges)
    ]
