"""The retries of a delayed commit do not fill the disk that has room with unreferenced blobs."""

from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from detnewton.storage.errors import CommitDelayedError, HistoryUnavailableError
from detnewton.storage.log.collector import GarbageCollector
from detnewton.storage.replication.local import LocalArchive
from testing.waiting import wait_until_async

RECORD_BYTES = 60_000


@pytest.mark.parametrize("retry_count", [1, 20])
async def test_delayed_commit_is_saved_once_a_majority_has_room(start_replicas, monkeypatch, retry_count):
    """Each retry has another `seed`, because a repeated round does not produce the same blobs."""

    def get_disk_usage(path):
        name = Path(path).parents[1].name
        if name != leader.name:
            return SimpleNamespace(free=RECORD_BYTES // 2 if name == small.name else 10**9)
        blobs = leader.index.blobs
        return SimpleNamespace(free=10 * RECORD_BYTES - sum(map(blobs.get_size, blobs.list_digests())))

    leader, small, stopped = await start_replicas(min_free_bytes=0)
    await leader.append_commit()
    await stopped.stop()
    monkeypatch.setattr("shutil.disk_usage", get_disk_usage)
    for seed in range(retry_count):
        with pytest.raises((CommitDelayedError, HistoryUnavailableError)):
            await leader.append_commit(record_bytes=RECORD_BYTES, seed=seed)
        await leader.history._collector.collect_garbage()
    await stopped.start()
    await leader.history._collector.collect_garbage()
    await leader.append_commit(record_bytes=RECORD_BYTES, seed=retry_count)
    assert await leader.log.get_next_version() == 3


async def test_follower_with_room_deletes_the_blobs_of_a_retried_commit(start_replicas, monkeypatch):
    """The disks of the leader and of one follower have no room. The last upload may still be committed."""

    def get_disk_usage(path):
        return SimpleNamespace(free=10**9 if Path(path).parents[1].name == follower.name else RECORD_BYTES // 2)

    def find_sole_upload():
        blobs = follower.index.blobs
        digests = {digest for digest in blobs.list_digests() if blobs.get_size(digest) >= RECORD_BYTES}
        return digests.isdisjoint(earlier_digests) and digests

    leader, follower, _ = await start_replicas(min_free_bytes=0)
    await leader.append_commit()
    await follower.wait_until_complete(1)
    monkeypatch.setattr("shutil.disk_usage", get_disk_usage)
    earlier_digests = set()
    for seed in range(3):
        with pytest.raises(CommitDelayedError):
            await leader.append_commit(record_bytes=RECORD_BYTES, seed=seed)
        earlier_digests.update(await wait_until_async(find_sole_upload))


@pytest.mark.parametrize("record_capacity", [2.5, 1.5, 1.2])
async def test_retry_is_saved_once_both_live_disks_have_room_for_its_record(
    start_replicas, monkeypatch, record_capacity
):
    """The follower's disk is freed while the leader's holds the first attempt. Collectors run only between attempts."""

    def get_disk_usage(path):
        name = Path(path).parents[1].name
        blobs = (leader if name == leader.name else follower).index.blobs
        return SimpleNamespace(free=capacities[name] * RECORD_BYTES - sum(map(blobs.get_size, blobs.list_digests())))

    async def record_upload(local, *arguments, **options):
        try:
            return await store_chunks(local, *arguments, **options)
        finally:
            finished_uploads.append(local)

    async def attempt_commit(seed):
        finished_uploads.clear()
        with suppress(CommitDelayedError, HistoryUnavailableError):
            return await leader.append_commit(record_bytes=RECORD_BYTES, seed=seed)
        await wait_until_async(lambda: len(set(finished_uploads)) == 2)
        for replica in (leader, follower):
            await collect_uploads(replica.history._collector)
        return None

    store_chunks, collect_uploads = LocalArchive.store_chunks, GarbageCollector.collect_superseded_uploads
    monkeypatch.setattr(GarbageCollector, "collect_superseded_uploads", AsyncMock())
    leader, follower, stopped = await start_replicas(min_free_bytes=0)
    await leader.append_commit()
    await follower.wait_until_complete(1)
    await stopped.stop()
    capacities, finished_uploads = {leader.name: record_capacity, follower.name: 0.5}, []
    monkeypatch.setattr("shutil.disk_usage", get_disk_usage)
    monkeypatch.setattr(LocalArchive, "store_chunks", record_upload)
    assert not await attempt_commit(0)
    capacities[follower.name] = record_capacity
    for seed in range(1, 7):
        if await attempt_commit(seed):
            break
    assert await leader.log.get_next_version() == 3, "6 retries were refused"
