"""Keeps a hub's freed memory during the rounds of an id model, which allocate and free gigabytes each.

glibc maps every large block anew, and on virtual machines the first touch of a page cost more than decrypting it.
See journal/decisions/pulled-transfers.md.
"""

import asyncio
import ctypes

from detnewton.concurrency.tasks import run_in_daemon_thread, start_task

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -3, -4, -8
_NEVER_TRIM = -1
_DEFAULT_MMAP_MAX = 65536
_MAX_MMAP_THRESHOLD = 32 << 20
"""glibc's own adjustment, which any `mallopt` call ends, raises the threshold up to this."""
_RELEASE_DELAY_SECONDS = 10.0
"""After the last id round, so that the release delays no publication."""


class HeapRetention:
    """Create it before the process starts threads: only the main arena can hold blocks of over 64 MiB."""

    def __init__(self) -> None:
        self._library = ctypes.CDLL(None)
        self._library.mallopt(_M_ARENA_MAX, 1)
        self._is_needed = False
        self._release_timer: asyncio.TimerHandle | None = None

    def set_needed(self, is_needed: bool) -> None:
        if is_needed == self._is_needed:
            return
        self._is_needed = is_needed
        if self._release_timer is not None:
            self._release_timer.cancel()
        if is_needed:
            self._library.mallopt(_M_MMAP_MAX, 0)
            self._library.mallopt(_M_TRIM_THRESHOLD, _NEVER_TRIM)
        else:
            self._release_timer = asyncio.get_running_loop().call_later(_RELEASE_DELAY_SECONDS, self._release_memory)

    def _release_memory(self) -> None:
        self._library.mallopt(_M_MMAP_MAX, _DEFAULT_MMAP_MAX)
        self._library.mallopt(_M_MMAP_THRESHOLD, _MAX_MMAP_THRESHOLD)
        self._library.mallopt(_M_TRIM_THRESHOLD, 2 * _MAX_MMAP_THRESHOLD)
        start_task(run_in_daemon_thread(self._library.malloc_trim, 0))
