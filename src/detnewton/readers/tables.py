"""Readers of Parquet, Arrow IPC and CSV files."""

import posixpath
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from fnmatch import fnmatchcase
from functools import partial

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.datasets.partitions import MAX_DECIMAL_PRECISION, add_partition_columns
from detnewton.datasets.snapshots import DataFile, list_directory_files
from detnewton.errors import InputError
from detnewton.formats.conventions import Convention, ConventionKind
from detnewton.formats.settings import DETECTED_DIALECT, MAX_FEATURE_COUNT, CsvDialect, DataSettings
from detnewton.formats.splits import FileMetadata
from detnewton.model.cell_text import fold_name
from detnewton.model.struct_fields import FieldPath, FlatSchema, flatten_schema, get_column
from detnewton.model.vectors import find_length, is_vector
from detnewton.objective.column_patterns import match_names
from detnewton.readers.arrow.batches import CORRUPTION_ERRORS, FILE_MAGIC, find_footer_gap, open_batches, validate_batch
from detnewton.readers.arrow.vectors import find_vector_length
from detnewton.readers.column_mapping import decode_leaf_columns, get_mapped_column, map_schema
from detnewton.readers.concatenation import check_single_file, check_single_parquet_file
from detnewton.readers.csv.header import EmptyRows
from detnewton.readers.csv.table import open_csv, read_text_format, restore_text_table
from detnewton.readers.deleted_rows import omit_deleted_rows
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.file_context import TEXT_TYPES, FileContext, TextFormat
from detnewton.readers.names import FileFormat
from detnewton.readers.parquet.byte_ranges import measure_footer, plan_inputs, read_tail
from detnewton.readers.parquet.pages import ParquetLayout, SpanPages
from detnewton.readers.parquet.parsed_footers import ParsedFooter, find_parsed_footer, open_parquet_reader
from detnewton.readers.parquet.span_input import SpanInput
from detnewton.readers.stores.data_file import MemoryFile
from detnewton.readers.stores.downloads import READ_AHEAD_BYTES, ReadAhead
from detnewton.readers.stores.hadoop_checksums import attach_checksums
from detnewton.readers.table_file import (
    BATCH_ROW_COUNT,
    MAX_SPAN_BYTES,
    SPAN_ROW_COUNT,
    RowSpan,
    TableFile,
    merge_batches,
    read_column_parts,
)
from detnewton.readers.vector_columns import expand_vectors
from detnewton.row_filter.tree import list_filter_columns

__all__ = ["SOURCE_PATH_KEY", "SOURCE_ROW_KEY", "RowSpan", "TableFile", "count_rows", "open_stored_table", "open_table"]

SOURCE_PATH_KEY = b"detnewton.source_path"
SOURCE_ROW_KEY = b"detnewton.source_row"
"""Schema metadata of a file that is a row range of another one. Error messages name that file and its rows."""

_READ_CELL_COUNT = 2**18
"""Cells decoded by one call: few enough to stay in the cache until they are stored."""
_DIRECT_READ_CELL_COUNT = 2**20
_PROBE_BUFFER_BYTES = 2**20
_PROBE_ROW_COUNT = 64


def open_table(
    file: DataFile,
    dialect: CsvDialect,
    *,
    empty_rows: EmptyRows = EmptyRows.OMIT,
    default_lengths: Mapping[str, int] | None = None,
    input_names: Collection[str] | None = None,
    max_span_bytes: int = MAX_SPAN_BYTES,
) -> TableFile:
    """Read the file's schema. Call this function, and read the spans, inside `translate_read_errors`.

    A vector column `NAME` becomes the columns `NAME[i]`. If it has no vector, `default_lengths` gives its length, by
    folded name. Columns are requested by any name that `resolve_name` accepts. `empty_rows` applies to CSV files.
    `input_names` are the columns in use, if `dialect` does not select them. `max_span_bytes` applies to CSV and Arrow.
    """
    table = _mark_promoted_floats(open_stored_table(file, dialect, empty_rows, max_span_bytes), file.metadata)
    table = _rescale_decimals(table, file.metadata)
    table = add_partition_columns(table, file.metadata, _list_filter_leaves(file.metadata, dialect))

    def find_default_length(field: pa.Field) -> int | None:
        if not _may_be_used(field.name, dialect, input_names):
            return None
        lengths = default_lengths or {}
        return lengths.get(field.name) or lengths.get(fold_name(field.name)) or _read_sibling_length(file, field)

    patterns = dialect.ids or () if isinstance(dialect, DataSettings) else ()
    id_names = {name for pattern in patterns for name in match_names(table.schema.names, pattern)}
    lengths, null_names = _find_vector_lengths(file, table.schema, id_names, find_default_length)
    long_names = {name for name, length in lengths.items() if length > MAX_FEATURE_COUNT}
    sparse_names = (name for name in sorted(long_names) if pa.types.is_struct(table.schema.field(name).type))
    dense_lengths = {name: length for name, length in lengths.items() if name not in long_names | id_names}
    adapted = _adapt_table(table, table, dense_lengths, null_names)
    return replace(adapted, sparse_lengths={name: lengths[name] for name in sparse_names})


