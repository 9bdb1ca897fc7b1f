"""The sum of the Hessians or id sums of one site's answers, which is formed as they arrive."""

from typing import NamedTuple

import numpy as np

from detnewton.id_optimizer.sums import IdSumAccumulator, IdSums
from detnewton.optimizer.task import Contribution
from detnewton.training.retrain.messages import AnnouncedPart, Part, PartKey, RoundTag, Submission

_MAX_PENDING_HESSIAN_BYTES = 64 << 20
"""Up to this size the Hessians are kept, and added at the end in the order of their workers' names."""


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

    def count_sum_bytes(self) -> int:
        return (0 if self.hessian is None else self.hessian.nbytes) + (
            self.id_sums.count_bytes() if self.id_sums else 0
        )

    def remove_sums(self) -> "WorkerAnswer":
        return self._replace(hessian=None, id_sums=None)


class SiteSum:
    """A running sum of answers, whose memory does not grow with their number. Not thread-safe."""

    def __init__(self, thread_count: int = 1) -> None:
        self.added_byte_count = 0
        self._id_sums = IdSumAccumulator(thread_count)
        self._pending_hessians: dict[PartKey, np.ndarray] = {}
        self._hessian_total: np.ndarray | None = None
        """float64."""

    def add_answer(self, answer: WorkerAnswer) -> None:
        self.added_byte_count += answer.count_sum_bytes()
        if answer.id_sums:
            self._id_sums.add_part(answer.key, answer.id_sums)
        if answer.hessian is not None:
            self._pending_hessians[answer.key] = answer.hessian
            if len(self._pending_hessians) * answer.hessian.nbytes > _MAX_PENDING_HESSIAN_BYTES:
                self._add_pending_hessians()

    def take_sums(self) -> tuple[np.ndarray | None, IdSums | None]:
        """A single Hessian keeps its precision, and so its size."""
        if self._hessian_total is None and len(self._pending_hessians) == 1:
            _, self._hessian_total = self._pending_hessians.popitem()
        self._add_pending_hessians()
        return self._hessian_total, self._id_sums.take_total(is_partial=True)

    def _add_pending_hessians(self) -> None:
        for key in sorted(self._pending_hessians):
            hessian = self._pending_hessians.pop(key)
            if self._hessian_total is None:
                self._hessian_total = np.zeros(len(hessian))
            self._hessian_total += hessian


class AnswerGroup(NamedTuple):
    """The content of one submission."""

    answers: list[WorkerAnswer]
    site_sum: SiteSum | None = None
    """The sum of `answers`, which then lack their own sums. None if they have no sums, or there is only one."""


def combine_answers(tag: RoundTag, group: AnswerGroup) -> Submission:
    answers = sorted(group.answers, key=lambda answer: answer.contribution.worker)
    hessian, id_sums = group.site_sum.take_sums() if group.site_sum else (answers[0].hessian, answers[0].id_sums)
    return Submission(
        tag=tag,
        contributions=[answer.contribution for answer in answers],
        parts=[answer.part for answer in answers],
        hessian=hessian,
        id_sums=id_sums,
    )
