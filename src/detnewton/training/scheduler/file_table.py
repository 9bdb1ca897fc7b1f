"""The sealed files of one snapshot under consecutive indices, and the source of each."""

import enum
from collections.abc import Callable
from functools import cached_property
from itertools import repeat

import numpy as np
from msgspec.structs import replace

from detnewton.formats.catalog import Catalog
from detnewton.formats.codec import compute_digest, encode_array
from detnewton.formats.fingerprints import get_byte_count
from detnewton.formats.shard_listings import ShardListings, needs_worker_listing
from detnewton.formats.splits import FileEntry


class Source(enum.IntEnum):
    """What defines a shard's files."""

    ROOT = 0
    """The leader's listing, a table's log, or the request."""
    PRODUCER = 1
    """The hashes in `_manifest.json`. Every reader has a copy."""
    WORKER = 2
    """The listing of its designated worker."""
    UNLISTED = 3
    """Nothing. It has no files, and is missing data at its upper bound."""


def compute_files_key(catalog: Catalog, listings: ShardListings) -> str:
    """Return `FileTable.key`."""
    sources = [(shard, item.worker, item.files) for shard, item in sorted(listings.items()) if not item.is_outdated]
    return catalog.key + (compute_digest(encode_array(sources))[:32] if sources else "")


class FileTable:
    """Immutable, and shared by the retrains of the same files. The files are in the order of their shards."""

    def __init__(self, catalog: Catalog, listings: ShardListings, find_site: Callable[[str], str]) -> None:
        """`find_site` returns the `FileEntry.site` of a path."""
        self.catalog = catalog
        self.key = compute_files_key(catalog, listings)
        self.entries: list[FileEntry] = []
        """`FileEntry.fingerprint` is the producer's hash, if there is one."""
        self.source_workers: dict[int, str] = {}
        """By the index of each shard whose source is `WORKER`."""
        sources, starts = [], [0]
        for shard_index, shard in enumerate(catalog.shards):
            hashes = shard.file_fingerprints or {}
            if shard.files:
                sources.append(Source.ROOT)
                self.entries += shard.files
            elif not needs_worker_listing(shard):
                sources.append(Source.PRODUCER)
                for path, fingerprint in sorted(hashes.items()):
                    is_splittable = path.endswith(".parquet") or fingerprint in catalog.block_lists
                    fields = get_byte_count(fingerprint), is_splittable, "", find_site(path), 0, fingerprint
                    self.entries.append(FileEntry(0, shard.shard, path, *fields))
            elif (listing := listings.get(shard.shard)) and not listing.is_outdated:
                sources.append(Source.WORKER)
                self.source_workers[shard_index] = listing.worker
                self.entries += (replace(file, fingerprint=hashes.get(file.path, "")) for file in listing.files)
            else:
                sources.append(Source.UNLISTED)
            starts.append(len(self.entries))
        self.shard_sources = np.array(sources, np.int8)
        self.file_counts = np.diff(starts)
        """`shard_sources` and `file_counts` are by shard. The arrays below are by file."""
        self.shard_indices = np.repeat(np.arange(len(sources)), self.file_counts)
        self.sources = self.shard_sources[self.shard_indices]
        self.byte_counts = np.array([file.byte_count for file in self.entries], np.int64)

    def __len__(self) -> int:
        return len(self.entries)

    @cached_property
    def has_producer_hash(self) -> np.ndarray:
        return np.array([bool(file.fingerprint) for file in self.entries], bool)

    @cached_property
    def copy_byte_counts(self) -> np.ndarray:
        """The size of a valid copy. It differs from `byte_counts` where a source's file contradicts its hash."""
        byte_counts = self.byte_counts.copy()
        indices = np.flatnonzero(self.has_producer_hash & (self.sources != Source.PRODUCER)).tolist()
        byte_counts[indices] = [get_byte_count(self.entries[index].fingerprint) for index in indices]
        return byte_counts

    @cached_property
    def path_indices(self) -> dict[str, int]:
        return {file.path: index for index, file in enumerate(self.entries)}

    @cached_property
    def shard_name_indices(self) -> dict[str, int]:
        return {shard.shard: index for index, shard in enumerate(self.catalog.shards)}

    def find_indices(self, paths: list[str]) -> np.ndarray:
        """Return the index of each of `paths`, or -1 if the snapshot has no such file."""
        return np.fromiter(map(self.path_indices.get, paths, repeat(-1)), np.intp, len(paths))

    def find_shard_indices(self, names: tuple[str, ...]) -> list[int]:
        """Return the indices of those of `names` that are shards of the snapshot."""
        return [self.shard_name_indices[name] for name in names if name in self.shard_name_indices]
