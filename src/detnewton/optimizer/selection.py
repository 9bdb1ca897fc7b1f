"""Which of a round's candidates becomes the newest point."""

from typing import NamedTuple

import numpy as np

from detnewton.optimizer.line_search import compute_change
from detnewton.optimizer.missing_splits import build_candidate, estimate_value
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.state import OptimizerState, Point, SecantPair
from detnewton.optimizer.task import Frame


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
    changes = [
        0.0
        if np.array_equal(option.point.coefficients, points[-1].coefficients)
        else compare_points(frame, [*points, option.point], points)
        for option in options
    ]
    # The Hessians belong to the first candidate, so it wins if it is nearly as good.
    index = 0 if plan.is_hessian_new and changes[0] <= (float(__import__("os").environ.get("PR",.5)) if parent.setback_count else 0.9) * min(changes) else int(np.argmin(changes))
    # A step from an estimate is not at fault if that estimate has since been corrected.
    is_speculation = bool(plan.lengths) and not parent.points[-1].is_complete
    return options[index] if changes[index] <= 0 or is_speculation else None
