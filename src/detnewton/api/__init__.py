"""The HTTP API's body types and limits. `routes` has the route table, and `openapi` the description."""

import enum
from typing import Annotated

import msgspec
from msgspec import Meta

from detnewton.config.consensus import ReplicaConfig
from detnewton.config.coordinator import ScheduleSettings
from detnewton.formats.reports import GateReport, Progress, RetrainState, RoundKind, ServedEvaluation, WeightDiagnostics
from detnewton.formats.settings import DEFAULT_MODEL, ManifestEntry, ModelName, TrainingSettings
from detnewton.model import Model

MAX_BODY_BYTES = 8 * 1024 * 1024
MAX_COLUMN_NAME_BYTES = 1024
"""Of `label`, `weight` and `offset`."""
HEARTBEAT_SECONDS = 1.5
HEARTBEAT_OPTION = "detnewton-heartbeat"
"""In a long poll's `Connection` header, it requests heartbeats. An HTTP proxy, which may drop them, removes it."""
HEARTBEAT_HEADER = "X-Detnewton-Heartbeat-Seconds"
"""In the response to a long poll whose `HEARTBEAT_OPTION` has reached the replica."""
UNCONFIRMED_HEADER = "X-Detnewton-Unconfirmed"
"""In a response to `allow_unconfirmed` from a replica without a quorum: a newer version may exist."""
CHANNEL_VERSION_HEADER = "X-Detnewton-Channel-Version"
"""In a 204 for a channel: its version, or 0. In a long poll: the version below which the poll ends, as on deletion."""
LEADER_HEADER = "X-Detnewton-Leader-Url"
"""In a follower's answer to a long poll of a model: the leader's URL, which the client's failover tries last."""
REPLICA_URLS_HEADER = "X-Detnewton-Replica-Urls"
"""In the answer to an authorized request over TLS: the current replicas' URLs, separated by spaces."""
EPOCH_HEADER = "X-Detnewton-Leader-Epoch"
"""Marks a write that is forwarded to the leader, and the leader's response to a long poll."""
MAX_WAIT_SECONDS = 300.0
MAX_LIST_LENGTH = 200
MAX_SHARD_COUNT = 10_000
MAX_VERSION = 2**53
FINISHED_STATES = frozenset(
    {RetrainState.PUBLISHED, RetrainState.CANDIDATE, RetrainState.REJECTED, RetrainState.FAILED}
)

SnapshotName = Annotated[str, Meta(min_length=1, max_length=255)]


class ErrorCode(enum.StrEnum):
    INVALID_REQUEST = "invalid_request"
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    METHOD_NOT_ALLOWED = "method_not_allowed"
    CONFLICT = "conflict"
    TOO_LARGE = "too_large"
    INTERNAL = "internal"
    UNAVAILABLE = "unavailable"


HTTP_STATUS = {
    ErrorCode.INVALID_REQUEST: 400,
    ErrorCode.UNAUTHENTICATED: 401,
    ErrorCode.FORBIDDEN: 403,
    ErrorCode.NOT_FOUND: 404,
    ErrorCode.METHOD_NOT_ALLOWED: 405,
    ErrorCode.CONFLICT: 409,
    ErrorCode.TOO_LARGE: 413,
    ErrorCode.INTERNAL: 500,
    ErrorCode.UNAVAILABLE: 503,
}


class ErrorBody(msgspec.Struct, frozen=True):
    """The body of every error response. After `unavailable`, try another replica."""

    error: ErrorCode
    message: str


