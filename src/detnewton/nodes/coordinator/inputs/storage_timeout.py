"""Bounds the schedule's calls to the storage, which never return on a hung mount."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.nodes.coordinator.inputs.listing import LISTING_TIMEOUT_SECONDS, SLOW_LISTING_SECONDS
from detnewton.readers.errors import DataUnavailableError

T = TypeVar("T")

_MIN_TIMEOUT_SECONDS = 1.0


class StorageTimeout:
    """Doubles after each expiry, up to `LISTING_TIMEOUT_SECONDS`, since each abandoned call keeps its thread.

    It is also at least twice the duration of the latest call that has returned, so a slow storage is never starved.
    """

    def __init__(self, description: str) -> None:
        self._description = description
        self._backoff_seconds = 0.0
        self._measurement = 0.0, 0.0
        """The monotonic start time and the seconds."""

    async def run_call(self, function: Callable[[], T], interval_seconds: float) -> T:
        """Return the result of the blocking `function`, or raise `DataUnavailableError` after the timeout."""

        def measure_call() -> T:
            start_time = time.monotonic()
            result = function()
            self._measurement = max(self._measurement, (start_time, time.monotonic() - start_time))
            return result

        initial_seconds = max(_MIN_TIMEOUT_SECONDS, min(interval_seconds, SLOW_LISTING_SECONDS))
        seconds = max(initial_seconds, self._backoff_seconds, 2 * self._measurement[1])
        try:
            async with asyncio.timeout(seconds):
                result = await run_in_daemon_thread(measure_call)
        except TimeoutError:
            self._backoff_seconds = min(2 * seconds, LISTING_TIMEOUT_SECONDS)
            raise DataUnavailableError(f"{self._description} has not returned within {seconds:.0f} s") from None
        self._backoff_seconds = 0.0
        return result
