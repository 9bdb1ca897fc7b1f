"""A quick subset of `benchmarks.differential`: every kind of difficult data, with and without absences."""

import pytest

from tests.differential.absences import SCHEDULES
from tests.differential.comparison import compare_lasso, compare_problem
from tests.differential.problems import TAGS, generate_problem

ABSENCE_SCHEDULES = [name for name in SCHEDULES if name != "none"]
CANCELLING_TAGS = ["sum_column", "shared_sentinel"]
"""They have their own test, so that the other tests' seeds keep their problems."""


@pytest.mark.parametrize("seed", range(50))
def test_the_optimizer_converges_to_the_plain_solvers_optimum_and_never_rises(seed):
    """The benchmark also reports round counts, which exceed their limit on a few problems (docs/performance.md)."""
    problem = generate_problem(seed, CANCELLING_TAGS)
    for schedule in ("none", ABSENCE_SCHEDULES[seed % len(ABSENCE_SCHEDULES)]):
        for comparison in compare_problem(problem, schedule):
            assert set(comparison.violations) <= {"round_count", "unscorable_optimum"}, comparison.description


@pytest.mark.parametrize("seed", range(4))
def test_columns_that_cancel_converge_with_either_penalty(seed):
    problem = generate_problem(seed, set(TAGS) - set(CANCELLING_TAGS))
    is_rounded = abs(problem.hours[0].shards[0].features).max() > 2**53  # A limit in docs/method.md.
    for comparison in (*compare_lasso(problem, 1e-3), *compare_problem(problem, "random")):
        assert set(comparison.violations) <= ({"no_convergence"} if is_rounded else set()), comparison.description


@pytest.mark.parametrize(
    ("seed", "schedule"),
    [
        pytest.param(10690, "intermittent", id="the curvature along a separating column underflows"),
        pytest.param(34181, "intermittent", id="only an absent shard has a column"),
        pytest.param(13768, "random", id="sentinels hide a timestamp's offset"),
        pytest.param(14297, "none", id="a blocked warm start is abandoned late"),
    ],
)
def test_extreme_problems_end_correct_or_name_a_column(seed, schedule):
    for comparison in compare_problem(generate_problem(seed, CANCELLING_TAGS), schedule):
        assert set(comparison.violations) <= {"round_count", "unscorable_optimum", "no_convergence"}, (
            comparison.description
        )
