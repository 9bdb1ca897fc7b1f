"""The leader loop: campaign, run the queued retrains and the schedule, and resign on any failure to write."""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

import msgspec

from detnewton.api import WorkerStatus
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import run_until_first_exit
from detnewton.config.deployment import DeploymentConfig
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.reports import Outcome, Progress, RetrainState
from detnewton.nodes.coordinator.driver import IdentityChangedError, MachineDriver
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.expected_workers import ExpectedWorkers, read_expected_workers
from detnewton.nodes.coordinator.follow_up import list_partial_retrains, submit_follow_up
from detnewton.nodes.coordinator.operations import resolve_waiting_retrains
from detnewton.nodes.coordinator.reconciliation import reconcile_queue
from detnewton.nodes.coordinator.records import RetrainRecord
from detnewton.nodes.coordinator.return_watch import wait_for_return
from detnewton.nodes.coordinator.runner import RetrainRunner
from detnewton.nodes.coordinator.schedule import run_schedules
from detnewton.nodes.coordinator.stored_state import DocumentReader, read_queue
from detnewton.nodes.coordinator.term import UNAVAILABLE_ERRORS, LeaderTerm, TermEndedError
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.registry import ConnectedWorker
from detnewton.nodes.transport.runtime import defer_full_collections
from detnewton.observability.metrics import CoordinatorMetrics
from detnewton.retrain.instructions import Commit
from detnewton.retrain.messages import (
    Rejection,
    RejectionReason,
    Submission,
    WorkerMessage,
    list_senders,
    reject_contribution,
)
from detnewton.scheduler.planning import Planner
from detnewton.security.tokens import TokenVerifier
from detnewton.storage.archive.entry import Channel
from detnewton.storage.archive.errors import CommitDelayedError
from detnewton.storage.archive.head import read_head
from detnewton.storage.archive.log import VersionLog
from detnewton.storage.archive.service import History
from detnewton.storage.consensus.election import Leadership
from detnewton.storage.consensus.service import Consensus
from detnewton.storage.consensus.store import LocalReader

logger = logging.getLogger(__name__)

HEALTH_POLL_SECONDS = 0.2
CAMPAIGN_BACKOFF_SECONDS = 0.5
RETURN_WATCH_SECONDS = 30.0
COMMIT_PROBLEM_SECONDS = 30.0
MAX_ERROR_RESTART_COUNT = 2
ERROR_BACKOFF_SECONDS = 1.0
FULL_DISK_BACKOFF_SECONDS = 3.0


