"""The memory limits in a pool, so that a file that needs a high one stays valid while its worker restarts."""

from collections.abc import Mapping

from detnewton.scheduler.workers import Worker


class MemoryLimits:
    """One for each leader term."""

    def __init__(self) -> None:
        self._limits: dict[str, int] = {}
        self._absence_times: dict[str, float] = {}

    def record_worker(self, worker: Worker) -> None:
        if worker.shard is None and worker.inventory:
            self._limits[worker.name] = worker.inventory.memory_limit
            self._absence_times.pop(worker.name, None)

    def find_awaited_limit(self, workers: Mapping[str, Worker], timeout_seconds: float, now: float) -> int:
        """Return the highest limit of an absent worker, or 0. Each is awaited for `timeout_seconds`."""
        for name in [name for name in self._limits if name not in workers or not workers[name].is_usable]:
            if now >= self._absence_times.setdefault(name, now) + timeout_seconds:
                del self._limits[name], self._absence_times[name]
        return max(map(self._limits.__getitem__, self._absence_times), default=0)
