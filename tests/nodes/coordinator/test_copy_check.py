"""Which copies the leader lets a worker use, and what it waits for. In memory."""

import pytest
from msgspec.structs import replace

from detnewton.formats.fingerprints import combine_fingerprints, get_byte_count
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.training.retrain.availability import SplitStatus
from detnewton.training.retrain.copies import MAX_ROOT_BYTE_COUNT
from detnewton.training.retrain.instructions import Allocate, Fingerprint, Finish, Reply
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import WorkerIdentity
from detnewton.training.scheduler.holders import RootHash
from detnewton.training.scheduler.messages import (
    FileInventory,
    FingerprintReport,
    Inventory,
    SnapshotFingerprints,
    SplitFailure,
    WorkerProgress,
    compute_split_key,
)
from detnewton.training.scheduler.planning import Planner

FILE = FileEntry(0, "part", "part.parquet", 100, False, "1", change_time_ns=1)
COPY = replace(FILE, change_time_ns=2)
VALID, STALE = "paged:100:valid", "paged:100:stale"
TIMING = TimingSettings()


class Retrain:
    """A state machine for a snapshot of one file."""

    def __init__(self, root_file=FILE, manifest=None, planner=None, feature_names=("x",), block_list=""):
        shard = ShardExpectation(
            age=0,
            shard=FILE.shard,
            files=root_file and [root_file],
            size=SplitSize(10, 10.0),
            is_upper_bound=False,
            file_fingerprints=manifest and {FILE.path: manifest},
        )
        catalog = self.manifest = SnapshotManifest.from_shards(
            snapshot="hour",
            shards=[shard],
            digest=str((root_file, manifest)),
            block_lists={manifest: block_list} if block_list else {},
        )
        window = Window(catalogs=[catalog], feature_names=feature_names and list(feature_names))
        spec = RetrainSpec(snapshot="hour", manifest=[], settings=TrainingSettings())
        self.planner, self.now, self.instructions = planner or Planner(), 0.0, []
        start = RetrainStart(
            retrain_id="id",
            spec=spec,
            window=window,
            epoch=1,
        )
        self.machine = RetrainMachine(start, TIMING, self.planner, 2, 0.0)
        self.members, self._digests = self.machine.members, {}

    def add_worker(self, name, file=COPY, shard=None, is_marked=True, is_root_path=False, **fields):
        self._digests[name] = str((file, is_marked))
        file_inventory = (
            FileInventory.pack_files([file], is_marked, self._digests[name], is_root_path) if file else FileInventory()
        )
        self.members.connect_worker(WorkerIdentity(name, "site", shard, has_designation=bool(shard)), self.now)
        number = self.machine.assignment.number
        inventory = Inventory(
            retrain_id="id", assignment_number=number, worker=name, file_inventories=[file_inventory], **fields
        )
        self.members.handle_message(inventory, self.now)

    def send_report(self, name, fingerprint="", **fields):
        item = SnapshotFingerprints(self._digests[name], {FILE.path: fingerprint} if fingerprint else {}, **fields)
        self.members.handle_message(FingerprintReport(retrain_id="id", worker=name, snapshots={"hour": item}), self.now)

    def add_holders(self, **fingerprints):
        for name, fingerprint in fingerprints.items():
            self.add_worker(name, replace(COPY, byte_count=get_byte_count(fingerprint)))
            self.send_report(name, fingerprint)

    def set_root_fingerprint(self, fingerprint, error="", is_stalled=False):
        [file] = self.manifest.file_entries
        assert Fingerprint([("hour", file)]) in self.advance_time()
        self.machine.set_file_fingerprints({("hour", file): RootHash(fingerprint, error, is_stalled)})

    def advance_time(self, seconds=1.0):
        """Return every instruction so far."""
        for _ in range(20):
            self.now += seconds / 20
            self.instructions += iter(lambda: self.machine.poll(self.now), None)
        return self.instructions

    def list_instructions(self, instruction_type):
        return [item for item in self.advance_time() if isinstance(item, instruction_type)]

    def list_readers(self):
        self.advance_time()
        supervisor = self.members.supervisor
        return sorted(worker.name for worker in supervisor.scheduler.readers.iterate_readers(0)) if supervisor else []

    def list_tasks(self):
        allocations = (allocation for item in self.list_instructions(Allocate) for allocation in item.allocations)
        return {(item.worker, task.fingerprint_digest) for item in allocations for task in item.tasks}

    def list_rejections(self):
        return [reply.reason for item in self.list_instructions(Reply) for reply in item.replies]

    def get_error(self):
        self.advance_time()
        return " ".join(self.machine.get_progress(self.now).shard_errors.values())


