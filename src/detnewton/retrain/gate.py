"""The release gate: compares a converged model with the model in service and with the last published hour.

See journal/release-gate.md.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.gate_baseline import GateBaseline, remove_sampling
from detnewton.formats.metrics import compute_metrics
from detnewton.formats.reports import Comparison, FailedCheck, GateMeasure, GateReport
from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.metrics import (
    compute_class_weights,
    compute_entropy,
    compute_unsampled_loss,
    get_bins,
)
from detnewton.numerics.summation import sum_rows
from detnewton.optimizer.result import Convergence
from detnewton.scheduler.split_table import SplitTable

_SIGNIFICANT_DEVIATION_COUNT = 4.0
_MAX_CLICK_RATIO = 4.0


@dataclass(frozen=True)
class _Sample:
    """The training rows of a site, or of all sites, as they are in the files."""

    click_rate: float
    effective_size: float
    """The number of equally weighted rows that would be as informative."""
    click_weight_sum: float

    @property
    def effective_click_count(self) -> float:
        return self.effective_size * min(self.click_rate, 1 - self.click_rate)


def evaluate_gate(
    table: SplitTable,
    included_splits: list[int],
    result: Convergence,
    previous: GateBaseline | None,
    has_shared_files: bool,
) -> tuple[GateReport | None, GateBaseline]:
    """Return the report on a converged model (None without validation rows), and the next hour's baseline.

    Click rates are those of the newest snapshot, because a window would dilute its defects. With `has_shared_files`,
    a site's rows depend on the assignment and not on the data, so its click rate is not compared between hours.
    """
    settings, sampling_rate = table.settings, table.settings.negative_sampling_rate
    sample, site_samples = _summarize_samples(table, included_splits)
    newest_splits = [index for index in included_splits if index < table.offsets[1]]
    newest, newest_by_site = _summarize_samples(table, newest_splits)
    if has_shared_files:
        newest_by_site = {}
    baseline = GateBaseline(
        click_rate=remove_sampling(newest.click_rate, sampling_rate),
        site_click_rates={
            site: remove_sampling(item.click_rate, sampling_rate) for site, item in newest_by_site.items()
        },
        normalized_entropy=None,
        effective_click_count=sample.effective_click_count,
    )
    width = get_bins(settings.holdout_fraction > 0).statistic_count
    scores = {site: values for site, values in result.scores.items() if values[3:width].any()}
    if not scores:
        return None, baseline
    statistics = sum_rows(np.array(list(scores.values()))).reshape(-1, width)
    overall = _compare_models(statistics)
    sites = {site: _compare_models(values.reshape(-1, width)) for site, values in scores.items()}
    optimism = result.parameter_count / sample.effective_size
    previous_count = previous.effective_click_count if previous else None
    volume_ratio = min(1.0, sample.effective_click_count / previous_count) if previous_count else 1.0
    expected_loss, loss_violation = _check_loss(overall, optimism, volume_ratio, settings)
    baseline = replace(baseline, normalized_entropy=_estimate_entropy(statistics, overall, sample, optimism, settings))

    def find_changes(expected: GateBaseline) -> list[FailedCheck]:
        checks = [
            _check_information(baseline.normalized_entropy, expected.normalized_entropy, overall),
            _check_clicks(None, newest, sample, overall, expected.click_rate, settings),
            *(
                _check_clicks(site, newest_by_site[site], site_samples[site], sites[site], rate, settings)
                for site, rate in expected.site_click_rates.items()
                if len(sites) > 1 and site in sites and site in newest_by_site
            ),
        ]
        return [change for change in checks if change]

    changes = find_changes(previous) if previous else []
    if previous and changes:
        if previous.before_override and not find_changes(previous.before_override):
            changes = []
        else:
            baseline = replace(baseline, before_override=previous.before_override or previous)
    failed_checks = [check for check in (loss_violation, *changes) if check]
    report = GateReport(
        is_held_out=settings.holdout_fraction > 0,
        overall=overall,
        sites=sites,
        violations=[check.message for check in failed_checks],
        failed_checks=failed_checks,
        expected_log_loss=expected_loss,
        parameter_count=result.parameter_count,
        effective_sample_size=sample.effective_size,
    )
    return report, baseline


def _summarize_samples(table: SplitTable, included_splits: list[int]) -> tuple[_Sample, dict[str, _Sample]]:
    terms_by_site, decays = defaultdict(list), table.decays[table.shard_indices].tolist()
    for record, decay in ((table.records[index], decays[index]) for index in included_splits):
        if (summary := record.summary) and decay * summary.training_weight_sum > 0:
            weights = decay * summary.training_weight_sum, decay * summary.click_weight_sum
            terms_by_site[record.site].append((*weights, decay**2 * summary.squared_weight_sum))
    if not terms_by_site:
        raise InputError(f"snapshot {table.snapshots[0]!r} has no training row with a positive weight")

    def summarize_terms(terms: list[tuple[float, float, float]]) -> _Sample:
        weight_sum, click_weight_sum, squared_weight_sum = map(math.fsum, zip(*terms, strict=True))
        effective_size = weight_sum / squared_weight_sum * weight_sum if squared_weight_sum else 1.0
        return _Sample(click_weight_sum / weight_sum, effective_size, click_weight_sum)

    overall = summarize_terms([term for terms in terms_by_site.values() for term in terms])
    return overall, {site: summarize_terms(terms) for site, terms in sorted(terms_by_site.items())}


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
    message += f", which had {1 / volume_ratio:.3g} times the clicks" * (0 < volume_ratio < 0.5)
    measure = GateMeasure.EXPECTED_LOG_LOSS
    return expected_loss, FailedCheck(measure=measure, value=expected_loss, baseline=current_loss, message=message)


def _estimate_entropy(
    statistics: np.ndarray, comparison: Comparison, sample: _Sample, optimism: float, settings: TrainingSettings
) -> float | None:
    """Return the candidate's normalized entropy on new rows whose non-clicks are not sampled."""
    entropy, rate = comparison.candidate.normalized_entropy, settings.negative_sampling_rate
    if entropy is None:
        return None
    optimism_share = 0.0 if settings.holdout_fraction else optimism / compute_entropy(comparison.click_rate)
    if rate < 1:
        bin_center = math.log(sample.click_rate / (1 - sample.click_rate))
        loss = compute_unsampled_loss(statistics[0], get_bins(settings.holdout_fraction > 0), bin_center, rate)
        entropy = loss / compute_entropy(remove_sampling(comparison.click_rate, rate))
    return entropy + optimism_share


