"""Gives every included split one primary, and starts speculative tasks for those whose primary is suspected.

Within a request a connected worker loses only a split that it has failed to read or has released, or that is excluded.
See journal/decisions/scheduler.md and journal/decisions/elastic-pool.md.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from statistics import median_low

import numpy as np

from detnewton.formats.reports import MoveCause
from detnewton.formats.settings import TimingSettings
from detnewton.formats.splits import Split
from detnewton.training.scheduler.messages import Allocation, Task, TaskRole, WorkerProgress
from detnewton.training.scheduler.placement import Placement
from detnewton.training.scheduler.readers import Readers
from detnewton.training.scheduler.split_table import SplitTable
from detnewton.training.scheduler.successors import SuccessorChoice, iterate_recallable_splits
from detnewton.training.scheduler.suspicion import RequestClock
from detnewton.training.scheduler.transit import PartsInTransit
from detnewton.training.scheduler.work_queue import WorkQueue
from detnewton.training.scheduler.workers import Worker

MAX_SPECULATIVE_TASK_COUNT = 2
MAX_LONG_SPECULATIVE_PART_COUNT = 8
"""In flight at one time, if parts are long. No relay sums them, so each costs the leader's link as much as a site."""
PREFETCH_BYTES = 384 * 2**20
"""A worker is kept this far ahead for each thread: what it loads during a report interval and a round trip."""
_PREFETCH_WORKER_COUNT = 400
"""With more, the leader reacts later. A worker whose queue runs out sends a part, which delays the leader further."""
_INITIAL_SHARE = 0.5
_BALANCE_SECONDS_PER_WORKER = 2e-4
"""Between two searches for splits to recall, for each worker that is loading. It bounds the leader's time on them."""
_MIN_STEP_SHARE = 0.25
"""Of its site's median load. A worker with less is slow, and its Hessian would cost as much as anyone's."""
_MIN_FULL_RATIO = 0.95
"""Of a worker's load to its capacity. Below it, something else has filled its memory, such as another retrain."""
_MAX_STREAMING_RATIO = 1.25
"""Up to this ratio, reading the excess in each round costs a worker at most one more read in five rounds."""
_MAX_LOAD_RATIO = 1.5
"""To the mean. A fast machine pulls up to this much, and more is left over from its peers' absence."""

_Candidates = dict[object, list[tuple[tuple[bool, int], Worker]]]
"""For one step, by a split's volumes: the readers that ranked best for a speculative task, least loaded last."""


