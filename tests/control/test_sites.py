"""Suspending and resuming a site."""

import itertools

import pytest
from msgspec.structs import replace

from detnewton.control import outcomes
from detnewton.control.commands import RecordListing, SetSiteSuspension
from detnewton.formats.reports import RetrainState
from detnewton.legacy.release_0_5 import upgrade_state
from tests.control.site_world import SiteWorld
from tests.control.world import World


def test_unfinished_retrain_starts_again_and_ignores_a_listing_from_before_the_suspension():
    world = SiteWorld()
    retrain_id, old_files = world.submit("hour-1"), world.list_files("hour-1")
    assert world.set_suspension(True)
    world.fail_over()
    world.apply(RecordListing(retrain_id, 2, old_files))
    assert world.get_attempt(retrain_id).number == 2 and not world.state.list_running()
    world.list_unfinished()
    assert world.finish() and world.served[-1].files.suspended_sites == ("east",)


@pytest.mark.parametrize("has_first_revision", [True, False])
@pytest.mark.parametrize("values", list(itertools.product([True, False], repeat=3)))
def test_no_delayed_copy_undoes_the_last_command(values, has_first_revision):
    world = SiteWorld()
    assert world.set_suspension(values[0], has_revision=has_first_revision)
    assert all(map(world.set_suspension, values[1:]))
    for index in range(len(values)):
        world.deliver(index)
        assert world.state.suspended_sites == ("east",) * values[-1]


def test_a_resumption_without_effect_still_refuses_an_earlier_suspension():
    world = SiteWorld()
    world.set_suspension(True, is_delayed=True)
    assert world.set_suspension(False) and not world.deliver(0)


def test_an_unknown_site_the_last_site_and_a_site_without_files_are_refused():
    world = SiteWorld()
    assert not world.set_suspension(True, "north") and "is not one of ['east', 'west']" in world.refusal
    assert world.set_suspension(True) and not world.set_suspension(True, "west") and "last one" in world.refusal
    assert not (shared := World()).send(SetSiteSuspension("east", True)) and "site_partition" in shared.refusal


def test_a_published_snapshot_is_trained_again_only_to_add_a_resumed_site():
    world = SiteWorld()
    assert world.set_schedule(True) and world.run_schedule() and world.finish()
    assert world.set_suspension(True) and world.submit("hour-2") and world.run_schedule(advances=True)
    assert not world.state.list_unfinished()
    assert world.write_files("hour-3") and world.submit("hour-3") and world.finish()
    assert world.set_suspension(False) and world.submit("hour-3") and world.finish()
    assert [item.files.suspended_sites for item in world.served] == [(), ("east",), ()]


@pytest.mark.parametrize("is_running", [False, True])
def test_no_follow_up_replaces_a_partial_model_by_one_without_the_site(is_running):
    world = SiteWorld()
    assert (retrain_id := world.submit("hour-1")) and world.finish(coverage=0.95)
    assert not is_running or world.return_data()
    assert world.set_suspension(True) and not world.return_data()
    assert world.get_attempt(retrain_id).state is RetrainState.PUBLISHED


def test_a_suspension_does_not_make_the_old_files_of_a_recurring_name_look_new():
    world = SiteWorld()
    world.write_files("latest", 3600)
    assert world.submit("latest", time=3600) and world.finish()
    assert world.set_suspension(True) and (retrain_id := world.submit("latest", time=5400))
    assert "states the time 3600" in world.get_attempt(retrain_id).reason
    assert world.write_files("latest", 5400) and world.finish()


@pytest.mark.parametrize("coverage", [1.0, 0.95])
@pytest.mark.parametrize("change", ["settings", "files", "rollback"])
def test_published_snapshot_is_not_published_again_without_a_site(change, coverage, monkeypatch):
    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 1)
    world = SiteWorld()
    assert world.submit("hour-1") and world.finish(coverage=coverage) and world.set_suspension(True)
    assert change != "files" or world.write_files("hour-1")
    assert change != "rollback" or (world.submit("hour-2") and world.finish())
    options = {"settings": {"l2": 1.0}, "files": {}, "rollback": {"allows_older": True}}[change]
    assert not world.submit("hour-1", **options) and "the rows of the sites ['east']" in world.refusal
    assert world.set_suspension(False) and world.submit("hour-1", **options) and world.finish()


def test_request_of_a_partial_model_is_not_repeated_without_a_site():
    world = SiteWorld()
    assert world.submit("hour-1") and world.finish(coverage=0.95) and world.set_suspension(True)
    assert not world.submit("hour-1") and "the rows of the sites ['east']" in world.refusal


def test_suspension_fails_a_queued_retrain_of_the_published_snapshot():
    world = SiteWorld()
    assert world.submit("hour-1") and world.finish()
    retrain_id = world.submit("hour-1", l2=1.0)
    assert world.set_suspension(True)
    world.list_unfinished()
    attempt = world.get_attempt(retrain_id)
    assert attempt.state is RetrainState.FAILED and "the rows of the sites ['east']" in attempt.reason


def test_snapshot_without_the_site_is_corrected_and_a_candidate_is_promoted_during_a_suspension():
    world = SiteWorld()
    assert world.submit("hour-1") and world.finish() and world.set_suspension(True)
    assert world.submit("hour-1", publish=False) and world.finish() and world.republish(-1)
    assert world.submit("hour-2") and world.finish() and world.submit("hour-2", l2=1.0) and world.finish()


def test_upgrade_records_the_sites_of_the_model_in_service():
    world = SiteWorld()
    for time in (3600, 7200):
        assert world.write_files("latest", time) and world.submit("latest", time=time) and world.finish()
    assert world.republish(0)
    model = world.state.get_model("default")
    records = {name: replace(item, published_sites=(), published_time=None) for name, item in model.snapshots.items()}
    stored = replace(world.state, models={"default": replace(model, snapshots=records)})

    world.state = upgrade_state(stored, world.config, world.now)

    assert upgrade_state(world.state, world.config, world.now) is world.state and world.set_suspension(True)
    assert not world.submit("latest", time=3600, l2=1.0, allows_older=True) and "suspended" in world.refusal
