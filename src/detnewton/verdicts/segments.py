"""Finds a segment that has lost its clicks. See journal/gate-segments.md.

A segment is the rows with one value of a 0/1 feature or of a `segments` column, or all the other rows.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.metrics import compute_entropy
from detnewton.optimizer.segment_sums import SegmentSums
from detnewton.verdicts.named_table import NamedTable, build_named_table, select_fields

_FALSE_REJECTION_PROBABILITY = 1e-6
"""Of a snapshot in which every segment has exactly `gate_min_click_ratio` of its expected clicks."""
_MIN_CLICK_SHARE = 0.005
"""A segment is remembered if it and its complement each have this share of the clicks."""
_MAX_SEGMENT_COUNT = 1024
_MIN_MISSING_SHARE = 0.05
"""Of the snapshot's expected clicks. A smaller shortfall may be a campaign that has ended."""
_MAX_GROWTH_RATIO = 10.0
"""A segment whose share of the rows has grown by more counts as new."""
_CONTRACTION = 1 / 168
"""Each accepted snapshot moves a lowest click rate this share of the way to its own, so that old extremes expire."""


class Segments(NamedTuple):
    """One snapshot's sums by sample weight. In each array, a segment's complement is at the mirrored index."""

    names: list[str]
    weights: np.ndarray
    clicks: np.ndarray
    fitted_clicks: np.ndarray
    """As the candidate predicts them."""
    predicted_clicks: np.ndarray
    """As the model in service predicts them."""
    impressions: np.ndarray
    """`weights` before the non-clicks were sampled."""
    max_click_weight: float


class _Levels(NamedTuple):
    """The fields of `Baseline.segments`. All but the first describe the newest snapshot of the model in service."""

    lowest_rates: np.ndarray
    calibrations: np.ndarray
    """Actual over fitted clicks. They differ from 1 for a penalized feature, and for a column that is no feature."""
    click_counts: np.ndarray
    """The click weight over the largest weight of a click, which bounds the effective count from below."""
    log_click_weights: np.ndarray
    """Of that largest weight."""
    row_shares: np.ndarray


def measure_segments(sums: SegmentSums, feature_names: Sequence[str], sampling_rate: float) -> Segments:
    names = [*(feature_names[int(column)] for column in sums.columns), *sums.names]
    indices = {name: index for index, name in enumerate(names, 1)}
    values = sums.get_values()
    members = values[list(indices.values())]
    weights, clicks, *residuals = np.vstack([members, values[0] - members[::-1]]).T
    clicks = np.maximum(clicks, 0.0)
    fitted_clicks, predicted_clicks = np.maximum(clicks + residuals, 0.0)
    names = [name if "=" in name else f"{name}=1" for name in indices]
    names += [f"not {name}" if "=" in name else f"{name}=0" for name in reversed(indices)]
    impressions = clicks + (weights - clicks) / sampling_rate
    return Segments(names, weights, clicks, fitted_clicks, predicted_clicks, impressions, sums.max_click_weight)


@np.errstate(all="ignore")
def check_segments(segments: Segments, accepted: NamedTable | None, settings: TrainingSettings) -> FailedCheck | None:
    """Return the most harmful shortfall of clicks that is both certain and material to the whole model."""
    levels = _Levels(*select_fields(accepted, segments.names, len(_Levels._fields)))
    clicks, predicted, min_ratio = segments.clicks, segments.predicted_clicks, settings.gate_min_click_ratio
    is_known = _compute_shares(segments.weights) <= _MAX_GROWTH_RATIO * levels.row_shares
    if not is_known.any() or not 0 < (click_rate := _get_total(clicks) / _get_total(segments.weights)) < 1:
        return None
    predicted = np.where(is_known, predicted * levels.calibrations, predicted)
    # A fall that the other rows share is left to the check of the overall click rate.
    common_ratios = np.fmin(1.0, (clicks / predicted)[::-1])
    expected = common_ratios * predicted
    # The model in service cannot predict a new segment, whose rows may all lie in any one of the known segments.
    is_new = ~is_known & _is_material(predicted) & (clicks < min_ratio * expected)
    expected -= np.sum(expected - clicks, where=is_new)

    # The root of a Poisson count has deviation 1/2. The second variance is the served model's estimation error.
    units = np.fmax(segments.max_click_weight, np.exp(levels.log_click_weights))
    required_counts = min_ratio * np.minimum(expected, levels.lowest_rates * segments.impressions) / units
    deviations = np.sqrt(1 + required_counts / levels.click_counts) / 2
    min_score = math.sqrt(2 * math.log(is_known.sum() / _FALSE_REJECTION_PROBABILITY))
    is_certain = is_known & (np.sqrt(required_counts) - np.sqrt(clicks / units) > min_score * deviations)

    # What a model that has learned the shortfall adds to the log-loss once the clicks return.
    ratios, missing = (clicks + units / 2) / expected, expected - clicks
    harms = expected * (ratios - 1 - np.log(ratios)) / (_get_total(segments.weights) * compute_entropy(click_rate))
    harms = np.where(is_certain & (missing > _MIN_MISSING_SHARE * (_get_total(clicks) + missing)), harms, 0.0)
    if harms[index := int(harms.argmax())] <= settings.gate_max_loss_increase:
        return None
    rate, baseline = (float(values[index] / segments.impressions[index]) for values in (clicks, expected))
    message = (
        f"clicks are missing: the click rate of the segment {segments.names[index]}, with "
        f"{_compute_shares(segments.weights)[index]:.1%} of the rows, is {rate:.3g}, against an expected {baseline:.3g}"
    )
    return FailedCheck(measure=GateMeasure.CLICK_RATE, value=rate, baseline=baseline, message=message)


@np.errstate(all="ignore")
def accept_segments(segments: Segments, accepted: NamedTable | None) -> NamedTable:
    """Return the next `Baseline.segments`."""
    old = _Levels(*select_fields(accepted, segments.names, len(_Levels._fields)))
    clicks, unit = segments.clicks, segments.max_click_weight
    # One deviation above the measured rate, so that the noise of small snapshots hardly lowers the lowest one.
    rates = (np.sqrt(clicks) + math.sqrt(unit) / 2) ** 2 / segments.impressions
    levels = _Levels(
        lowest_rates=np.fmin(rates, old.lowest_rates + _CONTRACTION * (rates - old.lowest_rates)),
        calibrations=clicks / segments.fitted_clicks,
        click_counts=clicks / unit,
        log_click_weights=np.full(len(clicks), np.log(unit)),
        row_shares=_compute_shares(segments.weights),
    )
    order = np.argsort(-np.minimum(clicks, clicks[::-1]), kind="stable")[:_MAX_SEGMENT_COUNT]
    is_kept = _is_material(clicks) & np.isfinite(levels).all(axis=0)
    return build_named_table(segments.names, levels, order[is_kept[order]])


def _get_total(values: np.ndarray) -> float:
    return float(values[0] + values[-1])


def _compute_shares(values: np.ndarray) -> np.ndarray:
    return np.asarray(values / (values + values[::-1]))


def _is_material(clicks: np.ndarray) -> np.ndarray:
    shares = _compute_shares(clicks)
    return np.asarray(np.minimum(shares, shares[::-1]) >= _MIN_CLICK_SHARE)
