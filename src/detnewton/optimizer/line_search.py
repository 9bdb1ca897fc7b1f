"""Step control: the lengths that a round evaluates in one pass, and the comparison of two points."""

import numpy as np

from detnewton.numerics.summation import compute_dot
from detnewton.optimizer.missing_splits import Value
from detnewton.optimizer.task import Frame

LONG_STEP_GAP = 5e-3
"""Above this estimated gap, the Hessian changes too much over one step for the quadratic model to hold."""
_LONG_LENGTHS = (1.0, 0.75, 1.4, 0.4, 2.5, 0.1)
_SLOW_LENGTHS = (1.0, 2.0, 4.0, 16.0, 0.5, 0.125)
"""Where a few extreme rows hold a column's curvature, a Newton step moves their margins by only about 1."""
_BACKTRACKING_LENGTHS = (1.0, 0.25, 0.06, 0.015, 0.004, 0.001)


def compute_objective(frame: Frame, point: np.ndarray, value: Value) -> float:
    return value.loss + frame.penalty.compute_value(point)


def compute_change(frame: Frame, point: np.ndarray, value: Value, other: np.ndarray, other_value: Value) -> float:
    """Return the objective at `point` minus that at `other`.

    A difference that is lost in the rounding of the two losses is taken from their gradients, by the trapezoid rule.
    """
    objective = compute_objective(frame, other, other_value)
    change = compute_objective(frame, point, value) - objective
    if abs(change) > 1e-14 * objective:
        return change
    slopes = (value.gradient + other_value.gradient + frame.penalty.l2 * (point + other)) / 2
    l1_change = compute_dot(frame.penalty.l1, np.abs(point) - np.abs(other))
    return compute_dot(slopes, frame.basis.subtract_points(point, other)) + l1_change


def choose_lengths(gap_estimate: float, max_length: float, is_slow: bool, was_rejected: bool) -> list[float]:
    """Return the multiples of the step to evaluate. The Hessian belongs to the first."""
    if was_rejected:
        factors: tuple[float, ...] = _BACKTRACKING_LENGTHS
    elif gap_estimate > LONG_STEP_GAP:
        factors = _LONG_LENGTHS
    else:
        factors = _SLOW_LENGTHS if is_slow or max_length < 1 else (1.0,)
    # Beyond an estimated gap of 1, the quadratic model predicts a negative objective.
    return [factor * min(max_length, 1 / max(1.0, gap_estimate)) for factor in factors]
