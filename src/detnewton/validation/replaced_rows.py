"""Decides whether the replaced files of a snapshot still hold its rows.

The means of independent rows differ by their standard errors. Those of mostly the same rows differ by far less.
"""

import math

import numpy as np

from detnewton.numerics.moments import ColumnMoments, find_two_valued_columns
from detnewton.validation.baseline import TrainedSnapshot
from detnewton.validation.named_table import NamedTable, build_named_table, select_fields
from detnewton.validation.totals import Totals

_MAX_COLUMN_COUNT = 32
_MAX_ROUNDING_SHARE = 0.01
"""Of a mean's standard error. A column whose float32 mean is less precise shows nothing."""
_MEAN_SQUARE_QUANTILES = (1.6e-6, 10.8), (0.001, 6.9), (0.0081, 5.4), (0.023, 4.6), (0.042, 4.1)
"""At 0.1% and 99.9%, of the mean square of 1 to 5 standard normal values. Further columns may be correlated."""


def summarize_means(moments: ColumnMoments, feature_names: list[str], effective_size: float) -> NamedTable:
    """Return `TrainedSnapshot.means`: the means of some features, and their standard errors.

    Two-valued features come last, because a stratified sample fixes their means, and one column can have many.
    """
    errors = np.sqrt(moments.variances / effective_size)
    is_precise = _bound_rounding(moments.means) < _MAX_ROUNDING_SHARE * errors
    order = np.argsort(find_two_valued_columns(moments), kind="stable")
    return build_named_table(feature_names, [moments.means, errors], order[is_precise[order]][:_MAX_COLUMN_COUNT])


def has_trained_rows(
    trained: TrainedSnapshot, means: NamedTable | None, totals: Totals, redrawn_fraction: float
) -> bool:
    """Compare the features' means, which late labels do not change, or without any the click rates.

    `redrawn_fraction` is the holdout's fraction if other rows may be held out now, and otherwise 0.
    """
    if trained.class_weights is None or not trained.class_weights[0]:
        return False
    weight_sum, click_weight_sum = trained.class_weights
    if not len(scores := _compute_scores(trained.means, means)):
        variance = 2 * totals.click_rate * (1 - totals.click_rate) / totals.effective_size
        scores = np.array([(totals.click_rate - click_weight_sum / weight_sum) / (math.sqrt(variance) or 1.0)])
    limit, upper_quantile = _MEAN_SQUARE_QUANTILES[min(len(scores), len(_MEAN_SQUARE_QUANTILES)) - 1]
    return bool(np.square(scores).mean() < limit + redrawn_fraction * upper_quantile)


def _compute_scores(first: NamedTable | None, second: NamedTable | None) -> np.ndarray:
    """Return the standardized differences of the means that both tables have."""
    names = first.names if first else []
    (means, errors), (other_means, other_errors) = (select_fields(table, names, 2) for table in (first, second))
    with np.errstate(all="ignore"):
        scores = np.maximum(np.abs(means - other_means) - _bound_rounding(means), 0.0) / np.hypot(errors, other_errors)
    return np.asarray(scores[np.isfinite(scores)])


def _bound_rounding(means: np.ndarray) -> np.ndarray:
    return np.asarray(4 * np.finfo(np.float32).eps * np.abs(means))
