"""Asks the designated workers to confirm their registrations. `ShardRegistry` says why."""

import math

from detnewton.training.retrain.messages import Rejection, RejectionReason
from detnewton.training.scheduler.comparison import SnapshotComparison
from detnewton.training.scheduler.workers import Worker

_REPETITION_SECONDS = 1.0
"""A request is lost if its worker changes its path."""


class RegistrationConfirmer:
    def __init__(
        self, comparisons: list[SnapshotComparison], workers: dict[str, Worker], timeout_seconds: float
    ) -> None:
        self._comparisons = comparisons
        self._workers = workers
        self._timeout_seconds = timeout_seconds
        self._request = "0"
        """The number of changes so far. A listing that repeats it began after the last one."""
        self._deadline = self._repetition_time = -math.inf

    def confirm_registrations(self, now: float) -> list[Rejection]:
        """Settle those whose worker has answered or timed out, and return the requests that are due."""
        if (request := str(sum(item.registry.change_count for item in self._comparisons))) != self._request:
            self._request, self._deadline = request, now + self._timeout_seconds
        awaited_names = set()
        for comparison in self._comparisons:
            registry = comparison.registry
            for shard in registry.awaited_shards | registry.expired_shards:
                registration = registry.registrations[shard]
                worker = self._workers.get(registration.worker)
                has_answered = worker and worker.inventory and worker.inventory.listing_request == request
                if worker and has_answered and comparison.get_listing_digest(worker) == registration.listing_digest:
                    comparison.settle_confirmation(shard, True)
                elif shard in registry.awaited_shards and (has_answered or now >= self._deadline):
                    comparison.settle_confirmation(shard, False)
                if worker and worker.is_connected and not has_answered:
                    awaited_names.add(worker.name)
        if now < self._repetition_time or not awaited_names:
            return []
        self._repetition_time, reason = now + _REPETITION_SECONDS, RejectionReason.OUTDATED_LISTING
        return [Rejection(reason=reason, worker=name, detail=request) for name in sorted(awaited_names)]
