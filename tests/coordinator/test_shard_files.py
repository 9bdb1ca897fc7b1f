"""Which files a shard has, and which unverified copies may delay a round. In memory."""

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.data.manifest import StoredManifestEntry, write_manifest
from detnewton.formats.catalog import Catalog, Window
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize, SplitSummary
from detnewton.nodes.coordinator.snapshots import SnapshotInspector
from detnewton.retrain.machine import RetrainMachine, RetrainStart
from detnewton.retrain.messages import WorkerIdentity
from detnewton.scheduler.messages import FingerprintReport, Holding, Inventory, ShardFingerprints, SnapshotFingerprints
from detnewton.scheduler.planning import Planner
from tests.support.known_issues import check_expectation, expect_known_issue

TIMING = TimingSettings()
CURRENT = {"s/new-0": "100:a", "s/new-1": "100:b"}
STALE = {"s/old-0": "100:c", "s/old-1": "100:d"}
FIRST = {"s/new-0": "100:a"}


class Retrain:
    """A state machine for the shard `s` with `fields`, and the shard `large` with 99% of the rows."""

    def __init__(self, large_files=None, is_large_exact=True, has_large_files=True, **fields):
        shards = [
            ShardExpectation(age=0, shard="large", size=SplitSize(990, 990.0), is_upper_bound=not is_large_exact),
            ShardExpectation(age=0, shard="s", size=SplitSize(10, 10.0), **fields),
        ]
        window = Window(catalogs=[Catalog(snapshot="hour", shards=shards, digest="catalog")], feature_names=["x"])
        spec = RetrainSpec(snapshot="hour", manifest=[], settings=TrainingSettings())
        start = RetrainStart(retrain_id="id", spec=spec, window=window, epoch=1)
        self.machine, self.now = RetrainMachine(start, TIMING, Planner(), 2, 0.0), 0.0
        self.members = self.machine.members
        if has_large_files:
            self.set_files("large", large_files or {"large/0": "9900:e"})

    def set_files(self, name, fingerprints, is_marked=True, is_reported=True, shard_fingerprint="", **fields):
        shard = next(iter(fingerprints), "s").partition("/")[0]
        if name not in self.members.workers:
            self.members.connect_worker(WorkerIdentity(name, "site", shard), self.now)
        files = [
            FileEntry(0, shard, path, int(item.partition(":")[0]), False, "1") for path, item in fingerprints.items()
        ]
        holdings, number = [Holding(files, is_marked, str(files))], self.machine.assignment.number
        inventory = Inventory(retrain_id="id", assignment_number=number, worker=name, holdings=holdings, **fields)
        self.members.handle_message(inventory, self.now)
        if is_reported:
            shards = {shard: ShardFingerprints(fingerprints, shard_fingerprint, len(files) * bool(shard_fingerprint))}
            snapshots = {"hour": SnapshotFingerprints(str(files), str(shards), shards)}
            self.members.handle_message(FingerprintReport(retrain_id="id", worker=name, snapshots=snapshots), self.now)

    def advance_time(self, seconds=1.0):
        for _ in range(20):
            self.now += seconds / 20
            list(iter(lambda: self.machine.poll(self.now), None))
        return self.members.supervisor

    def get_readers(self):
        """Return the readers' names for each planned path of the shard `s`."""
        supervisor = self.advance_time()
        return {
            path: sorted(worker.name for worker in supervisor.scheduler.readers.iterate_readers(indices[0]))
            for path, indices in supervisor.table.tables[0].file_splits.items()
            if path.startswith("s/")
        }


@pytest.mark.parametrize("is_upper_bound", [False, True])
def test_unlisted_shard_has_exactly_the_manifests_paths(is_upper_bound):
    retrain = Retrain(file_fingerprints=CURRENT, is_upper_bound=is_upper_bound)
    retrain.set_files("a", STALE)
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    retrain.set_files("b", CURRENT)
    assert retrain.get_readers() == {"s/new-0": ["b"], "s/new-1": ["b"]}
    assert not retrain.members.supervisor.exclusion.split_errors


@pytest.mark.parametrize("is_marked", [False, True])
def test_holder_with_a_file_that_the_manifest_lacks_is_not_used_until_it_matches(is_marked):
    retrain = Retrain(file_fingerprints=CURRENT)
    retrain.set_files("a", CURRENT | {"s/late": "100:f"}, is_marked)
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    assert "s/late" in retrain.machine.get_progress(retrain.now).shard_errors["s"]
    retrain.set_files("a", CURRENT, is_marked)
    assert retrain.get_readers() == {"s/new-0": ["a"], "s/new-1": ["a"]}


