"""Whether workers and relays of release 0.5.0 can take part in a retrain."""

import asyncio
from contextlib import suppress

import pyarrow as pa

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.formats.settings import RetrainSpec
from detnewton.formats.splits import FileEntry
from detnewton.legacy.mixed_releases import describe_column_conflict, describe_settings_conflict, list_differing_times
from detnewton.model.cell_text import fold_name
from detnewton.nodes.coordinator.retrains.file_watcher import SCHEMA_TIMEOUT_SECONDS, FileWatcher
from detnewton.readers.tables import open_table


async def find_release_conflict(spec: RetrainSpec, files: FileWatcher) -> str | None:
    """Return why they cannot, if so. A quoted literal is a time only if its column holds times."""
    settings = spec.settings
    if (conflict := describe_settings_conflict(settings)) or not (pairs := list_differing_times(settings)):
        return conflict

    def read_time_columns(entry: FileEntry) -> set[str]:
        table = open_table(files.locate_file(spec.snapshot, entry), settings)
        keys = set(map(fold_name, entry.metadata.temporal_keys if entry.metadata else ()))
        types = {name: table.schema.field(table.resolve_name(name)).type for name, _ in pairs}
        return {
            name
            for name, item in types.items()
            if fold_name(name) in keys or pa.types.is_temporal(getattr(item, "value_type", item))
        }

    time_columns = None
    if files.listing and (entries := files.listing.snapshots[0].files.entries):
        with suppress(Exception):  # The workers report the cause.
            async with asyncio.timeout(SCHEMA_TIMEOUT_SECONDS):
                largest = max(entries, key=lambda entry: entry.byte_count)
                time_columns = await run_in_daemon_thread(read_time_columns, largest)
    return describe_column_conflict(settings, time_columns)
