"""Open bugs of a replica's recovery and of a restore."""

import shutil

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.records import RECORD_PREFIX, RetrainRecord, encode_stored
from detnewton.nodes.coordinator.stored_state import read_control
from detnewton.storage.archive.backup import restore_backup
from detnewton.storage.consensus.store import Put
from tests.history.test_backup_sources import publish_versions
from tests.history.test_gate_commands import run_retrain, write_hours
from tests.history.test_schedules import restore_control
from tests.support.known_issues import check_expectation, expect_known_issue


@expect_known_issue("the catch-up copies every entry")
async def test_work_before_an_emptied_replica_is_ready_does_not_grow_with_the_history(start_replicas):
    leader, other, emptied = await start_replicas()
    copied_counts = {}
    for version_count in (5, 50):
        await publish_versions(leader, version_count - leader.history.get_statistics().version)
        for replica in (other, emptied):
            await replica.wait_until_complete(version_count)
        await emptied.stop()
        shutil.rmtree(emptied.data_directory)
        await emptied.serve_routes()
        await emptied.history.catch_up()
        copied_counts[version_count] = len(list(emptied.index.versions_path.iterdir()))
        await emptied.open_log()
    check_expectation(copied_counts[50] <= 2 * copied_counts[5], copied_counts)


@expect_known_issue("a backup holds no record of a retrain")
def test_status_reports_a_rejection_after_a_restore(start_cluster, tmp_path):
    data_directory = write_hours(tmp_path / "data", 2, unfit_hours={1})
    original = start_cluster(data_directory, replica_count=1)
    run_retrain(original, 0)
    rejected = run_retrain(original, 1)
    assert rejected.state == "rejected" and rejected.id in repr(original.client.get_status().problems)
    original.stop()
    restore_backup(original.state_directory, tmp_path / "restored/replicas/replica-0", 0)
    restored = start_cluster(data_directory, replica_count=1, state_directory=tmp_path / "restored")
    problems = restored.client.get_status().problems
    check_expectation(rejected.id in repr(problems), problems)


@expect_known_issue("the copy of the schedules does not resolve the id of a retrain that has waited")
async def test_cancelled_alias_does_not_fire_again_beside_a_queued_retrain(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    control = await read_control(replica.store)
    control.schedule.fired_due_times, control.schedule.last_retrain_id = [3600.0], "alias"
    control.runnable_ids, control.finished_ids = ["other"], ["alias", "id"]
    control.ensure_model("default").last_retrain_id = "id"
    for fields in [{"id": "alias", "resolved_id": "id"}, {"id": "id", "state": RetrainState.FAILED}, {"id": "other"}]:
        record = RetrainRecord(snapshot="hour-1", settings=None, submitted_at=0.0, **fields)
        await replica.store.transact([], [Put(RECORD_PREFIX + record.id, encode_stored(record))])
    due_times = (await restore_control(start_replicas, tmp_path, replica, control)).schedule.fired_due_times
    check_expectation(due_times == [3600.0], due_times)
