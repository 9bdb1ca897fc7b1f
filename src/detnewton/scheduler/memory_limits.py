"""The highest memory limit in a pool, so that a file that needs it stays valid while its worker restarts."""

import math
from collections.abc import Iterable

from detnewton.scheduler.workers import Worker


class HighestMemoryLimit:
    """One for each leader term."""

    def __init__(self) -> None:
        self._limit = 0
        self._absence_time = math.inf

    def record_worker(self, worker: Worker) -> None:
        if worker.shard is None and worker.inventory and worker.inventory.memory_limit >= self._limit:
            self._limit, self._absence_time = worker.inventory.memory_limit, math.inf

    def find_awaited_limit(self, workers: Iterable[Worker], timeout_seconds: float, now: float) -> int:
        """Return the limit if no usable worker has it, until `timeout_seconds` after the first such call. Else 0."""
        inventories = (worker.inventory for worker in workers if worker.is_usable and worker.shard is None)
        if any(inventory and inventory.memory_limit >= self._limit for inventory in inventories):
            return 0
        self._absence_time = min(self._absence_time, now)
        return self._limit if now < self._absence_time + timeout_seconds else 0
