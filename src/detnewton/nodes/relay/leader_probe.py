"""Detects that a relay reaches a majority of the replicas, but not the one that leads."""

import asyncio
from typing import NoReturn

import aiohttp
import msgspec

from detnewton.api import Health
from detnewton.nodes.relay.service import Relay

_PROBE_INTERVAL_SECONDS = 0.5
_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=2.0)
_REQUIRED_PROBE_COUNT = 4


async def monitor_leader_link(relay: Relay, session: aiohttp.ClientSession) -> NoReturn:
    probe_count = 0
    while True:
        await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
        is_elsewhere = relay.may_lack_leader_link() and await _is_leader_elsewhere(relay, session)
        probe_count = probe_count + 1 if is_elsewhere else 0
        relay.set_leader_unreachable(probe_count >= _REQUIRED_PROBE_COUNT)


async def _is_leader_elsewhere(relay: Relay, session: aiohttp.ClientSession) -> bool:
    """Return whether every connected replica is a follower, and one of them has just observed a leader.

    An election does not count: moving a site's workers to other paths would only slow the failover.
    """
    reports = await asyncio.gather(*(_fetch_health(session, url) for url in relay.uplink.get_urls()))
    followers = [health for health in reports if health is not None and not health.is_leader]
    return len(followers) == len(reports) and any(health.has_live_leader for health in followers)


async def _fetch_health(session: aiohttp.ClientSession, url: str) -> Health | None:
    try:
        async with session.get(url.rstrip("/") + "/healthz", timeout=_PROBE_TIMEOUT) as response:
            return msgspec.json.decode(await response.read(), type=Health)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError):
        return None
