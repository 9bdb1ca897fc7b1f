"""When to start without an inventory, and when to close or reopen a round. Coverage (P3) overrides every timeout."""

import enum
import math

import numpy as np

from detnewton.formats.settings import TimingSettings
from detnewton.retrain.liveness import SplitStatus
from detnewton.retrain.readers import Readers
from detnewton.retrain.workers import Worker


class Verdict(enum.Enum):
    WAIT = enum.auto()
    CLOSE = enum.auto()
    REOPEN = enum.auto()
    EXCLUDE_OVERDUE = enum.auto()
    ABANDON = enum.auto()


class InventoryWait:
    """The first assignment is the only one that costs nothing to get right, so it waits briefly for every worker."""

    def __init__(self, readers: Readers, timing: TimingSettings, expected_worker_count: int, now: float) -> None:
        self.awaited_workers: set[Worker] = set()
        self._readers = readers
        self._timing = timing
        self._expected_worker_count = expected_worker_count
        self._last_arrival_time = now
        self._majority_time = math.inf
        self._are_workers_arriving = False

    def record_connection(self, worker: Worker, is_late: bool, now: float) -> None:
        """`is_late` if the retrain had started, as it has for most workers after a change of leader."""
        self.awaited_workers.add(worker)
        if is_late:
            self._are_workers_arriving, self._last_arrival_time = True, now

    def record_inventory(self, worker: Worker) -> bool:
        """Return True if it was the last that was outstanding."""
        is_last = len(self.awaited_workers) == 1 and worker in self.awaited_workers
        self.awaited_workers.discard(worker)
        return is_last

    def is_over(self, now: float) -> bool:
        connected = [worker for worker in self._readers.workers if worker.is_connected]
        listed_count = sum(worker.inventory is not None for worker in connected)
        if self._majority_time == math.inf:
            if not (listed_count and self._is_majority_readable()):
                return False
            self._majority_time = now
        is_settled = not self._are_workers_arriving and listed_count >= self._expected_worker_count
        if listed_count == len(connected) and (is_settled or not any(worker.is_pool_member for worker in connected)):
            return True
        grace = self._timing.straggler_grace_seconds
        if now >= self._majority_time + max(grace, self._timing.disconnect_grace_seconds):
            return True
        if 2 * listed_count < len(connected):
            self._last_arrival_time = now
        return now >= max(self._last_arrival_time, self._majority_time) + grace

    def _is_majority_readable(self) -> bool:
        """Less than half of the data must not choose the features. Shards count equally if their sizes are unknown."""
        table, columns = self._readers.table, self._readers.table.columns
        weights = np.nan_to_num(table.declared_sizes[0]) + 1
        if all(shard.is_listed for shard in table.shards):
            weights = np.bincount(columns.shard_indices, columns.byte_counts + 1, len(table.shards))
        is_readable = [any(map(self._readers.has_reader, indices[-1:])) for indices in table.shard_splits]
        return bool(2 * weights[is_readable].sum() >= weights.sum())


class RoundWait:
    """Times one request. Late workers get a grace period after the last one that was on schedule has answered."""

    def __init__(self, timing: TimingSettings, is_awaited: bool, now: float) -> None:
        self.quorum_time: float | None = None
        self._timing = timing
        self._is_awaited = is_awaited
        self._activity_time = now
        self._covered_count = 0

    def choose_verdict(self, statuses: np.ndarray, has_quorum: bool, max_wait: float, now: float) -> Verdict:
        """`statuses` are those of the included splits."""
        counts = np.bincount(statuses, minlength=len(SplitStatus))
        if counts[SplitStatus.EXPECTED] or counts[SplitStatus.COVERED] > self._covered_count:
            self._activity_time, self._covered_count = now, counts[SplitStatus.COVERED]
        if not has_quorum:
            self.quorum_time = None
        elif self.quorum_time is None:
            self.quorum_time = now
        if counts[SplitStatus.EXPECTED]:
            return Verdict.WAIT
        if counts[SplitStatus.DEFERRED] and (self._is_awaited or not has_quorum):
            return Verdict.REOPEN
        if self.quorum_time is None:
            return Verdict.WAIT
        is_in_grace = now < max(self.quorum_time, self._activity_time) + self._timing.straggler_grace_seconds
        if (counts[SplitStatus.LATE] or counts[SplitStatus.OVERDUE]) and is_in_grace:
            return Verdict.WAIT
        if self._is_awaited and counts[SplitStatus.COVERED] < len(statuses):
            return Verdict.EXCLUDE_OVERDUE if counts[SplitStatus.OVERDUE] else Verdict.WAIT
        # Unavailable splits are about to return or to be excluded, and steps without them would be wasted.
        return Verdict.WAIT if counts[SplitStatus.UNAVAILABLE] and now < self.quorum_time + max_wait else Verdict.CLOSE
