"""A worker that can no longer list its files repeats its earlier listing, although the rows may have moved."""

import pytest

from tests.coordinator.test_shard_files import CURRENT, Retrain
from tests.support.known_issues import check_expectation, expect_known_issue

COMPACTED = {"large/0": "9900:e", "large/compacted": "190:f"}
OWN_READERS = {path: ["s"] for path in CURRENT}


def start_retrain(**options):
    retrain = Retrain(**options)
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers() == OWN_READERS
    return retrain


def has_reader(retrain):
    return any(retrain.get_readers().values())


@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.parametrize("is_repetition_first", [False, True])
def test_repeated_listing_is_withdrawn_once_another_shard_has_new_files(has_marker, is_repetition_first):
    retrain = start_retrain()
    retrain.set_files("copy", CURRENT, is_marked=False)
    steps = [("large", COMPACTED, {}), ("s", CURRENT, {"hour": has_marker})]
    for name, files, repeated_listings in reversed(steps) if is_repetition_first else steps:
        retrain.set_files(name, files, repeated_listings=repeated_listings)
        retrain.advance_time()
    assert not has_reader(retrain)


def test_repeated_listing_is_withdrawn_once_a_late_shard_is_listed():
    retrain = start_retrain(has_large_files=False)
    retrain.set_files("s", CURRENT, repeated_listings={"hour": False})
    assert has_reader(retrain)
    retrain.set_files("large", COMPACTED)
    assert not has_reader(retrain)
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers() == OWN_READERS


def test_listing_that_is_repeated_before_the_first_table_is_withdrawn():
    retrain = Retrain(large_files=COMPACTED)
    retrain.set_files("s", CURRENT, repeated_listings={"hour": False})
    assert not has_reader(retrain)


def test_outage_alone_keeps_the_loaded_rows():
    retrain = start_retrain()
    retrain.set_files("s", CURRENT, repeated_listings={"hour": False})
    assert retrain.get_readers() == OWN_READERS


@pytest.mark.parametrize("options", [{"file_fingerprints": CURRENT}, {"is_upper_bound": False}])
def test_manifest_keeps_the_loaded_rows_beside_a_late_shard(options):
    retrain = start_retrain(has_large_files=False, **options)
    retrain.set_files("s", CURRENT, repeated_listings={"hour": False})
    retrain.set_files("large", {"large/0": "9900:e"})
    assert retrain.get_readers() == OWN_READERS


@pytest.mark.parametrize(("has_marker", "expected_readers"), [(False, ["standby"]), (True, [])])
def test_standby_replaces_a_lost_disk_but_not_an_emptied_one(has_marker, expected_readers):
    retrain = start_retrain(has_large_files=False)
    retrain.set_files("standby", CURRENT)
    retrain.set_files("s", CURRENT, repeated_listings={"hour": has_marker})
    retrain.set_files("large", COMPACTED)
    assert retrain.get_readers() == dict.fromkeys(CURRENT, expected_readers)
    assert has_marker or not retrain.members.supervisor.exclusion.split_errors


def test_retention_on_a_standby_does_not_block_the_primary():
    retrain = start_retrain(has_large_files=False)
    retrain.set_files("standby", CURRENT)
    retrain.set_files("standby", CURRENT, repeated_listings={"hour": True})
    retrain.set_files("large", COMPACTED)
    assert retrain.get_readers() == OWN_READERS
    assert not retrain.members.supervisor.exclusion.split_errors


def test_next_leader_does_not_readmit_a_withdrawn_listing():
    retrain = start_retrain(has_large_files=False)
    retrain.set_files("s", CURRENT, repeated_listings={"hour": False})
    retrain.set_files("large", COMPACTED)
    successor = Retrain(has_large_files=False)
    successor.members.copies.comparisons[0].adopt_listings(retrain.advance_time().table.tables[0])
    successor.set_files("s", CURRENT, repeated_listings={"hour": False})
    successor.set_files("large", COMPACTED)
    assert not has_reader(successor)


@expect_known_issue("without a stored table, nothing shows that the other shards were listed before the loss")
def test_loaded_rows_outlast_retention_and_a_failover_before_the_first_round():
    successor = Retrain()
    successor.set_files("s", CURRENT, repeated_listings={"hour": False})
    check_expectation(has_reader(successor), "the listing was withdrawn")
