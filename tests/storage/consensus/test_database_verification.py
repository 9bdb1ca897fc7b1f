"""A member does not serve a damaged database until the next comparison. With real etcd members."""

from msgspec.structs import replace

from detnewton.config.consensus import LOCAL_TIMEOUTS
from tests.storage.consensus.databases import CURRENT_VALUE, damage_database, write_setting


def test_database_that_is_damaged_between_comparisons_is_not_served(start_replica_set):
    """Comparisons are 25 s apart here, and the read follows the damage at once."""
    replicas = start_replica_set(timeouts=replace(LOCAL_TIMEOUTS, unresponsive_member=50))
    write_setting(replicas, "abc")
    assert replicas.retry_call("a", "read_value", key="setting") == CURRENT_VALUE

    damage_database(replicas, "a", "other_value")

    value = replicas.retry_call("a", "read_value", key="setting")
    assert value == CURRENT_VALUE
