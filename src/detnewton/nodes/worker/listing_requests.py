"""Lists snapshots of the root on the leader's behalf."""

import asyncio
from collections.abc import Callable
from dataclasses import replace

from detnewton.concurrency.tasks import run_in_daemon_thread, start_task
from detnewton.datasets.listing import compute_change_digest, compute_site_digests, list_snapshot_files
from detnewton.errors import DetnewtonError
from detnewton.nodes.marker_votes import MarkerVoter
from detnewton.nodes.worker.inventory import Storage
from detnewton.training.retrain.messages import ListingReport, ListingRequest


class ListingResponder:
    """A request replaces the rest of the previous one, so a storage that hangs blocks one thread."""

    def __init__(self, storage: Storage, send_report: Callable[[ListingReport], None]) -> None:
        self._storage = storage
        self._send_report = send_report
        self._request: ListingRequest | None = None
        self._has_request = asyncio.Event()
        self._voter = MarkerVoter()

    def set_request(self, request: ListingRequest) -> None:
        if request.marker_query:
            start_task(self._answer_marker_query(request))
        else:
            self._request = request
            self._has_request.set()

    async def run(self) -> None:
        """Runs until it is cancelled."""
        while await self._has_request.wait() and (request := self._request):
            self._has_request.clear()
            for snapshot in (snapshot for snapshot in request.snapshots if request is self._request):
                digests = await run_in_daemon_thread(self._compute_digests, request, snapshot)
                self._send_report(ListingReport(request.worker, request.check_id, snapshot, request.site, digests))

    def _compute_digests(self, request: ListingRequest, snapshot: str) -> dict[str, str] | None:
        if self._storage.is_private:  # A copy in an object store has the same versions as the root's file.
            return None
        try:
            location = replace(self._storage.location, markers=request.markers)
            return compute_site_digests(
                list_snapshot_files(location, snapshot, site=request.site), compute_change_digest
            )
        except DetnewtonError:
            return None

    async def _answer_marker_query(self, request: ListingRequest) -> None:
        votes = {} if self._storage.is_private else await self._voter.collect_votes(self._storage.location, request)
        self._send_report(ListingReport(request.worker, request.check_id, "", request.site, None, votes))
