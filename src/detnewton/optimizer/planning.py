"""The next round: its candidates, whether it needs new Hessians, and whether they are pooled."""

import math

import numpy as np
from msgspec.structs import replace

from detnewton.formats.reports import RoundKind
from detnewton.numerics.metrics import compute_entropy
from detnewton.numerics.moments import ColumnMoments
from detnewton.optimizer.accuracy.convergence import GAP_TOLERANCE, compute_floor
from detnewton.optimizer.accuracy.scoring_error import ScoringQuery
from detnewton.optimizer.line_search import (
    EXTRAPOLATION_LENGTHS,
    LONG_STEP_GAP,
    StepEstimate,
    choose_lengths,
    correct_spread,
    is_limited_by_extreme_rows,
    resize_region,
)
from detnewton.optimizer.methods import get_method
from detnewton.optimizer.missing_splits import sum_terms
from detnewton.optimizer.request import EXACT_REJECTION_COUNT
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.start import compute_click_rate
from detnewton.optimizer.state import OptimizerState, Plan, Point
from detnewton.optimizer.step import apply_step
from detnewton.optimizer.task import Frame, RowSource, Term

_STALE_HESSIAN_GAP = 1e-4
_MAX_MOVEMENT = 0.7
"""Hessians are computed anew before a step of this estimated gap, or one that may move a margin this far from them."""
_MIN_FLOOR = 0.01
_WORKERS_PER_SENDER = 32
_MIN_CONTRACTION = 10.0
"""Of the estimated gap: over two rounds, less counts as a rejected step; over one, less calls for a line search."""


def is_cold_start_better(moments: ColumnMoments, point: np.ndarray, objective: float) -> bool:
    return objective > compute_entropy(compute_click_rate(moments)) * (1 + 1e-6 * (not point.any()))


def has_newton_step(state: OptimizerState) -> bool:
    """Return whether the reference was pooled from every split at the newest point."""
    return state.newton_point is not None and np.array_equal(state.newton_point, state.points[-1].coefficients)


def plan_cold_start(state: OptimizerState, responses: Responses) -> OptimizerState:
    """Plan a round at the intercept alone. Without offsets, the moments determine the gradient there."""
    frame, moments = state.frame, state.moments
    assert frame is not None and moments is not None
    click_rate = compute_click_rate(moments)
    point = np.append(np.zeros_like(moments.means), math.log(click_rate / (1 - click_rate)) - moments.offset_mean)
    gradient = np.append(click_rate * (moments.means - moments.click_means), 0.0)
    state = _require_pooling(state, has_reference=False, is_long=True)
    plan = _choose_kind(state, responses, get_method(state.settings).uses_reference, is_reference_stale=True)
    targets = {group: [gradient] for group in frame.group_shares}
    return replace(state, plan=replace(plan, candidates=[point], targets=targets, is_coarse=_may_be_coarse(state)))


def plan_awaited_round(state: OptimizerState, point: np.ndarray, reason: str) -> OptimizerState:
    """Plan a pooled round at `point` that waits for every split."""
    plan = Plan(kind=RoundKind.POOLED, reason=reason, candidates=[point], is_hessian_new=True, is_awaited=True)
    return replace(state, plan=plan, pooling_reason=state.pooling_reason or reason, awaits_all=True, gap_estimates=[])


def plan_scoring_round(state: OptimizerState, point: Point, query: ScoringQuery) -> OptimizerState:
    """Plan a round in which every split is scored at the complete `point` as a reader would score it."""
    plan = Plan(
        kind=RoundKind.GRADIENT,
        reason="the margins have large terms, so the error of scoring them in float64 is measured",
        candidates=[point.coefficients],
        is_awaited=True,
        scoring_query=query,
    )
    return replace(state, plan=plan, points=[point])


