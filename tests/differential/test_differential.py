"""A quick subset of `benchmarks.differential`: every kind of difficult data, with and without absences."""

import pytest

from tests.differential.absences import SCHEDULES
from tests.differential.comparison import compare_lasso, compare_problem
from tests.differential.problems import TAGS, generate_problem

ABSENCE_SCHEDULES = [name for name in SCHEDULES if name != "none"]
CANCELLING_TAGS = ["sum_column", "shared_sentinel"]
"""They have their own test, so that the other tests' seeds keep their problems."""


class NoConvergenceError(AssertionError):
    """The only failure that an expected failure may have, so that it cannot hide a wrong result."""


def assert_converged(comparisons):
    failures = [comparison for comparison in comparisons if comparison.violations]
    for comparison in failures:
        assert comparison.violations == ["no_convergence"], comparison.description
    if failures:
        raise NoConvergenceError(failures[0].description)


def list_seeds(seed_count, failure_reasons):
    marks = {
        seed: pytest.mark.xfail(reason=reason, raises=NoConvergenceError, strict=True)
        for seed, reason in failure_reasons.items()
    }
    return [pytest.param(seed, marks=marks.get(seed, ())) for seed in range(seed_count)]


@pytest.mark.parametrize("seed", list_seeds(50, {39: "float64 scoring changes the optimum's loss by up to 7e-7"}))
def test_the_optimizer_converges_to_the_plain_solvers_optimum_and_never_rises(seed):
    """The benchmark also reports round counts, which exceed their limit on a few problems (docs/performance.md)."""
    problem, unscorable_descriptions = generate_problem(seed, CANCELLING_TAGS), []
    for schedule in ("none", ABSENCE_SCHEDULES[seed % len(ABSENCE_SCHEDULES)]):
        for comparison in compare_problem(problem, schedule):
            assert set(comparison.violations) <= {"round_count", "unscorable_optimum"}, comparison.description
            if "unscorable_optimum" in comparison.violations:
                unscorable_descriptions.append(comparison.description)
    if unscorable_descriptions:
        raise NoConvergenceError(unscorable_descriptions[0])


@pytest.mark.parametrize("seed", range(len(TAGS)))
def test_summaries_of_every_split_give_the_plain_solvers_optimum(seed):
    """The comparison also holds each sampled bound against the true gap, whether or not its check has passed."""
    schedule = "none" if seed % 2 else ABSENCE_SCHEDULES[seed // 2 % len(ABSENCE_SCHEDULES)]
    for comparison in compare_problem(generate_problem(seed, CANCELLING_TAGS), schedule, memory_share=0.4):
        assert not comparison.violations, comparison.description


@pytest.mark.parametrize("memory_share", [None, 0.4])
@pytest.mark.parametrize("seed", range(len(TAGS)))
def test_arbitrary_unselected_rows_do_not_change_the_optimum(seed, memory_share):
    problem = generate_problem(seed, CANCELLING_TAGS)
    for comparison in compare_problem(problem, memory_share=memory_share, has_unselected_rows=True):
        assert set(comparison.violations) <= {"round_count"}, comparison.description


LASSO_FAILURES = {
    0: "the optimum has terms of 2e10, which float64 scoring changes by 1e-7",
    7: "with an offset of 1.7e18, few roundings of the optimum score within 1e-8",
    15: "the signal is a difference of 20 between timestamps that span 3e13",
    20: "two columns hold 2**63 in one row, and must cancel there",
}


@pytest.mark.parametrize("seed", list_seeds(len(TAGS) + 2, LASSO_FAILURES))
def test_the_plain_solver_cannot_improve_a_converged_lasso(seed):
    """Seed 7 converges for about two of three penalties, and the processor's rounding decides for which."""
    problem = generate_problem(seed)
    for index in range(32 if seed == 7 else 1):
        assert_converged(compare_lasso(problem, 1e-3 + 1e-6 * index))


@pytest.mark.parametrize("seed", list_seeds(4, {0: "a sum of integers beyond 2**53 is rounded on reading"}))
def test_columns_that_cancel_converge_with_either_penalty(seed):
    problem = generate_problem(seed, set(TAGS) - set(CANCELLING_TAGS))
    assert_converged([*compare_lasso(problem, 1e-3), *compare_problem(problem, "random")])


def test_the_scoring_error_of_counts_beside_timestamps_is_within_the_bound():
    for comparison in compare_lasso(generate_problem(62), 1e-3):
        assert "wrong_convergence" not in comparison.violations, comparison.description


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
