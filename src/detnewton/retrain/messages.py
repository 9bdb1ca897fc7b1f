"""Messages between the leader and the workers.

The leader broadcasts an `Assignment`, and each worker answers with its `Inventory`. The leader then sends each worker
an `Allocation`, and again whenever splits move. Each `RoundRequest` is answered by one `Submission`. `WorkerProgress`
reports each load once, and shows that a busy worker advances.
"""

import enum

import msgspec
import numpy as np

from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split, SplitSize, SplitSummary
from detnewton.objective.encoding import Encoding
from detnewton.objective.profile import SplitProfile
from detnewton.optimizer.task import Contribution

PROGRESS_INTERVAL_SECONDS = 0.2
"""A worker that loads or computes reports at this interval."""


class WorkerIdentity(msgspec.Struct, frozen=True):
    """What a worker's credential proves."""

    name: str
    site: str
    shard: str | None = None
    """The only shard that it may read; None for a member of a pool."""


class Assignment(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    retrain_id: str
    epoch: int
    snapshots: list[str]
    """The window, newest first."""
    data_settings: DataSettings
    half_life: float | None = None
    listing_digests: dict[str, str] = {}
    """By site, or under "" for every site: the digest of the files that the leader expects a pool worker to find."""
    needs_fingerprints: bool = False


class Inventory(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """What a worker can read. It is sent again whenever that changes."""

    retrain_id: str
    worker: str
    files: list[FileEntry] | None
    """None if they have the digest that the assignment gives for the worker's site."""
    marked_ages: list[int] = []
    """The snapshots whose completion marker the worker found."""
    fingerprints: dict[str, str] = {}
    """If the assignment asks: the manifest's kind of fingerprint of each shard of the newest snapshot."""
    feature_names: list[str] = []
    """Of its first readable file of the newest snapshot, in file order."""
    row_group_byte_count: int = 0
    """Of its largest splittable file of the newest snapshot, or 0. A smaller part costs as much to read."""
    cached_splits: list[Split] = []
    thread_count: int = 1
    memory_limit: int = 0
    error: str = ""
    """Why it could not list its files, or read any schema."""
    is_input_error: bool = False


class Allocation(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The splits that one worker loads and evaluates, by index in the retrain's split table, in the order of loading.

    It replaces every earlier allocation of the same retrain and epoch.
    """

    retrain_id: str
    epoch: int
    worker: str
    number: int
    """Increases with each allocation of the epoch."""
    feature_names: list[str]
    """In the order of every array on the wire."""
    splits: dict[int, Split]
    encoding: Encoding | None = None
    profiled_splits: dict[int, Split] = {}
    """Set only before the encoding is chosen. `splits` is then empty, and `feature_names` are the input columns."""


class SplitFailure(msgspec.Struct, frozen=True, kw_only=True):
    message: str
    """Names the file, the column and the cause."""
    is_input_error: bool
    """True for invalid content. False for a cause that may pass, which the worker retries."""
    size: SplitSize = SplitSize()


class WorkerProgress(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """`loaded` and `failures` hold what is new since the last report under this assignment, by split index.

    A split is reported before the first contribution that covers it.
    """

    retrain_id: str
    epoch: int
    worker: str
    loaded: dict[int, SplitSummary] = {}
    failures: dict[int, SplitFailure] = {}
    profiles: dict[int, SplitProfile] = {}
    round_number: int = 0
    """Of the request that it is working on, or has just answered."""
    completed_share: float = 0.0
    """Of that request's work under its newest allocation, loading included, by the splits' bytes."""
    busy_seconds: float = 0.0
    """Spent on that request so far."""
    read_byte_count: int = 0
    """Read from storage under this assignment so far."""
    allocation_number: int | None = None
    """Of the allocation to which `completed_share` refers."""


class RoundTag(msgspec.Struct, frozen=True, array_like=True):
    retrain_id: str
    round_number: int
    epoch: int
    request_digest: str


class RoundRequest(msgspec.Struct, frozen=True, kw_only=True, eq=False, tag=True):
    """The same for every worker. A newer request supersedes an older one."""

    tag: RoundTag
    dimension: int
    reference_digest: str | None
    """Content address of the reference blob that the worker needs for this request."""
    task: bytes
    """An encoded `RoundTask`, opaque to the transport."""


class Submission(msgspec.Struct, frozen=True, kw_only=True, eq=False, tag=True):
    """One contribution from a worker, or a batch from a relay.

    Without `hessian`, each contribution is accepted or rejected by itself. With it, the submission is atomic and its
    workers are of one site: if one contribution is rejected, the others are rejected as OVERLAPPING_SUM, and may be
    summed and sent again.
    """

    tag: RoundTag
    contributions: list[Contribution]
    hessian: np.ndarray | None = None
    """Packed upper triangle: the plain sum over the contributions. A relay adds in float64."""


class RejectionReason(enum.StrEnum):
    WRONG_RETRAIN = "wrong_retrain"
    WRONG_ROUND = "wrong_round"
    WRONG_EPOCH = "wrong_epoch"
    WRONG_REQUEST = "wrong_request"
    ROUND_CLOSED = "round_closed"
    DUPLICATE_SHARD = "duplicate_shard"
    """Another worker's accepted contribution covers one of its splits."""
    DUPLICATE_WORKER = "duplicate_worker"
    OVERLAPPING_SUM = "overlapping_sum"
    STALE_ALLOCATION = "stale_allocation"
    """It covers a split that has since been moved to another worker or excluded."""
    NOT_ANNOUNCED = "not_announced"
    """The leader lacks the worker's inventory, or its report of a split. The worker sends them again."""
    MALFORMED = "malformed"
    NON_FINITE = "non_finite"
    UNAUTHORIZED = "unauthorized"
    OVERSIZED = "oversized"
    NOT_LEADER = "not_leader"


class Rejection(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    reason: RejectionReason
    worker: str
    tag: RoundTag | None = None
    detail: str = ""


class Acknowledgement(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The leader has accepted a part, which its worker then stops repeating."""

    worker: str
    tag: RoundTag
    part_number: int


WorkerMessage = Inventory | WorkerProgress | Submission


def reject_contribution(contribution: Contribution, tag: RoundTag, reason: RejectionReason) -> Rejection:
    return Rejection(reason=reason, worker=contribution.worker, tag=tag)
