"""One replica's durable copy of the committed chain of entries. All methods block and are thread-safe."""

import logging
import shutil
import threading
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from detnewton.files import create_directory, sync_path
from detnewton.storage.blobs.files import (
    Digest,
    Document,
    decode_document,
    read_checksummed_file,
    write_checksummed_file,
    write_checksummed_files,
)
from detnewton.storage.blobs.store import BlobDirectory
from detnewton.storage.errors import CorruptFileError, HistoryConflictError, HistoryUnavailableError
from detnewton.storage.log.documents import Root, collect_document_digests, decode_root, find_heads
from detnewton.storage.log.entry import FIRST_FORMAT_WITH_ROOT, EncodedEntry, Entry, resolve_entry
from detnewton.storage.log.head import Head, build_legacy_head
from detnewton.storage.log.outcomes import OutcomeIndex
from detnewton.storage.log.packs import PackDirectory
from detnewton.storage.log.replica_list import ReplicaList

logger = logging.getLogger(__name__)

HISTORY_DIRECTORY_NAME = "history"
_STATE_FORMAT_VERSION = 2


class IndexState(Document, frozen=True, kw_only=True):
    """What a replica claims to hold. It is written after the files that it covers, and before any is deleted."""

    format_version: int = _STATE_FORMAT_VERSION
    head: Head = Head()
    """The newest confirmed head whose documents the replica holds. It is below `version` only during a catch-up."""
    version: int = 0
    """The replica holds the entries of versions 1 to `version`, all known to be committed."""
    digest: Digest | None = None
    expired_version: int = 0
    """The records up to this version may be deleted."""
    skipped_version: int = 0
    """Up to this version a record may be absent: a peer has expired it, and no reachable one had it.

    Unlike `expired_version`, it deletes nothing, and the repair keeps looking for those records.
    """
    complete_version: int = 0
    """The replica holds the blobs of every version above `expired_version` and `skipped_version` up to this one."""
    is_authoritative: bool = False
    """Set by a restore or a forced recovery: the replica advances a store that is behind it."""
    lost_digests: frozenset[Digest] = frozenset()
    """Blobs that a backup or a restore has skipped and no peer had. No version requires them.

    They are not recorded in an entry, because the chain must not depend on the damage of one replica's copy.
    """
    coefficient_versions: dict[Digest, int] = {}  # noqa: RUF012
    """By coefficient file that no entry has pruned: the newest version that has it."""
    deferred_version: int = 0
    """Up to it, versions expired before the replica had their blobs, and the repair has yet to fetch coefficients."""
    eviction_ids: dict[str, int] = msgspec.field(default_factory=dict)
    """By replica name. Every acknowledgement since this was written has named those replicas: see `replication`."""
    outcome_names_checksum: int | None = None
    """Of the files that `outcomes` must have, or None if those are unknown."""
    vector_ranges: tuple[tuple[int, int], ...] = ()
    """Inclusive ranges of the versions whose vectors the replica had when it indexed them. Only the audit reads it."""
    expired_vector_version: int = 0
    """Up to it, `history.max_vector_bytes` may have deleted vectors."""

    def has_received_vectors(self, version: int) -> bool:
        return any(first <= version <= last for first, last in self.vector_ranges)

    def must_hold_coefficients(self, version: int) -> bool:
        return max(self.deferred_version, self.skipped_version) < version <= self.complete_version

    def get_retained_versions(self) -> range:
        return range(self.expired_version + 1, self.version + 1)


class _Expiry(Document, frozen=True, kw_only=True):
    """A second copy of the fields of `IndexState` that tell an expired blob from a lost one. No entry shows them."""

    format_version: int = 1
    expired_version: int = 0
    skipped_version: int = 0
    expired_vector_version: int = 0
    lost_digests: frozenset[Digest] = frozenset()


