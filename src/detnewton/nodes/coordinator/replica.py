"""The parts of one replica, as its HTTP handlers see them."""

import asyncio
import math
import time
from dataclasses import dataclass, field
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from typing import NamedTuple

import aiohttp
import msgspec

from detnewton.api import ErrorCode, Health
from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.config.coordinator import CoordinatorConfig
from detnewton.config.deployment import DeploymentConfig
from detnewton.control.errors import ApiError
from detnewton.control.state import ClusterState
from detnewton.nodes.coordinator.heartbeats import HeartbeatSender
from detnewton.nodes.coordinator.inputs.mount_views import MountProbe
from detnewton.nodes.coordinator.inputs.root_probe import RootProbe
from detnewton.nodes.coordinator.inputs.snapshots import create_location
from detnewton.nodes.coordinator.leadership.handover import Reachability, resign_when_isolated
from detnewton.nodes.coordinator.leadership.leader import Leader, LiveState
from detnewton.nodes.coordinator.leadership.term import UNAVAILABLE_ERRORS
from detnewton.nodes.coordinator.reporting.versions import TrainingDateCache
from detnewton.observability.metrics import CoordinatorMetrics
from detnewton.storage.consensus.compatibility import CLUSTER_VERSION
from detnewton.storage.consensus.service import Consensus
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.service import History
from detnewton.storage.log.version_log import VersionLog

LIVE_STATE_PATH = "/peer/v1/coordinator/live"
HEALTH_PATH = "/peer/v1/coordinator/health"
REACHABILITY_PATH = "/peer/v1/coordinator/reachability"
PEER_TIMEOUT_SECONDS = 1.0
PEER_TIMEOUT = aiohttp.ClientTimeout(total=PEER_TIMEOUT_SECONDS)
PEER_READ_INTERVAL_SECONDS = 0.1
"""While a peer does not answer, this is the interval between requests for one path."""
CONFIRMATION_RETRY_SECONDS = 0.1
CLOCK_POLL_SECONDS = 1.0
UNANSWERED_SECONDS = 5.0
"""A leader that renews its lease counts as absent once it has answered no request for its state for this long."""


class _PeerResponse(NamedTuple):
    body: bytes
    date: str
    """The HTTP header."""


def _describe_missing_history(identity: CoordinatorConfig, detail: str) -> str:
    return (
        f"no data found{f' ({detail})' if detail else ''}. For a new deployment, run `detnewton bootstrap`. Otherwise "
        f"check that {identity.data_directory} was mounted when the replica started, or restore a backup"
    )


