"""One round of the optimizer: from a state and the accepted contributions to the next state.

This module makes the decisions. `step` turns them into the step, and `planning` into the next round.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import RoundKind, WeightDiagnostics
from detnewton.numerics.linear_solver import REPRODUCIBLE_ARITHMETIC
from detnewton.numerics.summation import compute_dot, sum_rows
from detnewton.optimizer import line_search, missing_splits, planning, standard_errors, start
from detnewton.optimizer.accuracy import convergence, precision
from detnewton.optimizer.accuracy.convergence import GAP_TOLERANCE
from detnewton.optimizer.accuracy.quantization import add_random_shifts, build_shift_query, quantize_coefficients
from detnewton.optimizer.accuracy.scoring_error import (
    ScoringQuery,
    bound_measured_change,
    bound_worst_case,
    build_query,
    estimate_term_sizes,
)
from detnewton.optimizer.methods import get_method
from detnewton.optimizer.reference import CurvatureModel, Reference
from detnewton.optimizer.request import EXACT_REJECTION_COUNT, build_task
from detnewton.optimizer.responses import Responses, RoundInputs
from detnewton.optimizer.result import MIN_OBJECTIVE, Convergence, find_failure, summarize_optimum
from detnewton.optimizer.selection import compare_points, select_candidate
from detnewton.optimizer.state import GradientRounding, OptimizerState, Point, SecantPair
from detnewton.optimizer.step import (
    Decision,
    LocalSteps,
    QuadraticModel,
    StepRecord,
    compute_step,
    compute_total_change,
)
from detnewton.optimizer.summaries import phase
from detnewton.optimizer.summaries.gate_noise import has_enough_rows
from detnewton.optimizer.task import CurvatureField, RowSource, SamplingField, Term
from detnewton.optimizer.tempering import choose_exponents

_PAIR_COUNT = 4
_BLOCKED_LENGTH = 1e-3
_LBFGS_PAIR_COUNT = 20
_MAX_RETRIED_SCORING_ERROR = 2 * GAP_TOLERANCE
"""A further step changes the last bits of the coefficients, and so the scoring error, but not its typical size."""
_MAX_LARGE_SCORING_ERROR_COUNT = 4
_MAX_BORDERLINE_SCORING_ERROR = 1.1 * GAP_TOLERANCE
_MAX_MISSED_ROUND_COUNT = 4
"""With a random 2% absent in each round, one of 800 workers misses 3 rounds in a row too often, and 4 rarely."""


class Update(Convergence, frozen=True, kw_only=True, eq=False):
    state: OptimizerState
    reference: Reference | None
    """The one that `state` names."""
    reference_blob: bytes | None
    """Set if the reference is new."""
    step: StepRecord
    coefficients: np.ndarray
    intercept: float
    loss: float | None
    """The exact objective of the accepted point. None if the round's own point is incomplete, or on summaries."""
    objective_estimate: float = 0.0
    """That to which `gap_estimate` is relative, in a round with a step."""
    gap_estimate: float | None
    weights: WeightDiagnostics | None
    failure: str | None
    """Why the retrain ends unconverged."""


def apply_round(state: OptimizerState, reference: Reference | None, inputs: RoundInputs) -> Update:
    """Raise InputError if the objective has no unique optimum."""
    with np.errstate(all="ignore"):
        return _RoundUpdate(state, reference, Responses(build_task(state), inputs)).compute_update()


