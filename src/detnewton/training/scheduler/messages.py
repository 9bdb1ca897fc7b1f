"""Messages between the scheduler and a worker. Each states its sender's whole state, so a newer one replaces it."""

import enum
from collections.abc import Collection
from typing import Annotated, Self

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from detnewton.formats.codec import encode_value
from detnewton.formats.splits import FileEntry, Split, SplitSize
from detnewton.model.id_types import StoredIdColumn

PROGRESS_INTERVAL_SECONDS = 0.2
"""A busy worker reports at this interval, or at a multiple of it in a large cluster."""


def format_source_version(file: FileEntry) -> str:
    """With the path and the byte count, it tells a file at its source from a copy or a replacement."""
    return f"{file.version}:{file.change_time_ns}"


class FileInventory(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A worker's files of one snapshot, as packed columns. By default, it reads the storage that the leader lists."""

    digest: str = ""
    """Empty only in that default."""
    paths: str = ""
    shards: str = ""
    versions: str = ""
    """`format_source_version`. In all three, a NUL character ends each file's value."""
    byte_counts: bytes = b""
    """Little-endian int64 values."""
    is_marked: bool = False
    is_root_path: bool = False
    """The worker has no data directory, so its files are the root's if they have the leader's versions."""

    def __post_init__(self) -> None:
        counts = [column.count("\0") for column in (self.paths, self.shards, self.versions)]
        if any(8 * count != len(self.byte_counts) for count in counts):
            raise ValueError(f"columns of {counts} values have {len(self.byte_counts)} bytes of byte_counts")

    @classmethod
    def pack_files(cls, files: Collection[FileEntry], is_marked: bool, digest: str, is_root_path: bool = False) -> Self:
        return cls(
            digest,
            "".join(f"{file.path}\0" for file in files),
            "".join(f"{file.shard}\0" for file in files),
            "".join(f"{format_source_version(file)}\0" for file in files),
            np.array([file.byte_count for file in files], "<i8").tobytes(),
            is_marked,
            is_root_path,
        )

    @property
    def reads_root(self) -> bool:
        return not self.digest

    @property
    def file_count(self) -> int:
        return len(self.byte_counts) // 8

    def list_paths(self) -> list[str]:
        return self.paths.split("\0")[:-1]

    def list_shards(self) -> list[str]:
        return self.shards.split("\0")[:-1]

    def list_versions(self) -> list[str]:
        return self.versions.split("\0")[:-1]

    def get_byte_counts(self) -> np.ndarray:
        return np.frombuffer(self.byte_counts, "<i8")


class Inventory(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag=True):
    """What a worker can read. It answers an assignment, and is sent again whenever that changes."""

    retrain_id: str
    assignment_number: int
    worker: str
    file_inventories: list[FileInventory | str]
    """By age. Text is the digest of a file inventory in the worker's previous inventory."""
    cached_keys: list[Annotated[int, msgspec.Meta(ge=0)]] = []
    """Of the splits that it has in memory, or is loading."""
    feature_names: list[str] | None = None
    """Of its files of the newest snapshot, if the assignment asks for them."""
    unselected_names: list[str] = []
    """The other columns of those files, as `fold_column_name` names them."""
    stored_id_columns: list[StoredIdColumn] = []
    """The types of those files' columns of ids."""
    schema_paths: list[str] = []
    """Files that have `feature_names`. If they are copies, one of them must be verified."""
    row_group_byte_count: int = 0
    thread_count: int = 1
    capacity: int = 0
    """The file bytes that fit in its memory."""
    memory_limit: int = 0
    error: str = ""
    """Why it could not list its files, or read any schema."""
    is_input_error: bool = False
    sequence_number: int = 0
    """It rises with each that a process sends, since two paths may reorder them."""


class SnapshotFingerprints(msgspec.Struct, frozen=True, array_like=True):
    """What a worker has hashed of one snapshot. Every mapping is by path."""

    file_inventory_digest: str
    files: dict[str, str] = {}
    """A file that is neither here nor in `errors` is still being hashed, or is verified by its loads."""
    errors: dict[str, str] = {}
    """Why a file cannot be hashed. The worker keeps trying."""
    stalled_paths: list[str] = []
    """Those of `errors` whose read has not failed, and may still return."""
    sequential_files: dict[str, str] = {}
    """The sequential fingerprints, if the manifest states that kind."""
    footers: dict[str, str] = {}
    """The last region of the block list, for those of `Inventory.schema_paths` that are not in `files`."""


class FingerprintReport(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """It follows each inventory, and is sent again whenever it changes."""

    retrain_id: str
    worker: str
    snapshots: dict[str, SnapshotFingerprints]
    sequence_number: int = 0
    """As in `Inventory`."""


class TaskRole(enum.IntEnum):
    PRIMARY = 0
    COVERED = 1
    """A primary split for which a speculative task has answered.

    The worker omits it, unless it has begun to evaluate it.
    """
    ANSWERED = 2
    """A primary split that is in an accepted part of this worker, or of an earlier process of its name."""
    SPECULATIVE = 3
    DEFERRED = 4
    """A primary split that a faster worker can evaluate speculatively.

    The worker first answers for those that are PRIMARY.
    """
    RECALLED = 5
    """A primary split that has a successor. The worker releases it, unless it has begun to evaluate it."""
    PRELOAD = 6
    """Another worker's split, of which this one is the successor. It loads it after its own, and sends nothing."""

    @property
    def is_primary(self) -> bool:
        return self not in (TaskRole.SPECULATIVE, TaskRole.PRELOAD)


class Task(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One attempt at one split."""

    index: int
    """In the retrain's split table."""
    attempt: int
    """The number of the allocation that first had it."""
    role: TaskRole
    age: int
    key: int
    split: Split | None
    """None if the worker knows the split of `key`, and need not report a summary that it has reported before."""
    fingerprint_digest: int = 0
    """`combine_fingerprints` of what the worker's copies must have, or 0 if it reads the files at their source."""


class Allocation(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """A worker's tasks, in the order of loading.

    In a later request, speculative tasks end and primary splits are PRIMARY.
    """

    fingerprints: dict[int, list[str]] = {}
    """By `Task.key`, for tasks with a split: each file's expected fingerprint, then a space and any block list."""
    worker: str
    number: int
    layout_id: str
    """Of the split table that the indices refer to."""
    request_digest: str
    tasks: list[Task]
    needs_step: bool = True
    """Otherwise all of its parts are supplements."""
    expected_byte_count: int = 0
    """An estimate of the window's file bytes of which it will be the primary: its own, and its share of the queue."""
    slot: str = ""
    """Of its `Assignment`."""


class SplitFailure(msgspec.Struct, frozen=True, kw_only=True):
    message: str
    """Names the file, the column and the cause."""
    is_input_error: bool
    """True for invalid content, and False for a cause that may pass."""
    lacks_indicator: bool = False
    """The input error is a `MissingIndicatorError`, which another encoding avoids."""
    required_memory_limit: int = 0
    """If positive, the input error applies only to the workers whose `Inventory.memory_limit` is lower."""
    size: SplitSize = SplitSize()
    attempt: int = 0


class WorkerProgress(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag=True):
    retrain_id: str
    worker: str
    request_digest: str
    has_inventory: bool = True
    """False while it lists its files."""
    allocation_number: int = 0
    """Of the newest allocation that it has received."""
    completed_byte_count: float = 0.0
    """The file bytes of its primary splits that need no more work for this request."""
    speculative_byte_count: float = msgspec.field(default=0.0, name="backup_byte_count")
    """The same for its running speculative tasks."""
    elapsed_seconds: float = 0.0
    """Since it received the request."""
    read_byte_count: int = 0
    """Read from storage under this assignment."""
    capacity: int = 0
    """As in `Inventory`, but 0 until it has loaded a split."""
    needs_memory: bool = False
    """Its rows do not fit, and the request `holds_rows`."""
    failures: dict[int, SplitFailure] = {}
    """By split index. A failure ends its attempt."""
    unread_byte_counts: dict[int, Annotated[int, msgspec.Meta(ge=0)]] = {}
    """By primary split that it has not loaded yet, in the order of loading: the file bytes that remain."""
    released_splits: list[int] = []
    """The RECALLED splits that are in none of its parts."""
    is_queued: bool = False
    """Its work waits for that of other retrains, and none of its reads has stalled; or it `is_throttled`."""
    is_throttled: bool = False
    """Its store limits the request rate, and answers within that limit."""
    is_leaving: bool = False
    """It has received SIGTERM, and answers only until its notice period ends."""
    max_retrain_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """How many retrains like the running ones its memory holds at once. 0 if that is unknown, or this one is small."""


def apply_fingerprints(split: Split, fingerprints: list[str] | None) -> Split:
    """Return `split` with an item of `Allocation.fingerprints` in its files."""
    if not fingerprints:
        return split
    file, *packed_files = (
        replace(file, fingerprint=item) for file, item in zip(split.files, fingerprints, strict=True)
    )
    return replace(split, file=file, packed_files=tuple(packed_files))


def compute_split_key(snapshot: str, split: Split) -> int:
    """Return a name for `split` that is the same in every retrain and under every leader, until a file is replaced."""
    # A worker's preload of a producer's file, which has no version, does not know its fingerprint.
    files = [(*file.identity, file.version and file.fingerprint) for file in split.files]
    return xxhash.xxh3_64_intdigest(
        encode_value((snapshot, files, split.part, split.part_count, split.keeps_row_groups))
    )
