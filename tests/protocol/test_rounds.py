"""Round counts and round kinds on each split of the data."""

import pytest

from detnewton.data.synthetic_spec import Layout, ShardSizes
from detnewton.formats.reports import RetrainState, RoundKind
from detnewton.formats.settings import Curvature
from tests.protocol.datasets import assert_optimal, generate_hour
from tests.protocol.simulation import Simulation

UNLIKE_LAYOUTS = [Layout.REGIONAL, Layout.TIME_ORDERED, Layout.SORTED_BY_LABEL, Layout.SKEWED]


def test_large_shuffled_shards_use_the_papers_estimator():
    simulation = Simulation()
    for hour, round_limit in enumerate([6, 4]):
        shards = generate_hour(hour, rows_per_shard=20_000)
        result = simulation.run_retrain(shards)
        assert_optimal(result, shards)
        assert result.model.round_count <= round_limit
        assert {(s.kind, s.uses_reference, s.weights.exponent) for s in result.summaries} == {
            (RoundKind.DETERMINANTAL, False, 1.0)
        }


def test_100_features_on_200_workers_need_no_pooled_round():
    shards = generate_hour(shard_count=200, rows_per_shard=2000, feature_count=100)
    result = Simulation().run_retrain(shards)
    assert_optimal(result, shards)
    assert result.model.pooled_round_count == 0
    assert result.model.round_count <= 11


@pytest.mark.parametrize("layout", UNLIKE_LAYOUTS)
@pytest.mark.parametrize("sizes", ShardSizes)
def test_unlike_shards_do_not_pool_in_the_steady_state(layout, sizes):
    simulation = Simulation()
    hours = [generate_hour(hour, layout=layout, sizes=sizes, rows_per_shard=10_000) for hour in range(3)]
    pooled = Simulation().run_retrain(hours[0], curvature=Curvature.POOLED)
    cold, *warm = [simulation.run_retrain(shards) for shards in hours]
    for result, shards in zip([cold, *warm], hours, strict=True):
        assert_optimal(result, shards)
    assert cold.model.round_count <= pooled.model.round_count + 2
    assert [result.model.pooled_round_count for result in warm] == [0, 0]
    assert max(result.model.round_count for result in warm) <= 7


@pytest.mark.parametrize("curvature", Curvature)
def test_every_curvature_option_reaches_the_optimum_on_shuffled_shards(curvature):
    shards = generate_hour(shard_count=8, feature_count=10)
    assert_optimal(Simulation().run_retrain(shards, curvature=curvature, max_rounds=300), shards)


def test_determinantal_only_on_unlike_shards_says_why_it_stops():
    shards = generate_hour(layout=Layout.SKEWED, feature_count=60, rows_per_shard=2000)
    result = Simulation().run_retrain(shards, curvature=Curvature.DETERMINANTAL, max_rounds=15)
    assert result.outcome.state is RetrainState.FAILED
    assert "log-determinants" in result.outcome.reason
    assert not result.model.converged
    assert result.model.pooled_round_count == 0


def test_log_determinants_1000_apart_give_tempered_finite_weights():
    shards = generate_hour(shard_count=4, rows_per_shard=3000, feature_count=400)
    shards["shard-0000"].features *= 4
    result = Simulation().run_retrain(shards, curvature=Curvature.DETERMINANTAL, max_rounds=1)
    weights = result.summaries[0].weights
    assert weights.log_determinant_range > 1000
    assert 0 < weights.exponent < 0.01
    assert weights.effective_share >= 0.5
    assert 0.25 < weights.largest_weight < 0.75


@pytest.mark.parametrize("lost_count", [2, 20])
def test_workers_that_lost_their_state_still_contribute_correctly(lost_count):
    simulation = Simulation()
    simulation.run_retrain(generate_hour(layout=Layout.REGIONAL))
    simulation.run_retrain(generate_hour(1, layout=Layout.REGIONAL))
    for state in list(simulation.worker_states.values())[:lost_count]:
        state.data = state.data[:-1]
    shards = generate_hour(2, layout=Layout.REGIONAL)
    result = simulation.run_retrain(shards)
    assert_optimal(result, shards)
    assert result.model.round_count <= 7


def test_features_are_matched_by_name_across_shards_and_hours():
    simulation = Simulation()
    first = simulation.run_retrain(generate_hour(layout=Layout.REGIONAL))
    shards = generate_hour(layout=Layout.REGIONAL)
    for rows in list(shards.values())[::2]:
        rows.features, rows.feature_names = rows.features[:, ::-1], first.model.feature_names[::-1]
    second = simulation.run_retrain(shards)
    assert second.model.round_count == 1
    assert second.model.feature_names == first.model.feature_names[::-1]
    assert second.model.coefficients[::-1] == pytest.approx(first.model.coefficients, rel=1e-12)
