"""A temporary limit on BLAS's threads, for training inside a process that belongs to the user."""

import contextlib
import threading
from collections.abc import Iterator
from functools import cache
from typing import Any

from threadpoolctl import ThreadpoolController


class _SharedLimit:
    """The limit is global, so the first of several concurrent callers sets it and the last one restores it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._caller_count = 0
        self._limiter: Any = None

    @contextlib.contextmanager
    def limit_blas_threads(self) -> Iterator[int]:
        """Make BLAS single-threaded inside the block, and yield the thread count that it had."""
        with self._lock:
            if self._caller_count == 0:
                self._limiter = _find_libraries().limit(limits=1, user_api="blas")
            self._caller_count += 1
        try:
            yield self._limiter.get_original_num_threads()["blas"] or 1
        finally:
            with self._lock:
                self._caller_count -= 1
                if self._caller_count == 0:
                    self._limiter.restore_original_limits()


@cache
def _find_libraries() -> Any:
    """Scanning the loaded libraries takes longer than a small fit."""
    return ThreadpoolController().select(user_api="blas")


limit_blas_threads = _SharedLimit().limit_blas_threads
