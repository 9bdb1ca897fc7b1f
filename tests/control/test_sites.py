"""Suspending and resuming a site."""

import itertools

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.control.commands import RecordListing, SetSiteSuspension
from detnewton.formats.reports import RetrainState
from tests.control.world import CONFIG, World

SITES = "east", "west"


class SiteWorld(World):
    config = replace(CONFIG, snapshots=SnapshotSettings(site_roots={site: site for site in SITES}))

    def list_files(self, name):
        files, suspended_sites = super().list_files(name), self.state.suspended_sites
        site_keys = {site: files.digest for site in SITES if site not in suspended_sites}
        key = f"{files.digest}/{suspended_sites}"
        return replace(files, snapshot_key=key, digest=key, suspended_sites=suspended_sites, site_keys=site_keys)

    def set_suspension(self, is_suspended, site="east", **options):
        return self.send(SetSiteSuspension(site, is_suspended), **options)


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
    world.write_files("latest")
    assert world.submit("latest", time=3600) and world.finish()
    assert world.set_suspension(True) and (retrain_id := world.submit("latest", time=5400))
    assert "still has the files" in world.get_attempt(retrain_id).reason
    assert world.write_files("latest") and world.finish()
