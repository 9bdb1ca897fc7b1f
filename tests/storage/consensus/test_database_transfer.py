"""A member that is behind its leader's log receives the leader's database, which may be damaged."""

import asyncio
import contextlib
import errno
import itertools
import shutil
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from detnewton.config.consensus import LOCAL_TIMEOUTS, ConsensusTimeouts
from detnewton.errors import DetnewtonError
from detnewton.storage.consensus.etcd.comparison import DatabaseComparison
from detnewton.storage.consensus.etcd.origin import DatabaseOrigin
from detnewton.storage.consensus.etcd.placeholders import parse_evicted_name
from detnewton.storage.consensus.etcd.store import COPY_PROBLEM, open_etcd_store
from detnewton.storage.consensus.etcd.wal import LogState
from detnewton.storage.consensus.recovery import runner
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report
from detnewton.storage.consensus.recovery.planning import Resume, Wait, plan_start
from detnewton.storage.consensus.store import Put, StoreUnavailableError, UnknownOutcomeError
from testing.processes import suspend_process
from testing.waiting import wait_until
from tests.storage.consensus.databases import (
    CURRENT_VALUE,
    check_setting,
    damage_database,
    get_database_path,
    write_setting,
    write_until_snapshot,
)
from tests.storage.consensus.members import list_voters
from tests.storage.consensus.replica_set import RequestError

RETAINED_ENTRY_COUNT = 5000
"""A running leader keeps so many entries before its snapshot."""


def pause_replica(replicas, name):
    """Return the paused supervisor and member."""
    processes = [replicas.get_process(name), *replicas.get_members(name)]
    for process in processes:
        suspend_process(process)
    return processes


async def write_until_log_is_cut(replicas, names):
    def is_cut(name):
        paths = replicas.get_member_directory(name).glob("member/snap/*.snap")
        return any(int(path.stem.split("-")[1], 16) > 2 * RETAINED_ENTRY_COUNT for path in paths)

    timeouts = ConsensusTimeouts(raft_election=5, read=30, write=30)
    async with open_etcd_store(replicas.directory / names[0] / "consensus", timeouts) as store:
        while not all(map(is_cut, names)):
            await asyncio.gather(*(store.transact([], []) for _ in range(100)), return_exceptions=True)


def crash_members_and_damage(replicas, names, damaged_name):
    """Kill the members while their supervisors are paused. Return those."""
    supervisors = [replicas.get_process(name) for name in names]
    for supervisor in supervisors:
        suspend_process(supervisor)
    for member in [member for name in names for member in replicas.get_members(name)]:
        member.kill()
        wait_until(lambda member=member: member.status() == "zombie")
    damage_database(replicas, damaged_name, "other_value")
    return supervisors


def collect_values(replicas, names, seconds):
    values, deadline = set(), time.monotonic() + seconds
    while time.monotonic() < deadline:
        for name in names:
            with contextlib.suppress(RequestError):
                values.add(replicas.call_replica(name, "read_value", key="setting"))
        time.sleep(0.1)
    return values


def test_lagging_member_does_not_restart_with_a_crashed_member_alone(start_replica_set):
    replicas = start_replica_set()
    replicas.exempt_from_eviction("c")
    paused_processes = pause_replica(replicas, "c")
    write_setting(replicas, "ab")
    asyncio.run(write_until_snapshot(replicas, "ab"))
    supervisor_a, supervisor_b = crash_members_and_damage(replicas, "ab", "a")

    for process in [supervisor_a, *paused_processes]:
        process.resume()
    assert collect_values(replicas, "ac", replicas.timeouts.unresponsive_member) == set()
    supervisor_b.resume()
    replicas.wait_for_problem("a", "differs")
    replicas.kill_replicas("a")
    replicas.replace_disk("a")
    replicas.start_replicas("a")

    check_setting(replicas, "abc")


@pytest.mark.parametrize("is_supervisor_paused", [False, True])
def test_running_member_does_not_confirm_the_unverified_database_that_it_receives(
    start_replica_set, is_supervisor_paused
):
    replicas = start_replica_set(timeouts=ConsensusTimeouts(unresponsive_member=50))
    replicas.exempt_from_eviction("c")
    supervisor_c, member_c = pause_replica(replicas, "c")
    write_setting(replicas, "ab")
    asyncio.run(write_until_snapshot(replicas, "ab"))
    for supervisor in crash_members_and_damage(replicas, "ab", "a"):
        supervisor.resume()
    replicas.wait_for_problem("a", "differs")
    pause_replica(replicas, "b")
    own_inode = get_database_path(replicas, "c").stat().st_ino

    for process in [member_c] if is_supervisor_paused else [member_c, supervisor_c]:
        process.resume()
    wait_until(lambda: get_database_path(replicas, "c").stat().st_ino != own_inode)

    assert collect_values(replicas, "a" if is_supervisor_paused else "ac", 8) <= {CURRENT_VALUE}