def test_equal_copies_count_only_once_they_equal_the_roots_file():
    retrain = Retrain()
    retrain.add_holders(a=STALE, b=STALE)
    assert not retrain.list_tasks() and "fingerprints of a, b" in retrain.machine.get_progress(retrain.now).reason
    retrain.set_root_fingerprint(VALID)
    assert not retrain.list_tasks() and "differs from the leader's" in retrain.get_error()
    retrain.send_report("b", VALID)
    assert retrain.list_tasks() == {("b", combine_fingerprints([VALID]))} and retrain.list_readers() == ["b"]


def test_unreadable_root_file_never_leaves_the_decision_to_the_copies():
    retrain = Retrain()
    retrain.add_holders(a=STALE, b=STALE)
    retrain.set_root_fingerprint("", "file part.parquet: Input/output error")
    retrain.advance_time(2 * TIMING.straggler_timeout_seconds)
    assert not retrain.list_tasks() and "the leader cannot read" in retrain.get_error()
    retrain.set_root_fingerprint(STALE)
    assert retrain.list_readers() == ["a", "b"]


def test_cached_rows_of_a_rejected_copy_are_not_allocated():
    retrain = Retrain(manifest=VALID)
    retrain.add_holders(a=VALID)
    key = compute_split_key("hour", retrain.list_instructions(Allocate)[0].allocations[0].tasks[0].split)
    retrain = Retrain(manifest=VALID, planner=retrain.planner)
    retrain.add_worker("b", cached_keys=[key])
    retrain.send_report("b", STALE)
    assert not retrain.list_tasks() and "the manifest's fingerprint" in retrain.get_error()


@pytest.mark.parametrize("root_file", [FILE, None])
@pytest.mark.parametrize("stale", [STALE, "paged:101:stale"])
def test_manifest_decides_without_a_read_by_the_leader(root_file, stale):
    retrain = Retrain(root_file, VALID)
    retrain.add_holders(a=stale, b=VALID)
    assert retrain.list_readers() == ["b"] and not retrain.list_instructions(Fingerprint | Finish)


def test_copy_that_is_unreadable_or_still_being_written_does_not_invalidate_another():
    retrain = Retrain(None, VALID)
    retrain.add_holders(a=VALID)
    retrain.add_worker("b", replace(COPY, byte_count=50), is_marked=False)
    retrain.add_worker("c")
    retrain.send_report("c", errors={FILE.path: "Input/output error"})
    assert retrain.list_readers() == ["a"]


@pytest.mark.parametrize("is_stalled", [True, False])
@pytest.mark.parametrize("source", ["worker", "unlisted worker", "leader"])
def test_stalled_read_is_awaited_as_silent_and_a_failed_one_is_not(source, is_stalled):
    retrain = Retrain(None if source == "unlisted worker" else FILE, None if source == "leader" else VALID)
    retrain.add_worker("a", shard=FILE.shard if source == "unlisted worker" else None)
    if source == "leader":
        retrain.send_report("a", VALID)
        retrain.set_root_fingerprint("", "no result", is_stalled)
    else:
        retrain.send_report("a", errors={FILE.path: "no result"}, stalled_paths=[FILE.path] * is_stalled)
    assert not retrain.list_tasks() and "no result" in retrain.get_error()
    [status] = retrain.members.supervisor.assess_request(retrain.now).statuses
    assert status == (SplitStatus.SILENT if is_stalled else SplitStatus.UNAVAILABLE)

    retrain.send_report("a", VALID)
    if source == "leader":
        retrain.set_root_fingerprint(VALID)
    assert retrain.list_readers() == ["a"]


