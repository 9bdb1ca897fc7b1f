"""Finds which columns of a file provide the features, once for all files with the same schema."""

import threading
from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np
import pyarrow as pa

from detnewton.errors import InputError, format_names
from detnewton.formats.settings import DataSettings
from detnewton.model.encoding import Encoding, FeatureKind, IdColumn, group_feature_names, list_id_columns
from detnewton.model.id_types import StoredIdColumn
from detnewton.numerics.limits import count_row_bytes
from detnewton.objective.id_fields import divide_columns
from detnewton.readers.columns import (
    check_columns,
    check_filter_columns,
    check_id_columns,
    get_role_columns,
    match_columns,
    narrow_settings,
    select_features,
)
from detnewton.readers.file_context import TEXT_TYPES
from detnewton.readers.id_columns import find_uncovered_id_columns
from detnewton.readers.parquet.pages import FLAT_TYPES
from detnewton.readers.tables import TableFile

_FACTORIZED_CELL_BYTES = 128
"""While a categorical column is decoded: its text, a hash table, and several arrays of indices."""
_FLAT_ID_TYPES = {*TEXT_TYPES, pa.int32(), pa.int64()}
_EXACT_TYPES = {pa.float32(), pa.bool_(), pa.int8(), pa.uint8(), pa.int16(), pa.uint16()}
_MAX_PLAN_COUNT = 256
"""For one schema: those of every concurrent retrain."""
_PLAN_LOCK = threading.Lock()
"""Loads start together, and each would otherwise miss the cache of `plan_columns`."""


@dataclass(frozen=True)
class ColumnPlan:
    """How the files of one schema provide the features."""

    feature_names: tuple[str, ...]
    input_names: list[str]
    segment_names: dict[str, bool]
    """The columns of the setting `segments`, and whether the file has each."""
    indexes: dict[str, int]
    """The index of each feature that the file has, in file order."""
    absent_indexes: list[int]
    absent_values: dict[str, float]
    """The value of each encoded feature where its column is absent."""
    allows_missing: bool
    flat_names: list[str | None]
    """For each feature, the stored numeric column whose values it has, if the page decoder knows its type."""
    flat_roles: dict[str, tuple[str, np.dtype]]
    """Likewise for the label, the weight and the offset: the stored name, and the float type that Arrow would give."""
    vector_elements: dict[str, np.ndarray]
    """By stored vector column: a row for each numeric feature, with its index and the index of its element."""
    indicator_indexes: np.ndarray
    """For each numeric feature, the index of the feature that marks its missing values. Otherwise -1."""
    fill_values: np.ndarray
    """For each feature that has such an indicator, what replaces a missing value. Otherwise 0."""
    row_byte_count: int
    """About what a loaded row takes, if every column that may have rounding errors does."""
    slot_count: int
    """The slots of tiles that `row_byte_count` includes."""
    buffer_row_byte_count: int
    """What a row takes in addition until its chunk is loaded."""
    mismatch: str | None
    """How the file's own features differ from the requested ones."""
    id_names: frozenset[str] = frozenset()
    """The columns of id fields that the file has."""
    list_names: tuple[str, ...] = ()
    """The stored name of each that holds lists or vectors, once for each of its fields."""
    flat_id_names: dict[str, str] = field(default_factory=dict)
    """The stored name of each that the page decoder may read, because it holds texts or signed integers."""
    uncovered_id_columns: dict[IdColumn, StoredIdColumn] = field(default_factory=dict)
    """See `find_uncovered_id_columns`."""


class Schema:
    """`key` is equal for files with the same columns. Caches keep only that, because `table` holds its footer."""

    def __init__(self, table: TableFile) -> None:
        self.table = table
        self.key = (
            table.schema.serialize().to_pybytes(),
            table.is_text,
            tuple(table.vector_types),
            *table.sparse_lengths.items(),
        )


