"""Requests to the other replicas' supervisors."""

import asyncio
import logging
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec.structs import replace

from detnewton.concurrency.tasks import start_task
from detnewton.config.consensus import ConsensusConfig, ReplicaConfig
from detnewton.errors import DetnewtonError
from detnewton.security.http import describe_request_error
from detnewton.storage.consensus.compatibility import INCOMPATIBLE_STATUSES, PEER_PREFIX, describe_incompatibility
from detnewton.storage.consensus.etcd.comparison import WitnessRequest
from detnewton.storage.consensus.membership import MembershipTracker
from detnewton.storage.consensus.recovery.messages import Caller, Phase, Report

logger = logging.getLogger(__name__)

T = TypeVar("T")

ROUTE_PREFIX = f"{PEER_PREFIX}/consensus/"
_ROUND_TRIP_SAMPLE_COUNT = 8


class PeerError(DetnewtonError):
    """A replica was unreachable or refused a request."""


class _IncompatiblePeerError(PeerError):
    """A replica runs a release with another compatibility number."""


class Peers:
    def __init__(
        self, config: ConsensusConfig, name: str, session: aiohttp.ClientSession, membership: MembershipTracker
    ) -> None:
        self.caller = Caller(name, config.get_replica(name).url, config.get_replica(name).move_count)
        self.membership = membership
        self._configured_peers = [replica for replica in config.replicas if replica.name != name]
        configured = [replica for replica in config.replicas if membership.has_replica(replica.name)]
        self._move_counts = {replica.name: replica.move_count for replica in configured}
        self.urls = {replica.name: replica.url for replica in configured if replica.name != name}
        """Updated in place when a replica moves, or is added or removed."""
        self.incompatible_names: set[str] = set()
        """The replicas that answered the last request for a report as another release."""
        self._round_trips: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT))
        self.evicted_names: set[str] = set()
        """As far as this replica knows. It only decides which requests are awaited."""
        self._last_reports: dict[str, Report] = {}
        """Of the replicas that answered the last request."""
        self._silent_intervals: dict[str, tuple[float, float]] = {}
        """Of the others: the monotonic start times of the first and the last unanswered request."""
        self._probes: dict[str, asyncio.Task[Report | None]] = {}
        self._retired_generation = 0
        """The last generation whose removed replica has reported a stopped member."""
        self._outside_request_times: dict[str, float] = {}
        """By URL: the monotonic time of the last request from a replica that is not in `urls`."""
        self._session = session
        self._timeouts = config.timeouts
        self._update_urls()
        membership.listeners.append(self._update_urls)

    def _update_urls(self) -> None:
        replicas = {item.name: item for item in self.membership.current.replicas if item.name != self.caller.name}
        for name in self.urls.keys() - replicas.keys():
            del self.urls[name], self._move_counts[name]
            self.incompatible_names.discard(name)
        for name, replica in replicas.items():
            if replica.move_count > self._move_counts.get(name, -1):
                self.urls[name], self._move_counts[name] = replica.url, replica.move_count
                self._silent_intervals.pop(name, None)

    def apply_moves(self, replica: ReplicaConfig) -> ReplicaConfig:
        """Return `replica` with the URL at which it is now known."""
        if replica.name == self.caller.name:
            return replace(replica, url=self.caller.url, move_count=self.caller.move_count)
        return replace(replica, url=self.urls[replica.name], move_count=self._move_counts[replica.name])

    async def collect_reports(self) -> dict[str, Report]:
        """Return the reports of the replicas that answer. Each request also announces this replica's URL.

        An evicted replica is not awaited until it has answered again, because a lost machine costs a whole timeout.
        """
        skipped_names = (self.evicted_names & self.urls.keys()) - self._last_reports.keys()
        probes = {name: partial(self.fetch_report, name) for name in skipped_names}
        if self.membership.may_precede_addition:  # An old disk may name only replicas that have been removed.
            unknown = [replica for replica in self._configured_peers if replica.name not in self.urls]
            probes |= {replica.name: partial(self.fetch_outside_report, replica) for replica in unknown}
        for name, fetch_report in probes.items():
            self._start_probe(name, fetch_report)
        reports = await asyncio.gather(*(self.fetch_report(name) for name in self.urls if name not in skipped_names))
        return {report.name: report for report in reports if report and report.name in self.urls}

    def probe_removed_member(self) -> bool:
        """Return whether the member that the last change removed may still run. If so, ask it in the background."""
        current = self.membership.current
        if current.removed_replica is None or current.generation == self._retired_generation:
            return False
        self._start_probe(current.removed_replica.name, partial(self.fetch_outside_report, current.removed_replica))
        return True

    def _start_probe(self, name: str, fetch_report: Callable[[], Coroutine[Any, Any, Report | None]]) -> None:
        if name not in self._probes or self._probes[name].done():
            self._probes[name] = start_task(fetch_report())

    async def cancel_probes(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
        await asyncio.gather(*self._probes.values(), return_exceptions=True)

    def list_replica_names(self) -> list[str]:
        return self.membership.current.list_names()

    def get_silent_seconds(self) -> dict[str, float]:
        return {name: last_time - first_time for name, (first_time, last_time) in self._silent_intervals.items()}

    def list_silent_names(self) -> list[str]:
        """Return the replicas that no running replica reaches, and that one has not for the eviction timeout."""
        reports = [report for name, report in self._last_reports.items() if name in self.urls]
        views = [report.silent_seconds for report in reports if not report.is_stopped]
        views.append(self.get_silent_seconds())
        names = [name for name in self.urls if all(name in view for view in views)]
        return [name for name in names if max(view[name] for view in views) >= self._timeouts.eviction]

    def list_quorum_names(self) -> list[str]:
        """Return the replicas whose members had a quorum at the last request."""
        return [name for name, report in self._last_reports.items() if name in self.urls and report.has_quorum]

    def expire_silent_replicas(self) -> None:
        """A forced recovery declares the absent replicas lost, so their eviction needs no further timeout."""
        for name, (first_time, last_time) in self._silent_intervals.items():
            self._silent_intervals[name] = (first_time - self._timeouts.eviction, last_time)

    def get_round_trip(self, name: str) -> float:
        """Return the seconds of the fastest recent request for a report, or infinity if the last one failed."""
        return min(self._round_trips[name], default=math.inf)

    def compute_quorum_round_trip(self) -> float | None:
        seconds = sorted(map(self.get_round_trip, self.urls))[self.membership.majority - 2]
        return seconds if math.isfinite(seconds) else None

    def record_caller(self, caller: Caller) -> None:
        if self.urls.get(caller.name) != caller.url:
            self._outside_request_times[caller.url] = time.monotonic()

    def list_outside_urls(self) -> list[str]:
        """Return the URLs of the running replicas that count this one as a peer, but are none of its own."""
        min_time = time.monotonic() - self._timeouts.unresponsive_member
        recent_urls = {url for url, request_time in self._outside_request_times.items() if request_time > min_time}
        return sorted(recent_urls - set(self.urls.values()))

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
        if name not in self.urls:
            raise PeerError(f"{name} is not one of the replicas")
        return await self._send_request(name, self.urls[name], method, body, response_type, timeout_seconds)

    async def fetch_outside_report(self, replica: ReplicaConfig, *, sends_membership: bool = False) -> Report | None:
        """Ask a replica that is about to be added, or has been removed."""
        current = self.membership.current
        caller = self.caller
        if sends_membership:  # With the history's id, so that a restored replica ignores it.
            caller = replace(caller, membership=self.membership.build_reported_membership())
        with suppress(PeerError):
            report = await self._send_request(replica.name, replica.url, "report", caller, Report, self._timeouts.read)
            if report.name == replica.name:
                if replica == current.removed_replica and report.is_stopped:
                    self._retired_generation = current.generation
                if not self.membership.has_read_store:  # The replica may have kept running since before a restore.
                    self._adopt_membership(report)
                if report.membership:
                    self.membership.outside_generations[replica.name] = report.membership.generation
                return report
        return None

    def _adopt_membership(self, report: Report) -> None:
        """A disk from before a restore never leaves the phase PREPARING, unless its replica has run since then."""
        if report.membership and report.phase is not Phase.PREPARING:
            self.membership.adopt_membership(report.membership)

    async def _send_request(
        self,
        name: str,
        base_url: str,
        method: str,
        body: msgspec.Struct,
        response_type: type[T],
        timeout_seconds: float,
    ) -> T:
        url = base_url.rstrip("/") + ROUTE_PREFIX + method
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
            self._silent_intervals.pop(name, None)
            return None
        except PeerError as error:
            logger.debug("%s", error)
            report = None
            self._round_trips[name].clear()
        self.incompatible_names.discard(name)
        if report and report.name == name:
            self._adopt_membership(report)
            self._last_reports[name] = report
            self._silent_intervals.pop(name, None)
            return report
        self._last_reports.pop(name, None)
        self._silent_intervals[name] = (self._silent_intervals.get(name, (start_time,))[0], start_time)
        return None
