"""Presents consecutive small Parquet files with one schema as one Parquet file in memory.

Opening a file costs milliseconds, whatever its size. Here each file costs one read, and a kernel call rewrites all
footers. See journal/decisions/small-files.md.
"""

import itertools
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from detnewton.datasets.partitions import parse_path_metadata
from detnewton.numerics.buffers import allocate_buffer
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.names import FileFormat
from detnewton.readers.parquet.kernels.fields import STACK_SHAPE
from detnewton.readers.parquet.kernels.footer_fields import CHUNK_PATHS, FileColumn
from detnewton.readers.parquet.parsed_footers import open_parquet_reader
from detnewton.readers.stores.data_file import DataFile, MemoryFile
from detnewton.readers.stores.hadoop_checksums import attach_checksums
from detnewton.readers.stores.read_timeouts import release_pages

_MAGIC = b"PAR1"
_TRAILER_BYTES = 8
_LOCAL_REPORT_BYTES = 2**17
_FOOTER_SHARE = 1 / 16
"""The share of a buffer for the merged footers. Arrow's parsed footer takes about 25 times their size."""


class MergeLimits(NamedTuple):
    file_byte_count: int
    """A larger file is not merged."""
    file_count: int
    buffer_byte_count: int
    """The size of the buffer for the files that are read together, and for their merged footers."""


class MergedFile(NamedTuple):
    file: MemoryFile
    """The merged file. It has the path of the first member, whose partition values all members share."""
    members: list[DataFile]
    """The files that were merged, with their checksums."""
    row_counts: list[int]
    byte_ranges: list[tuple[int, int]]
    """The byte range of each member in `file`."""

    def get_member(self, index: int) -> DataFile:
        start, stop = self.byte_ranges[index]
        return _attach_content(self.members[index], self.file.tail[start:stop])

    def find_member_rows(self, rows: range) -> dict[int, range]:
        """Return, by the index of each member that has some of `rows`, their indexes in that member."""
        member_rows, first_row = {}, 0
        for index, row_count in enumerate(self.row_counts):
            if overlap := range(max(rows.start - first_row, 0), min(rows.stop - first_row, row_count)):
                member_rows[index] = overlap
            first_row += row_count
        return member_rows


class _Footer(NamedTuple):
    """The encoded fields of a `FileMetaData` around `num_rows` and `row_groups`."""

    prefix: bytes
    """`version` and `schema`."""
    suffix: bytes
    """The optional fields, and the end of the struct."""

    def encode(self, row_count: int, group_count: int, row_groups: bytes) -> bytes:
        """Return the footer with the file's trailer."""
        counts = b"\x16%b\x19\xfc%b" % (_encode_varint(2 * row_count), _encode_varint(group_count))
        footer = b"".join([self.prefix, counts, row_groups, self.suffix])
        return footer + len(footer).to_bytes(4, "little") + _MAGIC


def group_small_files(files: Sequence[DataFile], limits: MergeLimits) -> Iterator[tuple[list[DataFile], bool]]:
    """Yield consecutive groups of `files`, each with whether it is to be passed to `merge_files`."""
    max_byte_count = limits.buffer_byte_count * (1 - _FOOTER_SHARE)

    def is_small(file: DataFile) -> bool:
        has_deleted_rows = bool(file.metadata and file.metadata.deleted_rows)
        return file.format is FileFormat.PARQUET and 0 < file.size <= limits.file_byte_count and not has_deleted_rows

    for are_small, run in itertools.groupby(files, is_small):
        if not are_small:
            yield list(run), False
            continue
        group: list[DataFile] = []
        byte_count = 0
        for file in run:
            if group and (len(group) == limits.file_count or byte_count + file.size > max_byte_count):
                yield group, len(group) > 1
                group, byte_count = [], 0
            group.append(file)
            byte_count += file.size
        yield group, len(group) > 1


