"""The point at which a summary is exact, and the Hessian in which it measures its rows' leverage."""

from functools import cached_property

import numpy as np

from detnewton.formats.codec import decode_value
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.whitening import Whitening
from detnewton.optimizer.accuracy.precision import is_ill_conditioned
from detnewton.optimizer.reference import CurvatureModel, Reference
from detnewton.optimizer.task import Frame

_MAX_FLOAT32_SHIFT = 100.0
"""In deviations from a column's centre. Beyond it, a block's shift may cancel with its stored cells."""


class Anchor:
    """The summaries of one request share it. Any thread may use it."""

    def __init__(self, point: np.ndarray, model: CurvatureModel) -> None:
        self.point = point
        self.mean_curvature = model.frame.mean_curvature
        self._basis = model.frame.basis
        self._whitening = model.compute_whitening()
        self._coloring = model.restore_gradient(model.solver.factor)
        """The inverse of `_whitening`."""
        self._is_precise = model.is_precise or is_ill_conditioned(model)

    @cached_property
    def byte_count(self) -> int:
        return self._whitening.nbytes + self._coloring.nbytes

    def get_whitening(self, block: RowBlock) -> Whitening:
        basis = self._basis
        is_shifted = bool((np.abs(block.shifts - basis.centers) > _MAX_FLOAT32_SHIFT * basis.scales).any())
        return Whitening(self._whitening, basis.origins, self._is_precise or is_shifted)

    def compute_step(self, point: np.ndarray) -> np.ndarray:
        """Return the step from the anchor to `point`. Its product with a whitened row is the change of the margin."""
        return np.asarray(self._basis.subtract_points(point, self.point) @ self._coloring)

    def restore_gradient(self, gradient: np.ndarray, shifts: np.ndarray) -> np.ndarray:
        """Return a sum of whitened rows as one of the columns less `shifts`, with a final 1."""
        restored = self._coloring @ gradient
        return np.asarray(restored + restored[-1] * np.append(self._basis.origins - shifts, 0.0))

    def bound_leverage_ratio(self, model: CurvatureModel) -> float:
        """Return the largest factor by which a row's leverage in `model` can exceed that in this anchor."""
        conversion = model.compute_whitening() @ model.frame.basis.adopt_gradients(self._coloring, self._basis)
        gram = conversion @ conversion.T
        return float(np.linalg.eigvalsh(gram)[-1]) if np.isfinite(gram).all() else np.inf


def build_anchor(point: np.ndarray, frame: Frame, reference_blob: bytes) -> Anchor:
    return Anchor(point, CurvatureModel(frame, decode_value(reference_blob, Reference)))
