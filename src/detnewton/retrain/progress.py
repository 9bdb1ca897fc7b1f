"""The live view of a retrain: what it waits for, and what each worker is doing."""

from collections import Counter, deque

import numpy as np

from detnewton.formats.reports import Progress, RetrainState, SplitMove, WorkerActivity, WorkerState
from detnewton.formats.settings import TimingSettings
from detnewton.retrain.allocator import Move
from detnewton.retrain.coverage import Coverage
from detnewton.retrain.exclusion import ExclusionPolicy
from detnewton.retrain.liveness import SplitStatus
from detnewton.retrain.projection import MAX_SLOWNESS
from detnewton.retrain.readers import Readers
from detnewton.retrain.round import Round
from detnewton.retrain.workers import Worker

_STALL_SECONDS = 3.0
"""A retrain in which nothing has advanced for this long is DELAYED."""
_LISTED_NAME_COUNT = 5
_LISTED_MOVE_COUNT = 100
_STATUS_TEXTS = {
    SplitStatus.UNAVAILABLE: "have no usable worker",
    SplitStatus.OVERDUE: "are overdue",
    SplitStatus.LATE: "have a slow or silent worker",
}


class ProgressReporter:
    def __init__(
        self, readers: Readers, exclusion: ExclusionPolicy, timing: TimingSettings, submit_time: float, now: float
    ) -> None:
        self.rejection_counts: Counter[str] = Counter()
        self._readers = readers
        self._table = readers.table
        self._exclusion = exclusion
        self._timing = timing
        self._submit_time = submit_time
        self._advance_time = now
        self._statuses = np.zeros(0, np.int8)
        self._moves: deque[SplitMove] = deque(maxlen=_LISTED_MOVE_COUNT)
        self._taken_rejection_counts: Counter[str] = Counter()
        self._taken_byte_counts: Counter[str] = Counter()

    def record_advance(self, now: float) -> None:
        self._advance_time = now

    def record_statuses(self, statuses: np.ndarray, now: float) -> None:
        self._statuses = statuses
        if (statuses == SplitStatus.EXPECTED).any():
            self._advance_time = now

    def record_moves(self, current: Round, moves: list[Move], now: float) -> None:
        for move in moves:
            current.moved_split_count += len(move.recipients)
            report = SplitMove(
                round_number=current.number,
                age_seconds=now - self._submit_time,
                worker=move.worker.name,
                cause=move.cause,
                split_count=len(move.recipients),
                byte_count=round(self._table.columns.byte_counts[list(move.recipients)].sum()),
                recipient_count=len(set(move.recipients.values())),
            )
            self._moves.append(report)
            current.moves = [*current.moves, report][-_LISTED_MOVE_COUNT:]

    def take_counts(self) -> tuple[dict[str, int], dict[str, int]]:
        """Return the rejections by reason and the bytes read by worker, since the last call."""
        byte_counts = Counter({worker.name: worker.read_byte_count for worker in self._readers.workers})
        counts = dict(self.rejection_counts - self._taken_rejection_counts), dict(byte_counts - self._taken_byte_counts)
        self._taken_rejection_counts, self._taken_byte_counts = self.rejection_counts.copy(), byte_counts
        return counts

    def build_progress(self, current: Round | None, coverage: Coverage, is_waiting: bool, now: float) -> Progress:
        """`current` is None while the workers list their files. `is_waiting` is False between rounds."""
        table = self._table
        is_covered = table.build_mask(current.collector.covered_splits if current else ())
        is_awaited = self._exclusion.find_included() & ~is_covered & is_waiting
        if current is None:
            is_awaited &= ~table.build_mask(filter(self._readers.has_reader, np.flatnonzero(is_awaited).tolist()))
        awaited_shards, share = table.get_shard_names(table.find_shards(is_awaited)), coverage.compute_share(is_covered)
        reason = "committing" if current else "waiting for the workers' inventories"
        if awaited_shards:
            action = "be listed by a worker" if current is None else "load" if current.number == 1 else "report"
            reason = f"waiting for {len(awaited_shards)} shards to {action} ({list_names(awaited_shards)})"
        timeout = self._timing.straggler_grace_seconds if self._exclusion.has_shortage else _STALL_SECONDS
        is_delayed = is_waiting and now - self._advance_time >= timeout
        errors = self._find_errors(table.columns.is_active & ~is_covered)
        if is_delayed:
            if share < (minimum := table.settings.minimum_coverage):
                reason = f"coverage is {share:.1%}, below {minimum:.0%}: {reason}"
            causes = self._explain_delay(is_awaited, coverage.find_unbounded_shards() & (current is not None))
            worker_errors = (worker.inventory.error for worker in self._readers.workers if worker.inventory)
            reason = "; ".join([reason, *causes, *list(filter(None, [*errors.values(), *worker_errors]))[:1]])
        return Progress(
            state=RetrainState.DELAYED if is_delayed else RetrainState.RUNNING,
            reason=reason,
            round_number=current.number if current else 0,
            coverage=share,
            awaited_shards=awaited_shards,
            shard_errors=errors,
            rejections=dict(self.rejection_counts),
            workers=[_describe_worker(worker) for worker in self._readers.workers],
            moves=list(self._moves),
        )

    def _explain_delay(self, is_awaited: np.ndarray, is_unbounded: np.ndarray) -> list[str]:
        """`is_awaited` is by split, and `is_unbounded` by shard."""
        table, statuses = self._table, np.pad(self._statuses, (0, len(is_awaited) - len(self._statuses)))
        masks = {text: table.find_shards(is_awaited & (statuses == status)) for status, text in _STATUS_TEXTS.items()}
        masks["have an unknown size and no upper bound"] = is_unbounded
        return [
            f"{mask.sum()} shards {text} ({list_names(table.get_shard_names(mask))})"
            for text, mask in masks.items()
            if mask.any()
        ]

    def _find_errors(self, mask: np.ndarray) -> dict[str, str]:
        readers, table = self._readers, self._table
        shard_indices = set(readers.shard_problems)
        shard_indices.update(*(indices for worker, indices in readers.worker_shards.items() if worker.error))
        indices = {*readers.failures, *readers.split_errors}.union(*(table.shard_splits[i] for i in shard_indices))
        return {
            table.shard_names[table.records[index].shard_index]: error
            for index in sorted(indices, reverse=True)
            if mask[index]
            and not (table.records[index].summary and readers.has_reader(index))
            and (error := readers.find_error(index))
        }


