"""The first checkpoint of a retrain, from the shards' announcements and the last published retrain."""

import math

import numpy as np
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.codec import FORMAT_VERSION
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import Curvature, RetrainSpec
from detnewton.model import Model
from detnewton.numerics.basis import Basis
from detnewton.retrain.coverage import ShardInfo
from detnewton.retrain.messages import ShardSummary
from detnewton.retrain.optimizer.checkpoint import Checkpoint, Plan, StragglerState
from detnewton.retrain.optimizer.planning import choose_round_kind

_MAX_VARIANCE_DISPARITY = 2.0
"""Limit on (mean over shards of a column's variance) times (mean of its inverse); 1 for identical shards."""
_MAX_LABEL_VARIANCE_SHARE = 0.1
"""Limit on the share of the label's variance that lies between shards; near 1 for shards sorted by label."""
_MAX_MARGIN_TERM = 1e15
_MAX_CENTER_SHIFT = 1.0
_MAX_SCALE_RATIO = 2.0
"""A carried reference is dropped when a column has moved or changed its scale by more than these."""


class _Moments:
    """Column moments of the announced shards, with features sorted by name."""

    def __init__(self, summaries: list[ShardSummary]) -> None:
        orders = {names: np.argsort(names) for names in {tuple(summary.feature_names) for summary in summaries}}
        shard_orders = [orders[tuple(summary.feature_names)] for summary in summaries]
        means, self.shard_variances, click_means, minima, maxima = (
            np.array([getattr(summary, field)[order] for summary, order in zip(summaries, shard_orders, strict=True)])
            for field in ("means", "variances", "click_means", "minima", "maxima")
        )
        weight_sums = np.array([summary.training_weight_sum for summary in summaries])
        click_shares = np.array([summary.click_weight_sum for summary in summaries]) / weight_sums.sum()
        self.shares = weight_sums / weight_sums.sum()
        self.click_rate = float(click_shares.sum())
        self.click_rate_variance = float(self.shares @ (click_shares / self.shares - self.click_rate) ** 2)
        self.offset_mean = float(self.shares @ [summary.offset_mean for summary in summaries])
        self.minima, self.maxima = minima.min(axis=0), maxima.max(axis=0)
        # Clipping makes the mean of a constant column exact.
        self.means = np.clip(self.shares @ means, self.minima, self.maxima)
        self.variances = self.shares @ (self.shard_variances + (means - self.means) ** 2)
        self.click_deviations = click_shares @ (click_means - self.means)


def compute_column_ranges(basis: Basis, minima: np.ndarray, maxima: np.ndarray) -> np.ndarray:
    ranges: np.ndarray = np.maximum(maxima - basis.centers, basis.centers - minima) / basis.scales
    return ranges


def initialize_checkpoint(
    spec: RetrainSpec,
    shards: list[ShardInfo],
    summaries: list[ShardSummary],
    *,
    initial_model: Model | None,
    published_model: Model | None,
    previous: Checkpoint | None,
) -> Checkpoint:
    """Raise InputError if the announced shards, which must have the same features, define no model."""
    settings = spec.settings
    summaries = [summary for summary in summaries if summary.training_weight_sum > 0]
    _check_classes(spec, summaries)
    feature_names, moments = summaries[0].feature_names, _Moments(summaries)
    # This scale gives every column the same penalized curvature at the cold start.
    penalty_variance = settings.l2 / (moments.click_rate * (1 - moments.click_rate))
    scales = np.sqrt(moments.variances + penalty_variance)
    basis = Basis(moments.means, np.where(scales > 0, scales, 1.0))

    carried = previous if initial_model and previous and _can_carry(previous, spec, feature_names, basis) else None
    if carried:
        basis = carried.basis
    shifts = (moments.means - basis.centers) / basis.scales
    click_moment = np.append(moments.click_deviations / basis.scales + moments.click_rate * shifts, moments.click_rate)
    cold_start = np.zeros(basis.dimension)
    cold_start[-1] = math.log(moments.click_rate / (1 - moments.click_rate)) - moments.offset_mean
    warm_start = _convert_model(initial_model, feature_names, basis, moments) if initial_model else None
    stragglers = previous.stragglers if previous else StragglerState()
    checkpoint = Checkpoint(
        format_version=FORMAT_VERSION,
        retrain_id=spec.compute_id(),
        snapshot=spec.snapshot,
        settings=settings,
        feature_names=feature_names,
        basis=basis,
        column_ranges=compute_column_ranges(basis, moments.minima, moments.maxima),
        click_rate=moments.click_rate,
        click_moment=click_moment,
        cold_start=cold_start,
        warm_start=warm_start,
        current_point=_convert_model(published_model, feature_names, basis, moments) if published_model else None,
        shards=shards,
        plan=Plan(
            kind=RoundKind.DETERMINANTAL, reason="", candidates=[cold_start if warm_start is None else warm_start]
        ),
        stragglers=StragglerState(
            negligible_shards=stragglers.negligible_shards, evidence_age=stragglers.evidence_age + 1
        ),
        gate_baseline=previous.gate_baseline if previous else None,
    )
    if carried and warm_start is not None:
        # The gradient vanished at the last optimum. If the features' distribution holds, only the clicks moved it.
        checkpoint = replace(
            checkpoint,
            predicted_gradient=carried.click_moment - click_moment,
            reference_digest=carried.reference_digest,
            leverages=carried.leverages,
            use_float64=carried.use_float64,
        )
    elif warm_start is None:
        # Every row has the same probability at the cold start, so the moments determine the gradient.
        checkpoint = replace(checkpoint, predicted_gradient=np.append(-click_moment[:-1], 0.0))
    pooling_reason = None if checkpoint.reference_digest else _find_disparity(moments, feature_names, penalty_variance)
    kind, reason = choose_round_kind(checkpoint, pooling_reason, math.inf)
    return replace(checkpoint, plan=replace(checkpoint.plan, kind=kind, reason=reason))


