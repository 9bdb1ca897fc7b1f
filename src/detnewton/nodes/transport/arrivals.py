"""Reports the bytes that arrive on a connection. aiohttp reports only complete WebSocket frames."""

import asyncio
from collections.abc import Callable
from typing import cast


class _ObservedProtocol(asyncio.Protocol):
    def __init__(self, protocol: asyncio.Protocol, on_arrival: Callable[[int], None]) -> None:
        self._protocol = protocol
        self._on_arrival = on_arrival

    def data_received(self, data: bytes) -> None:
        self._on_arrival(len(data))
        self._protocol.data_received(data)

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()


def observe_arrivals(transport: asyncio.Transport, on_arrival: Callable[[int], None]) -> None:
    """Call `on_arrival` with the size of each read. With TLS, a read has at least one record of up to 16 KiB."""
    if not transport.is_closing():
        transport.set_protocol(_ObservedProtocol(cast(asyncio.Protocol, transport.get_protocol()), on_arrival))