class _RoundUpdate:
    """Each phase replaces `_state` and adds to `_decision`; the inputs are not modified."""

    def __init__(self, state: OptimizerState, reference: Reference | None, responses: Responses) -> None:
        self._parent, self._parent_reference, self._responses = state, reference, responses
        self._task, self._method = responses.task, get_method(state.settings)
        if state.frame is None:
            state, reference = start.build_frame(state, reference, responses)
        self._state = start.refresh_frame(state, responses)
        assert self._state.frame is not None and self._state.moments is not None
        self._frame, self._moments = self._state.frame, self._state.moments
        self._model = CurvatureModel(self._frame, reference, REPRODUCIBLE_ARITHMETIC)
        self._decision = Decision(uses_reference=reference is not None)
        self._step = np.zeros(self._task.dimension)
        self._row_count = responses.effective_row_count
        self._is_penalized = state.settings.l2 + state.settings.l1 > 0
        self._is_beyond_precision = False
        self._gap_estimate: float | None = None
        self._objective_estimate = 0.0
        self._is_approximate = self._task.row_source in (RowSource.PILOT, RowSource.SUMMARIES)
        self._diagnostics: WeightDiagnostics | None = None

    def compute_update(self) -> Update:
        if self._task.kind is RoundKind.RENEWAL:
            self._adopt_hessians()
            return self._stay_at(self._state.points[-1])
        self._update_state(
            round_count=self._state.round_count + 1,
            pooled_round_count=self._state.pooled_round_count + (self._task.kind is RoundKind.POOLED),
        )
        was_rejected = self._add_point()
        if self._task.row_source is RowSource.CHECK_SAMPLES:
            return self._check_samples()
        if start.has_unsafe_origin(self._frame.basis, self._moments):
            origin = self._state.accepted or self._state.points[0]
            self._state = start.restart_optimizer(self._state, "late splits need other origins", awaits_all=True)
            return self._stay_at(origin)
        if self._task.scoring_query and not self._responses.inputs.absent_splits:
            self._record_scoring_error(self._task.scoring_query)
        # An older point is verified with the reference that its certificate is relative to.
        if update := self._accept_points(self._state.points[:-1]):
            return update
        if self._task.is_hessian_new:
            self._take_hessians()
        elif self._task.frame is None:
            self._check_columns()
        if self._state.dependent_column is not None and not self._is_penalized:
            return self._refuse_dependent_column()
        if update := self._accept_points(self._state.points[-1:]):
            return update
        self._discard_speculation()
        update = self._await_slow_splits() or self._confirm_dependence() or self._restart_cold()
        return update or self._take_step(was_rejected)

    def _update_state(self, **changes: object) -> None:
        self._state = replace(self._state, **changes)

    def _decide(self, **changes: object) -> None:
        self._decision = replace(self._decision, **changes)

    def _add_point(self) -> bool:
        """Complete the pending sums, and append the best candidate. Return True if the step was rejected."""
        state, lengths = self._state, self._state.plan.lengths
        points = missing_splits.complete_sums(self._parent, self._frame, self._responses)
        if self._is_approximate and lengths and not self._responses.inputs.absent_splits:
            points = [missing_splits.replace_losses(points[-1], self._frame, self._responses)]
            self._update_state(accepted=points[0])
        if (selection := select_candidate(self._parent, self._frame, points, self._responses)) is None:
            self._update_state(points=points)
            return bool(lengths)
        index, point, pair = selection
        *older, newest = missing_splits.extend_points(points, replace(point, certificate=state.certificate))
        self._decide(candidate=index)
        self._update_state(
            points=[*older, replace(newest, scores=self._responses.sum_scores(index))],
            pairs=[*state.pairs, pair] if pair else state.pairs,
            max_length=line_search.resize_region(state, index) if pair and state.pooling_reason else state.max_length,
        )
        if pair and self._task.is_hessian_new and index == 0:
            base = self._responses.stack_terms(self._frame, len(self._task.candidates))
            curvature = compute_dot(pair.step, compute_total_change(self._frame, pair))
            self._update_state(movement_rate=float(base[:, Term.MOVEMENT].max()) / math.sqrt(max(curvature, 1e-100)))
        return False

    def _check_samples(self) -> Update:
        """Only the verdict leaves this round, so that later points do not depend on the check samples either."""
        (point,) = self._state.points
        gap_bound = convergence.bound_sampled_gap(self._model, point, self._responses) + self._bound_worst_case(point)
        gap_bound += self._bound_underflow_gap(point)
        reason = f"the check samples bound the gap only by {gap_bound:.2g}"
        if gap_bound <= GAP_TOLERANCE:
            class_fields = self._responses.stack_curvatures()[:, len(CurvatureField) + len(SamplingField) :]
            if not self._state.settings.gate or has_enough_rows(class_fields.sum(axis=0)):
                self._update_state(accepted=point)
                return self._finish_at(point, gap_bound)
            reason = "the samples have too few rows of one label for the release gate"
        self._state = phase.plan_read(self._state, reason)
        return self._stay_at(point)

    def _accept_points(self, points: list[Point]) -> Update | None:
        """Accept each complete point that lowers the objective. Return the final update if one is verified."""
        for point in (point for point in points if point.is_complete):
            start.check_classes(self._state.settings, self._moments)
            if (accepted := self._state.accepted) and compare_points(self._frame, [point], [accepted]) > 0:
                continue
            self._update_state(accepted=point)
            gap_bound = math.inf if self._is_approximate else convergence.bound_gap(self._model, point)
            if gap_bound > GAP_TOLERANCE:
                continue
            if (underflow_gap := self._bound_underflow_gap(point)) > GAP_TOLERANCE / 2:
                self._update_state(max_length=0.0)
                continue
            gap_bound += underflow_gap
            scoring_error = point.scoring_error
            if scoring_error is msgspec.UNSET:
                scoring_error = self._bound_worst_case(point)
            if gap_bound + scoring_error <= GAP_TOLERANCE:
                return self._finish_at(point, gap_bound + scoring_error)
            if point.scoring_error is msgspec.UNSET:
                return self._request_scoring(point, gap_bound)
            if scoring_error > GAP_TOLERANCE / 2 and (update := self._retry_scoring(point, gap_bound, scoring_error)):
                return update
        return None

    def _bound_worst_case(self, point: Point) -> float:
        return bound_worst_case(point.coefficients, self._moments, self._state.settings.offset is not None)

    def _bound_underflow_gap(self, point: Point) -> float:
        return precision.bound_underflow_gap(self._model, self._moments, self._compute_objective(point))

    def _sum_objective(self, point: Point) -> float:
        return float(self._compute_objective(point) * missing_splits.sum_terms(point)[Term.WEIGHT])

    def _request_scoring(self, point: Point, gap_bound: float) -> Update:
        sizes, worst_case = self._estimate_term_sizes(point), self._bound_worst_case(point)
        retry_count = self._state.large_scoring_error_count or 0
        ranks = self._state.column_ranks or range(len(self._state.feature_names))
        query = build_query(point.coefficients, sizes, ranks, worst_case, self._sum_objective(point), retry_count)
        curvatures = self._model.raw_diagonal + self._frame.penalty.l2
        shift_query = build_shift_query(point.coefficients, sizes, curvatures, self._compute_objective(point))
        self._state = planning.plan_scoring_round(self._state, point, replace(query, shift_query=shift_query))
        self._gap_estimate = gap_bound
        return self._stay_at(point)

    def _retry_scoring(self, point: Point, gap_bound: float, scoring_error: float) -> Update | None:
        """Quantize, or else measure more closely, or else take a further step, while that can help."""
        count = self._state.large_scoring_error_count or 0
        may_retry = count < _MAX_LARGE_SCORING_ERROR_COUNT or self._state.has_borderline_scoring_error
        if may_retry and (update := self._restart_quantized(point)):
            return update
        if (query := self._task.scoring_query) and not (query.measures_pairs or query.has_every_order):
            return self._request_scoring(point, gap_bound)
        if not may_retry or scoring_error > _MAX_RETRIED_SCORING_ERROR:
            self._update_state(max_length=0.0)
        return None

    def _estimate_term_sizes(self, point: Point) -> np.ndarray:
        """Rows count by their curvature, so that a saturated sentinel does not."""
        diagonal = self._model.raw_diagonal
        squares = diagonal / diagonal[-1] + np.append(self._frame.basis.origins, 0.0) ** 2
        offset_mean = None if self._state.settings.offset is None else self._moments.offset_mean
        return estimate_term_sizes(point.coefficients, squares, offset_mean)

    def _get_shift_answer(self, query: ScoringQuery) -> np.ndarray:
        """Return the largest part's result of `search_shifts` in this round.

        The steps between two retries return to the same optimum, so a retry adds random shifts to get other last bits.
        """
        if not query.shift_query:
            return np.zeros(2 * (self._task.dimension - 1))
        answer = np.asarray(self._responses.stack_curvatures()[self._responses.weights.argmax(), query.sum_count :])
        # The first two results are of the optimum, and of its quantization or its closer measurement.
        is_retry = (self._state.large_scoring_error_count or 0) > 2
        return add_random_shifts(query.shift_query, answer, self._state.round_count) if is_retry else answer

    def _restart_quantized(self, point: Point) -> Update | None:
        """The quantized point may have a slightly higher objective, so it can be accepted only as a new start.

        A point is quantized in its scoring round, unless a restart gave it.
        """
        state, query = self._state, self._task.scoring_query
        if not query or (point.is_start and state.large_scoring_error_count != 1):
            return None
        sizes, answer = self._estimate_term_sizes(point), self._get_shift_answer(query)
        quantized = quantize_coefficients(point.coefficients, sizes, self._moments, answer, self._frame.basis.origins)
        if np.array_equal(quantized, point.coefficients):
            return None
        reason = "the coefficients of discrete and integer columns are rounded, so that their terms add exactly"
        restarted = start.restart_optimizer(state, reason, awaits_all=True)
        self._state = replace(
            restarted,
            plan=replace(restarted.plan, candidates=[quantized]),
            known_objective=self._compute_loss(),
            pooling_reason=state.pooling_reason,
            rejected_step_count=state.rejected_step_count,
            large_scoring_error_count=state.large_scoring_error_count,
        )
        return self._stay_at(point)

    def _record_scoring_error(self, query: ScoringQuery) -> None:
        (point,) = self._state.points
        change = bound_measured_change(query, sum_rows(self._responses.stack_curvatures()))
        scoring_error = change / self._sum_objective(point)
        self._update_state(points=[replace(point, scoring_error=scoring_error)])
        if scoring_error > GAP_TOLERANCE / 2:
            self._update_state(large_scoring_error_count=(self._state.large_scoring_error_count or 0) + 1)
            if scoring_error < _MAX_BORDERLINE_SCORING_ERROR:
                self._update_state(has_borderline_scoring_error=True)

    def _finish_at(self, optimum: Point, gap_bound: float) -> Update:
        state, task = replace(self._state, points=[optimum], pairs=[]), self._task
        is_exact = self._responses.pools_every_split and not task.is_sampled
        if state.settings.standard_errors:
            changes_basis = standard_errors.needs_float64(self._model, self._moments)
            if changes_basis or not (is_exact and np.array_equal(task.candidates[0], optimum.coefficients)):
                reason = "standard errors need the Hessian at the optimum"
                self._state = planning.plan_awaited_round(state, optimum.coefficients, reason)
                if changes_basis:
                    self._decide(changes_basis=True)
                    self._change_basis()
                return self._stay_at(optimum)
        self._state, self._gap_estimate = state, gap_bound
        result = summarize_optimum(state, self._model, optimum, gap_bound)
        return self._stay_at(optimum, replace(result, is_sampled=task.row_source is RowSource.CHECK_SAMPLES))

    def _take_hessians(self) -> None:
        """Let the round's Hessians replace the reference where that is of use, and record what they prove."""
        task, lengths = self._task, self._state.plan.lengths
        assert task.frame is not None and task.hessian_point is not None
        requested, index = self._model.change_frame(task.frame), self._decision.candidate
        if not lengths or index is not None or self._model.reference is None:
            self._adopt_hessians()
        is_pooled, certificate, rounding = task.kind is RoundKind.POOLED, None, self._check_columns()
        if self._decision.adopts_hessians:
            self._drop_certificates()
            newton_point = task.hessian_point if self._responses.pools_every_split else None
            self._update_state(has_pooled=is_pooled, newton_point=newton_point)
            if self._method.uses_reference:
                self._update_state(pairs=[])
        responses, is_usable = self._responses.with_curvature, index is not None and not self._is_beyond_precision
        if is_usable and responses.workers and is_pooled == self._decision.adopts_hessians:
            certificate = convergence.build_certificate(
                responses, requested, self._model if is_pooled else None, rounding
            )
        *older, newest = self._state.points
        if np.array_equal(task.hessian_point, newest.coefficients):
            newest = replace(newest, sums={g: s * (np.arange(len(s)) != Term.MOVEMENT) for g, s in newest.sums.items()})
        elif newest.round_number < self._state.round_count:
            certificate = None  # This point's movement was measured from another Hessian point.
        points = [*older, replace(newest, certificate=certificate)]
        self._update_state(points=points, certificate=certificate, hessian_point=task.hessian_point)

    def _check_columns(self) -> GradientRounding:
        """Find columns that others reproduce, exactly or to within rounding."""
        state = self._state
        moments = self._moments if self._is_penalized and self._method.may_pool else None
        rounding, column = precision.assess_rounding(self._model, moments, self._row_count)
        self._is_beyond_precision = rounding.decrement > GAP_TOLERANCE / 4
        if rounding.null_directions and not self._responses.pools_every_row:
            self._update_state(
                rejected_step_count=max(state.rejected_step_count, EXACT_REJECTION_COUNT),
                pooling_reason=state.pooling_reason or "a column may be dependent",
                awaits_all=True,
            )
            return GradientRounding(math.inf)
        if self._is_beyond_precision and self._responses.pools_every_split:
            self._update_state(dependent_column=state.feature_names[column])
        return rounding

    def _refuse_dependent_column(self) -> Update:
        """A warm start may have saturated the only rows in which the columns differ, so it is discarded first."""
        if not self._state.has_carried_state:
            raise InputError(
                f"column {self._state.dependent_column!r} is a linear combination of other columns, so the "
                "optimum is not unique with l2 = 0: set l2 above 0, or remove the column"
            )
        self._update_state(max_length=0.0)
        return self._stay_at(self._state.points[-1])

    def _confirm_dependence(self) -> Update | None:
        """Without a penalty, a step along a dependent column is unbounded. Only all rows show whether it is one."""
        if self._is_penalized or not (self._is_beyond_precision and self._method.may_pool):
            return None
        origin = self._state.points[-1]
        self._state = planning.plan_awaited_round(self._state, origin.coefficients, "a column may be dependent")
        return self._stay_at(origin)

    def _adopt_hessians(self) -> None:
        if means := self._responses.average_hessians(self._frame):
            self._model = self._model.replace_hessians(means)
            self._decide(adopts_hessians=True)

    def _discard_speculation(self) -> None:
        """Drop the points that no estimate needs, and the rest too if they have proved worse than the accepted one."""
        points, accepted = self._state.points, self._state.accepted
        points = points[max((index for index, point in enumerate(points) if point.is_complete), default=0) :]
        is_worse = accepted is not None and compare_points(self._frame, points, [accepted]) > 0
        self._update_state(points=[accepted] if is_worse else points)

    def _drop_certificates(self) -> None:
        """They are relative to a reference that has been replaced."""
        points, accepted = [replace(p, certificate=None) for p in self._state.points], self._state.accepted
        self._update_state(points=points, accepted=accepted and replace(accepted, certificate=None), certificate=None)

    def _await_slow_splits(self) -> Update | None:
        """End the speculation once a split has missed too many rounds in a row."""
        state = self._state
        oldest = next((point for point in state.points if not point.is_complete), None)
        if state.awaits_all or oldest is None or state.round_count - oldest.round_number + 1 < _MAX_MISSED_ROUND_COUNT:
            return None
        if not self._method.may_pool:
            self._update_state(awaits_all=True)
            return None
        # The others' optimum may be far from everyone's, whereas a warm start was near it an hour ago.
        origin = (
            state.points[0] if state.points[0].is_start and state.points[0].coefficients.any() else state.points[-1]
        )
        self._state = planning.plan_awaited_round(state, origin.coefficients, "slow splits are awaited")
        return self._stay_at(origin)

    def _restart_cold(self) -> Update | None:
        """Start again from 0 if late splits show that the warm start is worse, or if the steps are blocked.

        An extreme row that a warm start or an extrapolation has saturated shows no curvature until a step has overshot
        it, whereas from 0 it guides every step. A restart cannot lower a scoring error.
        """
        state = self._state
        if not (state.is_warm or state.has_extrapolated) or state.accepted is None or self._task.frame is None:
            return None
        is_worse = state.is_warm and planning.is_cold_start_better(
            self._moments, state.accepted.coefficients, self._compute_objective(state.accepted)
        )
        if not is_worse and (state.max_length > _BLOCKED_LENGTH or state.large_scoring_error_count):
            return None
        reason = "the warm start is worse than a cold one" if is_worse else "an extreme row blocks the steps"
        restarted = start.restart_optimizer(state, reason, awaits_all=state.awaits_all, is_cold=True)
        self._state = replace(
            restarted,
            known_objective=self._compute_loss(),
            pooling_reason=state.pooling_reason,
            rejected_step_count=int(not is_worse),
            may_extrapolate=is_worse,
        )
        return self._stay_at(state.accepted)

    def _compute_loss(self) -> float | None:
        """Return the lowest exact objective so far."""
        accepted, known = self._state.accepted, self._state.known_objective
        if self._is_approximate and self._task.kind is not RoundKind.RENEWAL and self._parent.summary_phase:
            accepted = self._parent.summary_phase.exact_point
        if accepted is None:
            return known
        return min(self._compute_objective(accepted), known or math.inf)

    def _compute_objective(self, point: Point) -> float:
        value = missing_splits.estimate_value(self._frame, [point])
        return line_search.compute_objective(self._frame, point.coefficients, value)

    def _take_step(self, was_rejected: bool) -> Update:
        point = self._state.points[-1]
        value = missing_splits.estimate_value(self._frame, self._state.points)
        objective = line_search.compute_objective(self._frame, point.coefficients, value)
        self._decide(origin_round=point.round_number)
        if self._task.frame is None and planning.is_cold_start_better(self._moments, point.coefficients, objective):
            self._model = CurvatureModel(self._frame, None)
            self._state = planning.plan_cold_start(replace(self._state, is_warm=False), self._responses)
            self._decide(
                uses_reference=False, restarts_cold=True, intercept_shift=float(self._state.plan.candidates[0][-1])
            )
            return self._build_update(self._state.plan.candidates[0])
        is_new_reference = self._decision.adopts_hessians or (
            self._task.frame is None and self._decision.uses_reference
        )
        changes_basis = is_new_reference and (self._is_beyond_precision or precision.is_ill_conditioned(self._model))
        if changes_basis:
            self._decide(damping=precision.ILL_CONDITIONED_DAMPING, changes_basis=True)
        self._decide(raw_damping=precision.choose_raw_damping(self._model, self._row_count))
        pairs, local_steps = self._choose_pairs(objective), self._choose_exponents(point)
        quadratic = QuadraticModel(self._model, pairs, self._decision)
        step = compute_step(quadratic, point.coefficients, value.gradient, local_steps, self._decision)
        if not np.abs(step * np.append(self._frame.basis.scales, 1.0)).max() < start.MAX_COEFFICIENT:
            return self._refuse_unbounded_step(point)
        estimate = line_search.assess_step(quadratic, point.coefficients, value, step, local_steps is not None)
        has_moved = not np.array_equal(point.coefficients, self._task.points[-1])
        defers_average = estimate.best_length < 1 and has_moved and not self._state.has_deferred_average
        if defers_average or 0 < estimate.best_length < _BLOCKED_LENGTH:
            # The average is mostly noise. After this shorter step, the next one will not be.
            self._decide(exponents={}, corrects_secant=False)
            step, self._diagnostics = (
                compute_step(quadratic, point.coefficients, value.gradient, None, self._decision),
                None,
            )
            estimate = line_search.assess_step(quadratic, point.coefficients, value, step, False)
        self._update_state(has_deferred_average=defers_average)
        self._gap_estimate, self._objective_estimate = estimate.gap_estimate, estimate.objective
        self._state, shift = planning.plan_step(self._state, estimate, self._responses, was_rejected, changes_basis)
        self._decide(length=self._state.plan.lengths[0], intercept_shift=shift)
        self._step = step if self._decision.length else self._step
        if changes_basis:
            self._change_basis()
        return self._build_update(self._state.plan.candidates[0])

    def _change_basis(self) -> None:
        self._model = precision.improve_basis(self._model, self._is_beyond_precision)
        self._drop_certificates()
        self._update_state(has_pooled=False, newton_point=None)

    def _refuse_unbounded_step(self, origin: Point) -> Update:
        """A direction has no curvature. If the Hessian of all rows agrees, it separates the labels."""
        if self._method.may_pool and not planning.has_newton_step(self._state):
            self._state = planning.plan_awaited_round(self._state, origin.coefficients, "a direction has no curvature")
        else:
            self._update_state(max_length=0.0)
        self._decide(changes_basis=False)
        return self._stay_at(origin)

    def _choose_pairs(self, objective: float) -> list[SecantPair]:
        """Keep the newest pairs, as far back as they are short enough for one quadratic model to fit them all."""
        limit = line_search.LONG_STEP_GAP * objective if self._method.uses_reference else math.inf
        pairs: list[SecantPair] = []
        for pair in self._state.pairs[-(_PAIR_COUNT if self._method.uses_reference else _LBFGS_PAIR_COUNT) :]:
            curvature = compute_dot(pair.step, compute_total_change(self._frame, pair))
            pairs = [*pairs, pair] if 1e-24 * objective < curvature < limit else []
        self._update_state(pairs=pairs)
        self._decide(pair_count=len(pairs))
        if not self._method.uses_reference:
            scale = 1 / (self._frame.mean_curvature * self._task.dimension)
            if pairs:
                change = compute_total_change(self._frame, pairs[-1])
                scale = compute_dot(pairs[-1].step, change) / float(np.square(self._model.transform @ change).sum())
            self._decide(initial_scale=scale)
        return pairs

    def _choose_exponents(self, origin: Point) -> LocalSteps | None:
        index, responses = self._decision.candidate, self._responses.with_curvature
        if self._task.kind is not RoundKind.DETERMINANTAL or index is None or not responses.workers:
            return None
        if not np.array_equal(self._task.candidates[index], origin.coefficients):
            return None
        exponents, self._diagnostics = choose_exponents(self._frame, responses, self._method.exponent)
        # A pair holds the mean Hessian along its step, which is older than the workers' new ones.
        corrects_secant = self._decision.pair_count > 0 and not self._task.is_hessian_new
        self._decide(exponents=exponents, corrects_secant=corrects_secant)
        return LocalSteps(responses, index)

    def _stay_at(self, origin: Point, result: Convergence | None = None) -> Update:
        self._decide(origin_round=origin.round_number)
        return self._build_update(origin.coefficients, result)

    def _choose_rows(self) -> None:
        """Decide whether the next round uses the summaries, their check samples or the files."""
        state, has_step = self._state, self._objective_estimate != 0
        if self._task.row_source is RowSource.FILES:
            has_step = has_step and state.points[-1].round_number == state.round_count
            self._state = phase.plan_after_read(state, self._gap_estimate if has_step else None)
        elif self._task.row_source is RowSource.SUMMARIES and state.accepted is not None:
            has_failed = state.max_length <= _BLOCKED_LENGTH or self._compute_objective(state.accepted) < MIN_OBJECTIVE
            gap_estimate = self._gap_estimate if has_step and state.points[-1].is_complete else None
            self._state = phase.plan_after_summaries(state, gap_estimate, has_failed)

    def _build_update(self, point: np.ndarray, result: Convergence | None = None) -> Update:
        is_final = result is not None or self._task.kind is RoundKind.RENEWAL
        if not is_final:
            self._choose_rows()
        state, reference, blob, loss = self._state, self._model.reference, None, self._compute_loss()
        if reference is not self._parent_reference:
            blob = encode_value(reference) if reference else None
            state = replace(state, reference_digest=compute_digest(blob) if blob else None)
        failure = None if is_final else find_failure(state, self._model, loss)
        if failure and state.has_carried_state and self._task.row_source is not RowSource.PILOT:
            state, failure = start.discard_carried_state(state, loss), None
        is_exact = not self._responses.inputs.absent_splits and self._task.row_source in (None, RowSource.FILES)
        return Update(
            **msgspec.structs.asdict(result or Convergence()),
            state=state,
            reference=reference,
            reference_blob=blob,
            step=StepRecord(frame=self._frame, decision=self._decision, step=self._step),
            coefficients=point[:-1],
            intercept=float(point[-1]),
            loss=loss if is_final or is_exact else None,
            objective_estimate=self._objective_estimate,
            gap_estimate=self._gap_estimate,
            weights=self._diagnostics,
            failure=failure,
        )
