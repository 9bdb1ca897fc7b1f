"""A full disk makes its replica unready. A record that is too large for a disk with room does not."""

import shutil
from contextlib import nullcontext, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from detnewton.storage.errors import CommitDelayedError, HistoryUnavailableError
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until_async
from tests.storage.replicas import EXPIRING, FENCE, append_id_model

MIN_FREE_BYTES = 2**26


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


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("spare_bytes", [0, 50_000])
async def test_disks_without_room_for_a_usual_file_stay_ready_and_can_be_pruned(
    start_replicas, free_bytes, replica_count, spare_bytes
):
    leader, *_ = replicas = await start_replicas(replica_count, min_free_bytes=MIN_FREE_BYTES, **EXPIRING)
    commits = [await append_id_model(leader, bytes([number]) * 60_000) for number in range(2)]
    for replica in replicas:
        await replica.wait_until_complete(2)
    free_bytes.update(dict.fromkeys((replica.name for replica in replicas), MIN_FREE_BYTES + spare_bytes))
    with pytest.raises(CommitDelayedError, match="the disk is full"):
        await append_id_model(leader, bytes([2]) * 60_000)
    await leader.log.save_documents({"retrain": b"cancelled"}, FENCE)
    assert await leader.log.coefficients.prune_files(2, FENCE) == (1, 60_000)
    assert [replica.history.problem for replica in replicas] == [None] * replica_count
    digest = commits[0].coefficient_digest
    await wait_until_async(lambda: not any(replica.index.blobs.has_blob(digest) for replica in replicas))


@pytest.mark.parametrize(("replica_count", "full_count"), [(1, 1), (3, 1), (3, 2), (3, 3)])
async def test_replica_below_min_free_bytes_may_lead_only_if_all_are(
    start_replicas, free_bytes, replica_count, full_count
):
    replicas = await start_replicas(replica_count, min_free_bytes=MIN_FREE_BYTES, **EXPIRING)
    leader, full_replicas = replicas[-1], replicas[:full_count]
    for content in (b"old", b"new"):
        await append_id_model(leader, content)
    free_bytes.update(dict.fromkeys((replica.name for replica in full_replicas), MIN_FREE_BYTES - 1))
    await wait_until_async(lambda: all(replica.history.problem for replica in full_replicas))
    expected = [full_count == replica_count or replica not in full_replicas for replica in replicas]
    await wait_until_async(lambda: [replica.history.leadership_problem is None for replica in replicas] == expected)
    with pytest.raises(CommitDelayedError) if full_count > replica_count // 2 else nullcontext():
        await leader.append_commit()
    await leader.log.confirm_head()
    assert await leader.log.coefficients.prune_files(2, FENCE) == (1, len(b"old"))


async def test_replica_without_room_for_a_committed_record_is_unready(start_replicas, free_bytes):
    leader, _, small = await start_replicas(min_free_bytes=0)
    free_bytes[small.name] = 50_000
    commit = await leader.append_commit(record_bytes=60_000)
    await wait_until_async(lambda: "the disk is full" in (small.history.problem or ""))
    free_bytes.clear()
    await wait_until_async(lambda: small.has_blobs(commit) and small.history.problem is None)


@pytest.mark.parametrize(
    "free_byte_count", [9 * 2**20, pytest.param(7 * 2**20, marks=expect_known_issue("the store keeps 8 MiB"))]
)
async def test_nearly_full_disk_can_be_pruned(start_replicas, free_bytes, free_byte_count):
    (replica,) = await start_replicas(1, min_free_bytes=MIN_FREE_BYTES, **EXPIRING)
    for content in (b"old", b"new"):
        await append_id_model(replica, content)
    free_bytes[replica.name], result = free_byte_count, None
    with suppress(CommitDelayedError, HistoryUnavailableError):
        result = await replica.log.coefficients.prune_files(2, FENCE)
    check_expectation(result == (1, len(b"old")), result)
