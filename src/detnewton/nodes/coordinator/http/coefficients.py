"""Handlers for the coefficient files of id models."""

import asyncio
import os
from contextlib import suppress
from io import FileIO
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
        self._download_count = 0

    async def send_file(self, request: web.Request, path: Path) -> web.StreamResponse:
        response = web.StreamResponse(headers=_HEADERS)
        with path.open("rb", buffering=0) as file, suppress(ConnectionError):
            response.content_length, response.etag = os.fstat(file.fileno()).st_size, path.name
            await response.prepare(request)
            self._download_count += 1
            try:
                while chunk := await self._read_chunk(file):
                    await response.write(chunk)
                    del chunk
            finally:
                self._download_count -= 1
        return response

    async def _read_chunk(self, file: FileIO) -> bytes:
        async with self._lock:
            await asyncio.sleep(0)
        return file.read(min(max(_PASS_BYTES // self._download_count, _MIN_CHUNK_BYTES), _MAX_CHUNK_BYTES))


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
