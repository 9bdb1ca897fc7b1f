"""Batches the contributions of one round and sums their Hessians or id sums. No I/O; time is an argument."""

import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from detnewton.formats.codec import decode_value, encode_value
from detnewton.id_optimizer.sums import IdSums, add_id_sums
from detnewton.id_optimizer.task import IdTask
from detnewton.nodes.transport.frames import compute_contribution_limit
from detnewton.optimizer.task import Contribution, RoundTask, count_hessian_values
from detnewton.training.retrain.messages import Part, Rejection, RejectionReason, RoundRequest, RoundTag, Submission

_BATCH_BYTES = 112 << 10
"""A batch without Hessians is sent at this size, so that the leader handles it while the next one fills."""
MAX_SUBMISSION_BYTES = 16 << 20
"""Of the contributions and parts in one submission of several answers. It is far below the leader's message limit."""
_BATCH_DELAY_SECONDS = 0.005
# A sum is sent when arrivals pause. The pause and the longest delay grow with the round's duration, so that they
# cost a bounded share of it. See journal/decisions/relay-batching.md.
_QUIET_SHARE, _MIN_QUIET_SECONDS, _MAX_QUIET_SECONDS = 0.1, 0.1, 0.25
_DELAY_SHARE, _MIN_DELAY_SECONDS = 0.3, 0.4
_QUIET_TRANSFER_SHARE, _DELAY_TRANSFER_SHARE = 0.2, 0.4
"""Of `RoundRequest.transfer_seconds`. The id sums of a few workers are nearly as long as those of the whole site."""
_RESUBMISSION_DELAY_SECONDS = 0.01
"""Time for the other rejections of the same sum to arrive."""
_MAX_HESSIAN_MAGNITUDE = 1e140
"""Keeps any sum below the magnitude that the leader refuses."""


class WorkerAnswer(NamedTuple):
    contribution: Contribution
    hessian: np.ndarray | None
    site: str
    part: Part
    id_sums: IdSums | None = None


def combine_answers(tag: RoundTag, answers: list[WorkerAnswer], thread_count: int = 1) -> Submission:
    """Return one submission for `answers`. Hessians are added in float64, in the order of the workers' names."""
    answers = sorted(answers, key=lambda answer: answer.contribution.worker)
    hessians = [answer.hessian for answer in answers if answer.hessian is not None]
    total = hessians[0] if len(hessians) == 1 else None
    if len(hessians) > 1:
        total = np.zeros(len(hessians[0]))
        for hessian in hessians:
            total += hessian
    id_sums = [answer.id_sums for answer in answers if answer.id_sums]
    return Submission(
        tag=tag,
        contributions=[a.contribution for a in answers],
        parts=[a.part for a in answers],
        hessian=total,
        id_sums=add_id_sums(id_sums, thread_count, is_partial=True) if id_sums else None,
    )


class _Batch:
    """The answers that will form one submission, and the workers whose answers could still join them."""

    def __init__(self, *, is_sum: bool, start_time: float, transfer_seconds: float = 0.0) -> None:
        self.answers: list[WorkerAnswer] = []
        self.awaited_workers: set[str] = set()
        self._is_sum = is_sum
        self._transfer_seconds = transfer_seconds
        self._start_time = self._earliest_flush_time = start_time
        self._quiet_deadline = self._delay_deadline = math.inf
        self._byte_count = 0

    def add_answer(self, answer: WorkerAnswer, now: float) -> None:
        self.answers.append(answer)
        sums = answer.contribution.snapshot_sums
        self._byte_count += _count_bytes(answer.contribution) + (sums.count_bytes() if sums else 0)
        quiet_seconds = delay_seconds = _BATCH_DELAY_SECONDS
        if self._is_sum:
            elapsed_seconds = now - self._start_time
            quiet_seconds = min(max(_QUIET_SHARE * elapsed_seconds, _MIN_QUIET_SECONDS), _MAX_QUIET_SECONDS)
            delay_seconds = max(_DELAY_SHARE * elapsed_seconds, _MIN_DELAY_SECONDS)
        quiet_seconds += _QUIET_TRANSFER_SHARE * self._transfer_seconds
        delay_seconds += _DELAY_TRANSFER_SHARE * self._transfer_seconds
        self._quiet_deadline = now + quiet_seconds
        self._delay_deadline = min(self._delay_deadline, now + delay_seconds)

    def resubmit_answer(self, answer: WorkerAnswer, now: float) -> None:
        if not any(other is answer for other in self.answers):
            self.add_answer(answer, now)
        self._delay_deadline = self._earliest_flush_time = now + _RESUBMISSION_DELAY_SECONDS

    def get_flush_time(self) -> float:
        if not self.answers:
            return math.inf
        if not self.awaited_workers or (not self._is_sum and self._byte_count >= _BATCH_BYTES):
            return self._earliest_flush_time
        return min(self._quiet_deadline, self._delay_deadline)

    def take_answers(self) -> list[WorkerAnswer]:
        answers, self.answers = self.answers, []
        self._byte_count, self._delay_deadline = 0, math.inf
        return answers


