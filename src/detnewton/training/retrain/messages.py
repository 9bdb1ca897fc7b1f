"""Messages between the leader and the workers, beyond the scheduler's.

The leader broadcasts an `Assignment`, and each worker answers with its `Inventory`. The leader then sends each worker
an `Allocation`, and again whenever its tasks change. A worker answers each `RoundRequest` with one or more parts, and
repeats each until it is acknowledged or rejected. Of a long part it repeats only the offer, and the receiver pulls it.
"""

import enum
from functools import cached_property
from typing import Annotated

import msgspec
import numpy as np

from detnewton.formats.settings import DataSettings
from detnewton.formats.shard_listings import derive_worker_name, list_shard_names
from detnewton.formats.splits import FileEntry, SplitSummary
from detnewton.id_optimizer.sums import IdSums
from detnewton.model.encoding import Encoding
from detnewton.model.id_types import StoredIdColumn
from detnewton.objective.corrections import Correction
from detnewton.objective.profile import SplitProfile
from detnewton.optimizer.task import Contribution
from detnewton.training.scheduler.messages import (
    PROGRESS_INTERVAL_SECONDS,
    FingerprintReport,
    Inventory,
    WorkerProgress,
)


class WorkerIdentity(msgspec.Struct, frozen=True):
    """What a worker's credential proves."""

    name: str
    site: str
    shard: str | None = None
    """The only shard that it may read; None for a member of a pool."""
    has_designation: bool = False
    """As in `WorkerClaims`."""

    @property
    def shard_names(self) -> tuple[str, ...]:
        return list_shard_names(self.site, self.shard)

    @property
    def is_designated(self) -> bool:
        """Whether its disk defines the files of `shard`. A credential with the shard's name always does."""
        if self.shard is None:
            return False
        return self.has_designation or self.name.partition("/")[0] == derive_worker_name(self.shard)


