"""One leader term's copy of the stored state, and the only path by which it is written."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.errors import DetnewtonError
from detnewton.formats.reports import Outcome, RequestIdentity, RetrainState, RoundSummary
from detnewton.nodes.coordinator.admission import describe_published_model
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.listing_durations import ListingDurations
from detnewton.nodes.coordinator.publications import PublicationCache
from detnewton.nodes.coordinator.queue import RetrainQueue, convert_to_candidate
from detnewton.nodes.coordinator.records import RetrainRecord
from detnewton.nodes.coordinator.stored_state import DocumentReader, read_queue
from detnewton.nodes.coordinator.window import CatalogCache
from detnewton.observability.metrics import CoordinatorMetrics
from detnewton.retrain.instructions import Commit
from detnewton.retrain.silence import SilenceHistory
from detnewton.storage.archive.entry import Entry
from detnewton.storage.archive.errors import CommitRejectedError, HistoryUnavailableError
from detnewton.storage.archive.log import VersionLog
from detnewton.storage.consensus.election import Leadership
from detnewton.storage.consensus.store import Store, StoreError, TransactionTooLargeError

logger = logging.getLogger(__name__)


class TermEndedError(DetnewtonError):
    """This replica no longer leads."""


UNAVAILABLE_ERRORS = (StoreError, HistoryUnavailableError, CommitRejectedError, TermEndedError)
"""Failures of the replica or of the cluster, as opposed to those of one retrain or one request."""


class LeaderTerm:
    """Change the queue only inside `lock_queue`, and call one of the `save_*` methods before leaving it.

    A failed write may still be applied later, so it ends the term. The next term has a new fence, which excludes the
    write from then on, and reads the state from the store again. A write that is too large is never sent: it
    raises `ApiError`, and `queue` is replaced by the stored one.
    """

    def __init__(
        self,
        leadership: Leadership,
        store: Store,
        log: VersionLog,
        queue: RetrainQueue,
        metrics: CoordinatorMetrics,
        is_head_current: bool = False,
    ) -> None:
        self.epoch = leadership.epoch
        self.store = DocumentReader(log)
        self.log = log
        self.queue = queue
        self.changes = ChangeNotifier()
        """Notified after each saved change."""
        self.catalogs = CatalogCache()
        self.publications = PublicationCache(log)
        self.listing_durations = ListingDurations()
        self.silence_histories: dict[tuple[str, int], SilenceHistory] = {}
        """Of the retrains that have yielded, by id and attempt."""
        self.refused_follow_up_ids: set[str] = set()
        """The partial retrains whose automatic follow-ups cannot be queued."""
        self.configured_markers: frozenset[str] = frozenset()
        self.on_listed: Callable[[RetrainRecord], None] = lambda record: None
        """Called under the queue's lock with a retrain that has become the active one, before that is saved."""
        self._fence = leadership.fence
        self._metrics = metrics
        self._lock = asyncio.Lock()
        self._ended = asyncio.Event()
        self._end_reason = ""
        self._is_head_confirmed = is_head_current

    def end(self, reason: str) -> None:
        self._end_reason = self._end_reason or reason
        self._ended.set()

    async def raise_when_ended(self) -> None:
        await self._ended.wait()
        raise TermEndedError(self._end_reason)

    def is_active(self, record: RetrainRecord) -> bool:
        """Return whether this attempt of the retrain is at the head of the queue."""
        active = self.queue.get_active()
        return active is not None and (active.id, active.attempt) == (record.id, record.attempt)

    @asynccontextmanager
    async def lock_queue(self) -> AsyncIterator[RetrainQueue]:
        """Serialize writes, including the choice of the next version number."""
        async with self._lock:
            if self._ended.is_set():
                raise TermEndedError(self._end_reason)
            yield self.queue

    async def read_head_version(self) -> int:
        """Bring the log's head up to date. Only this term saves versions, so only the first call reads the store."""
        if not self._is_head_confirmed:
            await self.log.confirm_head()
            self._is_head_confirmed = True
        return await self.log.get_next_version() - 1

    def check_publication(self, record: RetrainRecord) -> None:
        """Raise `ApiError` unless the unfinished `record` may publish. The log's head must be up to date."""
        self.queue.check_publication(record.id, describe_published_model(self.log, record.model))

    async def save_changes(self) -> None:
        """Save the queue's changes. With none, this still confirms that the term is current."""
        writes = self.queue.take_writes()
        async with self._guard_write():
            await self.log.save_documents(writes, self._fence)

    async def finish_retrain(self, record: RetrainRecord, outcome: Outcome) -> None:
        """Save an `outcome` that has no version, unless `record` is no longer active. It takes the queue's lock."""
        async with self.lock_queue() as queue:
            if self.is_active(record):
                queue.finish(record.id, outcome, time.time())
                await self.save_changes()

    async def save_commit(self, commit: Commit, combine_seconds: float) -> None:
        """Save a version, its round and its retrain's outcome in one transaction."""
        started_at, now = time.monotonic(), time.time()
        summary = replace(commit.summary, timings=commit.summary.timings | {"combine": combine_seconds})
        record = self.queue.records[summary.retrain_id]
        if commit.outcome is not None and commit.outcome.state is RetrainState.PUBLISHED:
            self.check_publication(record)
        if commit.outcome is not None and not record.publish:
            commit = replace(commit, outcome=convert_to_candidate(commit.outcome))
        if commit.outcome is not None:
            request = RequestIdentity(
                record.request_id, record.content_digest, record.window_keys, record.change_digest
            )
            commit = replace(commit, outcome=replace(commit.outcome, request=request))
        self.queue.add_round(summary, now)
        if commit.outcome is not None:
            self.queue.finish(summary.retrain_id, commit.outcome, now)
        async with self._guard_write(UNAVAILABLE_ERRORS):
            try:
                await self.log.append_commit(
                    commit, self._fence, self.queue.take_writes(), record.model, is_candidate=not record.publish
                )
            except (*UNAVAILABLE_ERRORS, TransactionTooLargeError):
                raise
            except Exception:
                # The commit itself is invalid and would be in the next term too. Keep the term, to fail the retrain.
                self.queue = await read_queue(self.store)
                raise
            self._report_round(summary, time.monotonic() - started_at)

    async def save_renewal(self, commit: Commit, model_name: str, combine_seconds: float) -> None:
        """Save the round that renews the reference of the model's published retrain. The queue does not change."""
        started_at = time.monotonic()
        async with self._guard_write(UNAVAILABLE_ERRORS):
            await self.log.append_commit(commit, self._fence, model_name=model_name)
        summary = replace(commit.summary, timings=commit.summary.timings | {"combine": combine_seconds})
        self._report_round(summary, time.monotonic() - started_at)

    async def save_republication(self, source_version: int, source: RetrainRecord) -> Entry:
        """Publish the model of `source_version` as the next version; `source` is its retrain."""
        replaced = describe_published_model(self.log, source.model)

        def get_writes(version: int) -> dict[str, bytes | None]:
            self.queue.republish(source, version, time.time(), replaced.retrain_id if replaced else "")
            return self.queue.take_writes()

        async with self._guard_write():
            entry = await self.log.republish_version(source_version, self._fence, writes=get_writes)
        logger.info("model republished", extra={"version": entry.version, "source_version": source_version})
        return entry

    @asynccontextmanager
    async def _guard_write(self, fatal_errors: tuple[type[Exception], ...] = (Exception,)) -> AsyncIterator[None]:
        refusal = None
        try:
            try:
                yield
            except TransactionTooLargeError as error:
                self.queue, refusal = await read_queue(self.store), error
        except BaseException as error:
            if isinstance(error, (asyncio.CancelledError, *fatal_errors)):
                self.end(str(error) or repr(error))
            raise
        if refusal is not None:
            raise ApiError(ErrorCode.TOO_LARGE, f"the change is too large to be stored: {refusal}") from refusal
        for record in self.queue.take_finished():
            self._report_finished(record)
        self.changes.notify_waiters()

    def _report_round(self, summary: RoundSummary, commit_seconds: float) -> None:
        self._metrics.record_round(summary, commit_seconds)
        fields = {"retrain": summary.retrain_id, "round": summary.round_number, "version": summary.version}
        seconds = {stage: round(value, 4) for stage, value in (summary.timings | {"commit": commit_seconds}).items()}
        logger.info(
            "round saved", extra=fields | {"kind": summary.kind, "coverage": summary.coverage, "seconds": seconds}
        )

    def _report_finished(self, record: RetrainRecord) -> None:
        duration_seconds = max(0.0, time.time() - record.submitted_at)
        self._metrics.record_outcome(Outcome(state=record.state, reason=record.reason), duration_seconds)
        fields = {"retrain": record.id, "model": record.model, "snapshot": record.snapshot, "state": record.state}
        fields["reason"] = record.reason
        logger.info("retrain finished", extra=fields | {"version": record.version, "seconds": duration_seconds})
