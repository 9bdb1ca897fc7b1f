"""What a replica answers around its first confirmation, without HTTP or a leader."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from detnewton.concurrency.tasks import run_in_background
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.replica import Replica
from testing.waiting import wait_until_async


def build_replica(archive_replica, **fields):
    consensus = MagicMock(store=archive_replica.store, problem=None, wait_until_ready=AsyncMock())
    consensus.bootstrapper.lacks_history = False
    return Replica(
        config=None,
        identity=SimpleNamespace(name=archive_replica.name),
        consensus=consensus,
        history=archive_replica.history,
        leader=MagicMock(term=None, run=AsyncMock()),
        metrics=None,
        peer_session=None,
        **fields,
    )


async def test_nothing_is_served_before_the_first_confirmation(start_replicas):
    """After a restore, that confirmation stores the schedules."""
    (archive_replica,) = await start_replicas(1)
    await archive_replica.stop()
    await archive_replica.serve_routes()
    has_read, is_released = asyncio.Event(), asyncio.Event()

    async def delay_read(send_request):
        has_read.set()
        await is_released.wait()
        return await send_request()

    archive_replica.store.on_read = delay_read
    replica = build_replica(archive_replica)
    async with run_in_background(replica.run()):
        await has_read.wait()
        with pytest.raises(ApiError, match="starting"):
            replica.require_log()
        is_released.set()
        await wait_until_async(lambda: replica.get_health().is_ready)


@pytest.mark.parametrize(("remaining_seconds", "is_ready"), [(3600, True), (-1, False)])
async def test_replica_with_an_expired_certificate_is_unready(start_replicas, remaining_seconds, is_ready):
    (archive_replica,) = await start_replicas(1)
    expiry_time = time.time() + remaining_seconds
    health = build_replica(archive_replica, log=archive_replica.log, certificate_expiry_time=expiry_time).get_health()
    assert (health.is_ready, "has expired" in health.reason) == (is_ready, not is_ready)
