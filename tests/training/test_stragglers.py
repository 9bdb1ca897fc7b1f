"""Slow and dead workers that are the only readers of their shards, on the virtual clock."""

import math
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from detnewton.datasets.synthetic.spec import Layout
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import TimingSettings
from detnewton.optimizer.worker_step import WorkerStep
from testing.reference import compute_gap
from tests.training.datasets import assert_optimal, generate_hour
from tests.training.faults import (
    DELAY_SECONDS,
    DeadWorkers,
    LateReplies,
    RandomStragglers,
    SlowMachines,
    UnreachableWorkers,
    make_unusual,
)
from tests.training.limits import check_limit, expect_exceeded_limit
from tests.training.simulated_worker import FULL_SHARE_BYTES
from tests.training.simulation import Faults, Simulation, build_dataset, compute_model_gap

HOURS = [
    {name: replace(rows, byte_count=FULL_SHARE_BYTES) for name, rows in shards.items()}
    for shards in (generate_hour(hour, shard_count=50, rows_per_shard=2000, feature_count=6) for hour in range(3))
]
NAMES = list(HOURS[0])
SLOW_SHARDS = NAMES[4:19:5]


@pytest.fixture
def simulation():
    simulation = Simulation()
    simulation.run_retrain(HOURS[0])
    return simulation


@pytest.mark.parametrize("layout", [Layout.SHUFFLED, Layout.REGIONAL])
def test_random_stragglers_cost_no_delay(layout):
    simulation = Simulation()
    hours = [generate_hour(hour, shard_count=100, feature_count=12, layout=layout) for hour in range(2)]
    simulation.run_retrain(hours[0])
    result = simulation.run_retrain(hours[1], faults=RandomStragglers(hours[1], 0.02, seed=0))
    assert_optimal(result, hours[1])
    assert result.model.missing_shards == []
    assert all(len(summary.absent_shards) == 2 for summary in result.summaries)
    assert result.seconds < DELAY_SECONDS


def test_unusual_slow_shards_are_awaited_at_most_three_times():
    simulation, hours = Simulation(), [make_unusual(shards, SLOW_SHARDS) for shards in HOURS]
    simulation.run_retrain(hours[0])
    for shards in hours[1:]:
        result = simulation.run_retrain(shards, faults=LateReplies(SLOW_SHARDS))
        assert_optimal(result, shards)
        assert result.model.missing_shards == []
        assert sum(summary.timings["gather"] >= DELAY_SECONDS for summary in result.summaries) <= 3
    model = result.model
    assert compute_gap(build_dataset(shards, SLOW_SHARDS), model.l2, model.coefficients, model.intercept) > 1e-3


def test_an_earlier_retrain_is_no_evidence_against_a_shard(simulation):
    for shards in HOURS[1:]:
        assert simulation.run_retrain(shards, faults=LateReplies(NAMES[:1])).model.missing_shards == []


@pytest.mark.parametrize(
    "faults", [SlowMachines(NAMES[:1], disk=60), LateReplies(NAMES[:1], 130)], ids=["disk", "reply"]
)
def test_a_slow_shard_that_can_meet_the_deadline_is_included(simulation, faults):
    result = simulation.run_retrain(HOURS[1], faults=faults)
    assert_optimal(result, HOURS[1])
    assert result.model.missing_shards == []
    assert TimingSettings().straggler_timeout_seconds < result.seconds < TimingSettings().deadline_seconds


@pytest.mark.parametrize(("slowness", "missing_shards"), [(30, []), (32.6, NAMES[:1])])
def test_a_slow_shard_leaves_time_to_publish_by_the_deadline(slowness, missing_shards):
    """The disk needs 3 s times `slowness`, and the remaining rounds about 3 s."""
    simulation = Simulation(timing=TimingSettings(deadline_seconds=100))
    simulation.run_retrain(HOURS[0])
    result = simulation.run_retrain(HOURS[1], faults=SlowMachines(NAMES[:1], disk=slowness))
    assert_optimal(result, HOURS[1])
    assert result.seconds < 100
    assert result.model.missing_shards == missing_shards


def test_a_shard_that_cannot_meet_the_deadline_is_excluded_early(simulation):
    result = simulation.run_retrain(HOURS[1], faults=SlowMachines(NAMES[:1], disk=1000))
    assert_optimal(result, HOURS[1])
    assert "could not meet the deadline" in result.outcome.shard_errors[NAMES[0]]
    assert result.seconds < 30


@pytest.mark.parametrize("timing", [TimingSettings(), TimingSettings(deadline_seconds=40)])
def test_the_wait_for_a_frozen_worker_is_bounded(timing):
    result = Simulation(timing=timing).run_retrain(HOURS[0], faults=UnreachableWorkers(SLOW_SHARDS))
    assert_optimal(result, HOURS[0])
    assert result.model.missing_shards == SLOW_SHARDS
    assert result.seconds < min(timing.deadline_seconds, timing.straggler_timeout_seconds) + 15
    assert any(f"3 shards have only silent workers ({SLOW_SHARDS[0]}" in reason for _, reason in result.delays)


def test_a_frozen_worker_holds_up_no_round_that_is_not_awaited(simulation):
    result = simulation.run_retrain(HOURS[1], faults=UnreachableWorkers(SLOW_SHARDS, end=30))
    assert_optimal(result, HOURS[1])
    assert result.model.missing_shards == []
    assert [summary.absent_shards for summary in result.summaries[:3]] == [SLOW_SHARDS] * 3
    assert sum(summary.timings["gather"] for summary in result.summaries[:3]) < 8


