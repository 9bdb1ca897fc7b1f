"""Starting, racing and cancelling tasks."""

import asyncio
import concurrent.futures
import logging
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import Any, TypeVar

from detnewton.errors import DetnewtonError

logger = logging.getLogger(__name__)

T = TypeVar("T")

CANCELLATION_TIMEOUT_SECONDS = 20.0

_running_tasks: set[asyncio.Task[Any]] = set()


async def cancel_tasks(tasks: Collection[asyncio.Task[Any]]) -> None:
    """Cancel `tasks` until they end. An exception can replace a cancellation, and a retry loop then continues."""
    while tasks := [task for task in tasks if not task.done()]:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks, timeout=CANCELLATION_TIMEOUT_SECONDS)


@asynccontextmanager
async def run_in_background(coroutine: Coroutine[Any, Any, T]) -> AsyncIterator[asyncio.Task[T]]:
    """Run `coroutine` during the block, and cancel it at the end. Its exception, if any, is raised then.

    The block is not interrupted, so a loop that must last as long as the block belongs in `run_periodically`.
    """
    task = asyncio.create_task(coroutine)
    try:
        yield task
    finally:
        await cancel_tasks([task])
        if not task.cancelled():
            task.result()


async def run_periodically(
    description: str, action: Callable[[], Awaitable[None]], interval_seconds: float, first_delay_seconds: float = 0.0
) -> None:
    """Run `action` until cancelled: again `interval_seconds` after it returns or raises any exception.

    A failure is logged when it differs from the previous run's; an unexpected one as an error, with its traceback.
    """
    await asyncio.sleep(first_delay_seconds)
    previous_failure = None
    while True:
        try:
            await action()
            previous_failure = None
        except Exception as error:
            if repr(error) != previous_failure:
                is_expected = isinstance(error, DetnewtonError | OSError)
                level = logging.WARNING if is_expected else logging.ERROR
                logger.log(level, "%s will be retried: %s", description, error, exc_info=not is_expected)
            previous_failure = repr(error)
        await asyncio.sleep(interval_seconds)


async def wait_for_first(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Return the result of the first of `coroutines` to finish, and cancel the others, last to first.

    An exception in any of them is raised, also one that occurs during its cancellation.
    """
    async with AsyncExitStack() as stack:
        tasks = [await stack.enter_async_context(run_in_background(coroutine)) for coroutine in coroutines]
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    return finished.pop().result()


async def run_until_first_exit(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Run `coroutines` until one returns or raises, cancel and await the others, then return or raise as it did.

    Unlike `wait_for_first`, it cancels the others at the same time and discards their exceptions.
    """
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        try:
            await cancel_tasks(tasks)
        except asyncio.CancelledError:
            await cancel_tasks(tasks)
            raise
        await asyncio.gather(*tasks, return_exceptions=True)
    return next(task for task in tasks if task in done).result()


async def wait_for_event(event: asyncio.Event, timeout_seconds: float | None) -> bool:
    """Return whether `event` was set within `timeout_seconds`. None waits indefinitely."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
    return event.is_set()


def start_task(coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Start a task that need not be awaited. An exception other than `DetnewtonError` is logged by the loop."""
    task = asyncio.create_task(coroutine)
    _running_tasks.add(task)
    task.add_done_callback(_release_task)
    return task


def _release_task(task: asyncio.Task[Any]) -> None:
    _running_tasks.discard(task)
    if not task.cancelled() and not isinstance(task.exception(), DetnewtonError):
        task.result()


async def run_in_daemon_thread(function: Callable[..., T], *arguments: object) -> T:
    """Like `asyncio.to_thread`, but the process can exit during the call, and no idle thread remains after it."""
    future: concurrent.futures.Future[T] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            # A future refuses StopIteration, and the others would cancel the waiter or pass its handlers.
            is_special = isinstance(error, StopIteration | concurrent.futures.CancelledError)
            if isinstance(error, Exception) and not is_special:
                future.set_exception(error)
            else:
                wrapper = RuntimeError(f"a thread has raised {error!r}")
                wrapper.__cause__ = error
                future.set_exception(wrapper)

    threading.Thread(target=run_function, daemon=True).start()
    return await asyncio.wrap_future(future)
