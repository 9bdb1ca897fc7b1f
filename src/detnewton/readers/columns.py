"""Selection of a file's columns, checked from its schema alone."""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Sequence

import pyarrow as pa
from msgspec.structs import replace

from detnewton.datasets.partitions import is_added_field, is_partition_field, list_unselected_keys
from detnewton.errors import InputError, format_names
from detnewton.formats.settings import MAX_FEATURE_COUNT, DataSettings
from detnewton.model.cell_text import NUMBER
from detnewton.model.encoding import IdColumn, list_id_columns
from detnewton.model.ids.arrow_cells import is_id_type
from detnewton.model.scoring import parse_element_name
from detnewton.model.vectors import check_categorical_vector, is_vector
from detnewton.objective.column_patterns import match_names, match_patterns
from detnewton.objective.id_fields import divide_columns
from detnewton.readers.csv.header import ENCODING_ADVICE
from detnewton.readers.file_context import TEXT_TYPES
from detnewton.readers.tables import TableFile
from detnewton.row_filter.tree import RowFilter, iterate_predicates, list_filter_columns, list_literals

# pandas writes an unnamed row index under these names, to CSV and to Parquet.
_ROW_INDEX_NAME = re.compile(r"|__index_level_\d+__")
_UNNAMED_COLUMN = re.compile(r"Unnamed: \d+(\.\d+)*")
"""The name that pandas gives such an index when it reads the CSV file, and keeps when it writes the frame again."""


def get_role_columns(settings: DataSettings) -> list[str]:
    """Return the names of the label column and, if they are set, of the weight and offset columns."""
    names = [name for name in (settings.label, settings.weight, settings.offset) if name is not None]
    if len(set(names)) < len(names):
        raise InputError(f"the label, weight and offset must be different columns, got {names}")
    return names


def select_features(table: TableFile, settings: DataSettings) -> list[str]:
    """Return the input columns in file order, after checking their types. Without an encoding, each is a feature.

    A column of sparse vectors has its `IdColumn.selected_name`.
    """
    names = list_selected_columns(table, settings)
    dense_names, id_fields = divide_columns(names, settings)
    if len(dense_names) > MAX_FEATURE_COUNT:
        raise InputError(f"{len(dense_names)} features are selected, and the limit is {MAX_FEATURE_COUNT}")
    categorical_names = select_categorical(dense_names, settings)
    check_columns(table, [name for name in dense_names if name not in categorical_names], categorical_names)
    check_id_columns(table, list_id_columns(id_fields))
    return names


def select_categorical(selected_names: list[str], settings: DataSettings) -> list[str]:
    matched = match_patterns(selected_names, settings.categorical, "categorical")
    return [name for name in selected_names if name in matched]


def list_selected_columns(table: TableFile, settings: DataSettings) -> list[str]:
    roles = get_role_columns(settings)
    check_columns(table, roles)
    check_filter_columns(table, settings.row_filter)
    reserved = {*_list_index_columns(table), *map(table.resolve_name, settings.reserved_columns or ())}
    reserved.update(
        map(table.resolve_name, set(settings.segments or ()).difference(settings.categorical, settings.ids or ()))
    )
    reserved.update(_list_filter_only_columns(table, settings))
    skipped = {*map(table.resolve_name, roles), *(reserved - set(settings.features))}
    skipped.update(list_unselected_keys(table, settings))
    names = [name for name in table.schema.names if name not in skipped and not _ROW_INDEX_NAME.fullmatch(name)]
    if settings.features:
        selected = _match_with_structs(table, names, settings.features, "features")
        names = [name for name in names if name in selected]
    excluded = _match_with_structs(table, table.schema.names, settings.exclude, "exclude")
    names = [name for name in names if name not in excluded]
    if not names and not settings.missing:  # With it, other files may have the features.
        raise InputError(f"no feature is selected among the columns {format_names(table.schema.names)}")
    id_names = {name for pattern in settings.ids or () for name in match_names(names, pattern)}
    list_names = {field.name for field in table.schema if pa.types.is_nested(field.type)} & id_names if id_names else ()
    return [IdColumn(name, None, table.sparse_lengths.get(name, 0), name in list_names).selected_name for name in names]


