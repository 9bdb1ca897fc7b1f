"""Open bugs of shards on the workers' disks. In memory."""

import pytest
from msgspec.structs import replace

from detnewton.formats.catalog import Catalog
from detnewton.formats.registrations import RegistrationContext, RequestedCycle, ShardRegistration, SnapshotRegistration
from detnewton.formats.splits import FileEntry
from detnewton.training.scheduler.registry import ShardRegistry
from testing.known_issues import check_expectation, expect_known_issue
from tests.training.private_disks import CURRENT, FIRST, LATER_REQUEST, PrivateDiskRetrain
from tests.training.shard_disks import NAME, SHARDS, DiskCluster, Writer


class UncheckedCluster(DiskCluster):
    def check_model(self, model):
        """The test checks which rows were published."""


def deliver_hour(writer):
    for shard in SHARDS:
        writer.create_files(shard)
        writer.deliver_files(shard)


@expect_known_issue("the listing equals that of the current cycle's files")
@pytest.mark.parametrize("cause", ["missed_cycle", "copied_again"])
def test_recurring_name_does_not_publish_the_files_of_an_earlier_cycle(cause):
    cluster = UncheckedCluster(writer := Writer(0))
    deliver_hour(writer)
    cluster.fire_schedule(1)
    cluster.run_attempt()
    assert cluster.publication_count == 1
    if cause == "missed_cycle":
        deliver_hour(writer)
    else:
        writer.disks.clear()
        for shard in SHARDS:
            writer.deliver_files(shard)
    cluster.fire_schedule(3)
    cluster.run_attempt()
    check_expectation(cluster.publication_count == 1, cluster.retrain.attempt.state)


@expect_known_issue("release 0.5.0 has stored no version of each file")
def test_partly_rewritten_shard_is_not_published_in_the_first_cycle_after_an_upgrade():
    cluster = UncheckedCluster(writer := Writer(0))
    deliver_hour(writer)
    cluster.fire_schedule(1)
    cluster.run_attempt()
    assert cluster.publication_count == 1
    stored = cluster.state.registrations[NAME]
    shards = {
        name: ShardRegistration(item.worker, item.listing_digest, item.fingerprints)
        for name, item in stored.value.shards.items()
    }
    stored = replace(stored, value=replace(stored.value, shards=shards), cycles={})
    cluster.state = replace(cluster.state, registrations={NAME: stored})
    for shard in SHARDS:
        writer.create_files(shard, indices=[0])
        writer.deliver_files(shard, writes_marker=False)
    cluster.fire_schedule(2)
    cluster.run_attempt()
    check_expectation(cluster.publication_count == 1, cluster.retrain.attempt.state)


@expect_known_issue("without a standby, the listing equals that after a deliberate deletion")
def test_request_does_not_take_a_half_refilled_disk_for_the_whole_shard():
    first = PrivateDiskRetrain()
    first.set_files("s", CURRENT)
    assert first.get_readers().keys() == CURRENT.keys()
    retrain = PrivateDiskRetrain(first.stored, context=LATER_REQUEST)
    retrain.set_files("s", FIRST)
    readers = retrain.get_readers(30)
    check_expectation(readers.keys() != FIRST.keys(), readers)


@expect_known_issue("a replaced disk with only the marker looks like one whose rows have moved to another shard")
def test_standby_replaces_a_primary_whose_new_disk_has_only_the_marker():
    retrain = PrivateDiskRetrain()
    for name in ("s", "standby"):
        retrain.set_files(name, CURRENT)
    assert retrain.get_readers() == {path: ["s", "standby"] for path in CURRENT}
    retrain.set_files("s", {})
    readers = retrain.get_readers(30)
    check_expectation(readers == {path: ["standby"] for path in CURRENT}, readers)


@expect_known_issue("the change time of a file does not show whether it arrived or only its metadata changed")
def test_chmod_after_the_request_does_not_block_a_shard_of_a_replay():
    """Hour 0 was registered with files of hour 1, rewritten at hour 100, and requested again at hour 200."""
    midnight = 20_000 * 86400

    def compute_time_ns(hour):
        return (midnight + 3600 * hour) * 10**9

    def is_blocked(change_hour):
        write_time_ns = compute_time_ns(100)
        file = FileEntry(0, "s", "s/0", 100, True, str(write_time_ns), change_time_ns=compute_time_ns(change_hour))
        return registry.is_next_cycle("s", write_time_ns, [file])

    registration = ShardRegistration("s", "listing", {"s/0": "paged:100:a"}, write_time_ns=compute_time_ns(1))
    registry = ShardRegistry(
        Catalog(snapshot="hour-00", shards=[], digest="catalog"),
        SnapshotRegistration("hour-00", "catalog", {"s": registration}),
        RegistrationContext(requested_cycle=RequestedCycle("hour-00", "hour-%H", midnight, midnight + 3600 * 200)),
    )
    assert not is_blocked(change_hour=100)
    check_expectation(not is_blocked(change_hour=201), "the shard counts as that of the next period")
