"""A coordinator replica's Prometheus metrics.

Counters and histograms count what this process did. Gauges are computed at each scrape from a `ReplicaReadings`, so a
former leader exports no stale values. Labels never hold shard or worker names, whose number is unbounded.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import GaugeMetricFamily

from detnewton.formats.reports import (
    Outcome,
    Progress,
    RetrainState,
    RoundKind,
    RoundSummary,
    ServedEvaluation,
    WeightDiagnostics,
)
from detnewton.model import Model
from detnewton.training.retrain.messages import RejectionReason

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_FINAL_STATES = (RetrainState.PUBLISHED, RetrainState.REJECTED, RetrainState.FAILED)
_TRAINED_TIME_HELP = "Unix time at which the model in service was trained."
_SERVED_GAUGES = (
    ("log_loss", "log_loss", "Log-loss of the model in service on the last new snapshot."),
    ("normalized_entropy", "normalized_entropy", "That log-loss over the entropy of the snapshot's click rate."),
    ("calibration_ratio", "calibration", "Predicted over actual clicks in the last new snapshot."),
    ("auc", "auc", "AUC of the model in service on the last new snapshot."),
    ("version", "version", "The version that was scored on the last new snapshot."),
)
"""The name's suffix, the field of `ServedEvaluation`, and the description."""
_ROUND_BUCKETS = (0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 60, 120, 300)
_RETRAIN_BUCKETS = (1, 3, 10, 30, 60, 120, 300, 600, 1200, 3600)


@dataclass(frozen=True, kw_only=True)
class ModelMetrics:
    name: str
    published_version: int | None
    trained_time: float | None
    published_coverage: float | None
    max_age_seconds: float | None
    """None for a model that is neither configured nor scheduled."""
    last_outcome: RetrainState | None
    served_evaluation: ServedEvaluation | None = None
    suspended_site_count: int | None = None
    """The sites whose rows the model in service lacks."""


@dataclass(frozen=True, kw_only=True)
class ReplicaReadings:
    """What a replica knows at the time of a scrape. A value of None exports no sample."""

    is_leader: bool
    is_ready: bool
    replica_count: int | None = None
    live_replica_count: int | None = None
    worker_counts: dict[str, int] = field(default_factory=dict)
    """Workers connected to this replica, by site."""
    expected_worker_counts: dict[str, int] | None = None
    """None if the leader did not answer. `failed_worker_counts` is then unknown too."""
    failed_worker_counts: dict[str, int] = field(default_factory=dict)
    latest_version: int | None = None
    latest_round: RoundSummary | None = None
    weights: WeightDiagnostics | None = None
    """Of the latest retrain's last determinantal round. A retrain usually ends with a round of another kind."""
    published_model: Model | None = None
    trained_time: float | None = None
    """Unix time at which the coefficients of `published_model` were computed."""
    last_outcome: RetrainState | None = None
    """The state of the most recently finished publishing retrain. Like the four fields above, it is of `default`."""
    models: list[ModelMetrics] = field(default_factory=list)
    progress: Progress | None = None
    """The active retrain's; None on a follower and on an idle leader."""
    has_yielded_retrain: bool = False
    """A delayed retrain is queued behind the active one."""
    has_delayed_retrain: bool = False
    """One of the running retrains is delayed."""
    has_delayed_commit: bool = False
    """A write of this replica has failed, and the active retrain is delayed."""
    retrain_age_seconds: float | None = None
    deadline_seconds: float | None = None
    disk_free_bytes: int | None = None
    disk_size_bytes: int | None = None


