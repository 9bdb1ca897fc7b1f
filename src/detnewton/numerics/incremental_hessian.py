"""A shard's Hessian at successive points, recomputing only the rows whose curvature has changed.

The Hessian is the sum of `curvature * row @ row.T`. Near the optimum a step moves few margins noticeably, so most rows
keep their earlier curvature. See journal/incremental-hessian.md.
"""

from typing import NamedTuple

import numpy as np

from detnewton.numerics.shard import ShardData

CURVATURE_TOLERANCE = 1.1
"""Every row's curvature in the result is within this factor of its true one, so the whole matrix is too."""
_MAX_CHANGED_SHARE = 0.6
"""Scattered rows are slower to gather, so beyond this share of the rows an update saves nothing."""
_MIN_DIAGONAL_SHARE = 0.5
"""Subtracting more than this from a diagonal entry would magnify the rounding errors of the earlier products."""


class _State(NamedTuple):
    curvatures: np.ndarray
    hessian: np.ndarray
    largest_diagonal: np.ndarray


class IncrementalHessian:
    """For one shard in one basis, with float32 products."""

    def __init__(self, data: ShardData, centers: np.ndarray, scales: np.ndarray) -> None:
        self._data = data
        self._basis = centers, scales
        self._state: _State | None = None

    def compute_hessian(self, point: np.ndarray) -> tuple[np.ndarray, float]:
        """Return the matrix, and a factor in (0, 1] that makes it a lower bound on the true Hessian."""
        curvatures = self._data.compute_curvatures(*self._basis, point)
        if (state := self._state and self._update_state(self._state, curvatures)) is None:
            hessian = self._data.sum_outer_products(*self._basis, curvatures)
            state = _State(curvatures, hessian, np.diag(hessian))
        self._state = state
        is_overstated = state.curvatures > curvatures
        return state.hessian, float((curvatures[is_overstated] / state.curvatures[is_overstated]).min(initial=1.0))

    def _update_state(self, state: _State, curvatures: np.ndarray) -> _State | None:
        """Return None if the Hessian has to be computed anew."""
        has_risen = curvatures > CURVATURE_TOLERANCE * state.curvatures
        has_fallen = state.curvatures > CURVATURE_TOLERANCE * curvatures
        is_changed = has_risen | has_fallen
        if np.count_nonzero(is_changed) > _MAX_CHANGED_SHARE * np.count_nonzero(curvatures):
            return None
        changes = np.abs(curvatures - state.curvatures)
        hessian = state.hessian + self._data.sum_outer_products(*self._basis, changes * has_risen)
        largest_diagonal = np.maximum(state.largest_diagonal, np.diag(hessian))
        hessian -= self._data.sum_outer_products(*self._basis, changes * has_fallen)
        if (np.diag(hessian) < _MIN_DIAGONAL_SHARE * largest_diagonal).any():
            return None
        return _State(np.where(is_changed, curvatures, state.curvatures), hessian, largest_diagonal)
