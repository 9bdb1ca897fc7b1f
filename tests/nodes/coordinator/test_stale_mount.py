"""A leader hands over if its mount keeps lacking files that it waits for, and that a peer's mount has."""

import os
import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.nodes.coordinator.inputs.mount_views import MountProbe, MountView
from detnewton.nodes.coordinator.leadership import handover
from detnewton.nodes.coordinator.leadership.handover import STALE_PROBE_COUNT, Reachability
from testing.snapshot_files import write_hour
from testing.waiting import wait_until_async
from tests.control.world import CONFIG, World

PROBE_COUNT = 4 * STALE_PROBE_COUNT


async def measure_views(world, root):
    probe, config = MountProbe(), replace(CONFIG, snapshots=SnapshotSettings(root=str(root)))
    return await wait_until_async(lambda: probe.probe_views(world.state, config))


async def find_successor(monkeypatch, probes):
    """`probes` has the views of the leader and of its peer at each probe."""
    monkeypatch.setattr(handover, "PROBE_INTERVAL_SECONDS", 0)
    leader = Mock(peer_count=1, **{"get_live_state.return_value.running": {}, "term.state.models": {}})
    election, remaining = SimpleNamespace(successor=None), list(probes)

    async def fetch_reachability(_probes_roots):
        views = zip(("leader", "peer"), remaining.pop(0), strict=True)
        return {name: Reachability(frozenset({1}), mount_views=items) for name, items in views}

    with pytest.raises(IndexError, match="pop from empty list"):
        await handover.resign_when_isolated("leader", leader, election, fetch_reachability)
    return election.successor


@pytest.mark.parametrize("change", ["new_snapshot", "new_marker", "no_marker", "rewrite", "series", "table"])
async def test_only_the_leader_with_the_stale_mount_hands_over(tmp_path, monkeypatch, change):
    world, root, stale_root = World(hours=(1,)), tmp_path / "current", tmp_path / "stale"
    assert world.submit("hour-1") and world.finish()
    assert world.set_schedule(True) if change == "series" else world.submit("hour-2")
    write_hour(root, 1, 1)
    if change in ("new_marker", "rewrite"):
        write_hour(root, 2, 2)
    if change == "new_marker":
        (root / "hour-2/_SUCCESS").unlink()
    if change == "table":
        (root / "_delta_log").mkdir()
        (root / f"_delta_log/{0:020d}.json").touch()
    shutil.copytree(root, stale_root)
    for path in stale_root.rglob("*"):
        os.utime(path, (1000, 1000))
    write_hour(root, 2, 2)
    if change == "no_marker":
        (root / "hour-2/_SUCCESS").unlink()
    stale, current = await measure_views(world, stale_root), await measure_views(world, root)
    assert await find_successor(monkeypatch, [(stale, current)] * PROBE_COUNT) == "peer"
    assert await find_successor(monkeypatch, [(current, stale)] * PROBE_COUNT) is None


@pytest.mark.parametrize(
    "times",
    [
        [(index // 4, index) for index in range(PROBE_COUNT)],
        [(1, 2)] * (STALE_PROBE_COUNT - 1) + [(2, 2)] * PROBE_COUNT,
        [(1, None)] * PROBE_COUNT,
    ],
    ids=["files_keep_arriving", "brief_lag", "peer_without_views"],
)
async def test_leader_with_a_current_mount_stays(monkeypatch, times):
    probes = [[{} if time is None else {"key": MountView(time)} for time in pair] for pair in times]
    assert await find_successor(monkeypatch, probes) is None


async def test_mirror_with_other_times_is_not_stale(tmp_path, monkeypatch):
    world = World(hours=(1,))
    assert world.submit("hour-1") and world.finish() and world.set_schedule(True)
    for time, name in enumerate(["leader", "peer"], 1):
        write_hour(tmp_path / name, 1, 1)
        os.utime(tmp_path / name / "hour-1/_SUCCESS", (time, time))
    views = [await measure_views(world, tmp_path / name) for name in ("leader", "peer")]
    assert await find_successor(monkeypatch, [views] * PROBE_COUNT) is None
