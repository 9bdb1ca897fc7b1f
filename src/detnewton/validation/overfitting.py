"""How much a model's log-loss on new rows exceeds that on its training rows, which is called its optimism."""

from typing import NamedTuple

import numpy as np

from detnewton.optimizer.statistics.loss_sums import MAX_ROW_LOSS, SNAPSHOT_BINS, LossField

_BISECTION_COUNT = 50
_MAX_LOG_LEVERAGE = 60.0


class Losses(NamedTuple):
    """Weighted means over a set of rows."""

    click_rate: float
    effective_click_count: float
    """The number of unweighted rows of the rarer class that would determine the click rate as well."""
    row_weights: np.ndarray
    """The typical share of the weight of one non-click, and of one click."""
    candidate: float
    current: float | None

    @property
    def label_variance(self) -> float:
        return self.click_rate * (1 - self.click_rate)

    @property
    def effective_size(self) -> float:
        """Unlike Kish's, it is valid for weights that depend on the label."""
        return 1 / float(self.row_weights @ [self.click_rate, 1 - self.click_rate])


def compute_losses(fields: np.ndarray) -> Losses | None:
    """`fields` are the `LossField` values of one candidate. Return None for rows of one class."""
    weights, squares, losses = np.split(fields, [LossField.NON_CLICK_SQUARED_WEIGHT, LossField.LOSS])
    if not (squares.all() and 0 < (click_rate := float(weights[1] / weights.sum())) < 1):
        return None
    candidate, *current = (losses / weights.sum()).tolist()
    result = Losses(click_rate, 0.0, squares / weights / weights.sum(), candidate, current[0] if current else None)
    return result._replace(effective_click_count=result.effective_size * min(click_rate, 1 - click_rate))


def estimate_optimism(losses: Losses, histograms: np.ndarray, center: float, parameter_count: float) -> float:
    """Return the approximate leave-one-out log-loss less the training log-loss, and at least Akaike's estimate.

    Leaving out a row moves its margin toward the wrong label by its weight times its residual times its leverage. The
    rows are given one leverage: that for which their influences on their own margins add up to `parameter_count`.
    """
    shares, row_weights = histograms.reshape(2, -1) / histograms.sum(), losses.row_weights[:, None]
    wrong_margins = np.outer([1, -1], center + SNAPSHOT_BINS.compute_midpoints())
    residuals = 1 / (1 + np.exp(-wrong_margins))
    curvatures = residuals / (1 + np.exp(wrong_margins))
    low, high = -_MAX_LOG_LEVERAGE, _MAX_LOG_LEVERAGE
    for _ in range(_BISECTION_COUNT):
        leverage = np.exp(middle := (low + high) / 2)
        influence = np.sum(shares * curvatures * leverage / (1 + row_weights * curvatures * leverage))
        low, high = (middle, high) if influence < parameter_count else (low, middle)
    left_out, trained = (
        np.minimum(np.logaddexp(0, wrong_margins + shift), MAX_ROW_LOSS)
        for shift in (row_weights * residuals * leverage, 0.0)
    )
    return max(float(np.sum(shares * (left_out - trained))), parameter_count / losses.effective_size)
