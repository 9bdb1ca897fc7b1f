"""What a finished optimization reports: the figures of a verified optimum, or the reason why there is none."""

import msgspec
import numpy as np

from detnewton.optimizer.accuracy.precision import find_extreme_column
from detnewton.optimizer.missing_splits import sum_terms
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.standard_errors import compute_standard_errors
from detnewton.optimizer.state import OptimizerState, Point
from detnewton.optimizer.task import Term

MIN_OBJECTIVE = 1e-18
"""Only separable data without a penalty gets below this."""


class Convergence(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    gap_bound: float | None = None
    """Set if convergence is verified, as are the other fields."""
    scores: dict[str, np.ndarray] = {}
    parameter_count: float = 0.0
    """The effective number, after the penalty's shrinkage."""
    id_parameter_count: float = 0.0
    """The part of `parameter_count` that is due to ids."""
    standard_errors: np.ndarray | None = None
    is_sampled: bool = False
    """The bound rests on the check samples of summaries."""


def summarize_optimum(state: OptimizerState, model: CurvatureModel, optimum: Point, gap_bound: float) -> Convergence:
    variances, penalty = model.compute_variances(), model.frame.penalty
    parameter_count = float(
        np.maximum(0, 1 - penalty.l2 * variances) @ ((optimum.coefficients != 0) | (penalty.l1 == 0))
    )
    errors = None
    if state.settings.standard_errors and state.moments is not None:
        errors = compute_standard_errors(model, state.moments, sum_terms(optimum)[Term.WEIGHT])
    return Convergence(
        gap_bound=gap_bound,
        scores=optimum.scores,
        parameter_count=parameter_count,
        standard_errors=errors,
    )


def find_failure(state: OptimizerState, model: CurvatureModel, objective: float | None) -> str | None:
    """Return why the retrain must end unconverged instead of running `state.plan`, if it must."""
    settings = state.settings
    if objective is not None and objective < MIN_OBJECTIVE:
        return f"not converged: the data is separable and the loss tends to 0; raise l2 from {settings.l2}"
    is_stalled = state.max_length < 1e-12
    if not is_stalled and state.round_count - state.abandoned_round_count < settings.max_rounds:
        return None
    reason = "not converged: no step lowers the objective"
    if not is_stalled:
        reason = f"not converged after max_rounds = {settings.max_rounds}"
    if state.moments is None or state.accepted is None or not state.feature_names:
        return reason
    if state.dependent_column is not None:
        return (
            f"{reason}: column {state.dependent_column!r} equals a combination of other columns to within rounding, "
            f"and at its scale l2 = {settings.l2} cannot decide between them; remove it, or set standardize"
        )
    if state.rejected_step_count and not state.pooling_reason:
        return f"{reason}: the workers' Hessians do not support the steps; use curvature 'auto'"
    if is_stalled or state.rejected_step_count:
        name = state.feature_names[find_extreme_column(model, state.moments)]
        remedy = (
            "subtract its offset or clip it"
            if settings.l2 + settings.l1
            else "with l2 = 0 it may separate the labels; raise l2"
        )
        return f"{reason}: column {name!r} has values too extreme for the gap to be verified in float64; {remedy}"
    return reason
