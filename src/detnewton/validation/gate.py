"""The release gate's report, which compares a converged model with the one in service.

See journal/decisions/release-gate.md.
"""

import numpy as np

from detnewton.formats.metrics import compute_metrics
from detnewton.formats.reports import Comparison, FailedCheck, GateMeasure, GateReport
from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.metrics import compute_class_weights, get_bins
from detnewton.numerics.summation import sum_rows
from detnewton.optimizer.result import Convergence
from detnewton.validation.loss_check import LossComparison


def check_loss(comparison: LossComparison | None, max_increase: float) -> FailedCheck | None:
    """Return the violation unless there is evidence that the candidate is not worse than the model in service."""
    measure = GateMeasure.EXPECTED_LOG_LOSS
    if comparison is None:
        message = "the model cannot be compared with the one in service: no scored rows of both labels"
        return FailedCheck(measure=measure, value=0.0, baseline=0.0, message=message)
    if comparison.input_change.lacks_coefficients:
        message = (
            "the model cannot be compared with the one in service, whose coefficient file is lost; "
            "check the model and run `detnewton model override`"
        )
        return FailedCheck(measure=measure, value=0.0, baseline=0.0, message=message)
    change, current_loss = comparison.estimate_change(), comparison.window.current or 0.0
    if change.is_verified and change.expected <= max_increase:
        return None
    expected_loss, volume_ratio = (1 + change.expected) * current_loss, comparison.volume_ratio
    message = f"the expected log-loss is {expected_loss:.6g}, against {current_loss:.6g} for the model in service"
    inputs = comparison.input_change
    if inputs.has_unknown_mean:
        message = (
            f"the model cannot be compared with the one in service, whose column {inputs.absent_columns[0]!r} has left "
            "the files and has no stored mean; check the model and run `detnewton model override`"
        )
    elif not change.is_verified:
        message = (
            f"the rows are too few for {comparison.parameter_count:.0f} effective parameters (raise window or l2), so "
            "nothing shows that the model is as good as the one in service"
        )
    message += f", which had {1 / volume_ratio:.3g} times the clicks" * (0 < volume_ratio < 0.5)
    message += "; most of its clicks are duplicate rows" * comparison.has_duplicates
    if omitted_columns := [name for name in inputs.omitted_columns if name not in inputs.changed_roles]:
        column, *others = omitted_columns
        message += f"; the settings omit its column {column!r}" + f" and {len(others)} more" * bool(others)
    if inputs.changed_roles:
        column, *others = inputs.changed_roles
        message += f"; its column {column!r} has become {inputs.changed_roles[column]}"
        message += f", and {len(others)} more have another type" * bool(others)
    if not (inputs.omitted_columns or inputs.adds_offset) and comparison.bound_omitted_feature_loss() > max_increase:
        message += "; categories that it uses have too few rows for coefficients of their own"
    return FailedCheck(measure=measure, value=expected_loss, baseline=current_loss, message=message)


def build_report(
    result: Convergence, settings: TrainingSettings, comparison: LossComparison | None, checks: list[FailedCheck]
) -> GateReport | None:
    """Return None without validation rows, or if `settings` ask for none. `checks` are those that have failed."""
    width = get_bins(settings.holdout_fraction > 0).statistic_count
    model_count = 1 if comparison and comparison.input_change.has_unknown_mean else 2
    scores = {site: values[: model_count * width] for site, values in result.scores.items() if values[3:width].any()}
    if not scores or not (settings.gate or settings.holdout_fraction):
        return None
    overall = _compare_models(sum_rows(np.array(list(scores.values()))).reshape(-1, width))
    expected_loss = overall.candidate.log_loss
    if comparison and overall.current:
        expected_loss = (1 + comparison.estimate_change().expected) * overall.current.log_loss
    elif comparison and not settings.holdout_fraction:
        expected_loss += comparison.optimism
    return GateReport(
        is_held_out=settings.holdout_fraction > 0,
        overall=overall,
        sites={site: _compare_models(values.reshape(-1, width)) for site, values in scores.items()},
        violations=[check.message for check in checks],
        failed_checks=checks,
        expected_log_loss=expected_loss,
        parameter_count=result.parameter_count,
        effective_sample_size=comparison.window.effective_size if comparison else None,
    )


def _compare_models(statistics: np.ndarray) -> Comparison:
    candidate, *current = statistics
    non_click_weight, click_weight = compute_class_weights(candidate)
    return Comparison(
        row_count=round(candidate[0]),
        click_rate=click_weight / (click_weight + non_click_weight),
        candidate=compute_metrics(candidate),
        current=compute_metrics(current[0]) if current else None,
    )
