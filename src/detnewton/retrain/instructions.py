"""What the retrain state machine asks the coordinator to do."""

import msgspec

from detnewton.formats.reports import Outcome, RoundSummary
from detnewton.model import Model
from detnewton.retrain.messages import RoundRequest


class Broadcast(msgspec.Struct, frozen=True):
    """Send `request` to every worker, including those that connect while the round is open."""

    request: RoundRequest
    reference_blob: bytes | None


class CloseRound(msgspec.Struct, frozen=True):
    """The round accepts no more contributions. Call `build_commit`, then `confirm_commit`, and save the commit."""


class Finish(msgspec.Struct, frozen=True):
    """The retrain ended without a new version."""

    outcome: Outcome


Instruction = Broadcast | CloseRound | Finish


class Commit(msgspec.Struct, frozen=True, kw_only=True):
    """One version. Every blob must be durable on a majority of replicas before the version is saved."""

    model: Model
    summary: RoundSummary
    outcome: Outcome | None
    """Set on a retrain's last round. It is saved atomically with the version."""
    blobs: dict[str, bytes]
    """New blobs by digest."""
    record_digest: str
    checkpoint_digest: str
    """Resumes this retrain after a failover; once published, it is the next retrain's `previous_checkpoint`."""
    reference_digest: str | None
    """The reference blob that the checkpoint names. It must be retained with the checkpoint."""
    dependency_digests: list[str]
    """Every blob that `replay.verify_record` reads for this record, and the checkpoint's, the new ones included."""
