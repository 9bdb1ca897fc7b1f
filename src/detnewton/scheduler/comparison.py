"""Finds the authority of each file of one snapshot, and verifies the workers' copies against it. See journal/copies.md.

A copy counts only once its fingerprint equals the authority. `_ShardComparison._find_authority` says what that is.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from detnewton.formats.catalog import Catalog
from detnewton.formats.fingerprints import SAMPLED_PREFIX, get_byte_count, has_same_samples
from detnewton.formats.splits import FileEntry, ShardExpectation
from detnewton.scheduler.messages import Holding, ShardFingerprints, SnapshotFingerprints
from detnewton.scheduler.readers import list_shard_names
from detnewton.scheduler.snapshot_table import SnapshotTable
from detnewton.scheduler.workers import Worker

_NO_REPORT = ShardFingerprints({})


@dataclass
class ShardVerdict:
    authorities: dict[str, str] = field(default_factory=dict)
    """By path: the fingerprint that a copy must have, if it is known."""
    verified_paths: dict[Worker, set[str]] = field(default_factory=lambda: defaultdict(set))
    rejections: dict[Worker, dict[FileEntry, str]] = field(default_factory=lambda: defaultdict(dict))
    """The causes. A copy that is neither verified nor rejected is pending."""
    stalled_copies: set[tuple[Worker, FileEntry]] = field(default_factory=set)
    """Those that are rejected only until a stalled read returns. Unlike pending ones, they delay no other copy."""
    pending_workers: set[Worker] = field(default_factory=set)
    """Those that are connected, and have a pending copy."""
    awaited_files: list[FileEntry] = field(default_factory=list)
    """Those with a pending copy, and no verified one."""
    unreported_workers: set[Worker] = field(default_factory=set)
    """Those whose outstanding fingerprint may yet contradict an agreement."""
    agreed_paths: set[str] = field(default_factory=set)
    """Those whose copies have agreed at any time in this retrain, so that their rows may have been counted."""
    root_files: list[FileEntry] = field(default_factory=list)
    """Those whose authority is the root's file, and is needed for a copy."""
    errors: dict[str, str] = field(default_factory=dict)
    """By path: why the file is invalid."""
    disputed_paths: set[str] = field(default_factory=set)
    files: dict[str, FileEntry] = field(default_factory=dict)
    """By path, if the leader cannot list the shard. `FileEntry.fingerprint` is the authority."""
    resized_files: dict[str, FileEntry] = field(default_factory=dict)
    """By path: the root's files with the manifest's byte count, if theirs differs and a copy is verified."""
    lister: str = ""
    """As in `ShardRecord`."""
    listings: dict[str, dict[str, FileEntry]] = field(default_factory=dict)
    """By worker and path: its first complete listing in this retrain."""
    has_new_files: bool = False
    """Whether a complete listing has a file that was added or changed since the first."""
    deleted_paths: set[str] = field(default_factory=set)
    """Those that a complete listing has lost since the first. They remain in `files`."""
    has_unused_files: bool = False
    """Whether a holder has files that `files` omits, because a complete listing lacks them."""
    is_marked: bool = False
    """Whether a holder's disk has the marker."""


class _Copy(NamedTuple):
    worker: Worker
    file: FileEntry
    is_marked: bool
    fingerprint: str
    """Empty until it is reported."""
    error: str
    is_stalled: bool

    @property
    def is_awaited(self) -> bool:
        return self.worker.is_connected and not (self.fingerprint or self.error)


