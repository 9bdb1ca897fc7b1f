"""A state machine whose shards are only on the workers' disks, and whose workers' messages a test writes."""

from collections import defaultdict
from types import SimpleNamespace
from typing import NamedTuple

from detnewton.control.shard_seals import add_hashes, build_seal, has_same_files
from detnewton.control.state import Origin
from detnewton.formats.fingerprints import get_byte_count
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.nodes.coordinator.inputs.shard_listings import collect_listings
from detnewton.training.retrain.instructions import Reseal, SaveHashes
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import ListingReport, WorkerIdentity
from detnewton.training.scheduler.messages import FileInventory, FingerprintReport, Inventory, SnapshotFingerprints
from detnewton.training.scheduler.planning import Planner

TIMING = TimingSettings()
CURRENT = {"s/new-0": "paged:100:a", "s/new-1": "paged:100:b"}
STALE = {"s/old-0": "paged:100:c", "s/old-1": "paged:100:d"}
FIRST = {"s/new-0": "paged:100:a"}
LARGE = {"large/0": "paged:9900:e"}


def build_retrain(origin, request_revision):
    attempt = SimpleNamespace(number=request_revision, origin=origin)
    return SimpleNamespace(attempt=attempt, request_revision=request_revision)


REQUEST = build_retrain(Origin.REQUEST, 1)
"""A retrain that has it again continues the same request, as after a failover."""
LATER_REQUEST = build_retrain(Origin.REQUEST, 5)
LATER_DUE_TIME = build_retrain(Origin.SCHEDULE, 5)


class Disk(NamedTuple):
    fingerprints: dict
    is_marked: bool = True
    reported: dict | None = None
    """The fingerprints that the worker has computed so far, if not all."""
    change_time: int = 0
    has_schema: bool = False
    """Its inventory's columns rest on its files."""

    @property
    def shard(self):
        return next(iter(self.fingerprints), "s").partition("/")[0]

    def list_files(self):
        return [
            FileEntry(0, self.shard, path, get_byte_count(item), False, item, change_time_ns=self.change_time)
            for path, item in self.fingerprints.items()
        ]


class PrivateDiskRetrain:
    """For the shard `s` with `fields`, and the shard `large` with 99% of the rows. It seals as `ShardSealWatcher` does.

    The workers `s` and `large` are designated, one whose name starts with `pool` is a pool's, and others are standbys.
    The workers of `disks` are connected before the first seal.
    """

    def __init__(
        self,
        stored=None,
        large_files=LARGE,
        is_large_exact=True,
        catalog_digest="catalog",
        context=REQUEST,
        disks=None,
        **fields,
    ):
        shards = [
            ShardExpectation(age=0, shard="large", size=SplitSize(990, 990.0), is_upper_bound=not is_large_exact),
            ShardExpectation(age=0, shard="s", size=SplitSize(10, 10.0), **fields),
        ]
        self._catalog = SnapshotManifest.from_shards(snapshot="hour", shards=shards, digest=catalog_digest)
        self._context, self._planner, self.now = context, Planner(), 0.0
        self.paused_workers = set()
        """They answer no request for a listing."""
        disks = ({"large": large_files} if large_files else {}) | (disks or {})
        self._disks = {name: Disk(files) for name, files in disks.items()}
        self._inventories = dict(self._disks)
        self._identities = {name: WorkerIdentity(name, "site", disk.shard) for name, disk in self._disks.items()}
        is_current = stored and stored.request_revision == context.request_revision
        self.stored = stored if is_current else self._list_shards(stored)
        self._start_machine()

    def connect_worker(self, name, shard="s", **fields):
        self._identities[name] = WorkerIdentity(name, "site", None if name.startswith("pool") else shard, **fields)
        self.members.connect_worker(self._identities[name], self.now)

    def disconnect_worker(self, name):
        self._identities.pop(name, None)
        self.members.disconnect_worker(name)

    def set_files(self, name, fingerprints, *, is_listed=True, **options):
        """Unless it `is_listed`, the change shows only in a requested listing, or in the worker's next inventory."""
        disk = self._disks[name] = Disk(fingerprints, **options)
        if is_listed:
            if name not in self._identities:
                self.connect_worker(name, disk.shard)
            self._send_inventory(name, disk)

    def advance_time(self, seconds=1.0):
        for _ in range(20):
            self.now += seconds / 20
            for instruction in list(iter(lambda: self.machine.poll(self.now), None)):
                if isinstance(instruction, SaveHashes):
                    self.stored = add_hashes(self.stored, instruction.hashes)
                elif isinstance(instruction, Reseal):
                    previous, self.stored = self.stored, self._list_shards(self.stored)
                    if not has_same_files(previous, self.stored):
                        self._start_machine()
                        break
        return self.members.supervisor

    def get_file_splits(self):
        """Return the indices of the planned splits by path."""
        indices = defaultdict(list)
        for index, record in enumerate(self.members.supervisor.table.records):
            for file in record.split.files if record.split else ():
                indices[file.path].append(index)
        return indices

    def get_readers(self, seconds=2.0, prefix="s/"):
        """Return the readers' names for each planned path, after `seconds`."""
        readers = self.advance_time(seconds).scheduler.readers
        return {
            path: sorted(worker.name for worker in readers.iterate_readers(indices[0]))
            for path, indices in self.get_file_splits().items()
            if path.startswith(prefix)
        }

    def get_error(self):
        return " ".join(self.machine.get_progress(self.now).shard_errors.values())

    def _list_shards(self, previous):
        identities = [identity for identity in self._identities.values() if identity.is_designated]
        reports = {
            name: ListingReport(name, "id", {"hour": disk.list_files()} if disk.is_marked else {})
            for name, disk in self._disks.items()
            if name not in self.paused_workers
        }
        fresh = collect_listings({"hour": set(self._catalog.worker_shards)}, identities, reports)
        return build_seal(self._context, [self._catalog], previous, fresh)

    def _start_machine(self):
        start = RetrainStart(
            retrain_id="id",
            spec=RetrainSpec(snapshot="hour", manifest=[], settings=TrainingSettings()),
            window=Window(catalogs=[self._catalog], feature_names=["x"]),
            epoch=1,
            shard_listings=self.stored.listings,
        )
        self.machine = RetrainMachine(start, TIMING, self._planner, 2, self.now)
        self.members = self.machine.members
        for name, identity in self._identities.items():
            self.members.connect_worker(identity, self.now)
            if name in self._inventories:
                self._send_inventory(
                    name, self._inventories[name] if name in self.paused_workers else self._disks[name]
                )

    def _send_inventory(self, name, disk):
        self._inventories[name], digest = disk, str((disk.fingerprints, disk.is_marked, disk.change_time))
        inventory = Inventory(
            retrain_id="id",
            assignment_number=self.machine.assignment.number,
            worker=name,
            file_inventories=[FileInventory.pack_files(disk.list_files(), disk.is_marked, digest)],
            schema_paths=list(disk.fingerprints) * disk.has_schema,
        )
        self.members.handle_message(inventory, self.now)
        report = SnapshotFingerprints(digest, disk.fingerprints if disk.reported is None else disk.reported)
        message = FingerprintReport(retrain_id="id", worker=name, snapshots={"hour": report})
        self.members.handle_message(message, self.now)
