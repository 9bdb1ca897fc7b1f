"""The schedules that were set through the API reach every replica's files, backups and restored stores."""

import asyncio
import shutil

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.records import CONTROL_KEY, encode_stored
from detnewton.nodes.coordinator.schedule_codec import is_model_reconciled
from detnewton.nodes.coordinator.stored_state import read_control
from detnewton.storage.archive.backup import create_backup, restore_backup
from detnewton.storage.consensus.store import Put
from detnewton.verdicts.ledger import Verdict
from tests.history.replicas import flip_byte
from tests.support.waiting import wait_until_async

PAUSED, ENABLED = ScheduleSettings(enabled=False), ScheduleSettings(enabled=True, interval_seconds=60)


async def set_schedule(replica, model_name, settings):
    control = await read_control(replica.store)
    state = control.ensure_schedule(model_name)
    state.override, state.override_revision = settings, control.advance_revision()
    await replica.store.transact([], [Put(CONTROL_KEY, encode_stored(control))])


async def ignore_changes(_prefix):
    await asyncio.Event().wait()
    yield


async def read_restored_overrides(start_replicas, tmp_path, source, replica_count=1):
    """Only the first replica is restored. The others copy its files."""
    create_backup(source.data_directory, tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 10)
    restored = await start_replicas(replica_count, name="restored")
    await restored[0].log.confirm_head()
    await restored[-1].log.confirm_head()
    control = await read_control(restored[-1].store)
    return [control.get_schedule(name).override for name in ("default", "other")]


async def restore_control(start_replicas, tmp_path, source, control):
    """Store `control` on `source`, and return the state of a store that is restored from it."""
    await source.store.transact([], [Put(CONTROL_KEY, encode_stored(control))])
    await source.append_commit(state=RetrainState.PUBLISHED)
    await source.log.confirm_head()
    restore_backup(source.data_directory, tmp_path / "restored/replica-0", 10)
    (restored,) = await start_replicas(1, name="restored")
    await restored.log.confirm_head()
    return await read_control(restored.store)


@pytest.mark.parametrize("source_index", [0, 1])
async def test_version_is_not_indexed_before_the_changes_that_precede_it(start_replicas, tmp_path, source_index):
    replicas = await start_replicas()
    for replica in replicas:
        await replica.stop()
        replica.store.watch_prefix = ignore_changes
    await asyncio.gather(*(replica.start() for replica in replicas))
    await replicas[0].append_commit(state=RetrainState.PUBLISHED)
    await set_schedule(replicas[0], "default", PAUSED)
    await set_schedule(replicas[0], "other", ENABLED)
    await replicas[0].append_commit()
    await replicas[source_index].log.confirm_head()
    assert await read_restored_overrides(start_replicas, tmp_path, replicas[source_index], 3) == [PAUSED, ENABLED]


async def test_changes_after_the_newest_version_are_restored(start_replicas, tmp_path):
    leader, follower, _ = await start_replicas()
    await set_schedule(leader, "other", ENABLED)
    await leader.append_commit(state=RetrainState.PUBLISHED)
    await follower.log.confirm_head()
    await set_schedule(leader, "other", None)
    await set_schedule(leader, "default", PAUSED)
    await wait_until_async(lambda: follower.index.read_schedules().revision == 3)
    assert await read_restored_overrides(start_replicas, tmp_path, follower) == [PAUSED, None]


async def test_restore_into_a_running_deployment_keeps_its_later_pause(start_replicas, tmp_path):
    leader, _, restored = await start_replicas()
    await set_schedule(leader, "default", ENABLED)
    await leader.append_commit(state=RetrainState.PUBLISHED)
    await leader.log.confirm_head()
    create_backup(leader.data_directory, tmp_path / "backup")
    await restored.stop()
    await set_schedule(leader, "default", PAUSED)
    shutil.rmtree(restored.data_directory)
    restore_backup(tmp_path / "backup", restored.data_directory, 5)
    await restored.start()
    assert (await restored.log.confirm_head()).version == 6
    assert (await read_control(leader.store)).schedule.override == PAUSED


