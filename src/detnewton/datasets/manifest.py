"""Manifests: every shard of a snapshot with its row count and weight sum, the denominator of the coverage."""

import codecs
import math
import re
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import msgspec

from detnewton.datasets.fingerprint import (
    FULL_PARQUET_HASH_BYTES,
    compute_fingerprint,
    compute_revision,
    hash_file,
)
from detnewton.datasets.listing import check_not_staged, sum_weights
from detnewton.datasets.snapshots import DataFile, list_shard_files, resolve_uri
from detnewton.errors import InputError
from detnewton.formats.block_lists import BLOCK_LIST_PATTERN, MAX_SINGLE_BLOCK_BYTES
from detnewton.formats.fingerprints import PAGED_PREFIX, get_byte_count
from detnewton.formats.settings import DataSettings, ManifestEntry
from detnewton.formats.snapshot_pattern import parse_time
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.errors import DataUnavailableError, translate_read_errors
from detnewton.readers.names import MANIFEST_FILE_NAME as MANIFEST_FILE_NAME
from detnewton.readers.names import FileFormat, get_format, is_part_name, validate_name
from detnewton.readers.repeated_reads import read_until_confirmed
from detnewton.readers.tables import count_rows, is_empty_file

_FORMAT_VERSION = 4
"""Version 2 adds `StoredManifestEntry.files`. In 3, each of those covers every byte. 4 adds paged ones and `blocks`."""
_FILE_FINGERPRINT = re.compile(r"[0-9]{1,19}(:[0-9a-f]+)+|paged:[0-9]{1,19}:[0-9a-f]{16}")
_BLOCK_LIST = re.compile(BLOCK_LIST_PATTERN)
_REMOTE_THREAD_COUNT = 32
_LOCAL_THREAD_COUNT = 8
_SMALL_FILE_BYTES = 2 * 2**20


class StoredManifestEntry(ManifestEntry, frozen=True, kw_only=True):
    """Only `_manifest.json` names files, because a sent manifest is kept in the replicated store."""

    files: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """Each file's fingerprint, by its path in the snapshot."""

    def get_fingerprints(self) -> dict[str, str]:
        """Return `files`, with "" in place of each fingerprint that may omit bytes."""
        return self.files or {}


class BlockManifestEntry(StoredManifestEntry, frozen=True, kw_only=True):
    """Of format version 4."""

    blocks: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """The block lists of its files, by fingerprint."""


class _SampledManifestEntry(StoredManifestEntry, frozen=True, kw_only=True):
    """Of format version 1 or 2. It adds no field, because the retrain id depends on an entry's encoding."""

    def get_fingerprints(self) -> dict[str, str]:
        def is_sampled(path: str, fingerprint: str) -> bool:
            is_parquet = get_format(path.rpartition("/")[2]) is FileFormat.PARQUET
            return is_parquet and get_byte_count(fingerprint) > FULL_PARQUET_HASH_BYTES

        items = super().get_fingerprints().items()
        return {path: "" if is_sampled(path, fingerprint) else fingerprint for path, fingerprint in items}


_ENTRY_TYPES = {1: _SampledManifestEntry, 2: _SampledManifestEntry, 3: StoredManifestEntry, 4: BlockManifestEntry}
_PLAIN_ENTRY_DECODER = msgspec.json.Decoder(ManifestEntry)


class _VersionHeader(msgspec.Struct):
    format_version: int

    def check_version(self) -> None:
        if self.format_version not in range(1, _FORMAT_VERSION + 1):
            raise InputError(f"format_version is {self.format_version}; this release reads 1 to {_FORMAT_VERSION}")


class _StoredManifest(_VersionHeader, forbid_unknown_fields=True):
    shards: list[msgspec.Raw]
    """Decoded one by one, because a single call would hold the GIL for all of them."""
    weight: str | None = None
    """The column that the weight sums were computed from."""
    time: int | str | msgspec.UnsetType = msgspec.UNSET
    """The snapshot's logical time, in a form that `parse_time` accepts."""


