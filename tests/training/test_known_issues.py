"""Open bugs of shards on the workers' disks. In memory."""

from testing.known_issues import check_expectation, expect_known_issue
from tests.training.private_disks import CURRENT, FIRST, LATER_REQUEST, PrivateDiskRetrain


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
