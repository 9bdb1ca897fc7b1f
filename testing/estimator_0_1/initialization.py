"""The first checkpoint of an hour, from the shards' moments and the last converged hour."""

import math

import numpy as np
from msgspec.structs import replace

from detnewton.formats.v1.basis import Basis
from detnewton.formats.v1.checkpoint import Checkpoint, Plan
from detnewton.formats.v1.planning import choose_round_kind
from detnewton.formats.v1.settings import Curvature, ShardInfo, TrainingSettings
from testing.estimator_0_1.worker import Shard

MAX_VARIANCE_DISPARITY = 2.0
MAX_LABEL_VARIANCE_SHARE = 0.1
MAX_MARGIN_TERM = 1e15
MAX_CENTER_SHIFT = 1.0
MAX_SCALE_RATIO = 2.0


class Moments:
    """Weighted column moments, of each shard and of all."""

    def __init__(self, shards: list[Shard]) -> None:
        weight_sums = np.array([shard.get_weights().sum() for shard in shards])
        self.shares = weight_sums / weight_sums.sum()
        self.shard_click_rates = np.array([np.average(shard.labels, weights=shard.get_weights()) for shard in shards])
        self.click_rate = float(self.shares @ self.shard_click_rates)
        self.offset_mean = sum(shard.get_weights() @ shard.get_offsets() for shard in shards) / weight_sums.sum()
        self.minima = np.min([shard.features.min(axis=0) for shard in shards], axis=0).astype(float)
        self.maxima = np.max([shard.features.max(axis=0) for shard in shards], axis=0).astype(float)
        means = np.array([np.average(shard.features, 0, shard.get_weights()) for shard in shards])
        # Clipping makes the mean of a constant column exact.
        means = np.clip(means, self.minima, self.maxima)
        self.means = np.clip(self.shares @ means, self.minima, self.maxima)
        self.shard_variances = np.array(
            [np.average((s.features - mean) ** 2, 0, s.get_weights()) for s, mean in zip(shards, means, strict=True)]
        )
        self.variances = self.shares @ (self.shard_variances + (means - self.means) ** 2)
        click_sum = sum((shard.get_weights() * shard.labels) @ (shard.features - self.means) for shard in shards)
        self.click_deviations = click_sum / weight_sums.sum()


def initialize_checkpoint(
    snapshot: str, shards: dict[str, Shard], settings: TrainingSettings, previous: Checkpoint | None
) -> Checkpoint:
    """`previous` is the converged checkpoint to start from, which has the same features."""
    moments = Moments(list(shards.values()))
    label_variance = moments.click_rate * (1 - moments.click_rate)
    scales = np.sqrt(moments.variances + settings.l2 / label_variance)
    basis = Basis(moments.means, np.where(scales > 0, scales, 1.0))
    carried = previous if previous and _can_carry(previous, basis) else None
    basis = carried.basis if carried else basis
    shifts = (moments.means - basis.centers) / basis.scales
    click_moment = np.append(moments.click_deviations / basis.scales + moments.click_rate * shifts, moments.click_rate)
    cold_start = np.zeros(basis.dimension)
    cold_start[-1] = math.log(moments.click_rate / (1 - moments.click_rate)) - moments.offset_mean
    warm_start = _convert_optimum(previous, basis, moments) if previous else None
    checkpoint = Checkpoint(
        format_version=1,
        retrain_id=snapshot,
        snapshot=snapshot,
        settings=settings,
        feature_names=[f"x{index:05d}" for index in range(len(scales))],
        basis=basis,
        column_ranges=np.maximum(moments.maxima - basis.centers, basis.centers - moments.minima) / basis.scales,
        click_rate=moments.click_rate,
        click_moment=click_moment,
        cold_start=cold_start,
        warm_start=warm_start,
        current_point=None,
        shards=[_describe_shard(name, shard) for name, shard in shards.items()],
        plan=None,
        predicted_gradient=np.append(-click_moment[:-1], 0.0) if warm_start is None else None,
    )
    if carried and warm_start is not None:
        checkpoint = replace(
            checkpoint,
            predicted_gradient=carried.click_moment - click_moment,
            reference_digest=carried.reference_digest,
            leverages=carried.leverages,
            use_float64=carried.use_float64,
        )
    pooling_reason = None if checkpoint.reference_digest else _find_disparity(moments, settings.l2)
    kind, reason = choose_round_kind(checkpoint, pooling_reason, math.inf)
    start = cold_start if warm_start is None else warm_start
    return replace(checkpoint, plan=Plan(kind=kind, reason=reason, candidates=[start]))


def _describe_shard(name: str, shard: Shard) -> ShardInfo:
    weights = shard.get_weights()
    return ShardInfo(
        shard=name,
        site=shard.site,
        row_count=len(weights),
        training_row_count=len(weights),
        weight_sum=float(weights.sum()),
        training_weight_sum=float(weights.sum()),
        click_weight_sum=float(weights @ shard.labels),
    )


def _can_carry(previous: Checkpoint, basis: Basis) -> bool:
    """Return whether the last hour's reference still describes this objective."""
    return bool(
        previous.reference_digest is not None
        and previous.settings.curvature in (Curvature.AUTO, Curvature.REFERENCE_BFGS)
        and np.all(np.abs(basis.centers - previous.basis.centers) <= MAX_CENTER_SHIFT * basis.scales)
        and np.all(np.abs(np.log(basis.scales / previous.basis.scales)) <= math.log(MAX_SCALE_RATIO))
    )


def _convert_optimum(previous: Checkpoint, basis: Basis, moments: Moments) -> np.ndarray | None:
    """Return the last optimum in `basis`, or None if its margins on this data could overflow."""
    coefficients, intercept = previous.basis.convert_to_raw(previous.plan.candidates[0])
    if np.abs(np.append(coefficients * (basis.scales + np.abs(basis.centers)), intercept)).max() > MAX_MARGIN_TERM:
        return None
    point = np.append(coefficients * basis.scales, intercept + coefficients @ basis.centers)
    point[:-1][(moments.minima == moments.maxima) & (moments.means == basis.centers)] = 0
    return point


def _find_disparity(moments: Moments, l2: float) -> str | None:
    """Return evidence that the shards' Hessians do not estimate the same matrix, if the moments show any."""
    label_variance = moments.click_rate * (1 - moments.click_rate)
    between_variance = moments.shares @ (moments.shard_click_rates - moments.click_rate) ** 2
    if between_variance > MAX_LABEL_VARIANCE_SHARE * label_variance:
        return "the click rate differs between shards"
    variances = moments.shard_variances + l2 / label_variance + 1e-12 * moments.variances + 1e-300
    disparities = (moments.variances + l2 / label_variance) * (moments.shares @ (1 / variances))
    return "a column's variance differs between shards" if disparities.max() > MAX_VARIANCE_DISPARITY else None