def _mark_promoted_floats(table: TableFile, metadata: FileMetadata | None) -> TableFile:
    """It ignores the settings, because models with other row filters may share the spans."""
    if not (metadata and metadata.column_mapping):
        return table
    columns = decode_leaf_columns(metadata.column_mapping)
    if not (promoted := frozenset(fold_name(name) for name, column in columns.items() if column.is_promoted_float)):
        return table

    def read_spans(stored: TableFile, names: list[str]) -> Iterator[RowSpan]:
        for span in stored.read_spans(names):
            yield replace(span, promoted_float_names=promoted)

    return table.wrap_spans(read_spans, table.schema)


def _rescale_decimals(table: TableFile, metadata: FileMetadata | None) -> TableFile:
    """A decimal's digits identify an id or a category, so a widened column needs the table's scale in every file."""
    columns = decode_leaf_columns(metadata.column_mapping) if metadata and metadata.column_mapping else {}
    types = {
        name: pa.decimal128(MAX_DECIMAL_PRECISION, column.decimal_scale)
        for name, column in columns.items()
        if column.decimal_scale and name in table.schema.names
        if pa.types.is_decimal(stored_type := table.schema.field(name).type)
        if stored_type.scale < column.decimal_scale
    }
    if not types:
        return table

    def read_columns(span: RowSpan, names: list[str]) -> Iterator[pa.ChunkedArray]:
        for name, column in zip(names, span.read_columns(names), strict=True):
            yield column.cast(types[name]) if name in types else column

    def read_spans(stored: TableFile, names: list[str]) -> Iterator[RowSpan]:
        for span in stored.read_spans(names):
            pages = span.pages if types.keys().isdisjoint(names) else None
            yield replace(span, read_columns=partial(read_columns, span), pages=pages)

    fields = [field.with_type(types.get(field.name, field.type)) for field in table.schema]
    return table.wrap_spans(read_spans, pa.schema(fields, table.schema.metadata))


def _list_filter_leaves(metadata: FileMetadata | None, dialect: CsvDialect) -> list[str]:
    """A table's column of `where` is a constant null in the files that were written before it was added."""
    if not (metadata and metadata.column_mapping and isinstance(dialect, DataSettings) and dialect.row_filter):
        return []
    filter_names = set(map(fold_name, list_filter_columns(dialect.row_filter)))
    return [name for name in sorted(decode_leaf_columns(metadata.column_mapping)) if fold_name(name) in filter_names]


def _may_be_used(vector_name: str, dialect: CsvDialect, input_names: Collection[str] | None) -> bool:
    """Return False only if no element of the column is read, whatever its length."""
    settings = dialect if isinstance(dialect, DataSettings) else DataSettings()
    names = [*filter(None, (settings.label, settings.weight, settings.offset)), *(input_names or settings.features)]
    names += list_filter_columns(settings.row_filter)
    if any(fold_name(name).startswith(f"{fold_name(vector_name)}[") for name in names):
        return True
    if input_names is not None or any(fnmatchcase(vector_name, pattern) for pattern in settings.exclude):
        return False
    candidates = fold_name(vector_name), f"{fold_name(vector_name)}[0]"
    return any(fnmatchcase(name, fold_name(pattern)) for name in candidates for pattern in settings.features or "*")


