"""Classifies the workers of an open round, and from them each split: will it be reported, and when."""

import enum
import math
from collections import defaultdict
from itertools import chain

import numpy as np
from detnewton.retrain.messages import PROGRESS_INTERVAL_SECONDS
from detnewton.retrain.projection import MAX_SLOWNESS, Projection, compute_lower_median
from detnewton.retrain.readers import Readers
from detnewton.retrain.round import Round
from detnewton.retrain.workers import Worker

from detnewton.formats.settings import TimingSettings

SILENCE_SECONDS = 5 * PROGRESS_INTERVAL_SECONDS


class SplitStatus(enum.IntEnum):
    """With several owners, the highest value counts."""

    UNAVAILABLE = 0
    """No usable worker has it, or its owner has failed to read it."""
    OVERDUE = 1
    """Its owner has been silent for `straggler_timeout_seconds`, or cannot finish by the deadline."""
    DEFERRED = 2
    """Its owner received it after answering, and will report it for the next request."""
    LATE = 3
    EXPECTED = 4
    """Its owner reports progress at an ordinary speed."""
    COVERED = 5


class LivenessMonitor:
    def __init__(self, readers: Readers, timing: TimingSettings, deadline: float) -> None:
        self._readers = readers
        self._timing = timing
        self._deadline = deadline
        self._timeout_factor = 1.0
        self._has_found_silence = False
        self._latencies: dict[Worker, float] = {}
        self._request_time = self._check_time = self._resume_time = -math.inf

    def start_request(self, is_reopened: bool, now: float) -> None:
        # A move may reopen the round, whose new replies may be late in turn, so the timeouts must outgrow any delay.
        self._timeout_factor = self._timeout_factor * (4.0 if self._has_found_silence else 1.0) if is_reopened else 1.0
        self._has_found_silence = False
        self._request_time, self._latencies = now, {}

    def record_response(self, worker: Worker, now: float) -> None:
        """`worker` has sent a report or an answer for the open round."""
        self._latencies.setdefault(worker, now - self._request_time)

    def mark_silent_workers(self, now: float) -> None:
        """A worker is silent only by comparison: while no peer has responded, the leader may be the one cut off."""
        if now - self._check_time > SILENCE_SECONDS / 2:
            self._resume_time = now  # The leader itself was paused, and has messages to read.
        self._check_time = now
        if not self._latencies or now - self._resume_time <= SILENCE_SECONDS / 2:
            return
        timeout = max(SILENCE_SECONDS, 2 * compute_lower_median(np.fromiter(self._latencies.values(), float)))
        reply_timeout = max(timeout, self._timing.disconnect_grace_seconds)
        # Splits with another reader are moved before they could be excluded as overdue.
        limit = 0.75 * self._timing.straggler_timeout_seconds
        timeout, reply_timeout = (min(self._timeout_factor * value, limit) for value in (timeout, reply_timeout))
        for worker in self._readers.workers:
            if (silence := now - worker.silent_since) > timeout and not (worker.is_silent or worker.is_blocked):
                worker.is_silent = bool(worker.splits) and (silence > reply_timeout or not worker.has_completed)
                self._has_found_silence |= worker.is_silent

    def classify_splits(self, current: Round, projection: Projection, now: float) -> np.ndarray:
        table, readers = self._readers.table, self._readers
        groups: dict[SplitStatus, list[list[int]]] = defaultdict(list)
        unlisted_statuses = []
        finish_times, is_slow = projection.finish_times.tolist(), (projection.least_slowness > MAX_SLOWNESS).tolist()
        for worker in readers.workers:
            if worker.is_connected and worker.inventory is None:
                is_overdue = now > min(
                    self._deadline, worker.connection_changed_at + self._timing.straggler_timeout_seconds
                )
                status = SplitStatus.OVERDUE if is_overdue else SplitStatus.LATE
                groups[status] += [table.shard_splits[index] for index in readers.worker_shards.get(worker, ())]
                groups[status].append(worker.splits)
                unlisted_statuses += [status] * worker.is_pool_member
            elif worker.is_usable and worker.splits:
                status = self._classify_worker(worker, is_slow[worker.index], finish_times[worker.index], now)
                groups[status].append(
                    [i for i in worker.splits if i not in worker.failures] if worker.failures else worker.splits
                )
        statuses = np.zeros(len(table), np.int8)
        for status, lists in sorted(groups.items()):
            statuses[np.fromiter(chain.from_iterable(lists), np.intp)] = status
        self._classify_placeholders(statuses)
        if unlisted_statuses:
            # A pool's worker whose inventory is outstanding may be the only reader of a split.
            is_unread = (statuses == SplitStatus.UNAVAILABLE) & ~table.build_mask(readers.failures)
            statuses[is_unread] = max(unlisted_statuses)
        statuses[table.build_mask(current.collector.covered_splits)] = SplitStatus.COVERED
        return statuses

    def _classify_worker(self, worker: Worker, is_slow: bool, remaining_seconds: float, now: float) -> SplitStatus:
        if worker.has_answered:
            return SplitStatus.DEFERRED
        workload, silence = worker.workload, now - worker.silent_since
        is_advancing = workload.has_report and silence <= SILENCE_SECONDS and not worker.has_completed
        if is_advancing and not (is_slow or worker.is_blocked):
            return SplitStatus.EXPECTED
        has_evidence = (
            is_advancing and workload.done_bytes > 0 and workload.busy_seconds >= self._timing.disconnect_grace_seconds
        )
        if now + remaining_seconds * has_evidence > self._deadline:
            return SplitStatus.OVERDUE
        is_timed_out = silence > self._timing.straggler_timeout_seconds and not worker.has_completed
        return SplitStatus.OVERDUE if is_timed_out else SplitStatus.LATE

    def _classify_placeholders(self, statuses: np.ndarray) -> None:
        """Until a shard's known files are loaded, their rows may add up to its exact size and complete it."""
        table, columns = self._readers.table, self._readers.table.columns
        if not (is_placeholder := columns.is_placeholder & columns.is_active).any():
            return
        is_unloaded = columns.is_active & np.isnan(columns.training_weights)
        shard_statuses = np.zeros(len(table.shards), np.int8)
        np.maximum.at(shard_statuses, columns.shard_indices[is_unloaded], statuses[is_unloaded])
        statuses[is_placeholder] = shard_statuses[columns.shard_indices[is_placeholder]]
