"""The files of a window of snapshots, named in the same way by the coordinators and by every worker."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import reduce
from itertools import takewhile
from operator import attrgetter
from urllib.parse import unquote

import xxhash
from msgspec import structs

from detnewton.datasets.completion import (
    IMPALA_STAGING_NAME,
    CommittedFiles,
    describe_numbered_files,
    has_custom_marker,
    has_parent_marker,
    has_unidentified_job,
    is_staged_in_parent,
)
from detnewton.datasets.partitions import NULL_PARTITION_VALUE
from detnewton.datasets.snapshots import (
    DataFile,
    describe_file,
    find_shard_files,
    get_snapshot_uri,
    list_shard_files,
    resolve_uri,
)
from detnewton.datasets.table_logs.roots import locate_table_file
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.codec import encode_array
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.formats.splits import FileEntry, Split, SplitSize, sum_sizes
from detnewton.model.vectors import is_vector
from detnewton.readers import cells
from detnewton.readers.columns import check_columns, check_filter_columns, get_role_columns, select_features
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.names import SUCCESS_MARKER, is_listed_directory, is_staging
from detnewton.readers.row_ranges import read_split_spans
from detnewton.readers.selection import select_span
from detnewton.readers.stores.data_file import Directory
from detnewton.readers.tables import count_rows, open_stored_table, open_table
from detnewton.row_filter.tree import list_filter_columns

EVERY_SITE = ""
"""The key of the files that are not restricted to one site."""


@dataclass(frozen=True)
class DataLocation:
    """Where the snapshots are. A root is a directory or an object store URI."""

    root: str | None = None
    site_roots: Mapping[str, str] = field(default_factory=dict)
    """Replaces `root` by one root for each site. The site's paths and shard names then start with `SITE/`."""
    site_partition: str | None = None
    """A partition key: a site reads only the files whose path has the component `KEY=SITE`."""
    markers: frozenset[str] = frozenset()
    """The names of files in a snapshot's top directory that are no data, whatever they contain."""
    suspended_sites: tuple[str, ...] = ()
    """A catalog omits their files. `site_roots` must lack them."""
    completion: str = "marker"
    """See `SnapshotSettings.completion`."""

    @property
    def is_local(self) -> bool:
        return not any("://" in root for root in (self.root or "", *self.site_roots.values()))

    def list_roots(self) -> list[str]:
        return list(filter(None, [self.root, *self.site_roots.values()]))

    def is_suspended(self, path: str) -> bool:
        """Return whether `path`, a file's or a shard's with a trailing slash, states a site that is suspended."""
        has_site = self.suspended_sites and (self.site_roots or self.find_site_directory(path))
        return bool(has_site) and self.find_site(path) in self.suspended_sites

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

    def find_site(self, path: str) -> str:
        """Return the only site that reads the file with the `FileEntry.path` `path`, or `EVERY_SITE`."""
        if self.site_roots:
            return path.partition("/")[0]
        if self.site_partition is None:
            return EVERY_SITE
        if directory := self.find_site_directory(path):
            value = directory.partition("=")[2]
            return EVERY_SITE if value in ("", NULL_PARTITION_VALUE) else unquote(value)
        raise InputError(
            f"file {path} belongs to no site: snapshots.site_partition is {self.site_partition!r}, "
            f"so its path needs a directory {self.site_partition}=SITE"
        )

    def find_site_directory(self, path: str) -> str:
        """Return the component `KEY=SITE` of `path` whose key is `site_partition`, or "" if there is none."""
        for component in path.split("/")[:-1]:
            key, separator, _ = component.partition("=")
            if unquote(key) == self.site_partition and separator:
                return component
        return ""


def list_snapshot_files(
    location: DataLocation, snapshot: str, *, site: str | None = None, shard: str | None = None
) -> dict[FileEntry, DataFile]:
    """Return the snapshot's files that `site` reads, in the order of their entries, whose age is 0.

    Raise `DataUnavailableError` if the snapshot cannot be listed or lacks `shard`, and `InputError` for a bad layout.
    """
    files: dict[FileEntry, DataFile] = {}
    for prefix, uri in sorted(location.get_snapshot_uris(snapshot, site).items()):
        name = shard and shard.removeprefix(prefix)
        shards = {name: find_shard_files(uri, name)} if name else list_shard_files(uri)
        directory_length = len(resolve_uri(uri)[1]) + 1
        for name, shard_files in shards.items():
            for file in sorted(shard_files, key=attrgetter("path")) if len(shard_files) > 1 else shard_files:
                if (path := file.path[directory_length:]) in location.markers:
                    continue
                file_site = location.find_site(path := prefix + path)
                if site is None or file_site in (site, EVERY_SITE):
                    size, time_ns = file.size, file.change_time_ns
                    files[
                        FileEntry(0, prefix + name, path, size, file.is_splittable, file.version, file_site, time_ns)
                    ] = file
    return files


