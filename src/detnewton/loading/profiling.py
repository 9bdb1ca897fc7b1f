"""One pass over a split that counts its categories and finds its missing cells."""

import itertools
import math
import posixpath
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa
import xxhash

from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSize
from detnewton.model.categories import CAST_ADVICE, InexactCategoryError, format_cell
from detnewton.model.cell_text import MISSING_CATEGORY
from detnewton.model.encoder import restore_float_type
from detnewton.objective.buckets import SampleSum
from detnewton.objective.column_patterns import match_patterns
from detnewton.objective.column_sketch import SketchSum
from detnewton.objective.profile import (
    MAX_CATEGORY_LENGTH,
    MAX_PROFILED_CATEGORY_COUNT,
    SplitProfile,
    truncate_counts,
)
from detnewton.readers import cells
from detnewton.readers.columns import (
    check_categorical_elements,
    check_columns,
    check_filter_columns,
    match_columns,
    narrow_settings,
    select_categorical,
    select_features,
)
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.parquet.pages import FLAT_TYPES
from detnewton.readers.row_ranges import read_split_spans
from detnewton.readers.selection import select_span
from detnewton.readers.table_file import BATCH_ROW_COUNT, MAX_SPAN_BYTES, RowSpan, TableFile, read_column_parts
from detnewton.readers.tables import is_empty_file, open_table
from detnewton.row_filter.tree import list_filter_columns

_MAX_PENDING_CATEGORY_COUNT = 16 * MAX_PROFILED_CATEGORY_COUNT
"""Kept for each column once it has twice as many."""


def profile_split(
    file: DataFile,
    split: Split,
    settings: DataSettings,
    column_names: list[str],
    report_progress: Callable[[], None] = lambda: None,
    max_span_bytes: int = MAX_SPAN_BYTES,
    sketched_names: Collection[str] | None = None,
) -> SplitProfile:
    """A column that the file lacks is missing. `report_progress` follows each column; it may raise to abort.

    With `sketched_names`, any other numeric column of a Parquet file is read only if the footer counts a null in it.
    Raise `InputError` or `DataUnavailableError`, as loading does.
    """
    with translate_read_errors(f"file {file.path}"):
        table = open_table(file, settings, max_span_bytes=max_span_bytes)
    counts: dict[str, Counter[str]] = {name: Counter() for name in select_categorical(column_names, settings)}
    bucket_names = match_patterns(column_names, settings.bucket or (), "bucket")
    stored_names = set(match_columns(table, column_names).values())
    categorical_names = [name for name in counts if name in stored_names]
    numeric_names = [
        name
        for name in column_names
        if name in stored_names and name not in counts and (settings.missing or name in bucket_names)
    ]
    role_names = [] if settings.weight is None else [settings.weight]
    binary_columns, skipped_names = set(), set[str]()
    sketches, sample_sum = SketchSum(), SampleSum()
    missing_columns, row_count, weight_sums, has_selected_rows = set(), 0, [], False
    with translate_read_errors(f"file {table.path}"):
        try:
            check_columns(table, [*role_names, *numeric_names], categorical_names)
            check_categorical_elements(table, categorical_names)
            check_filter_columns(table, settings.row_filter)
        except InputError:
            if is_empty_file(file):
                return SplitProfile(
                    size=SplitSize(0, 0.0), category_counts={name: {} for name in counts}, missing_columns=[]
                )
            raise
        if sketched_names is not None:
            skipped_names = _find_columns_without_nulls(
                table, split, {*numeric_names} - {*sketched_names, *bucket_names}
            )
            numeric_names = [name for name in numeric_names if name not in skipped_names]
        names = [*role_names, *numeric_names, *categorical_names, *list_filter_columns(settings.row_filter)]
        for span in read_split_spans(table, names, split):
            span = select_span(span, settings.row_filter)
            row_count += span.row_count
            has_selected_rows |= span.has_selected_rows
            weights = []
            for name, part, column in read_column_parts(span, role_names):
                weight_span = replace(part, read_columns=partial(map, {name: column}.get))
                weights.append(cells.read_weights(weight_span, name))
                weight_sums.append(weights[-1].sum())
            has_weight = np.concatenate(weights) > 0 if weights else None
            if (is_selected := span.is_selected) is not None:
                has_weight = is_selected if has_weight is None else has_weight & is_selected
            for name, part, values in _read_numeric_parts(table, span, numeric_names):
                rows = slice(start := part.first_row - span.first_row, start + len(values))
                sketches.add_values(name, values if has_weight is None else values[has_weight[rows]])
                if name in bucket_names:
                    values = values if is_selected is None else np.where(is_selected[rows], values, np.nan)
                    sample_sum.add_values(
                        name, values, part.first_row, xxhash.xxh3_64_intdigest(posixpath.basename(table.path).encode())
                    )
                if settings.missing and part.find_selected_row(np.isnan(values)) is not None:
                    missing_columns.add(name)
                report_progress()
            for name, part, column in read_column_parts(span, categorical_names):
                if cells.is_binary_column(column, part):
                    binary_columns.add(name)
                for category, count in _count_categories(column, name, part):
                    if category == MISSING_CATEGORY:
                        missing_columns.add(name)
                    else:
                        counts[name][category] += count
                    if len(counts[name]) > 2 * _MAX_PENDING_CATEGORY_COUNT:
                        counts[name] = Counter(truncate_counts(counts[name], _MAX_PENDING_CATEGORY_COUNT))
                        report_progress()
                report_progress()
    extra_columns = set[str]()
    if settings.missing and has_selected_rows:
        missing_columns.update(set(column_names) - stored_names)
    if settings.missing and row_count:
        with suppress(InputError):  # Loading refuses the file.
            extra_columns = set(select_features(table, narrow_settings(table, settings)[0])).difference(column_names)
    kept_counts = {name: truncate_counts(item, MAX_PROFILED_CATEGORY_COUNT) for name, item in counts.items()}
    return SplitProfile(
        size=SplitSize(row_count, math.fsum(weight_sums) if role_names else float(row_count)),
        category_counts=kept_counts,
        missing_columns=sorted(missing_columns),
        sketches=sketches.merge_columns(),
        order_statistics=sketches.order_statistics.merge_columns(),
        samples=sample_sum.samples,
        binary_columns=sorted(binary_columns),
        extra_columns=sorted(extra_columns),
        complete_columns=[name for name in column_names if name not in skipped_names] if skipped_names else None,
    )


