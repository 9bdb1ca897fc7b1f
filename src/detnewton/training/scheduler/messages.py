"""Messages between the scheduler and a worker. Each states its sender's whole state, so a newer one replaces it."""

import enum
from typing import Annotated

import msgspec
import xxhash
from msgspec.structs import replace

from detnewton.formats.codec import encode_value
from detnewton.formats.splits import FileEntry, Split, SplitSize
from detnewton.model.id_types import StoredIdColumn

PROGRESS_INTERVAL_SECONDS = 0.2
"""A busy worker reports at this interval, or at a multiple of it in a large cluster."""


class FileInventory(msgspec.Struct, frozen=True, array_like=True):
    """A worker's files of one snapshot."""

    files: list[FileEntry] | None = None
    """None if it reads the storage that the leader has listed."""
    is_marked: bool = False
    digest: str = ""
    is_root_path: bool = False
    """The worker has no data directory, so its files are the root's if they have the leader's change times."""


class Inventory(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag=True):
    """What a worker can read. It answers an assignment, and is sent again whenever that changes."""

    retrain_id: str
    assignment_number: int
    worker: str
    file_inventories: list[FileInventory | str] = msgspec.field(name="holdings")
    """By age. Text is the digest of a file inventory in the worker's previous inventory."""
    repeated_snapshots: list[str] = []
    """Those whose file inventory is an earlier one, because their files are gone. It registers and confirms nothing."""
    listing_request: str = ""
    """The leader's last request for a new listing that arrived before this listing began."""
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


class ShardFingerprints(msgspec.Struct, frozen=True, array_like=True, gc=False):
    files: dict[str, str]
    """By path. A file that is neither here nor in `errors` is still being hashed, or is verified by its loads."""
    fingerprint: str = ""
    file_count: int = 0
    """`fingerprint` is that of `file_count` files together, for a manifest that has none for each file."""
    samples: dict[str, str] = {}
    """By path: the sampled fingerprints, for a manifest that has such."""
    errors: dict[str, str] = {}
    """By path: why a file cannot be hashed. The worker keeps trying."""
    stalled_paths: list[str] = []
    """Those of `errors` whose read has not failed, and may still return."""
    sequential_files: dict[str, str] = {}
    """By path: the sequential fingerprints, if the fingerprint source states that kind."""
    footers: dict[str, str] = {}
    """By path: the last region of the block list, for those of `Inventory.schema_paths` that are not in `files`."""


class SnapshotFingerprints(msgspec.Struct, frozen=True, array_like=True):
    file_inventory_digest: str
    digest: str
    shards: dict[str, ShardFingerprints] | None
    """None if the worker has already sent those of `digest`."""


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
    """`combine_fingerprints` of what the worker's copies must have, or 0 if it must read the root's files."""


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
    is_shard_invalid: bool = False
    """The input error applies to every split of the shard."""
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
    # Only a file in the root is verified against `FileEntry.fingerprint`, and only such a file has a version.
    files = [(*file.identity, file.version and file.fingerprint) for file in split.files]
    return xxhash.xxh3_64_intdigest(
        encode_value((snapshot, files, split.part, split.part_count, split.keeps_row_groups))
    )
