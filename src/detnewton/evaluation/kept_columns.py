"""The input columns that `predict --keep` copies to its output, or by which `evaluate --by` groups the rows."""

from collections.abc import Iterator, Mapping
from contextlib import suppress

import numpy as np
import pyarrow as pa

from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.evaluation.absent_columns import add_null_columns
from detnewton.formats.settings import CsvDialect
from detnewton.model import Model
from detnewton.model.arrow_arrays import replace_view_types
from detnewton.readers.column_mapping import MappedColumn, decode_leaf_columns, map_nested_structs
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.file_context import TEXT_TYPES
from detnewton.readers.table_file import read_column_parts
from detnewton.readers.tables import RowSpan, TableFile, open_table

_EXPANDED_BYTES = 16 * 2**20


class KeptColumns:
    def __init__(self, model: Model, files: list[DataFile], dialect: CsvDialect, names: list[str]) -> None:
        self._files, self._dialect, self._names = files, dialect, names
        self._allows_missing = bool(model.encoding and model.encoding.allows_missing)
        self._optional_names: set[str] = set()

    def add_absent_columns(self, file: DataFile, table: TableFile) -> TableFile:
        """Add as nulls the columns that only other files have, in a table or if the model allows missing cells."""
        if not (self._allows_missing or _get_leaf_columns(file)):
            return table
        absent_names = [name for name in self._names if not _count_columns(table, name)]
        self._optional_names |= {
            name for name in set(absent_names) - self._optional_names if next(self._read_types(name), None) is not None
        }
        return add_null_columns(table, [name for name in absent_names if name in self._optional_names])

    def list_fields(self, file: DataFile, table: TableFile, *, is_final: bool) -> list[pa.Field]:
        """Return the columns with their types in `file`.

        If `is_final`, these become the output's types, so the other files complete that of nulls, and widen a table's.
        """
        fields = []
        for name in self._names:
            if (count := _count_columns(table, name)) != 1:
                raise InputError(f"column {name!r} to keep occurs {count} times, expected once")
            data_type = _find_type(file, table, name)
            if is_final and pa.types.is_null(data_type):
                data_type = next((item for item in self._read_types(name) if not pa.types.is_null(item)), data_type)
            # No table promotes a timestamp, and a finer unit has a smaller range.
            if is_final and _get_leaf_columns(file) and not pa.types.is_timestamp(data_type):
                schemas = [pa.schema([(name, item)]) for item in dict.fromkeys([data_type, *self._read_types(name)])]
                with suppress(pa.ArrowInvalid, pa.ArrowTypeError):  # `read_kept_parts` then names the file.
                    data_type = pa.unify_schemas(schemas, promote_options="permissive").types[0]
            fields.append(pa.field(name, data_type))
        return fields

    def _read_types(self, name: str) -> Iterator[pa.DataType]:
        for file in self._files:
            with translate_read_errors(f"file {file.path}"):
                table = open_table(file, self._dialect, input_names=[name])
            if _count_columns(table, name) == 1:
                yield _find_type(file, table, name)


def _count_columns(table: TableFile, name: str) -> int:
    return [*table.schema.names, *table.vector_types, *table.struct_types].count(table.resolve_name(name))


def _get_leaf_columns(file: DataFile) -> Mapping[str, MappedColumn]:
    """Return none unless `file` belongs to a table."""
    return decode_leaf_columns(file.metadata.column_mapping) if file.metadata and file.metadata.column_mapping else {}


def _map_column(file: DataFile, name: str, column: pa.ChunkedArray) -> pa.ChunkedArray:
    if not (pa.types.is_nested(column.type) and (leaves := _get_leaf_columns(file))):
        return column
    return pa.chunked_array([map_nested_structs(chunk, name, leaves) for chunk in column.chunks])


def _find_type(file: DataFile, table: TableFile, name: str) -> pa.DataType:
    name = table.resolve_name(name)
    data_type = (table.vector_types | table.struct_types).get(name) or table.schema.field(name).type
    data_type = data_type.value_type if pa.types.is_dictionary(data_type) else data_type
    return _map_column(file, name, pa.chunked_array([pa.nulls(0, replace_view_types(data_type))])).type


def _has_same_values(column: pa.ChunkedArray, other: pa.ChunkedArray) -> bool:
    if pa.types.is_floating(column.type):
        return np.array_equal(column.to_numpy(), other.to_numpy(), equal_nan=True)
    return bool(column.equals(other))


def read_kept_parts(file: DataFile, table: TableFile, span: RowSpan, field: pa.Field) -> Iterator[pa.ChunkedArray]:
    """Yield the column in consecutive parts. `field` is from `list_fields` of the first file with rows."""
    text_parts = (part for _, _, column in read_column_parts(span, [field.name]) for part in _divide_dictionary(column))
    columns = text_parts if field.type in TEXT_TYPES else span.read_columns([field.name])
    return (_convert_kept_column(file, table, column, field) for column in columns)


def _divide_dictionary(column: pa.ChunkedArray) -> Iterator[pa.ChunkedArray]:
    """Yield slices of a dictionary of texts whose cells take at most about `_EXPANDED_BYTES`."""
    import pyarrow.compute as pc

    row_count = len(column)
    if pa.types.is_dictionary(column.type) and column.type.value_type in TEXT_TYPES:
        lengths = (pc.binary_length(chunk.dictionary.cast(pa.large_binary())) for chunk in column.chunks)
        row_count = 1 + _EXPANDED_BYTES // max(pc.max(item).as_py() or 1 for item in lengths)
    return (column.slice(start, row_count) for start in range(0, len(column), row_count))


def align_parts(columns: list[Iterator[pa.ChunkedArray]]) -> Iterator[list[pa.ChunkedArray]]:
    """Yield slices of equal length from columns that have the same rows in different parts."""
    parts = [next(column) for column in columns]
    while row_count := min(map(len, parts)):
        yield [part.slice(0, row_count) for part in parts]
        remainders = (part.slice(row_count) for part in parts)
        parts = [part if len(part) else next(column, part) for part, column in zip(remainders, columns, strict=True)]
    if any(map(len, parts)):
        raise ValueError("a column has more rows than the footer states")


def _convert_kept_column(file: DataFile, table: TableFile, column: pa.ChunkedArray, field: pa.Field) -> pa.ChunkedArray:
    """The type of `field` must hold the cells unchanged."""
    try:
        if pa.types.is_dictionary(column.type):
            # Arrow cannot decode a dictionary of views directly.
            value_type = replace_view_types(column.type.value_type)
            chunks = [chunk.dictionary.cast(value_type).take(chunk.indices) for chunk in column.chunks]
            column = pa.chunked_array(chunks, value_type)
        column.validate(full=True)
        column = _map_column(file, table.resolve_name(field.name), column)
        kept = column.cast(field.type)
        if kept.type == column.type or kept.null_count == len(kept) or _has_same_values(column, kept.cast(column.type)):
            return kept
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
        raise InputError(f"column {field.name!r} cannot be kept with type {field.type}: {error}") from error
    raise InputError(
        f"column {field.name!r} cannot be kept: it has type {column.type}, and the first file's type {field.type} "
        "would change its cells; score the files separately"
    )
