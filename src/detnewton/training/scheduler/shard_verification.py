"""Takes one shard's files from their fingerprint source, and verifies each worker's copies against it.

See journal/decisions/copies.md.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping, Set
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from detnewton.formats.fingerprints import SAMPLED_PREFIX, get_byte_count, has_same_samples, is_sequential
from detnewton.formats.registrations import ShardRegistration, needs_registration
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry, ShardExpectation
from detnewton.training.scheduler.messages import ShardFingerprints
from detnewton.training.scheduler.registry import ShardRegistry
from detnewton.training.scheduler.workers import Worker

_MANIFEST_REMEDY = "run `detnewton manifest --write` and put that _manifest.json in the replicas' snapshots.root"


class RootHash(NamedTuple):
    """The leader's result for a file of the root."""

    fingerprint: str = ""
    error: str = ""
    is_stalled: bool = False
    block_list: str = ""


class ShardCopy(NamedTuple):
    """One worker's files of one shard."""

    worker: Worker
    files: list[FileEntry]
    report: ShardFingerprints
    listing_digest: str
    """Empty unless the listing is current, and has the marker."""
    schema_paths: list[str]
    """Those of its inventory, if this is the newest snapshot."""
    lacks_marker: bool
    """The worker has listed its disk, and found no marker."""


@dataclass
class ShardVerification:
    expected_fingerprints: dict[str, str] = field(default_factory=dict)
    """By path, where known."""
    root_block_lists: dict[str, str] = field(default_factory=dict)
    """By fingerprint: those that the leader has computed."""
    verified_paths: dict[Worker, set[str]] = field(default_factory=lambda: defaultdict(set))
    """The copies that may be loaded. Each load compares the bytes that it reads with `expected_fingerprints`."""
    rejections: dict[Worker, dict[FileEntry, str]] = field(default_factory=lambda: defaultdict(dict))
    """The causes. A copy that is neither verified nor rejected is pending."""
    stalled_copies: set[tuple[Worker, FileEntry]] = field(default_factory=set)
    """Those that are rejected only until a stalled read returns. Unlike pending ones, they delay no other copy."""
    pending_workers: set[Worker] = field(default_factory=set)
    """Those that are connected, and have a pending copy."""
    awaited_files: list[FileEntry] = field(default_factory=list)
    """Those with a pending copy, and no verified one."""
    root_files: list[FileEntry] = field(default_factory=list)
    """Those that the leader must hash to verify a copy."""
    resized_files: dict[str, FileEntry] = field(default_factory=dict)
    """By path: the root's files with the manifest's byte count, if theirs differs and a copy is verified."""
    files: dict[str, FileEntry] = field(default_factory=dict)
    """By path, if the leader cannot list the shard. `FileEntry.fingerprint` is the expected one."""
    may_lack_files: bool = False
    """Only the manifest's row count shows whether `files` are all."""
    ambiguous_paths: set[str] = field(default_factory=set)
    """Those with different copies that all match the manifest."""
    deleted_paths: set[str] = field(default_factory=set)
    """The registered files that the designated worker's disk lacks, and of which no copy may be used."""
    lister: str = ""
    """As in `ShardRecord`."""


