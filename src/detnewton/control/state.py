"""The control state. Every value is immutable, so an unchanged one keeps its identity and is not stored again.

A *revision* is a value of `ClusterState.revision`. Clients send one to show which changes they knew of.
"""

import enum
from typing import Any

import msgspec

from detnewton.api import FINISHED_STATES, RoundOverview, WorkerStatus
from detnewton.config.coordinator import ScheduleSettings
from detnewton.config.deployment import reserve_columns
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import FailedCheck, GateReport, RetrainState, ServedEvaluation
from detnewton.formats.settings import DEFAULT_MODEL, ManifestEntry, TrainingSettings
from detnewton.formats.shard_listings import ShardSeal
from detnewton.model import Model
from detnewton.validation.ledger import ValidationResult

_DEFAULT_SETTINGS = msgspec.structs.asdict(TrainingSettings())


class LogicalTime(msgspec.Struct, frozen=True, array_like=True):
    scale: str
    """Empty for Unix seconds, otherwise the pattern of a counter. Only times of one scale are comparable."""
    value: int


class SnapshotId(msgspec.Struct, frozen=True, array_like=True):
    """A name that recurs, such as `hour-05`, identifies a snapshot only together with its time."""

    name: str
    time: LogicalTime | None = None
    """None if nothing orders it."""

    def is_newer_than(self, other: "SnapshotId") -> bool:
        if self.time is None or other.time is None:
            return False
        return self.time.scale == other.time.scale and self.time.value > other.time.value


class TrainingRequest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a client or a schedule has asked for."""

    snapshot: SnapshotId
    settings: TrainingSettings
    """Without the columns that other models reserve."""
    model: str = DEFAULT_MODEL
    publish: bool = True
    """False trains a candidate."""
    pattern: str = ""
    """Of the names in the snapshot's series."""
    manifest: list[ManifestEntry] = []
    files: tuple[str, ...] = ()
    """Sorted paths, relative to the root. Empty unless the client has named them."""
    initial_model: Model | None = None
    baseline_version: int | None = None
    """Replaces the model in service for a candidate. 0 stands for no model."""
    markers: tuple[str, ...] = ("",)
    """Any one of these files completes the snapshot. The empty name stands for the rules of `[snapshots]`."""
    option_names: tuple[str, ...] = ()
    """The settings that the client gave."""

    @property
    def declared_content(self) -> object:
        """A request has a manifest or `files`, but not both. Neither is part of the retrain's id."""
        return self.files or self.manifest

    def compute_id(self) -> str:
        """Return the retrain's id. It omits default settings, so that adding a setting changes no id."""
        settings = msgspec.structs.asdict(reserve_columns(self.settings, set()))  # It normalizes `reserved_columns`.
        changed = sorted((name, value) for name, value in settings.items() if value != _DEFAULT_SETTINGS[name])
        if self.baseline_version is not None:
            changed.append(("baseline_version", self.baseline_version))
        return compute_digest(encode_value((self.model, self.snapshot, self.publish, changed)))[:24]