def build_manifest(snapshot_uri: str, settings: DataSettings, *, hashes_files: bool = False) -> list[ManifestEntry]:
    """Measure every shard. An unreadable or uncommitted one raises an error, because nothing else bounds its size.

    With `hashes_files`, each entry is a `StoredManifestEntry`.
    """
    _, path = resolve_uri(snapshot_uri)
    shards = list_shard_files(snapshot_uri)
    if not shards:
        raise InputError(f"{path} has no shards: expected .parquet, .arrow or .csv files, or directories of them")
    listed_files = [file for files in shards.values() for file in files]
    check_not_staged(snapshot_uri, listed_files)
    thread_count = _choose_thread_count(listed_files)

    def build_entry(shard: str) -> ManifestEntry:
        if hashes_files:
            return _build_stored_entry(shard, shards[shard], path, settings)
        return _measure_shard(shard, shards[shard], settings)

    entries = list(map_in_threads(build_entry, shards, thread_count))
    # A job may have committed between the listing and the check of its staging entries, or since.
    if _list_paths(list_shard_files(snapshot_uri)) != _list_paths(shards):
        raise InputError(f"{path} is still being written: files were added or removed while it was measured")
    return entries


def _list_paths(shards: dict[str, list[DataFile]]) -> list[str]:
    return [file.path for files in shards.values() for file in files]


def _build_stored_entry(shard: str, files: list[DataFile], directory: str, settings: DataSettings) -> ManifestEntry:
    """The files are hashed last, which also checks that they have not changed since they were listed and measured."""
    fields = msgspec.structs.asdict(_measure_shard(shard, files, settings))
    hashes = {file.path[len(directory) + 1 :]: read_until_confirmed(file, partial(hash_file, file)) for file in files}
    fingerprints = {path: item.fingerprint for path, item in hashes.items()}
    block_lists = {item.fingerprint: item.block_list for item in hashes.values() if item.block_list}
    return BlockManifestEntry(**fields, files=fingerprints, blocks=block_lists or msgspec.UNSET)


def separate_block_lists(entries: Iterable[ManifestEntry]) -> tuple[list[ManifestEntry], dict[str, str]]:
    """Return `entries` without their block lists, and those lists by fingerprint."""
    plain_entries, block_lists = [], dict[str, str]()
    for entry in entries:
        blocks = entry.blocks if isinstance(entry, BlockManifestEntry) else None
        block_lists |= blocks or {}
        plain_entries.append(msgspec.structs.replace(entry, blocks=msgspec.UNSET) if blocks else entry)
    return plain_entries, block_lists


@dataclass(frozen=True)
class ManifestFile:
    path: str
    content: bytes

    def has_other_weight(self, settings: DataSettings) -> bool:
        with translate_read_errors(f"manifest {self.path}"):
            return _decode_header(self.content).weight != settings.weight

    def decode_time(self) -> int | None:
        """Return the logical time that the manifest states, if any."""
        with translate_read_errors(f"manifest {self.path}"):
            time = _decode_header(self.content).time
            return None if time is msgspec.UNSET else parse_time(str(time))

    def decode_entries(self, settings: DataSettings | None) -> list[ManifestEntry]:
        """Without `settings`, the weight sums may be those of any column."""
        with translate_read_errors(f"manifest {self.path}"):
            return _decode_manifest(self.content, settings)


def read_manifest_file(snapshot_uri: str) -> ManifestFile | None:
    """Return the snapshot's `_manifest.json`, or None if there is no such file."""
    store, directory = resolve_uri(snapshot_uri)
    path = f"{directory}/{MANIFEST_FILE_NAME}"
    with translate_read_errors(f"manifest {path}"):
        if (file := store.find_file(path)) is None:
            return None
        with file.open_input() as source:
            return ManifestFile(path, source.read())


