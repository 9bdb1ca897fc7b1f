"""Waiting for changes, and racing tasks."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


class Notifier:
    """Take `get_future()` before reading the state, so that a change between the read and the wait is not missed."""

    def __init__(self) -> None:
        self._future: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def get_future(self) -> asyncio.Future[None]:
        """Return a future that the next `notify` completes. Await it only through `wait_for_future`."""
        if self._future.done():
            self._future = asyncio.get_running_loop().create_future()
        return self._future

    def notify(self) -> None:
        if not self._future.done():
            self._future.set_result(None)


async def wait_for_future(future: asyncio.Future[None], timeout_seconds: float | None) -> None:
    """Return when `future` is done or after `timeout_seconds`. The future is never cancelled."""
    await asyncio.wait([future], timeout=timeout_seconds)


async def run_until_first_exit(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Run `coroutines` until one returns or raises, cancel and await the others, then return or raise as it did."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return next(task for task in tasks if task in done).result()
