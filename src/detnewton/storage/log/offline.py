"""Read-only access to the histories under a directory, whose replicas may be running. All functions block."""

import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.storage.blobs.files import read_checksummed_file
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log.documents import decode_root, find_heads
from detnewton.storage.log.entry import FIRST_FORMAT_WITH_ROOT, EncodedEntry
from detnewton.storage.log.head import Head, build_legacy_head
from detnewton.storage.log.index import HISTORY_DIRECTORY_NAME, IndexState, VersionIndex
from detnewton.storage.replication.spare_documents import SpareDocuments

ARRIVAL_TIMEOUT_SECONDS = 10.0
"""How long a running replica may take to receive the blobs of a version that it has indexed."""
_POLL_INTERVAL_SECONDS = 0.05
_FORMAT_WITH_SCHEDULES = 4


def open_indexes(directory: Path, *, rebuilds_state: bool = False) -> list[VersionIndex]:
    """Return the history of `directory` itself, or else those of the replicas one or two levels below it.

    Each has its `state` loaded. Files that the state covers stay in place, unless their records expire.
    With `rebuilds_state`, a corrupt state is derived from the entries instead of raising `CorruptFileError`.
    """
    own, *nested = (_find_indexes(directory, prefix) for prefix in ("", "*/", "*/*/"))
    started = [index for level in nested for index in level if index.has_store()]
    local_cluster = [index for index in started if index.path.parent.parent == directory / "replicas"]
    indexes = local_cluster or own or started or [index for level in nested for index in level]
    for index in indexes:
        index.state = _rebuild_state(index) if rebuilds_state else index.read_state()
    paths = {index.state.head.cluster_id: index.path for index in indexes if index.state.head.committed_cluster_id}
    if any(index.state.head.is_foreign_to(cluster_id) for index in indexes for cluster_id in paths):
        holders = " and ".join(f"{path} (cluster_id {cluster_id})" for cluster_id, path in paths.items())
        raise InputError(f"a restore separates the histories of {holders}; name one replica's data directory")
    return indexes


def _rebuild_state(index: VersionIndex) -> IndexState:
    """Extend the state to the last file. One that was ever derived from the entries ends before a damaged entry."""
    version = _find_last_version(index)  # First, because a running replica adds entries.
    state = index.recover_state()
    with suppress(CorruptFileError):
        index.read_state()
        if state.version >= version:
            return state
    digest, heads = None, [Head()]
    with suppress(CorruptFileError):
        digest = (last := index.read_entry(version)).digest
        if last.entry.format_version < FIRST_FORMAT_WITH_ROOT:
            heads = [build_legacy_head(version, digest)]
    heads += [head for head in find_heads(index.blobs) if head.version == version and digest in (None, head.digest)]
    # The newest root may be unconfirmed, but an older one may lack a confirmed write.
    return replace(state, version=version, digest=digest, head=heads[-1])


def reload_state(index: VersionIndex) -> None:
    """Follow a running replica. A stored state that ends before a damaged entry does not replace a rebuilt one."""
    with suppress(CorruptFileError):
        if (state := index.read_state()).version >= index.state.version:
            index.state = state


def check_last_entry_reachable(indexes: Sequence[VersionIndex]) -> None:
    """Raise `CorruptFileError` if every state ends before a damaged entry that committed ones follow."""
    last_version = max(map(_find_last_version, indexes), default=0)
    if all(index.state.version < last_version for index in indexes):
        version = max((index.recover_state().version for index in indexes), default=0)
        if version < last_version:
            raise CorruptFileError(f"the entry of version {version + 1} of {last_version} is missing or altered")


def _find_last_version(index: VersionIndex) -> int:
    return max((int(path.name) for path in index.versions_path.glob("[0-9]" * 12)), default=0)


def _find_indexes(directory: Path, prefix: str) -> list[VersionIndex]:
    indexes = [VersionIndex(path.parent) for path in sorted(directory.glob(prefix + HISTORY_DIRECTORY_NAME))]
    return [index for index in indexes if has_history_files(index)]


def has_history_files(index: VersionIndex) -> bool:
    return index.state_path.exists() or any(index.versions_path.glob("*")) or any(index.blobs.path.glob("*"))


def iterate_chain(indexes: Sequence[VersionIndex]) -> Iterator[EncodedEntry]:
    """Yield the longest chain from version 1 on, resolved, taking each entry from the first replica that has it."""
    parent = None
    for encoded in filter(None, iterate_stored_entries(indexes, skips_damaged=False)):
        parent = encoded.merge_parent(parent.entry) if parent else encoded
        yield parent


