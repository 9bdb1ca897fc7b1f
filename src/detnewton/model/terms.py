"""A model's margin as a sum of one term for each input column. `Model`, `predict` and the exports all use these."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from detnewton.errors import InputError
from detnewton.model.cell_text import MISSING_CATEGORY
from detnewton.model.encoder import CategoryEncoder
from detnewton.model.encoding import Encoding, InputColumn

_MAX_STACKED_ROW_COUNT = 500
"""Up to this length, copying the columns into one matrix costs less than NumPy calls for each of them."""
_BLOCK_ROW_COUNT = 2**15


@dataclass(frozen=True)
class NumericTerm:
    name: str
    coefficient: float
    missing_margin: float = math.nan
    """What a missing cell adds to the margin. NaN if the column must have none."""

    @property
    def allows_missing(self) -> bool:
        return not math.isnan(self.missing_margin)

    def compute_margins(self, values: np.ndarray, output: np.ndarray) -> np.ndarray:
        np.multiply(values, self.coefficient, out=output, dtype=np.float64)
        if self.allows_missing:
            np.putmask(output, np.isnan(values), self.missing_margin)
        return output


@dataclass(frozen=True)
class CategoryTerm:
    name: str
    column: InputColumn
    encoder: CategoryEncoder
    coefficients: np.ndarray
    """By `Feature.offset`."""

    @property
    def other_coefficient(self) -> float:
        return float(self.coefficients[self.encoder.other_offset])

    def find_coefficient(self, cell: object) -> float:
        return float(self.coefficients[self.encoder.find_offset(cell)])

    def compute_margins(self, values: np.ndarray, output: np.ndarray) -> np.ndarray:
        """`values` are the result of `encoder.encode_cells`."""
        return np.take(self.coefficients, values, out=output, mode="clip")


Term = NumericTerm | CategoryTerm


def build_terms(
    coefficients: Mapping[str, float], encoding: Encoding | None, fill_values: Mapping[str, float]
) -> list[Term]:
    """`coefficients` are by feature name."""
    if encoding is None:
        return [NumericTerm(name, coefficient) for name, coefficient in coefficients.items()]
    terms: list[Term] = []
    for column in encoding.columns:
        values = [coefficients[feature.name] for feature in column.list_features()]
        if column.categories is not None:
            encoder = CategoryEncoder(column, encoding.matches_values)
            terms.append(CategoryTerm(column.name, column, encoder, np.array(values, np.float64)))
        else:
            margin = values[1] if column.has_indicator else values[0] * fill_values.get(column.name, math.nan)
            terms.append(NumericTerm(column.name, values[0], margin if encoding.allows_missing else math.nan))
    return terms


def match_coefficients(terms: Sequence[Term], encoding: Encoding) -> list[float]:
    """Return the coefficients with which the features of `encoding` score each of its categories as `terms` do."""
    terms_by_name, matched = {term.name: term for term in terms}, []
    for column in encoding.columns:
        term, feature_count = terms_by_name.get(column.name), len(column.list_features())
        values = [0.0] * feature_count
        if isinstance(term, NumericTerm) and column.categories is None:
            values = [term.coefficient, term.missing_margin if term.allows_missing else 0.0]
        elif isinstance(term, CategoryTerm) and column.categories is not None:
            values = [_match_category(term, category) for category in column.categories]
            values += [term.other_coefficient, term.find_coefficient(MISSING_CATEGORY)]
        matched += values[:feature_count]
    return matched


def _match_category(term: CategoryTerm, category: str) -> float:
    try:
        return term.find_coefficient(category)
    except InputError:  # The column had another type.
        return term.other_coefficient


@np.errstate(invalid="ignore", over="ignore")
def sum_terms(columns: Iterable[tuple[Term, np.ndarray]], row_count: int) -> np.ndarray:
    """Return the float64 sum of the terms' margins, reading one column at a time."""
    total, margins = np.zeros(row_count), np.empty(row_count)
    for term, values in columns:
        total += term.compute_margins(values, margins)
    return total


class TermSet:
    """Terms, prepared once for any number of tables. They are added in order, so a row's sum is that in any batch."""

    def __init__(self, terms: Sequence[Term]) -> None:
        self.terms, self.names = terms, [term.name for term in terms]
        self.is_numeric = np.array([isinstance(term, NumericTerm) for term in terms], bool)
        self._category_terms = [(index, term) for index, term in enumerate(terms) if isinstance(term, CategoryTerm)]
        linear_terms = [term if isinstance(term, NumericTerm) else NumericTerm(term.name, 1.0) for term in terms]
        self._coefficients = np.array([term.coefficient for term in linear_terms], np.float64)[:, None]
        self._missing_margins = np.array([term.missing_margin for term in linear_terms], np.float64)[:, None]
        self._allows_missing = any(term.allows_missing for term in linear_terms)
        self._zero_indices = np.flatnonzero(self._coefficients == 0)

    def can_stack(self, row_count: int) -> bool:
        return bool(self.terms) and 0 < row_count <= _MAX_STACKED_ROW_COUNT

    def sum_columns(self, columns: Sequence[np.ndarray], row_count: int) -> np.ndarray:
        if self.can_stack(row_count):
            return self.sum_matrix(np.array(columns, np.float64))
        sums = np.empty(row_count)
        for start in range(0, row_count, _BLOCK_ROW_COUNT):
            stop = min(start + _BLOCK_ROW_COUNT, row_count)
            blocks = (column[start:stop] for column in columns)
            sums[start:stop] = sum_terms(zip(self.terms, blocks, strict=True), stop - start)
        return sums

    @np.errstate(invalid="ignore", over="ignore")
    def sum_matrix(self, matrix: np.ndarray) -> np.ndarray:
        """`matrix` (term_count, row_count) is C-contiguous float64, and is overwritten."""
        for index, term in self._category_terms:
            matrix[index] = term.coefficients[matrix[index].astype(np.intp)]
        # The product of 0 and an infinite cell is NaN, which must not count as a missing cell.
        is_invalid = self._allows_missing and np.isinf(matrix[self._zero_indices]).any(axis=0)
        matrix *= self._coefficients
        if self._allows_missing:
            np.fmin(np.fmax(matrix, self._missing_margins), matrix, out=matrix)  # Replaces NaN without a branch.
        # NumPy's `sum` would add the cells of a single column pairwise.
        sums: np.ndarray = matrix.sum(axis=0) if matrix.shape[1] > 1 else matrix.cumsum()[-1:]
        sums[is_invalid] = np.nan
        return sums
