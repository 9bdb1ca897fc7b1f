"""Interim responses, by which the client of a long poll knows that this replica is alive and current."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from detnewton.api import HEARTBEAT_SECONDS
from detnewton.concurrency.tasks import start_task
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.version_log import VersionLog

_HEARTBEAT = b"HTTP/1.1 100 Continue\r\n\r\n"
"""The only interim status that `http.client` skips."""
_BATCH_SIZE = 1000
"""Each batch waits for one iteration of the event loop, which is long while many readers connect."""


class HeartbeatSender:
    def __init__(self, log: VersionLog) -> None:
        self._log = log
        self._transports: set[asyncio.Transport] = set()
        self._sender: asyncio.Task[None] | None = None

    @contextmanager
    def register_transport(self, transport: asyncio.Transport) -> Iterator[None]:
        """Send heartbeats to `transport` during the block, which must end before the response starts."""
        self._transports.add(transport)
        if self._sender is None or self._sender.done():
            self._sender = start_task(self._send_periodically())
        try:
            yield
        finally:
            self._transports.discard(transport)

    async def _send_periodically(self) -> None:
        while self._transports:
            await asyncio.gather(self._send_heartbeats(), asyncio.sleep(HEARTBEAT_SECONDS))

    async def _send_heartbeats(self) -> None:
        with suppress(HistoryUnavailableError):
            await self._log.confirm_head()
            for count, transport in enumerate(list(self._transports), 1):
                if transport in self._transports and not transport.is_closing():
                    transport.write(_HEARTBEAT)
                if count % _BATCH_SIZE == 0:
                    await asyncio.sleep(0)