def merge_files(
    files: Sequence[DataFile], limits: MergeLimits, thread_count: int, report_bytes: Callable[[int], None]
) -> Iterator[MergedFile | DataFile]:
    """Read each of `files` whole, and yield them in order: merged with their neighbours where possible.

    A file with an invalid footer is yielded by itself, so that opening it reports the cause.
    `report_bytes` receives counts of bytes that have been read, and 0 before a request. It may raise to abort.
    """
    bounds = [0, *itertools.accumulate(file.size for file in files)]
    footer_capacity = min(bounds[-1], int(_FOOTER_SHARE * limits.buffer_byte_count))
    buffer = allocate_buffer(bounds[-1] + footer_capacity)
    content = buffer.data
    files = _read_files(files, content, bounds, thread_count, report_bytes)
    table = np.zeros((len(files), len(FileColumn)), np.int64)
    table[:, FileColumn.START] = bounds[:-1]
    table[:, FileColumn.STOP] = bounds[1:]
    row_groups = np.empty(footer_capacity * 3 // 4, np.uint8)  # The rest of the capacity is left to the schemas.
    paths, stack = np.array(CHUNK_PATHS), np.empty(STACK_SHAPE, np.int64)
    call_kernel("rewrite_row_groups", buffer, table, paths, stack, np.empty((1, len(paths)), np.int64), row_groups)
    rows = table.tolist()
    size = bounds[-1]
    for key, run in itertools.groupby(range(len(files)), lambda i: _compute_merge_key(files[i], content, rows[i])):
        indexes = list(run)
        members = slice(indexes[0], indexes[-1] + 1)
        byte_ranges = [(bounds[index], bounds[index + 1]) for index in indexes]
        footer = _build_footer(content, table[members], row_groups) if key and len(indexes) > 1 else b""
        if not footer or size + len(footer) > len(content):
            for file, (start, stop) in zip(files[members], byte_ranges, strict=True):
                yield _attach_content(file, content[start:stop])
            continue
        content[size : size + len(footer)] = footer
        size += len(footer)
        merged = MemoryFile.from_content(files[members.start], content[:size])
        yield MergedFile(merged, files[members], table[members, FileColumn.ROW_COUNT].tolist(), byte_ranges)


def _read_files(
    files: Sequence[DataFile],
    content: memoryview,
    bounds: list[int],
    thread_count: int,
    report_bytes: Callable[[int], None],
) -> list[DataFile]:
    """Fill `content`, and return the files with their checksums."""

    def read_file(index: int) -> DataFile:
        with translate_read_errors(f"file {files[index].path}"):
            file = attach_checksums(files[index])
            try:
                file.allow_cancellation(lambda: report_bytes(0)).read_into(content[bounds[index] : bounds[index + 1]])
            except TimeoutError:
                release_pages(content)
                raise
        # A local file takes microseconds, so its reports would contend for the caller's lock.
        step = _LOCAL_REPORT_BYTES if file.is_local else 1
        if byte_count := step * (bounds[index + 1] // step - bounds[index] // step):
            report_bytes(byte_count)
        return file

    return list(map_in_threads(read_file, range(len(files)), thread_count))


def _attach_content(file: DataFile, content: bytes | memoryview) -> DataFile:
    """Return an equivalent file that can be opened without a request."""
    return replace(file, tail=bytes(content))


def _compute_merge_key(file: DataFile, content: memoryview, row: list[int]) -> Hashable:
    """Return a key that is equal for files whose rows mean the same, or None if `file` must be opened by itself."""
    if not row[FileColumn.IS_REWRITTEN]:
        return None
    # As in `check_single_file`: if another file precedes the one that the footer describes, it ends within the gap.
    start = row[FileColumn.START]
    gap_byte_count = row[FileColumn.FOOTER_START] - max(row[FileColumn.DATA_STOP], start)
    if 2 * _MAGIC in bytes(content[start : start + gap_byte_count + len(_MAGIC)]):
        return None
    schema_key, column_count = _identify_schema(_extract_footer(content, row))
    if schema_key is None or (row[FileColumn.ROW_COUNT] and row[FileColumn.COLUMN_COUNT] != column_count):
        return None
    return schema_key, file.metadata or _parse_partition(file.path.rpartition("/")[0])


@lru_cache(maxsize=16)
def _parse_partition(directory: str) -> Hashable:
    return parse_path_metadata(f"{directory}/")


def _extract_footer(content: memoryview, row: Sequence[int]) -> _Footer:
    return _Footer(
        bytes(content[row[FileColumn.FOOTER_START] : row[FileColumn.NUM_ROWS_START]]),
        bytes(content[row[FileColumn.ROW_GROUPS_STOP] : row[FileColumn.STOP] - _TRAILER_BYTES]),
    )


@lru_cache(maxsize=16)
def _identify_schema(footer: _Footer) -> tuple[Hashable, int]:
    """Return what the readers use of the footer, or None if it is invalid, and the number of leaf columns.

    Most key-value metadata is omitted, because it differs among equal schemas: pandas states the row count there.
    """
    try:
        reader = open_parquet_reader(pa.BufferReader(_MAGIC + footer.encode(0, 0, b"")))
        schema, writer = reader.schema_arrow, reader.metadata.created_by
        index_columns = (schema.pandas_metadata or {}).get("index_columns", [])
    except (OSError, ValueError, NotImplementedError, AttributeError):
        return None, 0
    index_names = tuple(entry for entry in index_columns if isinstance(entry, str))
    own_metadata = tuple(item for item in (schema.metadata or {}).items() if item[0].startswith(b"detnewton"))
    arrow_types = schema.remove_metadata().serialize().to_pybytes()
    return (footer.prefix, arrow_types, writer, index_names, own_metadata), reader.metadata.num_columns


def _build_footer(content: memoryview, table: np.ndarray, row_groups: np.ndarray) -> bytes:
    """`table` has the rows of the members."""
    start, stop = table[0, FileColumn.OUTPUT_START], table[-1, FileColumn.OUTPUT_STOP]
    row_count, group_count = table[:, [FileColumn.ROW_COUNT, FileColumn.GROUP_COUNT]].sum(axis=0).tolist()
    return _extract_footer(content, table[0].tolist()).encode(row_count, group_count, row_groups[start:stop].tobytes())


def _encode_varint(value: int) -> bytes:
    digits = [value >> shift & 127 for shift in range(0, max(value.bit_length(), 1), 7)]
    return bytes([*(digit | 128 for digit in digits[:-1]), digits[-1]])
