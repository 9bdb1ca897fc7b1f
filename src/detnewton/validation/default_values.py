"""Finds a column whose cells have been replaced by one new value, such as -99. See
journal/decisions/gate-default-values.md.

The harm is the share of the log-loss that such columns removed in the accepted snapshot, and that a model now loses.
"""

import zlib
from collections import defaultdict
from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.id_optimizer.field_sums import NULL_HASH, FieldSums
from detnewton.numerics.metrics import compute_entropy
from detnewton.numerics.moments import find_two_valued_columns
from detnewton.optimizer.statistics.column_modes import ColumnModes
from detnewton.validation.column_statistics import ColumnStatistics, compute_margin_cost
from detnewton.validation.named_table import NamedTable, build_named_table, select_fields

_MIN_COMMON_SHARE = 0.25
"""A mode with this share may later fill the column, as 0 does when a campaign ends."""
_MIN_CATEGORY_SHARE = 0.95
"""A new category with a smaller share of the rows is a new campaign or version, and no default value."""
_MIN_SENTINEL_SHARE, _MIN_SENTINEL_DISTANCE = 0.02, 10.0
"""A value that is this many accepted deviations from the mean erases the slope, even in a minority of the rows."""
_MIN_SENTINEL_VARIANCE_RATIO = 0.9
"""Of the variance that it would cause. Cells that are spread up to the extreme cause less."""
_FLOAT32_RESOLUTION = 2.0**-21
_MAX_AGE = 168
"""The number of accepted snapshots for which a majority value is remembered."""


class ColumnProfiles(NamedTuple):
    """One snapshot's features, then its categorical columns, whose values are hashes of their features' names."""

    names: list[str]
    minima: np.ndarray
    maxima: np.ndarray
    means: np.ndarray
    deviations: np.ndarray
    gains: np.ndarray
    """See `ColumnStatistics`."""
    modes: np.ndarray
    """NaN if no value may be a default."""
    mode_shares: np.ndarray
    mode_share_bounds: np.ndarray
    """Lower confidence bounds."""
    common_values: np.ndarray
    """The mode, if it has `_MIN_COMMON_SHARE`."""
    second_values: np.ndarray
    """The other value or category of a column that has two."""
    mode_names: dict[str, str]
    """Of the categorical columns."""
    is_category: np.ndarray
    """True for the features of the categorical columns."""
    margin_cost: float
    """The relative increase of the log-loss for an error of variance 1 in the margins."""


class _Accepted(NamedTuple):
    """The fields of `Baseline.profiles`. The first six are the `ColumnProfiles` of the last accepted snapshot."""

    means: np.ndarray
    deviations: np.ndarray
    gains: np.ndarray
    mode_shares: np.ndarray
    common_values: np.ndarray
    second_values: np.ndarray
    majority_values: np.ndarray
    """The last value that most rows of an accepted snapshot had."""
    majority_ages: np.ndarray
    change_ages: np.ndarray
    """The accepted snapshots since one majority value followed another, as those of an hour of the day do."""


def build_profiles(statistics: ColumnStatistics, modes: ColumnModes, feature_names: list[str]) -> ColumnProfiles:
    moments, click_rate = statistics.moments, statistics.click_rate
    values, shares = np.full(len(feature_names), np.nan), np.zeros(len(feature_names))
    columns, *entries = modes.get_entries()
    values[columns.astype(int)], shares[columns.astype(int)] = entries
    margins = 3 * np.sqrt(np.abs(shares * (1 - shares)) / modes.sample_count)
    is_exact, is_high = find_two_valued_columns(moments), 2 * moments.means > moments.minima + moments.maxima
    first, second = np.where(is_high, [moments.maxima, moments.minima], [moments.minima, moments.maxima])
    exact_shares = 1 - (moments.means - first) / np.where(first == second, 1.0, second - first)
    values, shares = np.where(is_exact, [first, exact_shares], [values, shares])
    # Modes and a window's extremes are float32, in which the values of such a column look equal.
    is_unresolved = (moments.variances > 0) & (np.sqrt(moments.variances) < _FLOAT32_RESOLUTION * np.abs(moments.means))
    values, shares = np.where(is_unresolved, np.nan, values), np.where(is_unresolved, 0.0, shares)
    is_exact &= ~is_unresolved
    common_values = np.where([shares >= _MIN_COMMON_SHARE, is_exact], [values, second], np.nan)
    spreads = moments.minima, moments.maxima, moments.means, np.sqrt(moments.variances), statistics.gains
    fields = [np.array([*spreads, values, shares, shares - margins * ~is_exact, *common_values])]
    is_category, mode_names = np.zeros(len(feature_names), bool), {}
    for name, indices in _group_categories(feature_names).items():
        is_category[indices] = True
        frequent = np.array(indices)[np.argsort(-moments.means[indices], kind="stable")[:2]]
        hashes = [zlib.crc32(feature_names[index].encode()) >> 8 for index in frequent]
        share, gain = moments.means[frequent[0]], statistics.gains[indices] @ (1 - moments.means[indices])
        mode, mode_names[name] = hashes[0] if share >= _MIN_CATEGORY_SHARE else np.nan, feature_names[frequent[0]]
        has_two_values = np.count_nonzero(moments.means[indices]) == 2
        common_hashes = np.where([share >= _MIN_COMMON_SHARE, has_two_values], [hashes[0], hashes[-1]], np.nan)
        fields.append(np.array([*[np.nan] * 4, gain, mode, share, share, *common_hashes]))
    with np.errstate(over="ignore"):  # Values are compared with stored ones, so they are rounded alike.
        arrays = np.column_stack(fields).astype(np.float32).astype(np.float64)
    margin_cost = compute_margin_cost(click_rate)
    is_category = np.pad(is_category, (0, len(mode_names)))
    return ColumnProfiles._make([[*feature_names, *mode_names], *arrays, mode_names, is_category, margin_cost])


