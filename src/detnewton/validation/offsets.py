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
from detnewton.optimizer.statistics.loss_sums import SNAPSHOT_BINS
from detnewton.optimizer.statistics.snapshot_sums import ScoreSums
from detnewton.validation.information import compute_isotonic_loss

_MAX_MEAN_RISE, _MAX_MEAN_FALL = math.log(3.0), math.log(4.0)
"""A sampling rate that follows the click rate turns a change of that rate into a shift of the offset."""
_MAX_RESCALED_MEAN_RISE = math.log(2.0)
"""Applies if the deviation has changed too, as both do when logits are multiplied by a factor."""
_MAX_DEVIATION_RATIO = 1.5
_MAX_DEVIATION_FALL = 5.0
"""Beyond this ratio the offset is nearly constant, so the labels cannot show that it has lost its signal."""
_MAX_COEFFICIENT_FALL = 3.0
"""Beyond this ratio the labels contradict the offset, as they do one of other rows or with the wrong sign."""
_MIN_DEVIATION = 0.05
"""Below it an offset counts as constant, and a ratio of deviations shows no factor on the mean."""
_MAX_EXCESS_LOSS = 0.03
_OPTIMISM_FACTOR = 2.0
"""The estimated optimism is too low for sparse and heavy-tailed columns."""
_ISOTONIC_PARAMETER_COUNT = 30
"""A bound on the gain of an isotonic recalibration from noise, in units of one parameter's optimism."""
_MIN_ACCEPTED_SNAPSHOT_COUNT = 2
"""Labels cannot confirm the first mean. As the whole range, a wrong one would get every healthy snapshot rejected."""
_MIN_RESIDUAL_VARIANCE = 1e-9
"""Exceeds the rounding error of an offset that is constant, or that the features determine."""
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
    coefficient: float = 1.0
    """The offset's coefficient beside the features, if it were fitted: the value nearest to 1 that the labels allow.

    A factor on the offset divides it, whereas a drift of the features or a real change of the offset does not.
    """

    @property
    def is_scale_confirmed(self) -> bool:
        return self.deviation > _MIN_DEVIATION and self.coefficient == 1


class OffsetFit(NamedTuple):
    """How well a model predicts one snapshot with that snapshot's offsets."""

    level: OffsetLevel
    intercept_error: float
    """By how much the model's margins are too high, beyond sampling noise."""
    curvature: float
    """The relative increase of the log-loss from errors of variance 1 in the margins."""
    calibration_loss: float
    """The share of the log-loss that the candidate loses to its own isotonic recalibration, beyond sampling noise."""
    served_coefficient: float = 0.0
    """A lower bound on the offset's fitted coefficient beside the model in service alone, or 0 without that model.

    A factor on the offset makes it the reciprocal of that factor, however well the clicks have followed the offset.
    """

    def find_change(self, accepted: Sequence[OffsetLevel | None]) -> FailedCheck | None:
        level = self.level
        levels = [item for item in accepted if item and item.column == level.column]
        is_established = sum(item.snapshot_count for item in levels) >= _MIN_ACCEPTED_SNAPSHOT_COUNT
        if not (is_established or any(item.is_scale_confirmed for item in levels)):
            return None
        usual = _clip_to_range(level.deviation, [item.deviation for item in levels])
        smaller, larger = sorted([usual, level.deviation])
        usual_coefficient = _clip_to_range(level.coefficient, [1.0, *(item.coefficient for item in levels)])
        # The labels show the deviation that the offset should have. Is that nearer to the usual one than to its own?
        fitted_deviation = level.coefficient * level.deviation
        errors = [abs(fitted_deviation - usual_coefficient * deviation) for deviation in (usual, level.deviation)]
        is_widening_real = level.deviation > usual and self.served_coefficient > math.sqrt(usual / level.deviation)
        is_unfollowed = errors[0] < errors[1] and not is_widening_real
        is_unfollowed |= is_established and usual > _MAX_DEVIATION_FALL * level.deviation
        is_unfollowed |= is_established and self.calibration_loss > _MAX_EXCESS_LOSS
        is_unfollowed |= level.coefficient < min(usual_coefficient, usual_coefficient / _MAX_COEFFICIENT_FALL)
        excess_loss = level.excess_loss - median(item.excess_loss for item in levels)
        explained_loss = min(excess_loss, self.curvature * (larger - smaller) ** 2)
        is_rescaled = larger > _MAX_DEVIATION_RATIO * smaller
        if is_rescaled and is_unfollowed and explained_loss > _MAX_EXCESS_LOSS:
            return self._build_check("standard deviation", level.deviation, usual)
        if not is_established:
            return None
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
    if scores.offset_moments is None or scores.offset_regression is None or not shares.all():
        return None
    margins = score_center + SNAPSHOT_BINS.compute_midpoints()
    (error, loss), (_, candidate_loss) = (_refit_intercept(item, margins) for item in (scored, histograms[0]))
    label_variance, intercept_variance = float(shares.prod()), float(np.sum(squared_shares / shares**2))
    isotonic_noise = _ISOTONIC_PARAMETER_COUNT * label_variance * intercept_variance
    calibrated_loss = compute_isotonic_loss(histograms[0].T) + isotonic_noise
    best_loss = min(compute_isotonic_loss(scored.T) + isotonic_noise, calibrated_loss + _OPTIMISM_FACTOR * optimism)
    regression = scores.offset_regression.reshape(-1, 2 + len(histograms))
    coefficient = _estimate_coefficient(regression, 1 + uses_served_model, label_variance * intercept_variance)
    mean, mean_square = scores.offset_moments
    deviation = math.sqrt(max(0.0, mean_square - mean**2))
    excess_loss = max(0.0, loss / best_loss - 1)
    return OffsetFit(
        OffsetLevel(column, mean + math.log(sampling_rate), deviation, excess_loss, coefficient=coefficient),
        _subtract_noise(error, intercept_variance),
        label_variance / 2 / best_loss,
        max(0.0, candidate_loss / calibrated_loss - 1),
        _bound_served_coefficient(regression, label_variance * intercept_variance) if uses_served_model else 0.0,
    )


