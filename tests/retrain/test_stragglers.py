"""Slow and dead workers, on the virtual clock: 3 s rounds and 60 s delays."""

import copy

import numpy as np
import pytest
from msgspec import structs

from detnewton.data.synthetic_spec import Layout
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import Curvature, TimingSettings
from detnewton.retrain.evaluation import Evaluator
from detnewton.retrain.messages import RejectionReason
from tests.retrain.datasets import assert_optimal, generate_hour
from tests.retrain.networks import DELAY_SECONDS, DeadWorkers, RandomStragglers, SlowWorkers, make_unusual
from tests.retrain.simulation import Simulation, build_dataset, compute_model_gap
from tests.support.reference import compute_gap

SHARD_NAMES = [f"shard-{index:04}" for index in range(100)]
SLOW_SHARDS = SHARD_NAMES[4:35:5]


@pytest.fixture(params=[Layout.SHUFFLED, Layout.REGIONAL])
def hours(request):
    return [generate_hour(hour, shard_count=100, feature_count=12, layout=request.param) for hour in range(3)]


@pytest.fixture
def simulation(hours):
    simulation = Simulation()
    simulation.run_retrain(hours[0])
    return simulation


def run_undisturbed(simulation, shards):
    twin = Simulation()
    twin.blobs, twin.published = dict(simulation.blobs), simulation.published
    twin.worker_states = copy.deepcopy(simulation.worker_states)
    return twin.run_retrain(shards)


def test_random_stragglers_cost_no_delay_and_few_rounds(simulation, hours):
    undisturbed = run_undisturbed(simulation, hours[1])
    result = simulation.run_retrain(hours[1], network=RandomStragglers(SHARD_NAMES, 0.02, seed=0))
    assert_optimal(result, hours[1])
    assert result.model.missing_shards == []
    assert all(len(summary.absent_shards) == 2 for summary in result.summaries)
    assert result.seconds < DELAY_SECONDS
    assert result.model.round_count <= undisturbed.model.round_count + 3


def test_unusual_slow_shards_are_awaited_at_most_three_times(hours):
    simulation, hours = Simulation(), [make_unusual(shards, SLOW_SHARDS) for shards in hours]
    simulation.run_retrain(hours[0])
    for shards in hours[1:]:
        result = simulation.run_retrain(shards, network=SlowWorkers(SLOW_SHARDS))
        assert_optimal(result, shards)
        assert result.model.missing_shards == []
        assert sum(summary.timings["gather"] >= DELAY_SECONDS for summary in result.summaries) <= 3
    model = result.model
    assert compute_gap(build_dataset(shards, SLOW_SHARDS), model.l2, model.coefficients, model.intercept) > 1e-3


@pytest.mark.parametrize("curvature", [Curvature.AUTO, Curvature.POOLED])
def test_a_cold_start_includes_slow_shards(hours, curvature):
    shards = make_unusual(hours[0], SLOW_SHARDS)
    result = Simulation().run_retrain(shards, network=SlowWorkers(SLOW_SHARDS), curvature=curvature)
    assert_optimal(result, shards)
    assert result.model.missing_shards == []


def test_standby_workers_hide_slow_shards(simulation, hours):
    undisturbed = run_undisturbed(simulation, hours[1])
    network = SlowWorkers(SLOW_SHARDS, delay_seconds=3.1)
    result = simulation.run_retrain(hours[1], network=network, standby_shards=[*SLOW_SHARDS, SHARD_NAMES[0]])
    assert_optimal(result, hours[1])
    assert result.seconds == undisturbed.seconds
    assert RejectionReason.DUPLICATE_SHARD in {rejection.reason for rejection in result.rejections}


def test_an_ordinary_slow_shard_costs_no_delay_in_the_steady_state(simulation, hours):
    network = SlowWorkers(SLOW_SHARDS[:1])
    assert simulation.run_retrain(hours[1], network=network).model.missing_shards == []
    result = simulation.run_retrain(hours[2], network=network)
    assert_optimal(result, hours[2])
    assert result.model.missing_shards == SLOW_SHARDS[:1]
    assert result.seconds < DELAY_SECONDS
    assert simulation.run_retrain(hours[2]).model.missing_shards == []


