"""Sums that are completed over several rounds, and the estimates that stand in for them until then.

An absent split's earlier term is never reused. The change of a group's mean over a step is taken from this round's
reporters, who evaluate both ends, and whoever next reports the split evaluates the points that it missed.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from detnewton.numerics.summation import average_rows, compute_dot
from detnewton.optimizer.responses import Responses, add_terms
from detnewton.optimizer.state import OptimizerState, Point, SecantPair
from detnewton.optimizer.task import Frame, Term


class Value(NamedTuple):
    """The mean loss and its gradient, without the penalty. Exact at a complete point, and an estimate otherwise."""

    loss: float
    gradient: np.ndarray


def complete_sums(state: OptimizerState, frame: Frame, responses: Responses) -> list[Point]:
    """Return `state.points` with the reporters' terms for the pending points."""
    pending_terms, absent_splits = iter(responses.collect_pending_terms(frame)), set(responses.inputs.absent_splits)
    points = []
    for point in state.points:
        if not point.is_complete:
            sums = dict(point.sums)
            for group, terms in next(pending_terms).items():
                sums[group] = add_terms(np.array([*terms, sums[group]] if group in sums else terms))
            missing_splits = [index for index in point.missing_splits if index in absent_splits]
            point = replace(point, sums=dict(sorted(sums.items())), missing_splits=missing_splits)
        points.append(point)
    return points


def replace_losses(base: Point, frame: Frame, responses: Responses) -> Point:
    """Return `base` with the mean loss that this round has measured there.

    A summary that was replaced since the last round shifts the loss by more than a late step lowers it.
    """
    total = add_terms(np.array(list(responses.sum_group_terms(frame, len(responses.task.candidates)).values())))
    sums = {group: values.copy() for group, values in base.sums.items()}
    for values in sums.values():
        values[Term.LOSS] = values[Term.WEIGHT] * (total[Term.LOSS] / total[Term.WEIGHT])
    return replace(base, sums=sums)


def build_candidate(
    state: OptimizerState, frame: Frame, responses: Responses, index: int
) -> tuple[Point, SecantPair | None]:
    """Return candidate `index` as a point and, if it is a step from the base, the secant pair of that step."""
    task = responses.task
    point = Point(
        coefficients=task.candidates[index],
        round_number=state.round_count + 1,
        sums=responses.sum_group_terms(frame, index),
        missing_splits=sorted(responses.inputs.absent_splits),
        is_start=task.base is None,
    )
    if task.base is None or np.array_equal(point.coefficients, task.base):
        return point, None
    step = frame.basis.subtract_points(point.coefficients, task.base)
    base_sums, changes = responses.sum_group_terms(frame, len(task.candidates)), {}
    for group, sums in point.sums.items():
        changes[group] = (sums - base_sums[group])[Term.MOVEMENT :]
        linear_term = compute_dot(base_sums[group][Term.GRADIENT :], step)
        changes[group][0] = sums[Term.LOSS] - base_sums[group][Term.LOSS] - linear_term
        changes[group] /= sums[Term.WEIGHT]
    pair = SecantPair(step, {group: change[1:] for group, change in changes.items()})
    return replace(point, change=_average_groups(frame, changes)), pair


def extend_points(points: list[Point], candidate: Point) -> list[Point]:
    """Append the selected candidate, unless it is the base itself."""
    return (
        points if points and np.array_equal(candidate.coefficients, points[-1].coefficients) else [*points, candidate]
    )


def select_origin(points: list[Point], accepted: Point | None, round_number: int) -> list[Point]:
    """Return the point of `round_number`, preceded by those on which its estimate rests."""
    chain = [point for point in points if point.round_number <= round_number]
    if chain and chain[-1].round_number == round_number:
        return chain
    if accepted is None or accepted.round_number != round_number:
        raise LookupError(f"no point of round {round_number} is known")
    return [accepted]


def sum_terms(point: Point) -> np.ndarray:
    return add_terms(np.array(list(point.sums.values())))


def estimate_value(frame: Frame, points: list[Point]) -> Value:
    """Return the value at the last of `points`."""
    point = points[-1]
    if point.is_complete:
        total = sum_terms(point)
        means = total / total[Term.WEIGHT]
    elif point.change is None:
        means = _average_groups(frame, {group: sums / sums[Term.WEIGHT] for group, sums in point.sums.items()})
    else:
        loss, gradient = estimate_value(frame, points[:-1])
        step = frame.basis.subtract_points(point.coefficients, points[-2].coefficients)
        return Value(loss + compute_dot(gradient, step) + point.change[0], gradient + point.change[1:])
    return Value(float(means[Term.LOSS]), means[Term.GRADIENT :])


def _average_groups(frame: Frame, values: dict[str, np.ndarray]) -> np.ndarray:
    shares = np.array([frame.group_shares[group] for group in values])
    return average_rows(shares / shares.sum(), np.array(list(values.values())))
