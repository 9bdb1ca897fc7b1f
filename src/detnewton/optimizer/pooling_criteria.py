"""Evidence that the workers' own Hessians cannot support a step."""

from typing import NamedTuple

import numpy as np

from detnewton.numerics.moments import ColumnMoments, combine_moments, combine_stacked_moments

_MAX_DISPARITY = 2.0
"""Limit on a column's variance times the workers' mean of its inverse: its inversion bias, 1 for like samples."""


class SiteSamples(NamedTuple):
    moments: ColumnMoments
    weights: np.ndarray
    variances: np.ndarray
    """For each worker: of each column, then of the label."""


def summarize_site(scalars: np.ndarray, vectors: np.ndarray, first_indices: np.ndarray) -> SiteSamples:
    """Combine the stacked moments of a site's parts. Each worker's parts start at its entry of `first_indices`."""
    total, weights, click_rates = (
        combine_stacked_moments(scalars, vectors),
        scalars[:, 0],
        scalars[:, 1] / scalars[:, 0],
    )
    variances = np.column_stack([vectors[:, 1], click_rates * (1 - click_rates)])
    for start, stop in zip(first_indices.tolist(), [*first_indices[1:].tolist(), len(weights)], strict=True):
        if stop > start + 1:
            shares = weights[start:stop] / weights[start:stop].sum()
            means = np.concatenate([vectors[start:stop, 0], click_rates[start:stop, None]], axis=1)
            variances[start] = shares @ (variances[start:stop] + np.square(means - shares @ means))
    return SiteSamples(total, np.add.reduceat(weights, first_indices), variances[first_indices])


def find_disparity(sites: list[SiteSamples], penalty_variances: np.ndarray, feature_names: list[str]) -> str:
    """Return why the workers of `sites` do not hold like samples of one population, or "" if they appear to."""
    total, penalties = combine_moments([s.moments for s in sites], len(feature_names)), np.append(penalty_variances, 0)
    click_rate = total.click_weight_sum / total.weight_sum
    variances = np.append(total.variances, click_rate * (1 - click_rate)) + penalties
    floors = penalties + 1e-6 * variances + 1e-300
    disparities = variances * sum(s.weights / total.weight_sum @ (1 / (s.variances + floors)) for s in sites)
    if disparities.max() <= _MAX_DISPARITY:
        return ""
    subject = [*(f"column {name!r}" for name in feature_names), "the label"][disparities.argmax()]
    return f"the variance of {subject} differs between workers (disparity {disparities.max():.3g})"
