"""A starved leader lets its lease expire, and so does one whose event loop is blocked."""

import asyncio
import time
from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

import pytest

from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus import lease
from detnewton.storage.consensus.store import ValueEquals


@pytest.mark.parametrize(
    ("delay_seconds", "cpu_seconds", "grace_seconds", "expected_count"),
    [
        pytest.param(0.19, 0.01, 0, 2, id="starved"),
        pytest.param(0.19, 0.19, 0, 30, id="busy"),
        pytest.param(0.02, 0.0, 0, 30, id="slightly_late"),
        pytest.param(0.19, 0.01, 60, 30, id="starved_within_the_grace_period"),
    ],
)
async def test_renewal_count(monkeypatch, delay_seconds, cpu_seconds, grace_seconds, expected_count):
    clock = SimpleNamespace(seconds=0.0, cpu_seconds=0.0)

    async def advance_clock(seconds):
        clock.seconds += seconds + delay_seconds
        clock.cpu_seconds += cpu_seconds
        await asyncio.sleep(0)

    clocks = SimpleNamespace(monotonic=lambda: clock.seconds, process_time=lambda: clock.cpu_seconds)
    monkeypatch.setattr(lease, "time", clocks)
    monkeypatch.setattr(lease, "asyncio", SimpleNamespace(sleep=advance_clock, create_task=asyncio.create_task))
    store = mock.Mock(transact=mock.AsyncMock(side_effect=[1] * 29 + [None]))
    timeouts = ConsensusTimeouts(unresponsive_member=50)
    renewer = lease.LeaseRenewer(lambda: nullcontext(store), ValueEquals("key", b""), timeouts, grace_seconds)
    await renewer._send_renewals()
    assert store.transact.call_count == expected_count


async def test_event_loop_that_is_blocked_in_every_iteration_loses_the_lease():
    """Each block is shorter than `unresponsive_member`, and longer than the lease."""
    store = mock.Mock(transact=mock.AsyncMock(return_value=1))
    timeouts = ConsensusTimeouts(leader_lease=0.06, unresponsive_member=1)
    renewer = lease.LeaseRenewer(lambda: nullcontext(store), ValueEquals("key", b""), timeouts, grace_seconds=600)
    task = asyncio.create_task(renewer.renew_until_lost())
    for _ in range(300):
        await asyncio.sleep(0)
        if task.done():
            break
        time.sleep(0.1)
    assert task.done()
    await task
