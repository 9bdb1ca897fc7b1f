"""When a leader resigns because a peer reaches more workers, rows or data roots."""

import asyncio
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.formats.reports import RetrainState, WorkerState
from detnewton.nodes.coordinator.inputs import root_probe
from detnewton.nodes.coordinator.leadership import handover
from detnewton.nodes.coordinator.leadership.handover import Reachability
from detnewton.nodes.coordinator.leadership.leader import Leader
from detnewton.training.retrain.messages import WorkerIdentity


async def count_probes_until_resignation(monkeypatch, coverage, peer_counts):
    """Return None if the leader still leads after the last of `peer_counts`."""
    return next(iter(await list_resignations(monkeypatch, coverage, peer_counts)), None)


def build_leader(served_coverage=1.0, state=None, coverage=0.0):
    """`state` and `coverage` are those of the running retrain, if there is one."""
    progress = state and SimpleNamespace(state=state, coverage=coverage, workers=[])
    leader = Mock(peer_count=1)
    leader.get_live_state.return_value = SimpleNamespace(running={"retrain": progress} if state else {})
    leader.term.state.retrains = {"retrain": Mock(**{"request.settings.minimum_coverage": 0.9})}
    leader.term.state.models = {"default": SimpleNamespace(publication=SimpleNamespace(coverage=served_coverage))}
    return leader


def find_successor_name(name, leader, replicas):
    successor = handover._find_successor(name, leader, leader.term, replicas)
    return successor and successor.name


async def list_resignations(monkeypatch, coverage, peer_counts):
    """The leader is idle, reaches 2 workers, and is elected again at once. Return the numbers of the probes."""
    monkeypatch.setattr(handover, "PROBE_INTERVAL_SECONDS", 0)
    leader, resignations, probes, election = build_leader(coverage), [], [], SimpleNamespace(successor="")
    leader.term.end = lambda reason: resignations.append(len(probes))

    async def fetch_reachability(_probes_roots):
        if len(probes) == len(peer_counts):
            await asyncio.Future()
        probes.append(peer_counts[len(probes)])
        return {"leader": Reachability(frozenset(range(2))), "peer": Reachability(frozenset(range(probes[-1])))}

    task = asyncio.create_task(handover.resign_when_isolated("leader", leader, election, fetch_reachability))
    for _ in range(10 * len(peer_counts)):
        await asyncio.sleep(0)
    assert task.cancel()
    assert election.successor == ("peer" if resignations else "")
    return resignations


@pytest.mark.parametrize(
    ("coverage", "peer_counts", "expected"),
    [
        (0.92, [3] * 5, 3),
        (0.92, [3, 3, 2] * 20, None),
        (0.92, [2] * 60, None),
        (1.0, [3] * 60, 30),
        (1.0, [3] * 29 + [2] + [3] * 29, None),
    ],
)
async def test_idle_leader_resigns_if_a_peer_keeps_reaching_more_workers(monkeypatch, coverage, peer_counts, expected):
    assert await count_probes_until_resignation(monkeypatch, coverage, peer_counts) == expected


@pytest.mark.parametrize(
    ("options", "expected_count"),
    [({}, 3), ({"site_roots": {"east": "/east", "west": "/west"}}, 4), ({"site_partition": "region"}, 4)],
)
def test_workers_of_one_shard_name_count_once_unless_their_sites_have_other_files(options, expected_count):
    fields = [
        ("a", "east", "s"),
        ("standby", "east", "s"),
        ("b", "west", "s"),
        ("c", "east", None),
        ("d", "east", None),
    ]
    leader = Mock(_config=SimpleNamespace(snapshots=SnapshotSettings(**options)))
    leader.hub.get_workers.return_value = [SimpleNamespace(identity=WorkerIdentity(*item)) for item in fields]
    assert len(Leader.list_reachable_workers(leader)) == expected_count


def test_standby_does_not_hide_an_unreachable_designated_worker():
    def build_reachability(*names):
        replica = Mock(_config=SimpleNamespace(snapshots=SnapshotSettings()))
        replica.hub.get_workers.return_value = [SimpleNamespace(identity=WorkerIdentity(n, "east", "s")) for n in names]
        return Reachability(Leader.list_reachable_workers(replica))

    leader, complete = build_leader(state=RetrainState.DELAYED, coverage=0.5), build_reachability("s", "standby")
    assert find_successor_name("a", leader, {"a": build_reachability("standby"), "b": complete}) == "b"
    assert find_successor_name("a", leader, {"a": build_reachability("s"), "b": complete}) is None


