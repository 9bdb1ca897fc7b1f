"""Readers of Parquet, Arrow IPC and CSV files."""

import posixpath
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.data.csv_table import open_csv, restore_text_table
from detnewton.data.names import FileFormat
from detnewton.data.snapshots import DataFile, list_directory_files
from detnewton.data.table_file import SPAN_ROW_COUNT, RowSpan, TableFile, merge_batches
from detnewton.data.vector_columns import expand_vectors
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT, MAX_FEATURE_COUNT, CsvDialect
from detnewton.vectors import find_length, is_vector

__all__ = ["SOURCE_PATH_KEY", "SOURCE_ROW_KEY", "RowSpan", "TableFile", "count_rows", "open_stored_table", "open_table"]

SOURCE_PATH_KEY = b"detnewton.source_path"
SOURCE_ROW_KEY = b"detnewton.source_row"
"""Schema metadata of a file that is a row range of another one. Error messages name that file and its rows."""

_LOCAL_READ_CELL_COUNT = 2**18
"""Cells decoded by one call: few enough to stay in the cache until they are stored."""
_DIRECT_READ_CELL_COUNT = 2**20
_REMOTE_READ_CELL_COUNT = 2**22
_PROBE_BUFFER_BYTES = 2**20
_PROBE_ROW_COUNT = 64


def open_table(file: DataFile, dialect: CsvDialect = DETECTED_DIALECT, *, keep_empty_rows: bool = False) -> TableFile:
    """Read the file's schema. Call this function, and read the spans, inside `translate_read_errors`.

    A vector column `NAME` becomes the columns `NAME[i]`. Columns are requested by any name that `resolve_name`
    accepts. A CSV row whose cells are all empty is omitted, unless `keep_empty_rows` is set and another row follows it.
    """
    table = open_stored_table(file, dialect, keep_empty_rows)
    if lengths := _find_vector_lengths(file, table.schema):
        table = expand_vectors(table, lengths)

    def read_columns(span: RowSpan, names: list[str]) -> Iterator[pa.ChunkedArray]:
        return span.read_columns(list(map(table.resolve_name, names)))

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        for span in table.read_spans(list(dict.fromkeys(map(table.resolve_name, names)))):
            yield replace(span, read_columns=partial(read_columns, span))

    return replace(table, read_spans=read_spans)


def open_stored_table(
    file: DataFile, dialect: CsvDialect = DETECTED_DIALECT, keep_empty_rows: bool = False
) -> TableFile:
    """Return the columns exactly as the file names and stores them."""
    if file.format is FileFormat.UNKNOWN:
        raise InputError(
            "it may hold rows, but its suffix is not .parquet, .arrow, .feather, .csv, .tsv or .txt: "
            "convert or rename it, with a leading '.' if it is not data"
        )
    if file.format is FileFormat.CSV:
        return open_csv(file, dialect, keep_empty_rows)
    return _open_parquet(file) if file.format is FileFormat.PARQUET else _open_arrow(file)


def count_rows(file: DataFile, dialect: CsvDialect = DETECTED_DIALECT) -> int:
    """Return the file's row count, from the footer if the format has one."""
    if file.format is FileFormat.PARQUET:
        with file.open_input() as source:
            row_count: int = _open_parquet_reader(source).metadata.num_rows
        return row_count
    return sum(span.row_count for span in open_stored_table(file, dialect).read_spans([]))


def _find_vector_lengths(file: DataFile, schema: pa.Schema) -> dict[str, int]:
    """Return the length of each vector column that can be expanded.

    Spark writes an empty partition as a file with no rows, which takes its lengths from the files beside it.
    """
    lengths = {}
    for field in schema:
        if is_vector(field.type) and len(schema.get_all_field_indices(field.name)) == 1:
            length = getattr(field.type, "list_size", None) or _read_vector_length(file, field)
            if length is None:
                siblings = list_directory_files(file.filesystem, posixpath.dirname(file.path))
                found = (_read_vector_length(sibling, field) for sibling in siblings if sibling.format is file.format)
                length = next(filter(None, found), None)
            if length and 0 < length <= MAX_FEATURE_COUNT:
                lengths[field.name] = length
    return lengths


