"""The release gate's decision on a converged model."""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.formats.v1.checkpoint import Checkpoint, GateBaseline
from detnewton.formats.v1.messages import STATISTIC_COUNT, Scalar
from detnewton.formats.v1.responses import Responses
from detnewton.formats.v1.settings import ShardInfo, TrainingSettings
from detnewton.numerics.summation import sum_rows

_SIGNIFICANT_DEVIATION_COUNT = 4.0
_MAX_CLICK_RATIO = 4.0


class _Metrics(msgspec.Struct, frozen=True, kw_only=True):
    log_loss: float
    normalized_entropy: float | None
    calibration: float | None
    noise: float
    """The relative sampling error allowed for a difference of log-losses."""


def compute_entropy(rate: float) -> float:
    """Return the log-loss of predicting `rate` for every row."""
    return -rate * math.log(rate) - (1 - rate) * math.log1p(-rate)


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


def evaluate_gate(checkpoint: Checkpoint) -> tuple[bool, GateBaseline]:
    """Return whether the converged checkpoint is rejected, and the next hour's baseline."""
    shards = [info for info in checkpoint.get_declared_shards() if info.training_weight_sum > 0]
    shards_by_site = {site: [info for info in shards if info.site == site] for site in {i.site for i in shards}}
    scores = {site: values for site, values in checkpoint.history[-1].scores.items() if values[3:STATISTIC_COUNT].any()}
    candidate, current = _compare_models(sum_rows(np.array(list(scores.values())))) if scores else (None, None)
    baseline = GateBaseline(
        click_rate=_compute_click_rate(shards),
        site_click_rates={site: _compute_click_rate(shards_by_site[site]) for site in sorted(shards_by_site)},
        normalized_entropy=candidate.normalized_entropy if candidate else None,
    )
    if candidate is None:
        return False, baseline
    settings, previous = checkpoint.settings, checkpoint.gate_baseline

    def has_changed(expected: GateBaseline) -> bool:
        return (
            _has_lost_information(candidate, expected)
            or _has_click_rate_changed(shards, current, expected.click_rate, settings)
            or any(
                _has_click_rate_changed(shards_by_site[site], _compare_models(scores[site])[1], rate, settings)
                for site, rate in expected.site_click_rates.items()
                if len(scores) > 1 and site in scores and site in shards_by_site
            )
        )

    if previous and has_changed(previous) and (not previous.before_override or has_changed(previous.before_override)):
        return True, replace(baseline, before_override=previous.before_override or previous)
    limit = 1 + settings.gate_max_loss_increase + candidate.noise
    return not (current is None or candidate.log_loss <= limit * current.log_loss), baseline


def _compute_click_rate(shards: list[ShardInfo]) -> float:
    click_weight = math.fsum(info.click_weight_sum or 0.0 for info in shards)
    return click_weight / math.fsum(info.training_weight_sum for info in shards)


def _compare_models(statistics: np.ndarray) -> tuple[_Metrics, _Metrics | None]:
    """Return the metrics of the candidate and of the model in service."""
    candidate, *current = map(_compute_metrics, statistics.reshape(-1, STATISTIC_COUNT))
    return candidate, current[0] if current else None


def _compute_metrics(statistics: np.ndarray) -> _Metrics:
    non_click_weight, click_weight = statistics[3:].reshape(2, -1).sum(axis=1).tolist()
    weight_sum = non_click_weight + click_weight
    log_loss, click_rate = float(statistics[1]) / weight_sum, click_weight / weight_sum
    return _Metrics(
        log_loss=log_loss,
        normalized_entropy=log_loss / compute_entropy(click_rate) if 0 < click_rate < 1 else None,
        calibration=float(statistics[2]) / click_weight if click_weight > 0 else None,
        noise=1 / math.sqrt(1 + round(statistics[0]) * min(click_rate, 1 - click_rate)),
    )


def _has_lost_information(candidate: _Metrics, previous: GateBaseline) -> bool:
    entropy, previous_entropy = candidate.normalized_entropy, previous.normalized_entropy
    if entropy is None or previous_entropy is None:
        return False
    return entropy - previous_entropy > max(0.6 * (1 - previous_entropy), candidate.noise)


def _has_click_rate_changed(
    shards: list[ShardInfo], current: _Metrics | None, previous_rate: float, settings: TrainingSettings
) -> bool:
    """Detect a significant change of the click rate that the model in service does not predict from the features."""
    rate, row_count = _compute_click_rate(shards), sum(info.training_row_count for info in shards)
    if abs(rate - previous_rate) <= _SIGNIFICANT_DEVIATION_COUNT * math.sqrt(previous_rate / row_count):
        return False
    if current and current.calibration is not None and 0.8 < current.calibration < 1.25:
        return False
    return not settings.gate_min_click_ratio * previous_rate <= rate <= _MAX_CLICK_RATIO * previous_rate
