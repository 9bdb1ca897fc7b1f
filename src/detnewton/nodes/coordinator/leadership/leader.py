"""The leader loop: campaign, run the queued retrains and the schedule, and resign on any failure to write."""

import asyncio
import logging
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from operator import attrgetter

import msgspec

from detnewton.api import WorkerStatus
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import run_until_first_exit, start_task, wait_for_first
from detnewton.config.deployment import DeploymentConfig, reserve_columns
from detnewton.control.commands import AbandonAttempt, FailAttempt, RetryAttempt
from detnewton.control.documents import StateDecoder
from detnewton.control.errors import LowerCoverageError, StaleRoundError
from detnewton.control.labels import list_reserved_columns
from detnewton.control.planning import Observations, list_partial_retrains, list_queue
from detnewton.control.state import ClusterState, Retrain, TrainingRequest
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import encode_value
from detnewton.formats.reports import Outcome, Progress, RetrainState
from detnewton.nodes.coordinator.inputs.shard_listings import ShardLister
from detnewton.nodes.coordinator.inputs.snapshot_watch import watch_snapshots
from detnewton.nodes.coordinator.leadership.clocks import PeerClocks
from detnewton.nodes.coordinator.leadership.expected_workers import ExpectedWorkers
from detnewton.nodes.coordinator.leadership.schedule import run_schedules
from detnewton.nodes.coordinator.leadership.startup import load_state
from detnewton.nodes.coordinator.leadership.term import UNAVAILABLE_ERRORS, LeaderTerm, TermEndedError
from detnewton.nodes.coordinator.retrains.correction_watch import watch_corrections
from detnewton.nodes.coordinator.retrains.driver import IdentityChangedError, MachineDriver
from detnewton.nodes.coordinator.retrains.drivers import Drivers
from detnewton.nodes.coordinator.retrains.return_watch import wait_for_return
from detnewton.nodes.coordinator.retrains.runner import RetrainRunner
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.registry import ConnectedWorker
from detnewton.nodes.transport.runtime import defer_full_collections
from detnewton.observability.metrics import CoordinatorMetrics
from detnewton.security.tokens import TokenVerifier
from detnewton.storage.consensus.election import Leadership
from detnewton.storage.consensus.service import Consensus
from detnewton.storage.errors import CommitDelayedError
from detnewton.storage.log.service import History
from detnewton.storage.log.version_log import VersionLog
from detnewton.training.retrain.instructions import Commit
from detnewton.training.retrain.messages import (
    ListingReport,
    Rejection,
    RejectionReason,
    Submission,
    WorkerMessage,
    list_senders,
    reject_contribution,
)

logger = logging.getLogger(__name__)

HEALTH_POLL_SECONDS = 0.2
CAMPAIGN_BACKOFF_SECONDS = 0.5
RETURN_WATCH_SECONDS = 30.0
COMMIT_PROBLEM_SECONDS = 30.0
ERROR_BACKOFF_SECONDS = 1.0
FULL_DISK_BACKOFF_SECONDS = 3.0


class LiveState(msgspec.Struct, frozen=True, kw_only=True):
    """What only the leader knows."""

    running: dict[str, Progress | None]
    """By retrain id, in the order of the queue. None while the retrain is being started."""
    commit_problem: str
    workers: list[WorkerStatus] | None
    """Every expected worker, if they were requested."""
    schedule_problems: dict[str, str] = {}
    """By model: why its schedule cannot proceed."""
    commit_delays: dict[str, str] = {}
    """By retrain id: why its last round fitted on no majority of the disks."""
    is_inferred: bool = False
    """The leader holds its lease but has not answered, so this is what a follower knows."""

    @property
    def retrain_id(self) -> str | None:
        return next(iter(self.running), None)

    @property
    def progress(self) -> Progress | None:
        return next(iter(self.running.values()), None)