@pytest.mark.parametrize("is_third_killed", [False, True])
def test_copy_from_a_serving_member_is_served(start_replica_set, is_third_killed):
    replicas = start_replica_set()
    replicas.exempt_from_eviction("c")
    paused_processes = pause_replica(replicas, "c")
    write_setting(replicas, "ab")
    asyncio.run(write_until_log_is_cut(replicas, "ab"))
    own_inode = get_database_path(replicas, "c").stat().st_ino
    replicas.kill_replicas("a" if is_third_killed else "")

    for process in paused_processes:
        process.resume()

    check_setting(replicas, "cb")
    assert get_database_path(replicas, "c").stat().st_ino != own_inode
    assert replicas.get_members("c") == paused_processes[1:]


def test_copy_waits_for_its_paused_witness_while_the_third_replica_is_dead(start_replica_set):
    replicas = start_replica_set()
    replicas.exempt_from_eviction("c")
    supervisor_c, member_c = pause_replica(replicas, "c")
    write_setting(replicas, "ab")
    asyncio.run(write_until_log_is_cut(replicas, "ab"))
    own_inode = get_database_path(replicas, "c").stat().st_ino
    member_c.resume()
    wait_until(lambda: get_database_path(replicas, "c").stat().st_ino != own_inode)
    replicas.kill_replicas("a")
    witness_processes = pause_replica(replicas, "b")

    supervisor_c.resume()
    assert collect_values(replicas, "c", 2.5 * replicas.timeouts.unresponsive_member) == set()
    assert replicas.get_members("c") == [member_c]
    for process in witness_processes:
        process.resume()

    check_setting(replicas, "cb")


def wait_for_eviction(replicas, name):
    (replicas.directory / f"{name}.exempt").unlink()
    wait_until(lambda: name in {parse_evicted_name(voter["peerURLs"][0]) for voter in list_voters(replicas, "a")})


@pytest.mark.parametrize("is_evicted_first", [False, True])
def test_evicted_member_serves_no_damaged_database(start_replica_set, is_evicted_first):
    """It is evicted before it can receive a copy, or while its paused supervisor has not verified the copy."""
    replicas = start_replica_set(timeouts=replace(LOCAL_TIMEOUTS, eviction=2))
    for name in "abc":
        replicas.exempt_from_eviction(name)
    write_setting(replicas, "abc")
    supervisor_c, member_c = pause_replica(replicas, "c")
    asyncio.run(write_until_log_is_cut(replicas, "ab"))
    own_inode = get_database_path(replicas, "c").stat().st_ino
    if not is_evicted_first:
        member_c.resume()
        wait_until(lambda: get_database_path(replicas, "c").stat().st_ino != own_inode)
    damage_database(replicas, "c", "other_value")
    wait_for_eviction(replicas, "c")

    for process in [supervisor_c, member_c] if is_evicted_first else [supervisor_c]:
        process.resume()

    assert collect_values(replicas, "abc", 5) <= {CURRENT_VALUE}
    check_setting(replicas, "cab")


@pytest.mark.parametrize("disk", ["empty", "old", "moved"])
def test_cluster_restarts_with_one_replica_behind_the_log(start_replica_set, disk):
    replicas = start_replica_set()
    old_copy = replicas.copy_disk("b") if disk == "old" else None
    replicas.kill_replicas("c")
    write_setting(replicas, "ab")
    asyncio.run(write_until_snapshot(replicas, "ab"))
    replicas.kill_replicas("ab")
    if disk == "moved":
        for name in "ab":
            copy = shutil.copytree(replicas.get_member_directory(name), replicas.directory / f"{name}.moved")
            replicas.replace_disk(name, copy)
    else:
        replicas.replace_disk("b", old_copy)

    replicas.start_replicas("abc")

    check_setting(replicas, "abc")


def test_moved_disk_keeps_its_own_database(start_replica_set):
    """A move turns the hard link into an equal file. Without a quorum, no comparison can adopt the database."""
    replicas = start_replica_set()
    replicas.kill_replicas("abc")
    replicas.replace_disk("a", shutil.copytree(replicas.get_member_directory("a"), replicas.directory / "a.moved"))
    origin = DatabaseOrigin(replicas.get_member_directory("a"))
    assert origin.is_copy()

    replicas.start_replicas("a")
    replicas.wait_for_problem("a", "no quorum")

    assert origin.is_own()


async def test_store_confirms_no_request_while_its_database_is_a_copy(start_replica_set):
    """A copy can arrive between two probes of the supervisor, so this store has no problem set."""
    replicas, timeouts = start_replica_set(), ConsensusTimeouts(raft_election=5, read=30, write=30)
    async with open_etcd_store(replicas.directory / "a" / "consensus", timeouts) as store:
        store.has_copied_database = lambda: True
        for allow_stale in False, True:
            with pytest.raises(StoreUnavailableError, match=COPY_PROBLEM):
                await store.get("setting", allow_stale=allow_stale)
            with pytest.raises(StoreUnavailableError, match=COPY_PROBLEM):
                await store.get_range("setting", allow_stale=allow_stale)
        with pytest.raises(UnknownOutcomeError, match=COPY_PROBLEM):
            await store.transact([], [Put("setting", b"value")])


