"""A worker's side of one assignment: which parts it evaluates, and what it sends. No I/O; time is an argument."""

import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from detnewton.formats.splits import Split
from detnewton.nodes.worker.engine import AllocatedSplit, Engine, PartResult, SplitProgress
from detnewton.training.retrain.messages import (
    PATH_REASONS,
    Acknowledgement,
    Assignment,
    Part,
    Rejection,
    RejectionReason,
    RoundRequest,
    Submission,
    WorkerMessage,
)
from detnewton.training.scheduler.messages import (
    Allocation,
    FileInventory,
    FingerprintReport,
    Inventory,
    SnapshotFingerprints,
    SplitFailure,
    Task,
    TaskRole,
    WorkerProgress,
    apply_fingerprints,
)

_IDLE_REPORT_FACTOR = 3
_STALL_FACTOR = 20
_REPEAT_FACTOR, _MAX_REPEAT_FACTOR = 3, 10
"""All are multiples of the report interval."""
_SEQUENCE_NUMBERS = itertools.count(1)

Attempt = tuple[int, int]
"""`Task.index` and `Task.attempt`."""


@dataclass
class SessionMemory:
    """What sessions pass on, so that only changes are sent. The leader asks again for whatever it lacks."""

    part_numbers: Iterator[int]
    """They differ from those of an earlier process of the same name."""
    epoch: int = 0
    splits: dict[int, tuple[str, Split]] = field(default_factory=dict)
    """By key, with their snapshots."""
    unconfirmed_keys: set[int] = field(default_factory=set)
    """Of splits that it has preloaded and that no allocation has named. The next session forgets them."""
    content_hashes: dict[int, str] = field(default_factory=dict)
    """By key: of the summaries that the leader has accepted."""
    file_inventory_digests: dict[str, str] = field(default_factory=dict)
    """By snapshot: those of the last inventory."""


@dataclass
class _SentPart:
    submission: Submission
    attempts: set[Attempt]
    timeout: float
    repeat_time: float
    """Infinite once the leader has replied."""

    def stop_repeating(self) -> None:
        self.repeat_time = math.inf
        self.submission = replace(self.submission, hessian=None, id_sums=None)


