"""Shards are listed at different times, so a file that moves meanwhile can be in two listings, or in none.

Before a round closes, each disk is therefore listed again after the last file has appeared or changed in any listing.
"""

import math

from detnewton.retrain.messages import Acknowledgement, Rejection, RejectionReason
from detnewton.scheduler.comparison import SnapshotComparison
from detnewton.scheduler.workers import Worker

_REPETITION_SECONDS = 1.0
"""A request is lost if its worker changes its path."""


class ListingCheck:
    def __init__(self, comparisons: list[SnapshotComparison], timeout_seconds: float) -> None:
        self._comparisons = comparisons
        self._timeout_seconds = timeout_seconds
        self._request = "0"
        self._workers: list[Worker] = []
        """Those that have yet to answer `_request`."""
        self._deadline = self._repetition_time = -math.inf

    def confirm_listings(self, replies: list[Acknowledgement | Rejection], now: float) -> bool:
        """Return whether no connected worker's listing is awaited. Append the requests that are due to `replies`."""
        if (request := str(sum(item.listing_change_count for item in self._comparisons))) != self._request:
            self._request, self._deadline, self._repetition_time = request, now + self._timeout_seconds, now
            self._workers = list(dict.fromkeys(w for item in self._comparisons for w in item.list_defining_workers()))
        self._workers = [
            worker
            for worker in self._workers
            if now < self._deadline and worker.is_connected
            if worker.inventory is None or worker.inventory.listing_request != request
        ]
        if now >= self._repetition_time:
            self._repetition_time, reason = now + _REPETITION_SECONDS, RejectionReason.OUTDATED_LISTING
            replies += [Rejection(reason=reason, worker=worker.name, detail=request) for worker in self._workers]
        return not self._workers
