"""The adaptive limit on one process's requests to one store. See journal/decisions/store-throttling.md.

A store throttles the sum of its clients' requests, so retries that back off separately take the rate from each other.
Here all requests of a process share one rate, which rises with each answer and falls with each throttled request.
"""

import math
import random

INITIAL_RATE = 25.0
MIN_RATE = 0.75
MAX_RATE = 10_000.0
"""All three are requests per second."""
_BURST_COUNT = 4
_BURST_SECONDS = 0.02
"""An idle process may send `_BURST_COUNT` requests at once, or as many as its rate allows in this time."""
_MIN_INCREASE = 0.1
_MAX_INCREASE = 6.0
"""The largest increase of the rate for one answer. It applies until a request has been throttled."""
_ANSWER_COUNT_SCALE = 4
"""The increase grows with the square of the number of consecutive answers, in this unit."""
_DECREASE_FACTOR = 0.5
"""Multiplies the square root of the rate. Faster clients fall further, so all converge to equal shares."""
_MEASURED_RATE_FACTOR = 1.5
_MEASURED_RATE_MARGIN = 4.0
"""A throttled request caps the rate by the measured one, which may be far lower if the limit was not reached."""
_MEASUREMENT_SECONDS = 1.0


class RequestRate:
    """A token bucket with an adaptive rate. Times are arguments in seconds, and the caller provides the locking."""

    def __init__(self, now: float, generator: random.Random) -> None:
        self.requests_per_second = max(INITIAL_RATE, MIN_RATE)
        self._generator = generator
        self._update_time = now
        self._token_count = float(_BURST_COUNT)
        self._next_token_count = 1.0
        """What the next request costs. It is random with a mean of 1, so that processes do not send in step."""
        self._measured_rate = 0.0
        """The answers per second, as an exponential moving average."""
        self._consecutive_answer_count: int | None = None
        """The number of answers since the last throttled request, or None if no request was throttled."""

    def take_token(self, now: float) -> float:
        """Return 0 if a request may be sent now, or else the seconds after which to call again."""
        self._advance_time(now)
        if self._token_count < self._next_token_count:
            return max((self._next_token_count - self._token_count) / self.requests_per_second, 1 / MAX_RATE)
        self._token_count -= self._next_token_count
        self._next_token_count = self._generator.uniform(0.5, 1.5)
        return 0.0

    def record_answer(self, now: float) -> None:
        self._advance_time(now)
        self._measured_rate += 1 / _MEASUREMENT_SECONDS
        increase = _MAX_INCREASE
        if self._consecutive_answer_count is not None:
            self._consecutive_answer_count += 1
            increase = min(_MIN_INCREASE * (1 + (self._consecutive_answer_count / _ANSWER_COUNT_SCALE) ** 2), increase)
        self.requests_per_second = min(self.requests_per_second + increase, MAX_RATE)

    def record_throttling(self, now: float) -> None:
        self._advance_time(now)
        self._consecutive_answer_count = 0
        rate = min(self.requests_per_second, _MEASURED_RATE_FACTOR * self._measured_rate + _MEASURED_RATE_MARGIN)
        self.requests_per_second = max(rate - _DECREASE_FACTOR * math.sqrt(rate), MIN_RATE)
        self._token_count = min(self._token_count, 1.0)

    def _advance_time(self, now: float) -> None:
        elapsed_seconds = now - self._update_time
        self._update_time = now
        capacity = max(_BURST_COUNT, _BURST_SECONDS * self.requests_per_second)
        self._token_count = min(self._token_count + elapsed_seconds * self.requests_per_second, capacity)
        self._measured_rate *= math.exp(-elapsed_seconds / _MEASUREMENT_SECONDS)
