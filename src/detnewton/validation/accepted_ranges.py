"""Compares a model with the one in service on the values that the features have had in published models.

A default value such as -99, or a shifted column, makes the candidate fit its own rows better than the model in service
does, and all ordinary rows worse. See journal/decisions/gate-accepted-ranges.md.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.numerics.moments import ColumnMoments, find_two_valued_columns
from detnewton.optimizer.statistics.loss_sums import LossField
from detnewton.optimizer.update import Update
from detnewton.validation.baseline import Baseline
from detnewton.validation.column_statistics import compute_margin_cost, measure_columns
from detnewton.validation.loss_check import LossComparison
from detnewton.validation.named_table import NamedTable, build_named_table, select_fields

_MAX_DEVIATION_COUNT = 10.0
"""A range ends this far from the mean, so that a few harmless default values do not admit many."""
_PADDING_DEVIATION_COUNT = 0.25
_PERIOD_LENGTH = 168
"""The publications in one period. A column's range covers its current period and the previous one."""
_MAX_STATIONARY_DEVIATION_COUNT = 0.5
_MIN_SHIFT_DEVIATION_COUNT = 4.0
_MIN_CULPRIT_GAIN_SHARE = 0.25


class _Ranges(NamedTuple):
    """The fields of `Baseline.ranges`. They are NaN for a feature that the table lacks."""

    means: np.ndarray
    """Each column's mean in the window of the model in service."""
    latest_lows: np.ndarray
    latest_highs: np.ndarray
    """The range in that window."""
    lows: np.ndarray
    highs: np.ndarray
    """The range in the current period."""
    previous_lows: np.ndarray
    previous_highs: np.ndarray
    period_positions: np.ndarray
    """The number of publications in the current period."""
    is_stationary: np.ndarray
    """1 if the last publication has not moved the mean. Otherwise the column may advance, as a timestamp does."""


class RangeViolation(NamedTuple):
    check: FailedCheck
    culprit_ages: list[int]
    """The snapshots whose rows outside the ranges the candidate has fitted."""


def _select_ranges(table: NamedTable | None, feature_names: Sequence[str]) -> _Ranges:
    return _Ranges(*select_fields(table, feature_names, len(_Ranges._fields)))


@np.errstate(over="ignore")
def accept_ranges(
    table: NamedTable | None,
    moments: ColumnMoments,
    feature_names: Sequence[str],
    snapshot_count: int,
    uncapped_columns: Collection[int],
) -> NamedTable:
    """Return the next `Baseline.ranges`, from the `moments` of a window of `snapshot_count` snapshots.

    A constant or a flag gets no range, because any new value of it is a new segment. The ranges of
    `uncapped_columns` include every value, so that one override accepts a default value.
    """
    old, deviations = _select_ranges(table, feature_names), np.sqrt(moments.variances)
    max_distances = _MAX_DEVIATION_COUNT * deviations
    max_distances[list(uncapped_columns)] = np.inf
    lows = np.maximum(moments.minima, moments.means - max_distances)
    highs = np.minimum(moments.maxima, moments.means + max_distances)
    lows = np.nextafter((lows - _PADDING_DEVIATION_COUNT * deviations).astype(np.float32), -np.inf)
    highs = np.nextafter((highs + _PADDING_DEVIATION_COUNT * deviations).astype(np.float32), np.inf)
    starts_period = ~(old.period_positions < _PERIOD_LENGTH)
    max_movements = _MAX_STATIONARY_DEVIATION_COUNT * deviations + np.abs(np.spacing(old.means.astype(np.float32)))
    ranges = _Ranges(
        means=moments.means,
        latest_lows=lows,
        latest_highs=highs,
        lows=np.where(starts_period, lows, np.fmin(lows, old.lows)),
        highs=np.where(starts_period, highs, np.fmax(highs, old.highs)),
        previous_lows=np.where(starts_period, old.lows, old.previous_lows),
        previous_highs=np.where(starts_period, old.highs, old.previous_highs),
        period_positions=np.where(starts_period, 1, old.period_positions + 1),
        is_stationary=np.where(
            np.isnan(old.means),
            table is None and snapshot_count > 1,
            np.abs(moments.means - old.means) <= max_movements,
        ),
    )
    has_range = ~find_two_valued_columns(moments) | ~np.isnan(old.lows)
    return build_named_table(feature_names, ranges, np.flatnonzero(has_range))


