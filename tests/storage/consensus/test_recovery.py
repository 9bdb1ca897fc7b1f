"""Empty, old and corrupt disks, with real etcd members."""

import contextlib
import shutil
import time

import pytest

from detnewton.config.consensus import ConsensusTimeouts
from detnewton.security.credentials import CredentialLayout
from detnewton.storage.consensus.etcd.member import EtcdMember
from detnewton.storage.consensus.etcd.store import open_etcd_store
from detnewton.storage.consensus.store import StoreUnavailableError
from testing.processes import suspend_process
from testing.waiting import POLL_INTERVAL_SECONDS, wait_until
from tests.storage.consensus.replica_set import ReplicaSet, RequestError
from tests.storage.consensus.versions import check_version, write_versions

MARKER = "a value that is easy to find on disk"


def damage_disk(replicas, name, damage, old_copy):
    directory = replicas.get_member_directory(name) / "member"
    if damage in ("empty", "old"):
        replicas.replace_disk(name, old_copy if damage == "old" else None)
    elif damage == "database_header":
        with (directory / "snap" / "db").open("r+b") as file:
            file.write(b"\xff" * 8192)
    else:
        [path] = directory.glob("wal/*.wal" if damage == "log_value" else "snap/db")
        content = path.read_bytes()
        assert MARKER.encode() in content
        path.write_bytes(content.replace(MARKER.encode(), MARKER.upper().encode()))


def write_marker(replicas):
    """etcd moves writes from its log to its database file in the background."""
    assert replicas.retry_call("a", "write_value", key="marker", value=MARKER)
    databases = [replicas.get_member_directory(name) / "member/snap/db" for name in replicas.names]
    wait_until(lambda: all(MARKER.encode() in path.read_bytes() for path in databases))


def prepare_rollback(replicas, damage):
    """Leave versions 2 to 10 only on the disk of a, although a and b acknowledged them. All replicas are stopped."""
    write_marker(replicas)
    old_copy = replicas.copy_disk("b")
    replicas.kill_replicas("c")
    write_versions(replicas, "a")
    replicas.kill_replicas("ab")
    damage_disk(replicas, "b", damage, old_copy)


async def test_etcd_without_the_supervisor_rolls_back(start_replica_set):
    """Shows that `prepare_rollback` is a real threat."""
    replicas = start_replica_set()
    prepare_rollback(replicas, "old")
    layout = CredentialLayout(replicas.directory / "credentials")
    async with contextlib.AsyncExitStack() as stack:
        for name in "bc":
            directory, tls = replicas.directory / name / "consensus", layout.get_replica_directory(name)
            member = EtcdMember(replicas.replicas[name], replicas.timeouts, directory, layout.get_tls_files(tls))
            await stack.enter_async_context(member.run_process(None))
        store = await stack.enter_async_context(open_etcd_store(directory, replicas.timeouts))
        entry = None
        while entry is None:
            with contextlib.suppress(StoreUnavailableError):
                entry = await store.get("version")
    assert entry.value == b"1"


@pytest.mark.parametrize("damage", ["empty", "old", "log_value"])
def test_disks_that_cannot_prove_they_are_current_wait_for_the_third(start_replica_set, damage):
    replicas = start_replica_set()
    prepare_rollback(replicas, damage)
    replicas.start_replicas("bc")
    for name in "bc":
        wait_until(lambda name=name: replicas.get_problem(name).count("has not reported") == 1)
        assert "a has not reported its disk" in replicas.get_problem(name)
        assert replicas.get_members(name) == []
        with pytest.raises(RequestError, match="StoreUnavailableError"):
            replicas.call_replica(name, "read_value", key="version")
    replicas.start_replicas("a")
    check_version(replicas, "bca", 10)


@pytest.mark.parametrize("damage", ["old", "database_header", "database_value"])
def test_simultaneous_restart_with_a_damaged_disk_loses_nothing(start_replica_set, damage):
    replicas = start_replica_set()
    prepare_rollback(replicas, damage)
    replicas.start_replicas("abc")
    check_version(replicas, "bca", 10)
    assert [replicas.retry_call(name, "read_value", key="marker") for name in "abc"] == [MARKER] * 3


