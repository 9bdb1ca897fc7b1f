"""The admission rule of one request (P1): exactly its tag, each part once, one step for a worker, each split once."""

from collections.abc import Callable

import numpy as np

from detnewton.formats.codec import decode_value
from detnewton.id_optimizer.sums import IdSumAccumulator, IdSums
from detnewton.id_optimizer.task import IdTask
from detnewton.optimizer.responses import Response, get_part_key
from detnewton.optimizer.task import Contribution, ContributionLayout, RoundTask, count_hessian_values, is_bounded
from detnewton.training.retrain.messages import AnnouncedPart, Part, RejectionReason, RoundRequest, RoundTag, Submission

_MAX_SPECULATIVE_ID_BYTES = 512 << 20
"""Beyond this size of the speculative parts that wait for their primaries, a further one counts at once."""

Claim = tuple[str, float]
"""By the leader's own account: the site of a part's worker, and the training weight of its splits."""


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
    def __init__(self, request: RoundRequest, task: RoundTask | None, split_count: int, thread_count: int = 1) -> None:
        """`task` is None if the request asks for profiles."""
        self.request = request
        self.tags: dict[tuple[str, int], RoundTag] = {}
        """Of the accepted parts, by worker and part number."""
        self.is_covered = np.zeros(split_count, bool)
        self.byte_count = 0
        self.is_closed = False
        self.thread_count = thread_count
        self._task = task
        self._layout = ContributionLayout(task) if task else None
        self._primary_parts: list[Response] = []
        self._is_in_primary_part = np.zeros(split_count, bool)
        self._stepping_workers: set[str] = set()
        self._speculative_tasks: list[tuple[Response, Submission]] = []
        self._id_task = decode_value(request.id_task, IdTask) if request.id_task else None
        self._id_sums = IdSumAccumulator(thread_count)
        self._id_total: IdSums | None = None
        self._speculative_id_bytes = 0
        self._hessian_sums: dict[str, np.ndarray] = {}

    def add_submission(
        self, submission: Submission, find_claim: Callable[[str, Part], Claim | RejectionReason]
    ) -> list[RejectionReason | None]:
        """Accept what is admissible. Return, for each part, the reason if it is not."""
        pairs, hessian = list(zip(submission.contributions, submission.parts, strict=True)), submission.hessian
        if reason := compare_tags(submission.tag, self.request.tag) or self._check_sums(submission):
            return [reason] * len(pairs)
        reasons: list[RejectionReason | None] = []
        for group in [pairs] * bool(pairs) if submission.is_atomic else [[pair] for pair in pairs]:
            results = [self._check_part(*pair, hessian is not None, find_claim) for pair in group]
            responses = [result for result in results if isinstance(result, Response)]
            if len(responses) == len(group) and (len(group) == 1 or _may_be_summed(responses, submission)):
                self._store_responses(responses, [part for _, part in group], submission)
                reasons += [None] * len(group)
            else:
                reasons += [RejectionReason.OVERLAPPING_SUM if isinstance(r, Response) else r for r in results]
        return reasons

    def select_parts(self) -> tuple[list[Response], dict[str, np.ndarray]]:
        """Close the request.

        Return every primary part, one speculative part for each split that they lack, and Hessian sums.
        """
        self.is_closed, responses = True, list(self._primary_parts)
        for response, submission in self._speculative_tasks:
            if not self._is_in_primary_part[response.splits[0]]:
                responses.append(response)
                self._add_sums(response, submission)
        self._speculative_tasks.clear()
        return sorted(responses, key=get_part_key), dict(sorted(self._hessian_sums.items()))

    def add_up_id_sums(self) -> IdSums | None:
        """Return the total of the counted parts, which `select_parts` completes. None for a dense model."""
        assert self.is_closed, "the request is still open"
        self._id_total = self._id_total or self._id_sums.take_total()
        return self._id_total

    def check_announcement(self, part: AnnouncedPart) -> RejectionReason | None:
        """Return a reason for which `add_submission` would reject `part`, whose splits are allocated to its worker."""
        if part.is_speculative and self.is_covered[part.splits].any():
            return RejectionReason.DUPLICATE_SHARD
        return RejectionReason.STALE_ALLOCATION if self._is_in_primary_part[part.splits].any() else None

    def _store_responses(self, responses: list[Response], parts: list[Part], submission: Submission) -> None:
        self.is_covered[indices := np.concatenate([part.indices for part in parts])] = True
        for response in responses:
            self.tags[get_part_key(response)] = submission.tag
            self.byte_count += sum(array.nbytes for array in response.contribution.get_arrays())
        self.byte_count += 0 if submission.hessian is None else submission.hessian.nbytes
        id_bytes = submission.id_sums.count_bytes() if submission.id_sums else 0
        self.byte_count += id_bytes
        if parts[0].is_speculative and self._speculative_id_bytes < _MAX_SPECULATIVE_ID_BYTES:
            self._speculative_id_bytes += id_bytes
            self._speculative_tasks.append((responses[0], submission))
            return
        self._primary_parts += responses
        self._is_in_primary_part[indices] = True
        self._stepping_workers.update(r.contribution.worker for r in responses if not r.contribution.is_supplement)
        self._add_sums(responses[0], submission)

    def _add_sums(self, first_response: Response, submission: Submission) -> None:
        site, hessian = first_response.site, submission.hessian
        if submission.id_sums:
            self._id_sums.add_part(get_part_key(first_response), submission.id_sums)
        if hessian is not None:
            if site not in self._hessian_sums:
                self._hessian_sums[site] = np.zeros(len(hessian))
            self._hessian_sums[site] += hessian

    def _check_sums(self, submission: Submission) -> RejectionReason | None:
        hessian, id_sums, id_task = submission.hessian, submission.id_sums, self._id_task
        if self.is_closed:
            return RejectionReason.ROUND_CLOSED
        if id_task and not id_sums:  # A relay that does not have the request has removed them.
            return RejectionReason.NOT_LEADER
        if id_sums and not (id_task and id_sums.is_well_formed(id_task)):
            return RejectionReason.MALFORMED
        if hessian is None:
            return None
        if len(hessian) != count_hessian_values(self.request.dimension):
            return RejectionReason.MALFORMED
        return None if is_bounded(hessian) else RejectionReason.NON_FINITE

    def _check_part(
        self,
        item: Contribution,
        part: Part,
        has_hessian: bool,
        find_claim: Callable[[str, Part], Claim | RejectionReason],
    ) -> Response | RejectionReason:
        if (item.worker, item.part_number) in self.tags:
            return RejectionReason.DUPLICATE_WORKER
        splits = part.splits if (part.indices[:-1] < part.indices[1:]).all() else sorted(set(part.splits))
        if len(splits) < len(part.splits) or (part.is_speculative and not item.is_supplement):
            return RejectionReason.MALFORMED
        if isinstance(claim := find_claim(item.worker, part), RejectionReason):
            return claim
        if part.is_speculative and self.is_covered[part.splits].any():
            return RejectionReason.DUPLICATE_SHARD
        is_second_step = not item.is_supplement and item.worker in self._stepping_workers
        if is_second_step or self._is_in_primary_part[part.indices].any():
            return RejectionReason.STALE_ALLOCATION
        if not is_bounded(np.concatenate(item.get_arrays())):
            return RejectionReason.NON_FINITE
        site, weight_sum = claim
        if self._task and self._layout:
            expects_hessian = self._task.expects_hessian(item.worker, item.is_supplement)
            if (has_hessian and not expects_hessian) or not self._layout.is_well_formed(item, part.splits, weight_sum):
                return RejectionReason.MALFORMED
            if expects_hessian and not has_hessian:  # A relay that does not have the request has removed it.
                return RejectionReason.NOT_LEADER
        return Response(site, splits, item)


def _may_be_summed(responses: list[Response], submission: Submission) -> bool:
    """Supplements may be summed only with id sums, and only if they are not speculative."""
    if any(part.is_speculative for part in submission.parts):
        return False
    first_parts = [r for r in responses if not (submission.id_sums and r.contribution.is_supplement)]
    splits = [index for response in responses for index in response.splits]
    workers = {response.contribution.worker for response in responses if not response.contribution.is_supplement}
    is_disjoint = len(set(splits)) == len(splits) and len(workers) == len(first_parts)
    return is_disjoint and len({response.site for response in responses}) == 1
