"""Runs the optimizer on one problem, and compares each hour with the plain solver."""

from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import pairwise

import numpy as np

from detnewton.errors import InputError
from detnewton.formats.conventions import is_rounded_range
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import TrainingSettings
from tests.differential.absences import SCHEDULES
from tests.differential.objective import Objective
from tests.differential.plain_lasso import compute_lasso_gap
from tests.differential.plain_newton import GAP_TOLERANCE, compute_gap, solve_newton
from tests.differential.representability import check_representability
from tests.differential.unselected_rows import UnselectedRowDriver
from tests.optimizer.driver import Driver, Shard, describe_rounds
from tests.optimizer.summarizing_workers import list_checks

LOSS_ROUNDING = 1e-10
"""The loss is computed in float64, with coefficients that may cancel."""
SEPARATED_MARGIN = 20
EXTRA_ROUND_COUNT = 3
SMALL_SHARD_ROUND_LIMITS = {"warm": 7, "cold": 11}
"""For retrains in which determinantal averaging runs on these small shards."""


@dataclass
class Comparison:
    description: str
    violations: list
    """Of "wrong_convergence", "objective_rise", "no_convergence", "unnamed_column", "round_count" and
    "unscorable_optimum", which is an unconverged retrain whose optimum float64 scoring does not reproduce."""
    round_count: int = 0
    plain_count: int | None = None
    delay_count: int = 0


def compare_problem(problem, schedule="none", memory_share=None, has_unselected_rows=False, **settings):
    """Yield a `Comparison` for each hour. Both solvers start from the last converged model."""
    create_driver = partial(UnselectedRowDriver, problem.seed) if has_unselected_rows else Driver
    driver = create_driver(memory_share=memory_share)
    for index, hour in enumerate(problem.hours):
        yield _compare_hour(driver, hour, schedule, problem.seed, f"seed {problem.seed}, hour {index}", settings)


def compare_lasso(problem, l1, memory_share=None):
    """Yield a `Comparison` for each hour. Odd seeds have no L2 penalty. Every unconverged retrain is a violation."""
    driver, l2 = Driver(memory_share=memory_share), problem.l2 * (problem.seed % 2 == 0)
    for index, hour in enumerate(problem.hours):
        subject = f"seed {problem.seed}, hour {index}, l2 = {l2}"
        try:
            result = driver.run_retrain(_load_shards(hour), l1=l1, l2=l2)
        except InputError as error:
            yield Comparison(f"{subject}: {error}", ["no_convergence"] * ("integers" not in str(error)))
            continue
        model, violations, failure = result.model, ["no_convergence"], result.updates[-1].failure
        if model.converged:
            gap = compute_lasso_gap(hour.shards, l1, l2, model.coefficients, model.intercept)
            violations = ["wrong_convergence"] * _is_bound_false(hour, model, gap)
            failure = f"gap {gap:.3g}, bound {model.gap_bound:.3g}"
        yield Comparison(f"{subject}: {failure} {describe_rounds(result)}", violations, model.round_count)


def _is_bound_false(hour, model, exact_gap):
    scored_gap = exact_gap + _compute_scoring_error(hour, model.coefficients, model.intercept)
    return exact_gap > model.gap_bound + GAP_TOLERANCE / 100 or scored_gap > GAP_TOLERANCE


def _compute_scoring_error(hour, coefficients, intercept):
    """Return the relative change of the objective when each margin is summed in float64, one column at a time."""
    objective, coefficients, intercept = Objective(hour.shards, 0.0), list(map(float, coefficients)), float(intercept)
    terms = objective.raw_design.astype(float) * np.array([*coefficients, intercept])[:, None]
    scored_loss = objective.compute_row_losses(objective.signs * (sum(terms) + objective.offsets)).sum()
    loss = objective.evaluate_model(coefficients, intercept)
    return float(abs(scored_loss - loss) / (loss + hour.l2 / 2 * np.square(coefficients).sum()))


