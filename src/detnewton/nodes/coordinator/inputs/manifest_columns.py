"""Joins a root's listing, a producer's manifest and the configured shards into the columns of a sealed manifest."""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import compress
from typing import NamedTuple

from msgspec.structs import replace

from detnewton.datasets.listing import EVERY_SITE, DataLocation
from detnewton.datasets.manifest import StoredManifestEntry
from detnewton.formats.fingerprints import get_byte_count
from detnewton.formats.settings import ManifestEntry
from detnewton.formats.snapshot_manifest import ManifestFiles, ManifestShards, ShardSource
from detnewton.formats.splits import FileEntry, SplitSize
from detnewton.readers.names import FileFormat, get_format, parse_file_name

_NO_FILES: Mapping[str, str] = {}
_ROOT, _PRODUCER, _UNLISTED = ShardSource
"""An access through the enum class is slow, and these are used for every shard."""


class ManifestColumns(NamedTuple):
    shards: ManifestShards
    files: ManifestFiles


def select_stated_shards(
    location: DataLocation,
    stated: Sequence[ManifestEntry],
    files: Sequence[FileEntry],
    suspended_shards: frozenset[str] | None,
) -> dict[str, ManifestEntry]:
    """Return the entries of `stated` by shard, without markers and without the files of suspended sites.

    `files` are the root's. `suspended_shards` have lost a file to a suspension; None unless the listing is complete.
    """
    entries = {entry.shard: entry for entry in stated}
    listed_shards = {file.shard for file in files} if entries else set()
    for prefix in [f"{site}/" for site in location.site_roots] or [""]:
        for marker in location.markers:  # `detnewton manifest` takes a marker such as `done.txt` for a shard.
            name = prefix + parse_file_name(marker)[0]
            if name in entries and name not in listed_shards and _get_stated_files(entries[name]).keys() <= {marker}:
                del entries[name]
    if not location.suspended_sites:
        return entries
    remaining = (
        _omit_suspended_files(location, entry, name in listed_shards, suspended_shards)
        for name, entry in entries.items()
    )
    return {entry.shard: entry for entry in remaining if entry}


def _omit_suspended_files(
    location: DataLocation, entry: ManifestEntry, is_listed: bool, suspended_shards: frozenset[str] | None
) -> ManifestEntry | None:
    """Return None if the shard has no other file. If it may have both kinds, its size becomes an upper bound."""
    directory = f"{entry.shard}/"
    if location.site_roots or location.find_site_directory(directory):
        return None if location.is_suspended(directory) else entry
    stated = _get_stated_files(entry)
    remaining = {path: fingerprint for path, fingerprint in stated.items() if not location.is_suspended(path)}
    if stated and len(remaining) in (0, len(stated)):
        return entry if remaining else None
    if not stated and suspended_shards is not None and is_listed != (entry.shard in suspended_shards):
        return entry if is_listed else None
    entry = replace(entry, is_upper_bound=True, fingerprint="")
    return replace(entry, files=remaining) if isinstance(entry, StoredManifestEntry) else entry


