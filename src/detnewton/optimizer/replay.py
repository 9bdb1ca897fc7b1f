"""P5: the recomputation of a step from the parent state, the contributions and the recorded decisions alone."""

import numpy as np

from detnewton.errors import AuditError
from detnewton.formats.codec import FORMAT_VERSION, encode_value
from detnewton.model.encoding import Encoding
from detnewton.numerics.linear_solver import REPRODUCIBLE_ARITHMETIC
from detnewton.objective.origins import compute_origin_terms
from detnewton.optimizer import legacy_step, missing_splits
from detnewton.optimizer.reference import CurvatureModel, Reference
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import Responses, RoundInputs
from detnewton.optimizer.state import OptimizerState, SecantPair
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
    format_version: int = FORMAT_VERSION,
    encoding: Encoding | None = None,
) -> None:
    """Raise AuditError unless the step, the model and the new reference follow from the round's record."""
    frame, decision, responses = step.frame, step.decision, Responses(build_task(state), inputs)
    model = CurvatureModel(frame, reference if decision.uses_reference else None, REPRODUCIBLE_ARITHMETIC)
    is_legacy = format_version <= legacy_step.LAST_FORMAT_VERSION
    if decision.adopts_hessians:
        model = model.replace_hessians(responses.average_hessians(frame))
    expected_reference = model.reference
    if is_legacy:
        expected_reference = legacy_step.adopt_rounding(expected_reference, new_reference, STEP_TOLERANCE)
    if not decision.changes_basis and encode_value(expected_reference) != encode_value(new_reference):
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
    origin = points[-1].coefficients
    if decision.length:
        gradient = missing_splits.estimate_value(frame, points).gradient
        pairs = pairs[len(pairs) - decision.pair_count :]
        _verify_solution(model, pairs, origin, gradient, local_steps, step, format_version)
    elif step.step.any():
        raise AuditError("P5: the step is not 0, although its length is")
    expected = apply_step(
        frame, origin * (not decision.restarts_cold), step.step, decision.length, decision.intercept_shift
    )
    expected += compute_origin_terms(expected, state.feature_names, encoding)
    if not np.array_equal(expected, np.append(coefficients, intercept)):
        raise AuditError("P5: the model is not the origin minus the recorded step")


def _verify_solution(
    model: CurvatureModel,
    pairs: list[SecantPair],
    origin: np.ndarray,
    gradient: np.ndarray,
    local_steps: LocalSteps | None,
    step: StepRecord,
    format_version: int,
) -> None:
    quadratic_type = legacy_step.Version2QuadraticModel if format_version == 2 else QuadraticModel

    def recompute_step(model: CurvatureModel) -> np.ndarray:
        return compute_step(quadratic_type(model, pairs, step.decision), origin, gradient, local_steps, step.decision)

    expected = recompute_step(model)
    error_norm, norm = (float(np.linalg.norm(model.convert_step(s))) for s in (step.step - expected, expected))
    if error_norm <= STEP_TOLERANCE * norm:
        return
    is_explained = format_version <= legacy_step.LAST_FORMAT_VERSION and (
        legacy_step.is_lasso_solution(
            QuadraticModel(model, pairs, step.decision), origin, gradient, step.step, format_version
        )
        or legacy_step.is_within_rounding(model, recompute_step, expected, error_norm)
    )
    if not is_explained:
        raise AuditError(f"P5: the step differs from its recomputation by {error_norm:.3g} (norm {norm:.3g})")
