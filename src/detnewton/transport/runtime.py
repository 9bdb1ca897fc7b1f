"""Runs a node's event loop, and blocking work beside it."""

import asyncio
import concurrent.futures
import contextlib
import gc
import signal
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import uvloop

T = TypeVar("T")

_GC_THRESHOLD = 20_000
"""Above the number of objects that a round keeps alive on a hub. The default of 700 traverses them many times."""


def run_until_signal(main: Coroutine[Any, Any, None]) -> None:
    """Run `main` on uvloop. SIGINT and SIGTERM cancel it, and this function then returns normally."""

    async def run_cancellable() -> None:
        task = asyncio.create_task(main)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    gc.freeze()
    gc.set_threshold(_GC_THRESHOLD)
    uvloop.run(run_cancellable())


async def run_in_daemon_thread(function: Callable[..., T], *arguments: object) -> T:
    """Like `asyncio.to_thread`, but the process can exit during the call, and no idle thread remains after it."""
    future: concurrent.futures.Future[T] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return await asyncio.wrap_future(future)