class Leader:
    """Exists on every replica, and is the hub's listener. `term` is set while this replica leads."""

    def __init__(
        self,
        config: DeploymentConfig,
        consensus: Consensus,
        history: History,
        verifier: TokenVerifier,
        metrics: CoordinatorMetrics,
    ) -> None:
        self.hub = Hub(verifier, self)
        self.term: LeaderTerm | None = None
        self.expected_workers: ExpectedWorkers | None = None
        """Of the current or last term."""
        self.term_starts = ChangeNotifier()
        self.decoder = StateDecoder()
        self.peer_clocks = PeerClocks()
        self._commit_problem = ""
        self._commit_problem_time = 0.0
        self._commit_delays: dict[str, str] = {}
        self._config = config
        self._consensus = consensus
        self._history = history
        self._metrics = metrics
        self._schedule_problems: dict[str, str] = {}
        self._runners: dict[str, RetrainRunner] = {}
        """By retrain id."""
        self._drivers = Drivers(self.hub, config.timing, metrics.record_rejection, metrics.record_root_read)
        self._shard_lister = ShardLister(
            lambda: (worker.identity for worker in self.hub.get_workers()), self.hub.send_listing_request, config.timing
        )
        self._attempt_ends = ChangeNotifier()
        self._announcement: Preload | None = None
        """The last one of `_announce_request`. A snapshot is listed repeatedly while its retrain waits."""
        self._early_departures: list[ConnectedWorker] | None = None
        """While a term reads its state: the workers that have disconnected since the election."""

    def handle_connect(self, worker: ConnectedWorker) -> None:
        if self.expected_workers:
            self.expected_workers.record_response(worker.identity.name)
        self._drivers.connect_worker(worker.identity)

    def handle_disconnect(self, worker: ConnectedWorker) -> None:
        if self.term and self.expected_workers:
            self.expected_workers.record_disconnect(worker)
        elif self._early_departures is not None:
            self._early_departures.append(worker)
        self._drivers.disconnect_worker(worker.identity)

    def handle_message(self, message: WorkerMessage) -> Iterable[Rejection]:
        rejections: list[Rejection] = []
        if self.expected_workers:
            for worker in list_senders(message):
                self.expected_workers.record_response(worker)
        if isinstance(message, ListingReport):
            self._shard_lister.handle_report(message)
            return rejections
        if not self._drivers.deliver_message(message) and isinstance(message, Submission):
            reason = RejectionReason.WRONG_RETRAIN if self.term else RejectionReason.NOT_LEADER
            rejections = [reject_contribution(entry, message.tag, reason) for entry in message.contributions]
        for rejection in rejections:
            self._metrics.record_rejection(rejection.reason)
        return rejections

    @property
    def peer_count(self) -> int:
        return len(self._consensus.peer_urls)

    def get_commit_problem(self) -> str:
        """Return why this replica resigned, if that was recent and it has saved no round since."""
        return self._commit_problem if time.monotonic() - self._commit_problem_time < COMMIT_PROBLEM_SECONDS else ""

    def list_reachable_workers(self) -> frozenset[int]:
        """Return a hash for each. A shard's workers share one, unless each site has its own files.

        A designated worker has a second one, because no standby can list its files.
        """
        has_site_files = bool(self._config.snapshots.site_roots or self._config.snapshots.site_partition)
        identities = [worker.identity for worker in self.hub.get_workers()]
        keys = [(item.site if has_site_files else "", item.shard) if item.shard else item for item in identities]
        keys += [item for item in identities if item.is_designated]
        return frozenset(zlib.crc32(encode_value(key)) for key in keys)

    def get_live_state(self, includes_workers: bool) -> LiveState | None:
        """Return None unless this replica leads."""
        if self.term is None or self.expected_workers is None:
            return None
        reports = {key: runner.get_progress() for key, runner in self._runners.items()}
        queue = list_queue(self.term.state, self._config)
        running: dict[str, Progress | None] = {
            item.id: None for item in queue if item.attempt.state is RetrainState.RUNNING
        }
        running |= {key: reports[key] for key, runner in self._runners.items() if not runner.is_renewing}
        progress = next(filter(None, [*running.values(), *reports.values()]), None)
        return LiveState(
            running=running,
            commit_problem=self.get_commit_problem(),
            workers=self.expected_workers.list_workers(progress) if includes_workers else None,
            schedule_problems=dict(self._schedule_problems),
            commit_delays=dict(self._commit_delays),
        )

    async def run(self, log: VersionLog) -> None:
        """Runs until it is cancelled."""
        while True:
            while self._history.leadership_problem is not None:
                await asyncio.sleep(HEALTH_POLL_SECONDS)
            async with self._consensus.election.acquire_leadership() as leadership:
                logger.info("elected as the leader", extra={"epoch": leadership.epoch})
                self._metrics.record_election()
                try:
                    await self._run_term(leadership, log)
                    logger.warning("leadership lost", extra={"epoch": leadership.epoch})
                except Exception as error:
                    is_expected = isinstance(error, DetnewtonError)
                    self._commit_problem = str(error) if is_expected else repr(error)
                    self._commit_problem_time = time.monotonic()
                    logger.warning("resigning", extra={"reason": self._commit_problem}, exc_info=not is_expected)
            await asyncio.sleep(CAMPAIGN_BACKOFF_SECONDS)

    async def _run_term(self, leadership: Leadership, log: VersionLog) -> None:
        self._early_departures = []
        try:
            await self._consensus.read_membership()
            state = await load_state(self._consensus.store, log, leadership.fence, self._config, self.decoder)
            term = LeaderTerm(leadership, log, state, self._config, self._metrics, self.peer_clocks, self._shard_lister)
            self.expected_workers = ExpectedWorkers(self.hub, term)
            term.lister.on_announcement = partial(self._announce_request, term)
            await term.execute_plan()
            for worker in self._early_departures:
                self.expected_workers.record_disconnect(worker)
        finally:
            self._early_departures = None
        self.term = term
        self.term_starts.notify_waiters()
        try:
            await run_until_first_exit(
                leadership.wait_until_lost(),
                term.raise_when_ended(),
                self._raise_when_unhealthy(),
                self._consensus.separate_leaders(term.lock_writes),
                term.run_for_each(
                    lambda: [item.target for item in list_queue(term.state, self._config)],
                    partial(self._run_target, term),
                ),
                self._watch_partial_retrains(term),
                self._send_preloads(term),
                watch_corrections(term),
                watch_snapshots(term),
                run_schedules(term, self._schedule_problems),
                self.expected_workers.run(),
            )
        finally:
            term.end("this replica is no longer the leader")
            self.term = None
            self._drivers.reset()
            self._commit_delays.clear()
            self.hub.set_preload(None)
            self.hub.clear_references()

    async def _raise_when_unhealthy(self) -> None:
        while self._history.leadership_problem is None:
            await asyncio.sleep(HEALTH_POLL_SECONDS)
        raise TermEndedError(self._history.leadership_problem)

    async def _run_target(self, term: LeaderTerm, target: tuple[str, bool]) -> None:
        """Run the attempts of one model, or of its candidates, until this is cancelled."""
        while True:
            changed = term.changes.get_next_change()
            if running := [retrain for retrain in term.state.list_running() if retrain.target == target]:
                await self._run_attempt(term, running[0])
                self._attempt_ends.notify_waiters()
            else:
                await changed.wait()

    async def _send_preloads(self, term: LeaderTerm) -> None:
        """An assignment cancels the hint, so it is repeated whenever the workers become idle."""
        while True:
            snapshot, ended = term.state.preloaded_snapshot, self._attempt_ends.get_next_change()
            if not (self._runners or term.state.list_running()):
                self._clear_commit_problem()
                settings = self._config.training.get_data_settings()
                self.hub.set_preload(Preload([snapshot], settings) if snapshot else None)
            await wait_for_first(ended.wait(), _wait_for_change(term, attrgetter("preloaded_snapshot"), snapshot))

    def _announce_request(self, term: LeaderTerm, request: TrainingRequest) -> None:
        """Let idle workers load their own files of the request's snapshot while the leader seals and plans it."""
        if term is not self.term or self._runners or term.state.list_running() or term.state.preloaded_snapshot:
            return
        reserved_columns = set(list_reserved_columns(term.state, self._config, request))
        settings = reserve_columns(request.settings, reserved_columns).get_data_settings()
        if (preload := Preload([request.snapshot.name], settings)) != self._announcement:
            self._announcement = preload
            self.hub.set_preload(preload)

    async def _watch_partial_retrains(self, term: LeaderTerm) -> None:
        """Each has a probe of its own, so one whose data stays absent delays no other's follow-up."""
        probes: dict[asyncio.Task[bool], Retrain] = {}

        def list_partials(state: ClusterState) -> list[Retrain]:
            return list_partial_retrains(state, self._config, time.time())

        async def wait_for_probe() -> None:
            await (asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED) if probes else asyncio.Future())

        try:
            while True:
                partials = list_partials(term.state)
                for task in [task for task, retrain in probes.items() if retrain not in partials]:
                    del probes[task]
                    task.cancel()
                added = [retrain for retrain in partials if retrain not in probes.values()]
                probes |= {start_task(self._find_returned_data(term, retrain)): retrain for retrain in added}
                await wait_for_first(wait_for_probe(), _wait_for_change(term, list_partials, partials))
                finished = {task: probes.pop(task) for task in list(probes) if task.done()}
                if returned_ids := {retrain.id for task, retrain in finished.items() if task.result()}:
                    await term.execute_plan(Observations(returned_ids=returned_ids))
        finally:
            for task in probes:
                task.cancel()

    async def _find_returned_data(self, term: LeaderTerm, retrain: Retrain) -> bool:
        """Return whether the data that `retrain` lacks has returned before its deadline."""
        with suppress(TimeoutError):
            async with asyncio.timeout(retrain.requested_at + self._config.timing.deadline_seconds - time.time()):
                while retrain.id in self._runners:  # Its renewal has the same id, by which messages are routed.
                    await self._attempt_ends.get_next_change().wait()
                while True:
                    with self._use_driver(retrain) as driver:
                        try:
                            if await wait_for_return(term, driver, retrain):
                                return True
                        except DetnewtonError as error:
                            fields = {"retrain": retrain.id, "reason": str(error)}
                            logger.warning("cannot probe for returned data", extra=fields)
                        await asyncio.sleep(RETURN_WATCH_SECONDS)  # The cause of the probe's end may pass.
        return False

    @contextmanager
    def _use_driver(self, retrain: Retrain) -> Iterator[MachineDriver]:
        priority = self._config.get_priority(*retrain.target)
        try:
            with defer_full_collections(), self._drivers.open_driver(retrain.request.model, priority) as driver:
                yield driver
        except IdentityChangedError as error:  # The retrain or the probe is still due, so it gets a new machine.
            logger.info("resuming from the last saved round", extra={"reason": str(error)})

    async def _run_attempt(self, term: LeaderTerm, retrain: Retrain) -> None:
        fields = {"retrain": retrain.id, "snapshot": retrain.request.snapshot.name, "attempt": retrain.attempt_ordinal}
        logger.info("retrain started", extra=fields)
        try:
            with self._use_driver(retrain) as driver:
                admission = self._drivers.admission
                self._runners[retrain.id] = RetrainRunner(term, retrain, driver, self._handle_commit, admission)
                await self._runners[retrain.id].run()
        except UNAVAILABLE_ERRORS:
            raise
        except CommitDelayedError as error:
            await self._delay_retrain(term, retrain, error)
        except StaleRoundError as error:  # The attempt itself is intact, and continues from its last saved round.
            logger.error("round not saved", extra={"retrain": retrain.id, "reason": str(error)})
        except Exception as error:
            await _end_attempt(term, retrain, error)
        finally:
            if not term.is_running(retrain):
                self._commit_delays.pop(retrain.id, None)
            if (runner := self._runners.pop(retrain.id, None)) and self.expected_workers:
                self.expected_workers.record_retrain_end(runner.get_progress())

    async def _delay_retrain(self, term: LeaderTerm, retrain: Retrain, error: CommitDelayedError) -> None:
        """`retrain` stays queued, and resumes from its last saved round after the backoff."""
        logger.warning("round not saved", extra={"retrain": retrain.id, "reason": str(error)})
        self._commit_delays[retrain.id] = str(error)
        with suppress(TimeoutError):
            async with asyncio.timeout(FULL_DISK_BACKOFF_SECONDS):
                while term.is_running(retrain):
                    await term.changes.get_next_change().wait()

    def _handle_commit(self, commit: Commit) -> None:
        """The reference that a retrain leaves goes out at once, so that the next one need not wait for it."""
        self._clear_commit_problem()
        self._commit_delays.pop(commit.summary.retrain_id, None)
        if commit.model.converged and (digest := commit.reference_digest) and digest in commit.blobs:
            self.hub.set_reference(digest, commit.blobs[digest])

    def _clear_commit_problem(self) -> None:
        self._commit_problem = ""


async def _wait_for_change(term: LeaderTerm, get_watched: Callable[[ClusterState], object], value: object) -> None:
    while get_watched(term.state) == value:
        await term.changes.get_next_change().wait()


async def _end_attempt(term: LeaderTerm, retrain: Retrain, error: Exception) -> None:
    key = retrain.id, retrain.attempt.number
    if isinstance(error, LowerCoverageError):
        await term.execute_command(AbandonAttempt(*key, str(error)))
        return
    logger.error("retrain raised an exception", extra={"retrain": retrain.id}, exc_info=error)
    if isinstance(error, DetnewtonError):
        await term.execute_command(FailAttempt(*key, Outcome(state=RetrainState.FAILED, reason=str(error))))
    else:
        await asyncio.sleep(ERROR_BACKOFF_SECONDS)
        await term.execute_command(RetryAttempt(*key, f"internal error: {error!r}"))
