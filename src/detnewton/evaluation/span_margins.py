"""The margins of one span's rows, from the readers that training uses."""

from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from functools import cache, partial

import numpy as np
import pyarrow as pa

from detnewton.errors import InputError
from detnewton.model import Model
from detnewton.model.encoding import IdColumn
from detnewton.model.ids.fields import FieldEntries, join_entries
from detnewton.model.ids.margins import IdScorer
from detnewton.model.terms import NumericTerm, Term, sum_terms
from detnewton.numerics.native import load_cached_kernels
from detnewton.readers import cells
from detnewton.readers.encoded_columns import read_category_offsets
from detnewton.readers.id_columns import read_id_parts
from detnewton.readers.parquet.pages import FLAT_TYPES
from detnewton.readers.table_file import RowSpan, TableFile

_COLUMNS_PER_TASK = 16
"""Fixed, so that the order of the additions does not depend on the number of threads."""
_MIN_DECODED_ROW_COUNT = 4096
"""The page decoder is no faster than Arrow for fewer rows, and its kernels take 0.1 s to load."""


@cache
def _has_kernels() -> bool:
    """Scoring does not compile them for flat columns, because that takes longer than most inputs."""
    return load_cached_kernels("dense")


def limit_batches(span: RowSpan) -> RowSpan:
    """Return a span that reads a column in batches only if the kernel that measures its chunks is compiled."""

    def read_batches(name: str) -> Iterator[pa.Array] | None:
        return span.read_batches(name) if span.pages and _has_kernels() else None

    return replace(span, read_batches=read_batches)


def find_flat_names(table: TableFile, names: Sequence[str]) -> dict[str, str]:
    """Return the stored name of each of `names` whose type the page decoder reads."""
    types = dict(zip(table.schema.names, table.schema.types, strict=True))
    return {name: table.resolve_name(name) for name in names if types.get(table.resolve_name(name)) in FLAT_TYPES}


def compute_span_margins(model: Model, span: RowSpan, flat_names: Mapping[str, str], executor: Executor) -> np.ndarray:
    """`flat_names` are from `find_flat_names` of the span's table."""
    terms = model.scorer.terms
    tasks = [terms[start : start + _COLUMNS_PER_TASK] for start in range(0, len(terms), _COLUMNS_PER_TASK)]
    products = executor.map(partial(_multiply_columns, span, flat_names), tasks)
    margins = sum(products, np.full(span.row_count, model.intercept))
    if scorer := model.id_scorer:
        margins += scorer.compute_margins(list(executor.map(partial(_read_id_column, scorer, span), scorer.columns)))
    return margins


def _multiply_columns(span: RowSpan, flat_names: Mapping[str, str], terms: Sequence[Term]) -> np.ndarray:
    """Arrow reads the columns again after an invalid cell, because it tells a null from a NaN, and skips other rows."""
    if span.pages and span.row_count >= _MIN_DECODED_ROW_COUNT and _has_kernels():
        products = sum_terms(_decode_terms(span, flat_names, terms), span.row_count)
        if np.isfinite(products).all():
            return products
    products = sum_terms(_read_terms(span, terms), span.row_count)
    if not np.isfinite(products).all():
        for term, values in _read_terms(span, terms):
            if isinstance(term, NumericTerm):
                cells.check_finite(np.where(np.isnan(values) & term.allows_missing, 0, values), term.name, span)
        raise InputError(f"row {span.first_row + int(np.isfinite(products).argmin()) + 1}: the margin overflows")
    return products


def _decode_terms(
    span: RowSpan, flat_names: Mapping[str, str], terms: Sequence[Term]
) -> Iterator[tuple[Term, np.ndarray]]:
    """Yield each term in order, with values that are valid until the next. A null of a decoded column is NaN."""
    assert span.pages is not None
    rows = range(span.first_row, span.first_row + span.row_count)
    names = [flat_names.get(term.name) if isinstance(term, NumericTerm) else None for term in terms]
    next_index = 0
    for index, values in span.pages.decode_jobs(span.pages.plan_jobs(names, rows), len(rows), np.dtype(np.float64)):
        yield from _read_terms(span, terms[next_index:index])
        yield terms[index], values
        next_index = index + 1
    yield from _read_terms(span, terms[next_index:])


def _read_terms(span: RowSpan, terms: Sequence[Term]) -> Iterator[tuple[Term, np.ndarray]]:
    stored = span.read_columns([term.name for term in terms if isinstance(term, NumericTerm)])
    for term in terms:
        if isinstance(term, NumericTerm):
            yield term, cells.convert_column(next(stored), term.name, span, allows_missing=term.allows_missing)
        else:
            yield term, read_category_offsets(span, term.column, term.encoder)


def _read_id_column(scorer: IdScorer, span: RowSpan, column: IdColumn) -> FieldEntries:
    parts = read_id_parts(span, column, is_scored=True, scorer=scorer)
    return join_entries([entries for part in parts for entries in scorer.hash_columns({column: part})])
