"""Damage to etcd's database that no value's checksum shows, and starts that fail for other reasons."""

import asyncio
import contextlib
import fcntl
import time
from types import SimpleNamespace

import pytest

from detnewton.config.consensus import ConsensusTimeouts, ReplicaConfig
from detnewton.security.credentials import CredentialLayout
from detnewton.storage.consensus.etcd.member import EtcdMember
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until
from tests.storage.consensus.databases import (
    CURRENT_VALUE,
    check_setting,
    damage_database,
    get_database_path,
    write_setting,
    write_until_snapshot,
)
from tests.storage.consensus.replica_set import RequestError

SPACE_FAILURE = "etcd exited with status 1: no space left on device"


def stop_with_longest_log(replicas, name, names=None):
    """Stop the replicas `names`, or all, after the member of `name` has appended an entry that no other has."""
    names = names or list(replicas.processes)

    def is_raft_leader():
        status = replicas.try_member_call(name, "maintenance/status")
        if status and status.get("leader") == status["header"]["member_id"]:
            return True
        for other in names if status else ():
            replicas.try_member_call(other, "maintenance/transfer-leadership", targetID=status["header"]["member_id"])
        return False

    wait_until(is_raft_leader)
    replicas.kill_replicas([other for other in names if other != name])
    with contextlib.suppress(RequestError):
        replicas.call_replica(name, "write_value", 0.3, key="unconfirmed", value="")
    replicas.kill_replicas(name)


def get_member_id(replicas, name):
    status = replicas.try_member_call(name, "maintenance/status")
    return status and status["header"]["member_id"]


@pytest.mark.parametrize(
    ("replica_count", "damaged_names", "damage"),
    [(3, "a", "other_value"), (3, "a", "revision"), (3, "a", "applied_index"), (5, "ab", "other_value")],
)
def test_damaged_database_among_the_first_members_is_outvoted(start_replica_set, replica_count, damaged_names, damage):
    replicas = start_replica_set(replica_count)
    first_names, late_names = replicas.names[: replica_count // 2 + 1], replicas.names[replica_count // 2 + 1 :]
    member_ids = {name: get_member_id(replicas, name) for name in damaged_names}
    replicas.kill_replicas(late_names)
    write_setting(replicas, first_names)
    replicas.kill_replicas(first_names)
    for name in damaged_names:
        damage_database(replicas, name, damage)

    replicas.start_replicas(replicas.names)

    check_setting(replicas, replicas.names)
    assert all(get_member_id(replicas, name) != member_id for name, member_id in member_ids.items())


@pytest.mark.parametrize("damage", ["other_value", "invalid_value", "other_key"])
def test_database_that_is_damaged_while_it_runs_is_replaced(start_replica_set, damage):
    replicas = start_replica_set()
    write_setting(replicas, "abc")
    member_ids = {name: get_member_id(replicas, name) for name in "abc"}

    damage_database(replicas, "a", damage)
    wait_until(lambda: get_member_id(replicas, "a") not in (None, member_ids["a"]))

    check_setting(replicas, "abc")
    assert [get_member_id(replicas, name) for name in "bc"] == [member_ids[name] for name in "bc"]


@pytest.mark.parametrize("damage", ["other_value", "invalid_value"])
def test_restarted_replica_does_not_copy_the_damaged_database_of_the_leader(start_replica_set, damage):
    """After a snapshot, a learner receives the leader's database instead of its log."""
    replicas = start_replica_set()
    write_setting(replicas, "abc")
    asyncio.run(write_until_snapshot(replicas, "abc"))
    leader = replicas.wait_for_raft_leader("abc")
    restarted = next(name for name in "abc" if name != leader)
    replicas.kill_replicas(restarted)
    damage_database(replicas, leader, damage)

    replicas.start_replicas(restarted)

    check_setting(replicas, restarted)
    replicas.kill_replicas("abc")
    replicas.start_replicas("abc")
    check_setting(replicas, "abc")


@pytest.mark.parametrize(
    ("is_paused", "must_serve"),
    [
        (False, False),
        (True, False),
        pytest.param(False, True, marks=expect_known_issue("nothing shows which one is intact")),
    ],
)
def test_replica_that_is_behind_the_log_does_not_vote_with_a_copy_of_a_damaged_database(
    start_replica_set, is_paused, must_serve
):
    replicas = start_replica_set()
    paused_processes = [replicas.get_process("c"), *replicas.get_members("c")] if is_paused else []
    for process in paused_processes:
        process.suspend()
    replicas.kill_replicas("" if is_paused else "c")
    write_setting(replicas, "ab")
    asyncio.run(write_until_snapshot(replicas, "ab"))
    stop_with_longest_log(replicas, "a", "ab")
    damage_database(replicas, "a", "other_value")

    replicas.start_replicas("ab" if is_paused else "abc")
    for process in paused_processes:
        process.resume()

    values, deadline = set(), time.monotonic() + 2 * replicas.timeouts.unresponsive_member
    while time.monotonic() < deadline:
        with contextlib.suppress(RequestError):
            values.add(replicas.call_replica("c", "read_value", key="setting"))
        time.sleep(0.1)
    assert values <= {CURRENT_VALUE}
    check_expectation(values or not must_serve, values)


def test_disk_on_which_etcd_hangs_at_its_start_is_replaced(start_replica_set):
    replicas = start_replica_set(timeouts=ConsensusTimeouts(unresponsive_member=5))
    stop_with_longest_log(replicas, "a")
    with get_database_path(replicas, "a").open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # etcd waits for this lock without end.
        replicas.start_replicas("abc")
        assert [replicas.read_version(name) for name in "bca"] == [1] * 3


@pytest.mark.parametrize(("start_failure", "is_passed"), [("invalid database", True), (SPACE_FAILURE, False)])
async def test_trial_without_room_on_the_disk_runs_elsewhere_unless_the_member_lacks_room_too(
    tmp_path, monkeypatch, start_failure, is_passed
):
    async def run_trial_in(_member, directory):
        return SPACE_FAILURE if directory.is_relative_to(tmp_path) else None

    monkeypatch.setattr(EtcdMember, "_run_trial_in", run_trial_in)
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=10**7))
    member = EtcdMember(ReplicaConfig("a", "", "https://127.0.0.1:1"), ConsensusTimeouts(), tmp_path, None)
    assert await member.run_trial(start_failure) == (None if is_passed else start_failure)


