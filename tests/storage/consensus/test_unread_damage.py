"""Damage to a running etcd member's database that no checksum reveals."""

from msgspec.structs import replace

from detnewton.config.consensus import LOCAL_TIMEOUTS
from testing.waiting import wait_until
from tests.storage.consensus.databases import CURRENT_VALUE, damage_database, write_setting


def test_value_that_is_replaced_before_its_first_read_is_not_served(start_replica_set):
    """Comparisons are 25 s apart here, and the read follows the damage at once."""
    replicas = start_replica_set(timeouts=replace(LOCAL_TIMEOUTS, unresponsive_member=50))
    write_setting(replicas, "abc")
    damage_database(replicas, "b", "other_value")
    assert replicas.retry_call("b", "read_value", key="setting") == CURRENT_VALUE


def test_value_that_is_replaced_between_the_verification_and_readiness_is_not_served(start_replica_set):
    replicas = start_replica_set(timeouts=replace(LOCAL_TIMEOUTS, unresponsive_member=50))
    replicas.kill_replicas("b")
    (delay_path := replicas.directory / "b.delayed").touch()
    replicas.start_replicas("b")
    wait_until((replicas.directory / "b.verified").exists)
    write_setting(replicas, "acb")
    damage_database(replicas, "b", "other_value")
    delay_path.unlink()
    assert replicas.retry_call("b", "read_value", key="setting") == CURRENT_VALUE
