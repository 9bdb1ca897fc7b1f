"""The elastic net penalty, in raw units."""

from typing import Self

import msgspec
import numpy as np

from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.summation import compute_dot

_CONSTANT_COLUMN_L2 = 1e-6
"""The intercept can replace a constant column, so any penalty on it leaves the optimal value as it is."""
_MIN_RELATIVE_DEVIATION = 1e-10
"""A smaller deviation from the mean is rounding error, which `standardize` must not scale up."""
_MAX_FLOAT32_ROUNDING = 2.0**-21
"""So is a relative range up to this, four times the machine epsilon, in a column of float32 fractions."""
LASSO_RIDGE = 1e-9
"""`l2` is at least this times `l1` squared, which makes the optimum unique on collinear columns. It raises the optimal
objective by at most half this times its square."""


class Penalty(msgspec.Struct, frozen=True, eq=False):
    """`l2 @ point**2 / 2 + l1 @ abs(point)`. The last entries, for the intercept, are 0."""

    l2: np.ndarray
    l1: np.ndarray

    @classmethod
    def from_settings(cls, settings: TrainingSettings, moments: ColumnMoments) -> Self:
        variances = np.ones_like(moments.variances)
        if settings.standardize:
            variances = np.maximum(moments.variances, _find_rounded_constants(moments))
        l2, l1 = settings.l2 * variances, settings.l1 * np.sqrt(variances)
        l2[(moments.minima == moments.maxima) & (l2 == 0)] = _CONSTANT_COLUMN_L2
        return cls(np.append(np.maximum(l2, LASSO_RIDGE * l1**2), 0.0), np.append(l1, 0.0))

    def compute_value(self, point: np.ndarray) -> float:
        return compute_dot(self.l2 * point / 2 + self.l1 * np.sign(point), point)


def _find_rounded_constants(moments: ColumnMoments) -> np.ndarray:
    bounds = np.array([moments.minima, moments.maxima])
    is_float32_fraction = (np.frexp(bounds)[0] * 2**24 % 1 == 0).all(axis=0) & (bounds % 1 != 0).any(axis=0)
    is_narrow = moments.maxima - moments.minima <= _MAX_FLOAT32_ROUNDING * np.abs(moments.means)
    is_constant = moments.variances < np.square(_MIN_RELATIVE_DEVIATION * moments.means)
    return np.asarray(is_constant | (is_float32_fraction & is_narrow))
