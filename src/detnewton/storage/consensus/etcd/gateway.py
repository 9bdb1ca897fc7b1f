"""A typed client for the JSON gateway of the local etcd member, on its Unix socket."""

import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import msgspec

from detnewton.storage.consensus.etcd.placeholders import PLACEHOLDER_URL_PREFIX, parse_evicted_name
from detnewton.storage.consensus.store import StoreError

T = TypeVar("T")

SOCKET_NAME = "client:0"
"""etcd requires the form HOST:PORT even for a socket, which it creates in its working directory."""


class GatewayError(StoreError):
    """etcd returned an error, or the connection failed. The request may have taken effect."""


class NotConnectedError(GatewayError):
    """The request was not sent."""


# The gateway omits fields that have their zero value, and encodes 64-bit integers as strings.


class Header(msgspec.Struct):
    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0


class KeyValue(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class RangeResponse(msgspec.Struct):
    header: Header
    kvs: list[KeyValue] = []
    more: bool = False


class OperationResponse(msgspec.Struct):
    response_range: RangeResponse | None = None


class TransactionResponse(msgspec.Struct):
    header: Header
    succeeded: bool = False
    responses: list[OperationResponse] = []


class MemberStatus(msgspec.Struct, rename="camel"):
    header: Header
    leader: int = 0
    raft_index: int = 0
    is_learner: bool = False


class Member(msgspec.Struct, rename={"member_id": "ID", "peer_urls": "peerURLs", "is_learner": "isLearner"}):
    member_id: int
    peer_urls: list[str]
    name: str = ""
    """Empty until the member has started for the first time."""
    is_learner: bool = False

    @property
    def is_placeholder(self) -> bool:
        return self.peer_urls[0].startswith(PLACEHOLDER_URL_PREFIX)

    @property
    def evicted_name(self) -> str | None:
        """The replica whose eviction this placeholder records."""
        return None if self.is_learner else parse_evicted_name(self.peer_urls[0])

    @property
    def is_barrier(self) -> bool:
        return self.is_learner and self.is_placeholder


class MemberList(msgspec.Struct):
    members: list[Member] = []


class _Versions(msgspec.Struct):
    etcdcluster: str


class _GatewayErrorBody(msgspec.Struct):
    message: str


class _WatchEvent(msgspec.Struct):
    kv: KeyValue


class _WatchResult(msgspec.Struct):
    canceled: bool = False
    events: list[_WatchEvent] = []


class _WatchMessage(msgspec.Struct):
    result: _WatchResult | None = None


class Gateway:
    """Requests have no timeout of their own: the caller sets one."""

    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session

    async def call_method(self, method: str, body: dict[str, Any], response_type: type[T]) -> T:
        async with self._send_request(f"v3/{method}", body) as response:
            return msgspec.json.decode(await response.read(), type=response_type, strict=False)

    async def list_members(self) -> list[Member]:
        """Return the membership as far as the local member has applied it."""
        return (await self.call_method("cluster/member/list", {}, MemberList)).members

    async def get_status(self) -> MemberStatus:
        return await self.call_method("maintenance/status", {}, MemberStatus)

    async def get_cluster_version(self) -> str:
        async with self._send_request("version", None) as response:
            return msgspec.json.decode(await response.read(), type=_Versions).etcdcluster

    async def stream_changes(self, start: bytes, end: bytes) -> AsyncIterator[list[KeyValue]]:
        """Yield when the watch is created and after each change in [start, end). Ends if etcd cancels the watch.

        Each item has the values that were written since the previous one.
        """
        async with self._send_request("v3/watch", {"create_request": {"key": start, "range_end": end}}) as response:
            remainder = b""
            async for chunk in response.content.iter_any():
                *lines, remainder = (remainder + chunk).split(b"\n")
                results = [msgspec.json.decode(line, type=_WatchMessage).result for line in lines if line]
                if any(result is None or result.canceled for result in results):
                    return
                if results:
                    yield [event.kv for result in results if result for event in result.events if event.kv.value]

    @asynccontextmanager
    async def _send_request(self, path: str, body: dict[str, Any] | None) -> AsyncIterator[aiohttp.ClientResponse]:
        method, data = ("GET", None) if body is None else ("POST", msgspec.json.encode(body))
        try:
            async with self._session.request(method, f"http://localhost/{path}", data=data) as response:
                if response.status != 200:
                    raise GatewayError(msgspec.json.decode(await response.read(), type=_GatewayErrorBody).message)
                yield response
        except aiohttp.ClientConnectorError as error:
            raise NotConnectedError("the etcd member is not running") from error
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise GatewayError(f"etcd request {path} failed: {error!r}") from error


@asynccontextmanager
async def open_gateway(directory: Path) -> AsyncIterator[Gateway]:
    """Connect, on demand, to the member whose working directory is `directory`."""
    # The path through /proc stays below the 108-byte limit of a socket address for any `directory`.
    descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
    try:
        connector = aiohttp.UnixConnector(f"/proc/self/fd/{descriptor}/{SOCKET_NAME}", limit=0)
        async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as session:
            yield Gateway(session)
    finally:
        os.close(descriptor)
