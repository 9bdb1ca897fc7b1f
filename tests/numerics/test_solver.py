import math
from fractions import Fraction

import numpy as np
import pytest

from detnewton.numerics.linear_solver import CholeskySolver, pack_symmetric, solve_with_floor, unpack_symmetric
from detnewton.numerics.summation import sum_rows


def test_sums_that_cancel_match_the_correctly_rounded_sum():
    rows = np.random.default_rng(0).normal(size=(1000, 8))
    rows[-1] = -rows[:-1].sum(axis=0) + 1e-11
    assert sum_rows(rows) == pytest.approx([math.fsum(column) for column in rows.T], rel=1e-12, abs=0)


def test_the_refined_solve_is_accurate_at_condition_1e11():
    generator = np.random.default_rng(0)
    rotation = np.linalg.qr(generator.normal(size=(8, 8)))[0]
    matrix = unpack_symmetric(pack_symmetric(rotation * np.logspace(0, -11, 8) @ rotation.T), 8)
    solver, target = CholeskySolver(matrix, np.zeros(8)), generator.normal(size=8)
    rows = np.array([[Fraction(value) for value in row] for row in np.column_stack([solver.matrix, target])])
    for index in range(8):
        pivot_row = rows[index] / rows[index, index]
        rows -= np.outer(rows[:, index], pivot_row)
        rows[index] = pivot_row
    expected = rows[:, -1].astype(float)
    assert np.linalg.norm(solver.solve(target) - expected) > 1e-9 * np.linalg.norm(expected)
    assert np.linalg.norm(solver.solve_refined(target) - expected) < 1e-12 * np.linalg.norm(expected)
    assert solver.compute_log_determinant() == pytest.approx(np.linalg.slogdet(solver.matrix)[1], abs=1e-3)


@pytest.mark.parametrize("smallest", [-1.0, 0.1, 0.5])
def test_eigenvalues_below_the_floor_are_raised_to_it(smallest):
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=(4, 4)))[0]
    eigenvalues, expected = np.array([smallest, 1, 2, 3]), np.array([max(smallest, 0.2), 1, 2, 3])
    inverse, log_determinant = solve_with_floor(rotation * eigenvalues @ rotation.T, np.eye(4), 0.2)
    assert inverse == pytest.approx(rotation / expected @ rotation.T)
    assert log_determinant == pytest.approx(np.log(expected).sum())
