"""Applies the verification of copies to one retrain: a worker's file inventories have only the copies that it may
load.
"""

from collections.abc import Collection, Iterable, Iterator

from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.content_digests import compute_content_digest
from detnewton.formats.fingerprints import combine_fingerprints
from detnewton.formats.registrations import SnapshotRegistration
from detnewton.formats.settings import TimingSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.training.scheduler.comparison import SnapshotComparison
from detnewton.training.scheduler.messages import Allocation, FingerprintReport, SnapshotFingerprints
from detnewton.training.scheduler.shard_verification import RootHash
from detnewton.training.scheduler.split_table import SplitTable
from detnewton.training.scheduler.workers import Worker

MAX_ROOT_BYTE_COUNT = 32 * 2**30
"""The leader hashes at most this much for one retrain. Cached fingerprints count, or a failover could fail it."""
_LIMIT_TEXT = f"{MAX_ROOT_BYTE_COUNT // 2**30} GiB"


class CopyCheck:
    def __init__(
        self,
        comparisons: list[SnapshotComparison],
        known_reports: dict[str, dict[str, SnapshotFingerprints]],
        workers: dict[str, Worker],
        timing: TimingSettings,
        submit_time: float,
    ) -> None:
        """`comparisons` are by age. `known_reports` are by worker and snapshot, and spare sending one again."""
        self.comparisons = comparisons
        self.pending_workers: set[Worker] = set()
        """The connected workers that have a copy which is neither verified nor rejected."""
        self.has_new_verifications = False
        self.new_registrations: list[SnapshotRegistration] = []
        """The caller clears `has_new_verifications` and `new_registrations`."""
        self._known_reports = known_reports
        self._workers = workers
        self._timing = timing
        self._deadline = submit_time + timing.deadline_seconds
        self._has_unlisted_shards = not all(item.catalog.is_listed for item in comparisons)
        self._changed_workers: set[Worker] = set()
        self._pending_times: dict[Worker, float] = {}
        self._has_awaited_files = False
        self._may_lack_files = False
        self._root_files: dict[tuple[int, FileEntry], None] = {}
        """With their ages: those that the leader must hash, or has hashed."""
        self._requested_files: set[tuple[int, FileEntry]] = set()
        self._has_new_root_files = False

    def add_inventory(self, worker: Worker) -> list[str]:
        """Return the snapshots that it has found in the root's path, but whose files are not those of the root."""
        snapshots, repeated_snapshots = [], worker.inventory.repeated_snapshots if worker.inventory else []
        self.comparisons[0].schema_paths[worker] = worker.inventory.schema_paths if worker.inventory else []
        for comparison, file_inventory in zip(self.comparisons, worker.file_inventories, strict=True):
            comparison.set_file_inventory(worker, file_inventory, comparison.catalog.snapshot in repeated_snapshots)
            if file_inventory.is_root_path and worker in comparison.file_inventories:
                snapshots.append(comparison.catalog.snapshot)
        known, names = self._known_reports.get(worker.name, {}), [item.catalog.snapshot for item in self.comparisons]
        self._known_reports[worker.name] = {name: known[name] for name in names if name in known}
        self._restrict_worker(worker)
        if any(worker in comparison.file_inventories for comparison in self.comparisons):
            self._changed_workers.add(worker)
        self._has_new_root_files = bool(self._root_files)
        return snapshots

    def add_report(self, worker: Worker, report: FingerprintReport) -> bool:
        """Return False if it refers to an inventory or to fingerprints that are unknown."""
        if worker.inventory is None:
            return False
        known = self._known_reports.setdefault(worker.name, {})
        for comparison in self.comparisons:
            if (item := report.snapshots.get(snapshot := comparison.catalog.snapshot)) is None:
                continue
            if item.shards is not None:
                known[snapshot] = item
            if (
                worker in comparison.file_inventories
                and item.file_inventory_digest == comparison.file_inventories[worker].digest
            ):
                if snapshot not in known or known[snapshot].digest != item.digest:
                    return False
                if worker not in comparison.reports:
                    self._changed_workers.add(worker)
                comparison.set_report(worker, known[snapshot])
        return True

    def record_connection_change(self, worker: Worker) -> None:
        for comparison in self.comparisons:
            comparison.revisit_worker(worker)

    def update_verifications(self, now: float) -> list[Worker]:
        """Return the workers whose file inventories may have changed."""
        changes = [workers for item in self.comparisons if (workers := item.update_verifications()) is not None]
        if changes:
            self._summarize_verifications(now)
        workers, self._changed_workers = self._changed_workers.union(*changes), set()
        changed_workers = sorted((worker for worker in workers if worker.inventory), key=lambda worker: worker.name)
        for worker in changed_workers:
            self._restrict_worker(worker)
        return changed_workers

    def take_requested_files(self, now: float) -> list[tuple[str, FileEntry]]:
        """Return the root's files that the leader should hash from now on, with their snapshots.

        Raise `InputError` if they exceed `MAX_ROOT_BYTE_COUNT`, without those that a worker reads from the root itself.
        """
        if not self._has_new_root_files:
            return []
        items: Collection[tuple[int, FileEntry]] = self._root_files
        if sum(file.byte_count for _, file in items) > MAX_ROOT_BYTE_COUNT:
            items = dict.fromkeys(self._iterate_files_without_root_reader(items))
            if (byte_count := sum(file.byte_count for _, file in items)) > MAX_ROOT_BYTE_COUNT:
                if self._list_unlisted_workers(now, self._timing.minor_timeout_seconds):
                    return []
                raise InputError(
                    f"the workers have their own copies of {byte_count / 2**30:.1f} GiB that no manifest verifies, and "
                    f"the leader hashes at most {_LIMIT_TEXT}: run `detnewton manifest SNAPSHOT_DIRECTORY --write` for "
                    f"each snapshot of the window (first: {self.comparisons[next(iter(items))[0]].catalog.snapshot!r})"
                )
            for age, file in self._root_files.keys() - items - self._requested_files:
                self.comparisons[age].set_root_hash(file, RootHash(error=f"above {_LIMIT_TEXT}, that needs a manifest"))
        self._has_new_root_files = False
        added = [item for item in items if item not in self._requested_files]
        self._requested_files.update(added)
        pairs = ((self.comparisons[age], file) for age, file in added)
        return [(item.catalog.snapshot, file) for item, file in pairs if file not in item.root_hashes]

    def is_plan_delayed(self, now: float) -> bool:
        """A plan waits briefly for every verification, and up to the straggler timeout for a file's first verified
        copy.
        """
        timing = self._timing
        timeout = timing.straggler_timeout_seconds if self._has_awaited_files else timing.disconnect_grace_seconds
        return any(now < start_time + timeout for start_time in self._pending_times.values())

    def has_pending_copy(self, table: SplitTable, indices: Iterable[int], now: float) -> bool:
        """Return whether a copy in the shard of one of `indices` is pending, for less than the straggler timeout."""
        start_time = now - self._timing.straggler_timeout_seconds
        for index in indices if self.pending_workers else ():
            verifications, shard = (
                self.comparisons[table.get_age(index)].verifications,
                table.shards[table.shard_indices[index]],
            )
            workers = (
                worker
                for name in shard.names
                if name in verifications
                for worker in verifications[name].pending_workers
            )
            if any(self._pending_times[worker] > start_time for worker in workers):
                return True
        return False

    def list_awaited_names(self, now: float) -> set[str]:
        """Return the names of the workers without whose listing no round closes.

        A designated worker may have other files than its registration. Those of a trusted pool may have other copies
        that match a manifest without hashes. They are not awaited past the deadline, because a yield reconnects them.
        """
        registries = (comparison.registry for comparison in self.comparisons)
        names = {item.registrations[shard].worker for item in registries for shard in item.awaited_shards}
        if self._may_lack_files and now < self._deadline:
            workers = self._list_unlisted_workers(now, self._timing.straggler_timeout_seconds)
            names.update(worker.name for worker in workers if worker.shard is None)
        return names

    def compute_expected_digest(self, worker: Worker, age: int, split: Split) -> int:
        """Return `Task.fingerprint_digest`. No copy matches it while an expected fingerprint is unknown."""
        comparison = self.comparisons[age]
        if worker in comparison.root_readers:
            return 0
        return combine_fingerprints(map(comparison.get_expected_fingerprint, split.files))

    def attach_fingerprints(self, allocation: Allocation) -> Allocation:
        """Return `allocation` with the fingerprints and blocks that its worker compares its reads with."""
        fingerprints = {
            task.key: self.comparisons[task.age].list_fingerprints(self._workers[allocation.worker], task.split)
            for task in allocation.tasks
            if task.split and (task.fingerprint_digest or self.comparisons[task.age].catalog.block_lists)
        }
        return replace(allocation, fingerprints=fingerprints)

    def contradicts_table(self, table: SplitTable) -> bool:
        if any(map(SnapshotComparison.has_other_byte_counts, self.comparisons, table.tables)):
            return True
        return self._has_unlisted_shards and any(
            map(SnapshotComparison.contradicts_table, self.comparisons, table.tables)
        )

    def compute_content_digest(self) -> str:
        """Return a digest of the files' content that only workers have stated, or "" if there is none."""
        return compute_content_digest([comparison.list_worker_fingerprints() for comparison in self.comparisons])

    def is_content_confirmed(self) -> bool:
        """Return whether every registration defines its shard's files, and has lost none."""
        registries = (comparison.registry for comparison in self.comparisons)
        items = (registry.get_registration(shard) for registry in registries for shard in registry.registrations)
        return all(item and not item.lost_paths for item in items)

    def _summarize_verifications(self, now: float) -> None:
        self.pending_workers, self._may_lack_files, awaited_files = set(), False, []
        root_files, self.has_new_verifications = self._root_files, True
        self._root_files = {}
        for age, comparison in enumerate(self.comparisons):
            if registration := comparison.registry.take_update():
                self.new_registrations.append(registration)
            is_trusting = comparison.registry.context.trusts_unverified_copies
            for verification in comparison.verifications.values():
                self.pending_workers |= verification.pending_workers
                self._may_lack_files |= verification.may_lack_files and is_trusting
                awaited_files += [(age, file) for file in verification.awaited_files]
                self._root_files.update(((age, file), None) for file in verification.root_files)
        self._has_new_root_files |= self._root_files != root_files
        self._has_awaited_files = any(self._iterate_files_without_root_reader(awaited_files))
        self._pending_times = {worker: self._pending_times.get(worker, now) for worker in self.pending_workers}
        for worker in self._workers.values():
            worker.has_pending_copies = worker in self.pending_workers

    def _iterate_files_without_root_reader(
        self, items: Collection[tuple[int, FileEntry]]
    ) -> Iterator[tuple[int, FileEntry]]:
        sites, paths = set(), set[tuple[int, str]]()
        for age, comparison in enumerate(self.comparisons if items else ()):
            for worker, file_inventory in comparison.root_readers.items():
                sites |= {(age, worker.site), (age, "")} if file_inventory.files is None else set()
                paths.update((age, file.path) for file in file_inventory.files or ())
        return ((age, file) for age, file in items if (age, file.site) not in sites and (age, file.path) not in paths)

    def _list_unlisted_workers(self, now: float, timeout_seconds: float) -> list[Worker]:
        """Return the connected workers whose inventory is still expected."""
        start_time = now - timeout_seconds
        return [
            w for w in self._workers.values() if w.is_connected and not w.inventory and w.connection_time > start_time
        ]

    def _restrict_worker(self, worker: Worker) -> None:
        worker.file_inventories, worker.rejected_copies, worker.has_unverified_copies = (
            list(worker.file_inventories),
            {},
            False,
        )
        worker.stalled_copies = {}
        for age, comparison in enumerate(self.comparisons):
            if (file_inventory := comparison.file_inventories.get(worker)) is None:
                continue
            files = [file for file in file_inventory.files or () if comparison.is_verified(worker, file)]
            if files != file_inventory.files:
                digest = compute_digest(encode_value((file_inventory.digest, [file.path for file in files])))
                file_inventory, worker.has_unverified_copies = replace(file_inventory, files=files, digest=digest), True
                worker.rejected_copies[age] = comparison.find_rejections(worker)
                if stalled := [file for file in worker.rejected_copies[age] if comparison.is_stalled(worker, file)]:
                    worker.stalled_copies[age] = stalled
            worker.file_inventories[age] = file_inventory
