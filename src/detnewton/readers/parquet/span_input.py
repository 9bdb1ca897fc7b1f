"""The input of a span of a Parquet file. Each slice of a row group decodes its whole column chunks again."""

import bisect
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

import pyarrow as pa

from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.downloads import ByteRange, PositionedInput, PrefixInput


class SpanInput:
    """Any thread may read it."""

    def __init__(self, file: DataFile, open_input: Callable[[], pa.NativeFile]) -> None:
        self._file, self._open_input = file, open_input
        self._lock = threading.Lock()
        self._ranges: list[ByteRange] = []
        self._buffers: list[pa.Buffer] = []
        """Of the first `_ranges`."""

    @property
    def is_retained(self) -> bool:
        return bool(self._ranges)

    @contextmanager
    def retain_ranges(self, ranges: Sequence[ByteRange]) -> Iterator[None]:
        """Within the context, the sorted, disjoint `ranges` are read from the file only once."""
        self._ranges = list(ranges)
        try:
            yield
        finally:
            self._ranges, self._buffers = [], []

    def fill_buffers(self, report_progress: Callable[[], None] = lambda: None) -> None:
        """Read the retained ranges now, instead of at the first read."""
        with self._lock:
            for byte_range in self._ranges[len(self._buffers) :]:
                self._buffers += self._read_stored_ranges([byte_range])
                report_progress()

    def open_input(self) -> pa.NativeFile:
        if not self._ranges:
            return self._open_input()
        return pa.PythonFile(PrefixInput(self._file.size, self._read_prefix), "r")

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[pa.Buffer]:
        if not self._ranges:
            return self._read_stored_ranges(ranges)
        with PrefixInput(self._file.size, self._read_prefix) as source:
            return [_read_range(source, *byte_range) for byte_range in ranges]

    def _read_stored_ranges(self, ranges: Sequence[ByteRange]) -> list[pa.Buffer]:
        with self._file.open_local_input() if self._file.is_local else self._open_input() as source:
            return [_read_range(source, *byte_range) for byte_range in ranges]

    def _read_prefix(self, start: int, stop: int) -> memoryview:
        index = bisect.bisect_right(self._ranges, start, key=lambda byte_range: byte_range[1])
        if index == len(self._ranges) or start < (offset := self._ranges[index][0]):
            return memoryview(self._read_stored_ranges([(start, stop)])[0]).cast("B")
        self.fill_buffers()
        return memoryview(self._buffers[index]).cast("B")[start - offset : stop - offset]


def _read_range(source: pa.NativeFile | PositionedInput, start: int, stop: int) -> pa.Buffer:
    if isinstance(source, PositionedInput):
        buffer = pa.py_buffer(source.read_range(start, stop))
    else:
        source.seek(start)
        buffer = source.read_buffer(stop - start)
    if len(buffer) != stop - start:
        raise ValueError(f"a column chunk ends at byte {stop}, but the file at byte {start + len(buffer)}")
    return buffer