def build_report(name, last_index, phase=Phase.WAITING, **disk_fields):
    snapshot_index = last_index // 5000 * 5000
    log = LogState(1, ord(name), 2, last_index, last_index, frozenset(map(ord, "abc")), snapshot_index)
    return Report(name, f"{name}1", phase, Disk(log, **disk_fields), is_unconfirmed=phase is Phase.STARTING)


@pytest.mark.parametrize("has_continuous_majority", [False, True])
def test_continuous_member_behind_the_snapshot_does_not_resume_to_confirm_a_database(has_continuous_majority):
    """`c` would receive the database of `a` or `b`, which are unconfirmed."""
    reports = {name: build_report(name, 11_000, Phase.STARTING, is_continuous=has_continuous_majority) for name in "ab"}
    reports["c"] = build_report("c", 100, is_continuous=True)
    assert isinstance(plan_start("c", "abc", reports), Wait)


def test_lagging_member_accepts_a_copy_while_the_third_disk_is_full():
    reports = {name: build_report(name, 11_000, start_problem="the disk is full" * (name == "b")) for name in "ab"}
    reports["c"] = build_report("c", 100)
    assert plan_start("c", "abc", reports) == Resume(accepts_copy=True)


@pytest.mark.parametrize(("last_index", "is_accepted"), [(None, True), (100, True), (11_000, False), (16_000, False)])
def test_unconfirmed_copy_is_accepted_only_if_no_second_original_remains(last_index, is_accepted):
    """`c` received its copy at index 10,000. A disk that ends before that is an old one."""
    reports = {
        "a": build_report("a", 16_000),
        "b": build_report("b", last_index) if last_index else Report("b", "b1", Phase.WAITING, Disk(None)),
        "c": build_report("c", 16_000, has_copied_database=True),
    }
    disk = reports["c"].disk
    reports["c"] = replace(reports["c"], disk=replace(disk, log=replace(disk.log, snapshot_index=10_000)))
    assert plan_start("c", "abc", reports) == Resume(accepts_copy=is_accepted)


async def test_unconfirmed_copy_stops_long_before_its_next_snapshot(monkeypatch):
    async def compare_databases(witness_names):
        assert next(entry_counts) < RETAINED_ENTRY_COUNT / 10
        return DatabaseComparison()

    monkeypatch.setattr(runner, "wait_for_event", AsyncMock())
    entry_counts, member = itertools.count(), Mock()
    member.database_origin.is_copy.return_value, member.database_origin.is_own.return_value = True, False
    config, comparer = Mock(timeouts=ConsensusTimeouts()), Mock(compare_databases=compare_databases)
    with pytest.raises(runner.MemberError, match="has not confirmed"):
        await runner.MemberRunner(config, member, Mock(), Mock(), Mock(), comparer)._monitor_database()


async def test_member_stops_for_a_differing_hash_and_never_for_one_that_was_not_fetched(monkeypatch):
    monkeypatch.setattr(runner, "wait_for_event", AsyncMock())
    member = Mock()
    member.database_origin.is_copy.return_value, member.database_origin.is_own.return_value = False, True
    comparisons = [DatabaseComparison()] * 1000 + [DatabaseComparison(differing_names=["b"])] * 2
    config, comparer = Mock(timeouts=ConsensusTimeouts()), Mock(compare_databases=AsyncMock(side_effect=comparisons))
    with pytest.raises(runner.MemberError, match="differs from that of b"):
        await runner.MemberRunner(config, member, AsyncMock(), Mock(), Mock(), comparer)._monitor_database()
    assert comparer.compare_databases.await_count == len(comparisons)


def test_file_system_without_hard_links_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "hardlink_to", Mock(side_effect=PermissionError(errno.EPERM, "not permitted")))
    with pytest.raises(DetnewtonError, match="must be on a file system with hard links"):
        DatabaseOrigin(tmp_path).start_tracking()


def test_database_that_arrives_during_a_comparison_remains_a_copy(tmp_path):
    def receive_database(content):
        (tmp_path / "received").write_text(content)
        (tmp_path / "received").rename(tmp_path / "member" / "snap" / "db")

    (tmp_path / "member" / "snap").mkdir(parents=True)
    receive_database("own")
    origin = DatabaseOrigin(tmp_path)
    origin.start_tracking()
    receive_database("first")
    origin.link_candidate()
    receive_database("second")
    origin.adopt_candidate()

    restarted = DatabaseOrigin(tmp_path)
    restarted.restore_link()
    restarted.start_tracking()
    assert restarted.is_copy()
