"""The fields of struct columns, which are columns named `PARENT.FIELD`. A field of a null struct is null."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from detnewton.model.cell_text import fold_name
from detnewton.model.vectors import is_vector

FieldPath = tuple[str, ...]


class FlatSchema(NamedTuple):
    schema: pa.Schema
    paths: dict[str, FieldPath]
    """By dotted name, of each field at any depth."""
    struct_types: dict[str, pa.DataType]
    """By name, of the structs that `schema` lists as their fields."""


def flatten_schema(schema: pa.Schema) -> FlatSchema:
    """A struct column stays whole if it is a Spark vector, or if its name or one of its dotted names is ambiguous."""
    if not any(map(_has_fields, schema.types)):
        return FlatSchema(schema, {}, {})
    trees = [list(_iterate_fields(column, ())) for column in schema]
    counts = Counter(".".join(path) for tree in trees for path, _ in tree)
    fields, paths, struct_types = [], {}, {}
    for column, tree in zip(schema, trees, strict=True):
        if any(counts[".".join(path)] > 1 for path, _ in tree):
            fields.append(column)
            continue
        for path, field in tree:
            name = ".".join(path)
            if len(path) > 1:
                paths[name] = path
            if _has_fields(field.type):
                struct_types[name] = field.type
            else:
                fields.append(field.with_name(name).with_nullable(True))
    return FlatSchema(pa.schema(fields, schema.metadata), paths, struct_types)


def _has_fields(data_type: pa.DataType) -> bool:
    return pa.types.is_struct(data_type) and data_type.num_fields > 0 and not is_vector(data_type)


def _iterate_fields(field: pa.Field, parent_path: FieldPath) -> Iterator[tuple[FieldPath, pa.Field]]:
    yield (path := (*parent_path, field.name)), field
    for child in field.type if _has_fields(field.type) else ():
        yield from _iterate_fields(child, path)


def get_column(table: pa.Table | pa.RecordBatch, paths: Mapping[str, FieldPath], name: str) -> Any:
    """Return a column of `table`, or the field that has `name` in `paths`."""
    column_name, *field_names = paths.get(name, (name,))
    column = table.column(column_name)
    for field_name in field_names:
        column = _get_arrow_field(column, field_name)
    return column


def _get_arrow_field(column: Any, name: str) -> Any:
    import pyarrow.compute as pc  # It takes 40 ms to import.

    return pc.struct_field(column, [column.type.get_field_index(name)])


def select_fields(rows: Any, column_names: Iterable[Any], names: Iterable[str]) -> dict[str, Any]:
    """Return the values of those of `names` that are fields of a column, or of a cell, of in-memory `rows`."""
    groups: dict[str, dict[str, str]] = {}
    for name in names:
        for index in (index for index, character in enumerate(name) if character == "."):
            groups.setdefault(name[:index], {})[name[index + 1 :]] = name
    selected: dict[str, Any] = {}
    for prefix, column_name in _resolve_names(groups, set(column_names) if groups else set()):
        column, requested = rows[column_name], groups[prefix]
        fields = _split_struct(column) or dict.fromkeys(requested if _has_only_nulls(column) else (), column)
        found = select_fields(fields, fields, requested)
        found |= {name: fields[field_name] for name, field_name in _resolve_names(requested, set(fields))}
        selected |= {requested[name]: values for name, values in found.items()}
    return selected


def _resolve_names(names: Iterable[str], stored_names: set[Any]) -> Iterator[tuple[str, Any]]:
    """Yield each name with the stored one that equals it, or with the only one that has the same `fold_name`."""
    for name in names:
        if name in stored_names:
            yield name, name
        elif len(matches := [other for other in stored_names if fold_name(str(other)) == fold_name(name)]) == 1:
            yield name, matches[0]


def _split_struct(values: Any) -> Mapping[Any, Any]:
    """Return the fields of a column of structs or of one struct, and none for any other `values`."""
    if isinstance(values, Mapping):
        return values
    if field_names := getattr(getattr(values, "dtype", None), "names", None):
        return {name: values[name] for name in field_names}
    if hasattr(values, "to_arrow"):  # A Polars series.
        values = values.to_arrow()
    elif hasattr(getattr(values, "dtype", None), "pyarrow_dtype"):
        values = pa.array(values)
    if isinstance(values, pa.Array | pa.ChunkedArray):
        field_names = values.type.names if pa.types.is_struct(values.type) else ()
        return {name: _get_arrow_field(values, name) for name in field_names}
    cells = values.tolist() if hasattr(values, "tolist") else values
    if not isinstance(cells, list | tuple):
        return {}
    structs: list[Any] = [{} if _is_null(cell) else cell for cell in cells]
    if not all(isinstance(struct, Mapping) for struct in structs):
        return {}
    return {name: [struct.get(name) for struct in structs] for name in set().union(*structs)}


def _is_null(cell: Any) -> bool:
    return cell is None or (isinstance(cell, float) and cell != cell) or type(cell).__name__ == "NAType"


def _has_only_nulls(values: Any) -> bool:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return bool(values.null_count == len(values))
    is_column = isinstance(values, list | tuple) or np.ndim(values) == 1
    return all(map(_is_null, values)) if is_column else _is_null(values)