@dataclass(kw_only=True)
class Replica:
    config: DeploymentConfig
    identity: CoordinatorConfig
    consensus: Consensus
    history: History
    leader: Leader
    metrics: CoordinatorMetrics
    peer_session: aiohttp.ClientSession
    certificate_expiry_time: float = math.inf
    log: VersionLog | None = None
    """None while the replica recovers."""
    heartbeats: HeartbeatSender = field(init=False)
    training_dates: TrainingDateCache = field(init=False)
    """Both are set with `log`."""
    _last_answer: tuple[LiveState, float] | None = None
    """The leader's last live state, and its monotonic time."""
    _peer_reads: ReadCoalescer[tuple[str, str], _PeerResponse | None] = field(init=False)
    """By a peer's name and a path."""
    _unanswered_since: float = math.inf
    _root_probe: RootProbe = field(default_factory=RootProbe)
    _mount_probe: MountProbe = field(default_factory=MountProbe)

    def __post_init__(self) -> None:
        # Any number of readers can ask for the status at once, and each request to a peer needs a descriptor.
        self._peer_reads = ReadCoalescer(
            lambda query: self._request_peer(*query), retry_interval=PEER_READ_INTERVAL_SECONDS
        )

    async def run(self) -> None:
        """Recover, then follow the store and campaign. Runs until it is cancelled."""
        await self.consensus.wait_until_ready()
        async with (
            self.history.open_log(self.consensus.store) as log,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(self._poll_peer_clocks())
            tasks.create_task(self._campaign(log))
            name, election = self.identity.name, self.consensus.election
            tasks.create_task(resign_when_isolated(name, self.leader, election, self._fetch_reachability))

    async def _campaign(self, log: VersionLog) -> None:
        """After a restore, the first confirmation stores the head, and no leader or request may precede it."""
        while True:
            try:
                await log.confirm_head()
                break
            except UNAVAILABLE_ERRORS:
                await asyncio.sleep(CONFIRMATION_RETRY_SECONDS)
        self.log, self.heartbeats, self.training_dates = log, HeartbeatSender(log), TrainingDateCache(log)
        await self.leader.run(log)

    async def _poll_peer_clocks(self) -> None:
        """A follower polls too, so that the first due time of its term does not wait for the peers."""
        while True:
            names = list(self.consensus.peer_urls)
            epochs = await asyncio.gather(*map(self._fetch_clock_epoch, names))
            self.leader.peer_clocks.record_epochs(dict(zip(names, epochs, strict=True)))
            await asyncio.sleep(CLOCK_POLL_SECONDS)

    async def _fetch_clock_epoch(self, name: str) -> float | None:
        """Return the peer's Unix time at the local monotonic time 0, or None if it does not answer in time."""
        start_time = time.monotonic()
        if (response := await self._request_peer(name, HEALTH_PATH)) is None:
            return None
        is_late = time.monotonic() - start_time > PEER_TIMEOUT_SECONDS  # This process was paused meanwhile.
        return None if is_late else parsedate_to_datetime(response.date).timestamp() - start_time

    def require_log(self) -> VersionLog:
        if self.log is None:
            raise ApiError(ErrorCode.UNAVAILABLE, f"replica {self.identity.name}: {self.get_health().reason}")
        return self.log

    def get_state(self) -> ClusterState:
        """Return the control state as of the last confirmed head."""
        return self.leader.decoder.decode_state(self.log.get_documents() if self.log else {})

    async def read_state(self) -> ClusterState:
        """Return the current control state. The log's channels are of the same head until the next wait."""
        log = self.require_log()
        head, state = await log.confirm_head(), self.get_state()
        if (head or log.get_documents()) and state.cluster_id != log.cluster_id:
            raise HistoryUnavailableError("waiting for a leader to take over the restored or upgraded state")
        return state

    def get_health(self) -> Health:
        """Return what the replica knows about itself, without I/O."""
        reason = self.history.problem or self.consensus.problem or ("" if self.log else "starting")
        if self.consensus.bootstrapper.lacks_history:
            reason = _describe_missing_history(self.identity, reason if self.consensus.peer_urls else "")
        if time.time() > self.certificate_expiry_time:
            reason = "its certificate or the CA's has expired, so no new connection succeeds: replace the credentials"
        statistics = self.history.get_statistics()
        return Health(
            replica=self.identity.name,
            is_ready=not reason,
            reason=reason,
            is_leader=self.leader.term is not None,
            has_live_leader=self.leader.term is not None or self.consensus.election.has_live_leader,
            latest_version=statistics.version or None,
            sequence_number=statistics.sequence_number,
            root_digest=statistics.root_digest,
            cluster_version=statistics.cluster_version,
            supported_cluster_version=CLUSTER_VERSION,
            cluster_id=statistics.cluster_id,
        )

    async def confirm_health(self) -> Health:
        """Return the health, which is ready only if a majority confirms that this replica is current.

        If every disk is full, it is unready but has the `revision`, which the writes that free the disks need.
        """
        health = self.get_health()
        if self.history.leadership_problem or self.consensus.problem or self.log is None:
            return health
        try:
            state, head = await self.read_state(), self.require_log().get_channel(Channel.HEAD)
        except UNAVAILABLE_ERRORS as error:
            return msgspec.structs.replace(self.get_health(), is_ready=False, reason=str(error))
        health = self.get_health()  # A backup relies on a `sequence_number` that follows the confirmation.
        return msgspec.structs.replace(health, latest_version=head.version if head else None, revision=state.revision)

    async def fetch_peer_health(self, name: str) -> Health | None:
        """Return None if the peer does not answer."""
        body = await self._fetch_from_peer(name, HEALTH_PATH)
        return None if body is None else msgspec.json.decode(body, type=Health)

    async def fetch_live_state(self, *, includes_workers: bool = False) -> LiveState | None:
        """Return None if the leader is absent. One missed request does not show that: it may be busy, or changing."""
        live, now = await self._request_live_state(includes_workers), time.monotonic()
        if live is not None:
            self._last_answer, self._unanswered_since = (live, now), math.inf
            return live
        self._unanswered_since = min(self._unanswered_since, now)
        # A failed leader is replaced within two lease periods.
        if (
            self.consensus.election.silence_seconds > 2 * self.config.consensus.leader_lease
            or now - self._unanswered_since > UNANSWERED_SECONDS
            or self.leader.get_commit_problem()
            or not self.get_health().is_ready
        ):
            return None
        return await self._infer_live_state(now)

    async def _infer_live_state(self, now: float) -> LiveState | None:
        try:
            state = await self.read_state()
        except UNAVAILABLE_ERRORS:
            return None
        running = dict.fromkeys(retrain.id for retrain in state.list_running())
        last, answer_time = self._last_answer or (None, -math.inf)
        if last is not None and last.running.keys() == running.keys() and now - answer_time < 2 * UNANSWERED_SECONDS:
            return msgspec.structs.replace(last, workers=None, is_inferred=True)
        return LiveState(running=running, commit_problem="", workers=None, is_inferred=True)

    async def _request_live_state(self, includes_workers: bool) -> LiveState | None:
        leader = self.consensus.election.leader
        if self.leader.term is not None or leader is None or leader.name == self.identity.name:
            return self.leader.get_live_state(includes_workers)
        body = await self._fetch_from_peer(leader.name, LIVE_STATE_PATH + ("?workers=1" if includes_workers else ""))
        return None if body is None else msgspec.json.decode(body, type=LiveState)

    async def measure_reachability(self, probes_roots: bool) -> Reachability:
        state = self.get_state()
        location = create_location(self.config.snapshots, suspended_sites=state.suspended_sites)
        results = await self._root_probe.probe_roots(location.list_roots() if probes_roots else ())
        views = self._mount_probe.probe_views(state, self.config)
        has_wrong_clock = self.leader.peer_clocks.has_wrong_clock(state, self.config)
        return Reachability(self.leader.list_reachable_workers(), results, views, has_wrong_clock)

    async def _fetch_reachability(self, probes_roots: bool) -> dict[str, Reachability]:
        if not (names := list(self.consensus.peer_urls)):
            return {self.identity.name: Reachability(frozenset())}
        requests = (self._fetch_from_peer(name, REACHABILITY_PATH + "?roots=1" * probes_roots) for name in names)
        own, bodies = await asyncio.gather(self.measure_reachability(probes_roots), asyncio.gather(*requests))
        pairs = ((name, body) for name, body in zip(names, bodies, strict=True) if body)
        return {self.identity.name: own} | {name: msgspec.json.decode(body, type=Reachability) for name, body in pairs}

    async def _fetch_from_peer(self, name: str, path: str) -> bytes | None:
        response = await self._peer_reads.read_shared((name, path))
        return response.body if response else None

    async def _request_peer(self, name: str, path: str) -> _PeerResponse | None:
        try:
            url = self.consensus.peer_urls[name] + path
            async with self.peer_session.get(url, timeout=PEER_TIMEOUT) as response:
                is_ok = response.status == HTTPStatus.OK
                return _PeerResponse(await response.read(), response.headers["Date"]) if is_ok else None
        except (aiohttp.ClientError, TimeoutError, KeyError):  # The replica may have been removed.
            return None
