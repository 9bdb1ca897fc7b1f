"""The slopes within `l1` that make the convergence bound smallest. Any such slopes give a valid bound."""

import math

import numpy as np

from detnewton.numerics.linear_solver import solve_lower, solve_upper
from detnewton.optimizer.reference import CurvatureModel

_MAX_ITERATION_COUNT = 50


def choose_l1_slopes(
    model: CurvatureModel, floor: float, l1: np.ndarray, point: np.ndarray, gradient: np.ndarray, tolerance: float
) -> np.ndarray:
    """Minimize half the decrement of `gradient + slopes` in `floor` times `model`, less `slopes @ point`.

    An active-set method works on `slopes / l1`, which lie in [-1, 1]. Its thresholds are relative to `tolerance`, the
    largest acceptable excess of the objective, so they do not depend on the units of a column.
    """
    ratios = np.where(point == 0, np.clip(-gradient / np.where(l1 > 0, l1, np.inf), -1, 1), np.sign(point))
    curvatures = floor * (model.raw_diagonal + model.frame.penalty.l2)
    if _compute_coordinate_decrease(gradient + l1 * ratios, point, curvatures) > tolerance:
        return np.asarray(l1 * ratios)
    whitening, costs = model.compute_whitening() / math.sqrt(floor), l1 * point
    # The ridge keeps the ratios that hardly matter where they are. For all of them, it costs under 1% of `tolerance`.
    columns, ridge = whitening * l1, math.sqrt(1e-3 * tolerance / len(point))

    def compute_residual(ratios: np.ndarray) -> np.ndarray:
        return np.asarray(whitening @ (gradient + l1 * ratios))

    def compute_value(ratios: np.ndarray) -> float:
        return float(np.square(compute_residual(ratios)).sum() / 2 + costs @ (np.sign(point) - ratios))

    is_free, face_value = (l1 > 0) & (np.abs(ratios) < 1), math.inf
    for _ in range(_MAX_ITERATION_COUNT):
        orthonormal, upper = np.linalg.qr(np.vstack([columns[:, is_free], ridge * np.eye(is_free.sum())]))
        targets = solve_lower(upper.T, costs[is_free]) - compute_residual(ratios) @ orthonormal[: len(point)]
        changes = np.zeros_like(ratios)
        changes[is_free] = solve_upper(upper, targets)
        lengths = np.divide(np.sign(changes) - ratios, changes, out=np.full_like(ratios, np.inf), where=changes != 0)
        if lengths.min() < 1:
            trials = (np.where(lengths <= t, np.sign(changes), ratios + t * changes) for t in (lengths.min(), 1.0))
            ratios = min(trials, key=compute_value)
            is_free &= ratios * np.sign(changes) < 1
            continue
        ratios = ratios + changes
        is_released = (l1 > 0) & ~is_free & (ratios * (compute_residual(ratios) @ columns - costs) > 0)
        if not is_released.any() or compute_value(ratios) > face_value - 1e-6 * tolerance:
            break
        is_free, face_value = is_free | is_released, compute_value(ratios)
    return np.asarray(l1 * np.clip(ratios, -1, 1))


def _compute_coordinate_decrease(subgradient: np.ndarray, point: np.ndarray, curvatures: np.ndarray) -> float:
    """Return a decrease of the quadratic model that one coefficient achieves. The bound cannot be below it."""
    distances = np.abs(subgradient) / curvatures
    distances = np.where(subgradient * point > 0, np.minimum(distances, np.abs(point)), distances)
    return float((np.abs(subgradient) * distances).max() / 2)