class Session:
    """The `handle_` methods and `finish_part` only record an event. Call `advance` after them."""

    def __init__(
        self,
        worker: str,
        assignment: Assignment,
        engine: Engine,
        memory: SessionMemory,
        send_message: Callable[[WorkerMessage, bool], None],
    ) -> None:
        """The second argument of `send_message` asks for another path."""
        if memory.epoch != assignment.epoch:
            memory.epoch, memory.content_hashes, memory.file_inventory_digests = assignment.epoch, {}, {}
        while memory.unconfirmed_keys:
            memory.splits.pop(memory.unconfirmed_keys.pop(), None)
        self.assignment = assignment
        self._worker = worker
        self._engine = engine
        self._memory = memory
        self._send_message = send_message
        self._first_read_byte_count = engine.get_usage()[0]
        self._inventory: Inventory | None = None
        self._fingerprints: dict[str, SnapshotFingerprints] = {}
        self._allocation: Allocation | None = None
        self._request: RoundRequest | None = None
        self._reference_blob: bytes | None = None
        self._splits: dict[int, AllocatedSplit] | None = None
        self._keys: dict[int, int] = {}
        self._failures: dict[Attempt, SplitFailure] = {}
        self._stalled: set[Attempt] = set()
        """They have held up a primary part, so they follow the other splits in a part of their own."""
        self._is_leaving = False
        self._running: dict[int, set[Attempt]] = {}
        """By part number. This field and those below are of the current request."""
        self._primary_number: int | None = None
        self._primary_share, self._primary_progress_time = 0.0, math.inf
        """The sum of the completed shares of the primary part's splits, and when it last changed."""
        self._sent: dict[int, _SentPart] = {}
        self._omitted: set[Attempt] = set()
        self._needs_memory = False
        self._request_time = self._report_time = -math.inf

    @property
    def has_allocation(self) -> bool:
        return self._allocation is not None

    def set_inventory(self, inventory: Inventory) -> None:
        """`inventory` has every file inventory in full."""
        if self._inventory is None or replace(inventory, capacity=self._inventory.capacity) != self._inventory:
            self._inventory = inventory
            self._send_inventory()

    def add_fingerprints(self, fingerprints: dict[str, SnapshotFingerprints]) -> None:
        if any(item != self._fingerprints.get(snapshot) for snapshot, item in fingerprints.items()):
            self._fingerprints |= fingerprints
            self._send_fingerprints()

    def handle_new_path(self, now: float) -> None:
        """The old path may have lost messages."""
        self._memory.file_inventory_digests = {}
        self._send_inventory()
        for part in self._sent.values():
            if part.repeat_time < math.inf:
                self._send_message(part.submission, False)
                part.repeat_time = now + part.timeout

    def handle_allocation(self, allocation: Allocation) -> None:
        if self._allocation is None or allocation.number > self._allocation.number:
            self._allocation = allocation
            self._memory.unconfirmed_keys.difference_update(task.key for task in allocation.tasks)
            for task in allocation.tasks:
                if task.split is not None:
                    split = apply_fingerprints(task.split, allocation.fingerprints.get(task.key))
                    self._memory.splits[task.key] = self.assignment.snapshots[task.age], split
                    self._memory.content_hashes.pop(task.key, None)
                if task.role is TaskRole.RECALLED:
                    self._report_time = -math.inf

    def handle_notice(self) -> None:
        """The process will exit. It tells the leader, and from now on sends each split as soon as it is finished."""
        self._is_leaving, self._report_time = True, -math.inf

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None, now: float) -> None:
        if request is not None and self._request is not None and request.tag == self._request.tag:
            return
        for number in self._running:
            self._engine.stop_part(number)
        if request is not None:
            self._engine.set_request(request, reference_blob)
        self._request, self._reference_blob, self._request_time, self._splits = request, reference_blob, now, None
        self._running, self._primary_number, self._sent, self._omitted = {}, None, {}, set()
        self._report_time, self._needs_memory = -math.inf, False

    def handle_acknowledgement(self, reply: Acknowledgement | Rejection) -> None:
        if part := self._find_part(reply):
            part.stop_repeating()
            for index, summary in part.submission.parts[0].summaries.items():
                self._memory.content_hashes[self._keys[index]] = summary.content_hash

    def handle_rejection(self, rejection: Rejection) -> None:
        part, reason = self._find_part(rejection), rejection.reason
        if reason is RejectionReason.NOT_ANNOUNCED:
            self._memory.content_hashes, self._memory.file_inventory_digests = {}, {}
            self._send_inventory()
        if reason is RejectionReason.DUPLICATE_WORKER:
            self.handle_acknowledgement(rejection)
        elif part and reason in (RejectionReason.NOT_ANNOUNCED, RejectionReason.STALE_ALLOCATION):
            del self._sent[part.submission.contributions[0].part_number]
        elif part and reason not in PATH_REASONS:
            part.stop_repeating()

    def finish_part(self, number: int, result: PartResult | None, now: float) -> None:
        """Without a result, the part's splits are evaluated anew."""
        if (attempts := self._running.pop(number, None)) is None:
            return
        is_speculative = number != self._primary_number
        self._primary_number = self._primary_number if is_speculative else None
        progress, hashes = self._engine.get_progress(), self._memory.content_hashes
        if result is None or not (splits := set(result.splits)) or not progress.keys() >= splits:
            return
        if self._allocation and not attempts <= {(task.index, task.attempt) for task in self._allocation.tasks}:
            return  # The allocation has changed since the last `advance`, which would have stopped the part.
        summaries = {index: summary for index in result.splits if (summary := progress[index].summary)}
        summaries = {} if self._request and self._request.is_pilot else summaries  # The leader would ignore them.
        part = Part(
            splits=result.splits,
            is_speculative=is_speculative,
            is_kept=is_speculative and progress[result.splits[0]].is_resident,
            summaries={i: item for i, item in summaries.items() if item.content_hash != hashes.get(self._keys[i])},
            profiles=dict(result.profiles),
            read_byte_count=self._engine.get_usage()[0] - self._first_read_byte_count,
        )
        assert self._request is not None
        contribution = replace(result.contribution, part_number=number)
        submission = Submission(
            tag=self._request.tag,
            contributions=[contribution],
            parts=[part],
            hessian=result.hessian,
            id_sums=result.id_sums,
        )
        timeout = _REPEAT_FACTOR * self.assignment.report_seconds
        self._sent[number] = _SentPart(submission, {a for a in attempts if a[0] in splits}, timeout, now + timeout)
        self._stalled -= self._sent[number].attempts
        self._report_time = now
        self._send_message(submission, False)

    def advance(self, now: float) -> float:
        """Start what is due and send what is due. Return when to call this again, unless an event comes first."""
        if (request := self._request) is None:
            return math.inf
        tasks: dict[Attempt, Task] = {}
        if self._inventory and self._allocation and self._allocation.layout_id == request.layout_id:
            tasks = self._list_tasks(self._allocation, request)
            self._collect_failures(tasks)
            self._update_parts(request, tasks, self._allocation.needs_step)
        for part in self._sent.values():
            if now >= part.repeat_time:
                self._send_message(part.submission, True)
                max_timeout = _MAX_REPEAT_FACTOR * self.assignment.report_seconds
                part.timeout = max(part.timeout, min(2 * part.timeout, max_timeout))
                part.repeat_time = now + part.timeout
        repeat_time = min((part.repeat_time for part in self._sent.values()), default=math.inf)
        is_busy = bool(self._running) or repeat_time < math.inf
        interval = self.assignment.report_seconds * (1 if is_busy else _IDLE_REPORT_FACTOR)
        if is_busy and not (self._failures or self._needs_memory):
            self._report_time = max(self._report_time, self._request_time)
        if now >= self._report_time + interval:
            self._report_time = now
            self._send_message(self._build_report(request, tasks, now), False)
            self._detach_stalled_splits(now)
        return min(repeat_time, self._report_time + interval)

    def _find_part(self, reply: Acknowledgement | Rejection) -> _SentPart | None:
        is_current = self._request is not None and reply.tag == self._request.tag
        return self._sent.get(reply.part_number) if is_current and reply.part_number is not None else None

    def _send_inventory(self) -> None:
        if (inventory := self._inventory) is None:
            return
        pairs = zip(self.assignment.snapshots, inventory.file_inventories, strict=True)
        file_inventories, known = (
            {name: item for name, item in pairs if isinstance(item, FileInventory)},
            self._memory.file_inventory_digests,
        )
        identities = {name: item.digest for name, item in file_inventories.items()}
        self._memory.file_inventory_digests = identities
        items = [
            item.digest if known.get(name) == identities[name] else item for name, item in file_inventories.items()
        ]
        keys = sorted({*inventory.cached_keys, *(self._keys[index] for index in self._splits or ())})
        message = replace(inventory, file_inventories=items, cached_keys=keys, sequence_number=next(_SEQUENCE_NUMBERS))
        self._send_message(message, False)
        self._send_fingerprints()

    def _send_fingerprints(self) -> None:
        if self._fingerprints:
            retrain_id, snapshots = self.assignment.retrain_id, self._fingerprints.copy()
            report = FingerprintReport(retrain_id=retrain_id, worker=self._worker, snapshots=snapshots)
            self._send_message(replace(report, sequence_number=next(_SEQUENCE_NUMBERS)), False)

    def _list_tasks(self, allocation: Allocation, request: RoundRequest) -> dict[Attempt, Task]:
        """A task whose split is unknown waits for the allocation that follows the inventory."""
        tasks = {(task.index, task.attempt): task for task in allocation.tasks if task.key in self._memory.splits}
        if allocation.request_digest == request.tag.request_digest:
            return tasks
        return {
            attempt: replace(task, role=TaskRole.PRIMARY) if task.role.is_primary else task
            for attempt, task in tasks.items()
            if task.role != TaskRole.SPECULATIVE
        }

    def _collect_failures(self, tasks: dict[Attempt, Task]) -> None:
        self._failures = {attempt: failure for attempt, failure in self._failures.items() if attempt in tasks}
        progress = self._engine.get_progress() if self._splits else {}
        if not self._needs_memory and any(item.needs_memory for item in progress.values()):
            self._needs_memory, self._report_time = True, -math.inf
        for index, attempt in tasks.keys() - self._failures.keys():
            if index in progress and (failure := progress[index].failure):
                self._failures[index, attempt], self._report_time = replace(failure, attempt=attempt), -math.inf

    def _detach_stalled_splits(self, now: float) -> None:
        """Let a stalled or leaving worker's part end with its finished splits. The others load for the next part."""
        if (number := self._primary_number) is None:
            return
        attempts, progress = self._running[number], self._engine.get_progress()
        shares = {attempt: progress.get(attempt[0], SplitProgress()).completed_share for attempt in attempts}
        is_queued = any(item.is_queued for item in progress.values())
        if (total := math.fsum(shares.values())) != self._primary_share or is_queued:
            self._primary_share, self._primary_progress_time = total, now
        is_stalled = now >= self._primary_progress_time + _STALL_FACTOR * self.assignment.report_seconds
        if not (is_stalled or self._is_leaving) or 1 not in shares.values():
            return
        for attempt in sorted(attempt for attempt, share in shares.items() if share < 1):
            if self._engine.shrink_part(number, attempt[0]):
                attempts.remove(attempt)
                self._stalled.add(attempt)

    def _update_parts(self, request: RoundRequest, tasks: dict[Attempt, Task], needs_step: bool) -> None:
        optional = {attempt for attempt, task in tasks.items() if task.role in (TaskRole.COVERED, TaskRole.ANSWERED)}
        settled = set(self._failures).union(*(part.attempts for part in self._sent.values()))
        has_urgent = any(task.role is TaskRole.PRIMARY and attempt not in settled for attempt, task in tasks.items())
        deferred = {attempt for attempt, task in tasks.items() if task.role is TaskRole.DEFERRED and has_urgent}
        deferred |= {attempt for attempt, task in tasks.items() if task.role is TaskRole.RECALLED}
        for number, attempts in list(self._running.items()):
            for attempt in sorted(attempts - (tasks.keys() - optional - deferred - self._failures.keys())):
                if self._engine.shrink_part(number, attempt[0]):
                    attempts.remove(attempt)
            if not attempts or not attempts <= tasks.keys() - self._failures.keys():
                self._engine.stop_part(number)
                self.finish_part(number, None, 0.0)
        started = set().union(*self._running.values(), *(part.attempts for part in self._sent.values()))
        self._omitted |= optional - started
        # An earlier process has answered for these, so the next round finds them in memory only if they load now.
        reloads = {attempt for attempt, task in tasks.items() if task.role is TaskRole.ANSWERED} - started
        waiting = self._list_waiting_preloads(request, tasks, reloads)
        unneeded = (self._omitted - reloads).union(self._failures, deferred - started, waiting)
        needed = {attempt: task for attempt, task in tasks.items() if attempt not in unneeded}
        splits = {
            task.index: AllocatedSplit(
                self._memory.splits[task.key][1], task.age, task.role is TaskRole.SPECULATIVE, task.fingerprint_digest
            )
            for task in needed.values()
        }
        if splits != self._splits:
            self._splits = splits
            self._keys |= {task.index: task.key for task in needed.values()}
            self._engine.set_splits(request, splits, self._allocation.expected_byte_count if self._allocation else 0)
        pending = [attempt for attempt in needed if attempt not in started and attempt not in reloads]
        if primaries := [attempt for attempt in pending if tasks[attempt].role.is_primary]:
            unstalled = [attempt for attempt in primaries if attempt not in self._stalled]
            if self._primary_number is None:
                has_answered = any(not part.submission.parts[0].is_speculative for part in self._sent.values())
                has_answered |= any(task.role is TaskRole.ANSWERED for task in tasks.values())
                self._primary_number = self._start_part(request, unstalled or primaries, has_answered or not needs_step)
                self._primary_share = -1.0
            elif unstalled and self._engine.extend_part(self._primary_number, [index for index, _ in unstalled]):
                self._running[self._primary_number].update(unstalled)
        for attempt in pending:
            if tasks[attempt].role is TaskRole.SPECULATIVE:
                self._start_part(request, [attempt], is_supplement=True)

    def _list_waiting_preloads(
        self, request: RoundRequest, tasks: dict[Attempt, Task], reloads: set[Attempt]
    ) -> list[Attempt]:
        """A preload would take bandwidth from the splits that the request waits for, so it starts after them."""
        running = self._splits or ()
        preloads = [attempt for attempt, task in tasks.items() if task.role is TaskRole.PRELOAD or attempt in reloads]
        preloads = [attempt for attempt in preloads if attempt[0] not in running]
        if not (preloads and request.task):
            return preloads
        unread_indices = self._count_unread_bytes(tasks).keys()
        is_loading = any(task.index in unread_indices and task.role is TaskRole.PRIMARY for task in tasks.values())
        return preloads if is_loading else []

    def _count_unread_bytes(self, tasks: dict[Attempt, Task]) -> dict[int, int]:
        progress, byte_counts = self._engine.get_progress(), {}
        for attempt, task in tasks.items():
            item = progress.get(task.index, SplitProgress())
            if item.summary is None and task.role.is_primary and attempt not in self._failures:
                byte_count = self._memory.splits[task.key][1].byte_count
                byte_counts[task.index] = math.ceil((1 - item.completed_share) * byte_count)
        return byte_counts

    def _start_part(self, request: RoundRequest, attempts: list[Attempt], is_supplement: bool) -> int:
        self._running[number := next(self._memory.part_numbers)] = set(attempts)
        self._engine.start_part(number, request, self._reference_blob, [index for index, _ in attempts], is_supplement)
        return number

    def _build_report(self, request: RoundRequest, tasks: dict[Attempt, Task], now: float) -> WorkerProgress:
        progress, running = self._engine.get_progress(), set().union(*self._running.values())
        finished, byte_counts = self._omitted.union(*(part.attempts for part in self._sent.values())), [0.0, 0.0]
        for attempt, task in tasks.items():
            share = (
                progress.get(task.index, SplitProgress()).completed_share if attempt in running else attempt in finished
            )
            byte_counts[task.role is TaskRole.SPECULATIVE] += share * max(
                self._memory.splits[task.key][1].byte_count, 1.0
            )
        read_byte_count, capacity = self._engine.get_usage()
        recalled = {attempt for attempt, task in tasks.items() if task.role is TaskRole.RECALLED}
        loading = {attempt: task for attempt, task in tasks.items() if request.task and attempt not in finished}
        return WorkerProgress(
            retrain_id=self.assignment.retrain_id,
            worker=self._worker,
            request_digest=request.tag.request_digest,
            has_inventory=self._inventory is not None,
            allocation_number=self._allocation.number if self._allocation else 0,
            completed_byte_count=byte_counts[False],
            speculative_byte_count=byte_counts[True],
            elapsed_seconds=now - self._request_time,
            read_byte_count=read_byte_count - self._first_read_byte_count,
            capacity=capacity,
            needs_memory=self._needs_memory,
            failures={index: failure for (index, _), failure in self._failures.items()},
            unread_byte_counts=self._count_unread_bytes(loading),
            released_splits=sorted(index for index, _ in recalled - running - finished),
            is_queued=any(item.is_queued for item in progress.values()),
            is_throttled=any(item.is_throttled for item in progress.values()),
            is_leaving=self._is_leaving,
        )
