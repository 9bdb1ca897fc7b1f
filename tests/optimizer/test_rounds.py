"""Round counts and round kinds for each distribution of the rows. A count includes the round that loads."""

import numpy as np
import pytest

from benchmarks.verification import estimate_model_gap
from detnewton.datasets.synthetic.spec import Layout, ShardSizes
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import Curvature
from tests.optimizer.datasets import assert_optimal, generate_hour
from tests.optimizer.driver import Driver


def run_hours(hour_count=3, curvature=Curvature.AUTO, **options):
    driver, results = Driver(), []
    for hour in range(hour_count):
        shards = generate_hour(hour, **options)
        results.append(driver.run_retrain(shards, curvature=curvature))
        assert results[-1].model.converged
        assert estimate_model_gap(results[-1].model, shards) <= results[-1].model.gap_bound * 1.001
    return results


def test_large_shuffled_shards_take_the_papers_step_in_every_round():
    cold, *warm = run_hours(rows_per_shard=20_000)
    assert cold.model.round_count <= 7
    assert max(result.model.round_count for result in warm) <= 5
    for result in (cold, *warm):
        assert set(result.kinds[1:]) == {RoundKind.DETERMINANTAL}
        assert [update.step.decision.exponents for update in result.updates[1:-1]] == [{"": 1.0}] * (
            len(result.rounds) - 2
        )
    assert [sum(entry.state.plan.is_hessian_new for entry in result.rounds) for result in warm] == [1, 1]


def test_many_small_shards_need_no_pooled_round():
    cold, warm = run_hours(2, shard_count=200, rows_per_shard=2000, feature_count=100)
    assert (cold.model.pooled_round_count, warm.model.pooled_round_count) == (0, 0)
    assert cold.model.round_count <= 11
    assert warm.model.round_count <= 7


def test_regional_sites_average_within_each_site_when_warm():
    cold, *warm = run_hours(layout=Layout.REGIONAL, rows_per_shard=20_000)
    assert cold.model.round_count <= 7
    for result in warm:
        assert (result.model.round_count <= 5, result.model.pooled_round_count) == (True, 0)
        exponents = result.updates[1].step.decision.exponents
        assert len(exponents) == 5
        assert min(exponents.values()) >= 0.9


@pytest.mark.parametrize("layout", [Layout.TIME_ORDERED, Layout.SORTED_BY_LABEL, Layout.SKEWED])
@pytest.mark.parametrize("sizes", ShardSizes)
def test_unlike_shards_pool_once_when_warm(layout, sizes):
    cold, *warm = run_hours(layout=layout, sizes=sizes, rows_per_shard=20_000)
    assert cold.model.round_count <= 7
    assert [(result.model.round_count <= 4, result.kinds[1]) for result in warm] == [(True, RoundKind.POOLED)] * 2


@pytest.mark.parametrize("curvature", Curvature)
def test_every_curvature_option_reaches_the_optimum_on_shuffled_shards(curvature):
    driver = Driver()
    for hour in range(2):
        shards = generate_hour(hour, shard_count=8, feature_count=10)
        assert_optimal(driver.run_retrain(shards, curvature=curvature, max_rounds=300), shards)


def test_determinantal_only_on_unlike_shards_says_why_it_stops():
    shards = generate_hour(layout=Layout.SKEWED, feature_count=60, rows_per_shard=2000, site_count=1)
    result = Driver().run_retrain(shards, curvature=Curvature.DETERMINANTAL, max_rounds=15)
    assert "use curvature 'auto'" in result.updates[-1].failure
    assert (result.model.converged, result.model.pooled_round_count) == (False, 0)
    losses = [update.loss for update in result.updates]
    assert losses == sorted(losses, reverse=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the sum of the workers' Hessians bounds the gap")
def test_determinantal_only_converges_on_time_ordered_shards():
    shards = generate_hour(layout=Layout.TIME_ORDERED, feature_count=10, rows_per_shard=2000, site_count=1)
    assert Driver().run_retrain(shards, curvature=Curvature.DETERMINANTAL).model.converged


def test_no_worker_dominates_with_log_determinants_hundreds_apart():
    shards = generate_hour(shard_count=8, rows_per_shard=3000, feature_count=400)
    shards[0].features *= 1.3
    result = Driver().run_retrain(shards, curvature=Curvature.DETERMINANTAL, max_rounds=2)
    weights = result.updates[1].weights
    assert weights.log_determinant_range > 150
    assert 0 < weights.exponent < 0.02
    assert weights.effective_share >= 0.5
    assert weights.largest_weight < 0.5
    assert np.isfinite(result.updates[1].step.step).all()


def test_only_the_first_hessians_of_a_cold_start_are_coarse():
    driver = Driver()
    for hour in range(2):
        shards = generate_hour(hour, shard_count=2, rows_per_shard=200_000)
        result = driver.run_retrain(shards)
        assert_optimal(result, shards)
        floors = [entry.inputs.responses[0].contribution.curvature[:1] for entry in result.rounds]
        coarse_rounds = [number for number, floor in enumerate(floors, 1) if (floor < 0.2).any()]
        assert coarse_rounds in ([[]] if hour else [[2, 3], [2, 3, 4]])
        assert result.model.pooled_round_count == 0


@pytest.mark.parametrize("layout", [Layout.SHUFFLED, Layout.REGIONAL])
def test_warm_start_without_a_reference_takes_one_full_hessian(layout):
    (previous,) = run_hours(1, layout=layout, shard_count=5, rows_per_shard=100_000)
    shards = generate_hour(1, layout=layout, shard_count=5, rows_per_shard=100_000)
    result = Driver().run_retrain(shards, initial_model=previous.model)
    assert [entry.state.plan.is_coarse for entry in result.rounds if entry.state.plan.is_hessian_new] == [True, False]
    assert result.model.round_count <= 5
    assert estimate_model_gap(result.model, shards) <= result.model.gap_bound * 1.001
