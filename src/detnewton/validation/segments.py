"""Finds a segment that has lost its clicks, or whose labels are inverted. See journal/decisions/gate-segments.md.

A segment is the rows with one value of a 0/1 feature or of a `segments` column, or all the other rows.
"""

import json
import math
import re
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.formats.settings import TrainingSettings
from detnewton.model.categories import find_representatives, format_segment_name
from detnewton.numerics.metrics import compute_entropy
from detnewton.optimizer.statistics.segment_sums import SegmentSums
from detnewton.validation.named_table import NamedTable, build_named_table, select_fields

_FALSE_REJECTION_PROBABILITY = 1e-6
"""Of a snapshot in which every segment has exactly `gate_min_click_ratio` of its expected clicks."""
_MIN_CLICK_SHARE = 0.005
"""A segment is remembered if it and its complement each have this share of the clicks."""
_MAX_SEGMENT_COUNT = 1024
_MIN_MISSING_SHARE = 0.05
"""Of the snapshot's expected clicks. A smaller shortfall may be a campaign that has ended."""
_MAX_GROWTH_RATIO = 10.0
"""A segment whose share of the rows has grown by more counts as new."""
_MAX_CLICK_RATIO = 4.0
"""Of actual to expected clicks, in a segment in which most rows are clicks."""
_VALUE_NAME = re.compile(r'(.+?)=("(?:[^"\\\x00-\x1f]|\\["\\bfnrt]|\\u[0-9a-f]{4})*")')
_CATEGORY_NAME = re.compile(r'(.+?)=(?:".*"|other|missing)')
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
    """The only field that is not NaN for a column's largest category, if that is not material."""


def measure_segments(sums: SegmentSums, feature_names: Sequence[str], sampling_rate: float) -> Segments:
    values, first_index = sums.get_values(), 1 + len(sums.columns)
    indices = {feature_names[int(column)]: index for index, column in enumerate(sums.columns, 1)}
    named_indices: dict[str, int] = {}
    for index, name in enumerate(_unify_spellings(sums.names), first_index):
        if named_indices.setdefault(name, index) != index:
            values[named_indices[name]] += values[index]
    indices |= named_indices
    members = values[list(indices.values())]
    weights, clicks, *residuals = np.vstack([members, values[0] - members[::-1]]).T
    clicks = np.maximum(clicks, 0.0)
    fitted_clicks, predicted_clicks = np.maximum(clicks + residuals, 0.0)
    names = [name if "=" in name else f"{name}=1" for name in indices]
    names += [f"not {name}" if "=" in name else f"{name}=0" for name in reversed(indices)]
    impressions = clicks + (weights - clicks) / sampling_rate
    return Segments(names, weights, clicks, fitted_clicks, predicted_clicks, impressions, sums.max_click_weight)


def _unify_spellings(names: list[str]) -> list[str]:
    """Give one name to the values of a `segments` column that are one category, such as true and 1 in a flag."""
    pairs = [(match[1], json.loads(match[2])) for match in map(_VALUE_NAME.fullmatch, names) if match]
    texts: defaultdict[str, set[str]] = defaultdict(set)
    for column, text in pairs:
        texts[column].add(text)
    representatives = {column: find_representatives(items) for column, items in texts.items()}
    unified = {
        format_segment_name(column, text): format_segment_name(column, representatives[column][text])
        for column, text in pairs
    }
    return [unified.get(name, name) for name in names]


def check_segments(segments: Segments, accepted: NamedTable | None, settings: TrainingSettings) -> FailedCheck | None:
    return check_excess_clicks(segments, accepted) or check_missing_clicks(segments, accepted, settings)