class RoundAggregator:
    """Keeps every Hessian until the round ends, so that a rejected sum can be formed again without some workers.

    The leader alone decides what counts. Only the first part that a worker sends here enters a sum, and its supplements
    with id sums, which are nearly as long.
    """

    def __init__(self, request: RoundRequest, now: float) -> None:
        self.tag = request.tag
        self.is_sending_id_sums = False
        """While it is set, further answers accumulate for one sum, instead of queuing on the link as several."""
        self.unanswered_parts: set[tuple[str, int | None]] = set()
        """By worker and part number: those to which the leader has not replied."""
        self._task = decode_value(request.task, RoundTask) if request.task else None
        self._id_task = decode_value(request.id_task, IdTask) if request.id_task else None
        transfer_seconds = request.transfer_seconds
        self._dimension = request.dimension
        self._start_time = now
        self._plain_batch = _Batch(is_sum=False, start_time=now)
        self._sums: dict[str, _Batch] = defaultdict(
            lambda: _Batch(is_sum=True, start_time=now, transfer_seconds=transfer_seconds)
        )
        self._single_answers: list[WorkerAnswer] = []
        self._answered_workers: set[str] = set()
        self._summed_answers: dict[tuple[str, int | None], WorkerAnswer] = {}

    def set_awaited(self, worker: str, site: str, is_awaited: bool) -> None:
        """Let batches wait for `worker`, until it has answered."""
        is_summed = self._id_task or (self._task and self._task.expects_hessian(worker))
        batch = self._sums[site] if is_summed else self._plain_batch
        if is_awaited and worker not in self._answered_workers:
            batch.awaited_workers.add(worker)
        else:
            batch.awaited_workers.discard(worker)

    def add_answer(self, answer: WorkerAnswer, now: float) -> RejectionReason | None:
        """Accept `answer` for forwarding, or return the reason why not."""
        if reason := self._validate_answer(answer):
            return reason
        contribution, worker = answer.contribution, answer.contribution.worker
        if answer.hessian is None and not (answer.part.profiles or answer.id_sums):
            self._plain_batch.add_answer(answer, now)
        elif self._is_summable(answer):
            self._summed_answers[worker, contribution.part_number] = answer
            self._sums[answer.site].add_answer(answer, now)
        else:
            self._single_answers.append(answer)
        self._answered_workers.add(worker)
        self.unanswered_parts.add((worker, contribution.part_number))
        self.set_awaited(worker, answer.site, False)
        return None

    def handle_rejection(self, rejection: Rejection, now: float) -> None:
        """Forward again an answer that was rejected only for its sum."""
        answer = self._summed_answers.get((rejection.worker, rejection.part_number))
        if answer is not None and rejection.reason is RejectionReason.OVERLAPPING_SUM:
            self._sums[answer.site].resubmit_answer(answer, now)
        else:
            self.unanswered_parts.discard((rejection.worker, rejection.part_number))

    def get_flush_time(self) -> float:
        """Return when `take_due_groups` has a result, or infinity if nothing is pending."""
        if self._single_answers:
            return self._start_time
        return min(batch.get_flush_time() for batch in self._list_batches())

    def take_due_groups(self, now: float) -> list[list[WorkerAnswer]]:
        """Remove and return the answers of each submission that is due."""
        due_batches = [batch for batch in self._list_batches() if batch.get_flush_time() <= now]
        groups = [group for batch in due_batches for group in _group_by_size(batch.take_answers())]
        groups += [[answer] for answer in self._single_answers]
        self._single_answers.clear()
        return groups

    def _list_batches(self) -> list[_Batch]:
        return [self._plain_batch, *(() if self.is_sending_id_sums else self._sums.values())]

    def _is_summable(self, answer: WorkerAnswer) -> bool:
        if answer.id_sums and answer.contribution.is_supplement:
            return not answer.part.is_speculative
        is_awaited = answer.contribution.worker in self._sums[answer.site].awaited_workers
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
        byte_count = len(encode_value((answer.contribution, answer.part)))
        if not groups or total_byte_count + byte_count > MAX_SUBMISSION_BYTES:
            groups.append([])
            total_byte_count = 0
        groups[-1].append(answer)
        total_byte_count += byte_count
    return groups


def _count_bytes(contribution: Contribution) -> int:
    return len(contribution.worker) + sum(array.nbytes for array in contribution.get_arrays())
