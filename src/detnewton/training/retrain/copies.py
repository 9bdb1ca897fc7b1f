"""Applies the holders of a window's snapshots to one retrain: what the leader hashes, awaits and seals again."""

import math
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.fingerprints import combine_fingerprints
from detnewton.formats.settings import TimingSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.training.scheduler.holders import Holders, RootHash
from detnewton.training.scheduler.messages import Allocation, FileInventory, FingerprintReport
from detnewton.training.scheduler.split_table import SplitTable
from detnewton.training.scheduler.workers import Worker

MAX_ROOT_BYTE_COUNT = 32 * 2**30
"""The leader hashes at most this much for one retrain. Cached fingerprints count, or a failover could fail it."""
_LIMIT_TEXT = f"{MAX_ROOT_BYTE_COUNT // 2**30} GiB"
_RESEAL_INTERVAL_SECONDS = 5.0
"""While an inventory keeps contradicting the seal, although a reseal has not replaced that."""
_HASH_INTERVAL_SECONDS = 1.0
"""Between two saves of the designated workers' hashes, each of which is a commit."""


class CopyCheck:
    def __init__(self, holders: list[Holders], workers: dict[str, Worker], timing: TimingSettings) -> None:
        """`holders` are by age."""
        self.holders = holders
        self.pending_times: dict[Worker, float] = {}
        """By connected worker with a copy that is neither usable nor rejected: since when it has had one."""
        self._workers = workers
        self._timing = timing
        self._changed_workers: set[Worker] = set()
        self._has_awaited_files = False
        self._requested_indices: list[set[int]] = [set() for _ in holders]
        """By age: the root's files that the leader has been asked to hash."""
        self._has_new_root_files = False
        self._unsealed_workers: set[Worker] = set()
        """The connected ones with `Holding.needs_reseal`."""
        self._reseal_time = -math.inf
        self._changed_standbys: set[Worker] = set()
        """Those whose holdings have changed since `take_source_hashes` last returned their shards."""
        self._hash_time = -math.inf

    def add_inventory(self, worker: Worker, file_inventories: list[FileInventory]) -> None:
        for holders, file_inventory in zip(self.holders, file_inventories, strict=True):
            holders.set_inventory(worker, file_inventory)
        self._set_holdings(worker)
        self._changed_workers.add(worker)

    def add_report(self, worker: Worker, report: FingerprintReport) -> None:
        for holders in self.holders:
            if item := report.snapshots.get(holders.files.catalog.snapshot):
                holders.set_report(worker, item)

    def record_connection_change(self, worker: Worker) -> None:
        self._changed_workers.add(worker)

    def update_holdings(self, now: float) -> list[Worker]:
        """Return the workers with an inventory whose `holdings` it has replaced."""
        replaced = set[Worker]().union(*(holders.update_holdings() for holders in self.holders))
        for worker in replaced:
            self._set_holdings(worker)
        changed, self._changed_workers = self._changed_workers | replaced, set()
        for worker in changed:
            self._update_waits(worker, now)
        if changed:
            self._has_new_root_files = any(holders.copied_root_indices for holders in self.holders)
            self._has_awaited_files = bool(self.pending_times) and any(map(Holders.has_awaited_files, self.holders))
        return sorted((worker for worker in replaced if worker.inventory), key=lambda worker: worker.name)

    def take_unsealed_names(self, now: float) -> list[str]:
        """Return the designated workers with files that the seal lacks, if a reseal is due."""
        if not self._unsealed_workers or now < self._reseal_time:
            return []
        self._reseal_time = now + _RESEAL_INTERVAL_SECONDS
        return sorted(worker.name for worker in self._unsealed_workers)

    def take_source_hashes(self, now: float) -> dict[str, dict[str, dict[str, str]]]:
        """Return `ShardListing.fingerprints` by catalog digest and shard, for the shards whose standbys need them."""
        if not self._changed_standbys or now < self._hash_time:
            return {}
        shards = tuple(name for worker in self._changed_standbys for name in worker.shard_names)
        self._changed_standbys, self._hash_time = set(), now + _HASH_INTERVAL_SECONDS
        hashes = {holders.files.catalog.digest: holders.list_source_hashes(shards) for holders in self.holders}
        return {digest: item for digest, item in hashes.items() if item}

    def take_requested_files(self, now: float) -> list[tuple[str, FileEntry]]:
        """Return the root's files that the leader should hash from now on, with their snapshots.

        Raise `InputError` if they exceed `MAX_ROOT_BYTE_COUNT`, without those that a worker reads from the root itself.
        """
        if not self._has_new_root_files:
            return []
        copied = needed = [np.array(sorted(holders.copied_root_indices), np.intp) for holders in self.holders]
        if self._count_bytes(copied) > MAX_ROOT_BYTE_COUNT:
            needed = list(map(Holders.find_files_without_source_reader, self.holders, copied))
        if (byte_count := self._count_bytes(needed)) > MAX_ROOT_BYTE_COUNT:
            if self._is_inventory_awaited(now):
                return []
            first = next(holders for holders, indices in zip(self.holders, needed, strict=True) if len(indices))
            raise InputError(
                f"the workers have their own copies of {byte_count / 2**30:.1f} GiB that no manifest verifies, and "
                f"the leader hashes at most {_LIMIT_TEXT}: run `detnewton manifest SNAPSHOT_DIRECTORY --write` for "
                f"each snapshot of the window (first: {first.files.catalog.snapshot!r})"
            )
        self._has_new_root_files, requested = False, []
        for age, holders in enumerate(self.holders):
            entries, known = holders.files.entries, self._requested_indices[age]
            added = sorted(set(needed[age].tolist()) - known)
            known.update(added)
            snapshot = holders.files.catalog.snapshot
            requested += [(snapshot, entries[index]) for index in added if entries[index] not in holders.root_hashes]
            for index in holders.copied_root_indices - known:
                holders.set_root_hash(entries[index], RootHash(error=f"above {_LIMIT_TEXT}, that needs a manifest"))
        return requested

    def is_plan_delayed(self, now: float) -> bool:
        """A plan waits briefly for every pending copy, and up to the straggler timeout for a file's first holder."""
        timing = self._timing
        timeout = timing.straggler_timeout_seconds if self._has_awaited_files else timing.disconnect_grace_seconds
        return any(now < start_time + timeout for start_time in self.pending_times.values())

    def has_pending_copy(self, table: SplitTable, indices: Iterable[int], now: float) -> bool:
        """Return whether a copy in the shard of one of `indices` is pending, for less than the straggler timeout."""
        start_time = now - self._timing.straggler_timeout_seconds
        workers = [worker for worker, pending_time in self.pending_times.items() if pending_time > start_time]
        for index in indices if workers else ():
            age, names = table.get_age(index), table.shards[table.shard_indices[index]].names
            files = self.holders[age].files
            pending = np.concatenate([worker.holdings[age].pending_indices for worker in workers])
            if np.isin(files.shard_indices[pending], files.find_shard_indices(names)).any():
                return True
        return False

    def compute_expected_digest(self, age: int, split: Split) -> int:
        """Return the `Task.fingerprint_digest` of a copy."""
        return combine_fingerprints(map(self.holders[age].get_content_hash, split.files))

    def attach_fingerprints(self, allocation: Allocation) -> Allocation:
        """Return `allocation` with the fingerprints and blocks that its worker compares its reads with."""
        worker = self._workers[allocation.worker]
        fingerprints = {
            task.key: self.holders[task.age].list_fingerprints(worker, task.split)
            for task in allocation.tasks
            if task.split and (task.fingerprint_digest or self.holders[task.age].files.catalog.block_lists)
        }
        return replace(allocation, fingerprints=fingerprints)

    def contradicts_table(self, table: SplitTable) -> bool:
        return any(item.catalog_key != h.table_key for h, item in zip(self.holders, table.tables, strict=True))

    def _set_holdings(self, worker: Worker) -> None:
        worker.holdings = [holders.holdings[worker] for holders in self.holders]
        worker.has_unusable_files = any(holding.has_unusable_files for holding in worker.holdings)
        if worker.is_standby and any(holding.count_bytes() for holding in worker.holdings):
            self._changed_standbys.add(worker)

    def _update_waits(self, worker: Worker, now: float) -> None:
        holdings = worker.holdings if worker.is_connected and worker.inventory else []
        if any(len(holding.pending_indices) for holding in holdings):
            self.pending_times.setdefault(worker, now)
        else:
            self.pending_times.pop(worker, None)
        if not any(holding.needs_reseal for holding in holdings):
            self._unsealed_workers.discard(worker)
        elif worker not in self._unsealed_workers:
            self._unsealed_workers.add(worker)
            self._reseal_time = now
        worker.has_pending_copies = worker in self.pending_times or worker in self._unsealed_workers

    def _count_bytes(self, indices: list[np.ndarray]) -> int:
        """`indices` are by age."""
        return sum(int(h.files.byte_counts[item].sum()) for h, item in zip(self.holders, indices, strict=True))

    def _is_inventory_awaited(self, now: float) -> bool:
        start_time = now - self._timing.minor_timeout_seconds
        workers = self._workers.values()
        return any(w.is_connected and not w.inventory and w.connection_time > start_time for w in workers)
