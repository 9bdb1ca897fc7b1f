"""Compares the workers' copies of one snapshot with its manifest, with the leader's copies and with each other."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from detnewton.formats.catalog import Catalog
from detnewton.formats.fingerprints import get_byte_count, is_same_content
from detnewton.formats.splits import FileEntry, ShardExpectation
from detnewton.scheduler.messages import ShardFingerprints, SnapshotFingerprints


class CopyVerdict(NamedTuple):
    """On the copies of one shard."""

    rejections: dict[str, dict[str, str]]
    """By worker and path: the cause."""
    conflicts: dict[tuple[str, int], str]
    """By path and byte count: the cause, for copies that differ with no reference to decide between them."""


class SnapshotComparison:
    """It outlives retrains, and compares a shard again only when a report on it changes. See journal/copies.md."""

    def __init__(self, catalog: Catalog) -> None:
        self.reports: dict[str, SnapshotFingerprints] = {}
        """By worker."""
        self.verdicts: dict[str, CopyVerdict] = {}
        """By shard, unless its copies agree."""
        self.requested_files: dict[str, FileEntry] = {}
        """By path: those that await `set_leader_fingerprint`."""
        self.unpaired_files: dict[FileEntry, str] = {}
        """By listed file, until the caller clears it: the worker whose copy has nothing to be compared with, if any."""
        self.unread_paths: dict[str, set[str]] = {}
        """By worker, if it has any: the files whose reported fingerprint is empty."""
        self.has_manifest = any(shard.fingerprint or shard.file_fingerprints for shard in catalog.shards)
        self.needs_shard_fingerprints = any(s.fingerprint and not s.file_fingerprints for s in catalog.shards)
        self._shards = {shard.shard: shard for shard in catalog.shards}
        self._copies: dict[str, dict[str, ShardFingerprints]] = defaultdict(dict)
        """By shard and worker."""
        self._leader_fingerprints: dict[str, str] = {}
        self._changed_shards: set[str] = set()
        self._leader_shards: set[str] = set()
        """Their copies must equal the leader's even if they agree with each other."""

    @property
    def is_pending(self) -> bool:
        return bool(self.requested_files or self._changed_shards)

    def set_report(self, worker: str, report: SnapshotFingerprints | None) -> None:
        previous = self.reports.pop(worker, None)
        self.unread_paths.pop(worker, None)
        for name in (previous and previous.shards) or ():
            del self._copies[name][worker]
            self._changed_shards.add(name)
        if report is not None:
            self.reports[worker] = report
            for name, copy in (report.shards or {}).items():
                self._copies[name][worker] = copy
                self._changed_shards.add(name)
                if not all(copy.files.values()):
                    self.unread_paths.setdefault(worker, set()).update(p for p in copy.files if not copy.files[p])

    def has_fingerprint(self, worker: str, file: FileEntry) -> bool:
        copy = self._copies.get(file.shard, {}).get(worker)
        return bool(copy and copy.files.get(file.path))

    def is_listed(self, file: FileEntry) -> bool:
        """Return whether the leader has listed its own copy of the file's shard."""
        return file.shard in self._shards and bool(self._shards[file.shard].files)

    def set_leader_fingerprint(self, path: str, fingerprint: str) -> None:
        """`fingerprint` is empty if the leader cannot read its copy."""
        if file := self.requested_files.pop(path, None):
            self._leader_fingerprints[path] = fingerprint
            self._changed_shards.add(file.shard)

    def retry_leader_fingerprints(self) -> None:
        if not all(self._leader_fingerprints.values()):
            self._leader_fingerprints = {path: value for path, value in self._leader_fingerprints.items() if value}
            self._changed_shards.update(self._copies)

    def require_leader_fingerprints(self, files: Iterable[FileEntry] | None) -> None:
        """`files` is None for the whole snapshot."""
        if len(self._leader_shards) < len(self._shards):
            names = self._shards.keys() if files is None else self._shards.keys() & {file.shard for file in files}
            self._changed_shards |= (names - self._leader_shards) & self._copies.keys()
            self._leader_shards |= names

    def require_corrected_shards(self, previous: "SnapshotComparison") -> None:
        """Copies that agree with each other may all predate a change of the leader's files since `previous`."""
        names = self._shards.keys() & previous._shards.keys()
        self._leader_shards |= names & previous._leader_shards
        self._leader_shards.update(name for name in names if self._shards[name].files != previous._shards[name].files)

    def update_verdicts(self) -> bool:
        """Return whether one has changed."""
        names, self._changed_shards, has_changed = self._changed_shards, set(), False
        for name in filter(self._shards.__contains__, names):
            shard, copies = self._shards[name], list(self._copies[name].values())
            if not (shard.files or self.has_manifest or name in self.verdicts or copies[1:] != copies[:-1]):
                continue  # Equal copies, and nothing else to compare them with.
            verdict = self._compare_copies(shard, dict(sorted(self._copies[name].items())))
            has_changed |= verdict != self.verdicts.pop(name, CopyVerdict({}, {}))
            if any(verdict):
                self.verdicts[name] = verdict
        return has_changed

    def find_rejections(self, worker: str) -> dict[str, str]:
        """Return the causes by path."""
        return {path: cause for v in self.verdicts.values() for path, cause in v.rejections.get(worker, {}).items()}

    def _compare_copies(self, shard: ShardExpectation, copies: dict[str, ShardFingerprints]) -> CopyVerdict:
        verdict, listed_files = CopyVerdict({}, {}), {file.path: file for file in shard.files or ()}
        file_count = len(listed_files or {path for copy in copies.values() for path in copy.files})
        groups: dict[tuple[str, int], dict[str, str]] = defaultdict(dict)

        def reject_copy(worker: str, path: str, reference: str) -> None:
            cause = f"file {path} has changed: the copy of worker {worker!r} differs from {reference}"
            verdict.rejections.setdefault(worker, {})[path] = cause

        for worker, copy in copies.items():
            is_other_shard = copy.file_count >= file_count and shard.fingerprint not in ("", copy.fingerprint)
            for path, fingerprint in copy.files.items():
                expected = shard.file_fingerprints.get(path) if shard.file_fingerprints else None
                if is_other_shard or (expected and fingerprint and not is_same_content(expected, fingerprint)):
                    reject_copy(worker, path, "the manifest's fingerprint")
                elif fingerprint and self.reports[worker].holding_digest:
                    groups[path, get_byte_count(fingerprint)][worker] = fingerprint
        for (path, byte_count), fingerprints in groups.items():
            has_conflict, file = len(set(fingerprints.values())) > 1, listed_files.get(path)
            if file and file.byte_count != byte_count:
                continue
            if file:
                self.unpaired_files[file] = "" if len(fingerprints) > 1 or self.has_manifest else min(fingerprints)
            if expected := self._leader_fingerprints.get(path):
                for worker in (worker for worker, value in fingerprints.items() if value != expected):
                    reject_copy(worker, path, "the leader's")
            elif file and expected is None and (has_conflict or shard.shard in self._leader_shards):
                self.requested_files[path] = file
            elif has_conflict:
                names = " and ".join(map(repr, {value: worker for worker, value in fingerprints.items()}.values()))
                verdict.conflicts[path, byte_count] = f"file {path}: workers {names} have different copies"
        return verdict
