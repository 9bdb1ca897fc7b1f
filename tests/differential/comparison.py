"""Runs the optimizer on one problem, and compares each hour with the plain solver."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from detnewton.errors import InputError
from detnewton.formats.reports import RoundKind
from tests.differential.absences import SCHEDULES
from tests.differential.plain_newton import GAP_TOLERANCE, compute_gap, solve_newton
from tests.differential.representability import check_representability
from tests.optimizer.driver import Driver, Shard, describe_rounds

EXTRA_ROUND_COUNT = 3
SMALL_SHARD_ROUND_LIMITS = {"warm": 7, "cold": 11}
"""For retrains in which determinantal averaging runs on these small shards."""


@dataclass
class Comparison:
    description: str
    violations: list
    """Of "wrong_convergence", "objective_rise", "no_convergence", "unnamed_column" and "round_count"."""
    round_count: int = 0
    plain_count: int | None = None
    delay_count: int = 0


def compare_problem(problem, schedule="none", **settings):
    """Yield a `Comparison` for each hour. Both solvers start from the last converged model."""
    driver = Driver()
    for index, hour in enumerate(problem.hours):
        yield _compare_hour(driver, hour, schedule, problem.seed, f"seed {problem.seed}, hour {index}", settings)


def _compare_hour(driver, hour, schedule, seed, subject, settings):
    start = driver.published and (driver.published.coefficients, driver.published.intercept)
    optimum = solve_newton(hour.shards, hour.l2)
    plain = solve_newton(hour.shards, hour.l2, start) if start else optimum
    shards = [Shard(s.features.astype(np.float64), s.labels, s.weights, s.offsets, s.site) for s in hour.shards]
    try:
        result = driver.run_retrain(
            shards, find_absent=lambda number: SCHEDULES[schedule](hour, number, seed), l2=hour.l2, **settings
        )
    except InputError as error:
        # Without a penalty, collinear columns have a minimum but no unique model.
        is_expected = hour.l2 == 0 or not optimum.converged or not _is_representable(hour, optimum)
        return Comparison(f"{subject}, {schedule}: {error}", [] if is_expected else ["no_convergence"])
    model, failure, violations = result.model, result.updates[-1].failure, []
    losses = [update.loss for update in result.updates if update.loss is not None]
    if any(later > earlier * (1 + 1e-14) for earlier, later in pairwise(losses)):
        violations.append("objective_rise")
    if model.converged:
        gap = compute_gap(hour.shards, hour.l2, model.coefficients, model.intercept, optimum)
        if optimum.converged and gap > min(GAP_TOLERANCE, model.gap_bound + 1e-11):
            violations.append("wrong_convergence")
            failure = f"gap {gap:.3g}, bound {model.gap_bound:.3g}"
        if schedule == "none" and plain.converged and model.round_count > _get_round_limit(result, plain, start):
            violations.append("round_count")
    elif optimum.converged and _is_representable(hour, optimum):
        violations.append("no_convergence")
    elif optimum.converged and "column 'x" not in failure:
        violations.append("unnamed_column")
    description = f"{subject}, {schedule}, plain {plain.evaluation_count}: {failure or ''} {describe_rounds(result)}"
    return Comparison(description, violations, model.round_count, plain.evaluation_count, result.delay_count)


def _is_representable(hour, optimum):
    return check_representability(hour.shards, hour.l2, optimum).rounded_gap < GAP_TOLERANCE / 10


def _get_round_limit(result, plain, start):
    small_shard_limit = SMALL_SHARD_ROUND_LIMITS["warm" if start else "cold"]
    return max(plain.evaluation_count + EXTRA_ROUND_COUNT, small_shard_limit * (RoundKind.DETERMINANTAL in result.kinds))
