"""Copies the histories of running or stopped replicas into one index that holds everything a restore needs."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import islice

from detnewton.errors import InputError
from detnewton.storage.archive.entry import EncodedEntry, Entry, resolve_entry
from detnewton.storage.archive.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.archive.index import VersionIndex
from detnewton.storage.archive.offline import find_blob, iterate_stored_entries, read_blob, read_entry, read_schedules
from detnewton.storage.archive.salvage import salvage_chain
from detnewton.storage.archive.schedules import ScheduleCopy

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


def _build_divergence_error(source: VersionIndex, other: VersionIndex, version: int) -> InputError:
    return InputError(
        f"{source.path} and {other.path} hold different histories at version {version}; "
        "name one replica's data directory"
    )


class HistoryCopy:
    """Unless `skips_damaged`, `run` raises `CorruptFileError` if no source has a retained blob or the schedules.

    So it does for an entry unless `skips_entries`, which alone can make the copy's chain differ from the sources'.
    """

    def __init__(
        self, sources: Sequence[VersionIndex], target: VersionIndex, skips_damaged: bool, skips_entries: bool
    ) -> None:
        self.may_lack_publication = False
        """Whether a lost version, of this copy or an earlier one, may have replaced one of the published models."""
        self._lost_versions: list[int] = []
        self._has_skipped_entry = False
        self._sources = list(sources)
        self._target = target
        self._skips_damaged = skips_damaged
        self._skips_entries = skips_entries
        self._expired_version = min(source.state.expired_version for source in sources if source.state.version > 0)
        self._lost_digests = frozenset[str]().union(*(source.state.lost_digests for source in sources))
        self._damaged_version = 0

    def run(self) -> list[str]:
        """Return what the copy lacks, and what follows from that after a restore."""
        self._check_known_heads()
        # The schedules are read early, so that `drop_firings_after` drops as few as possible.
        chosen = self._copy_newest_blobs()
        has_schedules = chosen is not None and self._copy_schedules(chosen)
        append_in_batches(self._target, map(self._copy_version, salvage_chain(self._iterate_entries())))
        newest = self._target.read_resolved_entry(self._target.state.version).entry
        omissions = []
        lost_version = max(self._lost_versions, default=0)
        self.may_lack_publication = any(0 < state.published_version < lost_version for state in newest.models.values())
        if self._has_skipped_entry or self.may_lack_publication:
            omissions.append(
                f"the entries of these versions are lost: {', '.join(map(str, self._lost_versions))}. "
                "Each model is as its other entries left it, so check which one is published"
            )
        if not (has_schedules or self._copy_schedules(newest)):
            omissions.append("the schedules that were set through the API are unknown: the configured ones will apply")
        self._target.expire_records(max(self._expired_version, self._damaged_version))
        lost_digests = self._lost_digests | (newest.get_blob_digests() if self._skips_damaged else set())
        self._target.update_state(lost_digests=frozenset(self._target.blobs.select_absent(lost_digests)))
        self._target.mark_complete(newest.version)
        if self._damaged_version:
            omissions.append(f"the rounds up to version {self._damaged_version} cannot all be replayed")
        for name, state in newest.models.items():
            if state.published_checkpoint and not self._target.blobs.has_blob(state.published_checkpoint.digest):
                omissions.append(f"model {name!r} lacks its gate's baseline: its next retrain may need an override")
        return omissions

    def _copy_newest_blobs(self) -> Entry | None:
        """Choose the last version of the copy. Its blobs come first, because they can expire once it has a child."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            self._sources.sort(key=lambda source: -source.state.version)
            read_stored_entry = partial(read_entry, self._sources)
            try:
                newest = resolve_entry(read_stored_entry(self._sources[0].state.version), read_stored_entry).entry
            except CorruptFileError:  # The copy of the chain skips that entry or raises.
                return None
            if self._copy_blobs(newest):
                return newest
            for source in self._sources:
                source.state = source.read_state()
        raise HistoryUnavailableError(f"the newest records expired during each of {_MAX_ATTEMPT_COUNT} attempts")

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

    def _copy_schedules(self, newest: Entry) -> bool:
        """Return whether they are known. Only a source that has `newest` has every change that precedes it."""
        copies, failures = [], []
        for source in self._sources:
            if source.state.version == newest.version:
                try:
                    copies.append(read_schedules(source, newest))
                except CorruptFileError as error:
                    failures.append(error)
        if not copies and not self._skips_damaged:
            raise CorruptFileError(f"{failures[0]}; {OPTION_HINT}")
        if not copies:
            self._target.write_schedules(ScheduleCopy())
        for schedules in filter(None, copies):
            self._target.adopt_schedules(schedules.drop_firings_after(newest.version))
        return any(copies)

    def _check_same_history(self, encoded: EncodedEntry) -> None:
        version = encoded.entry.version
        for source in self._sources:
            if source.state.version == version and source.state.digest not in (None, encoded.digest):
                raise _build_divergence_error(source, self._sources[0], version)

    def _check_known_heads(self) -> None:
        """In place of a damaged entry, the copy could otherwise follow a shorter history that diverges there."""
        longest = max(self._sources, key=lambda source: source.state.version)
        for source in self._sources:
            version, digest = longest.find_known_digest(source.state.version)
            if version == source.state.version and digest is not None and source.state.digest not in (None, digest):
                raise _build_divergence_error(source, longest, version)

    def _copy_version(self, encoded: EncodedEntry) -> EncodedEntry:
        version = encoded.entry.version
        if encoded.entry.is_lost:
            self._lost_versions.append(version)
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
