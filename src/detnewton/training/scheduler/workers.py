"""What the scheduler knows of one worker during one retrain."""

import math
from dataclasses import dataclass, field

from detnewton.formats.shard_listings import list_shard_names
from detnewton.training.scheduler.holding import Holding
from detnewton.training.scheduler.messages import Inventory, WorkerProgress

_MIN_RATE_SECONDS = 1.0
"""A worker's read rate is used once it has been measured for this long."""


@dataclass(eq=False, slots=True)
class Worker:
    name: str
    site: str
    shard: str | None
    """The only shard that it may read; None for a member of a pool."""
    is_designated: bool = False
    """Its disk defines the files of `shard`."""
    is_connected: bool = False
    is_leaving: bool = False
    """As in `WorkerProgress`."""
    inventory: Inventory | None = None
    holdings: list[Holding] = field(default_factory=list)
    """By age; valid while `inventory` is set."""
    has_unusable_files: bool = False
    """`Holding.has_unusable_files` of any of `holdings`."""
    has_pending_copies: bool = False
    """It has files that wait for a hash or for a reseal."""
    error: str = ""
    """Why its contributions are not trusted until it reconnects."""
    cached_keys: set[int] = field(default_factory=set)
    thread_count: int = 1
    memory_capacity: float = 0.0
    """The file bytes whose rows fit in its memory."""
    is_capacity_measured: bool = False
    is_pool_full: bool = False
    """The splits exceed the memory of all workers together."""
    read_byte_count: int = 0
    has_read: bool = False
    """It has made progress, so a read that it fails is evidence against the file."""
    read_error: str = ""
    """Why it failed a split that has been read since."""

    primaries: dict[int, int] = field(default_factory=dict)
    speculative_tasks: dict[int, int] = field(default_factory=dict)
    """`primaries` and `speculative_tasks` give `Task.attempt` by split index."""
    load: float = 0.0
    """The bytes of `primaries`."""
    successors: dict[int, "Worker"] = field(default_factory=dict)
    """By split of `primaries`: the worker that loads it, in order to take it over."""
    preloads: dict[int, int] = field(default_factory=dict)
    """`Task.attempt` by split of which it is the successor."""
    preload_byte_count: float = 0.0
    _measured_byte_count: float = 0.0
    _measured_seconds: float = 0.0
    allocation_number: int = 0
    received_number: int = 0
    """It knows the splits of every allocation up to this one."""
    inventory_number: int = 0
    """`allocation_number` at its last inventory. Allocations up to this one may have omitted splits that it lacks."""

    connection_time: float = 0.0
    contact_time: float = 0.0
    progress_time: float = 0.0
    """`contact_time` and `progress_time` also advance when it gets work after having had none."""
    transfer_time: float = -math.inf
    """When a transfer that holds up its reports last advanced, if no report has arrived since."""
    read_time: float = -math.inf
    """When a report last showed that it had read more bytes from storage, for a load or for a fingerprint."""
    _reported_read_byte_count: int = 0
    is_silent: bool = False
    is_stalled: bool = False
    """It reports, but without progress."""
    is_throttled: bool = False
    """As in its last report. A speculative task or a handover would only take more of the shared request rate."""
    is_late: bool = False
    is_slow: bool = False
    """It is late even for the size of its load."""
    is_far_behind: bool = False
    """Repeating even its finished splits is faster than waiting for it."""
    is_lagging: bool = False
    """It has done far less than its site's median worker. This shows sooner than lateness, and only orders its work."""

    attempted_speculative_tasks: set[int] = field(default_factory=set)
    """This field and those below are of the open request."""
    recalls: dict[int, int] = field(default_factory=dict)
    """By split of `successors` that it is asked to release: the number of the first allocation that asks."""
    attempted_recalls: set[int] = field(default_factory=set)
    unread_byte_counts: dict[int, int] = field(default_factory=dict)
    """As in its last `WorkerProgress`, for the splits that it still has."""
    _report_seconds: float = 0.0
    urgent_splits: set[int] = field(default_factory=set)
    has_open_primaries: bool = False
    """Some of its primary splits are neither covered nor in a part that is in transit."""
    unblocked_time: float = -math.inf
    """When it last waited for a transfer, such as that of the request's vectors. It computes only afterwards."""
    is_superseded: bool = False
    """Speculative tasks have covered some of its splits while it was slow. Omitting those looks like progress."""
    answer_time: float = math.inf
    """When the part that completed its primaries was announced or admitted. It is infinite again if it gets more."""
    completed_byte_count: float = 0.0
    elapsed_seconds: float = 0.0
    """By its own clock, at its last progress."""
    _seconds_per_byte: float | None = None
    completed_speculative_byte_count: float = 0.0

    @property
    def shard_names(self) -> tuple[str, ...]:
        return list_shard_names(self.site, self.shard)

    @property
    def is_standby(self) -> bool:
        return self.shard is not None and not self.is_designated

    @property
    def is_usable(self) -> bool:
        return self.is_connected and self.inventory is not None and not self.error

    @property
    def is_responsive(self) -> bool:
        return self.is_usable and not (self.is_silent or self.is_stalled)

    @property
    def is_departing(self) -> bool:
        return self.is_leaving or not self.is_connected

    @property
    def may_be_successor(self) -> bool:
        return self.is_responsive and not (self.is_leaving or self.is_slow)

    @property
    def capacity(self) -> float:
        """The load above which it leaves splits to others. In a full pool, only the speed of reading limits it."""
        return math.inf if self.is_pool_full else self.memory_capacity

    @property
    def unread_byte_count(self) -> int:
        return sum(self.unread_byte_counts.values())

    @property
    def is_blocked(self) -> bool:
        """It reports, but makes no progress on unfinished primaries. A part that is only in transit is finished."""
        return self.is_usable and self.is_stalled and not self.is_silent and self.outstanding_byte_count >= 1

    @property
    def has_work(self) -> bool:
        return self.has_open_primaries or bool(self.speculative_tasks)

    @property
    def outstanding_byte_count(self) -> float:
        return max(self.load - self.completed_byte_count, 0.0) * self.has_open_primaries

    def estimate_remaining_seconds(self) -> float | None:
        """Extrapolate its last progress.

        This only decides whether speculative tasks are worth starting, or waiting is.
        """
        return None if self._seconds_per_byte is None else self._seconds_per_byte * self.outstanding_byte_count

    def estimate_read_rate(self) -> float | None:
        """Return the file bytes that it loads in a second, if that is known."""
        is_known = self._measured_seconds >= _MIN_RATE_SECONDS and self._measured_byte_count > 0
        return self._measured_byte_count / self._measured_seconds if is_known else None

    def set_inventory(self, inventory: Inventory) -> None:
        self.inventory, self.cached_keys = inventory, set(inventory.cached_keys)
        self.thread_count, self.memory_capacity = max(inventory.thread_count, 1), inventory.capacity or math.inf
        self.received_number, self.inventory_number = 0, self.allocation_number

    def start_request(self, now: float) -> None:
        self.start_work(now)
        self.attempted_speculative_tasks, self.urgent_splits, self.speculative_tasks = set(), set(), {}
        self.has_open_primaries, self.answer_time = bool(self.primaries), math.inf
        self.is_superseded, self.attempted_recalls = False, set()
        self.reset_progress()

    def reset_progress(self) -> None:
        self.completed_byte_count, self.elapsed_seconds, self._seconds_per_byte = 0.0, 0.0, None
        self.unread_byte_counts, self._report_seconds = {}, 0.0

    def start_work(self, now: float) -> None:
        if not self.has_work:
            self.contact_time = self.progress_time = now

    def record_contact(self, now: float) -> None:
        self.contact_time, self.is_silent = now, False

    def record_transfer(self, now: float) -> None:
        self.record_contact(now)
        self.transfer_time = self.unblocked_time = now

    def record_advance(self, now: float) -> None:
        self.progress_time, self.is_stalled, self.has_read = now, False, True

    def record_progress(self, report: WorkerProgress, now: float) -> bool:
        """Return whether the report, which is for the open request, shows progress."""
        self.read_byte_count = max(self.read_byte_count, report.read_byte_count)
        if report.read_byte_count != self._reported_read_byte_count:
            self._reported_read_byte_count, self.read_time = report.read_byte_count, now
        self.transfer_time = -math.inf
        self.is_throttled = report.is_throttled
        self.memory_capacity = report.capacity or self.memory_capacity
        self.is_capacity_measured = report.capacity > 0
        self._record_reads(report)
        if report.allocation_number > self.inventory_number:
            self.received_number = max(self.received_number, report.allocation_number)
        byte_count = report.completed_byte_count - self.completed_byte_count
        if byte_count > 0:
            self._seconds_per_byte = (report.elapsed_seconds - self.elapsed_seconds) / byte_count
            self.elapsed_seconds = report.elapsed_seconds
        has_advanced = byte_count > 0 or report.speculative_byte_count > self.completed_speculative_byte_count
        self.completed_byte_count = report.completed_byte_count
        self.completed_speculative_byte_count = report.speculative_byte_count
        if has_advanced:
            self.record_advance(now)
        elif report.is_queued:
            self.progress_time, self.is_stalled = now, False
        return has_advanced

    def _record_reads(self, report: WorkerProgress) -> None:
        if (seconds := report.elapsed_seconds - self._report_seconds) < 0:
            return  # The report has been overtaken.
        counts, previous = report.unread_byte_counts, self.unread_byte_counts
        if indices := previous.keys() - report.released_splits:
            self._measured_byte_count += sum(max(previous[index] - counts.get(index, 0), 0) for index in indices)
            self._measured_seconds += seconds
        self.unread_byte_counts = {index: count for index, count in counts.items() if index in self.primaries}
        self._report_seconds = report.elapsed_seconds
