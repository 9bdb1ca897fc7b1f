"""The retrain state machine: events in, instructions out.

    LOADING -> OPEN -> CLOSED -> (commit confirmed) -> READY -> OPEN -> ... -> FINISHED

`Roster` tracks the shards, `Collector` enforces P1, `WaitPolicy` enforces P3, and `records.combine_round` computes
the step. This module only sequences them.
"""

import enum
from collections import Counter

import numpy as np
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import Outcome, Progress, RetrainState
from detnewton.formats.settings import RetrainSpec, TimingSettings
from detnewton.model import Model
from detnewton.retrain.coverage import ShardInfo
from detnewton.retrain.instructions import Broadcast, CloseRound, Commit, Finish, Instruction
from detnewton.retrain.messages import (
    Announcement,
    Assignment,
    Rejection,
    RejectionReason,
    ShardFailure,
    Submission,
    reject_contribution,
)
from detnewton.retrain.optimizer.checkpoint import Checkpoint
from detnewton.retrain.optimizer.initialization import initialize_checkpoint
from detnewton.retrain.records import decode_stored
from detnewton.retrain.roster import Roster
from detnewton.retrain.round import Parent, Round
from detnewton.retrain.waiting import WaitPolicy

_LISTED_SHARD_COUNT = 5
_INVALID_CONTENT_REASONS = (RejectionReason.NON_FINITE, RejectionReason.MALFORMED)


class _Phase(enum.Enum):
    LOADING = enum.auto()
    READY = enum.auto()
    OPEN = enum.auto()
    CLOSED = enum.auto()
    FINISHED = enum.auto()


