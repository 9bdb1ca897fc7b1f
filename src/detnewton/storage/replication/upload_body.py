"""The request body of an upload."""

import asyncio
from collections.abc import Callable, Mapping
from typing import cast

import msgspec
from aiohttp import Payload
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter

from detnewton.storage.replication import wire


class UploadBody(Payload):
    """Writes the blobs in chunks, so that encryption never occupies the event loop for long."""

    def __init__(self, blobs: Mapping[str, bytes]) -> None:
        manifest = msgspec.msgpack.encode({digest: len(data) for digest, data in blobs.items()})
        self._parts = [len(manifest).to_bytes(wire.MANIFEST_LENGTH_BYTES) + manifest, *blobs.values()]
        self._transport: asyncio.Transport | None = None
        self.report_progress: Callable[[], None] | None = None
        """Called whenever the connection has accepted a chunk."""
        super().__init__(self._parts)
        self._size = self.byte_count = sum(map(len, self._parts))

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("an upload is binary")

    async def write(self, writer: AbstractStreamWriter) -> None:
        self._transport = cast(StreamWriter, writer).transport
        # Copies rather than views, so that neither this frame nor the transport references a whole blob.
        for index, length in enumerate(map(len, self._parts)):
            for start in range(0, length, wire.CHUNK_BYTES):
                await writer.write(self._parts[index][start : start + wire.CHUNK_BYTES])
                if self.report_progress:
                    self.report_progress()

    def release_blobs(self) -> None:
        """Free the blobs now. A failed request leaves this object in a reference cycle, which is collected late."""
        self._parts.clear()

    def discard_unsent_data(self) -> None:
        """Abort a closing connection, which would otherwise stay open until a paused peer has read its buffer."""
        if self._transport is not None and self._transport.is_closing():
            self._transport.abort()
