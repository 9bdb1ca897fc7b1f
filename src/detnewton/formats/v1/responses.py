"""One round's accepted contributions as arrays, in shard order, so that arrival order cannot matter."""

import math

import numpy as np

from detnewton.formats.v1.messages import CandidateScalar, RoundTask, Scalar, Submission, count_hessian_values
from detnewton.numerics.summation import average_rows, sum_rows


class Responses:
    """Arrays have one row per reporting shard of positive sample weight; the other reporters add nothing."""

    def __init__(self, task: RoundTask, submissions: list[Submission]) -> None:
        self.task = task
        self._submissions = submissions
        contributions = sorted((item for batch in submissions for item in batch.contributions), key=lambda c: c.shard)
        self.reported_shards = {item.shard for item in contributions}
        self._contributions = [item for item in contributions if item.scalars[Scalar.WEIGHT_SUM] > 0]
        self.shards = [item.shard for item in self._contributions]
        self._scalar_count = len(Scalar) + len(CandidateScalar) * len(task.candidates)
        self._scalars = np.array([item.scalars[: self._scalar_count] for item in self._contributions])
        self.weight_sum = math.fsum(self.get_scalar(Scalar.WEIGHT_SUM).tolist())
        self.shares = self.get_scalar(Scalar.WEIGHT_SUM) / self.weight_sum
        """Normalized over the reporters."""

    def get_scalar(self, scalar: Scalar) -> np.ndarray:
        return self._scalars[:, scalar]

    def get_candidate_scalar(self, index: int, scalar: CandidateScalar) -> np.ndarray:
        return self._scalars[:, len(Scalar) + len(CandidateScalar) * index + scalar]

    def sum_candidate_scalar(self, index: int, scalar: CandidateScalar) -> float:
        return math.fsum(self.get_candidate_scalar(index, scalar).tolist())

    def sum_gradients(self, index: int) -> np.ndarray:
        return sum_rows(np.array([item.gradients[self._get_slice(index)] for item in self._contributions]))

    def stack_targets(self, index: int) -> np.ndarray:
        return np.array([item.steps[self._get_slice(index)] for item in self._contributions])

    def stack_steps(self, index: int) -> np.ndarray:
        return self.stack_targets(len(self.task.candidates) + index)

    def average_targets(self, index: int) -> np.ndarray:
        return average_rows(self.shares, self.stack_targets(index))

    def get_pending_terms(self, pending_index: int) -> list[tuple[float, float, np.ndarray]]:
        """Return (sample weight sum, loss sum, gradient sum) from each reporter that owed this pending point."""
        owing_shards = set(self.task.pending[pending_index].missing_shards)
        terms = []
        for item in self._contributions:
            if item.shard in owing_shards:
                offset = self.task.get_pending_indices(item.shard).index(pending_index)
                gradient = item.gradients[self._get_slice(len(self.task.candidates) + offset)]
                terms.append((item.scalars[Scalar.WEIGHT_SUM], item.scalars[self._scalar_count + offset], gradient))
        return terms

    def sum_late_steps(self) -> np.ndarray | None:
        """Return the weighted sum of the late shards' solutions for their deviation, if there are any."""
        part = self._get_slice(2 * len(self.task.candidates))
        late = [item for item in self._contributions if len(item.steps) > part.start]
        weight_sums = np.array([item.scalars[Scalar.WEIGHT_SUM] for item in late])
        return average_rows(weight_sums, np.array([item.steps[part] for item in late])) if late else None

    def sum_hessians(self) -> np.ndarray:
        """Add the packed Hessian sums in float64, in the order of each submission's first shard."""
        dimension = self.task.basis.dimension
        total = np.zeros(count_hessian_values(dimension))
        for submission in sorted(self._submissions, key=lambda batch: min(c.shard for c in batch.contributions)):
            assert submission.hessian is not None
            total += submission.hessian
        return total

    def stack_scores(self) -> np.ndarray:
        return np.array([item.scores for item in self._contributions], float)

    def _get_slice(self, index: int) -> slice:
        dimension = self.task.basis.dimension
        return slice(index * dimension, (index + 1) * dimension)