def _compare_hour(driver, hour, schedule, seed, subject, settings):
    start = driver.published and (driver.published.coefficients, driver.published.intercept)
    optimum = _solve_cold(hour)
    plain = solve_newton(hour.shards, hour.l2, start) if start and schedule == "none" else optimum
    max_rounds = max(TrainingSettings().max_rounds, min(200, (plain.evaluation_count or 0) + EXTRA_ROUND_COUNT))
    try:
        result = driver.run_retrain(
            _load_shards(hour),
            find_absent=lambda round_number: SCHEDULES[schedule](hour, round_number, seed),
            l2=hour.l2,
            max_rounds=max_rounds,
            **settings,
        )
    except InputError as error:
        # Without a penalty, collinear columns have a minimum but no unique model.
        is_expected = (
            hour.l2 == 0 or "integers" in str(error) or not optimum.converged or not _is_representable(hour, optimum)
        )
        return Comparison(f"{subject}, {schedule}: {error}", [] if is_expected else ["no_convergence"])
    model, failure, violations = result.model, result.updates[-1].failure, []
    losses = [update.loss for update in result.updates if update.loss is not None]
    if any(later > earlier * (1 + LOSS_ROUNDING) for earlier, later in pairwise(losses)):
        violations.append("objective_rise")
    for point, bound in list_checks(result) if optimum.converged else ():
        if (
            bound < 1
            and compute_gap(hour.shards, hour.l2, point[:-1], point[-1], optimum) > bound + GAP_TOLERANCE / 100
        ):
            violations.append("wrong_convergence")
    if model.converged:
        gap = compute_gap(hour.shards, hour.l2, model.coefficients, model.intercept, optimum)
        if optimum.converged and _is_bound_false(hour, model, gap):
            violations.append("wrong_convergence")
            failure = f"gap {gap:.3g}, bound {model.gap_bound:.3g}"
        has_round_limit = schedule == "none" and not result.rounds[0].state.summary_phase
        if has_round_limit and plain.converged and model.round_count > _get_round_limit(result, plain, start):
            violations.append("round_count")
    elif optimum.converged and _is_representable(hour, optimum) and _is_attained(hour, optimum):
        is_scorable = _compute_scoring_error(hour, optimum.coefficients, optimum.intercept) < GAP_TOLERANCE / 10
        violations.append("no_convergence" if is_scorable else "unscorable_optimum")
    elif optimum.converged and "column 'x" not in failure:
        violations.append("unnamed_column")
    description = f"{subject}, {schedule}, plain {plain.evaluation_count}: {failure or ''} {describe_rounds(result)}"
    return Comparison(description, violations, model.round_count, plain.evaluation_count, result.delay_count)


@lru_cache(maxsize=3)
def _solve_cold(hour):
    return solve_newton(hour.shards, hour.l2)


def _load_shards(hour):
    """The driver has no leader, which refuses rounded integers by their range over all shards."""
    features = np.vstack([shard.features for shard in hour.shards])
    for name, feature_type, column in zip(hour.feature_names, hour.feature_types, features.T, strict=True):
        values = column.astype(feature_type)
        smallest, largest = values.min().item(), values.max().item()
        if values.dtype.kind in "iu" and smallest < largest and is_rounded_range(smallest, largest):
            raise InputError(f"column {name!r} has integers whose differences float64 cannot represent")
    return [_load_shard(hour, shard) for shard in hour.shards]


def _load_shard(hour, shard):
    columns = zip(hour.feature_types, shard.features.T, strict=True)
    features = [values.astype(feature_type) for feature_type, values in columns]
    return Shard(
        np.array(features, np.float64).T.reshape(shard.features.shape),
        shard.labels,
        shard.weights,
        shard.offsets,
        shard.site,
    )


def _is_attained(hour, optimum):
    """Without a penalty, separated rows leave an infimum that no model attains. The product must say so."""
    features = np.vstack([shard.features for shard in hour.shards])
    margins = features @ np.array(optimum.coefficients, np.longdouble) + np.longdouble(optimum.intercept)
    return hour.l2 > 0 or np.abs(margins).max() < SEPARATED_MARGIN


def _is_representable(hour, optimum):
    return check_representability(hour.shards, hour.l2, optimum).rounded_gap < GAP_TOLERANCE / 10


def _get_round_limit(result, plain, start):
    small_shard_limit = SMALL_SHARD_ROUND_LIMITS["warm" if start else "cold"]
    return max(
        plain.evaluation_count + EXTRA_ROUND_COUNT, small_shard_limit * (RoundKind.DETERMINANTAL in result.kinds)
    )
