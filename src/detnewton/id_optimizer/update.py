"""One round of the id optimizer. This module makes the decisions, and `step` turns them into the next point."""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.formats.reports import RoundKind
from detnewton.id_optimizer.certificate import ID_GAP_TOLERANCE, GapBound, bound_gap
from detnewton.id_optimizer.preconditioner import count_effective_ids
from detnewton.id_optimizer.state import INITIAL_MAX_CHANGE, IdDecision, IdState, StepKind
from detnewton.id_optimizer.step import IdStep
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.vectors import Vectors, VectorStore
from detnewton.numerics.ids.long_vectors import sum_squares
from detnewton.optimizer.request import compute_score_center
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.result import MIN_OBJECTIVE
from detnewton.optimizer.start import compute_click_rate
from detnewton.optimizer.state import Plan, Point
from detnewton.optimizer.step import Decision, StepRecord
from detnewton.optimizer.task import Term, count_hessian_values
from detnewton.optimizer.update import Update

_MAX_PAIR_COUNT = 8
_OBJECTIVE_RESOLUTION = 1e-11
"""A smaller relative change of the objective is lost in rounding, so the two gradients give its sign."""
_REBUILD_DECREASE = 5e-3
"""A step that is predicted to lower the objective by this share changes the curvatures enough for a rebuild."""
_MAX_PRECONDITIONER_AGE = 12
_UNDERSHOOT_SLOPE_RATIO = 0.3
"""A Newton step leaves 1/e of the slope where the curvature vanishes exponentially, and none on a parabola."""
_MAX_TAIL_SHARE = 0.6
"""A coarse step follows once the ids outside the heads account for at most this share of the tolerance."""
_CHECKED_BOUND = 30 * ID_GAP_TOLERANCE
"""Below this, the next point may be certified, so its round sums the dense Hessian."""
_MIN_CURVATURE_SHARE = 0.1
"""Of the curvature at the click rate. Saturated rows have none, and a step's length would otherwise be 0."""
_MIN_PREDICTED_DECREASE = 1e-28
_MAX_WARM_LOSS_RATIO = 1.5
"""To the loss of the intercept alone."""


class IdStepRecord(msgspec.Struct, frozen=True, kw_only=True):
    decision: IdDecision


