"""Runs one round after another: keeps the splits with working owners, and decides when each round has enough.

`Allocator` chooses the owners, `LivenessMonitor` detects their failures, `ExclusionPolicy` says what the objective
includes, and `RoundWait` when to close.
"""

import math
from collections import deque

import numpy as np
from detnewton.retrain.allocator import Allocator
from detnewton.retrain.commit import FrozenTable
from detnewton.retrain.coverage import Coverage
from detnewton.retrain.exclusion import ExclusionPolicy
from detnewton.retrain.instructions import Allocate, Broadcast, Instruction
from detnewton.retrain.liveness import LivenessMonitor, SplitStatus
from detnewton.retrain.measuring import MeasurementQueue
from detnewton.retrain.messages import (
    PROGRESS_INTERVAL_SECONDS,
    Allocation,
    Rejection,
    RejectionReason,
    Submission,
    WorkerProgress,
)
from detnewton.retrain.progress import ProgressReporter
from detnewton.retrain.projection import CostModel
from detnewton.retrain.readers import Readers
from detnewton.retrain.records import Parent
from detnewton.retrain.round import Round
from detnewton.retrain.waiting import RoundWait, Verdict
from detnewton.retrain.workers import Worker

from detnewton.formats.settings import TimingSettings

_RENEWAL_SECONDS = 10.0


