"""Cholesky solves and log-determinants of penalized Hessians."""

from functools import cache, cached_property

import numpy as np
from scipy.linalg import cho_solve, lapack

from detnewton.numerics.summation import compute_residual

RELATIVE_DAMPING = 1e-12
"""Added to the diagonal, relative to it, so that collinear columns do not break the factorization."""
FLOAT32_TOLERANCE_LIMIT = 2e-5
"""Below this tolerance of a column, the rounding error of a float32 Hessian could pass for curvature."""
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

    def compute_log_determinant(self) -> float:
        return 2 * float(np.log(np.diag(self._factor)).sum())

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

    def bound_smallest_eigenvalue(self, is_exact: bool) -> float:
        """Return a lower bound, ignoring all-zero columns that have no penalty."""
        is_used = np.diag(self.matrix) > 10 * _ABSOLUTE_DAMPING
        if is_exact and is_used.any():
            return max(0.0, float(np.linalg.eigvalsh(self.matrix[np.ix_(is_used, is_used)])[0]))
        return 1 / float(self._inverse_diagonal.sum(where=is_used, initial=1.0))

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


def solve_with_floor(matrix: np.ndarray, targets: np.ndarray, floor: float) -> tuple[np.ndarray, float]:
    """Raise the symmetric `matrix`'s eigenvalues to `floor`. Return the solutions by row, and the log-determinant."""
    try:
        # Two factorizations cost far less than an eigendecomposition, which is needed only below the floor.
        np.linalg.cholesky(matrix - floor * np.eye(len(matrix)))
    except np.linalg.LinAlgError:
        eigenvalues, eigenvectors = np.linalg.eigh(matrix)
        eigenvalues = np.maximum(eigenvalues, floor)
        return (targets @ eigenvectors / eigenvalues) @ eigenvectors.T, float(np.log(eigenvalues).sum())
    solver = CholeskySolver(matrix, np.zeros(len(matrix)))
    return solver.solve(targets), solver.compute_log_determinant()