def build_columns(
    location: DataLocation,
    files: Sequence[FileEntry],
    stated: Mapping[str, ManifestEntry],
    late_shards: Sequence[str],
    bound: SplitSize,
) -> ManifestColumns:
    """Return every shard that the root's `files`, `stated` or `late_shards` name, so that none hides another's.

    `files` are sorted by shard and path. A shard that `stated` lacks has the size `bound`.
    """
    listed_shards = dict.fromkeys([file.shard for file in files])
    names = sorted(listed_shards | dict.fromkeys([*stated, *late_shards]))
    entries = list(map(stated.get, names))
    stated_files = [_get_stated_files(entry) if entry else _NO_FILES for entry in entries]
    if location.site_roots:
        stated_files = [
            {f"{location.find_site(name)}/{path}": fingerprint for path, fingerprint in fingerprints.items()}
            for name, fingerprints in zip(names, stated_files, strict=True)
        ]
    shards = ManifestShards(
        names=names,
        row_counts=[entry.row_count if entry else bound.row_count for entry in entries],
        weight_sums=[entry.weight_sum if entry else bound.weight_sum for entry in entries],
        is_upper_bound=[entry.is_upper_bound if entry else True for entry in entries],
        sources=[
            _ROOT if name in listed_shards else _PRODUCER if fingerprints else _UNLISTED
            for name, fingerprints in zip(names, stated_files, strict=True)
        ],
    )
    listed = ManifestFiles.from_entries(files, names)
    if not stated:
        return ManifestColumns(shards, listed)
    pairs = zip(listed.shard_indices, listed.paths, strict=True)
    listed.fingerprints[:] = [stated_files[index].get(path, "") for index, path in pairs]
    _discard_incomplete_listings(listed, shards, stated_files)
    return ManifestColumns(shards, _merge_files(listed, _build_stated_files(location, shards, stated_files), shards))


def _discard_incomplete_listings(
    listed: ManifestFiles, shards: ManifestShards, stated_files: Sequence[Mapping[str, str]]
) -> None:
    """Take a shard's files from the producer if the root lacks one, unless an exact size will show the missing rows."""
    hashed_counts = Counter(compress(listed.shard_indices, listed.fingerprints))
    for index in compress(range(len(shards.names)), shards.is_upper_bound):
        if hashed_counts[index] < len(stated_files[index]):
            shards.sources[index] = _PRODUCER


def _build_stated_files(
    location: DataLocation, shards: ManifestShards, stated_files: Sequence[Mapping[str, str]]
) -> ManifestFiles:
    """Return the files of the shards whose source is the producer."""
    indices = [index for index, source in enumerate(shards.sources) if source is _PRODUCER]
    shard_indices = [index for index in indices for _ in stated_files[index]]
    paths = [path for index in indices for path in sorted(stated_files[index])]
    fingerprints = [stated_files[index][path] for index, path in zip(shard_indices, paths, strict=True)]
    has_sites = bool(location.site_roots or location.site_partition)
    return ManifestFiles(
        shard_indices=shard_indices,
        paths=paths,
        byte_counts=list(map(get_byte_count, fingerprints)),
        is_splittable=[path.endswith(".parquet") or _has_parquet_name(path) for path in paths],
        versions=[""] * len(paths),
        sites=[_find_stated_site(location, path) for path in paths] if has_sites else [EVERY_SITE] * len(paths),
        change_times_ns=[0] * len(paths),
        fingerprints=fingerprints,
    )


def _merge_files(listed: ManifestFiles, stated: ManifestFiles, shards: ManifestShards) -> ManifestFiles:
    """Return the files of `stated`, and those of `listed` whose shard has the root as its source."""
    if not (listed.paths and stated.paths):
        return listed if listed.paths else stated
    shard_indices, listed_count = listed.shard_indices + stated.shard_indices, len(listed.paths)
    rows = [row for row in range(listed_count) if shards.sources[shard_indices[row]] is _ROOT]
    rows = sorted([*rows, *range(listed_count, len(shard_indices))], key=shard_indices.__getitem__)
    names = (name for name in ManifestFiles.__struct_fields__ if name != "metadata")
    columns = {name: getattr(listed, name) + getattr(stated, name) for name in names}
    return ManifestFiles(**{name: [column[row] for row in rows] for name, column in columns.items()})


def _has_parquet_name(path: str) -> bool:
    return get_format(path.rpartition("/")[2]) is FileFormat.PARQUET


def _find_stated_site(location: DataLocation, path: str) -> str:
    return location.find_site(path) if location.site_roots or location.find_site_directory(path) else EVERY_SITE


def _get_stated_files(entry: ManifestEntry) -> Mapping[str, str]:
    return entry.get_fingerprints() if isinstance(entry, StoredManifestEntry) else _NO_FILES
