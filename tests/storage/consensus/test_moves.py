"""Replicas that change their addresses, with real etcd members."""

import time

import pytest
from msgspec.structs import replace

from detnewton.storage.consensus.recovery.peers import ROUTE_PREFIX
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until


def move_replica(replicas, name):
    replicas.replicas[name] = replace(replicas.create_address(name), move_count=replicas.replicas[name].move_count + 1)


@pytest.mark.parametrize("has_new_configuration", [False, True])
def test_former_machine_does_not_take_the_name_of_a_stopped_replica(start_replica_set, has_new_configuration):
    replicas = start_replica_set()
    former = replicas.replicas["c"]
    replicas.kill_replicas("c")
    move_replica(replicas, "c")
    replicas.start_replicas("c")
    current = replicas.replicas["c"]
    replicas.wait_until_ready("c")
    wait_until(lambda: all(replicas.call_replica(name, "get_state")["urls"]["c"] == current.url for name in "ab"))
    replicas.kill_replicas("abc" if has_new_configuration else "c")
    replicas.start_replicas("ab" if has_new_configuration else "")

    replicas.replicas["c"] = former
    replicas.start_replicas("c")
    replicas.wait_for_problem("c", "a has not reported its disk")

    for name in "ab":
        replicas.get_problem(name)
        refusal = replicas.fetch_refusal(name, f"{ROUTE_PREFIX}report", {"name": "c", "url": former.url})
        assert f"replica c has moved away from {former.url}" in refusal
        assert replicas.call_replica(name, "get_state")["urls"]["c"] == current.url
    replicas.kill_replicas("c")
    replicas.replicas["c"] = current
    replicas.start_replicas("c")
    assert [replicas.read_version(name) for name in "abc"] == [1] * 3


@pytest.mark.parametrize(("replica_count", "moved_names", "emptied_names"), [(3, "c", "a"), (5, "de", "ab")])
def test_moved_replicas_that_the_first_quorum_needs_are_verified(
    start_replica_set, replica_count, moved_names, emptied_names
):
    replicas = start_replica_set(replica_count)
    names = list(replicas.replicas)
    replicas.kill_replicas(names)
    for name in emptied_names:
        replicas.replace_disk(name)
    for name in moved_names:
        move_replica(replicas, name)
    replicas.start_replicas(names)
    replicas.wait_until_ready(names)
    assert [replicas.read_version(name) for name in names] == [1] * replica_count


@expect_known_issue("etcd resumes with the peer URLs in its log")
def test_majority_that_moves_while_all_are_stopped_forms_a_quorum(start_replica_set):
    replicas = start_replica_set()
    replicas.kill_replicas("abc")
    for name in "abc":
        move_replica(replicas, name)
    replicas.start_replicas("abc")
    deadline = time.monotonic() + 25
    while (problems := list(filter(None, map(replicas.get_problem, "abc")))) and time.monotonic() < deadline:
        time.sleep(0.1)
    check_expectation(not problems, problems)
