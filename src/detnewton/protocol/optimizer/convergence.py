"""Verified convergence: an exact gradient g, and a proven lower bound on the Hessian H at the same point.

By duality, objective - optimum <= 0.62 * g @ inverse(H) @ g, provided that the Newton step moves no row's margin
by more than 0.5. A subsampled Hessian times its sampling rate is a lower bound on the full one.
"""

import math

import numpy as np

from detnewton.numerics.linear_solver import FLOAT32_EIGENVALUE_LIMIT, CholeskySolver
from detnewton.numerics.summation import compute_dot
from detnewton.protocol.optimizer.checkpoint import Checkpoint, LocalBound, Point
from detnewton.protocol.optimizer.responses import Responses
from detnewton.protocol.task import RETAINED_SHARE, CandidateScalar, Reference, Scalar

GAP_TOLERANCE = 1e-8
MAX_MARGIN_CHANGE = 0.5
_DECREMENT_FACTOR = 0.62
_ROUNDING_LEVEL_GAP = 1e-18


def needs_float64(responses: Responses) -> bool:
    """Return whether the workers' own Hessians are too close to singular for float32 products."""
    return bool(responses.shares @ responses.get_scalar(Scalar.SMALLEST_EIGENVALUE) < FLOAT32_EIGENVALUE_LIMIT)


def compute_local_bound(checkpoint: Checkpoint, responses: Responses, step: np.ndarray) -> LocalBound | None:
    """Bound the decrement without any matrix at the coordinator.

    v @ inverse(H) @ v is jointly convex in (v, H), so the mean of the workers' decrements bounds the decrement of
    their mean target under their mean Hessian. The absent shards can only add curvature.
    """
    if needs_float64(responses) and not responses.task.use_float64:
        return None
    reported_share = responses.weight_sum / checkpoint.compute_declared_weight()
    rates = responses.get_scalar(Scalar.SAMPLING_RATE) * reported_share
    eigenvalues = responses.get_scalar(Scalar.EIGENVALUE_BOUND)
    return LocalBound(
        covered_gradient=responses.average_targets(0),
        decrement=compute_dot(responses.shares, responses.get_candidate_scalar(0, CandidateScalar.DECREMENT) / rates),
        smallest_eigenvalue=compute_dot(responses.shares, eigenvalues * rates),
        step=step,
    )


def compute_pooled_floor(checkpoint: Checkpoint, responses: Responses) -> float:
    """Return the curvature floor at the point at which the reference was just pooled."""
    reported_share = responses.weight_sum / checkpoint.compute_declared_weight()
    return float(responses.get_scalar(Scalar.SAMPLING_RATE).min()) * reported_share


def compute_reference_floor(
    checkpoint: Checkpoint, responses: Responses, reference: Reference, request_weight_sum: float
) -> float:
    """Return c such that the Hessian at the first candidate is at least c times the reference.

    The Hessian is RETAINED_SHARE times the reference plus one remainder per shard, and each reporter sends its
    remainder's smallest eigenvalue. A member that did not may have lost all its curvature, which its leverage bounds.
    """
    has_own_part = responses.get_scalar(Scalar.HAS_OWN_PART) > 0
    compared_shards = {shard for shard, flag in zip(responses.shards, has_own_part, strict=True) if flag}
    lost_leverage = math.fsum(
        checkpoint.leverages.get(shard, 1.0) for shard in reference.shards if shard not in compared_shards
    )
    member_share = responses.task.reference_scale * reference.weight_sum / request_weight_sum
    shares = responses.get_scalar(Scalar.WEIGHT_SUM)[has_own_part] / request_weight_sum
    change = compute_dot(shares, responses.get_scalar(Scalar.SMALLEST_EIGENVALUE)[has_own_part])
    dilution = min(1.0, request_weight_sum / checkpoint.compute_declared_weight())
    sampling_rate = float(responses.get_scalar(Scalar.SAMPLING_RATE).min())
    return max(0.0, RETAINED_SHARE * member_share * (1 - lost_leverage) + change) * dilution * sampling_rate


def compute_margin_change(checkpoint: Checkpoint, step: np.ndarray) -> float:
    """Return the most that any one column moves a margin. An outlier's curvature vanishes over such a move."""
    return float(np.max(np.abs(step[:-1]) * checkpoint.column_ranges, initial=abs(step[-1])))


def verify_convergence(checkpoint: Checkpoint, point: Point, reference_solver: CholeskySolver | None) -> float | None:
    """Return an upper bound on the gap at `point`, if one within GAP_TOLERANCE is proven."""
    if not point.is_anchor:
        return None
    if point.curvature_floor > 0 and reference_solver is not None:
        step = reference_solver.solve_refined(point.gradient)
        decrement = compute_dot(point.gradient, step) / point.curvature_floor
    elif point.local_bound is not None:
        bound, step = point.local_bound, point.local_bound.step
        residual = point.gradient - bound.covered_gradient
        residual_decrement = compute_dot(residual, residual) / max(bound.smallest_eigenvalue, 1e-200)
        decrement = (math.sqrt(bound.decrement) + math.sqrt(residual_decrement)) ** 2
    else:
        return None
    excess = _DECREMENT_FACTOR * abs(decrement)
    if excess >= GAP_TOLERANCE * (point.loss - excess):
        return None
    gap_bound = excess / (point.loss - excess)
    is_local = compute_margin_change(checkpoint, step) <= MAX_MARGIN_CHANGE
    return gap_bound if is_local or gap_bound < _ROUNDING_LEVEL_GAP else None
