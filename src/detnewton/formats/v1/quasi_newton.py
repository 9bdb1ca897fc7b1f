"""Corrections from secant pairs: (change of the point, change of the gradient)."""

from collections.abc import Callable, Sequence

import numpy as np

from detnewton.numerics.summation import average_rows, compute_dot

SecantPair = tuple[np.ndarray, np.ndarray]

_MINIMUM_EIGENVALUE = 1e-3
_ERROR_MARGIN = 10.0


def _is_reliable(gram: np.ndarray) -> bool:
    """A quadratic objective gives a symmetric matrix, so the asymmetry measures the error of its entries."""
    error = np.abs(gram - gram.T).max()
    return bool(np.linalg.eigvalsh(gram + gram.T)[0] / 2 > _MINIMUM_EIGENVALUE + _ERROR_MARGIN * error)


def _solve_gram(pairs: Sequence[SecantPair], products: list[float]) -> np.ndarray:
    """Solve with the pairs' curvature matrix. The oldest pairs get 0 while the matrix is unreliable."""
    gram = np.array([[compute_dot(left[0], right[1]) for right in pairs] for left in pairs])
    norms = np.sqrt(np.diag(gram))
    gram /= np.outer(norms, norms)
    solution = np.zeros(len(pairs))
    start = next(index for index in range(len(pairs)) if _is_reliable(gram[index:, index:]))
    solution[start:] = np.linalg.solve(gram[start:, start:], (products / norms)[start:]) / norms[start:]
    return solution


def correct_step(step: np.ndarray, gradient: np.ndarray, pairs: Sequence[SecantPair]) -> np.ndarray:
    """Add the combination of the pairs' displacements that minimizes the quadratic model.

    The pairs give the curvature along those displacements, so this removes the step's error in their span.
    """
    if not pairs:
        return step
    residuals = [compute_dot(displacement, gradient) - compute_dot(change, step) for displacement, change in pairs]
    return np.asarray(step + average_rows(_solve_gram(pairs, residuals), np.array([pair[0] for pair in pairs])))


def compute_projection_weights(displacement: np.ndarray, pairs: Sequence[SecantPair]) -> np.ndarray:
    """Return the affine combination of the pairs' end points that is nearest to the last one plus `displacement`.

    Consecutive pairs must share an end point. Distance is in the Hessian's norm.
    """
    if not pairs:
        return np.ones(1)
    coefficients = _solve_gram(pairs, [compute_dot(change, displacement) for _, change in pairs])
    return np.diff([0.0, *-coefficients, 1.0])


def apply_inverse_bfgs(
    gradient: np.ndarray, pairs: Sequence[SecantPair], solve: Callable[[np.ndarray], np.ndarray]
) -> np.ndarray:
    """Return the L-BFGS step (Nocedal and Wright, algorithm 7.4). `pairs` are ordered from oldest to newest."""
    if not pairs:
        return solve(gradient)
    displacement, gradient_change = pairs[-1]
    coefficient = compute_dot(displacement, gradient) / compute_dot(displacement, gradient_change)
    step = apply_inverse_bfgs(gradient - coefficient * gradient_change, pairs[:-1], solve)
    return correct_step(step, gradient, pairs[-1:])
