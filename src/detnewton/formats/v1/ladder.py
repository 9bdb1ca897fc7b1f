"""Step control: the ladder of steps that a round evaluates, and the choice among them."""

import numpy as np

from detnewton.formats.v1.checkpoint import Checkpoint
from detnewton.formats.v1.convergence import GAP_TOLERANCE, MAX_MARGIN_CHANGE
from detnewton.formats.v1.messages import RoundKind
from detnewton.formats.v1.responses import Responses
from detnewton.numerics.summation import average_rows, compute_dot

LONG_STEP_GAP = 5e-3
"""Above this estimated gap, the Hessian changes too much over one step for the quadratic model to hold."""
_LONG_STEP_LADDER = (1.05, 0.9, 1.2, 0.6, 1.5)
_COLD_STEP_LADDER = (0.8, 1.0, 0.6, 0.3)
_BACKTRACKING_LADDER = (1.0, 0.3, 0.05)
_OUTLIER_LADDER = (1.0, 4.0, 16.0)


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
    if not point.is_anchor and abs(decrement) < 1e-13 * point.loss:
        # Only the absent shards keep this point from being verified, and a further step would be rounding noise.
        return [np.zeros_like(step)]
    if decrement > 2 * point.loss:
        # The quadratic model predicts a negative loss.
        step, decrement = step * (2 * point.loss / decrement), 2 * point.loss
    if decrement <= 2 * LONG_STEP_GAP * point.loss:
        # Where one extreme row dominates a column's curvature, a Newton step moves its margin by only about 1.
        has_outlier = np.max(np.abs(step[:-1]) * checkpoint.column_ranges, initial=0.0) > MAX_MARGIN_CHANGE
        is_converging_slowly = has_outlier and decrement < 1e3 * GAP_TOLERANCE * point.loss
        return [size * step for size in _OUTLIER_LADDER] if is_converging_slowly else [step]
    if not np.array_equal(point.coordinates, checkpoint.cold_start):
        return [size * step for size in _LONG_STEP_LADDER]
    # Spreading the margins raises the mean probability of a rare class, so the intercept falls by half their variance.
    rate = checkpoint.click_rate
    intercept_step = np.zeros_like(step)
    intercept_step[-1] = min(2.0, decrement / (2 * rate * (1 - rate))) * (1 - 2 * rate)
    return [size * step + size**2 * intercept_step for size in _COLD_STEP_LADDER]


def build_local_ladder(checkpoint: Checkpoint, responses: Responses, step: np.ndarray) -> list[np.ndarray]:
    """The workers solved against their own gradients, whose noise any unequal weighting carries into the step.

    So the ladder also holds the plain mean of their steps.
    """
    point, rate = checkpoint.history[-1], checkpoint.click_rate
    if compute_dot(point.gradient, point.gradient) < 1e-6 * rate * (1 - rate) * point.loss:
        # Probably the optimum already: holding the point lets the next round verify it.
        return [np.zeros_like(step)]
    return [*build_ladder(checkpoint, step), average_rows(responses.shares, responses.stack_steps(0))]


def build_backtracking_ladder(checkpoint: Checkpoint, rejected: np.ndarray, loss_change: float) -> list[np.ndarray]:
    """Return shorter steps toward the `rejected` candidate, or a zero step if that direction is uphill."""
    base = checkpoint.history[-1]
    step = base.coordinates - rejected
    slope = compute_dot(base.gradient, step)
    if slope <= 0:
        return [np.zeros_like(step)]
    return [size * slope / (2 * (loss_change + slope)) * step for size in _BACKTRACKING_LADDER]
