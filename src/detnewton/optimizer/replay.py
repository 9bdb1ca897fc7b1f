"""P5: the recomputation of a step from the parent state, the contributions and the recorded decisions alone."""

import numpy as np

from detnewton.errors import AuditError
from detnewton.formats.codec import encode_value
from detnewton.optimizer import missing_splits
from detnewton.optimizer.reference import CurvatureModel, Reference
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import Responses, RoundInputs
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.step import LocalSteps, QuadraticModel, StepRecord, apply_step, compute_step

STEP_TOLERANCE = 1e-9


def verify_step(
    state: OptimizerState,
    reference: Reference | None,
    inputs: RoundInputs,
    step: StepRecord,
    coefficients: np.ndarray,
    intercept: float,
    new_reference: Reference | None,
) -> None:
    """Raise AuditError unless the step, the model and the new reference follow from the round's record."""
    frame, decision, responses = step.frame, step.decision, Responses(build_task(state), inputs)
    model = CurvatureModel(frame, reference if decision.uses_reference else None)
    if decision.adopts_hessians:
        model = model.replace_hessians(responses.average_hessians(frame))
    if not decision.changes_basis and encode_value(model.reference) != encode_value(new_reference):
        raise AuditError("P5: the reference does not follow from the recorded Hessian sums")
    points, pairs, local_steps = missing_splits.complete_sums(state, frame, responses), state.pairs, None
    try:
        if decision.candidate is not None:
            candidate, pair = missing_splits.build_candidate(state, frame, responses, decision.candidate)
            points, pairs = missing_splits.extend_points(points, candidate), [*pairs, pair] if pair else pairs
            local_steps = LocalSteps(responses, decision.candidate)
        points = missing_splits.select_origin(points, state.accepted, decision.origin_round)
    except LookupError as error:
        raise AuditError(f"P5: the decisions do not fit the round: {error}") from error
    origin, expected_step = points[-1].coefficients, np.zeros(model.dimension)
    if decision.length:
        quadratic = QuadraticModel(model, pairs[len(pairs) - decision.pair_count :], decision)
        gradient = missing_splits.estimate_value(frame, points).gradient
        expected_step = compute_step(quadratic, origin, gradient, local_steps, decision)
    error_norm, norm = (np.linalg.norm(model.convert_step(s)) for s in (step.step - expected_step, expected_step))
    if not error_norm <= STEP_TOLERANCE * norm:
        raise AuditError(f"P5: the step differs from its recomputation by {error_norm:.3g} (norm {norm:.3g})")
    expected = apply_step(
        frame, origin * (not decision.restarts_cold), step.step, decision.length, decision.intercept_shift
    )
    if not np.array_equal(expected, np.append(coefficients, intercept)):
        raise AuditError("P5: the model is not the origin minus the recorded step")
