"""Additive validation statistics, from which log-loss, calibration and AUC follow after summing over shards."""

import math
from dataclasses import dataclass

import numpy as np


@dataclass(frozen=True)
class MarginBins:
    """Bins that are symmetric about a center: uniform within `scale` of it, and widening in proportion beyond."""

    count: int
    scale: float
    half_range: float

    @property
    def statistic_count(self) -> int:
        """Per model: row count, loss sum, predicted click sum, then margin histograms of non-clicks and of clicks."""
        return 3 + 2 * self.count

    def find_indices(self, distances: np.ndarray) -> np.ndarray:
        positions = np.arcsinh(distances / self.scale) / self._compute_step() + self.count / 2
        return np.asarray(np.clip(positions, 0, self.count - 1), np.intp)

    def compute_midpoints(self) -> np.ndarray:
        return self.scale * np.sinh(self._compute_step() * (np.arange(self.count) - (self.count - 1) / 2))

    def _compute_step(self) -> float:
        return 2 * math.asinh(self.half_range / self.scale) / self.count


def get_bins(is_held_out: bool) -> MarginBins:
    """Held-out rows compare penalties, and a strong one leaves all margins close to the center."""
    return MarginBins(512, 1e-3, 16.0) if is_held_out else MarginBins(64, 1e3, 4.8)


def compute_statistics(
    margins: np.ndarray, labels: np.ndarray, weights: np.ndarray, bins: MarginBins, bin_center: float
) -> np.ndarray:
    """Return one model's statistics."""
    histograms = sum_by_class(bins.find_indices(margins - bin_center), labels, weights, bins.count)
    return np.concatenate([compute_sums(margins, labels, weights), histograms])


def split_by_class(labels: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """Return each row's weight as a non-click and as a click, (2, row_count). A label may be a click rate."""
    click_weights = weights * labels
    return np.array([weights - click_weights, click_weights])


def sum_by_class(indices: np.ndarray, labels: np.ndarray, weights: np.ndarray, bin_count: int) -> np.ndarray:
    """Return the weight of the non-clicks in each bin, followed by that of the clicks."""
    return np.concatenate([np.bincount(indices, row, bin_count) for row in split_by_class(labels, weights)])


def compute_sums(margins: np.ndarray, labels: np.ndarray, weights: np.ndarray) -> list[float]:
    """Return the statistics that precede the histograms."""
    return [len(labels), *(weights @ scores for scores in compute_row_scores(margins, labels))]


def compute_row_scores(margins: np.ndarray, labels: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each row's log-loss and click probability."""
    softplus = np.maximum(margins, 0) + np.log1p(np.exp(-np.abs(margins)))
    return softplus - labels * margins, np.exp(margins - softplus)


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


def compute_logit(rate: float) -> float:
    return math.log(rate) - math.log1p(-rate)