def build_id_profiles(sums: FieldSums, field_penalties: dict[str, float], click_rate: float) -> ColumnProfiles:
    """A field is profiled like a categorical column. Its gain is the rise of the loss without its centred term.

    At the optimum, the first-order part of that is twice the field's penalty. The second follows from the variance.
    """
    field_names, penalties = list(field_penalties), np.array(list(field_penalties.values()))
    _, hashes, shares = sums.modes.get_entries().astype(np.float64)
    unknown, margin_cost = np.full(len(field_names), np.nan), compute_margin_cost(click_rate)
    first_order_gains = 2 * penalties / compute_entropy(click_rate) * (shares < _MIN_CATEGORY_SHARE)
    return ColumnProfiles(
        names=field_names,
        minima=unknown,
        maxima=unknown,
        means=unknown,
        deviations=unknown,
        gains=first_order_gains + margin_cost * sums.compute_term_variances(),
        modes=np.where(shares >= _MIN_CATEGORY_SHARE, hashes, np.nan),
        mode_shares=shares,
        mode_share_bounds=shares,
        common_values=np.where(shares >= _MIN_COMMON_SHARE, hashes, np.nan),
        second_values=unknown,
        mode_names={
            name: f"{name}={'missing' if value == NULL_HASH else 'constant'}"
            for name, value in zip(field_names, hashes, strict=True)
        },
        is_category=np.zeros(len(field_names), bool),
        margin_cost=margin_cost,
    )


def ignore_later_columns(profiles: dict[int, ColumnProfiles]) -> dict[int, ColumnProfiles]:
    """`profiles` are by age. A column has no default value in the older snapshots that precede its first cell."""
    result, is_later = dict(profiles), np.ones(1, bool)
    for age in sorted(profiles.keys() - {0}, reverse=True):
        is_later = is_later & _find_missing_columns(item := profiles[age])
        result[age] = item._replace(modes=np.where(is_later, np.nan, item.modes))
    return result


def _find_missing_columns(profiles: ColumnProfiles) -> np.ndarray:
    """Return whether each column is missing in every row."""
    is_constant = profiles.mode_shares == 1
    full_names = set(compress(profiles.names, profiles.minima == 1)) | set(profiles.mode_names.values())
    return np.asarray(is_constant & np.array([f"{name}=missing" in full_names for name in profiles.names], bool))