def _list_filter_only_columns(table: TableFile, settings: DataSettings) -> set[str]:
    """Return the columns of `where` that hold no numbers, unless `categorical` or `ids` makes them features."""
    if (row_filter := settings.row_filter) is None:
        return set()
    if table.is_text:
        literals = ((item.column, value) for item in iterate_predicates(row_filter) for value in list_literals(item))
        names = {table.resolve_name(name) for name, value in literals if not NUMBER.fullmatch(str(value))}
    else:
        names = set(map(table.resolve_name, list_filter_columns(row_filter)))
        names = {name for name in names if not is_numeric_type(table.schema.field(name).type)}
    patterns = *settings.categorical, *(settings.ids or ())
    return names.difference(*(match_names(list(names), pattern) for pattern in patterns))


def check_filter_columns(table: TableFile, row_filter: RowFilter | None) -> None:
    """Raise `InputError` unless each column of `row_filter` occurs exactly once and has a comparable type."""
    for name in map(table.resolve_name, list_filter_columns(row_filter)):
        if name in table.vector_types:
            raise InputError(f'column {name!r} of where holds vectors; name an element, such as "{name}[0]"')
        if not (count := len(table.schema.get_all_field_indices(name))):
            raise InputError(
                f"column {name!r} of where is missing (text needs single quotes); {_describe_columns(table)}"
            )
        if count > 1:
            raise InputError(f"column {name!r} of where occurs {count} times")
        data_type = table.schema.field(name).type
        value_type = data_type.value_type if pa.types.is_dictionary(data_type) else data_type
        if not (is_categorical_type(value_type) or pa.types.is_date(value_type) or pa.types.is_timestamp(value_type)):
            raise InputError(
                f"column {name!r} of where has type {data_type}, expected text, numbers, booleans, dates or timestamps"
            )


def _match_with_structs(table: TableFile, names: list[str], patterns: tuple[str, ...], setting: str) -> set[str]:
    """A pattern that matches a struct column matches all of its fields."""
    matched = match_patterns([*names, *table.struct_types], patterns, setting)
    prefixes = tuple(f"{name}." for name in matched.intersection(table.struct_types))
    return matched | {name for name in names if name.startswith(prefixes)}


def narrow_settings(table: TableFile, settings: DataSettings) -> tuple[DataSettings, dict[tuple[str, str], InputError]]:
    """Return `settings` without the patterns that match no column here, and need to match only in another file.

    The dictionary has, by setting and pattern, the error for the case that no file has a match.
    """
    names, errors, changes = [*table.schema.names, *table.struct_types], {}, dict[str, tuple[str, ...]]()
    absent_names = {name for name in list_unselected_keys(table, settings) if is_added_field(table.schema.field(name))}
    matchable_names = [name for name in names if name not in absent_names]
    for setting in ("exclude", "features", "categorical", "ids", "bucket") if settings.missing else ("exclude",):
        patterns = getattr(settings, setting) or ()
        for pattern in patterns:
            try:
                match_patterns(matchable_names, (pattern,), setting)
            except InputError as error:
                errors[setting, pattern] = InputError(f"file {table.path}: {error}")
                changes[setting] = tuple(item for item in patterns if (setting, item) not in errors)
    for item in settings.cross or () if settings.missing else ():
        for name in item.split(":"):
            if table.resolve_name(name) not in (*names, *table.vector_types):
                errors["cross", name] = InputError(
                    f"file {table.path}: column {name!r} is missing; {_describe_columns(table)}"
                )
                changes["cross"] = tuple(other for other in changes.get("cross", settings.cross or ()) if other != item)
    if changes.get("features") == ():  # That alone would select every column.
        changes["exclude"] = ("*",)
    return replace(settings, **changes), errors


def check_id_columns(table: TableFile, columns: Iterable[IdColumn]) -> None:
    """Raise `InputError` unless each of the columns occurs exactly once and has a type that suits its field."""
    counts = Counter([*table.schema.names, *table.vector_types])
    for column in columns:
        name = table.resolve_name(column.name)
        if column.edges is not None or counts[name] != 1:
            check_columns(table, [name], parses_text=True)
        data_type = table.vector_types.get(name) or table.schema.field(name).type
        if not ((is_vector if column.vector_length else is_id_type)(data_type) or pa.types.is_null(data_type)):
            expected = "vectors" if column.vector_length else "ids: text, integers or lists of them"
            raise InputError(f"column {name!r} has type {data_type}, expected {expected}")


