"""Manifests: every shard of a snapshot with its row count and weight sum, the denominator of the coverage."""

import math
import uuid
from dataclasses import dataclass

import msgspec

from detnewton.data import cells
from detnewton.data.columns import check_columns
from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.fingerprint import compute_fingerprint, compute_revision
from detnewton.data.names import validate_name
from detnewton.data.snapshots import DataFile, list_shard_files, resolve_uri
from detnewton.data.tables import count_rows, open_table
from detnewton.errors import DetnewtonError, InputError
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


@dataclass(frozen=True)
class _Measurement:
    """What could be read from a shard; a count is None if reading it failed."""

    shard: str
    byte_count: int
    fingerprint: str
    revision: str
    row_count: int | None
    weight_sum: float | None


def build_manifest(snapshot_uri: str, settings: DataSettings) -> list[ManifestEntry]:
    """Measure every shard. An unreadable one raises no error: it gets estimated upper bounds."""
    shards = list_shard_files(snapshot_uri)
    if not shards:
        _, path = resolve_uri(snapshot_uri)
        raise InputError(f"{path} has no shards: expected .parquet, .arrow or .csv files, or directories of them")
    thread_count = _choose_thread_count([file for files in shards.values() for file in files])
    measurements = list(
        map_in_threads(lambda shard: _measure_shard(shard, shards[shard], settings.weight), shards, thread_count)
    )
    return [_create_entry(measurement, measurements) for measurement in measurements]


def read_manifest(snapshot_uri: str, settings: DataSettings) -> list[ManifestEntry] | None:
    """Return the entries of the snapshot's `_manifest.json`, or None if there is no such file."""
    filesystem, directory = resolve_uri(snapshot_uri)
    path = f"{directory}/{MANIFEST_FILE_NAME}"
    with translate_read_errors(f"manifest {path}"):
        if not filesystem.get_file_info(path).is_file:
            return None
        with filesystem.open_input_stream(path) as source:
            return _decode_manifest(source.read(), settings)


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


def _measure_shard(shard: str, files: list[DataFile], weight: str | None) -> _Measurement:
    fingerprint, row_count, weight_sum = "", None, None
    try:
        fingerprint = compute_fingerprint(files)
        with translate_read_errors(f"shard {shard!r}"):
            row_count = sum(map(count_rows, files))
            weight_sum = row_count if weight is None else math.fsum(_sum_weights(file, weight) for file in files)
    except DetnewtonError:
        pass  # The shard's worker meets the same error and reports it.
    byte_count = sum(file.size for file in files)
    return _Measurement(shard, byte_count, fingerprint, compute_revision(files), row_count, weight_sum)


def _sum_weights(file: DataFile, weight: str) -> float:
    table = open_table(file)
    check_columns(table, [weight])
    return math.fsum(cells.read_weights(span, weight).sum() for span in table.read_spans([weight]))


def _create_entry(measurement: _Measurement, measurements: list[_Measurement]) -> ManifestEntry:
    """Replace an unknown count by the largest that the readable shards suggest, in total or in proportion."""
    row_count, weight_sum = measurement.row_count, measurement.weight_sum
    if row_count is None:
        readable = [(other.row_count, other.byte_count) for other in measurements if other.row_count]
        estimates = [rows * max(1.0, measurement.byte_count / max(size, 1)) for rows, size in readable]
        row_count = math.ceil(max(estimates, default=max(measurement.byte_count, 1)))
    if weight_sum is None:
        means = [other.weight_sum / other.row_count for other in measurements if other.weight_sum and other.row_count]
        weight_sum = row_count * max(means, default=1.0)
    is_upper_bound = measurement.weight_sum is None
    return ManifestEntry(
        shard=measurement.shard,
        row_count=row_count,
        weight_sum=float(weight_sum),
        # A file that is still being written must be accepted once it is complete.
        fingerprint="" if is_upper_bound else measurement.fingerprint,
        revision="" if is_upper_bound else measurement.revision,
        is_upper_bound=is_upper_bound,
    )
