"""Scores each snapshot of a window under the fit of the others. See journal/decisions/gate-contradictions.md.

The fit is each column's regression of the label, which follows from the moments of round 1.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple, TypeVar

import numpy as np

from detnewton.formats.reports import FailedCheck
from detnewton.validation.column_statistics import ColumnStatistics
from detnewton.validation.named_table import NamedTable

_Measured = TypeVar("_Measured")

_MAX_PEER_COUNT = 8
_MAX_OPPOSITE_COSINE = -0.5
_MIN_OPPOSITE_STATISTIC = 25.0
_MIN_DISTANCE_RATIO = 4.0
_LOG_MAGNITUDE_LIMIT = np.log(2.0)


class LabelVote(NamedTuple):
    opposite_ages: list[int]
    """The snapshots whose clicks the newest snapshot's fit ranks below their non-clicks, beyond sampling noise."""
    margin: int
    """The number of snapshots that contradict those, less their own number."""


def check_against_peers(
    snapshots: Mapping[int, _Measured],
    accept_snapshot: Callable[[_Measured, None], NamedTable],
    check_snapshot: Callable[[_Measured, NamedTable], FailedCheck | None],
) -> dict[int, FailedCheck]:
    """Return the checks of the snapshots of a first window that fail with at least half of the others as baselines."""
    peer_ages = list(snapshots)[:: len(snapshots) // _MAX_PEER_COUNT + 1]
    tables, failed_checks = {age: accept_snapshot(snapshots[age], None) for age in peer_ages}, {}
    for age, snapshot in snapshots.items():
        results = [check_snapshot(snapshot, table) for other_age, table in tables.items() if other_age != age]
        if (checks := list(filter(None, results))) and 2 * len(checks) >= len(results):
            failed_checks[age] = checks[0]
    return failed_checks


def vote_on_labels(snapshots: Mapping[int, ColumnStatistics]) -> LabelVote:
    """`snapshots` are by age. One whose labels are unrelated to the features has no vote."""
    scores = {age: item.z_scores for age, item in snapshots.items()}
    opposite_ages = [age for age in sorted(scores) if _are_opposite(scores[0], scores[age])]
    if not opposite_ages:
        return LabelVote([], 1)
    pooled_scores = np.sum([scores[age] for age in opposite_ages], axis=0) / np.sqrt(len(opposite_ages))
    agreeing_count = 1 + sum(_are_opposite(scores[age], pooled_scores) for age in scores.keys() - {0, *opposite_ages})
    return LabelVote(opposite_ages, agreeing_count - len(opposite_ages))


def _are_opposite(first: np.ndarray, second: np.ndarray) -> bool:
    """The strong columns also count by themselves, since the noise of thousands of rare categories would hide them."""
    is_strong = np.maximum(first**2, second**2) > _MIN_OPPOSITE_STATISTIC
    for one, other in (first, second), (first[is_strong], second[is_strong]):
        norms = float(np.linalg.norm(one) * np.linalg.norm(other))
        if one @ other < min(-_MIN_OPPOSITE_STATISTIC - len(one), _MAX_OPPOSITE_COSINE * norms):
            return bool(first @ second < 0)
    return False


@np.errstate(all="ignore")
def find_displaced_columns(
    snapshots: Mapping[int, ColumnStatistics],
    log_magnitudes: Mapping[int, np.ndarray],
    weight_shares: Mapping[int, float],
    earlier_means: np.ndarray | None,
    max_increase: float,
) -> dict[int, int]:
    """Return, by age, the column whose values lie so far from those of the other snapshots that it loses its slope.

    Only older snapshots are judged, since the newest one does not show whether its change will last. A mean between
    the newest snapshot's and `earlier_means`, or else the oldest snapshot's, is a trend such as a timestamp's.
    """
    newest, means = snapshots[0], snapshots[0].moments.means
    first_means = snapshots[max(snapshots)].moments.means if earlier_means is None else earlier_means
    lows, highs = np.minimum(means, first_means), np.maximum(means, first_means)
    spreads = np.sort([item.moments.variances + (item.moments.means - means) ** 2 for item in snapshots.values()], 0)
    usual_spreads, columns = spreads[(len(spreads) - 1) // 2], {}
    has_majority = len(snapshots) + (earlier_means is not None) > 2
    for age in snapshots.keys() - {0} if has_majority else ():
        item, moments, share = snapshots[age], snapshots[age].moments, weight_shares[age]
        distances = moments.variances + (moments.means - np.clip(moments.means, lows, highs)) ** 2
        is_displaced = distances > _MIN_DISTANCE_RATIO**2 * usual_spreads
        is_displaced &= np.abs(log_magnitudes[age] - log_magnitudes[0]) > _LOG_MAGNITUDE_LIMIT  # Unlike a heavy tail.
        shifts, rate_change = moments.means - means, item.click_rate - newest.click_rate
        covariances = (1 - share) * (newest.covariances + share * shifts * rate_change) + share * item.covariances
        variances = (1 - share) * (newest.moments.variances + share * shifts**2) + share * moments.variances
        slope_ratios = covariances / variances * newest.moments.variances / newest.covariances
        harms = np.nan_to_num(is_displaced * newest.gains * np.clip(1 - slope_ratios, 0.0, 1.0) ** 2)
        if harms.max(initial=0.0) > max_increase:
            columns[age] = int(harms.argmax())
    return columns