def hide_keys(replicas, names):
    """etcd then fails to start, whatever its data. Return a function that puts the files back."""
    layout = CredentialLayout(replicas.directory / "credentials")
    paths = [layout.get_tls_files(layout.get_replica_directory(name)).key_path for name in names]
    for path in paths:
        path.rename(path.with_suffix(".hidden"))
    return lambda: [path.with_suffix(".hidden").rename(path) for path in paths]


def test_members_start_again_once_the_cause_of_their_failed_start_is_gone(start_replica_set):
    replicas = start_replica_set()
    members = [member for name in "abc" for member in replicas.get_members(name)]
    restore_keys = hide_keys(replicas, "abc")
    for member in members:
        member.kill()
    replicas.wait_for_problem("a", "etcd exited with status 1")

    restore_keys()

    assert [replicas.read_version(name) for name in "abc"] == [1] * 3


def test_only_current_disk_is_awaited_while_its_member_fails_to_start(start_replica_set):
    replicas = start_replica_set()
    old_copy = replicas.copy_disk("b")
    replicas.kill_replicas("c")
    replicas.write_version("a", 2)
    replicas.kill_replicas("ab")
    replicas.replace_disk("b", old_copy)
    replicas.start_replicas("a")
    replicas.wait_for_problem("a", "has not reported")
    restore_keys = hide_keys(replicas, "a")
    replicas.start_replicas("bc")
    wait_until(lambda: any("a cannot start (etcd exited" in replicas.get_problem(name) for name in "bc"))

    restore_keys()

    assert [replicas.read_version(name) for name in "cba"] == [2] * 3
