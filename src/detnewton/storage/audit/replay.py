"""The audit's replay of the round records, in parallel processes when that saves time."""

import enum
import multiprocessing
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
from threadpoolctl import threadpool_limits

from detnewton.concurrency.resources import count_cores
from detnewton.errors import AuditError
from detnewton.formats.codec import read_format_version
from detnewton.formats.v1 import replay as v1_replay
from detnewton.storage.audit.chain import check_equal
from detnewton.storage.log.entry import Entry, ModelState
from detnewton.storage.log.index import IndexState, VersionIndex
from detnewton.storage.log.offline import find_blob, read_blob
from detnewton.training.retrain.replay import VerifiedRound, verify_record

_MAX_SERIAL_SECONDS = 1.5
"""About the time that a pool of processes takes to start."""
_MAX_PROCESS_COUNT = 16
_MAX_VECTOR_BYTES = 2 << 30

_ReadBlob = Callable[[str], bytes]
_Verified = VerifiedRound | v1_replay.VerifiedRound
_VERIFIERS_BY_FORMAT_VERSION: dict[int, Callable[[str, _ReadBlob, bool], _Verified]] = {
    1: lambda digest, read_blob, _has_vectors: v1_replay.verify_record(digest, read_blob),
    2: verify_record,
    3: verify_record,
    4: verify_record,
    5: verify_record,
}


class ReplayState(enum.Enum):
    REPLAYED = enum.auto()
    EXPIRED = enum.auto()
    UNAVAILABLE = enum.auto()
    """No audited replica is known to have received the round's vectors, or a backup has skipped its record."""
    LOST = enum.auto()
    """A replica has received the round's vectors and has not expired them, but no replica has one of them."""


class ReplayResult(NamedTuple):
    state: ReplayState
    is_out_of_order: bool = False
    """The checkpoint that the round resumed is not that of its retrain's previous version."""


def replay_versions(indexes: Sequence[VersionIndex], versions: Sequence[int]) -> list[ReplayResult]:
    """Return a result for each of `versions`. `indexes[0]` holds the entries of them all."""
    replay = partial(_replay_version, {index.path.parent: index.state for index in indexes})
    results: list[ReplayResult] = []
    max_process_count = _limit_process_count(indexes, versions)
    started_at = time.monotonic()
    for finished_count, version in enumerate(versions, start=1):
        results.append(replay(version))
        remaining_count = len(versions) - finished_count
        process_count = min(remaining_count, count_cores(), max_process_count)
        remaining_seconds = (time.monotonic() - started_at) / finished_count * remaining_count
        if process_count > 1 and remaining_seconds > _MAX_SERIAL_SECONDS:
            with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
                return [*results, *executor.map(replay, versions[finished_count:])]
    return results


