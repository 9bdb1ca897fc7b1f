"""Reads of local files that discard their bytes, so that a file that hangs does so before memory is reserved for it.

A blocked read cannot be cancelled, and keeps its buffers because it may resume.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

from detnewton.datasets.snapshots import DataFile
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split
from detnewton.loading.split_reader import SplitSource
from detnewton.readers.columns import get_role_columns, match_columns
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.parquet.pages import SpanPages
from detnewton.readers.row_ranges import read_split_spans
from detnewton.readers.stores.downloads import ByteRange, plan_requests
from detnewton.readers.tables import open_table

MAX_STALLED_READ_COUNT = 256
"""This many stalled loads or profiles may run beyond the usual number. Each occupies a thread and a descriptor."""
MAX_STALLED_READER_COUNT = 32
"""Of those, this many may hold a Parquet footer, or continue at once. The others hold only a block of a probe."""
_BLOCK_BYTES = 2**18


def probe_first_reads(source: SplitSource, report_progress: Callable[[], None]) -> None:
    """Block until each local file has returned the byte at which its reader starts."""
    for file in source.files:
        start = file.size - 1 if file.is_splittable else 0
        _probe_ranges(file, [(start, start + 1)], report_progress)


def probe_split(
    source: SplitSource, settings: DataSettings, names: Sequence[str], report_progress: Callable[[], None]
) -> None:
    """Block until each local file has returned all bytes that the split needs for its roles and the columns `names`."""
    for file in source.files:
        is_selective = file.is_local and file.is_splittable
        ranges = _list_parquet_ranges(file, source.split, settings, names) if is_selective else [(0, file.size)]
        _probe_ranges(file, ranges, report_progress)


def probe_pages(pages: SpanPages, report_progress: Callable[[], None]) -> None:
    _probe_ranges(pages.layout.file, pages.list_chunk_ranges(), report_progress)


def _list_parquet_ranges(file: DataFile, split: Split, settings: DataSettings, names: Sequence[str]) -> list[ByteRange]:
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        table = open_table(file, settings)
        spans = read_split_spans(table, list(match_columns(table, [*get_role_columns(settings), *names])), split)
        return sorted(item for span in spans if span.pages for item in span.pages.list_chunk_ranges())
    return []


def _probe_ranges(file: DataFile, ranges: Iterable[ByteRange], report_progress: Callable[[], None]) -> None:
    """The sorted `ranges` are read with their small gaps, as the page decoder does. The reader reports errors."""
    if not file.is_local:
        return
    valid_ranges = [(start, stop) for start, stop in ranges if 0 <= start < stop <= file.size]
    with suppress(OSError):
        for start, stop in plan_requests(valid_ranges, gap_share=0):
            for offset in range(start, stop, _BLOCK_BYTES):
                for _ in file.read_blocks(offset, min(offset + _BLOCK_BYTES, stop)):
                    report_progress()
