"""Data is awaited, whatever the coverage, if the other rows have only one of the two labels."""

from dataclasses import replace

import numpy as np
import pytest

from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import TimingSettings
from detnewton.training.scheduler.messages import SplitFailure
from tests.training.datasets import assert_optimal, generate_hour
from tests.training.faults import DeadWorkers, LoadFailures, UnreachableWorkers
from tests.training.manifest_windows import ManifestSimulation, create_holders, generate_window, run_window
from tests.training.simulation import Simulation

SHARDS = generate_hour(shard_count=20, rows_per_shard=500, feature_count=3, site_count=1, click_rate=0.2)
FIRST, SECOND = list(SHARDS)[:2]


def build_shards(label):
    """Return `SHARDS`, with `label` in every row outside the shard `FIRST`."""
    uniform = {name: replace(rows, labels=np.full_like(rows.labels, label)) for name, rows in SHARDS.items()}
    return uniform | {FIRST: SHARDS[FIRST]}


@pytest.mark.parametrize("label", [0, 1])
@pytest.mark.parametrize("round_number", [None, 2])
@pytest.mark.parametrize("fault_type", [DeadWorkers, UnreachableWorkers])
def test_only_shard_with_a_label_is_awaited(fault_type, round_number, label):
    shards = build_shards(label)
    result = Simulation().run_retrain(shards, faults=fault_type([FIRST], end=200, round_number=round_number))
    assert_optimal(result, shards)
    assert result.model.coverage == 1 and 200 <= result.seconds < 220
    assert any(f"no clicks, or only clicks: waiting for {FIRST}" in reason for _, reason in result.delays)


def test_wait_ends_before_the_deadline_with_the_name_of_the_missing_shard():
    result = Simulation().run_retrain(build_shards(0), faults=DeadWorkers([FIRST]))
    assert result.outcome.state is RetrainState.FAILED
    assert "has no clicks" in result.outcome.reason and FIRST in result.outcome.reason
    assert 0.9 < result.seconds / TimingSettings().deadline_seconds < 1


def test_invalid_shard_is_not_awaited():
    failure = SplitFailure(message="the file is truncated", is_input_error=True)
    result = Simulation().run_retrain(build_shards(0), faults=LoadFailures([FIRST], failure))
    assert result.outcome.state is RetrainState.FAILED and result.seconds < 5
    assert "has no clicks" in result.outcome.reason and failure.message in result.outcome.reason


def test_shard_is_not_awaited_if_the_others_have_both_labels():
    result = Simulation().run_retrain(shards := build_shards(0), faults=DeadWorkers([SECOND]))
    assert_optimal(result, shards)
    assert result.model.missing_shards == [SECOND] and result.seconds < 15


def test_complete_snapshot_without_clicks_fails_at_once():
    result = Simulation().run_retrain({name: rows for name, rows in build_shards(0).items() if name != FIRST})
    assert result.outcome.reason.endswith("is 0 in every shard") and result.seconds < 5


@pytest.mark.parametrize("has_gate", [True, False])
def test_gated_window_awaits_the_only_shard_with_clicks_of_its_newest_snapshot(has_gate):
    window, path = generate_window(2), "0-00"
    for name in window[0].keys() - {path}:
        window[0][name] = replace(window[0][name], labels=np.zeros_like(window[0][name].labels))
    faults = DeadWorkers(["holder"], end=200)
    result = run_window(ManifestSimulation(), window, create_holders(window, [path]), faults=faults, gate=has_gate)
    assert result.outcome is not None and (result.seconds >= 200) == has_gate
    assert (result.model.coverage == 1) == has_gate
