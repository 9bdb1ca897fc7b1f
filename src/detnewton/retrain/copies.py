"""Applies the comparison of copies to one retrain: what a worker may read, and which fingerprints a round awaits."""

from collections import defaultdict

from msgspec.structs import replace

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import TimingSettings
from detnewton.formats.splits import FileEntry
from detnewton.scheduler.comparison import SnapshotComparison
from detnewton.scheduler.messages import FingerprintReport, Holding
from detnewton.scheduler.readers import Readers
from detnewton.scheduler.split_table import SplitTable
from detnewton.scheduler.workers import Worker


class CopyCheck:
    def __init__(self, comparisons: dict[str, SnapshotComparison], timing: TimingSettings) -> None:
        """`comparisons` are by snapshot, newest first."""
        self.comparisons = comparisons
        self.counted_splits: dict[Worker, list[int]] = defaultdict(list)
        """Those of each worker's accepted parts of the open request."""
        self._report_timeout, self._straggler_timeout = timing.minor_timeout_seconds, timing.straggler_timeout_seconds
        self._verified_splits: dict[Worker, set[int]] = defaultdict(set)
        self._holdings: dict[Worker, list[Holding]] = {}
        """As reported. `Worker.holdings` omit the rejected copies."""
        self._awaited_snapshots: dict[Worker, set[str]] = {}
        self.wait_start_times: dict[Worker, float] = {}
        self._requested_paths: set[tuple[str, str]] = set()
        self._report_count = 0

    def add_inventory(self, worker: Worker, table: SplitTable | None) -> None:
        self._holdings[worker], self._awaited_snapshots[worker] = worker.holdings, set()
        self._verified_splits.pop(worker, None)
        for (snapshot, comparison), holding in zip(self.comparisons.items(), worker.holdings, strict=True):
            if (report := comparison.reports.get(worker.name)) and report.holding_digest != holding.digest:
                comparison.set_report(worker.name, None)
            if holding.files is None:  # It reads the leader's copies.
                comparison.require_leader_fingerprints(None)
            elif holding.files:
                self._awaited_snapshots[worker].add(snapshot)
        self._restrict_worker(worker, table)

    def add_report(self, worker: Worker, report: FingerprintReport) -> bool:
        """Return False if it refers to an inventory or to fingerprints that are unknown."""
        if worker.inventory is None:
            return False
        for (snapshot, comparison), holding in zip(self.comparisons.items(), self._holdings[worker], strict=True):
            if (item := report.snapshots.get(snapshot)) and item.holding_digest == holding.digest:
                if not ((known := comparison.reports.get(worker.name)) and known.digest == item.digest):
                    if item.shards is None:
                        return False
                    comparison.set_report(worker.name, item)
                    self._report_count += 1
                    if worker.error == _describe_timeout(worker):
                        worker.error = ""
                        self.wait_start_times.pop(worker, None)
                self._awaited_snapshots[worker].discard(snapshot)
        return True

    def take_report_count(self) -> int:
        """Return the number of new reports since the last call."""
        count, self._report_count = self._report_count, 0
        return count

    def update_verdicts(self) -> set[str]:
        """Return the snapshots whose verdicts have changed. Their tables must be built again."""
        snapshots = {snapshot for snapshot, comparison in self.comparisons.items() if comparison.update_verdicts()}
        for worker in self._holdings if snapshots else ():
            self._restrict_worker(worker, None)
        return snapshots

    def forget_absent_workers(self) -> None:
        """The copies of a worker that has taken no part in this retrain contradict no others."""
        names = {worker.name for worker in self._holdings}
        for comparison in self.comparisons.values():
            for name in comparison.reports.keys() - names:
                comparison.set_report(name, None)

    def set_table(self, table: SplitTable) -> None:
        self.counted_splits.clear()
        self._verified_splits.clear()
        for worker in self._holdings:
            if worker.rejected_copies:
                self._restrict_worker(worker, table)

    def find_split_errors(self, table: SplitTable) -> dict[int, str]:
        """A file is invalid if its copies conflict, or if the one in the leader's storage contradicts the manifest."""
        errors: dict[int, str] = {}
        for age, comparison in enumerate(self.comparisons.values()):
            item, offset = table.tables[age], table.offsets[age]
            for verdict in comparison.verdicts.values():
                for (path, byte_count), cause in verdict.conflicts.items():
                    errors |= dict.fromkeys(_find_file_splits(table, age, path, byte_count), cause)
                for name, causes in verdict.rejections.items():
                    if not comparison.reports[name].holding_digest:
                        errors |= {offset + i: c for path, c in causes.items() for i in item.file_splits.get(path, ())}
        return errors

    def take_requested_files(self) -> list[tuple[str, FileEntry]]:
        """Return the files that the leader should fingerprint, with their snapshots."""
        files = [
            (snapshot, file)
            for snapshot, comparison in self.comparisons.items()
            for path, file in comparison.requested_files.items()
            if (snapshot, path) not in self._requested_paths
        ]
        self._requested_paths.update((snapshot, file.path) for snapshot, file in files)
        return files

    def is_pending(self, readers: Readers, now: float, awaits_slow: bool = True) -> bool:
        """Return whether a fingerprint that may change a verdict is still expected. This starts the timeouts.

        The leader's copy takes the place of a second one that a pool lacks, or whose report is no longer expected.
        """
        is_pending = False
        for worker, snapshots in self._awaited_snapshots.items():
            if not ((is_required := self._has_unverified_split(worker, readers)) or snapshots):
                self.wait_start_times.pop(worker, None)
                continue
            timeout = self._straggler_timeout if is_required else self._report_timeout
            end_time = self.wait_start_times.setdefault(worker, now) + timeout
            if worker.is_usable and now < min(end_time, worker.contact_time + self._report_timeout):
                is_pending |= is_required or awaits_slow or not worker.is_slow
                continue
            for (snapshot, comparison), holding in zip(self.comparisons.items(), self._holdings[worker], strict=True):
                comparison.require_leader_fingerprints(holding.files or () if snapshot in snapshots else ())
        pool = {worker.name for worker in self._holdings if worker.shard is None}
        for comparison in () if is_pending else self.comparisons.values():
            comparison.require_leader_fingerprints(f for f, name in comparison.unpaired_files.items() if name in pool)
            comparison.unpaired_files.clear()
        return is_pending or any(comparison.is_pending for comparison in self.comparisons.values())

    def discard_unverified_parts(self, readers: Readers, now: float) -> list[int]:
        """Return the splits of the workers whose counted copies cannot be compared. The request must be repeated."""
        workers = [worker for worker in self.counted_splits if self._has_unverified_split(worker, readers)]
        for worker in workers:
            if now >= self.wait_start_times.get(worker, now) + self._straggler_timeout:
                worker.error = _describe_timeout(worker)
        return [index for worker in workers for index in self.counted_splits[worker]]

    def find_replaced_snapshots(self, worker: Worker, holdings: list[Holding], table: SplitTable) -> set[str]:
        """Return those in which `holdings` lack a copy that `worker` may have loaded, but has not fingerprinted."""
        snapshots = set()
        for age, (old, new) in enumerate(zip(self._holdings.get(worker, ()), holdings, strict=False)):
            comparison = self.comparisons[snapshot := table.snapshots[age]]
            files = set(old.files or ()).difference(new.files or ()) if old.digest != new.digest else ()
            for file in (file for file in files if not comparison.has_fingerprint(worker.name, file)):
                for index in _find_file_splits(table, age, file.path, file.byte_count):
                    is_allocated = index in worker.primaries or index in worker.attempted_backups
                    if is_allocated or table.records[index].worker == worker.name:
                        snapshots.add(snapshot)
        return snapshots

    def _has_unverified_split(self, worker: Worker, readers: Readers) -> bool:
        """Return whether a counted copy lacks its fingerprint, although there is something to compare it with."""
        table, verified, comparisons = readers.table, self._verified_splits[worker], self.comparisons.values()
        awaited = self._awaited_snapshots[worker]
        if not awaited and not any(item.has_manifest or worker.name in item.unread_paths for item in comparisons):
            return False
        for index in set(self.counted_splits.get(worker, ())) - verified:
            snapshot, files = table.snapshots[age := table.get_age(index)], table.get_split(index).files
            comparison, is_shared = self.comparisons[snapshot], self._holdings[worker][age].files is None
            if is_shared:
                if comparison.has_manifest and not all(comparison.has_fingerprint(worker.name, f) for f in files):
                    return True
            elif snapshot in awaited or any(f.path in comparison.unread_paths.get(worker.name, ()) for f in files):
                has_reference = comparison.has_manifest or (worker.shard is None and comparison.is_listed(files[0]))
                if has_reference or sum(bool(volume.workers) for volume in readers.get_volumes(index)) > 1:
                    return True
                continue
            verified.add(index)
        return False

    def _restrict_worker(self, worker: Worker, table: SplitTable | None) -> None:
        worker.holdings, worker.rejected_copies = list(self._holdings[worker]), {}
        for age, (comparison, holding) in enumerate(zip(self.comparisons.values(), worker.holdings, strict=True)):
            if comparison.verdicts and holding.files and (causes := comparison.find_rejections(worker.name)):
                worker.rejected_copies[age] = {f: causes[f.path] for f in holding.files if f.path in causes}
                files = [file for file in holding.files if file.path not in causes]
                digest = compute_digest(encode_value((holding.digest, sorted(causes))))
                # Without the marker, the remaining files are not taken for a whole shard.
                worker.holdings[age] = replace(holding, files=files, is_marked=False, digest=digest)
                if table is not None:
                    offset, file_splits = table.offsets[age], table.tables[age].file_splits
                    indices = [offset + index for path in causes for index in file_splits.get(path, ())]
                    worker.cached_keys.difference_update(table.get_keys(indices).tolist())


def _find_file_splits(table: SplitTable, age: int, path: str, byte_count: int) -> list[int]:
    indices = (table.offsets[age] + index for index in table.tables[age].file_splits.get(path, ()))
    return [i for i in indices if any((f.path, f.byte_count) == (path, byte_count) for f in table.get_split(i).files)]


def _describe_timeout(worker: Worker) -> str:
    return f"worker {worker.name!r} has not reported the fingerprints of its files"
