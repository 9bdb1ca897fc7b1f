"""The release gate: compares a converged model with the model in service and with the last published hour."""

import math

import numpy as np
from msgspec.structs import replace

from detnewton.formats.reports import Comparison, GateReport, Metrics
from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.metrics import STATISTIC_COUNT, compute_auc, compute_class_weights, compute_entropy
from detnewton.numerics.summation import sum_rows
from detnewton.retrain.coverage import ShardInfo
from detnewton.retrain.optimizer.checkpoint import Checkpoint, GateBaseline
from detnewton.retrain.optimizer.responses import Responses
from detnewton.retrain.task import Scalar

_SIGNIFICANT_DEVIATION_COUNT = 4.0
_MAX_CLICK_RATIO = 4.0


def sum_scores_by_site(checkpoint: Checkpoint, responses: Responses) -> dict[str, np.ndarray]:
    """Weight each shard's validation statistics by its sample weight sum, and add them by site."""
    if not responses.task.scored_points:
        return {}
    scores = responses.stack_scores()
    weighted = scores * responses.get_scalar(Scalar.WEIGHT_SUM)[:, None]
    weighted[:, ::STATISTIC_COUNT] = scores[:, ::STATISTIC_COUNT]
    site_by_shard = {info.shard: info.site for info in checkpoint.shards}
    sites = np.array([site_by_shard[shard] for shard in responses.shards])
    return {site: sum_rows(weighted[sites == site]) for site in sorted(set(sites.tolist()))}


def evaluate_gate(checkpoint: Checkpoint) -> tuple[GateReport | None, GateBaseline]:
    """Return the report on a converged checkpoint (None without validation rows), and the next hour's baseline."""
    shards = [info for info in checkpoint.get_declared_shards() if info.training_weight_sum > 0]
    shards_by_site = {site: [info for info in shards if info.site == site] for site in {i.site for i in shards}}
    scores = {site: values for site, values in checkpoint.history[-1].scores.items() if values[3:STATISTIC_COUNT].any()}
    overall = _compare_models(sum_rows(np.array(list(scores.values())))) if scores else None
    baseline = GateBaseline(
        click_rate=_compute_click_rate(shards),
        site_click_rates={site: _compute_click_rate(shards_by_site[site]) for site in sorted(shards_by_site)},
        normalized_entropy=overall.candidate.normalized_entropy if overall else None,
    )
    if overall is None:
        return None, baseline
    settings, previous = checkpoint.settings, checkpoint.gate_baseline
    sites = {site: _compare_models(values) for site, values in scores.items()}

    def find_changes(expected: GateBaseline) -> list[str]:
        checks = [
            _check_information(overall, expected),
            _check_clicks("the snapshot", shards, overall, expected.click_rate, settings),
            *(
                _check_clicks(f"site {site!r}", shards_by_site[site], sites[site], rate, settings)
                for site, rate in expected.site_click_rates.items()
                if len(sites) > 1 and site in sites and site in shards_by_site
            ),
        ]
        return [change for change in checks if change]

    changes = find_changes(previous) if previous else []
    if previous and changes:
        if previous.before_override and not find_changes(previous.before_override):
            changes = []
        else:
            baseline = replace(baseline, before_override=previous.before_override or previous)
    report = GateReport(
        is_held_out=settings.holdout_fraction > 0,
        overall=overall,
        sites=sites,
        violations=[violation for violation in (_check_loss(overall, settings), *changes) if violation],
    )
    return report, baseline


def _compute_click_rate(shards: list[ShardInfo]) -> float:
    click_weight = math.fsum(info.click_weight_sum or 0.0 for info in shards)
    return click_weight / math.fsum(info.training_weight_sum for info in shards)


def _compare_models(statistics: np.ndarray) -> Comparison:
    candidate, *current = statistics.reshape(-1, STATISTIC_COUNT)
    non_click_weight, click_weight = compute_class_weights(candidate)
    return Comparison(
        row_count=round(candidate[0]),
        click_rate=click_weight / (click_weight + non_click_weight),
        candidate=_compute_metrics(candidate),
        current=_compute_metrics(current[0]) if current else None,
    )


def _compute_metrics(statistics: np.ndarray) -> Metrics:
    non_click_weight, click_weight = compute_class_weights(statistics)
    weight_sum = non_click_weight + click_weight
    log_loss, has_both_classes = float(statistics[1]) / weight_sum, 0 < click_weight / weight_sum < 1
    return Metrics(
        log_loss=log_loss,
        normalized_entropy=log_loss / compute_entropy(click_weight / weight_sum) if has_both_classes else None,
        calibration=float(statistics[2]) / click_weight if click_weight > 0 else None,
        auc=compute_auc(statistics) if has_both_classes else None,
    )


def _estimate_noise(comparison: Comparison) -> float:
    """Return a generous relative sampling error for a difference of log-losses."""
    return 1 / math.sqrt(1 + comparison.row_count * min(comparison.click_rate, 1 - comparison.click_rate))


def _check_loss(comparison: Comparison, settings: TrainingSettings) -> str | None:
    candidate, current = comparison.candidate, comparison.current
    limit = 1 + settings.gate_max_loss_increase + _estimate_noise(comparison)
    if current is None or candidate.log_loss <= limit * current.log_loss:
        return None
    return f"log-loss is {candidate.log_loss:.6g}, against {current.log_loss:.6g} for the model in service"


def _check_information(comparison: Comparison, previous: GateBaseline) -> str | None:
    """Detect an hour whose labels no longer follow its features: no model could do well on it."""
    entropy, previous_entropy = comparison.candidate.normalized_entropy, previous.normalized_entropy
    if entropy is None or previous_entropy is None:
        return None
    if entropy - previous_entropy <= max(0.6 * (1 - previous_entropy), _estimate_noise(comparison)):
        return None
    return (
        f"normalized entropy rose from {previous_entropy:.4f} to {entropy:.4f}: the features barely predict the clicks"
    )


def _check_clicks(
    subject: str, shards: list[ShardInfo], comparison: Comparison, previous_rate: float, settings: TrainingSettings
) -> str | None:
    """Detect a significant change of the click rate that the model in service does not predict from the features."""
    rate, row_count = _compute_click_rate(shards), sum(info.training_row_count for info in shards)
    if abs(rate - previous_rate) <= _SIGNIFICANT_DEVIATION_COUNT * math.sqrt(previous_rate / row_count):
        return None
    calibration = comparison.current.calibration if comparison.current else None
    is_predicted = calibration is not None and 0.8 < calibration < 1.25
    if is_predicted or settings.gate_min_click_ratio * previous_rate <= rate <= _MAX_CLICK_RATIO * previous_rate:
        return None
    cause = "clicks are missing" if rate < previous_rate else "clicks are inflated"
    return f"{cause}: the click rate of {subject} is {rate:.3g}, against {previous_rate:.3g} in the last published hour"