def plan_step(
    state: OptimizerState, estimate: StepEstimate, responses: Responses, was_rejected: bool, needs_hessian: bool
) -> tuple[OptimizerState, float]:
    """Return the state with its next plan, and the intercept shift of the first candidate."""
    model, point, method = estimate.quadratic.model, state.points[-1], get_method(state.settings)
    is_newton = has_newton_step(state)
    if was_rejected:
        state = replace(state, max_length=resize_region(state, None) if is_newton and any(state.plan.lengths) else 1.0)
    estimates = [*state.gap_estimates, estimate.gap_estimate]
    state = replace(state, gap_estimates=estimates)
    if estimate.gap_estimate > 1 and model.reference is not None and not is_newton:
        # The model predicts a negative objective, so its curvature is wrong or its gradient is only an estimate.
        state, was_rejected = replace(state, awaits_all=True), True
    rejection_reason = "the step did not lower the objective" if was_rejected else _check_progress(state, responses)
    if rejection_reason:
        state = _record_rejected_step(state, rejection_reason)
    has_reference, is_long = model.reference is not None, estimate.gap_estimate > LONG_STEP_GAP
    state = _require_pooling(state, has_reference, is_long)
    is_slow = len(estimates) > 1 and estimates[-1] > estimates[-2] / _MIN_CONTRACTION and not _is_settling(state)
    lengths = choose_lengths(estimate, state.max_length, is_slow and bool(state.pooling_reason), was_rejected)
    if not (was_rejected or is_long) and _should_extrapolate(state, estimate, responses):
        reason = state.pooling_reason or "a few extreme rows hold the step's curvature"
        state = replace(state, pooling_reason=reason, has_extrapolated=True)
        lengths, needs_hessian = list(EXTRAPOLATION_LENGTHS), True
    if not method.uses_reference:
        is_hessian_new = estimate.gap_estimate < GAP_TOLERANCE
    else:
        is_hessian_new = (
            needs_hessian
            or bool(rejection_reason)
            or responses.task.is_coarse
            or _needs_hessian(state, estimate, is_slow)
        )
        is_unchanged = responses.task.frame is None and estimate.gap_estimate < GAP_TOLERANCE
        if not has_reference or is_unchanged or estimate.best_length == 0 or (was_rejected and not is_newton):
            lengths = [0.0]  # The Hessian is taken at the point itself, for a true Newton step from there.
            is_hessian_new = True
    # Such a round cannot verify its point, and a further step would be too small to replay to 1e-9.
    if is_held := _is_solved(state) and (not point.is_complete or responses.task.row_source is RowSource.SUMMARIES):
        lengths = [0.0]
    shifts = [0.0] * len(lengths)
    # Otherwise larger errors hide that of the spread, as does the error of an estimated gradient.
    is_ordinary = (
        not (is_long or is_slow or state.rejected_step_count or state.has_extrapolated) and method.uses_reference
    )
    if state.moments is not None and ((is_ordinary and point.is_complete) or not point.coefficients[:-1].any()):
        lengths, shifts = correct_spread(estimate, lengths, compute_click_rate(state.moments))
    candidates = [
        apply_step(model.frame, point.coefficients, estimate.step, length, shift)
        for length, shift in zip(lengths, shifts, strict=True)
    ]
    is_stuck = not is_held and np.array_equal(candidates[0], point.coefficients)
    if is_newton and point.is_complete and not needs_hessian and is_stuck:
        state = replace(state, max_length=0.0)
    plan = _choose_kind(state, responses, is_hessian_new, is_long or not has_reference or bool(rejection_reason))
    is_provisional = not has_reference and _is_first_hessian_provisional(state, estimate)
    plan = replace(plan, is_coarse=is_provisional or (is_long and _may_be_coarse(state)))
    targets = _predict_targets(estimate, lengths, candidates) if plan.kind is RoundKind.DETERMINANTAL else {}
    return replace(state, plan=replace(plan, candidates=candidates, lengths=lengths, targets=targets)), shifts[0]


def _may_be_coarse(state: OptimizerState) -> bool:
    """The long steps of a cold start are limited by the change of the curvature, and not by its sampling error."""
    return not state.is_warm and state.rejected_step_count == 0 and get_method(state.settings).uses_reference


def _is_first_hessian_provisional(state: OptimizerState, estimate: StepEstimate) -> bool:
    """Return whether a warm start will replace its first Hessians after one step, so that a coarse sample suffices."""
    is_ordinary = state.is_warm and state.rejected_step_count == 0 and get_method(state.settings).uses_reference
    return is_ordinary and estimate.gap_estimate > _STALE_HESSIAN_GAP


def _should_extrapolate(state: OptimizerState, estimate: StepEstimate, responses: Responses) -> bool:
    assert state.moments is not None
    is_allowed = state.may_extrapolate and state.max_length == 1 and get_method(state.settings).may_pool
    return is_allowed and is_limited_by_extreme_rows(estimate, state.moments, responses.inputs.row_count)


def _is_solved(state: OptimizerState) -> bool:
    """Return whether the estimated gap would pass at the lowest floor, so that a further step follows only rounding."""
    return state.gap_estimates[-1] < GAP_TOLERANCE * _MIN_FLOOR / 10


def _is_settling(state: OptimizerState) -> bool:
    """Return whether only absent splits may keep the newest points from being verified."""
    recent = state.gap_estimates[-len(state.points) - 1 :]
    has_just_fallen = not state.points[-1].is_complete and recent[-1] < GAP_TOLERANCE <= max(recent)
    return has_just_fallen or (not state.points[-1].is_complete and _is_solved(state))


def _check_progress(state: OptimizerState, responses: Responses) -> str:
    """Return why a step that lowered the objective still counts as rejected, or "" if it does not."""
    assert state.frame is not None
    point, estimates = state.points[-1], state.gap_estimates
    if _is_settling(state):
        return ""
    if len(estimates) > 2 and estimates[-1] > estimates[-3] / _MIN_CONTRACTION:
        return "the estimated gap falls slowly: " + ", ".join(f"{estimate:.2g}" for estimate in estimates[-3:])
    if (
        state.pooling_reason
        or point.certificate is None
        or not responses.task.is_hessian_new
        or responses.task.is_coarse
    ):
        return ""
    floor = point.certificate.floor_weight / math.fsum(responses.weights)
    return f"the workers' Hessians hold only {floor:.2g} of the reference's curvature" if floor < _MIN_FLOOR else ""