class VersionIndex:
    """The `history` directory inside `data_directory`. Until `open_for_writing` is called, nothing is modified."""

    def __init__(self, data_directory: Path, state: IndexState | None = None) -> None:
        self.path = data_directory / HISTORY_DIRECTORY_NAME
        self.store_path = data_directory / "consensus"
        self.state_path = self.path / "state"
        self.expiry_path = self.path / "expiry"
        self.schedules_path = self.path / "schedules"
        self.replica_list_path = self.path / "replicas"
        self.versions_path = self.path / "versions"
        self._temporary_directory = self.path / "incoming"
        self.blobs = BlobDirectory(self.path / "blobs", self._temporary_directory)
        self.spare_blobs = BlobDirectory(self.path / "spare", self._temporary_directory)
        self.packs = PackDirectory(self.path / "packs", self._temporary_directory)
        self.state = state or IndexState()
        self._replica_list: ReplicaList | None = None
        self._stored_expiry = _Expiry()
        self._lock = threading.RLock()
        self.outcomes = OutcomeIndex(
            self.path / "outcomes",
            self._temporary_directory,
            lambda version: self.read_entry(version).entry,
            lambda: self.state.version,
            self._lock,
        )

    def has_store(self) -> bool:
        """Only a replica has a store beside its history. The others are backups, or have never been started."""
        return self.store_path.is_dir()

    def get_entry_path(self, version: int) -> Path:
        return self.versions_path / _format_version(version)

    def read_state(self) -> IndexState:
        data = read_checksummed_file(self.state_path)
        state = decode_document(data, IndexState, self.state_path, _STATE_FORMAT_VERSION)
        head = build_legacy_head(state.version, state.digest) if state.format_version == 1 else state.head
        return msgspec.structs.replace(state, format_version=_STATE_FORMAT_VERSION, head=head)

    def read_root(self, head: Head) -> Root:
        return decode_root(self.blobs.read_blob(head.root_digest)) if head.root_digest else Root()

    def read_document_digests(self, head: Head) -> set[str]:
        return collect_document_digests(head, self.read_root(head))

    def read_expired_version(self) -> int:
        """Return the version up to which records may be absent. The replica may be running, or its state corrupt."""
        state = self.state
        with suppress(CorruptFileError):
            state = self.read_state()
        return max(state.expired_version, state.skipped_version)

    def read_legacy_schedules(self) -> bytes | None:
        """Return the content of the file `schedules` of a release before 0.5.0, or None if it is absent or corrupt."""
        with suppress(CorruptFileError):
            return read_checksummed_file(self.schedules_path)
        return None

    def read_replica_list(self) -> ReplicaList:
        return decode_document(read_checksummed_file(self.replica_list_path), ReplicaList, self.replica_list_path)

    def read_resolved_entry(self, version: int) -> EncodedEntry:
        return resolve_entry(self.read_entry(version), self.read_entry)

    def read_entry(self, version: int) -> EncodedEntry:
        path = self.get_entry_path(version)
        encoded = EncodedEntry.decode_bytes(self.read_entry_data(version), path)
        if encoded.entry.version != version:
            raise CorruptFileError(f"{path} holds version {encoded.entry.version}, expected version {version}")
        return encoded

    def read_entry_data(self, version: int) -> bytes:
        with suppress(CorruptFileError):
            return read_checksummed_file(self.get_entry_path(version))
        # The second read reports the damage, or finds an entry that has just been unpacked.
        return self.packs.read_entry_data(version) or read_checksummed_file(self.get_entry_path(version))

    def read_linked_entry(self, version: int) -> EncodedEntry:
        """As `read_entry`, which also accepts an intact file of another history. Earlier releases could store one."""
        encoded = self.read_entry(version)
        if self.find_linked_digest(version) not in (None, encoded.digest):
            raise CorruptFileError(f"{self.get_entry_path(version)} is not linked to the rest of the history")
        return encoded

    def find_linked_digest(self, version: int) -> str | None:
        """Return the digest that the state or the child of `version` gives it, or None if that file is damaged."""
        if version == (state := self.state).version:
            return state.digest
        with suppress(CorruptFileError):
            return self.read_entry(version + 1).entry.parent_digest
        return None

    def iterate_linked_digests(self, first_version: int) -> Iterator[tuple[int, str]]:
        """Yield versions from `first_version` to the last, at doubling distances, each with its linked digest."""
        last_version = self.state.version
        versions = {min(first_version + 2**power - 1, last_version) for power in range(last_version.bit_length() + 1)}
        for version in sorted(versions):
            if digest := self.find_linked_digest(version):
                yield version, digest

    def recover_state(self) -> IndexState:
        """Return the state, extended by the entries that follow it. A lost or corrupt one is rebuilt from them."""
        try:
            state = self._find_trailing_entries(self.read_state())
        except CorruptFileError as error:
            if self.state_path.exists():
                logger.warning("rebuilding the index state: %s", error)
            state = self._rebuild_state()
        return self._recover_head(state)

    def _rebuild_state(self) -> IndexState:
        expiry = self._read_expiry()
        state = self._find_trailing_entries(IndexState(lost_digests=expiry.lost_digests))
        max_version = max(state.version - 1, 0)
        state = msgspec.structs.replace(
            state,
            skipped_version=min(expiry.skipped_version, max_version),
            expired_vector_version=expiry.expired_vector_version,
        )
        return _apply_expiry(state, min(expiry.expired_version, max_version))

    def _read_expiry(self) -> _Expiry:
        with suppress(CorruptFileError):
            return decode_document(read_checksummed_file(self.expiry_path), _Expiry, self.expiry_path)
        return _Expiry()

    def _recover_head(self, state: IndexState) -> IndexState:
        """Give `state` the oldest root that names its last entry, unless another root has the same sequence number.

        One of those two is of a failed commit, and only the store or a peer can tell which.
        """
        if state.head.version == state.version:
            return state
        if heads := [head for head in find_heads(self.blobs) if head.digest == state.digest]:
            is_ambiguous = len(heads) > 1 and heads[0].sequence_number == heads[1].sequence_number
            return state if is_ambiguous else msgspec.structs.replace(state, head=heads[0])
        with suppress(CorruptFileError):
            if self.read_entry(state.version).entry.format_version < FIRST_FORMAT_WITH_ROOT:
                return msgspec.structs.replace(state, head=build_legacy_head(state.version, state.digest))
        return state

    def open_for_writing(self) -> None:
        """Create the directory or recover it after a crash."""
        state = self.recover_state()
        shutil.rmtree(self._temporary_directory, ignore_errors=True)
        for directory in (self.versions_path, self.blobs.path, self._temporary_directory):
            create_directory(directory)
        self.state, self._stored_expiry = state, self._read_expiry()
        self.outcomes.open_for_writing(state.outcome_names_checksum, has_entries=state.version > 0)
        try:
            sync_path(self.versions_path)
            self._write_state(self.state)
        except OSError as error:
            logger.warning("cannot write %s: %s", self.state_path, error)

    def append_entries(
        self, entries: Sequence[EncodedEntry], head: Head | None = None, is_packed: bool = False
    ) -> None:
        """Add consecutive committed entries. Those that the index already holds are skipped.

        The same write stores the confirmed `head`, whose documents must be on disk, if it is newer and the chain
        reaches it. With `is_packed`, only the last entry gets a file of its own, which shows where the chain ends.
        """
        with self._lock:
            state = self.state
            if head is not None:
                self.check_same_cluster(head)
            new_entries = [encoded for encoded in entries if encoded.entry.version > state.version]
            for encoded in new_entries:
                state = self._extend_state(state, encoded)
            if head is not None and head.sequence_number > state.head.sequence_number and head.version <= state.version:
                self._check_on_chain(head, new_entries)
                state = msgspec.structs.replace(state, head=msgspec.structs.replace(head, collection_count=0))
            if new_entries:
                self.outcomes.record_entries(encoded.entry for encoded in new_entries)
                if packed_entries := new_entries[:-1] if is_packed else []:
                    self.packs.write_pack(packed_entries)
                self._write_entries(new_entries[len(packed_entries) :])
            if state != self.state:
                self._write_state(state)
        for encoded in new_entries:
            self.blobs.get_path(encoded.digest).unlink(missing_ok=True)

    def unpack_entries(self, versions: range) -> None:
        """Replace a pack by a file for each intact entry. The repair fetches the others, like any that is missing."""
        entries = []
        for version in versions:
            with suppress(CorruptFileError):
                entries.append(self.read_entry(version))
        self._write_entries(entries)
        self.packs.get_path(versions).unlink()

    def check_same_cluster(self, head: Head) -> None:
        if head.is_foreign_to(self.state.head.committed_cluster_id):
            raise HistoryConflictError(
                f"{self.path} has cluster_id {self.state.head.cluster_id}, but the deployment has {head.cluster_id}: "
                "a restore separates them. To join the deployment, start with an empty data directory"
            )

    def _check_on_chain(self, head: Head, new_entries: Sequence[EncodedEntry]) -> None:
        digests = {0: None} | {item.entry.version: item.digest for item in new_entries}
        digest = digests[head.version] if head.version in digests else self.find_linked_digest(head.version)
        if digest != head.digest or head.version < self.state.head.version:
            raise HistoryConflictError(
                f"the history diverges: commit {head.sequence_number} has version {head.version} with digest "
                f"{head.digest}, which does not continue {self.path}"
            )

    def write_legacy_schedules(self, data: bytes) -> None:
        write_checksummed_file(self.schedules_path, data, self._temporary_directory)
        sync_path(self.path)

    def write_replica_list(self, replicas: ReplicaList) -> None:
        """After a failure, `repair_metadata` writes it."""
        with self._lock:
            self._replica_list = replicas
            write_checksummed_file(self.replica_list_path, msgspec.json.encode(replicas), self._temporary_directory)
            sync_path(self.path)

    def repair_metadata(self) -> None:
        """Rewrite the files `state`, `expiry` and `replicas` from memory if one of them is corrupt."""
        with self._lock:
            self._stored_expiry = self._read_expiry()
            self._write_expiry()
            try:
                self.read_state()
                if self._replica_list is not None and self.read_replica_list() != self._replica_list:
                    self.write_replica_list(self._replica_list)
            except CorruptFileError as error:
                logger.warning("repairing from memory: %s", error)
                self._write_state(self.state)
                if self._replica_list is not None:
                    self.write_replica_list(self._replica_list)

    def repair_entry(self, encoded: EncodedEntry) -> None:
        self.outcomes.record_entries([encoded.entry])
        self._write_entries([encoded])

    def mark_complete(self, version: int) -> None:
        with self._lock:
            self.update_state(complete_version=max(self.state.complete_version, version))

    def expire_records(self, version: int) -> None:
        """Allow the records up to `version` to be deleted, except the newest."""
        with self._lock:
            expired_version = max(self.state.expired_version, min(version, self.state.version - 1))
            if (state := _apply_expiry(self.state, expired_version)) != self.state:
                self._write_state(state)

    def expire_vectors(self, digests: set[str]) -> None:
        """Delete the vectors `digests`, and record their versions in `expired_vector_version`."""
        with suppress(OSError):  # On a full disk, the deletion must come first.
            self._raise_expired_vector_version(digests)
        self.blobs.collect_blobs(digests)
        self._raise_expired_vector_version(digests)  # A round that names one may have been indexed meanwhile.

    def _raise_expired_vector_version(self, digests: set[str]) -> None:
        with self._lock:
            state = self.state
        for version in range(state.version, max(state.expired_version, state.expired_vector_version), -1):
            if not digests.isdisjoint(self.read_entry(version).entry.vector_digests):
                self.update_state(expired_vector_version=version)
                return

    def clear_deferred_version(self, expected_version: int) -> None:
        with self._lock:
            if self.state.deferred_version == expected_version:
                self.update_state(deferred_version=0)

    def update_state(self, **changes: int | frozenset[str] | dict[str, int] | Head) -> None:
        with self._lock:
            state = msgspec.structs.replace(self.state, **changes)
            if state != self.state:
                self._write_state(state)

    def _find_trailing_entries(self, state: IndexState) -> IndexState:
        try:
            while True:
                state = self._extend_state(state, self.read_entry(state.version + 1))
        except (CorruptFileError, HistoryUnavailableError):
            return state

    def _extend_state(self, state: IndexState, encoded: EncodedEntry) -> IndexState:
        entry = encoded.entry
        if (entry.version, entry.parent_digest) != (state.version + 1, state.digest):
            raise HistoryConflictError(
                f"the history diverges: version {entry.version} has parent {entry.parent_digest}, "
                f"but {self.path} ends at version {state.version} with digest {state.digest}"
            )
        is_complete = state.complete_version == state.version and all(
            map(self.blobs.has_blob, entry.get_blob_digests() - state.lost_digests)
        )
        return msgspec.structs.replace(
            state,
            version=entry.version,
            digest=encoded.digest,
            complete_version=entry.version if is_complete else state.complete_version,
            coefficient_versions=entry.update_coefficient_versions(state.coefficient_versions),
            vector_ranges=self._extend_vector_ranges(state, entry),
        )

    def _extend_vector_ranges(self, state: IndexState, entry: Entry) -> tuple[tuple[int, int], ...]:
        """An entry without vectors extends a range, but starts none."""
        ranges = [(first, last) for first, last in state.vector_ranges if last > state.expired_version]
        if all(map(self.blobs.has_blob, entry.vector_digests)):
            if ranges and ranges[-1][1] == state.version:
                ranges[-1] = ranges[-1][0], entry.version
            elif entry.vector_digests:
                ranges.append((entry.version, entry.version))
        return tuple(ranges)

    def _write_entries(self, entries: Sequence[EncodedEntry]) -> None:
        contents = {_format_version(item.entry.version): (item.digest, item.data) for item in entries}
        write_checksummed_files(self.versions_path, contents, self._temporary_directory)

    def _write_state(self, state: IndexState) -> None:
        state = msgspec.structs.replace(state, outcome_names_checksum=self.outcomes.get_names_checksum())
        write_checksummed_file(self.state_path, msgspec.json.encode(state), self._temporary_directory)
        sync_path(self.path)
        self.state = state
        self._write_expiry()

    def _write_expiry(self) -> None:
        """A full disk must still expire records, so a failed write is left to the next call."""
        expiry = _Expiry(
            expired_version=self.state.expired_version,
            skipped_version=self.state.skipped_version,
            expired_vector_version=self.state.expired_vector_version,
            lost_digests=self.state.lost_digests,
        )
        if expiry != self._stored_expiry:
            with suppress(OSError):
                write_checksummed_file(self.expiry_path, msgspec.json.encode(expiry), self._temporary_directory)
                sync_path(self.path)
                self._stored_expiry = expiry


def _apply_expiry(state: IndexState, expired_version: int) -> IndexState:
    if expired_version > state.complete_version:
        state = msgspec.structs.replace(state, complete_version=expired_version, deferred_version=expired_version)
    return msgspec.structs.replace(state, expired_version=expired_version)


def _format_version(version: int) -> str:
    return f"{version:012d}"