def iterate_stored_entries(indexes: Sequence[VersionIndex], *, skips_damaged: bool) -> Iterator[EncodedEntry | None]:
    """Yield the longest chain, unresolved. With `skips_damaged`, None stands for an entry that no replica has."""
    longest = max(indexes, key=lambda index: index.state.version)
    sources, last_version = [longest, *indexes], longest.state.version
    encoded = None
    for version in range(1, last_version + 1):
        try:
            if encoded is None and version > 1:
                encoded = read_entry(sources, version)
            else:
                encoded = _read_linked_entry(sources, version, encoded.digest if encoded else None)
        except CorruptFileError:
            if not skips_damaged:
                raise
            encoded = None
        yield encoded
    if encoded is not None and encoded.digest != longest.state.digest:
        raise CorruptFileError(
            f"{longest.get_entry_path(last_version)} has digest {encoded.digest}, "
            f"but {longest.state_path} names digest {longest.state.digest}"
        )


def _read_linked_entry(indexes: Sequence[VersionIndex], version: int, parent_digest: str | None) -> EncodedEntry:
    failures = []
    for index in indexes:
        try:
            encoded = index.read_entry(version)
        except CorruptFileError as error:
            failures.append(str(error))
            continue
        if encoded.entry.parent_digest == parent_digest:
            return encoded
        failures.append(
            f"{index.get_entry_path(version)} names the parent digest {encoded.entry.parent_digest}, "
            f"but version {version - 1} has digest {parent_digest}"
        )
    raise CorruptFileError(f"version {version}: {failures[0]}")


def read_entry(indexes: Sequence[VersionIndex], version: int) -> EncodedEntry:
    """Return the stored entry from the first replica with an intact copy."""
    failures = []
    for index in indexes:
        try:
            return index.read_entry(version)
        except CorruptFileError as error:
            failures.append(error)
    raise CorruptFileError(f"version {version}: {failures[0]}")


def read_legacy_schedules(index: VersionIndex) -> bytes | None:
    """Return the file `schedules` of a history without documents, or None if its release wrote no such file."""
    is_expected = index.schedules_path.exists()
    if index.state.head.root_digest is None:
        with suppress(CorruptFileError):
            is_expected |= index.read_entry(index.state.version).entry.format_version == _FORMAT_WITH_SCHEDULES
    return read_checksummed_file(index.schedules_path) if is_expected else None


def read_document_blobs(indexes: Sequence[VersionIndex], head: Head, *, uses_spares: bool = False) -> dict[str, bytes]:
    """Return the root and the documents of `head` by digest. A running replica deletes superseded ones."""

    def read_required_blob(digest: str) -> bytes:
        spares = (SpareDocuments(index.spare_blobs).read_blob(digest) for index in indexes if uses_spares)
        if (data := find_blob(indexes, digest) or next(filter(None, spares), None)) is None:
            raise CorruptFileError(f"the control state: {indexes[0].blobs.get_path(digest)} is missing or altered")
        return data

    if head.root_digest is None:
        return {}
    root_blob = read_required_blob(head.root_digest)
    digests = decode_root(root_blob).documents.values()
    return {head.root_digest: root_blob} | {digest: read_required_blob(digest) for digest in digests}


def find_blob(indexes: Sequence[VersionIndex], digest: str) -> bytes | None:
    """Return a verified blob from any replica."""
    for index in indexes:
        with suppress(CorruptFileError):
            return index.blobs.read_blob(digest)
    return None


def read_blob(indexes: Sequence[VersionIndex], version: int, digest: str) -> bytes | None:
    """Return a verified blob of `version`, or None if it has expired or is lost. Otherwise raise `CorruptFileError`.

    A replica that has not received the blob yet is given `ARRIVAL_TIMEOUT_SECONDS` if no other should have it.
    """
    deadline = time.monotonic() + ARRIVAL_TIMEOUT_SECONDS
    while (data := find_blob(indexes, digest)) is None:
        if any(digest in index.state.lost_digests for index in indexes):
            return None
        for index in indexes:
            if is_required(index, version):
                raise CorruptFileError(f"version {version}: {index.blobs.get_path(digest)} is missing or altered")
        if any(index.read_expired_version() >= version for index in indexes):
            return None
        if time.monotonic() >= deadline:
            raise CorruptFileError(
                f"version {version}: {indexes[0].blobs.get_path(digest)} has not been received from the other "
                "replicas; the replica's disk may be full, or it is still copying records"
            )
        time.sleep(_POLL_INTERVAL_SECONDS)
    return data


def is_required(index: VersionIndex, version: int) -> bool:
    """Return whether the replica must hold the blobs of `version`. Call it after a blob was found to be absent."""
    return index.read_expired_version() < version <= index.state.complete_version
