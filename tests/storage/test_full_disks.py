"""A full disk makes its replica unready. A record that is too large for a disk with room does not."""

import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from detnewton.storage.errors import CommitDelayedError, HistoryUnavailableError
from testing.waiting import wait_until_async


@pytest.fixture
def free_bytes(monkeypatch):
    """The free space by replica name, which a test can change. The default is 1 GB."""
    free_bytes = {}

    def get_disk_usage(path):
        return SimpleNamespace(free=free_bytes.get(Path(path).parents[1].name, 10**9))

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    return free_bytes


async def test_idle_replica_reports_a_full_disk_until_space_is_freed(start_replicas, free_bytes):
    (replica,) = await start_replicas(1, min_free_bytes=1000)
    free_bytes[replica.name] = 999
    await wait_until_async(lambda: "the disk is full" in (replica.history.problem or ""), timeout_seconds=20)
    free_bytes.clear()
    await wait_until_async(lambda: replica.history.problem is None)
    await replica.append_commit()


@pytest.mark.parametrize(("replica_count", "stopped_count"), [(1, 0), (3, 0), (3, 1), (5, 1)])
async def test_record_that_fits_on_no_disk_delays_only_its_commit(
    start_replicas, free_bytes, replica_count, stopped_count
):
    leader, *peers = replicas = await start_replicas(replica_count, min_free_bytes=0)
    await leader.append_commit()
    for peer in peers[:stopped_count]:
        await peer.stop()
    free_bytes.update(dict.fromkeys((replica.name for replica in replicas), 50_000))
    with pytest.raises(CommitDelayedError, match="50000 bytes are free"):
        await leader.append_commit(record_bytes=60_000)
    assert [replica.history.problem for replica in replicas] == [None] * replica_count
    assert (await leader.append_commit()).model.version == 2
    free_bytes.clear()
    assert (await leader.append_commit(record_bytes=60_000)).model.version == 3


async def test_one_refusal_beside_a_stopped_replica_delays_the_commit(start_replicas, free_bytes):
    """`HistoryUnavailableError` would end one term after another, although both running replicas are ready."""
    leader, small, stopped = await start_replicas(min_free_bytes=0)
    await stopped.stop()
    free_bytes[small.name] = 50_000
    with pytest.raises(CommitDelayedError, match="50000 bytes are free"):
        await leader.append_commit(record_bytes=60_000)


async def test_disk_without_room_for_a_usual_record_delays_the_commit(start_replicas, free_bytes):
    (replica,) = await start_replicas(1, min_free_bytes=0)
    await replica.append_commit(record_bytes=60_000)
    free_bytes[replica.name] = 50_000
    with pytest.raises(HistoryUnavailableError, match="the disk is full"):
        await replica.append_commit(record_bytes=90_000, seed=1)
    assert "the disk is full" in replica.history.problem
    free_bytes[replica.name] = 70_000
    await wait_until_async(lambda: replica.history.problem is None)


async def test_replica_without_room_for_a_committed_record_is_unready(start_replicas, free_bytes):
    leader, _, small = await start_replicas(min_free_bytes=0)
    free_bytes[small.name] = 50_000
    commit = await leader.append_commit(record_bytes=60_000)
    await wait_until_async(lambda: "the disk is full" in (small.history.problem or ""))
    free_bytes.clear()
    await wait_until_async(lambda: small.has_blobs(commit) and small.history.problem is None)
