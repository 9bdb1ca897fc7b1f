"""The check that an exported model scores as the original does."""

from collections.abc import Callable

import numpy as np

from detnewton.errors import DetnewtonError
from detnewton.model import Model
from detnewton.model.cell_text import MISSING_CATEGORY

_PROBE_ROW_COUNT = 256
_RELATIVE_TOLERANCE = 1e-9


def build_probe_rows(model: Model) -> np.ndarray:
    """Return rows (row_count, term_count) with margins near 0, where an error in any coefficient shows.

    The values cancel the intercept, however large it is, as the values of an uncentred column do.
    """
    return _draw_numbers([coefficient for _, coefficient in model.list_terms()], model.intercept, _PROBE_ROW_COUNT)


def verify_scores(model: Model, predict: Callable[[np.ndarray, np.ndarray], np.ndarray], format_name: str) -> None:
    """Raise `DetnewtonError` unless `predict` agrees with `model`.

    `predict` receives a matrix of numbers and a matrix of strings, with the columns of `model.list_input_columns()`.
    """
    numeric_names, categorical_names = model.list_input_columns()
    numbers, categories = _build_probe_inputs(model)
    columns = dict(zip([*numeric_names, *categorical_names], [*numbers.T, *categories.T], strict=True))
    expected, actual = model.predict_proba(columns), predict(numbers, categories)
    # The second term is the rounding error of a margin whose terms cancel the intercept.
    tolerance = _RELATIVE_TOLERANCE + 1e-14 * abs(model.intercept)
    if actual.shape != expected.shape or not np.allclose(actual, expected, rtol=tolerance, atol=1e-300):
        raise DetnewtonError(f"the {format_name} export does not score as model version {model.version} does")


def _draw_numbers(coefficients: list[float], intercept: float, row_count: int) -> np.ndarray:
    is_effective = np.abs(coefficients) > 1e-200
    term_count = max(1, int(is_effective.sum()))
    noise = np.random.default_rng(0).normal(size=(row_count, len(coefficients)))
    products = noise / np.sqrt(term_count) - intercept / term_count
    rows: np.ndarray = products / np.where(is_effective, coefficients, 1)
    return rows


def _build_probe_inputs(model: Model) -> tuple[np.ndarray, np.ndarray]:
    """The rows have every category, an unseen category, and missing cells where they are allowed."""
    if model.encoding is None:
        return build_probe_rows(model), np.empty((_PROBE_ROW_COUNT, 0), object)
    numeric_terms, category_terms = model.scorer.numeric_terms, model.scorer.category_terms
    spellings = [[*(term.column.categories or ()), MISSING_CATEGORY, "unseen category"] for term in category_terms]
    row_count = max([_PROBE_ROW_COUNT, *map(len, spellings)])
    categories = np.array([[texts[row % len(texts)] for texts in spellings] for row in range(row_count)], object)
    numbers = _draw_numbers([term.coefficient for term in numeric_terms], model.intercept, row_count)
    for index, term in enumerate(numeric_terms):
        if term.allows_missing:
            numbers[index % (row_count // 2), index] = np.nan
    return numbers, categories