def _read_vector_length(file: DataFile, field: pa.Field) -> int | None:
    """Return None if `file` has no readable vector in `field`. Invalid content matters only if it is selected."""
    with suppress(pa.ArrowInvalid, KeyError):
        for column in _read_in_batches(file, field.name):
            if is_vector(column.type) and (length := find_length(column)) is not None:
                return length
    return None


def _read_in_batches(file: DataFile, name: str) -> Iterator[pa.Array | pa.ChunkedArray]:
    """Yield a column so that its first rows cost one Parquet page, not a row group."""
    if file.format is not FileFormat.PARQUET:
        for span in open_stored_table(file).read_spans([name]):
            yield from span.read_columns([name])
        return
    with file.open_input() as source:
        reader = _open_parquet_reader(source, buffer_size=_PROBE_BUFFER_BYTES)
        indexes = [index for index, path in enumerate(reader.column_paths) if path[0] == name]
        for batch in reader.iter_batches(_PROBE_ROW_COUNT, range(reader.num_row_groups), indexes, use_threads=False):
            yield batch.column(name)


def _open_parquet_reader(source: pa.NativeFile, **options: object) -> pq.ParquetReader:
    """`pq.ParquetFile` is avoided because it builds an index of all column names each time it is opened."""
    reader = pq.ParquetReader()
    reader.open(source, page_checksum_verification=True, **options)
    return reader


def _open_parquet(file: DataFile) -> TableFile:
    with file.open_input() as source:
        footer = _open_parquet_reader(source)
    metadata = footer.metadata
    local_cell_count = _LOCAL_READ_CELL_COUNT if file.has_read_ahead else _DIRECT_READ_CELL_COUNT
    read_cell_count = local_cell_count if file.is_local else _REMOTE_READ_CELL_COUNT
    leaf_indexes: dict[str, list[int]] = {}
    for index, column_path in enumerate(footer.column_paths):
        leaf_indexes.setdefault(column_path[0], []).append(index)

    def read_columns(row_groups: list[int], row_count: int, names: list[str]) -> Iterator[pa.ChunkedArray]:
        step = max(1, read_cell_count // row_count)
        with file.open_input() as source:
            reader = _open_parquet_reader(source, metadata=metadata, pre_buffer=not file.has_read_ahead)
            for start in range(0, len(names), step):
                selected = names[start : start + step]
                indexes = [index for name in selected for index in leaf_indexes[name]]
                table = reader.read_row_groups(row_groups, indexes, use_threads=False)
                if table.num_rows != row_count:
                    raise ValueError(f"{selected} have {table.num_rows} rows where the footer states {row_count}")
                yield from map(table.column, selected)

    def read_spans(_names: list[str]) -> Iterator[RowSpan]:
        first_row = row_count = 0
        row_groups = []
        for index in range(metadata.num_row_groups):
            row_groups.append(index)
            row_count += metadata.row_group(index).num_rows
            if row_count >= SPAN_ROW_COUNT or (row_count > 0 and index == metadata.num_row_groups - 1):
                yield RowSpan(first_row, row_count, partial(read_columns, row_groups, row_count))
                first_row, row_count, row_groups = first_row + row_count, 0, []

    return TableFile(file.path, footer.schema_arrow, read_spans)


def _open_arrow(file: DataFile) -> TableFile:
    """The file is not memory-mapped, since rewriting a mapped file ends its reader with SIGBUS."""

    def open_batches(source: pa.NativeFile) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
        if source.read_at(6, 0) != b"ARROW1":
            source.seek(0)
            stream = pa.ipc.open_stream(source)
            return stream.schema, iter(stream)
        reader = pa.ipc.open_file(source, options=pa.ipc.IpcReadOptions(use_threads=False))
        return reader.schema, map(reader.get_batch, range(reader.num_record_batches))

    with file.open_input() as source:
        schema, _ = open_batches(source)
    metadata = schema.metadata or {}

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        with file.open_input() as source:
            batches = (batch.select(names) for batch in open_batches(source)[1])
            yield from merge_batches(batches, int(metadata.get(SOURCE_ROW_KEY, 0)))

    path = metadata.get(SOURCE_PATH_KEY, b"").decode() or file.path
    return restore_text_table(TableFile(path, schema, read_spans))
