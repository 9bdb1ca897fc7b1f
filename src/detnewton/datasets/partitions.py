"""Partition values, which a table's log or a path's `KEY=VALUE` directories state, as constant columns of a file."""

from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import replace
from decimal import Decimal
from functools import cache, partial
from urllib.parse import unquote

import pyarrow as pa

from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileMetadata, PartitionValue
from detnewton.model.cell_text import fold_name
from detnewton.readers.column_mapping import decode_leaf_columns
from detnewton.readers.table_file import RowSpan, TableFile
from detnewton.row_filter.values import can_match_partition, convert_to_datetime

PartitionFilter = Callable[[FileMetadata], bool]
"""Returns False only if `where` selects no row with these partition values, of which some may be omitted."""

NULL_PARTITION_VALUE = "__HIVE_DEFAULT_PARTITION__"
"""What Spark, Hive and Arrow write for a null."""
_PARTITION_METADATA = {b"detnewton.partition": b""}
_ADDED_METADATA = {b"detnewton.added": b""}
MAX_DECIMAL_PRECISION = 38
_TYPES = {bool: pa.bool_(), int: pa.int64(), float: pa.float64(), str: pa.string(), type(None): pa.null()}


def parse_partition_values(
    path: str, null_texts: Collection[str] = ("", NULL_PARTITION_VALUE)
) -> dict[str, PartitionValue]:
    """Return the text of each directory `KEY=VALUE` of a file's `path`. The deepest of equal keys applies."""
    parts = (component.partition("=") for component in path.split("/")[:-1])
    return {
        unquote(key): None if value in null_texts else unquote(value)
        for key, separator, value in parts
        if key and separator
    }


def parse_path_metadata(path: str, stored_names: Collection[str] = ()) -> FileMetadata:
    """Omit the keys among the folded `stored_names`, because a stored column overrides a directory's key.

    Arrow and DuckDB write an empty text as `KEY=`.
    """
    values = parse_partition_values(path, [NULL_PARTITION_VALUE]).items()
    return FileMetadata(tuple(item for item in values if fold_name(item[0]) not in stored_names))


def is_partition_field(field: pa.Field) -> bool:
    return field.metadata in (_PARTITION_METADATA, _ADDED_METADATA)


def is_added_field(field: pa.Field) -> bool:
    """Return whether it is among the `added_names` of `add_partition_columns`."""
    return bool(field.metadata == _ADDED_METADATA)


def list_unselected_keys(table: TableFile, settings: DataSettings) -> list[str]:
    """Return the partition columns that no setting names exactly. They are no features, whatever a pattern matches."""
    names = set(
        map(fold_name, (*settings.features, *settings.categorical, *(settings.ids or ()), *(settings.bucket or ())))
    )
    return [field.name for field in table.schema if is_partition_field(field) and fold_name(field.name) not in names]


def create_partition_filter(settings: DataSettings) -> PartitionFilter | None:
    """Return None without `where`."""
    if (row_filter := settings.row_filter) is None:
        return None

    @cache
    def can_match_values(metadata: FileMetadata) -> bool:
        values: dict[str, object] = dict(metadata.partition_values)
        try:
            values |= {key: convert_to_datetime(values[key]) for key in metadata.temporal_keys if values.get(key)}
        except ValueError:  # The reader reports it.
            return True
        return can_match_partition(row_filter, values)

    return can_match_values


def _find_decimal_scales(column_mapping: bytes) -> dict[str, int]:
    columns = decode_leaf_columns(column_mapping) if column_mapping else {}
    return {name: column.decimal_scale for name, column in columns.items() if column.decimal_scale}


def add_partition_columns(
    table: TableFile, metadata: FileMetadata | None, added_names: Iterable[str] = ()
) -> TableFile:
    """Append a column for each key that `table` lacks. Without `metadata`, its path gives the keys.

    Each of `added_names` that `table` lacks is null.
    """
    is_untyped, metadata = metadata is None, metadata or parse_path_metadata(table.path)
    keys = dict(metadata.partition_values)
    values = keys | {name: None for name in added_names if name not in keys}
    stored_names = set(map(fold_name, table.schema.names)) if values else set()
    if not (constants := {key: value for key, value in values.items() if fold_name(key) not in stored_names}):
        return table
    temporal_names = frozenset(fold_name(key) for key in metadata.temporal_keys if key in constants)
    decimal_names = frozenset(fold_name(key) for key in metadata.decimal_keys if key in constants)
    untyped_names = frozenset(map(fold_name, constants if is_untyped else ()))
    types = {key: _TYPES[type(value)] for key, value in constants.items()}
    cells: dict[str, PartitionValue | Decimal] = dict(constants)
    for key, scale in _find_decimal_scales(metadata.column_mapping).items():
        if constants.get(key) is not None:
            types[key], cells[key] = pa.decimal128(MAX_DECIMAL_PRECISION, scale), Decimal(str(constants[key]))
    fields = [
        pa.field(key, data_type, metadata=_PARTITION_METADATA if key in keys else _ADDED_METADATA)
        for key, data_type in types.items()
    ]
    schema = pa.schema([*table.schema, *fields], table.schema.metadata)

    def read_columns(span: RowSpan, names: list[str]) -> Iterator[pa.ChunkedArray]:
        stored_columns = span.read_columns([name for name in names if name not in constants])
        for name in names:
            if name in constants:
                yield pa.chunked_array([pa.repeat(pa.scalar(cells[name], types[name]), span.row_count)])
            else:
                yield next(stored_columns)

    def read_spans(stored: TableFile, names: list[str]) -> Iterator[RowSpan]:
        for span in stored.read_spans([name for name in names if name not in constants]):
            read = partial(read_columns, span)
            yield replace(
                span,
                read_columns=read,
                temporal_names=temporal_names,
                decimal_names=decimal_names,
                untyped_names=untyped_names,
            )

    return table.wrap_spans(read_spans, schema)
