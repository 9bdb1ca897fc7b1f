"""A verdict on a part of a snapshot's rows is not stored."""

import pytest
from msgspec.structs import replace

from detnewton.control.commands import CommitRound
from detnewton.formats.reports import RetrainState
from detnewton.training.scheduler.messages import SplitFailure
from detnewton.validation.ledger import UnfitSnapshotsError
from tests.control.world import ROUND, World
from tests.training.datasets import generate_rows
from tests.training.faults import LoadFailures
from tests.training.simulation import Simulation, WorkerSpec, split_rows

WORKERS = [WorkerSpec("worker")]


def generate_files(seed, has_lost_clicks=False):
    """With `has_lost_clicks`, the file `late` is the only one that has all of its clicks."""
    files = split_rows(*generate_rows(seed=seed), 20)
    files = {f"{seed}-{path}": rows for path, rows in files.items()}
    if has_lost_clicks:
        files["late"] = files.popitem()[1]
        for rows in list(files.values())[:-1]:
            rows.labels[100:] = 0
    return files


def start_simulation(is_partial):
    simulation = Simulation(should_verify=False)
    assert simulation.run_retrain(generate_files(0), workers=WORKERS).outcome.state is RetrainState.PUBLISHED
    return simulation, LoadFailures(["late"] * is_partial, SplitFailure(message="I/O error", is_input_error=False))


@pytest.mark.parametrize("is_partial", [False, True])
def test_rejection_is_stored_only_if_no_shard_was_missing(is_partial):
    simulation, faults = start_simulation(is_partial)
    outcome = simulation.run_retrain(generate_files(1, True), workers=WORKERS, faults=faults).outcome
    assert outcome.state is RetrainState.REJECTED
    world = World()
    retrain_id, coverage = world.submit("hour-1"), 0.95 if is_partial else 1.0
    world.apply(
        CommitRound(retrain_id, world.get_attempt(retrain_id).number, replace(ROUND, version=1), outcome, coverage)
    )
    assert bool(world.state.get_model("default").snapshots["hour-1"].verdict) != is_partial


@pytest.mark.parametrize("is_partial", [False, True])
def test_verdict_on_an_older_snapshot_is_permanent_only_if_no_shard_was_missing(is_partial):
    simulation, faults = start_simulation(is_partial)
    with pytest.raises(UnfitSnapshotsError) as error:
        simulation.run_retrain(generate_files(2), older=[generate_files(1, True)], workers=WORKERS, faults=faults)
    assert error.value.is_permanent != is_partial
