"""The admission rule of one request (P1): exactly its tag, each worker once, each split once."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from detnewton.optimizer.responses import Response
from detnewton.optimizer.task import Contribution, ContributionLayout, RoundTask, count_hessian_values, is_bounded
from detnewton.retrain.messages import (
    Rejection,
    RejectionReason,
    RoundRequest,
    RoundTag,
    Submission,
    reject_contribution,
)


class Claim(NamedTuple):
    """What a contribution covers, by the leader's own account of the allocation that it names."""

    site: str
    splits: list[int]
    weight_sum: float


def compare_tags(tag: RoundTag, expected: RoundTag) -> RejectionReason | None:
    if tag.retrain_id != expected.retrain_id:
        return RejectionReason.WRONG_RETRAIN
    if tag.round_number != expected.round_number:
        return RejectionReason.WRONG_ROUND
    if tag.epoch != expected.epoch:
        return RejectionReason.WRONG_EPOCH
    if tag.request_digest != expected.request_digest:
        return RejectionReason.WRONG_REQUEST
    return None


class Collector:
    def __init__(self, request: RoundRequest, task: RoundTask) -> None:
        self.request = request
        self.responses: list[Response] = []
        self.response_tags: list[RoundTag] = []
        self.hessian_sums: dict[str, np.ndarray] = {}
        self.covered_splits: set[int] = set()
        self.workers: set[str] = set()
        self.byte_count = 0
        self.is_closed = False
        self._task = task
        self._layout = ContributionLayout(task)

    def add_submission(
        self, submission: Submission, find_claim: Callable[[Contribution], Claim | RejectionReason]
    ) -> list[Rejection]:
        """Accept what is admissible, and return the rest's rejections."""
        common_reason = compare_tags(submission.tag, self.request.tag) or self._check_hessian(submission.hessian)
        accepted: list[Response] = []
        rejections = []
        for contribution in submission.contributions:
            is_repeated = contribution.worker in self.workers
            claim = common_reason or (RejectionReason.DUPLICATE_WORKER if is_repeated else find_claim(contribution))
            reason = self._check_contribution(contribution, claim, submission) if isinstance(claim, Claim) else claim
            if reason is not None:
                rejections.append(reject_contribution(contribution, submission.tag, reason))
            elif isinstance(claim, Claim):
                accepted.append(Response(claim.site, claim.splits, contribution))
                self.workers.add(contribution.worker)
                self.covered_splits.update(claim.splits)
        if submission.hessian is not None and (rejections or len({response.site for response in accepted}) > 1):
            # The sum includes the Hessians of the rejected contributions, or of another site.
            for response in accepted:
                self.workers.remove(response.contribution.worker)
                self.covered_splits.difference_update(response.splits)
            reason = RejectionReason.OVERLAPPING_SUM
            return rejections + [reject_contribution(item.contribution, submission.tag, reason) for item in accepted]
        self._store_responses(accepted, submission)
        return rejections

    def _store_responses(self, responses: list[Response], submission: Submission) -> None:
        self.responses += responses
        self.response_tags += [submission.tag] * len(responses)
        self.byte_count += sum(array.nbytes for response in responses for array in response.contribution.get_arrays())
        if submission.hessian is not None and responses:
            self.byte_count += submission.hessian.nbytes
            if (site := responses[0].site) not in self.hessian_sums:
                self.hessian_sums[site] = np.zeros(len(submission.hessian))
            self.hessian_sums[site] += submission.hessian

    def _check_hessian(self, hessian: np.ndarray | None) -> RejectionReason | None:
        if self.is_closed:
            return RejectionReason.ROUND_CLOSED
        if hessian is None:
            return None
        if len(hessian) != count_hessian_values(self.request.dimension):
            return RejectionReason.MALFORMED
        return None if is_bounded(hessian) else RejectionReason.NON_FINITE

    def _check_contribution(self, item: Contribution, claim: Claim, submission: Submission) -> RejectionReason | None:
        if not self.covered_splits.isdisjoint(claim.splits):
            return RejectionReason.DUPLICATE_SHARD
        if not is_bounded(np.concatenate(item.get_arrays())):
            return RejectionReason.NON_FINITE
        has_right_hessian = (submission.hessian is not None) == self._task.expects_hessian(item.worker)
        if has_right_hessian and self._layout.is_well_formed(item, claim.splits, claim.weight_sum):
            return None
        return RejectionReason.MALFORMED
