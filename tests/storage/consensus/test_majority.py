"""Only what a majority of the configured replicas holds is confirmed, with real etcd members."""

import contextlib
import socket
import time
from urllib.parse import urlsplit

import psutil
import pytest

from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus.etcd.store import open_etcd_store
from detnewton.storage.consensus.recovery.peers import ROUTE_PREFIX
from detnewton.storage.consensus.store import Put, StoreUnavailableError, UnknownOutcomeError
from testing.processes import suspend_process
from testing.waiting import wait_until
from tests.storage.consensus.members import leave_as_learner, list_voters
from tests.storage.consensus.replica_set import RequestError


def test_two_of_five_confirm_nothing_after_two_others_stopped_as_learners(start_replica_set):
    replicas = start_replica_set(5, timeouts=ConsensusTimeouts(unresponsive_member=50))
    replicas.kill_replicas("de")
    for name in "de":
        leave_as_learner(replicas, name, "a")
    replicas.write_version("a", 2)

    [member] = replicas.get_members("c")
    suspend_process(member)
    for _ in range(3):
        with pytest.raises(RequestError):
            replicas.call_replica("a", "write_value", key="other", value="unconfirmed")
        time.sleep(replicas.timeouts.raft_election)
    member.resume()

    replicas.start_replicas("e")
    assert replicas.read_version("e") == 2
    replicas.start_replicas("d")
    assert replicas.read_version("d") == 2
    assert sorted(member.get("name", "") for member in list_voters(replicas, "d")) == list("abcde")


def test_replica_rejoins_while_another_has_stopped_as_a_learner(start_replica_set):
    replicas = start_replica_set(5)
    replicas.kill_replicas("de")
    leave_as_learner(replicas, "e", "a")
    replicas.start_replicas("d")
    assert replicas.read_version("d") == 1
    replicas.kill_replicas("a")
    replicas.write_version("d", 2)
    replicas.kill_replicas("bcd")
    replicas.start_replicas("abcde")
    assert [replicas.read_version(name) for name in "abcde"] == [2] * 5


def test_voter_is_added_after_concurrent_removals(start_replica_set):
    replicas = start_replica_set(5)
    for name in "de":
        replicas.exempt_from_eviction(name)  # An eviction would add a voter too.
    replicas.kill_replicas("de")

    def remove_members():
        members = [member for member in list_voters(replicas, "a") if member.get("name") in ("d", "e")]
        for member in members:
            replicas.try_member_call("a", "cluster/member/remove", ID=member["ID"])
        return not members

    wait_until(remove_members)
    wait_until(lambda: len(list_voters(replicas, "a")) == 4)
    replicas.write_version("a", 2)


async def test_store_confirms_nothing_with_too_few_voters(start_replica_set):
    replicas = start_replica_set()
    timeouts = ConsensusTimeouts(raft_election=5, read=30, write=30)
    async with open_etcd_store(replicas.directory / "a" / "consensus", timeouts, lambda: 4) as store:
        with pytest.raises(UnknownOutcomeError, match="fewer than 4 voters"):
            await store.transact([], [Put("key", b"value")])
        for read in (store.get, store.get_range):
            with pytest.raises(StoreUnavailableError, match="fewer than 4 voters"):
                await read("key")


def have_equal_logs(replicas):
    """Read twice, because proposals may still be in flight."""
    indexes = set()
    for _ in range(2):
        time.sleep(0.5)
        indexes |= {replicas.call_member(name, "maintenance/status")["raftIndex"] for name in replicas.names}
    return len(indexes) == 1


def test_write_that_a_starting_member_acknowledged_survives_an_old_disk(start_replica_set):
    """The coordinator of c is paused while its member starts, so it learns nothing of the write."""
    replicas = start_replica_set(timeouts=ConsensusTimeouts(unresponsive_member=50))
    for name in "abc":
        suspend_process(replicas.get_process(name))
    wait_until(lambda: have_equal_logs(replicas))
    replicas.kill_replicas("abc")
    old_copy = replicas.copy_disk("a")
    with socket.create_server(("127.0.0.1", urlsplit(replicas.replicas["b"].etcd_peer_url).port)):
        replicas.start_replicas("abc")
        [member] = wait_until(lambda: replicas.get_members("a") and replicas.get_members("c"))
        suspend_process(replicas.get_process("c"))
        replicas.write_version("a", 2)
        replicas.kill_replicas("a")
        suspend_process(member)
        replicas.replace_disk("a", old_copy)
        replicas.start_replicas("a")
        replicas.get_process("c").resume()
    wait_until(lambda: replicas.get_members("a") or replicas.get_members("b"))

    deadline = time.monotonic() + 4
    while time.monotonic() < deadline:
        with contextlib.suppress(RequestError):
            assert replicas.call_replica("a", "read_value", key="version") == "2"
        time.sleep(0.1)
    with contextlib.suppress(psutil.NoSuchProcess):
        member.resume()
    assert [replicas.read_version(name) for name in "abc"] == [2] * 3


@pytest.mark.parametrize("is_paused", [False, True])
def test_delayed_admission_request_does_not_remove_a_running_voter(start_replica_set, is_paused):
    """A paused voting peer reads the request after the caller has rejoined through another one."""
    replicas = start_replica_set()
    voters, replica = list_voters(replicas, "a"), replicas.replicas["c"]
    etcd_version = int(replicas.call_member("a", "maintenance/status")["version"].split(".")[1])
    request = {"caller": {"name": "c", "url": replica.url}, "peer_url": replica.etcd_peer_url}
    replicas.kill_replicas("b")
    if is_paused:
        suspend_process(replicas.get_process("c"))

    replicas.fetch_refusal(
        "a", f"{ROUTE_PREFIX}admission", request | {"etcd_version": etcd_version, "incarnation": "earlier"}
    )

    assert list_voters(replicas, "a") == voters
    assert replicas.read_version("a") == 1