class FileSet(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Identifies the files of a window, as one listing found them."""

    snapshot_key: str
    """`compute_snapshot_key` of the newest snapshot."""
    digest: str
    """Of the files, change times, manifests and ages of every snapshot that is trained on."""
    file_count: int = 0
    """Of the newest snapshot."""
    older_file_count: int = 0
    """Of the complete older snapshots, including those that a verdict skips."""
    window_keys: dict[str, str] = {}
    """The key of each complete older snapshot, including those that a verdict skips."""
    skipped_snapshots: dict[str, str] = {}
    suspended_sites: tuple[str, ...] = ()
    """The listing has omitted their files."""
    site_keys: dict[str, str] = {}
    """Identifies each site's files of the newest snapshot. Empty unless files belong to sites."""
    stated_time: int | None = None
    """The `time` of the newest snapshot's `_manifest.json`. None if it has none, or if the name states the time."""
    table_version: str | None = None
    """The attempt reads this version of a table, whatever is committed later."""
    unreadable_version: str | None = None
    """An earlier `table_version`, of which the listing has found that the log or a file was deleted."""
    is_unidentified: bool = False
    """The leader lists none of some snapshot's files and lacks their hashes, so `digest` misses a correction."""

    def replaces_version(self, other: "FileSet") -> bool:
        return other.table_version is not None and self.unreadable_version == other.table_version

    def omit_table_versions(self) -> "FileSet":
        return msgspec.structs.replace(self, table_version=None, unreadable_version=None)

    def is_restriction_of(self, other: "FileSet") -> bool:
        """Return whether the newest snapshot is that of `other`, without the files of further suspended sites."""
        remaining_keys = {site: key for site, key in other.site_keys.items() if site not in self.suspended_sites}
        is_restricted = set(self.suspended_sites) > set(other.suspended_sites)
        return is_restricted and bool(self.site_keys) and self.site_keys == remaining_keys

    def has_same_keys(self, other: "FileSet | None") -> bool:
        return other is not None and (self.snapshot_key, self.window_keys) == (other.snapshot_key, other.window_keys)


class Origin(enum.StrEnum):
    REQUEST = "request"
    SCHEDULE = "schedule"
    RETURNED_DATA = "returned_data"
    """A follow-up that nobody has requested: missing data has returned, or the files were corrected."""


class Interruption(enum.StrEnum):
    CANCELLED = "cancelled"
    SUPERSEDED = "superseded"
    PAUSED = "paused"
    LOWER_COVERAGE = "lower_coverage"


class Attempt(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One run of a retrain, on fixed files and against one model in service."""

    number: int
    """With its retrain's id, it identifies the attempt, also after a deletion or an expiry."""
    origin: Origin
    submitted_at: float
    """Unix time. An attempt that replaces an unfinished one keeps it, and `queue_position` too."""
    queue_position: int = 0
    state: RetrainState = RetrainState.PENDING
    """DELAYED is never stored."""
    reason: str = "queued"
    files: FileSet | None = None
    """None until the snapshot is complete."""
    seal_digest: str = ""
    """Of the stored manifests of `files`, on which each of `rounds` depends. Empty before the first round."""
    reserved_columns: tuple[str, ...] = ()
    """The other labels, and an offset that the model does not inherit, when the files were fixed."""
    verdicts: dict[str, ValidationResult] = {}
    failed_check: FailedCheck | None = None
    """`verdicts` and `failed_check` are the findings of the attempts that this one continues with a shorter window."""
    is_follow_up: bool = False
    """It repeats an attempt that left data out, or whose files had other change times."""
    error_count: int = 0
    """The unexpected exceptions of the attempts that it continues."""
    yielded_at: float | None = None
    """The Unix time at which it last yielded because of a delay, unless it has saved a round since."""
    rounds: list[RoundOverview] = []
    version: int | None = None
    """Of its last round, or of the override or promotion that published it."""
    finished_at: float | None = None
    interruption: Interruption | None = None
    is_input_error: bool = False
    gate: GateReport | None = None
    served_evaluation: ServedEvaluation | None = None
    shard_errors: dict[str, str] = {}
    reserved_features: list[str] = []
    content_digest: str = ""
    """Of the files that only workers have listed. Empty if there is none."""
    lacks_coefficients: bool = False
    """A request has found its model's coefficient file pruned or lost, so it answers no repetition."""

    @property
    def has_own_outcome(self) -> bool:
        """It has finished, and no cancellation, pause or newer snapshot has ended it."""
        return self.state in FINISHED_STATES and self.interruption in (None, Interruption.LOWER_COVERAGE)


class Retrain(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    id: str
    request: TrainingRequest
    attempt: Attempt
    """The one that the API reports."""
    result: Attempt | None = None
    """The last attempt before `attempt` that ended with a converged model."""
    failure: Attempt | None = None
    """The last attempt between `result` and `attempt` that failed and `has_own_outcome`, without its rounds."""
    attempt_count: int = 1
    """The highest `Attempt.number` so far."""
    attempt_offset: int = 0
    """`ClusterState.discarded_attempt_number` when the record was created. Its attempts are numbered above it."""
    requested_at: float
    request_revision: int
    """`requested_at` and `request_revision` are those of the last request for it."""
    is_overwritten: bool = msgspec.field(default=False, name="has_next_cycle_files")
    """Since that request, a listing has found files of another logical time under its name, so it gets no follow-up."""
    is_resubmitted: bool = False
    replaced_manifests: tuple[str, ...] = ()
    """The digests of the last manifests that a later request has replaced."""
    cancelled_revision: int = 0
    allows_older: bool = False
    allows_label_change: bool = False
    """Both permissions end with the model's next decision."""

    @property
    def attempt_ordinal(self) -> int:
        """The number of `attempt` that users see, which starts at 1."""
        return self.attempt.number - self.attempt_offset

    @property
    def is_finished(self) -> bool:
        return self.attempt.state in FINISHED_STATES

    @property
    def converged_attempt(self) -> Attempt | None:
        """The last one that has ended with a converged model."""
        return self.attempt if self.is_finished and self.attempt.state is not RetrainState.FAILED else self.result

    @property
    def is_cancelled(self) -> bool:
        return self.cancelled_revision > self.request_revision

    @property
    def is_runnable(self) -> bool:
        return not self.is_finished and self.attempt.files is not None

    @property
    def target(self) -> tuple[str, bool]:
        """A model's publishing retrains are one target, and its candidates are another."""
        return self.request.model, self.request.publish

    def list_implied_columns(self) -> tuple[str, ...]:
        """Return the `Attempt.reserved_columns` that the request would otherwise select."""
        requested = self.request.settings
        reserved = reserve_columns(requested, set(self.attempt.reserved_columns)).reserved_columns or ()
        return tuple(sorted(set(reserved).difference(requested.reserved_columns or ())))


class Sampling(msgspec.Struct, frozen=True, array_like=True):
    rate: float
    columns: tuple[str | None, ...]
    """The label, weight and offset. A rate refers to one label, and the other two may already correct for it."""

    @classmethod
    def from_settings(cls, settings: TrainingSettings) -> "Sampling":
        return cls(settings.negative_sampling_rate, (settings.label, settings.weight, settings.offset))


class SnapshotRecord(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a model has recorded under one snapshot name."""

    time: LogicalTime | None = None
    key: str = ""
    """The `FileSet.snapshot_key` that was last scheduled or published."""
    previous_key: str = ""
    """If the name has recurred: the `key` of its previous time."""
    has_stated_time: bool = False
    """A manifest stated the time of the files that a publishing retrain last accepted under this name."""
    published_sites: tuple[str, ...] = ()
    published_time: LogicalTime | None = None
    """Some model in service has had the rows of each of `published_sites` in the snapshot of `published_time`."""
    sampling: Sampling | None = None
    sampling_key: str = ""
    sampling_version: int = 0
    """The `FileSet.snapshot_key` for which `sampling` was stated, and the last round on those files, or else 0."""
    sampling_condition: str = ""
    """`compute_condition_key` of the request that stated `sampling`. Release 0.5.0 omits it."""
    interrupted_columns: tuple[tuple[str | None, ...], ...] | None = None
    """None if a model was published with the weight and offset of `sampling`. Otherwise those may be a mistake,
    and these count instead: the `Sampling.columns` of each interrupted attempt."""
    verdict: ValidationResult | None = None

    @property
    def is_sampling_unpublished(self) -> bool:
        return self.interrupted_columns is not None

    def get_sampling_fields(self) -> dict[str, Any]:
        """Return the fields that describe the sampling, without those that identify the files."""
        names = "sampling", "sampling_condition", "interrupted_columns"
        return {name: getattr(self, name) for name in names}


class Publication(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The model in service."""

    version: int
    retrain_id: str
    snapshot: SnapshotId
    coverage: float = 1.0
    snapshot_key: str = ""
    content_digest: str = ""
    """`Attempt.content_digest`, if it is known."""
    request_revision: int = 0
    """Of the request or the decision that put it in service."""
    chosen_version: int | None = None
    """After a revert, an override or a promotion: the round that computed it."""


class ScheduleState(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    override: ScheduleSettings | None = None
    """Replaces the configured settings."""
    override_revision: int = 0
    override_digests: tuple[str, ...] = ()
    """Of the most recent distinct values of `override`."""
    stated_interval_seconds: float | None = None
    """Of the last `override` that was not a plain pause, unless the configured settings have applied since."""
    is_paused: bool = False
    """It suspends whichever settings apply, until an operator resumes the schedule."""
    pause_revision: int = 0
    """At which it was last paused or resumed."""
    pause_cause: str = ""
    """Why an upgrade has paused it, with the remedy. Empty if an operator has."""
    fired_due_times: tuple[float, ...] = ()
    """The most recent ones, and not only the highest, so that a leader whose clock is ahead suppresses none."""
    last_snapshot: str | None = None
    last_retrain_id: str | None = None
    """Its retrain does not expire, because a later due time can name the same snapshot."""

    @property
    def is_stopped(self) -> bool:
        """An operator has paused it, by the command or by disabled settings."""
        return self.is_paused or (self.override is not None and not self.override.enabled)


class ModelRecord(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    label: str | None = None
    """Of the model in service, or else of the last converged retrain."""
    pattern: str = ""
    """Of the series that was published last."""
    publication: Publication | None = None
    newest_times: dict[str, int] = {}
    """By scale: the highest logical time that has been in service."""
    watermarks: dict[str, int] = {}
    """`newest_times` at the last decision. Only a snapshot above it publishes without `allows_older`."""
    service_revision: int = 0
    """At which the model in service was last replaced or confirmed."""
    decision_revision: int = 0
    """Of the last *decision*: a revert, an override, a promotion, or a publication that needed a permission."""
    expired_cancellation_revision: int = 0
    """The highest `cancelled_revision` among its retrains that have expired."""
    expired_cancellations: dict[str, int] = {}
    """By id: the `cancelled_revision` of each publishing retrain that has expired while it was cancelled."""
    last_retrain_id: str = ""
    last_outcome: RetrainState | None = None
    """`last_retrain_id` and `last_outcome` are of the publishing retrain that finished last."""
    served_evaluation: ServedEvaluation | None = None
    """Of the last publishing retrain of a snapshot that the model in service had not seen."""
    snapshots: dict[str, SnapshotRecord] = {}
    """By name, least recently changed first."""
    schedule: ScheduleState = ScheduleState()


class ExpectedWorker(msgspec.Struct, frozen=True, array_like=True):
    status: WorkerStatus
    disconnect_revision: int = 0


class ClusterState(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    cluster_id: str | None = None
    revision: int = 0
    """Increases with each change that a delayed write could undo."""
    minimum_revision: int = 0
    """That of the last restore, which has discarded the evidence against older writes, or of an expired deletion."""
    deletion_revisions: dict[str, int] = {}
    """By recently deleted model: the `minimum_revision` of its writes."""
    preloaded_snapshot: str | None = None
    preload_revision: int = 0
    suspended_sites: tuple[str, ...] = ()
    """Sorted."""
    site_revisions: dict[str, int] = {}
    """At which each site was last suspended or resumed."""
    models: dict[str, ModelRecord] = {}
    reserved_labels: dict[str, str] = msgspec.field(default_factory=dict, name="deleted_labels")
    """The values are all labels that were ever requested. The files have these columns, but they are no features.

    Release 0.5.0 stores a deleted model's label here under that model's name. The other keys begin with "/", as no
    model's name does.
    """
    has_all_labels: bool = False
    """`reserved_labels` has those of release 0.5.0's retrains."""
    has_checked_schedules: bool = False
    """`pause_recurring_schedules` has been applied."""
    deleted_samplings: dict[str, dict[str, SnapshotRecord]] = {}
    """By deleted model and snapshot name, with only `time` and the sampling fields, which describe the files."""
    retrains: dict[str, Retrain] = {}
    discarded_attempt_number: int = 0
    """The highest `Attempt.number` of the retrains that were deleted or have expired."""
    workers: dict[str, ExpectedWorker] = {}
    shard_seals: dict[str, ShardSeal] = {}
    """By retrain id."""
    aliases: dict[str, str] = {}
    """From each imported retrain id to the id that stands for it, which may be an alias too. They never change."""

    def get_model(self, name: str) -> ModelRecord:
        return self.models.get(name) or ModelRecord()

    def list_unfinished(self) -> list[Retrain]:
        """Return them in the order of their submission."""
        unfinished = (retrain for retrain in self.retrains.values() if not retrain.is_finished)
        return sorted(unfinished, key=lambda retrain: (retrain.attempt.queue_position, retrain.id))

    def list_publishing(self, model_name: str) -> list[Retrain]:
        """Return the model's unfinished retrains, except its candidates."""
        return [retrain for retrain in self.list_unfinished() if retrain.target == (model_name, True)]

    def list_running(self) -> list[Retrain]:
        return [retrain for retrain in self.list_unfinished() if retrain.attempt.state is RetrainState.RUNNING]

    def find_attempt(self, retrain_id: str, attempt_number: int) -> Retrain | None:
        """Return the retrain if that attempt is its current one, and unfinished."""
        retrain = self.retrains.get(retrain_id)
        return retrain if retrain and not retrain.is_finished and retrain.attempt.number == attempt_number else None
