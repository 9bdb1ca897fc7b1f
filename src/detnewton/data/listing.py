"""The files of a window of snapshots, named in the same way by the coordinators and by every worker."""

import math
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import reduce
from urllib.parse import unquote

import msgspec
import xxhash

from detnewton.data import cells
from detnewton.data.columns import check_columns
from detnewton.data.errors import translate_read_errors
from detnewton.data.names import SUCCESS_MARKER
from detnewton.data.row_ranges import read_split_spans
from detnewton.data.snapshots import (
    DataFile,
    describe_file,
    find_shard_files,
    get_snapshot_uri,
    list_shard_files,
    resolve_uri,
)
from detnewton.data.tables import count_rows, open_stored_table, open_table
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split, SplitSize
from detnewton.numerics.parallel import map_in_threads

EVERY_SITE = ""
"""The key of the files that are not restricted to one site."""

_LISTING_THREAD_COUNT = 8


@dataclass(frozen=True)
class DataLocation:
    """Where the snapshots are. A root is a directory or an object store URI."""

    root: str | None = None
    site_roots: Mapping[str, str] = field(default_factory=dict)
    """Replaces `root` by one root for each site. The site's paths and shard names then start with `SITE/`."""
    site_partition: str | None = None
    """A partition key: a site reads only the files whose path has the component `KEY=SITE`."""

    def get_snapshot_uris(self, snapshot: str, site: str | None = None) -> dict[str, str]:
        """Return the snapshot's directories for `site`, or for all sites, by the prefix of their entries."""
        if not self.site_roots:
            if self.root is None:
                raise InputError("no data directory is set: expected snapshots.root or snapshots.site_roots")
            roots = {"": self.root}
        elif site is None or site in self.site_roots:
            roots = {f"{name}/": root for name, root in self.site_roots.items() if site in (None, name)}
        else:
            raise InputError(f"snapshots.site_roots has no root for site {site!r}, only for {sorted(self.site_roots)}")
        return {prefix: reduce(get_snapshot_uri, snapshot.split("/"), root) for prefix, root in roots.items()}

    def find_site(self, entry: FileEntry) -> str:
        """Return the only site that reads `entry`, or `EVERY_SITE`."""
        if self.site_roots:
            return entry.path.partition("/")[0]
        if self.site_partition is None:
            return EVERY_SITE
        for component in entry.path.split("/")[:-1]:
            key, _, value = component.partition("=")
            if unquote(key) == self.site_partition and value:
                return unquote(value)
        raise InputError(
            f"file {entry.path} belongs to no site: snapshots.site_partition is {self.site_partition!r}, "
            f"so its path needs a directory {self.site_partition}=SITE"
        )


def list_files(
    location: DataLocation, snapshots: Sequence[str], *, site: str | None = None, shard: str | None = None
) -> dict[FileEntry, DataFile]:
    """Return the files of a window (newest snapshot first) that `site` reads, in the order of their entries.

    Raise `DataUnavailableError` if a snapshot cannot be listed or lacks `shard`, and `InputError` for a bad layout.
    """

    def list_age(age: int) -> dict[FileEntry, DataFile]:
        return list_snapshot_files(location, snapshots[age], age, site=site, shard=shard)

    listings = map_in_threads(list_age, range(len(snapshots)), min(len(snapshots), _LISTING_THREAD_COUNT))
    return {entry: file for listing in listings for entry, file in listing.items()}


def list_snapshot_files(
    location: DataLocation, snapshot: str, age: int, *, site: str | None = None, shard: str | None = None
) -> dict[FileEntry, DataFile]:
    """Return the part of `list_files` that belongs to one snapshot. Shard names do not include the snapshot's."""
    files: dict[FileEntry, DataFile] = {}
    for prefix, uri in location.get_snapshot_uris(snapshot, site).items():
        name = shard and shard.removeprefix(prefix)
        shards = {name: find_shard_files(uri, name)} if name else list_shard_files(uri)
        directory_length = len(resolve_uri(uri)[1]) + 1
        for name, shard_files in shards.items():
            for file in shard_files:
                path = prefix + file.path[directory_length:]
                entry = FileEntry(age, prefix + name, path, file.size, file.is_splittable)
                if site is None or location.find_site(entry) in (site, EVERY_SITE):
                    files[entry] = file
    return {entry: files[entry] for entry in sorted(files)}


def locate_file(location: DataLocation, snapshot: str, entry: FileEntry) -> DataFile:
    """Return the file of a catalog's `entry`, without listing anything."""
    [(prefix, uri)] = location.get_snapshot_uris(snapshot, entry.site).items()
    return describe_file(uri, entry.path.removeprefix(prefix), entry.byte_count, entry.version)


def group_by_site(location: DataLocation, entries: Iterable[FileEntry]) -> dict[str, list[FileEntry]]:
    """Return what `list_files` gives each site, with the keys of `Assignment.listing_digests`."""
    groups: dict[str, list[FileEntry]] = {}
    for entry in entries:
        groups.setdefault(location.find_site(entry), []).append(entry)
    return groups


def compute_listing_digest(entries: Iterable[FileEntry]) -> str:
    """Return a digest that does not depend on the order of `entries`."""
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(sorted(entries)))


def has_marker(location: DataLocation, snapshot: str, marker: str = SUCCESS_MARKER, *, site: str | None = None) -> bool:
    """Return whether the snapshot has the file `marker` in the root of `site`, or in every root."""
    for uri in location.get_snapshot_uris(snapshot, site).values():
        filesystem, directory = resolve_uri(uri)
        with translate_read_errors(f"marker {directory}/{marker}"):
            if not filesystem.get_file_info(f"{directory}/{marker}").is_file:
                return False
    return True


def measure_split(file: DataFile, split: Split, settings: DataSettings) -> SplitSize:
    """Return as much of the split's size as can be read. Whoever loads the split reports the cause of a failure."""
    row_count = weight_sum = None
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        if split.part_count == 1:
            row_count = count_rows(file, settings)
        else:
            row_count = sum(span.row_count for span in read_split_spans(open_table(file, settings), [], split))
        weight = settings.weight
        weight_sum = _sum_weights(file, split, settings, weight) if weight and row_count else float(row_count)
    return SplitSize(row_count, weight_sum)


def measure_row_group(file: DataFile) -> int:
    """Return the bytes of the largest run of rows that a Parquet file decodes together, or 0 if it is unreadable."""
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        row_counts = [span.row_count for span in open_stored_table(file).read_spans([])]
        return math.ceil(file.size * max(row_counts, default=0) / max(sum(row_counts), 1))
    return 0


def _sum_weights(file: DataFile, split: Split, settings: DataSettings, weight: str) -> float:
    table = open_table(file, settings)
    check_columns(table, [weight])
    return math.fsum(cells.read_weights(span, weight).sum() for span in read_split_spans(table, [weight], split))
