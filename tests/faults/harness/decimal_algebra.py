"""Textbook linear algebra on NumPy arrays of `Decimal` objects. No BLAS routine handles those."""

from decimal import Decimal

import numpy as np


def convert_vector(values):
    """Convert floats exactly."""
    return np.array([Decimal(value) for value in values], object)


def unpack_matrix(packed, dimension):
    """`packed` is the upper triangle of a symmetric matrix, row by row."""
    matrix, values = np.empty((dimension, dimension), object), iter(packed)
    for row in range(dimension):
        for column in range(row, dimension):
            matrix[row, column] = matrix[column, row] = next(values)
    return matrix


def solve_system(matrix, target):
    """Gauss-Jordan elimination with partial pivoting."""
    rows = [np.append(row, value) for row, value in zip(matrix, target, strict=True)]
    for column in range(len(rows)):
        pivot_index = max(range(column, len(rows)), key=lambda index: abs(rows[index][column]))
        rows[column], rows[pivot_index] = rows[pivot_index], rows[column]
        pivot = rows[column] / rows[column][column]
        rows = [pivot if index == column else row - row[column] * pivot for index, row in enumerate(rows)]
    return np.array([row[-1] for row in rows], object)


def is_positive_definite(matrix):
    """A symmetric matrix is positive definite if and only if every pivot of its elimination is positive."""
    while len(matrix) and matrix[0, 0] > 0:
        matrix = matrix[1:, 1:] - np.outer(matrix[1:, 0], matrix[0, 1:]) / matrix[0, 0]
    return not len(matrix)


def compute_relative_error(actual, expected):
    difference, norm = ((vector @ vector).sqrt() for vector in (actual - expected, expected))
    return float(difference / norm) if norm else float("inf") if difference else 0.0
