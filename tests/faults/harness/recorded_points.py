"""The first half of the naive recomputation: the loss and the gradient of each point after a round."""

from dataclasses import dataclass, replace
from decimal import Decimal

import numpy as np

from tests.faults.harness.decimal_algebra import convert_vector
from tests.faults.harness.decoding import decode_plain

_SCALARS_PER_CANDIDATE = 3


@dataclass(frozen=True)
class Point:
    coordinates: np.ndarray
    loss: Decimal
    gradient: np.ndarray
    loss_sum: Decimal
    gradient_sum: np.ndarray
    weight_sum: Decimal
    missing_shards: set
    is_mean: bool


class Reply:
    """One contribution, split into its parts."""

    def __init__(self, contribution, task):
        self.shard, _, scalars, gradients, steps, _ = contribution
        scalars, candidate_count = convert_vector(scalars), len(task["candidates"])
        gradients, steps = (convert_vector(item).reshape(-1, len(task["candidates"][0])) for item in (gradients, steps))
        self.weight_sum, self.log_determinant = scalars[0], scalars[2]
        owed_indices = [
            index for index, pending in enumerate(task["pending"]) if self.shard in pending["missing_shards"]
        ]
        end = len(scalars) - len(owed_indices)
        start = end - _SCALARS_PER_CANDIDATE * candidate_count
        self.loss_sums, self.remainder_sums, _ = scalars[start:end].reshape(candidate_count, -1).T
        self.gradient_sums, self.targets = gradients[:candidate_count], steps[:candidate_count]
        self.steps, self.late_steps = steps[candidate_count : 2 * candidate_count], steps[2 * candidate_count :]
        self.pending_terms = dict(
            zip(owed_indices, zip(scalars[end:], gradients[candidate_count:], strict=True), strict=True)
        )


class RecordedPoints:
    """`history` starts as the parent's accepted points, with this round's exclusions and late terms applied."""

    def __init__(self, parent, inputs):
        self.task = task = decode_plain(inputs["request"]["task"])
        replies = [Reply(item, task) for batch in inputs["submissions"] for item in batch["contributions"]]
        self.replies = [reply for reply in replies if reply.weight_sum > 0]
        self.weight_sum = sum(reply.weight_sum for reply in self.replies)
        self.shares = np.array([reply.weight_sum / self.weight_sum for reply in self.replies])
        self.candidates = list(map(convert_vector, task["candidates"]))
        self.penalty = np.append(Decimal(task["l2"]) / convert_vector(task["basis"]["scales"]) ** 2, Decimal(0))
        declared = [info for info in inputs["shards"] if info["shard"] not in inputs["excluded_shards"]]
        self.declared_weight = sum(Decimal(info["training_weight_sum"]) for info in declared)
        self._reported_shards = {reply.shard for reply in replies}
        self._absent_shards = {info["shard"] for info in declared} - self._reported_shards
        self.history = list(map(_convert_point, parent["history"]))
        self._apply_exclusion(set(parent["excluded_shards"]), set(inputs["excluded_shards"]))
        self._add_late_terms()
        self._correct_estimates()

    def compute_base_displacement(self, index):
        bases = np.array(list(map(convert_vector, self.task["base_points"])))
        return self.candidates[index] - convert_vector(self.task["base_weights"]) @ bases

    def estimate_loss_change(self, index):
        """Taylor's formula around the last point, with the reporters' mean remainder."""
        base = self.history[-1]
        displacement = self.candidates[index] - base.coordinates
        remainder = sum(reply.remainder_sums[index] for reply in self.replies) / self.weight_sum
        return base.gradient @ displacement + self.penalty @ displacement**2 / 2 + remainder

    def accept_candidate(self, index, reference_matrix):
        """Append a candidate to `history`. `reference_matrix` is the one that the workers used, if any."""
        loss_sum = sum(reply.loss_sums[index] for reply in self.replies)
        gradient_sum = sum(reply.gradient_sums[index] for reply in self.replies)
        is_predicted = bool(self._absent_shards and self.task["base_points"])
        is_mean = bool(self._absent_shards) and not is_predicted
        point = Point(
            self.candidates[index], None, None, loss_sum, gradient_sum, self.weight_sum, self._absent_shards, is_mean
        )
        self.history.append(
            self._predict_point(point, index, reference_matrix) if is_predicted else self._average(point)
        )

    def _predict_point(self, point, index, reference_matrix):
        mean_target = self.shares @ np.array([reply.targets[index] for reply in self.replies])
        change = mean_target - convert_vector(self.task["base_gradient"])
        if reference_matrix is not None:
            share = self.weight_sum / self.declared_weight
            change = share * change + (1 - share) * (reference_matrix @ self.compute_base_displacement(index))
        weights = convert_vector(self.task["base_weights"])
        base_gradient = weights @ np.array([base.gradient for base in self.history[-len(weights) :]])
        loss = self.history[-1].loss + self.estimate_loss_change(index)
        return replace(point, loss=loss, gradient=base_gradient + change)

    def _average(self, point):
        return replace(
            point,
            loss=point.loss_sum / point.weight_sum + self.penalty @ point.coordinates**2 / 2,
            gradient=point.gradient_sum / point.weight_sum + self.penalty * point.coordinates,
        )

    def _apply_exclusion(self, previous, current):
        """A sum stays valid if it holds exactly none of the excluded shards, and lacks none that has returned."""
        valid = []
        for point in self.history:
            is_valid = previous <= current and current - previous <= point.missing_shards
            valid = [*valid, replace(point, missing_shards=point.missing_shards - current)] if is_valid else []
        self.history = valid

    def _add_late_terms(self):
        pending_count = len(self.task["pending"])
        for index in range(pending_count):
            point = self.history[index - pending_count]
            for reply in self.replies:
                if index in reply.pending_terms:
                    loss_sum, gradient_sum = reply.pending_terms[index]
                    point = replace(
                        point,
                        loss_sum=point.loss_sum + loss_sum,
                        gradient_sum=point.gradient_sum + gradient_sum,
                        weight_sum=point.weight_sum + reply.weight_sum,
                    )
            missing_shards = point.missing_shards - self._reported_shards
            self.history[index - pending_count] = replace(point, missing_shards=missing_shards)

    def _correct_estimates(self):
        """A predicted point moves by as much as the last averaged point before it has moved."""
        loss_change = gradient_change = 0
        for index, point in enumerate(self.history):
            if point.missing_shards and not point.is_mean:
                corrected = replace(point, loss=point.loss + loss_change, gradient=point.gradient + gradient_change)
            else:
                corrected = self._average(point)
                loss_change, gradient_change = corrected.loss - point.loss, corrected.gradient - point.gradient
            self.history[index] = corrected


def _convert_point(stored):
    vectors = {name: convert_vector(stored[name]) for name in ("coordinates", "gradient", "gradient_sum")}
    numbers = {name: Decimal(stored[name]) for name in ("loss", "loss_sum", "weight_sum")}
    return Point(**vectors, **numbers, missing_shards=set(stored["missing_shards"]), is_mean=stored["is_mean"])
