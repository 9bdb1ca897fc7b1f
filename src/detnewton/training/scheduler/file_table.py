"""The sealed files of one snapshot under consecutive indices, and the source of each."""

import enum
from functools import cached_property
from itertools import repeat

import numpy as np

from detnewton.formats.codec import compute_digest, encode_array
from detnewton.formats.fingerprints import get_byte_count
from detnewton.formats.shard_listings import ShardListings
from detnewton.formats.snapshot_manifest import ShardSource, SnapshotManifest
from detnewton.formats.splits import FileEntry


class FileSource(enum.IntEnum):
    """What defines a shard's files."""

    ROOT = 0
    """The leader's listing, a table's log, or the request."""
    PRODUCER = 1
    """The hashes in `_manifest.json`. Every reader has a copy."""
    WORKER = 2
    """The listing of its designated worker."""
    UNLISTED = 3
    """Nothing. It has no files, and is missing data at its upper bound."""


_SOURCES = np.array([FileSource[source.name] for source in ShardSource], np.int8)
"""By `ShardSource`."""


def compute_files_key(catalog: SnapshotManifest, listings: ShardListings) -> str:
    """Return `FileTable.key`."""
    sources = [(shard, item.worker, item.files) for shard, item in sorted(listings.items()) if not item.is_outdated]
    return catalog.key + (compute_digest(encode_array(sources))[:32] if sources else "")


class FileTable:
    """Immutable, and shared by the retrains of the same files. The files that workers have listed come last."""

    def __init__(self, catalog: SnapshotManifest, listings: ShardListings) -> None:
        self.catalog = catalog
        self.key = compute_files_key(catalog, listings)
        self.shard_names = catalog.shard_columns.names
        self.shard_sources = _SOURCES[np.fromiter(catalog.shard_columns.sources, np.intp, len(self.shard_names))]
        self.source_workers: dict[int, str] = {}
        """By the index of each shard whose source is `WORKER`."""
        self._worker_files: list[FileEntry] = []
        worker_shard_indices = []
        for shard, listing in sorted(listings.items()):
            if not listing.is_outdated:
                shard_index = self.shard_name_indices[shard]
                self.shard_sources[shard_index], self.source_workers[shard_index] = FileSource.WORKER, listing.worker
                self._worker_files += listing.files
                worker_shard_indices += [shard_index] * len(listing.files)
        columns = catalog.file_columns
        self.paths = columns.paths + [file.path for file in self._worker_files]
        """`paths` and the three arrays below have one item for each file."""
        self.shard_indices = np.array(columns.shard_indices + worker_shard_indices, np.intp)
        self.sources = self.shard_sources[self.shard_indices]
        self.byte_counts = np.array(columns.byte_counts + [file.byte_count for file in self._worker_files], np.int64)

    def __len__(self) -> int:
        return len(self.paths)

    @cached_property
    def entries(self) -> list[FileEntry]:
        """`FileEntry.fingerprint` is the producer's hash, if there is one."""
        return self.catalog.file_entries + self._worker_files

    @cached_property
    def file_counts(self) -> np.ndarray:
        """By shard."""
        return np.bincount(self.shard_indices, minlength=len(self.shard_names))

    @cached_property
    def has_producer_hash(self) -> np.ndarray:
        fingerprints = self.catalog.file_columns.fingerprints + [""] * len(self._worker_files)
        return np.fromiter(map(bool, fingerprints), bool, len(self))

    @cached_property
    def copy_byte_counts(self) -> np.ndarray:
        """The size of a valid copy. It differs from `byte_counts` where the root's file contradicts its hash."""
        byte_counts = self.byte_counts.copy()
        indices = np.flatnonzero(self.has_producer_hash & (self.sources == FileSource.ROOT)).tolist()
        byte_counts[indices] = [get_byte_count(self.entries[index].fingerprint) for index in indices]
        return byte_counts

    @cached_property
    def path_indices(self) -> dict[str, int]:
        return dict(zip(self.paths, range(len(self)), strict=True))

    @cached_property
    def shard_name_indices(self) -> dict[str, int]:
        return dict(zip(self.shard_names, range(len(self.shard_names)), strict=True))

    def find_indices(self, paths: list[str]) -> np.ndarray:
        """Return the index of each of `paths`, or -1 if the snapshot has no such file."""
        return np.fromiter(map(self.path_indices.get, paths, repeat(-1)), np.intp, len(paths))

    def find_shard_indices(self, names: tuple[str, ...]) -> list[int]:
        """Return the indices of those of `names` that are shards of the snapshot."""
        return [self.shard_name_indices[name] for name in names if name in self.shard_name_indices]
