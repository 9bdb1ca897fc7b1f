"""Which of the selected columns are id fields."""

import re
from collections import Counter

from msgspec import UNSET

from detnewton.errors import InputError, format_names
from detnewton.formats.settings import DataSettings
from detnewton.model.cell_text import fold_name
from detnewton.model.encoding import Encoding, IdColumn, IdField, InputColumn
from detnewton.objective.column_patterns import match_patterns

_NESTED_NAME = re.compile(r"(.+)\[:(?:([1-9][0-9]{3,})|\*)\]", re.DOTALL)
"""See `IdColumn.selected_name`."""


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


def plan_encoding(selected_names: list[str], settings: DataSettings) -> tuple[list[str], Encoding | None]:
    """Return the feature names and the encoding for `settings` that need no profile."""
    names, fields = divide_columns(selected_names, settings)
    encoding = Encoding(columns=tuple(map(InputColumn, names)), matches_values=True, id_fields=fields or UNSET)
    return names, encoding if fields else None
