"""Asks the designated workers to list their disks again: after a change of a registration, and before an outcome."""

import math
from collections.abc import Set

import numpy as np

from detnewton.formats.splits import FileEntry
from detnewton.training.retrain.messages import Rejection, RejectionReason
from detnewton.training.scheduler.comparison import SnapshotComparison
from detnewton.training.scheduler.split_table import SplitTable
from detnewton.training.scheduler.workers import Worker

_REPETITION_SECONDS = 1.0
"""A request is lost if its worker changes its path."""


class RegistrationConfirmer:
    def __init__(
        self, comparisons: list[SnapshotComparison], workers: dict[str, Worker], timeout_seconds: float
    ) -> None:
        self._comparisons = comparisons
        self._workers = workers
        self._timeout_seconds = timeout_seconds
        self._request = "0"
        """The number of changes and final checks so far. A listing that repeats it began after the last one."""
        self._deadline = self._repetition_time = -math.inf
        self._check_count = 0
        self._checked_files: list[tuple[SnapshotComparison, FileEntry]] = []
        self._checked_names: set[str] = set()
        """The workers that have not answered the final check."""
        self._asked_names: set[str] = set()

    def start_final_check(self, table: SplitTable, is_included: np.ndarray, contributor_names: Set[str]) -> bool:
        """Return False if no included file depends on a worker's listing. Otherwise, call `poll_final_check`."""
        self._checked_files = [
            (comparison, file)
            for comparison, (item, mask) in zip(self._comparisons, table.divide_by_snapshot(is_included), strict=True)
            for file in comparison.list_worker_files(item, np.flatnonzero(mask))
        ]
        registrations = (comparison.registry.registrations.get(file.shard) for comparison, file in self._checked_files)
        names = {item.worker for item in registrations if item} & self._workers.keys()
        if self._checked_files:
            self._ask_workers({name for name in names if name in contributor_names or self._workers[name].is_connected})
        return bool(self._checked_files)

    def poll_final_check(self, is_plan_outdated: bool, now: float) -> bool | None:
        """Return whether the checked files are current, or None while a listing is awaited.

        A worker that does not answer in time counts as down, and its last listing since the request stands.
        The others' listings are then as old as that timeout, so they are asked again.
        """
        is_awaited = any(comparison.registry.awaited_shards for comparison in self._comparisons)
        if (is_awaited or (self._checked_names and now < self._deadline)) and not is_plan_outdated:
            return None
        if self._checked_names and not is_plan_outdated and (names := self._asked_names - self._checked_names):
            self._ask_workers(names)
            return None
        files, self._checked_files, self._checked_names = self._checked_files, [], set()
        return not is_plan_outdated and all(comparison.is_current(file) for comparison, file in files)

    def confirm_registrations(self, now: float) -> list[Rejection]:
        """Settle those whose worker has answered or timed out, and return the requests that are due."""
        request = str(self._check_count + sum(item.registry.change_count for item in self._comparisons))
        if request != self._request:
            self._request, self._deadline = request, now + self._timeout_seconds
        self._checked_names = {name for name in self._checked_names if not self._has_answered(self._workers[name])}
        awaited_names = {name for name in self._checked_names if self._workers[name].is_connected}
        for comparison in self._comparisons:
            registry = comparison.registry
            for shard in registry.awaited_shards | registry.expired_shards:
                registration = registry.registrations[shard]
                worker = self._workers.get(registration.worker)
                has_answered = worker and self._has_answered(worker)
                if worker and has_answered and comparison.get_listing_digest(worker) == registration.listing_digest:
                    comparison.settle_confirmation(shard, True)
                elif shard in registry.awaited_shards and (has_answered or now >= self._deadline):
                    comparison.settle_confirmation(shard, False)
                if worker and worker.is_connected and not has_answered:
                    awaited_names.add(worker.name)
        if now < self._repetition_time or not awaited_names:
            return []
        self._repetition_time, reason = now + _REPETITION_SECONDS, RejectionReason.OUTDATED_LISTING
        return [Rejection(reason=reason, worker=name, detail=request) for name in sorted(awaited_names)]

    def _ask_workers(self, names: set[str]) -> None:
        self._asked_names = self._checked_names = names
        self._check_count, self._repetition_time = self._check_count + 1, -math.inf

    def _has_answered(self, worker: Worker) -> bool:
        return worker.inventory is not None and worker.inventory.listing_request == self._request