def test_late_file_beside_the_manifests_files_is_not_hidden_by_another_holder():
    retrain = Retrain(file_fingerprints=CURRENT)
    retrain.set_files("a", CURRENT | {"s/late": "100:f"})
    retrain.set_files("b", CURRENT, is_marked=False)
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    assert "s/late" in retrain.machine.get_progress(retrain.now).shard_errors["s"]
    retrain.set_files("a", CURRENT)
    assert retrain.get_readers() == {"s/new-0": ["a", "b"], "s/new-1": ["a", "b"]}


def test_path_that_nobody_holds_is_missing_data():
    retrain = Retrain(file_fingerprints=CURRENT)
    retrain.set_files("a", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["a"], "s/new-1": []}


@pytest.mark.parametrize("is_marked", [False, True])
def test_shard_fingerprint_rejects_a_holder_with_other_paths(is_marked):
    retrain = Retrain(fingerprint="current", is_upper_bound=False)
    retrain.set_files("a", STALE, is_marked, shard_fingerprint="stale")
    retrain.set_files("b", CURRENT, is_marked, shard_fingerprint="current")
    assert retrain.get_readers() == {"s/new-0": ["b"], "s/new-1": ["b"]}


@pytest.mark.parametrize("paths", [["s/0.csv"], ["s/0.csv", "s/1.csv"]])
def test_root_that_lacks_a_manifests_file_does_not_list_a_bounded_shard(tmp_path, paths):
    directory, settings = tmp_path / "hour", TrainingSettings().get_data_settings()
    (directory / "s").mkdir(parents=True)
    for path in (*paths, "_SUCCESS"):
        (directory / path).write_text("x")
    files = {"s/0.csv": "1:a", "s/1.csv": "1:b"}
    entry = StoredManifestEntry(shard="s", row_count=10, weight_sum=10.0, is_upper_bound=True, files=files)
    write_manifest(str(directory), settings, [entry])
    inspector = SnapshotInspector(SnapshotSettings(root=str(tmp_path)), settings, "", {}, ())
    [shard] = inspector.inspect_snapshot("hour").catalog.shards
    assert shard.file_fingerprints == files and (shard.files is None) == (len(paths) < len(files))


def test_truncated_root_file_does_not_hide_a_copy_that_equals_the_manifest():
    files = [FileEntry(0, "s", "s/new-0", 7, False, "1", fingerprint="100:a")]
    retrain = Retrain(files=files, file_fingerprints=FIRST)
    assert retrain.get_readers() == {"s/new-0": []}
    retrain.set_files("a", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["a"]}


@pytest.mark.parametrize("is_upper_bound", [False, True])
def test_files_deleted_during_a_retrain_stay_in_its_table(is_upper_bound):
    """Only an exact size shows that no other file has their rows, so that another holder may supply them."""
    retrain = Retrain(is_upper_bound=is_upper_bound)
    retrain.set_files("a", CURRENT)
    retrain.set_files("b", CURRENT)
    retrain.advance_time()
    retrain.set_files("a", FIRST)
    assert retrain.get_readers()["s/new-1"] == ([] if is_upper_bound else ["b"])
    retrain.set_files("b", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["a", "b"], "s/new-1": []}
    assert not retrain.members.supervisor.exclusion.split_errors

    resumed = Retrain(is_upper_bound=is_upper_bound)
    resumed.members.copies.comparisons[0].adopt_listings(retrain.members.supervisor.table.tables[0])
    resumed.set_files("a", FIRST)
    assert resumed.get_readers() == {"s/new-0": ["a"], "s/new-1": []}


def test_shard_whose_files_are_all_replaced_is_planned_again():
    retrain = Retrain()
    retrain.set_files("a", STALE)
    retrain.advance_time()
    retrain.set_files("a", CURRENT)
    assert retrain.get_readers() == {"s/new-0": ["a"], "s/new-1": ["a"]}
    retrain.set_files("a", FIRST)  # Once a file has been added, a deletion may be part of a compaction.
    assert retrain.get_readers() == {"s/new-0": ["a"]}


@pytest.mark.parametrize("order", [1, -1])
def test_file_that_moves_to_another_shard_leaves_the_first(order):
    retrain = Retrain()
    retrain.set_files("a", CURRENT)
    retrain.set_files("b", CURRENT, is_marked=False)
    for name, files in [("a", FIRST), ("large", {"large/0": "9900:e", "large/new-1": "100:b"})][::order]:
        retrain.advance_time()
        retrain.set_files(name, files)
    assert retrain.get_readers() == {"s/new-0": ["a", "b"]}


MERGED = {"s/old-0": "100:c", "s/merged": "100:f"}


