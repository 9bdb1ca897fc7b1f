"""Lets only as many retrains use the workers as their memory holds. One leader decides, so all workers agree.

Until a worker reports a limit, every retrain is admitted.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

_HYSTERESIS_SHARE = 0.1
"""Of the limit, which is not refilled, so that its measurement can vary without suspending a retrain."""


@dataclass(eq=False)
class MemoryRequest:
    priority: int
    submitted_at: float
    is_admitted: asyncio.Event = field(default_factory=asyncio.Event)
    is_revoked: bool = False
    """Its attempt must leave the workers. It resumes from its last saved round, with a new request."""
    is_delayed: bool = False
    """It waits for data or for workers, so it does not count towards the limit."""


class MemoryAdmission:
    """The highest priority goes first, and then the earliest submission. One retrain is always admitted."""

    def __init__(self) -> None:
        self._requests: list[MemoryRequest] = []
        self._limits: dict[str, int] = {}
        """By worker: its last `WorkerProgress.max_retrain_count` since the retrains were last all delayed or ended."""

    @asynccontextmanager
    async def open_request(self, request: MemoryRequest) -> AsyncIterator[None]:
        self._requests.append(request)
        self._update_requests()
        try:
            yield
        finally:
            self._requests.remove(request)
            self._update_requests()

    def set_delayed(self, request: MemoryRequest, is_delayed: bool) -> None:
        if is_delayed != request.is_delayed:
            request.is_delayed = is_delayed
            self._update_requests()

    def record_limit(self, worker: str, max_retrain_count: int) -> None:
        if max_retrain_count and max_retrain_count != self._limits.get(worker):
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
        requests = [request for request in self._requests if not (request.is_delayed or request.is_revoked)]
        if all(request.is_delayed for request in self._requests):
            self._limits.clear()
        limit = min(self._limits.values(), default=len(requests))
        refill_limit = limit - int(_HYSTERESIS_SHARE * limit) if self._limits else limit
        requests.sort(key=lambda request: (-request.priority, not request.is_admitted.is_set(), request.submitted_at))
        for index, request in enumerate(requests):
            if index < refill_limit:
                request.is_admitted.set()
            elif index >= limit and request.is_admitted.is_set():
                request.is_revoked = True
