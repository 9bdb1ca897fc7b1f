"""Batches the contributions of one round and sums their Hessians or id sums. No I/O; time is an argument."""

import math
from collections import defaultdict
from collections.abc import Set
from typing import NamedTuple

import numpy as np

from detnewton.formats.codec import decode_value, encode_value
from detnewton.id_optimizer.sums import IdSumAccumulator, IdSums
from detnewton.id_optimizer.task import IdTask
from detnewton.nodes.transport.frames import compute_contribution_limit
from detnewton.optimizer.task import Contribution, RoundTask, count_hessian_values
from detnewton.training.retrain.messages import (
    AnnouncedPart,
    Part,
    PartKey,
    RejectionReason,
    RoundRequest,
    RoundTag,
    Submission,
)

_BATCH_BYTES = 112 << 10
"""A batch without Hessians is sent at this size, so that the leader handles it while the next one fills."""
MAX_SUBMISSION_BYTES = 16 << 20
"""Of the contributions and parts in one submission of several answers. It is far below the leader's message limit."""
_BATCH_DELAY_SECONDS = 0.005
# A sum is sent when arrivals pause. The pause and the longest delay grow with the round's duration, so that they
# cost a bounded share of it. See journal/decisions/relay-batching.md.
_QUIET_SHARE, _MIN_QUIET_SECONDS, _MAX_QUIET_SECONDS = 0.1, 0.1, 0.25
_DELAY_SHARE, _MIN_DELAY_SECONDS = 0.3, 0.4
_RESUBMISSION_DELAY_SECONDS = 0.01
"""Time for the other rejections of the same sum to arrive."""
_MAX_RETAINED_ID_BYTES = 128 << 10
"""Longer id sums are freed once they are added. If their sum is rejected, the relay pulls them again."""
_MAX_HESSIAN_MAGNITUDE = 1e140
"""Keeps any sum below the magnitude that the leader refuses."""


class WorkerAnswer(NamedTuple):
    contribution: Contribution
    hessian: np.ndarray | None
    site: str
    part: Part
    id_sums: IdSums | None = None

    @property
    def key(self) -> PartKey:
        return self.contribution.worker, self.contribution.part_number

    def announce_part(self) -> AnnouncedPart:
        return AnnouncedPart(*self.key, self.part.splits, self.part.is_speculative)


class AnswerGroup(NamedTuple):
    """The content of one submission."""

    answers: list[WorkerAnswer]
    accumulator: IdSumAccumulator | None = None
    """It has their id sums, once every earlier `Addition` has been made. None if the one answer has them itself."""


class Addition(NamedTuple):
    accumulator: IdSumAccumulator
    key: PartKey
    id_sums: IdSums


def combine_answers(tag: RoundTag, group: AnswerGroup) -> Submission:
    """Return the submission of `group`. Hessians are added in float64, in the order of the workers' names."""
    answers = sorted(group.answers, key=lambda answer: answer.contribution.worker)
    hessians = [answer.hessian for answer in answers if answer.hessian is not None]
    total = hessians[0] if len(hessians) == 1 else None
    if len(hessians) > 1:
        total = np.zeros(len(hessians[0]))
        for hessian in hessians:
            total += hessian
    return Submission(
        tag=tag,
        contributions=[a.contribution for a in answers],
        parts=[a.part for a in answers],
        hessian=total,
        id_sums=group.accumulator.take_total(is_partial=True) if group.accumulator else answers[0].id_sums,
    )


class _Batch:
    """The answers that will form one submission, and the workers whose answers could still join them."""

    def __init__(self, *, is_sum: bool, start_time: float, max_quiet_seconds: float = _MAX_QUIET_SECONDS) -> None:
        self.answers: list[WorkerAnswer] = []
        self.keys: set[PartKey] = set()
        self.awaited_workers: set[str] = set()
        self._is_sum = is_sum
        self._max_quiet_seconds = max_quiet_seconds
        self._start_time = self._earliest_flush_time = start_time
        self._quiet_deadline = self._delay_deadline = math.inf
        self._byte_count = 0

    def add_answer(self, answer: WorkerAnswer, now: float) -> None:
        self.answers.append(answer)
        self.keys.add(answer.key)
        sums = answer.contribution.snapshot_sums
        self._byte_count += _count_bytes(answer.contribution) + (sums.count_bytes() if sums else 0)
        quiet_seconds = delay_seconds = _BATCH_DELAY_SECONDS
        if self._is_sum:
            elapsed_seconds = now - self._start_time
            quiet_seconds = min(max(_QUIET_SHARE * elapsed_seconds, _MIN_QUIET_SECONDS), self._max_quiet_seconds)
            delay_seconds = max(_DELAY_SHARE * elapsed_seconds, _MIN_DELAY_SECONDS)
        self._quiet_deadline = now + quiet_seconds
        self._delay_deadline = min(self._delay_deadline, now + delay_seconds)

    def resubmit_answer(self, answer: WorkerAnswer, now: float) -> None:
        if answer.key not in self.keys:
            self.add_answer(answer, now)
        self.await_resubmissions(now)

    def await_resubmissions(self, now: float) -> None:
        self._delay_deadline = self._earliest_flush_time = now + _RESUBMISSION_DELAY_SECONDS

    def get_flush_time(self) -> float:
        if not self.answers:
            return math.inf
        if not self.awaited_workers or (not self._is_sum and self._byte_count >= _BATCH_BYTES):
            return self._earliest_flush_time
        return min(self._quiet_deadline, self._delay_deadline)

    def take_answers(self) -> list[WorkerAnswer]:
        answers, self.answers = self.answers, []
        self.keys.clear()
        self._byte_count, self._delay_deadline = 0, math.inf
        return answers