class RetrainMachine:
    """One retrain under one leader epoch. `now` is monotonic seconds. Not thread-safe, except as `build_commit` says.

    Call `poll` after every batch of events and at least every 50 ms; it is cheap when there is nothing to do.
    """

    def __init__(
        self,
        spec: RetrainSpec,
        timing: TimingSettings,
        *,
        epoch: int,
        now: float,
        retrain_id: str | None = None,
        age_seconds: float = 0.0,
        published_model: Model | None = None,
        initial_model: Model | None = None,
        checkpoint: bytes | None = None,
        previous_checkpoint: bytes | None = None,
        reference_blob: bytes | None = None,
    ) -> None:
        """Start a retrain, or resume it from `checkpoint`.

        `initial_model` overrides `published_model` as the warm start. `previous_checkpoint` is the last published
        retrain's. `reference_blob` is the one that `checkpoint`, or else `previous_checkpoint`, names.
        """
        self.assignment = Assignment(
            retrain_id=retrain_id or spec.compute_id(),
            epoch=epoch,
            snapshot=spec.snapshot,
            data_settings=spec.settings.get_data_settings(),
        )
        self._spec = spec
        self._timing = timing
        self._published_model = published_model
        self._initial_model = initial_model or (published_model if spec.settings.warm_start else None)
        self._previous = decode_stored(previous_checkpoint, Checkpoint) if previous_checkpoint else None
        self._reference_blob = reference_blob
        self._parent = Parent.load(checkpoint, reference_blob) if checkpoint else None
        self._next_parent: Parent | None = None
        self._round: Round | None = None
        self._phase = _Phase.LOADING
        self._rejection_counts: Counter[str] = Counter()
        self._reported_rejection_counts: Counter[str] = Counter()
        resumed = self._parent.checkpoint if self._parent else None
        shards = resumed.shards if resumed else _build_shard_table(spec)
        self._roster = Roster(shards, resumed.feature_names if resumed else None, now)
        self._waiting = WaitPolicy(self._roster, timing, spec.settings.minimum_coverage, now, age_seconds)

    def connect_worker(self, shard: str, worker: str, now: float) -> None:
        self._roster.set_connected(shard, worker, True, now)

    def disconnect_worker(self, shard: str, worker: str, now: float) -> None:
        self._roster.set_connected(shard, worker, False, now)

    def handle_message(self, message: Announcement | ShardFailure | Submission, now: float) -> list[Rejection]:
        if isinstance(message, Submission):
            rejections = self._handle_submission(message, now)
        else:
            reason = self._handle_shard_report(message, now)
            rejections = [Rejection(reason=reason, shard=message.shard, worker=message.worker)] if reason else []
        self._rejection_counts.update(rejection.reason.value for rejection in rejections)
        return rejections

    def poll(self, now: float) -> Instruction | None:
        if self._phase in (_Phase.CLOSED, _Phase.FINISHED):
            return None
        try:
            self._check_invalid_shards()
            if self._phase is _Phase.LOADING and not self._finish_loading(now):
                return None
        except InputError as error:
            self._phase = _Phase.FINISHED
            return Finish(Outcome(state=RetrainState.FAILED, reason=str(error), is_input_error=True))
        assert self._parent is not None
        if self._phase is not _Phase.OPEN or self._round is None:
            return self._open_round(self._parent, self._waiting.choose_excluded(self._parent.checkpoint, now), now)
        if self._waiting.is_phase_complete(self._round.is_reported, now):
            assert self._waiting.quorum_time is not None
            self._round.close(self._waiting.quorum_time, self._rejection_counts - self._reported_rejection_counts, now)
            self._reported_rejection_counts = self._rejection_counts.copy()
            self._phase = _Phase.CLOSED
            return CloseRound()
        if self._waiting.excluded.any() and (needed := self._waiting.find_needed(now)).any():
            return self._open_round(self._parent, self._waiting.excluded & ~needed, now)
        return None

    def build_commit(self, version: int) -> Commit:
        """Combine the closed round into `version`. May run in a thread while the other methods are called.

        Raise InputError if the data has no unique optimum; the retrain has then failed.
        """
        assert self._phase is _Phase.CLOSED and self._round is not None, f"no closed round in phase {self._phase}"
        commit, next_parent = self._round.build_commit(self._spec, version)
        self._next_parent = None if commit.outcome else next_parent
        return commit

    def confirm_commit(self, now: float) -> None:
        """Continue from the last built commit.

        The next round may open while that commit is being saved, but must not be built until it is saved.
        If saving fails, discard the machine and resume from the store.
        """
        self._parent = self._next_parent or self._parent
        self._phase = _Phase.READY if self._next_parent else _Phase.FINISHED

    def get_progress(self, now: float) -> Progress:
        roster, waiting = self._roster, self._waiting
        reported = self._round.is_reported if self._round else roster.is_announced
        awaited_shards = roster.get_names(~(reported | waiting.excluded)) if self._phase is not _Phase.CLOSED else []
        coverage, elapsed = roster.compute_coverage(reported), now - waiting.start_time
        state, reason = RetrainState.RUNNING, "committing"
        if awaited_shards:
            names = ", ".join(awaited_shards[:_LISTED_SHARD_COUNT]) + ", ..." * (
                len(awaited_shards) > _LISTED_SHARD_COUNT
            )
            reason = f"waiting for {len(awaited_shards)} shards to {'report' if self._round else 'load'} ({names})"
        if not waiting.has_coverage(reported):
            reason = f"coverage is {coverage:.1%}, below {self._spec.settings.minimum_coverage:.0%}: {reason}"
            if waiting.has_shortage() and elapsed >= self._timing.straggler_grace_seconds:
                state = RetrainState.DELAYED
                reason += f"; {np.count_nonzero(~roster.is_available)} shards have no usable worker"
            elif elapsed > self._timing.straggler_timeout_seconds / 4:
                state = RetrainState.DELAYED
        return Progress(
            state=state,
            reason=reason,
            round_number=self._round.collector.request.tag.round_number if self._round else 0,
            coverage=coverage,
            awaited_shards=awaited_shards,
            shard_errors=roster.get_errors(),
            rejections=dict(self._rejection_counts),
        )

    def _handle_shard_report(self, message: Announcement | ShardFailure, now: float) -> RejectionReason | None:
        if message.retrain_id != self.assignment.retrain_id:
            return RejectionReason.WRONG_RETRAIN
        if message.shard not in self._roster.indices:
            return RejectionReason.UNKNOWN_SHARD
        if isinstance(message, Announcement):
            self._roster.add_announcement(message, now)
        else:
            self._roster.add_failure(message, now)
        return None

    def _handle_submission(self, submission: Submission, now: float) -> list[Rejection]:
        if self._round is not None:
            rejections = self._round.add_submission(submission, now)
            for rejection in rejections:
                if rejection.reason in _INVALID_CONTENT_REASONS and rejection.shard in self._roster.indices:
                    self._waiting.stop_awaiting(rejection.shard)
            return rejections
        reason = RejectionReason.WRONG_ROUND
        if submission.tag.retrain_id != self.assignment.retrain_id:
            reason = RejectionReason.WRONG_RETRAIN
        elif submission.tag.epoch != self.assignment.epoch:
            reason = RejectionReason.WRONG_EPOCH
        return [reject_contribution(item, submission.tag, reason) for item in submission.contributions]

    def _check_invalid_shards(self) -> None:
        """Raise InputError if invalid shards put the minimum coverage out of reach."""
        invalid = self._roster.is_invalid
        requires_all = self._spec.settings.minimum_coverage == 1
        if invalid.any() and (requires_all or not self._waiting.has_coverage(~invalid)):
            errors = self._roster.get_errors()
            raise InputError(
                "; ".join(errors[shard] for shard in self._roster.get_names(invalid)[:_LISTED_SHARD_COUNT])
            )

    def _finish_loading(self, now: float) -> bool:
        roster = self._roster
        if self._parent is not None:
            # A resumed retrain needs no moments, and its first round waits for the workers like any other.
            return self._waiting.has_coverage(roster.is_announced) or self._wait_for_loading(now)
        if not self._wait_for_loading(now):
            return False
        roster.select_features(now)
        self._check_invalid_shards()
        if not self._waiting.has_coverage(roster.is_announced):
            return False
        previous = self._previous
        if previous and previous.reference_digest != compute_digest(self._reference_blob or b""):
            previous = replace(previous, reference_digest=None)
        checkpoint = initialize_checkpoint(
            self._spec,
            list(roster.shards),
            [roster.summaries[shard] for shard in roster.get_names(roster.is_announced)],
            initial_model=self._initial_model,
            published_model=self._published_model,
            previous=previous,
        )
        checkpoint = replace(checkpoint, retrain_id=self.assignment.retrain_id)
        self._parent = Parent.load(encode_value(checkpoint), self._reference_blob)
        return True

    def _wait_for_loading(self, now: float) -> bool:
        return self._waiting.is_phase_complete(self._roster.is_announced, now)

    def _open_round(self, parent: Parent, excluded: np.ndarray, now: float) -> Broadcast:
        self._round = Round(parent, self._roster, self._roster.get_names(excluded), self.assignment.epoch, now)
        self._waiting.start_phase(now, excluded, is_awaited=self._round.plan.is_awaited)
        self._phase = _Phase.OPEN
        request = self._round.collector.request
        return Broadcast(request, parent.reference_blob if request.reference_digest else None)


def _build_shard_table(spec: RetrainSpec) -> list[ShardInfo]:
    return [
        ShardInfo(
            shard=entry.shard,
            row_count=entry.row_count,
            weight_sum=entry.weight_sum,
            fingerprint=entry.fingerprint,
            is_upper_bound=entry.is_upper_bound,
            training_row_count=entry.row_count,
            training_weight_sum=entry.weight_sum,
        )
        for entry in sorted(spec.manifest, key=lambda entry: entry.shard)
    ]
