"""Which workers can read each split, from their inventories, and what is wrong with the splits that none can."""

from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np

from detnewton.errors import InputError
from detnewton.formats.splits import FileEntry, SplitSize, SplitSummary
from detnewton.retrain.messages import Inventory, RejectionReason, SplitFailure, WorkerIdentity, WorkerProgress
from detnewton.retrain.split_table import SplitTable
from detnewton.retrain.workers import Worker

MAX_ATTEMPT_COUNT = 3
"""A split that this many of a pool's workers have failed to read is offered to no other."""

_NO_READERS = np.zeros(0, np.intp)


class Readers:
    """A pool's workers mostly have equal listings, so readers are kept for each distinct listing, not for each file."""

    def __init__(self, table: SplitTable, site_files: dict[str, list[FileEntry]], split_errors: dict[int, str]) -> None:
        self.table = table
        self.workers: list[Worker] = []
        self.workers_by_name: dict[str, Worker] = {}
        self.split_errors = dict(split_errors)
        """Splits that are invalid whoever reads them."""
        self.failures: dict[int, dict[Worker, SplitFailure]] = {}
        """By split, until the worker that failed loads it or reconnects."""
        self.shard_problems: dict[int, dict[Worker, SplitFailure]] = {}
        """By shard: why a worker with its credential cannot read it."""
        self.shard_workers: dict[int, list[Worker]] = defaultdict(list)
        """By shard: the workers with its credential."""
        self.worker_shards: dict[Worker, list[int]] = {}
        self._shards_by_name: dict[str, list[int]] = defaultdict(list)
        for index, shard in enumerate(table.shards):
            self._shards_by_name[shard.shard].append(index)
        self._site_listings = {site: frozenset(files) for site, files in site_files.items()}
        self._listing_indices: dict[frozenset[FileEntry], int] = {}
        self._listing_members: list[set[int]] = []
        self._file_listings: dict[FileEntry, tuple[int, ...]] = {}
        self._pool_readers: dict[tuple[int, ...], np.ndarray] = {}

    def register_worker(self, identity: WorkerIdentity) -> Worker:
        """Return the worker, without the failures of its previous connection."""
        worker = self.workers_by_name.get(identity.name)
        if worker is None:
            worker = self.workers_by_name[identity.name] = Worker(identity, len(self.workers))
            self.workers.append(worker)
            if identity.shard is not None:
                names = (identity.shard, f"{identity.site}/{identity.shard}")
                self.worker_shards[worker] = [index for name in names for index in self._shards_by_name.get(name, ())]
                for shard_index in self.worker_shards[worker]:
                    self.shard_workers[shard_index].append(worker)
        for index in list(worker.failures):
            self.clear_failure(worker, index)
        return worker

    def get_pool_readers(self, index: int) -> np.ndarray:
        """Return the indices of the pool's workers that have listed the split's file. Equal sets are one object."""
        split = self.table.records[index].split
        key = self._file_listings.get(split.file, ()) if split else ()
        if key and key not in self._pool_readers:
            members = set().union(*(self._listing_members[listing] for listing in key))
            self._pool_readers[key] = np.array(sorted(members), np.intp)
        return self._pool_readers[key] if key else _NO_READERS

    def has_shared_files(self) -> bool:
        """Return whether the pools of several sites have listed one file."""
        sites = [{self.workers[index].identity.site for index in members} for members in self._listing_members]
        keys = set(self._file_listings.values())
        return any(len(set().union(*(sites[listing] for listing in key))) > 1 for key in keys)

    def can_read_shard(self, worker: Worker, shard_index: int) -> bool:
        """`worker` has the shard's credential."""
        return worker.is_usable and worker not in self.shard_problems.get(shard_index, ())

    def has_reader(self, index: int) -> bool:
        """Return whether a usable worker can read the split and has not failed to."""
        shard_index, failures = self.table.records[index].shard_index, self.failures.get(index, {})
        if any(
            self.can_read_shard(w, shard_index) and w not in failures for w in self.shard_workers.get(shard_index, ())
        ):
            return True
        pool = (self.workers[reader] for reader in self.get_pool_readers(index))
        return len(failures) < MAX_ATTEMPT_COUNT and any(w.is_usable and w not in failures for w in pool)

    def add_inventory(self, worker: Worker, inventory: Inventory) -> RejectionReason | None:
        site_listing = self._site_listings.get(worker.identity.site, self._site_listings.get("", frozenset()))
        if worker.is_pool_member:
            listing = site_listing if inventory.files is None else frozenset(inventory.files)
            self._set_listing(worker, self._filter_listing(worker, inventory, listing))
            worker.inventory = inventory
            return None
        name = worker.identity.shard
        if any(file.shard not in (name, f"{worker.identity.site}/{name}") for file in inventory.files or ()):
            return RejectionReason.UNAUTHORIZED
        worker.inventory = inventory
        for shard_index in self.worker_shards[worker]:
            self._adopt_files(worker, inventory, shard_index)
            for peer in self.shard_workers[shard_index]:
                problem = self._find_shard_problem(peer, peer.inventory, shard_index) if peer.inventory else None
                self._set_shard_problem(peer, shard_index, problem)
        return None

    def add_report(self, worker: Worker, report: WorkerProgress) -> None:
        """Record the loads and failures of splits that were allocated to `worker`, and ignore all others."""
        if not (report.loaded or report.failures):
            return
        allocated = set().union(*worker.allocations)
        for index in allocated.intersection(report.failures):
            self._add_failure(worker, index, report.failures[index])
        loaded_indices = sorted(allocated.intersection(report.loaded))
        for index in loaded_indices:
            self._add_summary(worker, index, report.loaded[index])
        for shard_index in {self.table.records[index].shard_index for index in loaded_indices}:
            if cause := self.table.check_exact_size(shard_index):
                self._invalidate_shard(shard_index, cause)

    def check_pool_errors(self) -> None:
        """Raise InputError if the connected workers are a pool, and all of them have refused the snapshot."""
        inventories = [
            worker.inventory if worker.is_pool_member else None for worker in self.workers if worker.is_connected
        ]
        errors = [inventory.error for inventory in inventories if inventory and inventory.is_input_error]
        if errors and len(errors) == len(inventories):
            raise InputError(errors[0])

    def choose_feature_names(self) -> list[str] | None:
        """Return the names that most bytes have, in their most common order. None if no inventory has a schema."""
        byte_counts: Counter[tuple[str, ...]] = Counter()
        listing_byte_counts = [sum(file.byte_count for file in listing) for listing in self._listing_indices]
        shares = {
            member: byte_count / len(members)
            for members, byte_count in zip(self._listing_members, listing_byte_counts, strict=True)
            for member in members
        }
        for worker in sorted(self.workers, key=lambda worker: worker.name):
            inventory = worker.inventory
            if inventory is None or inventory.error:
                continue
            if shard_indices := [i for i in self.worker_shards.get(worker, ()) if self.can_read_shard(worker, i)]:
                files = self.table.get_files(shard_indices[0])
                shares[worker.index] = sum(f.byte_count for f in files) / len(self.shard_workers[shard_indices[0]])
            if shares.get(worker.index):
                byte_counts[tuple(inventory.feature_names)] += round(shares[worker.index]) * bool(
                    inventory.feature_names
                )
        set_byte_counts: Counter[frozenset[str]] = Counter()
        for names, byte_count in byte_counts.items():
            set_byte_counts[frozenset(names)] += byte_count
        orders = sorted(byte_counts, key=lambda names: (-set_byte_counts[frozenset(names)], -byte_counts[names]))
        return list(orders[0]) if orders else None

    def find_invalid_splits(self) -> dict[int, str]:
        """Return the cause for each split whose content was refused, and of which no other copy remains to be tried."""
        errors: dict[int, str] = {}
        for shard_index, problems in self.shard_problems.items():
            if cause := _find_input_error(problems.values()):
                errors |= dict.fromkeys(self.table.shard_splits[shard_index], cause)
        for index, failures in self.failures.items():
            if cause := _find_input_error(failures.values()):
                errors[index] = cause
        invalid = {index: cause for index, cause in errors.items() if not self._may_be_read(index)} | self.split_errors
        return {index: cause for index, cause in invalid.items() if not self.table.records[index].is_retired}

    def find_error(self, index: int) -> str | None:
        """Return the most specific error that was reported for the split."""
        shard_index = self.table.records[index].shard_index
        failures = [*self.failures.get(index, {}).values(), *self.shard_problems.get(shard_index, {}).values()]
        worker_errors = (worker.error for worker in self.shard_workers.get(shard_index, ()))
        messages = [self.split_errors.get(index), _find_input_error(failures), *(item.message for item in failures)]
        return next(filter(None, [*messages, *worker_errors]), None)

    def _may_be_read(self, index: int) -> bool:
        workers = self.shard_workers.get(self.table.records[index].shard_index, ())
        # A copy that was loaded before is valid, and its worker may return.
        is_valid = self.table.records[index].summary is not None and not self._has_failed_loader(index)
        return (
            is_valid
            or self.has_reader(index)
            or any(worker.is_connected and worker.inventory is None for worker in workers)
        )

    def _has_failed_loader(self, index: int) -> bool:
        record = self.table.records[index]
        loader = self.workers_by_name.get(record.worker)
        return loader in self.failures.get(index, ()) or loader in self.shard_problems.get(record.shard_index, ())

    def _filter_listing(
        self, worker: Worker, inventory: Inventory, listing: frozenset[FileEntry]
    ) -> frozenset[FileEntry]:
        """Omit the shards of which a pool's worker has every file, but not the manifest's fingerprint."""
        for name in inventory.fingerprints:
            index = self.table.shard_indices.get((0, name))
            if index is not None and self.table.shards[index].is_listed:
                files = self.table.get_files(index)
                is_changed = self._has_other_fingerprint(inventory, index) and files <= listing
                self._set_shard_problem(
                    worker, index, self._find_shard_problem(worker, inventory, index) if is_changed else None
                )
                listing = listing - files if is_changed else listing
        return listing

    def _set_listing(self, worker: Worker, listing: frozenset[FileEntry]) -> None:
        if listing not in self._listing_indices:
            self._listing_indices[listing] = len(self._listing_members)
            new_files = defaultdict(list)
            for file in listing:
                self._file_listings[file] = (*self._file_listings.get(file, ()), len(self._listing_members))
                shard_index = self.table.shard_indices.get((file.age, file.shard))
                if shard_index is not None and not self.table.is_complete(shard_index):
                    new_files[shard_index].append(file)
            for shard_index, files in sorted(new_files.items()):
                if self.table.is_exact[shard_index]:
                    self.table.add_files(shard_index, files)
            self._listing_members.append(set())
        for members in self._listing_members if worker.allocations or worker.inventory else ():
            members.discard(worker.index)
        self._listing_members[self._listing_indices[listing]].add(worker.index)
        self._pool_readers.clear()

    def _list_own_files(self, inventory: Inventory, shard_index: int) -> set[FileEntry]:
        shard = self.table.shards[shard_index]
        if inventory.files is None:
            return self.table.get_files(shard_index)
        return {file for file in inventory.files if (file.age, file.shard) == (shard.age, shard.shard)}

    def _has_other_fingerprint(self, inventory: Inventory, shard_index: int) -> bool:
        shard = self.table.shards[shard_index]
        fingerprint = inventory.fingerprints.get(shard.shard) if shard.age == 0 else None
        return bool(shard.fingerprint and fingerprint and fingerprint != shard.fingerprint)

    def _adopt_files(self, worker: Worker, inventory: Inventory, shard_index: int) -> None:
        table, shard = self.table, self.table.shards[shard_index]
        files, is_marked = self._list_own_files(inventory, shard_index), shard.age in inventory.marked_ages
        if not files or self._has_other_fingerprint(inventory, shard_index):
            return
        if not table.is_complete(shard_index):
            if is_marked:
                table.complete_shard(shard_index, files, worker.name)
            elif table.is_exact[shard_index]:
                table.add_files(shard_index, files)
        elif is_marked and shard.lister and not shard.fingerprint and files != table.get_files(shard_index):
            self._invalidate_shard(shard_index, f"workers {shard.lister!r} and {worker.name!r} have different files")

    def _set_shard_problem(self, worker: Worker, shard_index: int, problem: SplitFailure | None) -> None:
        problems = self.shard_problems.pop(shard_index, {})
        problems.pop(worker, None)
        if problems := problems | ({worker: problem} if problem else {}):
            self.shard_problems[shard_index] = problems

    def _find_shard_problem(self, worker: Worker, inventory: Inventory, shard_index: int) -> SplitFailure | None:
        shard, expected = self.table.shards[shard_index], self.table.get_files(shard_index)
        files, is_marked = self._list_own_files(inventory, shard_index), shard.age in inventory.marked_ages
        if inventory.error and (shard.age == 0 or not files):
            return SplitFailure(message=inventory.error, is_input_error=inventory.is_input_error)
        if not files or files < expected:
            cause, is_final = (
                f"worker {worker.name!r} has {len(files)} of its {len(expected) or 'unknown'} files",
                False,
            )
        elif self._has_other_fingerprint(inventory, shard_index):
            fingerprint = inventory.fingerprints[shard.shard]
            cause, is_final = f"the files have changed: fingerprint {fingerprint}, expected {shard.fingerprint}", True
        elif not expected:
            cause, is_final = f"worker {worker.name!r} found no _SUCCESS marker, so it may lack files", False
        elif files != expected:
            file = min(files - expected)
            cause = f"the files have changed: worker {worker.name!r} has {file.path} with {file.byte_count} bytes"
            is_final = True
        else:
            return None
        message = f"shard {self.table.shard_names[shard_index]!r}: {cause}"
        return SplitFailure(message=message, is_input_error=is_final and (is_marked or shard.is_listed))

    def _add_failure(self, worker: Worker, index: int, failure: SplitFailure) -> None:
        worker.announced_splits.discard(index)
        worker.resident_splits.discard(index)
        worker.failures[index] = self.failures.setdefault(index, {})[worker] = failure
        if self.table.records[index].summary is None:
            self.table.set_size(index, failure.size)

    def clear_failure(self, worker: Worker, index: int) -> None:
        if worker.failures.pop(index, None):
            del self.failures[index][worker]
            if not self.failures[index]:
                del self.failures[index]

    def _add_summary(self, worker: Worker, index: int, summary: SplitSummary) -> None:
        record, path = self.table.records[index], self.table.get_split(index).file.path
        if not _is_plausible(summary):
            message = f"file {path}: worker {worker.name!r} reported negative or non-finite sizes"
            self._add_failure(worker, index, SplitFailure(message=message, is_input_error=True))
            return
        if worker.is_pool_member and (problem := self.shard_problems.get(record.shard_index, {}).get(worker)):
            self._add_failure(worker, index, problem)  # Its copy lacks the manifest's fingerprint.
            return
        self.clear_failure(worker, index)
        if record.summary is None:
            self.table.set_summary(index, summary, worker.name, worker.identity.site)
        elif record.summary.content_hash != summary.content_hash:
            self.table.set_size(index, SplitSize(summary.row_count, summary.weight_sum))
            self.split_errors[index] = (
                f"file {path}: workers {record.worker!r} and {worker.name!r} loaded different rows"
            )
            return
        worker.announced_splits.add(index)
        worker.resident_splits.add(index)

    def _invalidate_shard(self, shard_index: int, cause: str) -> None:
        message = f"shard {self.table.shard_names[shard_index]!r}: {cause}"
        self.split_errors = dict.fromkeys(self.table.shard_splits[shard_index], message) | self.split_errors


def _find_input_error(failures: Iterable[SplitFailure]) -> str | None:
    return next((failure.message for failure in failures if failure.is_input_error), None)


def _is_plausible(summary: SplitSummary) -> bool:
    sums = (summary.weight_sum, summary.training_weight_sum, summary.squared_weight_sum, summary.click_weight_sum)
    return all(0 <= value < np.inf for value in sums) and 0 <= summary.training_row_count <= summary.row_count