def _check_information(
    entropy: float | None, previous_entropy: float | None, comparison: Comparison
) -> FailedCheck | None:
    """Detect an hour whose labels no longer follow its features: no model could do well on it."""
    if entropy is None or previous_entropy is None:
        return None
    if entropy - previous_entropy <= max(0.6 * (1 - previous_entropy), _estimate_noise(comparison)):
        return None
    message = (
        f"normalized entropy rose from {previous_entropy:.4f} to {entropy:.4f}: the features barely predict the clicks"
    )
    measure = GateMeasure.NORMALIZED_ENTROPY
    return FailedCheck(measure=measure, value=entropy, baseline=previous_entropy, message=message)


def _is_click_rate_predicted(newest: _Sample, window: _Sample, comparison: Comparison) -> bool:
    """The calibration is measured on the window, so its error is attributed to the newest snapshot's clicks."""
    calibration = comparison.current.calibration if comparison.current else None
    if calibration is None or not newest.click_weight_sum:
        return False
    scale = window.click_weight_sum / newest.click_weight_sum
    margin = (scale - 1) * _estimate_noise(comparison)
    return 0.8 + margin < 1 + scale * (calibration - 1) < 1.25 - margin


def _check_clicks(
    site: str | None,
    sample: _Sample,
    window: _Sample,
    comparison: Comparison,
    previous_rate: float,
    settings: TrainingSettings,
) -> FailedCheck | None:
    """Detect a significant change of the click rate that the model in service does not predict from the features."""
    sampled_previous_rate = remove_sampling(previous_rate, 1 / settings.negative_sampling_rate)
    deviation = math.sqrt(sampled_previous_rate / sample.effective_size)
    if abs(sample.click_rate - sampled_previous_rate) <= _SIGNIFICANT_DEVIATION_COUNT * deviation:
        return None
    rate = remove_sampling(sample.click_rate, settings.negative_sampling_rate)
    is_predicted = _is_click_rate_predicted(sample, window, comparison)
    if is_predicted or settings.gate_min_click_ratio * previous_rate <= rate <= _MAX_CLICK_RATIO * previous_rate:
        return None
    cause = "clicks are missing" if rate < previous_rate else "clicks are inflated"
    subject = "the snapshot" if site is None else f"site {site!r}"
    message = (
        f"{cause}: the click rate of {subject} is {rate:.3g}, against {previous_rate:.3g} in the last published hour"
    )
    return FailedCheck(measure=GateMeasure.CLICK_RATE, value=rate, baseline=previous_rate, message=message, site=site)
