"""Opens an uplink's connections and keeps them open."""

import asyncio
import itertools
import logging
import random
import secrets
import time
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack
from functools import partial
from typing import Any

import aiohttp
from aiohttp.connector import Connection

from detnewton.concurrency.tasks import run_in_background, run_until_first_exit
from detnewton.nodes.transport.backoff import Backoff
from detnewton.nodes.transport.channel import MAX_FRAME_BYTES, FrameError, Heartbeat, MessageChannel
from detnewton.nodes.transport.frames import (
    AGE_PARAMETER,
    CONNECTION_ID_HEADER,
    CONTROL_PARAMETER,
    GENERATION_PARAMETER,
    LAST_RESORT_DELAY_SECONDS,
    LAST_RESORT_PARAMETER,
    MAX_DOWNSTREAM_BYTES,
    WORKER_COUNT_HEADER,
    DownstreamMessage,
)
from detnewton.nodes.transport.negotiation import CONNECT_PATH, PROTOCOL_VERSION
from detnewton.nodes.transport.transfers import MAX_CHUNK_FRAME_BYTES, MAX_DATA_CONNECTION_COUNT, Transfers
from detnewton.nodes.transport.uplink import FALLBACK_RANK, Link, Uplink
from detnewton.security.http import describe_request_error
from detnewton.training.retrain.messages import WorkerIdentity

logger = logging.getLogger(__name__)

RELAY_HEARTBEAT = Heartbeat(interval_seconds=1.0, max_silent_intervals=3)
"""A worker that has lost a relay needs a new standby path. A stopped replica is replaced by an election."""
_CONNECT_TIMEOUT_SECONDS = 10.0
_STANDBY_DELAY_SECONDS = 0.5
"""A handshake waits one to two times this long for each rank, so that the preferred connections open first."""
_STANDBY_SPREAD_SECONDS = 0.04
"""For each worker at the same hub. A handshake costs a hub about a tenth of this in CPU time."""
_STABLE_CONNECTION_SECONDS = 2.0
_WARNING_DELAY_SECONDS = 5.0
_REFUSAL_CAUSES = {
    401: "the credential was refused",
    404: f"it runs another release, without protocol version {PROTOCOL_VERSION}; all nodes must run the same release",
}