def _record_rejected_step(state: OptimizerState, reason: str) -> OptimizerState:
    rejected_step_count = state.rejected_step_count + 1
    return replace(
        state,
        rejected_step_count=rejected_step_count,
        gap_estimates=state.gap_estimates[-1:],
        pooling_reason=(state.pooling_reason or reason) * get_method(state.settings).may_pool,
        awaits_all=state.awaits_all or rejected_step_count >= EXACT_REJECTION_COUNT,
    )


def _require_pooling(state: OptimizerState, has_reference: bool, is_long: bool) -> OptimizerState:
    """A worker's Hessian stands only for its own group, so the other groups need a reference that is near enough."""
    assert state.frame is not None
    method = get_method(state.settings)
    is_needed = (len(state.frame.group_shares) > 1 or not method.uses_local_steps) and (is_long or not has_reference)
    if state.pooling_reason or not (method.may_pool and is_needed):
        return state
    return replace(state, pooling_reason="the sites differ, and no earlier Hessian is near enough")


def _needs_hessian(state: OptimizerState, estimate: StepEstimate, is_slow: bool) -> bool:
    point, gap_estimate = state.points[-1], estimate.gap_estimate
    if (
        state.rejected_step_count >= EXACT_REJECTION_COUNT
        or (is_slow and state.pooling_reason)
        or state.certificate is None
    ):
        return True
    terms = sum_terms(point)
    movement = terms[Term.MOVEMENT] + state.movement_rate * math.sqrt(2 * gap_estimate * estimate.objective)
    if state.pooled_round_count > 1 and gap_estimate**2 > GAP_TOLERANCE * state.gap_estimates[-2:][0]:
        return True  # At the rate of the last Newton step, the next point will need another.
    if gap_estimate > _STALE_HESSIAN_GAP or movement > _MAX_MOVEMENT:
        return True
    floor = compute_floor(estimate.quadratic.model.frame, point, terms[Term.WEIGHT])
    return floor < _MIN_FLOOR / 2 or (point.is_complete and gap_estimate < floor * GAP_TOLERANCE / 10)


def _choose_kind(state: OptimizerState, responses: Responses, is_hessian_new: bool, is_reference_stale: bool) -> Plan:
    """Return a plan without candidates."""
    assert state.frame is not None
    method, senders = get_method(state.settings), []
    if not method.uses_reference:
        kind, reason = RoundKind.POOLED if is_hessian_new else RoundKind.GRADIENT, "curvature is lbfgs"
    elif state.pooling_reason and (is_hessian_new or not state.has_pooled):
        kind, reason, is_hessian_new = RoundKind.POOLED, state.pooling_reason, True
    elif state.pooling_reason or not method.uses_local_steps:
        kind, reason = RoundKind.GRADIENT, "the reference is near enough"
    else:
        kind, reason = RoundKind.DETERMINANTAL, "the workers' estimates support a step"
        if is_hessian_new and is_reference_stale:
            senders = _choose_senders(state.frame, responses.with_curvature)
    return Plan(
        kind=kind,
        reason=reason,
        candidates=[],
        is_hessian_new=is_hessian_new,
        hessian_senders=senders,
        is_awaited=state.awaits_all,
    )


def _choose_senders(frame: Frame, responses: Responses) -> list[str]:
    """Return each group's largest few workers. The convergence check needs a matrix to be relative to."""
    senders = []
    for mask in responses.find_groups(frame).values():
        largest = np.argsort(-responses.weights * mask, kind="stable")[: math.ceil(mask.sum() / _WORKERS_PER_SENDER)]
        senders += [responses.workers[index] for index in largest]
    return list(dict.fromkeys(senders))


def _predict_targets(
    estimate: StepEstimate, lengths: list[float], candidates: list[np.ndarray]
) -> dict[str, list[np.ndarray]]:
    """The intercept shift is left out, because it cancels a change that the quadratic model lacks."""
    model, frame = estimate.quadratic.model, estimate.quadratic.model.frame
    targets: dict[str, list[np.ndarray]] = {group: [] for group in frame.group_shares}
    for length, candidate in zip(lengths, candidates, strict=True):
        move = model.convert_step(-length * estimate.step)
        changes = {g: share * estimate.quadratic.hessians[g] @ move for g, share in frame.group_shares.items()}
        for group, group_targets in targets.items():
            other_change = sum((change for g, change in changes.items() if g != group), np.zeros_like(move))
            group_targets.append(
                estimate.loss_gradient + frame.penalty.l2 * candidate + model.restore_gradient(other_change)
            )
    return targets
