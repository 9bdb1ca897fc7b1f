"""Standard errors from the inverse penalized Hessian. See journal/decisions/standard-errors.md.

Indicator features are often exactly dependent: a column's categories add up to the intercept, and a campaign implies
its advertiser. Along such a direction the penalty alone fixes the optimum, whatever the labels are, so the coefficients
have no sampling error there. The inverse Hessian would report 1 / l2, and is therefore projected onto the rest.
"""

import numpy as np

from detnewton.numerics.moments import ColumnMoments
from detnewton.optimizer.reference import CurvatureModel

_MIN_LABEL_SHARE = 1e-11
"""Of an indicator's weight: less is the rounding error of its float64 moments."""
_ROUNDING_FACTOR = 10
"""An eigenvalue below this multiple of the Hessian's rounding allowance may be 0."""


def needs_float64(model: CurvatureModel, moments: ColumnMoments) -> bool:
    """Return whether indicators are so nearly dependent that a float32 Hessian would not show a few exceptions."""
    is_float32 = model.reference is not None and not model.is_precise
    return is_float32 and _find_null_directions(model, _find_indicators(moments)).size > 0


def compute_standard_errors(model: CurvatureModel, moments: ColumnMoments, weight_sum: float) -> np.ndarray:
    """Return those of the coefficients, then that of the intercept.

    It is infinite for a constant column, and for an indicator whose rows all have one label.
    """
    is_indicator, weights = _find_indicators(moments), moments.means * moments.weight_sum
    click_weights = moments.click_means * moments.click_weight_sum
    minority_weights = np.minimum(click_weights, weights - click_weights)
    has_one_label = np.append(is_indicator & (minority_weights < _MIN_LABEL_SHARE * weights), False)
    is_constant = np.append(moments.minima == moments.maxima, False)
    # The covariance of a step is `factor.T @ factor / weight_sum`.
    factor, directions = model.compute_whitening() * ~is_constant, _find_null_directions(model, is_indicator)
    # A category without clicks has an unbounded error, so it is left out of its column's mean, as the intercept is.
    constraints = (np.where(has_one_label, 1e-9, 1.0) * np.append(is_indicator, False))[:, None] * directions
    factor -= (factor @ constraints) @ np.linalg.solve(directions.T @ constraints, directions.T)
    factor[:, -1] -= factor[:, :-1] @ model.frame.basis.origins
    return np.where(is_constant | has_one_label, np.inf, np.sqrt(np.square(factor).sum(axis=0) / weight_sum))


def _find_indicators(moments: ColumnMoments) -> np.ndarray:
    has_two_values = np.isclose(moments.variances, moments.means * (1 - moments.means), rtol=1e-4, atol=0)
    return np.asarray((moments.minima == 0) & (moments.maxima == 1) & has_two_values)


def _find_null_directions(model: CurvatureModel, is_indicator: np.ndarray) -> np.ndarray:
    """Return, as columns, a basis of the steps of the indicator features and the intercept that change no margin."""
    indices = np.flatnonzero(np.append(is_indicator, True))
    hessian = model.restore_matrix(model.loss_hessian)[np.ix_(indices, indices)]
    scales = np.sqrt(np.maximum(np.diag(hessian), np.finfo(float).eps * hessian[-1, -1]))
    normalized = hessian / np.outer(scales, scales)
    np.fill_diagonal(normalized, 1.0)
    eigenvalues, eigenvectors = np.linalg.eigh(normalized)
    steps = eigenvectors[:, eigenvalues < _ROUNDING_FACTOR * model.rounding] / scales[:, None]
    directions = np.zeros((model.dimension, steps.shape[1]))
    directions[indices] = steps
    return directions