@pytest.mark.parametrize(
    "listings",
    [
        [MERGED],
        [{"s/old-0": "100:c"}, MERGED],
        [STALE | MERGED, MERGED],
        [STALE | CURRENT, CURRENT | {"s/old-1": "100:d"}, CURRENT],
        [{"s/old-0": "200:f"}],
    ],
    ids=["compaction", "deletion first", "copy first", "gradual replacement", "rewrite"],
)
def test_table_never_joins_files_that_replaced_each_other(listings):
    retrain = Retrain()
    retrain.set_files("a", STALE)
    retrain.set_files("b", {"s/old-1": "100:d"}, is_marked=False)
    for listing in listings:
        retrain.advance_time()
        retrain.set_files("a", listing)
    assert retrain.get_readers() == {path: ["a"] for path in listings[-1]}


@pytest.mark.parametrize("is_marked", [False, True])
def test_growing_copy_is_planned_again_only_once_it_is_marked_or_constant(is_marked):
    retrain = Retrain(is_upper_bound=False)
    retrain.set_files("a", {"s/0": "10:a"}, is_marked=False)
    layout_id = retrain.advance_time().layout_id
    for byte_count in range(20, 60, 10):
        retrain.set_files("a", {"s/0": f"{byte_count}:a"}, is_marked=False)
        assert retrain.advance_time(5).layout_id == layout_id
    retrain.set_files("a", {"s/0": "60:a"}, is_marked)
    retrain.advance_time(1 if is_marked else 20)
    assert retrain.get_readers() == {"s/0": ["a"]}


def test_holder_whose_file_never_had_an_authority_keeps_no_round_open():
    retrain = Retrain()
    retrain.set_files("a", CURRENT, is_reported=False)
    retrain.advance_time(2 * TIMING.straggler_timeout_seconds)
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    assert not retrain.members.copies.list_awaited_workers(retrain.now)


@pytest.mark.parametrize("pending_path", ["s/new-0", "large/0"])
def test_invalid_file_waits_only_for_its_own_shards_copies_until_the_timeout(pending_path):
    retrain = Retrain(file_fingerprints=FIRST)
    retrain.set_files("a", FIRST)
    supervisor = retrain.advance_time()
    retrain.set_files("b", {pending_path: "100:a" if pending_path in FIRST else "9900:e"}, is_reported=False)
    retrain.advance_time()
    supervisor.exclusion.split_errors[index := supervisor.table.tables[0].file_splits["s/new-0"][0]] = "invalid"
    assert retrain.advance_time().is_included[index] == (pending_path in FIRST)
    assert not retrain.advance_time(TIMING.straggler_timeout_seconds).is_included[index]


def test_complete_listing_of_a_shard_with_an_exact_size_excludes_another_holders_earlier_files():
    retrain = Retrain(is_upper_bound=False)
    retrain.set_files("a", CURRENT)
    retrain.set_files("b", STALE, is_marked=False)
    assert retrain.get_readers() == {"s/new-0": ["a"], "s/new-1": ["a"]}


@pytest.mark.parametrize("other_files", [CURRENT, {"s/new-1": "100:b"}])
def test_file_that_a_complete_listing_lacks_is_read_from_another_holder_once_the_row_count_is_short(other_files):
    retrain = Retrain(is_upper_bound=False)
    retrain.set_files("a", FIRST)
    retrain.set_files("b", other_files, is_marked=False)
    table = retrain.advance_time().table
    summary = SplitSummary("hash", 5, 5.0, 5, 5.0, 5.0, 1.0)
    table.set_summaries({table.tables[0].file_splits["s/new-0"][0]: summary}, "a", "site")
    assert retrain.get_readers()["s/new-1"] == ["b"]
    assert not retrain.machine.is_finished


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("fingerprint", ["100:b", "100:compacted"])
def test_file_that_moved_before_its_destination_was_first_listed_is_not_read_twice(fingerprint, is_resumed):
    retrain, destination = Retrain(), {"large/0": "9900:e", "large/new-1": fingerprint}
    retrain.set_files("large", destination)
    retrain.set_files("a", CURRENT)
    table, retrain = retrain.advance_time().table.tables[0], Retrain(large_files=destination)
    if is_resumed:
        retrain.members.copies.comparisons[0].adopt_listings(table)
    else:
        retrain.set_files("a", CURRENT)
        retrain.advance_time()
    retrain.set_files("b", CURRENT, is_marked=False)
    retrain.set_files("a", FIRST)
    missing_files = {} if fingerprint == CURRENT["s/new-1"] else {"s/new-1": []}
    assert retrain.get_readers() == {"s/new-0": ["a", "b"]} | missing_files


@pytest.mark.parametrize("has_moved", [False, True])
def test_shard_that_loses_all_files_is_not_read_from_a_copy(has_moved):
    retrain = Retrain()
    retrain.set_files("a", CURRENT)
    retrain.set_files("b", CURRENT, is_marked=False)
    retrain.advance_time()
    retrain.set_files("a", {})
    if has_moved:
        retrain.set_files("large", {"large/0": "9900:e", "large/merged": "200:f"})
    assert retrain.get_readers() == ({} if has_moved else {"s/new-0": [], "s/new-1": []})


