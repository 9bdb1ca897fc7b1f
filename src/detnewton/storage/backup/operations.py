"""Backup and restore. A backup has the layout of a replica's data directory, so the audit reads it too."""

import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from detnewton.errors import InputError
from detnewton.files import create_directory, sync_path
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.model import Model
from detnewton.storage.backup.history_copy import OPTION_HINT, HistoryCopy, append_in_batches, start_new_cluster
from detnewton.storage.backup.staleness import check_sources_current
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log.documents import find_heads, get_blob_content
from detnewton.storage.log.entry import (
    EncodedEntry,
    Entry,
    ModelState,
    build_placeholder_entry,
    build_removal_entry,
    build_republish_entry,
)
from detnewton.storage.log.index import HISTORY_DIRECTORY_NAME, VersionIndex
from detnewton.storage.log.offline import check_last_entry_reachable, open_indexes

MAX_VERSION_GAP = 100_000
_INCOMPLETE_PREFIX = "incomplete-"
_STALE_SOURCE_HINT = (
    "start the replicas and back up a ready one, or back up a directory that contains the data directories of all "
    "stopped replicas. To accept the loss of later changes, pass --allow-stale"
)
DeletionCheck = Callable[[Mapping[str, bytes], Mapping[str, ModelState]], Set[str]]
"""Given the control state's documents and models' states by name, it returns the names that a deletion has ended."""