class ShardVerifier:
    """Call `verify_root_shard` or `verify_unlisted_shard` once."""

    def __init__(
        self,
        shard: ShardExpectation,
        root_files: Mapping[str, FileEntry],
        copies: list[ShardCopy],
        catalog: SnapshotManifest,
    ) -> None:
        self._catalog = catalog
        self._shard = shard
        self._root_files = root_files
        self._copies = copies
        self._manifest = shard.file_fingerprints or {}
        self._verification = ShardVerification(
            {path: item for path, item in self._manifest.items() if not item.startswith(SAMPLED_PREFIX)}
        )

    def verify_root_shard(self, root_hashes: Mapping[FileEntry, RootHash]) -> ShardVerification:
        verification = self._verification
        self._apply_manifest()
        for path, holders in self._group_open_copies().items():
            if path in verification.expected_fingerprints:
                continue
            root_hash = root_hashes.get(root_file := self._root_files[path], RootHash())
            verification.expected_fingerprints[path] = root_hash.fingerprint
            verification.root_block_lists[root_hash.fingerprint] = root_hash.block_list
            if any(file.byte_count == root_file.byte_count for _, file in holders):
                verification.root_files.append(root_file)
            for copy, file in holders:
                if file.byte_count != root_file.byte_count:
                    expected_source = f"the leader's, which has {root_file.byte_count} bytes, not {file.byte_count}"
                    self._reject_changed_file(copy, file, expected_source)
                elif root_hash.error:
                    subject = f"file {path}: the copy of worker {copy.worker.name!r}"
                    cause = f"{subject} cannot be verified: {root_hash.error}"
                    self._reject_file(copy, file, cause, root_hash.is_stalled)
        return self._compare_fingerprints("the leader's")

    def verify_unlisted_shard(
        self, registry: ShardRegistry, obstacle: str, is_standby_unlisted: Callable[[], bool]
    ) -> ShardVerification:
        """`obstacle` says why no copy may be used or registered, if that is so."""
        verification, name = self._verification, self._shard.shard
        self._apply_manifest()
        if obstacle:
            self._reject_open_copies(obstacle)
        if needs_registration(self._shard):
            self._apply_registration(registry, is_standby_unlisted)
        listed_files = {file.path: file for copy in self._copies for file in copy.files}
        for path, fingerprint in (dict.fromkeys(self._manifest, "") | verification.expected_fingerprints).items():
            file = listed_files.get(path) or FileEntry(0, name, path, 0, False)
            sized_fingerprint = fingerprint or self._manifest.get(path)
            byte_count = get_byte_count(sized_fingerprint) if sized_fingerprint else file.byte_count
            verification.files[path] = replace(
                file, byte_count=byte_count, version="", change_time_ns=0, fingerprint=fingerprint
            )
        return self._compare_fingerprints("the registered one")

    def _apply_registration(self, registry: ShardRegistry, is_standby_unlisted: Callable[[], bool]) -> None:
        """Register the designated worker's listing, and reject the copies that have no fingerprint source."""
        verification, name = self._verification, self._shard.shard
        designated = next((copy for copy in self._copies if copy.worker.is_designated), None)
        is_listed = bool(designated and designated.listing_digest and designated.worker not in verification.rejections)

        def has_standby_copy(paths: Set[str]) -> bool | None:
            if any(file.path in paths for copy in self._copies if copy.worker.is_connected for file in copy.files):
                return True
            return None if is_standby_unlisted() else False

        if designated and is_listed:
            listing = ShardRegistration(designated.worker.name, designated.listing_digest, designated.report.files)
            registry.record_listing(name, designated.files, listing, has_standby_copy)
        if registration := registry.get_registration(name):
            verification.expected_fingerprints, verification.lister = registration.fingerprints, registration.worker
            if not registry.has_exact_sizes:
                self._reject_deleted_files(registration, designated, is_listed)
        elif name in registry.expired_shards:
            self._reject_unconfirmed_shard(registry.registrations[name], designated)
        elif self._shard.is_upper_bound and not self._manifest:
            self._reject_unregistered_shard(designated, registry.registrations.get(name))
        elif registry.context.trusts_unverified_copies:
            self._complete_manifest(lambda copy: not copy.worker.is_standby, self._describe_unregistered_shard())
        else:  # The designated worker's files can be loaded while it hashes the rest.
            cause = self._describe_unverified_copies(designated, registry.registrations.get(name))
            self._complete_manifest(lambda copy: copy is designated and is_listed, cause)

    def _apply_manifest(self) -> None:
        """Reject the copies that contradict anything that the manifest states."""
        shard_fingerprint = "" if self._manifest else self._shard.fingerprint
        matches = (c.files for c in self._copies if shard_fingerprint and c.report.fingerprint == shard_fingerprint)
        paths = set(self._root_files or self._manifest) or {file.path for file in next(matches, ())}
        file_count = len(paths or {file.path for copy in self._copies for file in copy.files})
        for copy in self._copies:
            is_complete = copy.worker.is_designated and copy.listing_digest and not self._root_files
            other_paths = {file.path for file in copy.files} - paths if paths and not self._root_files else ()
            has_whole_shard = copy.report.file_count >= (len(copy.files) if is_complete else file_count)
            is_other_shard = shard_fingerprint and has_whole_shard and copy.report.fingerprint != shard_fingerprint
            if other_paths:
                cause = f"worker {copy.worker.name!r} has the file {min(other_paths)}, which the manifest does not list"
                self._verification.rejections[copy.worker] = dict.fromkeys(copy.files, cause)
                if is_complete and len(copy.files) - len(other_paths) == len(paths):  # The manifest may be outdated.
                    self._reject_open_copies(cause)
                continue
            for file in copy.files:
                if is_other_shard or _contradicts_fingerprint(copy, file, self._manifest.get(file.path, "")):
                    self._reject_changed_file(copy, file, "the manifest's fingerprint")

    def _complete_manifest(self, is_source: Callable[[ShardCopy], bool], sourceless_cause: str) -> None:
        """Take the hashes that the manifest lacks from the copies that match it, and that `is_source` accepts."""
        verification = self._verification
        verification.may_lack_files = True
        for path, holders in self._group_open_copies().items():
            sources = [(copy, file) for copy, file in holders if is_source(copy)]
            marked_sources = [(copy, file) for copy, file in sources if copy.listing_digest]
            # A shorter copy on a disk without the marker is still being written.
            byte_count = min((file.byte_count for _, file in marked_sources), default=0)
            reports = [(copy.worker, copy.report) for copy, file in sources if file.byte_count >= byte_count]
            names = {report.files[path]: worker.name for worker, report in reversed(reports) if path in report.files}
            is_awaited = any(w.is_connected and not (path in r.files or path in r.errors) for w, r in reports)
            cause = "" if sources else sourceless_cause
            if sources:
                verification.expected_fingerprints[path] = "" if is_awaited or len(names) != 1 else next(iter(names))
            if len(names) > 1:
                verification.ambiguous_paths.add(path)
                subject = " and ".join(map(repr, sorted(names.values())))
                cause = f"file {path}: workers {subject} have different copies, and no manifest has the file's hash"
            for copy, file in holders if cause else ():
                self._reject_file(copy, file, cause)

    def _reject_deleted_files(
        self, registration: ShardRegistration, designated: ShardCopy | None, is_listed: bool
    ) -> None:
        """A marker declares a disk complete, so a standby's copy does not bring back what that disk lacks."""
        paths, is_releasable = self._verification.deleted_paths, not registration.may_have_moved_rows
        if not (designated and designated.lacks_marker and is_releasable):
            paths.update(registration.lost_paths)
        if designated and is_listed:
            paths.update(registration.fingerprints.keys() - {file.path for file in designated.files})
        for copy, file in ((item, entry) for item in self._copies for entry in item.files if entry.path in paths):
            cause = (
                f"file {file.path} was deleted from the disk of worker {registration.worker!r}, which has the marker: "
                f"restore it{', or to use a standby copy, delete that marker' * is_releasable}; "
                "to train without it, cancel the retrain and submit it again"
            )
            self._reject_file(copy, file, cause)

    def _reject_unconfirmed_shard(self, registration: ShardRegistration, designated: ShardCopy | None) -> None:
        self._reject_open_copies(
            f"shard {self._shard.shard!r}: worker {registration.worker!r} has not listed its files since another shard "
            "registered new ones, which may have the same rows, or since the request was repeated"
        )
        if designated and designated.worker.is_connected and designated.files and designated.listing_digest:
            self._verification.pending_workers.add(designated.worker)

    def _reject_unregistered_shard(self, designated: ShardCopy | None, earlier: ShardRegistration | None) -> None:
        """The designated worker's copies stay pending while it hashes them."""
        if not (designated and designated.worker.is_connected and designated.files and designated.listing_digest):
            self._reject_open_copies(self._describe_unverified_copies(designated, earlier))
        elif errors := designated.report.errors:
            self._reject_open_copies(errors[min(errors)])
            if len(designated.report.stalled_paths) == len(errors):
                self._verification.pending_workers.add(designated.worker)

    def _describe_unverified_copies(self, designated: ShardCopy | None, earlier: ShardRegistration | None) -> str:
        """`earlier` is a registration that does not define the shard's files."""
        subject = f"shard {self._shard.shard!r}"
        if designated and designated.worker.is_connected and designated.files and not designated.listing_digest:
            return f"{subject}: worker {designated.worker.name!r} found no _SUCCESS marker, so it may lack files"
        if earlier:
            return (
                f"{subject}: its designated worker {earlier.worker!r} has not listed its files since the request, so "
                f"the copies may precede a correction: start that worker with the files, or {_MANIFEST_REMEDY}"
            )
        if not self._shard.is_upper_bound and all(copy.worker.shard is None for copy in self._copies):
            return (
                f"{subject}: the manifest has no hash of every byte, so a pool's copy may be stale: {_MANIFEST_REMEDY} "
                "(snapshots.trust_unverified_copies accepts such a copy)"
            )
        return self._describe_unregistered_shard()

    def _describe_unregistered_shard(self) -> str:
        return (
            f"shard {self._shard.shard!r}: its designated worker has not registered its files, so no copy can be "
            "verified: start that worker with the files, or see `detnewton credential worker --role designated`"
        )

    def _compare_fingerprints(self, expected_source: str) -> ShardVerification:
        verification = self._verification
        for path, holders in self._group_open_copies().items():
            expected, is_verified, is_pending = verification.expected_fingerprints.get(path, ""), False, False
            for copy, file in holders:
                if verification.lister and not expected:
                    self._reject_file(copy, file, f"file {path} of worker {copy.worker.name!r} is not registered")
                elif _contradicts_fingerprint(copy, file, expected) or self._has_other_footer(copy, path, expected):
                    self._reject_changed_file(copy, file, expected_source)
                elif error := copy.report.errors.get(path):
                    self._reject_file(copy, file, error, path in copy.report.stalled_paths)
                elif expected and (path in copy.report.files or not self._needs_report(copy, path)):
                    verification.verified_paths[copy.worker].add(path)
                    is_verified |= copy.worker.is_connected
                    if (root_file := self._root_files.get(path)) and root_file.byte_count != file.byte_count:
                        verification.resized_files[path] = replace(root_file, byte_count=file.byte_count)
                elif copy.worker.is_connected:
                    verification.pending_workers.add(copy.worker)
                    is_pending = True
            if is_pending and not is_verified:
                verification.awaited_files.append(holders[0][1])
        return verification

    def _needs_report(self, copy: ShardCopy, path: str) -> bool:
        """No load verifies the columns or the input error that an inventory states."""
        inventory = copy.worker.inventory
        has_unverified_schema = path in copy.schema_paths and path not in copy.report.footers
        return (
            not self._catalog.has_expected_fingerprints
            or has_unverified_schema
            or bool(inventory and inventory.is_input_error)
        )

    def _has_other_footer(self, copy: ShardCopy, path: str, expected: str) -> bool:
        if not (expected and (footer := copy.report.footers.get(path))):
            return False
        block_list = self._catalog.block_lists.get(expected) or self._verification.root_block_lists.get(expected, "")
        return footer != block_list.rpartition(" ")[2]

    def _group_open_copies(self) -> dict[str, list[tuple[ShardCopy, FileEntry]]]:
        """Return the copies that are not rejected, by path. A file that the root's listing lacks is not a copy."""
        holders = defaultdict(list)
        for copy in self._copies:
            rejections = self._verification.rejections.get(copy.worker, ())
            for file in copy.files:
                if file not in rejections and (not self._root_files or file.path in self._root_files):
                    holders[file.path].append((copy, file))
        return holders

    def _reject_open_copies(self, cause: str) -> None:
        for holders in self._group_open_copies().values():
            for copy, file in holders:
                self._reject_file(copy, file, cause)

    def _reject_changed_file(self, copy: ShardCopy, file: FileEntry, expected_source: str) -> None:
        subject = f"file {file.path} has changed: the copy of worker {copy.worker.name!r}"
        self._reject_file(copy, file, f"{subject} differs from {expected_source}")

    def _reject_file(self, copy: ShardCopy, file: FileEntry, cause: str, is_stalled: bool = False) -> None:
        self._verification.rejections[copy.worker][file] = cause
        if is_stalled:
            self._verification.stalled_copies.add((copy.worker, file))


def _contradicts_fingerprint(copy: ShardCopy, file: FileEntry, expected: str) -> bool:
    if not expected:
        return False
    if get_byte_count(expected) != file.byte_count:
        return True
    if expected.startswith(SAMPLED_PREFIX):
        return not has_same_samples(copy.report.samples.get(file.path, expected), expected)
    reported = copy.report.sequential_files if is_sequential(expected) else copy.report.files
    return reported.get(file.path, expected) != expected
