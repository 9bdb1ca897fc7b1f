"""Finds id fields that have stopped predicting the labels, as after a join that gives rows the ids of other rows.

The model in service alone cannot tell that from ids whose effects have changed, nor the candidate alone from a small
snapshot. So both must show it. In a window, the candidate cannot learn renumbered ids either, but
the labels of rows with the same id still correlate. See journal/decisions/id-gate.md.
"""

from typing import NamedTuple

import numpy as np

from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.id_optimizer.field_sums import FieldSums
from detnewton.id_optimizer.result import FieldFits
from detnewton.id_optimizer.term_sums import compute_term_statistics, estimate_effect_variances
from detnewton.numerics.metrics import compute_entropy
from detnewton.validation.named_table import NamedTable, build_named_table, select_fields
from detnewton.validation.overfitting import Losses

_DEVIATION_COUNT = 3.0


class FieldInformation(NamedTuple):
    """Of one snapshot. The arrays have a value for each field."""

    names: list[str]
    gains: np.ndarray
    """The share of the log-loss on new rows that the field removes in the candidate, to second order."""
    is_contradicted: np.ndarray
    """Beyond sampling noise, the labels' slope on its term in the model in service is nearer to 0 than to 1."""
    effect_variances: np.ndarray
    variance_errors: np.ndarray
    """See `estimate_effect_variances`."""


class AcceptedFields(NamedTuple):
    """`Baseline.id_gains` and `Baseline.id_effect_variances`."""

    gains: NamedTable | None
    effect_variances: NamedTable | None


def measure_fields(sums: FieldSums, fits: FieldFits, window: Losses) -> FieldInformation:
    fitted, served = compute_term_statistics(sums.fitted_terms), compute_term_statistics(sums.served_terms)
    gains = np.maximum(fitted.scores + fitted.covariances / 2 - fits.grouped_counts / window.effective_size, 0.0)
    is_contradicted = -served.scores - _DEVIATION_COUNT * served.score_deviations > served.variances / 2
    variances = estimate_effect_variances(sums.get_pair_sums())
    return FieldInformation(fits.names, gains / compute_entropy(window.click_rate), is_contradicted, *variances)


def check_fields(fields: FieldInformation, table: AcceptedFields, max_increase: float) -> FailedCheck | None:
    """Compare with the snapshot of the model in service."""
    variances, errors = select_fields(table.effect_variances, fields.names, 2)
    has_effects = (
        fields.effect_variances - _DEVIATION_COUNT * fields.variance_errors > np.maximum(variances, errors) / 4
    )
    return _check_gains(fields, table, fields.is_contradicted & ~has_effects, max_increase)


def check_against_peer(fields: FieldInformation, table: AcceptedFields, max_increase: float) -> FailedCheck | None:
    """Compare with another snapshot of a first window, which has no model in service to contradict."""
    variances, errors = select_fields(table.effect_variances, fields.names, 2)
    margins = _DEVIATION_COUNT * np.hypot(fields.variance_errors, errors / 4)
    return _check_gains(fields, table, fields.effect_variances + margins < variances / 4, max_increase)


def _check_gains(
    fields: FieldInformation, table: AcceptedFields, is_suspect: np.ndarray, max_increase: float
) -> FailedCheck | None:
    (accepted,) = np.nan_to_num(select_fields(table.gains, fields.names, 1))
    # A slope of 1/2 leaves a quarter of the gain. A smaller sample alone also lowers the gain, but by less.
    harms = np.maximum(accepted - fields.gains, 0.0) * (is_suspect & (fields.gains < accepted / 4))
    if not harms.sum() > max_increase:
        return None
    index, other_count = int(harms.argmax()), np.count_nonzero(harms) - 1
    message = f"the ids of {fields.names[index]!r}" + f" and {other_count} more fields" * bool(other_count)
    message += f" no longer predict the clicks, which costs {harms.sum():.1%} of the log-loss"
    value, baseline = 1 - float(fields.gains[index]), 1 - float(accepted[index])
    return FailedCheck(measure=GateMeasure.NORMALIZED_ENTROPY, value=value, baseline=baseline, message=message)


def accept_fields(fields: FieldInformation) -> AcceptedFields:
    indices, variances = np.arange(len(fields.names)), [fields.effect_variances, fields.variance_errors]
    return AcceptedFields(*(build_named_table(fields.names, values, indices) for values in ([fields.gains], variances)))