@pytest.mark.parametrize(
    ("silences", "coverage", "should_resign"),
    [
        ([True] * 40, 0.5, True),
        (([True] * 4 + [False] * 6) * 5, 0.5, True),
        ([True] * 25 + [False] * 60, 0.5, False),
        (([True] * 20 + [False] * 20) * 3, 0.5, False),
        ([True] * 60, 0.95, False),
    ],
    ids=["lasting", "reconnecting", "stopped_process", "separate_pauses", "sufficient_coverage"],
)
async def test_leader_resigns_if_a_connected_worker_stays_silent(monkeypatch, silences, coverage, should_resign):
    monkeypatch.setattr(handover, "PROBE_INTERVAL_SECONDS", 0)
    leader, remaining = build_leader(state=RetrainState.DELAYED, coverage=coverage), list(silences)
    progress = leader.get_live_state().running["retrain"]

    async def fetch_reachability(_probes_roots):
        state = WorkerState.SILENT if remaining.pop(0) else WorkerState.WORKING
        progress.workers = [SimpleNamespace(worker="w", state=state)]
        return dict.fromkeys(["leader", "peer"], Reachability(frozenset(range(2))))

    with pytest.raises(IndexError, match="pop from empty list"):
        await handover.resign_when_isolated("leader", leader, SimpleNamespace(), fetch_reachability)
    assert leader.term.end.called == should_resign


async def test_terms_grow_while_the_handover_fails_and_are_short_again_later(monkeypatch):
    assert await list_resignations(monkeypatch, 0.92, [3] * 25 + [2] * 75 + [3] * 3) == [3, 9, 21, 103]


def test_delayed_leader_resigns_for_a_peer_with_fewer_workers_and_more_rows():
    """Worker 9 has most rows. Each leader that lacks it tries the next replica that has another worker."""
    workers = {"a": {1, 2, 3}, "b": {1, 2}, "c": {1, 2, 4}, "d": {9}}
    replicas = {name: Reachability(frozenset(items)) for name, items in workers.items()}
    delayed = build_leader(state=RetrainState.DELAYED, coverage=0.05)
    assert [find_successor_name(name, delayed, replicas) for name in "abc"] == ["c", "c", "d"]
    assert find_successor_name("d", build_leader(state=RetrainState.RUNNING), replicas) is None
    assert find_successor_name("a", delayed, {name: replicas[name] for name in "ab"}) is None
    assert find_successor_name("a", build_leader(state=RetrainState.DELAYED, coverage=0.95), replicas) is None


@pytest.mark.parametrize(
    ("own_roots", "peer_roots", "peer_worker_count", "expected"),
    [
        ([False], [True], 1, "peer"),
        ([True, False], [True, True], 2, "peer"),
        ([True, False], [False, True], 2, None),
        ([False], [False], 2, None),
        ([None], [True], 2, None),
        ([True], [False], 3, None),
        ([False], [False], 3, "peer"),
    ],
)
def test_data_roots_take_precedence_over_workers(own_roots, peer_roots, peer_worker_count, expected):
    peer = Reachability(frozenset(range(peer_worker_count)), peer_roots)
    replicas = {"leader": Reachability(frozenset(range(2)), own_roots), "peer": peer}
    assert find_successor_name("leader", build_leader(), replicas) == expected


async def test_probe_fails_an_empty_an_absent_and_a_hung_root(tmp_path, monkeypatch):
    for name in "mounted/hour-1", "hung/hour-1", "empty":
        (tmp_path / name).mkdir(parents=True)
    list_snapshots, is_released, hung_calls = root_probe.list_snapshots, threading.Event(), []

    def list_or_hang(root):
        if root.endswith("hung"):
            hung_calls.append(root)
            is_released.wait()
        return list_snapshots(root)

    monkeypatch.setattr(root_probe, "list_snapshots", list_or_hang)
    probe, roots = root_probe.RootProbe(), [str(tmp_path / name) for name in ("mounted", "empty", "absent", "hung")]
    try:
        assert (await probe.probe_roots(roots))[-1] is None
        while None in (results := await probe.probe_roots(roots)):
            pass
    finally:
        is_released.set()
    assert results == [True, False, False, False] and len(hung_calls) == 1


@pytest.mark.parametrize(("peer_workers", "is_expected"), [({1, 2, 3}, True), ({2, 3, 4}, False)])
def test_any_delayed_retrain_causes_a_handover_that_keeps_the_workers_of_the_others(peer_workers, is_expected):
    leader = build_leader(state=RetrainState.DELAYED, coverage=0.5)
    live, retrains = leader.get_live_state(), leader.term.state.retrains
    live.running = {"first": SimpleNamespace(state=RetrainState.RUNNING, coverage=1.0)} | live.running
    retrains["first"] = retrains["retrain"]
    replicas = {"leader": Reachability(frozenset({1, 2})), "peer": Reachability(frozenset(peer_workers))}
    successor = handover._find_successor("leader", leader, leader.term, replicas)
    assert bool(successor and successor.is_urgent) == is_expected


@pytest.mark.parametrize(("has_wrong_clock", "expected"), [(False, "first"), (True, "second")])
def test_peer_with_a_wrong_clock_is_no_successor(has_wrong_clock, expected):
    replicas = {
        "leader": Reachability(frozenset({1})),
        "first": Reachability(frozenset({1, 2, 3}), has_wrong_clock=has_wrong_clock),
        "second": Reachability(frozenset({1, 2})),
    }
    assert find_successor_name("leader", build_leader(), replicas) == expected
