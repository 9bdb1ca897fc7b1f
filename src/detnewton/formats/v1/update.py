"""One round of the optimizer: from a checkpoint and the accepted contributions to the next checkpoint."""

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.v1 import anchors, convergence, evidence, ladder, planning, stragglers
from detnewton.formats.v1.checkpoint import Checkpoint, Plan, Point
from detnewton.formats.v1.gate import compute_entropy, sum_scores_by_site
from detnewton.formats.v1.linear_solver import (
    FLOAT32_TOLERANCE_LIMIT,
    CholeskySolver,
    factor_reference,
    unpack_symmetric,
)
from detnewton.formats.v1.messages import CandidateScalar, Reference, RoundKind, Scalar
from detnewton.formats.v1.request import uses_reference
from detnewton.formats.v1.responses import Responses
from detnewton.formats.v1.settings import Curvature
from detnewton.formats.v1.step import compute_determinant_weights, compute_step
from detnewton.formats.v1.weights import WeightDiagnostics
from detnewton.numerics.summation import compute_dot

_BFGS_PAIR_COUNT = 20
_SINGULAR_TOLERANCE = 5e-11


class Update(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    checkpoint: Checkpoint
    reference: Reference | None
    """The one that `checkpoint` names."""
    point: Point
    """The verified optimum, or else the newest accepted point."""
    step: np.ndarray
    """The new version's model is `point` minus this."""
    weights: WeightDiagnostics | None


class RoundUpdater:
    """Computes one `Update`. Each phase replaces `_checkpoint`; the inputs are not modified."""

    def __init__(
        self, checkpoint: Checkpoint, reference: Reference | None, responses: Responses, request_weight_sum: float
    ) -> None:
        """`checkpoint` holds the shard table at the round's close, and `request_weight_sum` is from its opening."""
        self._checkpoint = checkpoint
        self._reference = reference
        self._responses = responses
        self._request_weight_sum = request_weight_sum
        self._kind = checkpoint.plan.kind
        self._uses_reference = uses_reference(checkpoint)
        self._penalty = checkpoint.compute_penalty()
        self._solver = factor_reference(reference, self._penalty) if reference else None
        self._weights: np.ndarray | None = None
        self._diagnostics: WeightDiagnostics | None = None

    def compute_update(self, request_digest: str) -> Update:
        """Raise InputError if the objective has no unique optimum."""
        self._record_reporters()
        if update := self._find_optimum(self._checkpoint.history):
            return update
        index, loss_changes = self._accept_candidate()
        if self._kind is RoundKind.POOLED:
            self._pool_hessians(request_digest)
        if index is None and not (self._checkpoint.plan.is_awaited and self._kind is RoundKind.POOLED):
            return self._plan_shorter_step(loss_changes)
        step, blend = compute_step(self._checkpoint, self._responses, index or 0, self._weights, self._solver)
        self._diagnostics = self._diagnostics and replace(self._diagnostics, blend=blend)
        if index == 0:
            self._record_curvature()
        self._record_gap_estimate(index or 0, step)
        return self._find_optimum(self._checkpoint.history[-1:]) or self._plan_next_step(step)

    def _record_reporters(self) -> None:
        checkpoint, responses = self._checkpoint, self._responses
        checkpoint = replace(checkpoint, history=anchors.complete_sums(checkpoint, responses))
        absent = [
            info.shard for info in checkpoint.get_declared_shards() if info.shard not in responses.reported_shards
        ]
        leverages = dict(checkpoint.leverages)
        for shard, leverage in zip(responses.shards, responses.get_scalar(Scalar.LEVERAGE).tolist(), strict=True):
            if leverage > 0:
                leverages[shard] = leverage
        self._checkpoint = replace(
            checkpoint,
            round_count=checkpoint.round_count + 1,
            pooled_round_count=checkpoint.pooled_round_count + (self._kind is RoundKind.POOLED),
            stragglers=stragglers.record_absences(checkpoint, absent),
            leverages=leverages,
            predicted_gradient=None,
        )
        if self._kind is RoundKind.DETERMINANTAL and checkpoint.settings.curvature is not Curvature.REFERENCE_BFGS:
            self._weights, self._diagnostics = compute_determinant_weights(responses, checkpoint.settings.curvature)
            if not self._uses_reference:
                self._checkpoint = replace(self._checkpoint, use_float64=convergence.needs_float64(responses))

    def _accept_candidate(self) -> tuple[int | None, list[float]]:
        """Append the best candidate to the history. Return its index, or None if all raise the loss too much."""
        checkpoint, candidates = self._checkpoint, self._responses.task.candidates
        history, index, loss_changes = checkpoint.history, 0, []
        if history:
            if np.array_equal(candidates[0], history[-1].coordinates):
                return 0, []
            loss_changes = [
                anchors.estimate_loss_change(history[-1], self._responses, index, self._penalty)
                for index in range(len(candidates))
            ]
            index = ladder.select_candidate(checkpoint, loss_changes)
            if loss_changes[index] > ladder.compute_loss_tolerance(checkpoint):
                return None, loss_changes
        point = anchors.build_point(checkpoint, self._responses, index, self._solver if self._uses_reference else None)
        is_quasi_newton = checkpoint.settings.curvature in (Curvature.LBFGS, Curvature.REFERENCE_BFGS)
        retained_count = _BFGS_PAIR_COUNT if is_quasi_newton else anchors.PENDING_POINT_COUNT
        self._checkpoint = replace(checkpoint, history=[*history[-retained_count:], point])
        return index, loss_changes

    def _pool_hessians(self, request_digest: str) -> None:
        responses, hessian_sum = self._responses, self._responses.sum_hessians()
        hessian = unpack_symmetric(hessian_sum / responses.weight_sum, len(self._penalty))
        self._solver = CholeskySolver(hessian, self._penalty)
        self._reference = Reference(
            format_version=1,
            pooling_id=request_digest,
            shards=responses.shards,
            weight_sum=responses.weight_sum,
            hessian_sum=hessian_sum,
            damping=self._solver.damping,
        )
        tolerances = self._solver.compute_tolerances()
        self._checkpoint = replace(
            self._checkpoint,
            reference_digest=compute_digest(encode_value(self._reference)),
            leverages={},
            use_float64=bool(tolerances.min() < FLOAT32_TOLERANCE_LIMIT),
            history=[replace(point, curvature_floor=0.0, is_pooling_point=False) for point in self._checkpoint.history],
            gap_estimates=[],
        )
        is_complete = self._checkpoint.history[-1].is_anchor
        is_singular = responses.task.use_float64 and tolerances[:-1].min(initial=1.0) < _SINGULAR_TOLERANCE
        if is_singular and is_complete and responses.task.l2 == 0:
            index = tolerances[:-1].argmin()
            raise InputError(
                f"column {sorted(self._checkpoint.feature_names)[index]!r} is a linear combination of other columns, "
                "so the optimum is not unique with l2 = 0: set l2 above 0, or remove the column"
            )

    @property
    def _lacks_precision(self) -> bool:
        return self._checkpoint.use_float64 and not self._responses.task.use_float64

    def _record_curvature(self) -> None:
        """Store with the newest point what this round's Hessians prove about it."""
        checkpoint, responses = self._checkpoint, self._responses
        point = checkpoint.history[-1]
        if self._kind is RoundKind.GRADIENT or self._lacks_precision:
            return
        if self._kind is RoundKind.POOLED:
            floor = convergence.compute_pooled_floor(checkpoint, responses)
            point = replace(point, curvature_floor=floor, is_pooling_point=True)
        elif self._reference is not None:
            floor = convergence.compute_reference_floor(
                checkpoint, responses, self._reference, self._request_weight_sum
            )
            point = replace(point, curvature_floor=max(floor, point.curvature_floor))
        else:
            point = replace(point, local_bound=convergence.compute_local_bound(checkpoint, responses))
        point = replace(point, scores=sum_scores_by_site(checkpoint, responses))
        self._checkpoint = replace(checkpoint, history=[*checkpoint.history[:-1], point])

    def _record_gap_estimate(self, index: int, step: np.ndarray) -> None:
        checkpoint, responses = self._checkpoint, self._responses
        point = checkpoint.history[-1]
        decrement = abs(compute_dot(point.gradient, step))
        if self._kind is RoundKind.DETERMINANTAL and not self._uses_reference:
            if responses.task.base_gradient is None:
                return
            decrement = compute_dot(responses.shares, responses.get_candidate_scalar(index, CandidateScalar.DECREMENT))
        gap_estimate = decrement / (2 * max(point.loss, 1e-100))
        self._checkpoint = replace(checkpoint, gap_estimates=[*checkpoint.gap_estimates, gap_estimate])

    def _find_optimum(self, points: list[Point]) -> Update | None:
        for point in reversed(points):
            gap_bound = convergence.verify_convergence(self._checkpoint, point, self._solver)
            if gap_bound is not None:
                return self._build_update(self._finish_at(point, gap_bound), point, np.zeros_like(point.coordinates))
        return None

    def _finish_at(self, optimum: Point, gap_bound: float) -> Checkpoint:
        checkpoint, reason = self._checkpoint, "standard errors need the Hessian at the optimum"
        declared_shards = {info.shard for info in checkpoint.get_declared_shards() if info.training_weight_sum > 0}
        has_every_hessian = self._reference is not None and set(self._reference.shards) == declared_shards
        if checkpoint.settings.standard_errors and not (optimum.is_pooling_point and has_every_hessian):
            plan = Plan(
                kind=RoundKind.POOLED,
                reason=reason,
                candidates=[optimum.coordinates],
                base_weights=[1.0],
                is_awaited=True,
            )
            return replace(checkpoint, plan=plan, history=[replace(optimum, local_bound=None, curvature_floor=0.0)])
        return replace(
            checkpoint,
            plan=Plan(kind=self._kind, reason="converged", candidates=[optimum.coordinates]),
            history=[optimum],
            gap_bound=gap_bound,
            stragglers=stragglers.record_influence(checkpoint, optimum),
        )

    def _plan_shorter_step(self, loss_changes: list[float]) -> Update:
        index = int(np.argmin(loss_changes))
        rejected = self._responses.task.candidates[index]
        steps = ladder.build_backtracking_ladder(self._checkpoint, rejected, loss_changes[index])
        # A rejected round counts as one without progress.
        estimates = self._checkpoint.gap_estimates
        self._checkpoint = replace(self._checkpoint, gap_estimates=[*estimates, *estimates[-1:]])
        reason = (
            "the step raised the loss"
            if self._reference is not None
            else evidence.find_disagreement(self._responses, self._diagnostics, has_reference=False)
        )
        return self._plan_round(steps, reason or evidence.find_slow_progress(self._checkpoint), is_stalled=True)

    def _plan_next_step(self, step: np.ndarray) -> Update:
        checkpoint, responses = self._checkpoint, self._responses
        disagreement = evidence.find_disagreement(responses, self._diagnostics, self._uses_reference)
        is_warm_start = checkpoint.round_count == 1 and checkpoint.warm_start is not None
        if is_warm_start and checkpoint.history[-1].loss > 1.2 * compute_entropy(checkpoint.click_rate):
            return self._restart_cold(disagreement)
        solved_locally = self._reference is None and self._kind is RoundKind.DETERMINANTAL
        if solved_locally and disagreement and checkpoint.settings.curvature is Curvature.AUTO:
            steps = [np.zeros_like(step)]
        elif solved_locally and responses.task.base_gradient is None:
            steps = ladder.build_local_ladder(checkpoint, responses, step)
        else:
            steps = ladder.build_ladder(checkpoint, step)
        slow_progress = evidence.find_slow_progress(checkpoint)
        reason = disagreement or slow_progress or evidence.find_unfit_reference(checkpoint)
        if self._lacks_precision and not solved_locally:
            reason = "nearly collinear columns need a float64 Hessian"
        return self._plan_round(steps, reason, is_stalled=bool(slow_progress))

    def _restart_cold(self, pooling_reason: str | None) -> Update:
        """The warm start is worse than the intercept alone."""
        point = self._checkpoint.history[-1]
        self._reference = None
        checkpoint = replace(
            self._checkpoint, history=[], warm_start=None, gap_estimates=[], reference_digest=None, leverages={}
        )
        if self._kind is RoundKind.POOLED or self._uses_reference:
            pooling_reason = "the warm start is worse than a cold start"
        kind, reason = planning.choose_round_kind(checkpoint, pooling_reason, float("inf"))
        step = point.coordinates - checkpoint.cold_start
        plan = Plan(kind=kind, reason=reason, candidates=[checkpoint.cold_start])
        return self._build_update(replace(checkpoint, plan=plan), point, step)

    def _plan_round(self, steps: list[np.ndarray], pooling_reason: str | None, is_stalled: bool) -> Update:
        point = self._checkpoint.history[-1]
        plan = planning.plan_round(self._checkpoint, steps, pooling_reason, is_stalled)
        step = point.coordinates - plan.candidates[0] if plan.candidates[0] is self._checkpoint.warm_start else steps[0]
        return self._build_update(replace(self._checkpoint, plan=plan), point, step)

    def _build_update(self, checkpoint: Checkpoint, point: Point, step: np.ndarray) -> Update:
        return Update(
            checkpoint=checkpoint, reference=self._reference, point=point, step=step, weights=self._diagnostics
        )