def write_manifest(
    snapshot_uri: str, settings: DataSettings, entries: list[ManifestEntry], time: int | None = None
) -> None:
    """Atomically write `_manifest.json` into the existing snapshot directory. `time` is its logical time."""
    store, directory = resolve_uri(snapshot_uri)
    path = f"{directory}/{MANIFEST_FILE_NAME}"
    lines = [msgspec.Raw(b"\n" + msgspec.json.encode(entry)) for entry in entries]
    content = msgspec.json.encode(
        _StoredManifest(_FORMAT_VERSION, lines, settings.weight, msgspec.UNSET if time is None else time)
    )
    try:
        store.write_file(path, content + b"\n")
    except OSError as error:
        raise DataUnavailableError(f"cannot write {path}: {error}") from error


def _decode_header(content: bytes) -> _StoredManifest:
    content = content.removeprefix(codecs.BOM_UTF8)
    try:
        manifest = msgspec.json.decode(content, type=_StoredManifest)
    except msgspec.DecodeError as error:
        with suppress(msgspec.DecodeError):  # Another format version may have other fields.
            msgspec.json.decode(content, type=_VersionHeader).check_version()
        raise InputError(f"invalid JSON content: {error}") from error
    manifest.check_version()
    return manifest


def _decode_manifest(content: bytes, settings: DataSettings | None) -> list[ManifestEntry]:
    manifest = _decode_header(content)
    if settings is not None and manifest.weight != settings.weight:
        raise InputError(f"it was written for weight={manifest.weight!r}, but the retrain uses {settings.weight!r}")
    entries, decoder = {}, msgspec.json.Decoder(_ENTRY_TYPES[manifest.format_version])
    for index, encoded in enumerate(manifest.shards):
        try:
            entry = decoder.decode(encoded)
        except msgspec.DecodeError as error:
            raise InputError(f"invalid JSON content in shards[{index}]: {error}") from error
        validate_name("shard", entry.shard)
        for path, fingerprint in (entry.files or {}).items():
            if problem := _find_fingerprint_problem(entry, path, fingerprint):
                raise InputError(f"shards[{index}]: the fingerprint of {path!r} {problem}")
        entries[entry.shard] = _PLAIN_ENTRY_DECODER.decode(encoded) if entry.files is msgspec.UNSET else entry
    if not entries or len(entries) < len(manifest.shards):
        raise InputError("`shards` must list at least one shard, and each shard only once")
    return list(entries.values())


def _find_fingerprint_problem(entry: StoredManifestEntry, path: str, fingerprint: str) -> str:
    if not _FILE_FINGERPRINT.fullmatch(fingerprint):
        return f"is not BYTES:HASH or paged:BYTES:HASH, but {fingerprint!r}"
    block_list = (entry.blocks or {}).get(fingerprint, "") if isinstance(entry, BlockManifestEntry) else ""
    is_large = fingerprint.startswith(PAGED_PREFIX) and get_byte_count(fingerprint) > MAX_SINGLE_BLOCK_BYTES
    name = path.rpartition("/")[2]
    needs_blocks = block_list or (is_large and get_format(name) is FileFormat.PARQUET and not is_part_name(name))
    if needs_blocks and not _BLOCK_LIST.fullmatch(block_list):
        return f"needs an entry in `blocks` of the form ROWS:FIRST_PAGE:STOP_PAGE:HASHES, not {block_list[:80]!r}"
    return ""


def _choose_thread_count(files: list[DataFile]) -> int:
    """Small local files are read by one thread: more would only contend for the GIL."""
    if not files[0].is_local:
        return _REMOTE_THREAD_COUNT
    return 1 if sum(file.size for file in files) < _SMALL_FILE_BYTES * len(files) else _LOCAL_THREAD_COUNT


def _measure_shard(shard: str, files: list[DataFile], settings: DataSettings) -> ManifestEntry:
    row_count, weight_sums, weight = 0, [], settings.weight
    for file in files:
        with translate_read_errors(f"shard {shard!r}: file {file.path}"):
            row_count += (file_row_count := count_rows(file, settings))
            if weight is not None and (file_row_count or not is_empty_file(file)):
                weight_sums.append(sum_weights(file, settings, weight))
    return ManifestEntry(
        shard=shard,
        row_count=row_count,
        weight_sum=float(row_count) if weight is None else math.fsum(weight_sums),
        fingerprint=compute_fingerprint(files),
        revision=compute_revision(files),
    )
