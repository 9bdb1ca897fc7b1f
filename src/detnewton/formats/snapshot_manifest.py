"""The sealed manifest of a snapshot: which shards and files it has, fixed before any worker has answered."""

import enum
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from itertools import compress, repeat
from operator import attrgetter
from typing import Any, Self

import msgspec
from msgspec.structs import replace

from detnewton.formats.fingerprints import get_byte_count, is_sequential
from detnewton.formats.splits import FileEntry, FileMetadata, ShardExpectation, SplitSize
from detnewton.model.id_types import StoredIdColumn

MarkerIdentities = Mapping[tuple[str, str], tuple[int, str]]
"""By the prefix of a root and the name of a file that exists: its byte count and `DataFile.version`."""


class ShardSource(enum.IntEnum):
    """What defines a shard's files."""

    ROOT = 0
    """The leader has listed them, or a table's log or the request names them."""
    PRODUCER = 1
    """Only `_manifest.json` names them, with their hashes."""
    UNLISTED = 2
    """The manifest has no file of the shard. It counts in the coverage at its size, which may be an upper bound."""


class ManifestShards(msgspec.Struct, frozen=True, kw_only=True):
    """One item for each shard, sorted by name."""

    names: list[str]
    row_counts: list[int | None]
    weight_sums: list[float | None]
    """None if neither a manifest nor the configuration states that size."""
    is_upper_bound: list[bool]
    """False if the size is exact. The loaded rows must then add up to it."""
    sources: list[ShardSource]


class ManifestFiles(msgspec.Struct, frozen=True, kw_only=True):
    """One item for each file, sorted by shard and path. The columns are the fields of `FileEntry`."""

    shard_indices: list[int]
    paths: list[str]
    byte_counts: list[int]
    is_splittable: list[bool]
    versions: list[str]
    sites: list[str]
    change_times_ns: list[int]
    fingerprints: list[str]
    """The producer's content hash, or else empty."""
    metadata: list[FileMetadata | None] | None = None
    """None unless the files are a table's."""

    @classmethod
    def from_entries(cls, entries: Sequence[FileEntry], shard_names: Sequence[str]) -> Self:
        shard_indices = {name: index for index, name in enumerate(shard_names)}
        metadata = [entry.metadata for entry in entries]
        return cls(
            shard_indices=[shard_indices[entry.shard] for entry in entries],
            paths=[entry.path for entry in entries],
            byte_counts=[entry.byte_count for entry in entries],
            is_splittable=[entry.is_splittable for entry in entries],
            versions=[entry.version for entry in entries],
            sites=[entry.site for entry in entries],
            change_times_ns=[entry.change_time_ns for entry in entries],
            fingerprints=[entry.fingerprint for entry in entries],
            metadata=metadata if any(metadata) else None,
        )


