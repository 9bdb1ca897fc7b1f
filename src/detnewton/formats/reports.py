"""What the state machines report. These are served as JSON by the HTTP API."""

import enum

import msgspec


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


class WeightDiagnostics(msgspec.Struct, frozen=True, kw_only=True):
    exponent: float
    """1 is the paper's estimator, 0 the plain mean."""
    effective_sample_size: float
    effective_share: float
    largest_weight: float
    log_determinant_range: float
    log_determinant_deviation: float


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
    """The shards counted."""
    absent_shards: list[str]
    coverage: float
    """The smaller of the row share and the sample weight share, of the whole snapshot."""
    loss: float
    gap_estimate: float | None
    weights: WeightDiagnostics | None
    rejections: dict[str, int]
    contribution_bytes: int
    timings: dict[str, float]
    """Seconds: `quorum` (request to minimum coverage) and `gather` (request to close)."""
    slowest_shards: dict[str, float]
    """Response seconds of the slowest few shards of each site."""


class Metrics(msgspec.Struct, frozen=True, kw_only=True):
    """Undefined values (rows of one class only) are None."""

    log_loss: float
    normalized_entropy: float | None
    calibration: float | None
    auc: float | None


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    row_count: int
    click_rate: float
    candidate: Metrics
    current: Metrics | None


class GateReport(msgspec.Struct, frozen=True, kw_only=True):
    is_held_out: bool
    overall: Comparison
    sites: dict[str, Comparison]
    violations: list[str]


class Outcome(msgspec.Struct, frozen=True, kw_only=True):
    """The end of a retrain: PUBLISHED, CANDIDATE, REJECTED or FAILED."""

    state: RetrainState
    reason: str
    is_input_error: bool = False
    gate: GateReport | None = None


class Progress(msgspec.Struct, frozen=True, kw_only=True):
    """The live state of an unfinished retrain: RUNNING or DELAYED."""

    state: RetrainState
    reason: str
    round_number: int
    """0 while the workers load."""
    coverage: float
    awaited_shards: list[str]
    shard_errors: dict[str, str]
    rejections: dict[str, int]
