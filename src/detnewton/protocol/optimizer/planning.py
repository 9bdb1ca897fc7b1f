"""The policy: the next round's kind and step-size ladder, and whether it waits for slow shards."""

import math

import numpy as np

from detnewton.numerics.quasi_newton import compute_projection_weights
from detnewton.numerics.summation import compute_dot
from detnewton.protocol.optimizer.checkpoint import Checkpoint, Plan
from detnewton.protocol.optimizer.convergence import GAP_TOLERANCE, MAX_MARGIN_CHANGE, needs_float64
from detnewton.protocol.optimizer.responses import Responses
from detnewton.protocol.optimizer.step import get_local_pairs
from detnewton.protocol.optimizer.stragglers import get_slow_shards
from detnewton.protocol.reports import RoundKind, WeightDiagnostics
from detnewton.protocol.settings import Curvature
from detnewton.protocol.task import RETAINED_SHARE, Scalar

LONG_STEP_GAP = 5e-3
"""Above this estimated gap, the Hessian changes too much over one step to be reused."""
REPOOLING_GAP = 2e-4
"""A reference serves later hours too, so pooling continues until it is taken this near the optimum."""
_MAX_LOG_DETERMINANT_DEVIATION = 10.0
_MIN_RELATIVE_EIGENVALUE = 0.2
_MAX_CONTRACTION = 0.1
_MAX_REFERENCE_ROUND_COUNT = 6.8
"""A reference is renewed when it is on course to need more rounds than this."""
_LONG_STEP_LADDER = (1.15, 0.85, 1.5, 0.5)
_COLD_STEP_LADDER = (0.8, 1.0, 0.6, 0.3)
_BACKTRACKING_LADDER = (1.0, 0.3, 0.05)
_OUTLIER_LADDER = (1.0, 4.0, 16.0)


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


def find_disagreement(responses: Responses, diagnostics: WeightDiagnostics | None, has_reference: bool) -> str | None:
    """Return evidence that the workers' estimates are not estimates of one matrix."""
    if diagnostics is None:
        return None
    if not has_reference:
        if diagnostics.log_determinant_deviation > _MAX_LOG_DETERMINANT_DEVIATION:
            return f"log-determinants have standard deviation {diagnostics.log_determinant_deviation:.3g}"
        if responses.task.l2 == 0 and needs_float64(responses):
            return "the workers' Hessians are nearly singular, and l2 is 0"
        return None
    shares = responses.shares * responses.get_scalar(Scalar.HAS_OWN_PART)
    if shares.sum() < 0.5:
        return f"workers with {1 - shares.sum():.0%} of the data lack their part of the reference"
    eigenvalue = RETAINED_SHARE + compute_dot(shares, responses.get_scalar(Scalar.SMALLEST_EIGENVALUE)) / shares.sum()
    if eigenvalue < _MIN_RELATIVE_EIGENVALUE:
        return f"the reference is stale (smallest relative eigenvalue {eigenvalue:.2f} on average)"
    return None


def find_slow_progress(checkpoint: Checkpoint) -> str | None:
    # With absent shards, an estimate also jumps when a sum is completed, so progress is judged over more rounds.
    estimates, window = checkpoint.gap_estimates, 2 if checkpoint.history[-1].is_anchor else 3
    if len(estimates) <= window:
        return None
    earlier, latest = estimates[-1 - window], estimates[-1]
    if latest <= earlier * (1.0 if earlier > LONG_STEP_GAP else _MAX_CONTRACTION):
        if checkpoint.reference_digest is None or not checkpoint.history[-1].is_anchor or latest < GAP_TOLERANCE:
            return None
        remaining_count = window * math.log(GAP_TOLERANCE / 3 / latest) / math.log(0.999 * latest / earlier)
        if len(estimates) + remaining_count <= _MAX_REFERENCE_ROUND_COUNT:
            return None
    elif latest < GAP_TOLERANCE and not checkpoint.history[-1].is_anchor:
        return None
    return f"the gap estimate went from {earlier:.2g} to {latest:.2g} in {window} rounds"


def select_candidate(checkpoint: Checkpoint, loss_changes: list[float]) -> int:
    """Return the best candidate's index. The Hessians belong to the first, so it wins if it is nearly as good."""
    best_index = int(np.argmin(loss_changes))
    required_change = loss_changes[best_index] * (0.9 if checkpoint.plan.kind is RoundKind.POOLED else 1.0)
    return 0 if loss_changes[0] <= required_change + 1e-14 * checkpoint.history[-1].loss else best_index


def compute_loss_tolerance(checkpoint: Checkpoint) -> float:
    """Return the rise of the loss above which a candidate is rejected."""
    history = checkpoint.history
    tolerance = GAP_TOLERANCE / 2 * history[-1].loss
    if checkpoint.plan.kind is RoundKind.DETERMINANTAL and checkpoint.reference_digest is None and len(history) > 1:
        # A one-exchange step improves on the point before the last, so the loss may rise in between.
        tolerance += max(0.0, history[-2].loss - history[-1].loss) / 2
    return tolerance


def build_ladder(checkpoint: Checkpoint, step: np.ndarray) -> list[np.ndarray]:
    """Return the steps to evaluate next, the most likely first."""
    point = checkpoint.history[-1]
    decrement = compute_dot(point.gradient, step)
    if decrement > 2 * point.loss:
        # The quadratic model predicts a negative loss.
        step, decrement = step * (2 * point.loss / decrement), 2 * point.loss
    if decrement <= 2 * LONG_STEP_GAP * point.loss:
        # Where one extreme row dominates a column's curvature, a Newton step moves its margin by only about 1.
        has_outlier = np.max(np.abs(step[:-1]) * checkpoint.column_ranges, initial=0.0) > MAX_MARGIN_CHANGE
        is_creeping = has_outlier and decrement < 1e3 * GAP_TOLERANCE * point.loss
        return [size * step for size in _OUTLIER_LADDER] if is_creeping else [step]
    if not np.array_equal(point.coordinates, checkpoint.cold_start):
        return [size * step for size in _LONG_STEP_LADDER]
    # Spreading the margins raises the mean probability of a rare class, so the intercept falls by half their variance.
    rate = checkpoint.click_rate
    intercept_step = np.zeros_like(step)
    intercept_step[-1] = min(2.0, decrement / (2 * rate * (1 - rate))) * (1 - 2 * rate)
    return [size * step + size**2 * intercept_step for size in _COLD_STEP_LADDER]


def build_backtracking_ladder(checkpoint: Checkpoint, rejected: np.ndarray, loss_change: float) -> list[np.ndarray]:
    """Return shorter steps toward the `rejected` candidate, or a zero step if that direction is uphill."""
    base = checkpoint.history[-1]
    step = base.coordinates - rejected
    slope = compute_dot(base.gradient, step)
    if slope <= 0:
        return [np.zeros_like(step)]
    return [size * slope / (2 * (loss_change + slope)) * step for size in _BACKTRACKING_LADDER]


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
