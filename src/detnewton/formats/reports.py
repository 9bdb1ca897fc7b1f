"""What the state machines report. These are served as JSON by the HTTP API."""

import enum
from typing import Self

import msgspec

MAX_LISTED_SHARD_COUNT = 1024
SNAPSHOT_WAIT_PREFIX = "waiting for the snapshot: "
"""Starts the reason of a retrain whose last listing has failed, or has found the files incomplete."""
RESERVED_FEATURES_PREFIX = "it omits the former features "
"""Starts the part of a finished retrain's reason that names `Outcome.reserved_features`."""


class RoundKind(enum.StrEnum):
    DETERMINANTAL = "determinantal"
    POOLED = "pooled"
    GRADIENT = "gradient"
    """Workers send neither a step nor a Hessian."""
    RENEWAL = "renewal"
    """After publication, workers send the Hessians that they hold, for the next retrain's reference."""


class RetrainState(enum.StrEnum):
    PENDING = "pending"
    RUNNING = "running"
    DELAYED = "delayed"
    PUBLISHED = "published"
    CANDIDATE = "candidate"
    REJECTED = "rejected"
    FAILED = "failed"


class WeightDiagnostics(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    exponent: float
    """1 is the paper's estimator, 0 the plain mean."""
    effective_sample_size: float
    effective_share: float
    largest_weight: float
    log_determinant_range: float
    log_determinant_deviation: float
    blend: float | None = None
    """Only in the rounds of release 0.1.0."""


class MoveCause(enum.StrEnum):
    DISCONNECTED = "disconnected"
    SILENT = "silent"
    FAILED = "failed"
    """The worker sent an invalid contribution."""
    SLOW = "slow"
    """The worker was projected to finish well after its peers."""


class SplitMove(msgspec.Struct, frozen=True, kw_only=True):
    """The splits of one worker that others evaluated speculatively or took over in one round."""

    round_number: int
    age_seconds: float
    """The age of the retrain when the first one started."""
    worker: str
    cause: MoveCause
    """DISCONNECTED if the worker is no longer connected, and otherwise the cause of the round's first move."""
    split_count: int
    byte_count: int
    recipient_count: int


class RoundSummary(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    retrain_id: str
    round_number: int
    epoch: int
    kind: RoundKind
    uses_reference: bool
    reason: str
    """The recorded evidence for this round's kind."""
    shards: list[str]
    """The shards that are counted in full; at most `MAX_LISTED_SHARD_COUNT`, like `absent_shards`."""
    absent_shards: list[str]
    coverage: float
    """The smaller of the row share and the sample weight share, of the whole snapshot."""
    loss: float | None
    """The exact objective of the newest accepted point; None before the first."""
    gap_estimate: float | None
    weights: WeightDiagnostics | None
    rejections: dict[str, int]
    contribution_bytes: int
    timings: dict[str, float]
    """Seconds: from the request to the `median` worker's answer, to the `quorum`, and to the close (`gather`)."""
    slowest_shards: dict[str, float]
    """Response seconds of the slowest few workers of each site, by shard or, in a pool, by worker name."""
    worker_count: int = 0
    """The workers whose contributions are counted."""
    read_byte_counts: dict[str, int] = {}
    """By worker: the bytes that it read from storage since the previous round."""
    moved_split_count: int = 0
    moves: list[SplitMove] = []
    """The last 100 of this round, oldest first."""
    reopen_count: int = 0
    """How often the request was repeated, because the included splits had changed."""
    unlisted_shard_count: int = 0
    unlisted_absent_count: int = 0
    """How many names `shards` and `absent_shards` omit."""


class Metrics(msgspec.Struct, frozen=True, kw_only=True):
    """Undefined values (rows of one class only) are None."""

    log_loss: float
    normalized_entropy: float | None
    calibration: float | None
    auc: float | None


class Evaluation(Metrics, frozen=True, kw_only=True):
    """A model's metrics, with the rows that they were measured on."""

    row_count: int
    click_rate: float

    @classmethod
    def from_metrics(cls, metrics: Metrics, row_count: int, click_rate: float) -> Self:
        return cls(**msgspec.structs.asdict(metrics), row_count=row_count, click_rate=click_rate)


class CalibrationBin(msgspec.Struct, frozen=True, kw_only=True):
    """The rows in one range of predictions."""

    weight_sum: float
    predicted_rate: float
    click_rate: float


class ServedEvaluation(Evaluation, frozen=True, kw_only=True):
    """The metrics of the model that was in service when a retrain began, on all rows of its newest snapshot."""

    version: int
    snapshot: str
    weight_sum: float
    is_in_sample: bool
    """That version was trained on this snapshot, or on the files that it has replaced."""
    is_estimate: bool
    """Some rows were beyond the workers' memory, and their summaries were scored."""
    calibration_bins: list[CalibrationBin]
    """Up to 10 of about equal weight, by ascending prediction."""


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    row_count: int
    click_rate: float
    candidate: Metrics
    current: Metrics | None


class GateMeasure(enum.StrEnum):
    EXPECTED_LOG_LOSS = "expected_log_loss"
    NORMALIZED_ENTROPY = "normalized_entropy"
    CLICK_RATE = "click_rate"
    SITE_SHARE = "site_share"
    COLUMN_SCALE = "column_scale"
    BASELINE = "baseline"


class FailedCheck(msgspec.Struct, frozen=True, kw_only=True):
    measure: GateMeasure
    value: float
    baseline: float
    """For the log-loss, that of the model in service; otherwise the nearest value among accepted snapshots."""
    message: str
    site: str | None = None


class GateReport(msgspec.Struct, frozen=True, kw_only=True):
    is_held_out: bool
    overall: Comparison
    sites: dict[str, Comparison]
    violations: list[str]
    expected_log_loss: float | None = None
    """The candidate's on new rows, which the gate compares with the log-loss of the model in service."""
    parameter_count: float | None = None
    """The effective number, after the penalty's shrinkage."""
    effective_sample_size: float | None = None
    failed_checks: list[FailedCheck] = []
    """The numbers behind `violations`."""


class Outcome(msgspec.Struct, frozen=True, kw_only=True):
    """The end of a retrain: PUBLISHED, CANDIDATE, REJECTED or FAILED."""

    state: RetrainState
    reason: str
    is_input_error: bool = False
    gate: GateReport | None = None
    shard_errors: dict[str, str] = {}
    """The cause for each of the model's `missing_shards`, or each shard that failed the retrain; at most 100."""
    damaged_snapshots: dict[str, str] = {}
    """The cause for each older snapshot without which the retrain could have continued."""
    served_evaluation: ServedEvaluation | None = None
    reserved_features: list[str] | msgspec.UnsetType = msgspec.UNSET
    """The columns of the model in service that the retrain has omitted because they are reserved."""
    logical_time: tuple[str, int] | msgspec.UnsetType | None = msgspec.UNSET
    """In an entry: the scale and the value of the snapshot's time, if it has one. Release 0.5.0 does not state it."""
    snapshot_pattern: str | msgspec.UnsetType = msgspec.UNSET
    snapshot_key: str | msgspec.UnsetType = msgspec.UNSET
    """`snapshot_pattern` and `snapshot_key`, which identifies its files, are stated together with `logical_time`."""


class WorkerState(enum.StrEnum):
    LISTING = "listing"
    """Its inventory has not arrived."""
    IDLE = "idle"
    """It has no splits."""
    WORKING = "working"
    SLOW = "slow"
    SILENT = "silent"
    ANSWERED = "answered"
    FAILED = "failed"
    DISCONNECTED = "disconnected"


class WorkerActivity(msgspec.Struct, frozen=True, kw_only=True):
    """One worker's part in the open round."""

    worker: str
    site: str
    state: WorkerState
    split_count: int
    byte_count: int
    completed_share: float
    busy_seconds: float
    read_byte_count: int
    """Read from storage in this retrain."""
    error: str = ""


class Progress(msgspec.Struct, frozen=True, kw_only=True):
    """The live state of an unfinished retrain: RUNNING or DELAYED."""

    state: RetrainState
    reason: str
    round_number: int
    """0 while the workers list their files. They load in round 1."""
    coverage: float
    awaited_shards: list[str]
    shard_errors: dict[str, str]
    rejections: dict[str, int]
    workers: list[WorkerActivity] = []
    moves: list[SplitMove] = []
    """The most recent ones, oldest first."""
    is_coverage_known: bool = True
    """False, with a `coverage` of 0, while the snapshot's size has no upper bound."""
    lacks_files: bool = False
    """The newest snapshot cannot reach the minimum coverage with the files that the root or a worker has listed."""
