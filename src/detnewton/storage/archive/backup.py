"""Backup and restore. A backup has the layout of a replica's data directory, so the audit reads it too."""

import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import msgspec

from detnewton.errors import InputError
from detnewton.files import create_directory, sync_path
from detnewton.storage.archive.entry import EncodedEntry, build_republish_entry
from detnewton.storage.archive.index import HISTORY_DIRECTORY_NAME, VersionIndex
from detnewton.storage.archive.offline import iterate_chain, open_indexes, read_blob

MAX_VERSION_GAP = 100_000
_BATCH_LENGTH = 200


class BackupReport(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    blob_count: int
    byte_count: int
    """The size of the blobs."""


def create_backup(directory: Path, output_directory: Path) -> BackupReport:
    """Copy the history under `directory`, whose replicas may be running, into the empty `output_directory`.

    Every file is verified as it is read. A corrupt one is taken from another replica, or else fails the backup.
    """
    sources = _open_sources(directory)
    with _create_history(output_directory) as target:
        _copy_history(sources, target)
        return _build_report(target)


def restore_backup(backup_directory: Path, data_directory: Path, minimum_version: int) -> BackupReport:
    """Fill the empty `data_directory` of a replica of a new deployment, before that deployment first starts.

    Readers refuse to go back, so if they have seen `minimum_version` and the backup ends before it, the published
    model is republished up to `minimum_version + 1`. The result is the same on every replica.
    `minimum_version` has no default, because a backup cannot show how far its deployment went on after it.
    """
    sources = _open_sources(backup_directory)
    newest_version = max(source.state.version for source in sources)
    if minimum_version > newest_version + MAX_VERSION_GAP:
        raise InputError(
            f"minimum version {minimum_version} is more than {MAX_VERSION_GAP} above the backup's version "
            f"{newest_version}"
        )
    with _create_history(data_directory) as target:
        _copy_history(sources, target)
        if minimum_version > newest_version:
            _republish_until(target, minimum_version + 1)
        target.update_state(is_authoritative=True)
        return _build_report(target)


def _open_sources(directory: Path) -> list[VersionIndex]:
    sources = open_indexes(directory)
    if not any(source.state.version for source in sources):
        raise InputError(f"{directory} holds no saved version")
    return sources


@contextmanager
def _create_history(data_directory: Path) -> Iterator[VersionIndex]:
    """Yield an empty index that moves into `data_directory` only if the block succeeds."""
    if data_directory.exists() and (not data_directory.is_dir() or any(data_directory.iterdir())):
        raise InputError(f"{data_directory} exists and is not an empty directory")
    create_directory(data_directory)
    with tempfile.TemporaryDirectory(prefix="incomplete-", dir=data_directory) as temporary_directory:
        # Deeper than `open_indexes` searches, so that an interrupted copy is never taken for a history.
        target = VersionIndex(Path(temporary_directory, "copy", "replica"))
        target.open_for_writing()
        yield target
        target.path.rename(data_directory / HISTORY_DIRECTORY_NAME)
    sync_path(data_directory)


def _copy_history(sources: Sequence[VersionIndex], target: VersionIndex) -> None:
    expired_version = min(source.state.expired_version for source in sources if source.state.version > 0)
    incomplete_versions = []
    batch: list[EncodedEntry] = []
    for encoded in iterate_chain(sources):
        if encoded.entry.version > expired_version and not _copy_blobs(sources, target, encoded):
            incomplete_versions.append(encoded.entry.version)
        _append_in_batches(target, batch, encoded)
    target.append_entries(batch)
    # A record is absent because it expired during the copy, or because the sources lag and have not received it.
    newly_expired_version = max(source.read_state().expired_version for source in sources)
    target.expire_records(max([expired_version, *(v for v in incomplete_versions if v <= newly_expired_version)]))
    lagging_versions = [version for version in incomplete_versions if version > newly_expired_version]
    target.mark_complete(min(lagging_versions, default=target.state.version + 1) - 1)


def _copy_blobs(sources: Sequence[VersionIndex], target: VersionIndex, encoded: EncodedEntry) -> bool:
    """Return whether the target now holds every blob of the version."""
    is_complete = True
    for digest in encoded.entry.get_blob_digests():
        if not target.blobs.has_blob(digest):
            data = read_blob(sources, encoded.entry.version, digest)
            if data is None:
                is_complete = False
            else:
                target.blobs.write_blobs({digest: [data]})
    return is_complete


def _append_in_batches(target: VersionIndex, batch: list[EncodedEntry], encoded: EncodedEntry) -> None:
    batch.append(encoded)
    if len(batch) == _BATCH_LENGTH:
        target.append_entries(batch)
        batch.clear()


def _republish_until(target: VersionIndex, last_version: int) -> None:
    parent = target.read_entry(target.state.version)
    published_versions = [state.published_version for state in parent.entry.models.values()]
    sources = [target.read_entry(version).entry for version in published_versions if version > 0]
    if not sources:
        raise InputError(f"the backup has no published model to republish up to version {last_version}")
    batch: list[EncodedEntry] = []
    # The first model fills the gap. Every published model ends at or above `last_version`.
    for source in [sources[0]] * (last_version - 1 - parent.entry.version) + sources:
        parent = build_republish_entry(source, parent, None, parent.entry.committed_at)
        _append_in_batches(target, batch, parent)
    target.append_entries(batch)


def _build_report(index: VersionIndex) -> BackupReport:
    digests = index.blobs.list_digests()
    return BackupReport(
        version=index.state.version, blob_count=len(digests), byte_count=sum(map(index.blobs.get_size, digests))
    )
