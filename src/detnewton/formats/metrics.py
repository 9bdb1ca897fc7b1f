"""The reported metrics of additive statistics."""

import numpy as np

from detnewton.formats.reports import CalibrationBin, Metrics
from detnewton.numerics.metrics import compute_auc, compute_class_weights, compute_entropy

CALIBRATION_BIN_COUNT = 10


def compute_metrics(statistics: np.ndarray) -> Metrics:
    """`statistics` has the layout of `compute_statistics`, with any number of bins."""
    non_click_weight, click_weight = compute_class_weights(statistics)
    weight_sum = non_click_weight + click_weight
    log_loss, has_both_classes = float(statistics[1]) / weight_sum, 0 < click_weight / weight_sum < 1
    return Metrics(
        log_loss=log_loss,
        normalized_entropy=log_loss / compute_entropy(click_weight / weight_sum) if has_both_classes else None,
        calibration=float(statistics[2]) / click_weight if click_weight > 0 else None,
        auc=compute_auc(statistics) if has_both_classes else None,
    )


def build_calibration_bins(weights: np.ndarray, predicted: np.ndarray, actual: np.ndarray) -> list[CalibrationBin]:
    """Merge finer bins, given as their weights and click sums by ascending prediction, to about equal weights."""
    quantiles = CALIBRATION_BIN_COUNT * (np.cumsum(weights) - weights / 2) / weights.sum()
    indices = np.minimum(quantiles, CALIBRATION_BIN_COUNT - 1).astype(np.intp)
    totals = np.transpose([np.bincount(indices, values) for values in (weights, predicted, actual)])
    return [
        CalibrationBin(weight_sum=weight, predicted_rate=predicted_clicks / weight, click_rate=clicks / weight)
        for weight, predicted_clicks, clicks in totals.tolist()
        if weight > 0
    ]
