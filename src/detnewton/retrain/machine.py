"""The retrain state machine: events in, instructions out.

    LISTING -> OPEN -> CLOSED -> (commit confirmed) -> READY -> OPEN -> ... -> (renewal) -> FINISHED

`Readers` tracks who can read each split, `Allocator` who owns it, and `ExclusionPolicy` whether the objective includes
it. `Collector` enforces P1, `Coverage` and `RoundWait` enforce P3, and the optimizer computes the step. This module
only sequences them.
"""

import enum
import math
from collections import Counter, deque
from contextlib import suppress

import msgspec
import numpy as np

from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.codec import encode_value
from detnewton.formats.gate_baseline import decode_baseline
from detnewton.formats.reports import Outcome, Progress, RetrainState, SplitMove
from detnewton.formats.settings import MAX_FEATURE_COUNT, RetrainSpec, TimingSettings
from detnewton.formats.splits import FileEntry, ShardExpectation, Split, SplitSize
from detnewton.model import Model
from detnewton.optimizer.start import create_state, plan_renewal
from detnewton.retrain.allocator import Allocator, Move
from detnewton.retrain.commit import ClosedRound, FrozenTable
from detnewton.retrain.coverage import Coverage
from detnewton.retrain.exclusion import ExclusionPolicy, InvalidDataError
from detnewton.retrain.instructions import Allocate, Broadcast, CloseRound, Commit, Finish, Instruction
from detnewton.retrain.liveness import LivenessMonitor, SplitStatus
from detnewton.retrain.measuring import MeasurementQueue
from detnewton.retrain.messages import (
    PROGRESS_INTERVAL_SECONDS,
    Allocation,
    Assignment,
    Inventory,
    Rejection,
    RejectionReason,
    Submission,
    WorkerIdentity,
    WorkerMessage,
    WorkerProgress,
    reject_contribution,
)
from detnewton.retrain.progress import describe_worker, explain_delay, list_names
from detnewton.retrain.projection import CostModel
from detnewton.retrain.readers import Readers
from detnewton.retrain.records import Checkpoint, Parent
from detnewton.retrain.round import Round
from detnewton.retrain.split_table import SplitTable
from detnewton.retrain.waiting import InventoryWait, RoundWait, Verdict
from detnewton.retrain.workers import Worker

_CHECK_SECONDS = 0.01
_CHECK_SECONDS_PER_ITEM = 5e-6
"""The interval between checks grows with the splits and workers, so that checking takes a small share of the time."""
_STALL_SECONDS = 3.0
"""A retrain in which nothing has advanced for this long is DELAYED."""
_RENEWAL_SECONDS = 10.0
_LISTED_MOVE_COUNT = 100
_INVALID_CONTENT_REASONS = (RejectionReason.NON_FINITE, RejectionReason.MALFORMED)


class _Phase(enum.Enum):
    LISTING = enum.auto()
    READY = enum.auto()
    OPEN = enum.auto()
    CLOSED = enum.auto()
    FINISHED = enum.auto()


