"""Process-wide settings of a node, and its event loop."""

import asyncio
import contextlib
import gc
import resource
import signal
import sys
from collections.abc import Coroutine, Iterator
from typing import Any

import uvloop

_SWITCH_INTERVAL_SECONDS = 0.001
"""After each system call, the event loop waits this long for a thread that computes in Python."""
_GC_THRESHOLDS = 20_000, 1, 50
"""The first is above the number of objects that a round keeps alive on a hub. The second keeps collections short."""
_deferrals: list[None] = []
"""One item for each open `defer_full_collections`."""


def run_until_signal(main: Coroutine[Any, Any, None]) -> None:
    """Run `main` on uvloop. SIGINT and SIGTERM cancel it, and this function then returns normally."""

    async def run_cancellable() -> None:
        task = asyncio.create_task(main)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    gc.freeze()
    gc.set_threshold(*_GC_THRESHOLDS)
    uvloop.run(run_cancellable())


@contextlib.contextmanager
def defer_full_collections() -> Iterator[None]:
    """A full garbage collection stops every thread, for over a second with 500,000 files."""
    _deferrals.append(None)
    gc.set_threshold(*_GC_THRESHOLDS[:2], 100 * _GC_THRESHOLDS[2])
    try:
        yield
    finally:
        _deferrals.pop()
        if not _deferrals:
            gc.set_threshold(*_GC_THRESHOLDS)


def raise_descriptor_limit() -> None:
    """Raise the soft limit on open files to the hard limit: a hub holds one socket for each worker."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
