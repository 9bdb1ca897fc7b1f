"""Keeps every included split with a worker that can read it, and moves splits by the workers' progress.

A worker with a shard's credential has all of that shard's splits, as does each standby. The rest have at most one owner
in the pool. See journal/decisions/rebalancing.md.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial

import numpy as np
from detnewton.retrain.assignment import Pool, plan_assignment
from detnewton.retrain.balancing import Balancer
from detnewton.retrain.liveness import SILENCE_SECONDS
from detnewton.retrain.projection import MIN_GAIN_SECONDS, REACTION_SECONDS, Projection
from detnewton.retrain.readers import MAX_ATTEMPT_COUNT, Readers
from detnewton.retrain.stealing import plan_steals
from detnewton.retrain.workers import Worker

from detnewton.formats.reports import MoveCause
from detnewton.formats.splits import Split
from detnewton.numerics.limits import count_row_bytes

_DRAINED_SLOWNESS = 4.0
"""A worker that is this slow loses even its loaded splits. The slowest sound machines were seen near 2."""
_RECONNECT_SECONDS = 2.0
"""When most readers of a file disconnect, the cause is probably a relay, and their splits stay for this long."""


@dataclass(frozen=True)
class Move:
    worker: Worker
    cause: MoveCause
    recipients: dict[int, Worker]
    """By split."""


class Allocator:
    def __init__(self, readers: Readers) -> None:
        self._readers = readers
        self._table = readers.table
        self._workers = readers.workers
        self._owners: dict[int, Worker] = {}
        """The pool's splits."""
        self._holders: dict[int, set[int]] = defaultdict(set)
        self._included: set[int] = set()
        self._unowned: set[int] = set()
        self._changed_splits: dict[Worker, list[int]] = {}
        self._stale_workers: set[Worker] = set()
        self._split_indices: dict[Split | None, int] = {}
        self._indexed_count = 0

    def refresh_worker(self, worker: Worker) -> None:
        """Take a change of the worker's connection, inventory or error into account at the next `update_owners`."""
        self._stale_workers.add(worker)

    def record_loads(self, worker: Worker, indices: Iterable[int]) -> None:
        for index in worker.resident_splits.intersection(indices):
            self._holders[index].add(worker.index)

    def get_split_count(self) -> int:
        """Return the number of included splits, placeholders aside."""
        return len(self._included)

    def get_owner(self, index: int) -> Worker | None:
        shard_workers = self._readers.shard_workers.get(self._table.records[index].shard_index, ())
        return self._owners.get(index) or next(iter(shard_workers), None)

    def assign_files(self, may_divide: bool) -> None:
        """Make the first assignment of the pool. `may_divide` is False if a checkpoint has fixed the splits."""
        table, filter_readers = self._table, _ReaderFilter(self._readers)
        readers = {
            index: group
            for index in np.flatnonzero(table.columns.is_active).tolist()
            if not self._has_shard_worker(index) and len(group := filter_readers.get_readers(index))
        }
        if not readers:
            return
        file_readers = {table.get_split(index).file: group for index, group in readers.items()}
        fixed_splits = None if may_divide else [table.get_split(index) for index in readers]
        owners = plan_assignment(file_readers, self._describe_pool(), fixed_splits)
        part_counts = {split.file: split.part_count for split in owners}
        for index in list(readers) if may_divide else ():
            readers |= dict.fromkeys(table.divide_file(index, part_counts[table.get_split(index).file]), readers[index])
        self._refresh_caches(self._workers)
        worker_splits = defaultdict(list)
        for index in readers:
            self._owners[index] = self._workers[owners[table.get_split(index)]]
            worker_splits[self._owners[index]].append(index)
        for worker, indices in worker_splits.items():
            # The order in which the worker will finish them. Splits are moved from the end, where the smallest are.
            indices.sort(key=lambda index: (index not in worker.resident_splits, -table.get_split(index).byte_count))
            self._changed_splits[worker] = indices
        self._included = set(readers)

    def set_included(self, is_included: np.ndarray) -> None:
        included = set(np.flatnonzero(is_included & ~self._table.columns.is_placeholder).tolist())
        added, removed = included - self._included, self._included - included
        self._included, self._unowned = included, (self._unowned | added) - removed
        for index in removed:
            self._take_split(index)
        for shard_index in {self._table.records[index].shard_index for index in added | removed}:
            self._stale_workers.update(self._readers.shard_workers.get(shard_index, ()))

    def update_owners(self, projection: Projection, now: float) -> list[Move]:
        """Find an owner for each split that has none, or whose owner is lost, is silent or has failed to read it."""
        self._refresh_stale_workers()
        causes = self._find_unserved_splits(now)
        if not (self._unowned or causes):
            return []
        filter_readers = _ReaderFilter(self._readers)
        orphans = [index for index in self._unowned | causes.keys() if len(filter_readers.get_readers(index))]
        if not orphans:
            filter_readers = _ReaderFilter(self._readers, tries_silent=True)
            lost = (index for index, cause in causes.items() if cause is not MoveCause.SILENT)
            orphans = [index for index in self._unowned.union(lost) if len(filter_readers.get_readers(index))]
        if not orphans:
            return []
        return self._apply_moves(self._spread_splits(orphans, projection, filter_readers).owners, causes)

    def rebalance_workers(self, projection: Projection) -> list[Move]:
        """Drain the workers that are far slower than their peers, or else let those about to finish steal splits."""
        is_slow = projection.least_slowness > _DRAINED_SLOWNESS
        for worker in (self._workers[index] for index in np.flatnonzero(is_slow)):
            has_evidence = worker.workload.busy_seconds >= SILENCE_SECONDS and not worker.has_answered
            if has_evidence and (moves := self._drain_worker(worker, projection, is_slow)):
                return moves
        get_readers, byte_counts = _ReaderFilter(self._readers).get_readers, self._table.columns.byte_counts
        list_splits = partial(self._list_movable_splits, projection)
        owners = plan_steals(self._workers, projection, byte_counts, self._count_free_bytes(), get_readers, list_splits)
        return self._apply_moves(owners, {})

    def offload_excess(self, projection: Projection) -> list[Move]:
        """Before a request: where files have few readers, those that a lost worker has overloaded pass splits on."""
        even_time = self._compute_even_time(projection.finish_times, projection)
        late_workers = np.flatnonzero(projection.finish_times > even_time + 2 * REACTION_SECONDS).tolist()
        if not (overloaded := [index for index in late_workers if self._workers[index].is_overloaded]):
            return []
        balancer = self._create_balancer(projection, _ReaderFilter(self._readers))
        balancer.offload_workers(overloaded, even_time + REACTION_SECONDS)
        return self._apply_moves(balancer.owners, {})

    def commit_changes(self, now: float) -> list[Worker]:
        """Give each worker whose splits have changed its next allocation, and return those workers."""
        changes, self._changed_splits = self._changed_splits, {}
        changed = [worker for worker, splits in changes.items() if splits != worker.splits]
        for worker in changed:
            worker.set_splits(changes[worker], self._table.columns.byte_counts[changes[worker]].tolist(), now)
        return changed

    def _describe_pool(self) -> Pool:
        holders = defaultdict(list)
        inventories = [worker.inventory if worker.is_usable else None for worker in self._workers]
        for index, inventory in enumerate(inventories):
            for split in inventory.cached_splits if inventory else ():
                holders[split].append(index)
        return Pool(
            names=[worker.name for worker in self._workers],
            thread_counts=np.array([max(item.thread_count, 1) if item else 1 for item in inventories], float),
            memory_limits=np.array([max(item.memory_limit, 0) if item else 0 for item in inventories], float),
            holders=dict(holders),
            row_group_byte_count=max((item.row_group_byte_count for item in inventories if item), default=0),
        )

    def _has_shard_worker(self, index: int) -> bool:
        shard_index = self._table.records[index].shard_index
        return any(
            self._readers.can_read_shard(w, shard_index) for w in self._readers.shard_workers.get(shard_index, ())
        )

    def _refresh_caches(self, workers: Iterable[Worker]) -> None:
        if self._indexed_count != len(self._table):
            self._split_indices = {record.split: index for index, record in enumerate(self._table.records)}
            self._indexed_count = len(self._table)
        for worker in workers:
            if worker.inventory is None:
                continue
            for index in worker.resident_splits:
                self._holders[index].discard(worker.index)
            cached = (self._split_indices.get(split) for split in worker.inventory.cached_splits)
            worker.resident_splits = worker.announced_splits | {index for index in cached if index is not None}
            self.record_loads(worker, worker.resident_splits)

    def _refresh_stale_workers(self) -> None:
        workers, self._stale_workers = sorted(self._stale_workers, key=lambda worker: worker.index), set()
        if not workers:
            return
        self._refresh_caches(workers)
        readers = self._readers
        shard_lists = {tuple(readers.worker_shards.get(worker, ())) for worker in workers}
        for shard_indices in filter(None, shard_lists):
            self._allocate_shards(shard_indices)
        for worker in (worker for worker in workers if worker.is_pool_member and worker.inventory):
            for index in (index for index in worker.splits if self._owners.get(index) is worker):
                if worker.index not in readers.get_pool_readers(index):
                    self._take_split(index)
                    self._unowned.add(index)

    def _allocate_shards(self, shard_indices: tuple[int, ...]) -> None:
        """Give one shard, in each snapshot of the window, to the workers with its credential, unless the pool has it.

        A contribution counts whole or not at all, so any two of the allocations are equal or disjoint.
        """
        readers, shard_splits = self._readers, self._table.shard_splits
        free_shards = [index for index in shard_indices if self._owners.keys().isdisjoint(shard_splits[index])]
        readable = {
            worker: [index for index in free_shards if readers.can_read_shard(worker, index)]
            for worker in readers.shard_workers[shard_indices[0]]
        }
        allocations: list[list[int]] = []
        for worker in sorted(readable, key=lambda worker: -len(readable[worker])):
            splits = [index for shard in readable[worker] for index in shard_splits[shard] if index in self._included]
            if splits not in allocations:
                taken = set().union(*allocations)
                allocations.append(splits := [index for index in splits if index not in taken])
            if worker.inventory is not None:
                self._changed_splits[worker] = list(splits)
        self._unowned.update(
            i for shard in shard_indices for i in shard_splits[shard] if i in self._included and i not in self._owners
        )
        self._unowned.difference_update(*allocations)

    def _find_unserved_splits(self, now: float) -> dict[int, MoveCause]:
        causes: dict[int, MoveCause] = {}
        is_outage_by_group: dict[int, bool] = {}
        for worker in self._workers:
            if worker.is_usable and not (worker.is_silent or worker.failures):
                continue
            for index in worker.splits if worker.is_pool_member else ():
                if self._owners.get(index) is not worker:
                    continue
                if worker.error or index in worker.failures:
                    causes[index] = MoveCause.FAILED
                elif worker.is_silent:
                    causes[index] = MoveCause.SILENT
                elif not worker.is_connected:
                    group = self._readers.get_pool_readers(index)
                    if id(group) not in is_outage_by_group:
                        is_outage_by_group[id(group)] = self._is_outage([self._workers[i] for i in group], now)
                    if not is_outage_by_group[id(group)]:
                        causes[index] = MoveCause.DISCONNECTED
        return causes

    @staticmethod
    def _is_outage(readers: list[Worker], now: float) -> bool:
        lost_count = sum(not w.is_connected and now < w.connection_changed_at + _RECONNECT_SECONDS for w in readers)
        return lost_count > sum(worker.is_connected for worker in readers)

    def _compute_even_time(self, finish_times: np.ndarray, projection: Projection) -> float:
        """Return the finish time if the pool's remaining work could be spread in proportion to the speeds."""
        speeds = (
            np.array([w.is_pool_member and w.is_usable and not w.is_silent for w in self._workers])
            / projection.slowness
        )
        return float(finish_times @ speeds / speeds.sum()) if speeds.any() else 0.0

    def _count_free_bytes(self) -> np.ndarray:
        """Return the bytes of further splits that fit in each worker's memory; infinity if it was given too many."""
        columns, free_byte_counts = self._table.columns, np.full(len(self._workers), np.inf)
        is_loaded = ~np.isnan(columns.training_weights)
        rows_per_byte = columns.sizes[0, is_loaded].sum() / max(columns.byte_counts[is_loaded].sum(), 1.0)
        for worker in self._workers if rows_per_byte else ():
            if (inventory := worker.inventory) is not None and inventory.memory_limit > 0:
                row_byte_count = count_row_bytes(len(inventory.feature_names))
                capacity = inventory.memory_limit / (rows_per_byte * row_byte_count)
                if capacity >= worker.first_byte_count:
                    free_byte_counts[worker.index] = capacity - worker.workload.total[0]
        return free_byte_counts

    def _list_movable_splits(self, projection: Projection, worker_index: int) -> list[int]:
        """Return the splits that the worker will not have begun by the time that it learns of a move."""
        worker = self._workers[worker_index]
        further_work = worker.workload.has_report * REACTION_SECONDS / (projection.least_slowness[worker_index] or 1.0)
        count = worker.workload.count_started_splits(further_work, projection.compute_cost, projection.load_cost)
        kept_splits = () if worker.is_overloaded and not worker.workload.has_report else worker.resident_splits
        return [
            index
            for index in ([] if worker.has_answered else worker.splits[count:])
            if self._owners.get(index) is worker and index not in worker.failures and index not in kept_splits
        ]

    def _drain_worker(self, worker: Worker, projection: Projection, is_slow: np.ndarray) -> list[Move]:
        """Move all its splits that others can read, if they would be done with them before it is."""
        filter_readers = _ReaderFilter(self._readers, is_excluded=is_slow)
        splits = [i for i in worker.splits if self._owners.get(i) is worker and len(filter_readers.get_readers(i))]
        if not splits:
            return []
        balancer = self._spread_splits(splits, projection, filter_readers)
        end_time = balancer.finish_times[list(balancer.owners.values())].max()
        is_faster = end_time + MIN_GAIN_SECONDS < projection.earliest_times[worker.index]
        return self._apply_moves(balancer.owners, {}) if is_faster else []

    def _spread_splits(self, splits: list[int], projection: Projection, filter_readers: "_ReaderFilter") -> Balancer:
        balancer = self._create_balancer(projection, filter_readers)
        for index in sorted(splits, key=lambda index: (-self._table.columns.byte_counts[index], index)):
            balancer.assign_split(index)
        balancer.finish_times[[self._owners[index].index for index in splits if index in self._owners]] = 0.0
        even_time = self._compute_even_time(balancer.finish_times, projection)
        balancer.offload_workers(set(balancer.owners.values()), even_time + REACTION_SECONDS)
        return balancer

    def _create_balancer(self, projection: Projection, filter_readers: "_ReaderFilter") -> Balancer:
        return Balancer(
            finish_times=projection.ready_times.copy(),
            slowness=np.maximum(projection.slowness, 1.0),
            get_readers=filter_readers.get_readers,
            get_holders=self._holders.__getitem__,
            list_movable_splits=partial(self._list_movable_splits, projection),
            byte_counts=np.maximum(self._table.columns.byte_counts, 1.0),
            compute_cost=projection.compute_cost,
            load_cost=projection.load_cost,
            free_byte_counts=self._count_free_bytes(),
        )

    def _apply_moves(self, owners: dict[int, int], causes: dict[int, MoveCause]) -> list[Move]:
        recipients: dict[tuple[Worker, MoveCause], dict[int, Worker]] = defaultdict(dict)
        for index, recipient in ((index, self._workers[owner]) for index, owner in owners.items()):
            if (old_owner := self._owners.get(index)) is recipient:
                continue
            if old_owner is not None:
                recipients[old_owner, causes.get(index, MoveCause.SLOW)][index] = recipient
            self._take_split(index)
            self._unowned.discard(index)
            self._owners[index] = recipient
            self._edit_splits(recipient).append(index)
        return [Move(worker, cause, moved) for (worker, cause), moved in recipients.items()]

    def _take_split(self, index: int) -> None:
        """Take the split from its owner in the pool, or else from the workers with its shard's credential."""
        shard_workers = self._readers.shard_workers.get(self._table.records[index].shard_index, [])
        for worker in [self._owners.pop(index)] if index in self._owners else shard_workers:
            if index in (splits := self._edit_splits(worker)):
                splits.remove(index)

    def _edit_splits(self, worker: Worker) -> list[int]:
        if worker not in self._changed_splits:
            self._changed_splits[worker] = list(worker.splits)
        return self._changed_splits[worker]


class _ReaderFilter:
    """The pool's readers of each split that could take it at one moment."""

    def __init__(self, readers: Readers, tries_silent: bool = False, is_excluded: np.ndarray | None = None) -> None:
        self._readers = readers
        # A silent worker without splits owes no message, so only a new allocation can show that it has returned.
        flags = [w.is_usable and (not w.is_silent or (tries_silent and not w.splits)) for w in readers.workers]
        self._is_eligible = np.array(flags, bool) & (True if is_excluded is None else ~is_excluded)
        self._groups: dict[tuple[int, ...], np.ndarray] = {}

    def get_readers(self, index: int) -> np.ndarray:
        group = self._readers.get_pool_readers(index)
        failed = [worker.index for worker in self._readers.failures.get(index, ())]
        if (key := (id(group), *failed)) not in self._groups:
            is_eligible = self._is_eligible[group] & (len(failed) < MAX_ATTEMPT_COUNT)
            self._groups[key] = group[is_eligible & ~np.isin(group, failed) if failed else is_eligible]
        return self._groups[key]