def _find_columns_without_nulls(table: TableFile, split: Split, names: set[str]) -> set[str]:
    """Return those of `names` in whose chunks a Parquet footer counts no null. Loading finds any that it omits.

    Footers do not count NaN, and the counts of a vector's chunks do not tell its elements apart.
    """
    if not (names and split.file.is_splittable):
        return set()
    null_names = set[str]()
    for span in read_split_spans(table, [], split):
        if span.pages is None:
            return set()
        layout = span.pages.layout
        leaves = {
            name: layout.leaf_indexes[key][0]
            for name in names
            if (key := table.resolve_name(name)) in layout.leaf_indexes
        }
        has_nulls = layout.find_null_chunks(span.pages.row_groups, np.fromiter(leaves.values(), np.intp))
        null_names.update(itertools.compress(leaves, map(any, has_nulls.T.tolist())))
    return names - null_names


def _read_numeric_parts(table: TableFile, span: RowSpan, names: list[str]) -> Iterator[tuple[str, RowSpan, np.ndarray]]:
    """The page decoder takes the columns of a local file that it can. Arrow reads all others."""
    pending = {table.resolve_name(name): name for name in names}
    if span.pages and span.pages.layout.file.is_local and 0 < span.row_count <= BATCH_ROW_COUNT:
        rows = range(span.first_row, span.first_row + span.row_count)
        types = dict(zip(table.schema.names, table.schema.types, strict=True))
        for stored_types, dtype in ({pa.float32()}, np.float32), (FLAT_TYPES, np.float64):
            stored_names = [name for name in pending if types[name] in stored_types]
            for name, values in span.pages.decode_columns(stored_names, rows, np.dtype(dtype)):
                yield pending.pop(name), span, values
    for name, part, column in read_column_parts(span, list(pending.values())):
        yield name, part, cells.convert_column(column, name, part, allows_missing=True)


def _count_categories(column: pa.ChunkedArray, name: str, span: RowSpan) -> Iterator[tuple[str, int]]:
    values, indices = cells.factorize_categories(column, name, span)
    counts = span.count_selected_indices(indices).tolist()
    for index, (value, count) in enumerate(zip(restore_float_type(values, column), counts, strict=False)):
        try:
            if count and len(spelling := format_cell(value)) <= MAX_CATEGORY_LENGTH:
                yield spelling, count
        except InexactCategoryError as error:
            cause = f"it is categorical, but {error}: {CAST_ADVICE}"
            raise cells.describe_cell(name, span, span.find_selected_row(indices == index) or 0, cause) from None
