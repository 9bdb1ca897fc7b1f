"""The starting round, which is also the load: its state, and the frame that follows from its moments."""

import math

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.errors import InputError, MissingClassError
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import TrainingSettings
from detnewton.model import Model
from detnewton.numerics.moments import ColumnMoments, combine_moments
from detnewton.objective.basis import Basis, choose_origins
from detnewton.objective.origins import compute_origin_terms
from detnewton.objective.penalty import Penalty
from detnewton.optimizer.methods import get_method
from detnewton.optimizer.pooling_criteria import find_disparity
from detnewton.optimizer.reference import Reference
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.state import OptimizerState, Plan
from detnewton.optimizer.task import VACANT_SHARE, Frame, RowSource

MAX_COEFFICIENT = 1e60
"""With the largest cell and weight, the loss of such a model is still finite."""
_MAX_BASIS_RATIO = 10.0
"""A reference is carried while no column has moved by this many deviations, or changed its scale by this factor."""


def create_state(
    settings: TrainingSettings,
    feature_names: list[str],
    *,
    initial_model: Model | None,
    published_model: Model | None,
    previous: OptimizerState | None,
    model_feature_names: list[str] | None = None,
) -> OptimizerState:
    """`initial_model` is the warm start, and `previous` the state that the last published retrain left.

    `model_feature_names` are `feature_names` in the order of the model that will be published.
    """
    ranks = {name: rank for rank, name in enumerate(model_feature_names or feature_names)}
    start = _convert_model(initial_model, feature_names)
    carries_reference = start is not None and previous is not None and previous.feature_names == feature_names
    return OptimizerState(
        settings=settings,
        feature_names=feature_names,
        current_point=_convert_model(published_model, feature_names),
        column_ranks=UNSET if list(ranks) == feature_names else [ranks[name] for name in feature_names],
        plan=_plan_start(np.zeros(len(feature_names) + 1) if start is None else start, "the workers load their splits"),
        is_warm=start is not None,
        has_carried_state=start is not None,
        known_objective=_get_zero_objective(settings),
        reference_digest=previous.reference_digest if previous and carries_reference else None,
    )


def change_splits(state: OptimizerState, added: list[int], removed: list[int]) -> OptimizerState:
    """Change the splits that the objective includes. A sum stays valid only if it lacks all of them."""
    if state.frame is None or not (added or removed):
        return state
    start = state.points[0] if state.points else None
    if not (start and start.is_start) or start.is_complete or not set(removed) <= set(start.missing_splits):
        return restart_on_other_rows(state, "the included splits have changed")
    points = [
        replace(point, missing_splits=sorted(set(point.missing_splits).difference(removed).union(added)))
        for point in state.points
    ]
    return replace(state, points=points)


def restart_optimizer(
    state: OptimizerState, reason: str, *, awaits_all: bool = False, is_cold: bool = False
) -> OptimizerState:
    """Return to a starting round, at the best point so far or else at 0. The reference and summaries survive."""
    point = state.plan.candidates[0]
    if state.points:
        point = (state.accepted or state.points[0]).coefficients
    point, phase = np.zeros_like(point) if is_cold else point, state.summary_phase
    if phase:
        source = phase.source if phase.source is RowSource.PILOT else RowSource.SUMMARIES
        phase = replace(phase, source=source, exact_point=None, frame=state.frame or phase.frame)
    return OptimizerState(
        settings=state.settings,
        feature_names=state.feature_names,
        current_point=state.current_point,
        snapshot_query=state.snapshot_query,
        accepted_ranges=state.accepted_ranges,
        added_offset=state.added_offset,
        column_ranks=state.column_ranks,
        has_borderline_scoring_error=state.has_borderline_scoring_error,
        plan=replace(_plan_start(point, reason), is_awaited=awaits_all),
        is_warm=state.is_warm and not is_cold,
        has_carried_state=state.has_carried_state,
        known_objective=_get_zero_objective(state.settings),
        round_count=state.round_count,
        abandoned_round_count=state.abandoned_round_count,
        pooled_round_count=state.pooled_round_count,
        reference_digest=state.reference_digest,
        awaits_all=awaits_all,
        summary_phase=phase,
    )


