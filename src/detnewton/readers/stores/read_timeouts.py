"""Timeouts for system calls on local files, which the kernel does not offer."""

import ctypes
import errno
import mmap
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any, TypeVar

import numpy as np

from detnewton.numerics.parallel import get_thread_pool

Result = TypeVar("Result")

READ_TIMEOUT_SECONDS = 10.0


class ReadTimer:
    """Runs the blocking calls of one reader in other threads, so that it can free its memory if one of them hangs.

    After the first timeout, every call raises `OSError`. The reader's caller discards its result, waits with
    `wait_for_calls`, and starts it again with one more `timeout_count`, so that slow storage is read eventually.
    """

    def __init__(self, timeout_count: int, is_enabled: bool = True) -> None:
        self.is_enabled = is_enabled
        """Otherwise calls run in the caller's thread, which is faster."""
        self._timeout_seconds = READ_TIMEOUT_SECONDS * 2**timeout_count
        self._abandoned_calls: list[Future[Any]] = []

    @property
    def has_expired(self) -> bool:
        return bool(self._abandoned_calls)

    def run_call(self, call: Callable[[], Result], release: Callable[[Result], object] = lambda _: None) -> Result:
        """`release` receives a result that arrives after the timeout."""
        if not self.is_enabled:
            return call()
        if not self.has_expired:
            if wait([future := get_thread_pool().submit(call)], self._timeout_seconds).done:
                return future.result()
            self._abandoned_calls.append(future)
            future.add_done_callback(lambda _: future.exception() or release(future.result()))
        raise OSError(errno.ETIMEDOUT, f"its storage has not answered for {self._timeout_seconds:g} s")

    def wait_for_calls(self) -> None:
        wait(self._abandoned_calls)


def release_pages(content: memoryview) -> None:
    """Discard the whole pages of a buffer that an abandoned call keeps allocated."""
    address = np.frombuffer(content, np.uint8).ctypes.data
    skipped_count = -address % mmap.PAGESIZE
    byte_count = max(content.nbytes - skipped_count, 0) // mmap.PAGESIZE * mmap.PAGESIZE
    ctypes.CDLL(None).madvise(ctypes.c_void_p(address + skipped_count), ctypes.c_size_t(byte_count), mmap.MADV_DONTNEED)
