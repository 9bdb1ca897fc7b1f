"""What the leader knows of each worker: its allocation, its reports, and how far it has come in the open round."""

import bisect
import math
from itertools import accumulate

from detnewton.retrain.messages import (
    PROGRESS_INTERVAL_SECONDS,
    Inventory,
    SplitFailure,
    WorkerIdentity,
    WorkerProgress,
)

_MAX_GROWTH = 1.25
"""Of a worker's bytes over its first allocation, since they take memory and time in every later round."""
_MAX_UNREPORTED_SHARE = 0.125
"""Progress is reported in steps of a row group, which is assumed to be at most this share of an allocation."""


class Workload:
    """One worker's work on one request, in bytes along its allocation. A pair is (evaluated, loaded) bytes."""

    def __init__(self) -> None:
        self.splits_to_load: set[int] = set()
        self.done_bytes = 0.0
        self.busy_seconds = 0.0
        self.has_report = False
        self._bounds = [0.0]
        self._load_bounds = [0.0]

    @property
    def total(self) -> tuple[float, float]:
        return self._bounds[-1], self._load_bounds[-1]

    @property
    def done_count(self) -> int:
        """The number of splits that are finished."""
        return bisect.bisect_right(self._bounds, self.done_bytes * (1 + 1e-9)) - 1

    @property
    def completed_share(self) -> float:
        return self.done_bytes / self._bounds[-1] if self._bounds[-1] else 0.0

    def set_splits(self, splits: list[int], byte_counts: list[float]) -> None:
        # An empty file takes time too, and its completion must be visible.
        sizes = [max(byte_count, 1.0) for byte_count in byte_counts]
        self._bounds = [0.0, *accumulate(sizes)]
        load_sizes = (size * (index in self.splits_to_load) for index, size in zip(splits, sizes, strict=True))
        self._load_bounds = [0.0, *accumulate(load_sizes)]
        self.done_bytes = min(self.done_bytes, self._bounds[-1])

    def count_started_splits(self, further_work: float, compute_cost: float, load_cost: float) -> int:
        """Return how many splits will have been started after `further_work`, in the unit of the costs."""
        done_bytes, loaded_bytes, _, _ = self.measure_progress()
        limit = further_work + compute_cost * done_bytes + load_cost * loaded_bytes

        def compute_work(count: int) -> float:
            return compute_cost * self._bounds[count] + load_cost * self._load_bounds[count]

        return bisect.bisect_left(range(len(self._bounds) - 1), limit, key=compute_work)

    def measure_progress(self) -> tuple[float, float, float, float]:
        """Return the pair that is done, then the pair that may be done without having been reported yet."""
        count, bounds, load_bounds = self.done_count, self._bounds, self._load_bounds
        if count == len(bounds) - 1:
            return bounds[-1], load_bounds[-1], 0.0, 0.0
        load_share = (load_bounds[count + 1] - load_bounds[count]) / (bounds[count + 1] - bounds[count])
        loaded_bytes = load_bounds[count] + load_share * (self.done_bytes - bounds[count])
        unreported_bytes = min(bounds[count + 1] - self.done_bytes, _MAX_UNREPORTED_SHARE * bounds[-1])
        return self.done_bytes, loaded_bytes, unreported_bytes, load_share * unreported_bytes


