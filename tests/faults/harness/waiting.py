"""Waiting on conditions without blocking the event loop, which carries the cluster's traffic."""

import asyncio
import inspect
import time

LIVENESS_TIMEOUT_SECONDS = 60.0


class LivenessError(AssertionError):
    """An expected event did not occur within the timeout."""


async def wait_until(predicate, description, interval_seconds=0.005, timeout_seconds=LIVENESS_TIMEOUT_SECONDS):
    """Call `predicate`, which may be a coroutine function, until it returns a truthy value. Return that value."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = predicate()
        if value := await value if inspect.isawaitable(value) else value:
            return value
        if time.monotonic() > deadline:
            raise LivenessError(f"expected within {timeout_seconds:g} s: {description}")
        await asyncio.sleep(interval_seconds)


def block_while_exists(flag):
    """Block a node's thread while the file `flag` exists. A file with the suffix `.blocked` then shows that."""
    while flag.exists():
        flag.with_suffix(".blocked").touch()
        time.sleep(0.05)
