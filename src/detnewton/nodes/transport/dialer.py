"""Opens an uplink's connections and keeps them open."""

import asyncio
import logging
import secrets
import time
from collections.abc import Sequence

import aiohttp

from detnewton.nodes.transport.backoff import Backoff
from detnewton.nodes.transport.channel import MAX_FRAME_BYTES, FrameError, Heartbeat, MessageChannel
from detnewton.nodes.transport.frames import CONNECT_PATH, MAX_DOWNSTREAM_BYTES, PROTOCOL_VERSION, DownstreamMessage
from detnewton.nodes.transport.uplink import Link, Uplink
from detnewton.retrain.messages import WorkerIdentity

logger = logging.getLogger(__name__)

RELAY_HEARTBEAT = Heartbeat(interval_seconds=1.0, max_silent_intervals=3)
"""A stopped relay blocks its workers, so they detect it quickly. A stopped replica is replaced by an election."""
_CONNECT_TIMEOUT_SECONDS = 10.0
_DIRECT_FALLBACK_DELAY_SECONDS = 1.0
_STABLE_CONNECTION_SECONDS = 2.0
_WARNING_DELAY_SECONDS = 5.0
_REFUSAL_CAUSES = {
    401: "the credential was refused",
    404: f"it runs another release, without protocol version {PROTOCOL_VERSION}; run one release on every node",
}


async def open_channel(
    session: aiohttp.ClientSession, url: str, query: dict[str, str], heartbeat: Heartbeat
) -> MessageChannel[DownstreamMessage]:
    """Connect to the hub at `url`. Raise `aiohttp.ClientError` or `OSError` on failure."""
    async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
        websocket = await session.ws_connect(
            url.rstrip("/") + CONNECT_PATH, params=query, autoping=False, max_msg_size=MAX_FRAME_BYTES
        )
    # aiohttp has no public way to close a client WebSocket without waiting for the peer.
    return MessageChannel(websocket, websocket._writer.transport, DownstreamMessage, heartbeat)


class Dialer:
    def __init__(self, session: aiohttp.ClientSession, uplink: Uplink, identity: WorkerIdentity | None) -> None:
        """`identity` is None for a relay."""
        self._session = session
        self._uplink = uplink
        process_id = f"{time.time_ns():020d}-{secrets.token_hex(4)}"
        self._query = {"worker": identity.name, "site": identity.site, "process": process_id} if identity else {}
        self._failure_start_times: dict[str, float] = {}
        self._logged_refusals: dict[str, str | None] = {}

    async def connect_replicas(self, urls: Sequence[str], delay_seconds: float = 0.0) -> None:
        """Stay connected to every replica until cancelled, so that a failover needs no handshake."""
        await asyncio.sleep(delay_seconds)
        async with asyncio.TaskGroup() as tasks:
            for url in urls:
                tasks.create_task(self._maintain_replica_link(url))

    async def connect_relays(self, relay_urls: Sequence[str], fallback_urls: Sequence[str]) -> None:
        """Stay connected to one relay, trying them in order, or to `fallback_urls` while none is available."""
        backoff = Backoff()
        async with asyncio.TaskGroup() as tasks:
            fallback = tasks.create_task(self.connect_replicas(fallback_urls, _DIRECT_FALLBACK_DELAY_SECONDS))
            while True:
                for url in relay_urls:
                    if link := await self._open_link(url, RELAY_HEARTBEAT):
                        fallback.cancel()
                        await self._serve_link(link, backoff)
                        fallback = tasks.create_task(
                            self.connect_replicas(fallback_urls, _DIRECT_FALLBACK_DELAY_SECONDS)
                        )
                await asyncio.sleep(backoff.draw_delay())

    async def _maintain_replica_link(self, url: str) -> None:
        backoff = Backoff()
        while True:
            if link := await self._open_link(url, Heartbeat()):
                await self._serve_link(link, backoff)
            await asyncio.sleep(backoff.draw_delay())

    async def _open_link(self, url: str, heartbeat: Heartbeat) -> Link | None:
        query = {**self._query, "reference": self._uplink.reference_digest or ""}
        try:
            channel = await open_channel(self._session, url, query, heartbeat)
        except (aiohttp.ClientError, OSError) as error:
            self._report_failure(url, error)
            return None
        self._failure_start_times.pop(url, None)
        self._logged_refusals.pop(url, None)
        return Link(url, channel)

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

    async def _serve_link(self, link: Link, backoff: Backoff) -> None:
        start_time = time.monotonic()
        self._uplink.add_link(link)
        try:
            while (messages := await link.channel.receive(lambda: MAX_DOWNSTREAM_BYTES)) is not None:
                self._uplink.handle_messages(link, messages)
            logger.info("connection to %s closed", link.url)
        except FrameError as error:
            logger.warning("closing the connection to %s: %s", link.url, error)
        finally:
            self._uplink.remove_link(link)
            await link.channel.release()
        if time.monotonic() - start_time > _STABLE_CONNECTION_SECONDS:
            backoff.reset()