class SnapshotComparison:
    """For one retrain. It compares a shard again when something about it has changed."""

    def __init__(self, catalog: Catalog, root_fingerprints: dict[FileEntry, str]) -> None:
        """`root_fingerprints` are those that the leader has computed. They outlive the retrain."""
        self.catalog = catalog
        self.root_fingerprints = root_fingerprints
        self.root_errors: dict[FileEntry, str] = {}
        """Why the leader has no fingerprint of a file."""
        self.stalled_root_files: set[FileEntry] = set()
        self.verdicts: dict[str, ShardVerdict] = {}
        """By shard, if a worker has or had a copy in it."""
        self.holdings: dict[Worker, Holding] = {}
        """As reported, of the workers that have copies."""
        self.reports: dict[Worker, SnapshotFingerprints] = {}
        self.root_readers: dict[Worker, Holding] = {}
        """The workers whose files are those that the leader has listed. They need no fingerprints."""
        self.grown_shards: set[str] = set()
        """Those whose files have grown on a disk without the marker, until the caller clears it."""
        self.has_new_files = False
        """Whether any verdict has had that. The rows of a deleted file may then be in another, in any shard."""
        self.moved_paths: set[str] = set()
        """The deleted files whose content is listed under another path."""
        self.miscounted_shards: set[str] = set()
        """Those whose complete listing has another row count than the manifest, so that other holders' files count."""
        self.has_exact_sizes = not any(shard.is_upper_bound for shard in catalog.shards)
        """Otherwise no row count would show that a file which a complete listing lacks has moved to another shard."""
        self.listing_change_count = 0
        """How often a shard that only its workers' listings define has gained a file, or a new version of one."""
        self.is_planned = False
        """Whether the retrain has had a table."""
        self.outdated_workers: dict[Worker, bool] = {}
        """Those of `_repeating_workers` whose rows may meanwhile be listed in another shard."""
        self._repeating_workers: dict[Worker, bool] = {}
        """Those that repeat an earlier listing, with the values of `Inventory.repeated_listings`."""
        self._has_late_listing = False
        """Whether a shard had its first complete listing only after the first table."""
        self._shards_with_unused_files: set[str] = set()
        self._resumed_verdicts: dict[str, ShardVerdict] = {}
        self._shards = {shard.shard: shard for shard in catalog.shards}
        self._copies: dict[str, dict[Worker, list[FileEntry]]] = defaultdict(dict)
        """By shard."""
        self._root_files: dict[str, dict[str, FileEntry]] = {}
        self._changed_shards: set[str] = set()

    def set_holding(self, worker: Worker, holding: Holding) -> None:
        self.revisit_worker(worker)
        if self.holdings.get(worker) == holding:
            return
        if holding.is_marked and worker.shard is not None:
            added_files = set(holding.files or ()).difference(self.holdings.get(worker, Holding()).files or ())
            names = self._shards.keys() & {file.shard for file in added_files}
            self.listing_change_count += any(map(self.is_defined_by_listings, names))
        old_counts = Counter[str]()
        for name in self._list_held_shards(worker):
            old_counts[name] = _sum_byte_counts(self._copies[name].pop(worker))
        for mapping in (self.holdings, self.reports, self.root_readers):
            mapping.pop(worker, None)
        if holding.files is None or (holding.is_root_path and all(map(self._is_root_file, holding.files))):
            self.root_readers[worker] = holding
            return
        self.holdings[worker] = holding
        for name in self._list_held_shards(worker) if holding.is_marked else ():
            self._copies[name][worker] = []  # A shard's worker may have lost all of its files.
        for file in holding.files:
            self._copies[file.shard].setdefault(worker, []).append(file)
        for name, old_count in () if holding.is_marked else old_counts.items():
            if _sum_byte_counts(self._copies[name].get(worker, [])) > old_count:
                self.grown_shards.add(name)
        self.revisit_worker(worker)

    def set_repetition(self, worker: Worker, has_marker: bool | None) -> None:
        """`has_marker` is the value in `Inventory.repeated_listings`, or None if the worker's listing is current."""
        if has_marker is None:
            self._repeating_workers.pop(worker, None)
        else:
            self._repeating_workers[worker] = has_marker

    def adopt_listings(self, table: SnapshotTable) -> None:
        """Keep the complete listings of a `table` that this retrain has stored before."""
        self.is_planned = True
        for name, files in list_table_files(table).items():
            if lister := table.shards[table.shard_indices[name]].lister:
                self._resumed_verdicts[name] = ShardVerdict(files=files, listings={lister: files})

    def set_report(self, worker: Worker, report: SnapshotFingerprints) -> None:
        if worker not in self.reports or self.reports[worker].digest != report.digest:
            self.reports[worker] = report
            self.revisit_worker(worker)

    def revisit_worker(self, worker: Worker) -> None:
        """Compare its shards again."""
        self._changed_shards |= self._list_held_shards(worker)

    def set_root_fingerprint(self, file: FileEntry, fingerprint: str, error: str, is_stalled: bool = False) -> None:
        """`error` says why `fingerprint` is empty."""
        if fingerprint:
            self.root_fingerprints[file] = fingerprint
        elif self.root_errors.get(file) == error:
            return
        self.root_errors[file] = error
        (self.stalled_root_files.add if is_stalled else self.stalled_root_files.discard)(file)
        self._changed_shards.add(file.shard)

    def update_verdicts(self) -> set[Worker] | None:
        """Return the workers whose verdicts have changed, or None if no shard was compared."""
        self._update_outdated_workers()
        names, self._changed_shards, workers = self._changed_shards & self._shards.keys(), set(), set()
        for name in names:
            old = self.verdicts.get(name) or self._resumed_verdicts.get(name) or ShardVerdict()
            new = self.verdicts[name] = _ShardComparison(self, self._shards[name], old).compare(self._copies[name])
            (self._shards_with_unused_files.add if new.has_unused_files else self._shards_with_unused_files.discard)(
                name
            )
            self._has_late_listing |= self.is_planned and bool(new.lister) and not old.listings
            for worker in self._copies[name]:
                has_other_paths = old.verified_paths.get(worker) != new.verified_paths.get(worker)
                if has_other_paths or old.rejections.get(worker) != new.rejections.get(worker):
                    workers.add(worker)
        if not self.has_new_files and any(self.verdicts[name].has_new_files for name in names):
            self.has_new_files, self._changed_shards = True, set(self.verdicts)
            workers |= self.update_verdicts() or set()
        if names and (moved_files := self._find_moved_files()):
            self.moved_paths.update(file.path for file in moved_files)
            self._changed_shards.update(file.shard for file in moved_files)
            workers |= self.update_verdicts() or set()
        if self._update_outdated_workers():
            workers |= self.update_verdicts() or set()
        return workers if names else None

    def _update_outdated_workers(self) -> bool:
        """A repeated listing holds only beside the listings of the first table. Return whether the result changed."""
        old, may_have_moved = self.outdated_workers, self._has_late_listing or self.has_new_files or not self.is_planned
        new = {worker: value for worker, value in self._repeating_workers.items() if may_have_moved or worker in old}
        for worker, _ in old.items() ^ new.items():
            self.revisit_worker(worker)
        self.outdated_workers = new
        return new != old

    def check_row_counts(self, table: SnapshotTable) -> None:
        """Compare the shards again whose row counts in `table` may be wrong only because they omit a holder's files."""
        for name in self._shards_with_unused_files - self.miscounted_shards if self.has_exact_sizes else ():
            counts = [
                table.records[index].size.row_count for index in table.list_shard_splits(table.shard_indices[name])
            ]
            if None not in counts and sum(filter(None, counts)) != self._shards[name].size.row_count:
                self.miscounted_shards.add(name)
                self._changed_shards.add(name)

    def _find_moved_files(self) -> list[FileEntry]:
        verdicts = self.verdicts.values()
        if not (deleted_files := [verdict.files[path] for verdict in verdicts for path in verdict.deleted_paths]):
            return []
        listed_files = (
            file for item in verdicts for path, file in item.files.items() if path not in item.deleted_paths
        )
        fingerprints = {file.fingerprint for file in listed_files} - {""}
        return [file for file in deleted_files if file.fingerprint in fingerprints]

    def is_defined_by_listings(self, name: str) -> bool:
        """Otherwise an authority, or a row count, would show that the shard's files have moved to another."""
        shard = self._shards[name]
        return not (shard.files or shard.file_fingerprints or shard.fingerprint or self.has_exact_sizes)

    def list_defining_workers(self) -> list[Worker]:
        """Return those whose listing defines a shard, if there are several shards."""
        names = filter(self.is_defined_by_listings, self.verdicts if len(self._shards) > 1 else ())
        return [w for name in names for w in self._copies[name] if w.shard is not None and self.holdings[w].is_marked]

    def get_authority(self, file: FileEntry) -> str:
        """`file` is a table's. An unlisted one keeps the authority that the table was built with."""
        if not self.get_root_files(file.shard):
            return file.fingerprint
        return self.verdicts[file.shard].authorities.get(file.path, "") if file.shard in self.verdicts else ""

    def is_verified(self, worker: Worker, file: FileEntry) -> bool:
        verdict = self.verdicts.get(file.shard)
        return verdict is not None and worker in self.reports and file.path in verdict.verified_paths.get(worker, ())

    def find_rejections(self, worker: Worker) -> dict[FileEntry, str]:
        verdicts = filter(None, map(self.verdicts.get, sorted(self._list_held_shards(worker))))
        return {file: cause for verdict in verdicts for file, cause in verdict.rejections.get(worker, {}).items()}

    def is_stalled(self, worker: Worker, file: FileEntry) -> bool:
        return file.shard in self.verdicts and (worker, file) in self.verdicts[file.shard].stalled_copies

    def get_root_files(self, shard: str) -> dict[str, FileEntry]:
        """Return the files that the leader has listed, by path."""
        if shard not in self._root_files:
            files = self._shards[shard].files if shard in self._shards else None
            self._root_files[shard] = {file.path: file for file in files or ()}
        return self._root_files[shard]

    def list_unlisted_files(self) -> dict[str, dict[str, FileEntry]]:
        """Return, by shard and path, the files that only the workers can list."""
        return {name: verdict.files for name, verdict in self.verdicts.items() if verdict.files}

    def contradicts_table(self, table: SnapshotTable, growing_shards: Collection[str]) -> bool:
        """A file whose holders are merely absent, or have yet to report, contradicts nothing.

        Nor does one of `growing_shards` that has no marker, unless `table` has loaded rows of it that may count.
        """
        table_files = list_table_files(table)
        for name, verdict in self.verdicts.items():
            if name in growing_shards and not (verdict.is_marked or _has_usable_rows(table, name)):
                continue
            known = table_files.get(name, {})
            if verdict.lister and not known.keys() <= verdict.files.keys():
                return True
            for path, file in verdict.files.items():
                if (old := known.get(path)) is None or file.fingerprint not in ("", old.fingerprint):
                    return True
                if old.fingerprint and (path in verdict.disputed_paths or old.byte_count != file.byte_count):
                    return True
        return False

    def has_other_byte_counts(self, table: SnapshotTable) -> bool:
        """Return whether `table` has the byte count of a root file that contradicts a verified copy."""
        return any(
            item.byte_count != file.byte_count
            for verdict in self.verdicts.values()
            for path, file in verdict.resized_files.items()
            if (split := table.records[table.file_splits[path][0]].split)
            for item in split.files
            if item.path == path
        )

    def list_changed_root_files(self, table: SnapshotTable) -> list[FileEntry]:
        """Return the listed files of `table` that differ from the catalog's."""
        splits = (r.split for r in table.records if r.split and table.shards[r.shard_index].is_listed)
        return [
            file for split in splits for file in split.files if self.get_root_files(file.shard).get(file.path) != file
        ]

    def _is_root_file(self, file: FileEntry) -> bool:
        listed = self.get_root_files(file.shard).get(file.path)
        return listed is not None and listed.identity == file.identity

    def _list_held_shards(self, worker: Worker) -> set[str]:
        if worker not in self.holdings:
            return set()
        own_names = self._shards.keys() & list_shard_names(worker) if self.holdings[worker].is_marked else set()
        return own_names.union(file.shard for file in self.holdings[worker].files or ())


