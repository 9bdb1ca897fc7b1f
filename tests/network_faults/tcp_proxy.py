"""A loopback TCP proxy that can stall, cut or throttle its connections."""

import asyncio
import contextlib
import math
import time
from urllib.parse import urlsplit

_READ_BYTES = 16 << 10
_WRITE_INTERVAL_SECONDS = 0.02


class TcpProxy:
    """Use as `async with TcpProxy(url) as proxy`, and connect to `proxy.url`. TLS passes through unchanged."""

    def __init__(self, target_url, bytes_per_second=None):
        self._target = urlsplit(target_url)
        self._bytes_per_second = bytes_per_second
        self._is_stalled = False
        self._is_refusing = False
        self._tasks = {}
        """For each connection, oldest first: an event that is set while it forwards."""

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._serve_connection, "127.0.0.1", 0)
        self.url = f"{self._target.scheme}://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_exception):
        self._server.close()
        self.cut_connections()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def count_connections(self):
        return len(self._tasks)

    def stall_traffic(self):
        """Keep the connections open but forward nothing, as a stopped peer does."""
        self._is_stalled = True
        for is_forwarding in self._tasks.values():
            is_forwarding.clear()

    def stall_oldest_connection(self):
        next(iter(self._tasks.values())).clear()

    def stall_newest_connection(self):
        next(reversed(self._tasks.values())).clear()

    def cut_newest_connection(self):
        next(reversed(self._tasks)).cancel()

    def cut_connections(self):
        """Close every connection and refuse new ones."""
        self._is_refusing = True
        for task in self._tasks:
            task.cancel()

    def restore_traffic(self):
        self._is_refusing = self._is_stalled = False
        for is_forwarding in self._tasks.values():
            is_forwarding.set()

    async def _serve_connection(self, reader, writer):
        is_forwarding = self._tasks[asyncio.current_task()] = asyncio.Event()
        if not self._is_stalled:
            is_forwarding.set()
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError, asyncio.CancelledError):
            stack.callback(self._tasks.pop, asyncio.current_task())
            stack.callback(writer.close)
            if self._is_refusing:
                return
            target_reader, target_writer = await asyncio.open_connection(self._target.hostname, self._target.port)
            stack.callback(target_writer.close)
            streams = [(reader, target_writer), (target_reader, writer)]
            copies = [asyncio.create_task(self._copy_stream(*pair, is_forwarding)) for pair in streams]
            for copy in copies:
                stack.callback(copy.cancel)
            await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)

    async def _copy_stream(self, reader, writer, is_forwarding):
        with contextlib.suppress(OSError):
            while data := await reader.read(_READ_BYTES):
                await is_forwarding.wait()
                if self._bytes_per_second:
                    await self._write_throttled(writer, data)
                else:
                    writer.write(data)
                await writer.drain()
            await is_forwarding.wait()

    async def _write_throttled(self, writer, data):
        """A TLS record is longer than `_READ_BYTES`, so writing whole reads would double the first record's latency."""
        start_time, write_bytes = time.monotonic(), math.ceil(self._bytes_per_second * _WRITE_INTERVAL_SECONDS)
        for start in range(0, len(data), write_bytes):
            stop = min(start + write_bytes, len(data))
            await asyncio.sleep(start_time + stop / self._bytes_per_second - time.monotonic())
            if writer.is_closing():  # uvloop raises RuntimeError for a write to a closed transport.
                return
            writer.write(data[start:stop])
