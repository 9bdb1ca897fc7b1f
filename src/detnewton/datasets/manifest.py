"""Manifests: every shard of a snapshot with its row count and weight sum, the denominator of the coverage."""

import codecs
import math
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from typing import NamedTuple

import msgspec
import pyarrow as pa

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
_FINGERPRINT_PATTERN = r"[0-9]{1,19}(:[0-9a-f]+)+|paged:[0-9]{1,19}:[0-9a-f]{16}"
_PLAIN_NAME_PATTERN = r"[0-9A-Za-z][0-9A-Za-z_=.+-]{0,199}"
"""Names that are valid for a shard. `validate_name` judges the others."""
_DECODED_BATCH_SIZE = 4096
_REMOTE_THREAD_COUNT = 32
_LOCAL_THREAD_COUNT = 8
_SMALL_FILE_BYTES = 2 * 2**20


class StoredManifestEntry(ManifestEntry, frozen=True, kw_only=True, gc=False):
    """Only `_manifest.json` names files, because a sent manifest is kept in the replicated store."""

    files: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """Each file's fingerprint, by its path in the snapshot."""

    def get_fingerprints(self) -> dict[str, str]:
        """Return `files`, or nothing if one of them may omit bytes."""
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
        return {} if any(is_sampled(path, fingerprint) for path, fingerprint in items) else dict(items)


_ENTRY_TYPES = {1: _SampledManifestEntry, 2: _SampledManifestEntry, 3: StoredManifestEntry, 4: BlockManifestEntry}


class _VersionHeader(msgspec.Struct):
    format_version: int

    def check_version(self) -> None:
        if self.format_version not in range(1, _FORMAT_VERSION + 1):
            raise InputError(f"format_version is {self.format_version}; this release reads 1 to {_FORMAT_VERSION}")


class _StoredManifest(_VersionHeader, forbid_unknown_fields=True):
    shards: list[msgspec.Raw]
    """Decoded in batches, because a single call would hold the GIL for all of them."""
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


class DecodedManifest(NamedTuple):
    entries: list[ManifestEntry]
    """Without their `blocks`."""
    block_lists: dict[str, str]
    """By fingerprint."""


@dataclass(frozen=True)
class ManifestFile:
    path: str
    content: bytes

    def has_other_weight(self, settings: DataSettings) -> bool:
        return self._header.weight != settings.weight

    def decode_time(self) -> int | None:
        """Return the logical time that the manifest states, if any."""
        time = self._header.time
        with translate_read_errors(f"manifest {self.path}"):
            return None if time is msgspec.UNSET else parse_time(str(time))

    def decode_entries(self, settings: DataSettings | None) -> DecodedManifest:
        """Without `settings`, the weight sums may be those of any column."""
        header = self._header
        with translate_read_errors(f"manifest {self.path}"):
            return _decode_manifest(header, settings)

    @cached_property
    def _header(self) -> _StoredManifest:
        with translate_read_errors(f"manifest {self.path}"):
            return _decode_header(self.content)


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


def _decode_manifest(manifest: _StoredManifest, settings: DataSettings | None) -> DecodedManifest:
    if settings is not None and manifest.weight != settings.weight:
        raise InputError(f"it was written for weight={manifest.weight!r}, but the retrain uses {settings.weight!r}")
    entries, block_lists = list[ManifestEntry](), dict[str, str]()
    for start in range(0, len(manifest.shards), _DECODED_BATCH_SIZE):
        batch = _decode_batch(manifest, start)
        batch_block_lists: dict[str, str] = {}
        for entry in batch:
            if isinstance(entry, BlockManifestEntry) and entry.blocks:
                batch_block_lists |= entry.blocks
                msgspec.structs.force_setattr(entry, "blocks", msgspec.UNSET)  # Nothing else has this entry yet.
        _validate_batch(batch, batch_block_lists, start)
        entries += batch
        block_lists |= batch_block_lists
    if not entries or len({entry.shard for entry in entries}) < len(entries):
        raise InputError("`shards` must list at least one shard, and each shard only once")
    return DecodedManifest(entries, block_lists)


def _decode_batch(manifest: _StoredManifest, start: int) -> list[StoredManifestEntry]:
    decoder, entries = msgspec.json.Decoder(_ENTRY_TYPES[manifest.format_version]), list[StoredManifestEntry]()
    try:
        entries.extend(map(decoder.decode, manifest.shards[start : start + _DECODED_BATCH_SIZE]))
    except msgspec.DecodeError as error:
        raise InputError(f"invalid JSON content in shards[{start + len(entries)}]: {error}") from error
    return entries


def _validate_batch(entries: list[StoredManifestEntry], block_lists: dict[str, str], start: int) -> None:
    """Raise `InputError` for an invalid shard name, fingerprint or block list. `start` is the first entry's index."""
    for name in _list_mismatches([entry.shard for entry in entries], _PLAIN_NAME_PATTERN):
        validate_name("shard", name)
    fingerprints = [fingerprint for entry in entries if entry.files for fingerprint in entry.files.values()]
    malformed = set(_list_mismatches(fingerprints, _FINGERPRINT_PATTERN))
    invalid_lists = set(_list_mismatches(list(filter(None, block_lists.values())), BLOCK_LIST_PATTERN))
    if not (malformed or invalid_lists) and all(map(block_lists.get, fingerprints)):
        return
    for index, entry in enumerate(entries, start):
        for path, fingerprint in (entry.files or {}).items():
            block_list = block_lists.get(fingerprint, "")
            if fingerprint in malformed:
                problem = f"is not BYTES:HASH or paged:BYTES:HASH, but {fingerprint!r}"
            elif block_list in invalid_lists or (not block_list and _needs_block_list(path, fingerprint)):
                form = "ROWS:FIRST_PAGE:STOP_PAGE:HASHES"
                problem = f"needs an entry in `blocks` of the form {form}, not {block_list[:80]!r}"
            else:
                continue
            raise InputError(f"shards[{index}]: the fingerprint of {path!r} {problem}")


def _list_mismatches(texts: list[str], pattern: str) -> list[str]:
    """Return those of `texts` that are no whole match of `pattern`. Arrow matches them without the GIL."""
    import pyarrow.compute as pc  # A replica that reads no manifest does not need this large module.

    array = pa.array(texts, pa.large_string())
    mismatches: list[str] = array.filter(pc.invert(pc.match_substring_regex(array, f"^(?:{pattern})$"))).to_pylist()
    return mismatches


def _needs_block_list(path: str, fingerprint: str) -> bool:
    if not (fingerprint.startswith(PAGED_PREFIX) and get_byte_count(fingerprint) > MAX_SINGLE_BLOCK_BYTES):
        return False
    name = path.rpartition("/")[2]
    return get_format(name) is FileFormat.PARQUET and not is_part_name(name)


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