class BackupReport(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    blob_count: int
    byte_count: int
    """The size of the blobs."""
    omissions: list[str]
    """What the source lacks, with `skips_damaged` or from an earlier release, or may lack, with `allows_stale`."""


def create_backup(
    directory: Path,
    output_directory: Path,
    *,
    skips_damaged: bool = False,
    allows_stale: bool = False,
) -> BackupReport:
    """Copy the history under `directory`, whose replicas may be running, into the empty `output_directory`.

    Every file is verified as it is read. One that is absent or corrupt is taken from another replica, or else fails
    the backup unless `skips_damaged`. So does a source that is not proven to be current, unless either option is set.
    """
    sources = _open_sources(directory, skips_damaged)
    with _create_history(output_directory) as target:
        try:
            check_sources_current(sources)
            omissions = []
        except (HistoryUnavailableError, CorruptFileError) as error:
            if not (skips_damaged or allows_stale):
                raise HistoryUnavailableError(f"{error}; {_STALE_SOURCE_HINT}") from error
            omissions = [str(error)]
        omissions += HistoryCopy(sources, target, skips_damaged, skips_entries=skips_damaged).run()
        if _has_guessed_head(sources):
            omissions.append("history/state is corrupt: the last change of the control state may be a failed write's")
        return _build_report(target, omissions)


def restore_backup(
    backup_directory: Path,
    data_directory: Path,
    minimum_version: int,
    *,
    skips_damaged: bool = False,
    list_deleted_models: DeletionCheck | None = None,
) -> BackupReport:
    """Fill the empty `data_directory` of a replica of a new deployment, before that deployment first starts.

    Readers refuse to go back, so each model that is published below `minimum_version` is republished above it, as
    it is above a lost version that may have replaced it. That includes a backup that ends above `minimum_version`,
    because readers may have seen that number in the history of an earlier restore.
    The head, with its new `cluster_id`, is the same on every replica, whichever blobs its copy lacks.
    `minimum_version` has no default, because a backup cannot show how far its deployment went on after it.
    `list_deleted_models` gets the models that a lost version may have deleted.
    """
    sources = _open_sources(backup_directory, skips_damaged)
    newest_version = max(source.state.version for source in sources)
    if minimum_version > newest_version + MAX_VERSION_GAP:
        raise InputError(
            f"minimum version {minimum_version} is more than {MAX_VERSION_GAP} above the backup's version "
            f"{newest_version}"
        )
    with _create_history(data_directory) as target:
        copy = HistoryCopy(sources, target, skips_damaged, skips_entries=False)
        omissions = copy.run()
        if copy.lost_versions:
            _remove_withdrawn_models(target, copy, list_deleted_models)
        if minimum_version and not target.state.version:
            target.append_entries([_build_initial_placeholder()])
        if target.state.version:
            append_in_batches(target, _build_gap_entries(target, minimum_version, copy.may_lack_publication))
        start_new_cluster(target, target.state.head, target.read_root(target.state.head), minimum_version)
        target.update_state(is_authoritative=True)
        return _build_report(target, omissions)


def check_restore_finished(data_directory: Path) -> None:
    """Refuse the directory of a running or interrupted restore, which would otherwise look like a new replica's."""
    if any(data_directory.glob(f"{_INCOMPLETE_PREFIX}*")) and not (data_directory / HISTORY_DIRECTORY_NAME).exists():
        raise InputError(
            f"{data_directory} holds an unfinished restore: wait for it, or empty the directory and restore again"
        )


def _open_sources(directory: Path, skips_damaged: bool) -> list[VersionIndex]:
    try:
        sources = open_indexes(directory, rebuilds_state=skips_damaged)
        if not skips_damaged:
            check_last_entry_reachable(sources)
    except CorruptFileError as error:
        raise CorruptFileError(f"{error}; {OPTION_HINT}") from error
    if not any(source.state.version or source.state.head.sequence_number for source in sources):
        raise InputError(f"{directory} holds no saved version")
    return sources


def _has_guessed_head(sources: Sequence[VersionIndex]) -> bool:
    """Return whether the newest head is from a corrupt state's rebuild, and one of several with its sequence number."""
    newest = max(sources, key=lambda source: (source.state.version, source.state.head.sequence_number))
    with suppress(CorruptFileError):
        newest.read_state()
        if newest.recover_state().version >= newest.state.version:
            return False
    return sum(head.sequence_number == newest.state.head.sequence_number for head in find_heads(newest.blobs)) > 1


def _is_empty_directory(path: Path) -> bool:
    """The root of a new file system holds `lost+found`."""
    return path.is_dir() and all(child.name == "lost+found" for child in path.iterdir())


@contextmanager
def _create_history(data_directory: Path) -> Iterator[VersionIndex]:
    """Yield an empty index that moves into `data_directory` only if the block succeeds."""
    if data_directory.exists() and not _is_empty_directory(data_directory):
        raise InputError(f"{data_directory} exists and is not an empty directory")
    create_directory(data_directory)
    with tempfile.TemporaryDirectory(prefix=_INCOMPLETE_PREFIX, dir=data_directory) as temporary_directory:
        # Deeper than `open_indexes` searches, so that an interrupted copy is never taken for a history.
        target = VersionIndex(Path(temporary_directory, "copy", "replica"))
        target.open_for_writing()
        yield target
        target.path.rename(data_directory / HISTORY_DIRECTORY_NAME)
    sync_path(data_directory)


def _read_documents(index: VersionIndex) -> dict[str, bytes]:
    digests = index.read_root(index.state.head).documents
    return {name: get_blob_content(index.blobs.read_blob(digest)) for name, digest in digests.items()}


def _find_oldest_version(state: ModelState) -> int:
    """Return the lowest version of a channel or a checkpoint in `state`, or 0 if it has none."""
    checkpoints = filter(None, (state.checkpoint, state.candidate_checkpoint))
    versions = {state.latest_version, state.published_version, *(item.version for item in checkpoints)}
    return min(versions - {0}, default=0)


def _remove_withdrawn_models(
    target: VersionIndex, copy: HistoryCopy, list_deleted_models: DeletionCheck | None
) -> None:
    """Remove the models that a lost version has deleted, and those whose last intact publication was pruned."""
    parent, lost_version = target.read_resolved_entry(target.state.version), max(copy.lost_versions)
    names = set(copy.pruned_model_names if copy.may_lack_publication else ())
    models = {name: state for name, state in parent.entry.models.items() if _find_oldest_version(state) < lost_version}
    if list_deleted_models and (documents := _read_documents(target)):
        names |= list_deleted_models(documents, models)
    for name in sorted(names):
        parent = build_removal_entry(name, parent, parent.entry.committed_at)
        target.append_entries([parent])


def _build_initial_placeholder() -> EncodedEntry:
    """Return version 1 for a backup without versions. Every entry needs a model, and this one is never served."""
    model = Model(
        version=1,
        snapshot="",
        feature_names=[],
        coefficients=[],
        intercept=0.0,
        l2=0.0,
        converged=False,
        coverage=0.0,
        missing_shards=[],
        round_count=0,
        pooled_round_count=0,
    )
    entry = Entry(
        version=1,
        parent_digest=None,
        committed_at=0.0,
        retrain_id="",
        model_name=DEFAULT_MODEL,
        is_candidate=False,
        is_renewal=True,
        models={},
        source_version=None,
        record_digest=None,
        dependency_digests=[],
        outcome=None,
        summary=msgspec.Raw(b"null"),
        model=msgspec.Raw(msgspec.json.encode(model)),
    )
    return EncodedEntry.encode_entry(entry)


def _build_gap_entries(target: VersionIndex, minimum_version: int, copies_all: bool) -> Iterator[EncodedEntry]:
    """Yield placeholders up to `minimum_version`, and then a copy of each model that is not published above it.

    With `copies_all`, every published model is copied. A copy has the origin of its source.
    """
    parent = target.read_resolved_entry(target.state.version)
    published_versions = [state.published_version for state in parent.entry.models.values()]
    copied_versions = [version for version in published_versions if copies_all or version <= minimum_version]
    published = [target.read_entry(version).entry for version in copied_versions if version > 0]
    sources = [(target.read_entry(entry.source_version or entry.version).entry, entry) for entry in published]
    sources = [(entry if source.is_lost else source, entry) for source, entry in sources]
    committed_at = parent.entry.committed_at
    for _ in range(minimum_version - parent.entry.version):
        parent = build_placeholder_entry(parent)
        yield parent
    for source, entry in sources:
        is_restored, copied_version = not entry.is_operator_choice, entry.copied_version or entry.version
        parent = build_republish_entry(source, parent, None, committed_at, is_restored, copied_version)
        yield parent


def _build_report(index: VersionIndex, omissions: list[str]) -> BackupReport:
    digests = index.blobs.list_digests()
    byte_count = sum(map(index.blobs.get_size, digests))
    return BackupReport(
        version=index.state.version, blob_count=len(digests), byte_count=byte_count, omissions=omissions
    )