class RoundSupervisor:
    """Appends the messages for the workers to `instructions`."""

    def __init__(
        self,
        readers: Readers,
        timing: TimingSettings,
        *,
        excluded_splits: set[int],
        epoch: int,
        submit_time: float,
        now: float,
    ) -> None:
        self.instructions: deque[Instruction] = deque()
        self.round: Round | None = None
        self.allocator = Allocator(readers)
        self.exclusion = ExclusionPolicy(readers, timing, excluded_splits)
        self.measurements = MeasurementQueue(readers.table)
        self.reporter = ProgressReporter(readers, self.exclusion, timing, submit_time, now)
        self.round_wait = RoundWait(timing, False, now)
        self._readers = readers
        self._table = readers.table
        self._timing = timing
        self._epoch = epoch
        self._costs = CostModel()
        self._liveness = LivenessMonitor(readers, timing, submit_time + timing.deadline_seconds)
        self._coverage = (self._table.revision, Coverage(self._table))
        self._is_included = np.zeros(0, bool)
        self._rebalance_time = -math.inf

    def get_coverage(self) -> Coverage:
        if self._coverage[0] != self._table.revision:
            self._coverage = (self._table.revision, Coverage(self._table))
        return self._coverage[1]

    def add_report(self, worker: Worker, report: WorkerProgress, now: float) -> None:
        self._readers.add_report(worker, report)
        if report.loaded:
            self.allocator.record_loads(worker, report.loaded)
        round_number, done_bytes = self.round.number if self.round else 0, worker.workload.done_bytes
        worker.record_progress(report, round_number, now)
        if report.round_number == round_number:
            self._liveness.record_response(worker, now)
        if worker.workload.done_bytes > done_bytes and not worker.is_blocked:
            self.reporter.record_advance(now)

    def add_submission(self, current: Round, submission: Submission, now: float) -> list[Rejection]:
        workers, accepted_count = self._readers.workers_by_name, len(current.collector.responses)
        rejections = current.add_submission(submission, now)
        for response in current.collector.responses[accepted_count:]:
            self._liveness.record_response(workers[response.contribution.worker], now)
            self.reporter.record_advance(now)
        for rejection in (rejection for rejection in rejections if rejection.worker in workers):
            worker = workers[rejection.worker]
            if rejection.reason in (RejectionReason.DUPLICATE_SHARD, RejectionReason.DUPLICATE_WORKER):
                worker.record_answer(now - current.request_time)
            elif rejection.reason in (RejectionReason.NON_FINITE, RejectionReason.MALFORMED):
                worker.error = f"worker {worker.name!r} sent a contribution that was rejected as {rejection.reason}"
                self.allocator.refresh_worker(worker)
        return rejections

    def open_round(self, parent: Parent, is_renewal: bool, now: float) -> None:
        if not is_renewal:
            self.exclusion.readmit_splits(is_needed=False)
            self._update_included()
        self.round = Round(parent, self._readers, self._list_included(), self._epoch, is_renewal, now)
        self.reporter.record_advance(now)
        self._send_request(self.round, now)

    def check_round(self, current: Round, now: float) -> bool:
        """Move, exclude and reopen as necessary. Return True if the round should be closed."""
        if self._apply_exclusions(current, now):
            return False
        statuses, coverage = self._rebalance_splits(current, now), self.get_coverage()
        self.reporter.record_statuses(statuses, now)
        self.exclusion.exclude_unavailable(statuses, coverage, now)
        has_quorum = coverage.compute_share(statuses == SplitStatus.COVERED) >= self._table.settings.minimum_coverage
        if not has_quorum:
            self._request_measurements(statuses, now - current.start_time, now)
            if now - current.request_time > self._timing.straggler_timeout_seconds:
                self.exclusion.readmit_splits(is_needed=True)
        if self._apply_exclusions(current, now):
            return False
        max_wait = self.exclusion.compute_max_wait()
        verdict = self.round_wait.choose_verdict(statuses[self._is_included], has_quorum, max_wait, now)
        if verdict is Verdict.REOPEN:
            current.open_request(current.included_splits, now)
            self._send_request(current, now)
        elif verdict is Verdict.EXCLUDE_OVERDUE:
            self.exclusion.exclude_overdue(self._is_included & (statuses == SplitStatus.OVERDUE), coverage)
        return verdict is Verdict.CLOSE

    def check_renewal(self, current: Round, frozen: FrozenTable, now: float) -> Verdict:
        """Nothing is moved for a renewal, and its table is the published one. ABANDON if it lacks the coverage."""
        projection = self._costs.project_workers(self._readers.workers)
        statuses = self._liveness.classify_splits(current, projection, now)[: len(frozen.table)]
        share = frozen.coverage.compute_share(statuses == SplitStatus.COVERED)
        has_quorum, statuses = share >= self._table.settings.minimum_coverage, statuses[current.included_splits]
        is_pending = np.isin(statuses, (SplitStatus.LATE, SplitStatus.EXPECTED)).any()
        is_over = not is_pending or now >= current.start_time + _RENEWAL_SECONDS
        if self.round_wait.choose_verdict(statuses, has_quorum, 0.0, now) is Verdict.CLOSE:
            return Verdict.CLOSE
        return (Verdict.CLOSE if has_quorum else Verdict.ABANDON) if is_over else Verdict.WAIT

    def _rebalance_splits(self, current: Round, now: float) -> np.ndarray:
        """Return each split's `SplitStatus`."""
        projection = self._costs.project_workers(self._readers.workers)
        self._liveness.mark_silent_workers(now)
        moves = self.allocator.update_owners(projection, now)
        if not moves and now >= self._rebalance_time:
            self._rebalance_time = now + PROGRESS_INTERVAL_SECONDS / 2
            moves = self.allocator.rebalance_workers(projection)
        self.reporter.record_moves(current, moves, now)
        self._send_allocations(current, now)
        return self._liveness.classify_splits(current, projection, now)

    def _list_included(self) -> list[int]:
        indices: list[int] = np.flatnonzero(self._is_included).tolist()
        return indices

    def _update_included(self) -> bool:
        """Return whether the included splits have changed."""
        is_included = self.exclusion.find_included()
        if np.array_equal(is_included, self._is_included):
            return False
        old_splits, self._is_included = self._list_included(), is_included
        self.allocator.set_included(is_included)
        return old_splits != self._list_included()

    def _apply_exclusions(self, current: Round, now: float) -> bool:
        """Return True if a change of the included splits has reopened the round."""
        if not self._update_included():
            return False
        if current.change_splits(self._list_included()):
            self._send_allocations(current, now)
            return False
        current.open_request(self._list_included(), now)
        self._send_request(current, now)
        return True

    def _request_measurements(self, statuses: np.ndarray, elapsed_seconds: float, now: float) -> None:
        """Measure the splits that nobody is loading. A new round's workers first get the time to report."""
        is_early = elapsed_seconds < self._timing.straggler_grace_seconds
        if (is_absent := statuses <= (SplitStatus.UNAVAILABLE if is_early else SplitStatus.LATE)).any():
            self.measurements.add_splits(is_absent & self._table.columns.is_active, now)

    def _send_request(self, current: Round, now: float) -> None:
        self._costs.start_request(current.reopen_count > 0, current.state.plan.is_hessian_new)
        self._liveness.start_request(current.reopen_count > 0, now)
        self.round_wait = RoundWait(self._timing, current.state.plan.is_awaited, now)
        for worker in self._readers.workers:
            worker.start_request(now)
        if not current.is_renewal:
            moves = self.allocator.offload_excess(self._costs.project_workers(self._readers.workers))
            self.reporter.record_moves(current, moves, now)
            self._send_allocations(current, now)
            self.reporter.record_statuses(self._rebalance_splits(current, now), now)
        request = current.collector.request
        reference_blob = current.parent.reference_blob if request.reference_digest else None
        self.instructions.append(Broadcast(request, reference_blob))

    def _send_allocations(self, current: Round, now: float) -> None:
        allocations = [
            Allocation(
                retrain_id=current.collector.request.tag.retrain_id,
                epoch=self._epoch,
                worker=worker.name,
                number=len(worker.allocations),
                feature_names=current.state.feature_names,
                splits={index: self._table.get_split(index) for index in worker.splits},
                encoding=current.parent.checkpoint.encoding,
            )
            for worker in self.allocator.commit_changes(now)
        ]
        if allocations:
            self.instructions.append(Allocate(allocations))
