"""Cholesky solves and log-determinants of penalized Hessians."""

from functools import cache

import numpy as np
from scipy.linalg import cho_solve, lapack

from detnewton.numerics.summation import compute_residual

RELATIVE_DAMPING = 1e-12
"""Added to the diagonal, relative to it, so that collinear columns do not break the factorization."""
FLOAT32_EIGENVALUE_LIMIT = 3e-6
"""Below this normalized eigenvalue, the rounding error of a float32 Hessian could pass for curvature."""
_ABSOLUTE_DAMPING = 1e-30
_MAX_REFINEMENT_COUNT = 8


@cache
def _get_upper_mask(dimension: int) -> np.ndarray:
    return np.triu(np.ones((dimension, dimension), bool))


def pack_symmetric(matrix: np.ndarray) -> np.ndarray:
    """Return the upper triangle, row by row."""
    packed: np.ndarray = matrix[_get_upper_mask(len(matrix))]
    return packed


def unpack_symmetric(packed: np.ndarray, dimension: int) -> np.ndarray:
    matrix = np.empty((dimension, dimension))
    matrix[_get_upper_mask(dimension)] = packed
    matrix.T[_get_upper_mask(dimension)] = packed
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
        self._diagonal_roots = np.sqrt(diagonal)

    def compute_log_determinant(self) -> float:
        return 2 * float(np.log(np.diag(self._factor)).sum())

    def estimate_smallest_eigenvalue(self) -> float:
        """Return an estimate for the matrix scaled to a unit diagonal; 0 if it needed additional damping."""
        if self.damping > RELATIVE_DAMPING:
            return 0.0
        return float(lapack.dpocon(self._factor / self._diagonal_roots[:, None], 1.0, uplo="L")[0])

    def bound_smallest_eigenvalue(self, is_exact: bool) -> float:
        """Return a lower bound for the unscaled matrix, ignoring all-zero columns that have no penalty."""
        is_used = np.diag(self.matrix) > 10 * _ABSOLUTE_DAMPING
        if is_exact and is_used.any():
            return max(0.0, float(np.linalg.eigvalsh(self.matrix[np.ix_(is_used, is_used)])[0]))
        return self.estimate_smallest_eigenvalue() * float(np.diag(self.matrix).min(where=is_used, initial=1.0))

    def invert_factor(self) -> np.ndarray:
        """Return the lower triangular T with `T @ matrix @ T.T` equal to the identity."""
        inverse: np.ndarray = lapack.dtrtri(self._factor, lower=True)[0]
        return inverse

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
