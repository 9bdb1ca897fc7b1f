"""Cholesky solves with penalized Hessians."""

from functools import cached_property

import numpy as np
from scipy.linalg import cho_solve, lapack

from detnewton.formats.v1.messages import Reference
from detnewton.numerics.summation import compute_residual

RELATIVE_DAMPING = 1e-12
"""Added to the diagonal, relative to it, so that collinear columns do not break the factorization."""
FLOAT32_TOLERANCE_LIMIT = 2e-5
"""Below this tolerance of a column, the rounding error of a float32 Hessian could pass for curvature."""
_ABSOLUTE_DAMPING = 1e-30
_MAX_REFINEMENT_COUNT = 8


def unpack_symmetric(packed: np.ndarray, dimension: int) -> np.ndarray:
    matrix = np.empty((dimension, dimension))
    rows, columns = np.triu_indices(dimension)
    matrix[rows, columns] = matrix[columns, rows] = packed
    return matrix


class CholeskySolver:
    """Solves with `hessian + diag(penalty)`, with the diagonal scaled by `1 + damping`.

    `damping` is RELATIVE_DAMPING, or the smallest hundredfold multiple of it that makes the matrix positive definite.
    """

    def __init__(self, hessian: np.ndarray, penalty: np.ndarray, damping: float = RELATIVE_DAMPING) -> None:
        diagonal = np.maximum(np.diag(hessian) + penalty, _ABSOLUTE_DAMPING)
        self.matrix = hessian.copy()
        while True:
            np.fill_diagonal(self.matrix, diagonal * (1 + damping))
            self._factor, status = lapack.dpotrf(self.matrix.T, lower=True)
            if status == 0:
                break
            if not np.isfinite(self.matrix).all():
                raise FloatingPointError("the Hessian has a non-finite entry")
            damping *= 100
        self.damping = damping

    @cached_property
    def inverse_factor(self) -> np.ndarray:
        """The lower triangular T for which `T @ matrix @ T.T` is the identity."""
        return np.asarray(lapack.dtrtri(self._factor, lower=True)[0])

    @cached_property
    def _inverse_diagonal(self) -> np.ndarray:
        return np.asarray(np.square(self.inverse_factor).sum(axis=0))

    def compute_tolerances(self) -> np.ndarray:
        """Return the share of each column's curvature that the other columns do not explain (1 / inflation factor)."""
        return np.asarray((self.damping == RELATIVE_DAMPING) / (self._inverse_diagonal * np.diag(self.matrix)))

    def compute_sensitivities(self, column_ranges: np.ndarray) -> np.ndarray:
        """Return, for each column, the most that a step of unit decrement can move a margin through it, squared."""
        return np.asarray(self._inverse_diagonal * np.append(column_ranges, 1.0) ** 2)

    def solve(self, targets: np.ndarray) -> np.ndarray:
        """Solve for one vector, or for each row of a matrix."""
        solutions: np.ndarray = cho_solve((self._factor, True), targets.T, check_finite=False).T
        return solutions

    def solve_refined(self, target: np.ndarray) -> np.ndarray:
        """Solve to nearly full precision whatever the condition number, so that every BLAS kernel agrees."""
        solution = self.solve(target)
        for _ in range(_MAX_REFINEMENT_COUNT):
            correction = self.solve(compute_residual(self.matrix, solution, target))
            solution = solution + correction
            # The remaining error is about the square of the relative correction.
            if np.linalg.norm(correction) <= 1e-8 * np.linalg.norm(solution):
                break
        return solution

    def multiply(self, vector: np.ndarray) -> np.ndarray:
        return -compute_residual(self.matrix, vector, np.zeros_like(vector))


def factor_reference(reference: Reference, penalty: np.ndarray) -> CholeskySolver:
    """Factor the mean reference Hessian plus the penalty."""
    hessian = unpack_symmetric(reference.hessian_sum / reference.weight_sum, len(penalty))
    return CholeskySolver(hessian, penalty, reference.damping)
