"""Step control: the lengths that a round evaluates in one pass, and the comparison of two points."""

import math
from typing import NamedTuple

import numpy as np

from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.summation import compute_dot
from detnewton.optimizer.missing_splits import Value
from detnewton.optimizer.result import MIN_OBJECTIVE
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.step import QuadraticModel
from detnewton.optimizer.task import Frame

LONG_STEP_GAP = 5e-3
"""Above this estimated gap, the Hessian changes too much over one step for the quadratic model to hold."""
_LOSS_ROUNDING = 1e-11
"""Large coefficients that cancel leave a relative error of up to about this in the loss."""
_LONG_LENGTHS = (1.0, 0.75, 1.4, 0.4, 2.5, 0.1)
_SLOW_LENGTHS = (1.0, 2.0, 4.0, 16.0, 0.5, 0.125)
"""Where a few extreme rows hold a column's curvature, a Newton step moves their margins by only about 1."""
EXTRAPOLATION_LENGTHS = (4.0, 1.0, 2.0, 16.0, 0.5, 0.125)
"""The Hessian belongs to the first length, at which those rows have lost most of their curvature."""
_EXTREME_MOVEMENTS = 0.25, 100.0
"""Below this range, the quadratic model holds for every row; above it, the extreme rows are already saturated."""
_MAX_COLD_SPREAD = 1.15
_BACKTRACKING_LENGTHS = (1.0, 0.25, 0.06, 0.015, 0.004, 0.001)


class StepEstimate(NamedTuple):
    """The quadratic model at the newest point, its step, and the predicted decrease."""

    quadratic: QuadraticModel
    loss_gradient: np.ndarray
    objective: float
    step: np.ndarray
    gap_estimate: float
    best_length: float
    """Below 1 if the quadratic model shows that the whole step is clearly too long."""


def compute_objective(frame: Frame, point: np.ndarray, value: Value) -> float:
    return value.loss + frame.penalty.compute_value(point)


def compute_change(frame: Frame, point: np.ndarray, value: Value, other: np.ndarray, other_value: Value) -> float:
    """Return the objective at `point` minus that at `other`.

    A difference that is lost in the rounding of the two losses is taken from their gradients, by the trapezoid rule.
    """
    objective = compute_objective(frame, other, other_value)
    change = compute_objective(frame, point, value) - objective
    if abs(change) > _LOSS_ROUNDING * objective:
        return change
    slopes = (value.gradient + other_value.gradient + frame.penalty.l2 * (point + other)) / 2
    l1_change = compute_dot(frame.penalty.l1, np.abs(point) - np.abs(other))
    return compute_dot(slopes, frame.basis.subtract_points(point, other)) + l1_change


def assess_step(
    quadratic: QuadraticModel, point: np.ndarray, value: Value, step: np.ndarray, is_averaged: bool
) -> StepEstimate:
    model, penalty = quadratic.model, quadratic.model.frame.penalty
    gradient, objective = value.gradient + penalty.l2 * point, compute_objective(model.frame, point, value)
    decrement = compute_dot(gradient, step) + compute_dot(penalty.l1, np.abs(point) - np.abs(point - step))
    best_length = 1.0
    if is_averaged:
        # The workers' targets are noisy in proportion to the last step, which may be far longer than this one.
        move, basis_gradient = model.convert_step(step), model.transform @ gradient
        best_length = decrement / max(compute_dot(move, quadratic.solver.matrix @ move), 1e-300)
        decrement = compute_dot(basis_gradient, quadratic.solver.solve(basis_gradient))
    gap_estimate = abs(decrement) / (2 * max(objective, MIN_OBJECTIVE))
    return StepEstimate(quadratic, value.gradient, objective, step, gap_estimate, min(1.0, max(0.0, best_length) / 0.8))


def resize_region(state: OptimizerState, selected_index: int | None) -> float:
    """Return the next `max_length`: twice the selected length, or a quarter of the shortest if all were rejected."""
    lengths = state.plan.lengths
    length = min(lengths) / 4 if selected_index is None else 2 * lengths[selected_index]
    return min(1.0, length * max([1.0, *state.gap_estimates[-1:]]))


def is_limited_by_extreme_rows(estimate: StepEstimate, moments: ColumnMoments, row_count: int) -> bool:
    """Return whether a single row could hold the whole curvature along the step. A row's is at most a quarter."""
    movement = float((np.abs(estimate.step[:-1]) * (moments.maxima - moments.minima)).max(initial=0.0))
    curvature = 2 * estimate.gap_estimate * estimate.objective * row_count
    return _EXTREME_MOVEMENTS[0] < movement < _EXTREME_MOVEMENTS[1] and 0 < curvature < movement**2 / 4


def choose_lengths(estimate: StepEstimate, max_length: float, is_slow: bool, was_rejected: bool) -> list[float]:
    """Return the multiples of the step to evaluate. The Hessian belongs to the first."""
    if was_rejected:
        factors: tuple[float, ...] = _BACKTRACKING_LENGTHS
    elif estimate.gap_estimate > LONG_STEP_GAP and max_length == 1:
        factors = _LONG_LENGTHS
    else:
        factors = _SLOW_LENGTHS if is_slow or max_length < 1 else (1.0,)
    # Beyond an estimated gap of 1, the quadratic model predicts a negative objective.
    return [factor * min(max_length, estimate.best_length) / max(1.0, estimate.gap_estimate) for factor in factors]


def correct_spread(estimate: StepEstimate, lengths: list[float], click_rate: float) -> tuple[list[float], list[float]]:
    """Return the lengths, and the intercept shift for each.

    Spreading the margins raises the mean probability of the rarer class exponentially, which is most of a Newton step's
    error. So the spread is limited, and the intercept falls by half its variance times the mean of `1 - 2 * p`.
    """
    model = estimate.quadratic.model
    move = model.convert_step(estimate.step)
    curvature, product = model.raw_diagonal[-1], model.loss_hessian @ move
    variance = max(0.0, move @ product / curvature - (model.restore_gradient(product)[-1] / curvature) ** 2)
    # Both are weighted by curvature. The mean is that of a beta distribution with this click rate and curvature.
    ratio = min(1.0, curvature / model.frame.mean_curvature)
    skew = (1 - 2 * click_rate) * ratio / (2 - ratio)
    excess = max(1.0, lengths[0] * abs(skew) * math.sqrt(variance) / _MAX_COLD_SPREAD)
    lengths = [length / excess for length in lengths]
    return lengths, [-(length**2) * min(2.0, variance / 2) * skew for length in lengths]
