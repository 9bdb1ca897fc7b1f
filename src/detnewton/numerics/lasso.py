"""The minimum of a quadratic model with an L1 penalty, by an active-set method."""

from collections.abc import Callable

import numpy as np

Multiply = Callable[[np.ndarray], np.ndarray]
SolveSubset = Callable[[np.ndarray, np.ndarray], np.ndarray]


def solve_lasso(
    multiply: Multiply, solve_subset: SolveSubset, gradient: np.ndarray, point: np.ndarray, l1: np.ndarray
) -> np.ndarray:
    """Return the `move` that minimizes `gradient @ move + move @ multiply(move) / 2 + l1 @ abs(point + move)`.

    Where the minimum is 0, `move` is exactly `-point`. Each iteration lowers the value, so no set of signs recurs.
    `solve_subset(mask, target)` solves with the rows and columns of the matrix that `mask` selects.
    """

    def compute_value(move: np.ndarray) -> float:
        return float((gradient + multiply(move) / 2) @ move + l1 @ (np.abs(point + move) - np.abs(point)))

    move, is_face_solved = np.zeros_like(point), False
    for _ in range(10 * len(point)):
        product, is_zero = multiply(move), (point + move == 0) & (l1 > 0)
        slopes = gradient + product
        signs = np.where(is_zero, -np.sign(slopes), np.sign(point + move)) * (l1 > 0)
        is_free = ~is_zero | (np.abs(slopes) > l1)
        direction = _solve_face(solve_subset, gradient + l1 * signs + product, is_free, signs * is_zero)
        if is_face_solved and not direction[is_zero].any():
            return np.asarray(move + direction)
        with np.errstate(divide="ignore", invalid="ignore"):
            crossings = np.where(direction * signs < 0, -(point + move) / direction, np.inf)
        is_face_solved = crossings.min() > 1
        # Past the first crossing, the coefficients that reach 0 stay there.
        lengths = [1.0] if is_face_solved else np.geomspace(crossings.min(), 1, 8)
        move = min((np.where(crossings <= t, -point, move + t * direction) for t in lengths), key=compute_value)
    return move


def _solve_face(
    solve_subset: SolveSubset, slopes: np.ndarray, is_free: np.ndarray, entry_signs: np.ndarray
) -> np.ndarray:
    """Return the Newton direction of the free coefficients, holding those that would leave 0 on the wrong side."""
    while True:
        direction = np.zeros_like(slopes)
        direction[is_free] = -solve_subset(is_free, slopes[is_free])
        if not (is_wrong := direction * entry_signs < 0).any():
            return direction
        is_free = is_free & ~is_wrong
