"""Restarts after an eviction, with real etcd members."""

import socket
import time
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from detnewton.config.consensus import LOCAL_TIMEOUTS
from detnewton.security.authority import issue_credentials
from detnewton.storage.consensus.etcd.placeholders import build_barrier_url, build_eviction_url, parse_evicted_name
from testing.processes import suspend_process
from testing.waiting import wait_until
from tests.storage.consensus.members import leave_as_learner, list_voters
from tests.storage.consensus.replica_set import RequestError
from tests.storage.consensus.versions import check_version, write_versions

TIMEOUTS = replace(LOCAL_TIMEOUTS, eviction=2)


def list_evicted_names(replicas, name):
    return sorted(filter(None, (parse_evicted_name(voter["peerURLs"][0]) for voter in list_voters(replicas, name))))


def wait_for_evictions(replicas, expected_names):
    wait_until(lambda: list_evicted_names(replicas, "a") == list(expected_names))


@pytest.mark.parametrize(("running_names", "dead_names"), [("ab", "c"), ("abc", "de")])
def test_majority_restarts_without_the_evicted_replicas_and_readmits_them(start_replica_set, running_names, dead_names):
    replicas = start_replica_set(len(running_names + dead_names), timeouts=TIMEOUTS)
    replicas.kill_replicas(dead_names)
    wait_for_evictions(replicas, dead_names)
    write_versions(replicas, "a")
    for names in ("a", running_names):
        replicas.kill_replicas(names)
        replicas.start_replicas(names)
        check_version(replicas, running_names, 10)
    replicas.start_replicas(dead_names)
    check_version(replicas, dead_names, 10)
    assert sorted(voter.get("name", "") for voter in list_voters(replicas, "a")) == list(replicas.names)


@pytest.mark.parametrize("damage", ["old", "empty"])
def test_disk_without_the_eviction_does_not_vote_for_the_evicted_member(start_replica_set, damage):
    """The member of c runs without its supervisor, from a log that is greater than that of b and has version 1."""
    replicas = start_replica_set(timeouts=TIMEOUTS)
    old_copy = replicas.copy_disk("b")
    [member] = replicas.get_members("c")
    for process in (replicas.get_process("c"), member):
        suspend_process(process)
    wait_for_evictions(replicas, "c")
    write_versions(replicas, "a")
    replicas.kill_replicas("ab")
    replicas.replace_disk("b", old_copy if damage == "old" else None)
    member.resume()
    replicas.start_replicas("ab")
    for name in "ab":
        replicas.wait_for_problem(name, "cannot prove that they are current")
    time.sleep(1)
    assert replicas.get_members("b") == []
    with pytest.raises(RequestError, match="c has not reported"):
        replicas.call_replica("b", "read_value", key="version")
    replicas.get_process("c").resume()
    check_version(replicas, "bca", 10)


def test_old_disk_that_has_the_eviction_catches_up(start_replica_set):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    replicas.kill_replicas("c")
    wait_for_evictions(replicas, "c")
    old_copy = replicas.copy_disk("b")
    write_versions(replicas, "a")
    replicas.kill_replicas("ab")
    replicas.replace_disk("b", old_copy)
    replicas.start_replicas("ab")
    check_version(replicas, "ba", 10)


def test_old_disk_from_before_a_readmission_waits_for_the_readmitted_replica(start_replica_set):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    replicas.kill_replicas("c")
    wait_for_evictions(replicas, "c")
    replicas.write_version("a", 1)
    old_copy = replicas.copy_disk("a")
    replicas.start_replicas("c")
    replicas.wait_until_ready("c")
    replicas.kill_replicas("b")
    write_versions(replicas, "a")
    replicas.kill_replicas("ac")
    replicas.replace_disk("a", old_copy)
    replicas.start_replicas("ab")
    for name in "ab":
        replicas.wait_for_problem(name, "cannot prove that they are current: c has not reported")
    replicas.start_replicas("c")
    check_version(replicas, "abc", 10)


def test_forced_recovery_evicts_the_absent_replica_without_the_timeout(start_replica_set):
    replicas = start_replica_set(timeouts=replace(LOCAL_TIMEOUTS, eviction=50))
    replicas.kill_replicas("abc")
    replicas.start_replicas("ab")
    replicas.retry_call("b", "force_recovery")
    replicas.wait_until_ready("ab")
    wait_until(lambda: list_evicted_names(replicas, "a") == ["c"], timeout_seconds=25)
    write_versions(replicas, "a")
    replicas.kill_replicas("a")
    replicas.start_replicas("a")
    check_version(replicas, "ab", 10)


def test_cluster_restarts_if_a_disk_is_lost_while_another_replica_is_a_learner(start_replica_set):
    replicas = start_replica_set()
    replicas.kill_replicas("c")
    leave_as_learner(replicas, "c", "a")
    write_versions(replicas, "a")
    replicas.kill_replicas("b")
    replicas.replace_disk("b")
    replicas.start_replicas("bc")
    check_version(replicas, "bca", 10)


def test_delayed_eviction_of_a_voter_is_undone(start_replica_set):
    replicas = start_replica_set()
    wait_until(lambda: replicas.try_member_call("a", "cluster/member/add", peerURLs=[build_eviction_url("c")]))
    wait_until(lambda: sorted(voter.get("name", "") for voter in list_voters(replicas, "a")) == list("abc"))


def test_silent_replica_is_evicted_while_its_member_leads_raft(start_replica_set):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    silent = replicas.wait_for_raft_leader("abc")
    others = replicas.names.replace(silent, "")
    suspend_process(replicas.get_process(silent))
    wait_until(lambda: list_evicted_names(replicas, others[0]) == [silent])
    write_versions(replicas, others[0])
    check_version(replicas, others, 10)


def test_barrier_of_a_paused_replica_is_removed_while_its_member_leads_raft(start_replica_set):
    replicas = start_replica_set(timeouts=replace(LOCAL_TIMEOUTS, eviction=50))
    paused = replicas.wait_for_raft_leader("abc")
    other = replicas.names.replace(paused, "")[0]
    replicas.exempt_from_eviction(paused)
    suspend_process(replicas.get_process(paused))
    replicas.call_member(paused, "cluster/member/add", peerURLs=[build_barrier_url(0)], isLearner=True)
    replicas.write_version(other, 2)
    assert replicas.read_version(other) == 2


def test_replica_whose_member_cannot_start_does_not_prevent_an_eviction(start_replica_set):
    replicas = start_replica_set(5, timeouts=TIMEOUTS)
    replicas.exempt_from_eviction("d")
    replicas.kill_replicas("d")
    with socket.create_server(("127.0.0.1", urlsplit(replicas.replicas["d"].etcd_peer_url).port)):
        replicas.start_replicas("d")
        replicas.wait_for_problem("d", "in use")
        replicas.kill_replicas("e")
        wait_for_evictions(replicas, "e")


def test_restart_omits_an_evicted_replica_once_its_configured_successor_has_reported(start_replica_set):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    replicas.kill_replicas("c")
    wait_for_evictions(replicas, "c")
    write_versions(replicas, "a")
    wait_until(lambda: all((replicas.directory / name / "consensus" / "membership").exists() for name in "ab"))
    replicas.kill_replicas("ab")
    del replicas.replicas["c"]
    replicas.replicas["d"] = replicas.create_address("d")
    issue_credentials(replicas.directory / "credentials", replicas={"d": ["127.0.0.1"]})
    replicas.start_replicas("ab")
    for name in "ab":
        replicas.wait_for_problem(name, "c has not reported")
    replicas.start_replicas("d")
    check_version(replicas, "ab", 10)
