"""Which workers can read each split of a table, and which have failed to."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

import numpy as np

from detnewton.training.scheduler.absence import describe_absence, find_rejection
from detnewton.training.scheduler.messages import SplitFailure
from detnewton.training.scheduler.split_table import SplitTable
from detnewton.training.scheduler.workers import Worker

_CONFIRMING_FAILURE_COUNT = 3
"""A split is suspected once this many workers that read others have failed it. It is still offered to every reader."""


@dataclass(eq=False, slots=True)
class Volume:
    """Splits of one snapshot with their readers: a site's files in the leader's storage, or one worker's copies."""

    indices: np.ndarray
    workers: list[Worker]
    is_shared: bool
    queue: dict[int, None] = field(default_factory=dict)
    """Its splits that have no primary. The last is dealt first."""
    file_indices: np.ndarray | None = None
    """The `Holding.indices` that a worker's volume was built from."""

    def list_splits(self) -> list[int]:
        return list(self.indices.tolist())


@dataclass(slots=True)
class ReadFailures:
    """Of one split."""

    causes: dict[Worker, SplitFailure] = field(default_factory=dict)
    counts: Counter[Worker] = field(default_factory=Counter)
    last_time: float = 0.0
    required_memory_limit: int = 0
    """The highest of `causes`."""


