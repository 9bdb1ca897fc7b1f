"""Additive validation statistics, from which log-loss, calibration and AUC follow after summing over shards."""

import math

import numpy as np

_BIN_COUNT = 64
_BIN_WIDTH = 0.15
STATISTIC_COUNT = 3 + 2 * _BIN_COUNT
"""Per model: row count, loss sum, predicted click sum, then margin histograms of non-clicks and of clicks."""


def compute_statistics(margins: np.ndarray, labels: np.ndarray, weights: np.ndarray, bin_center: float) -> np.ndarray:
    """Return one model's statistics. Histogram bins are symmetric about the margin `bin_center`."""
    bins = np.clip((margins - bin_center) / _BIN_WIDTH + _BIN_COUNT / 2, 0, _BIN_COUNT - 1).astype(np.intp)
    histograms = np.bincount(bins + _BIN_COUNT * (labels > 0), weights, 2 * _BIN_COUNT)
    return np.concatenate([compute_sums(margins, labels, weights), histograms])


def compute_sums(margins: np.ndarray, labels: np.ndarray, weights: np.ndarray) -> list[float]:
    """Return the statistics that precede the histograms."""
    softplus = np.maximum(margins, 0) + np.log1p(np.exp(-np.abs(margins)))
    return [len(labels), weights @ (softplus - labels * margins), weights @ np.exp(margins - softplus)]


def compute_entropy(rate: float) -> float:
    """Return the log-loss of predicting `rate` for every row."""
    return -rate * math.log(rate) - (1 - rate) * math.log1p(-rate)


def compute_class_weights(statistics: np.ndarray) -> tuple[float, float]:
    """Return the sample weight sums of non-clicks and of clicks."""
    non_click_weight, click_weight = statistics[3:].reshape(2, -1).sum(axis=1).tolist()
    return non_click_weight, click_weight


def compute_auc(statistics: np.ndarray) -> float:
    """Return the area under the ROC curve; rows in one bin count as ties."""
    non_clicks, clicks = statistics[3:].reshape(2, -1)
    return float(clicks @ (np.cumsum(non_clicks) - non_clicks / 2) / (clicks.sum() * non_clicks.sum()))


def compute_unsampled_loss(statistics: np.ndarray, bin_center: float, negative_sampling_rate: float) -> float:
    """Return the mean log-loss on the rows before their non-clicks were sampled, from the margin histograms."""
    non_clicks, clicks = statistics[3:].reshape(2, _BIN_COUNT) / [[negative_sampling_rate], [1.0]]
    margins = (
        bin_center + math.log(negative_sampling_rate) + _BIN_WIDTH * (np.arange(_BIN_COUNT) - (_BIN_COUNT - 1) / 2)
    )
    loss = non_clicks @ np.logaddexp(0, margins) + clicks @ np.logaddexp(0, -margins)
    return float(loss / (non_clicks.sum() + clicks.sum()))