def _adapt_table(
    whole: TableFile, stored: TableFile, vector_lengths: dict[str, int], null_names: set[str]
) -> TableFile:
    """`stored` may omit spans of `whole`. The columns `null_names` have no vector."""
    table = expand_vectors(stored, vector_lengths) if vector_lengths else stored
    text_format, measured_names = read_text_format(whole.schema) or TextFormat(), vector_lengths.keys() - null_names

    def read_columns(span: RowSpan, names: list[str]) -> Iterator[pa.ChunkedArray]:
        return span.read_columns(list(map(table.resolve_name, names)))

    def read_batches(span: RowSpan, name: str) -> Iterator[pa.Array] | None:
        name = table.resolve_name(name)
        if span.pages is None or name not in span.pages.layout.leaf_indexes:
            return None
        if whole.schema.field(name).type in TEXT_TYPES:
            return span.pages.read_text_batches(name, BATCH_ROW_COUNT)
        return span.pages.read_batches(name, BATCH_ROW_COUNT) if span.row_count > BATCH_ROW_COUNT else None

    def read_whole_columns(names: list[str]) -> Iterator[tuple[str, pa.ChunkedArray]]:
        if whole.is_merged:
            raise InputError("the cells of each merged file decide its own decimal separator")
        for span in whole.read_spans(names):
            columns = read_column_parts(replace(span, read_batches=partial(read_batches, span)), names)
            yield from ((name, column) for name, _, column in columns)

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        names, stored_names = list(dict.fromkeys(map(table.resolve_name, names))), set(whole.schema.names)
        scalar_names = [name for name in names if name in stored_names and name not in vector_lengths]
        context = FileContext(scalar_names, read_whole_columns, table.resolve_name, text_format)
        for name in {name.rpartition("[")[0] for name in names if name not in stored_names} & measured_names:
            is_unique = sum(fold_name(other) == fold_name(name) for other in vector_lengths) == 1
            key = fold_name(name) if is_unique else name
            context.conventions.add(Convention(ConventionKind.VECTOR_LENGTH, key, str(vector_lengths[name])))
        for span in table.read_spans(names):
            read, read_in_batches = partial(read_columns, span), partial(read_batches, span)
            yield replace(span, read_columns=read, read_batches=read_in_batches, context=context)

    def select_rows(rows: range) -> TableFile:
        return _adapt_table(whole, whole.select_rows(rows) if whole.select_rows else whole, vector_lengths, null_names)

    return replace(table, read_spans=read_spans, select_rows=select_rows)


def open_stored_table(
    file: DataFile,
    dialect: CsvDialect,
    empty_rows: EmptyRows = EmptyRows.OMIT,
    max_span_bytes: int = MAX_SPAN_BYTES,
) -> TableFile:
    """Return the columns exactly as the file names and stores them."""
    if file.format is FileFormat.UNKNOWN:
        raise InputError(
            "it may hold rows, but its suffix is not .parquet, .arrow, .feather, .csv, .tsv or .txt: "
            "convert or rename it, with a leading '.' if it is not data"
        )
    file = file if file.is_splittable and file.tail else attach_checksums(file)  # See `prefetch_schema`.
    if file.format is FileFormat.PARQUET:
        deleted_rows = file.metadata.deleted_rows if file.metadata else b""
        return omit_deleted_rows(_open_parquet(file), deleted_rows) if deleted_rows else _open_parquet(file)
    file = file.buffer_ends()
    is_csv = file.format is FileFormat.CSV
    table = open_csv(file, dialect, empty_rows, max_span_bytes) if is_csv else _open_arrow(file, max_span_bytes)

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        return (replace(span, buffer_byte_count=min(file.size, READ_AHEAD_BYTES)) for span in table.read_spans(names))

    return table if file.is_local else replace(table, read_spans=read_spans)


def prefetch_schema(file: DataFile) -> DataFile:
    """Return an equivalent file whose schema can be read without a request. A Parquet file then has its checksums."""
    with translate_read_errors(f"file {file.path}"):
        if file.is_local or not file.is_splittable:
            return file.buffer_ends()
        file = attach_checksums(file)
        return msgspec.structs.replace(file, tail=read_tail(file))


def count_rows(file: DataFile, dialect: CsvDialect) -> int:
    """Return the file's row count, from the footer if the format has one."""
    if file.format is FileFormat.PARQUET and not (file.metadata and file.metadata.deleted_rows):
        row_count: int = _read_footer(file)[0].get_reader().metadata.num_rows
        return row_count
    return sum(span.row_count for span in open_stored_table(file, dialect).read_spans([]))


def is_empty_file(file: DataFile) -> bool:
    """Return whether `file` has no rows, so that its columns do not matter. The header of a CSV file may be a row."""
    if file.format is FileFormat.CSV:
        return False
    table = open_stored_table(file, DETECTED_DIALECT)
    return not (table.is_text or any(table.read_spans([])))


