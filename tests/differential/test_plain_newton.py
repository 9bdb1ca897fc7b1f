"""The reference solver against known answers, scikit-learn and arbitrary-precision arithmetic."""

import math
from fractions import Fraction

import mpmath
import numpy as np
import pytest
from scipy.special import expit
from sklearn.linear_model import LogisticRegression

from tests.differential.objective import convert_to_fraction
from tests.differential.plain_newton import compute_gap, compute_objective, solve_newton
from tests.differential.problems import Shard
from tests.differential.representability import check_representability

INT64_MAX = 2**63 - 1


def build_shards(features, labels, weights=1.0, offsets=0.0):
    weights, offsets = (np.broadcast_to(values, len(labels)) for values in (weights, offsets))
    return [Shard(np.asarray(features, np.longdouble), np.asarray(labels), weights, offsets, "site-0")]


def draw_rows(row_count=60):
    """Return (features, labels), with a normal column 0, and integer columns 1 and 2 of negative coefficients."""
    generator = np.random.default_rng(1)
    features = np.column_stack([generator.normal(size=row_count), generator.integers(0, 20, (row_count, 2))])
    labels = generator.random(row_count) < expit(features @ [1, -0.15, -0.1] + 2)
    return features.astype(np.longdouble), labels


def convert_to_mpmath(values):
    fractions = map(convert_to_fraction, values)
    return mpmath.matrix([mpmath.mpf(value.numerator) / value.denominator for value in fractions])


def compute_mpmath_terms(features, labels, l2, parameters):
    """Return the objective, gradient and Hessian on the raw columns."""
    hessian = mpmath.diag([l2] * features.shape[1] + [0])
    gradient = hessian * parameters
    value = mpmath.fdot(gradient, parameters) / 2
    for cells, label in zip(features, labels, strict=True):
        row = convert_to_mpmath([*cells, 1]) * (1 if label else -1)
        margin = mpmath.fdot(row, parameters)
        opposite = 1 / (1 + mpmath.exp(margin))
        value += mpmath.log1p(mpmath.exp(-margin)) / len(labels)
        gradient -= row * opposite / len(labels)
        hessian += row * row.T * opposite * (1 - opposite) / len(labels)
    return value, gradient, hessian


def test_solution_matches_scikit_learn():
    features, labels = draw_rows(500)
    weights, l2 = np.random.default_rng(2).lognormal(size=500), 0.01
    expected = LogisticRegression(C=1 / (l2 * weights.sum()), solver="newton-cholesky", tol=1e-13)
    expected.fit(features.astype(float), labels, weights)
    solution = solve_newton(build_shards(features, labels, weights), l2)
    assert solution.converged
    assert list(map(float, solution.coefficients)) == pytest.approx(expected.coef_[0], abs=1e-6)
    assert float(solution.intercept) == pytest.approx(expected.intercept_[0], abs=1e-6)


def test_indicator_with_weights_and_offsets_gives_the_log_odds():
    shards = build_shards([[0], [0], [1], [1]], [0, 1, 0, 1], weights=[3.0, 1.0, 1.0, 4.0], offsets=[2.0, 2, -1, -1])
    solution = solve_newton(shards, 0)
    assert float(solution.intercept) == pytest.approx(math.log(1 / 3) - 2, abs=1e-6)
    assert float(solution.intercept + solution.coefficients[0]) == pytest.approx(math.log(4) + 1, abs=1e-6)


def test_quasi_separation_without_penalty_converges_to_the_infimum():
    solution = solve_newton(build_shards([[0], [0], [1], [1]], [0, 1, 1, 1]), 0)
    assert solution.converged
    assert float(solution.objective_value) == pytest.approx(math.log(2) / 2, rel=1e-12)


def test_complete_separation_without_penalty_does_not_converge():
    solution = solve_newton(build_shards([[-1], [1]], [0, 1]), 0)
    assert (solution.converged, solution.evaluation_count) == (False, None)


def test_start_at_which_the_hessian_underflows_does_not_converge():
    solution = solve_newton(build_shards([[-1], [-1], [1], [1]], [0, 1, 0, 1]), 0, ([1e5], 0.0))
    assert not solution.converged


def test_dependent_columns_without_penalty_leave_the_optimum_unchanged():
    features, labels = draw_rows()
    extended = np.column_stack([features, features[:, 0], features[:, 1] - 3 * features[:, 2], np.full(60, 7)])
    solution, expected = (solve_newton(build_shards(values, labels), 0) for values in (extended, features))
    assert solution.converged
    assert float(solution.objective_value) == pytest.approx(float(expected.objective_value), rel=1e-12)