class _IdBatch(_Batch):
    """The id sums of a few workers are nearly as long as those of the whole site, so it waits longer for the others."""

    def __init__(self, start_time: float, thread_count: int) -> None:
        super().__init__(is_sum=True, start_time=start_time, max_quiet_seconds=math.inf)
        self._thread_count = thread_count
        self._start_sum()

    def _start_sum(self) -> None:
        self.accumulator = IdSumAccumulator(self._thread_count)
        self.has_awaited_answer = False
        self.encoded_byte_count = 0
        """Of the contributions and parts."""
        self._splits: set[int] = set()
        self._stepping_workers: set[str] = set()

    def overlaps_answer(self, answer: WorkerAnswer) -> bool:
        """Return whether the leader would reject a sum of `answer` and this batch, whichever parts are admissible."""
        is_second_step = not answer.contribution.is_supplement and answer.contribution.worker in self._stepping_workers
        return is_second_step or not self._splits.isdisjoint(answer.part.splits)

    def add_answer(self, answer: WorkerAnswer, now: float) -> None:
        super().add_answer(answer._replace(id_sums=None), now)
        self.has_awaited_answer |= answer.contribution.worker in self.awaited_workers
        self.encoded_byte_count += _count_encoded_bytes(answer)
        self._splits.update(answer.part.splits)
        if not answer.contribution.is_supplement:
            self._stepping_workers.add(answer.contribution.worker)

    def take_group(self) -> AnswerGroup:
        group = AnswerGroup(self.take_answers(), self.accumulator)
        self._start_sum()
        return group


