"""Streaming evaluation of a model on labelled files."""

import msgspec
import numpy as np

from detnewton.cell_text import fold_name
from detnewton.data.columns import check_columns, check_filter_columns, get_role_columns
from detnewton.data.csv_header import EmptyRows
from detnewton.data.errors import translate_read_errors
from detnewton.data.roles import RoleReader
from detnewton.data.selection import select_span
from detnewton.data.tables import is_empty_file, open_table
from detnewton.errors import InputError
from detnewton.export.predictions import (
    compute_span_margins,
    create_executor,
    find_input_files,
    open_input,
    read_consistent_spans,
)
from detnewton.formats.conventions import Convention
from detnewton.formats.metrics import compute_metrics
from detnewton.formats.reports import Evaluation
from detnewton.formats.settings import CsvDialect, DataSettings
from detnewton.model import Model
from detnewton.numerics.margin_histogram import MarginHistogram
from detnewton.numerics.metrics import compute_class_weights, compute_sums
from detnewton.row_filter.tree import list_filter_columns


def has_column(input_path: str, dialect: CsvDialect, name: str) -> bool:
    """Return whether any file of `input_path` has both rows and the column `name`."""
    for file in find_input_files(input_path):
        with translate_read_errors(f"file {file.path}"):
            table = open_table(file, dialect, input_names=[name])
            if fold_name(name) in map(fold_name, table.schema.names) and any(table.read_spans([])):
                return True
    return False


def evaluate_files(model: Model, input_path: str, settings: DataSettings) -> Evaluation:
    """Return the metrics on the selected rows of a file or directory. `settings.offset` replaces the model's."""
    if settings.offset is not None:
        model = msgspec.structs.replace(model, offset_column=None)
    role_columns, sums, histogram = get_role_columns(settings), np.zeros(3), MarginHistogram()
    roles, conventions = RoleReader(settings), set[Convention]()
    with create_executor() as executor:
        for file in find_input_files(input_path):
            with translate_read_errors(f"file {file.path}"):
                try:
                    table, input_columns = open_input(model, file, settings, empty_rows=EmptyRows.OMIT)
                    check_columns(table, role_columns, parses_text=True)
                    check_filter_columns(table, settings.row_filter)
                except InputError:
                    if is_empty_file(file):
                        continue
                    raise
                names = [*input_columns, *role_columns, *list_filter_columns(settings.row_filter)]
                for span in read_consistent_spans(model, file, table, names, conventions):
                    span = select_span(span, settings.row_filter)
                    if not span.has_selected_rows:
                        continue
                    labels, weights, offsets = map(span.take_selected, roles.read_columns(span))
                    margins = span.take_selected(compute_span_margins(model, span, executor)) + offsets
                    sums += compute_sums(margins, labels, weights)
                    histogram.add_rows(margins, labels, weights)
    statistics = np.append(sums, histogram.compute_weights())
    if not statistics[len(sums) :].any():
        raise InputError(f"the data has no row with a positive sample weight{settings.describe_selection()}")
    non_click_weight, click_weight = compute_class_weights(statistics)
    click_rate = click_weight / (click_weight + non_click_weight)
    return Evaluation.from_metrics(compute_metrics(statistics), round(sums[0]), click_rate)
