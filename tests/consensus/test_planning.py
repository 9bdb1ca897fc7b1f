"""The start rule, checked against every placement of a write, of old disks and of absent replicas."""

import itertools

import pytest

from detnewton.storage.consensus.etcd.wal import LogState
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report
from detnewton.storage.consensus.recovery.planning import Found, Rejoin, Resume, Wait, plan_start

WRITE_INDEX = 100


def build_report(name, names, last_index, cluster_id=1, **fields):
    """`last_index` is None for an empty disk. No disk knows that anything was committed."""
    log = last_index and LogState(cluster_id, ord(name), 2, last_index, 0, frozenset(map(ord, names)))
    return Report(name, f"{name}1", fields.pop("phase", Phase.WAITING), Disk(log), **fields)


def find_resuming(names, reports, absent_count):
    """Return the replicas that resume in any view that lacks at most `absent_count` reports."""
    return {
        name
        for size in range(len(names) - absent_count, len(names) + 1)
        for view in itertools.combinations(names, size)
        for name in view
        if plan_start(name, names, {other: reports[other] for other in view}, True) == Resume()
    }


@pytest.mark.parametrize(("names", "damaged_count", "absent_count"), [("abc", 1, 2), ("abcde", 1, 4), ("abcde", 2, 0)])
def test_members_that_lack_a_write_never_form_a_quorum(names, damaged_count, absent_count):
    majority = len(names) // 2 + 1
    for holder_count in range(majority - damaged_count, len(names) + 1):
        for holders in itertools.combinations(names, holder_count):
            others = [name for name in names if name not in holders]
            for other_indexes in itertools.product([None, 10, 20, 30], repeat=len(others)):
                if other_indexes.count(None) > damaged_count:
                    continue
                indexes = dict.fromkeys(holders, WRITE_INDEX) | dict(zip(others, other_indexes, strict=True))
                reports = {name: build_report(name, names, indexes[name]) for name in names}
                resuming = find_resuming(names, reports, absent_count)
                assert len(resuming - set(holders)) < majority <= len(resuming), indexes


def test_four_of_five_first_give_the_fifth_time_to_start():
    reports = {name: build_report(name, "abcde", 10) for name in "abcd"}
    assert isinstance(plan_start("a", "abcde", reports, False), Wait)
    assert plan_start("a", "abcde", reports, True) == Resume()


def test_disk_from_before_a_restore_is_ignored():
    reports = {name: build_report(name, "abc", 10) for name in "bc"} | {"a": build_report("a", "abc", 99, cluster_id=2)}
    assert find_resuming("abc", reports, 0) == {"b", "c"}


def test_only_the_named_incarnation_becomes_a_founder():
    founders = {"a": "a1", "b": "b1", "c": "c1"}
    reports = {name: build_report(name, "abc", None) for name in "abc"}
    assert plan_start("a", "abc", reports, False) == Found(founders)
    reports["a"] = Report("a", "a1", Phase.VOTING, has_quorum=True, founders=founders)
    assert plan_start("b", "abc", reports, False) == Found(founders)
    reports["b"] = Report("b", "b2", Phase.WAITING, Disk(None))
    assert plan_start("b", "abc", reports, False) == Rejoin(["a"])
