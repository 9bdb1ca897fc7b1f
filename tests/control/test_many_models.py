"""Several running retrains, priorities, a hundred due models, and deleting a model."""

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ModelConfig, ScheduleSettings
from detnewton.control import commands, lifecycle
from detnewton.control.documents import encode_changes
from detnewton.control.errors import ApiError
from detnewton.control.planning import DueListing, list_queue
from detnewton.control.schedule import find_due_retrain
from detnewton.control.transitions import apply_command
from tests.control.world import CONFIG, World

PRIORITIES = {"low": -1000, "middle": 2, "high": 5}
PRIORITY_CONFIG = replace(CONFIG, models={name: ModelConfig(priority=value) for name, value in PRIORITIES.items()})


def list_running_models(world):
    return sorted(retrain.request.model for retrain in world.state.list_running())


def test_hundred_models_that_are_due_at_once_all_publish():
    world, names = World(max_running_count=8), ["default", *(f"model-{index}" for index in range(100))]
    world.file_versions = {"1970-01-01T01": 0}
    for name in names:
        world.apply(commands.SetSchedule(name, ScheduleSettings(enabled=True, snapshot_pattern="%Y-%m-%dT%H")))
    requests = {name: find_due_retrain(world.state, CONFIG, name, None, world.now).request for name in names}
    files = world.list_files("1970-01-01T01")
    world.apply(due_listings={name: DueListing(request.compute_id(), files) for name, request in requests.items()})

    assert len(list_running_models(world)) == 8 and "default" in list_running_models(world)
    before = world.state
    while world.finish():
        assert len(encode_changes(before, before := world.state)) <= 4
    assert all(world.state.models[name].publication for name in names)
    assert not world.submit("hour-1", model="extra") and "limit of 100 models" in world.refusal


def test_hundred_candidates_are_retained_beside_a_hundred_published_models():
    world = World()
    for index in range(100):
        assert world.submit("hour-1", model=f"model-{index}") and world.finish()
    candidate_ids = {world.submit("hour-1", publish=False, l2=float(index)) for index in range(100)}
    while world.finish():
        pass
    assert candidate_ids <= world.state.retrains.keys() and len(world.state.retrains) == 200


def test_any_model_with_a_higher_priority_preempts_the_lowest():
    world = World(max_running_count=2)
    world.config = PRIORITY_CONFIG
    for name in ("low", "middle", "high"):
        world.submit("hour-1", model=name)

    assert list_running_models(world) == ["high", "middle"]
    world.finish()
    assert list_running_models(world) == ["high", "low"]


@pytest.mark.parametrize("snapshot", ["hour-1", "hour-without-a-marker"])
def test_queue_follows_the_configured_priority_with_candidates_last(snapshot):
    world = World()
    world.config = PRIORITY_CONFIG
    targets = [("high", True), ("middle", True), ("default", True), ("other", True), ("low", True), ("high", False)]
    for model, publish in reversed(targets):
        assert world.submit(snapshot, model=model, publish=publish)

    assert [retrain.target for retrain in list_queue(world.state, world.config)] == targets


def test_changed_configuration_reorders_the_stored_queue():
    world = World()
    for name in ("low", "middle", "high"):
        world.submit("hour-1", model=name)
    assert list_running_models(world) == ["low"]
    world.config = PRIORITY_CONFIG
    world.apply()
    assert list_running_models(world) == ["high"]


def test_delayed_writes_neither_revive_a_deleted_model_nor_delete_its_successor():
    world = World()
    world.submit("hour-2", model="mistake")
    assert world.send(commands.DeleteModel("mistake"))
    assert not world.state.models and not world.state.retrains

    assert not world.deliver(0)
    assert world.submit("hour-1", model="mistake")
    assert not world.deliver(1)
    assert list_running_models(world) == ["mistake"]


@pytest.mark.parametrize("is_expired", [False, True])
def test_deletion_refuses_every_earlier_write_of_its_model(is_expired, monkeypatch):
    monkeypatch.setattr(lifecycle, "RECORDED_DELETION_COUNT", 1 if is_expired else 2)
    world = World()
    assert world.submit("hour-1", model="mistake") and world.finish() and world.submit("hour-2", model="mistake")
    world.cancel(is_delayed=True)
    world.republish(0, is_delayed=True)
    world.send(commands.SetSchedule("mistake", ScheduleSettings(enabled=True)), is_delayed=True)
    write_count = len(world.network)
    assert world.send(commands.DeleteModel("mistake"))
    assert world.submit("hour-1", model="second") and world.send(commands.DeleteModel("second"))

    assert ("mistake" not in world.state.deletion_revisions) == is_expired
    assert not any(map(world.deliver, range(write_count))) and not world.state.models


def test_label_of_a_deleted_model_stays_reserved():
    world = World()
    world.submit("hour-1", model="conversion", label="converted")
    world.finish()
    assert world.send(commands.DeleteModel("conversion"))
    assert "converted" in world.get_attempt(world.submit("hour-2")).reserved_columns


def test_model_with_a_configured_schedule_is_not_deleted():
    world, config = World(), replace(CONFIG, schedule=ScheduleSettings(enabled=True))
    world.set_schedule(False)
    with pytest.raises(ApiError, match="configured schedule"):
        apply_command(world.state, commands.DeleteModel("default", revision=world.state.revision), config, world.now)
