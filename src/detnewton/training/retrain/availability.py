"""Whether each split of an open request will be reported: that depends on its best reader, whoever has it now."""

import enum
import math
from functools import cache

import numpy as np

from detnewton.training.scheduler.readers import Volume
from detnewton.training.scheduler.scheduler import Scheduler
from detnewton.training.scheduler.workers import Worker

_MIN_EVIDENCE_SECONDS = 5.0
"""A worker's progress is extrapolated to the deadline only after it has worked for this long."""


class SplitStatus(enum.IntEnum):
    UNAVAILABLE = 0
    """No connected worker can read it."""
    SILENT = 1
    """Its readers are silent, or several have failed it or hang on it, and the others have yet to try."""
    OVERDUE = 2
    """No reader can finish by the deadline, or has made progress within the straggler timeout."""
    SLOW = 3
    EXPECTED = 4
    COVERED = 5


def classify_splits(
    scheduler: Scheduler, is_open: np.ndarray, remaining_seconds: float, min_progress_time: float
) -> np.ndarray:
    """`is_open` marks the splits that are awaited. The others count as COVERED.

    A worker that has made no progress on its unfinished splits since before `min_progress_time` is overdue.
    """
    table, readers = scheduler.table, scheduler.readers

    @cache
    def classify_volume(volume: Volume) -> SplitStatus:
        usable = (worker for worker in volume.workers if worker.is_usable)
        statuses = (_classify_worker(worker, remaining_seconds, min_progress_time) for worker in usable)
        return max(statuses, default=SplitStatus.UNAVAILABLE)

    statuses = np.full(len(table), SplitStatus.EXPECTED, np.int8)
    if (is_queued := scheduler.find_unallocated_splits()).any():
        best_statuses = np.full_like(statuses, SplitStatus.UNAVAILABLE)
        for volume in sorted(readers.list_queued_volumes(), key=classify_volume):
            best_statuses[volume.indices] = classify_volume(volume).value
        statuses[is_queued] = best_statuses[is_queued]
    for index in scheduler.list_suspected_splits():
        statuses[index] = max(map(classify_volume, readers.get_volumes(index)), default=SplitStatus.UNAVAILABLE)
    for index in readers.failures:
        if not any(readers.iterate_untried_readers(index)):
            statuses[index] = SplitStatus.UNAVAILABLE
        elif readers.is_suspected(index) or all(w.is_silent for w in readers.iterate_untried_readers(index)):
            statuses[index] = SplitStatus.SILENT
    for index in scheduler.find_hung_splits():
        primary = scheduler.get_primary(index)
        if primary is None or primary.is_late or not primary.is_responsive:
            statuses[index] = min(statuses[index], SplitStatus.SILENT)
    for index in readers.find_stalled_copy_splits():
        statuses[index] = max(statuses[index], SplitStatus.SILENT)
    statuses[table.is_placeholder | table.build_mask(table.find_shard_errors())] = SplitStatus.UNAVAILABLE
    # A worker whose inventory or verifications are outstanding may be a reader.
    pool_status, shard_statuses = SplitStatus.UNAVAILABLE, dict[str, SplitStatus]()
    for worker in scheduler.workers.values():
        if worker.is_connected and (worker.has_pending_copies or not worker.inventory):
            status = _classify_unverified_worker(worker, remaining_seconds, min_progress_time)
            pool_status = max(pool_status, status) if worker.shard is None else pool_status
            shard_statuses |= {name: max(status, shard_statuses.get(name, status)) for name in worker.shard_names}
    for index in np.flatnonzero(statuses == SplitStatus.UNAVAILABLE).tolist() if pool_status or shard_statuses else ():
        if index not in readers.failures:
            shard = table.shards[table.shard_indices[index]].shard
            statuses[index] = max(pool_status, shard_statuses.get(shard, pool_status))
    statuses[~is_open] = SplitStatus.COVERED
    return statuses


def _classify_unverified_worker(worker: Worker, remaining_seconds: float, min_progress_time: float) -> SplitStatus:
    """A worker that reads its files in order to hash them makes progress, although it has no splits yet."""
    if worker.is_silent or not worker.inventory or worker.read_time == -math.inf:
        return SplitStatus.SILENT
    return SplitStatus.SLOW if worker.read_time >= min_progress_time and remaining_seconds > 0 else SplitStatus.OVERDUE


def _classify_worker(worker: Worker, remaining_seconds: float, min_progress_time: float) -> SplitStatus:
    if worker.is_silent:
        return SplitStatus.SILENT
    if not (worker.is_slow or worker.is_stalled):
        return SplitStatus.EXPECTED
    if (
        worker.is_blocked or (worker.is_stalled and worker.speculative_tasks)
    ) and worker.progress_time < min_progress_time:
        return SplitStatus.OVERDUE
    seconds = 0.0  # After the deadline, a slow worker is overdue even without evidence of its speed.
    if worker.elapsed_seconds >= _MIN_EVIDENCE_SECONDS and worker.completed_byte_count > 0:
        seconds = worker.elapsed_seconds * worker.outstanding_byte_count / worker.completed_byte_count
    return SplitStatus.OVERDUE if seconds > remaining_seconds else SplitStatus.SLOW
