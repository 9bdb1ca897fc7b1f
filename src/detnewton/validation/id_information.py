"""Finds id fields that have stopped predicting the labels, as after a join that gives rows the ids of other rows.

The model in service alone cannot tell that from ids whose effects have changed, nor the candidate alone from a small
snapshot. So both must show it. See journal/decisions/id-gate.md.
"""

from typing import NamedTuple

import numpy as np

from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.id_optimizer.field_sums import FieldSums
from detnewton.id_optimizer.result import FieldFits
from detnewton.id_optimizer.term_sums import compute_term_statistics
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


def measure_fields(sums: FieldSums, fits: FieldFits, window: Losses) -> FieldInformation:
    fitted, served = compute_term_statistics(sums.fitted_terms), compute_term_statistics(sums.served_terms)
    gains = np.maximum(fitted.scores + fitted.covariances / 2 - fits.grouped_counts / window.effective_size, 0.0)
    is_contradicted = -served.scores - _DEVIATION_COUNT * served.score_deviations > served.variances / 2
    return FieldInformation(fits.names, gains / compute_entropy(window.click_rate), is_contradicted)


def check_fields(fields: FieldInformation, table: NamedTable | None, max_increase: float) -> FailedCheck | None:
    """`table` is from `accept_fields`."""
    (accepted,) = np.nan_to_num(select_fields(table, fields.names, 1))
    # A slope of 1/2 leaves a quarter of the gain. A smaller sample alone also lowers the gain, but by less.
    harms = np.maximum(accepted - fields.gains, 0.0) * (fields.is_contradicted & (fields.gains < accepted / 4))
    if not harms.sum() > max_increase:
        return None
    index, other_count = int(harms.argmax()), np.count_nonzero(harms) - 1
    message = f"the ids of {fields.names[index]!r}" + f" and {other_count} more fields" * bool(other_count)
    message += f" no longer predict the clicks, which costs {harms.sum():.1%} of the log-loss"
    value, baseline = 1 - float(fields.gains[index]), 1 - float(accepted[index])
    return FailedCheck(measure=GateMeasure.NORMALIZED_ENTROPY, value=value, baseline=baseline, message=message)


def accept_fields(fields: FieldInformation) -> NamedTable:
    """Return the next `Baseline.id_gains`."""
    return build_named_table(fields.names, [fields.gains], np.arange(len(fields.names)))