class Assignment(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    retrain_id: str
    epoch: int
    snapshots: list[str]
    """The window, newest first."""
    data_settings: DataSettings
    slot: str = ""
    """Concurrent retrains have different ones. A model's retrains reuse one, and workers keep its latest window."""
    priority: int = 0
    feature_names: list[str] | None = None
    """As in `Window`. A worker that loads a split for another retrain decodes these columns too."""
    stored_id_columns: list[StoredIdColumn] | None = None
    """As in `Window`."""
    half_life: float | None = None
    snapshot_ages: tuple[int, ...] = ()
    """`RetrainSpec.snapshot_ages`"""
    number: int = 0
    """Distinguishes the assignments of an epoch and a slot."""
    attempt: int = 1
    """Of the retrain. The workers' files may have been repaired since the previous one. 0 for a probe."""
    change_digests: list[dict[str, str]] = []
    """By age: `SnapshotManifest.change_digests`. A worker lists a snapshot for which they are empty."""
    has_declared_files: bool = False
    """The leader's entries alone describe the files, so no worker lists them."""
    needs_feature_names: bool = False
    report_seconds: float = PROGRESS_INTERVAL_SECONDS
    suspicion_factor: float = 1.0
    sequential_fingerprint_snapshots: list[str] = []
    """Those whose manifest has sequential fingerprints."""
    worker_listed_snapshots: list[str] = []
    """Those with `SnapshotManifest.worker_shards`. A designated worker hashes its files of them, for its standbys."""
    has_local_steps: bool = True
    """Whether workers may be asked for their own Newton steps, for which they reserve more matrices."""
    searched_names: list[str] = []
    """With `needs_feature_names`: columns that `Inventory.unselected_names` includes if any of the files has them."""


class Columns(msgspec.Struct, frozen=True, array_like=True):
    names: tuple[str, ...]
    """The features in the order of every array on the wire, or else the input columns that are to be profiled."""
    encoding: Encoding | None = None
    corrections: tuple[Correction, ...] = ()
    sketched_names: tuple[str, ...] | None = None
    """The numeric columns that a profile reads even if a Parquet footer counts no null in them. None means all."""
    is_provisional: bool = False
    """`encoding` is the previous model's. A worker refuses a split that needs another, so that loading stops early."""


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
    """An encoded `RoundTask`. Empty in round 0, which asks for the splits' profiles."""
    layout_id: str = ""
    """Of the split table. A worker waits for an allocation with the same."""
    columns: bytes = b""
    """Encoded `Columns`. Records omit them."""
    id_task: bytes = b""
    """For an id model: an encoded `IdTask`, whose dense part is `task`."""
    vectors: dict[str, bytes] = {}
    """The long vectors that `id_task` names, by digest."""
    vector_byte_count: int | msgspec.UnsetType = msgspec.UNSET
    """Their total, by which a worker refuses them before it fetches any. Records omit it."""
    payload_sizes: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    """By digest: the bytes of each vector and of the reference, which clients pull. The leader's hub sets it."""
    holds_rows: bool = False
    """A worker whose memory is full evicts nothing, and reports `needs_memory`. Records omit it."""
    is_pilot: bool = False
    """A worker answers with the rows that it holds, and not with whole splits."""
    slot: str = ""
    """Of its `Assignment`. Records omit it."""

    def strip_vectors(self) -> "RoundRequest":
        """Keep only their digests. The transport sends each vector by itself, once."""
        return msgspec.structs.replace(self, vectors=dict.fromkeys(self.vectors, b""))


class Part(msgspec.Struct, frozen=True, eq=False, array_like=True, dict=True):
    """What a contribution covers."""

    splits: list[Annotated[int, msgspec.Meta(lt=2**62)]]
    is_speculative: bool = False
    is_kept: bool = False
    """The rows of the speculative task stay in memory."""
    summaries: dict[int, SplitSummary] = {}
    """Those that the leader may lack, or may have from another copy."""
    profiles: dict[int, SplitProfile] = {}
    read_byte_count: int = 0
    """As in `WorkerProgress`."""

    @cached_property
    def indices(self) -> np.ndarray:
        """`splits` as an array."""
        return np.fromiter(self.splits, np.intp, len(self.splits))


PartKey = tuple[str, int]
"""A worker and its part number."""


class AnnouncedPart(msgspec.Struct, frozen=True, array_like=True):
    """A part that has been computed, and is on its way to the leader."""

    worker: str
    part_number: int
    splits: list[Annotated[int, msgspec.Meta(ge=0, lt=2**62)]]
    is_speculative: bool

    @property
    def key(self) -> PartKey:
        return self.worker, self.part_number

    def build_rejection(self, tag: RoundTag, reason: "RejectionReason") -> "Rejection":
        return Rejection(reason=reason, worker=self.worker, tag=tag, part_number=self.part_number)


class TransferStatus(msgspec.Struct, frozen=True, tag=True):
    """From a relay to the leader's hub, and from that to the retrain, repeatedly while parts are in transit."""

    tag: RoundTag
    announced: list[AnnouncedPart]
    """The parts that no earlier status has described."""
    in_transit: list[PartKey]
    """All parts that wait for credit, arrive, are in a sum or travel upstream."""
    stalled: list[PartKey] = []


class Submission(msgspec.Struct, frozen=True, kw_only=True, eq=False, tag=True):
    """One part from a worker, or a batch from a relay.

    Without `hessian` or `id_sums`, each part is accepted or rejected by itself. Otherwise the submission is atomic, and
    is one speculative part or primary parts of one site: if one is rejected, the others are rejected as
    OVERLAPPING_SUM, and may be summed and sent again.
    """

    tag: RoundTag
    contributions: list[Contribution]
    parts: list[Part]
    hessian: np.ndarray | None = None
    """Packed upper triangle: the plain sum over the contributions. A relay adds in float64."""
    id_sums: IdSums | None = None

    @property
    def is_atomic(self) -> bool:
        return self.hessian is not None or self.id_sums is not None

    def count_sum_bytes(self) -> int:
        hessian_byte_count = 0 if self.hessian is None else self.hessian.nbytes
        return hessian_byte_count + (self.id_sums.count_bytes() if self.id_sums else 0)

    def list_part_keys(self) -> list[PartKey]:
        return [(item.worker, item.part_number) for item in self.contributions]

    def announce_parts(self) -> list[AnnouncedPart]:
        pairs = zip(self.list_part_keys(), self.parts, strict=True)
        return [AnnouncedPart(*key, part.splits, part.is_speculative) for key, part in pairs]

    def __post_init__(self) -> None:
        if len(self.parts) != len(self.contributions):
            raise ValueError(f"{len(self.contributions)} contributions have {len(self.parts)} parts")


class RejectionReason(enum.StrEnum):
    WRONG_RETRAIN = "wrong_retrain"
    WRONG_ROUND = "wrong_round"
    WRONG_EPOCH = "wrong_epoch"
    WRONG_REQUEST = "wrong_request"
    ROUND_CLOSED = "round_closed"
    DUPLICATE_SHARD = "duplicate_shard"
    """It answers a speculative task for a split that an accepted part covers."""
    DUPLICATE_WORKER = "duplicate_worker"
    """The part has been accepted before."""
    OVERLAPPING_SUM = "overlapping_sum"
    STALE_ALLOCATION = "stale_allocation"
    """It does not fit the worker's allocation, which the worker then evaluates anew."""
    NOT_ANNOUNCED = "not_announced"
    """The leader lacks the worker's inventory, or the summary of a split. The worker sends them again."""
    MALFORMED = "malformed"
    NON_FINITE = "non_finite"
    UNAUTHORIZED = "unauthorized"
    OVERSIZED = "oversized"
    NOT_LEADER = "not_leader"


PATH_REASONS = (RejectionReason.NOT_LEADER, RejectionReason.UNAUTHORIZED, RejectionReason.OVERLAPPING_SUM)
"""Another path or another sum may deliver a part that is rejected for one of these."""


class Rejection(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    reason: RejectionReason
    worker: str
    tag: RoundTag | None = None
    detail: str = ""
    part_number: int | None = None
    slot: str | None = None
    """Of the `Assignment` that it concerns, if a retrain has sent it."""


class Acknowledgement(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The leader has accepted a part, which its worker then stops repeating."""

    worker: str
    tag: RoundTag
    part_number: int


class ListingRequest(msgspec.Struct, frozen=True, tag=True):
    """Asks a designated worker to read its markers, and then to list its shard. The leader repeats it."""

    worker: str
    listing_id: str
    snapshots: list[str]


class ListingReport(msgspec.Struct, frozen=True, tag=True):
    """Answers a `ListingRequest` with a listing that began after it."""

    worker: str
    listing_id: str
    files: dict[str, list[FileEntry]]
    """By snapshot, for those whose marker it has found."""


WorkerMessage = Inventory | FingerprintReport | WorkerProgress | ListingReport | Submission


def list_senders(message: WorkerMessage) -> list[str]:
    return [item.worker for item in message.contributions] if isinstance(message, Submission) else [message.worker]


def get_retrain_id(message: Inventory | FingerprintReport | WorkerProgress | Submission) -> str:
    return message.tag.retrain_id if isinstance(message, Submission) else message.retrain_id


def reject_contribution(contribution: Contribution, tag: RoundTag, reason: RejectionReason) -> Rejection:
    return Rejection(reason=reason, worker=contribution.worker, tag=tag, part_number=contribution.part_number)