class Worker:
    def __init__(self, identity: WorkerIdentity, index: int) -> None:
        self.identity = identity
        self.name = identity.name
        self.index = index
        self.is_connected = False
        self.connection_changed_at = 0.0
        self.inventory: Inventory | None = None
        self.error = ""
        """Why its contributions are not trusted until it reconnects."""
        self.is_silent = False
        self.silent_since = math.inf
        """The later of its last message and the oldest request since then; infinite if it owes no answer."""
        self.splits: list[int] = []
        self.allocations: list[list[int]] = []
        """The splits of each allocation, by its number less 1."""
        self.resident_splits: set[int] = set()
        self.announced_splits: set[int] = set()
        """Reported as loaded, with the right content, over the present connection."""
        self.failures: dict[int, SplitFailure] = {}
        self.read_byte_count = 0
        self.workload = Workload()
        self.has_answered = False
        self.slowness = 1.0
        """Its time for a given amount of work as a multiple of the median worker's, when it was last measured."""
        self.first_byte_count = 0.0
        """Of its first allocation that had splits."""
        self._byte_counts: list[float] = []
        self._allocation_byte_counts: list[float] = []
        self._idle_until = -math.inf
        self._reported_byte_count = 0

    @property
    def is_pool_member(self) -> bool:
        return self.identity.shard is None

    @property
    def is_usable(self) -> bool:
        return self.is_connected and self.inventory is not None and not self.error

    @property
    def is_blocked(self) -> bool:
        """It cannot answer until a failed split loads or is taken from it."""
        return bool(self.failures) and not self.failures.keys().isdisjoint(self.splits)

    @property
    def max_byte_count(self) -> float:
        """It steals no splits beyond this, and gives up even loaded ones if it has had to take more."""
        return _MAX_GROWTH * self.first_byte_count

    @property
    def is_overloaded(self) -> bool:
        return self.workload.total[0] > self.max_byte_count

    @property
    def has_completed(self) -> bool:
        return self.workload.has_report and self.workload.done_count == len(self.splits)

    def set_connected(self, is_connected: bool, now: float) -> None:
        self.is_connected, self.connection_changed_at = is_connected, now
        if is_connected:
            # It may be a new process, with other files and an empty cache.
            self.inventory, self.error, self.is_silent, self.silent_since = None, "", False, now
            self.announced_splits, self.failures, self.has_answered = set(), {}, False

    def set_splits(self, splits: list[int], byte_counts: list[float], now: float) -> None:
        if not self.splits:
            self._idle_until = now
        self.splits, self._byte_counts = splits, byte_counts
        self.allocations.append(splits)
        self.workload.splits_to_load.update(index for index in splits if index not in self.resident_splits)
        self.workload.set_splits(splits, byte_counts)
        self._allocation_byte_counts.append(self.workload.total[0])
        self.first_byte_count = self.first_byte_count or self.workload.total[0]
        self.silent_since = min(self.silent_since, now) if splits and not self.has_answered else math.inf

    def add_profile_allocation(self, splits: list[int]) -> None:
        """It takes an allocation number, but is no part of a round's workload."""
        self.allocations.append(splits)
        self._allocation_byte_counts.append(0.0)

    def start_request(self, now: float) -> None:
        if self.has_completed:
            self.silent_since = math.inf  # A late reply is no sign of a slow machine.
        self.has_answered, self.workload = False, Workload()
        self.workload.splits_to_load = set(self.splits) - self.resident_splits
        self.workload.set_splits(self.splits, self._byte_counts)
        if self.splits:
            self.silent_since = min(self.silent_since, now)

    def record_message(self, now: float) -> None:
        self.is_silent, self.silent_since = False, now if self.splits and not self.has_answered else math.inf

    def record_progress(self, report: WorkerProgress, round_number: int, now: float) -> None:
        # The count starts again in a new process.
        previous_count = self._reported_byte_count if report.read_byte_count >= self._reported_byte_count else 0
        self.read_byte_count += report.read_byte_count - previous_count
        self._reported_byte_count = report.read_byte_count
        # Allocations change at their ends, so a report on an earlier one still shows how many bytes are done.
        number = len(self.allocations) if report.allocation_number is None else report.allocation_number
        is_current = report.round_number == round_number and 0 < number <= len(self.allocations)
        is_valid = 0 <= report.completed_share <= 1 + 1e-9 and report.busy_seconds >= 0
        if is_current and is_valid and not self.has_answered:
            workload, byte_count = self.workload, self._allocation_byte_counts[number - 1]
            # A move can restart its scan, which is no sign of a slow machine.
            workload.done_bytes = max(workload.done_bytes, min(report.completed_share * byte_count, workload.total[0]))
            workload.busy_seconds, workload.has_report = min(report.busy_seconds, now - self._idle_until), True

    def record_answer(self, response_seconds: float) -> None:
        if not self.has_completed:
            # It finished within one interval of its last report; the rest of the response time is the network's.
            workload = self.workload
            workload.busy_seconds = min(response_seconds, workload.busy_seconds + PROGRESS_INTERVAL_SECONDS)
            workload.done_bytes, workload.has_report = workload.total[0], True
        self.has_answered, self.silent_since = True, math.inf
