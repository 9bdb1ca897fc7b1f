"""The request that a checkpoint calls for."""

import math

import numpy as np

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.v1.anchors import combine_bases, get_pending_points
from detnewton.formats.v1.checkpoint import Checkpoint
from detnewton.formats.v1.messages import PendingPoint, Reference, RoundKind, RoundRequest, RoundTag, RoundTask

_MINIMUM_HESSIAN_ROW_COUNT = 500_000


def uses_reference(checkpoint: Checkpoint) -> bool:
    """Return whether the workers need the reference in the next round."""
    return checkpoint.plan.kind is RoundKind.DETERMINANTAL and checkpoint.reference_digest is not None


def build_task(checkpoint: Checkpoint, reference: Reference | None) -> RoundTask:
    settings, plan = checkpoint.settings, checkpoint.plan
    bases, base_gradient = combine_bases(checkpoint)
    reference_scale = 0.0
    if reference is not None:
        members = set(reference.shards)
        member_weights = (
            info.training_weight_sum for info in checkpoint.get_declared_shards() if info.shard in members
        )
        reference_scale = math.fsum(member_weights) / reference.weight_sum
    # Determinant weights stay usable with a few times dimension squared rows per estimate.
    hessian_row_count = max(_MINIMUM_HESSIAN_ROW_COUNT, 4 * checkpoint.basis.dimension**2)
    scored_points = [point for point in (plan.candidates[0], checkpoint.current_point) if point is not None]
    solves_locally = plan.kind is RoundKind.DETERMINANTAL and reference is None
    return RoundTask(
        kind=plan.kind,
        basis=checkpoint.basis,
        l2=settings.l2,
        column_ranges=checkpoint.column_ranges,
        candidates=plan.candidates,
        base_points=bases,
        base_weights=np.array(plan.base_weights, float),
        base_gradient=base_gradient,
        pending=[
            PendingPoint(p.coordinates, p.missing_shards, p.gradient if p.is_mean and solves_locally else None)
            for p in get_pending_points(checkpoint.history)
        ],
        reference_scale=reference_scale,
        use_float64=checkpoint.use_float64,
        hessian_row_count=None if settings.standard_errors and plan.kind is RoundKind.POOLED else hessian_row_count,
        scored_points=scored_points if settings.gate else [],
        score_center=float(checkpoint.cold_start[-1]),
    )


def build_request(checkpoint: Checkpoint, task: RoundTask, epoch: int) -> RoundRequest:
    reference_digest = checkpoint.reference_digest if uses_reference(checkpoint) else None
    encoded_task, round_number = encode_value(task), checkpoint.round_count + 1
    content = (checkpoint.retrain_id, round_number, checkpoint.excluded_shards, reference_digest, encoded_task)
    return RoundRequest(
        tag=RoundTag(checkpoint.retrain_id, round_number, epoch, compute_digest(encode_value(content))),
        is_pooled=task.kind is RoundKind.POOLED,
        dimension=task.basis.dimension,
        reference_digest=reference_digest,
        task=encoded_task,
    )