def _find_vector_lengths(
    file: DataFile, schema: pa.Schema, id_names: Collection[str], find_default_length: Callable[[pa.Field], int | None]
) -> tuple[dict[str, int], set[str]]:
    """Return the length of each vector column but the lists among `id_names`, and the columns that have no vector.

    Spark writes an empty partition as a file with no rows, which takes its lengths from the files beside it.
    """
    lengths, null_names = {}, set()
    for field in schema:
        if field.name in id_names and not pa.types.is_struct(field.type):
            continue
        if is_vector(field.type) and len(schema.get_all_field_indices(field.name)) == 1:
            length = getattr(field.type, "list_size", None) or _read_vector_length(file, field)
            if length is None:
                null_names.add(field.name)
                length = find_default_length(field)
            if length and length > 0:
                lengths[field.name] = length
    return lengths, null_names


def _read_sibling_length(file: DataFile, field: pa.Field) -> int | None:
    siblings = list_directory_files(file.store, posixpath.dirname(file.path))
    found = (_read_vector_length(sibling, field) for sibling in siblings if sibling.format is file.format)
    return next(filter(None, found), None)


def _read_vector_length(file: DataFile, field: pa.Field) -> int | None:
    """Return None if `file` has no readable vector in `field`. Invalid content matters only if it is selected."""
    with suppress(pa.ArrowInvalid, KeyError):
        if file.format is FileFormat.ARROW:
            with (file := file.buffer_ends()).open_metadata_input() as source, suppress(*CORRUPTION_ERRORS):
                length = find_vector_length(source, field.name, is_remote=not file.is_local)
                if length is not None or file.is_local:
                    return length
        for column in _read_in_batches(file, field.name):
            if is_vector(column.type) and (length := find_length(column)) is not None:
                return length
    return None


def _read_in_batches(file: DataFile, name: str) -> Iterator[pa.Array | pa.ChunkedArray]:
    """Yield a column so that its first rows cost one Parquet page, not a row group."""
    if file.format is not FileFormat.PARQUET or (file.metadata and file.metadata.deleted_rows):
        for span in open_stored_table(file, DETECTED_DIALECT).read_spans([name]):
            yield from span.read_columns([name])
        return
    footer, tail = _read_footer(file)
    with file.open_input() if file.is_local else ReadAhead(file, [], tail=tail).open_input() as source:
        reader = open_parquet_reader(
            source, metadata=footer.get_reader().metadata, buffer_size=_PROBE_BUFFER_BYTES, pre_buffer=False
        )
        field_paths = _name_columns(file, reader.schema_arrow).paths
        indexes = _find_leaf_indexes(reader, field_paths)[name]
        for batch in reader.iter_batches(_PROBE_ROW_COUNT, range(reader.num_row_groups), indexes, use_threads=False):
            yield get_column(batch, field_paths, name)


def _read_footer(file: DataFile) -> tuple[ParsedFooter, bytes]:
    """Return the footer, and the file's last bytes, which need not be read again."""
    tail = read_tail(file)
    footer = find_parsed_footer(bytes(tail[len(tail) - measure_footer(file, tail) :]), file.size)
    metadata = footer.get_reader().metadata
    if not isinstance(file, MemoryFile):  # `merge_files` has checked each of its members.
        check_single_parquet_file(file, tail, metadata)
    return footer, tail


def _name_columns(file: DataFile, schema: pa.Schema) -> FlatSchema:
    mapping = file.metadata.column_mapping if file.metadata else b""
    return map_schema(schema, mapping) if mapping else flatten_schema(schema)


def _find_leaf_indexes(footer: pq.ParquetReader, field_paths: Mapping[str, FieldPath]) -> dict[str, list[int]]:
    """Return the leaf columns of each column and of each field of a struct."""
    leaf_indexes: dict[str, list[int]] = {}
    field_names = {path: name for name, path in field_paths.items()}
    is_mapped = any(len(path) == 1 for path in field_names)  # A stored name may then be another column's current one.
    for index, column_path in enumerate(footer.column_paths):
        if not is_mapped:
            leaf_indexes.setdefault(column_path[0], []).append(index)
        for depth in range(1 if is_mapped else 2, len(column_path) + 1):
            if name := field_names.get(tuple(column_path[:depth])):
                leaf_indexes.setdefault(name, []).append(index)
    return leaf_indexes


