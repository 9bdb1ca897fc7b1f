"""Background tasks bound to a block."""

import asyncio
from collections.abc import AsyncIterator, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import Any, TypeVar

T = TypeVar("T")


@asynccontextmanager
async def run_in_background(coroutine: Coroutine[Any, Any, T]) -> AsyncIterator[asyncio.Task[T]]:
    """Run `coroutine` during the block, and cancel it at the end. Its exception, if any, is raised then."""
    task = asyncio.create_task(coroutine)
    try:
        yield task
    finally:
        task.cancel()
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()


async def wait_for_first(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Return the result of the first of `coroutines` to finish, and cancel the others."""
    async with AsyncExitStack() as stack:
        tasks = [await stack.enter_async_context(run_in_background(coroutine)) for coroutine in coroutines]
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    return finished.pop().result()


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> bool:
    """Return whether `event` was set within `timeout_seconds`."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
    return event.is_set()