class RoundAggregator:
    """Keeps every Hessian until the round ends, so that a rejected sum can be formed again without some workers.

    The leader alone decides what counts. Only the first part that a worker sends here enters a sum of Hessians. Every
    part that is not speculative enters a sum of id sums, as soon as it arrives.
    """

    def __init__(self, request: RoundRequest, now: float, thread_count: int = 1) -> None:
        self.tag = request.tag
        self.is_receiving_id_sums = False
        """While it is set, a computed part is on its way here, and the sums wait for it."""
        self.is_sending_id_sums = False
        """While it is set, further answers accumulate for one sum, instead of queuing on the link as several."""
        self._task = decode_value(request.task, RoundTask) if request.task else None
        self._id_task = decode_value(request.id_task, IdTask) if request.id_task else None
        self._dimension = request.dimension
        self._start_time = now
        self._plain_batch = _Batch(is_sum=False, start_time=now)
        self._hessian_batches: dict[str, _Batch] = defaultdict(lambda: _Batch(is_sum=True, start_time=now))
        self._id_batches: dict[str, _IdBatch] = defaultdict(lambda: _IdBatch(now, thread_count))
        """`_hessian_batches` and `_id_batches` are by site."""
        self._due_groups: list[AnswerGroup] = []
        self._additions: list[Addition] = []
        self._answered_workers: set[str] = set()
        self._retained_answers: dict[PartKey, WorkerAnswer] = {}

    @property
    def has_id_task(self) -> bool:
        return self._id_task is not None

    def set_awaited(self, worker: str, site: str, is_awaited: bool) -> None:
        """Let batches wait for `worker`, until it has answered."""
        batch = self._plain_batch
        if self._id_task:
            batch = self._id_batches[site]
        elif self._task and self._task.expects_hessian(worker):
            batch = self._hessian_batches[site]
        if is_awaited and worker not in self._answered_workers:
            batch.awaited_workers.add(worker)
        else:
            batch.awaited_workers.discard(worker)

    def forget_answers(self, remaining_workers: Set[str]) -> None:
        """The path to the leader may have lost what was sent, so all other workers will answer again."""
        self._answered_workers &= remaining_workers

    def add_answer(self, answer: WorkerAnswer, now: float) -> RejectionReason | None:
        """Accept `answer` for forwarding, or return the reason why not."""
        if reason := self._validate_answer(answer):
            return reason
        if answer.id_sums:
            self._add_id_answer(answer, now)
        elif answer.hessian is None and not answer.part.profiles:
            self._plain_batch.add_answer(answer, now)
        elif self._is_summable(answer):
            self._retained_answers[answer.key] = answer
            self._hessian_batches[answer.site].add_answer(answer, now)
        else:
            self._due_groups.append(AnswerGroup([answer]))
        self._answered_workers.add(answer.contribution.worker)
        self.set_awaited(answer.contribution.worker, answer.site, False)
        return None

    def resubmit_answer(self, key: PartKey, now: float) -> bool:
        """Forward again an answer that was rejected only for its sum. Return False if it has not been retained."""
        if (answer := self._retained_answers.get(key)) is None:
            return False
        if not answer.id_sums:
            self._hessian_batches[answer.site].resubmit_answer(answer, now)
        elif not self.is_summing(key):
            self._add_id_answer(answer, now)
            self._id_batches[answer.site].await_resubmissions(now)
        return True

    def is_summing(self, key: PartKey) -> bool:
        return any(key in batch.keys for batch in (*self._hessian_batches.values(), *self._id_batches.values()))

    def list_summed_answers(self) -> list[WorkerAnswer]:
        """Return those that wait in a sum."""
        batches = [*self._hessian_batches.values(), *self._id_batches.values()]
        return [answer for batch in batches for answer in batch.answers]

    def get_flush_time(self) -> float:
        """Return when `take_due_groups` has a result, or infinity if nothing is pending."""
        if self._due_groups:
            return self._start_time
        batches = [self._plain_batch, *self._hessian_batches.values(), *self._list_complete_id_batches()]
        return min(batch.get_flush_time() for batch in batches)

    def take_additions(self) -> list[Addition]:
        additions, self._additions = self._additions, []
        return additions

    def take_due_groups(self, now: float) -> list[AnswerGroup]:
        """Remove and return the content of each submission that is due."""
        batches = [
            item for item in (self._plain_batch, *self._hessian_batches.values()) if item.get_flush_time() <= now
        ]
        groups = [AnswerGroup(answers) for batch in batches for answers in _group_by_size(batch.take_answers())]
        groups += [batch.take_group() for batch in self._list_complete_id_batches() if batch.get_flush_time() <= now]
        groups += self._due_groups
        self._due_groups = []
        return groups

    def _list_complete_id_batches(self) -> list[_IdBatch]:
        """The sum with a site's last awaited answer need not wait for an earlier sum, because nothing more follows."""
        return [
            batch
            for batch in (() if self.is_receiving_id_sums else self._id_batches.values())
            if not self.is_sending_id_sums or (batch.has_awaited_answer and not batch.awaited_workers)
        ]

    def _add_id_answer(self, answer: WorkerAnswer, now: float) -> None:
        assert answer.id_sums is not None
        batch = self._id_batches[answer.site]
        if answer.part.is_speculative or batch.overlaps_answer(answer):
            self._due_groups.append(AnswerGroup([answer]))
            return
        if batch.answers and batch.encoded_byte_count + _count_encoded_bytes(answer) > MAX_SUBMISSION_BYTES:
            self._due_groups.append(batch.take_group())
        batch.add_answer(answer, now)
        self._additions.append(Addition(batch.accumulator, answer.key, answer.id_sums))
        if answer.id_sums.count_bytes() <= _MAX_RETAINED_ID_BYTES:
            self._retained_answers[answer.key] = answer

    def _is_summable(self, answer: WorkerAnswer) -> bool:
        is_awaited = answer.contribution.worker in self._hessian_batches[answer.site].awaited_workers
        return is_awaited and not answer.contribution.is_supplement

    def _validate_answer(self, answer: WorkerAnswer) -> RejectionReason | None:
        if _count_bytes(answer.contribution) > compute_contribution_limit(self._dimension):
            return RejectionReason.OVERSIZED
        if answer.id_sums and not (self._id_task and answer.id_sums.is_well_formed(self._id_task)):
            return RejectionReason.MALFORMED
        if answer.hessian is None:
            return None
        if len(answer.hessian) != count_hessian_values(self._dimension):
            return RejectionReason.MALFORMED
        # NaN fails the comparison too.
        return None if float(np.abs(answer.hessian).max()) < _MAX_HESSIAN_MAGNITUDE else RejectionReason.NON_FINITE


def _group_by_size(answers: list[WorkerAnswer]) -> list[list[WorkerAnswer]]:
    groups: list[list[WorkerAnswer]] = []
    total_byte_count = 0
    for answer in answers:
        byte_count = _count_encoded_bytes(answer)
        if not groups or total_byte_count + byte_count > MAX_SUBMISSION_BYTES:
            groups.append([])
            total_byte_count = 0
        groups[-1].append(answer)
        total_byte_count += byte_count
    return groups


def _count_encoded_bytes(answer: WorkerAnswer) -> int:
    return len(encode_value((answer.contribution, answer.part)))


def _count_bytes(contribution: Contribution) -> int:
    return len(contribution.worker) + sum(array.nbytes for array in contribution.get_arrays())
