"""The metrics of many groups of rows at once, and confidence intervals for their difference between two models.

A metric's variance is the sum of the rows' squared influences, which for the AUC is DeLong's estimate. Arrays of
metrics have the log-loss, the normalized entropy, the calibration and the AUC. See
journal/decisions/segment-evaluation.md.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from detnewton.numerics.margin_histogram import MAX_BIN_COUNT, MarginHistogram
from detnewton.numerics.metrics import compute_row_scores, split_by_class, sum_by_class

CONFIDENCE_LEVEL = 0.95
MIN_CLASS_ROW_COUNT = 10
"""An interval needs this effective number of rows with clicks, and of rows with non-clicks."""
MAX_GROUPED_BIN_COUNT = 4 * MAX_BIN_COUNT
"""The limit on the distinct pairs of a group and a bin."""


class GroupedRows(NamedTuple):
    groups: np.ndarray
    labels: np.ndarray
    weights: np.ndarray
    margins: np.ndarray
    bins: np.ndarray
    """Below `MAX_BIN_COUNT`, and ordered as `margins`. Both have the shape (model_count, row_count)."""

    def compute_ranks(self, model_index: int) -> np.ndarray:
        """Return numbers that order the rows by group, and then by margin."""
        ranks: np.ndarray = self.groups * float(MAX_BIN_COUNT) + self.bins[model_index]
        return ranks


class GroupedMetrics:
    """`values` has the shape (model_count, 4, group_count), with NaN for an undefined metric."""

    @np.errstate(divide="ignore", invalid="ignore")
    def __init__(self, read_blocks: Callable[[], Iterable[GroupedRows]], group_count: int, model_count: int) -> None:
        self._read_blocks, self._group_count = read_blocks, group_count
        self._histograms = [MarginHistogram(MAX_GROUPED_BIN_COUNT) for _ in range(model_count)]
        self._class_weights, sums = np.zeros((2, group_count)), np.zeros((model_count, 2, group_count))
        for rows in read_blocks():
            self._class_weights += sum_by_class(rows.groups, rows.labels, rows.weights, group_count).reshape(2, -1)
            for index, histogram in enumerate(self._histograms):
                scores = compute_row_scores(rows.margins[index], rows.labels)
                sums[index] += self._sum_groups(rows.groups, (rows.weights * item for item in scores))
                histogram.add_rows(rows.compute_ranks(index), rows.labels, rows.weights)
        self._weight_sums = self._class_weights.sum(axis=0)
        shares = self._class_weights / self._weight_sums
        self.click_rates, self._entropies = shares[1], -(shares * np.log(shares)).sum(axis=0)
        self._placements, aucs = zip(*map(self._compute_placements, self._histograms), strict=True)
        losses = sums[:, 0] / self._weight_sums
        values = np.stack([losses, losses / self._entropies, sums[:, 1] / self._class_weights[1], aucs], axis=1)
        self.values = np.where(np.isfinite(values), values, np.nan)

    def _sum_groups(self, groups: np.ndarray, arrays: Iterable[np.ndarray]) -> np.ndarray:
        return np.array([np.bincount(groups, values, self._group_count) for values in arrays])

    def _compute_placements(self, histogram: MarginHistogram) -> tuple[np.ndarray, np.ndarray]:
        """Return the placements (2, bin_count) of a non-click and of a click in each bin, and each group's AUC.

        A placement is the share of the group's other class against which a row is ranked correctly.
        """
        weights = histogram.compute_weights()
        starts = histogram.find_bins(np.arange(self._group_count + 1) * float(MAX_BIN_COUNT))
        groups = np.arange(self._group_count).repeat(np.diff(starts))
        shares = np.nan_to_num(weights / self._class_weights[:, groups], copy=False)
        placements = shares.cumsum(axis=1) - shares
        placements += shares / 2 - placements[:, starts[groups]]
        (aucs,) = self._sum_groups(groups, [shares[1] * placements[0]])
        placements[1] = 1 - placements[1]
        return placements[::-1], np.where(self._class_weights.all(axis=0), aucs.clip(0, 1), np.nan)

    @np.errstate(divide="ignore", invalid="ignore")
    def compute_half_widths(self) -> np.ndarray:
        """Return those (4, group_count) of the intervals around `values[0] - values[1]`, or NaN for too few rows."""
        from scipy.special import ndtri, stdtrit

        sums, expected_squares = np.zeros((13, self._group_count)), np.zeros((2, 4, self._group_count))
        for rows in self._read_blocks():
            class_shares = split_by_class(rows.labels, rows.weights) / self._class_weights.take(rows.groups, axis=1)
            squares = self._compute_influences(rows, class_shares) ** 2
            sums += self._sum_groups(
                rows.groups, [*squares, *squares**2, *class_shares**2, *(class_shares > 0), rows.labels % 1]
            )
            expected_squares += [self._sum_expected_squares(rows, label) for label in (0, 1)]
        variances, fourth_moments, class_row_counts = sums[:4], sums[4:8], 1 / sums[8:10].max(axis=0)
        # Satterthwaite's degrees of freedom, which are few if few rows dominate the variance.
        degrees = np.where(fourth_moments > 0, 2 * variances**2 / fourth_moments, 1)
        half_widths = stdtrit(degrees, (1 + CONFIDENCE_LEVEL) / 2) * np.sqrt(variances)
        # If the models differ in few rows, the labels that dominate the variance may be absent from those rows.
        mean_weights, has_rates = self._class_weights / sums[10:12], sums[12] > 0
        expected_variances = np.where(has_rates, 0, (expected_squares * mean_weights[:, None]).sum(axis=0))
        half_widths = np.maximum(half_widths, ndtri((1 + CONFIDENCE_LEVEL) / 2) * np.sqrt(expected_variances))
        return np.where(class_row_counts.round(6) >= MIN_CLASS_ROW_COUNT, half_widths, np.nan)

    def _sum_expected_squares(self, rows: GroupedRows, label: int) -> np.ndarray:
        """Return (4, group_count): what rows with `label` are expected to add to the variance, per unit of weight.

        The click probability is the mean of both models', scaled to the group's click rate.
        """
        labels, weights = np.full(len(rows.labels), float(label)), np.ones(len(rows.labels))
        class_shares = split_by_class(labels, weights) / self._class_weights.take(rows.groups, axis=1)
        squares = self._compute_influences(rows._replace(labels=labels, weights=weights), class_shares) ** 2
        predicted = compute_row_scores(rows.margins, labels)[1].sum(axis=0)
        probabilities = np.nan_to_num(predicted / self.values[:, 2].sum(axis=0)[rows.groups]).clip(0, 1)
        return self._sum_groups(rows.groups, squares * rows.weights * (probabilities if label else 1 - probabilities))

    def _compute_influences(self, rows: GroupedRows, class_shares: np.ndarray) -> np.ndarray:
        """Return the derivatives (4, row_count) of the differences by the logarithm of each row's weight."""
        groups, labels = rows.groups, rows.labels
        loss, entropy_ratio, calibration, auc = (self.values[0] - self.values[1]).take(groups, axis=1)
        losses, probabilities = (first - second for first, second in compute_row_scores(rows.margins, labels))
        first, second = (
            self._placements[index].take(histogram.find_bins(rows.compute_ranks(index)), axis=1)
            for index, histogram in enumerate(self._histograms)
        )
        shares = rows.weights / self._weight_sums[groups]
        entropy_slopes = np.log(self._class_weights[0] / self._class_weights[1])[groups]
        entropy_influences = shares * entropy_slopes * (labels - self.click_rates[groups])
        return np.array(
            [
                loss_influences := shares * (losses - loss),
                (loss_influences - entropy_ratio * entropy_influences) / self._entropies[groups],
                rows.weights * (probabilities - calibration * labels) / self._class_weights[1][groups],
                (class_shares * (first - second - auc)).sum(axis=0),
            ]
        )
