"""Plans each snapshot's table from its files and their holders, and keeps what later retrains can use again."""

from collections.abc import Collection, Mapping

import numpy as np

from detnewton.formats.settings import DataSettings
from detnewton.formats.shard_listings import ShardListings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import FileEntry
from detnewton.training.scheduler.file_table import FileTable, compute_files_key
from detnewton.training.scheduler.holders import Holders, RootHash
from detnewton.training.scheduler.memory_limits import MemoryLimits
from detnewton.training.scheduler.messages import FileInventory, Inventory
from detnewton.training.scheduler.placement import Placement
from detnewton.training.scheduler.snapshot_table import SnapshotTable
from detnewton.training.scheduler.table_builder import TableBuilder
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
        self._tables: dict[tuple[str, str, DataSettings], tuple[SnapshotTable, int, int]] = {}
        """By snapshot, `Holders.table_key` and settings: the table, its worker count, and its last retrain."""
        self._file_tables: dict[tuple[str, str], FileTable] = {}
        """Of the last window, by snapshot and key."""
        self._file_inventories: dict[str, dict[str, FileInventory]] = {}
        """By worker and snapshot."""
        self._root_hashes: dict[str, tuple[dict[FileEntry, RootHash], int]] = {}
        """By snapshot, with the last retrain that used each. A `FileEntry` has the file's whole identity."""
        self._prepared_tables: dict[tuple[FileTable, int, int], SnapshotTable] = {}
        """By files, worker count and row group size. They are valid if no worker has copies of its own."""

    def start_retrain(self) -> int:
        """Return its number."""
        self.retrain_count += 1
        self._prepared_tables = {}
        oldest = self.retrain_count - _RETAINED_RETRAIN_COUNT
        self._tables = {key: entry for key, entry in self._tables.items() if entry[2] >= oldest}
        self._root_hashes = {key: entry for key, entry in self._root_hashes.items() if entry[1] >= oldest}
        return self.retrain_count

    def create_holders(self, window: Window, shard_listings: Mapping[str, ShardListings]) -> list[Holders]:
        """Return them by age. `shard_listings` are by `SnapshotManifest.digest`."""
        known, self._file_tables, holders = self._file_tables, {}, []
        for age, catalog in enumerate(window.catalogs):
            listings = shard_listings.get(catalog.digest, {})
            key = catalog.snapshot, compute_files_key(catalog, listings)
            files = known[key] if key in known else FileTable(catalog, listings)
            self._file_tables[key] = files
            root_hashes, _ = self._root_hashes.get(catalog.snapshot, ({}, 0))
            self._root_hashes[catalog.snapshot] = root_hashes, self.retrain_count
            holders.append(Holders(files, listings, root_hashes, is_newest=age == 0))
        return holders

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
        self._tables[catalog.snapshot, table.catalog_key, settings] = table, worker_count, self.retrain_count

    def prepare_tables(self, window: Window, holders: list[Holders], settings: DataSettings, worker_count: int) -> None:
        """Build the tables of listed snapshots while the inventories are on their way."""
        for files in (item.files for item in holders):
            if files.catalog.is_listed and (files.catalog.snapshot, files.key, settings) not in self._tables:
                arguments = worker_count, window.row_group_byte_count
                table = TableBuilder(files, files.entries, {}).build_table(*arguments, (), settings.weight is not None)
                table.fill_caches()
                self._prepared_tables[files, *arguments] = table

    def plan_tables(
        self,
        window: Window,
        settings: DataSettings,
        workers: list[Worker],
        holders: list[Holders],
        unpacked_paths: Collection[str],
    ) -> list[SnapshotTable]:
        """`workers` have inventories. A split that would pack one of `unpacked_paths` is replaced by its files."""
        self._file_inventories = {
            w.name: self._file_inventories[w.name] for w in workers if w.name in self._file_inventories
        }
        row_group_byte_counts = [worker.inventory.row_group_byte_count for worker in workers if worker.inventory]
        row_group_byte_count, tables = window.row_group_byte_count or max(row_group_byte_counts, default=0), []
        for age, item in enumerate(holders):
            key = item.files.catalog.snapshot, item.table_key, settings
            table, worker_count, _ = self._tables.get(key, (None, 0, 0))
            is_too_coarse = len(workers) >= 2 * worker_count and (age == 0 or not (table and table.columns_digest))
            if table is None or is_too_coarse:
                worker_count = len(workers)
                held_indices = {w: held for w in workers if (held := w.holdings[age].indices) is not None and len(held)}
                table = self._prepared_tables.pop((item.files, worker_count, row_group_byte_count), None)
                if table is None or held_indices or unpacked_paths or item.table_key != item.files.key:
                    builder, is_weighted = TableBuilder(item.files, item.list_entries(), held_indices), settings.weight
                    table = builder.build_table(worker_count, row_group_byte_count, unpacked_paths, bool(is_weighted))
                table.catalog_key = item.table_key
            self._tables[key] = table, worker_count, self.retrain_count
            tables.append(table)
        return tables
