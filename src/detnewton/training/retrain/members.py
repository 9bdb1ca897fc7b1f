"""The workers of one retrain: passes their connections and messages on, and collects the replies."""

import math

from detnewton.formats.settings import TimingSettings
from detnewton.training.retrain.collector import compare_tags
from detnewton.training.retrain.copies import CopyCheck
from detnewton.training.retrain.inventories import InventoryWait
from detnewton.training.retrain.messages import (
    Acknowledgement,
    Assignment,
    Rejection,
    RejectionReason,
    RoundTag,
    Submission,
    TransferStatus,
    WorkerIdentity,
    list_senders,
    reject_contribution,
)
from detnewton.training.retrain.pilot_exchanges import PilotExchanges
from detnewton.training.retrain.profiling import ProfileRound
from detnewton.training.retrain.progress import ProgressReporter
from detnewton.training.retrain.supervisor import Supervisor
from detnewton.training.scheduler.holders import Holders
from detnewton.training.scheduler.messages import FingerprintReport, Inventory, WorkerProgress
from detnewton.training.scheduler.planning import Planner
from detnewton.training.scheduler.workers import Worker


class Members:
    def __init__(
        self,
        assignment: Assignment,
        planner: Planner,
        holders: list[Holders],
        timing: TimingSettings,
        submit_time: float,
        now: float,
    ) -> None:
        self.workers: dict[str, Worker] = {}
        self.copies = CopyCheck(holders, self.workers, timing)
        self.supervisor: Supervisor | None = None
        self.profiles: ProfileRound | None = None
        self.pilot: PilotExchanges | None = None
        self.needs_pilot = False
        self.reporter = ProgressReporter(self.workers, timing, submit_time, now)
        self.inventory_wait = InventoryWait(timing, now)
        self.needs_plan = True
        self.is_urgent = False
        """An event may allow the next step at once."""
        self.has_started = False
        self.memory_wait_seconds: dict[int, float] = {}
        """By round number: the total time for which the coverage has needed an absent worker's memory limit."""
        self._memory_check_time: float | None = None
        """That of the last check, if the round was in such a wait."""
        self._assignment = assignment
        self._planner = planner
        self._timing = timing
        self._replies: list[Acknowledgement | Rejection] = []

    def connect_worker(self, identity: WorkerIdentity, now: float) -> None:
        """It may be a new process, with other files and an empty cache."""
        new_worker = Worker(identity.name, identity.site, identity.shard, identity.is_designated)
        worker = self.workers.setdefault(identity.name, new_worker)
        worker.is_connected, worker.is_leaving, worker.inventory, worker.error = True, False, None, ""
        worker.connection_time = worker.progress_time = now
        worker.record_contact(now)
        worker.reset_progress()
        self.copies.record_connection_change(worker)
        self.inventory_wait.record_connection(worker, self.has_started, now)

    def disconnect_worker(self, name: str) -> None:
        if worker := self.workers.get(name):
            worker.is_connected = False
            self.copies.record_connection_change(worker)

    def handle_message(self, message: Inventory | FingerprintReport | WorkerProgress | Submission, now: float) -> None:
        for name in filter(self.workers.__contains__, list_senders(message)):
            self.workers[name].record_contact(now)
        if isinstance(message, Submission):
            self._handle_submission(message, now)
        elif message.retrain_id != self._assignment.retrain_id:
            self._reject_message(Rejection(reason=RejectionReason.WRONG_RETRAIN, worker=message.worker))
        elif (worker := self.workers.get(message.worker)) and worker.is_connected:
            if isinstance(message, WorkerProgress):
                self._handle_report(worker, message, now)
            elif isinstance(message, FingerprintReport):
                self.copies.add_report(worker, message)
            elif reason := self._handle_inventory(worker, message, now):
                self._reject_message(Rejection(reason=reason, worker=worker.name))

    def handle_transfer_status(self, status: TransferStatus, now: float) -> None:
        if self.supervisor is not None and self.pilot is None:
            for rejection in self.supervisor.add_transfer_status(status, now):
                self._reject_message(rejection)
            if self.supervisor.scheduler.transit.moving_parts:
                self.reporter.advance_time = now

    def record_blocked_workers(self, names: list[str], now: float) -> None:
        """These workers wait for a vector, a reference or a long message whose transfer advances."""
        for worker in filter(None, map(self.workers.get, names)):
            worker.record_transfer(now)

    def take_replies(self) -> list[Acknowledgement | Rejection]:
        replies, self._replies = self._replies, []
        return replies

    def update_holdings(self, now: float) -> None:
        """Apply the inventories and hashes that have arrived since the last call."""
        if self.supervisor:
            self._update_awaited_memory_limit(self.supervisor, now)
        for worker in self.copies.update_holdings(now):
            self._update_worker(worker, now)
        if self.supervisor and self.copies.contradicts_table(self.supervisor.table):
            self.needs_plan = True

    def _update_awaited_memory_limit(self, supervisor: Supervisor, now: float) -> None:
        """Each departure restarts a worker's timeout, so the round's total wait has that timeout too."""
        readers, timeout_seconds = supervisor.scheduler.readers, self._timing.straggler_timeout_seconds
        check_time, self._memory_check_time = self._memory_check_time, None
        if not any(failures.required_memory_limit for failures in readers.failures.values()):
            return
        readers.awaited_memory_limit = self._planner.memory_limits.find_awaited_limit(
            self.workers, timeout_seconds, now
        )
        if supervisor.collector is None or supervisor.exclusion.shortage_time == math.inf:
            return
        if all(any(readers.iterate_readers(index)) for index in readers.list_awaited_splits()):
            return
        round_number, self._memory_check_time = supervisor.collector.request.tag.round_number, now
        seconds = self.memory_wait_seconds.get(round_number, 0.0) + (0.0 if check_time is None else now - check_time)
        self.memory_wait_seconds[round_number] = seconds
        if seconds >= timeout_seconds:
            readers.awaited_memory_limit = 0

    def _update_worker(self, worker: Worker, now: float) -> None:
        if self.supervisor is None or self.supervisor.collector is None:
            self.needs_plan = True
        else:
            self.supervisor.scheduler.update_worker(worker, now)

    def _handle_inventory(self, worker: Worker, inventory: Inventory, now: float) -> RejectionReason | None:
        if inventory.assignment_number != self._assignment.number:
            return None
        if (file_inventories := self._planner.resolve_file_inventories(inventory, self._assignment.snapshots)) is None:
            return RejectionReason.NOT_ANNOUNCED
        if worker.shard is not None and any(
            item.reads_root or not set(item.list_shards()).issubset(worker.shard_names) for item in file_inventories
        ):
            return RejectionReason.UNAUTHORIZED
        worker.set_inventory(inventory)
        self._planner.memory_limits.record_worker(worker)
        self.copies.add_inventory(worker, file_inventories)
        self.is_urgent |= self.inventory_wait.record_inventory(worker, now)
        self._update_worker(worker, now)
        return None

    def _handle_report(self, worker: Worker, report: WorkerProgress, now: float) -> None:
        worker.is_leaving = report.is_leaving
        if worker.inventory is None and report.has_inventory:
            # The leader forgets an inventory at a disconnection, which the worker may not have noticed.
            self._reject_message(Rejection(reason=RejectionReason.NOT_ANNOUNCED, worker=worker.name))
        supervisor = self.supervisor
        if supervisor is None or (collector := supervisor.collector) is None or collector.is_closed:
            return
        if report.request_digest == collector.request.tag.request_digest:
            if report.needs_memory and collector.request.holds_rows and self.pilot is None:
                self.needs_pilot = self.is_urgent = True
            has_advanced = supervisor.scheduler.add_report(worker, report, now)
            has_failures = bool(supervisor.scheduler.readers.failures)
            if has_advanced or (worker.has_work and not (worker.is_late or worker.is_stalled or has_failures)):
                self.reporter.advance_time = now

    def _handle_submission(self, submission: Submission, now: float) -> None:
        supervisor, tag = self.supervisor, submission.tag
        if supervisor is None or supervisor.collector is None:
            expected = RoundTag(self._assignment.retrain_id, tag.round_number, self._assignment.epoch, "")
            reasons: list[RejectionReason | None] = [
                compare_tags(tag, expected) or RejectionReason.WRONG_REQUEST for _ in submission.parts
            ]
        elif self.pilot is not None:
            reasons = self.pilot.add_submission(submission)
        else:
            was_open = bool(supervisor.scheduler.is_uncovered.any())
            reasons = supervisor.add_submission(submission, now)
            self.is_urgent |= was_open and not supervisor.scheduler.is_uncovered.any()
        for item, part, reason in zip(submission.contributions, submission.parts, reasons, strict=True):
            if reason is not None:
                self._reject_message(reject_contribution(item, tag, reason))
                continue
            self._replies.append(Acknowledgement(worker=item.worker, tag=tag, part_number=item.part_number))
            self.reporter.advance_time = now
            if self.profiles is not None:
                self.profiles.add_part(part)

    def _reject_message(self, rejection: Rejection) -> None:
        self.reporter.rejection_counts[rejection.reason.value] += 1
        self._replies.append(rejection)
