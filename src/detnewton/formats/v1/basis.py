"""The centred and scaled coordinates in which all nodes exchange points, gradients and Hessians."""

import msgspec
import numpy as np

from detnewton.numerics.summation import compute_dot


class Basis(msgspec.Struct, frozen=True, eq=False):
    """A point has one entry per feature, then the intercept."""

    centers: np.ndarray
    scales: np.ndarray

    @property
    def dimension(self) -> int:
        return len(self.centers) + 1

    def compute_penalty(self, l2: float) -> np.ndarray:
        """Return the diagonal of the penalty's Hessian: `l2` applies in raw units, and not to the intercept."""
        return np.append(l2 / self.scales / self.scales, 0.0)

    def convert_to_raw(self, point: np.ndarray) -> tuple[np.ndarray, float]:
        coefficients = point[:-1] / self.scales
        return coefficients, float(point[-1]) - compute_dot(coefficients, self.centers)

    def convert_standard_errors(self, covariance_root: np.ndarray) -> tuple[np.ndarray, float]:
        """Return raw standard errors, given a point's covariance as `covariance_root.T @ covariance_root`."""
        intercept_row = np.append(-self.centers / self.scales, 1.0)
        return (
            np.linalg.norm(covariance_root[:, :-1], axis=0) / self.scales,
            float(np.linalg.norm(covariance_root @ intercept_row)),
        )
