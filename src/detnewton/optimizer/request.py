"""The task that a state calls for."""

import math

from msgspec import UNSET, UnsetType

from detnewton.formats.reports import RoundKind
from detnewton.numerics.moments import ColumnMoments
from detnewton.optimizer.methods import get_method
from detnewton.optimizer.start import compute_click_rate
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.task import PendingPoint, RoundTask, RowSource, SummaryQuery

EXACT_REJECTION_COUNT = 2
"""From this many rejected steps on, the retrain is damped Newton on the pooled Hessian of every row."""


def compute_score_center(moments: ColumnMoments) -> float:
    click_rate = compute_click_rate(moments)
    return math.log(click_rate / (1 - click_rate))


def build_task(state: OptimizerState) -> RoundTask:
    plan, settings = state.plan, state.settings
    query: SummaryQuery | UnsetType = UNSET
    if phase := state.summary_phase:
        query = SummaryQuery(phase.source, settings.window, None if state.frame else phase.frame)
    if state.frame is None or state.moments is None:
        return RoundTask(
            kind=plan.kind, candidates=plan.candidates, snapshot_query=state.snapshot_query, summary_query=query
        )
    has_score_ages = bool(state.snapshot_query and state.snapshot_query.score_ages)
    is_scored = (
        settings.gate or settings.holdout_fraction > 0 or has_score_ages
    ) and plan.kind is not RoundKind.RENEWAL
    return RoundTask(
        kind=plan.kind,
        candidates=plan.candidates,
        base=state.points[-1].coefficients if plan.lengths else plan.candidates[0],
        frame=state.frame,
        pending=[
            PendingPoint(p.coefficients, p.missing_splits, p.certificate.point if p.certificate else None, p.is_start)
            for p in state.points
            if not p.is_complete
        ],
        hessian_point=plan.candidates[0] if plan.is_hessian_new else state.hessian_point,
        is_hessian_new=plan.is_hessian_new,
        is_sampled=state.rejected_step_count < EXACT_REJECTION_COUNT
        and not (settings.standard_errors and (state.awaits_all or (phase and phase.source is RowSource.FILES)))
        and not (phase and phase.source is RowSource.CHECK_SAMPLES),
        is_coarse=plan.is_coarse,
        hessian_senders=plan.hessian_senders,
        targets=plan.targets,
        corrects_bias=get_method(settings).corrects_bias,
        current_point=state.current_point if is_scored else None,
        score_center=compute_score_center(state.moments) if is_scored else None,
        held_out_unit=state.moments.weight_sum if settings.holdout_fraction > 0 else None,
        snapshot_query=state.snapshot_query,
        accepted_ranges=state.accepted_ranges,
        added_offset=state.added_offset,
        scoring_query=plan.scoring_query,
        summary_query=query,
    )