async def test_emptied_replica_has_the_schedules_before_it_reads_the_store(start_replicas, tmp_path):
    leader, other, emptied = await start_replicas()
    await emptied.stop()
    await set_schedule(leader, "default", PAUSED)
    commit = await leader.append_commit(state=RetrainState.PUBLISHED)
    for replica in (leader, other):
        await replica.wait_until_complete(1)
    shutil.rmtree(emptied.data_directory)
    await emptied.serve_routes()
    await emptied.history.catch_up()
    emptied.index.blobs.write_blobs({digest: [data] for digest, data in commit.blobs.items()})
    assert await read_restored_overrides(start_replicas, tmp_path, emptied) == [PAUSED, None]


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_pause_without_a_revision_is_restored(start_replicas, tmp_path, replica_count):
    """Release 0.1.0 stored no `override_revision`."""
    (replica,) = await start_replicas(1)
    control = await read_control(replica.store)
    control.schedule.override = PAUSED
    await replica.store.transact([], [Put(CONTROL_KEY, encode_stored(control))])
    await replica.append_commit(state=RetrainState.PUBLISHED)
    await replica.log.confirm_head()
    assert await read_restored_overrides(start_replicas, tmp_path, replica, replica_count) == [PAUSED, None]


@pytest.mark.parametrize("state", ["cancelled", "cancelled alias", "queued", "queued alias", "retried", "published"])
async def test_due_time_fires_again_after_a_restore_only_if_its_retrain_is_lost(start_replicas, tmp_path, state):
    (replica,) = await start_replicas(1)
    control = await read_control(replica.store)
    schedule, model = control.schedule, control.ensure_model("default")
    schedule.fired_due_times, schedule.last_snapshot = [3600.0, 7200.0], "hour-1"
    schedule.last_retrain_id = "alias" if "alias" in state else "id"
    control.runnable_ids = {"cancelled": ["other"], "cancelled alias": [], "published": []}.get(state, ["id"])
    model.last_retrain_id = "earlier" if "queued" in state else "id"
    model.published_retrain_id = "id" if state == "published" else "earlier"
    restored = (await restore_control(start_replicas, tmp_path, replica, control)).schedule
    expected = ([7200.0], "hour-1") if "cancelled" in state or state == "published" else ([], None)
    assert (restored.fired_due_times, restored.last_snapshot) == expected


async def test_verdicts_are_restored_before_their_model_is_reconciled(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    control = await read_control(replica.store)
    verdicts = control.ensure_model("default").verdicts = {"hour-1": Verdict("key", "few clicks", is_replaced=True)}
    restored = await restore_control(start_replicas, tmp_path, replica, control)
    assert restored.get_model("default").verdicts == verdicts
    assert is_model_reconciled(control, "default") and not is_model_reconciled(restored, "default")


@pytest.mark.parametrize(("published_version", "expected_due_times"), [(1, [3600.0]), (2, [])])
async def test_due_time_fires_again_if_its_publication_follows_the_backup(
    start_replicas, tmp_path, published_version, expected_due_times
):
    """The backup ends at version 1. A replica copies the schedules before it indexes the next version."""
    (replica,) = await start_replicas(1)
    control = await read_control(replica.store)
    control.schedule.fired_due_times, control.schedule.last_retrain_id = [3600.0], "alias"
    control.ensure_model("default").published_version = published_version
    restored = await restore_control(start_replicas, tmp_path, replica, control)
    assert restored.schedule.fired_due_times == expected_due_times


async def test_replica_restored_without_schedules_adopts_those_of_its_peers(start_replicas, tmp_path):
    """Whichever replica advances the store first stores its own copy."""
    (replica,) = await start_replicas(1)
    await set_schedule(replica, "default", PAUSED)
    await replica.append_commit(state=RetrainState.PUBLISHED)
    await replica.stop()
    damaged, *others = restored = await start_replicas(name="restored")
    for target in restored:
        await target.stop()
        shutil.rmtree(target.data_directory)
    for target in others:
        restore_backup(replica.data_directory, target.data_directory, 10)
    flip_byte(replica.index.schedules_path)
    restore_backup(replica.data_directory, damaged.data_directory, 10, skips_damaged=True)
    for target in restored:
        await target.serve_routes()
    await damaged.history.catch_up()
    await damaged.open_log()
    await damaged.log.confirm_head()
    assert (await read_control(damaged.store)).schedule.override == PAUSED
