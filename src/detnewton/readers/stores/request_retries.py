"""Sends one process's requests to one store within its `RequestRate`, and repeats each until a deadline."""

import math
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import TypeVar

from detnewton.readers.stores.request_rates import RequestRate

Result = TypeVar("Result")

FIRST_TIMEOUT_SECONDS = 5.0
"""The timeout for a connection, or a response without progress. It doubles after each attempt that times out."""
RETRY_SECONDS = 16.0
THROTTLED_RETRY_SECONDS = 60.0
"""A store that throttles is working, and any other process would get the same response."""
MAX_RETRY_SECONDS = 300.0
"""Up to this limit, each answer to another request restarts the deadline of a throttled or timed-out request."""
_MAX_TIMEOUT_FACTOR = 8
_SLOW_STORE_SECONDS = 300.0
"""For this time after an answer that needed a longer timeout, requests start with that timeout."""
_FIRST_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 2.0
_MAX_WAIT_SECONDS = 0.05
"""The longest single wait for a token, after which the rate may have changed."""
_MIN_THROTTLING_COUNT = 2
"""S3 also throttles single requests of a client that is within its limits."""
_senders: list["RequestSender"] = []
"""Each store has one for the life of the process."""


class TransientError(ConnectionError):
    """An attempt has failed, and its repetition may succeed."""


class ThrottledError(TransientError):
    """The store has asked for a lower request rate."""


class AttemptTimeoutError(TransientError):
    """The store has sent nothing for the attempt's timeout."""


def is_process_throttled() -> bool:
    """Return whether a store that is answering limits the rate of this process's requests."""
    return any(sender.is_throttled() for sender in _senders.copy())


class RequestSender:
    """Any thread may call it."""

    def __init__(
        self, get_time: Callable[[], float] = time.monotonic, sleep: Callable[[float], object] = time.sleep
    ) -> None:
        self._get_time = get_time
        self._sleep = sleep
        self._generator = random.Random()
        self._rate = RequestRate(get_time(), self._generator)
        self._state_lock = threading.Lock()
        self._queue_lock = threading.Lock()
        """Held by the one thread that waits for the next token."""
        self._answer_time = -math.inf
        self._throttling_message = ""
        self._slow_timeout_seconds = FIRST_TIMEOUT_SECONDS
        self._slow_answer_time = -math.inf
        self._throttling_times = deque([-math.inf] * _MIN_THROTTLING_COUNT, _MIN_THROTTLING_COUNT)
        _senders.append(self)

    def send_request(
        self, attempt: Callable[[float], Result], check_needed: Callable[[], object] | None = None
    ) -> Result:
        """Call `attempt` with a timeout in seconds until it raises no `TransientError`, or until the deadline.

        A `PermissionError` or a `FileNotFoundError` is an answer of the store, like a result.
        `check_needed` is called when the requests ahead of this one have been sent. It may raise to cancel it.
        """
        start_time = self._get_time()
        is_slow = start_time < self._slow_answer_time + _SLOW_STORE_SECONDS
        timeout_seconds = self._slow_timeout_seconds if is_slow else FIRST_TIMEOUT_SECONDS
        backoff_seconds = _FIRST_BACKOFF_SECONDS
        while True:
            self._wait_for_token(start_time, check_needed)
            check_needed = None
            attempt_time = self._get_time()
            try:
                result = attempt(timeout_seconds)
            except TransientError as error:
                if isinstance(error, ThrottledError):
                    with self._state_lock:
                        self._rate.record_throttling(self._get_time())
                        self._throttling_message = str(error)
                        self._throttling_times.append(self._get_time())
                if self._get_time() >= self._compute_deadline(start_time, type(error)):
                    raise
                if isinstance(error, AttemptTimeoutError):
                    timeout_seconds = min(2 * timeout_seconds, _MAX_TIMEOUT_FACTOR * FIRST_TIMEOUT_SECONDS)
            except (PermissionError, FileNotFoundError):
                self._record_answer()
                raise
            else:
                self._record_answer()
                if self._get_time() - attempt_time > max(timeout_seconds / 2, FIRST_TIMEOUT_SECONDS):
                    self._slow_timeout_seconds = timeout_seconds
                    self._slow_answer_time = self._get_time()
                return result
            self._sleep(self._generator.uniform(0, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    def is_throttled(self) -> bool:
        """Return whether the store has both answered and repeatedly throttled requests in the last `RETRY_SECONDS`."""
        return self._get_time() < min(self._answer_time, self._throttling_times[0]) + RETRY_SECONDS

    def record_progress(self) -> None:
        """Note that a part of a response has arrived."""
        self._answer_time = self._get_time()

    def _record_answer(self) -> None:
        with self._state_lock:
            self._answer_time = self._get_time()
            self._rate.record_answer(self._answer_time)

    def _compute_deadline(self, start_time: float, error_type: type[TransientError]) -> float:
        if error_type not in (ThrottledError, AttemptTimeoutError):
            return start_time + RETRY_SECONDS
        retry_seconds = THROTTLED_RETRY_SECONDS if error_type is ThrottledError else RETRY_SECONDS
        return min(max(start_time, self._answer_time) + retry_seconds, start_time + MAX_RETRY_SECONDS)

    def _wait_for_token(self, start_time: float, check_needed: Callable[[], object] | None) -> None:
        """Raise `ThrottledError` if the store has throttled the requests ahead of this one, and has answered none."""
        with self._queue_lock:
            if check_needed:
                check_needed()
            while True:
                with self._state_lock:
                    now = self._get_time()
                    wait_seconds = self._rate.take_token(now)
                if not wait_seconds:
                    return
                if self._throttling_message and now >= max(start_time, self._answer_time) + THROTTLED_RETRY_SECONDS:
                    raise ThrottledError(self._throttling_message)
                self._sleep(min(wait_seconds, _MAX_WAIT_SECONDS))