@pytest.mark.parametrize("damage", ["empty", "old"])
def test_replica_returns_to_a_running_quorum_and_then_counts_for_it(start_replica_set, damage):
    replicas = start_replica_set()
    old_copy = replicas.copy_disk("b")
    write_versions(replicas, "b")
    replicas.kill_replicas("b")
    damage_disk(replicas, "b", damage, old_copy)
    replicas.start_replicas("b")
    check_version(replicas, "b", 10)
    replicas.kill_replicas("a")
    replicas.write_version("b", 11)
    check_version(replicas, "c", 11)


def test_disk_of_a_former_member_is_not_used(start_replica_set):
    replicas = start_replica_set()
    old_copy = replicas.copy_disk("c")
    replicas.kill_replicas("c")
    replicas.start_replicas("c")
    replicas.wait_until_ready("c")
    replicas.kill_replicas("b")
    write_versions(replicas, "c")
    replicas.kill_replicas("ac")
    replicas.replace_disk("c", old_copy)
    replicas.start_replicas("abc")
    check_version(replicas, "cba", 10)


@pytest.mark.parametrize(("replica_count", "emptied_names"), [(3, "c"), (5, "de")])
def test_emptied_replicas_that_are_still_copying_do_not_delay_a_restart(
    start_replica_set, replica_count, emptied_names
):
    replicas = start_replica_set(replica_count)
    replicas.kill_replicas(replicas.names)
    for name in emptied_names:
        replicas.replace_disk(name)
        (replicas.directory / f"{name}.repairing").touch()
    replicas.start_replicas(replicas.names)

    replicas.wait_until_ready([name for name in replicas.names if name not in emptied_names])
    assert replicas.read_version("a") == 1
    replicas.write_version("a", 2)
    for name in emptied_names:
        assert "repairing the archive" in replicas.get_problem(name)
        (replicas.directory / f"{name}.repairing").unlink()
    replicas.wait_until_ready(replicas.names)
    assert {replicas.read_version(name) for name in replicas.names} == {2}


def test_member_does_not_start_before_the_archive_is_repaired(start_replica_set):
    replicas = start_replica_set()
    replicas.kill_replicas("b")
    (replicas.directory / "b.repairing").touch()
    replicas.start_replicas("b")
    replicas.wait_for_problem("b", "repairing the archive")
    write_versions(replicas, "a")
    assert replicas.get_members("b") == []
    (replicas.directory / "b.repairing").unlink()
    check_version(replicas, "b", 10)


@pytest.mark.parametrize("crashed", ["b", "ab", "abc", "a"])
def test_crash_while_a_replica_is_a_learner(start_replica_set, crashed):
    replicas = start_replica_set()
    write_versions(replicas, "b")
    replicas.kill_replicas("b")
    replicas.replace_disk("b")
    replicas.start_replicas("b")
    [learner] = wait_until(lambda: replicas.get_members("b"))
    suspend_process(learner)
    replicas.kill_replicas(crashed)
    replicas.start_replicas(crashed)
    check_version(replicas, "bca", 10)


def test_two_of_five_return_at_once(start_replica_set):
    replicas = start_replica_set(5)
    old_copy = replicas.copy_disk("a")
    write_versions(replicas, "a")
    replicas.kill_replicas("ab")
    replicas.replace_disk("a", old_copy)
    replicas.replace_disk("b")
    replicas.start_replicas("ab")
    check_version(replicas, "ab", 10)
    replicas.kill_replicas("de")
    replicas.write_version("a", 11)


@pytest.mark.parametrize("disk_of_c", ["old", "former_member"])
def test_four_of_five_wait_for_the_only_disk_that_has_the_versions(start_replica_set, disk_of_c):
    """a, b and c acknowledged versions 2 to 10. A quorum without a would roll back to version 1."""
    replicas = start_replica_set(5, timeouts=ConsensusTimeouts(unresponsive_member=5))
    old_copies = {"c": replicas.copy_disk("c")}
    if disk_of_c == "former_member":
        replicas.kill_replicas("c")
        replicas.start_replicas("c")
        replicas.wait_until_ready("abcde")
    old_copies["b"] = replicas.copy_disk("b")
    replicas.kill_replicas("de")
    write_versions(replicas, "a")
    replicas.kill_replicas("abc")
    for name, old_copy in old_copies.items():
        replicas.replace_disk(name, old_copy)
    replicas.start_replicas("bcde")
    for name in "bcde":
        replicas.wait_for_problem(name, "a has not reported its disk")
    deadline = time.monotonic() + 2 * replicas.timeouts.unresponsive_member
    while time.monotonic() < deadline:
        assert [replicas.get_members(name) for name in "bcde"] == [[]] * 4
        time.sleep(POLL_INTERVAL_SECONDS)
    replicas.start_replicas("a")
    check_version(replicas, "edcba", 10)