class LiveState(msgspec.Struct, frozen=True, kw_only=True):
    """What only the leader knows."""

    retrain_id: str | None
    progress: Progress | None
    """None while the active retrain is being started."""
    commit_problem: str
    workers: list[WorkerStatus] | None
    """Every expected worker, if they were requested."""
    schedule_problems: dict[str, str] = {}
    """By model: why its schedule cannot proceed."""
    is_inferred: bool = False
    """The leader holds its lease but has not answered, so this is what a follower knows."""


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
        self._commit_problem = ""
        self._commit_problem_time = 0.0
        self._config = config
        self._consensus = consensus
        self._history = history
        self._metrics = metrics
        self._schedule_problems: dict[str, str] = {}
        self._runner: RetrainRunner | None = None
        self._driver: MachineDriver | None = None
        self._planner = Planner()

    def handle_connect(self, worker: ConnectedWorker) -> None:
        if self.expected_workers:
            self.expected_workers.record_response(worker.identity.name)
        if self._driver:
            self._driver.connect_worker(worker.identity)

    def handle_disconnect(self, worker: ConnectedWorker) -> None:
        if self.term and self.expected_workers:
            self.expected_workers.record_disconnect(worker)
        if self.term and worker.identity.shard is None:
            self._planner.memory_limits.record_departure(worker.identity.name)
        if self._driver:
            self._driver.add_event(lambda members, _: members.disconnect_worker(worker.identity.name))

    def handle_message(self, message: WorkerMessage) -> Iterable[Rejection]:
        rejections: list[Rejection] = []
        if self.expected_workers:
            for worker in list_senders(message):
                self.expected_workers.record_response(worker)
        if self._driver:
            self._driver.add_event(lambda members, now: members.handle_message(message, now))
        elif isinstance(message, Submission):
            reason = RejectionReason.WRONG_RETRAIN if self.term else RejectionReason.NOT_LEADER
            rejections = [reject_contribution(entry, message.tag, reason) for entry in message.contributions]
        for rejection in rejections:
            self._metrics.record_rejection(rejection.reason)
        return rejections

    def get_commit_problem(self) -> str:
        """Return why this replica resigned or delayed a round, if that was recent and it has saved none since."""
        return self._commit_problem if time.monotonic() - self._commit_problem_time < COMMIT_PROBLEM_SECONDS else ""

    def count_reachable_workers(self) -> int:
        """A shard's workers count as one, since a standby adds no data, unless each site has its own files."""
        has_site_files = bool(self._config.snapshots.site_roots or self._config.snapshots.site_partition)
        identities = (worker.identity for worker in self.hub.get_workers())
        return len({(item.site if has_site_files else "", item.shard) if item.shard else item for item in identities})

    def get_live_state(self, includes_workers: bool) -> LiveState | None:
        """Return None unless this replica leads."""
        if self.term is None or self.expected_workers is None:
            return None
        runner = None if self._runner is None or self._runner.is_renewing else self._runner
        record = runner.record if runner else self.term.queue.get_active()
        progress = self._runner.get_progress() if self._runner else None
        return LiveState(
            retrain_id=record.id if record else None,
            progress=progress if runner else None,
            commit_problem=self.get_commit_problem(),
            workers=self.expected_workers.list_workers(progress) if includes_workers else None,
            schedule_problems=dict(self._schedule_problems),
        )

    async def run(self, log: VersionLog) -> None:
        """Runs until it is cancelled."""
        while True:
            while self._history.problem is not None:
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
        store = self._consensus.store
        reader = LocalReader(store)
        queue, workers, head = await asyncio.gather(
            read_queue(LocalReader(DocumentReader(log))), read_expected_workers(reader), read_head(reader)
        )
        latest = log.get_channel(Channel.HEAD)
        is_head_current = head.version == (latest.version if latest else 0)
        self.expected_workers = ExpectedWorkers(self.hub, store, leadership.fence, workers)
        term = LeaderTerm(leadership, store, log, queue, self._metrics, is_head_current)
        term.configured_markers = self._config.list_markers()
        await reconcile_queue(term, self._config)
        self.term = term
        self.term_starts.notify_waiters()
        try:
            await run_until_first_exit(
                leadership.wait_until_lost(),
                term.raise_when_ended(),
                self._raise_when_unhealthy(),
                self._consensus.separate_leaders(term.lock_queue),
                self._run_queue(term),
                resolve_waiting_retrains(term, self._config.snapshots),
                run_schedules(term, self._config, self._schedule_problems),
                self.expected_workers.run(),
                self.expected_workers.record_disconnect_revisions(term),
            )
        finally:
            term.end("this replica is no longer the leader")
            self.term, self._planner = None, Planner()
            self.hub.set_preload(None)
            self.hub.clear_references()

    async def _raise_when_unhealthy(self) -> None:
        while self._history.problem is None:
            await asyncio.sleep(HEALTH_POLL_SECONDS)
        raise TermEndedError(self._history.problem)

    async def _run_queue(self, term: LeaderTerm) -> None:
        """A retrain starts before its submission is saved. Its first commit follows that under the queue's lock."""
        planner, listed_records = self._planner, deque[RetrainRecord](maxlen=1)

        def start_early(record: RetrainRecord) -> None:
            listed_records.append(record)
            term.changes.notify_waiters()

        term.on_listed = start_early
        while True:
            if listed_records and term.is_active(listed := listed_records.pop()):
                await self._run_retrain(term, listed, planner)
                continue
            changed = term.changes.get_next_change()
            async with term.lock_queue() as queue:  # Under the lock, the queue holds only saved changes.
                record, snapshot = queue.get_active(), queue.control.schedule.preloaded_snapshot
            if record is not None:
                await self._run_retrain(term, record, planner)
                continue
            self._clear_commit_problem()
            self.hub.set_preload(Preload([snapshot], self._config.training.get_data_settings()) if snapshot else None)
            if retrain_id := await run_until_first_exit(
                self._find_returned_data(term, planner), _wait_for_change(changed)
            ):
                await submit_follow_up(term, retrain_id)

    async def _find_returned_data(self, term: LeaderTerm, planner: Planner) -> str | None:
        """Return the id of a partial retrain whose data has returned. The models take turns."""
        while partials := await list_partial_retrains(term, self._config.timing.deadline_seconds):
            for partial in partials:
                seconds = min(partial.deadline - time.time(), RETURN_WATCH_SECONDS if partials[1:] else math.inf)
                with suppress(TimeoutError), self._use_driver(planner) as driver:
                    async with asyncio.timeout(seconds):
                        with suppress(DetnewtonError):
                            if await wait_for_return(term, self._config, driver, partial):
                                return partial.record.id
                        await asyncio.sleep(RETURN_WATCH_SECONDS)  # The cause of the probe's end may pass.
        return await asyncio.Future[str]()

    @contextmanager
    def _use_driver(self, planner: Planner) -> Iterator[MachineDriver]:
        self._driver = MachineDriver(self.hub, planner, self._config.timing, self._metrics.record_rejection)
        try:
            with defer_full_collections():
                yield self._driver
        except IdentityChangedError as error:  # The retrain or the probe is still due, so it gets a new machine.
            logger.info("resuming from the last saved round", extra={"reason": str(error)})
        finally:
            self._driver = None
            self.hub.set_assignment(None)

    async def _run_retrain(self, term: LeaderTerm, record: RetrainRecord, planner: Planner) -> None:
        logger.info("retrain started", extra={"retrain": record.id, "snapshot": record.snapshot})
        try:
            await term.read_head_version()
            if not term.is_active(record):
                return
            term.check_publication(record)  # Its last commit checks again. This saves the rounds before that.
            with self._use_driver(planner) as driver:
                self._runner = RetrainRunner(term, self._config, record, driver, self._handle_commit)
                await self._runner.run()
        except UNAVAILABLE_ERRORS:
            raise
        except CommitDelayedError as error:
            await self._delay_retrain(term, record, error)
        except Exception as error:
            await _fail_retrain(term, record, error)
        finally:
            if self._runner and self.expected_workers:
                self.expected_workers.record_retrain_end(self._runner.get_progress())
            self._runner = None

    async def _delay_retrain(self, term: LeaderTerm, record: RetrainRecord, error: CommitDelayedError) -> None:
        """`record` stays queued, and resumes from its last saved round after the backoff."""
        logger.warning("round not saved", extra={"retrain": record.id, "reason": str(error)})
        self._commit_problem, self._commit_problem_time = str(error), time.monotonic()
        with suppress(TimeoutError):
            async with asyncio.timeout(FULL_DISK_BACKOFF_SECONDS):
                while term.is_active(record):
                    await term.changes.get_next_change().wait()
                self._clear_commit_problem()

    def _handle_commit(self, commit: Commit) -> None:
        """The reference that a retrain leaves goes out at once, so that the next one need not wait for it."""
        self._clear_commit_problem()
        if commit.model.converged and (digest := commit.reference_digest) and digest in commit.blobs:
            self.hub.set_reference(digest, commit.blobs[digest])

    def _clear_commit_problem(self) -> None:
        self._commit_problem = ""


async def _wait_for_change(changed: asyncio.Event) -> None:
    await changed.wait()


async def _fail_retrain(term: LeaderTerm, record: RetrainRecord, error: Exception) -> None:
    """An unexpected `error`, such as a lack of memory or of threads, may pass, so the retrain is first restarted."""
    reason = str(error) if isinstance(error, DetnewtonError) else f"internal error: {error!r}"
    outcome = Outcome(state=RetrainState.FAILED, reason=reason, is_input_error=isinstance(error, InputError))
    if not isinstance(error, InputError | ApiError):
        logger.error("retrain raised an exception", extra={"retrain": record.id}, exc_info=error)
    if not isinstance(error, DetnewtonError) and record.error_count < MAX_ERROR_RESTART_COUNT:
        await asyncio.sleep(ERROR_BACKOFF_SECONDS)
        async with term.lock_queue() as queue:
            if term.is_active(record):
                queue.restart_after_error(record.id, reason, await term.read_head_version())
                await term.save_changes()
    await term.finish_retrain(record, outcome)
