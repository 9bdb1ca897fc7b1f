"""The elastic net penalty, in raw units."""

from typing import Self

import msgspec
import numpy as np

from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.summation import compute_dot

_CONSTANT_COLUMN_L2 = 1e-6
"""The intercept can replace a constant column, so any penalty on it leaves the optimal value as it is."""


class Penalty(msgspec.Struct, frozen=True, eq=False):
    """`l2 @ point**2 / 2 + l1 @ abs(point)`. The last entries, for the intercept, are 0."""

    l2: np.ndarray
    l1: np.ndarray

    @classmethod
    def from_settings(cls, settings: TrainingSettings, moments: ColumnMoments) -> Self:
        variances = moments.variances if settings.standardize else np.ones_like(moments.variances)
        l2 = settings.l2 * variances
        l2[(moments.minima == moments.maxima) & (l2 == 0)] = _CONSTANT_COLUMN_L2
        return cls(np.append(l2, 0.0), np.append(settings.l1 * np.sqrt(variances), 0.0))

    def compute_value(self, point: np.ndarray) -> float:
        return compute_dot(self.l2 * point / 2 + self.l1 * np.sign(point), point)

    def add_subgradient(self, point: np.ndarray, loss_gradient: np.ndarray) -> np.ndarray:
        """Return the objective's subgradient that has the smallest entries."""
        smooth = loss_gradient + self.l2 * point
        return np.asarray(smooth + np.where(point == 0, np.clip(-smooth, -self.l1, self.l1), self.l1 * np.sign(point)))
