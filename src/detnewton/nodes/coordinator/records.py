"""The coordinator's values in the replicated store. Only the leader writes them, under its fence."""

import zlib
from typing import TypeVar

import msgspec

from detnewton.api import FINISHED_STATES, RoundOverview, WorkerStatus
from detnewton.config.coordinator import ScheduleSettings
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.formats.reports import FailedCheck, GateReport, RetrainState
from detnewton.formats.settings import DEFAULT_MODEL, ManifestEntry, RetrainSpec, TrainingSettings
from detnewton.model import Model
from detnewton.nodes.coordinator.name_cycle import NameCycle
from detnewton.verdicts.ledger import Verdict

T = TypeVar("T")

FORMAT_VERSION = 4
"""Each version adds fields with defaults: candidates (2), verdicts (3), and the order of requests (4)."""
KEY_PREFIX = "coordinator/"
CONTROL_KEY = f"{KEY_PREFIX}control"
RECORD_PREFIX = f"{KEY_PREFIX}retrains/"
INPUT_PREFIX = f"{KEY_PREFIX}inputs/"
WORKERS_KEY = f"{KEY_PREFIX}workers"
ALIAS_PREFIX = f"{KEY_PREFIX}aliases/"
"""Followed by the first two digits of the aliases that the key holds. They outlast their records."""


class RetrainInput(msgspec.Struct, frozen=True, kw_only=True):
    """The large part of a retrain, which few finished ones keep. Its spec has no digests until its files are found."""

    spec: RetrainSpec
    initial_model: Model | None = None
    marker: str = ""
    """A file that the snapshot must contain before it is listed."""
    schedule_markers: list[str] = []
    """Those of the model's schedule. Each shows that the snapshot of a request is complete, if nothing else does."""
    file_count: int = 0
    """Of the snapshot at the submission."""
    allows_older: bool = False
    """The retrain may run although a newer snapshot is published or queued."""
    allows_label_change: bool = False
    revision: int | None = None
    """The request's precondition."""
    snapshot_key: str = ""
    """`compute_snapshot_key` of the newest snapshot, once it is listed."""
    window_keys: dict[str, str] = {}
    """The same for each complete older snapshot that the listing has found, including those that a verdict skips."""
    verdicts: dict[str, Verdict] = {}
    failed_check: FailedCheck | None = None
    """`verdicts` and `failed_check` are those of the submission's earlier retrains of `snapshot_key`."""
    decision_revision: int = 0
    """The model's `decision_revision` during those retrains."""
    option_names: list[str] | None = None
    """The settings that the request gave. None stands for all of them."""
    is_automatic_follow_up: bool = False
    is_scheduled: bool = False
    is_manifest_current: bool = False
    """The content was read from the data root, and no manifest was sent with the request."""
    skipped_snapshots: dict[str, str] = {}
    change_digest: str = ""
    """Of the change times of the window's files, which the retrain id omits."""
    is_reread: bool = False
    """A follow-up because of another `change_digest`. The content may be the same, so it must not undo any change."""
    name_cycle: NameCycle | None = None
    """Set by a schedule whose names wrap around."""
    keeps_coverage: bool = False
    """It repeats the model in service, perhaps with another `change_digest`, so it must not publish less coverage."""
    modified_at: float = 0.0
    """The latest Unix modification time of the newest snapshot's files, once it is listed."""
    listing_digest_without_manifest: str = ""
    """The `spec.listing_digest` that the same files have without a stored manifest, once they are listed."""


class Sampling(msgspec.Struct, frozen=True):
    rate: float
    columns: tuple[str | None, ...]
    """A rate refers to one label, and a weight or an offset may already correct for it."""

    @classmethod
    def from_settings(cls, settings: TrainingSettings) -> "Sampling":
        return cls(settings.negative_sampling_rate, (settings.label, settings.weight, settings.offset))


class RetrainRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The stored state is PENDING until the retrain finishes; RUNNING and DELAYED are the leader's live view."""

    id: str
    snapshot: str
    settings: TrainingSettings | None
    submitted_at: float
    content_digest: str = ""
    """Equal for retrains of the same files."""
    attempt: int = 1
    after_version: int = 0
    """Rounds at or below this version belong to an earlier attempt."""
    state: RetrainState = RetrainState.PENDING
    reason: str = ""
    finished_at: float | None = None
    round_count: int = 0
    rounds: list[RoundOverview] = []
    version: int | None = None
    is_input_error: bool = False
    gate: GateReport | None = None
    shard_errors: dict[str, str] = {}
    skipped_snapshots: dict[str, str] = {}
    resolved_id: str | None = None
    """Set if this id was issued before the files were known, or they changed: the id of the retrain that it became."""
    superseding_snapshot: str | None = None
    model: str = DEFAULT_MODEL
    publish: bool = True
    label: str | None = None
    allows_older: bool = False
    is_resubmitted: bool = False
    submitted_revision: int = 0
    cancelled_revision: int = 0
    snapshot_key: str = ""
    settings_digest: str = ""
    """`snapshot_key` and `settings_digest` are those of a `Verdict` on the newest snapshot."""
    window_keys: dict[str, str] = {}
    """`RetrainInput.window_keys`"""
    yielded_at: float | None = None
    """The Unix time at which it last yielded because of a delay, unless it has saved a round since."""
    follow_up_id: str | None = None
    is_automatic_follow_up: bool = False
    request_id: str = ""
    """`RetrainSpec.compute_request_id`. It is empty in a record that finished before format version 4."""
    request_revision: int = 0
    """The revision at which the request was accepted. Unlike `submitted_revision`, it survives a change of id."""
    allows_label_change: bool = False
    is_scheduled: bool = False
    """Only the schedule has requested it."""
    error_count: int = 0
    """The unexpected exceptions after which it was restarted."""
    is_withdrawn: bool = False
    """It failed because of a later publication or a pause, so it is not its model's `last_outcome`."""
    sampling: Sampling | None = None
    """It is stored even if `settings` are too long for the record."""
    change_digest: str = ""
    is_reread: bool = False
    name_cycle: NameCycle | None = None
    """`change_digest`, `is_reread` and `name_cycle` are those of the `RetrainInput`."""
    confirmation_revision: int = 0
    """At which an operator last repeated its request while it was unfinished."""
    late_cancellation_revision: int = 0
    """At which an operator last cancelled it after it had failed."""
    repeated_at: float | None = None
    """The Unix time at which a request last started its follow-up."""
    content_digest_without_manifest: str | None = None
    """The `content_digest` that the same files have without a stored manifest."""

    def has_content(self, earlier_digest: str) -> bool:
        """Return whether it has the files of an earlier `content_digest`. A first manifest corrects no file."""
        return earlier_digest in (self.content_digest, self.content_digest_without_manifest)

    @property
    def last_cancellation_revision(self) -> int:
        return max(self.cancelled_revision, self.late_cancellation_revision)

    @property
    def last_request_revision(self) -> int:
        return max(self.request_revision, self.confirmation_revision)

    def get_sampling(self) -> Sampling | None:
        """A record of format version 3 or below has it only in its settings."""
        return Sampling.from_settings(self.settings) if self.settings else self.sampling

    def get_label(self) -> str | None:
        """A record of format version 1 has the label only in its settings."""
        return self.settings.label if self.settings else self.label

    @property
    def is_unpublished_partial(self) -> bool:
        """Whether it is rejected or a candidate, and lacked data, so that a repetition may have another outcome."""
        return self.state in (RetrainState.REJECTED, RetrainState.CANDIDATE) and bool(self.shard_errors)

    @property
    def is_listed(self) -> bool:
        """Whether its id depends on a listing of the data root."""
        return self.id != self.request_id

    @property
    def has_priority(self) -> bool:
        return self.publish and self.model == DEFAULT_MODEL

    @property
    def is_finished(self) -> bool:
        return self.state in FINISHED_STATES


class ScheduleState(msgspec.Struct, kw_only=True):
    override: ScheduleSettings | None = None
    """Replaces the configured settings."""
    fired_due_times: list[float] = []
    """The most recent due times for which a retrain was submitted, in the order of submission."""
    last_snapshot: str | None = None
    last_retrain_id: str | None = None
    preloaded_snapshot: str | None = None
    override_revision: int = 0
    """The revision at which `override` last changed."""
    override_digests: list[str] = []
    """Of the most recent distinct values that requests have given `override`."""
    preload_revision: int = 0
    """The revision at which `preloaded_snapshot` was last set."""
    resolved_retrain_id: str | None = None
    """The id to which `last_retrain_id` leads, or None if that is unknown."""
    stated_interval_seconds: float | None = None
    """Of the last `override` that was not a plain pause, unless the configured settings have applied since."""


