"""The admission rule of one round (P1): exactly this round's tag, each shard once, each worker once."""

import math

import numpy as np

from detnewton.retrain.messages import (
    Contribution,
    Rejection,
    RejectionReason,
    RoundRequest,
    RoundTag,
    Submission,
    count_hessian_values,
    get_arrays,
    reject_contribution,
)
from detnewton.retrain.task import RoundTask, Scalar, compute_expected_layout

_MAX_MAGNITUDE = 1e150
"""Larger values count as non-finite, since their sums and products could overflow."""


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
    """Holds the accepted submissions of one round. The audit passes recorded submissions through it again."""

    def __init__(self, request: RoundRequest, task: RoundTask, excluded_shards: list[str]) -> None:
        self.request = request
        self.task = task
        self.submissions: list[Submission] = []
        self.is_closed = False
        self._excluded_shards = set(excluded_shards)
        self._shards: set[str] = set()
        self._workers: set[str] = set()
        self._owing_shards = {shard for point in task.pending for shard in point.missing_shards}
        self._common_layout = compute_expected_layout(task, "")

    def add_submission(self, submission: Submission, weight_sums: list[float | RejectionReason]) -> list[Rejection]:
        """Accept what is admissible, and return the rest's rejections.

        `weight_sums` holds, for each contribution, the announced training weight or the reason why there is none.
        """
        common_reason = compare_tags(submission.tag, self.request.tag) or self._check_hessian(submission)
        accepted, rejections = [], []
        for contribution, weight_sum in zip(submission.contributions, weight_sums, strict=True):
            if reason := common_reason or self._check_contribution(contribution, weight_sum):
                rejections.append(reject_contribution(contribution, submission.tag, reason))
                continue
            accepted.append(contribution)
            self._shards.add(contribution.shard)
            self._workers.add(contribution.worker)
        if rejections and submission.hessian is not None:
            # The Hessian sum includes the rejected shards.
            self._shards.difference_update(item.shard for item in accepted)
            self._workers.difference_update(item.worker for item in accepted)
            rejections += [reject_contribution(c, submission.tag, RejectionReason.OVERLAPPING_SUM) for c in accepted]
        elif accepted:
            self.submissions.append(Submission(tag=submission.tag, contributions=accepted, hessian=submission.hessian))
        return rejections

    def _check_hessian(self, submission: Submission) -> RejectionReason | None:
        if self.is_closed:
            return RejectionReason.ROUND_CLOSED
        if submission.hessian is None:
            return RejectionReason.MALFORMED if self.request.is_pooled else None
        dimension = self.request.dimension
        if not self.request.is_pooled or len(submission.hessian) != count_hessian_values(dimension):
            return RejectionReason.MALFORMED
        return None if _is_bounded(submission.hessian) else RejectionReason.NON_FINITE

    def _check_contribution(self, item: Contribution, weight_sum: float | RejectionReason) -> RejectionReason | None:
        if item.shard in self._excluded_shards:
            return RejectionReason.EXCLUDED_SHARD
        if item.shard in self._shards:
            return RejectionReason.DUPLICATE_SHARD
        if item.worker in self._workers:
            return RejectionReason.DUPLICATE_WORKER
        if isinstance(weight_sum, RejectionReason):
            return weight_sum
        arrays = get_arrays(item)
        is_owing = item.shard in self._owing_shards
        layout = compute_expected_layout(self.task, item.shard) if is_owing else self._common_layout
        if tuple((len(array), array.itemsize) for array in arrays) != layout:
            return RejectionReason.MALFORMED
        if not _is_bounded(np.concatenate(arrays)):
            return RejectionReason.NON_FINITE
        is_consistent = math.isclose(item.scalars[Scalar.WEIGHT_SUM], weight_sum, rel_tol=1e-9)
        return None if is_consistent and 0 < item.scalars[Scalar.SAMPLING_RATE] <= 1 else RejectionReason.MALFORMED


def _is_bounded(values: np.ndarray) -> bool:
    return float(np.abs(values).max()) < _MAX_MAGNITUDE
