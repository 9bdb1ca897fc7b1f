"""A lock whose waiters have priorities."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class PriorityLock:
    """Grants alternate between the highest priority and the oldest waiter, so that no priority starves another."""

    def __init__(self) -> None:
        self._is_locked = False
        self._is_priority_grant = False
        self._priorities: dict[asyncio.Future[None], float] = {}
        """By waiter, oldest first."""

    @asynccontextmanager
    async def acquire_lock(self, priority: float) -> AsyncIterator[None]:
        if self._is_locked:
            await self._wait_for_grant(priority)
        self._is_locked = True
        try:
            yield
        finally:
            self._release_lock()

    async def _wait_for_grant(self, priority: float) -> None:
        self._priorities[waiter := asyncio.get_running_loop().create_future()] = priority
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():  # The cancellation has followed the grant.
                self._release_lock()
            raise
        finally:
            del self._priorities[waiter]

    def _release_lock(self) -> None:
        waiters = [waiter for waiter in self._priorities if not waiter.done()]
        self._is_locked = bool(waiters)
        if waiters:
            self._is_priority_grant = not self._is_priority_grant
            (max(waiters, key=self._priorities.__getitem__) if self._is_priority_grant else waiters[0]).set_result(None)
