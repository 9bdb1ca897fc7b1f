"""Which of a round's candidates becomes the newest point."""

from typing import NamedTuple

from detnewton.optimizer.line_search import compute_change
from detnewton.optimizer.missing_splits import build_candidate, estimate_value, extend_points
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.state import OptimizerState, Point, SecantPair
from detnewton.optimizer.task import Frame

_GOOD_ENOUGH_SHARE = 0.9
"""The Hessians belong to the first candidate, so it wins with this share of the best decrease."""


class Selection(NamedTuple):
    candidate: int
    point: Point
    pair: SecantPair | None


def compare_points(frame: Frame, points: list[Point], others: list[Point]) -> float:
    """Return the objective at the last of `points` minus that at the last of `others`."""
    value, other_value = estimate_value(frame, points), estimate_value(frame, others)
    return compute_change(frame, points[-1].coefficients, value, others[-1].coefficients, other_value)


def select_candidate(
    parent: OptimizerState, frame: Frame, points: list[Point], responses: Responses
) -> Selection | None:
    """Return the best candidate, or None if every one is worse than the base. `points` have this round's terms."""
    plan = parent.plan
    options = [Selection(i, *build_candidate(parent, frame, responses, i)) for i in range(len(plan.candidates))]
    if not points:
        return options[0]
    chains = [extend_points(points, option.point) for option in options]
    # Comparing two candidates directly resolves differences that are lost beside their distance from the base.
    index = 0
    for other in range(1, len(chains)):
        index = other if compare_points(frame, chains[other], chains[index]) < 0 else index
    first_change, change = (compare_points(frame, chains[position], points) for position in (0, index))
    if plan.is_hessian_new and first_change <= _GOOD_ENOUGH_SHARE * change:
        index = 0
    # A step from an estimate is not at fault if that estimate has since been corrected.
    is_speculation = bool(plan.lengths) and not parent.points[-1].is_complete
    return options[index] if change <= 0 or is_speculation else None