def _is_flat_id_type(data_type: pa.DataType | None) -> bool:
    return (data_type.value_type if isinstance(data_type, pa.DictionaryType) else data_type) in _FLAT_ID_TYPES


def plan_columns(
    schema: Schema, settings: DataSettings, feature_names: tuple[str, ...], encoding: Encoding | None
) -> ColumnPlan:
    with _PLAN_LOCK:
        plans, key = _get_plan_cache(schema.key), (settings, feature_names, encoding)
        if (plan := plans.get(key)) is None:
            if len(plans) >= _MAX_PLAN_COUNT:
                del plans[next(iter(plans))]
            plan = plans[key] = _plan_columns(schema, *key)
        return plan


@lru_cache(maxsize=8)
def _get_plan_cache(_schema_key: Hashable) -> dict[object, ColumnPlan]:
    return {}


def _locate_numbers(
    table: TableFile, types: dict[str, pa.DataType], indexes: dict[str, int]
) -> tuple[dict[int, str], dict[str, np.ndarray]]:
    """Return the flat column of each feature that has one, and `ColumnPlan.vector_elements`.

    `indexes` has the feature of each numeric column of `table`.
    """
    elements = {
        f"{name}[{index}]": (name, index) for name, length in table.vector_lengths.items() for index in range(length)
    }
    flat_names, vector_elements = {}, defaultdict(list)
    for name, index in indexes.items():
        if name in elements:
            vector_name, element_index = elements[name]
            vector_elements[vector_name].append((index, element_index))
        elif types[name] in FLAT_TYPES:
            flat_names[index] = name
    return flat_names, {name: np.array(pairs) for name, pairs in vector_elements.items()}


def _plan_indicators(indexes: dict[str, int], encoding: Encoding | None) -> tuple[np.ndarray, np.ndarray]:
    """Return `ColumnPlan.indicator_indexes` and `ColumnPlan.fill_values`. `indexes` has every feature."""
    indicator_indexes, fill_values = np.full(len(indexes), -1), np.zeros(len(indexes))
    for column in encoding.columns if encoding and encoding.allows_missing else ():
        if column.categories is None and column.has_indicator:
            index, indicator_index = (indexes[feature.name] for feature in column.list_features())
            indicator_indexes[index], fill_values[index] = indicator_index, column.origin or 0.0
    return indicator_indexes, fill_values


def _count_vector_bytes(table: TableFile, name: str) -> int:
    """Return the memory of one decoded vector. All of its elements are decoded, and Spark's have 2-byte indices too."""
    data_type = table.vector_types[name]
    element_bytes = 10 if pa.types.is_struct(data_type) else 4 if data_type.value_type == pa.float32() else 8
    return element_bytes * table.vector_lengths[name]


