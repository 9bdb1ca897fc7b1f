"""Copies the histories of running or stopped replicas into one index that holds everything a restore needs."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice

import msgspec

from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest
from detnewton.storage.backup.salvage import salvage_chain
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log.documents import Root, build_document_blobs
from detnewton.storage.log.entry import EncodedEntry, Entry, resolve_entry
from detnewton.storage.log.head import PROVISIONAL_SUFFIX, Head
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.offline import (
    find_blob,
    iterate_stored_entries,
    read_blob,
    read_document_blobs,
    read_entry,
    read_legacy_schedules,
    reload_state,
)

_BATCH_LENGTH = 200
_MAX_ATTEMPT_COUNT = 100
OPTION_HINT = "use another replica, or pass --skip-damaged to copy the models without it"
_ENTRY_HINT = (
    "use another replica or copy. If none is left, run `detnewton backup --skip-damaged` on this one, "
    "and restore every replica from its output"
)


def append_in_batches(target: VersionIndex, entries: Iterable[EncodedEntry]) -> None:
    iterator = iter(entries)
    while batch := list(islice(iterator, _BATCH_LENGTH)):
        target.append_entries(batch)


def start_new_cluster(target: VersionIndex, source_head: Head, root: Root, *arguments: int) -> None:
    """Commit the chain of `target` and the documents of `root` under a `cluster_id` that depends only on the inputs."""
    head = source_head.build_successor(target.state.version, target.state.digest)
    identity = [head.cluster_id, head.sequence_number, head.digest, root.documents, arguments]
    cluster_id = compute_digest(msgspec.json.encode(identity))[:16] + PROVISIONAL_SUFFIX
    head = msgspec.structs.replace(head, cluster_id=cluster_id)
    head, blobs = build_document_blobs(head, root, {})
    target.blobs.write_blobs({digest: [data] for digest, data in blobs.items()})
    target.update_state(head=head)
    if source_head.root_digest is not None:
        target.blobs.get_path(source_head.root_digest).unlink(missing_ok=True)


def _find_digest(index: VersionIndex, version: int) -> str | None:
    with suppress(CorruptFileError):
        return index.find_linked_digest(version) or index.read_entry(version).digest
    return None


def _build_divergence_error(source: VersionIndex, other: VersionIndex, version: int) -> InputError:
    return InputError(
        f"{source.path} and {other.path} hold different histories at version {version}; "
        "name one replica's data directory"
    )


class HistoryCopy:
    """Unless `skips_damaged`, `run` raises `CorruptFileError` if no source has a retained blob or the schedules.

    So it does for an entry or a document unless `skips_entries`, which alone can make the copy's head differ from the
    sources'. Such a copy gets a new `cluster_id`.
    """

    def __init__(
        self, sources: Sequence[VersionIndex], target: VersionIndex, skips_damaged: bool, skips_entries: bool
    ) -> None:
        self.may_lack_publication = False
        """Whether a lost version, of this copy or an earlier one, may have replaced one of the published models."""
        self.pruned_model_names: set[str] = set()
        """The models whose last intact publication has been pruned, because a lost one had replaced it."""
        self.lost_versions: list[int] = []
        self._has_skipped_entry = False
        self._sources = list(sources)
        self._target = target
        self._skips_damaged = skips_damaged
        self._skips_entries = skips_entries
        self._expired_version = min((item.state.expired_version for item in sources if item.state.version), default=0)
        self._lost_digests = frozenset[str]().union(*(source.state.lost_digests for source in sources))
        self._damaged_version = 0

    def run(self) -> list[str]:
        """Return what the copy lacks, and what follows from that after a restore."""
        self._check_known_heads()
        root = self._copy_head_blobs()
        head = self._sources[0].state.head
        omissions = self._copy_versions() if self._sources[0].state.version else []
        if root is None:
            omissions.append(
                "the control state is lost: queued retrains, verdicts and the schedules that were set through the API"
            )
        elif not root.documents and not self._copy_legacy_schedules():
            omissions.append("the schedules that were set through the API are unknown: the configured ones will apply")
        if root is None or self._has_skipped_entry:
            start_new_cluster(self._target, head, root or Root())
        else:
            self._target.append_entries([], head)
        return omissions

    def _copy_versions(self) -> list[str]:
        append_in_batches(self._target, map(self._copy_version, salvage_chain(self._iterate_entries())))
        newest = self._target.read_resolved_entry(self._target.state.version).entry
        omissions = []
        lost_version = max(self.lost_versions, default=0)
        self.may_lack_publication = any(0 < state.published_version < lost_version for state in newest.models.values())
        if self._has_skipped_entry or self.may_lack_publication:
            omissions.append(
                f"the entries of these versions are lost: {', '.join(map(str, self.lost_versions))}. "
                "Each model is as its other entries left it, so check which one is published"
            )
        self._target.expire_records(max(self._expired_version, self._damaged_version))
        lost_digests = self._lost_digests | (newest.get_blob_digests() if self._skips_damaged else set())
        for digest, version in self._target.state.coefficient_versions.items():
            if not self._copy_coefficients(digest, version):
                lost_digests |= {digest}
                omissions.append(f"version {version} lacks its coefficient file, and cannot be served")
        absent_digests = frozenset(self._target.blobs.select_absent(lost_digests))
        self._target.update_state(lost_digests=absent_digests, deferred_version=0)
        self._target.mark_complete(newest.version)
        if self._damaged_version:
            omissions.append(f"the rounds up to version {self._damaged_version} cannot all be replayed")
        for name, state in newest.models.items():
            if state.published_version and self._is_pruned(state.published_version):
                self.pruned_model_names.add(name)
                omissions.append(
                    f"model {name!r} has no version in service: version {state.published_version} was pruned"
                )
            if state.published_checkpoint and not self._target.blobs.has_blob(state.published_checkpoint.digest):
                omissions.append(f"model {name!r} lacks its gate's baseline: its next retrain may need an override")
        return omissions

    def _is_pruned(self, version: int) -> bool:
        digest = self._target.read_entry(version).entry.coefficient_digest
        return digest is not None and digest not in self._target.state.coefficient_versions

    def _copy_coefficients(self, digest: str, version: int) -> bool:
        """Return whether the copy has the file."""
        if not self._target.blobs.has_blob(digest):
            if (data := find_blob(self._sources, digest)) is None:
                if self._skips_damaged or digest in self._lost_digests:
                    return False
                raise CorruptFileError(
                    f"version {version}: the coefficient file {self._sources[0].blobs.get_path(digest)} is missing or "
                    f"altered, or was pruned during the copy; {OPTION_HINT}"
                )
            self._target.blobs.write_blobs({digest: [data]})
        return True

    def _copy_head_blobs(self) -> Root | None:
        """Put the source with the newest head first, and copy the blobs that a running replica deletes soonest.

        Return the root of that head, or None if its documents were skipped.
        """
        for _ in range(_MAX_ATTEMPT_COUNT):
            self._sources.sort(key=lambda source: (-source.state.version, -source.state.head.sequence_number))
            root = None
            try:
                root = self._copy_documents()
            except CorruptFileError as error:
                if self._reload_states():
                    continue
                if not self._skips_entries:
                    raise CorruptFileError(f"{error}; {_ENTRY_HINT}") from error
            if self._copy_newest_version():
                return root
            self._reload_states()
        raise HistoryUnavailableError(f"the newest records expired during each of {_MAX_ATTEMPT_COUNT} attempts")

    def _reload_states(self) -> bool:
        """Return whether the head of the first source has changed."""
        head = self._sources[0].state.head
        for source in self._sources:
            reload_state(source)
        return self._sources[0].state.head != head

    def _copy_documents(self) -> Root:
        path, state = self._sources[0].path, self._sources[0].state
        if state.head.version != state.version:
            raise CorruptFileError(f"{path} lacks the control state of version {state.version}")
        blobs = read_document_blobs(self._sources, state.head, uses_spares=True)
        self._target.blobs.write_blobs({digest: [data] for digest, data in blobs.items()})
        return self._target.read_root(state.head)

    def _copy_newest_version(self) -> bool:
        """Return False if its blobs have expired."""
        read_stored_entry = partial(read_entry, self._sources)
        try:
            newest = resolve_entry(read_stored_entry(self._sources[0].state.version), read_stored_entry).entry
        except CorruptFileError:  # There is no version, or the copy of the chain skips that entry or raises.
            return True
        return self._copy_blobs(newest)

    def _iterate_entries(self) -> Iterator[EncodedEntry | None]:
        try:
            for encoded in iterate_stored_entries(self._sources, skips_damaged=self._skips_entries):
                if encoded is None:
                    self._has_skipped_entry = True
                else:
                    self._check_same_history(encoded)
                yield encoded
        except CorruptFileError as error:
            raise CorruptFileError(f"{error}; {_ENTRY_HINT}") from error

    def _copy_legacy_schedules(self) -> bool:
        """Return whether they are known. Only a source with the last version has every change that precedes it."""
        failures, newest = [], self._sources[0].state
        for source in self._sources:
            try:
                if source.state.version == newest.version and (data := read_legacy_schedules(source)):
                    self._target.write_legacy_schedules(data)
                    return True
            except CorruptFileError as error:
                failures.append(error)
        if failures and not self._skips_damaged:
            raise CorruptFileError(f"{failures[0]}; {OPTION_HINT}")
        if failures and self._skips_entries:  # A backup must have the file. A restored replica copies a peer's.
            self._target.write_legacy_schedules(b"{}")
        return not failures and newest.head.root_digest is not None

    def _check_same_history(self, encoded: EncodedEntry) -> None:
        version = encoded.entry.version
        for source in self._sources:
            if source.state.version == version and source.state.digest not in (None, encoded.digest):
                raise _build_divergence_error(source, self._sources[0], version)

    def _check_known_heads(self) -> None:
        """In place of a damaged entry, the copy could otherwise follow a shorter history that diverges there."""
        longest = max(self._sources, key=lambda source: source.state.version)
        for source in self._sources:
            for version in range(source.state.version, 0, -1):
                digests = {_find_digest(source, version), _find_digest(longest, version)}
                if None not in digests:
                    if len(digests) > 1:
                        raise _build_divergence_error(source, longest, version)
                    break

    def _copy_version(self, encoded: EncodedEntry) -> EncodedEntry:
        version = encoded.entry.version
        if encoded.entry.is_lost:
            self.lost_versions.append(version)
        if version > self._expired_version and not self._copy_blobs(encoded.entry):
            self._expired_version = version
        return encoded

    def _copy_blobs(self, entry: Entry) -> bool:
        """Return False if a blob is absent because the version has expired."""
        for digest in entry.get_blob_digests():
            if self._target.blobs.has_blob(digest):
                continue
            if (data := self._read_blob(entry.version, digest)) is not None:
                self._target.blobs.write_blobs({digest: [data]})
            elif digest in self._lost_digests:
                continue
            elif any(source.read_expired_version() >= entry.version for source in self._sources):
                return False
            else:
                self._damaged_version = max(self._damaged_version, entry.version)
        return True

    def _read_blob(self, version: int, digest: str) -> bytes | None:
        if self._skips_damaged:
            return find_blob(self._sources, digest)
        try:
            return read_blob(self._sources, version, digest)
        except CorruptFileError as error:
            raise CorruptFileError(f"{error}; {OPTION_HINT}") from error
