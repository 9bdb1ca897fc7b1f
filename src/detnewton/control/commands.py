"""The commands that change the control state. Whatever a transition needs from a file or the log is a field."""

import enum

import msgspec

from detnewton.api import ForgetRequest, RoundOverview, WorkerStatus
from detnewton.config.coordinator import ScheduleSettings
from detnewton.control.state import FileSet, Retrain, Sampling, SnapshotId, TrainingRequest
from detnewton.formats.reports import FailedCheck, Outcome, RetrainState
from detnewton.formats.shard_listings import ShardSeal
from detnewton.validation.ledger import ValidationResult

Listing = FileSet | str
"""A window's files, or why its newest snapshot is not complete."""


class ClientCommand(msgspec.Struct, frozen=True, kw_only=True):
    """It can arrive long after its client has repeated it elsewhere."""

    revision: int | None = None
    """The newest revision that the client knew of."""

    def get_model_name(self) -> str | None:
        """Return the model that it changes, or None if it changes the cluster."""
        return None


class ModelCommand(ClientCommand, frozen=True):
    model: str

    def get_model_name(self) -> str:
        return self.model


class AttemptCommand(msgspec.Struct, frozen=True):
    """It has no effect unless the attempt is its retrain's current one, and unfinished."""

    retrain_id: str
    attempt_number: int


class SubmitRetrain(ClientCommand, frozen=True):
    request: TrainingRequest
    listing: Listing
    allows_older: bool = False
    allows_label_change: bool = False
    unusable_version: int | None = None
    """That of the retrain's last converged attempt, if its coefficient file is pruned or lost."""

    def get_model_name(self) -> str:
        return self.request.model


class FireSchedule(msgspec.Struct, frozen=True):
    request: TrainingRequest
    listing: Listing
    due_time: float | None
    """None for an overdue snapshot, which uses up no due time."""
    is_below_newest: bool = False
    """See `Discovery`."""


class StartFollowUp(msgspec.Struct, frozen=True):
    retrain_id: str
    corrected_files: FileSet | None = None
    """None repeats the files of the published attempt."""


class CancelRetrain(ClientCommand, frozen=True):
    retrain: Retrain
    """Only its id counts, unless it has expired."""

    def get_model_name(self) -> str:
        return self.retrain.request.model


class RecordListing(AttemptCommand, frozen=True):
    """If the attempt has other files, the retrain continues with a new one."""

    listing: Listing


class RecordContent(AttemptCommand, frozen=True):
    """If the retrain's last converged attempt had the same content, its result stands."""

    content_digest: str
    confirmed_revision: int
    """The `request_revision` since which the workers have listed all of that content, or 0."""
    seal: ShardSeal | None = None
    """It replaces the retrain's stored one."""


class StartAttempt(AttemptCommand, frozen=True):
    pass


class SuspendAttempt(AttemptCommand, frozen=True):
    """The attempt returns to the queue, and keeps its saved rounds."""

    reason: str
    is_delayed: bool


class SkipSnapshots(AttemptCommand, frozen=True):
    """The retrain continues with a new attempt, without these older snapshots."""

    verdicts: dict[str, ValidationResult]
    is_permanent: bool
    failed_check: FailedCheck | None
    files: FileSet


class RetryAttempt(AttemptCommand, frozen=True):
    """An unexpected exception, such as a lack of memory, has ended the attempt."""

    reason: str


class AbandonAttempt(AttemptCommand, frozen=True):
    """Its last round has raised `LowerCoverageError`."""

    reason: str


class CommitRound(AttemptCommand, frozen=True):
    """It accompanies a version, so it raises `StaleRoundError` where another `AttemptCommand` has no effect."""

    round: RoundOverview
    outcome: Outcome | None = None
    coverage: float = 1.0
    """Of the round's model."""
    previous_version: int | None = None
    """The `Attempt.version` that the round's runner started from or last saved."""
    seal_digest: str = ""
    """See `Attempt`."""


class FailAttempt(AttemptCommand, frozen=True):
    outcome: Outcome
    verdict: ValidationResult | None = None
    """On the newest snapshot, if the failure depends only on its rows."""


class TrainedVersion(msgspec.Struct, frozen=True, kw_only=True):
    """The last round of a converged attempt, as the version log has it."""

    version: int
    model: str
    retrain_id: str
    snapshot: str
    state: RetrainState
    """The attempt's outcome."""
    label: str | None
    coverage: float
    sampling: Sampling | None
    """None if the model does not state it."""
    snapshot_id: SnapshotId | None = None
    pattern: str = ""
    """`snapshot_id` and `pattern` are those of the retrain's request. `snapshot_id` is None if the entry lacks them."""
    snapshot_key: str = ""
    """Empty if the entry lacks it."""
    suspended_sites: tuple[str, ...] = ()


class OperatorDecision(enum.StrEnum):
    REVERT = "revert"
    OVERRIDE = "override"
    PROMOTION = "promotion"


class PublishVersion(ClientCommand, frozen=True):
    decision: OperatorDecision
    source: TrainedVersion
    named_version: int
    """`source.version`, or the copy of it that the client named."""
    version: int
    """The new one."""

    def get_model_name(self) -> str:
        return self.source.model


class ConfirmVersion(ClientCommand, frozen=True):
    """A client repeats a `PublishVersion` that has been applied."""

    source: TrainedVersion

    def get_model_name(self) -> str:
        return self.source.model


class ResetWatermark(ModelCommand, frozen=True):
    pass


class DeleteModel(ModelCommand, frozen=True):
    pass


class SetSchedule(ModelCommand, frozen=True):
    settings: ScheduleSettings | None
    """None returns to the configured ones."""


class SetSchedulePause(ModelCommand, frozen=True):
    is_paused: bool


class EndScheduledRetrains(msgspec.Struct, frozen=True):
    model: str


class PreloadSnapshot(ClientCommand, frozen=True):
    snapshot: str


class UpdateWorkers(msgspec.Struct, frozen=True):
    connected: list[WorkerStatus]


class ForgetWorkers(ClientCommand, frozen=True):
    selection: ForgetRequest


class SetSiteSuspension(ClientCommand, frozen=True):
    site: str
    is_suspended: bool


class RestoreCluster(msgspec.Struct, frozen=True):
    """The state was stored under another `cluster_id`."""

    cluster_id: str
    published: dict[int, TrainedVersion]
    """By each version that the restored log has in service."""


Command = (
    ClientCommand
    | AttemptCommand
    | FireSchedule
    | StartFollowUp
    | EndScheduledRetrains
    | UpdateWorkers
    | RestoreCluster
)
