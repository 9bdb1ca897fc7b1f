"""The client of another replica's archive."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from functools import partial
from http import HTTPStatus
from typing import NoReturn, TypeVar

import aiohttp
import msgspec

from detnewton.concurrency.tasks import cancel_tasks, run_until_first_exit, start_task
from detnewton.config.history import HistoryConfig
from detnewton.formats.codec import compute_digest
from detnewton.storage.consensus.compatibility import RECIPIENT_HEADER, describe_incompatibility
from detnewton.storage.errors import (
    CorruptFileError,
    HistoryUnavailableError,
    UnsupportedFormatError,
    UploadTooLargeError,
)
from detnewton.storage.log.entry import EncodedEntry
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.replication import wire
from detnewton.storage.replication.upload_body import UploadBody

T = TypeVar("T")

_MIN_BYTES_PER_SECOND = 2**20
_MAX_ERROR_BYTES = 1000
_MAX_UPLOAD_COUNT = 2
_UPLOAD_RETRY_DELAYS_SECONDS = (0.02, 0.2, 0.5)
_REFUSAL_SECONDS = 1.0


class _ConnectionFailedError(HistoryUnavailableError):
    """The connection was refused or closed, as opposed to a timeout or an error response."""


@asynccontextmanager
async def _limit_idle_time(timeout_seconds: float, body: UploadBody | None) -> AsyncIterator[asyncio.Timeout]:
    """Yield a timeout that each sent chunk of `body` restarts, unless the caller has disabled it."""

    def restart_timeout() -> None:
        if timeout.when() is not None and not timeout.expired():
            timeout.reschedule(asyncio.get_running_loop().time() + timeout_seconds)

    async with asyncio.timeout(timeout_seconds) as timeout:
        if body:
            body.report_progress = restart_timeout
        try:
            yield timeout
        finally:
            if body:
                body.report_progress = None


async def _raise_stripe_failure(stripes: list[asyncio.Task[HistoryUnavailableError | None]]) -> NoReturn:
    """Wait until the connection of a stripe fails. The upload's first request reports any other failure."""
    for stripe in asyncio.as_completed(stripes):
        if isinstance(error := await stripe, _ConnectionFailedError):
            await asyncio.sleep(_REFUSAL_SECONDS)  # A peer that refuses the upload closes this connection too.
            raise error
    while True:
        await asyncio.Event().wait()


