"""Builds each snapshot's table from its catalog and the workers' file inventories, and keeps both for later
retrains.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

import numpy as np

from detnewton.formats.settings import DataSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.split_table import ShardRecord, SplitRecord
from detnewton.formats.splits import FileEntry, ShardExpectation, Split, sum_sizes
from detnewton.training.scheduler.comparison import SnapshotComparison, list_table_files
from detnewton.training.scheduler.division import Division
from detnewton.training.scheduler.memory_limits import MemoryLimits
from detnewton.training.scheduler.messages import FileInventory, Inventory, SnapshotFingerprints
from detnewton.training.scheduler.placement import Placement
from detnewton.training.scheduler.registry import ShardRegistry
from detnewton.training.scheduler.shard_verification import RootHash, ShardVerification
from detnewton.training.scheduler.snapshot_table import SnapshotTable
from detnewton.training.scheduler.workers import Worker

_RETAINED_RETRAIN_COUNT = 8
"""A table is kept until this many retrains in a row have not used it."""


class Planner:
    """One for each slot of a leader term, so it serves one retrain at a time. The slots share the other arguments."""

    def __init__(
        self, slot: str = "", memory_limits: MemoryLimits | None = None, placement: Placement | None = None
    ) -> None:
        self.slot = slot
        self.retrain_count = 0
        self.memory_limits = memory_limits or MemoryLimits()
        self.placement = placement or Placement()
        self.known_reports: dict[str, dict[str, SnapshotFingerprints]] = {}
        """By worker and snapshot: the last one, which the worker then names by its digest."""
        self._tables: dict[tuple[str, str, DataSettings], tuple[SnapshotTable, int, int]] = {}
        """With the number of workers that each was built for, and the last retrain that used it."""
        self._file_inventories: dict[str, dict[str, FileInventory]] = {}
        """By worker and snapshot."""
        self._root_hashes: dict[str, tuple[dict[FileEntry, RootHash], int]] = {}
        """By snapshot, with the last retrain that used each. A `FileEntry` has the file's whole identity."""
        self._prepared_tables: dict[tuple[SnapshotManifest, int, int], SnapshotTable] = {}
        """By catalog, worker count and row group size. They are valid if no worker has copies of its own."""

    def start_retrain(self) -> int:
        """Return its number."""
        self.retrain_count += 1
        self._prepared_tables = {}
        oldest = self.retrain_count - _RETAINED_RETRAIN_COUNT
        self._tables = {key: entry for key, entry in self._tables.items() if entry[2] >= oldest}
        self._root_hashes = {key: entry for key, entry in self._root_hashes.items() if entry[1] >= oldest}
        return self.retrain_count

    def create_comparison(self, catalog: SnapshotManifest, registry: ShardRegistry) -> SnapshotComparison:
        root_hashes, _ = self._root_hashes.get(catalog.snapshot, ({}, 0))
        self._root_hashes[catalog.snapshot] = root_hashes, self.retrain_count
        return SnapshotComparison(catalog, root_hashes, registry)

    def resolve_file_inventories(self, inventory: Inventory, snapshots: list[str]) -> list[FileInventory] | None:
        """Return the file inventories by age, or None if the inventory names one that is unknown."""
        previous, file_inventories = self._file_inventories.get(inventory.worker, {}), {}
        for snapshot, item in zip(snapshots, inventory.file_inventories, strict=False):
            old = previous.get(snapshot)
            if isinstance(item, FileInventory):
                file_inventories[snapshot] = item
            elif old and old.digest == item:
                file_inventories[snapshot] = old
        self._file_inventories[inventory.worker] = file_inventories
        return list(file_inventories.values()) if len(file_inventories) == len(snapshots) else None

    def forget_snapshot(self, snapshot: str) -> None:
        self._tables = {key: entry for key, entry in self._tables.items() if key[0] != snapshot}

    def adopt_table(
        self, catalog: SnapshotManifest, settings: DataSettings, table: SnapshotTable, worker_count: int
    ) -> None:
        """Keep a table that an earlier leader has stored."""
        for shard_index in np.flatnonzero(table.shard_values[:, 2]).tolist():
            table.check_exact_size(shard_index)
        table.fill_caches()
        self._tables[_get_table_key(catalog, settings)] = table, worker_count, self.retrain_count

    def prepare_tables(self, window: Window, settings: DataSettings, worker_count: int) -> None:
        """Build the tables of listed snapshots while the inventories are on their way."""
        for catalog in window.catalogs:
            is_new = _get_table_key(catalog, settings) not in self._tables
            if is_new and catalog.is_listed:
                key = catalog, worker_count, window.row_group_byte_count
                table = self._prepared_tables[key] = _TableBuilder(catalog, {}, {}).build_table(*key[1:], (), settings)
                table.fill_caches()

    def plan_tables(
        self,
        window: Window,
        settings: DataSettings,
        workers: list[Worker],
        comparisons: list[SnapshotComparison],
        unpacked_paths: Collection[str],
    ) -> list[SnapshotTable]:
        """`workers` have inventories. A split that would pack one of `unpacked_paths` is replaced by its files."""
        self._file_inventories = {
            w.name: self._file_inventories[w.name] for w in workers if w.name in self._file_inventories
        }
        for name in self.known_reports.keys() - self._file_inventories.keys():
            del self.known_reports[name]
        row_group_byte_counts = [worker.inventory.row_group_byte_count for worker in workers if worker.inventory]
        row_group_byte_count, tables = window.row_group_byte_count or max(row_group_byte_counts, default=0), []
        for age, (catalog, comparison) in enumerate(zip(window.catalogs, comparisons, strict=True)):
            file_inventories = {
                worker: worker.file_inventories[age] for worker in workers if worker.file_inventories[age].files
            }
            key, unlisted_files = _get_table_key(catalog, settings), comparison.list_unlisted_files()
            table, worker_count, _ = self._tables.get(key, (None, 0, 0))
            is_too_coarse = len(workers) >= 2 * worker_count and (age == 0 or not (table and table.columns_digest))
            is_outdated = table and (
                list_table_files(table) != unlisted_files or comparison.has_other_byte_counts(table)
            )
            if table is None or is_too_coarse or is_outdated:
                worker_count = len(workers)
                table = self._prepared_tables.pop((catalog, worker_count, row_group_byte_count), None)
                if table is None or file_inventories or unpacked_paths:
                    builder = _TableBuilder(catalog, file_inventories, comparison.verifications)
                    table = builder.build_table(worker_count, row_group_byte_count, unpacked_paths, settings)
            self._tables[key] = table, worker_count, self.retrain_count
            tables.append(table)
        return tables


