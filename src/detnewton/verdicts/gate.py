"""The release gate's report, which compares a converged model with the one in service. See journal/release-gate.md."""

import math

import numpy as np

from detnewton.formats.metrics import compute_metrics
from detnewton.formats.reports import Comparison, FailedCheck, GateMeasure, GateReport
from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.metrics import compute_class_weights, get_bins
from detnewton.numerics.summation import sum_rows
from detnewton.optimizer.result import Convergence
from detnewton.verdicts.totals import Totals


def build_report(
    result: Convergence,
    settings: TrainingSettings,
    window: Totals,
    previous_click_count: float | None,
    snapshot_checks: list[FailedCheck],
) -> GateReport | None:
    """Return None without validation rows. `snapshot_checks` are those that the newest snapshot has failed."""
    width = get_bins(settings.holdout_fraction > 0).statistic_count
    scores = {site: values for site, values in result.scores.items() if values[3:width].any()}
    if not scores:
        return None
    overall = _compare_models(sum_rows(np.array(list(scores.values()))).reshape(-1, width))
    optimism = result.parameter_count / window.effective_size
    volume_ratio = min(1.0, window.effective_click_count / previous_click_count) if previous_click_count else 1.0
    expected_loss, loss_violation = _check_loss(overall, optimism, volume_ratio, settings)
    failed_checks = [check for check in (loss_violation, *snapshot_checks) if check]
    return GateReport(
        is_held_out=settings.holdout_fraction > 0,
        overall=overall,
        sites={site: _compare_models(values.reshape(-1, width)) for site, values in scores.items()},
        violations=[check.message for check in failed_checks],
        failed_checks=failed_checks,
        expected_log_loss=expected_loss,
        parameter_count=result.parameter_count,
        effective_sample_size=window.effective_size,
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


def _estimate_noise(comparison: Comparison) -> float:
    """Return a generous relative sampling error for a difference of log-losses."""
    return 1 / math.sqrt(1 + comparison.row_count * min(comparison.click_rate, 1 - comparison.click_rate))


def _check_loss(
    comparison: Comparison, optimism: float, volume_ratio: float, settings: TrainingSettings
) -> tuple[float, FailedCheck | None]:
    """Return the candidate's expected log-loss on new rows, and the violation if the model in service has a lower one.

    A model's loss on new rows exceeds that on its training rows by `optimism` (Akaike), half of which is its excess
    over the best possible loss. The candidate has the benefit of the doubt in proportion to its `volume_ratio`.
    """
    is_held_out, measured_loss = settings.holdout_fraction > 0, comparison.candidate.log_loss
    expected_loss = measured_loss if is_held_out else measured_loss + optimism
    if comparison.current is None:
        return expected_loss, None
    current_loss = comparison.current.log_loss
    noise = _estimate_noise(comparison) * current_loss
    limit = (1 + settings.gate_max_loss_increase) * current_loss + volume_ratio * optimism
    if is_held_out:
        # What the volumes predict without drift, as far as the held-out rows allow it.
        predicted_loss = current_loss + (1 - volume_ratio) * optimism / 2
        expected_loss = min(max(predicted_loss, measured_loss - noise), measured_loss + noise)
    else:
        limit += volume_ratio * noise
    if expected_loss <= limit:
        return expected_loss, None
    message = f"the expected log-loss is {expected_loss:.6g}, against {current_loss:.6g} for the model in service"
    message += f", which had at least {1 / volume_ratio:.3g} times the clicks" * (0 < volume_ratio < 0.5)
    measure = GateMeasure.EXPECTED_LOG_LOSS
    return expected_loss, FailedCheck(measure=measure, value=expected_loss, baseline=current_loss, message=message)