@np.errstate(all="ignore")
def check_default_values(
    profiles: ColumnProfiles,
    table: NamedTable | None,
    served_point: np.ndarray | None,
    max_increase: float,
    has_ranges: bool,
) -> FailedCheck | None:
    """`table` is from `accept_profiles`. `served_point` has the features' coefficients in the model in service.

    With `has_ranges`, `accepted_ranges.check_rows_in_range` measures the harm of a value that is not in most rows.
    """
    accepted = _Accepted(*select_fields(table, profiles.names, len(_Accepted._fields)))
    is_dominant = profiles.mode_share_bounds > (1 + accepted.mode_shares) / 2
    is_dominant &= _find_new_values(profiles.modes, accepted)
    sentinels, sentinel_shares = _find_sentinels(profiles, accepted)
    sentinels = np.where(has_ranges, np.nan, sentinels)
    values, shares = np.where(is_dominant, [profiles.modes, profiles.mode_shares], [sentinels, sentinel_shares])
    is_replaced = _find_new_values(values, accepted) & ~(accepted.change_ages < _MAX_AGE)
    coefficients = np.zeros(len(profiles.names))
    if served_point is not None:
        coefficients[: len(served_point) - 1] = served_point[:-1]
    # A column that has a common value may only have renamed it. Any other may matter only jointly with further columns.
    gains = np.fmax(accepted.gains, profiles.margin_cost * (coefficients * accepted.deviations) ** 2)
    gains = np.where(np.isnan(accepted.common_values), gains, accepted.gains - profiles.gains)
    harms = np.where(is_replaced, np.fmax(gains, 0.0), 0.0)
    if not harms.sum() > max_increase:
        return None
    name, share = profiles.names[index := int(harms.argmax())], float(shares[index])
    value = profiles.mode_names[name][len(name) + 1 :] if name in profiles.mode_names else f"{values[index]:g}"
    message = (
        f"column {name!r} has a default value: it is {value} in {share:.0%} of the rows, unlike in other snapshots"
    )
    if other_count := np.count_nonzero(harms) - 1:
        message += f", and so have {other_count} more columns"
    baseline = float(accepted.mode_shares[index])
    return FailedCheck(measure=GateMeasure.COLUMN_SCALE, value=share, baseline=baseline, message=message)


def accept_profiles(profiles: ColumnProfiles, table: NamedTable | None) -> NamedTable:
    """Return the next `Baseline.profiles`."""
    old = _Accepted(*select_fields(table, profiles.names, len(_Accepted._fields)))
    has_majority = (profiles.mode_shares > 0.5) & ~np.isnan(profiles.modes)
    has_changed = has_majority & _find_new_values(profiles.modes, old) & (old.majority_ages < _MAX_AGE)
    accepted = _Accepted(
        means=profiles.means,
        deviations=profiles.deviations,
        gains=profiles.gains,
        mode_shares=profiles.mode_shares,
        common_values=profiles.common_values,
        second_values=profiles.second_values,
        majority_values=np.where(has_majority, profiles.modes, old.majority_values),
        majority_ages=np.where(has_majority, 0, old.majority_ages + 1),
        change_ages=np.where(has_changed, 0, old.change_ages + 1),
    )
    return build_named_table(profiles.names, accepted, np.flatnonzero(~profiles.is_category))


def get_accepted_means(table: NamedTable | None, feature_names: Sequence[str]) -> np.ndarray | None:
    return _Accepted(*select_fields(table, feature_names, len(_Accepted._fields))).means if table else None


def _find_sentinels(profiles: ColumnProfiles, accepted: _Accepted) -> tuple[np.ndarray, np.ndarray]:
    """Return each column's distant value, or NaN, and its share, if the column has the variance that it would cause.

    The candidates are the extreme towards which the mean has moved, with the share that explains the mean, and the
    sampled mode, which a more distant cell does not hide.
    """
    extremes = np.where(profiles.means > accepted.means, profiles.maxima, profiles.minima)
    distances = np.array([extremes, profiles.modes]) - accepted.means
    shares = np.array([(profiles.means - accepted.means) / distances[0], profiles.mode_share_bounds])
    is_sentinel = (np.abs(distances) > _MIN_SENTINEL_DISTANCE * accepted.deviations) & (shares > _MIN_SENTINEL_SHARE)
    is_sentinel &= profiles.deviations**2 > _MIN_SENTINEL_VARIANCE_RATIO * shares * (1 - shares) * distances**2
    is_extreme, is_mode = is_sentinel & (shares < 1)
    values = np.select([is_extreme, is_mode], [extremes, profiles.modes], np.nan)
    return values, np.where(is_extreme, shares[0], profiles.mode_shares)


def _find_new_values(values: np.ndarray, accepted: _Accepted) -> np.ndarray:
    majority_values = np.where(accepted.majority_ages < _MAX_AGE, accepted.majority_values, np.nan)
    is_new = (values != [accepted.common_values, accepted.second_values, majority_values]).all(axis=0)
    return np.asarray(is_new & ~np.isnan(values))


def _group_categories(feature_names: list[str]) -> dict[str, list[int]]:
    """Return the indices of the features of each categorical column. `model.encoding` defines their names."""
    columns = {name.removesuffix("=other") for name in feature_names if name.endswith("=other")}
    groups = defaultdict(list)
    for index, name in enumerate(feature_names if columns else ()):
        prefixes = (name[:end] for end, character in enumerate(name) if character == "=")
        if (column := next(filter(columns.__contains__, prefixes), None)) is not None:
            groups[column].append(index)
    return groups
