"""Manifests: every shard of a snapshot with its row count and weight sum, the denominator of the coverage."""

import codecs
import math
import uuid

import msgspec

from detnewton.data import cells
from detnewton.data.columns import check_columns
from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.fingerprint import compute_fingerprint, compute_revision
from detnewton.data.names import validate_name
from detnewton.data.snapshots import DataFile, list_shard_files, resolve_uri
from detnewton.data.tables import count_rows, open_table
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings, ManifestEntry
from detnewton.numerics.parallel import map_in_threads

MANIFEST_FILE_NAME = "_manifest.json"
_FORMAT_VERSION = 1
_REMOTE_THREAD_COUNT = 32
_LOCAL_THREAD_COUNT = 8
_SMALL_FILE_BYTES = 2 * 2**20


class _VersionHeader(msgspec.Struct):
    format_version: int


class _StoredManifest(_VersionHeader, forbid_unknown_fields=True):
    shards: list[ManifestEntry]
    weight: str | None = None
    """The column that the weight sums were computed from."""


def build_manifest(snapshot_uri: str, settings: DataSettings) -> list[ManifestEntry]:
    """Measure every shard. An unreadable one raises an error, because nothing else bounds its size."""
    shards = list_shard_files(snapshot_uri)
    if not shards:
        _, path = resolve_uri(snapshot_uri)
        raise InputError(f"{path} has no shards: expected .parquet, .arrow or .csv files, or directories of them")
    thread_count = _choose_thread_count([file for files in shards.values() for file in files])
    return list(map_in_threads(lambda name: _measure_shard(name, shards[name], settings), shards, thread_count))


def read_manifest(snapshot_uri: str, settings: DataSettings) -> list[ManifestEntry] | None:
    """Return the entries of the snapshot's `_manifest.json`, or None if there is no such file."""
    filesystem, directory = resolve_uri(snapshot_uri)
    path = f"{directory}/{MANIFEST_FILE_NAME}"
    with translate_read_errors(f"manifest {path}"):
        if not filesystem.get_file_info(path).is_file:
            return None
        with filesystem.open_input_stream(path) as source:
            return _decode_manifest(source.read().removeprefix(codecs.BOM_UTF8), settings)


def write_manifest(snapshot_uri: str, settings: DataSettings, entries: list[ManifestEntry]) -> None:
    """Atomically write `_manifest.json` into the existing snapshot directory."""
    filesystem, directory = resolve_uri(snapshot_uri)
    path = f"{directory}/{MANIFEST_FILE_NAME}"
    temporary_path = f"{path}.{uuid.uuid4().hex}"
    content = msgspec.json.encode(_StoredManifest(_FORMAT_VERSION, entries, settings.weight))
    try:
        with filesystem.open_output_stream(temporary_path) as sink:
            sink.write(msgspec.json.format(content) + b"\n")
        filesystem.move(temporary_path, path)
    except OSError as error:
        raise DataUnavailableError(f"cannot write {path}: {error}") from error


def _decode_manifest(content: bytes, settings: DataSettings) -> list[ManifestEntry]:
    try:
        version = msgspec.json.decode(content, type=_VersionHeader).format_version
        if version != _FORMAT_VERSION:
            raise InputError(f"format_version is {version}, and this release reads only {_FORMAT_VERSION}")
        manifest = msgspec.json.decode(content, type=_StoredManifest)
    except msgspec.DecodeError as error:
        raise InputError(f"invalid JSON content: {error}") from error
    if manifest.weight != settings.weight:
        raise InputError(f"it was written for weight={manifest.weight!r}, but the retrain uses {settings.weight!r}")
    names = [entry.shard for entry in manifest.shards]
    if not names or len(set(names)) < len(names):
        raise InputError("`shards` must list at least one shard, and each shard only once")
    for name in names:
        validate_name("shard", name)
    return manifest.shards


def _choose_thread_count(files: list[DataFile]) -> int:
    """Small local files are read by one thread: more would only contend for the GIL."""
    if not files[0].is_local:
        return _REMOTE_THREAD_COUNT
    return 1 if sum(file.size for file in files) < _SMALL_FILE_BYTES * len(files) else _LOCAL_THREAD_COUNT


def _measure_shard(shard: str, files: list[DataFile], settings: DataSettings) -> ManifestEntry:
    row_count, weight_sums, weight = 0, [], settings.weight
    for file in files:
        with translate_read_errors(f"shard {shard!r}: file {file.path}"):
            row_count += count_rows(file, settings)
            if weight is not None:
                weight_sums.append(_sum_weights(file, settings, weight))
    return ManifestEntry(
        shard=shard,
        row_count=row_count,
        weight_sum=float(row_count) if weight is None else math.fsum(weight_sums),
        fingerprint=compute_fingerprint(files),
        revision=compute_revision(files),
    )


def _sum_weights(file: DataFile, settings: DataSettings, weight: str) -> float:
    table = open_table(file, settings)
    check_columns(table, [weight])
    return math.fsum(cells.read_weights(span, weight).sum() for span in table.read_spans([weight]))
