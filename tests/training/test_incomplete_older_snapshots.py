"""A window's wait for the missing shards of its older snapshots ends. The clock is virtual."""

import math

import pytest

from detnewton.formats.reports import RetrainState
from tests.training.bad_files import ENCODINGS, UNREADABLE
from tests.training.faults import DeadWorkers, LoadFailures
from tests.training.manifest_windows import ManifestSimulation, create_holders, generate_window, run_window
from tests.training.turns import TURN_SECONDS, AlternatingTurns

TIMEOUT_SECONDS = 120


def list_paths(age, count):
    return [f"{age}-{index:02}" for index in range(count)]


def get_skipped_snapshots(result):
    assert result.outcome is not None, result.progress.reason
    return list(result.outcome.damaged_snapshots)


@ENCODINGS
@pytest.mark.parametrize("newest_absent_count", [0, 1])
def test_only_the_older_snapshot_below_the_minimum_coverage_is_skipped(settings, newest_absent_count):
    absent_paths = list_paths(0, newest_absent_count) + list_paths(1, 14) + list_paths(2, 1)
    result = run_window(ManifestSimulation(absent_paths), generate_window(), **settings)
    assert get_skipped_snapshots(result) == ["hour-1"]
    assert "below 90%" in result.outcome.reason and "'1-00'" in result.outcome.reason
    assert TIMEOUT_SECONDS <= result.seconds <= TIMEOUT_SECONDS + 10 and not result.commits


def test_older_snapshots_that_lack_a_shard_of_unknown_size_are_skipped_together():
    simulation = ManifestSimulation(list_paths(1, 1) + list_paths(2, 1), has_sizes=False)
    assert get_skipped_snapshots(run_window(simulation, generate_window())) == ["hour-1", "hour-2"]


def test_older_snapshot_with_unreadable_files_is_skipped():
    result = run_window(ManifestSimulation(), generate_window(), faults=LoadFailures(list_paths(2, 14), UNREADABLE))
    assert get_skipped_snapshots(result) == ["hour-2"]


def test_older_snapshot_with_shards_on_the_disk_of_a_retired_worker_is_skipped():
    workers = create_holders(window := generate_window(), list_paths(1, 14))[1:]
    assert get_skipped_snapshots(run_window(ManifestSimulation(), window, workers, is_listed=False)) == ["hour-1"]


def test_yields_do_not_reset_the_timeout():
    simulation = ManifestSimulation(list_paths(1, 14))
    result = run_window(simulation, generate_window(), faults=AlternatingTurns(simulation, math.inf))
    assert get_skipped_snapshots(result) == ["hour-1"]
    assert TIMEOUT_SECONDS <= result.seconds <= TIMEOUT_SECONDS + 2 * TURN_SECONDS


def test_window_that_reaches_the_minimum_coverage_keeps_the_snapshot():
    result = run_window(ManifestSimulation(list_paths(1, 3)), generate_window())
    assert result.outcome.state is RetrainState.PUBLISHED and result.seconds < 30
    assert (result.model.older_snapshots, result.model.coverage) == (["hour-1", "hour-2"], 0.95)


def test_incomplete_newest_snapshot_is_awaited():
    result = run_window(ManifestSimulation(list_paths(0, 3) + list_paths(1, 14)), generate_window())
    assert result.outcome is None and result.progress.state is RetrainState.DELAYED


@pytest.mark.parametrize("is_listed", [True, False])
@pytest.mark.parametrize(("newest_count", "return_time"), [(0, 100), (1, 200), (14, 200)])
@pytest.mark.parametrize("round_number", [None, 2])
def test_absent_worker_is_awaited_without_a_timeout_if_it_has_shards_of_the_newest_snapshot(
    is_listed, newest_count, return_time, round_number
):
    workers = create_holders(window := generate_window(), list_paths(0, newest_count) + list_paths(1, 14))
    faults = DeadWorkers(["holder"], end=return_time, round_number=round_number)
    result = run_window(ManifestSimulation(), window, workers, faults=faults, is_listed=is_listed)
    assert result.outcome.state is RetrainState.PUBLISHED, result.outcome.reason
    assert (result.model.older_snapshots, result.model.coverage) == (["hour-1", "hour-2"], 1)
    assert result.seconds >= return_time
