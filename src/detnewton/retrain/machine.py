"""The retrain state machine: events in, instructions out.

    LISTING -> (profiles) -> OPEN -> CLOSED -> (commit confirmed) -> READY -> OPEN -> ... -> (renewal) -> FINISHED

`Readers` tracks who can read each split, and `RoundSupervisor` runs each round. `Collector` enforces P1, `Coverage`
enforces P3, and the optimizer computes the step. This module only sequences them.
"""

import enum
import math
from contextlib import suppress

import msgspec
import numpy as np

from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.catalog import Catalog
from detnewton.formats.codec import encode_value
from detnewton.formats.reports import Outcome, Progress, RetrainState
from detnewton.formats.settings import MAX_FEATURE_COUNT, RetrainSpec, TimingSettings
from detnewton.formats.splits import FileEntry, ShardExpectation, Split, SplitSize
from detnewton.model import Model
from detnewton.objective.encoding import Encoding
from detnewton.optimizer.start import create_state, plan_renewal
from detnewton.retrain.commit import ClosedRound, FrozenTable
from detnewton.retrain.exclusion import InvalidDataError
from detnewton.retrain.instructions import CloseRound, Commit, Finish, Instruction
from detnewton.retrain.messages import (
    PROGRESS_INTERVAL_SECONDS,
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
from detnewton.retrain.profiling import ProfileCollector
from detnewton.retrain.readers import Readers
from detnewton.retrain.records import Checkpoint, Parent
from detnewton.retrain.round import Round
from detnewton.retrain.split_table import SplitTable
from detnewton.retrain.supervisor import RoundSupervisor
from detnewton.retrain.waiting import InventoryWait, Verdict
from detnewton.verdicts.review import ReviewContext, start_review

_CHECK_SECONDS = 0.01
_CHECK_SECONDS_PER_ITEM = 2e-6
"""The interval between checks grows with their cost, in which a worker counts like 15 splits."""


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
        catalogs: list[Catalog],
        review_context: ReviewContext | None = None,
        epoch: int,
        now: float,
        age_seconds: float = 0.0,
        attempt: int = 1,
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
        self._attempt = attempt
        self._catalogs, self._review_context = catalogs, review_context or ReviewContext()
        self._timing = timing
        self._published_model = published_model
        self._initial_model = initial_model or (published_model if spec.settings.warm_start else None)
        self._previous_checkpoint = previous_checkpoint
        self._reference_blob = reference_blob
        self._parent = _load_parent(checkpoint, reference_blob)
        self._parent = self._parent if self._parent and self._parent.checkpoint.review else None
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
        self._supervisor = RoundSupervisor(
            self._readers, timing, excluded_splits=excluded_splits, epoch=epoch, submit_time=now - age_seconds, now=now
        )
        self._instructions = self._supervisor.instructions
        self._inventory_wait = InventoryWait(self._readers, timing, resumed.worker_count if resumed else 0, now)
        self._phase = _Phase.LISTING
        self._profiles: ProfileCollector | None = None
        self._closed: ClosedRound | None = None
        self._built: tuple[Commit, Parent] | None = None
        self._final_commit: Commit | None = None
        self._progress: Progress | None = None
        self._check_time = self._poll_time = -math.inf

    @property
    def is_finished(self) -> bool:
        return self._phase is _Phase.FINISHED and not self._instructions

    def connect_worker(self, identity: WorkerIdentity, now: float) -> None:
        worker = self._readers.register_worker(identity)
        worker.set_connected(True, now)
        self._supervisor.allocator.refresh_worker(worker)
        self._inventory_wait.record_connection(worker, is_late=self._poll_time > -math.inf, now=now)

    def disconnect_worker(self, name: str, now: float) -> None:
        if worker := self._readers.workers_by_name.get(name):
            worker.set_connected(False, now)
            self._supervisor.allocator.refresh_worker(worker)
            self._inventory_wait.awaited_workers.discard(worker)

    def handle_message(self, message: WorkerMessage, now: float) -> list[Rejection]:
        if isinstance(message, Submission):
            rejections = self._handle_submission(message, now)
        else:
            reason = self._handle_report(message, now)
            rejections = [Rejection(reason=reason, worker=message.worker)] if reason else []
        for rejection in rejections:
            self._supervisor.reporter.rejection_counts[rejection.reason.value] += 1
        return rejections

    def poll(self, now: float) -> Instruction | None:
        self._poll_time = now
        if not self._instructions and now >= self._check_time and self._phase not in (_Phase.CLOSED, _Phase.FINISHED):
            interval = _CHECK_SECONDS + _CHECK_SECONDS_PER_ITEM * (len(self._table) + 15 * len(self._readers.workers))
            self._check_time, self._progress = now + min(interval, PROGRESS_INTERVAL_SECONDS), None
            try:
                self._advance_retrain(now)
            except InputError as error:
                errors = error.shard_errors if isinstance(error, InvalidDataError) else {}
                state = RetrainState.FAILED
                self._finish_retrain(Outcome(state=state, reason=str(error), is_input_error=True, shard_errors=errors))
        return self._instructions.popleft() if self._instructions else None

    def list_unmeasured_splits(self, now: float) -> dict[int, Split]:
        """Return the splits whose sizes are needed. Pass a result for each, known or not, to `set_split_sizes`."""
        return self._supervisor.measurements.take_splits()

    def set_split_sizes(self, sizes: dict[int, SplitSize]) -> None:
        self._supervisor.measurements.set_sizes(sizes, self._poll_time)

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
        """Return the state as of the last check."""
        if self._progress is None:
            supervisor, is_waiting = self._supervisor, self._phase in (_Phase.LISTING, _Phase.OPEN)
            coverage = supervisor.get_coverage()
            self._progress = supervisor.reporter.build_progress(supervisor.round, coverage, is_waiting, now)
            if self._profiles is not None:
                self._progress = self._profiles.describe_progress(self._progress)
        return self._progress

    def _handle_report(self, message: Inventory | WorkerProgress, now: float) -> RejectionReason | None:
        if message.retrain_id != self.assignment.retrain_id:
            return RejectionReason.WRONG_RETRAIN
        worker = self._readers.workers_by_name.get(message.worker)
        if worker is None or not worker.is_connected:
            return None
        worker.record_message(now)
        if isinstance(message, WorkerProgress):
            if message.epoch != self.assignment.epoch:
                return RejectionReason.WRONG_EPOCH
            self._supervisor.add_report(worker, message, now)
            if self._profiles is not None:
                self._profiles.add_report(worker, message, now)
            return None
        if reason := self._readers.add_inventory(worker, message):
            return reason
        self._supervisor.allocator.refresh_worker(worker)
        if self._phase is _Phase.LISTING and self._inventory_wait.record_inventory(worker):
            self._check_time = now
        return None

    def _handle_submission(self, submission: Submission, now: float) -> list[Rejection]:
        for contribution in submission.contributions:
            if worker := self._readers.workers_by_name.get(contribution.worker):
                worker.record_message(now)
        if (current := self._supervisor.round) is None:
            reason = RejectionReason.WRONG_ROUND
            if submission.tag.retrain_id != self.assignment.retrain_id:
                reason = RejectionReason.WRONG_RETRAIN
            elif submission.tag.epoch != self.assignment.epoch:
                reason = RejectionReason.WRONG_EPOCH
            return [reject_contribution(item, submission.tag, reason) for item in submission.contributions]
        old_count = len(current.collector.covered_splits)
        rejections = self._supervisor.add_submission(current, submission, now)
        if old_count < self._supervisor.allocator.get_split_count() <= len(current.collector.covered_splits):
            self._check_time = now
        return rejections

    def _advance_retrain(self, now: float) -> None:
        supervisor, current = self._supervisor, self._supervisor.round
        if self._final_commit is None:
            supervisor.exclusion.check_invalid_splits(supervisor.get_coverage(), supervisor.measurements, now)
        if self._phase is _Phase.LISTING and not self._finish_listing(now):
            return
        if self._phase is not _Phase.OPEN or current is None:
            assert self._parent is not None
            supervisor.open_round(self._parent, self._final_commit is not None, now)
            self._phase = _Phase.OPEN
        elif self._final_commit is None:
            if supervisor.check_round(current, now):
                self._close_round(current, now)
        else:
            assert self._closed is not None and self._final_commit.outcome is not None
            verdict = supervisor.check_renewal(current, self._closed.frozen, now)
            if verdict is Verdict.CLOSE:
                self._close_round(current, now)
            elif verdict is Verdict.ABANDON:
                self._finish_retrain(self._final_commit.outcome)

    def _finish_listing(self, now: float) -> bool:
        if self._profiles is not None:
            return self._finish_profiling(self._profiles, now)
        self._readers.check_pool_errors()
        if not self._inventory_wait.is_over(now):
            return False
        is_resumed = self._parent is not None
        if not is_resumed:
            if (feature_names := self._readers.choose_feature_names()) is None:
                return False
            if self._spec.settings.needs_encoding:
                self._profiles = ProfileCollector(
                    self._readers, self._supervisor, self.assignment, self._timing, feature_names, now
                )
            else:
                self._parent = self._create_parent(feature_names)
        self._supervisor.allocator.assign_files(may_divide=not is_resumed)
        return self._profiles is None

    def _finish_profiling(self, profiles: ProfileCollector, now: float) -> bool:
        if (encoding := profiles.collect_encoding(now)) is None:
            return False
        self._initial_model = self._initial_model and self._initial_model.change_encoding(encoding)
        self._published_model = self._published_model and self._published_model.change_encoding(encoding)
        self._parent, self._profiles = self._create_parent(encoding.list_feature_names(), encoding), None
        return True

    def _create_parent(self, feature_names: list[str], encoding: Encoding | None = None) -> Parent:
        if len(feature_names) > MAX_FEATURE_COUNT:
            raise InputError(f"{len(feature_names)} features exceed the limit of {MAX_FEATURE_COUNT}")
        previous, settings = _load_parent(self._previous_checkpoint, self._reference_blob), self._spec.settings
        review = start_review(
            self._catalogs, settings, sorted(feature_names), encoding, self._previous_checkpoint, self._review_context
        )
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
            optimizer=msgspec.structs.replace(state, snapshot_query=review.build_query(settings)),
            split_table=SplitTable(table.shards, [], table.snapshots, table.settings).encode_blob(),
            review=review,
            attempt=self._attempt,
            encoding=encoding,
        )
        return Parent.load(encode_value(checkpoint), self._reference_blob)

    def _close_round(self, current: Round, now: float) -> None:
        supervisor, frozen = self._supervisor, self._closed.frozen if self._closed else None
        if frozen is None or (frozen.table.revision != self._table.revision and not current.is_renewal):
            frozen = FrozenTable(self._table)
        is_excluded = self._table.columns.is_active & ~self._table.build_mask(current.included_splits)
        quorum_time = now if supervisor.round_wait.quorum_time is None else supervisor.round_wait.quorum_time
        rejection_counts, read_byte_counts = supervisor.reporter.take_counts()
        self._closed = ClosedRound(
            round=current,
            inputs=current.build_inputs(supervisor.allocator.get_owner),
            frozen=frozen,
            split_errors=supervisor.exclusion.invalid_splits,
            shard_errors=supervisor.exclusion.explain_splits(is_excluded),
            worker_count=sum(worker.is_usable for worker in self._readers.workers),
            has_shared_files=self._readers.has_shared_files(),
            timings={"quorum": quorum_time - current.start_time, "gather": now - current.start_time},
            rejection_counts=rejection_counts,
            read_byte_counts=read_byte_counts,
        )
        self._phase = _Phase.CLOSED
        self._instructions.append(CloseRound())

    def _finish_retrain(self, outcome: Outcome) -> None:
        self._phase = _Phase.FINISHED
        self._instructions.append(Finish(outcome))


def _load_parent(checkpoint: bytes | None, reference_blob: bytes | None) -> Parent | None:
    with suppress(DetnewtonError, msgspec.DecodeError):
        return Parent.load(checkpoint, reference_blob) if checkpoint else None
    return None
