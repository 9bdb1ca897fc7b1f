"""A loopback TCP proxy with the limits of a real network: latency, a window for each connection, and a shared rate."""

import asyncio
import contextlib
import time
from urllib.parse import urlsplit

_READ_BYTES = 256 << 10


class SharedRate:
    """One direction of a network interface. The connections that use it take turns, one read at a time."""

    def __init__(self, bytes_per_second):
        self.byte_count = 0
        self._bytes_per_second = bytes_per_second
        self._idle_time = 0.0

    async def transmit_bytes(self, byte_count):
        now = time.monotonic()
        self.byte_count += byte_count
        self._idle_time = max(self._idle_time, now) + byte_count / self._bytes_per_second
        await asyncio.sleep(self._idle_time - now - 0.002)  # The margin absorbs the timer's resolution.


class ShapedProxy:
    """Use as `async with ShapedProxy(...) as proxy`, and connect to `proxy.url`. TLS passes through unchanged.

    `rates` are the `SharedRate` towards the target and the one away from it. A connection carries at most
    `window_bytes` in each round trip and direction, as TCP does.
    """

    def __init__(self, target_url, rates, round_trip_seconds, window_bytes):
        self._target = urlsplit(target_url)
        self._rates = rates
        self._round_trip_seconds = round_trip_seconds
        self._window_bytes = window_bytes

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._serve_connection, "127.0.0.1", 0, limit=_READ_BYTES)
        self.url = f"{self._target.scheme}://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_exception):
        self._server.close()

    async def _serve_connection(self, reader, writer):
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError, asyncio.CancelledError):
            stack.callback(writer.close)
            await asyncio.sleep(self._round_trip_seconds)  # The TCP handshake.
            target = self._target
            target_reader, target_writer = await asyncio.open_connection(
                target.hostname, target.port, limit=_READ_BYTES
            )
            stack.callback(target_writer.close)
            streams = [(reader, target_writer, self._rates[0]), (target_reader, writer, self._rates[1])]
            copies = [asyncio.create_task(self._copy_stream(*stream)) for stream in streams]
            for copy in copies:
                stack.callback(copy.cancel)
            await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)

    async def _copy_stream(self, reader, writer, rate):
        loop, has_window = asyncio.get_running_loop(), asyncio.Event()
        segments = asyncio.Queue()
        free_byte_count = self._window_bytes

        def acknowledge_bytes(byte_count):
            nonlocal free_byte_count
            free_byte_count += byte_count
            has_window.set()

        async def deliver_segments():
            with contextlib.suppress(OSError, RuntimeError):  # uvloop raises RuntimeError for a closed transport.
                while True:
                    arrival_time, segment = await segments.get()
                    await asyncio.sleep(arrival_time - time.monotonic())
                    writer.write(segment)
                    await writer.drain()
                    loop.call_later(self._round_trip_seconds / 2, acknowledge_bytes, len(segment))

        delivery = asyncio.create_task(deliver_segments())
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            stack.callback(delivery.cancel)
            while data := await reader.read(min(_READ_BYTES, free_byte_count)):
                free_byte_count -= len(data)
                await rate.transmit_bytes(len(data))
                segments.put_nowait((time.monotonic() + self._round_trip_seconds / 2, data))
                while not free_byte_count:
                    has_window.clear()
                    await has_window.wait()
            await asyncio.sleep(self._round_trip_seconds)