def _estimate_coefficient(regression: np.ndarray, model_count: int, noise_variance: float) -> float:
    """Return `OffsetLevel.coefficient` after one Newton step. `noise_variance` is 1 over the effective row count.

    The first `model_count` models' margins stand in for the features. If the candidate's coefficients cancel a factor
    on the offset, its difference from the model in service is the part of the offset that the features explain.
    """
    count = 1 + model_count
    projection = np.linalg.lstsq(regression[:count, :count], regression[:count, -1], rcond=1e-12)[0]
    variance, slope = (regression[-2:, -1] - regression[-2:, :count] @ projection).tolist()
    variance = max(variance, _MIN_RESIDUAL_VARIANCE)
    return 1 + _subtract_noise(slope / variance, noise_variance / variance)


def _bound_served_coefficient(regression: np.ndarray, noise_variance: float) -> float:
    """Return `OffsetFit.served_coefficient`, from the quadratic model of the loss at the candidate's margins."""
    _, candidate, served, offset, residual = range(len(regression))
    others, targets = [0, served], regression[[candidate, offset, residual]].sum(axis=0)
    projection = np.linalg.lstsq(regression[np.ix_(others, others)], regression[others, offset], rcond=1e-12)[0]
    variance = max(float(regression[offset, offset] - regression[offset, others] @ projection), _MIN_RESIDUAL_VARIANCE)
    coefficient = float(targets[offset] - targets[others] @ projection) / variance
    return _subtract_noise(coefficient, noise_variance / variance)


def _subtract_noise(value: float, variance: float) -> float:
    return math.copysign(max(0.0, abs(value) - 3 * math.sqrt(variance)), value)


def build_median_level(levels: Sequence[OffsetLevel]) -> OffsetLevel | None:
    """Return None if `levels` are too few for a majority."""
    if len(levels) < _MIN_PEER_COUNT:
        return None
    values = [(item.mean, item.deviation, item.excess_loss, item.coefficient) for item in levels]
    mean, deviation, loss, coefficient = np.median(values, axis=0).tolist()
    return OffsetLevel(levels[0].column, mean, deviation, loss, len(levels), coefficient)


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