def _limit_process_count(indexes: Sequence[VersionIndex], versions: Sequence[int]) -> int:
    """Each process holds the vectors of one id round."""
    byte_counts = (
        sum(max(index.blobs.get_size(digest) for index in indexes) for digest in entry.vector_digests)
        for entry in (indexes[0].read_entry(version).entry for version in versions)
    )
    return min(_MAX_PROCESS_COUNT, _MAX_VECTOR_BYTES // max([1, *byte_counts]))


def _replay_version(states: dict[Path, IndexState], version: int) -> ReplayResult:
    indexes = [VersionIndex(data_directory, state) for data_directory, state in states.items()]
    entry = indexes[0].read_entry(version).entry
    blobs = {digest: read_blob(indexes, version, digest) for digest in entry.dependency_digests}
    if entry.record_digest is None or None in blobs.values():
        is_expired = any(index.read_expired_version() >= version for index in indexes)
        return ReplayResult(ReplayState.EXPIRED if is_expired else ReplayState.UNAVAILABLE)
    if has_vectors := bool(entry.vector_digests) and all(
        any(index.blobs.has_blob(digest) for index in indexes) for digest in entry.vector_digests
    ):
        blobs |= {digest: find_blob(indexes, digest) for digest in entry.vector_digests}
        has_vectors = None not in blobs.values()

    def get_dependency(digest: str) -> bytes:
        if (data := blobs.get(digest)) is None:
            raise AuditError(f"the record reads the blob {digest}, which the entry does not list as a dependency")
        return data

    try:
        with threadpool_limits(1):
            verified = _verify_record(entry.record_digest, get_dependency, has_vectors)
    except AuditError as error:
        raise AuditError(f"version {version}: {error}") from error
    _compare_with_entry(verified, entry)
    is_replayed = has_vectors or not (entry.is_checkpoint or entry.coefficient_digest)
    state = ReplayState.REPLAYED if is_replayed else _classify_absent_vectors(indexes, entry)
    return ReplayResult(state, _is_out_of_order(verified, entry, indexes[0]))


def _classify_absent_vectors(indexes: Sequence[VersionIndex], entry: Entry) -> ReplayState:
    """The states are read again, because a running replica may have expired the vectors during the audit."""
    states = [index.read_state() for index in indexes]
    current = [state for state in states if max(state.expired_version, state.expired_vector_version) < entry.version]
    if any(state.has_received_vectors(entry.version) for state in current) and not all(
        any(index.blobs.has_blob(digest) for index in indexes) for digest in entry.vector_digests
    ):
        return ReplayState.LOST
    return ReplayState.UNAVAILABLE if entry.vector_digests and current == states else ReplayState.EXPIRED


def _verify_record(digest: str, get_dependency: _ReadBlob, has_vectors: bool) -> _Verified:
    try:
        format_version = read_format_version(get_dependency(digest))
    except msgspec.DecodeError as error:
        raise AuditError(f"record {digest} is malformed: {error}") from error
    if format_version not in _VERIFIERS_BY_FORMAT_VERSION:
        raise AuditError(f"record {digest} has format_version {format_version}, which this release cannot read")
    return _VERIFIERS_BY_FORMAT_VERSION[format_version](digest, get_dependency, has_vectors)


def _is_served(recorded: object, served_json: msgspec.Raw) -> bool:
    """An older entry may lack a field that has its default value, but may have none that the record lacks."""
    expected, served = msgspec.json.decode(msgspec.json.encode(recorded)), msgspec.json.decode(served_json)
    with suppress(msgspec.ValidationError):
        completed = msgspec.json.encode(msgspec.json.decode(served_json, type=type(recorded)))
        return bool(served.keys() <= expected.keys() and msgspec.json.decode(completed) == expected)
    return False


def _compare_with_entry(verified: _Verified, entry: Entry) -> None:
    version = entry.version
    if not _is_served(verified.model, entry.model):
        raise AuditError(f"version {version} violates P5: the served model differs from the replayed one")
    if not _is_served(verified.summary, entry.summary):
        raise AuditError(f"version {version}: the served summary differs from the recorded one")
    checkpoint_digest = entry.checkpoint.digest if entry.checkpoint else None
    check_equal(version, "the checkpoint's digest", checkpoint_digest, verified.checkpoint_digest)


def _is_out_of_order(verified: _Verified, entry: Entry, index: VersionIndex) -> bool:
    if verified.parent_checkpoint_digest is None:
        return False
    parent = index.read_resolved_entry(entry.version - 1).entry if entry.version > 1 else None
    state = parent.get_state(entry.model_name) if parent else ModelState()
    previous = state.published_checkpoint if entry.is_renewal else state.get_checkpoint(entry.is_candidate)
    is_resumable = previous and previous.is_final == entry.is_renewal and previous.retrain_id == entry.retrain_id
    if previous and is_resumable and previous.digest == verified.parent_checkpoint_digest:
        return False
    versions_between = range(previous.version + 1 if previous else 1, entry.version)
    return not any(index.read_entry(version).entry.is_lost for version in versions_between)
