"""The threads that evaluate rows for all retrains of a worker."""

import os
from concurrent.futures import Executor, ThreadPoolExecutor

_NICENESS_INCREMENTS = 0, 12, 19
"""By rank. Linux applies them to one thread, and gives the second a fifteenth of the first one's time."""


class Processors:
    """Retrains of one priority take turns, slice by slice. A lower priority gets the time that reads leave idle."""

    def __init__(self, thread_count: int) -> None:
        self._executors = [ThreadPoolExecutor(thread_count, "rows", os.nice, (item,)) for item in _NICENESS_INCREMENTS]

    def get_executor(self, rank: int) -> Executor:
        """`rank` is the number of higher priorities that are running."""
        return self._executors[min(rank, len(self._executors) - 1)]