def restart_on_other_rows(state: OptimizerState, reason: str) -> OptimizerState:
    """The rounds so far have minimized another objective, so they do not count towards `max_rounds`."""
    return replace(restart_optimizer(state, reason), abandoned_round_count=state.round_count)


def discard_carried_state(state: OptimizerState, loss: float | None) -> OptimizerState:
    """Return the state of a retrain without a warm start, with all of `max_rounds`. `loss` is the lowest so far."""
    return replace(
        restart_optimizer(state, "the warm start did not converge", is_cold=True),
        has_carried_state=False,
        discards_reference=True,
        known_objective=loss,
        abandoned_round_count=state.round_count,
        summary_phase=UNSET,
    )


def plan_renewal(state: OptimizerState) -> OptimizerState | None:
    """Return the state that asks for the Hessians which the workers hold, unless the reference already has them.

    Workers with summaries are always asked, because they refresh those at the point of a renewal.
    """
    if not get_method(state.settings).may_pool or (accepted := state.accepted) is None:
        return None
    if phase := state.summary_phase:
        phase = replace(phase, source=RowSource.SUMMARIES)
        state = replace(state, summary_phase=phase, hessian_point=accepted.coefficients)
    elif state.has_pooled:
        return None
    plan = Plan(kind=RoundKind.RENEWAL, reason="the next retrain's reference", candidates=[accepted.coefficients])
    return replace(state, plan=plan, points=[accepted])


def build_frame(
    state: OptimizerState, reference: Reference | None, responses: Responses
) -> tuple[OptimizerState, Reference | None]:
    """Combine the starting round's moments. Return the state with its frame, and the reference if it still fits."""
    sites = responses.summarize_sites()
    moments = combine_moments([site.moments for site in sites], len(state.feature_names))
    if not responses.inputs.absent_splits:
        check_classes(state.settings, moments)
    elif not sites:
        raise InputError("the splits that reported have no training row with a positive sample weight")
    click_rate = compute_click_rate(moments)
    penalty, mean_curvature = Penalty.from_settings(state.settings, moments), click_rate * (1 - click_rate)
    penalty_variances = penalty.l2[:-1] / mean_curvature
    basis = Basis.from_moments(moments, penalty_variances)
    groups, pooling_reason = [""], find_disparity(sites, penalty_variances, state.feature_names)
    if pooling_reason and len(sites) > 1:
        groups = list(responses.sum_site_weights())
        reasons = (find_disparity([site], penalty_variances, state.feature_names) for site in sites)
        pooling_reason = next(filter(None, reasons), "")
    is_usable = reference is not None and not state.discards_reference and list(reference.hessians) == groups
    if reference and is_usable and (carried := _carry_basis(reference, basis, moments)):
        basis, started = carried, np.flatnonzero(reference.basis.is_constant & ~basis.is_constant)
        if len(started) and not pooling_reason:
            pooling_reason = f"column {state.feature_names[started[0]]!r} was constant in the reference"
    else:
        reference = None
    frame = Frame(
        basis=basis,
        penalty=penalty,
        group_shares=dict.fromkeys(groups, 0.0),
        mean_curvature=mean_curvature,
        worker_count=sum(len(site.weights) for site in sites),
    )
    method = get_method(state.settings)
    if method.always_pools:
        pooling_reason = "l1 is set" if state.settings.l1 else f"curvature is {state.settings.curvature}"
    return replace(
        state, frame=frame, moments=moments, pooling_reason=(state.pooling_reason or pooling_reason) * method.may_pool
    ), reference


