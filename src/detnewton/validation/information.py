"""How well a snapshot's features predict its clicks. Information is 1 - normalized entropy, before sampling.

It is measured after an isotonic recalibration, so it depends only on how a model ranks the rows. Unfit snapshots in
the same window shrink the model's coefficients and move its intercept, but hardly change that ranking.
"""

import math
from typing import NamedTuple

import numpy as np

from detnewton.formats.gate_baseline import remove_sampling
from detnewton.numerics.metrics import compute_class_weights, compute_entropy
from detnewton.optimizer.statistics.loss_sums import SNAPSHOT_BINS
from detnewton.optimizer.statistics.snapshot_sums import ScoreSums

_DEVIATION_COUNT = 3.0


class Information(NamedTuple):
    bounds: tuple[float, float]
    """A confidence interval on new rows, for the better of the candidate and the model in service."""
    expected: float | None
    """What the model in service would reach on these rows if its predictions were right."""
    is_inverted: bool = False
    """Beyond sampling noise, the model in service ranks the clicks below the non-clicks."""
    drift: float = 0.0
    """What the model in service reaches less `expected`. It is positive if the clicks have become more predictable."""


def estimate_information(
    scores: ScoreSums, score_center: float, parameter_count: float, window_click_count: float, sampling_rate: float
) -> Information | None:
    """Return None for rows of one class. The candidate's parameters were fitted to `window_click_count` clicks."""
    candidate, *current = scores.get_statistics()
    class_shares = compute_class_weights(candidate)
    click_rate = remove_sampling(class_shares[1] / sum(class_shares), sampling_rate)
    if not (0 < click_rate < 1 and window_click_count > 0):
        return None
    inverse_count = sum(
        squared_sum / (share * scores.weight_sum) / (share * scores.weight_sum)
        for share, squared_sum in zip(class_shares, scores.squared_weight_sums, strict=True)
    )
    # Information times the click count, in this unit, is a likelihood ratio statistic, whose root has deviation 1.
    unit = click_rate * (1 - click_rate) / (2 * compute_entropy(click_rate))
    margin = _DEVIATION_COUNT * math.sqrt(unit * (inverse_count or 1.0))
    optimism = unit * parameter_count / window_click_count
    optimism_margin = optimism / 2 + _DEVIATION_COUNT * unit * math.sqrt(2 * parameter_count) / window_click_count
    fitted = _compute_information(candidate[3:].reshape(2, -1), sampling_rate)
    served, inverted, expected = 0.0, 0.0, None
    if current:
        histograms = current[0][3:].reshape(2, -1)
        probabilities = 1 / (1 + np.exp(-score_center - SNAPSHOT_BINS.compute_midpoints()))
        served = _compute_information(histograms, sampling_rate)
        inverted = _compute_information(histograms[:, ::-1], sampling_rate)
        expected = _compute_information(histograms.sum(axis=0) * [1 - probabilities, probabilities], sampling_rate)
    low = math.sqrt(max(served, fitted - optimism - optimism_margin))
    high = math.sqrt(max(served, fitted - max(0.0, optimism - optimism_margin)))
    is_inverted = math.sqrt(inverted) > math.sqrt(served) + margin
    bounds = max(0.0, low - margin) ** 2, min(1.0, high + margin) ** 2
    return Information(bounds, expected, is_inverted, served - (expected or 0.0))


def _compute_information(histograms: np.ndarray, sampling_rate: float) -> float:
    """`histograms` are those of the non-clicks and the clicks, by ascending margin."""
    weights = histograms.T / [sampling_rate, 1.0]
    total_loss = _compute_loss(*weights.sum(axis=0).tolist())
    return max(0.0, 1 - compute_isotonic_loss(weights) / total_loss) if total_loss else 0.0


def compute_isotonic_loss(weights: np.ndarray) -> float:
    """Return the least summed log-loss of ascending click rates. Each row has a bin's non-click and click weight."""
    pools: list[tuple[float, float]] = []
    for non_clicks, clicks in weights[weights.any(axis=1)].tolist():
        while pools and pools[-1][1] * non_clicks >= clicks * pools[-1][0]:
            pooled_non_clicks, pooled_clicks = pools.pop()
            non_clicks, clicks = non_clicks + pooled_non_clicks, clicks + pooled_clicks
        pools.append((non_clicks, clicks))
    return sum(_compute_loss(*pool) for pool in pools)


def _compute_loss(non_click_weight: float, click_weight: float) -> float:
    rate = click_weight / (non_click_weight + click_weight)
    return (non_click_weight + click_weight) * compute_entropy(rate) if 0 < rate < 1 else 0.0