@np.errstate(all="ignore")
def check_excess_clicks(segments: Segments, accepted: NamedTable | None) -> FailedCheck | None:
    """Return the largest certain and material excess in a segment whose rows have become mostly clicks."""
    levels, is_known, predicted = _predict_clicks(segments, accepted)
    clicks = segments.clicks
    if not (is_suspect := is_known & (2 * clicks > segments.weights)).any():
        return None
    expected = np.fmax(1.0, (clicks / predicted)[::-1]) * predicted
    expected += _sum_new_deviations(segments, accepted, levels, clicks - expected)
    units = np.fmax(segments.max_click_weight, np.exp(levels.log_click_weights))
    allowed_counts = _MAX_CLICK_RATIO * expected / units
    is_suspect &= np.sqrt(clicks / units) - np.sqrt(allowed_counts) > _bound_noise(allowed_counts, levels, is_known)
    excesses = np.where(is_suspect, clicks - expected, 0.0)
    # Drift moves clicks between segments, whereas a fault adds them to the snapshot's total.
    total_excess = _get_total(clicks - segments.predicted_clicks)
    if min(excesses[index := int(excesses.argmax())], total_excess) <= _MIN_MISSING_SHARE * _get_total(clicks):
        return None
    return _build_check("inflated", segments, index, expected)


@np.errstate(all="ignore")
def check_missing_clicks(
    segments: Segments, accepted: NamedTable | None, settings: TrainingSettings
) -> FailedCheck | None:
    """Return the most harmful shortfall of clicks that is both certain and material to the whole model."""
    levels, is_known, predicted = _predict_clicks(segments, accepted)
    clicks, min_ratio = segments.clicks, settings.gate_min_click_ratio
    if not is_known.any() or not 0 < (click_rate := _get_total(clicks) / _get_total(segments.weights)) < 1:
        return None
    # A fall that the other rows share is left to the check of the overall click rate.
    expected = np.fmin(1.0, (clicks / predicted)[::-1]) * predicted
    expected -= _sum_new_deviations(segments, accepted, levels, (expected - clicks) * (clicks < min_ratio * expected))

    units = np.fmax(segments.max_click_weight, np.exp(levels.log_click_weights))
    required_counts = min_ratio * np.minimum(expected, levels.lowest_rates * segments.impressions) / units
    margins = _bound_noise(required_counts, levels, is_known)
    is_certain = is_known & (np.sqrt(required_counts) - np.sqrt(clicks / units) > margins)

    # What a model that has learned the shortfall adds to the log-loss once the clicks return.
    ratios, missing = (clicks + units / 2) / expected, expected - clicks
    harms = expected * (ratios - 1 - np.log(ratios)) / (_get_total(segments.weights) * compute_entropy(click_rate))
    harms, missing = np.where(is_certain, [harms, missing], 0.0)
    groups = _group_disjoint_segments(segments.names)
    group_harms, group_missing = (np.bincount(groups, values)[groups] for values in (harms, missing))
    is_harmful = group_missing > _MIN_MISSING_SHARE * (_get_total(clicks) + group_missing)
    is_harmful &= group_harms > settings.gate_max_loss_increase
    if not is_harmful.any():
        return None
    # A category and the complement of the only other one have equal harms, up to rounding. Categories come first.
    harms *= is_harmful
    index = int(np.isclose(harms, harms.max(), rtol=1e-4, atol=0).argmax())
    return _build_check("missing", segments, index, expected, int(is_certain[groups == groups[index]].sum()) - 1)


def _predict_clicks(segments: Segments, accepted: NamedTable | None) -> tuple[_Levels, np.ndarray, np.ndarray]:
    """Return the accepted levels, the mask of the segments to which they apply, and the calibrated predictions."""
    levels = _Levels(*select_fields(accepted, segments.names, len(_Levels._fields)))
    is_known = ~_find_new_segments(segments, levels) & ~np.isnan(levels.calibrations)
    return levels, is_known, segments.predicted_clicks * np.where(is_known, levels.calibrations, 1.0)