class SnapshotManifest(msgspec.Struct, frozen=True, kw_only=True, eq=False, dict=True, weakref=True):
    """The immutable shards and files of one snapshot. A correction is another manifest, with another `key`."""

    snapshot: str
    shard_columns: ManifestShards
    file_columns: ManifestFiles
    digest: str
    """Changes with any file's path, size or version, and with `_manifest.json`. Stored keys derive from it."""
    site_digests: dict[str, str] = {}
    """By `FileEntry.site`: the listing digest of its files. Stored keys derive from these too."""
    change_digests: dict[str, str] = {}
    """The same with the change times. A worker that finds these in the root's path reads the leader's storage."""
    block_lists: dict[str, str] = {}
    """The producer's, by fingerprint."""
    withheld_files: list[FileEntry] = []
    """The root's files of the shards that may be incomplete there, and whose source is therefore not the root."""
    table_version: str | None = None
    """The table's version, if the snapshot is a partition. A compaction then changes only `change_digests`."""
    has_declared_files: bool = False
    """A table's log or the request names the files, so no worker lists a directory."""
    stated_time: int | None = None
    """The `time` of its `_manifest.json`. None if that has none, or if the snapshot's name states the time."""
    is_marked: bool = False
    """The snapshot has its marker, or what `snapshots.completion` accepts for one."""
    marker_identities: MarkerIdentities = {}
    """The identities of the marker and `_manifest.json`, which were the same before and after the listing."""
    input_digest: str = ""
    """The digest of the listing and the producer's manifests. Inputs with an equal digest are not decoded again."""

    @classmethod
    def from_shards(cls, snapshot: str, shards: Sequence[ShardExpectation], **header: Any) -> Self:
        """`shards` are sorted by name, and their files by path."""
        names, entries, sources = [shard.shard for shard in shards], list[FileEntry](), []
        for shard in shards:
            stated = shard.file_fingerprints or {}
            listed_files = [replace(file, fingerprint=stated.get(file.path, "")) for file in shard.files or ()]
            entries += listed_files or [
                FileEntry(0, shard.shard, path, get_byte_count(fingerprint), True, fingerprint=fingerprint)
                for path, fingerprint in sorted(stated.items())
            ]
            unlisted_source = ShardSource.PRODUCER if stated else ShardSource.UNLISTED
            sources.append(ShardSource.ROOT if shard.files else unlisted_source)
        shard_columns = ManifestShards(
            names=names,
            row_counts=[shard.size.row_count for shard in shards],
            weight_sums=[shard.size.weight_sum for shard in shards],
            is_upper_bound=[shard.is_upper_bound for shard in shards],
            sources=sources,
        )
        file_columns = ManifestFiles.from_entries(entries, names)
        return cls(snapshot=snapshot, shard_columns=shard_columns, file_columns=file_columns, **header)

    def select_shards(self, is_selected: Sequence[bool], selected_files: Iterable[FileEntry], digest: str) -> Self:
        """Return the manifest of some shards and of their `selected_files`, which are among `file_entries`."""
        columns = msgspec.structs.asdict(self.shard_columns)
        shard_columns = ManifestShards(
            **{name: list(compress(column, is_selected)) for name, column in columns.items()}
        )
        file_columns = ManifestFiles.from_entries(list(selected_files), shard_columns.names)
        return replace(self, shard_columns=shard_columns, file_columns=file_columns, digest=digest, withheld_files=[])

    @property
    def key(self) -> str:
        """Identifies the manifest. Unlike `digest`, it also differs for files with other change times."""
        return "".join([self.digest, *self.change_digests.values()])

    @cached_property
    def is_listed(self) -> bool:
        """Whether the leader has listed the files of every shard."""
        return set(self.shard_columns.sources) <= {ShardSource.ROOT}

    @cached_property
    def listed_file_count(self) -> int:
        """The length of `listed_files`."""
        if self.is_listed:
            return len(self.file_columns.paths)
        return sum(self._list_root_flags()) + len(self.withheld_files)

    @cached_property
    def has_exact_sizes(self) -> bool:
        return not any(self.shard_columns.is_upper_bound)

    @cached_property
    def file_entries(self) -> list[FileEntry]:
        """The rows of `file_columns`."""
        files = self.file_columns
        shards = map(self.shard_columns.names.__getitem__, files.shard_indices)
        columns = (
            files.paths,
            files.byte_counts,
            files.is_splittable,
            files.versions,
            files.sites,
            files.change_times_ns,
        )
        return list(map(FileEntry, repeat(0), shards, *columns, files.fingerprints, files.metadata or repeat(None)))

    @cached_property
    def listed_files(self) -> list[FileEntry]:
        """Every file that the leader has found in the root, including `withheld_files`."""
        if self.is_listed:
            return self.file_entries
        entries = compress(self.file_entries, self._list_root_flags()) if self.listed_file_count else ()
        return sorted([*entries, *self.withheld_files], key=attrgetter("shard", "path"))

    @cached_property
    def shards(self) -> list[ShardExpectation]:
        """One object for each shard, with its files. Every age is 0."""
        columns, shards = self.shard_columns, []
        entries, shard_indices, start = self.file_entries, self.file_columns.shard_indices, 0
        for index, name in enumerate(columns.names):
            stop = start
            while stop < len(entries) and shard_indices[stop] == index:
                stop += 1
            files, start = tuple(entries[start:stop]), stop
            fingerprints = {file.path: file.fingerprint for file in files if file.fingerprint}
            shard = ShardExpectation(
                age=0,
                shard=name,
                files=files if columns.sources[index] is ShardSource.ROOT else None,
                size=SplitSize(columns.row_counts[index], columns.weight_sums[index]),
                is_upper_bound=columns.is_upper_bound[index],
                file_fingerprints=fingerprints or None,
            )
            shards.append(shard)
        return shards

    @cached_property
    def has_sequential_fingerprints(self) -> bool:
        return any(map(is_sequential, {fingerprint[:1] for fingerprint in self.file_columns.fingerprints}))

    @cached_property
    def worker_shards(self) -> list[str]:
        """The names of the shards whose files only their designated workers can list."""
        columns, unlisted = self.shard_columns, ShardSource.UNLISTED
        return [name for name, source in zip(columns.names, columns.sources, strict=True) if source is unlisted]

    def _list_root_flags(self) -> list[bool]:
        """Return for each file whether its source is the root."""
        is_root = [source is ShardSource.ROOT for source in self.shard_columns.sources]
        return list(map(is_root.__getitem__, self.file_columns.shard_indices))


class Window(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    catalogs: list[SnapshotManifest]
    """Newest first."""
    feature_names: list[str] | None = None
    """The newest snapshot's features, in file order. None if the leader could not read them, so the workers must."""
    unselected_names: list[str] | None = None
    """The newest snapshot's other columns, as `fold_column_name` names them. None if `feature_names` is."""
    stored_id_columns: list[StoredIdColumn] | None = None
    """The types of the newest snapshot's columns of ids. None if `feature_names` is."""
    row_group_byte_count: int = 0
    """The size of a row group in the newest snapshot's largest splittable file, or 0 if it is unknown."""
    site_readers: dict[str, tuple[str, ...]] = {}
    """`snapshots.site_readers`"""
