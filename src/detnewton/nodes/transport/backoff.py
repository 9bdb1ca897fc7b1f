"""Retry delays."""

import random

_INITIAL_SECONDS = 0.05
_MAXIMUM_SECONDS = 2.0
_GROWTH_FACTOR = 1.4


class Backoff:
    """Exponential delays with jitter, so that workers that failed together do not retry together."""

    def __init__(self) -> None:
        self._seconds = _INITIAL_SECONDS

    def reset(self) -> None:
        self._seconds = _INITIAL_SECONDS

    def draw_delay(self) -> float:
        delay = self._seconds * random.uniform(0.5, 1.0)
        self._seconds = min(self._seconds * _GROWTH_FACTOR, _MAXIMUM_SECONDS)
        return delay
