"""Batches the contributions of one round and sums their Hessians or id sums. No I/O; time is an argument."""

import math
from collections import defaultdict
from collections.abc import Set
from typing import NamedTuple

import numpy as np

from detnewton.formats.codec import decode_value, encode_value
from detnewton.id_optimizer.task import IdTask
from detnewton.nodes.relay.site_sum import AnswerGroup, SiteSum, WorkerAnswer
from detnewton.nodes.transport.frames import compute_contribution_limit
from detnewton.optimizer.task import Contribution, RoundTask, count_hessian_values
from detnewton.training.retrain.messages import (
    PartKey,
    RejectionReason,
    RoundRequest,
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
_MAX_RETAINED_BYTES = 1 << 20
"""A longer Hessian or id sum is freed once it is added. If the leader rejects the sum, the relay pulls it again."""
_MAX_HESSIAN_MAGNITUDE = 1e140
"""Keeps any sum below the magnitude that the leader refuses."""


class Addition(NamedTuple):
    """It must be made before the group of `site_sum` is combined."""

    site_sum: SiteSum
    answer: WorkerAnswer


class _Batch:
    """The answers that will form one submission, and the workers whose answers could still join them."""

    def __init__(self, start_time: float) -> None:
        self.answers: list[WorkerAnswer] = []
        self.awaited_workers: set[str] = set()
        self._start_time = self._earliest_flush_time = start_time
        self._quiet_deadline = self._delay_deadline = math.inf

    def get_flush_time(self) -> float:
        if not self.answers:
            return math.inf
        return min(self._quiet_deadline, self._delay_deadline) if self.awaited_workers else self._earliest_flush_time

    def _append_answer(self, answer: WorkerAnswer, quiet_deadline: float, delay_deadline: float) -> None:
        self.answers.append(answer)
        self._quiet_deadline = quiet_deadline
        self._delay_deadline = min(self._delay_deadline, delay_deadline)

    def _take_answers(self) -> list[WorkerAnswer]:
        answers, self.answers = self.answers, []
        self._delay_deadline = math.inf
        return answers


class _PlainBatch(_Batch):
    """Answers that have nothing to sum."""

    def __init__(self, start_time: float) -> None:
        super().__init__(start_time)
        self._byte_count = 0

    def add_answer(self, answer: WorkerAnswer, now: float) -> None:
        self._append_answer(answer, now + _BATCH_DELAY_SECONDS, now + _BATCH_DELAY_SECONDS)
        sums = answer.contribution.snapshot_sums
        self._byte_count += _count_bytes(answer.contribution) + (sums.count_bytes() if sums else 0)

    def get_flush_time(self) -> float:
        return self._earliest_flush_time if self._byte_count >= _BATCH_BYTES else super().get_flush_time()

    def take_groups(self) -> list[AnswerGroup]:
        self._byte_count = 0
        return list(map(AnswerGroup, _group_by_size(self._take_answers())))


class _SumBatch(_Batch):
    """The answers of one site's open sum."""

    def __init__(self, start_time: float, max_quiet_seconds: float, thread_count: int) -> None:
        super().__init__(start_time)
        self._max_quiet_seconds = max_quiet_seconds
        self._thread_count = thread_count
        self._start_sum()

    @property
    def has_last_awaited_answer(self) -> bool:
        return self._has_awaited_answer and not self.awaited_workers

    def overlaps_answer(self, answer: WorkerAnswer) -> bool:
        """Return whether the leader would reject a sum of `answer` and this batch, whichever parts are admissible."""
        is_second_step = not answer.contribution.is_supplement and answer.contribution.worker in self._stepping_workers
        return is_second_step or answer.key in self.keys or not self._splits.isdisjoint(answer.part.splits)

    def add_answer(self, answer: WorkerAnswer, now: float) -> AnswerGroup | None:
        """If `answer` does not fit in this submission, return the earlier answers, and start the next sum with it."""
        byte_count = _count_encoded_bytes(answer)
        is_full = bool(self.answers) and self._encoded_byte_count + byte_count > MAX_SUBMISSION_BYTES
        full_group = self.take_group() if is_full else None
        elapsed_seconds = now - self._start_time
        quiet_seconds = min(max(_QUIET_SHARE * elapsed_seconds, _MIN_QUIET_SECONDS), self._max_quiet_seconds)
        delay_seconds = max(_DELAY_SHARE * elapsed_seconds, _MIN_DELAY_SECONDS)
        self._append_answer(answer.remove_sums(), now + quiet_seconds, now + delay_seconds)
        self.keys.add(answer.key)
        self._has_awaited_answer |= answer.contribution.worker in self.awaited_workers
        self._encoded_byte_count += byte_count
        self._splits.update(answer.part.splits)
        if not answer.contribution.is_supplement:
            self._stepping_workers.add(answer.contribution.worker)
        return full_group

    def await_resubmissions(self, now: float) -> None:
        self._delay_deadline = self._earliest_flush_time = now + _RESUBMISSION_DELAY_SECONDS

    def take_group(self) -> AnswerGroup:
        group = AnswerGroup(self._take_answers(), self.site_sum)
        self._start_sum()
        return group

    def _start_sum(self) -> None:
        self.site_sum = SiteSum(self._thread_count)
        self.keys: set[PartKey] = set()
        self._has_awaited_answer = False
        self._encoded_byte_count = 0
        """Of the contributions and parts."""
        self._splits: set[int] = set()
        self._stepping_workers: set[str] = set()


class RoundAggregator:
    """Decides which answers are summed, and when each sum is sent. The leader alone decides what counts.

    Only the first part that a worker sends here enters a sum of Hessians. Every part that is not speculative enters a
    sum of id sums, which also waits longer: that of a few workers is nearly as long as that of the whole site.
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
        self._plain_batch = _PlainBatch(now)
        max_quiet_seconds = math.inf if request.id_task else _MAX_QUIET_SECONDS
        self._sum_batches: dict[str, _SumBatch] = defaultdict(lambda: _SumBatch(now, max_quiet_seconds, thread_count))
        """By site."""
        self._due_groups: list[AnswerGroup] = []
        self._additions: list[Addition] = []
        self._answered_workers: set[str] = set()
        self._summed_answers: dict[PartKey, WorkerAnswer] = {}
        """All that have entered a sum. Those beyond `_MAX_RETAINED_BYTES` lack their sums."""

    @property
    def has_id_task(self) -> bool:
        return self._id_task is not None

    def set_awaited(self, worker: str, site: str, is_awaited: bool) -> None:
        """Let batches wait for `worker`, until it has answered."""
        is_summed = self._id_task or (self._task and self._task.expects_hessian(worker))
        batch = self._sum_batches[site] if is_summed else self._plain_batch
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
        if answer.hessian is None and not (answer.part.profiles or answer.id_sums):
            self._plain_batch.add_answer(answer, now)
        elif self._is_summable(answer):
            self._add_to_sum(answer, now)
        else:
            self._due_groups.append(AnswerGroup([answer]))
        self._answered_workers.add(answer.contribution.worker)
        self.set_awaited(answer.contribution.worker, answer.site, False)
        return None

    def resubmit_answer(self, key: PartKey, now: float) -> bool:
        """Forward again an answer that was rejected only for its sum. Return False if it must be pulled again."""
        if (answer := self._summed_answers.get(key)) is None:
            return False
        batch = self._sum_batches[answer.site]
        if key in batch.keys:
            return True
        if answer.hessian is None and not (answer.part.profiles or answer.id_sums):
            self._answered_workers.discard(answer.contribution.worker)
            self.set_awaited(answer.contribution.worker, answer.site, True)
            return False
        if batch.overlaps_answer(answer):
            self._due_groups.append(AnswerGroup([answer]))
        else:
            self._add_to_sum(answer, now)
            batch.await_resubmissions(now)
        return True

    def is_summing(self, key: PartKey) -> bool:
        return any(key in batch.keys for batch in self._sum_batches.values())

    def list_summed_answers(self) -> list[WorkerAnswer]:
        """Return those that wait in a sum."""
        return [answer for batch in self._sum_batches.values() for answer in batch.answers]

    def get_flush_time(self) -> float:
        """Return when `take_due_groups` has a result, or infinity if nothing is pending."""
        if self._due_groups:
            return self._start_time
        return min(batch.get_flush_time() for batch in (self._plain_batch, *self._list_closable_batches()))

    def take_additions(self) -> list[Addition]:
        additions, self._additions = self._additions, []
        return additions

    def take_due_groups(self, now: float) -> list[AnswerGroup]:
        """Remove and return the content of each submission that is due."""
        groups = self._plain_batch.take_groups() if self._plain_batch.get_flush_time() <= now else []
        groups += [group for group in self._due_groups if group.site_sum]
        groups += [batch.take_group() for batch in self._list_closable_batches() if batch.get_flush_time() <= now]
        groups += [group for group in self._due_groups if not group.site_sum]
        self._due_groups = []
        return groups

    def _list_closable_batches(self) -> list[_SumBatch]:
        """The sum with a site's last awaited answer need not wait for an earlier sum, because nothing more follows."""
        batches = () if self.is_receiving_id_sums else self._sum_batches.values()
        return [batch for batch in batches if not self.is_sending_id_sums or batch.has_last_awaited_answer]

    def _add_to_sum(self, answer: WorkerAnswer, now: float) -> None:
        batch = self._sum_batches[answer.site]
        if full_group := batch.add_answer(answer, now):
            self._due_groups.append(full_group)
        self._additions.append(Addition(batch.site_sum, answer))
        is_retained = answer.count_sum_bytes() <= _MAX_RETAINED_BYTES
        self._summed_answers[answer.key] = answer if is_retained else answer.remove_sums()

    def _is_summable(self, answer: WorkerAnswer) -> bool:
        batch = self._sum_batches[answer.site]
        if answer.id_sums:
            return not (answer.part.is_speculative or batch.overlaps_answer(answer))
        is_awaited = answer.contribution.worker in batch.awaited_workers
        return is_awaited and not (answer.contribution.is_supplement or batch.overlaps_answer(answer))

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
