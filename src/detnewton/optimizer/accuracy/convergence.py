"""Verified convergence. docs/method.md has the argument.

If the Hessian of some of the rows is at least L, and none of them has a leverage above r**2 in L, then
objective - optimum <= (m + (1 - m) log(1 - m)) / r**2, where m = r * sqrt(g @ inverse(L) @ g) < 1.
"""

import math

import numpy as np
from msgspec.structs import replace

from detnewton.formats.reports import RoundKind
from detnewton.numerics.summation import compute_dot
from detnewton.objective.penalty import LASSO_RIDGE
from detnewton.optimizer.accuracy.l1_slopes import choose_l1_slopes
from detnewton.optimizer.accuracy.precision import assess_rounding
from detnewton.optimizer.local_hessian import SHARED_CURVATURE
from detnewton.optimizer.missing_splits import estimate_value, sum_terms
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.state import Certificate, GradientRounding, Point
from detnewton.optimizer.summaries.sampling_error import bound_sampling_error
from detnewton.optimizer.task import VACANT_SHARE, CurvatureField, Frame, RowSource, SamplingField, Term

GAP_TOLERANCE = 1e-8
_MAX_MARGIN_CHANGE = 0.7
"""The bound holds up to 1, but an extreme row that hides a large gap gives 1 to within rounding."""


def build_certificate(
    responses: Responses, requested: CurvatureModel, pooled: CurvatureModel | None, rounding: GradientRounding
) -> Certificate:
    """Combine the workers' floors. They measured leverage in `requested`, which `pooled` replaces in a pooled round."""
    curvatures, frame = responses.stack_curvatures(), (pooled or requested).frame
    assert responses.task.hessian_point is not None and (pooled is not None) == (
        responses.task.kind is RoundKind.POOLED
    )
    floors, masks = curvatures[:, CurvatureField.FLOOR], responses.find_groups(frame)
    if pooled is not None:
        floors = np.full_like(floors, floors.min())  # The sum does not show whose Hessian holds which curvature.
    floor_weight = min(
        compute_dot(responses.weights[masks[group]], floors[masks[group]]) / share if group in masks else 0.0
        for group, share in frame.group_shares.items()
        if share > VACANT_SHARE
    )
    lost_weight = compute_dot(responses.weights, curvatures[:, CurvatureField.LOST_LEVERAGE])
    leverage = float(curvatures[:, CurvatureField.LEVERAGE].max())
    if pooled is None:
        floor_weight -= SHARED_CURVATURE * compute_dot(responses.weights, 1 - floors)
    else:
        matrix = pooled.solver.matrix
        diagonal_floor = pooled.solver.compute_diagonal_floor()
        floor_weight *= 1 - (pooled.rounding + pooled.solver.damping) / max(diagonal_floor, pooled.rounding)
        ratio = max(requested.solver.compute_floor(matrix), 1e-100)
        lost_weight, leverage = lost_weight / ratio, leverage / ratio
        if responses.task.row_source is RowSource.CHECK_SAMPLES:
            weight_sum = math.fsum(responses.weights)
            fields = curvatures[:, len(CurvatureField) : len(CurvatureField) + len(SamplingField)]
            error = bound_sampling_error(fields, weight_sum, 1 / ratio)
            floor_weight = weight_sum * error.lower_floor(max(0.0, floor_weight - lost_weight) / weight_sum)
            lost_weight, leverage = 0.0, max(leverage, error.leverage)
            rounding = replace(rounding, decrement=float(np.square(math.sqrt(rounding.decrement) + error.slope)))
    return Certificate(
        point=responses.task.hessian_point,
        frame=frame,
        floor_weight=max(0.0, floor_weight - lost_weight),
        leverage=leverage,
        rounding=rounding,
    )


def compute_floor(frame: Frame, point: Point, weight_sum: float) -> float:
    """Return a multiple of the reference that the Hessian of the rows that count is sure to reach at `point`."""
    if point.certificate is None:
        return 0.0
    old_penalty = point.certificate.frame.penalty.l2
    penalty_ratio = (frame.penalty.l2[old_penalty > 0] / old_penalty[old_penalty > 0]).min(initial=1.0)
    # A row's curvature falls by at most the exponential of the change of its margin.
    return float(
        point.certificate.floor_weight / weight_sum * math.exp(-sum_terms(point)[Term.MOVEMENT]) * penalty_ratio
    )


def bound_gap(model: CurvatureModel, point: Point) -> float:
    """Return an upper bound on the gap at the complete `point`, in exact arithmetic; infinity if there is none."""
    frame, certificate, coefficients = model.frame, point.certificate, point.coefficients
    floor, penalty = compute_floor(frame, point, sum_terms(point)[Term.WEIGHT]), frame.penalty
    if floor == 0 or certificate is None:
        return math.inf
    loss, gradient = estimate_value(frame, [point])
    model, objective = model.change_frame(certificate.frame), loss + penalty.compute_value(coefficients)
    for direction, error in zip(certificate.rounding.null_directions, certificate.rounding.null_errors, strict=True):
        gradient = gradient - error * np.clip(compute_dot(direction, gradient), -1, 1)
    gradient, excess = gradient + penalty.l2 * coefficients, 0.0
    if penalty.l1.any():
        slopes = choose_l1_slopes(model, floor, penalty.l1, coefficients, gradient, GAP_TOLERANCE * objective)
        excess = compute_dot(penalty.l1 * np.sign(coefficients) - slopes, coefficients) + LASSO_RIDGE * objective**2 / 2
        gradient += slopes
    gradient = model.transform @ gradient
    norm = math.sqrt(abs(compute_dot(gradient, model.solver.solve_refined(gradient))))
    decrement = np.square(norm + math.sqrt(certificate.rounding.decrement)) / floor
    margin_change = np.sqrt(decrement * certificate.leverage / floor)
    # The series of the bound is 1/2 + m/6 + m**2/12 + ..., and sums to 1 at m = 1.
    excess += float(decrement * (1 / 2 + margin_change / 6 + margin_change**2 / 3))
    return excess / (objective - excess) if margin_change <= _MAX_MARGIN_CHANGE and excess < objective else math.inf


def bound_sampled_gap(model: CurvatureModel, point: Point, responses: Responses) -> float:
    """Return `bound_gap` for a round on the check samples, which has evaluated `point`."""
    assert responses.task.frame is not None
    pooled = model.replace_hessians(responses.average_hessians(model.frame))
    rounding, _ = assess_rounding(pooled, None, responses.effective_row_count)
    certificate = build_certificate(responses, model.change_frame(responses.task.frame), pooled, rounding)
    sums = sum_terms(point)
    sums[Term.LOSS] -= responses.stack_curvatures()[:, len(CurvatureField) + SamplingField.SAMPLED_LOSS].sum()
    return bound_gap(pooled, replace(point, sums={"": sums}, certificate=certificate))
