"""The coordinates in which the nodes exchange derivatives.

A point is always raw: the coefficients, then the intercept. A gradient is that of the columns less their `origins`,
with a final 1, and a step is in the matching units. Only matrices are in the centred and scaled basis.
"""

from typing import Self

import msgspec
import numpy as np

from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.summation import compute_exact_dot


def choose_origins(moments: ColumnMoments) -> np.ndarray:
    """Return each column's value nearest to 0. Subtracting it never rounds away a small value, as a mean could."""
    return np.asarray(np.clip(0.0, moments.minima, moments.maxima))


class Basis(msgspec.Struct, frozen=True, eq=False):
    origins: np.ndarray
    centers: np.ndarray
    scales: np.ndarray

    @classmethod
    def from_moments(cls, moments: ColumnMoments, penalty_variances: np.ndarray) -> Self:
        """Give every column the same penalized curvature at the cold start."""
        scales = np.sqrt(moments.variances + penalty_variances)
        return cls(choose_origins(moments), moments.means, np.where(scales > 0, scales, 1.0))

    @property
    def is_constant(self) -> np.ndarray:
        return np.asarray(self.centers == self.origins)

    def build_transform(self) -> np.ndarray:
        """Return the upper triangular matrix that takes a gradient to the basis."""
        transform = np.diag(np.append(1 / self.scales, 1.0))
        transform[:-1, -1] = (self.origins - self.centers) / self.scales
        return transform

    def adopt_gradients(self, gradients: np.ndarray, source: "Basis") -> np.ndarray:
        """Return the columns of `gradients`, which have the origins of `source`, with these origins."""
        return np.asarray(gradients + np.outer(np.append(source.origins - self.origins, 0.0), gradients[-1]))

    def subtract_points(self, point: np.ndarray, other: np.ndarray) -> np.ndarray:
        """Return the step that leads from `other` to `point`."""
        intercept_change = self._compute_intercept(np.append(point, -other))
        return np.append(point[:-1] - other[:-1], intercept_change)

    def add_step(self, point: np.ndarray, step: np.ndarray) -> np.ndarray:
        """The intercept absorbs the rounding of the coefficients, which a large origin would magnify."""
        coefficients = point[:-1] + step[:-1]
        return np.append(coefficients, self._compute_intercept(np.concatenate([point, -coefficients, step[-1:]])))

    def _compute_intercept(self, two_points: np.ndarray) -> float:
        """Return the sum of two concatenated points' margins at the origins."""
        factors = np.tile(np.append(self.origins, 1.0), 2)
        return compute_exact_dot(two_points[factors != 0], factors[factors != 0])