class Scheduler:
    """For one split table. `workers` is shared with the caller, who adds to it."""

    def __init__(
        self,
        table: SplitTable,
        workers: dict[str, Worker],
        clock: RequestClock,
        compute_expected_digest: Callable[[int, Split], int],
        site_readers: Mapping[str, tuple[str, ...]] = {},
        placement: Placement | None = None,
    ) -> None:
        """`compute_expected_digest` returns the `Task.fingerprint_digest` of a copy, for an age and a split."""
        self._compute_expected_digest = compute_expected_digest
        self._copy_digests: dict[int, int] = {}
        """By split. A copy is allocated only once its files' hashes are known, and those never change."""
        self.table = table
        self.workers = workers
        self.readers = Readers(table, workers, site_readers)
        self.clock = clock
        self._placement = placement or Placement()
        self.is_uncovered = np.zeros(len(table), bool)
        """By split: it is included, and in no accepted part of the open request."""
        self.is_answered = np.zeros(len(table), bool)
        """By split: it is in an accepted part of its primary."""
        self.transit = PartsInTransit(len(table))
        self.has_long_parts = False
        """The open request is an id model's, whose part for one split is nearly as long as a worker's whole answer."""
        self._speculation_budget = math.inf
        """How many more speculative tasks the present step may start."""
        self.speculation_log: dict[Worker, tuple[MoveCause, float, dict[int, Worker]]] = {}
        """By suspected worker, until the caller clears it: the first cause and time, and who took each split."""
        self._orphans: dict[int, tuple[Worker, MoveCause]] = {}
        """By queued split: the primary that was unusable when a request started, and why."""
        self._lost_primaries: dict[int, Worker] = {}
        """By split: the worker that was disconnected when it lost the split, and may return with its rows."""
        self._queue = WorkQueue(self.readers, workers)
        self._prefetch_bytes = PREFETCH_BYTES * max(1.0, len(workers) / _PREFETCH_WORKER_COUNT)
        self._deal_limit = self._prefetch_bytes
        """For the next step. The rest of a first deal is left to it, so that the request does not wait for that."""
        self._is_included = np.zeros(len(table), bool)
        self._included_byte_count = 0.0
        self._primaries = np.full(len(table), None)
        self._speculative_tasks: dict[int, dict[Worker, float]] = {}
        """Those in flight, with their start times."""
        self._blocked_speculative_tasks: dict[int, set[Worker]] = defaultdict(set)
        """By split, until it is covered: the workers whose speculative task of it has stalled.

        It outlives the attempts.
        """
        self._first_failure_times: dict[int, float] = {}
        """By packed split."""
        self._speculative_holders: dict[int, Worker] = {}
        """By split: the first worker that answered a speculative task for it and kept its rows."""
        self._balance_time = -math.inf
        self._changed_workers = dict.fromkeys(worker for worker in workers.values() if worker.allocation_number)
        for worker in workers.values():
            worker.primaries, worker.speculative_tasks, worker.load = {}, {}, 0.0
            worker.successors, worker.recalls, worker.preloads, worker.preload_byte_count = {}, {}, {}, 0.0

    def get_primary(self, index: int) -> Worker | None:
        primary: Worker | None = self._primaries[index]
        return primary

    def find_unallocated_splits(self) -> np.ndarray:
        """Return, by split, whether it is uncovered and waits in the queue."""
        return np.asarray(self._queue.is_queued & self.is_uncovered)

    def list_suspected_splits(self) -> list[int]:
        """Return the uncovered splits whose primary is late or unresponsive."""
        suspected = (w for w in self.workers.values() if w.has_open_primaries and (w.is_late or not w.is_responsive))
        return [index for worker in suspected for index in filter(self._is_outstanding, worker.primaries)]

    def find_hung_splits(self) -> set[int]:
        """Return those on which two speculative tasks have stalled.

        Each of those workers had finished its other splits.
        """
        return {
            index
            for index, workers in self._blocked_speculative_tasks.items()
            if len(workers) >= MAX_SPECULATIVE_TASK_COUNT
        }

    def find_unreadable_packs(self, timing: TimingSettings, now: float) -> set[int]:
        """Return the packed splits that keep failing or hang, whatever their share of the rows: one file may be why."""
        failures, is_suspected = self.readers.failures, self.readers.is_suspected
        durations = {i: failures[i].last_time - time for i, time in self._first_failure_times.items() if i in failures}
        is_due = any(seconds >= timing.disconnect_grace_seconds and is_suspected(i) for i, seconds in durations.items())
        indices = self.find_hung_splits().union(durations if is_due else ())
        for worker in self.workers.values():
            stall_time = max(worker.progress_time, self.clock.start_time)
            if worker.is_blocked and now >= stall_time + timing.minor_timeout_seconds:
                indices.update(filter(self.is_uncovered.item, worker.primaries))
        return {index for index in indices if self.table.get_split(index).packed_files}

    def set_included(self, is_included: np.ndarray, now: float) -> None:
        is_included = is_included & ~self.table.is_placeholder
        for index in np.flatnonzero(self._is_included & ~is_included).tolist():
            self._queue.remove_split(index)
            self._remove_primary(index)
            self._end_speculative_tasks(index)
        is_added, self._is_included = is_included & ~self._is_included, is_included
        self._included_byte_count = float(self.table.byte_counts[is_included].sum())
        self.is_uncovered = self.is_uncovered & is_included | is_added
        if is_added.any():
            is_added[self._restore_cached_splits(is_added, now)] = False
            self._queue.add_splits(np.flatnonzero(is_added).tolist())

    def update_worker(self, worker: Worker, now: float) -> None:
        """Take in a new inventory, or new verifications of its copies."""
        self._queue.update_worker(worker)
        for index in filter(self.is_uncovered.item, self.readers.list_revoked_splits(worker)):
            self._remove_primary(index)
            self._queue.add_splits([index])
        for index in [index for index in worker.preloads if not self.readers.is_reader(worker, index)]:
            self._end_handover(index)
        cached = self._find_cached_splits(worker).tolist() if worker.cached_keys and worker.is_usable else []
        self._add_primaries(worker, indices := list(filter(self._queue.is_queued.item, cached)), now)
        for index in indices:
            self._queue.remove_split(index)
        for index in filter(self.is_uncovered.item, cached):
            if self._lost_primaries.get(index) is worker and self.get_primary(index) not in (None, worker):
                del self._lost_primaries[index]
                self._start_handover(index, worker)
                self._recall_split(index)

    def start_request(self, now: float) -> None:
        """A loaded split moves here: to a worker that has delivered it, or from one that is gone or full."""
        self._update_capacities()
        for index, holder in self._speculative_holders.items():
            has_room = holder.load + self._queue.byte_counts[index] <= holder.capacity
            if self._is_included[index] and holder.is_usable and has_room and not self.is_answered[index]:
                self._queue.remove_split(index)
                self._remove_primary(index)
                self._add_primaries(holder, [index], now)
        for worker in self.workers.values():
            for index, successor in list(worker.successors.items()):
                if not worker.is_usable and successor.may_be_successor:
                    self._complete_handover(index, now)
                elif not worker.is_leaving:
                    self._end_handover(index)
            worker.recalls = {}
        orphans = [index for worker in self.workers.values() if not worker.is_usable for index in worker.primaries]
        self._orphans |= {i: (w, cause) for i in orphans if (cause := _find_cause(w := self._primaries[i]))}
        orphans += self._list_overflow()
        revoked = {index for worker in self.workers.values() for index in self.readers.list_revoked_splits(worker)}
        orphans += sorted(revoked.difference(orphans))
        for index in orphans:
            self._remove_primary(index)
        self._queue.add_splits(orphans)
        for worker in self.workers.values():
            worker.start_request(now)
        self.clock.start_request(now)
        self._speculative_tasks, self._speculative_holders = {}, {}
        self.transit = PartsInTransit(len(self.table))
        self.is_uncovered, self.is_answered = self._is_included.copy(), np.zeros(len(self.table), bool)
        if self._queue.length and (workers := [w for w in self.workers.values() if w.is_responsive]):
            unloaded: dict[Worker | None, float] = defaultdict(float)
            for index in np.flatnonzero(np.isnan(self.table.training_weights) & ~self._queue.is_queued).tolist():
                unloaded[self._primaries[index]] += self._queue.byte_counts[index]
            outstanding = {worker: unloaded[worker] for worker in workers}
            byte_count = (
                sum(outstanding.values()) + _INITIAL_SHARE * self.table.byte_counts[self._queue.is_queued].sum()
            )
            thread_count = sum(worker.thread_count for worker in self.workers.values() if worker.is_connected)
            self._deal_limit = max(float(byte_count) / thread_count, self._prefetch_bytes)
            self._deal_splits(outstanding, sum(outstanding.values()) / thread_count + self._prefetch_bytes, now)

    def add_report(self, worker: Worker, report: WorkerProgress, now: float) -> bool:
        """Take in a report on the open request. Return whether it shows progress."""
        self.clock.record_response(worker, now)
        for index, failure in report.failures.items():
            is_primary = worker.primaries.get(index) == failure.attempt and not self.is_answered[index]
            if is_primary or worker.speculative_tasks.get(index) == failure.attempt:
                self.readers.add_failure(worker, index, failure, now)
                self.table.set_size(index, failure.size)
                if self.table.get_split(index).packed_files:
                    self._first_failure_times.setdefault(index, now)
                if is_primary:
                    self._remove_primary(index)
                    self._queue.retry_split(index)
                else:
                    self._end_speculative_task(worker, index)
        if (
            len(worker.speculative_tasks) == 1
            and report.speculative_byte_count > worker.completed_speculative_byte_count
        ):
            for index in self._blocked_speculative_tasks.keys() & worker.speculative_tasks:
                self._blocked_speculative_tasks[index].discard(worker)
        has_advanced, released = worker.record_progress(report, now), set(report.released_splits)
        for index in [index for index, number in worker.recalls.items() if number <= report.allocation_number]:
            if index in released and worker.successors[index].may_be_successor:
                self._complete_handover(index, now)
            else:
                self._end_handover(index)
        return has_advanced

    def is_allocated(self, worker: Worker, splits: np.ndarray, is_speculative: bool) -> bool:
        """Return whether a part may cover `splits`. The primary parts that pass are disjoint."""
        if is_speculative:
            return len(splits) == 1 and all(
                i in worker.attempted_speculative_tasks and self._is_included[i] for i in splits
            )
        if not len(splits) or splits.min() < 0 or splits.max() >= len(self.table):
            return False
        return self._primaries[splits].tolist().count(worker) == len(splits) and not self.is_answered[splits].any()

    def add_part(self, worker: Worker, indices: np.ndarray, is_speculative: bool, is_kept: bool, now: float) -> None:
        self.clock.record_response(worker, now)
        worker.record_advance(now)
        self.is_uncovered[indices], splits = False, indices.data
        if not is_speculative:
            self.is_answered[indices] = True
        elif is_kept:
            self._speculative_holders.setdefault(splits[0], worker)
        if is_speculative and (primary := self.get_primary(splits[0])):
            self._changed_workers[primary], primary.is_superseded = None, primary.is_far_behind and primary.is_slow
        for index in self._speculative_tasks.keys() & splits if self._speculative_tasks else ():
            self._end_speculative_tasks(index)
        for index in splits if self.readers.failures or self._blocked_speculative_tasks else ():
            self.readers.clear_failures(index)
            self._first_failure_times.pop(index, None)
            self._blocked_speculative_tasks.pop(index, None)
        has_others = is_speculative or len(splits) < len(worker.primaries)
        worker.has_open_primaries = has_others and any(map(self._is_outstanding, worker.primaries))
        if not (is_speculative or worker.has_open_primaries):
            worker.answer_time = min(worker.answer_time, now)

    def set_parts_in_transit(self, keys: Iterable[tuple[str, int]], now: float) -> None:
        """`keys` are those of `transit.announced_parts` that are in transit. The others follow the ordinary rules."""
        changed_indices = self.transit.set_moving_parts(keys)
        for primary in set(self._primaries[changed_indices[self.is_uncovered[changed_indices]]].tolist()) - {None}:
            primary.has_open_primaries = any(map(self._is_outstanding, primary.primaries))
        for worker, _, is_speculative in self.transit.moving_parts.values():
            if not is_speculative and not worker.has_open_primaries:
                self.clock.record_response(worker, now)
                worker.answer_time = min(worker.answer_time, now)
            if not worker.has_open_primaries and all(map(self.transit.is_in_transit.item, worker.speculative_tasks)):
                worker.record_advance(now)

    def schedule_splits(self, now: float, allows_speculation: bool = True) -> None:
        """Extend the queues that are running out, and start the handovers and speculative tasks that are due."""
        workers = self.workers.values()
        self._update_capacities()
        for worker in workers:
            if worker.has_open_primaries:
                worker.has_open_primaries = any(map(self._is_outstanding, reversed(worker.primaries)))
        self.clock.classify_workers(workers, now)
        self._queue.release_retries(now)
        for worker in workers:
            if worker.speculative_tasks and worker.is_stalled and not (worker.is_silent or worker.has_open_primaries):
                self._record_blocked_speculative_tasks(worker)
            if worker.is_lagging and worker.is_responsive and self.clock.has_reported(worker.site, now):
                self._prioritize_splits(worker, now)
        if self._queue.length:
            outstanding = {worker: worker.outstanding_byte_count for worker in workers if worker.is_responsive}
            short = {w: count for w, count in outstanding.items() if count < self._deal_limit * w.thread_count}
            self._deal_splits(short, self._deal_limit, now)
        self._deal_limit = self._prefetch_bytes
        if allows_speculation:
            self._replace_departing_workers(now)
            self._balance_reads(now)
        slots = +Counter(
            {worker: worker.thread_count - len(worker.speculative_tasks) for worker in self._list_idle_workers()}
        )
        candidates: _Candidates = {}
        self._speculation_budget = self._compute_speculation_budget(now) if allows_speculation else 0
        for worker in workers if self._speculation_budget > 0 else ():
            if slots and worker.has_open_primaries and (cause := _find_cause(worker)):
                self._start_speculative_tasks(worker, cause, slots, candidates, now)

    def take_allocations(self, layout_id: str, request_digest: str) -> list[Allocation]:
        """Return the next allocation of each worker whose tasks have changed."""
        workers, self._changed_workers, site_loads = self._changed_workers, {}, defaultdict(list)
        for worker in self.workers.values() if workers else ():
            site_loads[worker.site].append(worker.load)
        min_loads = {site: _MIN_STEP_SHARE * median_low(loads) for site, loads in site_loads.items()}
        shares = self._queue.estimate_shares(workers)
        for worker in workers:
            worker.allocation_number += 1
        return [
            Allocation(
                worker=worker.name,
                number=worker.allocation_number,
                layout_id=layout_id,
                request_digest=request_digest,
                tasks=self._build_tasks(worker),
                needs_step=worker.shard is not None or worker.load >= min_loads[worker.site],
                expected_byte_count=round(worker.load + worker.preload_byte_count + shares[worker]),
            )
            for worker in workers
        ]

    def is_overflow_small(self) -> bool:
        """Return whether the pool's memory holds the splits, and the fullest worker gets slightly more than fits."""
        self._update_capacities()
        shares = self._queue.estimate_shares(worker for worker in self.workers.values() if worker.is_usable)
        ratios = {worker: (worker.load + share) / worker.memory_capacity for worker, share in shares.items()}
        if (fullest := max(ratios, key=ratios.__getitem__, default=None)) is None or fullest.is_pool_full:
            return False
        return fullest.is_capacity_measured and _MIN_FULL_RATIO < ratios[fullest] < _MAX_STREAMING_RATIO

    def repeat_allocation(self, worker: Worker) -> None:
        self._changed_workers[worker] = None

    def _is_outstanding(self, index: int) -> bool:
        """Return whether the split is uncovered, and in no part that is in transit."""
        return bool(self.is_uncovered.item(index) and not self.transit.is_in_transit.item(index))

    def _build_tasks(self, worker: Worker) -> list[Task]:
        table, attempts = self.table, worker.primaries | worker.preloads | worker.speculative_tasks
        roles = dict.fromkeys(attempts, TaskRole.PRIMARY) | dict.fromkeys(
            worker.speculative_tasks, TaskRole.SPECULATIVE
        )
        # Arrays are read instead of records, each of which would be a cache miss.
        indices = np.fromiter(attempts, np.intp)
        if worker.urgent_splits:
            roles |= dict.fromkeys(worker.primaries.keys() - worker.urgent_splits, TaskRole.DEFERRED)
        for index in indices[~self.is_uncovered[indices]].tolist():
            roles[index] = TaskRole.ANSWERED if self.is_answered[index] else TaskRole.COVERED
        roles |= dict.fromkeys(worker.preloads.keys() - worker.speculative_tasks.keys(), TaskRole.PRELOAD)
        roles |= dict.fromkeys(filter(self.is_uncovered.item, worker.recalls), TaskRole.RECALLED)
        keys, lacks_summary = table.get_keys(indices).tolist(), np.isnan(table.training_weights[indices]).tolist()
        received_number, cached_keys = worker.received_number, worker.cached_keys
        splits = [
            table.records[index].split if attempt > received_number and (is_new or key not in cached_keys) else None
            for (index, attempt), key, is_new in zip(attempts.items(), keys, lacks_summary, strict=True)
        ]
        ages = table.split_ages[indices].tolist()
        has_copies = [not holding.is_source for holding in worker.holdings]
        digests = [
            self._copy_digests.get(index) or self._compute_digest(age, index) if has_copies[age] else 0
            for index, age in zip(attempts, ages, strict=True)
        ]
        return list(map(Task, attempts, attempts.values(), roles.values(), ages, keys, splits, digests))

    def _compute_digest(self, age: int, index: int) -> int:
        digest = self._copy_digests[index] = self._compute_expected_digest(age, self.table.get_split(index))
        return digest

    def _update_capacities(self) -> None:
        capacity = sum(w.memory_capacity for w in self.workers.values() if w.is_usable and not w.is_leaving)
        is_pool_full = self._included_byte_count > capacity
        for worker in self.workers.values():
            worker.is_pool_full = is_pool_full

    def _list_idle_workers(self) -> list[Worker]:
        """The successor of a recalled split is not idle: it is about to be the primary."""
        workers = self.workers.values()
        successors = {worker.successors[index] for worker in workers for index in worker.recalls}
        return [w for w in workers if not w.has_open_primaries and w.is_responsive and w not in successors]

    def _replace_departing_workers(self, now: float) -> None:
        """Spread their splits over all readers. An idle successor takes over from a disconnected primary."""
        workers, byte_counts = self.workers.values(), self._queue.byte_counts
        for worker in workers:
            if worker.preloads and not worker.may_be_successor:
                for index in list(worker.preloads):
                    self._end_handover(index)
            if worker.successors and not worker.is_departing:
                for index in sorted(worker.successors.keys() - (worker.recalls if worker.is_responsive else ())):
                    self._end_handover(index)
        departing = [worker for worker in workers if worker.is_departing and worker.primaries]
        if incomplete := [worker for worker in departing if len(worker.successors) < len(worker.primaries)]:
            backlogs = {w: w.outstanding_byte_count + w.preload_byte_count for w in workers if w.may_be_successor}
            choice = SuccessorChoice(self.readers, byte_counts, workers, backlogs)
            indices = {index for worker in incomplete for index in worker.primaries.keys() - worker.successors.keys()}
            unread = {index for worker in incomplete for index in iterate_recallable_splits(worker, byte_counts)}
            for group in (indices & unread, indices - unread) if backlogs else ():
                for index, successor in choice.spread_splits(sorted(group)):
                    self._start_handover(index, self._find_substitute(index) or successor)
        due = []
        for worker in (worker for worker in departing if worker.has_open_primaries):
            if not worker.is_connected:
                due += [i for i, w in worker.successors.items() if not w.has_open_primaries and self._is_outstanding(i)]
            elif worker.is_responsive:
                for index in filter(worker.successors.__contains__, iterate_recallable_splits(worker, byte_counts)):
                    self._recall_split(index)
            elif worker.recalls:
                worker.recalls, self._changed_workers[worker] = {}, None
        for index in due:
            self._complete_handover(index, now)

    def _balance_reads(self, now: float) -> None:
        """Recall unread splits for idle workers, such as those that have just joined."""
        if now < self._balance_time:
            return
        workers = self.workers.values()
        primaries = [worker for worker in workers if worker.unread_byte_counts and worker.is_responsive]
        primaries = [worker for worker in primaries if not (worker.successors or worker.is_throttled)]
        for primary in primaries if self._placement.is_shared and any(self._placement.substitutes.values()) else ():
            for index in filter(self.is_uncovered.item, iterate_recallable_splits(primary, self._queue.byte_counts)):
                if (successor := self._find_substitute(index)) and not self._speculative_tasks.get(index):
                    self._start_handover(index, successor)
                    self._recall_split(index)
        idle = (
            [w for w in self._list_idle_workers() if w.may_be_successor and not w.speculative_tasks]
            if primaries
            else []
        )
        if idle := [worker for worker in idle if not self._placement.is_busy_elsewhere(worker)]:
            self._balance_time = now + _BALANCE_SECONDS_PER_WORKER * len(primaries)
            choice = SuccessorChoice(self.readers, self._queue.byte_counts, workers, dict.fromkeys(idle, 0.0))
            for index, successor in choice.balance_reads(primaries, self.clock.speculation_delay):
                if self.is_uncovered[index] and not self._speculative_tasks.get(index):
                    self._start_handover(index, successor)
                    self._recall_split(index)

    def _start_handover(self, index: int, successor: Worker) -> None:
        self._end_handover(index)
        self._primaries[index].successors[index], successor.preloads[index] = successor, successor.allocation_number + 1
        self._record_placement(self._placement.substitutes, index, successor)
        successor.preload_byte_count += self._queue.byte_counts[index]
        self._changed_workers[successor] = None

    def _recall_split(self, index: int) -> None:
        primary = self._primaries[index]
        primary.recalls[index], self._changed_workers[primary] = primary.allocation_number + 1, None
        primary.attempted_recalls.add(index)

    def _end_handover(self, index: int) -> None:
        primary = self._primaries[index]
        if successor := primary.successors.pop(index, None):
            del successor.preloads[index]
            successor.preload_byte_count -= self._queue.byte_counts[index]
            self._changed_workers[successor] = None
            if primary.recalls.pop(index, None):
                self._changed_workers[primary] = None

    def _complete_handover(self, index: int, now: float) -> None:
        primary = self._primaries[index]
        successor = primary.successors[index]
        cause = MoveCause.DISCONNECTED if primary.is_leaving else _find_cause(primary) or MoveCause.SLOW
        self.speculation_log.setdefault(primary, (cause, now, {}))[2][index] = successor
        if not primary.is_usable:
            self._lost_primaries[index] = primary
        if index in successor.speculative_tasks:
            self._end_speculative_task(successor, index)
        self._remove_primary(index)
        self._add_primaries(successor, [index], now)

    def _record_blocked_speculative_tasks(self, worker: Worker) -> None:
        """A worker also stalls if its speculative parts are delayed in transit, which says nothing about the files."""
        if (
            sum(map(self._queue.byte_counts.__getitem__, worker.speculative_tasks))
            - worker.completed_speculative_byte_count
            >= 1
        ):
            for index in worker.speculative_tasks:
                self._blocked_speculative_tasks[index].add(worker)

    def _prioritize_splits(self, worker: Worker, now: float) -> None:
        """Let a lagging worker first load those of its copies that no other worker will load sooner."""
        for index in self.readers.list_unloaded_copies(worker):
            primary, readers = self.get_primary(index), self.readers.iterate_readers(index)
            if index in worker.urgent_splits or any(other.is_responsive and not other.is_lagging for other in readers):
                continue
            if self._queue.is_queued[index] and not worker.urgent_splits and index not in self.readers.failures:
                self._queue.remove_split(index)
                self._add_primaries(primary := worker, [index], now)
            if primary is worker:
                worker.urgent_splits.add(index)
                self._changed_workers[worker] = None

    def _list_overflow(self) -> list[int]:
        """Return splits that their primaries read again in every round, although others have room or read far less."""
        workers = [worker for worker in self.workers.values() if worker.is_responsive]
        mean_load = sum(w.load for w in workers) / max(sum(w.thread_count for w in workers), 1)
        free = {w: max(w.capacity, _MAX_LOAD_RATIO * mean_load * w.thread_count) - w.load for w in workers}
        overflow, most_free = [], max((count for worker, count in free.items() if not worker.is_late), default=0.0)
        for worker in (worker for worker, count in free.items() if count < 0):
            for index in reversed(worker.primaries):
                if free[worker] < 0 and (byte_count := self._queue.byte_counts[index]) <= most_free:
                    readers = (w for w in self.readers.iterate_readers(index) if not w.is_late)
                    if reader := next((w for w in readers if free.get(w, 0.0) >= byte_count), None):
                        free[worker], free[reader] = free[worker] + byte_count, free[reader] - byte_count
                        overflow.append(index)
        return overflow

    def _find_cached_splits(self, worker: Worker) -> np.ndarray:
        indices = self.table.find_indices(worker.cached_keys)
        if not worker.has_unusable_files:
            return indices
        return np.array([index for index in indices.tolist() if self.readers.is_reader(worker, index)], np.intp)

    def _restore_cached_splits(self, is_free: np.ndarray, now: float) -> np.ndarray:
        """Give each split of `is_free` that is in memory to its least loaded holder. Return their indices."""
        workers = (worker for worker in self.workers.values() if worker.is_usable)
        cached = {w: self._find_cached_splits(w) for w in workers if w.cached_keys}
        all_indices = np.concatenate([np.zeros(0, np.intp), *cached.values()])
        holder_counts, holders = np.bincount(all_indices, minlength=len(is_free)) * is_free, defaultdict(list)
        for worker, indices in cached.items():
            self._add_primaries(worker, indices[holder_counts[indices] == 1].tolist(), now)
            for index in indices[holder_counts[indices] > 1].tolist():
                holders[index].append(worker)
        for index in sorted(holders, key=lambda index: (len(holders[index]), index)):
            self._add_primaries(min(holders[index], key=lambda w: w.load / w.thread_count), [index], now)
        return np.flatnonzero(holder_counts)

    def _deal_splits(self, outstanding: dict[Worker, float], limit: float, now: float) -> None:
        """A split goes first to the worker that reads it for a concurrent retrain."""
        dealt, recipients = defaultdict(list), {}
        for index in np.flatnonzero(self._queue.is_queued).tolist() if self._placement.is_shared else ():
            if worker := self._find_placed_worker(self._placement.primaries, index):
                self._queue.remove_split(index)
                recipients[index] = worker
                if worker in outstanding:
                    outstanding[worker] += self._queue.byte_counts[index]
        recipients |= self._queue.deal_splits(outstanding, limit)
        self.table.get_keys(list(recipients))  # It computes them together.
        for index, worker in recipients.items():
            self._record_placement(self._placement.primaries, index, worker)
            dealt[worker].append(index)
            if index in worker.speculative_tasks:
                self._end_speculative_task(worker, index)
        for worker, indices in dealt.items():
            self._add_primaries(worker, indices, now)

    def _record_placement(self, names: dict[str, dict[int, str]], index: int, worker: Worker) -> None:
        if (snapshot := self.table.snapshots[self.table.get_age(index)]) in names:
            names[snapshot][self.table.get_key(index)] = worker.name

    def _find_placed_worker(self, names: dict[str, dict[int, str]], index: int) -> Worker | None:
        """Return the worker that `names` has for the split, if it can take the split over in this retrain."""
        if not self._placement.is_shared or index in self.readers.failures:
            return None
        name = names.get(self.table.snapshots[self.table.get_age(index)], {}).get(self.table.get_key(index), "")
        if (worker := self.workers.get(name)) is None or worker is self.get_primary(index):
            return None
        return worker if worker.may_be_successor and self.readers.is_reader(worker, index) else None

    def _find_substitute(self, index: int) -> Worker | None:
        return self._find_placed_worker(self._placement.substitutes, index)

    def _add_primaries(self, worker: Worker, indices: list[int], now: float) -> None:
        if indices and not worker.has_open_primaries:
            worker.start_work(now)
            worker.has_open_primaries, worker.completed_byte_count, worker.answer_time = True, worker.load, math.inf
        worker.primaries |= dict.fromkeys(indices, worker.allocation_number + 1)
        self._primaries[indices] = worker
        worker.load += sum(map(self._queue.byte_counts.__getitem__, indices))
        self._changed_workers[worker] = None
        for index in self._orphans.keys() & indices if self._orphans else ():
            previous, cause = self._orphans.pop(index)
            if previous is not worker:
                self._lost_primaries[index] = previous
                self.speculation_log.setdefault(previous, (cause, now, {}))[2][index] = worker

    def _remove_primary(self, index: int) -> None:
        if worker := self.get_primary(index):
            self._end_handover(index)
            self._primaries[index], self.is_answered[index] = None, False
            worker.unread_byte_counts.pop(index, None)
            del worker.primaries[index]
            worker.load -= self._queue.byte_counts[index]
            self._changed_workers[worker] = None

    def _compute_speculation_budget(self, now: float) -> float:
        """Long speculative parts use only idle links: they would delay the vectors and the primary parts in transit.

        A late worker thus gets as much extra time as those transfers take, whatever the rate of the links.
        """
        if not self.has_long_parts:
            return math.inf
        workers = self.workers.values()
        is_downloading = any(now < worker.unblocked_time + self.clock.timeout for worker in workers)
        if is_downloading or not all(part.is_speculative for part in self.transit.moving_parts.values()):
            return 0
        task_count = sum(len(worker.speculative_tasks) for worker in workers if worker.is_responsive)
        return MAX_LONG_SPECULATIVE_PART_COUNT - task_count

    def _start_speculative_tasks(
        self, primary: Worker, cause: MoveCause, slots: Counter[Worker], candidates: _Candidates, now: float
    ) -> None:
        """Start with the splits that the primary would reach last. `slots` has the idle workers' free threads.

        A primary that is only a little late, for example by streaming, causes speculative tasks only for its unfinished
        splits. A worker that cannot keep a split gets such a task only if the primary is slow or unresponsive.
        """
        if primary.recalls and primary.is_responsive:
            return  # Its next report releases splits, and idle workers can then take more without a second read.
        is_urgent = primary.is_far_behind or not primary.is_responsive
        may_stream = is_urgent and (primary.is_slow or not primary.is_responsive)
        byte_budget = math.inf if is_urgent or primary.is_slow else primary.outstanding_byte_count
        timeout = self.clock.timeout + min(self.clock.median_time, now) - self.clock.start_time
        for index in (index for index in reversed(primary.primaries) if self._is_outstanding(index) and slots):
            if (byte_budget := byte_budget - self._queue.byte_counts[index]) < 0:
                return
            if index in (primary.recalls if primary.is_connected else primary.successors):
                continue
            attempts = self._speculative_tasks.get(index, {})
            live_times = [time for worker, time in attempts.items() if worker.is_responsive]
            if len(live_times) == MAX_SPECULATIVE_TASK_COUNT or now < self._queue.compute_retry_time(index):
                continue
            share = self._queue.byte_counts[index] / primary.load
            if live_times and now < live_times[0] + max(self.clock.timeout, share * timeout):
                continue
            if (worker := self._find_substitute(index)) not in slots or worker in attempts:
                worker = self._choose_speculative_worker(index, {primary, *attempts}, slots, candidates)
                snapshot = self.table.snapshots[0] if may_stream else None
                if worker and primary.is_responsive and self._placement.is_busy_elsewhere(worker, snapshot):
                    return  # The two workers only evaluate the retrains in different orders.
            if worker and (may_stream or self._estimate_load(worker, index) <= worker.capacity):
                if len(attempts) == MAX_SPECULATIVE_TASK_COUNT:
                    # The older attempt stays, so that one which only takes long is never restarted.
                    self._end_speculative_task(next(w for w in reversed(attempts) if not w.is_responsive), index)
                self._start_speculative_task(worker, index, now)
                self.speculation_log.setdefault(primary, (cause, now, {}))[2][index] = worker
                slots[worker] -= 1
                if not slots[worker]:
                    del slots[worker]
                self._speculation_budget -= 1
                if self._speculation_budget <= 0:
                    slots.clear()

    def _choose_speculative_worker(
        self, index: int, busy: set[Worker], slots: Counter[Worker], candidates: _Candidates
    ) -> Worker | None:
        """A reader that has failed the split or is late is chosen only if no better one exists, idle or not."""

        def rank_load(worker: Worker) -> tuple[bool, int, float]:
            load = self._estimate_load(worker, index)
            return load > worker.capacity, len(worker.speculative_tasks), load / worker.thread_count

        key = index if index in self.readers.failures else self.readers.get_volumes(index)
        if key in candidates and not candidates[key]:
            return None
        while ranked := candidates.get(key):
            rank, worker = ranked[-1]
            if worker in slots and worker not in busy and rank_load(worker)[:2] == rank:
                return worker
            ranked.pop()
        readers = (
            worker for worker in self.readers.iterate_readers(index) if worker.is_responsive and worker not in busy
        )
        ranks = {worker: (self.readers.count_failures(worker, index), worker.is_late) for worker in readers}
        best_rank = min(ranks.values(), default=None)
        loads = {worker: rank_load(worker) for worker, item in ranks.items() if item == best_rank and worker in slots}
        order = sorted(loads, key=loads.__getitem__)
        candidates[key] = [(loads[w][:2], w) for w in reversed(order) if loads[w][:2] == loads[order[0]][:2]]
        if len(busy) > 1 and not order:
            del candidates[key]  # A worker that already has this split may take another.
        return order[0] if order else None

    def _estimate_load(self, worker: Worker, index: int) -> float:
        return worker.load + sum(
            self._queue.byte_counts[other] for other in {index, *worker.attempted_speculative_tasks}
        )

    def _start_speculative_task(self, worker: Worker, index: int, now: float) -> None:
        worker.start_work(now)
        worker.speculative_tasks[index], self._speculative_tasks.setdefault(index, {})[worker] = (
            worker.allocation_number + 1,
            now,
        )
        worker.attempted_speculative_tasks.add(index)
        self._record_placement(self._placement.substitutes, index, worker)
        self._changed_workers[worker] = None

    def _end_speculative_task(self, worker: Worker, index: int) -> None:
        del worker.speculative_tasks[index], self._speculative_tasks[index][worker]
        self._changed_workers[worker] = None

    def _end_speculative_tasks(self, index: int) -> None:
        for worker in list(self._speculative_tasks.get(index, ())):
            self._end_speculative_task(worker, index)


def _find_cause(worker: Worker) -> MoveCause | None:
    """Return why the worker's splits need speculative tasks, if they do."""
    if worker.error:
        return MoveCause.FAILED
    if not worker.is_usable:
        return MoveCause.DISCONNECTED
    if not worker.is_responsive:
        return MoveCause.SILENT
    return MoveCause.SLOW if worker.is_late and not worker.is_throttled else None
