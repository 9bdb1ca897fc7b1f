"""Finds the older snapshots of a window that may be sampled differently, from the records and the files' schemas."""

import asyncio
from collections.abc import Collection
from contextlib import suppress
from operator import attrgetter

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.control.snapshots import find_rate_conflicts, list_unconfirmed_columns
from detnewton.control.state import ClusterState, TrainingRequest
from detnewton.datasets.listing import DataLocation, locate_file
from detnewton.formats.settings import DataSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.loading.feature_names import select_schema_files
from detnewton.model.cell_text import fold_name
from detnewton.nodes.coordinator.inputs.window import REMOTE_THREAD_COUNT, WindowListing
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.tables import open_table

MAX_CHECKED_FILE_COUNT = 8
"""For each snapshot."""
COLUMN_CHECK_TIMEOUT_SECONDS = 30.0
"""After this time, the snapshots that are not checked yet count as having every column."""


async def find_sampling_conflicts(
    state: ClusterState, request: TrainingRequest, listing: WindowListing
) -> dict[str, str]:
    """Return `find_rate_conflicts`. An interrupted attempt may have named a column that a snapshot's files lack."""
    snapshots = {item.snapshot: item for item in listing.snapshots[1:]}
    times = {name: listing.logical_times[name] for name in snapshots}
    causes = find_rate_conflicts(state, request, times)
    if not (causes and (columns := frozenset(list_unconfirmed_columns(state, request)))):
        return causes
    unchecked_names = causes.keys() - find_rate_conflicts(state, request, times, dict.fromkeys(times, columns)).keys()
    absent_columns: dict[str, frozenset[str]] = {}

    def check_snapshot(name: str) -> None:
        with suppress(Exception):  # An unreadable file may have every column.
            absent_columns[name] = _find_absent_columns(listing.location, snapshots[name], request.settings, columns)

    def check_snapshots() -> None:
        list(map_in_threads(check_snapshot, sorted(unchecked_names), REMOTE_THREAD_COUNT))

    with suppress(TimeoutError):
        await asyncio.wait_for(run_in_daemon_thread(check_snapshots), COLUMN_CHECK_TIMEOUT_SECONDS)
    return find_rate_conflicts(state, request, times, absent_columns.copy())


def _find_absent_columns(
    location: DataLocation, snapshot: SnapshotManifest, settings: DataSettings, columns: Collection[str]
) -> frozenset[str]:
    """Return the `columns` that none of the sampled files has. Every file with rows needs a weight and an offset."""
    present_names: set[str] = set()
    entries = select_schema_files(snapshot.listed_files, attrgetter("byte_count"), settings)
    for entry in entries[:MAX_CHECKED_FILE_COUNT]:
        table = open_table(locate_file(location, snapshot.snapshot, entry), settings, input_names=columns)
        present_names.update(map(fold_name, table.schema.names))
    return frozenset(column for column in columns if present_names and fold_name(column) not in present_names)