class IdUpdate(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    state: IdState
    vectors: dict[str, bytes]
    """Those that `state` names and its parent does not."""
    step: IdStepRecord
    dense: Update
    """The accepted point's dense coefficients, the whole objective, and the outcome."""


def apply_id_round(
    state: IdState, vectors: Vectors, inputs: RoundInputs, sums: IdSums, thread_count: int = 1
) -> IdUpdate:
    """`sums` is the total of the parts in `inputs`, which cover every included split."""
    with np.errstate(all="ignore"):
        return _IdRound(state, VectorStore(vectors), inputs, sums, thread_count).compute_update()


def _choose_length(variance: float) -> float:
    """`variance` is that of the margins' changes over the whole step."""
    return 1 / (1 + math.sqrt(variance))


def _count_dense_parameters(state: IdState) -> float:
    """Return the intercept plus each dense column's share of curvature in its penalized Hessian diagonal."""
    assert state.dense.frame and state.dense.moments
    curvatures = state.dense.frame.mean_curvature * state.dense.moments.variances
    return 1 + float(np.nansum(1 / (1 + state.dense.frame.penalty.l2[:-1] / curvatures)))


class _IdRound:
    def __init__(
        self, state: IdState, store: VectorStore, inputs: RoundInputs, sums: IdSums, thread_count: int
    ) -> None:
        self._parent, self._store, self._sums, self._thread_count = state, store, sums, thread_count
        self._step = IdStep(state, store, inputs, sums, thread_count)
        self._round_number = state.dense.round_count + 1
        self._gap_bound: float | None = None
        self._gap_estimate: float | None = None
        self._failure: str | None = None
        if self._round_number - state.dense.abandoned_round_count >= state.dense.settings.max_rounds:
            self._failure = f"not converged after max_rounds = {state.dense.settings.max_rounds}"

    def compute_update(self) -> IdUpdate:
        parent = self._parent
        if parent.point is None:
            self._start(parent.dense.is_warm, "the first gradient and the structure of the fields")
            return self._build_update()
        objective, squared_norm = self._compute_objective()
        if not parent.history and parent.dense.is_warm and not objective < self._compute_warm_limit():
            self._start(False, "the warm start is worse than the intercept alone")
        elif not parent.history or self._is_lower(objective):
            self._accept_point(objective)
            self._advance(bound_gap(self._step.state, self._sums, squared_norm, self._store, self._thread_count))
        else:
            self._backtrack(objective)
        return self._build_update()

    def _compute_objective(self) -> tuple[float, float]:
        """Return the objective at the round's point, and the squared norm of its id coefficients."""
        state = self._parent
        assert state.point and state.layout and state.dense.frame
        coefficients, remainders = self._store.get_array(state.point.ids_digest), state.point.head_remainders
        squared_norm = sum_squares(coefficients, self._thread_count)
        squared_norm += float(remainders @ (2 * coefficients[state.layout.heads] + remainders))
        penalty = state.dense.frame.penalty.compute_value(state.point.dense) + state.id_l2 * squared_norm / 2
        return float(self._step.mean_terms[Term.LOSS]) + penalty, squared_norm

    def _compute_warm_limit(self) -> float:
        """Return the objective above which a warm start is discarded."""
        assert self._parent.dense.moments
        rate = compute_click_rate(self._parent.dense.moments)
        return _MAX_WARM_LOSS_RATIO * (-rate * math.log(rate) - (1 - rate) * math.log1p(-rate))

    def _get_slopes(self) -> tuple[float, float]:
        """Return the objective's slope along the last move, at its start and at its end."""
        candidate = self._step.candidate
        return float(candidate.slopes[-1] - candidate.curvatures[-1]), float(candidate.slopes[-1])

    def _is_lower(self, objective: float) -> bool:
        accepted = self._parent.progress.objective
        if abs(objective - accepted) <= _OBJECTIVE_RESOLUTION * accepted:
            return sum(self._get_slopes()) <= 0
        return objective < accepted

    def _start(self, is_warm: bool, reason: str) -> None:
        state = self._step.state
        assert state.dense.moments
        shift = 0.0 if is_warm else compute_score_center(state.dense.moments) - state.dense.moments.offset_mean
        self._step.state = replace(state, dense=replace(state.dense, is_warm=is_warm))
        self._step.take_step(IdDecision(kind=StepKind.START, intercept_shift=shift))
        self._plan_round(reason, needs_coarse_hessian=True)

    def _accept_point(self, objective: float) -> None:
        self._step.accept_point()
        state, responses = self._step.state, self._step.responses
        assert state.point and state.preconditioner and state.dense.frame
        progress = replace(state.progress, objective=max(min(objective, state.progress.objective), MIN_OBJECTIVE))
        if state.needs_coarse_hessian:
            column_count = state.preconditioner.hierarchy.column_count
            progress = replace(
                progress,
                curvature_sum=float(self._sums.coarse_hessian[-count_hessian_values(column_count + 1)]),
                build_round=self._round_number,
                parameter_count=_count_dense_parameters(state) + count_effective_ids(state, self._store),
            )
        accepted = Point(
            coefficients=state.point.dense,
            round_number=self._round_number,
            sums=responses.sum_group_terms(state.dense.frame, 0),
            missing_splits=[],
            scores=responses.sum_scores(0),
        )
        self._step.state = replace(
            state,
            dense=replace(state.dense, accepted=accepted, points=[accepted]),
            progress=progress,
            dropped_row_count=state.dropped_row_count or self._sums.dropped_row_count,
        )

    def _advance(self, bound: GapBound) -> None:
        """Finish at the point that was just accepted, or step from it."""
        parent, state = self._parent, self._step.state
        if len(self._sums.dense_hessian):
            state = self._step.state = replace(state, progress=replace(state.progress, obstacle=bound.obstacle))
        progress = state.progress
        if bound.total <= ID_GAP_TOLERANCE:
            self._gap_bound, self._gap_estimate, self._failure = bound.total, bound.total, None
        elif progress.objective <= MIN_OBJECTIVE:
            self._failure = "not converged: the data is separable and the loss tends to 0"
        if self._gap_bound is not None or self._failure:
            self._step.take_step(IdDecision(kind=StepKind.NONE, is_accepted=True))
            return
        has_moved_far = parent.progress.objective > progress.objective * (1 + _REBUILD_DECREASE)
        pair_count = min(len(parent.history), _MAX_PAIR_COUNT)
        if has_moved_far or not self._step.candidate.curvatures[-1] > 0:
            pair_count = 0
        start_slope, end_slope = self._get_slopes() if parent.history else (0.0, 0.0)
        has_undershot = end_slope < _UNDERSHOOT_SLOPE_RATIO * start_slope
        is_tail_small = bound.tail_part < _MAX_TAIL_SHARE * ID_GAP_TOLERANCE
        remaining_part = 2 * bound.id_part if parent.decision.kind is StepKind.COARSE else bound.tail_part
        kind = StepKind.COARSE if remaining_part < _MAX_TAIL_SHARE * ID_GAP_TOLERANCE else StepKind.FULL
        step = self._step.compute_direction(kind, pair_count)
        if not (slope := self._step.compute_slope(step)) > 0:  # With pairs, a coarse step may lead uphill.
            pair_count, step = 0, self._step.compute_direction(kind, 0)
            slope = max(self._step.compute_slope(step), 0.0)
        # A step spreads the margins, which raises the mean probability of the rare class.
        assert state.dense.moments and state.dense.frame
        variance = slope / max(progress.curvature_sum, _MIN_CURVATURE_SHARE * state.dense.frame.mean_curvature, 1e-300)
        length = 1 / (1 + math.sqrt(variance))
        decision = IdDecision(
            kind=kind,
            is_accepted=True,
            pair_count=pair_count,
            length=length,
            max_change=max(INITIAL_MAX_CHANGE, parent.decision.max_change * (2 if has_undershot else 0.5)),
            intercept_shift=length**2 * variance * (compute_click_rate(state.dense.moments) - 0.5),
        )
        self._step.take_step(decision, step)
        self._gap_estimate = slope / (2 * progress.objective)
        assert state.preconditioner
        needs_rebuild = (
            self._gap_estimate > _REBUILD_DECREASE
            or (has_undershot and bool(progress.obstacle))
            or state.preconditioner.hierarchy != state.hierarchy
            or self._round_number - progress.build_round >= _MAX_PRECONDITIONER_AGE
        )
        is_checked = is_tail_small or bound.id_part < _CHECKED_BOUND
        reason = "a coarse step before the check" if kind is StepKind.COARSE else "a preconditioned L-BFGS step"
        self._plan_round(reason, needs_coarse_hessian=needs_rebuild, needs_dense_hessian=is_checked)

    def _backtrack(self, objective: float) -> None:
        """Move to the minimum of the parabola through the accepted point, its slope, and the rejected point."""
        accepted, (slope, _) = self._parent.progress.objective, self._get_slopes()
        if self._failure:
            self._step.take_step(IdDecision(kind=StepKind.NONE))
            return
        length = min(max(-slope / max(2 * (objective - accepted - slope), 1e-300), 0.1), 0.5)
        if -slope < _MIN_PREDICTED_DECREASE * accepted:
            length = 0.0  # The next round rebuilds the preconditioner at the accepted point, and checks that point.
        dense = replace(self._parent.dense, rejected_step_count=self._parent.dense.rejected_step_count + 1)
        self._step.state = replace(self._step.state, dense=dense)
        self._step.take_step(IdDecision(kind=StepKind.BACKTRACK, length=length))
        reason = "a shorter step, because the last did not lower the objective"
        self._plan_round(reason, needs_coarse_hessian=True, needs_dense_hessian=self._parent.needs_dense_hessian)

    def _plan_round(self, reason: str, *, needs_coarse_hessian: bool, needs_dense_hessian: bool = False) -> None:
        state = self._step.state
        assert state.point
        plan = Plan(kind=RoundKind.GRADIENT, reason=reason, candidates=[state.point.dense], is_awaited=True)
        self._step.state = replace(
            state,
            dense=replace(state.dense, plan=plan),
            needs_coarse_hessian=needs_coarse_hessian,
            needs_dense_hessian=needs_dense_hessian,
        )

    def _build_update(self) -> IdUpdate:
        state = self._step.state
        pooled_round_count = state.dense.pooled_round_count + self._parent.needs_coarse_hessian
        dense = replace(state.dense, round_count=self._round_number, pooled_round_count=pooled_round_count)
        state = replace(state, dense=dense)
        assert state.point and dense.frame
        point, failure = dense.accepted.coefficients if dense.accepted else state.point.dense, self._failure
        if failure:
            remedy = f"raise max_rounds, or id_l2 from {state.id_l2:.3g}"
            if dense.settings.l2 == 0 and dense.feature_names:
                remedy = f"with l2 = 0 a column may separate the labels; raise l2, or {remedy}"
            failure = f"{failure}: {state.progress.obstacle or remedy}"
        decision = Decision(candidate=0 if state.decision.is_accepted else None)
        update = Update(
            state=dense,
            reference=None,
            reference_blob=None,
            step=StepRecord(frame=dense.frame, decision=decision, step=np.zeros(len(point))),
            coefficients=point[:-1],
            intercept=float(point[-1]),
            loss=state.progress.objective if dense.accepted else None,
            gap_estimate=self._gap_estimate,
            weights=None,
            failure=failure,
            gap_bound=self._gap_bound,
            scores=dense.accepted.scores if dense.accepted and self._gap_bound is not None else {},
            parameter_count=state.progress.parameter_count,
            id_parameter_count=max(state.progress.parameter_count - _count_dense_parameters(state), 0.0),
        )
        digests = sorted(set(state.list_vector_digests()).difference(self._parent.list_vector_digests()))
        vectors = {digest: self._store.added[digest] for digest in digests}
        return IdUpdate(state=state, vectors=vectors, step=IdStepRecord(decision=state.decision), dense=update)
