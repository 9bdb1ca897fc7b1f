"""Known issues of deleting a model, of resetting its watermark and of declared logical times."""

from contextlib import suppress

import pytest

from detnewton.control import commands
from detnewton.control.order import resolve_snapshot
from detnewton.control.state import ModelRecord
from detnewton.errors import InputError
from detnewton.formats.reports import RetrainState
from testing.deployment import run_deployment
from testing.known_issues import check_expectation
from testing.shards import build_columns, write_columns
from tests.control.world import World


@pytest.fixture
def client(tmp_path):
    write_columns(tmp_path / "data/hour-1/part.parquet", build_columns(seed=1))
    (tmp_path / "data/hour-1/_SUCCESS").touch()
    with run_deployment(tmp_path / "cluster", ["--data", tmp_path / "data"], [["--name", "pool-default"]]) as client:
        yield client


def test_retrain_of_a_deleted_model_is_not_in_service(client):
    retrain_id = client.submit_retrain("hour-1", model="other")
    assert client.wait_for_retrain(retrain_id).state == "published"
    client.delete_model("other")
    status = client.get_retrain(retrain_id)
    check_expectation(status.state != "published" or status.replaced_by is not None, status)


def test_delayed_revert_does_not_undo_a_deletion():
    world = World()
    assert world.submit("hour-1", model="other") and world.finish()
    assert world.send(commands.DeleteModel("other"))
    check_expectation(not world.republish(0, has_revision=False), world.state.models)


def test_deletion_does_not_refuse_a_request_of_another_model():
    world = World()
    assert world.submit("hour-1", model="other") and world.finish()
    world.submit("hour-2", is_delayed=True)
    request_index = len(world.network) - 1
    assert world.send(commands.DeleteModel("other"))
    check_expectation(world.deliver(request_index), world.refusal)


def test_refusal_does_not_recommend_a_second_reset():
    world = World()
    assert world.submit("hour-1", publish=False) and world.finish() and world.republish(0)
    world.write_files("hour-1")
    assert world.send(commands.ResetWatermark("default"))
    check_expectation(world.submit("hour-1") or "reset-watermark" not in world.refusal, world.refusal)


def test_logical_time_beyond_the_calendar_is_an_input_error():
    snapshot = None
    with suppress(InputError):
        snapshot, _ = resolve_snapshot(ModelRecord(), "hour-01", (), "hour-%H", 1_800_000_000_000)
    check_expectation(snapshot is None, snapshot)


def test_failed_snapshot_is_trained_under_a_later_logical_time():
    world = World()
    world.write_files("latest")
    assert world.submit("latest", time=1000) and world.finish(RetrainState.FAILED)
    attempt = world.get_attempt(world.submit("latest", time=1060))
    check_expectation(attempt.state is RetrainState.RUNNING, attempt.reason)


def test_late_request_does_not_undo_a_change_of_series():
    world = World()
    world.write_files("dt=2027-01-07")
    assert world.submit("hour-1") and world.finish()
    assert world.submit("dt=2027-01-07", allows_older=True) and world.finish()
    check_expectation(not world.submit("hour-2"), world.state.list_unfinished())