class RetrainRequest(TrainingSettings, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Send only the fields to be set: an omitted setting takes the value that is configured for the model."""

    snapshot: SnapshotName
    model: ModelName = DEFAULT_MODEL
    publish: bool = True
    """False trains a candidate, which changes no channel until it is promoted."""
    manifest: Annotated[list[ManifestEntry], Meta(min_length=1, max_length=MAX_SHARD_COUNT)] | None = None
    """The snapshot's shards. If omitted, the coordinator derives them from the files or the configuration."""
    files: Annotated[list[str], Meta(min_length=1, max_length=MAX_SHARD_COUNT)] | None = None
    """The snapshot's Parquet files, relative to the root. `snapshot` is then only a name."""
    initial_model: Model | None = None
    """Replaces the published model as the warm start. It is not part of the retrain id."""
    baseline_version: Annotated[int, Meta(ge=0, le=MAX_VERSION)] | None = None
    """For a candidate: replaces the model in service in the warm start, the gate and `served_evaluation`. 0 is none."""
    allow_older: bool = False
    """Accept the snapshot although a newer one is published or queued, and let its model replace the newer one."""
    allow_label_change: bool = False
    """Accept a `label` other than that of the published model or of a queued retrain."""
    snapshot_pattern: Annotated[str, Meta(min_length=1, max_length=200)] | None = None
    """The format of the series' names, which orders them: `strftime` directives, and `%N` for a counter."""
    logical_time: Annotated[int, Meta(ge=0, le=2**63 - 1)] | None = None
    """The snapshot's Unix time or counter, if its name does not state it."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self.validate_condition()


class RetrainCreated(msgspec.Struct, frozen=True):
    id: str


class RoundOverview(msgspec.Struct, frozen=True, kw_only=True):
    """A committed round without its per-shard lists."""

    version: int
    round_number: int
    kind: RoundKind
    uses_reference: bool
    shard_count: int
    absent_shard_count: int
    coverage: float
    loss: float | None
    gap_estimate: float | None
    weights: WeightDiagnostics | None
    rejections: dict[str, int]
    contribution_bytes: int
    timings: dict[str, float]
    """Seconds: the summary's `median`, `quorum` and `gather`, and `combine` for computing the step."""
    committed_at: float
    """Unix time."""
    worker_count: int = 0
    moved_split_count: int = 0
    """The splits for which a speculative task was started."""
    slowest_worker: str | None = None
    """The last worker to answer: its shard or, in a pool, its name."""
    slowest_worker_seconds: float | None = None


class SlowestWorker(msgspec.Struct, frozen=True, kw_only=True):
    """The worker for which a retrain's rounds waited longest."""

    worker: str
    lag_seconds: float
    """Behind the median worker, summed over the rounds in which it was the last to answer."""


class RetrainStatus(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    snapshot: str
    state: RetrainState
    reason: str
    round_count: int
    rounds: list[RoundOverview]
    """The rounds committed so far; the last 100 of a longer retrain, and only the last once its record has expired."""
    version: int | None
    """The version of the retrain's newest model. When `state` is `published`, it is the published version."""
    is_input_error: bool
    gate: GateReport | None
    served_evaluation: ServedEvaluation | None = None
    """The metrics of the previous model on this snapshot. None without one, or until the optimizer has ended."""
    shard_errors: dict[str, str] = {}
    """Why shards are missing from the finished retrain."""
    skipped_snapshots: dict[str, str] = {}
    """The older snapshots that the window skips, each with its cause."""
    settings: TrainingSettings | None
    """None if they are very large, or once the record has expired."""
    attempt: int
    submitted_at: float
    finished_at: float | None
    """`submitted_at` and `finished_at` are Unix times."""
    age_seconds: float
    """From submission until now, or until the retrain finished."""
    deadline_seconds: float
    progress: Progress | None
    """The leader's live view of a running or delayed retrain; None if the leader did not answer."""
    cursor: str
    """Changes with the state, the reason and the rounds. Pass it as `after` to long-poll for the next change."""
    model: str = DEFAULT_MODEL
    publish: bool = True
    replaced_by: int | None = None
    """Set if `state` is `published` but the model is no longer in service: the version that is, or 0 if none is."""
    follow_up_id: str | None = None
    """Equal to `id` if this attempt repeats one that left data out."""
    slowest_worker: SlowestWorker | None = None
    logical_time: int | None = None
    """Of the snapshot: Unix seconds or a counter. None if nothing orders it, or once the record has expired."""
    files_digest: str | None = None
    """Equal for attempts on the same files. None until they are listed, or once the record has expired."""
    suspended_sites: list[str] = []
    """The retrain omits their files, which no `coverage` counts."""
    is_cancelled: bool = False
    """`state` is `failed` because an operator has cancelled the retrain, or paused its schedule."""
    is_expired: bool = False
    """The record has expired. `submitted_at` then equals `finished_at`, and `age_seconds` is 0."""


class RetrainList(msgspec.Struct, frozen=True):
    retrains: list[RetrainStatus]
    """Newest first."""


class SnapshotList(msgspec.Struct, frozen=True):
    snapshots: list[str]
    """Oldest first, including incomplete ones."""
    pattern: str


class VersionOrigin(enum.StrEnum):
    RETRAIN = "retrain"
    REVERT = "revert"
    OVERRIDE = "override"
    PROMOTION = "promotion"


class VersionOverview(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    snapshot: str
    retrain_id: str
    is_published: bool
    converged: bool
    coverage: float
    round_count: int
    source_version: int | None
    """For a revert, a gate override or a promotion, the version whose coefficients were republished."""
    committed_at: float
    is_candidate: bool = False
    """A round of a retrain that does not publish."""
    origin: VersionOrigin = VersionOrigin.RETRAIN
    trained_at: float | None = None
    """The Unix time at which the coefficients were computed. For a copy, it precedes `committed_at`."""
    suspended_sites: list[str] = []
    """The model lacks their rows, which `coverage` does not count."""


class VersionList(msgspec.Struct, frozen=True):
    versions: list[VersionOverview]
    """Newest first."""


class VersionRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: Annotated[int, Meta(ge=1, le=MAX_VERSION)]


class PruneRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A saved version. It, later versions, and those that were `published` or `latest` then, keep their files."""

    before: Annotated[int, Meta(ge=1, le=MAX_VERSION)]


class PruneReport(msgspec.Struct, frozen=True):
    file_count: int
    byte_count: int


class ModelDeleted(msgspec.Struct, frozen=True):
    model: str


class PreloadRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Workers load the snapshot with the deployment's `[training]` settings as soon as no retrain is unfinished."""

    snapshot: SnapshotName


class ScheduleStatus(msgspec.Struct, frozen=True, kw_only=True):
    settings: ScheduleSettings
    last_snapshot: str | None
    last_retrain_id: str | None
    last_due_at: float | None
    next_due_at: float | None
    """Unix times. `next_due_at` is in the past while a due retrain waits for its snapshot, and None when disabled."""
    preloaded_snapshot: str | None
    is_paused: bool = False
    """By `/v1/schedule/pause`. `settings.enabled` is then false."""
    pause_cause: str = ""
    """Why an upgrade has paused it, with the remedy."""


class ModelStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    latest_version: int | None
    published_version: int | None
    published_snapshot: str | None
    schedule: ScheduleStatus
    published: VersionOverview | None = None
    is_stale: bool = False
    """The model in service was trained longer ago than the schedule's interval plus the deadline."""
    priority: int = 0
    retrain_id: str | None = None
    retrain_state: RetrainState | None = None
    """Both are of the model's first unfinished retrain, or else of the one that finished last. No candidate counts."""
    is_retrain_cancelled: bool = False
    """`RetrainStatus.is_cancelled` of `retrain_id`."""
    unpublished_retrain_id: str | None = None
    unpublished_retrain_state: RetrainState | None = None
    """Both are set if the last finished retrain that was not cancelled is `rejected` or `failed`."""
    is_deleted: bool = False
    """The model was deleted and has had no retrain since. It is listed because the configuration names it."""


class ModelList(msgspec.Struct, frozen=True):
    models: list[ModelStatus]
    """By name."""


class ReplicaStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    url: str
    is_leader: bool
    is_reachable: bool
    is_ready: bool
    reason: str
    """Why the replica is not ready; empty if it is."""
    latest_version: int | None


class BootstrapStatus(msgspec.Struct, frozen=True):
    process_ids: dict[str, str]
    """By name, of the replicas that have answered. Each changes when its replica restarts."""
    history_names: list[str]
    """The replicas that have a history."""
    problem: str
    """Why no history may be created now; empty if one may."""


class BootstrapRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    process_ids: dict[str, str]
    """From a `BootstrapStatus` without a `problem`. With any other value, nothing changes."""


class ReplicaSetRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    replicas: list[ReplicaConfig]
    """The set to reach. Each request adds or removes at most one replica."""
    generation: int = 0
    """From the last response. With any other value, nothing changes."""
    stopped_names: list[str] = []
    """Replicas to remove although they do not answer, because their machines are shut down."""


class ReplicaSetStatus(msgspec.Struct, frozen=True):
    names: list[str]
    generation: int
    reason: str
    """Why the requested set is not in effect yet; empty if it is."""


class ConnectionState(enum.StrEnum):
    CONNECTED = "connected"
    UNRESPONSIVE = "unresponsive"
    """Connected, but silent in the current retrain, or in one that has just ended."""
    DISCONNECTED = "disconnected"


class WorkerStatus(msgspec.Struct, frozen=True, kw_only=True):
    worker: str
    shard: str | None
    """None for a worker of a pool."""
    site: str
    state: ConnectionState = ConnectionState.CONNECTED
    disconnected_at: float | None = None
    """Unix time."""
    error: str = ""
    """Why a connected worker has failed in the current retrain, or else in the last one."""


class ForgetRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Selects the disconnected workers that match every given field."""

    workers: list[str] | None = None
    site: str | None = None


class SiteRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    site: str


class SuspendedSites(msgspec.Struct, frozen=True):
    suspended_sites: list[str]


class WorkerList(msgspec.Struct, frozen=True):
    workers: list[WorkerStatus]


class SiteStatus(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    worker_count: int
    """Connected workers, including the unresponsive ones."""
    shard_count: int
    """Distinct shards of the connected workers that have a shard's credential."""
    expected_worker_count: int = 0
    unresponsive_worker_count: int = 0


class Severity(enum.StrEnum):
    CRITICAL = "critical"
    WARNING = "warning"


class Action(msgspec.Struct, frozen=True):
    text: str
    command: str = ""
    """Quoted for a POSIX shell."""


class Problem(msgspec.Struct, frozen=True, kw_only=True):
    severity: Severity
    message: str
    cause: str = ""
    actions: list[Action]
    model: str | None = None
    retrain_id: str | None = None


class ClusterStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Served with status 200 even by a replica that is not ready; `reason` then says why."""

    replica: str
    """The replica that answered."""
    leader: str | None
    is_ready: bool
    reason: str
    replicas: list[ReplicaStatus]
    workers: list[WorkerStatus]
    """Connected to the leader, or to the answering replica if the leader did not answer."""
    sites: list[SiteStatus]
    latest_version: int | None
    """Of the newest model or candidate. A renewal may have a higher number."""
    """The highest version, of whichever model."""
    published_version: int | None
    """Of the model `default`, as is `schedule`."""
    retrain: RetrainStatus | None
    """The current retrain; its `progress` holds the open round and why it waits."""
    queued_retrain_ids: list[str]
    schedule: ScheduleStatus | None
    models: list[ModelStatus] = []
    running_retrain_ids: list[str] = []
    """By priority. `queued_retrain_ids` includes those other than `retrain`."""
    disconnected_workers: list[WorkerStatus] = []
    """Expected, because they were once connected, and have been neither replaced nor forgotten."""
    suspended_sites: list[str] = []
    """No retrain reads or counts their files."""
    problems: list[Problem] = []
    """Critical ones first."""


class Health(msgspec.Struct, frozen=True, kw_only=True):
    replica: str
    is_ready: bool
    reason: str
    is_leader: bool
    has_live_leader: bool = False
    """This replica leads, or has just seen the leader renew its lease."""
    latest_version: int | None
    revision: int | None = None
    """From `/readyz`: a write's precondition. It counts the changes of the queue, schedules and published models."""
    sequence_number: int = 0
    """Of the last commit, with or without a version, that this replica has stored."""
    root_digest: str | None = None
    """Identifies the versions and the control state as of that commit."""
    cluster_id: str | None = None
    """Changed by a restore. None while the replica has stored no commit."""
    cluster_version: int | None = None
    """The version of the replicas' messages and files."""
    supported_cluster_version: int | None = None
    """The highest one of this replica's release."""