def locate_file(location: DataLocation, snapshot: str, entry: FileEntry) -> DataFile:
    """Return the file of a catalog's `entry`, without listing anything."""
    if entry.metadata:
        return locate_table_file(str(location.root), entry)
    uris = {"/": str(location.root)} if entry.is_named else location.get_snapshot_uris(snapshot, entry.site)
    [(prefix, uri)] = uris.items()
    file = describe_file(uri, entry.path.removeprefix(prefix), entry.byte_count, entry.version, entry.is_splittable)
    return structs.replace(file, change_time_ns=entry.change_time_ns)


def compute_listing_digest(entries: Iterable[FileEntry]) -> str:
    """Return a digest that does not depend on the order of `entries`, nor on their change times. It is stored."""
    fields = attrgetter("age", "shard", "path", "byte_count", "is_splittable", "version", "site")
    return xxhash.xxh3_128_hexdigest(encode_array(map(fields, sorted(entries))))


def compute_change_digest(entries: Iterable[FileEntry]) -> str:
    """Return a digest that also differs for local copies or replacements that keep the modification times."""
    fields = attrgetter("path", "byte_count", "version", "change_time_ns")
    return xxhash.xxh3_128_hexdigest(encode_array(map(fields, sorted(entries, key=attrgetter("path")))))


def compute_site_digests(
    entries: Iterable[FileEntry], compute_digest: Callable[[Iterable[FileEntry]], str] = compute_listing_digest
) -> dict[str, str]:
    """Return the digest of the entries of each `FileEntry.site`."""
    groups: dict[str, list[FileEntry]] = {}
    for entry in entries:
        groups.setdefault(entry.site, []).append(entry)
    return {site: compute_digest(group) for site, group in groups.items()}


def has_marker(
    location: DataLocation,
    snapshot: str,
    marker: str = SUCCESS_MARKER,
    *,
    site: str | None = None,
    ignores_unidentified_job: bool = False,
) -> bool:
    """Return whether the snapshot has the file `marker` in the root of `site`, or in every root.

    What `location.completion` declares stands for that file.
    """
    for uri in location.get_snapshot_uris(snapshot, site).values():
        store, directory = resolve_uri(uri)
        with translate_read_errors(f"marker {directory}/{marker}"):
            has_file = store.find_file(f"{directory}/{marker}") is not None
            if not (has_file or _is_committed(location, uri, snapshot, marker, ignores_unidentified_job)):
                return False
    return True


def awaits_unidentified_job(location: DataLocation, snapshot: str, marker: str) -> bool:
    """Return whether `has_marker` is false only because a job above the snapshot has not shown its partition yet."""
    return (
        location.completion == "job-commit"
        and has_marker(location, snapshot, marker, ignores_unidentified_job=True)
        and not has_marker(location, snapshot, marker)
    )


def _is_committed(location: DataLocation, uri: str, snapshot: str, marker: str, ignores_unidentified_job: bool) -> bool:
    if location.completion == "marker":
        return False
    store, directory = resolve_uri(uri)
    try:
        list_directory = store.list_tree(directory)
    except (FileNotFoundError, NotADirectoryError):
        return False
    if not (files := list(_iterate_visible_files(list_directory, directory))):
        return False
    if describe_numbered_files(snapshot, (file.path for file in files)):
        return False
    if location.completion == "parent-marker":
        if not has_parent_marker(store, directory, snapshot, marker, files):
            return False
    elif not ignores_unidentified_job and has_unidentified_job(store, directory, snapshot):
        return False
    committed = CommittedFiles(store, files)
    staging_path = _find_staging_entry(list_directory, directory, committed)
    return not (staging_path or is_staged_in_parent(store, directory, snapshot, committed))


def _iterate_visible_files(list_directory: Callable[[str], Directory], directory: str) -> Iterator[DataFile]:
    for name, file in list_directory(directory).items():
        if is_listed_directory(name):
            yield from [file] if file else _iterate_visible_files(list_directory, f"{directory}/{name}")


def find_staging_path(location: DataLocation, snapshot: str, entries: Iterable[FileEntry]) -> str | None:
    """Return the path of an entry in any visible directory of the snapshot which shows that a job is still writing.

    Return None if `entries`, the snapshot's files, are empty or are the snapshot itself.
    """
    if not any(entry.path for entry in entries):
        return None
    for uri in location.get_snapshot_uris(snapshot).values():
        store, root = resolve_uri(uri)
        with translate_read_errors(f"directory {root}"):
            if path := _find_staging_entry(store.list_tree(root), root):
                return path
    return None


