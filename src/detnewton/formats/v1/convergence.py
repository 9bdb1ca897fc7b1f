"""Verified convergence: an exact gradient g, and a proven lower bound on the Hessian H at the same point.

By duality, objective - optimum <= c * g @ inverse(H) @ g, where c grows from 0.5 to 0.62 as the Newton step's largest
change of a margin grows from 0 to 0.5. That change is bounded for each column's most extreme value, whose curvature
vanishes over a longer move.
A subsampled Hessian times its sampling rate is a lower bound on the full one.
"""

import math

import numpy as np

from detnewton.formats.v1.checkpoint import Checkpoint, LocalBound, Point
from detnewton.formats.v1.linear_solver import FLOAT32_TOLERANCE_LIMIT, CholeskySolver
from detnewton.formats.v1.messages import RETAINED_SHARE, CandidateScalar, Reference, Scalar
from detnewton.formats.v1.responses import Responses
from detnewton.numerics.summation import compute_dot

GAP_TOLERANCE = 1e-8
MAX_MARGIN_CHANGE = 0.5
MINIMUM_LOSS = 1e-18
"""Only separable data gets below this loss, and there the solver's damping would pass for curvature."""


def needs_float64(responses: Responses) -> bool:
    """Return whether the workers' own Hessians are too close to singular for float32 products."""
    return bool(responses.shares @ responses.get_scalar(Scalar.TOLERANCE) < FLOAT32_TOLERANCE_LIMIT)


def compute_local_bound(checkpoint: Checkpoint, responses: Responses) -> LocalBound | None:
    """Bound the decrement without any matrix at the coordinator.

    v @ inverse(H) @ v is jointly convex in (v, H), so the mean of the workers' decrements bounds the decrement of
    their mean target under their mean Hessian. The absent shards can only add curvature.
    """
    if needs_float64(responses) and not responses.task.use_float64:
        return None
    if not np.array_equal(checkpoint.column_ranges, responses.task.column_ranges):
        return None
    reported_share = responses.weight_sum / checkpoint.compute_declared_weight()
    rates = responses.get_scalar(Scalar.SAMPLING_RATE) * reported_share
    eigenvalues = responses.get_scalar(Scalar.EIGENVALUE_BOUND)
    return LocalBound(
        covered_gradient=responses.average_targets(0),
        decrement=compute_dot(responses.shares, responses.get_candidate_scalar(0, CandidateScalar.DECREMENT) / rates),
        smallest_eigenvalue=compute_dot(responses.shares, eigenvalues * rates),
        margin_sensitivity=compute_dot(responses.shares, responses.get_scalar(Scalar.MARGIN_SENSITIVITY) / rates),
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


def verify_convergence(checkpoint: Checkpoint, point: Point, reference_solver: CholeskySolver | None) -> float | None:
    """Return an upper bound on the gap at `point`, if one within GAP_TOLERANCE is proven."""
    if not point.is_anchor or point.loss < MINIMUM_LOSS:
        return None
    if reference_solver is not None and point.curvature_floor > 0:
        step = reference_solver.solve_refined(point.gradient)
        decrement = abs(compute_dot(point.gradient, step)) / point.curvature_floor
        sensitivity = reference_solver.compute_sensitivities(checkpoint.column_ranges).max() / point.curvature_floor
    elif (bound := point.local_bound) is not None:
        residual = point.gradient - bound.covered_gradient
        residual_decrement = compute_dot(residual, residual) / max(bound.smallest_eigenvalue, 1e-200)
        decrement = (math.sqrt(bound.decrement) + math.sqrt(residual_decrement)) ** 2
        sensitivity = bound.margin_sensitivity
    else:
        return None
    margin_change = math.sqrt(decrement * sensitivity)
    excess = (0.55 + 0.15 * margin_change) * decrement
    if margin_change > MAX_MARGIN_CHANGE or excess >= GAP_TOLERANCE * (point.loss - excess):
        return None
    return excess / (point.loss - excess)
