"""The check that an exported model scores as the original does."""

from collections.abc import Callable

import numpy as np

from detnewton.errors import DetnewtonError
from detnewton.model import Model

_PROBE_ROW_COUNT = 256
_RELATIVE_TOLERANCE = 1e-9


def build_probe_rows(model: Model) -> np.ndarray:
    """Return rows (row_count, term_count) with margins near 0, where an error in any coefficient shows.

    The values cancel the intercept, however large it is, as the values of an uncentred column do.
    """
    coefficients = np.array([coefficient for _, coefficient in model.list_terms()])
    is_effective = np.abs(coefficients) > 1e-200
    term_count = max(1, int(is_effective.sum()))
    noise = np.random.default_rng(0).normal(size=(_PROBE_ROW_COUNT, len(coefficients)))
    products = noise / np.sqrt(term_count) - model.intercept / term_count
    rows: np.ndarray = products / np.where(is_effective, coefficients, 1)
    return rows


def verify_scores(model: Model, predict: Callable[[np.ndarray], np.ndarray], format_name: str) -> None:
    """Raise `DetnewtonError` unless `predict`, given the columns of `model.list_terms()`, agrees with `model`."""
    rows = build_probe_rows(model)
    expected = model.predict_proba({name: values for (name, _), values in zip(model.list_terms(), rows.T, strict=True)})
    actual = predict(rows)
    # The second term is the rounding error of a margin whose terms cancel the intercept.
    tolerance = _RELATIVE_TOLERANCE + 1e-14 * abs(model.intercept)
    if actual.shape != expected.shape or not np.allclose(actual, expected, rtol=tolerance, atol=0):
        raise DetnewtonError(f"the {format_name} export does not score as model version {model.version} does")
