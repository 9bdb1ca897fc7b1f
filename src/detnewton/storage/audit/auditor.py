"""The offline audit of the version chain and the round records. It only reads, so the cluster may be running."""

from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from detnewton.errors import AuditError
from detnewton.storage.audit.chain import check_entry, check_equal
from detnewton.storage.audit.replay import ReplayState, replay_versions
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log.documents import Root, decode_root
from detnewton.storage.log.entry import EncodedEntry, Entry
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.offline import (
    is_required,
    iterate_chain,
    open_indexes,
    read_blob,
    read_document_blobs,
    read_legacy_schedules,
)


class AuditReport(msgspec.Struct, frozen=True, kw_only=True):
    replica_count: int
    version_count: int
    replayed_count: int
    expired_count: int
    """Rounds that were not replayed, because their record or, for an id model, their vectors have expired."""
    unavailable_count: int = 0
    """Retained rounds that were not replayed: as in a backup, no replica has received their vectors or their record."""
    lagging_replicas: dict[str, int]
    """For each replica that is behind, the version up to which it holds every file."""


def audit_directory(directory: Path) -> AuditReport:
    """Check a replica's data directory, a directory of replicas or a backup. Raise `AuditError` on a violation."""
    try:
        indexes = sorted(open_indexes(directory), key=lambda index: -index.state.version)
        if not indexes or indexes[0].state.version == 0:
            raise AuditError(f"{directory} holds no saved version")
        return _audit_indexes(indexes)
    except CorruptFileError as error:
        raise AuditError(str(error)) from error


def _audit_indexes(indexes: Sequence[VersionIndex]) -> AuditReport:
    """`indexes[0]` has the longest chain."""
    expired_version = min(index.state.expired_version for index in indexes if index.state.version > 0)
    retained_rounds: list[int] = []
    expired_count = 0
    versions_by_digest: dict[str, int] = {}
    coefficient_versions: dict[str, int] = {}
    first_versions: dict[str, int] = {}
    parent: Entry | None = None
    for encoded in iterate_chain(indexes[:1]):
        entry = encoded.entry
        check_entry(entry, parent, lambda version: indexes[0].read_entry(version).entry)
        for index in indexes:
            _check_replica_copy(index, encoded)
        coefficient_versions = entry.update_coefficient_versions(coefficient_versions)
        if entry.coefficient_digest:
            first_versions.setdefault(entry.coefficient_digest, entry.version)
        for index in (index for index in indexes if index.state.version == entry.version):
            subject = f"the list of coefficient files in {index.state_path}"
            check_equal(entry.version, subject, index.state.coefficient_versions, coefficient_versions)
        if entry.version > expired_version:
            _check_blobs_exist(indexes, entry)
        if entry.record_digest is not None and entry.version > expired_version:
            retained_rounds.append(entry.version)
            for digest in entry.get_blob_digests():
                versions_by_digest.setdefault(digest, entry.version)
        elif entry.record_digest is not None:
            expired_count += 1
        parent = entry
    for index in indexes:
        _check_documents(index)
    complete_version = _check_coefficient_files(indexes, first_versions)
    _verify_blob_files(indexes, coefficient_versions | versions_by_digest)
    results = dict(zip(retained_rounds, replay_versions(indexes, retained_rounds), strict=True))
    counts = Counter(result.state for result in results.values())
    version_count, replayed_count = indexes[0].state.version, counts[ReplayState.REPLAYED]
    # Such rounds cannot be repaired, so they must not keep the other versions from being checked.
    if subjects := [f"version {version}" for version, result in results.items() if result.is_out_of_order]:
        raise AuditError(
            f"P1 is violated in {', '.join(subjects)}: the checkpoint that the round resumed is not its retrain's "
            f"last saved one. Every other check has passed: {version_count} versions, {replayed_count} rounds replayed"
        )
    if subjects := [f"version {version}" for version, result in results.items() if result.state is ReplayState.LOST]:
        raise AuditError(
            f"P5 cannot be checked in {', '.join(subjects)}: a stored vector that has not expired is missing from "
            f"every replica. Every other check has passed: {version_count} versions, {replayed_count} rounds replayed"
        )
    return AuditReport(
        replica_count=len(indexes),
        version_count=version_count,
        replayed_count=replayed_count,
        expired_count=expired_count + counts[ReplayState.EXPIRED],
        unavailable_count=counts[ReplayState.UNAVAILABLE],
        lagging_replicas={
            index.path.parent.resolve().name: version
            for index in indexes
            if (version := min(index.state.complete_version, complete_version)) < version_count
        },
    )


