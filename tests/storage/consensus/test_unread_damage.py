"""Damage to a running etcd member's database that no checksum reveals."""

from msgspec.structs import replace

from detnewton.config.consensus import LOCAL_TIMEOUTS
from testing.known_issues import check_expectation, expect_known_issue
from tests.storage.consensus.databases import CURRENT_VALUE, damage_database, write_setting


@expect_known_issue("only the next comparison of the databases reveals a value that was never read")
def test_value_that_is_replaced_before_its_first_read_is_not_served(start_replica_set):
    """Comparisons are 25 s apart here, and the read follows the damage at once."""
    replicas = start_replica_set(timeouts=replace(LOCAL_TIMEOUTS, unresponsive_member=50))
    write_setting(replicas, "abc")
    damage_database(replicas, "b", "other_value")
    value = replicas.retry_call("b", "read_value", key="setting")
    check_expectation(value == CURRENT_VALUE, value)
