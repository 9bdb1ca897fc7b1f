"""Evidence that the workers' estimates cannot support the next step. Each function returns the reason to pool."""

import math

from detnewton.formats.v1.checkpoint import Checkpoint
from detnewton.formats.v1.convergence import GAP_TOLERANCE, needs_float64
from detnewton.formats.v1.ladder import LONG_STEP_GAP
from detnewton.formats.v1.messages import RETAINED_SHARE, RoundKind, Scalar
from detnewton.formats.v1.responses import Responses
from detnewton.formats.v1.weights import WeightDiagnostics
from detnewton.numerics.summation import compute_dot

_REPOOLING_GAP = 2e-4
"""A reference serves later hours too, so pooling continues until it is taken this near the optimum."""
_MIN_CURVATURE_FLOOR = 0.05
_MAX_LOG_DETERMINANT_DEVIATION = 10.0
_MIN_RELATIVE_EIGENVALUE = 0.2
_MAX_CONTRACTION = 0.1
_MAX_REFERENCE_ROUND_COUNT = 6.8
"""A reference is renewed when it is on course to need more rounds than this."""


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
    estimates = checkpoint.gap_estimates
    if not (_has_stalled(checkpoint) or _is_reference_slow(checkpoint)):
        return None
    return "the gap estimate falls slowly: " + ", ".join(f"{estimate:.2g}" for estimate in estimates[-3:])


def _has_stalled(checkpoint: Checkpoint) -> bool:
    is_anchor = checkpoint.history[-1].is_anchor
    # With absent shards, an estimate also jumps when a sum is completed, so progress is judged over more rounds.
    estimates, window = checkpoint.gap_estimates, 2 if is_anchor else 3
    if len(estimates) <= window or (estimates[-1] < GAP_TOLERANCE and not is_anchor):
        return False
    earlier = estimates[-1 - window]
    return estimates[-1] >= earlier * (1.0 if earlier > LONG_STEP_GAP else _MAX_CONTRACTION)


def _is_reference_slow(checkpoint: Checkpoint) -> bool:
    """Project the round count from the last two rounds' contraction. Absent shards add one, to complete the sum."""
    recent = checkpoint.gap_estimates[-3:]
    if checkpoint.reference_digest is None or len(recent) < 2 or not recent[0] > recent[-1] > 3 * GAP_TOLERANCE:
        return False
    remaining_count = (len(recent) - 1) * math.log(GAP_TOLERANCE / 3 / recent[-1]) / math.log(recent[-1] / recent[0])
    projected_count = len(checkpoint.gap_estimates) + remaining_count + (not checkpoint.history[-1].is_anchor)
    # The first step has no secant pair, and is the slowest.
    return projected_count - (len(recent) == 2) > _MAX_REFERENCE_ROUND_COUNT


def find_unfit_reference(checkpoint: Checkpoint) -> str | None:
    """`checkpoint.plan` is still that of the round just combined."""
    if checkpoint.reference_digest is None or not checkpoint.gap_estimates:
        return None
    estimates, point = checkpoint.gap_estimates, checkpoint.history[-1]
    if estimates[-1] > (_REPOOLING_GAP if checkpoint.plan.kind is RoundKind.POOLED else LONG_STEP_GAP):
        return f"the step is long (estimated gap {estimates[-1]:.2g})"
    # Absent shards usually report in time for the check, so they get one more round.
    is_check_due = estimates[-1] < 1e3 * GAP_TOLERANCE if point.is_anchor else max(estimates[-2:]) < GAP_TOLERANCE
    if (
        checkpoint.plan.kind is RoundKind.DETERMINANTAL
        and is_check_due
        and point.curvature_floor < _MIN_CURVATURE_FLOOR
    ):
        return f"the reference cannot bound the curvature (floor {point.curvature_floor:.2f})"
    return None
