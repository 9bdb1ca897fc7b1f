"""Evidence that the workers' own Hessians cannot support a step."""

import numpy as np

from detnewton.numerics.moments import ColumnMoments, combine_moments

_MAX_DISPARITY = 2.0
"""Limit on a column's variance times the workers' mean of its inverse: its inversion bias, 1 for like samples."""


def find_disparity(parts: list[ColumnMoments], penalty_variances: np.ndarray, feature_names: list[str]) -> str:
    """Return why `parts` are not like samples of one population, or "" if they appear to be."""
    total = combine_moments(parts, len(feature_names))
    shares = np.array([part.weight_sum for part in parts]) / total.weight_sum
    variances = _list_variances(total) + np.append(penalty_variances, 0.0)
    part_variances = np.array([_list_variances(part) for part in parts]) + np.append(penalty_variances, 0.0)
    disparities = variances * (shares @ (1 / (part_variances + 1e-6 * variances + 1e-300)))
    if disparities.max() <= _MAX_DISPARITY:
        return ""
    subject = [*(f"column {name!r}" for name in feature_names), "the label"][disparities.argmax()]
    return f"the variance of {subject} differs between workers (disparity {disparities.max():.3g})"


def _list_variances(moments: ColumnMoments) -> np.ndarray:
    """Return the variance of each column, then that of the label."""
    click_rate = moments.click_weight_sum / moments.weight_sum
    return np.append(moments.variances, click_rate * (1 - click_rate))