def list_names(names: list[str]) -> str:
    return ", ".join(names[:_LISTED_NAME_COUNT]) + ", ..." * (len(names) > _LISTED_NAME_COUNT)


def _describe_worker(worker: Worker) -> WorkerActivity:
    errors = [worker.error, worker.inventory.error if worker.inventory else ""]
    return WorkerActivity(
        worker=worker.name,
        site=worker.identity.site,
        state=_classify_worker(worker),
        split_count=len(worker.splits),
        byte_count=round(worker.workload.total[0]),
        completed_share=worker.workload.completed_share,
        busy_seconds=worker.workload.busy_seconds,
        read_byte_count=worker.read_byte_count,
        error=next(filter(None, [*errors, *(failure.message for failure in worker.failures.values())]), ""),
    )


def _classify_worker(worker: Worker) -> WorkerState:
    if not worker.is_connected:
        return WorkerState.DISCONNECTED
    if worker.inventory is None:
        return WorkerState.LISTING
    if worker.error or worker.is_blocked or (worker.inventory.error and not worker.splits):
        return WorkerState.FAILED
    if worker.is_silent:
        return WorkerState.SILENT
    if worker.has_answered:
        return WorkerState.ANSWERED
    if not worker.splits:
        return WorkerState.IDLE
    return WorkerState.SLOW if worker.slowness > MAX_SLOWNESS else WorkerState.WORKING