class HandshakeRequest(aiohttp.ClientRequest):
    """Adds the time of the name lookup and of the TCP and TLS handshakes to `AGE_PARAMETER`."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._creation_time = time.monotonic()

    async def send(self, conn: Connection) -> aiohttp.ClientResponse:
        if age := self.url.query.get(AGE_PARAMETER):
            delay_milliseconds = round(1000 * (time.monotonic() - self._creation_time))
            self.url = self.url.update_query({AGE_PARAMETER: int(age) + delay_milliseconds})
        return await super().send(conn)


class Dialer:
    def __init__(self, session: aiohttp.ClientSession, uplink: Uplink, identity: WorkerIdentity | None) -> None:
        """`identity` is None for a relay. A worker's `session` needs `HandshakeRequest` as its request class."""
        self._session = session
        self._uplink = uplink
        uplink.worker_name = identity.name if identity else ""
        process_id = f"{time.time_ns():020d}-{secrets.token_hex(4)}"
        self._query = {"worker": identity.name, "site": identity.site, "process": process_id} if identity else {}
        self._peer_worker_count = 0
        self._start_time = self._last_link_time = time.monotonic()
        self._failure_start_times: dict[str, float] = {}
        self._logged_refusals: dict[str, str | None] = {}

    async def connect_replicas(self, urls: Sequence[str]) -> None:
        """Keep two connections to every replica until cancelled, so that no failover or stall needs a handshake."""
        await self._follow_replicas(urls, (0, 1))

    async def _follow_replicas(self, configured_urls: Sequence[str], ranks: Sequence[int]) -> None:
        """Keep a link of each rank to each configured replica and, unless there is none, to each announced one."""
        link_tasks: dict[tuple[str, int], asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                urls = [*configured_urls, *self._uplink.replica_urls] if configured_urls else []
                for key in [key for key in link_tasks if key[0] not in urls]:
                    link_tasks.pop(key).cancel()
                for url, rank in itertools.product(urls, ranks):
                    if (url, rank) not in link_tasks:
                        group = "" if rank == FALLBACK_RANK else url
                        link_tasks[url, rank] = tasks.create_task(self._maintain_link([url], Heartbeat(), group, rank))
                await self._uplink.link_changes.get_next_change().wait()

    async def connect_relays(self, relay_urls: Sequence[str], fallback_urls: Sequence[str]) -> None:
        """Stay connected to the first relay and another, and to `fallback_urls` unless both are open and one works."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._maintain_link(relay_urls[:1], RELAY_HEARTBEAT, "", 0))
            if len(relay_urls) > 1 or not fallback_urls:
                tasks.create_task(self._maintain_link(relay_urls[1:] or relay_urls, RELAY_HEARTBEAT, "", 1))
            if len(relay_urls) > 1:
                await asyncio.sleep(2 * _STANDBY_DELAY_SECONDS)
            while True:
                await self._wait_until(self._needs_fallback)
                await run_until_first_exit(
                    self._wait_until(lambda: not self._needs_fallback()),
                    self._follow_replicas(fallback_urls, [FALLBACK_RANK]),
                )

    def _needs_fallback(self) -> bool:
        links, active = self._uplink.links, self._uplink.active_link
        has_standby = sum(link.rank < FALLBACK_RANK for link in links) >= 2 and not self._has_only_stalled_relays()
        is_sending = any(link.rank == FALLBACK_RANK and self._uplink.outbox.is_sending(link.channel) for link in links)
        return not has_standby or is_sending or bool(active and active.rank == FALLBACK_RANK)

    def _has_only_stalled_relays(self) -> bool:
        links = [link for link in self._uplink.links if link.rank < FALLBACK_RANK]
        return bool(links) and all(link.is_suspected for link in links)

    async def _wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            await self._uplink.link_changes.get_next_change().wait()

    async def _maintain_link(self, urls: Sequence[str], heartbeat: Heartbeat, group: str, rank: int) -> None:
        """Stay connected to one of `urls`, trying them in order."""
        backoff = Backoff()
        while True:
            if rank:
                await self._delay_standby_handshake(group, rank)
            for url in urls:
                is_last_resort = not group and rank < FALLBACK_RANK and self._has_no_path()
                if opened := await self._open_channel(url, heartbeat, rank > 0, is_last_resort):
                    channel, connection_id = opened
                    link = Link(url, channel, group, rank, is_subscribed=rank == 0)
                    if heartbeat is RELAY_HEARTBEAT:
                        channel.on_liveness = partial(self._suspect_silent_link, link)
                    async with AsyncExitStack() as stack:
                        if is_last_resort:
                            await stack.enter_async_context(run_in_background(self._close_when_replaced(link)))
                        await self._serve_link(link, connection_id, backoff)
            await asyncio.sleep(backoff.draw_delay())

    def _suspect_silent_link(self, link: Link) -> None:
        """A worker that has no request sends nothing, so no missing receipt shows it that its relay is frozen."""
        if link.channel.has_missed_heartbeat:
            self._uplink.suspect_links([link])

    def _has_no_path(self) -> bool:
        return not self._uplink.links and time.monotonic() > self._last_link_time + LAST_RESORT_DELAY_SECONDS

    async def _close_when_replaced(self, link: Link) -> None:
        """A link of last resort may not reach the leader, and would keep one of a higher rank unsubscribed."""
        await self._wait_until(lambda: any(other is not link for other in self._uplink.links))
        if self._uplink.active_link is not link:
            link.channel.abort()

    async def _delay_standby_handshake(self, group: str, rank: int) -> None:
        def has_working_link() -> bool:
            return any(
                link.group == group and link.rank < rank and not link.is_suspected for link in self._uplink.links
            )

        if group:  # A replica that has not accepted the first connection may be overloaded.
            await self._wait_until(lambda: group in self._uplink.get_urls())
        elif self._has_only_stalled_relays():
            return
        await asyncio.sleep(rank * _STANDBY_DELAY_SECONDS * random.uniform(1, 2))
        if self._uplink.worker_name:
            spread_seconds = random.uniform(0, _STANDBY_SPREAD_SECONDS * self._peer_worker_count)
            await run_until_first_exit(asyncio.sleep(spread_seconds), self._wait_until(lambda: not has_working_link()))

    async def _open_channel(
        self, url: str, heartbeat: Heartbeat, is_standby: bool, is_last_resort: bool
    ) -> tuple[MessageChannel[DownstreamMessage], str] | None:
        """Return a control connection and its id."""
        query = self._query | ({"standby": "1"} if is_standby else {})
        query |= {LAST_RESORT_PARAMETER: "1"} if is_last_resort else {}
        query[AGE_PARAMETER] = str(round(1000 * (time.monotonic() - self._start_time)))
        try:
            websocket = await self._open_websocket(url, query, MAX_FRAME_BYTES)
        except (aiohttp.ClientError, OSError) as error:
            self._report_failure(url, error)
            return None
        self._failure_start_times.pop(url, None)
        self._logged_refusals.pop(url, None)
        # aiohttp has no public way to read the handshake's headers, or to close without waiting for the peer.
        headers, transport = websocket._response.headers, websocket._writer.transport
        if not is_standby:
            self._peer_worker_count = int(headers.get(WORKER_COUNT_HEADER, 0))
        channel = MessageChannel[DownstreamMessage](
            websocket, transport, DownstreamMessage, heartbeat, self._uplink.puller
        )
        return channel, headers.get(CONNECTION_ID_HEADER, "")

    async def _open_websocket(
        self, url: str, query: dict[str, str], max_frame_bytes: int
    ) -> aiohttp.ClientWebSocketResponse:
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
            return await self._session.ws_connect(
                url.rstrip("/") + CONNECT_PATH, params=query, autoping=False, max_msg_size=max_frame_bytes
            )

    async def _maintain_data_connections(self, link: Link, connection_id: str) -> None:
        """Open as many as the transfers require, and keep them. Runs until it is cancelled.

        Between sites, one connection's window limits a transfer. The leader's own site needs as many connections,
        because a busy leader serves each connection in turn.
        """
        url, transfers = link.url, link.channel.transfers
        if link.leads_to_relay and link.rank == 0:  # A site's handshakes would otherwise delay its first Hessians.
            delay_seconds = random.uniform(1, 2) + random.uniform(0, _STANDBY_SPREAD_SECONDS * self._peer_worker_count)
            asyncio.get_running_loop().call_later(delay_seconds, transfers.require_connections, 0)
        tasks: set[asyncio.Task[None]] = set()
        backoff = Backoff()

        def end_task(task: asyncio.Task[None]) -> None:
            tasks.remove(task)
            transfers.requirement_changes.notify_waiters()

        async with asyncio.TaskGroup() as group:
            while True:
                count = min(
                    transfers.required_connection_count, 1 if link.leads_to_relay else MAX_DATA_CONNECTION_COUNT
                )
                while len(tasks) < count:
                    task = group.create_task(self._run_data_connection(url, transfers, connection_id, backoff))
                    tasks.add(task)
                    task.add_done_callback(end_task)
                await transfers.requirement_changes.get_next_change().wait()

    async def _run_data_connection(self, url: str, transfers: Transfers, connection_id: str, backoff: Backoff) -> None:
        generation = transfers.generation
        query = {CONTROL_PARAMETER: connection_id, GENERATION_PARAMETER: str(generation)}
        try:
            websocket = await self._open_websocket(url, query, MAX_CHUNK_FRAME_BYTES)
        except (aiohttp.ClientError, OSError) as error:
            logger.info("cannot open a data connection to %s: %s", url, describe_request_error(error))
            await asyncio.sleep(backoff.draw_delay())
            return
        backoff.reset()
        try:
            await transfers.serve_connection(websocket, websocket._writer.transport, generation)
        finally:
            websocket._writer.transport.abort()
            await websocket.close()
        await asyncio.sleep(backoff.draw_delay())

    def _report_failure(self, url: str, error: Exception) -> None:
        """Log one warning for each refusal, and for each outage that outlasts a normal restart."""
        now = time.monotonic()
        refusal = _REFUSAL_CAUSES.get(error.status) if isinstance(error, aiohttp.WSServerHandshakeError) else None
        is_new_refusal = refusal is not None and refusal != self._logged_refusals.get(url)
        self._logged_refusals[url] = refusal
        if is_new_refusal or now - self._failure_start_times.setdefault(url, now) > _WARNING_DELAY_SECONDS:
            self._failure_start_times[url] = float("inf")
            cause = refusal or str(error) or type(error).__name__
            logger.warning("cannot connect to %s, retrying: %s", url, cause)

    async def _serve_link(self, link: Link, connection_id: str, backoff: Backoff) -> None:
        start_time = time.monotonic()
        self._uplink.add_link(link)
        try:
            await run_until_first_exit(
                link.channel.receive_messages(
                    lambda messages: self._uplink.handle_messages(link, messages), lambda: MAX_DOWNSTREAM_BYTES
                ),
                self._maintain_data_connections(link, connection_id),
            )
            logger.info("connection to %s closed", link.url)
        except FrameError as error:
            logger.warning("closing the connection to %s: %s", link.url, error)
        finally:
            self._last_link_time = time.monotonic()
            self._uplink.remove_link(link)
            await link.channel.release()
        if time.monotonic() - start_time > _STABLE_CONNECTION_SECONDS:
            backoff.reset()