def _list_gauge_values(state: ReplicaReadings) -> Iterator[tuple[str, str, float | None]]:
    yield "leader", "1 if this replica leads.", state.is_leader
    yield "ready", "1 if this replica has confirmed that it is current.", state.is_ready
    yield "replicas", "Configured replicas.", state.replica_count
    yield "live_replicas", "Ready replicas that this replica can reach.", state.live_replica_count
    yield "latest_version", "The highest saved version.", state.latest_version
    yield "published_timestamp_seconds", _TRAINED_TIME_HELP, state.trained_time
    yield "retrain_age_seconds", "Age of the oldest unfinished retrain.", state.retrain_age_seconds
    yield "retrain_deadline_seconds", "The age at which a retrain is late.", state.deadline_seconds
    yield "disk_free_bytes", "Free space in the data directory's file system.", state.disk_free_bytes
    yield "disk_size_bytes", "Size of the data directory's file system.", state.disk_size_bytes
    if model := state.published_model:
        yield "published_version", "The version in service.", model.version
        yield "published_coverage_ratio", "Share of its snapshot that the published model declares.", model.coverage
        yield "published_missing_shards", "Shards that the published model omits.", len(model.missing_shards)
        yield "published_rounds", "Rounds that the published model took.", model.round_count
        yield "published_pooled_rounds", "Pooled rounds that the published model took.", model.pooled_round_count
    is_delayed = state.progress.state == RetrainState.DELAYED if state.progress else None
    is_delayed = state.has_yielded_retrain or state.has_delayed_retrain or state.has_delayed_commit or is_delayed
    yield "retrain_delayed", "1 if the active retrain or a queued one is delayed.", is_delayed
    if progress := state.progress:
        yield "retrain_round", "The open round's number; 0 while the workers list files.", progress.round_number
        coverage = progress.coverage if progress.is_coverage_known else None
        yield "retrain_coverage_ratio", "Share of the snapshot that has reported in the open round.", coverage
        yield "retrain_awaited_shards", "Shards that the open round awaits.", len(progress.awaited_shards)
        yield "retrain_shard_errors", "Shards that reported an error.", len(progress.shard_errors)
    if summary := state.latest_round:
        yield "round_loss", "The objective in the latest round.", summary.loss
        yield "round_gap_estimate", "Estimated relative gap in the latest round.", summary.gap_estimate
        yield "round_coverage_ratio", "Share of the snapshot counted in the latest round.", summary.coverage
    if weights := state.weights:
        yield "weight_exponent", "Determinant exponent: 1 is untempered, 0 the plain mean.", weights.exponent
        yield "weight_effective_share_ratio", "Effective share of the data.", weights.effective_share
        yield "weight_largest_ratio", "The largest normalized weight.", weights.largest_weight
        yield "weight_log_determinant_range", "Largest minus smallest log-determinant.", weights.log_determinant_range


@dataclass(frozen=True)
class _StateCollector:
    state: ReplicaReadings

    def collect(self) -> Iterator[GaugeMetricFamily]:
        for name, description, value in _list_gauge_values(self.state):
            if value is not None:
                yield GaugeMetricFamily(f"detnewton_{name}", description, float(value))
        workers = GaugeMetricFamily("detnewton_connected_workers", "Connected workers.", labels=["site"])
        expected = GaugeMetricFamily("detnewton_expected_workers", "Connected or missing workers.", labels=["site"])
        failed = GaugeMetricFamily("detnewton_failed_workers", "Connected workers with an error.", labels=["site"])
        for site in sorted(self.state.worker_counts | (self.state.expected_worker_counts or {})):
            workers.add_metric([site], self.state.worker_counts.get(site, 0))
            if self.state.expected_worker_counts is not None:
                expected.add_metric([site], self.state.expected_worker_counts.get(site, 0))
                failed.add_metric([site], self.state.failed_worker_counts.get(site, 0))
        yield from (workers, expected, failed)
        outcome = GaugeMetricFamily("detnewton_last_retrain_state", "1 for the last retrain's end.", labels=["state"])
        for final_state in _FINAL_STATES if self.state.is_ready else ():
            outcome.add_metric([final_state.value], final_state == self.state.last_outcome)
        yield outcome
        yield from _collect_model_gauges(self.state.models)
        yield from _collect_served_gauges(
            {model.name: model.served_evaluation for model in self.state.models if model.served_evaluation}
        )


def _collect_served_gauges(evaluations: dict[str, ServedEvaluation]) -> Iterator[GaugeMetricFamily]:
    for suffix, field_name, description in _SERVED_GAUGES:
        family = GaugeMetricFamily(f"detnewton_model_served_{suffix}", description, labels=["model"])
        for name, evaluation in evaluations.items():
            if (value := getattr(evaluation, field_name)) is not None:
                family.add_metric([name], value)
        yield family
    for kind, field_name in (("predicted", "predicted_rate"), ("actual", "click_rate")):
        description = f"The {kind} click rate in a bin of the calibration curve."
        family = GaugeMetricFamily(f"detnewton_model_served_bin_{kind}_ratio", description, labels=["model", "bin"])
        for name, evaluation in evaluations.items():
            for index, item in enumerate(evaluation.calibration_bins):
                family.add_metric([name, str(index)], getattr(item, field_name))
        yield family