class RetrainMachine:
    """One retrain under one leader epoch. `now` is monotonic seconds. Not thread-safe, except as `build_commit` says.

    Call `poll` until it returns None after every batch of events, and at least every 50 ms. It is mostly free.
    """

    def __init__(
        self,
        spec: RetrainSpec,
        timing: TimingSettings,
        *,
        retrain_id: str,
        snapshots: list[str],
        shards: list[ShardExpectation],
        site_files: dict[str, list[FileEntry]],
        listing_digests: dict[str, str],
        epoch: int,
        now: float,
        age_seconds: float = 0.0,
        published_model: Model | None = None,
        initial_model: Model | None = None,
        checkpoint: bytes | None = None,
        previous_checkpoint: bytes | None = None,
        reference_blob: bytes | None = None,
    ) -> None:
        """Start a retrain, or resume it from `checkpoint`, whose split table then replaces `shards`.

        `site_files` is what `Inventory.files = None` stands for, with the keys of `listing_digests`. `initial_model`
        overrides `published_model` as the warm start. `previous_checkpoint` is the last published retrain's.
        `reference_blob` is the one that `checkpoint`, or else `previous_checkpoint`, names. A checkpoint that cannot
        be read is ignored.
        """
        self._spec = spec
        self._timing = timing
        self._published_model = published_model
        self._initial_model = initial_model or (published_model if spec.settings.warm_start else None)
        self._previous_checkpoint = previous_checkpoint
        self._reference_blob = reference_blob
        self._submit_time = now - age_seconds
        self._parent = _load_parent(checkpoint, reference_blob)
        resumed = self._parent.checkpoint if self._parent else None
        self._table = resumed.decode_table() if resumed else SplitTable.create(shards, snapshots, spec.settings)
        self.assignment = Assignment(
            retrain_id=retrain_id,
            epoch=epoch,
            snapshots=self._table.snapshots,
            data_settings=spec.settings.get_data_settings(),
            half_life=spec.settings.half_life,
            listing_digests=listing_digests,
            needs_fingerprints=any(shard.fingerprint for shard in self._table.shards if shard.age == 0),
        )
        self._readers = Readers(self._table, site_files, resumed.split_errors if resumed else {})
        active_splits = set(np.flatnonzero(self._table.columns.is_active).tolist())
        excluded_splits = active_splits.difference(resumed.included_splits) if resumed else set()
        self._exclusion = ExclusionPolicy(self._readers, timing, excluded_splits)
        self._allocator = Allocator(self._readers)
        self._costs = CostModel()
        self._liveness = LivenessMonitor(self._readers, timing, self._submit_time + timing.deadline_seconds)
        self._measurements = MeasurementQueue(self._table)
        self._inventory_wait = InventoryWait(self._readers, timing, resumed.worker_count if resumed else 0, now)
        self._round_wait = RoundWait(timing, False, now)
        self._phase = _Phase.LISTING
        self._round: Round | None = None
        self._closed: ClosedRound | None = None
        self._built: tuple[Commit, Parent] | None = None
        self._final_commit: Commit | None = None
        self._frozen: FrozenTable | None = None
        self._coverage = (self._table.revision, Coverage(self._table))
        self._is_included = np.zeros(0, bool)
        self._statuses = np.zeros(0, np.int8)
        self._instructions: deque[Instruction] = deque()
        self._unlisted_workers: set[Worker] = set()
        self._moves: deque[SplitMove] = deque(maxlen=_LISTED_MOVE_COUNT)
        self._progress: Progress | None = None
        self._rejection_counts: Counter[str] = Counter()
        self._reported_rejection_counts: Counter[str] = Counter()
        self._reported_byte_counts: Counter[str] = Counter()
        self._check_time = self._rebalance_time = -math.inf
        self._advance_time = self._poll_time = now
        self._has_polled = False

    @property
    def is_finished(self) -> bool:
        return self._phase is _Phase.FINISHED and not self._instructions

    def connect_worker(self, identity: WorkerIdentity, now: float) -> None:
        worker = self._readers.register_worker(identity)
        worker.set_connected(True, now)
        self._unlisted_workers.add(worker)
        self._allocator.refresh_worker(worker)
        if self._has_polled:
            self._inventory_wait.record_connection(now)

    def disconnect_worker(self, name: str, now: float) -> None:
        if worker := self._readers.workers_by_name.get(name):
            worker.set_connected(False, now)
            self._unlisted_workers.discard(worker)
            self._allocator.refresh_worker(worker)

    def handle_message(self, message: WorkerMessage, now: float) -> list[Rejection]:
        if isinstance(message, Submission):
            rejections = self._handle_submission(message, now)
        else:
            reason = self._handle_report(message, now)
            rejections = [Rejection(reason=reason, worker=message.worker)] if reason else []
        for rejection in rejections:
            self._rejection_counts[rejection.reason.value] += 1
        return rejections

    def poll(self, now: float) -> Instruction | None:
        self._has_polled, self._poll_time = True, now
        if not self._instructions and now >= self._check_time and self._phase not in (_Phase.CLOSED, _Phase.FINISHED):
            item_count = len(self._table) / 2 + 4 * len(self._readers.workers)
            self._check_time, self._progress = now + _CHECK_SECONDS + _CHECK_SECONDS_PER_ITEM * item_count, None
            try:
                self._advance_retrain(now)
            except InputError as error:
                errors = error.shard_errors if isinstance(error, InvalidDataError) else {}
                self._finish(
                    Outcome(state=RetrainState.FAILED, reason=str(error), is_input_error=True, shard_errors=errors)
                )
        return self._instructions.popleft() if self._instructions else None

    def list_unmeasured_splits(self, now: float) -> dict[int, Split]:
        """Return the splits whose sizes are needed. Pass a result for each, known or not, to `set_split_sizes`."""
        return self._measurements.take_splits()

    def set_split_sizes(self, sizes: dict[int, SplitSize]) -> None:
        self._measurements.set_sizes(sizes, self._poll_time)

    def build_commit(self, version: int) -> Commit:
        """Combine the closed round into `version`. May run in a thread while the other methods are called.

        Raise InputError if the data has no unique optimum; the retrain has then failed.
        """
        assert self._phase is _Phase.CLOSED and self._closed is not None, f"no closed round in phase {self._phase}"
        published = self._final_commit.model if self._final_commit else None
        self._built = self._closed.build_commit(self._spec, version, published)
        return self._built[0]

    def confirm_commit(self, now: float) -> None:
        """Continue from the last built commit. After a published one, the renewal may follow.

        The next round may open while that commit is being saved, but must not be built until it is saved.
        If saving fails, discard the machine and resume from the store.
        """
        assert self._built is not None, "no commit has been built"
        (commit, self._parent), self._built = self._built, None
        is_last = self._final_commit is not None
        if commit.outcome is not None:
            self._final_commit = commit
            is_published = commit.outcome.state is RetrainState.PUBLISHED and self._spec.publish
            is_last = not is_published or plan_renewal(self._parent.checkpoint.optimizer) is None
        self._phase, self._check_time = _Phase.FINISHED if is_last else _Phase.READY, now
        self._progress = None

    def get_progress(self, now: float) -> Progress:
        if self._progress is None:
            self._progress = self._build_progress(now)
        return self._progress

    def _handle_report(self, message: Inventory | WorkerProgress, now: float) -> RejectionReason | None:
        if message.retrain_id != self.assignment.retrain_id:
            return RejectionReason.WRONG_RETRAIN
        worker = self._readers.workers_by_name.get(message.worker)
        if worker is None or not worker.is_connected:
            return None
        worker.record_message(now)
        if isinstance(message, Inventory):
            return self._handle_inventory(worker, message, now)
        if message.epoch != self.assignment.epoch:
            return RejectionReason.WRONG_EPOCH
        self._readers.add_report(worker, message)
        if message.loaded:
            self._allocator.record_loads(worker, message.loaded)
        round_number, done_bytes = self._round.number if self._round else 0, worker.workload.done_bytes
        worker.record_progress(message, round_number)
        if message.round_number == round_number:
            self._liveness.record_response(worker, now)
        if worker.workload.done_bytes > done_bytes:
            self._advance_time = now
        return None

    def _handle_inventory(self, worker: Worker, inventory: Inventory, now: float) -> RejectionReason | None:
        if reason := self._readers.add_inventory(worker, inventory):
            return reason
        self._allocator.refresh_worker(worker)
        if worker in self._unlisted_workers:
            self._unlisted_workers.remove(worker)
            if self._phase is _Phase.LISTING and not self._unlisted_workers:
                self._check_time = now
        return None

    def _handle_submission(self, submission: Submission, now: float) -> list[Rejection]:
        workers = self._readers.workers_by_name
        for contribution in submission.contributions:
            if contribution.worker in workers:
                workers[contribution.worker].record_message(now)
        if self._round is None:
            reason = RejectionReason.WRONG_ROUND
            if submission.tag.retrain_id != self.assignment.retrain_id:
                reason = RejectionReason.WRONG_RETRAIN
            elif submission.tag.epoch != self.assignment.epoch:
                reason = RejectionReason.WRONG_EPOCH
            return [reject_contribution(item, submission.tag, reason) for item in submission.contributions]
        collector = self._round.collector
        accepted_count = len(collector.responses)
        rejections = self._round.add_submission(submission, now)
        for response in collector.responses[accepted_count:]:
            self._liveness.record_response(workers[response.contribution.worker], now)
            self._advance_time = now
        for rejection in (rejection for rejection in rejections if rejection.worker in workers):
            worker = workers[rejection.worker]
            if rejection.reason in (RejectionReason.DUPLICATE_SHARD, RejectionReason.DUPLICATE_WORKER):
                worker.record_answer(now - self._round.request_time)
            elif rejection.reason in _INVALID_CONTENT_REASONS:
                worker.error = f"worker {worker.name!r} sent a contribution that was rejected as {rejection.reason}"
                self._allocator.refresh_worker(worker)
        if (
            len(collector.responses) > accepted_count
            and len(collector.covered_splits) >= self._allocator.get_split_count()
        ):
            self._check_time = now
        return rejections

    def _advance_retrain(self, now: float) -> None:
        if self._final_commit is None:
            self._exclusion.check_invalid_splits(self._get_coverage(), self._measurements)
        if self._phase is _Phase.LISTING and not self._finish_listing(now):
            return
        if self._phase is _Phase.OPEN and self._round is not None:
            self._check_round(self._round, now)
        else:
            self._open_round(now)

    def _finish_listing(self, now: float) -> bool:
        self._check_pool_errors()
        if not self._inventory_wait.is_over(now):
            if self._exclusion.invalid_splits and not self._unlisted_workers and self._readers.workers:
                self._measurements.add_splits(self._table.columns.is_active, now)
            return False
        is_resumed = self._parent is not None
        if self._parent is None:
            if (feature_names := self._readers.choose_feature_names()) is None:
                return False
            self._parent = self._create_parent(feature_names)
        self._allocator.assign_files(may_divide=not is_resumed)
        return True

    def _check_pool_errors(self) -> None:
        """Raise InputError if the whole pool has refused the snapshot."""
        workers = [worker for worker in self._readers.workers if worker.is_connected]
        inventories = [worker.inventory for worker in workers if worker.inventory and worker.is_pool_member]
        is_unanimous = len(inventories) == len(workers) and all(item.is_input_error for item in inventories)
        if inventories and is_unanimous:
            raise InputError(inventories[0].error)

    def _create_parent(self, feature_names: list[str]) -> Parent:
        if len(feature_names) > MAX_FEATURE_COUNT:
            raise InputError(f"{len(feature_names)} features exceed the limit of {MAX_FEATURE_COUNT}")
        previous, baseline = _load_parent(self._previous_checkpoint, self._reference_blob), None
        with suppress(msgspec.DecodeError):
            baseline = decode_baseline(self._previous_checkpoint or b"")
        state = create_state(
            self._spec.settings,
            sorted(feature_names),
            initial_model=self._initial_model,
            published_model=self._published_model,
            previous=previous.checkpoint.optimizer if previous else None,
        )
        table = self._table
        checkpoint = Checkpoint(
            retrain_id=self.assignment.retrain_id,
            snapshots=table.snapshots,
            feature_names=feature_names,
            optimizer=state,
            split_table=SplitTable(table.shards, [], table.snapshots, table.settings).encode_blob(),
            gate_baseline=baseline,
        )
        return Parent.load(encode_value(checkpoint), self._reference_blob)

    def _open_round(self, now: float) -> None:
        assert self._parent is not None
        is_renewal = self._final_commit is not None
        if not is_renewal:
            self._exclusion.readmit_splits(is_needed=False)
            self._update_included()
        included_splits = np.flatnonzero(self._is_included).tolist()
        self._round = Round(self._parent, self._readers, included_splits, self.assignment.epoch, is_renewal, now)
        self._phase, self._advance_time = _Phase.OPEN, now
        self._send_request(self._round, now)

    def _send_request(self, current: Round, now: float) -> None:
        self._costs.start_request()
        self._liveness.start_request(now)
        self._round_wait = RoundWait(self._timing, current.state.plan.is_awaited, now)
        for worker in self._readers.workers:
            worker.start_request(now)
        if not current.is_renewal:
            self._send_allocations(now)
            projection = self._costs.project_workers(self._readers.workers)
            self._record_moves(current, self._allocator.update_owners(projection, now), now)
            self._send_allocations(now)
        self._statuses = np.where(self._is_included, SplitStatus.EXPECTED, SplitStatus.UNAVAILABLE).astype(np.int8)
        request = current.collector.request
        self._instructions.append(
            Broadcast(request, current.parent.reference_blob if request.reference_digest else None)
        )

    def _check_round(self, current: Round, now: float) -> None:
        if not current.is_renewal and self._apply_exclusions(current, now):
            return
        projection, coverage = self._costs.project_workers(self._readers.workers), self._get_coverage()
        if not current.is_renewal:
            self._liveness.mark_silent_workers(current, now)
            moves = self._allocator.update_owners(projection, now)
            if not moves and now >= self._rebalance_time:
                self._rebalance_time = now + PROGRESS_INTERVAL_SECONDS / 2
                moves = self._allocator.rebalance_workers(projection, now - current.request_time)
            self._record_moves(current, moves, now)
            self._send_allocations(now)
        self._statuses = statuses = self._liveness.classify_splits(current, projection, now)
        is_included = np.pad(self._is_included, (0, len(statuses) - len(self._is_included)))
        if (statuses[is_included] == SplitStatus.EXPECTED).any():
            self._advance_time = now
        has_quorum = coverage.compute_share(statuses == SplitStatus.COVERED) >= self._spec.settings.minimum_coverage
        if current.is_renewal:
            self._check_renewal(current, statuses[is_included], has_quorum, now)
            return
        self._exclusion.exclude_unavailable(statuses, coverage, now)
        if not has_quorum:
            self._request_measurements(current, now)
            if now - current.request_time > self._timing.straggler_timeout_seconds:
                self._exclusion.readmit_splits(is_needed=True)
        if self._apply_exclusions(current, now):
            return
        has_shortage, max_wait = self._exclusion.has_shortage, self._exclusion.compute_max_wait()
        match self._round_wait.choose_verdict(statuses[self._is_included], has_quorum, has_shortage, max_wait, now):
            case Verdict.CLOSE:
                self._close_round(current, now)
            case Verdict.REOPEN:
                current.open_request(current.included_splits, now)
                self._send_request(current, now)
            case Verdict.EXCLUDE_OVERDUE:
                self._exclusion.exclude_overdue(self._is_included & (statuses == SplitStatus.OVERDUE), coverage)

    def _check_renewal(self, current: Round, statuses: np.ndarray, has_quorum: bool, now: float) -> None:
        assert self._final_commit is not None and self._final_commit.outcome is not None
        is_pending = np.isin(statuses, (SplitStatus.LATE, SplitStatus.EXPECTED)).any()
        is_over = not is_pending or now >= current.start_time + _RENEWAL_SECONDS
        if self._round_wait.choose_verdict(statuses, has_quorum, False, 0.0, now) is Verdict.CLOSE or (
            is_over and has_quorum
        ):
            self._close_round(current, now)
        elif is_over:
            self._finish(self._final_commit.outcome)

    def _update_included(self) -> bool:
        """Return whether the included splits have changed."""
        is_included = self._exclusion.find_included()
        if np.array_equal(is_included, self._is_included):
            return False
        old_splits, self._is_included = np.flatnonzero(self._is_included), is_included
        self._allocator.set_included(is_included)
        return not np.array_equal(old_splits, np.flatnonzero(is_included))

    def _apply_exclusions(self, current: Round, now: float) -> bool:
        """Return True if a change of the included splits has reopened the round."""
        if not self._update_included():
            return False
        included_splits = np.flatnonzero(self._is_included).tolist()
        if current.change_splits(included_splits):
            self._send_allocations(now)
            return False
        current.open_request(included_splits, now)
        self._send_request(current, now)
        return True

    def _request_measurements(self, current: Round, now: float) -> None:
        """Measure the splits that nobody is loading, once the round has had the time to load them."""
        is_absent = self._statuses < SplitStatus.EXPECTED
        if now - current.start_time < self._timing.straggler_grace_seconds:
            is_absent = self._statuses == SplitStatus.UNAVAILABLE
        if is_absent.any():
            self._measurements.add_splits(is_absent & self._table.columns.is_active, now)

    def _send_allocations(self, now: float) -> None:
        assert self._parent is not None
        workers = self._allocator.commit_changes(now)
        allocations = [
            Allocation(
                retrain_id=self.assignment.retrain_id,
                epoch=self.assignment.epoch,
                worker=worker.name,
                number=len(worker.allocations),
                feature_names=self._parent.checkpoint.optimizer.feature_names,
                splits={index: self._table.get_split(index) for index in worker.splits},
            )
            for worker in workers
        ]
        if allocations:
            self._instructions.append(Allocate(allocations))

    def _record_moves(self, current: Round, moves: list[Move], now: float) -> None:
        for move in moves:
            current.moved_split_count += len(move.recipients)
            report = SplitMove(
                round_number=current.number,
                age_seconds=now - self._submit_time,
                worker=move.worker.name,
                cause=move.cause,
                split_count=len(move.recipients),
                byte_count=round(self._table.columns.byte_counts[list(move.recipients)].sum()),
                recipient_count=len(set(move.recipients.values())),
            )
            self._moves.append(report)

    def _close_round(self, current: Round, now: float) -> None:
        if self._frozen is None or (self._frozen.table.revision != self._table.revision and not current.is_renewal):
            self._frozen = FrozenTable(self._table)
        table, workers = self._frozen.table, self._readers.workers
        byte_counts = Counter({worker.name: worker.read_byte_count for worker in workers})
        quorum_time = now if self._round_wait.quorum_time is None else self._round_wait.quorum_time
        self._closed = ClosedRound(
            round=current,
            inputs=current.build_inputs(self._allocator.get_owner),
            frozen=self._frozen,
            split_errors=self._exclusion.invalid_splits,
            shard_errors={}
            if current.is_renewal
            else self._exclusion.explain_splits(table.columns.is_active & ~self._is_included),
            worker_count=sum(worker.is_usable for worker in workers),
            timings={"quorum": quorum_time - current.start_time, "gather": now - current.start_time},
            rejection_counts=dict(self._rejection_counts - self._reported_rejection_counts),
            read_byte_counts=dict(byte_counts - self._reported_byte_counts),
        )
        self._reported_rejection_counts, self._reported_byte_counts = self._rejection_counts.copy(), byte_counts
        self._phase = _Phase.CLOSED
        self._instructions.append(CloseRound())

    def _finish(self, outcome: Outcome) -> None:
        self._phase = _Phase.FINISHED
        self._instructions.append(Finish(outcome))

    def _get_coverage(self) -> Coverage:
        if self._coverage[0] != self._table.revision:
            self._coverage = (self._table.revision, Coverage(self._table))
        return self._coverage[1]

    def _build_progress(self, now: float) -> Progress:
        table, current, coverage = self._table, self._round, self._get_coverage()
        is_covered = table.build_mask(current.collector.covered_splits if current else ())
        is_awaited = self._exclusion.find_included() & ~is_covered & (self._phase in (_Phase.LISTING, _Phase.OPEN))
        if current is None:
            is_readable = table.build_mask(filter(self._readers.has_reader, np.flatnonzero(is_awaited).tolist()))
            statuses = np.where(is_readable, SplitStatus.EXPECTED, SplitStatus.UNAVAILABLE)
            is_awaited &= ~is_readable
        else:
            statuses = np.pad(self._statuses, (0, len(table) - len(self._statuses)))
        awaited_shards, share = table.get_shard_names(table.find_shards(is_awaited)), coverage.compute_share(is_covered)
        reason = "committing" if current else "waiting for the workers' inventories"
        if awaited_shards:
            action = "be listed" if current is None else "load" if current.number == 1 else "report"
            reason = f"waiting for {len(awaited_shards)} shards to {action} ({list_names(awaited_shards)})"
        stall_seconds = now - self._advance_time
        is_delayed = self._phase in (_Phase.LISTING, _Phase.OPEN) and stall_seconds >= _STALL_SECONDS
        is_delayed |= self._exclusion.has_shortage and stall_seconds >= self._timing.straggler_grace_seconds
        errors = self._find_errors(table.columns.is_active & ~is_covered)
        if is_delayed:
            if share < (minimum := self._spec.settings.minimum_coverage):
                reason = f"coverage is {share:.1%}, below {minimum:.0%}: {reason}"
            causes = explain_delay(
                table, statuses, is_awaited, coverage.find_unbounded_shards() & (current is not None)
            )
            worker_errors = (worker.inventory.error for worker in self._readers.workers if worker.inventory)
            reason = "; ".join([reason, *causes, *list(filter(None, [*errors.values(), *worker_errors]))[:1]])
        return Progress(
            state=RetrainState.DELAYED if is_delayed else RetrainState.RUNNING,
            reason=reason,
            round_number=current.number if current else 0,
            coverage=share,
            awaited_shards=awaited_shards,
            shard_errors=errors,
            rejections=dict(self._rejection_counts),
            workers=[describe_worker(worker) for worker in self._readers.workers],
            moves=list(self._moves),
        )

    def _find_errors(self, mask: np.ndarray) -> dict[str, str]:
        readers, table = self._readers, self._table
        shard_indices = {
            *readers.shard_problems,
            *(i for w, ids in readers.worker_shards.items() if w.error for i in ids),
        }
        indices = {*readers.failures, *readers.split_errors, *(i for s in shard_indices for i in table.shard_splits[s])}
        return {
            table.shard_names[table.records[index].shard_index]: error
            for index in sorted(indices, reverse=True)
            if mask[index] and (error := readers.find_error(index))
        }


def _load_parent(checkpoint: bytes | None, reference_blob: bytes | None) -> Parent | None:
    with suppress(DetnewtonError, msgspec.DecodeError):
        return Parent.load(checkpoint, reference_blob) if checkpoint else None
    return None
