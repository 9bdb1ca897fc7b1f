"""A table's current column names, for files that were written under other ones."""

import zlib
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache

import msgspec
import pyarrow as pa

from detnewton.errors import InputError
from detnewton.formats.codec import decode_value, encode_value
from detnewton.model.struct_fields import FieldPath, FlatSchema, get_column
from detnewton.model.vectors import is_vector


class MappedColumn(msgspec.Struct, frozen=True, array_like=True):
    name: str
    field_id: int | None
    """None if the table matches the column by its stored name, in any case."""
    stored_names: tuple[str, ...]
    """They identify the column in a file without field ids."""
    children: tuple["MappedColumn", ...]
    is_promoted_float: bool = False
    """The column is a double, but earlier files store it as float32."""
    elements: tuple["MappedColumn", ...] = ()
    """A list's element, or a map's key and value, if one of them contains a struct."""
    decimal_scale: int = 0
    """Of a decimal column that is a partition key, or that earlier files store with fewer decimals."""


def encode_column_mapping(columns: Iterable[MappedColumn]) -> bytes:
    """The result is part of a snapshot's digest, so trailing defaults are omitted."""

    def list_fields(column: MappedColumn) -> list[object]:
        fields: list[object] = [column.name, column.field_id, column.stored_names, [*map(list_fields, column.children)]]
        optional = [column.is_promoted_float, [*map(list_fields, column.elements)], column.decimal_scale]
        while optional and not optional[-1]:
            optional.pop()
        return [*fields, *optional]

    return zlib.compress(encode_value(list(map(list_fields, columns))))


def map_schema(schema: pa.Schema, mapping: bytes) -> FlatSchema:
    """Return the table's columns that a file with `schema` has, each with its stored path. Dropped ones are omitted."""
    fields, paths, struct_types = [], {}, {}
    for field, path in _match_fields(list(schema), decode_value(zlib.decompress(mapping), list[MappedColumn]), "", ()):
        paths[field.name] = path
        if _is_struct(field):
            struct_types[field.name] = field.type
        else:
            fields.append(field)
    if not fields:
        raise InputError("none of its columns has a field id or a mapped name of the table's schema")
    return FlatSchema(pa.schema(fields, schema.metadata), paths, struct_types)


def get_mapped_column(
    table: pa.Table, paths: Mapping[str, FieldPath], struct_types: Mapping[str, pa.DataType], name: str
) -> pa.ChunkedArray:
    """As `get_column`, but a struct among the `struct_types` of `map_schema` has the table's current fields."""
    column = get_column(table, paths, name)
    if name not in struct_types:
        return column
    fields, is_null = list(struct_types[name]), column.is_null().combine_chunks()
    arrays = [
        get_mapped_column(table, paths, struct_types, f"{name}.{field.name}").combine_chunks() for field in fields
    ]
    return pa.chunked_array([pa.StructArray.from_arrays(arrays, fields=fields, mask=is_null)])


@lru_cache(maxsize=16)
def decode_leaf_columns(mapping: bytes) -> Mapping[str, MappedColumn]:
    """Return the table's columns by name, with a struct as its fields."""

    def iterate_leaves(columns: Iterable[MappedColumn], prefix: str) -> Iterator[tuple[str, MappedColumn]]:
        for column in columns:
            name = prefix + column.name
            yield from iterate_leaves(column.children, f"{name}.") if column.children else [(name, column)]

    return dict(iterate_leaves(decode_value(zlib.decompress(mapping), list[MappedColumn]), ""))


def map_elements(*elements: tuple[tuple[MappedColumn, ...], tuple[MappedColumn, ...]]) -> tuple[MappedColumn, ...]:
    """Return `MappedColumn.elements` from the `children` and the `elements` of each element type."""
    columns = tuple(MappedColumn("", None, (), children, elements=nested) for children, nested in elements)
    return columns if any(column.children or column.elements for column in columns) else ()


def map_nested_structs(array: pa.Array, name: str, leaves: Mapping[str, MappedColumn]) -> pa.Array:
    """Give the structs in the lists and maps of the column `name` the table's current fields, where they are stored.

    `array` is from `get_mapped_column`, and `leaves` from `decode_leaf_columns`.
    """
    if name in leaves:
        return _map_stored_array(array, leaves[name])
    if not _is_struct(array):
        return array
    arrays = [map_nested_structs(array.field(item.name), f"{name}.{item.name}", leaves) for item in array.type]
    return pa.StructArray.from_arrays(arrays, array.type.names, mask=array.is_null())


def _map_stored_array(array: pa.Array, column: MappedColumn) -> pa.Array:
    if column.children and _is_struct(array):
        matches = list(_find_stored_fields(list(array.type), column.children))
        arrays = [_map_stored_array(array.field(field.name), child) for child, field in matches]
        return pa.StructArray.from_arrays(arrays, [child.name for child, _ in matches], mask=array.is_null())
    if not column.elements or not isinstance(array, pa.ListArray | pa.LargeListArray):
        return array
    array = pa.concat_arrays([array])  # `from_arrays` refuses a mask beside sliced offsets.
    parts = (array.keys, array.items) if isinstance(array, pa.MapArray) else (array.values,)
    return type(array).from_arrays(array.offsets, *map(_map_stored_array, parts, column.elements), mask=array.is_null())


def _is_struct(field: pa.Field | pa.Array) -> bool:
    return pa.types.is_struct(field.type) and not is_vector(field.type)


def _find_stored_fields(
    fields: list[pa.Field], columns: Iterable[MappedColumn]
) -> Iterator[tuple[MappedColumn, pa.Field]]:
    stored = {(field.metadata or {}).get(b"PARQUET:field_id", field.name): field for field in fields}
    folded = {field.name.lower(): field for field in fields}
    for column in columns:
        if column.field_id is None:
            field = folded.get(column.stored_names[0].lower())
        else:
            field = next(
                (stored[key] for key in (b"%d" % column.field_id, *column.stored_names) if key in stored), None
            )
        if field is not None:
            yield column, field


def _match_fields(
    fields: list[pa.Field], columns: Iterable[MappedColumn], prefix: str, parent_path: FieldPath
) -> Iterator[tuple[pa.Field, FieldPath]]:
    for column, field in _find_stored_fields(fields, columns):
        name = prefix + column.name
        path = *parent_path, field.name
        if not _is_struct(field):
            yield pa.field(name, field.type), path
        elif descendants := list(_match_fields(list(field.type), column.children, f"{name}.", path)):
            children = (child for child, child_path in descendants if child_path[:-1] == path)
            yield pa.field(name, pa.struct(item.with_name(item.name[len(name) + 1 :]) for item in children)), path
            yield from descendants
