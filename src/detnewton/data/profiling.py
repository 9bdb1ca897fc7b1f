"""One pass over a split that counts its categories and finds its missing cells."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa

from detnewton.cell_text import MISSING_CATEGORY
from detnewton.data import cells
from detnewton.data.columns import check_columns, is_numeric_type, match_columns, select_categorical
from detnewton.data.errors import translate_read_errors
from detnewton.data.rounded_integers import check_categorical_element
from detnewton.data.row_ranges import read_split_spans
from detnewton.data.snapshots import DataFile
from detnewton.data.table_file import MAX_SPAN_BYTES, TableFile, read_column_parts
from detnewton.data.tables import is_empty_file, open_table
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSize
from detnewton.objective.column_sketch import SketchSum
from detnewton.objective.encoder import convert_to_category, find_category_value
from detnewton.objective.float32_integers import round_to_float32
from detnewton.objective.inexact_types import InexactType
from detnewton.objective.profile import (
    MAX_CATEGORY_LENGTH,
    MAX_PROFILED_CATEGORY_COUNT,
    SplitProfile,
    list_exact_spellings,
    truncate_counts,
)
from detnewton.scoring import parse_element_name

_MAX_PENDING_CATEGORY_COUNT = 16 * MAX_PROFILED_CATEGORY_COUNT
"""Kept for each column once it has twice as many."""


def profile_split(
    file: DataFile,
    split: Split,
    settings: DataSettings,
    column_names: list[str],
    report_progress: Callable[[], None] = lambda: None,
    max_span_bytes: int = MAX_SPAN_BYTES,
) -> SplitProfile:
    """A column that the file lacks is missing. `report_progress` follows each column; it may raise to abort.

    Raise `InputError` or `DataUnavailableError`, as loading does.
    """
    with translate_read_errors(f"file {file.path}"):
        table = open_table(file, settings, max_span_bytes=max_span_bytes)
    counts: dict[str, Counter[str]] = {name: Counter() for name in select_categorical(column_names, settings)}
    stored_names = set(match_columns(table, column_names).values())
    categorical_names = [name for name in counts if name in stored_names]
    numeric_names = [name for name in column_names if name in stored_names and name not in counts and settings.missing]
    role_names = [] if settings.weight is None else [settings.weight]
    sketches = SketchSum()
    missing_columns, row_count, weight_sums = set(), 0, []
    float32_names = set()
    with translate_read_errors(f"file {table.path}"):
        try:
            check_columns(table, [*role_names, *numeric_names], categorical_names)
        except InputError:
            if is_empty_file(file):
                return SplitProfile(
                    size=SplitSize(0, 0.0), category_counts={name: {} for name in counts}, missing_columns=[]
                )
            raise
        for span in read_split_spans(table, [*role_names, *numeric_names, *categorical_names], split):
            row_count += span.row_count
            for name, part, column in read_column_parts(span, role_names):
                weight_span = replace(part, read_columns=partial(map, {name: column}.get))
                weight_sums.append(cells.read_weights(weight_span, name).sum())
            for name, part, column in read_column_parts(span, numeric_names):
                sketches.add_values(name, values := cells.convert_column(column, name, part, allows_missing=True))
                if np.isnan(values).any():
                    missing_columns.add(name)
                report_progress()
            for name, part, column in read_column_parts(span, categorical_names):
                check_categorical_element(name, part)
                if getattr(column.type, "value_type", column.type) == pa.float32():
                    float32_names.add(name)
                for category, count in _count_categories(*cells.factorize_categories(column, name, part)):
                    if category == MISSING_CATEGORY:
                        missing_columns.add(name)
                    else:
                        counts[name][category] += count
                    if len(counts[name]) > 2 * _MAX_PENDING_CATEGORY_COUNT:
                        counts[name] = Counter(truncate_counts(counts[name], _MAX_PENDING_CATEGORY_COUNT))
                        report_progress()
                report_progress()
    if settings.missing and row_count:
        missing_columns.update(set(column_names) - stored_names)
    kept_counts = {name: truncate_counts(item, MAX_PROFILED_CATEGORY_COUNT) for name, item in counts.items()}
    types = dict(zip(table.schema.names, table.schema.types, strict=True))
    typed_names = [name for name in categorical_names if is_numeric_type(types[table.resolve_name(name)])]
    return SplitProfile(
        size=SplitSize(row_count, math.fsum(weight_sums) if role_names else float(row_count)),
        category_counts=kept_counts,
        missing_columns=sorted(missing_columns),
        sketches=sketches.merge_columns(),
        typed_spellings={name: list(kept_counts[name]) for name in typed_names},
        float32_spellings={
            name: [item for item in kept_counts[name] if round_to_float32(find_category_value(item))]
            for name in sorted(float32_names)
        },
        exact_spellings={
            name: spellings
            for name in categorical_names
            if (spellings := list_exact_spellings(kept_counts[name], name in typed_names))
        },
        inexact_types={
            name: item for name in categorical_names if (item := _find_inexact_type(table, table.resolve_name(name)))
        },
    )


def _find_inexact_type(table: TableFile, name: str) -> InexactType | None:
    vector_name, index = parse_element_name(name) or ("", math.inf)
    is_element = index < table.vector_lengths.get(vector_name, 0)
    data_type = table.vector_types[vector_name] if is_element else table.schema.field(name).type
    data_type = data_type.field("values").type if pa.types.is_struct(data_type) else data_type
    value_type = getattr(data_type, "value_type", data_type)
    if is_element and pa.types.is_decimal(value_type):
        return InexactType.DECIMAL_ELEMENT
    return InexactType.FLOAT16 if pa.types.is_float16(value_type) else None


def _count_categories(values: Iterator[object], indices: np.ndarray) -> Iterator[tuple[str, int]]:
    for value, count in zip(values, np.bincount(indices).tolist(), strict=False):
        if count and len(category := convert_to_category(value)) <= MAX_CATEGORY_LENGTH:
            yield category, count
