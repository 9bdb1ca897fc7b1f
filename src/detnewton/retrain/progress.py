"""The live view of a retrain: what it waits for, and what each worker is doing."""

import numpy as np

from detnewton.formats.reports import WorkerActivity, WorkerState
from detnewton.retrain.liveness import MAX_SLOWNESS, SplitStatus
from detnewton.retrain.split_table import SplitTable
from detnewton.retrain.workers import Worker

_LISTED_NAME_COUNT = 5
_STATUS_TEXTS = {
    SplitStatus.UNAVAILABLE: "have no usable worker",
    SplitStatus.OVERDUE: "are overdue",
    SplitStatus.LATE: "have a slow or silent worker",
}


def list_names(names: list[str]) -> str:
    return ", ".join(names[:_LISTED_NAME_COUNT]) + ", ..." * (len(names) > _LISTED_NAME_COUNT)


def explain_delay(
    table: SplitTable, statuses: np.ndarray, is_awaited: np.ndarray, is_unbounded: np.ndarray
) -> list[str]:
    """`is_awaited` is by split, and `is_unbounded` by shard."""
    masks = {text: table.find_shards(is_awaited & (statuses == status)) for status, text in _STATUS_TEXTS.items()}
    masks["have an unknown size and no upper bound"] = is_unbounded
    return [
        f"{mask.sum()} shards {text} ({list_names(table.get_shard_names(mask))})"
        for text, mask in masks.items()
        if mask.any()
    ]


def describe_worker(worker: Worker) -> WorkerActivity:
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
