"""Verified convergence. docs/convergence.md has the argument.

If the Hessian of some of the rows is at least L, and none of them has a leverage above r**2 in L, then
objective - optimum <= (m + (1 - m) log(1 - m)) / r**2, where m = r * sqrt(g @ inverse(L) @ g) < 1.
"""

import math

import numpy as np

from detnewton.formats.reports import RoundKind
from detnewton.numerics.linear_solver import CholeskySolver
from detnewton.numerics.summation import compute_dot
from detnewton.optimizer.local_hessian import SHARED_CURVATURE
from detnewton.optimizer.missing_splits import estimate_value, sum_terms
from detnewton.optimizer.reference import CurvatureModel, Reference
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.state import Certificate, Point
from detnewton.optimizer.task import VACANT_SHARE, CurvatureField, Frame, Term

GAP_TOLERANCE = 1e-8
_MAX_MARGIN_CHANGE = 0.7
"""The bound holds up to 1, but an extreme row that hides a large gap gives 1 to within rounding."""


def build_certificate(responses: Responses, requested: CurvatureModel, pooled: CurvatureModel | None) -> Certificate:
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
        diagonal_floor = CholeskySolver(np.diag(np.diag(matrix))).compute_floor(matrix)
        floor_weight *= 1 - (pooled.rounding + pooled.solver.damping) / max(diagonal_floor, pooled.rounding)
        ratio = max(requested.solver.compute_floor(matrix), 1e-100)
        lost_weight, leverage = lost_weight / ratio, leverage / ratio
    return Certificate(
        point=responses.task.hessian_point,
        frame=frame,
        floor_weight=max(0.0, floor_weight - lost_weight),
        leverage=leverage,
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


def bound_gap(frame: Frame, reference: Reference | None, point: Point) -> float:
    """Return an upper bound on the gap at the complete `point`; infinity if there is none."""
    floor = compute_floor(frame, point, sum_terms(point)[Term.WEIGHT])
    if floor == 0 or point.certificate is None:
        return math.inf
    loss, loss_gradient = estimate_value(frame, [point])
    model = CurvatureModel(point.certificate.frame, reference)
    gradient = model.transform @ frame.penalty.add_subgradient(point.coefficients, loss_gradient)
    decrement = abs(compute_dot(gradient, model.solver.solve_refined(gradient))) / floor
    margin_change = math.sqrt(decrement * point.certificate.leverage / floor)
    # The series of the bound is 1/2 + m/6 + m**2/12 + ..., and sums to 1 at m = 1.
    excess = decrement * (1 / 2 + margin_change / 6 + margin_change**2 / 3)
    optimum = loss + frame.penalty.compute_value(point.coefficients) - excess
    return excess / optimum if margin_change <= _MAX_MARGIN_CHANGE and optimum > 0 else math.inf
