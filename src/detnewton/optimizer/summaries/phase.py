"""Which rows the next round uses while summaries stand in for splits.

    summaries -> ... -> check samples -> converged
        ^                     |
        +------ files <-------+

A read of the files verifies exactly, and replaces the summaries. If they do not help, ordinary rounds follow.
"""

from msgspec import UNSET
from msgspec.structs import replace

from detnewton.formats.reports import RoundKind
from detnewton.optimizer.accuracy.convergence import GAP_TOLERANCE
from detnewton.optimizer.state import OptimizerState, Plan
from detnewton.optimizer.task import RowSource

_MAX_ROUND_COUNT = 15
"""On the summaries of one read."""
_MIN_CONTRACTION = 20.0
"""Of the estimated gap from one read to the next. An ordinary round achieves as much."""


def plan_after_summaries(state: OptimizerState, gap_estimate: float | None, has_failed: bool) -> OptimizerState:
    """`state` plans a further step on the summaries. `gap_estimate` is None unless it is from a complete point."""
    phase = state.summary_phase
    assert phase
    if not has_failed and gap_estimate is not None and gap_estimate <= GAP_TOLERANCE:
        if state.settings.standard_errors:
            return plan_read(state, "standard errors need every row")
        return _change_rows(state, RowSource.CHECK_SAMPLES, "the check samples verify the summaries' optimum")
    if has_failed or state.round_count >= phase.anchor_round + _MAX_ROUND_COUNT:
        state = replace(state, plan=replace(state.plan, candidates=[phase.anchor]))
        state = _change_rows(state, RowSource.FILES, "the steps do not converge on the summaries")
        return replace(state, summary_phase=UNSET, abandoned_round_count=state.round_count)
    return state


def plan_read(state: OptimizerState, reason: str) -> OptimizerState:
    """Plan a read of the files at the first candidate."""
    return _change_rows(state, RowSource.FILES, reason)


def plan_after_read(state: OptimizerState, gap_estimate: float | None) -> OptimizerState:
    """`gap_estimate` is None unless the point that was read is accepted, and `state` plans a step from it."""
    phase = state.summary_phase
    assert phase
    if gap_estimate is None or not 0 < gap_estimate * _MIN_CONTRACTION <= phase.anchor_gap:
        return replace(state, summary_phase=UNSET)
    point = state.points[-1]
    phase = replace(
        phase,
        source=RowSource.SUMMARIES,
        anchor=point.coefficients,
        anchor_round=state.round_count,
        anchor_gap=gap_estimate,
        exact_point=replace(point, certificate=None),
    )
    return replace(state, summary_phase=phase)


def _change_rows(state: OptimizerState, source: RowSource, reason: str) -> OptimizerState:
    """Plan a pooled round at the first candidate. Of the sums so far, only exact ones remain comparable."""
    phase, candidates = state.summary_phase, state.plan.candidates[:1]
    assert phase
    return replace(
        state,
        summary_phase=replace(phase, source=source),
        plan=Plan(kind=RoundKind.POOLED, reason=reason, candidates=candidates, is_hessian_new=True, is_awaited=True),
        accepted=phase.exact_point,
        points=[],
        pairs=[],
        certificate=None,
        newton_point=None,
        dependent_column=None,
        max_length=1.0,
        gap_estimates=[],
    )
