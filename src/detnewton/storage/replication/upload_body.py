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
    """Writes one stripe of the blobs in chunks, so that encryption never occupies the event loop for long."""

    def __init__(self, blobs: Mapping[str, bytes], stripe_index: int = 0, stripe_count: int = 1) -> None:
        manifest = msgspec.msgpack.encode({digest: len(data) for digest, data in blobs.items()})
        self._header = b"" if stripe_index else len(manifest).to_bytes(wire.MANIFEST_LENGTH_BYTES) + manifest
        self._blobs = list(blobs.values())
        chunks = [
            (index, range(start, min(start + wire.CHUNK_BYTES, len(blob))))
            for index, blob in enumerate(self._blobs)
            for start in range(0, len(blob), wire.CHUNK_BYTES)
        ]
        self._chunks = chunks[stripe_index::stripe_count]
        """The index of each chunk's blob, and the chunk's offsets there."""
        self._transport: asyncio.Transport | None = None
        self.report_progress: Callable[[], None] | None = None
        """Called whenever the connection has accepted a chunk."""
        super().__init__(self._blobs)
        self._size = len(self._header) + sum(len(offsets) for _, offsets in self._chunks)
        self.byte_count = len(manifest) + sum(map(len, self._blobs))
        """Of the whole upload."""

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("an upload is binary")

    async def write(self, writer: AbstractStreamWriter) -> None:
        self._transport = cast(StreamWriter, writer).transport
        await writer.write(self._header)
        # Copies rather than views, so that neither this frame nor the transport references a whole blob.
        for index, offsets in self._chunks:
            await writer.write(self._blobs[index][offsets.start : offsets.stop])
            if self.report_progress:
                self.report_progress()

    def release_blobs(self) -> None:
        """Free the blobs now. A failed request leaves this object in a reference cycle, which is collected late."""
        self._blobs.clear()

    def discard_unsent_data(self) -> None:
        """Abort a closing connection, which would otherwise stay open until a paused peer has read its buffer."""
        if self._transport is not None and self._transport.is_closing():
            self._transport.abort()
