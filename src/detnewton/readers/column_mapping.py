"""A table's current column names, for files that were written under other ones."""

import zlib
from collections.abc import Iterable, Iterator

import msgspec
import pyarrow as pa

from detnewton.errors import InputError
from detnewton.formats.codec import decode_value, encode_value
from detnewton.model.struct_fields import FieldPath, FlatSchema
from detnewton.model.vectors import is_vector


class MappedColumn(msgspec.Struct, frozen=True, array_like=True):
    name: str
    field_id: int | None
    """None if the table matches the column by its stored name, in any case."""
    stored_names: tuple[str, ...]
    """They identify the column in a file without field ids."""
    children: tuple["MappedColumn", ...]


def encode_column_mapping(columns: Iterable[MappedColumn]) -> bytes:
    return zlib.compress(encode_value(list(columns)))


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


def list_column_names(mapping: bytes) -> set[str]:
    """Return the table's columns, with a struct as its fields."""

    def iterate_names(columns: Iterable[MappedColumn]) -> Iterator[str]:
        for column in columns:
            yield from [f"{column.name}.{name}" for name in iterate_names(column.children)] or [column.name]

    return set(iterate_names(decode_value(zlib.decompress(mapping), list[MappedColumn])))


def _is_struct(field: pa.Field) -> bool:
    return pa.types.is_struct(field.type) and not is_vector(field.type)


def _match_fields(
    fields: list[pa.Field], columns: Iterable[MappedColumn], prefix: str, parent_path: FieldPath
) -> Iterator[tuple[pa.Field, FieldPath]]:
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
            name = prefix + column.name
            yield pa.field(name, field.type), (path := (*parent_path, field.name))
            if _is_struct(field):
                yield from _match_fields(list(field.type), column.children, f"{name}.", path)
