"""Detects a change of the offset's units between snapshots.

An offset may move freely, as a correction for a varying sampling rate does, if the labels follow it. It has other
units only if it has left its accepted range, and a model's predictions have thereby become wrong.
"""

import math
from collections.abc import Sequence
from statistics import median
from typing import NamedTuple

import msgspec
import numpy as np

from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.optimizer.loss_sums import SNAPSHOT_BINS
from detnewton.optimizer.snapshot_sums import ScoreSums
from detnewton.verdicts.information import compute_isotonic_loss

_MAX_MEAN_RISE, _MAX_MEAN_FALL = math.log(3.0), math.log(4.0)
"""A sampling rate that follows the click rate turns a change of that rate into a shift of the offset."""
_MAX_RESCALED_MEAN_RISE = math.log(2.0)
"""Applies if the deviation has changed too, as both do when logits are multiplied by a factor."""
_MAX_DEVIATION_RATIO = 1.5
_MAX_DEVIATION_FALL = 5.0
"""Beyond this ratio the offset is nearly constant, so even a candidate that lacks its signal is calibrated."""
_MIN_DEVIATION = 0.05
"""Below it an offset counts as constant, and a ratio of deviations shows no factor on the mean."""
_MAX_EXCESS_LOSS = 0.03
_OPTIMISM_FACTOR = 2.0
"""The estimated optimism is too low for sparse and heavy-tailed columns."""
_ISOTONIC_PARAMETER_COUNT = 30
"""A bound on the gain of an isotonic recalibration from noise, in units of one parameter's optimism."""
_MIN_ACCEPTED_SNAPSHOT_COUNT = 2
"""The first level is unchecked. As the whole range, a wrong one would get every healthy snapshot rejected."""
_MIN_PEER_COUNT = 3
_MAX_INTERCEPT_ERROR = 40.0
_BISECTION_COUNT = 20


class OffsetLevel(msgspec.Struct, frozen=True, array_like=True):
    """Of one snapshot's offset column, without the correction for `negative_sampling_rate`."""

    column: str
    mean: float
    deviation: float
    excess_loss: float
    """The share of the log-loss that a model loses by more than its intercept, beyond sampling noise."""
    snapshot_count: int = 1
    """Above 1 for the median of a first window."""


class OffsetFit(NamedTuple):
    """How well a model predicts one snapshot with that snapshot's offsets."""

    level: OffsetLevel
    intercept_error: float
    """By how much the model's margins are too high, beyond sampling noise."""
    curvature: float
    """The relative increase of the log-loss from errors of variance 1 in the margins."""
    calibration_loss: float
    """The share of the log-loss that the candidate loses to its own isotonic recalibration, beyond sampling noise.

    The candidate follows any drift of the features, but cannot fit the offset's coefficient.
    """

    def find_change(self, accepted: Sequence[OffsetLevel | None]) -> FailedCheck | None:
        level = self.level
        levels = [item for item in accepted if item and item.column == level.column]
        if sum(item.snapshot_count for item in levels) < _MIN_ACCEPTED_SNAPSHOT_COUNT:
            return None
        usual = _clip_to_range(level.deviation, [item.deviation for item in levels])
        smaller, larger = sorted([usual, level.deviation])
        excess_loss = level.excess_loss - median(item.excess_loss for item in levels)
        explained_loss = min(excess_loss, self.curvature * (larger - smaller) ** 2)
        if usual <= _MAX_DEVIATION_FALL * level.deviation:
            explained_loss = min(explained_loss, self.calibration_loss)
        is_rescaled = larger > _MAX_DEVIATION_RATIO * smaller
        if is_rescaled and explained_loss > _MAX_EXCESS_LOSS:
            return self._build_check("standard deviation", level.deviation, usual)
        max_rise = _MAX_RESCALED_MEAN_RISE if is_rescaled and smaller > _MIN_DEVIATION else _MAX_MEAN_RISE
        usual = _clip_to_range(level.mean, [item.mean for item in levels])
        smaller, larger = sorted([level.mean - usual, self.intercept_error])
        if smaller > max_rise or larger < -_MAX_MEAN_FALL:
            return self._build_check("mean", level.mean, usual)
        return None

    def _build_check(self, statistic: str, value: float, baseline: float) -> FailedCheck:
        message = (
            f"offset column {self.level.column!r} has other units: its {statistic} is {value:.3g}, against "
            f"{baseline:.3g} in the other snapshots, and the clicks do not follow it"
        )
        return FailedCheck(measure=GateMeasure.COLUMN_SCALE, value=value, baseline=baseline, message=message)