def _sum_byte_counts(files: list[FileEntry]) -> int:
    return sum(file.byte_count for file in files)


def _count_unchanged_files(files: dict[str, FileEntry], earlier_files: dict[str, FileEntry]) -> int:
    """The files of a stored table have no `version`."""
    pairs = ((file, earlier_files[path]) for path, file in files.items() if path in earlier_files)
    return sum(
        file.byte_count == earlier.byte_count and earlier.version in ("", file.version) for file, earlier in pairs
    )


def _has_usable_rows(table: SnapshotTable, shard: str) -> bool:
    index = table.shard_indices[shard]
    return index not in table.shard_errors and any(table.records[i].summary for i in table.list_shard_splits(index))


def list_table_files(table: SnapshotTable) -> dict[str, dict[str, FileEntry]]:
    """Return the result of `SnapshotComparison.list_unlisted_files` that `table` was built from."""
    files: dict[str, dict[str, FileEntry]] = {}
    for record in () if all(shard.is_listed for shard in table.shards) else table.records:
        for file in record.split.files if record.split and not table.shards[record.shard_index].is_listed else ():
            files.setdefault(file.shard, {})[file.path] = file
    return files


def keeps_authorities(table: SnapshotTable, previous: SnapshotTable) -> bool:
    """Return whether each unlisted file that had an authority in `previous` has the same in `table`."""
    new_files, old_files = (
        {path: file.fingerprint for files in list_table_files(item).values() for path, file in files.items()}
        for item in (table, previous)
    )
    return all(fingerprint in ("", new_files.get(path)) for path, fingerprint in old_files.items())


