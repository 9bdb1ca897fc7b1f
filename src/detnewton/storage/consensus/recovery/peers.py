"""Requests to the other replicas' supervisors."""

import asyncio
import logging
import math
import time
from collections import deque
from typing import TypeVar

import aiohttp
import msgspec

from detnewton.config.consensus import ConsensusConfig
from detnewton.errors import DetnewtonError
from detnewton.security.http import describe_request_error
from detnewton.storage.consensus.compatibility import INCOMPATIBLE_STATUSES, PEER_PREFIX, describe_incompatibility
from detnewton.storage.consensus.etcd.comparison import WitnessRequest
from detnewton.storage.consensus.recovery.messages import Caller, Report

logger = logging.getLogger(__name__)

T = TypeVar("T")

ROUTE_PREFIX = f"{PEER_PREFIX}/consensus/"
_ROUND_TRIP_SAMPLE_COUNT = 8


class PeerError(DetnewtonError):
    """A replica was unreachable or refused a request."""


class _IncompatiblePeerError(PeerError):
    """A replica runs a release with another compatibility number."""


class Peers:
    def __init__(self, config: ConsensusConfig, name: str, session: aiohttp.ClientSession) -> None:
        self.caller = Caller(name, config.get_replica(name).url, config.get_replica(name).move_count)
        self._move_counts = {replica.name: replica.move_count for replica in config.replicas}
        self.urls = {replica.name: replica.url for replica in config.replicas if replica.name != name}
        """Updated in place when a replica moves."""
        self.incompatible_names: set[str] = set()
        """The replicas that answered the last request for a report as another release."""
        self._round_trips: dict[str, deque[float]] = {
            name: deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT) for name in self.urls
        }
        self._majority = config.majority
        self._session = session
        self._timeouts = config.timeouts

    async def collect_reports(self) -> dict[str, Report]:
        """Return the reports of the replicas that answer. Each request also announces this replica's URL."""
        reports = await asyncio.gather(*map(self.fetch_report, self.urls))
        return {report.name: report for report in reports if report}

    def get_round_trip(self, name: str) -> float:
        """Return the seconds of the fastest recent request for a report, or infinity if the last one failed."""
        return min(self._round_trips[name], default=math.inf)

    def compute_quorum_round_trip(self) -> float | None:
        seconds = sorted(map(self.get_round_trip, self.urls))[self._majority - 2]
        return seconds if math.isfinite(seconds) else None

    def check_caller(self, caller: Caller) -> None:
        """Raise `PeerError` if `caller` is the former machine of a replica. Its disk is an old copy."""
        if caller.url != self.urls.get(caller.name) and caller.move_count < self._move_counts.get(caller.name, 0):
            raise PeerError(f"replica {caller.name} has moved away from {caller.url}: stop it there")

    async def follow_move(self, caller: Caller) -> bool:
        """Adopt the URL of `caller`, unless a replica of that name still answers at the known URL."""
        self.check_caller(caller)
        if caller.name not in self.urls:
            return False
        if self.urls[caller.name] != caller.url:
            if await self.fetch_report(caller.name):
                return False
            self.check_caller(caller)  # Another move may have been adopted meanwhile.
            self._move_counts[caller.name] = caller.move_count
            logger.info("replica %s has moved to %s", caller.name, caller.url)
            self.urls[caller.name] = caller.url
        return True

    async def is_refusing_connections(self, name: str) -> bool:
        """Whether the machine of replica `name` answers, but no process listens there."""
        try:
            await self.call_peer(name, "report", self.caller, Report, self._timeouts.leader_lease / 4)
        except PeerError as error:
            cause = error.__cause__
            return isinstance(cause, aiohttp.ClientConnectorError) and isinstance(
                cause.os_error, ConnectionRefusedError
            )
        return False

    async def query_witness(self, name: str, request: WitnessRequest) -> bool:
        try:
            return name in self.urls and await self.call_peer(name, "witness", request, bool, self._timeouts.write)
        except PeerError as error:
            logger.debug("%s", error)
            return False

    async def call_peer(
        self, name: str, method: str, body: msgspec.Struct, response_type: type[T], timeout_seconds: float
    ) -> T:
        url = self.urls[name].rstrip("/") + ROUTE_PREFIX + method
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.post(url, data=msgspec.json.encode(body)) as reply,
            ):
                if reply.status in INCOMPATIBLE_STATUSES:
                    raise _IncompatiblePeerError(describe_incompatibility(name))
                if reply.status != 200:
                    raise PeerError(f"{name} refused {method}: {await reply.text()}")
                return msgspec.json.decode(await reply.read(), type=response_type)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise PeerError(f"{name} did not answer {method}: {describe_request_error(error)}") from error

    async def fetch_report(self, name: str) -> Report | None:
        start_time = time.monotonic()
        try:
            report = await self.call_peer(name, "report", self.caller, Report, self._timeouts.read)
            self._round_trips[name].append(time.monotonic() - start_time)
        except _IncompatiblePeerError:
            self.incompatible_names.add(name)
            return None
        except PeerError as error:
            logger.debug("%s", error)
            report = None
            self._round_trips[name].clear()
        self.incompatible_names.discard(name)
        return report if report and report.name == name else None