def measure_offset(
    column: str,
    scores: ScoreSums,
    score_center: float,
    sampling_rate: float,
    optimism: float,
    uses_served_model: bool,
) -> OffsetFit | None:
    """Score the model in service if `uses_served_model`, or else the candidate. Return None for rows of one class.

    `optimism` is the part of the difference between the two models' log-losses that overfitting explains.
    """
    histograms = scores.get_statistics()[:, 3:].reshape(-1, 2, SNAPSHOT_BINS.count)
    scored = histograms[-1 if uses_served_model else 0]
    shares, squared_shares = scored.sum(axis=1), np.divide(scores.squared_weight_sums, scores.weight_sum**2)
    if scores.offset_moments is None or not shares.all():
        return None
    margins = score_center + SNAPSHOT_BINS.compute_midpoints()
    (error, loss), (_, candidate_loss) = (_refit_intercept(item, margins) for item in (scored, histograms[0]))
    label_variance, intercept_variance = float(shares.prod()), float(np.sum(squared_shares / shares**2))
    isotonic_noise = _ISOTONIC_PARAMETER_COUNT * label_variance * intercept_variance
    calibrated_loss = compute_isotonic_loss(histograms[0].T) + isotonic_noise
    best_loss = min(compute_isotonic_loss(scored.T) + isotonic_noise, calibrated_loss + _OPTIMISM_FACTOR * optimism)
    calibration_loss = max(0.0, candidate_loss / calibrated_loss - 1)
    error = math.copysign(max(0.0, abs(error) - 3 * math.sqrt(intercept_variance)), error)
    mean, mean_square = scores.offset_moments
    deviation = math.sqrt(max(0.0, mean_square - mean**2))
    return OffsetFit(
        OffsetLevel(column, mean + math.log(sampling_rate), deviation, max(0.0, loss / best_loss - 1)),
        error,
        label_variance / 2 / best_loss,
        calibration_loss,
    )


def build_median_level(levels: Sequence[OffsetLevel]) -> OffsetLevel | None:
    """Return None if `levels` are too few for a majority."""
    if len(levels) < _MIN_PEER_COUNT:
        return None
    mean, deviation, loss = np.median([(item.mean, item.deviation, item.excess_loss) for item in levels], 0).tolist()
    return OffsetLevel(levels[0].column, mean, deviation, loss, snapshot_count=len(levels))


def _refit_intercept(histograms: np.ndarray, margins: np.ndarray) -> tuple[float, float]:
    """Return the amount whose subtraction from `margins` minimizes the log-loss, and that loss."""
    low, high = -_MAX_INTERCEPT_ERROR, _MAX_INTERCEPT_ERROR
    for _ in range(_BISECTION_COUNT):
        middle = (low + high) / 2
        predicted_rate = histograms.sum(axis=0) @ (1 / (1 + np.exp(middle - margins)))
        low, high = (middle, high) if predicted_rate > histograms[1].sum() else (low, middle)
    error = (low + high) / 2
    return error, float(np.sum(histograms * np.logaddexp(0, np.outer([1, -1], margins - error))))


def _clip_to_range(value: float, accepted: list[float]) -> float:
    return min(max(value, min(accepted)), max(accepted))
