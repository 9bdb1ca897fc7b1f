"""Detects that a relay has no connection to the replica that leads, or only stalled ones."""

import asyncio
from typing import NoReturn

import aiohttp
import msgspec

from detnewton.api import Health
from detnewton.concurrency.tasks import run_until_first_exit
from detnewton.formats.codec import encode_value
from detnewton.nodes.relay.service import Relay
from detnewton.nodes.transport.frames import PathProbe

_PROBE_INTERVAL_SECONDS = 0.5
_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=2.0)
_REQUIRED_PROBE_COUNT = 4
_STALL_CHECK_SECONDS = 0.25


async def monitor_leader_link(relay: Relay, session: aiohttp.ClientSession) -> None:
    """Runs until it is cancelled."""
    await run_until_first_exit(_monitor_absent_links(relay, session), _monitor_stalled_links(relay, session))


async def _monitor_stalled_links(relay: Relay, session: aiohttp.ClientSession) -> NoReturn:
    """A stall shows only while a message is unconfirmed, so each link carries a probe at every check."""
    while True:
        await asyncio.sleep(_STALL_CHECK_SECONDS)
        for link in relay.uplink.links:
            link.channel.send(encode_value(PathProbe("")), PathProbe)
        urls = {link.url for link in relay.uplink.links if not link.channel.is_stalled}
        has_stalled_replica = urls != relay.uplink.get_urls()
        relay.set_leader_stalled(has_stalled_replica and (not urls or await _is_leader_elsewhere(urls, session)))


async def _monitor_absent_links(relay: Relay, session: aiohttp.ClientSession) -> NoReturn:
    probe_count = 0
    while True:
        await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
        is_elsewhere = relay.may_lack_leader_link() and await _is_leader_elsewhere(relay.uplink.get_urls(), session)
        probe_count = probe_count + 1 if is_elsewhere else 0
        relay.set_leader_unreachable(probe_count >= _REQUIRED_PROBE_COUNT)


async def _is_leader_elsewhere(urls: set[str], session: aiohttp.ClientSession) -> bool:
    """Return whether every replica of `urls` is a follower, and one of them has just observed a leader.

    An election does not count: moving a site's workers to other paths would only slow the failover.
    """
    reports = await asyncio.gather(*(_fetch_health(session, url) for url in urls))
    followers = [health for health in reports if health is not None and not health.is_leader]
    return len(followers) == len(reports) and any(health.has_live_leader for health in followers)


async def _fetch_health(session: aiohttp.ClientSession, url: str) -> Health | None:
    try:
        async with session.get(url.rstrip("/") + "/healthz", timeout=_PROBE_TIMEOUT) as response:
            return msgspec.json.decode(await response.read(), type=Health)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError):
        return None
