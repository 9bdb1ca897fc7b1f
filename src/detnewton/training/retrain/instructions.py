"""What the retrain state machine asks the coordinator to do."""

import msgspec

from detnewton.formats.registrations import SnapshotRegistration
from detnewton.formats.reports import Outcome, RoundSummary
from detnewton.formats.splits import FileEntry, Split
from detnewton.model import Model
from detnewton.training.retrain.messages import Acknowledgement, Rejection, RoundRequest
from detnewton.training.scheduler.messages import Allocation


class Allocate(msgspec.Struct, frozen=True):
    """Send each allocation to its worker, and again whenever that worker reconnects."""

    allocations: list[Allocation]


class Broadcast(msgspec.Struct, frozen=True):
    """Send `request` to every worker, including those that connect while the round is open."""

    request: RoundRequest
    reference_blob: bytes | None
    profile_reason: str = ""
    """Why the columns are profiled, if `request` asks for that."""


class Reply(msgspec.Struct, frozen=True):
    """Send each reply to its worker."""

    replies: list[Acknowledgement | Rejection]


class Measure(msgspec.Struct, frozen=True):
    """Read the sizes of splits that no worker has loaded. Pass each result, known or not, to `set_split_sizes`."""

    splits: dict[int, tuple[str, Split]]
    """By key, with their snapshots."""


class Fingerprint(msgspec.Struct, frozen=True):
    """Hash the root's files, each until it can be read. Pass each result, failures too, to `set_file_fingerprints`."""

    files: list[tuple[str, FileEntry]]
    """With their snapshots."""


class SaveRegistrations(msgspec.Struct, frozen=True):
    """Replace each snapshot's stored value before the next commit. They are later `RetrainStart.registrations`."""

    registrations: list[SnapshotRegistration]


class CloseRound(msgspec.Struct, frozen=True):
    """The round accepts no more contributions. Call `build_commit`, then `confirm_commit`, and save the commit.

    If the commit has an outcome, call `check_listings` before `confirm_commit`.
    """

    has_new_rows: bool
    """It is the first to count one of its splits, whose file may have changed before it was read."""
    content_digest: str = ""
    """Of the files' content that only workers have stated. Empty if there is none."""
    is_content_confirmed: bool = False
    """All of that content has been listed since the request."""


class ListingsChecked(msgspec.Struct, frozen=True):
    """The result of `check_listings`."""

    is_current: bool
    """If False, the machine has discarded the closed round and its commit, and continues."""


class Finish(msgspec.Struct, frozen=True):
    """The retrain ended without a new version. After an abandoned renewal, `outcome` is the one already saved."""

    outcome: Outcome


Instruction = (
    Allocate | Broadcast | Reply | Measure | Fingerprint | SaveRegistrations | CloseRound | ListingsChecked | Finish
)


class Commit(msgspec.Struct, frozen=True, kw_only=True):
    """One version. Every blob must be durable on a majority of replicas before the version is saved."""

    model: Model
    summary: RoundSummary
    outcome: Outcome | None
    """Set on a retrain's last round. It is saved atomically with the version. None for the renewal."""
    blobs: dict[str, bytes]
    """New blobs by digest."""
    record_digest: str
    checkpoint_digest: str
    """Resumes this retrain after a failover; once published, it is the next retrain's `previous_checkpoint`."""
    reference_digest: str | None
    """The reference blob that the checkpoint names. It must be retained with the checkpoint."""
    dependency_digests: list[str]
    """Every blob that `replay.verify_record` reads for this record, and the checkpoint's, the new ones included."""
    baseline: bytes | None = None
    """`Baseline.encode_blob` of a converged model, for its entry."""
    is_checkpoint: bool = False
    coefficient_digest: str | None = None
    vector_digests: tuple[str, ...] = ()
    """For the last three fields, see `Entry`."""
