"""The start rule, as a pure function of the replicas' reports."""

import pytest
from msgspec.structs import replace

from detnewton.storage.consensus.etcd.wal import LogState
from detnewton.storage.consensus.recovery import planning
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report
from detnewton.storage.consensus.recovery.planning import Bootstrap, Rejoin, Resume, plan_start
from testing.known_issues import check_expectation, expect_known_issue
from tests.storage.consensus.membership_model import check_scenario
from tests.storage.consensus.recovery_model import DAMAGED_STATES, INTACT_STATES, find_violations

BASIC_LABELS = ["current", "lagging", "current and continuous", "lagging and continuous", "old"]


def build_report(name, voter_names, last_index, start_problem=None, **fields):
    """`last_index` is None for an empty disk. No disk knows that anything was committed."""
    log = last_index and LogState(1, ord(name), 2, last_index, 0, frozenset(map(ord, voter_names)))
    return Report(name, f"{name}1", fields.pop("phase", Phase.WAITING), Disk(log, None, start_problem), **fields)


def build_reports(**last_indexes):
    return {name: build_report(name, last_indexes, index) for name, index in last_indexes.items()}


def find_resuming(reports):
    return {name for name in reports if plan_start(name, sorted(reports), reports) == Resume()}


@pytest.mark.parametrize("replica_count", [3, 5, 7])
def test_no_start_order_loses_a_write_and_an_intact_majority_always_starts(replica_count):
    """All states of 7 replicas take minutes: `python -m tests.storage.consensus.recovery_model 7`."""
    states = [state for state in INTACT_STATES + DAMAGED_STATES if replica_count < 7 or state.label in BASIC_LABELS]
    assert find_violations(replica_count, states, includes_blocked=replica_count == 3) == []


@pytest.mark.parametrize("replica_count", [3, 5])
def test_further_members_that_start_to_outvote_a_database_lose_no_write(replica_count):
    states = INTACT_STATES + DAMAGED_STATES
    assert find_violations(replica_count, states, includes_blocked=replica_count == 3, is_unconfirmed=True) == []


def list_violation_kinds(scenario, **options):
    return {violation.partition(":")[0] for violation in check_scenario(scenario, **options)[1]} - {"interrupted"}


def test_no_restart_around_an_eviction_and_a_readmission_loses_a_write():
    """The other scenarios take minutes: `python -m tests.storage.consensus.membership_model`."""
    assert list_violation_kinds("abc: evict c, admit c, evict c") == set()


@pytest.mark.parametrize("scenario", ["abcd: drop d", "abcde: drop e"])
def test_no_restart_during_a_removal_loses_a_write_or_needs_an_operator(scenario):
    assert check_scenario(scenario)[1] == []


def test_no_restart_of_four_voters_loses_a_write_or_needs_an_operator():
    assert list_violation_kinds("abc: add d") <= {"delayed"}


def test_model_finds_the_loss_if_a_replica_rejoins_before_a_removed_member_has_left():
    assert "unsafe" in list_violation_kinds("abcd: unlist d, admit c")


def test_model_finds_the_loss_if_the_plan_ignores_a_removed_member_that_may_run():
    assert "unsafe" in list_violation_kinds("abcd: drop d", counts_removed_member=False)


@expect_known_issue("two logs that precede the fourth promotion are a quorum of three voters")
def test_no_restart_during_a_change_of_the_replica_set_needs_an_operator():
    _, violations = check_scenario("abc: add d")
    stalls = [violation for violation in violations if violation.startswith(("stuck", "interrupted"))]
    check_expectation(not stalls, stalls)


def test_model_finds_the_loss_if_an_eviction_needs_no_majority_of_the_disks(monkeypatch):
    def find_evictions(_names, disks):
        newest = planning._find_newest_log(planning._get_cluster_logs(disks))
        return newest.eviction_ids if newest else {}

    monkeypatch.setattr(planning, "find_proven_evictions", find_evictions)
    assert list_violation_kinds("abc: evict c") == {"unsafe"}


@pytest.mark.parametrize("scenario", ["abc: evict c", "abcde: evict e"])
def test_no_restart_loses_a_write_that_a_removed_member_acknowledged(scenario):
    """A delayed request can remove a running member without a barrier."""
    assert list_violation_kinds(scenario, defers_writes=False) == set()


def test_model_finds_the_loss_if_writes_are_confirmed_during_the_removal_of_a_replica():
    assert list_violation_kinds("abcd: drop d", defers_writes=False) == {"unsafe"}


def test_only_the_members_that_a_quorum_needs_start_from_older_logs():
    assert find_resuming(build_reports(a=10, b=20, c=30, d=100, e=100)) == set("cde")


def test_newest_log_on_a_full_disk_is_awaited():
    reports = build_reports(a=100, b=10, c=10) | {"a": build_report("a", "abc", 100, "the disk is full")}
    assert find_resuming(reports) == set()
    assert "a cannot start (the disk is full)" in plan_start("b", "abc", reports).reason


def test_older_log_on_a_full_disk_is_not_awaited():
    reports = build_reports(a=20, b=100, c=10) | {"a": build_report("a", "abc", 20, "the disk is full")}
    assert find_resuming(reports) == set("bc")


def test_older_logs_do_not_form_a_quorum_of_a_smaller_former_membership():
    reports = build_reports(a=100, b=30, c=30, d=10, e=20) | {name: build_report(name, "abc", 30) for name in "bc"}
    assert find_resuming(reports) == set("ace")


def test_forced_recovery_does_not_start_beside_another_release():
    reports = {name: build_report(name, "abc", 10, is_forced=True) for name in "ab"}
    assert plan_start("a", "abc", reports) == Resume()
    assert "replica c runs an incompatible release" in plan_start("a", "abc", reports, {"c"}).reason


def test_initial_members_need_adjacent_etcd_releases():
    reports = {name: build_report(name, "abc", None, etcd_version=5) for name in "abc"}
    reports["a"] = replace(reports["a"], etcd_version=4, bootstrap_process_ids=dict.fromkeys("abc", ""))
    assert isinstance(plan_start("a", "abc", reports), Bootstrap)
    reports["c"] = replace(reports["c"], etcd_version=6)
    assert "etcd 3.4 cannot run with etcd 3.6 of replica c" in plan_start("a", "abc", reports).reason


def test_only_the_named_incarnation_becomes_an_initial_member():
    initial_members = {"a": "a1", "b": "b1", "c": "c1"}
    reports = build_reports(a=None, b=None, c=None)
    reports["c"] = replace(reports["c"], bootstrap_process_ids=dict.fromkeys("abc", ""))
    assert plan_start("a", "abc", reports) == Bootstrap(initial_members)
    reports["a"] = Report("a", "a1", Phase.VOTING, has_quorum=True, initial_members=initial_members)
    assert plan_start("b", "abc", reports) == Bootstrap(initial_members)
    reports["b"] = Report("b", "b2", Phase.WAITING, Disk(None))
    assert plan_start("b", "abc", reports) == Rejoin(["a"])


def test_cluster_restarts_if_a_disk_is_lost_while_another_replica_is_a_learner():
    voter_urls = {ord(name): name for name in "bc"}
    logs = {name: LogState(1, ord(name), 2, 100, 0, frozenset(voter_urls), 0, voter_urls) for name in "ac"}
    reports = {name: Report(name, "", Phase.WAITING, Disk(logs.get(name), peer_url=name)) for name in "abc"}
    assert plan_start("c", "abc", reports) == Resume()
    assert plan_start("b", "abc", reports) == Resume(empty_log=LogState(1, ord("b"), 0, 0, 0, frozenset()))