@pytest.mark.parametrize("start", [0.0, 1e-5, 0.5, 3.0, 12.0])
def test_evaluation_count_matches_a_scalar_iteration(start):
    # With an unused feature and balanced labels, the objective is log(2 cosh(intercept / 2)).
    def compute_loss(intercept):
        return np.logaddexp(intercept / 2, -intercept / 2)

    intercept, expected_count = start, 1
    while compute_loss(intercept) > math.log(2) * (1 + 1e-8):
        step, slope = -math.sinh(intercept), math.tanh(intercept / 2) / 2
        expected_count += 1
        while compute_loss(intercept + step) > compute_loss(intercept) + 1e-4 * step * slope:
            step, expected_count = step / 2, expected_count + 1
        intercept += step
    assert solve_newton(build_shards([[0], [0]], [0, 1]), 1e-6, ([0.0], start)).evaluation_count == expected_count


@pytest.mark.parametrize("sentinel", [99_999_999, INT64_MAX, 3.4e38])
@pytest.mark.parametrize(("l2", "start"), [(0, None), (1e-6, None), (1e-6, ([0.0, -0.5, 0.0], 0.0))])
def test_sentinels_that_agree_with_the_labels_add_no_loss(sentinel, l2, start):
    features, labels = draw_rows()
    rows = np.flatnonzero(~labels)[:3]
    features[rows, 1] = np.longdouble(sentinel)
    expected = solve_newton(build_shards(np.delete(features, rows, 0), np.delete(labels, rows)), l2 * 60 / 57)
    solution = solve_newton(build_shards(features, labels), l2, start)
    assert solution.converged
    assert float(solution.objective_value) == pytest.approx(float(expected.objective_value) * 57 / 60, rel=1e-12)


@pytest.mark.parametrize(
    "case", ["opposing_sentinel", "mixed_sentinels", "shared_sentinel", "offset", "near_duplicate"]
)
def test_mpmath_cannot_improve_the_solution(case):
    (features, labels), l2 = draw_rows(40), 1e-30
    if case == "opposing_sentinel":
        features[labels.argmax(), 1] = np.longdouble(INT64_MAX)
    elif case == "mixed_sentinels":
        features[[labels.argmax(), labels.argmin()], 1] = np.longdouble(INT64_MAX)
    elif case == "shared_sentinel":
        features[labels.argmax(), 1:] = 1e30
    elif case == "offset":
        features[:, 1] += np.longdouble(17 * 10**17)
    else:
        features[:, 1] = (features[:, 0] + 1e-14 * features[:, 1]).astype(float)
    solution = solve_newton(build_shards(features, labels), l2)
    assert solution.converged
    with mpmath.workdps(150):
        parameters = convert_to_mpmath([*solution.coefficients, solution.intercept])
        for _ in range(12):
            value, gradient, hessian = compute_mpmath_terms(features, labels, l2, parameters)
            parameters -= mpmath.lu_solve(hessian, gradient)
        assert mpmath.norm(gradient) < 1e-50
        assert float(solution.objective_value) == pytest.approx(float(value), rel=1e-12)


def test_objective_is_exact_when_large_columns_cancel():
    features, labels = draw_rows()
    features[:, 1] += np.longdouble(4 * 10**15)
    features[:5, 0], features[:5, 2] = 2.0**100, 3 * 2.0**100
    coefficients, intercept = [0.375, -0.1, -0.125], 4e14
    with mpmath.workdps(80):
        expected, _, _ = compute_mpmath_terms(features, labels, 1e-3, convert_to_mpmath([*coefficients, intercept]))
    value = compute_objective(build_shards(features, labels), 1e-3, coefficients, intercept)
    assert float(value) == pytest.approx(float(expected), rel=1e-14)


def test_gap_is_relative_to_the_optimum():
    gap = compute_gap(build_shards([[0], [0]], [0, 1]), 0.5, [2.0], 1.0)
    assert gap == pytest.approx((math.log(2 * math.cosh(0.5)) + 1) / math.log(2) - 1, rel=1e-12)


@pytest.mark.parametrize(
    ("base", "is_rounding_enough", "is_representable"),
    [(10**9, True, True), (4 * 10**15 + 12_345, False, True), (2**62, False, False)],
)
def test_representability_of_a_column_with_a_large_offset(base, is_rounding_enough, is_representable):
    # At 2 ** 62, the intercept and the product of `base` and the coefficient are both multiples of 64.
    features, labels = draw_rows(500)
    centred_shards = build_shards(features.copy(), labels)
    features[:, 1] += np.longdouble(base)
    result = check_representability(build_shards(features, labels), 1e-6)
    assert (result.rounded_gap <= 1e-8, result.is_representable) == (is_rounding_enough, is_representable)
    assert result.limiting_columns == (() if is_rounding_enough else (1,))
    coefficients, intercept = result.best_model
    gap = compute_gap(centred_shards, 1e-6, coefficients, Fraction(intercept) + Fraction(coefficients[1]) * base)
    assert result.best_gap == pytest.approx(gap, abs=1e-14)


def test_sentinel_that_two_columns_share_is_representable_on_rows_of_one_label():
    features, labels = draw_rows(500)
    features[:, 2] *= -1
    for row in (labels.argmax(), labels.argmin()):
        modified = features.copy()
        modified[row, 1:] = 1e30
        assert check_representability(build_shards(modified, labels), 1e-6).is_representable