def test_evidence_that_a_shard_is_negligible_expires():
    simulation, network = Simulation(should_verify=False), SlowWorkers(["shard-0000"])
    options = {"shard_count": 20, "feature_count": 3, "rows_per_shard": 500}
    models = [simulation.run_retrain(generate_hour(hour, **options), network=network).model for hour in range(27)]
    assert [hour for hour, model in enumerate(models) if not model.missing_shards] == [0, 25]


@pytest.mark.parametrize("start", [0, 4])
def test_dead_shards_are_declared_after_a_short_grace_period(simulation, hours, start):
    result = simulation.run_retrain(hours[1], network=DeadWorkers(SHARD_NAMES[:5], start))
    assert_optimal(result, hours[1])
    assert (result.model.missing_shards, result.model.coverage) == (SHARD_NAMES[:5], 0.95)
    assert result.seconds < 30
    assert compute_model_gap(structs.replace(result.model, missing_shards=[]), hours[1]) > 1e-7


@pytest.mark.parametrize("start", [0, 4])
def test_a_retrain_below_the_minimum_coverage_waits_for_the_shards_to_return(simulation, hours, start):
    result = simulation.run_retrain(hours[1], network=DeadWorkers(SHARD_NAMES[:11], start, end=1000))
    assert_optimal(result, hours[1])
    assert RetrainState.DELAYED in result.states
    assert result.seconds > 1000
    assert {summary.coverage for summary in result.summaries} == {1.0}


def test_declared_shards_are_readmitted_when_others_die(simulation, hours):
    class Network(DeadWorkers):
        def is_alive(self, worker, now):
            return worker not in (SHARD_NAMES[:8] if now < 9 else SHARD_NAMES[8:16])

    result = simulation.run_retrain(hours[1], network=Network([]))
    assert_optimal(result, hours[1])
    assert result.model.missing_shards == SHARD_NAMES[8:16]


def test_a_rolling_restart_does_not_prevent_convergence(simulation, hours):
    class Network(DeadWorkers):
        def is_alive(self, worker, now):
            return worker != SHARD_NAMES[int(now // 12) % 100]

    assert_optimal(simulation.run_retrain(hours[1], network=Network([])), hours[1])


def test_a_shard_that_answers_with_non_finite_values_is_not_awaited(simulation, hours, monkeypatch):
    evaluate = Evaluator.evaluate

    def evaluate_with_fault(*arguments):
        submission = evaluate(*arguments)
        if submission.contributions[0].shard == SHARD_NAMES[0]:
            submission.contributions[0].gradients[0] = np.nan
        return submission

    monkeypatch.setattr(Evaluator, "evaluate", evaluate_with_fault)
    result = simulation.run_retrain(hours[1])
    assert_optimal(result, hours[1])
    assert result.model.missing_shards == SHARD_NAMES[:1]
    assert result.seconds < DELAY_SECONDS


@pytest.mark.parametrize("timing", [TimingSettings(), TimingSettings(deadline_seconds=40)])
def test_the_wait_for_a_connected_shard_is_bounded(hours, timing):
    network = SlowWorkers(SLOW_SHARDS, delay_seconds=np.inf)
    result = Simulation(timing=timing).run_retrain(hours[0], network=network)
    assert_optimal(result, hours[0])
    assert result.model.missing_shards == SLOW_SHARDS
    assert result.seconds < min(timing.deadline_seconds, timing.straggler_timeout_seconds + 40) + 30


def test_a_shard_with_other_columns_is_declared_missing_or_fails_the_retrain(hours):
    shards = hours[0]
    shards["shard-0003"].feature_names = ["other", *(f"x{index}" for index in range(1, 12))]
    result = Simulation().run_retrain(shards)
    assert_optimal(result, shards)
    assert result.model.missing_shards == ["shard-0003"]
    outcome = Simulation().run_retrain(shards, minimum_coverage=1.0).outcome
    assert outcome.is_input_error
    assert "shard 'shard-0003': column 'x0' is missing" in outcome.reason


@pytest.mark.parametrize(
    "create_network",
    [
        lambda: RandomStragglers(SHARD_NAMES, 0.02, seed=0),
        lambda: SlowWorkers(SLOW_SHARDS),
        lambda: SlowWorkers(SLOW_SHARDS, delay_seconds=1e6),
    ],
)
def test_standard_errors_cover_every_declared_shard(simulation, hours, create_network):
    result = simulation.run_retrain(hours[1], network=create_network(), standard_errors=True)
    assert_optimal(result, hours[1])
    assert result.summaries[-1].absent_shards == result.model.missing_shards