def _plan_columns(
    schema: Schema, settings: DataSettings, feature_names: tuple[str, ...], encoding: Encoding | None
) -> ColumnPlan:
    """Raise `InputError` if a needed column is invalid. The result is shared by a snapshot's files."""
    table = schema.table
    check_filter_columns(table, settings.row_filter)
    types = dict(zip(table.schema.names, table.schema.types, strict=True))
    requested = {name: index for index, name in enumerate(feature_names)}
    features = group_feature_names(feature_names, encoding)
    inputs = match_columns(table, features)
    indexes = {feature: requested[feature] for name in inputs.values() for feature in features[name]}
    categorical_names = set(encoding.list_categorical_names() if encoding else ())
    check_columns(
        table,
        [*get_role_columns(settings), *(name for name in inputs if inputs[name] not in categorical_names)],
        [name for name in inputs if inputs[name] in categorical_names],
    )
    absent_indexes = sorted(set(range(len(feature_names))) - set(indexes.values()))
    id_fields = encoding.id_fields or () if encoding else ()
    id_columns = list_id_columns(id_fields)
    id_inputs = match_columns(table, [column.name for column in id_columns])
    id_names = frozenset(
        column.name for column in id_columns if table.resolve_name(column.name) in {*id_inputs, *table.vector_types}
    )
    check_id_columns(table, (column for column in id_columns if column.name in id_names))
    segment_names = dict.fromkeys(settings.segments or (), False)
    try:
        for name in match_columns(table, segment_names).values():
            check_columns(table, [], [name])
            segment_names[name] = True
        check_columns(table, [], list(segment_names))
        check_id_columns(table, () if settings.missing else id_columns)
        file_settings, _ = narrow_settings(table, settings)
        dense_names, own_fields = divide_columns(select_features(table, file_settings), file_settings)
        extra_names = [*dense_names, *(field.name for field in own_fields if len(field.columns) == 1)]
        extra_names = [name for name in extra_names if name not in inputs and name not in id_inputs]
        mismatch = None
        if (absent_indexes and not settings.missing) or extra_names:
            remedy = "name them in --features" if settings.missing else "add --missing indicator"
            mismatch = (
                "its columns differ from those of the snapshot's other files: "
                f"missing {format_names([name for name in features if features[name][0] not in indexes])}, "
                f"extra {format_names(extra_names)}; if only some files have these columns, --exclude them or {remedy}"
            )
    except InputError as error:
        mismatch = str(error)
    numeric_indexes = {
        name: indexes[features[inputs[name]][0]] for name in inputs if inputs[name] not in categorical_names
    }
    flat_names, vector_elements = _locate_numbers(table, types, numeric_indexes)
    indicator_indexes, fill_values = _plan_indicators(requested, encoding)
    wide_names = {inputs[name] for name in inputs if types[name] not in _EXACT_TYPES}
    # Decoded vectors and categories are kept until the chunk is complete.
    vector_names = {name.rpartition("[")[0] for name in inputs} & table.vector_lengths.keys()
    buffer_row_byte_count = sum(_count_vector_bytes(table, name) for name in vector_names) + 8 * len(categorical_names)
    buffer_row_byte_count += _FACTORIZED_CELL_BYTES * bool(categorical_names or segment_names or id_names)
    buffer_row_byte_count += 16 * sum(len(field.columns) > 1 for field in id_fields)
    field_names = [
        table.resolve_name(item.name) for field in id_fields for item in field.columns if item.name in id_names
    ]
    encoded_features = encoding.list_features() if encoding else []
    own_id_columns = (column for column in id_columns if column.name in id_names and column.name not in features)
    uncovered_id_columns = find_uncovered_id_columns(table, own_id_columns)
    return ColumnPlan(
        feature_names=feature_names,
        input_names=[*inputs | match_columns(table, list(filter(segment_names.get, segment_names))), *field_names],
        segment_names=segment_names,
        indexes=indexes,
        absent_indexes=absent_indexes,
        flat_names=list(map(flat_names.get, range(len(feature_names)))),
        flat_roles={
            name: (stored_name, np.dtype(np.float32 if types[stored_name] in _EXACT_TYPES else np.float64))
            for name in get_role_columns(settings)
            if types.get(stored_name := table.resolve_name(name)) in FLAT_TYPES
        },
        vector_elements=vector_elements,
        indicator_indexes=indicator_indexes,
        fill_values=fill_values,
        row_byte_count=count_row_bytes(len(feature_names) + len(wide_names) + len(id_fields)) + len(segment_names),
        slot_count=len(feature_names) + len(wide_names),
        buffer_row_byte_count=buffer_row_byte_count,
        mismatch=mismatch,
        absent_values={
            feature.name: 1.0 if feature.kind is FeatureKind.MISSING else feature.column.origin or 0.0
            for feature in encoded_features
        },
        allows_missing=settings.missing is not None,
        id_names=id_names,
        uncovered_id_columns=uncovered_id_columns,
        flat_id_names={
            name: stored_name
            for name in id_names - {column.name for column in uncovered_id_columns}
            if _is_flat_id_type(types.get(stored_name := table.resolve_name(name)))
        },
        list_names=tuple(name for name in field_names if name not in types or pa.types.is_nested(types[name])),
    )
