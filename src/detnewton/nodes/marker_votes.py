"""Answers whether this node's mount of the root has the markers that the leader's has."""

import asyncio
from contextlib import suppress
from dataclasses import replace

from detnewton.concurrency.tasks import run_in_daemon_thread, start_task
from detnewton.datasets.listing import DataLocation, has_marker
from detnewton.datasets.markers import count_existing_files
from detnewton.errors import DetnewtonError
from detnewton.training.retrain.messages import ListingRequest

MARKER_TIMEOUT_SECONDS = 2.0
"""A node whose storage takes longer abstains, because the rows may be in a worker's memory."""


class MarkerVoter:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        """It is held until the thread returns, so a storage that hangs blocks one thread for all marker queries."""

    async def collect_votes(self, location: DataLocation, request: ListingRequest) -> dict[str, bool]:
        """Return `ListingReport.marker_votes` for `request.marker_query`."""
        votes: dict[str, bool] = {}
        with suppress(TimeoutError):
            async with asyncio.timeout(MARKER_TIMEOUT_SECONDS):
                await self._lock.acquire()
                task = start_task(run_in_daemon_thread(_add_votes, location, request, votes))
                task.add_done_callback(lambda _: self._lock.release())
                await asyncio.shield(task)
        return votes.copy()


def _add_votes(location: DataLocation, request: ListingRequest, votes: dict[str, bool]) -> None:
    """A directory with at most half of the sampled files may be a copy, which needs no marker."""
    query = request.marker_query
    assert query is not None
    location = replace(location, markers=request.markers, completion=query.completion)
    for snapshot, paths in query.sampled_paths.items():
        with suppress(DetnewtonError):
            is_marked = has_marker(location, snapshot, query.marker, site=request.site)
            if is_marked or 2 * count_existing_files(location, snapshot, paths, request.site) > len(paths):
                votes[snapshot] = is_marked
