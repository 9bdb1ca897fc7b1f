"""The fingerprints of a worker's files, each computed once for a file's identity. Every method blocks."""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field

from detnewton.data.fingerprint import compute_file_fingerprint, compute_fingerprint, read_inode_version
from detnewton.data.listing import list_snapshot_files, locate_file
from detnewton.data.snapshots import DataFile
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.splits import FileEntry
from detnewton.nodes.worker.inventory import Listing
from detnewton.numerics.parallel import map_in_threads
from detnewton.retrain.messages import Assignment
from detnewton.scheduler.messages import ShardFingerprints, SnapshotFingerprints

_REMOTE_THREAD_COUNT = 8
"""Local files are read by one thread: more would only contend for the GIL."""
_RETAINED_SNAPSHOT_COUNT = 64
"""Beyond the window, for the retrains of other models."""


@dataclass
class _SnapshotState:
    manifest_digest: str
    fingerprints: dict[tuple[DataFile, str], str] = field(default_factory=dict)
    """By file and label column."""
    shard_fingerprints: dict[tuple[DataFile, ...], str] = field(default_factory=dict)
    inode_versions: dict[DataFile, tuple[int, int] | None] = field(default_factory=dict)
    """Of the files that were loaded from the leader's storage while there was no manifest."""
    reports: dict[tuple[str, str], SnapshotFingerprints] = field(default_factory=dict)
    """The last one, by holding digest and label column."""

    def get_fingerprint(self, file: DataFile, label: str) -> str:
        if not self.fingerprints.get((file, label)):
            self.fingerprints[file, label] = compute_file_fingerprint(file, label)
        return self.fingerprints[file, label]


class FingerprintCache:
    def __init__(self, forget_files: Callable[[Iterable[str]], None]) -> None:
        """`forget_files` receives the paths whose content has changed under the same identity."""
        self._forget_files = forget_files
        self._states: dict[str, _SnapshotState] = {}
        """From the least to the most recently used."""
        self._lock = threading.Lock()

    def start_assignment(self, assignment: Assignment) -> None:
        """Call this before any cached rows are used. It checks the known files of each snapshot with a new manifest."""
        with self._lock:
            states = dict(self._states)
            for snapshot in assignment.snapshots:
                digest = assignment.manifest_digests.get(snapshot, "")
                state = states.pop(snapshot, None) or _SnapshotState(digest)
                states[snapshot] = state if digest in ("", state.manifest_digest) else self._check_files(state, digest)
            self._states = dict(list(states.items())[-len(assignment.snapshots) - _RETAINED_SNAPSHOT_COUNT :])

    def build_reports(
        self, assignment: Assignment, listing: Listing, allocated_files: Mapping[str, Iterable[FileEntry]]
    ) -> dict[str, SnapshotFingerprints]:
        """For each snapshot in `allocated_files`, cover all of the worker's own copies.

        In the leader's storage, cover the allocated files, and only if a manifest has fingerprints.
        """
        reports = {
            name: self._build_report(assignment, listing, name, files) for name, files in allocated_files.items()
        }
        return {name: report for name, report in reports.items() if report and report.shards}

    def _check_files(self, previous: _SnapshotState, manifest_digest: str) -> _SnapshotState:
        state, changed_paths = _SnapshotState(manifest_digest), []
        for (file, label), fingerprint in list(previous.fingerprints.items()):
            if state.get_fingerprint(file, label) != fingerprint:
                changed_paths.append(file.path)
        for file, version in list(previous.inode_versions.items()):
            if read_inode_version(file) == version:
                state.inode_versions[file] = version
            else:
                changed_paths.append(file.path)
        self._forget_files(changed_paths)
        return state

    def _build_report(
        self, assignment: Assignment, listing: Listing, snapshot: str, allocated_files: Iterable[FileEntry]
    ) -> SnapshotFingerprints | None:
        state, item, label = self._states[snapshot], listing.snapshots[snapshot], assignment.data_settings.label
        if report := state.reports.get((item.holding.digest, label)):
            return report
        is_shared, listed = item.holding.files is None, item.files or {}
        files = {
            entry: listed.get(entry.path) or locate_file(listing.location, snapshot, entry)
            for entry in (sorted(allocated_files) if is_shared else item.holding.files or ())
        }
        if is_shared and snapshot not in assignment.manifest_digests:
            state.inode_versions |= {f: read_inode_version(f) for f in files.values() if f not in state.inode_versions}
            return None
        thread_count = 1 if listing.location.is_local else _REMOTE_THREAD_COUNT
        fingerprints = map_in_threads(lambda file: state.get_fingerprint(file, label), files.values(), thread_count)
        groups: dict[str, dict[FileEntry, str]] = defaultdict(dict)
        for entry, fingerprint in zip(files, fingerprints, strict=True):
            groups[entry.shard][entry] = fingerprint
        shards = {}
        for shard, group in groups.items():
            values = {entry.path: fingerprint for entry, fingerprint in group.items()}
            shards[shard] = ShardFingerprints(values)
            if snapshot in assignment.shard_fingerprint_snapshots:
                with suppress(DetnewtonError):  # Whoever loads the file reports the cause.
                    members = {entry: files[entry] for entry in group}
                    if is_shared and min(values).count("/") > shard.count("/"):
                        members = list_snapshot_files(listing.location, snapshot, site=min(group).site, shard=shard)
                    # Of the workers that share a directory shard, only the reader of its first file hashes it.
                    if members and min(members).path in values:
                        shards[shard] = ShardFingerprints(values, _hash_shard(state, members.values()), len(members))
        digest = compute_digest(encode_value((item.holding.digest, shards)))[:16]
        report = SnapshotFingerprints(item.holding.digest, digest, shards)
        if not is_shared and all(all(group.values()) for group in groups.values()):
            state.reports = {(item.holding.digest, label): report}
        return report


def _hash_shard(state: _SnapshotState, files: Iterable[DataFile]) -> str:
    key = tuple(sorted(files, key=lambda file: file.path.split("/")))
    if key not in state.shard_fingerprints:
        state.shard_fingerprints[key] = compute_fingerprint(list(key))
    return state.shard_fingerprints[key]
