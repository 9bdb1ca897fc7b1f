"""The workers' copies of one snapshot, and the verification of each shard.

A copy matches its fingerprint source, or is absent.
"""

from collections import ChainMap, defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from detnewton.formats.block_lists import select_regions
from detnewton.formats.content_digests import WorkerFingerprints
from detnewton.formats.fingerprints import get_byte_count
from detnewton.formats.registrations import needs_registration
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry, Split
from detnewton.training.scheduler.messages import FileInventory, ShardFingerprints, SnapshotFingerprints
from detnewton.training.scheduler.readers import list_shard_names
from detnewton.training.scheduler.registry import ShardRegistry
from detnewton.training.scheduler.shard_verification import RootHash, ShardCopy, ShardVerification, ShardVerifier
from detnewton.training.scheduler.snapshot_table import SnapshotTable
from detnewton.training.scheduler.workers import Worker

_NO_REPORT = ShardFingerprints({})
_NO_VERIFICATION = ShardVerification()


class SnapshotComparison:
    """For one retrain. It compares a shard again when something about it has changed."""

    def __init__(
        self, catalog: SnapshotManifest, root_hashes: dict[FileEntry, RootHash], registry: ShardRegistry
    ) -> None:
        """`root_hashes` are the leader's successful results. They outlive the retrain."""
        self.catalog = catalog
        self.registry = registry
        self.root_hashes = root_hashes
        self.verifications: dict[str, ShardVerification] = {}
        """By shard, if it has or had a copy, a registration or a designated worker."""
        self.file_inventories: dict[Worker, FileInventory] = {}
        """As reported, of the workers that have copies."""
        self.reports: dict[Worker, SnapshotFingerprints] = {}
        self.root_readers: dict[Worker, FileInventory] = {}
        """The workers whose files are those that the leader has listed. They need no fingerprints."""
        self.schema_paths: dict[Worker, list[str]] = {}
        """Of the inventories, if this is the newest snapshot."""
        self._root_failures: dict[FileEntry, RootHash] = {}
        self._listing_digests: dict[Worker, str] = {}
        self._shards = catalog.shards_by_name
        self._copies: dict[str, dict[Worker, list[FileEntry]]] = defaultdict(dict)
        self._designated_workers: dict[str, set[Worker]] = defaultdict(set)
        """`_copies` and `_designated_workers` are by shard."""
        self._root_files: dict[str, dict[str, FileEntry]] = {}
        self._changed_shards = set(registry.registrations)
        self._workers: set[Worker] = set()
        self._worker_shards = set() if catalog.is_listed else {s.shard for s in catalog.shards if needs_registration(s)}

    def set_file_inventory(self, worker: Worker, file_inventory: FileInventory, is_repeated: bool) -> None:
        """`is_repeated` means that the snapshot is in `Inventory.repeated_snapshots`."""
        if file_inventory.files is None and worker not in self.file_inventories:  # It changes no shard's copies.
            self.root_readers[worker] = file_inventory
            self._changed_shards.update(self.registry.undecided_losses)
            return
        self.revisit_worker(worker)
        self._listing_digests[worker] = file_inventory.digest if file_inventory.is_marked and not is_repeated else ""
        if self.file_inventories.get(worker) == file_inventory:
            return
        for name in self._list_held_shards(worker):
            del self._copies[name][worker]
        for mapping in (self.file_inventories, self.reports, self.root_readers):
            mapping.pop(worker, None)
        if file_inventory.files is None or (
            file_inventory.is_root_path and all(map(self._is_root_file, file_inventory.files))
        ):
            self.root_readers[worker] = file_inventory
            return
        self.file_inventories[worker] = file_inventory
        for file in file_inventory.files:
            self._copies[file.shard].setdefault(worker, []).append(file)
        self.revisit_worker(worker)

    def get_listing_digest(self, worker: Worker) -> str:
        """Return `ShardCopy.listing_digest`."""
        return self._listing_digests.get(worker, "")

    def set_report(self, worker: Worker, report: SnapshotFingerprints) -> None:
        if (old := self.reports.get(worker)) is None or old.digest != report.digest:
            self.reports[worker] = report
            names = {*(report.shards or ()), *((old and old.shards) or ())}
            self._changed_shards |= names & self._list_held_shards(worker)

    def revisit_worker(self, worker: Worker) -> None:
        """Compare its shards again."""
        self._workers.add(worker)
        self._changed_shards |= self._list_held_shards(worker) | self.registry.undecided_losses.keys()
        for name in list_shard_names(worker) if worker.is_designated else ():
            if name in self._shards and not self._shards[name].files:
                self._designated_workers[name].add(worker)
                self._changed_shards.add(name)

    def record_request(self, request_revision: int) -> None:
        self.registry.record_request(request_revision)
        self._changed_shards.update(self.registry.registrations)

    def settle_confirmation(self, shard: str, is_confirmed: bool) -> None:
        self.registry.settle_confirmation(shard, is_confirmed)
        self._changed_shards.add(shard)

    def set_root_hash(self, file: FileEntry, root_hash: RootHash) -> None:
        results = self.root_hashes if root_hash.fingerprint else self._root_failures
        if results.get(file) != root_hash:
            results[file] = root_hash
            self._changed_shards.add(file.shard)

    def update_verifications(self) -> set[Worker] | None:
        """Return the workers whose verifications have changed, or None if no shard was compared."""
        names, self._changed_shards, workers = self._changed_shards & self._shards.keys(), set(), set()
        for name in sorted(names):
            old = self.verifications.get(name, _NO_VERIFICATION)
            new = self.verifications[name] = self._verify_sizes(name) or self._verify_shard(name)
            for worker in self._copies[name]:
                has_other_paths = old.verified_paths.get(worker) != new.verified_paths.get(worker)
                if has_other_paths or old.rejections.get(worker) != new.rejections.get(worker):
                    workers.add(worker)
        return workers if names else None

    def get_expected_fingerprint(self, file: FileEntry) -> str:
        """`file` is a table's. An unlisted one keeps the fingerprint that the table was built with."""
        if not ((shard := self._shards.get(file.shard)) and shard.files):
            return file.fingerprint
        return (
            self.verifications[file.shard].expected_fingerprints.get(file.path, "")
            if file.shard in self.verifications
            else ""
        )

    def list_fingerprints(self, worker: Worker, split: Split) -> list[str]:
        """Return the item of `Allocation.fingerprints`."""
        fingerprints = []
        for file in split.files:
            fingerprint = file.fingerprint if worker in self.root_readers else self.get_expected_fingerprint(file)
            block_list = self.catalog.block_lists.get(fingerprint, "")
            if not block_list and file.shard in self.verifications:
                block_list = self.verifications[file.shard].root_block_lists.get(fingerprint, "")
            fingerprints.append(f"{fingerprint} {select_regions(block_list, split)}".rstrip())
        return fingerprints

    def is_verified(self, worker: Worker, file: FileEntry) -> bool:
        verification = self.verifications.get(file.shard)
        is_current = worker in self.reports or (
            self.catalog.has_expected_fingerprints and file.shard not in self._changed_shards
        )
        return verification is not None and is_current and file.path in verification.verified_paths.get(worker, ())

    def find_rejections(self, worker: Worker) -> dict[FileEntry, str]:
        verifications = filter(None, map(self.verifications.get, sorted(self._list_held_shards(worker))))
        return {
            file: cause
            for verification in verifications
            for file, cause in verification.rejections.get(worker, {}).items()
        }

    def is_stalled(self, worker: Worker, file: FileEntry) -> bool:
        return file.shard in self.verifications and (worker, file) in self.verifications[file.shard].stalled_copies

    def get_root_files(self, shard: str) -> dict[str, FileEntry]:
        """Return the files that the leader has listed, by path."""
        if shard not in self._root_files:
            files = self._shards[shard].files if shard in self._shards else None
            self._root_files[shard] = {file.path: file for file in files or ()}
        return self._root_files[shard]

    def list_unlisted_files(self) -> dict[str, dict[str, FileEntry]]:
        """Return, by shard and path, the files that the leader has not listed."""
        return {name: verification.files for name, verification in self.verifications.items() if verification.files}

    def contradicts_table(self, table: SnapshotTable) -> bool:
        """Return whether `table` has other unlisted files. A fingerprint that is awaited contradicts nothing."""
        table_files = list_table_files(table)
        for name, verification in self.verifications.items():
            known = table_files.get(name, {})
            if not (verification.may_lack_files or known.keys() <= verification.files.keys()):
                return True
            for path, file in verification.files.items():
                is_decided = file.fingerprint or path in verification.ambiguous_paths
                if path not in known or (is_decided and file.fingerprint != known[path].fingerprint):
                    return True
        return False

    def list_worker_files(self, table: SnapshotTable, indices: Iterable[int]) -> list[FileEntry]:
        """Return the files of the splits `indices` for which only workers can state the content."""
        names = self._worker_shards
        splits = (table.records[index].split for index in (indices if names else ()))
        return [file for split in splits if split for file in split.files if file.shard in names]

    def is_current(self, file: FileEntry) -> bool:
        """Return whether the shard still has `file`, which is one of `list_worker_files`."""
        verification = self.verifications.get(file.shard, _NO_VERIFICATION)
        known = verification.files.get(file.path)
        return bool(known and known.fingerprint == file.fingerprint and file.path not in verification.deleted_paths)

    def list_worker_fingerprints(self) -> WorkerFingerprints:
        """Return the fingerprints that only workers have stated, whether or not they are confirmed."""
        shards = {}
        for name in self._worker_shards:
            files = self.verifications.get(name, _NO_VERIFICATION).files
            registration = self.registry.registrations.get(name)
            fingerprints = registration.fingerprints if registration else {p: f.fingerprint for p, f in files.items()}
            shards[name] = sorted(fingerprints.items()) if all(fingerprints.values()) else []
        return shards

    def has_other_byte_counts(self, table: SnapshotTable) -> bool:
        """Return whether `table` has the byte count of a root file that contradicts a verified copy."""
        return any(
            item.byte_count != file.byte_count
            for verification in self.verifications.values()
            for path, file in verification.resized_files.items()
            if (split := table.records[table.file_splits[path][0]].split)
            for item in split.files
            if item.path == path
        )

    def list_changed_root_files(self, table: SnapshotTable) -> list[FileEntry]:
        """Return the listed files of `table` that differ from the catalog's."""
        if table.catalog_key == self.catalog.key:
            return []
        splits = (r.split for r in table.records if r.split and table.shards[r.shard_index].is_listed)
        return [
            file for split in splits for file in split.files if self.get_root_files(file.shard).get(file.path) != file
        ]

    def _verify_sizes(self, name: str) -> ShardVerification | None:
        """Return what `_verify_shard` would, in a third of its time, if only the manifest's sizes decide and all match.

        That holds for nearly every shard of a pool with a manifest of hashes.
        """
        shard, verified_paths, files = self._shards[name], {}, {}
        if shard.files or not (self.catalog.has_expected_fingerprints and (manifest := shard.file_fingerprints)):
            return None
        if name in self.registry.registrations or self._designated_workers.get(name):
            return None
        for worker, copies in self._copies[name].items():
            report, inventory = self.reports.get(worker), worker.inventory
            if (
                worker.is_designated
                or (report and name in (report.shards or ()))
                or (inventory and inventory.is_input_error)
            ):
                return None
            for file in copies:
                fingerprint = manifest.get(file.path)
                if not fingerprint or get_byte_count(fingerprint) != file.byte_count:
                    return None
                if file.path in self.schema_paths.get(worker, ()):
                    return None
                if file.path not in files:
                    files[file.path] = replace(file, version="", change_time_ns=0, fingerprint=fingerprint)
            verified_paths[worker] = {file.path for file in copies}
        is_complete = len(files) == len(manifest)
        return ShardVerification(manifest, verified_paths=verified_paths, files=files) if is_complete else None

    def _verify_shard(self, name: str) -> ShardVerification:
        copies, holders = (
            [],
            {worker: list[FileEntry]() for worker in self._designated_workers[name]} | self._copies[name],
        )
        for worker, files in sorted(holders.items(), key=lambda item: item[0].name):
            reports = self.reports[worker].shards if worker in self.reports else None
            report, schema_paths = (reports or {}).get(name, _NO_REPORT), self.schema_paths.get(worker, [])
            inventory = self.file_inventories.get(worker)
            lacks_marker = inventory is not None and not inventory.is_marked
            digest = self.get_listing_digest(worker)
            copies.append(ShardCopy(worker, files, report, digest, schema_paths, lacks_marker))
        verifier = ShardVerifier(self._shards[name], root_files := self.get_root_files(name), copies, self.catalog)
        if root_files:
            return verifier.verify_root_shard(ChainMap(self.root_hashes, self._root_failures))

        def is_standby_unlisted() -> bool:
            workers = (worker for worker in self._workers if worker.is_connected and worker.inventory is None)
            return any(worker.shard is None or name in list_shard_names(worker) for worker in workers)

        return verifier.verify_unlisted_shard(self.registry, self._find_obstacle(name), is_standby_unlisted)

    def _find_obstacle(self, name: str) -> str:
        """Return why no copy of the shard may be used. No timeout applies."""
        workers = sorted(self._designated_workers[name], key=lambda worker: worker.name)
        if len(workers) > 1:
            return (
                f"shard {name!r}: workers {workers[0].name!r} and {workers[1].name!r} are both designated: replace one "
                "credential by one with `--role standby`, then cancel the retrain and submit it again"
            )
        is_unlisted = workers and workers[0].is_connected and workers[0] not in self._listing_digests
        if is_unlisted and needs_registration(self._shards[name]) and not self.registry.get_registration(name):
            return (
                f"shard {name!r}: its designated worker {workers[0].name!r} has not listed its files yet; if its disk "
                "hangs, replace it, or run `detnewton manifest --write` so that hashes verify a standby's copies"
            )
        return ""

    def _is_root_file(self, file: FileEntry) -> bool:
        listed = self.get_root_files(file.shard).get(file.path)
        return listed is not None and listed.identity == file.identity

    def _list_held_shards(self, worker: Worker) -> set[str]:
        return (
            {file.shard for file in self.file_inventories[worker].files or ()}
            if worker in self.file_inventories
            else set()
        )


def list_table_files(table: SnapshotTable) -> dict[str, dict[str, FileEntry]]:
    """Return the result of `SnapshotComparison.list_unlisted_files` that `table` was built from."""
    files: dict[str, dict[str, FileEntry]] = {}
    for record in () if table.is_listed else table.records:
        for file in record.split.files if record.split and not table.shards[record.shard_index].is_listed else ():
            files.setdefault(file.shard, {})[file.path] = file
    return files


def keeps_expected_fingerprints(table: SnapshotTable, previous: SnapshotTable) -> bool:
    """Return whether each unlisted file that had an expected fingerprint in `previous` has the same in `table`."""
    new_files, old_files = (
        {path: file.fingerprint for files in list_table_files(item).values() for path, file in files.items()}
        for item in (table, previous)
    )
    return all(fingerprint in ("", new_files.get(path)) for path, fingerprint in old_files.items())