def _collect_model_gauges(models: list[ModelMetrics]) -> Iterator[GaugeMetricFamily]:
    versions = GaugeMetricFamily("detnewton_model_published_version", "The version in service.", labels=["model"])
    times = GaugeMetricFamily("detnewton_model_published_timestamp_seconds", _TRAINED_TIME_HELP, labels=["model"])
    outcomes = GaugeMetricFamily(
        "detnewton_model_last_retrain_state", "1 for the last publishing retrain's end.", labels=["model", "state"]
    )
    coverages = GaugeMetricFamily(
        "detnewton_model_published_coverage_ratio", "Share of its snapshot that the model declares.", labels=["model"]
    )
    suspended_sites = GaugeMetricFamily(
        "detnewton_model_published_suspended_sites", "Sites that the model and its coverage omit.", labels=["model"]
    )
    max_ages = GaugeMetricFamily(
        "detnewton_model_max_age_seconds", "The schedule's interval plus the deadline.", labels=["model"]
    )
    for model in models:
        for family, value in (
            (versions, model.published_version),
            (times, model.trained_time),
            (coverages, model.published_coverage),
            (suspended_sites, model.suspended_site_count),
            (max_ages, model.max_age_seconds),
        ):
            if value is not None:
                family.add_metric([model.name], value)
        for final_state in _FINAL_STATES:
            outcomes.add_metric([model.name, final_state.value], final_state == model.last_outcome)
    yield from (versions, times, coverages, suspended_sites, max_ages, outcomes)


class CoordinatorMetrics:
    """One for each replica. It has its own registry, so several can live in one process."""

    def __init__(self) -> None:
        self._registry = CollectorRegistry()
        ProcessCollector(registry=self._registry)
        self._rounds = self._create_counter("rounds", "Committed rounds.", "kind")
        self._retrains = self._create_counter("retrains", "Finished retrains.", "state")
        self._rejections = self._create_counter("rejections", "Rejected submissions.", "reason")
        self._contribution_bytes = self._create_counter("contribution_bytes", "Size of accepted contributions.")
        self._root_read_bytes = self._create_counter("root_read_bytes", "Read from the root to verify workers' copies.")
        self._elections = self._create_counter("elections_won", "Times that this replica became the leader.")
        self._requests = self._create_counter("http_requests", "HTTP requests.", "route", "code")
        self._round_seconds = self._create_histogram("round_stage", "Duration of a stage.", _ROUND_BUCKETS, "stage")
        self._retrain_seconds = self._create_histogram("retrain_duration", "Duration of a retrain.", _RETRAIN_BUCKETS)
        # A series that starts at 0 lets increase() see its first increment.
        for counter, values in (
            (self._rounds, RoundKind),
            (self._retrains, (*_FINAL_STATES, RetrainState.CANDIDATE)),
            (self._rejections, RejectionReason),
        ):
            for value in values:
                counter.labels(value)

    def _create_counter(self, name: str, description: str, *labels: str) -> Counter:
        return Counter(f"detnewton_{name}", description, labels, registry=self._registry)

    def _create_histogram(self, name: str, description: str, buckets: tuple[float, ...], *labels: str) -> Histogram:
        return Histogram(f"detnewton_{name}_seconds", description, labels, registry=self._registry, buckets=buckets)

    def record_round(self, summary: RoundSummary, commit_seconds: float) -> None:
        """Count a saved round. Its rejections are counted by `record_rejection` alone."""
        self._rounds.labels(summary.kind).inc()
        self._contribution_bytes.inc(summary.contribution_bytes)
        for stage, seconds in (summary.timings | {"commit": commit_seconds}).items():
            self._round_seconds.labels(stage).observe(seconds)

    def record_outcome(self, outcome: Outcome, duration_seconds: float) -> None:
        self._retrains.labels(outcome.state).inc()
        self._retrain_seconds.observe(duration_seconds)

    def record_rejection(self, reason: RejectionReason) -> None:
        self._rejections.labels(reason).inc()

    def record_root_read(self, byte_count: int) -> None:
        self._root_read_bytes.inc(byte_count)

    def record_certificate_expiry(self, expiry_time: float) -> None:
        """Call it once, with the Unix time for the certificates that this process has loaded."""
        description = "Unix time at which this replica's certificate or the CA's expires."
        Gauge("detnewton_certificate_expiry_timestamp_seconds", description, registry=self._registry).set(expiry_time)

    def record_election(self) -> None:
        self._elections.inc()

    def record_request(self, route: str, status_code: int) -> None:
        """`route` is the pattern, such as `/v1/models/{version}`, never the request's own path."""
        self._requests.labels(route, status_code).inc()

    def render_text(self, state: ReplicaReadings) -> bytes:
        """Return the body of `GET /metrics`, of type `METRICS_CONTENT_TYPE`."""
        return generate_latest(self._registry) + generate_latest(_StateCollector(state))