def check_columns(
    table: TableFile, numeric_names: list[str], categorical_names: Sequence[str] = (), *, parses_text: bool = False
) -> None:
    """Raise `InputError` unless each of the columns occurs exactly once and has a type that suits its use.

    With `parses_text`, a model has established that the columns are numeric, so they may have a text type.
    """
    all_names = table.schema.names
    counts, types = Counter(all_names), dict(zip(all_names, table.schema.types, strict=True))
    requested_names: dict[str, str] = {}
    for index, requested_name in enumerate([*numeric_names, *categorical_names]):
        name = table.resolve_name(requested_name)
        if name in table.vector_types:
            raise InputError(f"column {name!r} holds vectors, expected one number in each row")
        if name in table.struct_types:
            example = f"{name}.{table.struct_types[name].names[0]}"
            raise InputError(f"column {name!r} is a struct, expected one of its fields, such as {example!r}")
        if counts[name] == 0:
            raise InputError(f"column {name!r} is missing; {_describe_columns(table)}")
        if (other_name := requested_names.setdefault(name, requested_name)) != requested_name:
            raise InputError(f"columns {other_name!r} and {requested_name!r} are needed, but there is only {name!r}")
        if table.is_text and "\N{REPLACEMENT CHARACTER}" in name:
            raise InputError(f"the name of column {name!r} is not UTF-8: {ENCODING_ADVICE}")
        if counts[name] > 1:
            raise InputError(f"column {name!r} occurs {counts[name]} times")
        if is_vector(types[name]):
            raise InputError(
                f"column {name!r} must hold vectors of 1 to {MAX_FEATURE_COUNT} elements, but its first vector has "
                "another length or it has no vector; convert or exclude it, or name it in --ids if it lists ids"
            )
        if index >= len(numeric_names):
            if not is_categorical_type(types[name]):
                raise InputError(f"column {name!r} has type {types[name]}, expected text, numbers or booleans")
        elif is_partition_field(table.schema.field(name)):  # A directory's name has no type.
            continue
        elif not (is_categorical_type if table.is_text or parses_text else is_numeric_type)(types[name]):
            raise InputError(
                f"column {name!r} has type {types[name]}, expected a numeric or boolean type; convert or exclude it"
            )


def check_categorical_elements(table: TableFile, categorical_names: Iterable[str]) -> None:
    for vector_name, _ in filter(None, map(parse_element_name, map(table.resolve_name, categorical_names))):
        if vector_name in table.vector_types:
            check_categorical_vector(vector_name, table.vector_types[vector_name])


def match_columns(table: TableFile, names: Collection[str]) -> dict[str, str]:
    """Return, in file order, each column that stands for one of `names`, with that name."""
    # A name that differs only in case stands for an absent one, unless it is among `names` itself.
    requested = {table.resolve_name(name): name for name in names} | {name: name for name in names}
    return {name: requested[name] for name in table.schema.names if name in requested}


def _describe_columns(table: TableFile) -> str:
    names = table.schema.names
    description = f"the columns are {format_names(names)}"
    if table.is_text and any(map(NUMBER.fullmatch, names)):
        return f"{description}, so the file seems to have no header: add a first line with the column names"
    if table.is_text and len(names) == 1:
        return f"{description}: no comma, semicolon, tab or '|' divides the header and the rows; state --delimiter"
    if table.is_text and any("\N{REPLACEMENT CHARACTER}" in name for name in names):
        return f"{description}, and the header is not UTF-8: {ENCODING_ADVICE}"
    return description


def _list_index_columns(table: TableFile) -> set[str]:
    """Return the columns in which pandas stored a frame's index. A range index is a dictionary, and has no column."""
    entries = (table.schema.pandas_metadata or {}).get("index_columns", [])
    return {
        *(entry for entry in entries if isinstance(entry, str)),
        *filter(_UNNAMED_COLUMN.fullmatch, table.schema.names),
    }


def is_categorical_type(data_type: pa.DataType) -> bool:
    value_type = data_type.value_type if pa.types.is_dictionary(data_type) else data_type
    return value_type in TEXT_TYPES or is_numeric_type(value_type)


def is_numeric_type(data_type: pa.DataType) -> bool:
    if pa.types.is_dictionary(data_type):
        data_type = data_type.value_type
    # The null type is what some writers give the columns of an empty table.
    predicates = pa.types.is_floating, pa.types.is_integer, pa.types.is_boolean, pa.types.is_decimal, pa.types.is_null
    return any(predicate(data_type) for predicate in predicates)
