"""What a worker finds in its storage for one window."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace

from detnewton.datasets.listing import (
    EVERY_SITE,
    DataLocation,
    compute_change_digest,
    compute_site_digests,
    has_marker,
    list_snapshot_files,
    locate_file,
    measure_row_group,
)
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.feature_names import find_feature_names, merge_id_columns, select_schema_files
from detnewton.loading.schema_search import find_unsampled_names
from detnewton.loading.split_reader import read_feature_names
from detnewton.model.id_types import StoredIdColumn
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.errors import DataUnavailableError, EmptyShardError, translate_read_errors
from detnewton.training.retrain.messages import Assignment, WorkerIdentity
from detnewton.training.scheduler.messages import FileInventory

_LISTING_THREAD_COUNT = 8
_SCHEMA_PATH_COUNT = 3
_SEARCH_TIMEOUT_SECONDS = 5.0
"""For `Assignment.searched_names`. The leader does not wait long for an inventory."""


@dataclass(frozen=True)
class SnapshotListing:
    file_inventory: FileInventory = field(default_factory=FileInventory)
    files: dict[str, DataFile] | None = None
    """By relative path. None if the worker relies on the leader's listing."""
    error: DetnewtonError | None = None
    entries: list[FileEntry] = field(default_factory=list)
    """The files of `file_inventory`."""


@dataclass
class Listing:
    location: DataLocation
    snapshots: dict[str, SnapshotListing] = field(default_factory=dict)
    feature_names: list[str] | None = None
    unselected_names: list[str] = field(default_factory=list)
    stored_id_columns: list[StoredIdColumn] = field(default_factory=list)
    schema_paths: list[str] = field(default_factory=list)
    """As in `Inventory`."""
    row_group_byte_count: int = 0
    schema_error: DetnewtonError | None = None

    @property
    def is_complete(self) -> bool:
        file_inventories = (item.file_inventory for item in self.snapshots.values())
        return (
            all(file_inventory.reads_root or file_inventory.is_marked for file_inventory in file_inventories)
            and not self.find_error()
        )

    def find_error(self) -> DetnewtonError | None:
        """A snapshot that is absent from this disk is no error if another one is present."""
        has_files = any(item.file_inventory.reads_root or item.entries for item in self.snapshots.values())
        errors = (item.error for item in self.snapshots.values() if isinstance(item.error, InputError) or not has_files)
        return next(filter(None, errors), self.schema_error)

    def locate_source_files(self, snapshot: str, split: Split) -> tuple[DataFile, ...]:
        """Return the sealed versions, of the root or of this worker's own disk. Reading any other version fails."""
        file_inventory = self.snapshots[snapshot].file_inventory
        if file_inventory.is_root_path or file_inventory.reads_root:
            return tuple(locate_file(self.location, snapshot, entry) for entry in split.files)
        files = self.find_files(snapshot, split)
        for entry, file in zip(split.files, files, strict=True):
            if (entry.version, entry.change_time_ns) != (file.version, file.change_time_ns):
                raise DataUnavailableError(f"file {entry.path} has changed since it was listed")
        return files

    def find_files(self, snapshot: str, split: Split) -> tuple[DataFile, ...]:
        """Return the versions that this worker has listed. Raise `DataUnavailableError` if it lacks one."""
        files = self.snapshots[snapshot].files or {}
        for entry in split.files:
            if entry.path not in files or files[entry.path].size != entry.byte_count:
                raise DataUnavailableError(f"file {entry.path} of {entry.byte_count} bytes is not listed")
        return tuple(files[entry.path] for entry in split.files)


