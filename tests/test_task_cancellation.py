"""A background task ends even if an exception has replaced its cancellation."""

import asyncio

from detnewton.concurrency import tasks


async def test_periodic_task_ends_after_a_lost_cancellation(monkeypatch):
    async def fail_when_cancelled():
        try:
            has_started.set()
            await asyncio.Future()
        finally:
            if not failures:
                failures.append(OSError("the cleanup has failed"))
                raise failures[0]

    monkeypatch.setattr(tasks, "CANCELLATION_TIMEOUT_SECONDS", 0.01)
    has_started, failures = asyncio.Event(), []
    async with (
        asyncio.timeout(30),
        tasks.run_in_background(tasks.run_periodically("a", fail_when_cancelled, 0)) as task,
    ):
        await has_started.wait()
    assert failures and task.cancelled()
