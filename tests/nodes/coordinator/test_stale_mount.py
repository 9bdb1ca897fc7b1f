"""A leader hands over if its mount keeps lacking files that it waits for, and that the mounts of a majority have."""

import itertools
import os
import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.inputs.mount_views import MountProbe
from detnewton.nodes.coordinator.leadership import handover
from detnewton.nodes.coordinator.leadership.handover import STALE_PROBE_COUNT, Reachability
from testing.known_issues import check_expectation, expect_known_issue
from testing.snapshot_files import write_hour
from testing.waiting import wait_until_async
from tests.control.world import CONFIG, World

PROBE_COUNT = 4 * STALE_PROBE_COUNT


async def measure_views(world, root):
    probe, config = MountProbe(), replace(CONFIG, snapshots=SnapshotSettings(root=str(root)))
    return await wait_until_async(lambda: probe.probe_views(world.state, config))


async def find_successor(monkeypatch, probes):
    """`probes` has the views of the leader and of each peer at each probe. Return the successor's index."""
    monkeypatch.setattr(handover, "PROBE_INTERVAL_SECONDS", 0)
    leader = Mock(peer_count=len(probes[0]) - 1, **{"get_live_state.return_value.running": {}, "term.state.models": {}})
    election, remaining = SimpleNamespace(successor=None), list(probes)

    async def fetch_reachability(_probes_roots):
        views = enumerate(remaining.pop(0))
        return {str(i): Reachability(frozenset({1}), mount_views=items) for i, items in views if items is not None}

    with pytest.raises(IndexError, match="pop from empty list"):
        await handover.resign_when_isolated("0", leader, election, fetch_reachability)
    return election.successor and int(election.successor)


def create_waiting_world(is_scheduled=False):
    world = World(hours=(1,))
    assert world.submit("hour-1") and world.finish()
    assert world.set_schedule(True) if is_scheduled else world.submit("hour-2")
    return world


def copy_root(root, destination, modification_time):
    shutil.copytree(root, destination)
    for path in destination.rglob("*"):
        os.utime(path, (modification_time, modification_time))
    return destination


async def assert_only_stale_leader_hands_over(monkeypatch, world, stale_root, root):
    stale, current = await measure_views(world, stale_root), await measure_views(world, root)
    mirror = await measure_views(world, copy_root(root, root.with_name("mirror"), 2000))
    assert await find_successor(monkeypatch, [(stale, current, mirror)] * PROBE_COUNT) == 1
    for views in itertools.permutations([current, mirror, stale]):
        assert views[0] is stale or await find_successor(monkeypatch, [views] * PROBE_COUNT) is None


@pytest.mark.parametrize("change", ["new_snapshot", "new_marker", "no_marker", "rewrite", "series", "deleted_marker"])
async def test_only_the_leader_with_the_stale_mount_hands_over(tmp_path, monkeypatch, change):
    world, root = create_waiting_world(change == "series"), tmp_path / "current"
    write_hour(root, 1, 1)
    if change in ("new_marker", "rewrite", "deleted_marker"):
        write_hour(root, 2, 3 if change == "rewrite" else 2)
    if change == "new_marker":
        (root / "hour-2/_SUCCESS").unlink()
    stale_root = copy_root(root, tmp_path / "stale", 1000)
    write_hour(root, 2, 2)
    if change in ("no_marker", "deleted_marker"):
        (root / "hour-2/_SUCCESS").unlink()
    await assert_only_stale_leader_hands_over(monkeypatch, world, stale_root, root)


async def test_stale_mount_of_a_table_is_found_among_mirrors(tmp_path, monkeypatch):
    world, root = World(hours=(1,)), tmp_path / "current"
    assert world.submit("hour=2")
    write_deltalake(root, pa.table({"hour": [1], "x": [1.0]}), partition_by="hour")
    stale_root = copy_root(root, tmp_path / "stale", 3000)
    write_deltalake(root, pa.table({"hour": [2], "x": [1.0]}), partition_by="hour", mode="append")
    await assert_only_stale_leader_hands_over(monkeypatch, world, stale_root, root)


async def test_unpublished_high_name_does_not_hide_a_stale_mount(tmp_path, monkeypatch):
    world, root = World(hours=(1, 100)), tmp_path / "current"
    assert world.submit("hour-1") and world.finish()
    assert world.submit("hour-100") and world.finish(RetrainState.REJECTED) and world.set_schedule(True)
    write_hour(root, 1, 1)
    write_hour(root, 100, 1)
    stale_root = copy_root(root, tmp_path / "stale", 1000)
    write_hour(root, 2, 2)
    await assert_only_stale_leader_hands_over(monkeypatch, world, stale_root, root)


@pytest.mark.parametrize(
    ("views", "expected"),
    [
        ([(index // 4, index, index) for index in range(PROBE_COUNT)], None),
        ([(1, 2, 2)] * (STALE_PROBE_COUNT - 1) + [(2, 2, 2)] * PROBE_COUNT, None),
        ([(1, 2, None)] * PROBE_COUNT, None),
        ([(1, 2)] * PROBE_COUNT, None),
        ([(1, 2, 3)] * PROBE_COUNT, None),
        ([(1, "", "")] * PROBE_COUNT, None),
        ([(1, 2, 2, None, None)] * PROBE_COUNT, None),
        ([(1, 1, 2, 2, 2)] * PROBE_COUNT, 2),
        ([("", index // 8, (index + 2) // 8) for index in range(PROBE_COUNT)], 1),
    ],
    ids=[
        "files_keep_arriving",
        "brief_lag",
        "failed_peer",
        "two_replicas",
        "peers_disagree",
        "majority_lacks_the_snapshot",
        "minority_of_five",
        "majority_of_five",
        "peers_measure_at_different_moments",
    ],
)
async def test_handover_requires_a_lasting_majority_with_the_snapshot(monkeypatch, views, expected):
    probes = [[None if view is None else {"key": str(view)} for view in probe] for probe in views]
    assert await find_successor(monkeypatch, probes) == expected


@expect_known_issue("one peer's view does not show which of the two mounts is stale")
async def test_stale_leader_hands_over_while_two_of_three_replicas_run(monkeypatch):
    successor = await find_successor(monkeypatch, [[{"key": "old"}, {"key": "new"}, None]] * PROBE_COUNT)
    check_expectation(successor == 1, successor)


async def test_leader_stays_if_each_replica_differs_for_one_snapshot(monkeypatch):
    views = [{str(key): "other" if key == index else "common" for key in range(3)} for index in range(3)]
    assert await find_successor(monkeypatch, [views] * PROBE_COUNT) is None


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_mirror_with_other_times_is_not_stale(tmp_path, monkeypatch, is_scheduled):
    world = create_waiting_world(is_scheduled)
    write_hour(tmp_path / "root", 2, 2)
    views = [await measure_views(world, copy_root(tmp_path / "root", tmp_path / f"{time}", time)) for time in (1, 2)]
    assert await find_successor(monkeypatch, [(views[0], views[1], views[1])] * PROBE_COUNT) is None