class ModelRecord(msgspec.Struct, kw_only=True):
    """What the queue must know about a model after the records of its retrains have expired."""

    publication_revision: int = 0
    """The revision at which the published version last changed."""
    label: str | None = None
    content_digest: str = ""
    """`label` and `content_digest` are those of the published model's retrain."""
    published_retrain_id: str = ""
    """The retrain that was published last. A revert does not change it."""
    last_outcome: RetrainState | None = None
    last_retrain_id: str = ""
    """`last_outcome` and `last_retrain_id` are of the publishing retrain that finished last."""
    verdicts: dict[str, Verdict] = {}
    """On unfit snapshots, by name, oldest first."""
    published_version: int | None = None
    """0 if there is none, and None before format version 4. It differs from the log's only after a recovery."""
    request_id: str = ""
    request_revision: int = 0
    """`request_id` and `request_revision` are those of the retrain `published_retrain_id`."""
    decision_revision: int = 0
    """Of the last republication, or the last published request with `allow_older` or `allow_label_change`."""
    expired_cancellation_revision: int = 0
    """The highest `last_cancellation_revision` of the records that have expired."""
    unpublished_label: str | None = None
    """Of the last candidate or rejected retrain."""
    newest_snapshot: str = ""
    """No newer snapshot has ever been in service. It is empty until it is derived from the version log."""
    confirmation_revision: int = 0
    """At which an operator last asked for the model that was already in service."""
    stated_rates: dict[str, float] = {}
    """The `negative_sampling_rate` of each recent snapshot, least recently stated first."""
    rate_columns: tuple[str | None, ...] = ()
    """The `Sampling.columns` of the last of them."""
    name_cycle: NameCycle | None = None
    """Of the last scheduled retrain with a wrapping name that was put in service."""
    last_failure: RetrainRecord | None = None
    """A short copy of the record `last_retrain_id`, if that was rejected or failed. A backup has no other record."""

    @property
    def service_revision(self) -> int:
        """A write that replaces the model in service by one that is not newer must know of this revision."""
        return max(self.publication_revision, self.confirmation_revision)


class ControlState(msgspec.Struct, kw_only=True):
    """Every stored record's id is in exactly one of the three lists, oldest first."""

    runnable_ids: list[str] = []
    """The first is the active retrain. Among the others, those with priority come first."""
    waiting_ids: list[str] = []
    """Retrains whose snapshot is not complete yet."""
    finished_ids: list[str] = []
    schedule: ScheduleState = msgspec.field(default_factory=ScheduleState)
    """Of the model `default`."""
    named_schedules: dict[str, ScheduleState] = {}
    models: dict[str, ModelRecord] = {}
    revision: int = 0
    """Incremented by each submission, cancellation, publication and change of a schedule."""
    save_count: int = 0
    """Incremented whenever any other field is saved with a new value. It orders the archive's copies."""
    archived_models: dict[str, ModelRecord] = {}
    """After a forced recovery, until a leader has compared them with `models`: the archive's copies."""

    def get_schedule(self, model_name: str) -> ScheduleState:
        return self.schedule if model_name == DEFAULT_MODEL else self.named_schedules.get(model_name, ScheduleState())

    def ensure_schedule(self, model_name: str) -> ScheduleState:
        """Return the schedule's state for modification."""
        if model_name != DEFAULT_MODEL:
            self.named_schedules.setdefault(model_name, ScheduleState())
        return self.get_schedule(model_name)

    def get_model(self, model_name: str) -> ModelRecord:
        return self.models.get(model_name, ModelRecord())

    def ensure_model(self, model_name: str) -> ModelRecord:
        """Return the model's record for modification."""
        return self.models.setdefault(model_name, ModelRecord(published_version=0))

    def advance_revision(self) -> int:
        self.revision += 1
        return self.revision


def is_plain_pause(override: ScheduleSettings) -> bool:
    """Return whether `override` is disabled, and has the `interval_seconds` of a body that omits it."""
    return not override.enabled and override.interval_seconds == ScheduleSettings().interval_seconds


def get_alias_key(retrain_id: str) -> str:
    return ALIAS_PREFIX + retrain_id[:2]


def compute_content_digest(manifest: list[ManifestEntry], listing_digest: str) -> str:
    entries = sorted((entry.shard, entry.row_count, entry.fingerprint) for entry in manifest)
    return compute_digest(encode_value(entries) + listing_digest.encode())[:24]


def encode_stored(
    value: RetrainInput | RetrainRecord | ControlState | list[WorkerStatus] | list[tuple[str, str]],
) -> bytes:
    return bytes([FORMAT_VERSION]) + zlib.compress(encode_value(value), level=1)


def decode_stored(data: bytes, expected_type: type[T]) -> T:
    if not 1 <= data[0] <= FORMAT_VERSION:
        raise DetnewtonError(
            f"the stored {expected_type.__name__} has format version {data[0]}; expected 1 to {FORMAT_VERSION}"
        )
    return decode_value(zlib.decompress(data[1:]), expected_type)
