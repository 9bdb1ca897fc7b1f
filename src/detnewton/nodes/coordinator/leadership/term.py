"""One leader term's control state, and the only path by which it is saved."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager
from typing import TypeVar

from msgspec.structs import replace

from detnewton.concurrency.locks import PriorityLock
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import start_task
from detnewton.config.deployment import DeploymentConfig
from detnewton.control import commands
from detnewton.control.attempts import decide_outcome
from detnewton.control.documents import encode_changes
from detnewton.control.planning import Observations, apply_plan
from detnewton.control.state import ClusterState, Retrain
from detnewton.control.transitions import apply_command
from detnewton.errors import DetnewtonError
from detnewton.formats.reports import Outcome, RetrainState, RoundSummary
from detnewton.nodes.coordinator.inputs.listing import WindowLister
from detnewton.nodes.coordinator.inputs.shard_listings import ShardLister
from detnewton.nodes.coordinator.leadership.clocks import PeerClocks
from detnewton.nodes.coordinator.reporting.retrain_lookup import summarize_round
from detnewton.observability.metrics import CoordinatorMetrics
from detnewton.storage.consensus.election import Leadership
from detnewton.storage.consensus.store import Condition, StoreError
from detnewton.storage.errors import CommitRejectedError, HistoryUnavailableError
from detnewton.storage.log.entry import Entry
from detnewton.storage.log.version_log import VersionLog
from detnewton.training.retrain.instructions import Commit
from detnewton.training.retrain.silence import SilenceHistory

logger = logging.getLogger(__name__)

T = TypeVar("T")

_NO_OBSERVATIONS = Observations()


class TermEndedError(DetnewtonError):
    """This replica no longer leads."""


UNAVAILABLE_ERRORS = (StoreError, HistoryUnavailableError, CommitRejectedError, TermEndedError)
"""Failures of the replica or of the cluster, as opposed to those of one retrain or one request."""


class LeaderTerm:
    """Call the `save_*` methods inside `lock_writes`. Each also applies what `plan_commands` then decides.

    A failed write may still be applied later, so it ends the term. The next term has a new fence, which excludes the
    write from then on, and reads the state from the log again.
    """

    def __init__(
        self,
        leadership: Leadership,
        log: VersionLog,
        state: ClusterState,
        config: DeploymentConfig,
        metrics: CoordinatorMetrics,
        peer_clocks: PeerClocks,
        shard_lister: ShardLister,
    ) -> None:
        self.epoch = leadership.epoch
        self.log = log
        self.state = state
        """Outside `lock_writes`, it may have a change that is still being saved. Clients are never shown it."""
        self.saved_state = state
        self.config = config
        self.peer_clocks = peer_clocks
        self.changes = ChangeNotifier()
        self.lister = WindowLister(config, log)
        self.shard_lister = shard_lister
        self.silence_histories: dict[tuple[str, int], SilenceHistory] = {}
        """Of the attempts that have yielded, by retrain id and attempt number."""
        self.requested_ids: set[str] = set()
        """The running retrains that a client has requested since their files were last checked."""
        self.searching_models: set[str] = set()
        """Those whose schedule has found no snapshot in its latest search of the root, or has not finished it."""
        self._fence = leadership.fence
        self._metrics = metrics
        self._lock = PriorityLock()
        self._ended = asyncio.Event()
        self._end_reason = ""

    @property
    def fence(self) -> Condition:
        return self._fence

    def end(self, reason: str) -> None:
        self._end_reason = self._end_reason or reason
        self._ended.set()

    async def raise_when_ended(self) -> None:
        await self._ended.wait()
        raise TermEndedError(self._end_reason)

    def is_running(self, retrain: Retrain) -> bool:
        """Return whether the attempt of `retrain` is still the one to run."""
        current = self.state.find_attempt(retrain.id, retrain.attempt.number)
        return current is not None and current.attempt.state is RetrainState.RUNNING

    @asynccontextmanager
    async def lock_writes(
        self, target: tuple[str, bool] | None = None, *, is_request: bool = False
    ) -> AsyncIterator[None]:
        """Serialize writes, including the choice of the next version number.

        A write for `target` waits with that target's priority, and any other write with the highest. A request
        precedes the rounds of its priority, because its client has a timeout.
        """
        priority = self.config.get_priority(*target) + is_request / 2 if target else math.inf
        async with self._lock.acquire_lock(priority):
            if self._ended.is_set():
                raise TermEndedError(self._end_reason)
            yield

    async def run_for_each(self, list_keys: Callable[[], Iterable[T]], run: Callable[[T], Awaitable[None]]) -> None:
        """Keep one task for each distinct key of `list_keys`, until this is cancelled. An exception ends the term."""

        async def run_guarded(key: T) -> None:
            try:
                await run(key)
            except Exception as error:
                self.end(str(error) or repr(error))

        tasks: dict[T, asyncio.Task[None]] = {}
        try:
            while True:
                changed = self.changes.get_next_change()
                tasks = {key: task for key, task in tasks.items() if not task.done()}
                for key in list_keys():
                    if key not in tasks:
                        tasks[key] = start_task(run_guarded(key))
                await changed.wait()
        finally:
            for task in tasks.values():
                task.cancel()

    async def execute_command(self, command: commands.Command) -> ClusterState:
        async with self.lock_writes():
            await self.save_command(command)
            return self.state

    async def execute_plan(
        self, observations: Observations = _NO_OBSERVATIONS, target: tuple[str, bool] | None = None
    ) -> None:
        async with self.lock_writes(target):
            if (state := apply_plan(self.state, observations, self.config, time.time())) is not self.state:
                await self._save_state(state)

    async def confirm_leadership(self) -> None:
        """Raise one of `UNAVAILABLE_ERRORS` unless the term is current."""
        async with self.lock_writes():
            await self._save_state(self.state)

    async def save_command(self, command: commands.Command) -> None:
        """If `command` changes nothing, this still confirms that the term is current."""
        await self._save_state(self._compute_state(command))

    async def save_commit(
        self, retrain: Retrain, commit: Commit, combine_seconds: float, seal_digest: str = ""
    ) -> None:
        """Save a version, its round and its attempt's outcome in one commit.

        Raise `StaleRoundError` unless `retrain.attempt` is unfinished, and its `version` is still the stored one.
        """
        started_at, coverage = time.monotonic(), commit.model.coverage
        summary = replace(commit.summary, timings=commit.summary.timings | {"combine": combine_seconds})
        overview, attempt = summarize_round(summary, time.time()), retrain.attempt
        command = commands.CommitRound(
            retrain.id, attempt.number, overview, commit.outcome, coverage, attempt.version, seal_digest
        )
        state, request = self._compute_state(command), retrain.request
        if commit.outcome is not None:
            commit = replace(commit, outcome=decide_outcome(self.state, retrain.id, commit.outcome, coverage))
        writes = encode_changes(self.state, state)
        write = self.log.append_commit(commit, self._fence, writes, request.model, is_candidate=not request.publish)
        await self._guard_write(write, self.state, state)
        self._report_round(summary, time.monotonic() - started_at)

    async def save_renewal(self, commit: Commit, model_name: str, combine_seconds: float) -> None:
        """Save the round that renews the reference of the model's published retrain. The state does not change."""
        started_at = time.monotonic()
        write = self.log.append_commit(commit, self._fence, model_name=model_name)
        await self._guard_write(write, self.state, self.state)
        summary = replace(commit.summary, timings=commit.summary.timings | {"combine": combine_seconds})
        self._report_round(summary, time.monotonic() - started_at)

    async def save_republication(self, command: commands.PublishVersion) -> Entry:
        state = self._compute_state(command)
        write = self.log.republish_version(command.named_version, self._fence, encode_changes(self.state, state))
        entry = await self._guard_write(write, self.state, state)
        logger.info("model republished", extra={"version": entry.version, "source_version": command.named_version})
        return entry

    async def save_deletion(self, command: commands.DeleteModel) -> None:
        state = self._compute_state(command)
        write = self.log.remove_model(command.model, self._fence, encode_changes(self.state, state))
        await self._guard_write(write, self.state, state)

    async def save_pruning(self, before: int) -> tuple[int, int]:
        return await self._guard_write(self.log.coefficients.prune_files(before, self._fence), self.state, self.state)

    def _compute_state(self, command: commands.Command) -> ClusterState:
        now = time.time()
        return apply_plan(apply_command(self.state, command, self.config, now), _NO_OBSERVATIONS, self.config, now)

    async def _save_state(self, state: ClusterState) -> None:
        """An attempt starts while its start is saved. Its first commit follows that one under the lock."""
        stored, self.state = self.state, state
        self.changes.notify_waiters()
        await self._guard_write(self.log.save_documents(encode_changes(stored, state), self._fence), stored, state)

    async def _guard_write(self, write: Awaitable[T], stored: ClusterState, state: ClusterState) -> T:
        try:
            result = await write
        except BaseException as error:
            # After any other error, nothing was saved, and the next term could not save it either.
            if isinstance(error, (asyncio.CancelledError, *UNAVAILABLE_ERRORS)):
                self.end(str(error) or repr(error))
            state = stored
            raise
        finally:
            self.state = self.saved_state = state
            self.changes.notify_waiters()
        for retrain in stored.list_unfinished():
            if (current := state.retrains.get(retrain.id)) and current.is_finished:
                self._report_finished(current, retrain.attempt.number)
        return result

    def _report_round(self, summary: RoundSummary, commit_seconds: float) -> None:
        self._metrics.record_round(summary, commit_seconds)
        fields = {"retrain": summary.retrain_id, "round": summary.round_number, "version": summary.version}
        seconds = {stage: round(value, 4) for stage, value in (summary.timings | {"commit": commit_seconds}).items()}
        logger.info(
            "round saved", extra=fields | {"kind": summary.kind, "coverage": summary.coverage, "seconds": seconds}
        )

    def _report_finished(self, retrain: Retrain, attempt_number: int) -> None:
        request, attempt = retrain.request, retrain.attempt
        fields = {"retrain": retrain.id, "model": request.model, "snapshot": request.snapshot.name}
        if attempt.number != attempt_number:
            logger.info("attempt discarded", extra=fields | {"attempt": attempt_number - retrain.attempt_offset})
            return
        duration_seconds = max(0.0, time.time() - attempt.submitted_at)
        self._metrics.record_outcome(Outcome(state=attempt.state, reason=attempt.reason), duration_seconds)
        fields |= {"state": attempt.state, "reason": attempt.reason}
        logger.info("retrain finished", extra=fields | {"version": attempt.version, "seconds": duration_seconds})
