"""When to start without an inventory, and when to close or reopen a round. Coverage (P3) overrides every timeout."""

import enum
import math

import numpy as np

from detnewton.formats.settings import TimingSettings
from detnewton.retrain.liveness import SplitStatus
from detnewton.retrain.readers import Readers

_GRACE_RATIO = 0.5
"""Time allowed to late workers after the minimum coverage, as a multiple of the time taken to reach it."""


class Verdict(enum.Enum):
    WAIT = enum.auto()
    CLOSE = enum.auto()
    REOPEN = enum.auto()
    EXCLUDE_OVERDUE = enum.auto()


class InventoryWait:
    """The first assignment is the only one that costs nothing to get right, so it waits briefly for every worker."""

    def __init__(self, readers: Readers, timing: TimingSettings, expected_worker_count: int, now: float) -> None:
        self._readers = readers
        self._timing = timing
        self._expected_worker_count = expected_worker_count
        self._start_time = self._last_arrival_time = now
        self._majority_time = math.inf
        self._are_workers_arriving = False

    def record_connection(self, now: float) -> None:
        """A worker has connected after the start, as all do after a change of leader."""
        self._are_workers_arriving, self._last_arrival_time = True, now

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
    """Times one request."""

    def __init__(self, timing: TimingSettings, is_awaited: bool, now: float) -> None:
        self.quorum_time: float | None = None
        self._timing = timing
        self._is_awaited = is_awaited
        self._start_time = now

    def choose_verdict(
        self, statuses: np.ndarray, has_quorum: bool, has_shortage: bool, max_wait: float, now: float
    ) -> Verdict:
        """`statuses` are those of the included splits."""
        counts = np.bincount(statuses, minlength=len(SplitStatus))
        if has_shortage:
            self._start_time = now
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
        grace = max(self._timing.straggler_grace_seconds, _GRACE_RATIO * (self.quorum_time - self._start_time))
        if (counts[SplitStatus.LATE] or counts[SplitStatus.OVERDUE]) and now < self.quorum_time + grace:
            return Verdict.WAIT
        if self._is_awaited and counts[SplitStatus.COVERED] < len(statuses):
            return Verdict.EXCLUDE_OVERDUE if counts[SplitStatus.OVERDUE] else Verdict.WAIT
        # Unavailable splits are about to return or to be excluded, and steps without them would be wasted.
        return Verdict.WAIT if counts[SplitStatus.UNAVAILABLE] and now < self.quorum_time + max_wait else Verdict.CLOSE
