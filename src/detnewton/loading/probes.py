"""Reads of local files that discard their bytes, so that a file that hangs does so before memory is reserved for it.

A reader that hangs later keeps its memory until its `ReadTimer` expires.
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
from detnewton.readers.parquet.byte_ranges import measure_footer
from detnewton.readers.parquet.pages import SpanPages
from detnewton.readers.row_ranges import read_split_spans
from detnewton.readers.stores.downloads import ByteRange, plan_requests
from detnewton.readers.stores.process_probes import probe_in_process
from detnewton.readers.stores.read_timeouts import ReadTimer
from detnewton.readers.tables import open_table

MAX_STALLED_READ_COUNT = 256
"""This many stalled loads or profiles may run beyond the usual number. Each occupies a thread and a descriptor."""
MAX_STALLED_READER_COUNT = 32
"""Of those, this many may hold a Parquet footer, or continue at once. The others hold only a block of a probe."""
_BLOCK_BYTES = 2**18
_TRAILER_BYTES = 8


def limit_read_time(source: SplitSource, timer: ReadTimer) -> SplitSource:
    return source._replace(files=tuple(file.limit_read_time(timer) for file in source.files))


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


def probe_split_in_process(
    source: SplitSource, settings: DataSettings, names: Sequence[str], report_progress: Callable[[], None]
) -> None:
    """As `probe_split`, but raise `ProbeTimeoutError` instead of blocking. This thread reads only probed bytes."""

    def locate_trailer(file: DataFile) -> ByteRange:
        return max(file.size - _TRAILER_BYTES, 0), file.size

    def locate_footer(file: DataFile) -> ByteRange:
        with suppress(DetnewtonError, OSError):
            return file.size - measure_footer(file, b"".join(file.read_blocks(*locate_trailer(file)))), file.size
        return 0, 0

    files = [file for file in source.files if file.is_local]
    first_reads = [(file, [locate_trailer(file) if file.is_splittable else (0, file.size)]) for file in files]
    probe_in_process(first_reads, report_progress)
    files = [file for file in files if file.is_splittable and file.size]
    probe_in_process([(file, [locate_footer(file)]) for file in files], report_progress)
    chunks = [(file, _plan_reads(file, _list_parquet_ranges(file, source.split, settings, names))) for file in files]
    probe_in_process(chunks, report_progress)


def probe_pages(pages: SpanPages, report_progress: Callable[[], None]) -> None:
    _probe_ranges(pages.layout.file, pages.list_chunk_ranges(), report_progress)


def _list_parquet_ranges(file: DataFile, split: Split, settings: DataSettings, names: Sequence[str]) -> list[ByteRange]:
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        table = open_table(file, settings)
        spans = read_split_spans(table, list(match_columns(table, [*get_role_columns(settings), *names])), split)
        return sorted(item for span in spans if span.pages for item in span.pages.list_chunk_ranges())
    return []


def _plan_reads(file: DataFile, ranges: Iterable[ByteRange]) -> list[ByteRange]:
    """The sorted `ranges` are read with their small gaps, as the page decoder does."""
    return plan_requests([(start, stop) for start, stop in ranges if 0 <= start < stop <= file.size], gap_share=0)


def _probe_ranges(file: DataFile, ranges: Iterable[ByteRange], report_progress: Callable[[], None]) -> None:
    """The reader reports errors."""
    if not file.is_local:
        return
    with suppress(OSError):
        for start, stop in _plan_reads(file, ranges):
            for offset in range(start, stop, _BLOCK_BYTES):
                for _ in file.read_blocks(offset, min(offset + _BLOCK_BYTES, stop)):
                    report_progress()
