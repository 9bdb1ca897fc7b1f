"""What the retrain state machine asks the coordinator to do."""

import msgspec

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


class Reseal(msgspec.Struct, frozen=True):
    """Have the designated workers list their shards again before any outcome. Other files need a new machine."""

    workers: list[str]
    """Those whose inventories have files that the seal lacks."""


class SaveHashes(msgspec.Struct, frozen=True):
    """Add them to the stored seal, so that standbys can replace a designated worker under a later machine too."""

    hashes: dict[str, dict[str, dict[str, str]]]
    """`ShardListing.fingerprints`, by catalog digest and shard."""


class CloseRound(msgspec.Struct, frozen=True):
    """The round accepts no more contributions. Call `build_commit`, then `confirm_commit`, and save the commit."""

    has_new_rows: bool
    """It is the first to count one of its splits, whose file may have changed before it was read."""


class Finish(msgspec.Struct, frozen=True):
    """The retrain ended without a new version. After an abandoned renewal, `outcome` is the one already saved."""

    outcome: Outcome


Instruction = Allocate | Broadcast | Reply | Measure | Fingerprint | Reseal | SaveHashes | CloseRound | Finish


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
