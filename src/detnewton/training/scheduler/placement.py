"""What the schedulers of concurrent retrains share, so that one worker reads a split for all of them.

It holds only preferences: each scheduler applies its own rules to the worker. See journal/decisions/shared-reads.md.
"""

from collections.abc import Mapping
from typing import NamedTuple

from detnewton.training.scheduler.workers import Worker


class _RunningRetrain(NamedTuple):
    priority: int
    snapshots: list[str]
    workers: Mapping[str, Worker]


class Placement:
    def __init__(self) -> None:
        self.primaries: dict[str, dict[int, str]] = {}
        """By running retrains' snapshot and by split key: the worker to which a scheduler has last dealt the split."""
        self.substitutes: dict[str, dict[int, str]] = {}
        """The same for the last speculative task or successor."""
        self._retrains: dict[str, _RunningRetrain] = {}

    @property
    def retrain_count(self) -> int:
        return len(self._retrains)

    @property
    def is_shared(self) -> bool:
        return len(self._retrains) > 1

    def add_retrain(self, slot: str, priority: int, snapshots: list[str], workers: Mapping[str, Worker]) -> None:
        self._retrains[slot] = _RunningRetrain(priority, snapshots, workers)
        self._update_snapshots()

    def remove_retrain(self, slot: str) -> None:
        self._retrains.pop(slot, None)
        self._update_snapshots()

    def is_busy_elsewhere(self, worker: Worker, snapshot: str | None = None) -> bool:
        """Return whether one retrain's `worker` advances another of at least its priority, and of any `snapshot`."""
        retrains = {item.workers.get(worker.name): item for item in self._retrains.values()}
        own = retrains.pop(worker, None)
        return own is not None and any(
            other.has_work and not other.is_stalled
            for other, retrain in retrains.items()
            if other and retrain.priority >= own.priority and snapshot in (None, retrain.snapshots[0])
        )

    def _update_snapshots(self) -> None:
        names = {name for retrain in self._retrains.values() for name in retrain.snapshots}
        self.primaries = {name: self.primaries.get(name, {}) for name in names}
        self.substitutes = {name: self.substitutes.get(name, {}) for name in names}
