"""One flipped bit in the leader's record of a running etcd member."""

import contextlib
import os
import re
import time

from detnewton.config.consensus import ConsensusTimeouts
from testing.processes import suspend_process
from testing.waiting import wait_until
from tests.storage.consensus.databases import get_database_path, write_setting
from tests.storage.consensus.replica_set import RequestError

RECORD_PATTERN = re.compile(
    rb"\n\x10consensus/leader\x10[\x80-\xff]*.\x18(?P<revision>[\x80-\xff]*.) [\x80-\xff]*.\*.(?P<value>.)", re.DOTALL
)
TIMEOUTS = ConsensusTimeouts(leader_lease=12, unresponsive_member=50, eviction=50)
"""Comparisons of the databases are too rare to find the damage first."""


def flip_record_bit(replicas, name, field):
    """Flip the lowest bit of `field` in every stored copy of the record, once etcd has written the newest."""
    [record] = replicas.call_member(name, "kv/range", key=b"consensus/leader", serializable=True)["kvs"]

    def decode_revision(match):
        return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(match["revision"]))

    def find_copies():
        matches = list(RECORD_PATTERN.finditer(get_database_path(replicas, name).read_bytes()))
        return matches if int(record["mod_revision"]) in map(decode_revision, matches) else None

    with get_database_path(replicas, name).open("r+b") as file:
        for match in wait_until(find_copies):
            os.pwrite(file.fileno(), bytes([match[field][0] ^ 1]), match.start(field))


def pause_leader(replicas):
    """Return the followers' names and the leader's fence, after its last renewal has been applied."""
    leader, state = replicas.wait_for_leader(replicas.names)
    suspend_process(replicas.get_process(leader))
    time.sleep(0.3)
    followers = replicas.names.replace(leader, "")
    write_setting(replicas, followers)  # Its padding moves later writes to other pages of the database.
    return followers, state["fence"]


def test_member_that_skipped_a_fenced_write_confirms_no_read(start_replica_set):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    (damaged, intact), fence = pause_leader(replicas)
    flip_record_bit(replicas, damaged, "value")

    assert replicas.retry_call(intact, "write_value", key="version", value="2", fence=fence)

    with contextlib.suppress(RequestError):
        assert replicas.call_replica(damaged, "read_value", key="version") == "2"
    assert replicas.read_version(damaged) == 2


def test_flipped_revision_does_not_elect_two_leaders(start_replica_set):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    followers, _ = pause_leader(replicas)
    flip_record_bit(replicas, followers[0], "revision")

    wait_until(lambda: any(replicas.retry_call(name, "get_state")["epoch"] for name in followers))

    assert len({replicas.retry_call(name, "read_value", key="consensus/leader") for name in followers}) == 1
