"""QR and Cholesky factorizations and triangular solves in extended precision, which LAPACK does not offer."""

import numpy as np

RANK_TOLERANCE = 1e-16
MIN_CHOLESKY_PIVOT = 1e-7


def factorize_vectors(vectors):
    """Run modified Gram-Schmidt on the rows of `vectors`, and return (orthonormal, upper, independent).

    `independent` indexes the rows that are not combinations of earlier rows, and
    vectors[independent] == upper.T @ orthonormal.
    """
    residuals = vectors.copy()
    norms = np.sqrt(np.einsum("ij,ij->i", vectors, vectors))
    upper = np.zeros((len(vectors), len(vectors)), vectors.dtype)
    independent = []
    for index, residual in enumerate(residuals):
        norm = np.sqrt(np.square(residual).sum())
        if norm > RANK_TOLERANCE * norms[index]:
            independent.append(index)
            residual /= norm
            upper[index, index] = norm
            # sum() is pairwise. The error of dot() grows linearly on repeated values, beyond RANK_TOLERANCE.
            upper[index, index + 1 :] = (residuals[index + 1 :] * residual).sum(axis=1)
            residuals[index + 1 :] -= upper[index, index + 1 :, None] * residual
    independent = np.array(independent, int)
    return residuals[independent], upper[np.ix_(independent, independent)], independent


def factorize_gram_matrix(vectors):
    """Return (upper, independent) as `factorize_vectors` does, by the faster Cholesky method if it is accurate."""
    upper = np.zeros((len(vectors), len(vectors)), vectors.dtype)
    for index, vector in enumerate(vectors):
        products = np.dot(vectors[index:], vector)
        remainders = products - upper[:index, index] @ upper[:index, index:]
        if remainders[0] <= MIN_CHOLESKY_PIVOT * products[0]:
            return factorize_vectors(vectors)[1:]
        upper[index, index:] = remainders / np.sqrt(remainders[0])
    return upper, np.arange(len(vectors))


def solve_lower(lower, right_side):
    solution = np.zeros_like(right_side)
    for index in range(len(lower)):
        solution[index] = (right_side[index] - lower[index, :index] @ solution[:index]) / lower[index, index]
    return solution


def solve_upper(upper, right_side):
    return solve_lower(upper[::-1, ::-1], right_side[::-1])[::-1]
