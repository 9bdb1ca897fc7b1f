"""Joins the workers' inventories of one snapshot with its sealed files. See journal/decisions/holders.md.

Every file has one source. A read at the source is checked by the file's version, and a copy by a content hash, both as
they load. A copy that is known to differ, or has no hash yet, is absent.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from detnewton.formats.block_lists import select_regions
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.fingerprints import is_sequential
from detnewton.formats.shard_listings import ShardListings
from detnewton.formats.splits import FileEntry, Split
from detnewton.training.scheduler.file_table import FileSource, FileTable
from detnewton.training.scheduler.holding import NO_INDICES, Holding
from detnewton.training.scheduler.messages import FileInventory, SnapshotFingerprints, format_source_version
from detnewton.training.scheduler.workers import Worker

_NO_REPORT = SnapshotFingerprints("")


class RootHash(NamedTuple):
    """The leader's result for a file of the root."""

    fingerprint: str = ""
    error: str = ""
    is_stalled: bool = False
    block_list: str = ""


@dataclass(slots=True)
class _JoinedInventory:
    """A worker's inventory, joined with the sealed files."""

    inventory: FileInventory
    indices: np.ndarray
    """The indices of the sealed files whose paths the worker has."""
    byte_counts: np.ndarray
    is_sealed_version: np.ndarray
    """`byte_counts` and `is_sealed_version` are in the order of `indices`."""
    extra_paths: dict[int, str] = field(default_factory=dict)
    """By shard index: its first path that is not sealed."""
    report: SnapshotFingerprints = _NO_REPORT


