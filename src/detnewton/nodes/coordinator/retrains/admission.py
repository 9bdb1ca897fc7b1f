"""Lets only as many retrains use the workers as their memory holds. One leader decides, so all workers agree.

Until a worker reports a limit, every retrain is admitted. It applies only to the retrains for which one was reported.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

_HYSTERESIS_SHARE = 0.1
"""Of the limit, which is not refilled, so that its measurement can vary without suspending a retrain."""
_PROBE_COUNT, _MAX_PROBED_LIMIT = 4, 7
"""Under a low limit, this many new retrains run anyway, because only a running one can turn out to be small.
A higher limit means that many retrains fill the memory, whose rows each probe would evict."""


@dataclass(eq=False)
class MemoryRequest:
    retrain_id: str
    target: tuple[str, bool]
    priority: int
    submitted_at: float
    is_admitted: asyncio.Event = field(default_factory=asyncio.Event)
    is_revoked: bool = False
    """Its attempt must leave the workers. It resumes from its last saved round, with a new request."""
    is_delayed: bool = False
    """It waits for data or for workers, so it does not count towards the limit."""
    delay_count: int = 0
    """Its delays and retries since its last saved round. They may never end, so it revokes no request with fewer."""
    is_limited: bool = False
    """A worker has reported a limit for it."""
    has_saved_round: bool = False

    @property
    def is_small(self) -> bool:
        return self.has_saved_round and not self.is_limited

    @property
    def is_counted(self) -> bool:
        return self.is_limited and not self.is_delayed


class MemoryAdmission:
    """The highest priority goes first, and then the earliest submission. One retrain is always admitted."""

    def __init__(self) -> None:
        self._requests: list[MemoryRequest] = []
        self._limits: dict[str, int] = {}
        """By worker: its last `WorkerProgress.max_retrain_count` since the last time that no request was counted."""
        self._closed_requests: dict[tuple[str, bool], MemoryRequest] = {}
        """By target: the last one."""

    @asynccontextmanager
    async def open_request(self, request: MemoryRequest) -> AsyncIterator[None]:
        previous = self._closed_requests.pop(request.target, None)
        if previous and (previous.retrain_id, previous.submitted_at) == (request.retrain_id, request.submitted_at):
            request.is_limited = previous.is_limited
            request.delay_count = max(request.delay_count, previous.delay_count + (not previous.is_revoked))
        self._requests.append(request)
        self._update_requests()
        try:
            yield
        finally:
            self._requests.remove(request)
            self._closed_requests[request.target] = request
            if request.is_counted and not request.is_revoked:  # A limit of 1 would otherwise never be measured again.
                self._limits = {worker: max(count, 2) for worker, count in self._limits.items()}
            self._update_requests()

    def set_delayed(self, request: MemoryRequest, is_delayed: bool) -> None:
        if is_delayed != request.is_delayed:
            request.is_delayed = is_delayed
            request.delay_count += is_delayed
            self._update_requests()

    def record_saved_round(self, request: MemoryRequest) -> None:
        if request.delay_count or not request.has_saved_round:
            request.delay_count, request.has_saved_round = 0, True
            self._update_requests()

    def record_limit(self, worker: str, retrain_id: str, max_retrain_count: int) -> None:
        request = next((item for item in self._requests if max_retrain_count and item.retrain_id == retrain_id), None)
        if request and not (request.is_limited and max_retrain_count == self._limits.get(worker)):
            request.is_limited = True
            self._limits[worker] = max_retrain_count
            self._update_requests()

    def remove_worker(self, worker: str) -> None:
        if self._limits.pop(worker, None):
            self._update_requests()

    def describe_wait(self) -> str:
        if not self._limits:
            return "waiting for the workers' memory"
        worker, count = min(self._limits.items(), key=lambda item: item[1])
        return f"waiting for other retrains: the memory_limit of worker {worker!r} holds {count} at once"

    def _update_requests(self) -> None:
        if not any(request.is_counted for request in self._requests):
            self._limits.clear()
        requests = [item for item in self._requests if not (item.is_delayed or item.is_revoked or item.is_small)]
        limit = min(self._limits.values(), default=len(requests))
        refill_limit = limit - int(_HYSTERESIS_SHARE * limit) if self._limits else limit
        requests.sort(key=lambda request: (-request.priority, not request.is_admitted.is_set(), request.submitted_at))
        counted = [request for request in requests if request.is_counted]
        unmeasured = [request for request in requests if not request.is_counted]
        probes = unmeasured[:_PROBE_COUNT] if limit <= _MAX_PROBED_LIMIT else []
        for request in requests[:refill_limit] + counted[:1] + probes:
            request.is_admitted.set()
        for index, request in enumerate(counted[limit:], limit):
            if request.is_admitted.is_set():
                preceding = (other for other in counted[:index] if not other.is_revoked)
                request.is_revoked = sum(other.delay_count <= request.delay_count for other in preceding) >= limit
