"""The live view of a retrain: what it waits for, what each worker is doing, and how each round went."""

import heapq
import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from typing import Any

import numpy as np

from detnewton.formats.reports import (
    MAX_LISTED_SHARD_COUNT,
    MoveCause,
    Progress,
    RetrainState,
    SplitMove,
    WorkerActivity,
    WorkerState,
)
from detnewton.formats.settings import TimingSettings
from detnewton.training.retrain.availability import SplitStatus
from detnewton.training.retrain.supervisor import Assessment, Supervisor
from detnewton.training.scheduler.workers import Worker

_STALL_SECONDS = 3.0
"""A retrain in which nothing has advanced for this long is DELAYED."""
_LISTED_NAME_COUNT = 5
_LISTED_ITEM_COUNT = 100
_STATUS_TEXTS = {
    SplitStatus.UNAVAILABLE: "no usable worker",
    SplitStatus.SILENT: "only silent workers",
    SplitStatus.OVERDUE: "only overdue workers",
    SplitStatus.SLOW: "only slow workers",
}


class ProgressReporter:
    def __init__(self, workers: dict[str, Worker], timing: TimingSettings, submit_time: float, now: float) -> None:
        self.rejection_counts: Counter[str] = Counter()
        self.advance_time = now
        self.round_start_time = now
        self._workers = workers
        self._timing = timing
        self._submit_time = submit_time
        self._speculative_tasks: deque[SplitMove] = deque(maxlen=_LISTED_ITEM_COUNT)
        self._taken_rejection_counts: Counter[str] = Counter()
        self._taken_byte_counts: Counter[str] = Counter()
        self._request_time = now
        self._requested_workers: set[str] = set()
        """Those that were connected when the open request was sent."""
        self._median_seconds = 0.0
        self._response_seconds: dict[Worker, float] = defaultdict(float)
        """`_median_seconds` and `_response_seconds` are sums over the round's ended requests."""

    def record_request(self, supervisor: Supervisor, is_repeated: bool, now: float) -> None:
        """Call it before each request opens, which resets the answer times."""
        if is_repeated:
            self._end_request(supervisor, now)
        else:
            self.round_start_time = self.advance_time = self._request_time = now
            self._median_seconds = 0.0
            self._response_seconds.clear()
        self._requested_workers = {name for name, worker in self._workers.items() if worker.is_connected}

    def _end_request(self, supervisor: Supervisor, now: float) -> None:
        for name, worker in self._workers.items():
            is_awaited = worker.primaries or (worker.shard is not None and worker.inventory is None)
            was_connected = worker.is_connected or name in self._requested_workers
            if worker.answer_time < math.inf or (is_awaited and was_connected):
                self._response_seconds[worker] += min(worker.answer_time, now) - self._request_time
        self._median_seconds += min(supervisor.scheduler.clock.median_time, now) - self._request_time
        self._request_time = now

    def summarize_round(self, supervisor: Supervisor, now: float) -> dict[str, Any]:
        """Return the fields of a `RoundSummary` that describe what has happened since the last call."""
        byte_counts = Counter({name: worker.read_byte_count for name, worker in self._workers.items()})
        speculative_tasks, start_time, site_times = (
            self._describe_speculative_tasks(supervisor),
            self.round_start_time,
            defaultdict(list),
        )
        self._end_request(supervisor, now)
        for worker, seconds in self._response_seconds.items():
            site_times[worker.site].append((seconds, worker.shard or worker.name))
        quorum_seconds = min(supervisor.quorum_time, now) - start_time
        fields = {
            "timings": {"median": self._median_seconds, "quorum": quorum_seconds, "gather": now - start_time},
            "slowest_shards": {name: time for times in site_times.values() for time, name in heapq.nlargest(3, times)},
            "rejections": dict(self.rejection_counts - self._taken_rejection_counts),
            "read_byte_counts": dict(byte_counts - self._taken_byte_counts),
            "moved_split_count": sum(speculative_task.split_count for speculative_task in speculative_tasks),
            "moves": speculative_tasks[-_LISTED_ITEM_COUNT:],
        }
        self._taken_rejection_counts, self._taken_byte_counts = self.rejection_counts.copy(), byte_counts
        self._speculative_tasks += speculative_tasks
        supervisor.scheduler.speculation_log.clear()
        return fields

    def build_progress(
        self,
        supervisor: Supervisor | None,
        assessment: Assessment | None,
        awaited_names: Iterable[str],
        now: float,
    ) -> Progress:
        """`assessment` is None before the first request, and between rounds."""
        collector = supervisor.collector if supervisor else None
        number = collector.request.tag.round_number if collector else 0
        is_waiting = not (collector and collector.is_closed)
        shortage_time = supervisor.exclusion.shortage_time if supervisor else math.inf
        delay_time = min(self.advance_time + _STALL_SECONDS, shortage_time + self._timing.straggler_grace_seconds)
        is_delayed = is_waiting and now >= delay_time
        reasons = ["waiting for the workers' inventories" if is_waiting else "committing"]
        if is_waiting and (unverified_names := sorted(awaited_names)):
            reasons = [f"waiting for the file fingerprints of {list_names(unverified_names)}"]
        awaited_shards, errors, lacks_files = list[str](), dict[str, str](), False
        is_coverage_known = not (supervisor and assessment and supervisor.get_coverage().find_unbounded_shards().any())
        if supervisor and assessment and is_waiting:
            table = supervisor.table
            is_awaited = table.find_shards(assessment.statuses != SplitStatus.COVERED)
            awaited_shards = table.list_shard_names(is_awaited, MAX_LISTED_SHARD_COUNT)
            action = ("show their categories and missing cells", "load", "report")[min(number, 2)]
            action = action if collector else "be listed by a worker"
            subject = f"{_format_shard_count(table.name_counts[is_awaited].sum())} to {action}"
            if awaited_shards:
                reasons = [f"waiting for {subject} ({list_names(awaited_shards)})"]
            if supervisor.is_awaiting_class:
                names = table.list_shard_names(
                    is_awaited | table.find_shards(~supervisor.is_included), _LISTED_ITEM_COUNT
                )
                reasons = [f"the rows so far have no clicks, or only clicks: waiting for {list_names(names)}"]
            is_doubtful = (assessment.statuses < SplitStatus.EXPECTED) | ~supervisor.is_included
            errors = supervisor.exclusion.explain_splits(is_doubtful, only_errors=True)
            if is_delayed:
                if assessment.share < (minimum := table.settings.minimum_coverage):
                    coverage = f"{assessment.share:.1%}, below {minimum:.0%}" if is_coverage_known else "unknown"
                    reasons = [f"coverage is {coverage}: {reasons[0]}"]
                reasons += _explain_delay(supervisor, assessment.statuses)
                is_unlisted = supervisor.scheduler.readers.find_unlisted_splits()
                is_unlisted |= table.build_mask(table.find_shard_errors())
                is_lost = is_unlisted & (assessment.statuses == SplitStatus.UNAVAILABLE)
                lacks_files = bool(supervisor.get_coverage().compute_snapshot_shares(is_lost)[0] < minimum)
        failures = supervisor.scheduler.readers.failures.values() if supervisor else ()
        worker_errors = {w: c.message for item in failures for w, c in item.causes.items() if not c.is_input_error}
        activities = [_describe_worker(worker, worker_errors.get(worker, "")) for worker in self._workers.values()]
        if is_delayed:
            reasons += list(filter(None, [*errors.values(), *(activity.error for activity in activities)]))[:1]
        return Progress(
            state=RetrainState.DELAYED if is_delayed else RetrainState.RUNNING,
            reason="; ".join(reasons),
            round_number=number,
            coverage=assessment.share if assessment else 0.0,
            is_coverage_known=is_coverage_known,
            lacks_files=lacks_files,
            awaited_shards=awaited_shards,
            shard_errors=errors,
            rejections=dict(self.rejection_counts),
            workers=activities,
            moves=[*self._speculative_tasks, *(self._describe_speculative_tasks(supervisor) if supervisor else ())][
                -_LISTED_ITEM_COUNT:
            ],
        )

    def _describe_speculative_tasks(self, supervisor: Supervisor) -> list[SplitMove]:
        return [
            SplitMove(
                round_number=supervisor.collector.request.tag.round_number if supervisor.collector else 0,
                age_seconds=start_time - self._submit_time,
                worker=worker.name,
                cause=cause if worker.is_connected else MoveCause.DISCONNECTED,
                split_count=len(recipients),
                byte_count=round(supervisor.table.byte_counts[list(recipients)].sum()),
                recipient_count=len(set(recipients.values())),
            )
            for worker, (cause, start_time, recipients) in supervisor.scheduler.speculation_log.items()
        ]


