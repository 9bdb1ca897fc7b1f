"""What one snapshot's own rows show about each column, without any model."""

from typing import NamedTuple

import numpy as np

from detnewton.numerics.metrics import compute_entropy
from detnewton.numerics.moments import ColumnMoments

_NOISE_SCORE = 3.0


class ColumnStatistics(NamedTuple):
    moments: ColumnMoments
    click_rate: float
    covariances: np.ndarray
    """With the label."""
    z_scores: np.ndarray
    """Of `covariances`."""
    gains: np.ndarray
    """The share of the log-loss that the column alone removes, beyond sampling noise."""


@np.errstate(all="ignore")
def measure_columns(moments: ColumnMoments, effective_size: float) -> ColumnStatistics:
    click_rate = moments.click_weight_sum / moments.weight_sum
    if not 0 < click_rate < 1:
        return ColumnStatistics(moments, click_rate, *np.zeros((3, len(moments.means))))
    covariances = click_rate * (moments.click_means - moments.means)
    correlations = covariances / np.sqrt(moments.variances * click_rate * (1 - click_rate))
    z_scores = np.where(np.isfinite(correlations), correlations, 0.0) * np.sqrt(effective_size)
    gains = np.maximum(z_scores**2 - _NOISE_SCORE**2, 0.0) / (2 * effective_size * compute_entropy(click_rate))
    return ColumnStatistics(moments, click_rate, covariances, z_scores, gains)


def compute_margin_cost(click_rate: float) -> float:
    """Return the relative increase of the log-loss for an error of variance 1 in the margins."""
    return click_rate * (1 - click_rate) / 2 / compute_entropy(click_rate) if 0 < click_rate < 1 else 0.0