def test_stalled_copy_does_not_delay_the_others():
    retrain = Retrain(None, VALID)
    retrain.add_holders(a=VALID)
    retrain.add_worker("b")
    retrain.send_report("b", errors={FILE.path: "no result"}, stalled_paths=[FILE.path])
    assert retrain.list_readers() == ["a"]


def test_feature_names_of_a_rejected_copy_do_not_count():
    retrain = Retrain(manifest=VALID, feature_names=None)
    retrain.add_worker("a", feature_names=["old"], schema_paths=[FILE.path])
    retrain.send_report("a", STALE)
    retrain.advance_time()
    retrain.add_worker("b", feature_names=["new"], schema_paths=[FILE.path])
    retrain.send_report("b", VALID)
    assert retrain.list_tasks() and b"new" in retrain.members.supervisor.collector.request.columns


@pytest.mark.parametrize(("file", "is_root_path"), [(FILE, True), (FILE, False), (COPY, True)])
def test_only_the_configured_path_with_the_leaders_change_times_is_the_root(file, is_root_path):
    retrain, is_root = Retrain(), file is FILE and is_root_path
    retrain.add_worker("a", file, FILE.shard, is_root_path=is_root_path)
    assert retrain.list_tasks() == ({("a", 0)} if is_root else set())
    assert bool(retrain.list_instructions(Fingerprint)) != is_root
    assert not retrain.list_rejections()


def test_fingerprints_of_the_root_are_computed_once_for_a_leader():
    retrain = Retrain()
    retrain.add_worker("a")
    retrain.send_report("a", VALID)
    retrain.set_root_fingerprint(VALID)
    for root_file in (FILE, replace(FILE, change_time_ns=3)):
        retrain = Retrain(root_file, planner=retrain.planner)
        retrain.add_worker("a")
        retrain.send_report("a", VALID)
        assert not retrain.list_rejections() and bool(retrain.list_instructions(Fingerprint)) == (root_file != FILE)
        assert retrain.list_readers() == ["a"] * (root_file == FILE)


@pytest.mark.parametrize("has_root_reader", [False, True])
def test_more_than_the_leader_may_hash_needs_a_manifest_or_a_reader_of_the_root(has_root_reader):
    retrain = Retrain(file := replace(FILE, byte_count=MAX_ROOT_BYTE_COUNT + 1))
    retrain.add_worker("a", file)
    if has_root_reader:
        retrain.add_worker("b", None)
    reasons = [item.outcome.reason for item in retrain.list_instructions(Finish)]
    assert ["detnewton manifest" in reason for reason in reasons] == [True] * (not has_root_reader)
    assert retrain.list_tasks() == ({("b", 0)} if has_root_reader else set())
    assert not retrain.list_instructions(Fingerprint)


@pytest.mark.parametrize("has_frozen_holder", [False, True])
def test_only_reported_copy_is_compared_with_the_roots_file(has_frozen_holder):
    retrain = Retrain()
    retrain.add_holders(a=STALE)
    if has_frozen_holder:
        retrain.add_worker("b")
    retrain.set_root_fingerprint(VALID)
    retrain.advance_time(2 * TIMING.straggler_timeout_seconds)
    assert retrain.list_tasks() == ({("b", combine_fingerprints([VALID]))} if has_frozen_holder else set())
    assert retrain.list_readers() == ["b"] * has_frozen_holder
    assert has_frozen_holder or "worker 'a' differs from the leader's" in retrain.get_error()


