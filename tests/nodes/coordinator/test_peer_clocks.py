"""A schedule relies on the leader's clock only as far as the other replicas' clocks support it."""

import time
from unittest.mock import AsyncMock, patch

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.nodes.coordinator.leadership.clocks import PeerClocks
from detnewton.nodes.coordinator.leadership.term import TermEndedError
from testing.snapshot_files import write_hour, write_stated_time
from tests.control.schedule_world import compute_unix_time
from tests.nodes.coordinator.idle_leader import run_replica
from tests.nodes.coordinator.simulated_leader import Case, SimulatedLeader


def record_offsets(clocks, offsets):
    """`offsets` are the seconds by which each peer's clock is ahead of the local one, or None without an answer."""
    epoch = time.time() - time.monotonic()
    clocks.record_epochs({str(i): None if item is None else epoch + item for i, item in enumerate(offsets)})
    return clocks


@pytest.mark.parametrize(
    ("offsets", "expected"),
    [
        ([], None),
        ([None, None], None),
        ([2, None], 0),
        ([-2, 3600], 0),
        ([3600, None], None),
        ([3600, -3600], None),
        ([3600, 3601], -3600),
        ([-3600, -3600], 3600),
        ([0, None, None, 3600], None),
        ([0, 3600, 3600, None], None),
        ([0, 3600, 3600, 3600], -3600),
    ],
)
def test_offset_needs_a_majority_with_a_peer(offsets, expected):
    offset_seconds = record_offsets(PeerClocks(), offsets).find_offset(5)
    assert offset_seconds == (pytest.approx(expected, abs=2) if expected else expected)


async def run_due_time(leader, root, hour, peer_offsets):
    """Return the name in service afterwards."""
    write_hour(root, hour, hour)
    (root / f"hour-{hour}").rename(root / f"hour-{hour:02}")
    write_stated_time(root / f"hour-{hour:02}", compute_unix_time(hour))
    record_offsets(leader.peer_clocks, peer_offsets)
    leader.now = compute_unix_time(hour)
    await leader.publish_windows()
    return leader.get_served_snapshot()


@pytest.fixture
def leader(tmp_path):
    return SimulatedLeader(Case("directory", "marker", "_SUCCESS", "hour-%H", True), {"root": str(tmp_path)})


@pytest.mark.parametrize(("offset_seconds", "message"), [(7200, "behind"), (-7200, "ahead of")])
async def test_leader_resigns_if_a_majority_has_another_time(leader, tmp_path, offset_seconds, message):
    assert await run_due_time(leader, tmp_path, 1, [60, 60]) == "hour-01"
    with pytest.raises(TermEndedError, match=f"7200 s {message} those of a majority"):
        await run_due_time(leader, tmp_path, 2, [offset_seconds] * 2)
    assert leader.get_served_snapshot() == "hour-01" and not leader.state.list_unfinished()


@pytest.mark.parametrize(
    ("is_enabled", "offsets", "expected"),
    [(True, [3600, 3600], True), (True, [60, 60], False), (True, [3600, 0], False), (False, [3600, 3600], False)],
)
async def test_replica_reports_a_clock_with_which_it_would_resign(deployment, is_enabled, offsets, expected):
    settings = ScheduleSettings(enabled=is_enabled, interval_seconds=3600)
    async with run_replica(deployment.config) as replica:
        clocks = record_offsets(PeerClocks(), offsets)
        with (
            patch.object(clocks, "record_epochs"),
            patch.object(replica.leader, "peer_clocks", clocks),
            patch.object(type(deployment.config), "get_schedule", return_value=settings),
        ):
            assert (await replica.measure_reachability(False)).has_wrong_clock == expected


async def test_replica_reads_a_clock_from_the_date_header(deployment):
    async with run_replica(deployment.config) as replica:
        response = AsyncMock(date="Fri, 04 Oct 2024 01:00:00 GMT")
        with patch.object(replica, "_request_peer", AsyncMock(return_value=response)):
            start_time = time.monotonic()
            epoch = await replica._fetch_clock_epoch("peer")
    assert epoch + start_time == pytest.approx(compute_unix_time(1), abs=1)
