"""A starved leader resigns. The clocks are simulated."""

import asyncio
from types import SimpleNamespace

import pytest

from detnewton.nodes.coordinator import handover


@pytest.mark.parametrize(
    ("delay_seconds", "cpu_seconds", "peer_worker_count", "expected_count"),
    [
        pytest.param(0.18, 0.01, 8, 3, id="starved"),
        pytest.param(0.18, 0.18, 8, 0, id="busy"),
        pytest.param(0.02, 0.0, 8, 0, id="slightly_late"),
        pytest.param(0.18, 0.01, 7, 0, id="peer_reaches_fewer_workers"),
    ],
)
async def test_resignations_in_five_minutes(monkeypatch, delay_seconds, cpu_seconds, peer_worker_count, expected_count):
    clock, reasons = SimpleNamespace(seconds=0.0, cpu_seconds=0.0), []

    async def advance_clock(seconds):
        clock.seconds += seconds + delay_seconds
        clock.cpu_seconds += cpu_seconds
        if clock.seconds > 300:
            raise TimeoutError

    clocks = SimpleNamespace(monotonic=lambda: clock.seconds, process_time=lambda: clock.cpu_seconds)
    monkeypatch.setattr(handover, "time", clocks)
    monkeypatch.setattr(handover, "asyncio", SimpleNamespace(sleep=advance_clock))
    leader = SimpleNamespace(term=SimpleNamespace(end=reasons.append), count_reachable_workers=lambda: 8)
    with pytest.raises(TimeoutError):
        await handover.resign_when_starved(leader, lambda: asyncio.sleep(0, peer_worker_count))
    assert len(reasons) == expected_count
