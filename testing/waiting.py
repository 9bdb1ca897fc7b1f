"""Waiting on conditions instead of sleeping for fixed times."""

import asyncio
import time

POLL_INTERVAL_SECONDS = 0.02


def wait_until(predicate, timeout_seconds=60):
    """Call `predicate` until it returns a truthy value, and return that value."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"{predicate} still returned {value!r} after {timeout_seconds} s"
        time.sleep(POLL_INTERVAL_SECONDS)
    return value


async def wait_until_async(predicate, timeout_seconds=60):
    """Like `wait_until`, without blocking the event loop."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"{predicate} still returned {value!r} after {timeout_seconds} s"
        await asyncio.sleep(0.005)
    return value
