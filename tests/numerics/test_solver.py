import math
from fractions import Fraction

import numpy as np
import pytest
from scipy.linalg import eigvalsh

from detnewton.numerics.lasso import solve_lasso
from detnewton.numerics.linear_solver import CholeskySolver, pack_symmetric, unpack_symmetric
from detnewton.numerics.summation import compute_exact_dot, sum_rows


def test_sums_that_cancel_match_the_correctly_rounded_sum():
    rows = np.random.default_rng(0).normal(size=(1000, 8))
    rows[-1] = -rows[:-1].sum(axis=0) + 1e-11
    assert sum_rows(rows) == pytest.approx([math.fsum(column) for column in rows.T], rel=1e-12, abs=0)


def test_the_refined_solve_is_accurate_at_condition_1e11():
    generator = np.random.default_rng(0)
    rotation = np.linalg.qr(generator.normal(size=(8, 8)))[0]
    matrix = unpack_symmetric(pack_symmetric(rotation * np.logspace(0, -11, 8) @ rotation.T), 8)
    solver, target = CholeskySolver(matrix), generator.normal(size=8)
    rows = np.array([[Fraction(value) for value in row] for row in np.column_stack([solver.matrix, target])])
    for index in range(8):
        pivot_row = rows[index] / rows[index, index]
        rows -= np.outer(rows[:, index], pivot_row)
        rows[index] = pivot_row
    expected = rows[:, -1].astype(float)
    assert np.linalg.norm(solver.solve(target) - expected) > 1e-9 * np.linalg.norm(expected)
    assert np.linalg.norm(solver.solve_refined(target) - expected) < 1e-12 * np.linalg.norm(expected)
    assert solver.compute_log_determinant() == pytest.approx(np.linalg.slogdet(solver.matrix)[1], abs=1e-3)


def test_the_floor_is_the_smallest_generalized_eigenvalue():
    factor = np.random.default_rng(0).normal(size=(4, 4))
    other = factor * [0.3, 1, 2, 3] @ factor.T
    assert CholeskySolver(factor @ factor.T).compute_floor(other) == pytest.approx(0.3)


def test_a_singular_matrix_is_damped_until_it_factorizes():
    solver = CholeskySolver(np.array([[1.0, 1 + 3e-6], [1 + 3e-6, 1.0]]))
    assert 1e-6 <= solver.damping <= 1e-4
    assert solver.compute_inflations().min() > 1e3


@pytest.mark.parametrize("seed", range(5))
def test_the_lasso_solution_meets_the_optimality_conditions(seed):
    generator = np.random.default_rng(seed)
    design = generator.normal(size=(60, 30)) + 3 * generator.normal(size=(60, 1))
    matrix, gradient, l1 = design.T @ design / 60, generator.normal(size=30), np.append(np.full(29, 0.7), 0)
    point = generator.normal(size=30) * (generator.random(30) < 0.5)
    move = solve_lasso(
        matrix.dot, lambda mask, target: np.linalg.solve(matrix[mask][:, mask], target), gradient, point, l1
    )
    slopes, is_zero = gradient + matrix @ move, point + move == 0
    assert 0 < is_zero.sum() < 29
    assert (np.abs(slopes[is_zero]) <= l1[is_zero]).all()
    assert slopes[~is_zero] == pytest.approx(-(l1 * np.sign(point + move))[~is_zero], abs=1e-10)


def test_the_exact_dot_product_survives_cancellation():
    left, right = np.array([0.1, -4e14]), np.array([4e15, 1.0])
    assert compute_exact_dot(left, right) == float(Fraction(0.1) * Fraction(4e15) - Fraction(4e14)) != 0


@pytest.mark.parametrize("dimension", [1, 48, 49, 211])
def test_blocked_operations_match_lapack(dimension):
    generator = np.random.default_rng(0)
    matrix, other = (rows.T @ rows for rows in generator.normal(size=(2, 3 * dimension, dimension)))
    solver, targets = CholeskySolver(matrix), generator.normal(size=(3, dimension))
    np.testing.assert_allclose(solver.solve(targets) @ matrix, targets, atol=1e-11)
    np.testing.assert_allclose(solver.solve(targets[0]) @ matrix, targets[0], atol=1e-11)
    np.testing.assert_allclose(solver.inverse_factor @ solver.factor, np.eye(dimension), atol=1e-13)
    assert not np.triu(solver.inverse_factor, 1).any()
    assert solver.compute_floor(other) == pytest.approx(eigvalsh(other, matrix)[0], rel=1e-9)
    np.testing.assert_array_equal(unpack_symmetric(pack_symmetric(matrix), dimension), matrix)
