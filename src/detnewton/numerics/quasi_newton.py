"""Corrections from secant pairs: (change of the point, change of the gradient)."""

from collections.abc import Callable, Sequence

import numpy as np

from detnewton.numerics.summation import compute_dot

SecantPair = tuple[np.ndarray, np.ndarray]


def correct_step(step: np.ndarray, gradient: np.ndarray, pair: SecantPair) -> np.ndarray:
    """Add the multiple of the last displacement that minimizes the quadratic model.

    The pair gives the exact curvature along that displacement, so this removes the step's error in that direction.
    """
    displacement, gradient_change = pair
    residual = compute_dot(displacement, gradient) - compute_dot(gradient_change, step)
    corrected: np.ndarray = step + displacement * (residual / compute_dot(displacement, gradient_change))
    return corrected


def apply_inverse_bfgs(
    gradient: np.ndarray, pairs: Sequence[SecantPair], solve: Callable[[np.ndarray], np.ndarray]
) -> np.ndarray:
    """Return the L-BFGS step (Nocedal and Wright, algorithm 7.4). `pairs` are ordered from oldest to newest."""
    if not pairs:
        return solve(gradient)
    displacement, gradient_change = pairs[-1]
    coefficient = compute_dot(displacement, gradient) / compute_dot(displacement, gradient_change)
    step = apply_inverse_bfgs(gradient - coefficient * gradient_change, pairs[:-1], solve)
    return correct_step(step, gradient, pairs[-1])