def _find_new_segments(segments: Segments, levels: _Levels) -> np.ndarray:
    """The complement of a rare segment has no stored share, but is not new: it had nearly all rows."""
    shares = _compute_shares(segments.weights)
    is_complement = np.arange(len(shares)) >= len(shares) // 2
    has_grown = shares > _MAX_GROWTH_RATIO * levels.row_shares
    return np.where(np.isnan(levels.row_shares), ~is_complement | (shares < 0.5), has_grown)


def _sum_new_deviations(
    segments: Segments, accepted: NamedTable | None, levels: _Levels, deviations: np.ndarray
) -> float:
    """Return the click weight of the positive `deviations` of the new segments, which may all lie in one known segment.

    Each column may show the same new rows, so the largest column's sum counts. Distinct flags count as one column.
    In a categorical column that `accepted` lacks, no category is known to be new.
    """
    is_new = _find_new_segments(segments, levels) & _is_material(segments.predicted_clicks) & (deviations > 0)
    sums = dict.fromkeys(map(_parse_column, accepted.names if accepted else ()), 0.0)
    flag_deviations, member_count = set(), len(segments.names) // 2
    for index in np.flatnonzero(is_new).tolist():
        name = segments.names[index if index < member_count else ~index]
        if (column := _parse_column(name)) and column in sums and index < member_count:
            sums[column] += deviations[index]
        elif column is None or name.endswith("=missing"):
            flag_deviations.add(deviations[index])
    return float(max([math.fsum(flag_deviations), *sums.values()]))


def _parse_column(name: str) -> str | None:
    """Return the column of a category or missing-value indicator, or None for a flag."""
    return match[1] if (match := _CATEGORY_NAME.fullmatch(name)) else None


def _group_disjoint_segments(names: list[str]) -> np.ndarray:
    """Return the index of its column's first category for each category, and its own index for any other segment."""
    groups, first_indices = np.arange(len(names)), dict[str, int]()
    for index, column in enumerate(map(_parse_column, names[: len(names) // 2])):
        if column is not None:
            groups[index] = first_indices.setdefault(column, index)
    return groups


def _bound_noise(counts: np.ndarray, levels: _Levels, is_known: np.ndarray) -> np.ndarray:
    """The root of a Poisson count has deviation 1/2. The second variance is the served model's estimation error."""
    min_score = math.sqrt(2 * math.log(is_known.sum() / _FALSE_REJECTION_PROBABILITY))
    return np.asarray(min_score * np.sqrt(1 + counts / levels.click_counts) / 2)


def _build_check(cause: str, segments: Segments, index: int, expected: np.ndarray, other_count: int = 0) -> FailedCheck:
    rate, baseline = (float(values[index] / segments.impressions[index]) for values in (segments.clicks, expected))
    message = (
        f"clicks are {cause}: the click rate of the segment {segments.names[index]}, with "
        f"{_compute_shares(segments.weights)[index]:.1%} of the rows, is {rate:.3g}, against an expected {baseline:.3g}"
    )
    if other_count:
        message += f", and they are {cause} in {other_count} more of that column's segments"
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
    indices = order[is_kept[order]]
    added_indices = np.setdiff1d(_list_largest_categories(segments), indices)
    for field in levels[:-1]:
        field[added_indices] = np.nan
    return build_named_table(segments.names, levels, np.append(indices, added_indices))


def _list_largest_categories(segments: Segments) -> np.ndarray:
    """Return the index of each column's category with the most weight. It records that the column was measured."""
    order = np.argsort(segments.weights[: len(segments.names) // 2], kind="stable").tolist()
    indices = {column: index for index in order if (column := _parse_column(segments.names[index]))}
    return np.array(list(indices.values()), np.intp)


def _get_total(values: np.ndarray) -> float:
    return float(values[0] + values[-1])


def _compute_shares(values: np.ndarray) -> np.ndarray:
    return np.asarray(values / (values + values[::-1]))


def _is_material(clicks: np.ndarray) -> np.ndarray:
    shares = _compute_shares(clicks)
    return np.asarray(np.minimum(shares, shares[::-1]) >= _MIN_CLICK_SHARE)
