"""Gradient sums that are completed over several rounds, and the estimates that stand in until then.

An absent shard's gradient is never taken from an earlier contribution. Its change since the base is predicted, and
it evaluates the point itself when it next reports. The sum is then exact, and the error of the earlier estimate is
removed from every later one.
"""

import math

import numpy as np
from msgspec.structs import replace

from detnewton.formats.v1.checkpoint import Checkpoint, Point
from detnewton.formats.v1.linear_solver import CholeskySolver
from detnewton.formats.v1.messages import CandidateScalar
from detnewton.formats.v1.responses import Responses
from detnewton.numerics.summation import average_rows, compute_dot, sum_rows

PENDING_POINT_COUNT = 3


def get_pending_points(history: list[Point]) -> list[Point]:
    """Return the last few points that are newer than the newest anchor."""
    recent = history[-PENDING_POINT_COUNT:]
    start = max((index + 1 for index, point in enumerate(recent) if point.is_anchor), default=0)
    return recent[start:]


def combine_bases(checkpoint: Checkpoint) -> tuple[list[np.ndarray], np.ndarray | None]:
    """Return the planned round's base points, and the gradient that the workers' predictions start from."""
    weights = np.array(checkpoint.plan.base_weights)
    if not len(weights):
        return [], checkpoint.predicted_gradient
    points = checkpoint.history[-len(weights) :]
    return [point.coordinates for point in points], average_rows(weights, np.array([p.gradient for p in points]))


def complete_sums(checkpoint: Checkpoint, responses: Responses) -> list[Point]:
    """Add the reporters' terms to the sums of the pending points."""
    history = list(checkpoint.history)
    first_index = len(history) - len(responses.task.pending)
    for pending_index, point in enumerate(history[first_index:]):
        terms = [(point.weight_sum, point.loss_sum, point.gradient_sum), *responses.get_pending_terms(pending_index)]
        weight_sums, loss_sums, gradient_sums = zip(*terms, strict=True)
        history[first_index + pending_index] = replace(
            point,
            weight_sum=math.fsum(weight_sums),
            loss_sum=math.fsum(loss_sums),
            gradient_sum=sum_rows(np.array(gradient_sums)),
            missing_shards=[shard for shard in point.missing_shards if shard not in responses.reported_shards],
        )
    return _correct_estimates(history, checkpoint.compute_penalty())


def apply_exclusion(checkpoint: Checkpoint, excluded_shards: list[str]) -> Checkpoint:
    """Declare another set of missing shards. This changes the objective, so only sums without them stay valid."""
    excluded, previously_excluded = set(excluded_shards), set(checkpoint.excluded_shards)
    if excluded == previously_excluded:
        return checkpoint
    history: list[Point] = []
    if excluded > previously_excluded:
        for point in checkpoint.history:
            remaining = [shard for shard in point.missing_shards if shard not in excluded]
            is_valid = excluded - previously_excluded <= set(point.missing_shards)
            history = [*history, replace(point, missing_shards=remaining)] if is_valid else []
    stragglers = replace(
        checkpoint.stragglers,
        abandoned_shards=[shard for shard in checkpoint.stragglers.abandoned_shards if shard in excluded],
        miss_counts={
            shard: count for shard, count in checkpoint.stragglers.miss_counts.items() if shard not in excluded
        },
        loss_without_awaited=None,
    )
    return replace(
        checkpoint,
        excluded_shards=sorted(excluded),
        history=_correct_estimates(history, checkpoint.compute_penalty()),
        plan=replace(
            checkpoint.plan,
            candidates=checkpoint.plan.candidates if history else checkpoint.plan.candidates[:1],
            base_weights=[1.0] if history else [],
            is_awaited=checkpoint.plan.is_awaited and bool(stragglers.miss_counts),
        ),
        gap_estimates=[],
        stragglers=stragglers,
    )


def estimate_loss_change(base: Point, responses: Responses, index: int, penalty: np.ndarray) -> float:
    """Return the objective at a candidate minus that at `base`. Only the second-order term rests on the reporters."""
    displacement = responses.task.candidates[index] - base.coordinates
    remainder = responses.sum_candidate_scalar(index, CandidateScalar.REMAINDER_SUM) / responses.weight_sum
    return remainder + compute_dot(base.gradient + penalty * displacement / 2, displacement)


def build_point(
    checkpoint: Checkpoint, responses: Responses, index: int, reference_solver: CholeskySolver | None
) -> Point:
    """Evaluate a candidate. `reference_solver` is the reference that the workers used, if any."""
    task, penalty = responses.task, checkpoint.compute_penalty()
    declared_shards = [info.shard for info in checkpoint.get_declared_shards()]
    point = Point(
        coordinates=task.candidates[index],
        loss=0.0,
        gradient=np.zeros(0),
        loss_sum=responses.sum_candidate_scalar(index, CandidateScalar.LOSS_SUM),
        gradient_sum=responses.sum_gradients(index),
        weight_sum=responses.weight_sum,
        missing_shards=[shard for shard in declared_shards if shard not in responses.reported_shards],
    )
    _, base_gradient = combine_bases(checkpoint)
    if point.is_anchor or not task.base_points or base_gradient is None:
        return _normalize_sums(replace(point, is_mean=not point.is_anchor), penalty)
    change = responses.average_targets(index) - task.base_gradient
    if reference_solver is not None:
        # The reporters' targets hold the reference minus their own parts, which leaves the absent shards' curvature.
        absent_share = 1 - responses.weight_sum / checkpoint.compute_declared_weight()
        displacement = point.coordinates - average_rows(task.base_weights, np.array(task.base_points))
        change += absent_share * (reference_solver.multiply(displacement) - change)
    base = checkpoint.history[-1]
    loss = base.loss + estimate_loss_change(base, responses, index, penalty)
    return replace(point, loss=loss, gradient=base_gradient + change)


def _normalize_sums(point: Point, penalty: np.ndarray) -> Point:
    penalty_gradient = penalty * point.coordinates
    return replace(
        point,
        loss=point.loss_sum / point.weight_sum + compute_dot(penalty_gradient, point.coordinates) / 2,
        gradient=point.gradient_sum / point.weight_sum + penalty_gradient,
    )


def _correct_estimates(history: list[Point], penalty: np.ndarray) -> list[Point]:
    corrected = []
    loss_error, gradient_error = 0.0, np.zeros_like(penalty)
    for point in history:
        if point.is_anchor or point.is_mean:
            exact = _normalize_sums(point, penalty)
            loss_error, gradient_error = exact.loss - point.loss, exact.gradient - point.gradient
            corrected.append(exact)
        else:
            corrected.append(replace(point, loss=point.loss + loss_error, gradient=point.gradient + gradient_error))
    return corrected
