"""Streaming evaluation of a model on labelled files."""

import io
import tempfile
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from detnewton.datasets.partitions import create_partition_filter, parse_path_metadata
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import DetnewtonError, InputError
from detnewton.evaluation.kept_columns import KeptColumns
from detnewton.evaluation.predictions import (
    create_executor,
    find_input_files,
    open_input,
    prefetch_files,
    read_consistent_spans,
)
from detnewton.evaluation.scored_rows import ScoredRows
from detnewton.evaluation.segment_index import SegmentIndex
from detnewton.evaluation.segment_reports import EvaluationReport, compare_all_rows, evaluate_segments
from detnewton.evaluation.span_margins import compute_span_margins, find_flat_names
from detnewton.formats.conventions import Convention
from detnewton.formats.metrics import compute_metrics
from detnewton.formats.settings import DataSettings
from detnewton.model import Model
from detnewton.model.cell_text import fold_name
from detnewton.numerics.margin_histogram import MarginHistogram
from detnewton.numerics.metrics import compute_class_weights, compute_sums
from detnewton.readers.columns import check_columns, check_filter_columns, get_role_columns
from detnewton.readers.csv.header import EmptyRows
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.roles import RoleReader
from detnewton.readers.selection import select_span
from detnewton.readers.tables import is_empty_file, open_stored_table, open_table
from detnewton.row_filter.tree import list_filter_columns


def has_column(input_path: str, settings: DataSettings, name: str) -> bool:
    """Return whether any file of `input_path` that `where` can select has both rows and the column `name`."""
    for file in _select_files(find_input_files(input_path), settings):
        with translate_read_errors(f"file {file.path}"):
            table = open_table(file, settings, input_names=[name])
            if fold_name(name) in map(fold_name, table.schema.names) and any(table.read_spans([])):
                return True
    return False


def evaluate_files(
    model: Model,
    input_path: str,
    settings: DataSettings,
    segment_columns: Sequence[str] = (),
    baseline: Model | None = None,
) -> EvaluationReport:
    """Return the metrics on the selected rows of a file or directory. `settings.offset` replaces the models'."""
    models = [model] if baseline is None else [model, baseline]
    if settings.offset is not None:
        models = [replace(item, offset_column=None) for item in models]
    segment_index, histograms = SegmentIndex(segment_columns, model.encoding), [MarginHistogram() for _ in models]
    with tempfile.TemporaryFile() if segment_columns or baseline else io.BytesIO() as file:
        rows, sums = ScoredRows(file, len(models)), np.zeros((len(models), 3))
        for segments, labels, weights, margins in _score_spans(models, input_path, settings, segment_index):
            for index, histogram in enumerate(histograms):
                sums[index] += compute_sums(margins[index], labels, weights)
                histogram.add_rows(margins[index], labels, weights)
            if segment_columns or baseline:
                rows.append_rows(segments, labels, weights, margins)
        statistics = [np.append(sums[index], item.compute_weights()) for index, item in enumerate(histograms)]
        if not statistics[0][sums.shape[1] :].any():
            raise InputError(f"the data has no row with a positive sample weight{settings.describe_selection()}")
        non_click_weight, click_weight = compute_class_weights(statistics[0])
        report = EvaluationReport.from_metrics(
            compute_metrics(statistics[0]), round(sums[0, 0]), click_weight / (click_weight + non_click_weight)
        )
        if segment_columns or baseline:
            rows.assign_bins(histograms)
        if baseline:
            report = replace(report, baseline=compute_metrics(statistics[1]), difference=compare_all_rows(rows))
        if segment_columns:
            indices, values = segment_index.merge_segments()
            if len(values) < len(indices):
                rows.renumber_segments(indices)
            report = replace(report, segments=evaluate_segments(rows, values))
    return report


def _select_files(files: list[DataFile], settings: DataSettings) -> list[DataFile]:
    """Omit the partitions that `where` excludes. If that is all of them, keep one file, whose columns are checked."""
    if (can_match := create_partition_filter(settings)) is None:
        return files

    def list_matches(stored_names: set[str]) -> list[DataFile]:
        matches = (file for file in files if can_match(file.metadata or parse_path_metadata(file.path, stored_names)))
        return list(matches) or files[:1]

    if (selected := list_matches(set())) == files or selected[0].metadata:
        return selected
    try:
        with translate_read_errors(f"file {selected[0].path}"):
            return list_matches(set(map(fold_name, open_stored_table(selected[0], settings).schema.names)))
    except DetnewtonError:  # The file is empty, or its evaluation reports the cause.
        return files


def _score_spans(
    models: list[Model], input_path: str, settings: DataSettings, segment_index: SegmentIndex
) -> Iterator[tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]]:
    """Yield the arguments of `ScoredRows.append_rows` for the selected rows of each span."""
    role_columns, roles, conventions = get_role_columns(settings), RoleReader(settings), set[Convention]()
    other_columns = [*role_columns, *list_filter_columns(settings.row_filter), *segment_index.column_names]
    files = find_input_files(input_path)
    segment_columns = KeptColumns(models[0], files, settings, list(segment_index.column_names))
    with create_executor() as executor:
        for file in prefetch_files(_select_files(files, settings)):
            with translate_read_errors(f"file {file.path}"):
                try:
                    table, input_columns = open_input(
                        models, file, settings, empty_rows=EmptyRows.OMIT, input_files=files
                    )
                    check_columns(table, role_columns, parses_text=True)
                    check_filter_columns(table, settings.row_filter)
                    segment_index.check_columns(table := segment_columns.add_absent_columns(file, table))
                except InputError:
                    if is_empty_file(file):
                        continue
                    raise
                flat_names = find_flat_names(table, input_columns)
                for span in read_consistent_spans(models, file, table, input_columns + other_columns, conventions):
                    span = select_span(span, settings.row_filter)
                    if not span.has_selected_rows:
                        continue
                    labels, weights, offsets = map(span.take_selected, roles.read_columns(span))
                    margins = [
                        span.take_selected(compute_span_margins(model, span, flat_names, executor)) for model in models
                    ]
                    segments = segment_index.read_segments(span) if segment_index.column_names else np.zeros(1, int)
                    yield segments, labels, weights, np.add(margins, offsets)
