"""A designated worker's answers to the leader's requests for a listing of its shard."""

import asyncio
from collections.abc import Callable

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.nodes.worker.inventory import Storage
from detnewton.training.retrain.messages import ListingReport, ListingRequest

_MAX_QUEUED_COUNT = 256
"""While the storage hangs, the oldest requests are dropped. The leader repeats those that it still awaits."""


class ListingResponder:
    """It lists for one request at a time, so a storage that hangs blocks one thread."""

    def __init__(self, storage: Storage, send_report: Callable[[ListingReport], None]) -> None:
        self._storage = storage
        self._send_report = send_report
        self._requests: dict[str, ListingRequest] = {}
        """By `listing_id`, oldest first, until each is answered."""
        self._has_request = asyncio.Event()

    def add_request(self, request: ListingRequest) -> None:
        self._requests[request.listing_id] = request
        if len(self._requests) > _MAX_QUEUED_COUNT:
            del self._requests[next(iter(self._requests))]
        self._has_request.set()

    async def run(self) -> None:
        """Runs until it is cancelled."""
        while await self._has_request.wait():
            self._has_request.clear()
            while request := next(iter(self._requests.values()), None):
                self._send_report(await run_in_daemon_thread(self._list_shard, request))
                self._requests.pop(request.listing_id, None)

    def _list_shard(self, request: ListingRequest) -> ListingReport:
        listings = {snapshot: self._storage.list_snapshot(snapshot, {}) for snapshot in request.snapshots}
        files = {snapshot: item.entries for snapshot, item in listings.items() if item.file_inventory.is_marked}
        return ListingReport(request.worker, request.listing_id, files)