def list_names(names: list[str]) -> str:
    return ", ".join(names[:_LISTED_NAME_COUNT]) + ", ..." * (len(names) > _LISTED_NAME_COUNT)


def _format_shard_count(count: int) -> str:
    return "1 shard" if count == 1 else f"{count} shards"


def _explain_delay(supervisor: Supervisor, statuses: np.ndarray) -> list[str]:
    table = supervisor.table
    masks = {text: table.find_shards(statuses == status) for status, text in _STATUS_TEXTS.items()}
    masks["an unknown size and no upper bound"] = supervisor.get_coverage().find_unbounded_shards()
    return [
        f"{_format_shard_count(count)} {'has' if count == 1 else 'have'} {text} ({list_names(names)})"
        for text, mask in masks.items()
        if (names := table.list_shard_names(mask, _LISTED_ITEM_COUNT)) and (count := table.name_counts[mask].sum())
    ]


def _describe_worker(worker: Worker, read_error: str) -> WorkerActivity:
    own_error = worker.error or ("" if worker.read_byte_count else worker.read_error)
    error = own_error or (worker.inventory.error if worker.inventory else "") or read_error
    has_storage_error = bool(read_error) or _has_listing_failed(worker)
    return WorkerActivity(
        worker=worker.name,
        site=worker.site,
        state=_classify_worker(worker, has_failed=bool(own_error or (has_storage_error and not worker.has_read))),
        split_count=len(worker.primaries),
        byte_count=round(worker.load),
        completed_share=1 - worker.outstanding_byte_count / worker.load if worker.primaries else 0.0,
        busy_seconds=worker.elapsed_seconds,
        read_byte_count=worker.read_byte_count,
        error=error,
    )


def _has_listing_failed(worker: Worker) -> bool:
    """An input error in files that `worker` has listed, such as a missing column, is a failure of the request."""
    if (inventory := worker.inventory) is None or not inventory.error:
        return False
    return not inventory.is_input_error or all(holding.is_empty for holding in worker.holdings)


def _classify_worker(worker: Worker, has_failed: bool) -> WorkerState:
    if not worker.is_connected:
        return WorkerState.DISCONNECTED
    if worker.inventory is None:
        return WorkerState.LISTING
    if has_failed:
        return WorkerState.FAILED
    if worker.is_silent:
        return WorkerState.SILENT
    if not worker.has_work:
        return WorkerState.ANSWERED if worker.answer_time < math.inf else WorkerState.IDLE
    return WorkerState.SLOW if worker.is_late or worker.is_stalled else WorkerState.WORKING