@dataclass(frozen=True)
class Storage:
    location: DataLocation
    identity: WorkerIdentity
    marker: str
    is_private: bool = False
    """The worker has a data directory of its own. Its files are copies, whatever their names and times."""
    count_bytes: Callable[[int], None] | None = None
    """It receives the size of each read of a schema."""

    def list_window(self, assignment: Assignment, previous: Listing, has_failures: bool = False) -> Listing:
        """Block until the storage has answered. Errors are part of the result.

        After a failed read, the same path on this machine is no longer assumed to be the leader's directory.
        """
        is_shared = not (self.is_private or self.identity.shard or (has_failures and self.location.is_local))

        def list_age(age: int) -> SnapshotListing:
            name = assignment.snapshots[age]
            if assignment.has_declared_files and (self.is_private or self.identity.shard):
                error = InputError("a table or a request's files need workers without --shard and --data-directory")
                return SnapshotListing(FileInventory("none"), {}, error)
            if assignment.has_declared_files:
                return SnapshotListing()
            digests = assignment.change_digests[age] if assignment.change_digests else {}
            if is_shared and digests and not (age == 0 and assignment.needs_feature_names):
                return SnapshotListing()
            item = self.list_snapshot(name, digests)
            # An outage does not withdraw the files that were listed for the same retrain: they may be in memory.
            is_outage = isinstance(item.error, DataUnavailableError) and name in previous.snapshots
            # Emptied files may have moved to another shard. A root would show that, and retention empties older ones.
            is_emptied = item.file_inventory.is_marked and age == 0 and not digests
            return previous.snapshots[name] if is_outage and not is_emptied else item

        ages = range(len(assignment.snapshots))
        items = map_in_threads(list_age, ages, 1 if self.location.is_local else _LISTING_THREAD_COUNT)
        listing = Listing(
            self.location,
            dict(zip(assignment.snapshots, items, strict=True)),
        )
        newest = listing.snapshots[name := assignment.snapshots[0]]
        if previous.feature_names and previous.snapshots[name] == newest:
            listing.schema_paths, listing.unselected_names = previous.schema_paths, previous.unselected_names
            listing.stored_id_columns = previous.stored_id_columns
            listing.feature_names, listing.row_group_byte_count = previous.feature_names, previous.row_group_byte_count
        elif assignment.needs_feature_names and newest.files:
            counted_files = {path: file.count_reads(self.count_bytes) for path, file in newest.files.items()}
            files = list(counted_files.values())
            try:
                selected = select_schema_files(files, lambda file: file.size, assignment.data_settings)
                names, listing.unselected_names, id_columns = find_feature_names(selected, assignment.data_settings)
                listing.unselected_names += find_unsampled_names(
                    files,
                    assignment.data_settings,
                    assignment.searched_names,
                    names + listing.unselected_names,
                    _SEARCH_TIMEOUT_SECONDS,
                )
                older_files = [
                    max(item.files.values(), key=lambda file: file.size).count_reads(self.count_bytes)
                    for item in listing.snapshots.values()
                    if item is not newest and item.files
                ]
                listing.stored_id_columns = merge_id_columns(
                    id_columns, selected, older_files, assignment.data_settings
                )
                paths = _iterate_schema_paths(counted_files, names, assignment.data_settings)
                listing.feature_names, listing.schema_paths = names, list(islice(paths, _SCHEMA_PATH_COUNT))
            except DetnewtonError as error:
                listing.schema_error = error
            if self.identity.shard is None and (splittable := [file for file in files if file.is_splittable]):
                largest = max(splittable, key=lambda file: file.size)
                listing.row_group_byte_count = measure_row_group(largest, assignment.data_settings)
        return listing

    def list_snapshot(self, name: str, change_digests: dict[str, str]) -> SnapshotListing:
        """Block until the storage has answered. `change_digests` are the catalog's, if the leader has listed it."""
        site, shard = self.identity.site, self.identity.shard
        try:
            # The marker is read first, so that a listing with the marker has every file.
            is_marked = has_marker(self.location, name, self.marker, site=site)
            files = list_snapshot_files(self.location, name, site=site, shard=shard)
        except DetnewtonError as error:
            is_emptied = isinstance(error, EmptyShardError) and is_marked
            return SnapshotListing(FileInventory("empty" if is_emptied else "none", is_marked=is_emptied), {}, error)
        if not self.is_private:  # The leader's listing has no inodes, because they may differ between mounts.
            files = {entry: replace(file, inode=0) for entry, file in files.items()}
        expected = {key: digest for key, digest in change_digests.items() if key in (site, EVERY_SITE)}
        digest = f"{compute_change_digest(files)[:16]}{is_marked:d}"
        is_pooled_root = shard is None and not self.is_private and expected
        is_shared = is_pooled_root and compute_site_digests(files, compute_change_digest) == expected
        files_by_path = {entry.path: file for entry, file in files.items()}
        if is_shared:
            return SnapshotListing(FileInventory(), files_by_path)
        file_inventory = FileInventory.pack_files(files, is_marked, digest, not self.is_private)
        return SnapshotListing(file_inventory, files_by_path, entries=list(files))


def _iterate_schema_paths(files: dict[str, DataFile], names: list[str], settings: DataSettings) -> Iterator[str]:
    """Yield the paths of files whose listed version has the features `names`, or with `missing` some of them."""
    for path in select_schema_files(list(files), lambda path: files[path].size, settings):
        with suppress(DetnewtonError), translate_read_errors(f"file {path}"):
            own_names = set(read_feature_names(files[path], settings).feature_names)
            if own_names <= set(names) if settings.missing else own_names == set(names):
                files[path].check_unchanged()
                yield path