@pytest.mark.parametrize("drained_worker", ["a", "s"])
def test_copy_of_a_shard_that_was_drained_before_the_retrain_is_not_read(drained_worker):
    retrain = Retrain(large_files={"large/0": "9900:e", "large/new-0": "100:a", "large/new-1": "100:b"})
    retrain.set_files(drained_worker, {})
    retrain.set_files("b", CURRENT)
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    retrain.set_files(drained_worker, CURRENT)
    assert retrain.get_readers() == dict.fromkeys(CURRENT, sorted([drained_worker, "b"]))


@expect_known_issue("a replaced disk with only the marker looks like a drained one")
def test_standby_replaces_a_primary_whose_new_disk_has_only_the_marker():
    retrain = Retrain()
    retrain.set_files("a", CURRENT)
    retrain.set_files("b", CURRENT)
    retrain.advance_time()
    retrain.set_files("a", {})
    check_expectation(all((readers := retrain.get_readers()).values()), readers)


def test_standby_with_only_the_marker_does_not_contradict_the_primary():
    retrain = Retrain()
    retrain.set_files("s", CURRENT)
    retrain.set_files("b", {})
    assert retrain.get_readers() == {"s/new-0": ["s"], "s/new-1": ["s"]}
    assert not retrain.members.supervisor.exclusion.split_errors


@expect_known_issue("only a worker's name shows that the empty disk is not a drained primary")
def test_standby_with_only_the_marker_does_not_block_a_worker_without_the_shards_name():
    retrain = Retrain()
    retrain.set_files("a", CURRENT)
    retrain.set_files("b", {})
    check_expectation((readers := retrain.get_readers()) == {"s/new-0": ["a"], "s/new-1": ["a"]}, readers)
    assert not retrain.members.supervisor.exclusion.split_errors


def test_deleted_file_of_an_exact_shard_is_not_read_if_another_shard_may_have_received_it():
    retrain = Retrain(is_large_exact=False, is_upper_bound=False)
    retrain.set_files("a", CURRENT)
    retrain.set_files("b", CURRENT, is_marked=False)
    retrain.advance_time()
    retrain.set_files("a", FIRST)
    assert retrain.get_readers()["s/new-1"] == []


@pytest.mark.parametrize("is_large_exact", [False, True])
def test_measured_row_count_admits_another_holders_files_only_if_every_size_is_exact(is_large_exact):
    retrain = Retrain(is_large_exact=is_large_exact, is_upper_bound=False)
    retrain.set_files("a", FIRST)
    retrain.set_files("b", CURRENT, is_marked=False)
    table = retrain.advance_time().table
    table.set_size(table.tables[0].file_splits["s/new-0"][0], SplitSize(5, 5.0))
    assert retrain.get_readers().get("s/new-1") == (["b"] if is_large_exact else None)


def test_late_file_beside_the_files_of_a_shard_fingerprint_is_not_hidden_by_another_holder():
    retrain = Retrain(fingerprint="current", is_upper_bound=False)
    retrain.set_files("a", CURRENT | {"s/late": "100:f"}, shard_fingerprint="late")
    retrain.set_files("b", CURRENT, is_marked=False, shard_fingerprint="current")
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    assert "s/late" in retrain.machine.get_progress(retrain.now).shard_errors["s"]


def list_awaited_names(retrain, seconds):
    retrain.advance_time(seconds)
    return [worker.name for worker in retrain.members.copies.list_awaited_workers(retrain.now)]


@pytest.mark.parametrize("shard", ["s", None])
def test_slow_listing_is_awaited_until_the_straggler_timeout_if_it_may_contradict_a_standby(shard):
    retrain = Retrain()
    retrain.members.connect_worker(WorkerIdentity("slow", "site", shard), retrain.now)
    retrain.set_files("standby", CURRENT)
    assert list_awaited_names(retrain, TIMING.straggler_timeout_seconds - 1) == ["slow"]
    assert list_awaited_names(retrain, 2) == []


@pytest.mark.parametrize("has_manifest", [False, True])
def test_slow_listing_that_can_contradict_nothing_is_awaited_only_briefly(has_manifest):
    retrain = Retrain(file_fingerprints=CURRENT if has_manifest else None)
    retrain.members.connect_worker(WorkerIdentity("slow", "site", "s"), retrain.now)
    if has_manifest:
        retrain.set_files("standby", CURRENT)
    assert list_awaited_names(retrain, TIMING.minor_timeout_seconds + 1) == []