def test_a_large_shard_at_an_ordinary_speed_is_no_straggler(simulation):
    shards = HOURS[1] | {NAMES[0]: replace(HOURS[1][NAMES[0]], byte_count=4 * FULL_SHARE_BYTES)}
    assert not any(summary.absent_shards for summary in simulation.run_retrain(shards).summaries)


def test_a_standby_worker_replaces_a_slow_one_at_the_cost_of_one_load():
    undisturbed = Simulation().run_retrain(HOURS[0])
    options = {"faults": LateReplies(SLOW_SHARDS), "standby_shards": [*SLOW_SHARDS, NAMES[0]]}
    result = Simulation().run_retrain(HOURS[0], **options)
    assert_optimal(result, HOURS[0])
    (first_seconds, *later_seconds), (load_seconds, *expected_seconds) = (
        [summary.timings["gather"] for summary in item.summaries] for item in (result, undisturbed)
    )
    assert first_seconds < 2.2 * load_seconds and later_seconds == pytest.approx(expected_seconds, abs=0.01)
    assert not any(summary.absent_shards for summary in result.summaries)


@expect_exceeded_limit("a standby worker loads its shard only once the primary is late")
def test_standby_workers_hide_slow_shards():
    undisturbed = Simulation().run_retrain(HOURS[0])
    options = {"faults": LateReplies(SLOW_SHARDS), "standby_shards": [*SLOW_SHARDS, NAMES[0]]}
    result = Simulation().run_retrain(HOURS[0], **options)
    assert_optimal(result, HOURS[0])
    check_limit(abs(result.seconds - undisturbed.seconds), 1e-6 * undisturbed.seconds)


@pytest.mark.parametrize("start", [0, 4])
def test_dead_shards_are_declared_after_a_short_grace_period(simulation, start):
    result = simulation.run_retrain(HOURS[1], faults=DeadWorkers(NAMES[:3], start))
    assert_optimal(result, HOURS[1])
    assert (result.model.missing_shards, result.model.coverage) == (NAMES[:3], 0.94)
    assert result.seconds < 15
    assert compute_model_gap(structs.replace(result.model, missing_shards=[]), HOURS[1]) > 1e-7


@pytest.mark.parametrize("start", [0, 4])
def test_a_retrain_below_the_minimum_coverage_waits_for_the_shards_to_return(simulation, start):
    result = simulation.run_retrain(HOURS[1], faults=DeadWorkers(NAMES[:6], start, end=1000))
    assert_optimal(result, HOURS[1])
    assert result.delays[0][0] < start + 5 and result.seconds > 1000
    assert {summary.coverage for summary in result.summaries} == {1.0}


def test_declared_shards_are_readmitted_when_others_die(simulation):
    class AlternatingOutage(Faults):
        def is_alive(self, worker, now):
            return worker not in (NAMES[:4] if now < 6 else NAMES[4:8])

    result = simulation.run_retrain(HOURS[1], faults=AlternatingOutage())
    assert_optimal(result, HOURS[1])
    assert result.model.missing_shards == NAMES[4:8]


def test_a_rolling_restart_does_not_prevent_convergence(simulation):
    class RollingRestart(Faults):
        def is_alive(self, worker, now):
            return worker != NAMES[int(now // 6) % 50]

    assert_optimal(simulation.run_retrain(HOURS[1], faults=RollingRestart(), timeout=250), HOURS[1])


def test_a_shard_that_answers_with_non_finite_values_is_not_awaited(simulation, monkeypatch):
    evaluate = WorkerStep.evaluate

    def evaluate_with_fault(*arguments):
        contribution, hessian = evaluate(*arguments)
        if contribution.worker == NAMES[0]:
            contribution.terms[-1] = np.nan
        return contribution, hessian

    monkeypatch.setattr(WorkerStep, "evaluate", evaluate_with_fault)
    result = simulation.run_retrain(HOURS[1])
    assert_optimal(result, HOURS[1])
    assert "rejected as non_finite" in result.outcome.shard_errors[NAMES[0]]
    assert result.seconds < 15


@pytest.mark.parametrize("delay_seconds", [DELAY_SECONDS, math.inf])
def test_standard_errors_cover_every_declared_shard(simulation, delay_seconds):
    result = simulation.run_retrain(HOURS[1], faults=LateReplies(SLOW_SHARDS, delay_seconds), standard_errors=True)
    assert_optimal(result, HOURS[1])
    assert result.summaries[-1].absent_shards == result.model.missing_shards
    assert len(result.model.standard_errors) == 6


def test_the_renewal_changes_only_the_reference(simulation):
    result = simulation.run_retrain(HOURS[1])
    final, renewal = result.commits[-1], result.renewal
    assert (renewal.summary.kind, renewal.outcome) == (RoundKind.RENEWAL, None)
    assert renewal.model == structs.replace(final.model, version=final.model.version + 1)
    assert renewal.reference_digest != final.reference_digest


@pytest.mark.parametrize("outage", [DeadWorkers, UnreachableWorkers])
def test_a_renewal_without_the_coverage_is_abandoned(outage):
    round_count = Simulation().run_retrain(HOURS[0]).model.round_count
    simulation = Simulation()
    result = simulation.run_retrain(HOURS[0], faults=outage(NAMES[:10], round_number=round_count + 1))
    assert_optimal(result, HOURS[0])
    assert result.renewal is None and simulation.now < result.seconds + 11
    assert_optimal(simulation.run_retrain(HOURS[1]), HOURS[1])