def build_range_bounds(baseline: Baseline, feature_names: Sequence[str]) -> np.ndarray:
    """Return `RoundTask.accepted_ranges`. While a site is suspended, earlier values may have been only that site's."""
    ranges = _select_ranges(baseline.ranges, feature_names)
    lows, highs = np.fmin(ranges.lows, ranges.previous_lows), np.fmax(ranges.highs, ranges.previous_highs)
    if not all(item.is_resumed for item in baseline.site_suspensions.values()):
        lows, highs = ranges.latest_lows, ranges.latest_highs
    bounds = np.where(np.isnan(lows), -np.inf, lows), np.where(np.isnan(highs), np.inf, highs)
    return np.concatenate(bounds, dtype=np.float32)


def check_rows_in_range(baseline: Baseline, comparison: LossComparison, update: Update) -> RangeViolation | None:
    """Return the violation if the rows within all ranges prove that the candidate is worse.

    A column that is not stationary may leave its range in most rows of a snapshot.
    """
    state, sums = update.state, comparison.sums
    assert state.current_point is not None and state.moments is not None
    if not sums.outlier_weights:
        return None
    increase = comparison.bound_change_in_range()
    if increase <= state.settings.gate_max_loss_increase:
        return None
    lows, highs = build_range_bounds(baseline, state.feature_names).reshape(2, -1).astype(np.float64)
    coefficient_changes = np.abs(update.coefficients - state.current_point[:-1])
    column = max(sums.outlier_weights, key=lambda index: coefficient_changes[index] * (highs[index] - lows[index]))
    share = sums.outlier_weights[column] / comparison.weight_sum
    message = (
        f"column {state.feature_names[column]!r} is outside its accepted range in {100 * share:.3g}% of the rows: "
        f"it spans {state.moments.minima[column]:.4g} to {state.moments.maxima[column]:.4g}, against "
        f"{lows[column]:.4g} to {highs[column]:.4g}, and the model is at least {increase:.1%} worse on the other rows"
    )
    gains = {age: float(values[-1] - values[LossField.LOSS]) for age, values in sums.outliers.items()}
    min_gain = _MIN_CULPRIT_GAIN_SHARE * max(gains.values())
    culprit_ages = [age for age, gain in gains.items() if gain > min_gain]
    if _select_ranges(baseline.ranges, state.feature_names).is_stationary[column] != 1:
        culprit_ages = [age for age in culprit_ages if 2 * sums.outliers[age][:2].sum() < sums.snapshots[age][:2].sum()]
    check = FailedCheck(measure=GateMeasure.COLUMN_SCALE, value=share, baseline=0.0, message=message)
    return RangeViolation(check, culprit_ages) if culprit_ages else None


@np.errstate(all="ignore")
def check_shifted_columns(baseline: Baseline, comparison: LossComparison, update: Update) -> FailedCheck | None:
    """Return the violation if a valuable column's mean has left its range, and the clicks have not followed it.

    Few rows or none are then within the range, so the two models are compared at the column's accepted mean.
    """
    state, moments, max_increase = update.state, update.state.moments, update.state.settings.gate_max_loss_increase
    assert moments is not None and state.current_point is not None
    lows, highs = build_range_bounds(baseline, state.feature_names).reshape(2, -1)
    accepted = _select_ranges(baseline.ranges, state.feature_names)
    shifts = moments.means - accepted.means
    is_shifted = ((moments.means < lows) | (moments.means > highs)) & (accepted.is_stationary == 1)
    is_shifted &= np.abs(shifts) > _MIN_SHIFT_DEVIATION_COUNT * np.sqrt(moments.variances)
    statistics = measure_columns(moments, comparison.window.effective_size)
    # A worthless column, such as a timestamp, has a slope of only noise, which any distance would magnify.
    columns = np.flatnonzero(is_shifted & (statistics.gains > max_increase))
    if not len(columns):
        return None
    shift_terms = state.current_point[columns] * shifts[columns]
    served_error = (state.current_point - np.append(update.coefficients, update.intercept)) @ np.append(
        moments.means, 1
    )
    unfollowed_shift = np.clip(served_error, min(0.0, shift_terms.sum()), max(0.0, shift_terms.sum()))
    if compute_margin_cost(statistics.click_rate) * unfollowed_shift**2 <= max_increase:
        return None
    column = columns[np.abs(shift_terms).argmax()]
    mean, accepted_mean = float(moments.means[column]), float(accepted.means[column])
    message = (
        f"column {state.feature_names[column]!r} has shifted: its mean is {mean:.3g}, against {accepted_mean:.3g} for "
        "the model in service, and the clicks do not follow it"
    )
    return FailedCheck(measure=GateMeasure.COLUMN_SCALE, value=mean, baseline=accepted_mean, message=message)
