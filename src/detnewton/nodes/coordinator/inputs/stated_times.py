"""Reads the time that a producer's manifest states, before a request or a schedule is admitted."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.datasets.listing import DataLocation, has_marker
from detnewton.datasets.manifest import read_manifest_file
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.inputs.listing import SLOW_LISTING_SECONDS


class SnapshotMetadata(NamedTuple):
    is_marked: bool = False
    stated_time: int | None = None
    """The latest one among the roots' manifests. The listing waits until they agree."""


async def read_snapshot_metadata(location: DataLocation, snapshot: str, marker: str) -> SnapshotMetadata:
    """Return the defaults if the storage fails. The snapshot's listing then reports the cause."""

    def read_metadata() -> SnapshotMetadata:
        is_marked = has_marker(location, snapshot, marker)
        manifests = map(read_manifest_file, location.get_snapshot_uris(snapshot).values())
        times = [manifest.decode_time() for manifest in manifests if manifest]
        return SnapshotMetadata(is_marked, max((time for time in times if time is not None), default=None))

    with suppress(DetnewtonError, TimeoutError):
        return await asyncio.wait_for(run_in_daemon_thread(read_metadata), SLOW_LISTING_SECONDS)
    return SnapshotMetadata()