def _check_replica_copy(index: VersionIndex, expected: EncodedEntry) -> None:
    """Check that the replica holds what its state claims about one version."""
    entry, version = expected.entry, expected.entry.version
    if version > index.state.version:
        return
    try:
        digest = index.read_entry(version).digest
    except CorruptFileError as error:
        raise AuditError(f"version {version}: {error}") from error
    if digest != expected.digest:
        raise AuditError(f"version {version} violates P2: {index.get_entry_path(version)} differs from another replica")
    if version == index.state.version:
        check_equal(version, f"the digest in {index.state_path}", index.state.digest, digest)
        if index.replica_list_path.exists():
            index.read_replica_list()
    outcomes = index.outcomes
    if (source := entry.source_version) is not None and not 0 < outcomes.read_republished_version(source) <= version:
        raise AuditError(f"version {version}: {outcomes.get_republication_path(source)} is missing or altered")
    if entry.outcome is not None and outcomes.read_final_version(entry.retrain_id) < version:
        raise AuditError(f"version {version}: {outcomes.get_outcome_path(entry.retrain_id)} is missing or altered")
    if version > index.state.expired_version:
        for blob_digest in sorted(entry.get_blob_digests() - index.state.lost_digests):
            if not index.blobs.has_blob(blob_digest) and is_required(index, version):
                raise AuditError(f"version {version}: {index.blobs.get_path(blob_digest)} is missing")


def _check_documents(index: VersionIndex) -> None:
    """Check that the replica holds the documents of its head, and that their root belongs to that head."""
    head, blobs = index.state.head, None
    while blobs is None:
        try:
            blobs = read_document_blobs([index], head)
        except CorruptFileError:
            previous_head, head = head, index.read_state().head
            if head == previous_head:
                raise
    root = Root()
    if head.root_digest is not None:
        root = decode_root(blobs[head.root_digest])
        expected_head = msgspec.structs.replace(root.head, root_digest=head.root_digest)
        check_equal(head.version, f"the head in {index.state_path}", head, expected_head)
    if head.version > 0:
        check_equal(head.version, "the head's digest", head.digest, index.read_entry(head.version).digest)
    if not root.documents:
        read_legacy_schedules(index)


def _check_blobs_exist(indexes: Sequence[VersionIndex], entry: Entry) -> None:
    """A replica may lag, but one of them must hold each blob of a version that has not expired."""
    for digest in entry.get_blob_digests():
        if not any(index.blobs.has_blob(digest) for index in indexes):
            read_blob(indexes, entry.version, digest)


def _check_coefficient_files(indexes: Sequence[VersionIndex], first_versions: Mapping[str, int]) -> int:
    """One replica must hold each file that has not been pruned, even if its version's record has expired.

    `first_versions` has the version that saved each file. Return the last version before a file that all lag behind.
    """
    complete_version = indexes[0].state.version
    for digest, version in indexes[0].state.coefficient_versions.items():
        is_accounted = any(index.blobs.has_blob(digest) or digest in index.state.lost_digests for index in indexes)
        if not is_accounted and digest in indexes[0].read_state().coefficient_versions:
            if any(index.state.must_hold_coefficients(first_versions[digest]) for index in indexes):
                raise AuditError(f"version {version} violates P2: {indexes[0].blobs.get_path(digest)} is missing")
            complete_version = min(complete_version, first_versions[digest] - 1)
    return complete_version


def _verify_blob_files(indexes: Sequence[VersionIndex], versions_by_digest: dict[str, int]) -> None:
    """Verify every blob on every replica, including those that no retained version needs."""

    def verify_blob(index: VersionIndex, digest: str) -> None:
        try:
            index.blobs.verify_blob(digest)
        except CorruptFileError as error:
            prefix = f"version {versions_by_digest[digest]}: " if digest in versions_by_digest else ""
            raise AuditError(f"{prefix}{error}") from error

    with ThreadPoolExecutor() as executor:
        for index in indexes:
            present_digests = index.blobs.list_digests() if index.blobs.path.is_dir() else set()
            digests = sorted(present_digests, key=lambda digest: versions_by_digest.get(digest, 0))
            list(executor.map(partial(verify_blob, index), digests))
