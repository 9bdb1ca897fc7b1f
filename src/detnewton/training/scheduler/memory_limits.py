"""The workers' memory limits, so that a file that needs a high one stays valid while its worker restarts."""

import sys
from collections.abc import Mapping

from detnewton.training.scheduler.workers import Worker


class MemoryLimits:
    """One for each leader term."""

    def __init__(self) -> None:
        self._limits: dict[str, int] = {}
        self._absence_times: dict[str, float] = {}

    def record_worker(self, worker: Worker) -> None:
        if worker.inventory:
            self._limits[worker.name] = worker.inventory.memory_limit
            self._absence_times.pop(worker.name, None)

    def record_departure(self, name: str) -> None:
        """A pool's worker that has had no retrain in this term has not stated its limit, so any file may fit it."""
        self._limits.setdefault(name, sys.maxsize)
        self._absence_times.pop(name, None)

    def find_awaited_limit(self, workers: Mapping[str, Worker], timeout_seconds: float, now: float) -> int:
        """Return the highest limit of an absent worker, or 0. Each is awaited for `timeout_seconds`."""
        names, awaited_limit = list(self._limits), 0  # `record_departure` runs on another thread.
        for name in (name for name in names if name not in workers or not workers[name].is_usable):
            if now >= self._absence_times.setdefault(name, now) + timeout_seconds:
                del self._limits[name]
                self._absence_times.pop(name, None)
            else:
                awaited_limit = max(awaited_limit, self._limits[name])
        return awaited_limit
