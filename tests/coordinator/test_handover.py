"""When a leader resigns because a peer reaches more workers."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.nodes.coordinator import handover
from detnewton.nodes.coordinator.leader import Leader
from detnewton.retrain.messages import WorkerIdentity
from tests.support.known_issues import check_expectation, expect_known_issue


async def count_probes_until_resignation(monkeypatch, coverage, peer_counts):
    """Return None if the leader still leads after the last of `peer_counts`."""
    return next(iter(await list_resignations(monkeypatch, coverage, peer_counts)), None)


async def list_resignations(monkeypatch, coverage, peer_counts):
    """The leader is idle, reaches 2 workers, and is elected again at once. Return the numbers of the probes."""
    monkeypatch.setattr(handover, "PROBE_INTERVAL_SECONDS", 0)
    leader = Mock(count_reachable_workers=lambda: 2, get_live_state=lambda includes_workers: None)
    leader.term.state.models = {"default": SimpleNamespace(publication=SimpleNamespace(coverage=coverage))}
    resignations, probes, election = [], [], SimpleNamespace(successor="")
    leader.term.end = lambda reason: resignations.append(len(probes))

    async def fetch_count():
        if len(probes) == len(peer_counts):
            await asyncio.Future()
        probes.append(peer_counts[len(probes)])
        return probes[-1], "peer"

    task = asyncio.create_task(handover.resign_when_isolated(leader, election, fetch_count))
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
    assert Leader.count_reachable_workers(leader) == expected_count


async def test_terms_grow_while_the_handover_fails_and_are_short_again_later(monkeypatch):
    assert await list_resignations(monkeypatch, 0.92, [3] * 25 + [2] * 75 + [3] * 3) == [3, 9, 21, 103]


@expect_known_issue("replicas compare the numbers of their workers, not those workers' rows")
async def test_delayed_leader_resigns_for_a_peer_with_fewer_workers_and_more_rows(monkeypatch):
    monkeypatch.setattr(handover, "_is_delayed", lambda leader: True)
    check_expectation(await list_resignations(monkeypatch, 1.0, [1] * 60), "the leader has not resigned")
