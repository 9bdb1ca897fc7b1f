"""The parts of one replica, as its HTTP handlers see them."""

import asyncio
import math
import time
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus

import aiohttp
import msgspec

from detnewton.api import ErrorCode, Health, WorkerStatus
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.config.coordinator import CoordinatorConfig
from detnewton.config.deployment import DeploymentConfig
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.expected_workers import read_expected_workers
from detnewton.nodes.coordinator.handover import resign_when_isolated
from detnewton.nodes.coordinator.leader import Leader, LiveState
from detnewton.nodes.coordinator.records import WORKERS_KEY
from detnewton.nodes.coordinator.schedule_codec import is_model_reconciled
from detnewton.nodes.coordinator.stored_state import DocumentReader, read_control
from detnewton.nodes.coordinator.term import UNAVAILABLE_ERRORS
from detnewton.observability.metrics import CoordinatorMetrics
from detnewton.storage.archive.log import VersionLog
from detnewton.storage.archive.service import History
from detnewton.storage.consensus.service import Consensus

LIVE_STATE_PATH = "/peer/v1/coordinator/live"
HEALTH_PATH = "/peer/v1/coordinator/health"
WORKER_COUNT_PATH = "/peer/v1/coordinator/worker-count"
PEER_TIMEOUT = aiohttp.ClientTimeout(total=1.0)
CONFIRMATION_RETRY_SECONDS = 0.1
UNANSWERED_SECONDS = 5.0
"""A leader that renews its lease counts as absent once it has answered no request for its state for this long."""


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
    state_changes: ChangeNotifier = field(default_factory=ChangeNotifier)
    """Notified when a stored retrain or the schedule may have changed."""
    stored_workers: list[WorkerStatus] = field(default_factory=list)
    """The expected workers as last read, for a status without a leader or a majority."""
    _last_answer: tuple[LiveState, float] | None = None
    """The leader's last live state, and its monotonic time."""
    _unanswered_since: float = math.inf

    async def run(self) -> None:
        """Recover, then follow the store and campaign. Runs until it is cancelled."""
        await self.consensus.wait_until_ready()
        async with (
            self.history.open_log(self.consensus.store) as log,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(self._watch_state(log))
            tasks.create_task(self._watch_workers())
            tasks.create_task(self._campaign(log))
            tasks.create_task(resign_when_isolated(self.leader, self.consensus.election, self._fetch_best_peer))

    async def _campaign(self, log: VersionLog) -> None:
        """After a restore, the first confirmation stores the schedules, and no leader or request may precede it."""
        while True:
            try:
                await log.confirm_head()
                break
            except UNAVAILABLE_ERRORS:
                await asyncio.sleep(CONFIRMATION_RETRY_SECONDS)
        self.log = log
        await self.leader.run(log)

    async def _watch_state(self, log: VersionLog) -> None:
        while True:
            await log.changes.get_next_change().wait()
            self.state_changes.notify_waiters()

    async def _watch_workers(self) -> None:
        async for _ in self.consensus.store.watch_prefix(WORKERS_KEY):
            with suppress(*UNAVAILABLE_ERRORS):
                self.stored_workers = await read_expected_workers(self.consensus.store, allow_stale=True)

    def require_log(self) -> VersionLog:
        if self.log is None:
            raise ApiError(ErrorCode.UNAVAILABLE, f"replica {self.identity.name}: {self.get_health().reason}")
        return self.log

    def get_health(self) -> Health:
        """Return what the replica knows about itself, without I/O."""
        reason = self.history.problem or self.consensus.problem or ("" if self.log else "starting")
        if time.time() > self.certificate_expiry_time:
            reason = "its certificate or the CA's has expired, so no new connection succeeds: replace the credentials"
        return Health(
            replica=self.identity.name,
            is_ready=not reason,
            reason=reason,
            is_leader=self.leader.term is not None,
            has_live_leader=self.leader.term is not None or self.consensus.election.has_live_leader,
            latest_version=self.history.get_statistics().version or None,
            sequence_number=self.history.get_statistics().sequence_number,
            cluster_id=self.history.get_statistics().cluster_id,
        )

    async def confirm_health(self) -> Health:
        """Return the health, which is ready only if a majority confirms that this replica is current."""
        health = self.get_health()
        if not health.is_ready:
            return health
        try:
            head, control = await asyncio.gather(
                self.require_log().confirm_head(), read_control(DocumentReader(self.require_log()))
            )
        except UNAVAILABLE_ERRORS as error:
            return msgspec.structs.replace(self.get_health(), is_ready=False, reason=str(error))
        published_names = [name for name, state in head.models.items() if state.published_version] if head else []
        if not all(is_model_reconciled(control, name) for name in published_names):
            # `reconcile_queue` will advance the revision, so a write with the present one would be refused.
            return msgspec.structs.replace(health, is_ready=False, reason="waiting for a leader to rebuild the queue")
        return msgspec.structs.replace(
            health,
            latest_version=head.version if head else None,
            revision=control.revision,
            sequence_number=self.require_log().sequence_number,
        )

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
            control = await read_control(DocumentReader(self.require_log()))
        except UNAVAILABLE_ERRORS:
            return None
        retrain_id = next(iter(control.runnable_ids), None)
        last, answer_time = self._last_answer or (None, -math.inf)
        if last is not None and last.retrain_id == retrain_id and now - answer_time < 2 * UNANSWERED_SECONDS:
            return msgspec.structs.replace(last, workers=None, is_inferred=True)
        return LiveState(retrain_id=retrain_id, progress=None, commit_problem="", workers=None, is_inferred=True)

    async def _request_live_state(self, includes_workers: bool) -> LiveState | None:
        leader = self.consensus.election.leader
        if self.leader.term is not None or leader is None or leader.name == self.identity.name:
            return self.leader.get_live_state(includes_workers)
        body = await self._fetch_from_peer(leader.name, LIVE_STATE_PATH + ("?workers=1" if includes_workers else ""))
        return None if body is None else msgspec.json.decode(body, type=LiveState)

    async def _fetch_best_peer(self) -> tuple[int, str]:
        """Return the highest worker count of a peer, and that peer's name."""
        names = list(self.consensus.peer_urls)
        bodies = await asyncio.gather(*(self._fetch_from_peer(name, WORKER_COUNT_PATH) for name in names))
        return max(((int(body), name) for body, name in zip(bodies, names, strict=True) if body), default=(0, ""))

    async def _fetch_from_peer(self, name: str, path: str) -> bytes | None:
        try:
            async with self.peer_session.get(self.consensus.peer_urls[name] + path, timeout=PEER_TIMEOUT) as response:
                return await response.read() if response.status == HTTPStatus.OK else None
        except (aiohttp.ClientError, TimeoutError):
            return None