def _check_classes(spec: RetrainSpec, summaries: list[ShardSummary]) -> None:
    subject = f"snapshot {spec.snapshot!r}"
    if not summaries:
        raise InputError(f"{subject} has no training row with a positive sample weight")
    if not any(summary.click_weight_sum > 0 for summary in summaries):
        raise InputError(f"{subject} has no clicks: column {spec.settings.label!r} is 0 in every shard")
    if all(summary.click_weight_sum >= summary.training_weight_sum * (1 - 1e-12) for summary in summaries):
        raise InputError(f"{subject} has only clicks: column {spec.settings.label!r} is 1 in every shard")


def _can_carry(previous: Checkpoint, spec: RetrainSpec, feature_names: list[str], basis: Basis) -> bool:
    """Return whether the last retrain's reference still describes this objective."""
    if (
        previous.reference_digest is None
        or spec.settings.curvature not in (Curvature.AUTO, Curvature.REFERENCE_BFGS)
        or previous.settings.l2 != spec.settings.l2
        or set(previous.feature_names) != set(feature_names)
    ):
        return False
    return bool(
        np.all(np.abs(basis.centers - previous.basis.centers) <= _MAX_CENTER_SHIFT * basis.scales)
        and np.all(np.abs(np.log(basis.scales / previous.basis.scales)) <= math.log(_MAX_SCALE_RATIO))
    )


def _convert_model(model: Model, feature_names: list[str], basis: Basis, moments: _Moments) -> np.ndarray | None:
    """Match coefficients by name. A new feature starts at 0; a constant column's effect moves to the intercept.

    Return None if the model's margins on this data are so large that evaluating it could overflow.
    """
    by_name = dict(zip(model.feature_names, model.coefficients, strict=True))
    coefficients = np.array([by_name.get(name, 0.0) for name in sorted(feature_names)])
    limits = _MAX_MARGIN_TERM / (basis.scales + np.abs(basis.centers))
    if abs(model.intercept) > _MAX_MARGIN_TERM or np.any(np.abs(coefficients) > limits):
        return None
    point = basis.convert_from_raw(coefficients, model.intercept)
    point[:-1][(moments.minima == moments.maxima) & (moments.means == basis.centers)] = 0
    return point


def _find_disparity(moments: _Moments, feature_names: list[str], penalty_variance: float) -> str | None:
    """Return evidence that the shards' Hessians do not estimate the same matrix, if the moments show any."""
    label_variance_share = moments.click_rate_variance / (moments.click_rate * (1 - moments.click_rate))
    if label_variance_share > _MAX_LABEL_VARIANCE_SHARE:
        return f"the shard explains {label_variance_share:.0%} of the label's variance"
    variances = moments.shard_variances + penalty_variance + 1e-12 * moments.variances + 1e-300
    disparities = (moments.variances + penalty_variance) * (moments.shares @ (1 / variances))
    if disparities.max(initial=0) <= _MAX_VARIANCE_DISPARITY:
        return None
    name = sorted(feature_names)[disparities.argmax()]
    return f"the variance of column {name!r} differs between shards (disparity {disparities.max():.3g})"
