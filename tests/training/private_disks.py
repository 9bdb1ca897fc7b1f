"""A state machine whose shards are only on the workers' disks, and whose workers' messages a test writes."""

from detnewton.formats.fingerprints import get_byte_count
from detnewton.formats.registrations import RegistrationContext
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.training.retrain.instructions import Reply, SaveRegistrations
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import RejectionReason, WorkerIdentity
from detnewton.training.scheduler.messages import (
    FileInventory,
    FingerprintReport,
    Inventory,
    ShardFingerprints,
    SnapshotFingerprints,
)
from detnewton.training.scheduler.planning import Planner

TIMING = TimingSettings()
CURRENT = {"s/new-0": "paged:100:a", "s/new-1": "paged:100:b"}
STALE = {"s/old-0": "paged:100:c", "s/old-1": "paged:100:d"}
FIRST = {"s/new-0": "paged:100:a"}
LARGE = {"large/0": "paged:9900:e"}
REQUEST = RegistrationContext(request_revision=1, is_operator_request=True)
"""A retrain that has it again continues the same request, as after a failover."""
LATER_REQUEST = RegistrationContext(request_revision=5, is_operator_request=True)
LATER_DUE_TIME = RegistrationContext(request_revision=5)
TRUSTING = RegistrationContext(request_revision=1, trusts_unverified_copies=True)


class PrivateDiskRetrain:
    """For the shard `s` with `fields`, and the shard `large` with 99% of the rows.

    The workers `s` and `large` are designated, one whose name starts with `pool` is a pool's, and others are standbys.
    """

    def __init__(
        self, stored=None, large_files=LARGE, is_large_exact=True, catalog_digest="catalog", context=REQUEST, **fields
    ):
        shards = [
            ShardExpectation(age=0, shard="large", size=SplitSize(990, 990.0), is_upper_bound=not is_large_exact),
            ShardExpectation(age=0, shard="s", size=SplitSize(10, 10.0), **fields),
        ]
        window = Window(
            catalogs=[SnapshotManifest.from_shards(snapshot="hour", shards=shards, digest=catalog_digest)],
            feature_names=["x"],
        )
        spec = RetrainSpec(snapshot="hour", manifest=[], settings=TrainingSettings())
        start = RetrainStart(
            retrain_id="id", spec=spec, window=window, epoch=1, registrations=stored or {}, registration_context=context
        )
        self.machine, self.now = RetrainMachine(start, TIMING, Planner(), 2, 0.0), 0.0
        self.members = self.machine.members
        self.stored = dict(stored or {})
        self.paused_workers = set()
        """They answer no request for a new listing."""
        self._disks, self._requests = {}, {}
        if large_files:
            self.set_files("large", large_files)

    def connect_worker(self, name, shard="s", **fields):
        identity = WorkerIdentity(name, "site", None if name.startswith("pool") else shard, **fields)
        self.members.connect_worker(identity, self.now)

    def set_files(self, name, fingerprints, *, is_listed=True, **options):
        """Unless it `is_listed`, the change shows only in the worker's next listing."""
        self._disks[name] = fingerprints, options
        if name not in self.members.workers or (is_listed and not self.members.workers[name].is_connected):
            self.connect_worker(name, next(iter(fingerprints), "s").partition("/")[0])
        if is_listed:
            self._send_listing(name, fingerprints, **options)

    def advance_time(self, seconds=1.0):
        for _ in range(20):
            self.now += seconds / 20
            for instruction in list(iter(lambda: self.machine.poll(self.now), None)):
                if isinstance(instruction, SaveRegistrations):
                    self.stored.update((item.snapshot, item) for item in instruction.registrations)
                for reply in instruction.replies if isinstance(instruction, Reply) else ():
                    if reply.reason is RejectionReason.OUTDATED_LISTING and reply.worker not in self.paused_workers:
                        self._requests[reply.worker], (fingerprints, options) = reply.detail, self._disks[reply.worker]
                        self._send_listing(reply.worker, fingerprints, **options)
        return self.members.supervisor

    def get_readers(self, seconds=2.0, prefix="s/"):
        """Return the readers' names for each planned path, after `seconds`."""
        supervisor = self.advance_time(seconds)
        return {
            path: sorted(worker.name for worker in supervisor.scheduler.readers.iterate_readers(indices[0]))
            for path, indices in supervisor.table.tables[0].file_splits.items()
            if path.startswith(prefix)
        }

    def get_error(self):
        return " ".join(self.machine.get_progress(self.now).shard_errors.values())

    def list_awaited_names(self):
        return sorted(self.members.copies.list_awaited_names(self.now))

    def _send_listing(
        self, name, fingerprints, is_marked=True, is_repeated=False, report=None, shard_fingerprint="", change_time=0
    ):
        shard, digest = next(iter(fingerprints), "s").partition("/")[0], str((fingerprints, is_marked, change_time))
        files = [FileEntry(0, shard, path, get_byte_count(item), False, item) for path, item in fingerprints.items()]
        inventory = Inventory(
            retrain_id="id",
            assignment_number=self.machine.assignment.number,
            worker=name,
            file_inventories=[FileInventory(files, is_marked, digest)],
            repeated_snapshots=["hour"] * is_repeated,
            listing_request=self._requests.get(name, ""),
        )
        self.members.handle_message(inventory, self.now)
        report = report or ShardFingerprints(fingerprints, shard_fingerprint, len(files) * bool(shard_fingerprint))
        snapshots = {"hour": SnapshotFingerprints(digest, str(report), {shard: report})}
        self.members.handle_message(FingerprintReport(retrain_id="id", worker=name, snapshots=snapshots), self.now)