class _ShardComparison:
    def __init__(self, snapshot: SnapshotComparison, shard: ShardExpectation, previous: ShardVerdict) -> None:
        self._snapshot = snapshot
        self._shard = shard
        self._previous = previous
        self._root_files = snapshot.get_root_files(shard.shard)
        self._manifest = shard.file_fingerprints or {}
        self._verdict = ShardVerdict(agreed_paths=set(previous.agreed_paths))

    def compare(self, holders: dict[Worker, list[FileEntry]]) -> ShardVerdict:
        shard, verdict, copies, listings = self._shard, self._verdict, defaultdict(list), {}
        holders, conflict = dict(sorted(holders.items(), key=lambda item: item[0].name)), ""
        if self._snapshot.is_defined_by_listings(shard.shard):
            holders = self._withdraw_outdated_listings(holders)
            conflict = self._describe_empty_disk(holders)
        holders = {
            worker: files for worker, files in holders.items() if files or worker.name in self._previous.listings
        }
        expected_paths = self._find_expected_paths(holders)
        partial_listings = []
        file_count = len(expected_paths or {file.path for files in holders.values() for file in files})
        for worker, held_files in holders.items():
            report, is_marked = self._get_report(worker), self._snapshot.holdings[worker].is_marked
            files = {file.path: file for file in held_files if not expected_paths or file.path in expected_paths}
            is_complete = self._is_complete_holder(worker)
            has_whole_shard = report.file_count >= (len(held_files) if is_complete else file_count)
            is_comparable = shard.fingerprint and not self._manifest and has_whole_shard
            is_other_shard = is_comparable and report.fingerprint != shard.fingerprint
            verdict.is_marked |= is_marked
            if not self._root_files and len(files) < len(held_files):
                path = min(file.path for file in held_files if file.path not in files)
                cause = f"worker {worker.name!r} has the file {path}, which the manifest does not list"
                verdict.rejections[worker] = dict.fromkeys(files.values(), cause)
                if is_complete and len(files) == len(expected_paths):  # The other holders may be the outdated ones.
                    conflict = cause
                continue
            stalled_paths = set(report.stalled_paths)
            for file in files.values():
                fingerprint, error = report.files.get(file.path, ""), report.errors.get(file.path, "")
                copy = _Copy(worker, file, is_marked, fingerprint, error, file.path in stalled_paths)
                if is_other_shard or self._contradicts_manifest(copy, report.samples.get(file.path, "")):
                    self._reject_copy(copy, "the manifest's fingerprint")
                else:
                    copies[file.path].append(copy)
            if not (self._root_files or is_other_shard):
                first_files = self._previous.listings.get(worker.name, {})
                if is_complete and first_files and not expected_paths:
                    verdict.has_new_files |= _count_unchanged_files(files, first_files) < len(files)
                    # A stored table must not have an outdated listing's files: the next leader would trust it again.
                    if not (self._snapshot.has_new_files or worker in self._snapshot.outdated_workers):
                        deleted_paths = first_files.keys() - files.keys() - self._snapshot.moved_paths
                        verdict.deleted_paths |= deleted_paths
                        files = {path: first_files[path] for path in sorted(deleted_paths)} | files
                if is_complete or expected_paths:
                    verdict.files |= files
                elif not shard.is_upper_bound:
                    partial_listings.append(files)
                if is_complete and files.keys() >= expected_paths:
                    listings[worker] = files
        for files in partial_listings:  # They may be earlier versions of the rows of a complete listing.
            if not listings or shard.shard in self._snapshot.miscounted_shards:
                verdict.files |= files
            verdict.has_unused_files |= not files.keys() <= verdict.files.keys()
        # Unless a row count would show it, the rows of a deleted file may also be in another file of any shard.
        for path in () if self._snapshot.has_exact_sizes else verdict.deleted_paths:
            for copy in copies.pop(path, ()):
                verdict.rejections[copy.worker][copy.file] = f"file {path} was deleted from a disk with the marker"
        for path in () if self._root_files else sorted(self._manifest.keys() - verdict.files.keys()):
            verdict.files[path] = FileEntry(0, shard.shard, path, 0, False)
        for path, items in copies.items():
            if not conflict:
                self._verify_copies(path, items)
            for copy in items if conflict else ():
                verdict.rejections[copy.worker][copy.file] = conflict
        for path, file in verdict.files.items():
            verdict.files[path] = self._describe_file(file, copies[path])
        self._compare_listings(listings)
        return verdict

    def _is_complete_holder(self, worker: Worker) -> bool:
        return self._snapshot.holdings[worker].is_marked and worker.shard is not None and not self._root_files

    def _withdraw_outdated_listings(self, holders: dict[Worker, list[FileEntry]]) -> dict[Worker, list[FileEntry]]:
        """Their shards count as empty, unless the primary has a current listing, or a standby replaces a lost disk."""
        outdated, current_holders = self._snapshot.outdated_workers, dict(holders)
        listers = [w for w, files in holders.items() if files and w not in outdated and self._is_complete_holder(w)]
        for worker in filter(self._is_complete_holder, holders.keys() & outdated.keys()):
            cause = f"worker {worker.name!r} can no longer list its files, and another shard may have received them"
            self._verdict.rejections[worker] = dict.fromkeys(holders[worker], cause)
            if any(other.name == other.shard or not outdated[worker] for other in listers):
                del current_holders[worker]
            else:
                current_holders[worker] = []
        return current_holders

    def _describe_empty_disk(self, holders: dict[Worker, list[FileEntry]]) -> str:
        """A marker without files says that the shard is empty. Only the worker with the shard's name overrules that."""
        if any(files and worker.name == worker.shard for worker, files in holders.items()):
            return ""
        workers = (worker for worker, files in holders.items() if not files and self._is_complete_holder(worker))
        names = (worker.name for worker in workers if self._snapshot.outdated_workers.get(worker, True))
        return next((f"shard {self._shard.shard!r}: worker {name!r} has the marker but no file" for name in names), "")

    def _get_report(self, worker: Worker) -> ShardFingerprints:
        reports = self._snapshot.reports.get(worker)
        return ((reports and reports.shards) or {}).get(self._shard.shard, _NO_REPORT)

    def _find_expected_paths(self, holders: dict[Worker, list[FileEntry]]) -> set[str]:
        """Return the root's paths, else the manifest's, else those of a holder with the shard's fingerprint, if any."""
        if self._root_files or self._manifest or not self._shard.fingerprint:
            return set(self._root_files or self._manifest)
        matches = (files for w, files in holders.items() if self._get_report(w).fingerprint == self._shard.fingerprint)
        return {file.path for file in next(matches, ())}

    def _contradicts_manifest(self, copy: _Copy, samples: str) -> bool:
        if not (expected := self._manifest.get(copy.file.path)):
            return False
        if get_byte_count(expected) != copy.file.byte_count:
            return True
        if expected.startswith(SAMPLED_PREFIX):
            return bool(samples) and not has_same_samples(samples, expected)
        return copy.fingerprint not in ("", expected)

    def _get_manifest_authority(self, path: str) -> str:
        expected = self._manifest.get(path, "")
        return "" if expected.startswith(SAMPLED_PREFIX) else expected

    def _find_authority(self, path: str, copies: list[_Copy]) -> str:
        """Return the manifest's fingerprint of every byte, else that of the root's file, else the one of all copies.

        Return "" if the first of these that applies is unknown.
        """
        if authority := self._get_manifest_authority(path):
            return authority
        if (file := self._root_files.get(path)) is None:
            return self._find_agreement(path, copies)
        for copy in copies:
            if copy.file.byte_count != file.byte_count:
                self._reject_copy(copy, f"the leader's, which has {file.byte_count} bytes, not {copy.file.byte_count}")
        authority = self._snapshot.root_fingerprints.get(file, "")
        if any(self._iterate_open_copies(copies)):
            self._verdict.root_files.append(file)
        if not authority and (error := self._snapshot.root_errors.get(file)):
            for copy in self._iterate_open_copies(copies):
                cause = f"file {path}: the copy of worker {copy.worker.name!r} cannot be verified: {error}"
                if file in self._snapshot.stalled_root_files:
                    self._verdict.stalled_copies.add((copy.worker, copy.file))
                self._verdict.rejections[copy.worker][copy.file] = cause
        return authority

    def _find_agreement(self, path: str, copies: list[_Copy]) -> str:
        """A copy that is shorter than a marked one, on a disk without the marker, is still being written."""
        verdict, marked_byte_count = self._verdict, max(copy.file.byte_count * copy.is_marked for copy in copies)
        for copy in copies:
            if not copy.is_marked and copy.file.byte_count < marked_byte_count:
                cause = f"file {path}: the copy of worker {copy.worker.name!r} is incomplete"
                verdict.rejections[copy.worker][copy.file] = cause
        copies = list(self._iterate_open_copies(copies))
        names = {copy.file.byte_count: copy.worker.name for copy in reversed(copies)}.values()
        fingerprints = {copy.fingerprint: copy.worker.name for copy in reversed(copies) if copy.fingerprint}
        if len(names) > 1 or len(fingerprints) > 1:
            subject = " and ".join(map(repr, sorted(names if len(names) > 1 else fingerprints.values())))
            cause = f"file {path}: workers {subject} have different copies"
            verdict.disputed_paths.add(path)
            for copy in copies:
                verdict.rejections[copy.worker][copy.file] = cause
            if len(names) == 1 or any(copy.is_marked for copy in copies):
                verdict.errors[path] = cause
            return ""
        awaited_workers = {copy.worker for copy in copies if copy.is_awaited}
        if path in verdict.agreed_paths:
            verdict.unreported_workers |= awaited_workers
        if fingerprints and not awaited_workers:
            verdict.agreed_paths.add(path)
            return next(iter(fingerprints))
        # An agreement stands while a holder that has joined or restarted is hashing, but no round closes meanwhile.
        previous = self._previous.authorities.get(path, "")
        is_standing = previous and get_byte_count(previous) == copies[0].file.byte_count
        return previous if is_standing and fingerprints.keys() <= {previous} else ""

    def _verify_copies(self, path: str, copies: list[_Copy]) -> None:
        verdict, is_verified, is_pending = self._verdict, False, False
        if authority := self._find_authority(path, copies):
            verdict.authorities[path] = authority
        for copy in self._iterate_open_copies(copies):
            if copy.error:
                verdict.rejections[copy.worker][copy.file] = copy.error
                if copy.is_stalled:
                    verdict.stalled_copies.add((copy.worker, copy.file))
            elif authority and copy.fingerprint == authority:
                verdict.verified_paths[copy.worker].add(path)
                is_verified |= copy.worker.is_connected
                if (file := self._root_files.get(path)) and file.byte_count != copy.file.byte_count:
                    verdict.resized_files[path] = replace(file, byte_count=copy.file.byte_count)
            elif authority and copy.fingerprint:
                self._reject_copy(copy, "the leader's")
            elif copy.worker.is_connected:
                verdict.pending_workers.add(copy.worker)
                is_pending = True
        if is_pending and not is_verified:
            verdict.awaited_files.append(copies[0].file)

    def _describe_file(self, file: FileEntry, copies: list[_Copy]) -> FileEntry:
        """Return the entry of an unlisted file. Without an authority, its byte count serves only the division."""
        authority = self._get_manifest_authority(file.path) or self._verdict.authorities.get(file.path, "")
        if fingerprint := authority or self._manifest.get(file.path):
            byte_count = get_byte_count(fingerprint)
        elif not copies and file.path in self._previous.files:
            return self._previous.files[file.path]
        else:
            byte_count = max((copy.file.byte_count for copy in copies), default=file.byte_count)
        return replace(file, byte_count=byte_count, version="", change_time_ns=0, fingerprint=authority)

    def _compare_listings(self, listings: dict[Worker, dict[str, FileEntry]]) -> None:
        """The workers that have a shard's credential and the marker must agree on its files."""
        self._verdict.lister = next((worker.name for worker in listings), "")
        settled = [worker for worker in listings if worker not in self._verdict.pending_workers]
        if other := next((w for w in settled if listings[w].keys() != listings[settled[0]].keys()), None):
            cause = f"shard {self._shard.shard!r}: workers {settled[0].name!r} and {other.name!r} have different files"
            self._verdict.errors |= dict.fromkeys(self._verdict.files, cause)
        else:
            self._verdict.listings = {w.name: files for w, files in listings.items()} | self._previous.listings

    def _iterate_open_copies(self, copies: list[_Copy]) -> Iterator[_Copy]:
        return (copy for copy in copies if copy.file not in self._verdict.rejections.get(copy.worker, ()))

    def _reject_copy(self, copy: _Copy, reference: str) -> None:
        cause = f"file {copy.file.path} has changed: the copy of worker {copy.worker.name!r} differs from {reference}"
        self._verdict.rejections[copy.worker][copy.file] = cause
