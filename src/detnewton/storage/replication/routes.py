"""The HTTP routes that a replica serves to its peers. The caller authenticates the requests."""

import asyncio
import itertools
from collections.abc import Iterator
from concurrent.futures import Future
from http import HTTPStatus

import msgspec
from aiohttp import ClientPayloadError, StreamReader, web
from aiohttp.typedefs import Handler

from detnewton.config.history import HistoryConfig
from detnewton.storage.blobs.files import DIGEST_PATTERN, convert_read_error
from detnewton.storage.blobs.store import verify_chunks
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError, UploadTooLargeError
from detnewton.storage.replication import wire
from detnewton.storage.replication.local import LocalArchive
from detnewton.storage.replication.stripes import StripedUploads


def _build_response(value: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(value), content_type="application/msgpack")


class _UploadReader:
    """Reads an upload's stripes in turn, with a timeout on each read, from the event loop or from a writing thread."""

    def __init__(self, streams: list[asyncio.Future[StreamReader]], timeout_seconds: float) -> None:
        self._first_stream = streams[0]
        self._streams = itertools.cycle(streams)
        self._timeout_seconds = timeout_seconds
        self._loop = asyncio.get_running_loop()

    async def read_manifest(self) -> wire.UploadManifest:
        length = int.from_bytes(await self._read_chunk(self._first_stream, wire.MANIFEST_LENGTH_BYTES))
        if length > wire.MAX_MANIFEST_BYTES:
            raise web.HTTPBadRequest(text=f"the manifest has {length} bytes; the limit is {wire.MAX_MANIFEST_BYTES}")
        data = await self._read_chunk(self._first_stream, length)
        manifest: wire.UploadManifest = msgspec.msgpack.decode(data, type=wire.UploadManifest)
        return manifest

    def iterate_chunks(self, byte_count: int) -> Iterator[bytes]:
        """Yield the next `byte_count` bytes in a thread. The loop receives one chunk ahead of the consumer."""
        if not byte_count:
            return
        pending = self._request_chunk(byte_count)
        while byte_count:
            chunk = pending.result()
            byte_count -= len(chunk)
            if byte_count:
                pending = self._request_chunk(byte_count)
            yield chunk

    def _request_chunk(self, remaining_bytes: int) -> Future[bytes]:
        reading = self._read_chunk(next(self._streams), min(remaining_bytes, wire.CHUNK_BYTES))
        return asyncio.run_coroutine_threadsafe(reading, self._loop)

    async def _read_chunk(self, stream: asyncio.Future[StreamReader], byte_count: int) -> bytes:
        parts = []
        try:
            while byte_count:
                async with asyncio.timeout(self._timeout_seconds):
                    parts.append(await (await stream).read(byte_count))
                if not parts[-1]:
                    raise EOFError(f"{byte_count} bytes are missing")
                byte_count -= len(parts[-1])
            return b"".join(parts)
        except (OSError, EOFError, ClientPayloadError, web.RequestPayloadError) as error:
            raise CorruptFileError(f"the upload is incomplete: {error!r}") from error


