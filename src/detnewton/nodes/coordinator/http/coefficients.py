"""Handlers for the coefficient files of id models."""

import asyncio
import os
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from aiohttp import hdrs, web

from detnewton.api import ErrorCode, PruneReport
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.leadership import operations
from detnewton.nodes.coordinator.leadership.term import LeaderTerm

_HEADERS = {hdrs.CONTENT_TYPE: "application/octet-stream", hdrs.CACHE_CONTROL: "max-age=31536000, immutable"}
_MIN_CHUNK_BYTES, _MAX_CHUNK_BYTES = 16 << 10, 256 << 10
_PASS_BYTES = 128 << 20
"""Of one chunk for each download. It bounds the silence that a reader sees."""


class FileSender:
    """Writes one chunk of one download in each iteration of the event loop, so that downloads delay nothing else.

    `sendfile` works neither with TLS nor on uvloop. See journal/decisions/id-storage.md.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._descriptors: dict[int, int] = {}
        self._download_counts: Counter[int] = Counter()
        """Both are by inode."""

    async def send_file(self, request: web.Request, path: Path) -> web.StreamResponse:
        response = web.StreamResponse(headers=_HEADERS)
        with self._open_shared_file(path) as descriptor, suppress(ConnectionError):
            response.content_length, response.etag = os.fstat(descriptor).st_size, path.name
            await response.prepare(request)
            offset = 0
            while chunk := await self._read_chunk(descriptor, offset):
                offset += len(chunk)
                await response.write(chunk)
                del chunk
        return response

    @contextmanager
    def _open_shared_file(self, path: Path) -> Iterator[int]:
        """Yield the one descriptor of all downloads of a file, so that a reader needs none beside its connection."""
        descriptor = os.open(path, os.O_RDONLY)
        inode = os.fstat(descriptor).st_ino  # A repair replaces the file at `path`.
        if self._descriptors.setdefault(inode, descriptor) != descriptor:
            os.close(descriptor)
        self._download_counts[inode] += 1
        try:
            yield self._descriptors[inode]
        finally:
            self._download_counts[inode] -= 1
            if not self._download_counts[inode]:
                del self._download_counts[inode]
                os.close(self._descriptors.pop(inode))

    async def _read_chunk(self, descriptor: int, offset: int) -> bytes:
        async with self._lock:
            await asyncio.sleep(0)
        byte_count = min(max(_PASS_BYTES // self._download_counts.total(), _MIN_CHUNK_BYTES), _MAX_CHUNK_BYTES)
        return os.pread(descriptor, byte_count, offset)


FILE_SENDER = web.AppKey("file_sender", FileSender)


async def get_coefficients(call: Call) -> web.StreamResponse:
    digest = call.request.match_info["digest"]
    if (path := await call.replica.require_log().coefficients.find_file(digest)) is None:
        raise ApiError(
            ErrorCode.NOT_FOUND,
            f"the coefficient file {digest[:64]!r} was removed by `detnewton model prune`, or belongs to no version",
        )
    return await call.request.app[FILE_SENDER].send_file(call.request, path)


async def prune_coefficients(call: Call, term: LeaderTerm) -> web.Response:
    return create_json_response(
        PruneReport(*await operations.prune_coefficients(term, call.body.before, call.query.revision))
    )