class PeerArchive:
    """Every method raises `HistoryUnavailableError` if the peer gives no valid answer."""

    def __init__(
        self,
        name: str,
        urls: Mapping[str, str],
        session: aiohttp.ClientSession,
        config: HistoryConfig,
        index: VersionIndex,
        get_store_id: Callable[[], int | None] = lambda: None,
    ) -> None:
        self._get_store_id = get_store_id
        self.name = name
        self.state: wire.ReplicaState | None = None
        """The last reported state; None while the peer is unreachable, or has another `cluster_id` than `index`."""
        self.inventory_token: str | None = None
        self._index = index
        self._urls = urls
        self._session = session
        self._timeout_seconds = config.transfer_timeout_seconds
        self._uploads: list[asyncio.Task[wire.ReplicaState]] = []

    async def refresh_state(self) -> None:
        try:
            await self.fetch_state()
        except HistoryUnavailableError:
            self.state = None

    async def fetch_state(self) -> wire.ReplicaState:
        return self._record_state(await self._fetch_value("GET", "/state", wire.ReplicaState))

    async def fetch_inventory(self, process_id: str) -> wire.BlobInventory:
        return await self._fetch_value("POST", f"/inventory/{process_id}", wire.BlobInventory)

    async def fetch_page(self, first_version: int) -> list[EncodedEntry]:
        """Return committed entries from `first_version` on, if the peer has indexed any."""
        page = await self._fetch_value("GET", f"/pages/{first_version}", wire.EntryPage)
        try:
            entries = (EncodedEntry.decode_bytes(data, "an entry") for data in page.entries)
            return await asyncio.to_thread(list, entries)
        except CorruptFileError as error:
            raise HistoryUnavailableError(f"replica {self.name}: {error}") from error

    async def fetch_legacy_schedules(self) -> bytes | None:
        return await self._fetch_value("GET", "/schedules", bytes) or None

    async def fetch_entry(self, version: int, digest: str) -> bytes | None:
        return await self._fetch_verified(f"/entries/{version}/{digest}", digest, wire.MAX_RESPONSE_BYTES)

    async def fetch_blob(self, digest: str) -> bytes | None:
        """Return a verified blob, or None if the peer's copy is absent or corrupt."""
        return await self._fetch_verified(f"/blobs/{digest}", digest, wire.MAX_BLOB_BYTES)

    async def has_blob(self, digest: str) -> bool:
        async with self._open_response("HEAD", f"/blobs/{digest}") as response:
            return response.ok

    def start_upload(self, blobs: Mapping[str, bytes], uses_reserve: bool = False) -> asyncio.Task[wire.ReplicaState]:
        """Send `blobs` in the background. The oldest unfinished upload is cancelled if the backlog is full.

        That bounds the memory held for a slow or dead peer, which fetches the omitted blobs by repair.
        """
        if len(self._uploads) >= _MAX_UPLOAD_COUNT:
            self._uploads.pop(0).cancel()
        stripe_count = wire.STRIPE_COUNT if sum(map(len, blobs.values())) >= wire.MIN_STRIPED_BYTES else 1
        bodies = [UploadBody(blobs, index, stripe_count) for index in range(stripe_count)]
        task = start_task(self._upload_with_retries("/documents" if uses_reserve else "/blobs", bodies))
        task.add_done_callback(partial(self._finish_upload, bodies))
        self._uploads.append(task)
        return task

    async def cancel_uploads(self) -> None:
        for task in self._uploads:
            task.cancel()
        await asyncio.gather(*self._uploads, return_exceptions=True)

    def _finish_upload(self, bodies: list[UploadBody], task: asyncio.Task[wire.ReplicaState]) -> None:
        for body in bodies:
            body.release_blobs()
        if task in self._uploads:
            self._uploads.remove(task)

    def _record_state(self, state: wire.ReplicaState) -> wire.ReplicaState:
        self.state = None if state.head.is_foreign_to(self._index.state.head.committed_cluster_id) else state
        self.inventory_token = state.inventory_token
        return state

    async def _upload_with_retries(self, path: str, bodies: list[UploadBody]) -> wire.ReplicaState:
        for delay_seconds in _UPLOAD_RETRY_DELAYS_SECONDS:
            try:
                return await self._send_upload(path, bodies)
            except _ConnectionFailedError:
                await asyncio.sleep(delay_seconds)
        return await self._send_upload(path, bodies)

    async def _send_upload(self, path: str, bodies: list[UploadBody]) -> wire.ReplicaState:
        """After a success the other stripes end by themselves, so that the next upload reuses their connections."""
        upload_id = secrets.token_hex(16)
        stripes = [start_task(self._send_stripe(upload_id, index, body)) for index, body in enumerate(bodies) if index]
        try:
            path += f"?{wire.UPLOAD_PARAMETER}={upload_id}" if stripes else ""
            first_stripe = self._fetch_value("POST", path, wire.ReplicaState, bodies[0])
            return self._record_state(
                await (run_until_first_exit(first_stripe, _raise_stripe_failure(stripes)) if stripes else first_stripe)
            )
        except BaseException:
            await cancel_tasks(stripes)
            raise
        finally:
            for body in bodies:
                body.discard_unsent_data()

    async def _send_stripe(self, upload_id: str, index: int, body: UploadBody) -> HistoryUnavailableError | None:
        try:
            async with self._open_response("POST", f"/stripes/{upload_id}/{index}", body):
                return None
        except HistoryUnavailableError as error:
            return error

    async def _fetch_value(self, method: str, path: str, value_type: type[T], body: UploadBody | None = None) -> T:
        async with self._open_response(method, path, body) as response:
            if response.status == HTTPStatus.NOT_FOUND:
                raise HistoryUnavailableError(describe_incompatibility(self.name))
            return msgspec.msgpack.decode(await self._read_body(response, wire.MAX_RESPONSE_BYTES), type=value_type)

    async def _fetch_verified(self, path: str, digest: str, max_bytes: int) -> bytes | None:
        async with self._open_response("GET", path) as response:
            if not response.ok:
                return None
            data = await self._read_body(response, max_bytes)
        return data if await asyncio.to_thread(compute_digest, data) == digest else None

    async def _read_body(self, response: aiohttp.ClientResponse, max_bytes: int) -> bytes:
        byte_count = response.content_length
        if byte_count is None or byte_count > max_bytes:
            raise HistoryUnavailableError(f"replica {self.name} sent {byte_count} bytes; the limit is {max_bytes}")
        return await response.read()

    @asynccontextmanager
    async def _open_response(
        self, method: str, path: str, body: UploadBody | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Yield a response whose status is 200 or 404. The timeouts limit the time without progress.

        An upload's timeout grows with its size, because the peer receives buffered bytes and syncs before it answers.
        """
        if self.name not in self._urls:
            raise HistoryUnavailableError(f"replica {self.name} has been removed")
        url = self._urls[self.name].rstrip("/") + wire.ROUTE_PREFIX + path
        timeout_seconds = self._timeout_seconds + (body.byte_count if body else 0) / _MIN_BYTES_PER_SECOND
        cluster_id = self._index.state.head.committed_cluster_id or ""
        store_id = str(self._get_store_id() or "")
        timeout = aiohttp.ClientTimeout(sock_read=timeout_seconds)
        try:
            async with (
                _limit_idle_time(timeout_seconds, body) as header_timeout,
                self._session.request(
                    method,
                    url,
                    data=body,
                    headers={RECIPIENT_HEADER: self.name, wire.CLUSTER_HEADER: cluster_id, wire.STORE_HEADER: store_id},
                    timeout=timeout,
                    allow_redirects=False,
                ) as response,
            ):
                if response.status not in (HTTPStatus.OK, HTTPStatus.NOT_FOUND):
                    text = (await response.content.read(_MAX_ERROR_BYTES)).decode(errors="replace")
                    is_too_large = response.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE
                    error_type = UploadTooLargeError if is_too_large else HistoryUnavailableError
                    raise error_type(f"replica {self.name} answered {response.status}: {text}")
                header_timeout.reschedule(None)
                yield response
        except UnsupportedFormatError as error:
            raise HistoryUnavailableError(str(error)) from error
        except TimeoutError as error:
            raise HistoryUnavailableError(f"replica {self.name} timed out") from error
        except aiohttp.ClientConnectionError as error:
            raise _ConnectionFailedError(f"replica {self.name} is unreachable: {error}") from error
        except (aiohttp.ClientError, msgspec.DecodeError) as error:
            raise HistoryUnavailableError(f"replica {self.name} sent an invalid response: {error}") from error
