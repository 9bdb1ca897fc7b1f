"""Joins the requests of one long upload. Between sites, one connection's TCP window limits it to about 20 MB/s."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from aiohttp import StreamReader

from detnewton.concurrency.tasks import wait_for_event
from detnewton.storage.replication import wire


@dataclass
class _StripedUpload:
    streams: list[asyncio.Future[StreamReader]] = field(
        default_factory=lambda: [asyncio.Future() for _ in range(wire.STRIPE_COUNT)]
    )
    has_started: asyncio.Event = field(default_factory=asyncio.Event)
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)
    """`has_started` and `has_ended` are of the request with stripe 0, which reads all stripes."""


class StripedUploads:
    """The requests of an upload may arrive in any order."""

    def __init__(self) -> None:
        self._uploads: dict[str, _StripedUpload] = {}

    @contextmanager
    def open_upload(self, upload_id: str | None, stream: StreamReader) -> Iterator[list[asyncio.Future[StreamReader]]]:
        """Yield the body of each stripe. `stream` is the first, and without an `upload_id` the only one."""
        upload = (
            self._uploads.setdefault(upload_id, _StripedUpload()) if upload_id else _StripedUpload([asyncio.Future()])
        )
        upload.streams[0].set_result(stream)
        upload.has_started.set()
        try:
            yield upload.streams
        finally:
            upload.has_ended.set()
            self._uploads.pop(upload_id or "", None)

    async def lend_stripe(self, upload_id: str, index: int, stream: StreamReader, timeout_seconds: float) -> None:
        """Return when the upload has ended, or has not started within `timeout_seconds`."""
        upload = self._uploads.setdefault(upload_id, _StripedUpload())
        if not upload.streams[index].done():
            upload.streams[index].set_result(stream)
        if await wait_for_event(upload.has_started, timeout_seconds):
            await upload.has_ended.wait()
        else:
            self._uploads.pop(upload_id, None)