def _get_table_key(catalog: SnapshotManifest, settings: DataSettings) -> tuple[str, str, DataSettings]:
    return catalog.snapshot, catalog.key, settings


class _TableBuilder:
    def __init__(
        self,
        catalog: SnapshotManifest,
        file_inventories: dict[Worker, FileInventory],
        verifications: dict[str, ShardVerification],
    ) -> None:
        """`file_inventories` have only verified copies.

        `verifications` supply the files that the leader could not list.
        """
        self._catalog = catalog
        self._file_inventories = file_inventories
        self._verifications = verifications
        self._shards = catalog.shards_by_name
        self._files = {file.path: file for shard in catalog.shards for file in shard.files or ()}
        for name in sorted(verifications):
            self._files |= verifications[name].files | verifications[name].resized_files
        self._holders: dict[str, tuple[str, ...]] = {}
        """By path."""
        for worker in sorted(file_inventories, key=lambda worker: worker.name):
            for file in file_inventories[worker].files or ():
                if file.path in self._files and self._files[file.path].byte_count == file.byte_count:
                    self._holders[file.path] = (*self._holders.get(file.path, ()), worker.name)

    def build_table(
        self, worker_count: int, row_group_byte_count: int, unpacked_paths: Collection[str], settings: DataSettings
    ) -> SnapshotTable:
        byte_count = sum(file.byte_count for file in self._files.values())
        division = Division(byte_count / max(worker_count, 1), row_group_byte_count)
        shard_splits: dict[str, list[Split]] = {name: [] for name in self._shards}
        for split in self._build_splits(division):
            is_unpacked = split.packed_files and unpacked_paths and any(f.path in unpacked_paths for f in split.files)
            for item in map(Split, split.files) if is_unpacked else (split,):
                shard_splits[item.file.shard].append(item)
                for file in item.packed_files:
                    if file.shard != item.file.shard:
                        del shard_splits[file.shard]
        shards, records = [], list[SplitRecord]()
        held_splits: dict[str, list[int]] = {worker.name: [] for worker in self._file_inventories}
        for shard_index, (name, splits) in enumerate(shard_splits.items()):
            if len(splits) > 1:
                splits.sort(key=lambda split: split.file.path)
            elif not splits:
                records.append(SplitRecord(shard_index, None))
            shards.append(self._build_shard(self._shards[name], splits[0].packed_files if splits else ()))
            for split in splits:
                for holder in self._holders.get(split.file.path, ()):
                    held_splits[holder].append(len(records))
                records.append(SplitRecord(shard_index, split))
        table = SnapshotTable(self._catalog.snapshot, shards, records, settings.weight is not None)
        if self._catalog.is_listed and not any(
            verification.resized_files for verification in self._verifications.values()
        ):
            table.catalog_key = self._catalog.key
        for worker, file_inventory in self._file_inventories.items():
            table.accept_file_inventory(file_inventory, held_splits[worker.name])
        return table

    def _build_splits(self, division: Division) -> Iterable[Split]:
        """A split packs files of one shard, or else shards that are one file each and whose sizes are of one kind."""
        # A worker with a shard's credential starts to load before it is allocated anything.
        preloaders = {worker.name for worker in self._file_inventories if worker.shard is not None}
        groups, large_files, pack_limit = defaultdict(list), [], division.compute_pack_limit()
        for path, file in self._files.items():
            if 2 * file.byte_count > pack_limit and not preloaders:
                large_files.append(file)
                continue
            shard, is_nested = self._shards[file.shard], path.count("/") > file.shard.count("/")
            kind = shard.shard if is_nested else (shard.is_upper_bound, shard.files is None)
            groups[self._holders.get(path, ()), file.site, kind].append(path)
        yield from division.build_splits(large_files)
        for (holders, _, _), paths in groups.items():
            files = map(self._files.__getitem__, sorted(paths))
            yield from (division if preloaders.isdisjoint(holders) else Division()).build_splits(files)

    def _build_shard(self, shard: ShardExpectation, packed_files: tuple[FileEntry, ...]) -> ShardRecord:
        size, lister = shard.size, self._verifications[shard.shard].lister if shard.shard in self._verifications else ""
        packed_names = tuple(file.shard for file in packed_files if file.shard != shard.shard) if packed_files else ()
        if packed_names:
            size = sum_sizes([size, *(self._shards[name].size for name in packed_names)])
        return ShardRecord(
            0, shard.shard, size, shard.is_upper_bound, "", shard.files is not None, lister, packed_names
        )
