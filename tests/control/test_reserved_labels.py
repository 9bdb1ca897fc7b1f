"""A column that was ever requested as a label stays reserved."""

import msgspec
import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ModelConfig
from detnewton.control import commands, outcomes
from detnewton.control.state import ClusterState
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.reports import RetrainState
from detnewton.legacy.release_0_5 import upgrade_state
from tests.control.world import World


def delete_model(world):
    return world.send(commands.DeleteModel("other"))


def delete_two_models(world):
    assert world.finish() and delete_model(world)
    return world.submit("hour-1", model="other") and world.finish() and delete_model(world)


def change_label(world):
    assert world.finish() and world.submit("hour-2", model="other", label="viewed", allows_label_change=True)
    return world.finish()


def expire_retrains(world):
    for l2 in (1.0, 2.0, 3.0):
        assert world.submit("hour-2", model="other", label="viewed", l2=l2) and world.finish()
    assert all(item.request.settings.label != "converted" for item in world.state.retrains.values())


def list_reserved_columns(world, **fields):
    return world.get_attempt(world.submit("hour-2", l2=9.0, **fields)).reserved_columns


@pytest.mark.parametrize(
    "end_request",
    [World.cancel, lambda world: world.finish(RetrainState.FAILED), delete_model, delete_two_models, change_label],
    ids=["cancellation", "failure", "deletion", "second deletion", "label change"],
)
def test_label_stays_reserved_for_every_model(end_request, monkeypatch):
    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 1)
    world = World()
    assert world.submit("hour-1", model="other", label="converted") and end_request(world)
    expire_retrains(world)
    world.fail_over()
    assert list_reserved_columns(world) == ("converted", "viewed")
    assert list_reserved_columns(world, model="other", label="viewed") == ("converted", "label")


def test_refused_request_reserves_nothing():
    world = World()
    assert world.submit("hour-1") and world.finish() and not world.submit("hour-2", label="x3")
    assert list_reserved_columns(world) == ()


def test_upgrade_reserves_every_label_that_the_state_shows(monkeypatch):
    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 1)
    world = World()
    assert world.submit("hour-1", model="gone", label="in_attempt") and world.send(commands.DeleteModel("gone"))
    assert world.submit("hour-1", model="other", label="converted") and change_label(world)
    expire_retrains(world)
    assert world.submit("hour-1", model="third", label="cancelled") and world.cancel()
    stored = replace(world.state, reserved_labels={"deleted": "sold"})

    world.state = upgrade_state(stored, world.config, world.now)

    assert upgrade_state(world.state, world.config, world.now) is world.state
    assert list_reserved_columns(world) == ("cancelled", "converted", "in_attempt", "sold", "viewed")


@pytest.mark.parametrize("is_offset", [False, True])
def test_restart_releases_a_column_that_only_the_former_configuration_reserved(is_offset):
    world = World()
    config = world.config
    if is_offset:
        world.config = replace(config, training=replace(config.training, offset="price"))
    else:
        world.config = replace(config, models={"unused": ModelConfig(training={"label": "price"})})
    world.state = upgrade_state(world.state, world.config, world.now)
    assert "price" in list_reserved_columns(world, model="other", label="converted") and world.finish()

    world.config = config
    world.state = upgrade_state(world.state, config, world.now)

    assert list_reserved_columns(world) == ("converted",)


def test_labels_outlast_a_deletion_by_a_leader_of_release_0_5():
    class ReleaseState(msgspec.Struct):
        deleted_labels: dict[str, str]

    world = World()
    assert world.submit("hour-1", model="converted", label="converted")
    labels = decode_value(encode_value(world.state), ReleaseState).deleted_labels
    world.state = decode_value(encode_value(ReleaseState(labels | {"converted": "viewed"})), ClusterState)
    assert list_reserved_columns(world) == ("converted", "viewed")


@pytest.mark.parametrize("is_configured", [False, True])
def test_repeated_candidate_is_trained_again_after_the_configuration_reserves_a_label(is_configured):
    world = World()
    assert world.submit("hour-1", publish=False) and world.finish(RetrainState.CANDIDATE)
    if is_configured:
        world.config = replace(world.config, models={"conversions": ModelConfig(training={"label": "converted"})})
    assert world.submit("hour-1", publish=False)
    assert bool(world.state.list_unfinished()) == is_configured
