"""Builds each snapshot's table from its catalog and the workers' holdings, and keeps both for later retrains."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from detnewton.formats.catalog import Catalog, Window
from detnewton.formats.settings import DataSettings
from detnewton.formats.split_table import ShardRecord, SplitRecord
from detnewton.formats.splits import FileEntry, ShardExpectation, Split, sum_sizes
from detnewton.scheduler.comparison import SnapshotComparison
from detnewton.scheduler.division import Division
from detnewton.scheduler.messages import Holding, Inventory, SplitFailure
from detnewton.scheduler.snapshot_table import SnapshotTable
from detnewton.scheduler.workers import Worker

_RETAINED_RETRAIN_COUNT = 8
"""A table is kept until this many retrains in a row have not used it."""


class Planner:
    """One for each leader term."""

    def __init__(self) -> None:
        self.retrain_count = 0
        self._tables: dict[tuple[str, str, DataSettings], tuple[SnapshotTable, int, int]] = {}
        """With the number of workers that each was built for, and the last retrain that used it."""
        self._holdings: dict[str, dict[str, Holding]] = {}
        """By worker and snapshot."""
        self._comparisons: dict[tuple[str, str, str], tuple[SnapshotComparison, int]] = {}
        """With the last retrain that used each."""
        self._prepared_tables: dict[tuple[Catalog, int, int], SnapshotTable] = {}
        """By catalog, worker count and row group size. They are valid if no worker has copies of its own."""

    def start_retrain(self) -> int:
        """Return its number."""
        self.retrain_count += 1
        self._prepared_tables = {}
        oldest = self.retrain_count - _RETAINED_RETRAIN_COUNT
        self._tables = {key: entry for key, entry in self._tables.items() if entry[2] >= oldest}
        self._comparisons = {key: entry for key, entry in self._comparisons.items() if entry[1] >= oldest}
        return self.retrain_count

    def get_comparison(self, catalog: Catalog, label: str) -> SnapshotComparison:
        key = catalog.snapshot, catalog.digest, label
        comparison = self._comparisons[key][0] if key in self._comparisons else SnapshotComparison(catalog)
        for (snapshot, *_), (previous, _) in () if key in self._comparisons else self._comparisons.items():
            if snapshot == catalog.snapshot:
                comparison.require_corrected_shards(previous)
        self._comparisons[key] = comparison, self.retrain_count
        comparison.retry_leader_fingerprints()
        return comparison

    def resolve_holdings(self, inventory: Inventory, snapshots: list[str]) -> list[Holding] | None:
        """Return the holdings by age, or None if the inventory names one that is unknown."""
        previous, holdings = self._holdings.get(inventory.worker, {}), {}
        for snapshot, item in zip(snapshots, inventory.holdings, strict=False):
            old = previous.get(snapshot)
            if isinstance(item, Holding):
                holdings[snapshot] = item
                if old and old.files and item.files and not set(old.files) <= set(item.files):
                    self.forget_snapshot(snapshot)
            elif old and old.digest == item:
                holdings[snapshot] = old
        self._holdings[inventory.worker] = holdings
        return list(holdings.values()) if len(holdings) == len(snapshots) else None

    def forget_snapshot(self, snapshot: str) -> None:
        self._tables = {key: entry for key, entry in self._tables.items() if key[0] != snapshot}

    def adopt_table(self, catalog: Catalog, settings: DataSettings, table: SnapshotTable, worker_count: int) -> None:
        """Keep a table that an earlier leader has stored."""
        for shard_index in range(len(table.shards)):
            table.check_exact_size(shard_index)
        table.fill_caches()
        self._tables[catalog.snapshot, catalog.digest, settings] = table, worker_count, self.retrain_count

    def prepare_tables(self, window: Window, settings: DataSettings, worker_count: int) -> None:
        """Build the tables of listed snapshots while the inventories are on their way."""
        for catalog in window.catalogs:
            is_new = (catalog.snapshot, catalog.digest, settings) not in self._tables
            if is_new and all(shard.files for shard in catalog.shards):
                key = catalog, worker_count, window.row_group_byte_count
                table = self._prepared_tables[key] = _TableBuilder(catalog, {}).build_table(*key[1:], (), settings)
                table.fill_caches()

    def plan_tables(
        self, window: Window, settings: DataSettings, workers: list[Worker], unpacked_paths: Collection[str]
    ) -> list[SnapshotTable]:
        """`workers` have inventories. A split that would pack one of `unpacked_paths` is replaced by its files."""
        self._holdings = {w.name: self._holdings[w.name] for w in workers if w.name in self._holdings}
        row_group_byte_counts = [worker.inventory.row_group_byte_count for worker in workers if worker.inventory]
        row_group_byte_count, tables = window.row_group_byte_count or max(row_group_byte_counts, default=0), []
        for age, catalog in enumerate(window.catalogs):
            holdings = {worker: worker.holdings[age] for worker in workers if worker.holdings[age].files}
            key = catalog.snapshot, catalog.digest, settings
            table, worker_count, _ = self._tables.get(key, (None, 0, 0))
            is_too_coarse = len(workers) >= 2 * worker_count and (age == 0 or not (table and table.columns_digest))
            if table is None or is_too_coarse or any(table.match_holding(h).has_new_files for h in holdings.values()):
                worker_count = len(workers)
                table = self._prepared_tables.pop((catalog, worker_count, row_group_byte_count), None)
                if table is None or holdings or unpacked_paths:
                    builder = _TableBuilder(catalog, holdings)
                    table = builder.build_table(worker_count, row_group_byte_count, unpacked_paths, settings)
            self._tables[key] = table, worker_count, self.retrain_count
            tables.append(table)
        return tables


class _TableBuilder:
    def __init__(self, catalog: Catalog, holdings: dict[Worker, Holding]) -> None:
        self._catalog = catalog
        self._holdings = holdings
        self._shards = {shard.shard: shard for shard in catalog.shards}
        self._files = {file.path: file for shard in catalog.shards for file in shard.files or ()}
        self._holders: dict[str, tuple[str, ...]] = {}
        """By path: the workers whose copy has the size of the file in `_files`."""
        self._listers: dict[str, tuple[str, list[tuple[str, int]]]] = {}
        """By shard: the first worker with its credential that found the marker, and that worker's files."""
        self._errors: dict[str, str] = {}
        # Complete holdings are first, because the others may only hold copies of their files.
        for worker in sorted(holdings, key=lambda w: (not (holdings[w].is_marked and w.shard is not None), w.name)):
            self._add_holding(worker, holdings[worker])

    def _add_holding(self, worker: Worker, holding: Holding) -> None:
        """A shard that the leader could not list is complete with a marker, or once its rows have an exact count."""
        files, is_complete = holding.files or [], holding.is_marked and worker.shard is not None
        for file in files:
            if (old := self._files.get(path := file.path)) is not None and file.byte_count == old.byte_count:
                self._holders[path] = (*self._holders.get(path, ()), worker.name)
                continue
            shard = self._shards.get(file.shard)
            is_usable = shard is not None and shard.files is None and (is_complete or not shard.is_upper_bound)
            # Of two copies the larger counts, because the other may be half written.
            if is_usable and (old is None or file.byte_count > old.byte_count):
                self._files[path], self._holders[path] = replace(file, version=""), (worker.name,)
        if is_complete and (shard := self._shards.get(files[0].shard)) and shard.files is None:
            sizes = [(file.path, file.byte_count) for file in files]
            lister, listed_sizes = self._listers.setdefault(shard.shard, (worker.name, sizes))
            if sizes != listed_sizes:
                self._errors[shard.shard] = f"workers {lister!r} and {worker.name!r} have different files"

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
        held_splits: dict[str, list[int]] = {worker.name: [] for worker in self._holdings}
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
        for name, cause in self._errors.items():
            failure = SplitFailure(message=f"shard {name!r}: {cause}", is_input_error=True)
            table.shard_errors[table.shard_indices[name]] = failure
        for worker, holding in self._holdings.items():
            table.accept_holding(holding, held_splits[worker.name])
        return table

    def _build_splits(self, division: Division) -> Iterable[Split]:
        """A split packs files of one shard, or else shards that are one file each and whose sizes are of one kind."""
        # A worker with a shard's credential starts to load before it is allocated anything.
        preloaders = {worker.name for worker in self._holdings if worker.shard is not None}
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
        size, lister = shard.size, self._listers.get(shard.shard, ("",))[0]
        packed_names = tuple(file.shard for file in packed_files if file.shard != shard.shard) if packed_files else ()
        if packed_names:
            size = sum_sizes([size, *(self._shards[name].size for name in packed_names)])
        return ShardRecord(
            0, shard.shard, size, shard.is_upper_bound, "", shard.files is not None, lister, packed_names
        )
