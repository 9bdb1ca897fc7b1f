"""Standard errors from the inverse penalized Hessian. See journal/standard-errors.md.

Indicator features are often exactly dependent: a column's categories add up to the intercept, and a campaign implies
its advertiser. Along such a direction the penalty alone fixes the optimum, whatever the labels are, so the coefficients
have no sampling error there. The inverse Hessian would report 1 / l2, and is therefore projected onto the rest.
"""

import numpy as np

from detnewton.numerics.moments import ColumnMoments
from detnewton.optimizer.reference import CurvatureModel

_MIN_LABEL_SHARE = 1e-6
"""Of an indicator's weight: less is the rounding error of its moments."""
_MAX_NULL_EIGENVALUE = 4e-6
"""Of a correlation matrix: the rounding error of a float32 Hessian."""


def compute_standard_errors(model: CurvatureModel, moments: ColumnMoments, weight_sum: float) -> np.ndarray:
    """Return those of the coefficients, then that of the intercept.

    It is infinite for a constant column, and for an indicator whose rows all have one label.
    """
    has_two_values = np.isclose(moments.variances, moments.means * (1 - moments.means), rtol=1e-4, atol=0)
    is_indicator = (moments.minima == 0) & (moments.maxima == 1) & has_two_values
    click_weights = moments.click_means * moments.click_weight_sum
    minority_weights = np.minimum(click_weights, moments.means * moments.weight_sum - click_weights)
    has_one_label = np.append(
        is_indicator & (minority_weights < _MIN_LABEL_SHARE * moments.means * moments.weight_sum), False
    )
    is_constant = np.append(moments.minima == moments.maxima, False)
    # The covariance of a step is `factor.T @ factor / weight_sum`.
    factor = model.compute_whitening() * ~is_constant
    directions = _find_null_directions(model, np.flatnonzero(is_indicator))
    penalties = model.frame.penalty.l2
    if not penalties[~is_constant].any():
        penalties = np.append(np.ones(len(moments.means)), 0.0)
    # A category without clicks has an unbounded error, so the others are not measured against it.
    constraints = np.where(has_one_label, 1e-9 * penalties, penalties)[:, None] * directions
    factor -= (factor @ constraints) @ np.linalg.solve(directions.T @ constraints, directions.T)
    factor[:, -1] -= factor[:, :-1] @ model.frame.basis.origins
    return np.where(is_constant | has_one_label, np.inf, np.sqrt(np.square(factor).sum(axis=0) / weight_sum))


def _find_null_directions(model: CurvatureModel, indicators: np.ndarray) -> np.ndarray:
    """Return, as columns, a basis of the steps of the indicator features and the intercept that change no margin."""
    hessian = model.restore_gradient(model.restore_gradient(model.loss_hessian).T)
    means = hessian[-1, indicators] / hessian[-1, -1]
    covariance = hessian[np.ix_(indicators, indicators)] - hessian[-1, -1] * np.outer(means, means)
    scales = np.sqrt(np.maximum(np.diag(covariance), np.finfo(float).eps * hessian[-1, -1]))
    correlation = covariance / np.outer(scales, scales)
    np.fill_diagonal(correlation, 1.0)
    eigenvalues, eigenvectors = np.linalg.eigh(correlation)
    steps = eigenvectors[:, eigenvalues < _MAX_NULL_EIGENVALUE] / scales[:, None]
    directions = np.zeros((model.dimension, steps.shape[1]))
    directions[indicators], directions[-1] = steps, -means @ steps
    return directions