class PeerRoutes:
    def __init__(self, local: LocalArchive, config: HistoryConfig) -> None:
        self.upload_count = 0
        """The number of uploads in progress."""
        self._striped_uploads = StripedUploads()
        self._local = local
        self._index = local.index
        self._config = config

    def get_routes(self) -> list[web.RouteDef]:
        version, digest = "{version:[0-9]{1,12}}", f"{{digest:{DIGEST_PATTERN}}}"
        upload_id, stripe = "{upload_id:[0-9a-f]{32}}", f"{{index:[1-{wire.STRIPE_COUNT - 1}]}}"
        return [
            web.get(f"{wire.ROUTE_PREFIX}/state", self._serve_state),
            web.post(f"{wire.ROUTE_PREFIX}/inventory/{{process_id:[0-9a-f]{{32}}}}", self._serve_inventory),
            web.post(f"{wire.ROUTE_PREFIX}/{{kind:blobs|documents}}", self._require_cluster(self._receive_blobs)),
            web.post(f"{wire.ROUTE_PREFIX}/stripes/{upload_id}/{stripe}", self._require_cluster(self._receive_stripe)),
            web.get(f"{wire.ROUTE_PREFIX}/blobs/{digest}", self._require_cluster(self._serve_blob)),
            web.get(f"{wire.ROUTE_PREFIX}/pages/{version}", self._require_cluster(self._serve_page)),
            web.get(f"{wire.ROUTE_PREFIX}/entries/{version}/{digest}", self._require_cluster(self._serve_entry)),
            web.get(f"{wire.ROUTE_PREFIX}/schedules", self._require_cluster(self._serve_legacy_schedules)),
        ]

    def _require_cluster(self, handler: Handler) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            head, cluster_id = self._index.state.head, request.headers.get(wire.CLUSTER_HEADER) or None
            if head.is_foreign_to(cluster_id):
                raise web.HTTPConflict(text=f"its cluster_id is {head.cluster_id}, not {cluster_id}")
            await self._require_store(request)
            return await handler(request)

        return handle_request

    async def _require_store(self, request: web.Request) -> None:
        store_id, own_id = request.headers.get(wire.STORE_HEADER), await self._local.read_store_id()
        if store_id and own_id and store_id != str(own_id):
            raise web.HTTPConflict(text="its disk belongs to another etcd cluster")

    async def _serve_legacy_schedules(self, _request: web.Request) -> web.Response:
        return _build_response(await asyncio.to_thread(self._index.read_legacy_schedules) or b"")

    async def _serve_state(self, request: web.Request) -> web.Response:
        await self._require_store(request)
        return _build_response(self._local.get_state())

    async def _serve_inventory(self, request: web.Request) -> web.Response:
        return _build_response(await self._local.take_inventory(request.match_info["process_id"]))

    async def _receive_stripe(self, request: web.Request) -> web.Response:
        upload_id, index = request.match_info["upload_id"], int(request.match_info["index"])
        await self._striped_uploads.lend_stripe(
            upload_id, index, request.content, self._config.transfer_timeout_seconds
        )
        return web.Response()

    async def _receive_blobs(self, request: web.Request) -> web.Response:
        with self._striped_uploads.open_upload(request.query.get(wire.UPLOAD_PARAMETER), request.content) as streams:
            return await self._store_upload(request, _UploadReader(streams, self._config.transfer_timeout_seconds))

    async def _store_upload(self, request: web.Request, reader: _UploadReader) -> web.Response:
        self.upload_count += 1
        try:
            sizes = await reader.read_manifest()
            chunks_by_digest = {
                digest: verify_chunks(reader.iterate_chunks(size), digest, f"the uploaded blob {digest}")
                for digest, size in sizes.items()
            }
            uses_reserve = request.match_info["kind"] == "documents"
            state = await self._local.store_chunks(chunks_by_digest, sum(sizes.values()), uses_reserve=uses_reserve)
            return _build_response(state)
        except (CorruptFileError, msgspec.DecodeError) as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        except UploadTooLargeError as error:
            return web.Response(status=HTTPStatus.REQUEST_ENTITY_TOO_LARGE, text=str(error))
        except HistoryUnavailableError as error:
            raise web.HTTPInsufficientStorage(text=str(error)) from error
        finally:
            self.upload_count -= 1

    async def _serve_blob(self, request: web.Request) -> web.FileResponse:
        """Send the file as it is. The receiver verifies it, and takes status 404 as proof that there is no copy."""
        path = self._index.blobs.get_path(request.match_info["digest"])
        try:
            await asyncio.to_thread(lambda: path.open("rb").close())  # `FileResponse` answers 404 to any `OSError`.
        except OSError as error:
            is_absent = isinstance(convert_read_error(path, error), CorruptFileError)
            raise (web.HTTPNotFound if is_absent else web.HTTPServiceUnavailable)(text=str(error)) from error
        return web.FileResponse(path, chunk_size=wire.CHUNK_BYTES)

    async def _serve_page(self, request: web.Request) -> web.Response:
        entries = await asyncio.to_thread(self._read_page, int(request.match_info["version"]))
        return _build_response(wire.EntryPage(entries))

    async def _serve_entry(self, request: web.Request) -> web.Response:
        """Send an entry whether or not this replica knows yet that it is committed."""
        data = await self._local.read_blob(request.match_info["digest"])
        if data is None:
            try:
                data = (await asyncio.to_thread(self._index.read_entry, int(request.match_info["version"]))).data
            except CorruptFileError as error:
                raise web.HTTPNotFound(text=str(error)) from error
        return web.Response(body=data)

    def _read_page(self, first_version: int) -> list[bytes]:
        """Return committed entries from `first_version` on, ending before the first unreadable one."""
        page: list[bytes] = []
        byte_count = 0
        for version in range(first_version, self._index.state.version + 1):
            try:
                page.append(self._index.read_entry_data(version))
            except CorruptFileError:
                break
            byte_count += len(page[-1])
            if byte_count >= wire.MAX_ENTRY_PAGE_BYTES:
                break
        return page