def test_four_of_five_with_one_old_disk_keep_the_versions_until_the_fifth_returns_empty(start_replica_set):
    """Only b has the versions in the end, so it must not have discarded them while it waited."""
    replicas = start_replica_set(5)
    old_copy = replicas.copy_disk("c")
    replicas.kill_replicas("de")
    write_versions(replicas, "a")
    replicas.kill_replicas("abc")
    replicas.replace_disk("c", old_copy)
    replicas.start_replicas("bcde")
    for name in "bcde":
        replicas.wait_for_problem(name, "a has not reported its disk")
    replicas.replace_disk("a")
    replicas.start_replicas("a")
    check_version(replicas, "edcba", 10)


def test_five_restart_with_the_versions_left_on_one_disk(start_replica_set):
    replicas = start_replica_set(5)
    old_copies = {name: replicas.copy_disk(name) for name in "bc"}
    replicas.kill_replicas("de")
    write_versions(replicas, "a")
    replicas.kill_replicas("abc")
    for name, old_copy in old_copies.items():
        replicas.replace_disk(name, old_copy)
    replicas.start_replicas("abcde")
    check_version(replicas, "edcba", 10)


def test_intact_disk_that_missed_the_replacement_of_every_other_member_completes_the_quorum(start_replica_set):
    replicas = start_replica_set(5)
    replicas.kill_replicas("e")
    for name in "abcd":
        replicas.kill_replicas(name)
        replicas.start_replicas(name)
        replicas.wait_until_ready("abcd")
    write_versions(replicas, "a")
    replicas.kill_replicas("abcd")
    for name in "cd":
        replicas.replace_disk(name)
    replicas.start_replicas("abcde")
    check_version(replicas, "edcba", 10)


def test_restart_while_another_replica_is_dead_needs_an_operator(start_replica_set):
    replicas = start_replica_set()
    replicas.kill_replicas("c")
    write_versions(replicas, "a")
    replicas.kill_replicas("b")
    replicas.start_replicas("b")
    for name in "ab":
        replicas.wait_for_problem(name, "the disks of a, b cannot prove that they are current: c has not reported")
    replicas.call_replica("b", "force_recovery")
    check_version(replicas, "ab", 10)


@pytest.mark.parametrize("fault", ["kill", "suspend"])
def test_failed_member_is_restarted_even_while_another_replica_is_dead(start_replica_set, fault):
    replicas = start_replica_set(timeouts=ConsensusTimeouts(unresponsive_member=5))
    replicas.kill_replicas("c")
    write_versions(replicas, "a")
    [member] = replicas.get_members("b")
    getattr(member, fault)()
    check_version(replicas, "ba", 10)
    assert not member.is_running()


def test_empty_majority_does_not_found_a_second_cluster(start_replica_set):
    replicas = start_replica_set()
    replicas.kill_replicas("abc")
    for name in "ab":
        replicas.replace_disk(name)
    replicas.start_replicas("ab")
    replicas.wait_for_problem("a", "waiting for c to answer")
    replicas.start_replicas("c")
    for name in "abc":
        replicas.wait_for_problem(name, "a is empty; b is empty")
        assert replicas.get_members(name) == []


def test_crash_during_the_first_start(tmp_path):
    with ReplicaSet(tmp_path) as replicas:
        replicas.start_new_cluster("abc")
        wait_until(lambda: replicas.get_members("a"))
        replicas.kill_replicas("bc")
        replicas.kill_replicas("a")
        replicas.start_new_cluster("abc")
        replicas.write_version("a", 1)
        check_version(replicas, "abc", 1)


def test_replica_is_replaced_at_a_new_address(start_replica_set):
    replicas = start_replica_set()
    replicas.kill_replicas("c")
    shutil.rmtree(replicas.directory / "c")
    replicas.replicas["c"] = replicas.create_address("c")
    replicas.start_replicas("c")
    check_version(replicas, "c", 1)
    wait_until(
        lambda: all(
            replicas.call_replica(name, "get_state")["urls"]["c"] == replicas.replicas["c"].url for name in "ab"
        )
    )
    replicas.kill_replicas("a")
    replicas.write_version("c", 2)
    replicas.kill_replicas("bc")
    replicas.start_replicas("abc")
    check_version(replicas, "abc", 2)
