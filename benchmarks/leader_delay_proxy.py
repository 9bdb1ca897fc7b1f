"""A loopback TCP proxy that delays every byte, as a wide-area link does. It does not limit the bandwidth."""

import asyncio
import time
from collections import deque
from functools import partial

import uvloop

_TIMER_RESOLUTION_SECONDS = 0.001


class DelayedConnection(asyncio.Protocol):
    """Writes what it receives to `peer` after `delay_seconds`. An accepted connection opens `peer` to `target`."""

    def __init__(self, delay_seconds, target=None, peer=None):
        self.transport = None
        self._delay_seconds = delay_seconds
        self._target = target
        self._peer = peer
        self._queue = deque()
        """Pairs of a due time and the bytes to write, or None to close the peer."""
        self._timer = None

    def connection_made(self, transport):
        self.transport = transport
        if self._target:
            self._connect_task = asyncio.create_task(self._connect_peer())

    def data_received(self, data):
        self._queue.append((time.monotonic() + self._delay_seconds, data))
        if self._timer is None:
            self._forward_due_data()

    def connection_lost(self, _error):
        self.data_received(None)

    async def _connect_peer(self):
        create_peer = partial(DelayedConnection, self._delay_seconds, peer=self)
        try:
            _, self._peer = await asyncio.get_running_loop().create_connection(create_peer, *self._target)
        except OSError:
            self.transport.abort()
        else:
            self._forward_due_data()

    def _forward_due_data(self):
        self._timer = None
        while self._peer and self._queue:
            remaining_seconds = self._queue[0][0] - time.monotonic()
            if remaining_seconds > _TIMER_RESOLUTION_SECONDS:
                self._timer = asyncio.get_running_loop().call_later(remaining_seconds, self._forward_due_data)
                return
            _, data = self._queue.popleft()
            if data is None:
                self._peer.transport.close()
            elif not self._peer.transport.is_closing():
                self._peer.transport.write(data)


def run_delay_proxy(routes, round_trip_seconds):
    """`routes` maps each address to listen at to its target. Each direction gets half of `round_trip_seconds`."""

    async def serve_routes():
        create_server = partial(asyncio.get_running_loop().create_server, backlog=4096)
        servers = [
            await create_server(partial(DelayedConnection, round_trip_seconds / 2, target), *address)
            for address, target in routes.items()
        ]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    uvloop.run(serve_routes())