def check_not_staged(snapshot_uri: str, files: list[DataFile]) -> None:
    """Raise `InputError` if the directory has no marker, and a job has yet to add to its `files`."""
    store, directory = resolve_uri(snapshot_uri)
    with translate_read_errors(f"directory {directory}"):
        if store.find_file(directory) or store.find_file(f"{directory}/{SUCCESS_MARKER}"):
            return
        if has_custom_marker(store.list_directory(directory), files):  # The deployment's settings are unknown.
            return
        committed = CommittedFiles(store, files)
        if path := _find_staging_entry(store.list_tree(directory), directory, committed):
            raise InputError(describe_staging(directory, path))
        if cause := describe_numbered_files(directory, (file.path for file in files)):
            raise InputError(cause)
        # The root is unknown. A job that partitions its output stages it above the directories `KEY=VALUE`.
        components = list(takewhile(lambda name: "=" in name, reversed(directory.split("/")[1:])))
        partition = "/".join(reversed(components))
        with suppress(PermissionError):  # The credentials may be limited to the snapshot.
            if partition and is_staged_in_parent(store, directory, partition, committed):
                raise InputError(describe_staging(directory, "files in a staging directory above it"))
            if partition and has_unidentified_job(store, directory, partition):
                raise InputError(describe_staging(directory, "a _temporary directory above it without any file"))


def describe_staging(snapshot: str, path: str) -> str:
    return (
        f"snapshot {snapshot!r} is still being written: it has {path}, and no {SUCCESS_MARKER} file; "
        "if it is complete, delete the former or write the latter"
    )


def _find_staging_entry(
    list_directory: Callable[[str], Directory], directory: str, committed: CommittedFiles | None = None
) -> str | None:
    """Skip the staging directories that `committed` replaces."""
    children = list_directory(directory)
    for name, file in children.items():
        path = f"{directory}/{name}"
        is_running = name.startswith("_started_") and name.replace("_started_", "_committed_") not in children
        if is_running or is_staging(name) or (file is None and name == IMPALA_STAGING_NAME and list_directory(path)):
            if not (file is None and committed and committed.replaces_directory(path)):
                return path
        elif not file and is_listed_directory(name) and (entry := _find_staging_entry(list_directory, path, committed)):
            return entry
    return None


def measure_split(file: DataFile, split: Split, settings: DataSettings) -> SplitSize:
    """Return as much of the split's size as can be read, and nothing if the file is no longer the listed version.

    Whoever loads the split reports the cause of a failure.
    """
    row_count = weight_sum = None
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        if split.part_count == 1:
            row_count = count_rows(file, settings)
        else:
            row_count = sum(span.row_count for span in read_split_spans(open_table(file, settings), [], split))
        weight = settings.weight
        weight_sum = sum_weights(file, settings, weight, split) if weight and row_count else float(row_count)
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        file.check_unchanged()
        return SplitSize(row_count, weight_sum)
    return SplitSize()


def measure_catalog_split(location: DataLocation, snapshot: str, split: Split, settings: DataSettings) -> SplitSize:
    """Return the sum of the sizes of the split's files. A field is None unless every file reveals it."""
    try:
        files = [locate_file(location, snapshot, entry) for entry in split.files]
    except DetnewtonError:
        return SplitSize()
    return sum_sizes([measure_split(file, split, settings) for file in files])


def measure_row_group(file: DataFile, settings: DataSettings) -> int:
    """Return the bytes of the largest run of rows that a Parquet file decodes together, or 0 if it is unreadable.

    With a few of a remote file's columns, a run has several row groups: each split adds requests and a footer.
    """
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        table = open_stored_table(file, DETECTED_DIALECT)
        row_counts = [span.row_count for span in table.read_spans([])]
        if not file.is_local and not any(map(is_vector, table.schema.types)):
            run_length = len(table.schema) // len([*select_features(table, settings), *get_role_columns(settings)])
            if run_length > 1:
                return math.ceil(file.size / max(len(row_counts) // run_length, 1))
        return math.ceil(file.size * max(row_counts, default=0) / max(sum(row_counts), 1))
    return 0


def sum_weights(file: DataFile, settings: DataSettings, weight: str, split: Split | None = None) -> float:
    """Return the sum of the column `weight` over `split`, or over the whole file.

    It includes the valid weights of the rows that `settings.where` does not select.
    """
    table, row_filter = open_table(file, settings), settings.row_filter
    check_columns(table, [weight])
    check_filter_columns(table, row_filter)
    spans = read_split_spans(table, [weight, *list_filter_columns(row_filter)], split)
    return math.fsum(cells.read_weights(select_span(span, row_filter), weight).sum() for span in spans)
