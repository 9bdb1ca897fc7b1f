"""Read-only access to the histories under a directory, whose replicas may be running. All functions block."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from detnewton.storage.archive.entry import EncodedEntry
from detnewton.storage.archive.errors import CorruptFileError
from detnewton.storage.archive.index import HISTORY_DIRECTORY_NAME, VersionIndex


def open_indexes(directory: Path) -> list[VersionIndex]:
    """Return the history of `directory` itself, or else those of the replicas one or two levels below it.

    Each has its `state` loaded. Files that the state covers stay in place, unless their records expire.
    """
    for prefix in ("", "*/", "*/*/"):
        indexes = [VersionIndex(path.parent) for path in sorted(directory.glob(prefix + HISTORY_DIRECTORY_NAME))]
        if indexes := [index for index in indexes if _has_files(index)]:
            for index in indexes:
                index.state = index.read_state()
            return indexes
    return []


def _has_files(index: VersionIndex) -> bool:
    return index.state_path.exists() or any(index.versions_path.glob("*")) or any(index.blobs.path.glob("*"))


def iterate_chain(indexes: Sequence[VersionIndex]) -> Iterator[EncodedEntry]:
    """Yield the longest chain from version 1 on, taking each entry from the first replica with a valid copy."""
    longest = max(indexes, key=lambda index: index.state.version)
    parent_digest = None
    for version in range(1, longest.state.version + 1):
        encoded = _read_linked_entry([longest, *indexes], version, parent_digest)
        parent_digest = encoded.digest
        yield encoded
    if parent_digest != longest.state.digest:
        raise CorruptFileError(
            f"{longest.get_entry_path(longest.state.version)} has digest {parent_digest}, "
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


def read_blob(indexes: Sequence[VersionIndex], version: int, digest: str) -> bytes | None:
    """Return a verified blob of `version` from any replica, or None if every replica has expired it or lags."""
    for index in indexes:
        try:
            return index.blobs.read_blob(digest)
        except CorruptFileError:
            continue
    for index in indexes:
        if is_required(index, version):
            raise CorruptFileError(f"version {version}: {index.blobs.get_path(digest)} is missing or altered")
    return None


def is_required(index: VersionIndex, version: int) -> bool:
    """Return whether the replica must hold the blobs of `version`. Call it after a blob was found to be absent."""
    return index.read_state().expired_version < version <= index.state.complete_version
