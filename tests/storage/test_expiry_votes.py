"""No minority's clock or retention settings delete the records of the other replicas."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import pytest
from aiohttp import web
from msgspec.structs import replace

from detnewton.storage.backup.operations import create_backup
from detnewton.storage.log import version_log
from testing.waiting import wait_until_async

MAINTENANCE_SECONDS = 0.1
SHORT_RETENTIONS = [{"record_retention_hours": 0}, {"max_record_bytes": 1}]


async def refuse_request(_request):
    raise web.HTTPServiceUnavailable


async def restart_replica(replica, **settings):
    await replica.stop()
    replica.config = replace(replica.config, **settings)
    await replica.start()


async def wait_for_expiry(replica, commit):
    await wait_until_async(lambda: replica.history.get_statistics().expired_version >= commit.model.version)
    await wait_until_async(lambda: not replica.index.blobs.has_blob(commit.record_digest))


@pytest.mark.parametrize("settings", SHORT_RETENTIONS)
@pytest.mark.parametrize("is_holder_lost", [False, True])
async def test_expiry_on_one_peer_deletes_no_record_of_a_lagging_replica(
    start_replicas, tmp_path, settings, is_holder_lost
):
    leader, expiring, lagging = await start_replicas(maintenance_interval_seconds=MAINTENANCE_SECONDS)
    await restart_replica(expiring, **settings)
    old_commits = [await leader.append_commit() for _ in range(3)]
    await lagging.wait_until_complete(3)
    await lagging.stop()
    new_commits = [await leader.append_commit() for _ in range(3)]
    await wait_for_expiry(expiring, new_commits[1])

    leader.on_request = refuse_request
    await lagging.serve_routes()
    await lagging.open_log()  # Without a catch-up, as after a partition.
    await lagging.wait_until_complete(6)
    assert lagging.history.get_statistics().expired_version == 0
    assert create_backup(lagging.data_directory, tmp_path / "backup").version == 6

    if is_holder_lost:
        await leader.stop()
        shutil.rmtree(leader.data_directory)
        leader.on_request = None
        await leader.start()
        await leader.wait_until_complete(6)
    leader.on_request = None
    expected_commits = [*old_commits, *(new_commits[2:] if is_holder_lost else new_commits)]
    await wait_until_async(lambda: all(map(lagging.has_blobs, expected_commits)))
    await asyncio.sleep(1.5)  # The peers' states are polled every second.
    assert all(replica.has_blobs(commit) for replica in (leader, lagging) for commit in expected_commits)
    assert lagging.index.read_expired_version() in ((4, 5) if is_holder_lost else (0,))  # A retry may upload 5.


async def test_leader_whose_clock_is_behind_expires_no_record(start_replicas, monkeypatch):
    replicas = await start_replicas(maintenance_interval_seconds=MAINTENANCE_SECONDS)
    monkeypatch.setattr(version_log, "time", SimpleNamespace(time=lambda: time.time() - 8 * 86_400))
    commits = [await replicas[0].append_commit() for _ in range(3)]
    for replica in replicas:
        await replica.wait_until_complete(3)
    await asyncio.sleep(10 * MAINTENANCE_SECONDS)
    assert all(replica.has_blobs(commit) for replica in replicas for commit in commits)


async def test_records_expire_by_age(start_replicas):
    replicas = await start_replicas(maintenance_interval_seconds=MAINTENANCE_SECONDS, record_retention_hours=1e-4)
    first_commit = await replicas[0].append_commit()
    await replicas[0].append_commit()
    for replica in replicas:
        await wait_for_expiry(replica, first_commit)
