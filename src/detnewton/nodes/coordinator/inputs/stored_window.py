"""The snapshots of a model's last saved round, which a new leader need neither list nor plan again."""

from contextlib import suppress
from operator import attrgetter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from detnewton.control.state import TrainingRequest
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry
from detnewton.nodes.coordinator.inputs.snapshots import Snapshot, SnapshotInspector
from detnewton.storage.log.version_log import VersionLog
from detnewton.training.retrain.records import Checkpoint, decode_stored
from detnewton.training.scheduler.snapshot_table import SnapshotTable


class StoredRound(NamedTuple):
    checkpoint: Checkpoint
    table_blobs: dict[str, bytes]


class RestoredSnapshot(NamedTuple):
    snapshot: Snapshot
    table: SnapshotTable
    settings: DataSettings
    worker_count: int
    """`settings` and `worker_count` are those that `table` was used with."""


async def read_stored_round(log: VersionLog, request: TrainingRequest) -> StoredRound | None:
    """Return the last round of `request`, or else of its model's last publication. None if neither is readable."""
    with suppress(DetnewtonError, msgspec.DecodeError):
        state = await log.load_resume_state(request.compute_id(), 0, request.model, not request.publish)
        checkpoint = decode_stored(state.checkpoint or state.previous_checkpoint or b"", Checkpoint)
        if blobs := await log.read_blobs(checkpoint.table_digests):
            return StoredRound(checkpoint, blobs)
    return None


def _list_files(table: SnapshotTable) -> list[FileEntry]:
    splits = (record.split for record in table.records if record.split and record.split.part == 0)
    files = (replace(file, fingerprint="") if file.fingerprint else file for split in splits for file in split.files)
    return sorted(files, key=attrgetter("shard", "path"))


def restore_snapshots(stored: StoredRound, inspector: SnapshotInspector) -> dict[str, RestoredSnapshot]:
    """Return those whose stored files, with the present manifest, give the stored catalog key.

    This blocks, because it reads the markers and the manifests.
    """
    checkpoint, tables, restored = stored.checkpoint, {}, {}
    settings = checkpoint.optimizer.settings.get_data_settings()
    for name, digest in zip(checkpoint.snapshots, checkpoint.table_digests, strict=True):
        table = SnapshotTable.decode_blob(name, stored.table_blobs[digest], settings.weight is not None)
        if table.catalog_key:
            inspector.assume_files(name, _list_files(table))
            tables[name] = table
    for name, table in tables.items():
        with suppress(DetnewtonError):
            snapshot = inspector.inspect_snapshot(name, requires_listing=True, is_newest=False)
            if snapshot.catalog.key == table.catalog_key:
                restored[name] = RestoredSnapshot(snapshot, table, settings, checkpoint.worker_count)
    return restored