class Readers:
    """A snapshot's volumes are built on demand, so one that is wholly cached costs nothing."""

    def __init__(
        self, table: SplitTable, workers: dict[str, Worker], site_readers: Mapping[str, tuple[str, ...]] = {}
    ) -> None:
        self.table = table
        self.failures: dict[int, ReadFailures] = {}
        self.partly_held_splits: set[int] = set()
        """Packed splits of which a worker has only some files, as when they were planned in its absence."""
        self.awaited_memory_limit = 0
        """That of a worker which is absent, and may return."""
        self._workers = workers
        self._remote_sites = {
            reader: [site for site, names in site_readers.items() if reader in names and site not in (reader, "")]
            for reader in set().union(*site_readers.values())
        }
        """By a worker's site: the other sites whose files it may read."""
        self._volumes: dict[int, dict[Worker | str, Volume]] = {}
        """By age, then by worker or by site."""
        self.split_volumes: list[tuple[Volume, ...]] = [()] * len(table)
        """By split. Use `get_volumes`, unless the split is known to be in a volume."""

    def update_worker(self, worker: Worker) -> list[Volume]:
        """Take in the worker's new inventory. Return the volumes that are new."""
        for index, failures in self.failures.items():
            # A copy that was rejected after a failed load is untried again if it is repaired.
            if (cause := failures.causes.get(worker)) and not (cause.is_input_error or self.is_reader(worker, index)):
                del failures.causes[worker], failures.counts[worker]
        return [volume for age in self._volumes if (volume := self._add_worker(worker, age))]

    def get_volumes(self, index: int) -> tuple[Volume, ...]:
        if not self.split_volumes[index]:
            self._get_age_volumes(self.table.get_age(index))
        return self.split_volumes[index]

    def list_worker_volumes(self, worker: Worker) -> list[Volume]:
        """Return those of its volumes that have queued splits, newest first. Those of other sites come last."""
        found, remote = list[Volume](), list[Volume]()
        for age, volumes in sorted(self._volumes.items()):
            keys = (worker.site, "") if worker.holdings[age].indices is None else (worker,)
            found += [volumes[key] for key in dict.fromkeys(keys) if key in volumes and volumes[key].queue]
            if self._remote_sites and worker.holdings[age].indices is None:
                sites = self._remote_sites.get(worker.site, ())
                remote += [volumes[site] for site in sites if site in volumes and volumes[site].queue]
        return found + remote

    def list_unloaded_copies(self, worker: Worker) -> list[int]:
        """Return the splits of the newest snapshot on the worker's own disk that no worker has loaded yet."""
        volume = self._volumes.get(0, {}).get(worker)
        return volume.indices[np.isnan(self.table.training_weights[volume.indices])].tolist() if volume else []

    def list_workers_without_files(self, age: int) -> list[Worker]:
        """Return the usable workers whose own disks have no file of snapshot `age`, not even an unverified copy."""
        return [
            worker
            for worker in self._workers.values()
            if worker.is_usable and worker.inventory and not worker.inventory.error
            if worker.holdings[age].is_empty
        ]

    def list_queued_volumes(self) -> list[Volume]:
        return [volume for volumes in self._volumes.values() for volume in volumes.values() if volume.queue]

    def iterate_readers(self, index: int) -> Iterator[Worker]:
        """Yield the usable workers with a copy of the split that has not proved invalid, or too large for them."""
        causes = self.failures[index].causes if index in self.failures else {}
        refusing = [
            worker for worker, cause in causes.items() if cause.is_input_error and not cause.required_memory_limit
        ]
        volumes = (v for v in self.get_volumes(index) if not any(worker in v.workers for worker in refusing))
        readers = (worker for volume in volumes for worker in volume.workers if worker.is_usable)
        if required_limit := self.failures[index].required_memory_limit if causes else 0:
            return (
                worker for worker in readers if worker.inventory and worker.inventory.memory_limit >= required_limit
            )
        return readers

    def count_failures(self, worker: Worker, index: int) -> int:
        return self.failures[index].counts[worker] if index in self.failures else 0

    def add_failure(self, worker: Worker, index: int, failure: SplitFailure, now: float) -> None:
        failures = self.failures.setdefault(index, ReadFailures())
        failures.causes[worker], failures.last_time = failure, now
        failures.counts[worker] += 1
        failures.required_memory_limit = max(cause.required_memory_limit for cause in failures.causes.values())

    def clear_failures(self, index: int) -> None:
        """The split has been read. A copy that is invalid stays so."""
        if (failures := self.failures.get(index)) is None:
            return
        for worker in [worker for worker, cause in failures.causes.items() if not cause.is_input_error]:
            worker.read_error = failures.causes.pop(worker).message
            del failures.counts[worker]
        if not failures.causes:
            del self.failures[index]

    def iterate_untried_readers(self, index: int) -> Iterator[Worker]:
        return (worker for worker in self.iterate_readers(index) if not self.count_failures(worker, index))

    def is_suspected(self, index: int) -> bool:
        causes = self.failures[index].causes if index in self.failures else {}
        confirming_count = sum(worker.has_read and not cause.is_input_error for worker, cause in causes.items())
        return confirming_count >= _CONFIRMING_FAILURE_COUNT or not any(self.iterate_untried_readers(index))

    def find_invalid_splits(self) -> dict[int, str]:
        """Return the cause for each split whose content was refused, and of which no other copy remains to be tried."""
        errors, awaited_splits = {}, set(self.list_awaited_splits())
        for index, failures in self.failures.items():
            refusals = {worker.name: cause.message for worker, cause in failures.causes.items() if cause.is_input_error}
            record, volumes = self.table.records[index], self.get_volumes(index)
            # Another copy was valid when it was loaded, and its worker may return.
            has_valid_copy = record.summary and record.worker not in refusals and not any(v.is_shared for v in volumes)
            may_fit_elsewhere = failures.required_memory_limit and (
                index in awaited_splits
                # The limit of a worker without an inventory is unknown.
                or any(w.is_connected and w.shard is None and w.inventory is None for w in self._workers.values())
            )
            if refusals and not (has_valid_copy or may_fit_elsewhere or any(self.iterate_readers(index))):
                errors[index] = next(iter(refusals.values()))
        return errors

    def list_awaited_splits(self) -> list[int]:
        """Return those that are too large for a worker, and would fit one that may return."""
        return [i for i, item in self.failures.items() if 0 < item.required_memory_limit <= self.awaited_memory_limit]

    def list_revoked_splits(self, worker: Worker) -> list[int]:
        """Return its primaries in unlisted shards whose files are rejected, for a cause that it may not see itself."""
        table, indices = self.table, list[int]()
        for age, holding in enumerate(worker.holdings if worker.has_unusable_files else ()):
            indices += filter(worker.primaries.__contains__, self._find_file_splits(worker, age, holding.rejections))
        return [index for index in indices if not table.shards[table.shard_indices[index]].is_listed]

    def find_stalled_copy_splits(self) -> set[int]:
        """Return the splits with a copy on a usable worker whose verification waits for a stalled read."""
        indices = set[int]()
        for worker in self._workers.values():
            for age, holding in enumerate(worker.holdings if worker.has_unusable_files and worker.is_usable else ()):
                indices.update(self._find_file_splits(worker, age, holding.stalled_indices))
        return indices

    def find_error(self, index: int) -> str | None:
        """Return the most specific error that was reported for the split."""
        causes = self.failures[index].causes.values() if index in self.failures else ()
        if (failure := max(causes, key=lambda cause: cause.is_input_error, default=None)) and failure.is_input_error:
            return failure.message
        age, split = self.table.get_age(index), self.table.records[index].split
        name = self.table.shards[self.table.shard_indices[index]].shard
        workers = [worker for worker in self._workers.values() if worker.holdings or worker.is_connected]
        if cause := split and find_rejection(workers, age, split):
            return cause
        if failure:
            return failure.message
        return describe_absence(workers, age, name, split, lambda worker: self.is_reader(worker, index))

    def find_unheld_splits(self) -> np.ndarray:
        """Return, by split, whether it is a placeholder, or is of the newest snapshot and in no volume."""
        is_unheld: np.ndarray = self.table.is_placeholder | (self.table.split_ages == 0)
        for volume in self._get_age_volumes(0).values():
            is_unheld[volume.indices] = False
        return is_unheld

    def find_unlisted_splits(self) -> np.ndarray:
        """Return those of `find_unheld_splits` whose files only a manifest names: no listing of a source has them."""
        is_listed = np.array([bool(shard.is_listed or shard.lister) for shard in self.table.shards], bool)
        is_unlisted: np.ndarray = self.find_unheld_splits() & ~is_listed[self.table.shard_indices]
        is_unlisted |= self.table.is_placeholder
        return is_unlisted

    def is_reader(self, worker: Worker, index: int) -> bool:
        return any(worker in volume.workers for volume in self.get_volumes(index))

    def _find_file_splits(self, worker: Worker, age: int, file_indices: Iterable[int]) -> list[int]:
        if not len(indices := np.fromiter(file_indices, np.intp)):
            return []
        match = self.table.tables[age].match_files(worker.holdings[age].files, indices)
        return list((match.indices + self.table.offsets[age]).tolist())

    def _get_age_volumes(self, age: int) -> dict[Worker | str, Volume]:
        if age not in self._volumes:
            self._volumes[age] = {}
            for site, indices in self.table.tables[age].site_splits.items():
                self._add_volume(age, site, np.array(indices, np.intp), [])
            for worker in self._workers.values():
                if worker.inventory is not None:
                    self._add_worker(worker, age)
        return self._volumes[age]

    def _add_worker(self, worker: Worker, age: int) -> Volume | None:
        volumes, holding = self._volumes[age], worker.holdings[age]
        if worker in volumes and volumes[worker].file_indices is holding.indices:
            return None  # A worker repeats its inventory after each change of its path.
        if old := volumes.pop(worker, None):
            for index in old.list_splits():
                self.split_volumes[index] = tuple(v for v in self.split_volumes[index] if v is not old)
        sites = {worker.site, "", *self._remote_sites.get(worker.site, ())}
        for shared in (volumes[site] for site in sites if site in volumes):
            if (worker in shared.workers) != (holding.indices is None):
                (shared.workers.append if holding.indices is None else shared.workers.remove)(worker)
        if holding.indices is None:
            return None
        indices, is_complete = self.table.tables[age].match_files(holding.files, holding.indices)
        self.partly_held_splits.update((indices[~is_complete] + self.table.offsets[age]).tolist())
        volume = self._add_volume(age, worker, indices[is_complete], [worker])
        volume.file_indices = holding.indices
        return volume

    def _add_volume(self, age: int, key: Worker | str, table_indices: np.ndarray, workers: list[Worker]) -> Volume:
        indices = table_indices + self.table.offsets[age]
        volume = self._volumes[age][key] = Volume(indices, workers, is_shared=isinstance(key, str))
        split_volumes, added = self.split_volumes, (volume,)
        for index in volume.list_splits():
            split_volumes[index] += added
        return volume
