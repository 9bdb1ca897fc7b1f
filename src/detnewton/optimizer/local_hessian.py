"""A worker's own Hessian, and what it proves about the curvature of the worker's rows."""

from typing import NamedTuple

import numpy as np

from detnewton.formats.reports import RoundKind
from detnewton.numerics.hessian import HessianBuilder, SliceHessian
from detnewton.numerics.linear_solver import CholeskySolver, mirror_upper
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.task import RoundTask

SHARED_CURVATURE = 0.004
"""The share of the whole reference that is added to both sides when a worker compares its Hessian with its group's,
which is singular if the group lacks a column. The leader subtracts it again."""
_MIN_SAMPLE_SIZE = 500_000
_MIN_SAMPLING_RATE = 0.25
_FULL_SAMPLE_WORKER_COUNT = 16
_MIN_SAMPLE_SHARE = 0.4
"""More workers average out more noise, so their samples shrink, to no less than this share."""
_MIN_COARSE_SAMPLE_SIZE = 20_000
_COARSE_ROWS_PER_FEATURE = 80
_MIN_THINNED_DIMENSION = 200
"""Below this, multiplying a row costs little more than gathering it."""
_MIN_THINNED_COST = 3e10
"""In operations. Thinning sometimes adds a round, which would cost more than half of a smaller Hessian."""
_ORDINARY_LEVERAGE = 1e5
"""Over the mean curvature. Rows up to this leverage do not limit the convergence check, and need no exact figure."""
_MAX_LOST_LEVERAGE = 0.01
_MAX_ENTRY = 1e18


class LocalHessian(NamedTuple):
    mean: np.ndarray
    surplus: np.ndarray | float
    sampling_factor: float
    """`mean - surplus` times this gives no row more than its own weight."""
    leverage: float
    lost_leverage: float

    def describe_curvature(self, model: CurvatureModel, group: str | None) -> np.ndarray:
        """Return the `Curvature` values. The floor is relative to `group`'s reference, or else to `mean`."""
        floor = self.sampling_factor
        if group is not None:
            shared = model.penalty + SHARED_CURVATURE * model.solver.matrix
            solver = CholeskySolver(model.hessians[group] + shared)
            shared += self.sampling_factor * (model.subtract_rounding(self.mean) - self.surplus)
            floor = min(1.0, max(0.0, solver.compute_floor(shared)))
        return np.array([floor, self.leverage, self.sampling_factor * self.lost_leverage])


def needs_bound(task: RoundTask) -> bool:
    """Return False for a coarse Hessian whose floor the next round replaces."""
    return task.kind is RoundKind.POOLED or not task.is_coarse


def _is_intercept_only(task: RoundTask) -> bool:
    return not task.candidates[0][:-1].any()


def choose_sampling_rate(task: RoundTask, row_count: int) -> float:
    """Return the share of a worker's `row_count` rows that its Hessian needs; 1 or more for all of them."""
    assert task.frame is not None
    if not task.is_sampled or row_count == 0:
        return 1.0
    if task.is_coarse:
        # A sample of rows with equal curvatures is more accurate than twice as many unequal ones.
        sample_size = _COARSE_ROWS_PER_FEATURE * task.dimension / (2 if _is_intercept_only(task) else 1)
        return max(_MIN_COARSE_SAMPLE_SIZE, min(sample_size, row_count / 2)) / row_count
    # Determinant weights stay usable with a few times dimension squared rows in each estimate.
    sample_size = max(_MIN_SAMPLE_SIZE, 4 * task.dimension**2)
    sample_share = min(1.0, max(_MIN_SAMPLE_SHARE, _FULL_SAMPLE_WORKER_COUNT / task.frame.worker_count))
    return sample_share * max(_MIN_SAMPLING_RATE, sample_size / row_count)


class LocalHessianSum:
    """Adds the results of `builder` over a worker's slices."""

    def __init__(self, model: CurvatureModel, task: RoundTask, row_count: int) -> None:
        basis, sampling_rate = model.frame.basis, choose_sampling_rate(task, row_count)
        # Thinning adds little to the error of a worker's own Hessian, but a pooled one would otherwise be exact.
        may_thin = task.is_sampled and task.kind is RoundKind.DETERMINANTAL and not _is_intercept_only(task)
        is_expensive = task.dimension > _MIN_THINNED_DIMENSION and row_count * task.dimension**2 > _MIN_THINNED_COST
        self._leverage_limit = _ORDINARY_LEVERAGE / model.frame.mean_curvature
        self.builder = HessianBuilder(
            basis.origins if model.is_precise else basis.centers,
            np.ones_like(basis.scales) if model.is_precise else basis.scales,
            model.transform if model.is_precise else None,
            model.solver.factor if needs_bound(task) else model.transform,
            self._leverage_limit if needs_bound(task) else np.inf,
            sampling_rate,
            row_count,
            is_thinned=may_thin and is_expensive and sampling_rate >= 1 / 2,
        )
        self._max_entry = np.inf if model.is_precise else _MAX_ENTRY
        self._dimension = model.dimension
        self._matrix: np.ndarray | float = 0.0
        """It is allocated with the first slice, because many parts may wait for their rows."""
        self._surplus: np.ndarray | float = 0.0
        self._inflation = 1.0
        self._leverages = [np.zeros(0)]
        self._factors = [np.zeros(0)]

    def add_slice(self, part: SliceHessian, decay: float) -> None:
        self._matrix += part.matrix if decay == 1 else decay * part.matrix
        self._surplus += part.surplus if decay == 1 else decay * part.surplus
        self._inflation = max(self._inflation, part.inflation)
        self._leverages.append(part.leverages)
        self._factors.append(decay * part.factors)

    def finish(self, weight_sum: float) -> LocalHessian:
        """The rows of the highest leverage are left out of the bound, for as long as they hold little curvature."""
        matrix = self._matrix if isinstance(self._matrix, np.ndarray) else np.zeros((self._dimension,) * 2)
        mean = mirror_upper(matrix.T).T
        mean /= weight_sum or 1.0
        surplus = self._surplus / (weight_sum or 1.0)
        if isinstance(surplus, np.ndarray):
            mirror_upper(surplus.T)
        if not np.abs(mean).max() < self._max_entry:
            # The basis was chosen without these rows. The leader sees the diagonal, and changes to float64.
            diagonal = np.fmin(np.diag(mean), _MAX_ENTRY)
            return LocalHessian(np.diag(diagonal), 0.0, 0.0, self._leverage_limit, 0.0)
        leverages = np.hstack(self._leverages)
        order = np.argsort(-leverages)
        lost = np.append(0.0, np.cumsum((leverages * np.hstack(self._factors))[order]) / (weight_sum or 1.0))
        lost_count = np.count_nonzero(lost[1:] <= _MAX_LOST_LEVERAGE)
        leverage = np.append(leverages[order], self._leverage_limit)[lost_count]
        return LocalHessian(mean, surplus, 1 / self._inflation, min(leverage, 1e200), lost[lost_count])
