"""The exchange before round 1 of a retrain with `missing` or `categorical`: workers profile the splits.

A split goes to the worker that will load it. Idle workers repeat what takes long, and a split's first profile counts.
"""

import math
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from detnewton.formats.reports import Progress, RetrainState
from detnewton.formats.settings import TimingSettings
from detnewton.objective.encoding import Encoding
from detnewton.objective.profile import ProfileSum
from detnewton.retrain.instructions import Allocate
from detnewton.retrain.liveness import SILENCE_SECONDS
from detnewton.retrain.messages import Allocation, Assignment, WorkerProgress
from detnewton.retrain.readers import Readers
from detnewton.retrain.split_table import WEIGHT_TOLERANCE
from detnewton.retrain.supervisor import RoundSupervisor
from detnewton.retrain.workers import Worker


class ProfileCollector:
    def __init__(
        self,
        readers: Readers,
        supervisor: RoundSupervisor,
        assignment: Assignment,
        timing: TimingSettings,
        column_names: list[str],
        now: float,
    ) -> None:
        self._readers = readers
        self._table = readers.table
        self._supervisor = supervisor
        self._assignment = assignment
        self._timing = timing
        self._column_names = column_names
        self._start_time = now
        self._quorum_time = math.inf
        self._sum = ProfileSum()
        self._profiled_splits: set[int] = set()
        self._requests: dict[Worker, list[int]] = defaultdict(list)
        self._repeat_times: dict[int, float] = {}
        self._contact_times: dict[Worker, float] = {}

    def add_report(self, worker: Worker, report: WorkerProgress, now: float) -> None:
        self._contact_times[worker] = now
        if not report.failures:
            self._supervisor.reporter.record_advance(now)
        for index in report.profiles.keys() & self._requests[worker]:
            self._readers.clear_failure(worker, index)
            if index not in self._profiled_splits:
                self._profiled_splits.add(index)
                self._sum.add_profile(report.profiles[index])
                self._table.set_size(index, report.profiles[index].size)

    def describe_progress(self, progress: Progress) -> Progress:
        counts = f"{len(self._profiled_splits)} of {self._table.columns.is_active.sum()} splits"
        causes = [progress.reason] * (progress.state is RetrainState.DELAYED)
        return replace(progress, reason="; ".join([f"finding the categories and missing cells: {counts}", *causes]))

    def collect_encoding(self, now: float) -> Encoding | None:
        """Request the profiles that are outstanding. Return the encoding once they are complete, or enough (P3)."""
        table, is_active = self._table, self._table.columns.is_active
        is_profiled = is_active & table.build_mask(self._profiled_splits)
        is_pending = is_active & ~is_profiled & ~table.build_mask(self._supervisor.exclusion.invalid_splits)
        pending_splits = np.flatnonzero(is_pending & ~table.columns.is_placeholder).tolist()
        self._request_profiles(pending_splits, now)
        # A manifest's weight sums match the profiles' only to this tolerance.
        minimum = table.settings.minimum_coverage * (1 if pending_splits else 1 - WEIGHT_TOLERANCE)
        share = self._supervisor.get_coverage().compute_share(is_profiled)
        if share < minimum:
            self._quorum_time = math.inf
            if now >= self._start_time + self._timing.straggler_grace_seconds:
                self._supervisor.measurements.add_splits(is_active & ~is_profiled, now)
            return None
        self._quorum_time = min(self._quorum_time, now)
        grace = self._timing.straggler_grace_seconds if is_pending.any() and share < 1 - WEIGHT_TOLERANCE else 0.0
        if any(map(self._readers.has_reader, pending_splits)):
            grace = max(grace, self._timing.disconnect_grace_seconds, self._quorum_time - self._start_time)
        if now < self._quorum_time + grace:
            return None
        return self._sum.build_encoding(self._column_names, allows_missing=table.settings.missing is not None)

    def _request_profiles(self, pending_splits: list[int], now: float) -> None:
        pending = set(pending_splits)
        queues = {
            worker: [index for index in self._requests[worker] if index in pending and index not in worker.failures]
            for worker in self._readers.workers
            if worker.is_usable
        }
        queued_splits = {index for queue in queues.values() for index in queue}
        idle_workers = {worker for worker, queue in queues.items() if not queue}
        # A report may have been lost, so a silent worker is asked again.
        timeout = max(self._timing.disconnect_grace_seconds, SILENCE_SECONDS)
        recipients = {w: None for w, queue in queues.items() if queue and now >= self._contact_times[w] + timeout}
        # Workers start with the first split of their request, so the last ones are repeated first.
        repeated = [i for i in reversed(pending_splits) if i in queued_splits and now >= self._repeat_times[i]]
        for index in [index for index in pending_splits if index not in queued_splits] + repeated:
            if index in queued_splits and not idle_workers:
                break
            owner = self._supervisor.allocator.get_owner(index)
            if index not in self._repeat_times and owner is not None and self._can_profile(owner, index):
                candidates = [owner]
            else:
                readers = (w for w in self._list_readers(index) if w in idle_workers or index not in queued_splits)
                candidates = [reader for reader in readers if self._can_profile(reader, index)]
            self._repeat_times[index] = now + max(self._timing.straggler_grace_seconds, (now - self._start_time) / 2)
            if worker := min(candidates, key=lambda candidate: len(queues[candidate]), default=None):
                queues[worker].append(index)
                idle_workers.discard(worker)
                self._requests[worker].append(index)
                recipients[worker] = None
        if recipients:
            self._contact_times |= dict.fromkeys(recipients, now)
            self._supervisor.instructions.append(Allocate([self._build_allocation(w, pending) for w in recipients]))

    def _list_readers(self, index: int) -> list[Worker]:
        pool = [self._readers.workers[reader] for reader in self._readers.get_pool_readers(index)]
        return [*self._readers.shard_workers.get(self._table.records[index].shard_index, ()), *pool]

    def _can_profile(self, worker: Worker, index: int) -> bool:
        has_files = self._readers.can_read_shard(worker, self._table.records[index].shard_index)
        return has_files and index not in worker.failures and self._readers.has_reader(index)

    def _build_allocation(self, worker: Worker, pending_splits: set[int]) -> Allocation:
        indices = [index for index in self._requests[worker] if index in pending_splits]
        worker.add_profile_allocation(indices)
        return Allocation(
            retrain_id=self._assignment.retrain_id,
            epoch=self._assignment.epoch,
            worker=worker.name,
            number=len(worker.allocations),
            feature_names=self._column_names,
            splits={},
            profiled_splits={index: self._table.get_split(index) for index in indices},
        )