def refresh_frame(state: OptimizerState, responses: Responses) -> OptimizerState:
    """Take in the groups' present shares, and the moments of the splits that missed the starting round."""
    frame, moments = state.frame, state.moments
    assert frame is not None and moments is not None
    if responses.task.frame is not None and (late_moments := responses.combine_moments()):
        moments = combine_moments([moments, late_moments], len(state.feature_names))
        frame = replace(frame, penalty=Penalty.from_settings(state.settings, moments))
    weights = dict.fromkeys(frame.group_shares, 0.0)
    for site, weight in responses.sum_site_weights().items():
        weights[frame.get_group(site)] += weight
    shares = {group: max(VACANT_SHARE, weight / math.fsum(weights.values())) for group, weight in weights.items()}
    return replace(state, frame=replace(frame, group_shares=shares), moments=moments)


def has_unsafe_origin(basis: Basis, moments: ColumnMoments) -> bool:
    """Return whether the rows of `moments` hold values that subtracting the origin would round."""
    return bool((np.abs(basis.origins) > 1e3 * (np.abs(choose_origins(moments)) + 1)).any())


def compute_click_rate(moments: ColumnMoments) -> float:
    return min(max(moments.click_weight_sum / moments.weight_sum, 1e-12), 1 - 1e-12)


def check_classes(settings: TrainingSettings, moments: ColumnMoments) -> None:
    label, selection = settings.label, settings.describe_selection()
    if moments.weight_sum == 0:
        raise MissingClassError(f"the snapshot has no training row with a positive sample weight{selection}")
    if moments.click_weight_sum == 0:
        raise MissingClassError(f"the snapshot has no clicks{selection}: column {label!r} is 0 in every shard")
    if moments.click_weight_sum >= moments.weight_sum * (1 - 1e-12):
        raise MissingClassError(f"the snapshot has only clicks{selection}: column {label!r} is 1 in every shard")


def _get_zero_objective(settings: TrainingSettings) -> float | None:
    """Without offsets, the zero model's objective is the same on any data."""
    return math.log(2) if settings.offset is None and settings.negative_sampling_rate == 1 else None


def _plan_start(point: np.ndarray, reason: str) -> Plan:
    return Plan(kind=RoundKind.GRADIENT, reason=reason, candidates=[point])


def _convert_model(model: Model | None, feature_names: list[str]) -> np.ndarray | None:
    """Match coefficients by name; a new feature starts at 0. If the retrain has an encoding, `model` has it too."""
    if model is None:
        return None
    by_name = dict(zip(model.feature_names, model.coefficients, strict=True))
    point = np.array([*(by_name.get(name, 0.0) for name in feature_names), model.intercept])
    point -= compute_origin_terms(point, feature_names, model.encoding)
    return point if np.abs(point).max() < MAX_COEFFICIENT else None


def _carry_basis(reference: Reference, new: Basis, moments: ColumnMoments) -> Basis | None:
    """Return the basis in which `reference` describes rows with these moments, or None if a column has moved too far.

    A column that takes the new centre and scale keeps its correlations, unless it is constant in either snapshot.
    """
    old, is_precise = reference.basis, reference.transform is not None
    ratios = np.maximum(new.scales / old.scales, old.scales / new.scales)
    # An indicator's curvature follows its variance, whereas another column's variance may come from saturated rows.
    indicator_variances = (moments.maxima - moments.means) * (moments.means - moments.minima)
    is_rescaled = np.isclose(moments.variances, indicator_variances, atol=0) & (ratios > 1.2) & (not is_precise)
    is_kept = ~(old.is_constant | new.is_constant | is_rescaled)
    shifts = np.abs([new.centers - old.centers, (new.origins - old.origins) * is_precise]) / new.scales
    if np.vstack([shifts, ratios]).max(initial=0.0, where=is_kept) > _MAX_BASIS_RATIO:
        return None
    basis = Basis(
        np.where(is_kept & is_precise, old.origins, new.origins),
        np.where(is_kept, old.centers, new.centers),
        np.where(is_kept, old.scales, new.scales),
    )
    return None if has_unsafe_origin(basis, moments) else basis
