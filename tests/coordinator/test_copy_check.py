"""Which copies the leader rejects, and how long it waits for fingerprints. In memory."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from detnewton.formats.catalog import Catalog, Window
from detnewton.formats.settings import TimingSettings, TrainingSettings
from detnewton.formats.splits import FileEntry, ShardExpectation
from detnewton.retrain.copies import CopyCheck
from detnewton.scheduler.messages import FingerprintReport, Holding, Inventory, ShardFingerprints, SnapshotFingerprints
from detnewton.scheduler.planning import Planner
from detnewton.scheduler.readers import Readers
from detnewton.scheduler.split_table import SplitTable
from detnewton.scheduler.workers import Worker

FILE = FileEntry(0, "part", "part.parquet", 100, False)
VALID, STALE = "100:valid", "100:stale"
STRAGGLER_TIMEOUT_SECONDS = TimingSettings().straggler_timeout_seconds


def start_retrain(worker_names="ab", manifest=None, planner=None):
    planner, settings = planner or Planner(), TrainingSettings()
    shard = ShardExpectation(age=0, shard=FILE.shard, files=[FILE], file_fingerprints=manifest)
    catalog = Catalog(snapshot="hour", shards=[shard], digest="catalog")
    comparison = planner.get_comparison(catalog, settings.label)
    check = CopyCheck({"hour": comparison}, TimingSettings())
    workers = {name: Worker(name, "site", None, is_connected=True) for name in worker_names}
    for name, worker in workers.items():
        holdings = [Holding([FILE], True, name)]
        worker.set_inventory(Inventory(retrain_id="", assignment_number=1, worker=name, holdings=holdings), holdings)
        check.add_inventory(worker, None)
    check.forget_absent_workers()
    tables = planner.plan_tables(Window(catalogs=[catalog]), settings.get_data_settings(), list(workers.values()), ())
    readers = Readers(SplitTable(tables, ["hour"], settings), workers)
    return SimpleNamespace(check=check, comparison=comparison, workers=workers, readers=readers, planner=planner)


def send_report(retrain, name, fingerprint, is_full=True):
    shards = {FILE.shard: ShardFingerprints({FILE.path: fingerprint})} if is_full else None
    snapshots = {"hour": SnapshotFingerprints(name, fingerprint, shards)}
    return retrain.check.add_report(
        retrain.workers[name], FingerprintReport(retrain_id="", worker=name, snapshots=snapshots)
    )


def is_pending(retrain, now, silent_workers=""):
    for name in retrain.workers.keys() - set(silent_workers):
        retrain.workers[name].record_contact(now)
    return retrain.check.is_pending(retrain.readers, now)


def start_conflict(leader_fingerprint):
    retrain = start_retrain()
    send_report(retrain, "a", VALID)
    send_report(retrain, "b", STALE)
    assert not retrain.check.update_verdicts() and is_pending(retrain, 0.0)
    assert retrain.check.take_requested_files() == [("hour", FILE)]
    retrain.comparison.set_leader_fingerprint(FILE.path, leader_fingerprint)
    assert retrain.check.update_verdicts() == {"hour"} and not is_pending(retrain, 0.0)
    return retrain


def test_equal_copies_cost_the_leader_no_read_and_are_sent_once():
    retrain = start_retrain()
    assert not send_report(retrain, "a", VALID, is_full=False)
    assert send_report(retrain, "a", VALID) and send_report(retrain, "b", VALID)
    assert not (retrain.check.update_verdicts() or retrain.check.take_requested_files() or is_pending(retrain, 0.0))
    assert send_report(start_retrain(planner=retrain.planner), "a", VALID, is_full=False)


@pytest.mark.parametrize("worker_names", ["ab", "b"])
def test_rejected_copy_stays_rejected_in_the_next_retrain(worker_names):
    retrain = start_retrain(worker_names, planner=start_conflict(VALID).planner)
    assert not retrain.check.update_verdicts()
    assert {worker.name for worker in list(retrain.readers.iterate_readers(0))} == set(worker_names) - {"b"}
    assert "worker 'b' differs from the leader's" in retrain.readers.find_error(0)


def test_conflict_without_a_reference_ends_when_a_holder_is_removed():
    retrain = start_conflict("")
    assert "workers 'a' and 'b'" in retrain.check.find_split_errors(retrain.readers.table)[0]
    retrain = start_retrain("a", planner=retrain.planner)
    assert retrain.check.update_verdicts() and not retrain.check.find_split_errors(retrain.readers.table)


@pytest.mark.parametrize(
    ("worker_names", "counted_worker", "shard"), [("ab", "a", None), ("b", "b", FILE.shard)], ids=["uncounted", "shard"]
)
def test_slow_holder_is_awaited_for_the_minor_timeout(worker_names, counted_worker, shard):
    retrain = start_retrain(worker_names)
    retrain.workers["b"].shard = shard
    for name in set(worker_names) - {"b"}:
        send_report(retrain, name, VALID)
    retrain.check.update_verdicts()
    retrain.check.counted_splits[retrain.workers[counted_worker]].append(0)
    assert is_pending(retrain, 5.0) and is_pending(retrain, 14.9)
    is_pending(retrain, 15.0)
    retrain.check.update_verdicts()
    retrain.comparison.set_leader_fingerprint(FILE.path, "")
    assert not retrain.check.update_verdicts() and not is_pending(retrain, 15.0)
    assert not retrain.check.discard_unverified_parts(retrain.readers, 15.0)


def test_copy_whose_other_holder_is_frozen_is_compared_with_the_leaders():
    retrain = start_retrain()
    send_report(retrain, "a", STALE)
    retrain.check.update_verdicts()
    assert is_pending(retrain, 10.0, silent_workers="b") and not retrain.check.update_verdicts()
    assert is_pending(retrain, 10.0, silent_workers="b")
    assert retrain.check.take_requested_files() == [("hour", FILE)]
    retrain.comparison.set_leader_fingerprint(FILE.path, VALID)
    assert retrain.check.update_verdicts() and FILE in retrain.workers["a"].rejected_copies[0]


@pytest.mark.parametrize(("worker_names", "manifest"), [("ab", None), ("b", None), ("b", {FILE.path: VALID})])
def test_counted_copy_with_something_to_compare_is_never_committed_unchecked(worker_names, manifest):
    retrain = start_retrain(worker_names, manifest)
    retrain.check.counted_splits[retrain.workers["b"]].append(0)
    assert is_pending(retrain, 0.0) and is_pending(retrain, 30.0)
    assert not is_pending(retrain, 40.0, silent_workers="b")
    assert retrain.check.discard_unverified_parts(retrain.readers, 40.0) and retrain.workers["b"].is_usable
    assert not is_pending(retrain, STRAGGLER_TIMEOUT_SECONDS)
    assert retrain.check.discard_unverified_parts(retrain.readers, STRAGGLER_TIMEOUT_SECONDS)
    assert not retrain.workers["b"].is_usable

    send_report(retrain, "b", VALID)
    assert retrain.workers["b"].is_usable
    assert not retrain.check.discard_unverified_parts(retrain.readers, STRAGGLER_TIMEOUT_SECONDS)


@pytest.mark.parametrize("manifest", [None, {FILE.path: VALID}])
def test_counted_copy_whose_fingerprint_could_not_be_read_awaits_the_next_report(manifest):
    retrain = start_retrain("a", manifest)
    send_report(retrain, "a", "")
    assert not retrain.check.update_verdicts() and not is_pending(retrain, 0.0)
    retrain.check.counted_splits[retrain.workers["a"]].append(0)
    assert is_pending(retrain, 0.0) and is_pending(retrain, 30.0)
    assert retrain.check.discard_unverified_parts(retrain.readers, 30.0) == [0]
    send_report(retrain, "a", VALID)
    assert not retrain.check.discard_unverified_parts(retrain.readers, 30.0)


@pytest.mark.parametrize("new_files", [[replace(FILE, version="repaired")], []], ids=["replaced", "deleted"])
@pytest.mark.parametrize(
    ("fingerprint", "primaries", "expected"), [("", {0: 1}, {"hour"}), ("", {}, set()), (VALID, {0: 1}, set())]
)
def test_copy_that_changes_between_its_load_and_its_fingerprint_outdates_the_table(
    new_files, fingerprint, primaries, expected
):
    retrain = start_retrain("a")
    send_report(retrain, "a", fingerprint)
    worker, holdings = retrain.workers["a"], [Holding(new_files, True, "new")]
    worker.primaries = primaries
    assert retrain.check.find_replaced_snapshots(worker, holdings, retrain.readers.table) == expected


def test_sole_copy_in_a_pool_is_compared_with_the_leaders():
    retrain = start_retrain("a")
    send_report(retrain, "a", STALE)
    assert not retrain.check.update_verdicts() and is_pending(retrain, 0.0) and not retrain.check.update_verdicts()
    retrain.comparison.set_leader_fingerprint(FILE.path, VALID)
    assert retrain.check.update_verdicts() and FILE in retrain.workers["a"].rejected_copies[0]
