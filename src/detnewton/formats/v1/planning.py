"""The next round's kind, and whether it waits for slow shards."""

import numpy as np

from detnewton.formats.v1.checkpoint import Checkpoint, Plan
from detnewton.formats.v1.convergence import GAP_TOLERANCE
from detnewton.formats.v1.messages import RoundKind
from detnewton.formats.v1.quasi_newton import compute_projection_weights
from detnewton.formats.v1.settings import Curvature
from detnewton.formats.v1.step import get_local_pairs
from detnewton.formats.v1.stragglers import get_slow_shards


def choose_round_kind(checkpoint: Checkpoint, pooling_reason: str | None, gap_estimate: float) -> tuple[RoundKind, str]:
    """`pooling_reason` is the evidence, if any, that the workers' estimates cannot support a step."""
    curvature = checkpoint.settings.curvature
    if curvature is Curvature.LBFGS:
        if gap_estimate < GAP_TOLERANCE:
            return RoundKind.POOLED, "curvature for the convergence check"
        return RoundKind.GRADIENT, f"curvature is {curvature}"
    if curvature is Curvature.REFERENCE_BFGS:
        if pooling_reason or checkpoint.reference_digest is None:
            return RoundKind.POOLED, pooling_reason or "there is no reference"
        if gap_estimate < 1e3 * GAP_TOLERANCE:
            return RoundKind.DETERMINANTAL, "curvature for the convergence check"
        return RoundKind.GRADIENT, f"curvature is {curvature}"
    if curvature is not Curvature.AUTO:
        kind = RoundKind.POOLED if curvature is Curvature.POOLED else RoundKind.DETERMINANTAL
        return kind, f"curvature is {curvature}"
    if pooling_reason:
        return RoundKind.POOLED, pooling_reason
    return RoundKind.DETERMINANTAL, "the workers' estimates support a step"


def plan_round(checkpoint: Checkpoint, steps: list[np.ndarray], pooling_reason: str | None, is_stalled: bool) -> Plan:
    gap_estimate = checkpoint.gap_estimates[-1] if checkpoint.gap_estimates else float("inf")
    candidates = [checkpoint.history[-1].coordinates - step for step in steps]
    slow_shards, was_awaited = get_slow_shards(checkpoint.stragglers), bool(checkpoint.stragglers.awaited_shards)
    is_auto = checkpoint.settings.curvature is Curvature.AUTO
    is_awaited = bool(slow_shards) and (gap_estimate < GAP_TOLERANCE or not is_auto or (was_awaited and is_stalled))
    if is_awaited and is_auto:
        # One wait yields the slow shards' curvature too, so later rounds can predict their gradient.
        pooling_reason = f"{len(slow_shards)} slow shards are awaited"
        if not was_awaited and checkpoint.warm_start is not None:
            # The others' optimum may be far off. It is evaluated too, as a pending point.
            candidates = [checkpoint.warm_start]
    elif slow_shards and was_awaited:
        # Pooling without the slow shards would discard their curvature.
        pooling_reason = None
    kind, reason = choose_round_kind(checkpoint, pooling_reason, gap_estimate)
    pairs = get_local_pairs(checkpoint.history) if len(candidates) == 1 and not is_awaited else []
    base_weights = compute_projection_weights(-steps[0], pairs).tolist()
    return Plan(kind=kind, reason=reason, candidates=candidates, base_weights=base_weights, is_awaited=is_awaited)