@pytest.mark.parametrize("is_report_first", [False, True])
def test_copy_that_a_load_has_found_stale_is_untried_once_it_is_repaired(is_report_first):
    retrain = Retrain(manifest=VALID)
    retrain.add_worker("a")
    allocation = retrain.list_instructions(Allocate)[0].allocations[0]
    failure = SplitFailure(message="mismatch", is_input_error=False, attempt=allocation.tasks[0].attempt)
    progress = WorkerProgress(
        retrain_id="id", worker="a", request_digest=allocation.request_digest, failures={0: failure}
    )
    events = [lambda: retrain.send_report("a", STALE), lambda: retrain.members.handle_message(progress, retrain.now)]
    for send_event in events if is_report_first else reversed(events):
        send_event()
        retrain.advance_time(0.1)
    assert not retrain.list_readers() and "worker 'a' differs from the manifest's" in retrain.get_error()
    retrain.send_report("a", VALID)
    assert retrain.list_readers() == ["a"] and not retrain.members.supervisor.scheduler.readers.is_suspected(0)


@pytest.mark.parametrize("fingerprints", [{"a": VALID, "b": STALE}, {"b": STALE}])
def test_rejected_copy_stays_rejected_in_the_next_retrain(fingerprints):
    retrain = Retrain()
    retrain.add_holders(a=VALID, b=STALE)
    retrain.set_root_fingerprint(VALID)
    assert retrain.list_readers() == ["a"]
    retrain = Retrain(planner=retrain.planner)
    retrain.add_holders(**fingerprints)
    assert retrain.list_readers() == sorted(fingerprints.keys() - {"b"})
    assert {name for name, _ in retrain.list_tasks()} == fingerprints.keys() - {"b"}


@pytest.mark.parametrize("manifest", [None, VALID])
@pytest.mark.parametrize("obstacle", ["none", "unreadable", "schema", "input_error"])
def test_copy_is_allocated_without_a_report_unless_no_load_can_verify_what_it_states(manifest, obstacle):
    retrain = Retrain(manifest=manifest)
    retrain.add_worker("a", schema_paths=[FILE.path] * (obstacle == "schema"), is_input_error=obstacle == "input_error")
    if obstacle == "unreadable":
        retrain.send_report("a", errors={FILE.path: "Input/output error"})
    if manifest is None:
        assert not retrain.list_tasks()
        retrain.set_root_fingerprint(VALID)
    retrain.advance_time(2 * TIMING.straggler_timeout_seconds)
    assert bool(retrain.list_tasks()) == (obstacle == "none")
    retrain.send_report("a", VALID)
    assert retrain.list_tasks() == {("a", combine_fingerprints([VALID]))}
    assert list(retrain.list_instructions(Allocate)[-1].allocations[0].fingerprints.values()) == [[VALID]]


def test_footer_verifies_the_feature_names_and_the_task_has_the_block_list():
    row_region, footer_region = "10:0:1:" + "a" * 16, "0:0:1:" + "b" * 16
    retrain = Retrain(manifest=VALID, feature_names=None, block_list=f"{row_region} {footer_region}")
    for name, footer in ("old", "0:0:1:" + "c" * 16), ("new", footer_region):
        retrain.add_worker(name, feature_names=[name], schema_paths=[FILE.path])
        retrain.send_report(name, footers={FILE.path: footer})
        assert bool(retrain.list_tasks()) == (name == "new")
    assert retrain.list_readers() == ["new"] and b"new" in retrain.members.supervisor.collector.request.columns
    allocation = retrain.list_instructions(Allocate)[0].allocations[0]
    assert allocation.fingerprints == {allocation.tasks[0].key: [f"{VALID} {row_region} {footer_region}"]}


def test_sequential_fingerprint_of_a_manifest_is_compared_with_that_kind():
    retrain = Retrain(manifest="100:a")
    for name in "a", "b":
        retrain.add_worker(name)
        retrain.send_report(name, VALID, sequential_files={FILE.path: f"100:{name}"})
    assert retrain.list_readers() == ["a"]
