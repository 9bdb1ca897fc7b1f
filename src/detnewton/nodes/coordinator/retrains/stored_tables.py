"""The split tables of a model's last publication. A new leader keeps them, so that its workers keep their rows."""

from contextlib import suppress
from typing import NamedTuple

import msgspec

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DataSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.storage.log.version_log import VersionLog
from detnewton.training.retrain.records import Checkpoint, decode_stored
from detnewton.training.scheduler.snapshot_table import SnapshotTable


class StoredTable(NamedTuple):
    """The arguments of `Planner.adopt_table`."""

    manifest: SnapshotManifest
    settings: DataSettings
    table: SnapshotTable
    worker_count: int
    """`settings` and `worker_count` are those that `table` was used with."""


async def read_stored_tables(
    log: VersionLog, checkpoint_blob: bytes | None, manifests: list[SnapshotManifest]
) -> list[StoredTable]:
    """Return the checkpoint's tables that have exactly the files of one of `manifests`, or none if it is unreadable."""
    tables = []
    with suppress(DetnewtonError, msgspec.DecodeError):
        checkpoint = decode_stored(checkpoint_blob or b"", Checkpoint)
        settings = checkpoint.optimizer.settings.get_data_settings()
        digests = dict(zip(checkpoint.snapshots, checkpoint.table_digests, strict=False))
        for manifest in manifests:
            if (digest := digests.get(manifest.snapshot)) and (blobs := await log.read_blobs([digest])):
                arguments = manifest.snapshot, blobs[digest], settings.weight is not None
                table = await run_in_daemon_thread(SnapshotTable.decode_blob, *arguments)
                if table.catalog_key == manifest.key:
                    tables.append(StoredTable(manifest, settings, table, checkpoint.worker_count))
    return tables