def _open_parquet(file: DataFile) -> TableFile:
    parsed_footer, tail = _read_footer(file)
    footer = parsed_footer.get_reader()
    metadata, (schema, field_paths, struct_types) = footer.metadata, _name_columns(file, footer.schema_arrow)
    # Arrow silently drops the rows beyond a row group's count.
    group_row_count = sum(metadata.row_group(index).num_rows for index in range(metadata.num_row_groups))
    if group_row_count < metadata.num_rows:
        raise ValueError(f"its row groups have {group_row_count} rows where the footer states {metadata.num_rows}")
    read_cell_count = _READ_CELL_COUNT if file.has_read_ahead else _DIRECT_READ_CELL_COUNT
    leaf_indexes = _find_leaf_indexes(footer, field_paths)
    mapped_types = struct_types if file.metadata and file.metadata.column_mapping else {}
    layout = ParquetLayout(file, tail, parsed_footer, leaf_indexes, field_paths)

    def read_columns(
        open_input: Callable[[], pa.NativeFile], row_groups: list[int], row_count: int, names: list[str]
    ) -> Iterator[pa.ChunkedArray]:
        step = max(1, read_cell_count // row_count)
        with open_input() as source:
            reader = open_parquet_reader(source, metadata=metadata, pre_buffer=not file.has_read_ahead)
            for start in range(0, len(names), step):
                selected = names[start : start + step]
                indexes = [index for name in selected for index in leaf_indexes[name]]
                table = reader.read_row_groups(row_groups, indexes, use_threads=False)
                if table.num_rows != row_count:
                    raise ValueError(f"{selected} have {table.num_rows} rows where the footer states {row_count}")
                yield from (get_mapped_column(table, field_paths, mapped_types, name) for name in selected)

    def read_spans(rows: range, names: list[str]) -> Iterator[RowSpan]:
        spans = {
            span: groups for span, groups in merge_row_groups(metadata) if span.start in rows or rows.start in span
        }
        inputs = plan_inputs(layout, spans.values(), names)
        for (span, row_groups), (open_input, byte_count, receive) in zip(spans.items(), inputs, strict=True):
            pages = SpanPages(layout, row_groups, span.start, SpanInput(file, open_input), names)
            read = partial(read_columns, pages.input.open_input, row_groups, len(span))
            yield RowSpan(span.start, len(span), read, pages=pages, buffer_byte_count=byte_count, receive_bytes=receive)

    def select_rows(rows: range) -> TableFile:
        is_merged = isinstance(file, MemoryFile)
        return TableFile(file.path, schema, partial(read_spans, rows), struct_types=struct_types, is_merged=is_merged)

    return replace(select_rows(range(sys.maxsize)), select_rows=select_rows)


def merge_row_groups(metadata: pq.FileMetaData) -> Iterator[tuple[range, list[int]]]:
    """Yield the rows and the row groups of each span."""
    first_row = row_count = 0
    row_groups = []
    for index in range(metadata.num_row_groups):
        row_groups.append(index)
        row_count += metadata.row_group(index).num_rows
        if row_count >= SPAN_ROW_COUNT or (row_count > 0 and index == metadata.num_row_groups - 1):
            yield range(first_row, first_row + row_count), row_groups
            first_row, row_count, row_groups = first_row + row_count, 0, []


def _open_arrow(file: DataFile, max_span_bytes: int) -> TableFile:
    """The file is not memory-mapped, since rewriting a mapped file ends its reader with SIGBUS."""
    with file.open_input() as source:
        schema, field_paths, struct_types = flatten_schema(open_batches(source)[0])
        if source.read_at(len(FILE_MAGIC), 0) == FILE_MAGIC:
            data_end, footer_start = find_footer_gap(source)
            check_single_file(file, file.tail, FILE_MAGIC, footer_start - data_end)
    metadata, is_text = schema.metadata or {}, read_text_format(schema) is not None

    def select_columns(names: list[str], batch: pa.RecordBatch) -> pa.RecordBatch:
        stored_names = dict.fromkeys(field_paths.get(name, (name,))[0] for name in names)
        batch = validate_batch(batch.select(list(stored_names)), is_text)
        if field_paths.keys().isdisjoint(names):
            return batch
        return pa.record_batch([get_column(batch, field_paths, name) for name in names], names)

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        with file.open_input() as source:
            batches, first_row = open_batches(source)[1], int(metadata.get(SOURCE_ROW_KEY, 0))
            yield from merge_batches(batches, first_row, max_span_bytes, partial(select_columns, names))

    path = metadata.get(SOURCE_PATH_KEY, b"").decode() or file.path
    return restore_text_table(TableFile(path, schema, read_spans, struct_types=struct_types))