class Holders:
    """The workers that can read each file of one snapshot. A worker's change costs only as much as its own files."""

    def __init__(
        self, files: FileTable, listings: ShardListings, root_hashes: dict[FileEntry, RootHash], is_newest: bool
    ) -> None:
        """`root_hashes` are the leader's successful results. They outlive the retrain."""
        self.files = files
        self.holdings: dict[Worker, Holding] = {}
        self.root_hashes = root_hashes
        self.copied_root_indices: set[int] = set()
        """The root's files that the leader must hash to verify a copy, or has hashed for that."""
        self._is_newest = is_newest
        self._disks: dict[Worker, _JoinedInventory] = {}
        self._changed_workers: set[Worker] = set()
        self._content_hashes: dict[int, str] = {}
        """By file without a producer's hash: the one that its source has stated. It only grows."""
        self._has_hash = files.has_producer_hash.copy()
        self._block_lists: dict[str, str] = {}
        """By fingerprint: those that the leader has computed."""
        self._root_failures: dict[int, RootHash] = {}
        self._waiting_indices: dict[Worker, np.ndarray] = {}
        """The copies that have no hash yet."""
        self._newly_hashed_indices: list[int] = []
        self._blocked_shards: dict[Worker, dict[int, str]] = {}
        """By worker and shard index: why no file is used, if that worker shows the sealed files to be too few."""
        self._released_paths = {path for listing in listings.values() for path in listing.released_paths}
        self._resized_indices: set[int] = set()
        """The root's files whose size contradicts their hash, and of which a worker has a copy of the right size."""
        for listing in listings.values():
            for path, fingerprint in () if listing.is_outdated else listing.fingerprints.items():
                self._add_hash(files.path_indices[path], fingerprint)

    @property
    def table_key(self) -> str:
        """A key that identifies the result of `list_entries`."""
        resized = sorted(self._resized_indices)
        return self.files.key + (compute_digest(encode_value(resized))[:16] if resized else "")

    def list_entries(self) -> list[FileEntry]:
        """Return the files to plan with, by index."""
        entries = self.files.entries.copy() if self._resized_indices else self.files.entries
        for index in self._resized_indices:
            entries[index] = replace(entries[index], byte_count=int(self.files.copy_byte_counts[index]))
        return entries

    def set_inventory(self, worker: Worker, inventory: FileInventory) -> None:
        """Replace the worker's holding at once. Any effect on other workers waits for `update_holdings`."""
        old = self._disks.get(worker)
        if inventory.reads_root:
            self._disks.pop(worker, None)
        elif old is None or old.inventory != inventory:
            self._disks[worker] = self._join_inventory(worker, inventory)
        self._update_blocked_shards(worker)
        self._replace_holding(worker)

    def set_report(self, worker: Worker, report: SnapshotFingerprints) -> None:
        """A report on another inventory than the worker's last one is ignored."""
        disk = self._disks.get(worker)
        if disk and disk.inventory.digest == report.file_inventory_digest and disk.report != report:
            disk.report = report
            self._changed_workers.add(worker)
            if self._is_source_worker(worker):
                for index in disk.indices[disk.is_sealed_version].tolist():
                    self._add_hash(index, report.files.get(self.files.entries[index].path, ""))

    def set_root_hash(self, file: FileEntry, root_hash: RootHash) -> None:
        index = self.files.path_indices[file.path]
        if root_hash.fingerprint:
            self.root_hashes[file] = root_hash
            self._block_lists[root_hash.fingerprint] = root_hash.block_list
            self._add_hash(index, root_hash.fingerprint)
        elif self._root_failures.get(index) != root_hash:
            self._root_failures[index] = root_hash
            self._newly_hashed_indices.append(index)

    def update_holdings(self) -> set[Worker]:
        """Return the workers whose `holdings` it has replaced."""
        workers, self._changed_workers = self._changed_workers, set()
        if self._newly_hashed_indices:
            is_new = np.zeros(len(self.files), bool)
            is_new[self._newly_hashed_indices], self._newly_hashed_indices = True, []
            workers.update(worker for worker, indices in self._waiting_indices.items() if is_new[indices].any())
        for worker in workers:
            self._replace_holding(worker)
        return workers

    def get_content_hash(self, file: FileEntry) -> str:
        """Return the fingerprint that a copy of the sealed `file` must have, or "" if it is not known."""
        return file.fingerprint or self._content_hashes.get(self.files.path_indices[file.path], "")

    def list_fingerprints(self, worker: Worker, split: Split) -> list[str]:
        """Return the item of `Allocation.fingerprints`."""
        fingerprints, is_source = [], self.holdings[worker].is_source
        for file in split.files:
            fingerprint = file.fingerprint if is_source else self.get_content_hash(file)
            block_list = self._get_block_list(fingerprint)
            fingerprints.append(f"{fingerprint} {select_regions(block_list, split)}" if block_list else fingerprint)
        return fingerprints

    def list_source_hashes(self, shards: tuple[str, ...]) -> dict[str, dict[str, str]]:
        """Return `ShardListing.fingerprints` for those of `shards` whose source is a worker."""
        files, hashes = self.files, dict[str, dict[str, str]]()
        for shard_index in filter(files.source_workers.__contains__, files.find_shard_indices(shards)):
            indices = filter(
                self._content_hashes.__contains__, np.flatnonzero(files.shard_indices == shard_index).tolist()
            )
            hashes[files.shard_names[shard_index]] = {
                files.entries[index].path: self._content_hashes[index] for index in indices
            }
        return hashes

    def find_files_without_source_reader(self, indices: np.ndarray) -> np.ndarray:
        """Return those of `indices` that no worker reads at their source."""
        sites, is_read = set[str](), np.zeros(len(self.files), bool)
        for worker, holding in self.holdings.items():
            if holding.indices is None:
                sites |= {worker.site, ""}
            elif holding.is_source:
                is_read[holding.indices] = True
        unread: np.ndarray = indices[~is_read[indices]]
        if sites:
            unread = unread[np.array([self.files.entries[index].site not in sites for index in unread.tolist()], bool)]
        return unread

    def has_awaited_files(self) -> bool:
        """Return whether a connected worker has a pending copy of a file that no connected worker may load."""
        is_awaited = np.zeros(len(self.files), bool)
        holdings = [holding for worker, holding in self.holdings.items() if worker.is_connected]
        is_awaited[np.concatenate([NO_INDICES, *(holding.pending_indices for holding in holdings)])] = True
        is_awaited[np.concatenate([NO_INDICES, *(h.indices for h in holdings if h.indices is not None)])] = False
        return bool(is_awaited.any()) and len(self.find_files_without_source_reader(np.flatnonzero(is_awaited))) > 0

    def _replace_holding(self, worker: Worker) -> None:
        self._waiting_indices.pop(worker, None)
        disk = self._disks.get(worker)
        self.holdings[worker] = self._build_holding(worker, disk) if disk else Holding(self.files)

    def _add_hash(self, index: int, fingerprint: str) -> None:
        if fingerprint and not self._has_hash[index]:
            self._content_hashes[index], self._has_hash[index] = fingerprint, True
            self._newly_hashed_indices.append(index)

    def _get_block_list(self, fingerprint: str) -> str:
        return self.files.catalog.block_lists.get(fingerprint) or self._block_lists.get(fingerprint, "")

    def _is_source_worker(self, worker: Worker) -> bool:
        shard_indices = self.files.find_shard_indices(worker.shard_names) if worker.is_designated else ()
        return any(self.files.source_workers.get(index) == worker.name for index in shard_indices)

    def _join_inventory(self, worker: Worker, inventory: FileInventory) -> _JoinedInventory:
        files, paths = self.files, inventory.list_paths()
        indices, byte_counts = files.find_indices(paths), inventory.get_byte_counts()
        is_known = indices >= 0
        if worker.shard is not None:  # Its credential covers no other shard, whatever paths it names.
            own_shards = files.find_shard_indices(worker.shard_names)
            is_known[is_known] = np.isin(files.shard_indices[indices[is_known]], own_shards)
        disk = _JoinedInventory(
            inventory, indices[is_known], byte_counts[is_known], np.zeros(np.count_nonzero(is_known), bool)
        )
        if len(disk.indices) < len(paths):
            shards = inventory.list_shards()
            for position in np.flatnonzero(~is_known).tolist():
                if (shard_index := files.shard_name_indices.get(shards[position])) is not None:
                    disk.extra_paths.setdefault(shard_index, paths[position])
        if inventory.is_root_path or self._is_source_worker(worker):
            versions = inventory.list_versions()
            pairs = zip(disk.indices.tolist(), np.flatnonzero(is_known).tolist(), strict=True)
            disk.is_sealed_version[:] = [format_source_version(files.entries[i]) == versions[p] for i, p in pairs]
            disk.is_sealed_version &= disk.byte_counts == files.byte_counts[disk.indices]
        return disk

    def _update_blocked_shards(self, worker: Worker) -> None:
        """A designated worker with the marker, all of a producer's files and another one may have the newer shard.

        A standby with a released file suggests that the designated worker's disk is being refilled.
        """
        disk, files, causes = self._disks.get(worker), self.files, {}
        if disk and worker.is_designated and disk.inventory.is_marked:
            for shard_index, path in disk.extra_paths.items():
                has_all_files = len(disk.indices) == files.file_counts[shard_index]
                if files.shard_sources[shard_index] == FileSource.PRODUCER and has_all_files:
                    causes[shard_index] = _describe_extra_file(worker, path)
        if disk and worker.is_standby and (paths := self._released_paths.intersection(disk.inventory.list_paths())):
            cause = (
                f"file {min(paths)} was deleted from the disk of its designated worker, but standby {worker.name!r} "
                "has it: restore it, or to train without it, delete that copy too"
            )
            causes = {index: cause for index in disk.extra_paths if index in files.source_workers}
        if causes != self._blocked_shards.get(worker, {}):
            self._blocked_shards = {w: item for w, item in (self._blocked_shards | {worker: causes}).items() if item}
            self._changed_workers.update(self._disks)

    def _build_holding(self, worker: Worker, disk: _JoinedInventory) -> Holding:
        files, inventory = self.files, disk.inventory
        holding = Holding(files, disk.indices, True, inventory.file_count, inventory.is_marked)
        extra_sources = {index: files.shard_sources[index] for index in disk.extra_paths}
        holding.unlisted_shards = {
            files.shard_names[index] for index, source in extra_sources.items() if source == FileSource.UNLISTED
        }
        if self._is_source_worker(worker):
            self._check_source_files(worker, disk, holding)
            has_new_files = int(disk.is_sealed_version.sum()) < inventory.file_count
        else:
            is_root = inventory.is_root_path and len(disk.indices) == inventory.file_count
            if not (
                is_root and disk.is_sealed_version.all() and (files.sources[disk.indices] == FileSource.ROOT).all()
            ):
                self._check_copies(worker, disk, holding)
            has_new_files = worker.is_designated and (
                any(source >= FileSource.WORKER for source in extra_sources.values())
                or bool((files.sources[disk.indices] == FileSource.WORKER).any())
            )
        holding.needs_reseal = has_new_files and inventory.is_marked
        return holding

    def _check_source_files(self, worker: Worker, disk: _JoinedInventory, holding: Holding) -> None:
        self._reject_excluded_shards(worker, disk, holding)
        holding.indices = _remove_indices(disk.indices[disk.is_sealed_version], holding.rejections)
        for index in disk.indices[~disk.is_sealed_version].tolist():
            path = self.files.entries[index].path
            holding.reject_file(index, f"file {path} has changed on the disk of its designated worker {worker.name!r}")

    def _check_copies(self, worker: Worker, disk: _JoinedInventory, holding: Holding) -> None:
        files, holding.is_source = self.files, False
        self._reject_excluded_shards(worker, disk, holding)
        for index in disk.indices[disk.byte_counts != files.copy_byte_counts[disk.indices]].tolist():
            holding.reject_file(index, self._describe_difference(worker, index))
        indices = _remove_indices(disk.indices, holding.rejections)
        if not self._has_hash[indices].all():
            indices = self._set_aside_unhashed_copies(worker, indices, holding)
        self._apply_report(worker, disk.report, holding)
        if unreported := self._list_unreported_indices(worker, disk.report, indices):
            holding.pending_indices = np.append(holding.pending_indices, list(unreported))
        holding.pending_indices = _remove_indices(holding.pending_indices, holding.rejections)
        holding.indices = _remove_indices(_remove_indices(indices, holding.rejections), unreported)
        is_resized = files.byte_counts[holding.indices] != files.copy_byte_counts[holding.indices]
        self._resized_indices.update(holding.indices[is_resized].tolist())

    def _reject_excluded_shards(self, worker: Worker, disk: _JoinedInventory, holding: Holding) -> None:
        """A worker with a file that a producer's shard lacks is not used for it, so that no row is silently omitted."""
        causes = {
            shard_index: _describe_extra_file(worker, path)
            for shard_index, path in disk.extra_paths.items()
            if self.files.shard_sources[shard_index] == FileSource.PRODUCER
        }
        for blocked in self._blocked_shards.values():
            causes = blocked | causes
        for shard_index, cause in causes.items():
            for index in disk.indices[self.files.shard_indices[disk.indices] == shard_index].tolist():
                holding.reject_file(index, cause)

    def _set_aside_unhashed_copies(self, worker: Worker, indices: np.ndarray, holding: Holding) -> np.ndarray:
        """Return those of `indices` that have a hash."""
        files = self.files
        is_root_file = files.sources[indices] == FileSource.ROOT
        root_indices = indices[is_root_file & ~self._has_hash[indices]].tolist()
        self.copied_root_indices.update(root_indices)
        for index in root_indices:
            if root_hash := self.root_hashes.get(files.entries[index]):
                self.set_root_hash(files.entries[index], root_hash)
            elif failure := self._root_failures.get(index):
                subject = f"file {files.entries[index].path}: the copy of worker {worker.name!r}"
                holding.reject_file(index, f"{subject} cannot be verified: {failure.error}", failure.is_stalled)
        has_hash = self._has_hash[indices]
        holding.pending_indices = indices[~has_hash & is_root_file]
        holding.unhashed_indices = indices[~has_hash & ~is_root_file]
        self._waiting_indices[worker] = indices[~has_hash]
        return np.compress(has_hash, indices)

    def _apply_report(self, worker: Worker, report: SnapshotFingerprints, holding: Holding) -> None:
        """Reject the copies that the worker's own hashes contradict, or that it cannot read."""
        for path in (*report.files, *report.footers, *report.errors):
            if (index := self.files.path_indices.get(path)) is None:
                continue
            expected = self.get_content_hash(self.files.entries[index])
            reported = (report.sequential_files if is_sequential(expected) else report.files).get(path, expected)
            footer = self._get_block_list(expected).rpartition(" ")[2]
            if expected and (reported != expected or report.footers.get(path, footer) != footer):
                holding.reject_file(index, self._describe_difference(worker, index))
            elif path in report.errors:
                holding.reject_file(index, report.errors[path], path in report.stalled_paths)

    def _list_unreported_indices(self, worker: Worker, report: SnapshotFingerprints, indices: np.ndarray) -> set[int]:
        """No load verifies the columns or the input error that an inventory states, so those files need a report."""
        if (inventory := worker.inventory) is None:
            return set()
        if inventory.is_input_error:
            return {index for index in indices.tolist() if self.files.entries[index].path not in report.files}
        paths = inventory.schema_paths if self._is_newest else []
        paths = [path for path in paths if path not in report.files and path not in report.footers]
        return set(self.files.find_indices(paths).tolist()).intersection(indices.tolist()) if paths else set()

    def _describe_difference(self, worker: Worker, index: int) -> str:
        file = self.files.entries[index]
        source = "the leader's" if self.files.sources[index] == FileSource.ROOT else "its designated worker's"
        expected = "the manifest's fingerprint" if file.fingerprint else source
        return f"file {file.path} has changed: the copy of worker {worker.name!r} differs from {expected}"


def _describe_extra_file(worker: Worker, path: str) -> str:
    return f"worker {worker.name!r} has the file {path}, which the manifest does not list"


def _remove_indices(indices: np.ndarray, removed: Mapping[int, str] | set[int]) -> np.ndarray:
    return indices[~np.isin(indices, list(removed))] if removed else indices
