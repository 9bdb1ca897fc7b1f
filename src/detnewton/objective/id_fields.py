"""Which of the selected columns are id fields."""

import re
from collections import Counter
from collections.abc import Collection

from msgspec import UNSET
from msgspec.structs import replace

from detnewton.errors import InputError, format_names
from detnewton.formats.settings import DataSettings
from detnewton.model.cell_text import fold_name
from detnewton.model.encoding import CategoryType, Encoding, IdColumn, IdField, InputColumn
from detnewton.model.id_types import IdType, StoredIdColumn, merge_id_types
from detnewton.objective.column_patterns import match_patterns

_NESTED_NAME = re.compile(r"(.+)\[:(?:([1-9][0-9]{3,})|\*)\]", re.DOTALL)
"""See `IdColumn.selected_name`."""
_ID_TYPES = {CategoryType.TEXT: IdType.TEXT, CategoryType.BINARY: IdType.TEXT_OR_BINARY}


def divide_columns(selected_names: list[str], settings: DataSettings) -> tuple[list[str], tuple[IdField, ...]]:
    """Return the columns of the dense features, and the id fields by name. The edges of buckets are still empty."""
    matches = filter(None, map(_NESTED_NAME.fullmatch, selected_names))
    columns = {
        match[0]: IdColumn(match[1], vector_length=int(match[2] or 0), is_list=not match[2]) for match in matches
    }
    stored_names = [columns[name].name if name in columns else name for name in selected_names]
    id_names = match_patterns(stored_names, settings.ids or (), "ids").intersection(selected_names)
    columns |= {name: IdColumn(name) for name in id_names}
    dense_names = [name for name in selected_names if name not in columns]
    buckets = {name: IdColumn(name, edges=()) for name in match_patterns(dense_names, settings.bucket or (), "bucket")}
    if names := match_patterns(stored_names, settings.categorical, "categorical") & {*id_names, *buckets}:
        raise InputError(
            f"the columns {format_names(sorted(names))} match categorical and also ids or bucket; choose one"
        )
    fields = [IdField(column.name, (column,)) for column in (columns | buckets).values()]
    known = {name: IdColumn(name) for name in dense_names} | {field.name: field.columns[0] for field in fields}
    for pair in dict.fromkeys(
        tuple(_find_column(name, known) for name in item.split(":")) for item in settings.cross or ()
    ):
        fields.append(IdField(":".join(column.name for column in pair), pair))
    if repeated := [name for name, count in Counter(field.name for field in fields).items() if count > 1]:
        raise InputError(f"cross {repeated[0]!r} is also the name of an id column; rename that column")
    return dense_names, tuple(sorted(fields, key=lambda field: field.name))


def _find_column(name: str, selected: dict[str, IdColumn]) -> IdColumn:
    """A cross may also use a column that is not selected."""
    similar = [column for other, column in selected.items() if fold_name(other) == fold_name(name)]
    column = selected.get(name) or (similar[0] if len(similar) == 1 else IdColumn(name))
    if column.vector_length:
        raise InputError(f"cross cannot use the sparse vectors of column {name!r}")
    return column


def assign_id_types(encoding: Encoding, stored_columns: Collection[StoredIdColumn] | None) -> Encoding:
    """Give each column of ids one type. A column that is also a feature follows that feature's type.

    `stored_columns` are those of the window's schemas. None, for unknown schemas, assigns no type.
    """
    if stored_columns is None or not encoding.id_fields:
        return encoding
    features = {column.name: column for column in encoding.columns}

    def assign_type(column: IdColumn) -> IdColumn:
        if column.edges is not None or column.vector_length:
            return column
        stored = [item for item in stored_columns if fold_name(item.name) == fold_name(column.name)]
        stored = [item for item in stored if item.name == column.name] or stored
        types = {item.id_type for item in stored}
        if (feature := features.get(column.name)) is None:
            id_type = merge_id_types(types)
        elif feature.category_type is CategoryType.TEXT and IdType.BINARY in types:
            return column  # A category's bytes are text, and never a UUID.
        elif feature.category_type in _ID_TYPES:
            id_type = _ID_TYPES[feature.category_type]
        else:
            id_type = IdType.INTEGER if types == {IdType.INTEGER} else IdType.NUMBER
        is_list = column.is_list or any(item.is_list for item in stored)
        is_integer = feature is None and bool(stored) and all(item.is_integer for item in stored)
        return replace(column, id_type=id_type, is_list=is_list, is_integer=is_integer)

    fields = (replace(field, columns=tuple(map(assign_type, field.columns))) for field in encoding.id_fields)
    return replace(encoding, id_fields=tuple(fields))


def plan_encoding(
    selected_names: list[str], settings: DataSettings, stored_columns: Collection[StoredIdColumn] | None
) -> tuple[list[str], Encoding | None]:
    """Return the feature names and the encoding for `settings` that need no profile."""
    names, fields = divide_columns(selected_names, settings)
    encoding = Encoding(columns=tuple(map(InputColumn, names)), matches_values=True, id_fields=fields or UNSET)
    return names, assign_id_types(encoding, stored_columns) if fields else None
