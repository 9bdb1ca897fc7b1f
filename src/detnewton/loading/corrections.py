"""Reads the columns that only the model in service needs, and keeps one margin correction for each row."""

import copy
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial, reduce

import numpy as np

from detnewton.errors import InputError
from detnewton.loading.chunks import Segment
from detnewton.model.encoder import CategoryEncoder
from detnewton.model.ids.cells import IdCells, compute_item_keys
from detnewton.model.ids.decimal_scales import build_scored_entries, compute_rescaled_margins
from detnewton.model.ids.fields import FieldEntries, cross_entries, join_entries
from detnewton.model.ids.table import IdTable
from detnewton.numerics.ids.hashing import COMPILED_HASHER
from detnewton.objective.corrections import ColumnTerm, Correction, IdTerm
from detnewton.readers import cells
from detnewton.readers.columns import check_columns, check_id_columns, match_columns
from detnewton.readers.encoded_columns import read_category_offsets
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.id_columns import read_id_parts
from detnewton.readers.table_file import RowSpan, TableFile


def select_readable_corrections(table: TableFile, corrections: Sequence[Correction]) -> tuple[Correction, ...]:
    """A column that `table` lacks is missing in each row, as in `evaluate`, so its correction becomes a constant."""
    selected = []
    for correction in corrections:
        if correction.terms and not match_columns(table, correction.column_names):
            selected.append(Correction((), correction.mean - sum(map(_compute_missing_margin, correction.terms))))
            continue
        with suppress(InputError):
            if correction.id_term:
                check_id_columns(table, correction.id_term.field.columns)
            else:
                check_columns(table, correction.column_names, parses_text=True)
            selected.append(correction)
    return tuple(selected)


def _compute_missing_margin(term: ColumnTerm) -> float:
    if term.column.categories is None:
        return term.coefficients[1]
    return term.coefficients[CategoryEncoder(term.column, term.matches_values).find_offset(None)]


@np.errstate(invalid="ignore", over="ignore")
def compute_corrections(segment: Segment) -> np.ndarray:
    """Return each row's sum of `segment.corrections`. A request may exclude a column because its cells are invalid."""
    context = copy.copy(segment.span.get_context())
    context.conventions = set()  # Those of the file describe only the candidate's columns.
    span, total = replace(segment.span, context=context), np.zeros(segment.span.row_count)
    span.retain_rows(segment.rows)
    for correction in segment.corrections:
        with suppress(InputError), translate_read_errors(segment.context):
            margins = sum(_compute_margins(span, term) for term in correction.terms) - correction.mean
            margins += _compute_id_margins(span, correction.id_term) if correction.id_term else 0.0
            total += np.nan_to_num(margins, posinf=0.0, neginf=0.0)
    span.retain_rows(range(0))
    return np.asarray(np.nan_to_num(total.astype(np.float32)))


def _compute_id_margins(span: RowSpan, term: IdTerm) -> np.ndarray:
    def hash_part(part: IdCells | FieldEntries) -> FieldEntries:
        if isinstance(part, FieldEntries):
            return part
        return build_scored_entries(part, *compute_item_keys([part], COMPILED_HASHER))

    columns = [
        join_entries(list(map(hash_part, read_id_parts(span, column, is_scored=True)))) for column in term.field.columns
    ]
    entries = reduce(cross_entries, columns)
    search = partial(IdTable(term.content, [term.id_count]).find_coefficients, field_indices=np.zeros(1, int))
    products = search(entries.keys).astype(np.float64) * (1.0 if entries.values is None else entries.values)
    margins = np.bincount(entries.find_row_indices(), products, span.row_count)
    return np.asarray(margins + compute_rescaled_margins(columns, search, COMPILED_HASHER))


def _compute_margins(span: RowSpan, term: ColumnTerm) -> np.ndarray:
    if term.column.categories is not None:
        offsets = read_category_offsets(span, term.column, CategoryEncoder(term.column, term.matches_values))
        return np.take(term.coefficients, offsets)
    (values,) = cells.read_values(span, [term.column.name], allows_missing=True)
    coefficient, missing_margin = term.coefficients
    return np.where(np.isnan(values), missing_margin, coefficient * values.astype(np.float64))
