"""Renewal of the leader's lease, on a thread of its own.

A leader's event loop can be busy for seconds, for example with a thousand TLS handshakes. That is not a failure, and
replacing the leader would only move the load, so the renewals must not wait for that loop.
"""

import asyncio
import threading
import time
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, suppress

from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus.store import Put, Store, StoreError, ValueEquals

RENEWALS_PER_LEASE = 6

StoreFactory = Callable[[], AbstractAsyncContextManager[Store]]


class LeaseRenewer:
    """Rewrites the fence's key with the same value, which changes its revision and leaves the fence valid."""

    def __init__(self, open_store: StoreFactory, fence: ValueEquals, timeouts: ConsensusTimeouts) -> None:
        self._open_store = open_store
        self._fence = fence
        self._timeouts = timeouts
        self._interval = timeouts.leader_lease / RENEWALS_PER_LEASE
        self._is_stopped = False
        self._failure_count = 0
        self._owner_time = time.monotonic()

    async def renew_until_lost(self) -> None:
        """Return when the fence has been replaced, or no renewal has succeeded for three lease periods."""
        thread = threading.Thread(target=lambda: asyncio.run(self._send_renewals()), name="lease", daemon=True)
        thread.start()
        try:
            while thread.is_alive() and not self._is_stopped:
                self._owner_time = time.monotonic()
                await asyncio.sleep(self._interval)
        finally:
            self._is_stopped = True

    async def _send_renewals(self) -> None:
        """Renewals overlap, so that one which was lost with etcd's leader does not delay the next."""
        pending: set[asyncio.Task[None]] = set()
        async with self._open_store() as store:
            while not self._is_stopped and self._failure_count < 3 * RENEWALS_PER_LEASE:
                self._failure_count += 1
                # A leader whose event loop hangs must lose its lease.
                if time.monotonic() - self._owner_time < self._timeouts.unresponsive_member:
                    task = asyncio.create_task(self._renew_lease(store))
                    pending.add(task)
                    task.add_done_callback(pending.discard)
                await asyncio.sleep(self._interval)
            self._is_stopped = True
            for task in pending:
                task.cancel()

    async def _renew_lease(self, store: Store) -> None:
        with suppress(StoreError):
            if await store.transact([self._fence], [Put(self._fence.key, self._fence.value)]) is None:
                self._is_stopped = True
            self._failure_count = 0
