"""The control state's documents: commits, catch-up, repair and garbage collection."""

import asyncio
import shutil

import pytest

from detnewton.formats.reports import RetrainState
from detnewton.storage.consensus.store import UnknownOutcomeError, ValueEquals
from detnewton.storage.errors import CommitDelayedError, CommitRejectedError, HistoryUnavailableError
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.head import HEAD_KEY, read_head
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, build_commit, flip_byte, read_documents


def read_head_digests(replica):
    return replica.index.read_document_digests(replica.index.read_state().head)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_documents_are_saved_with_and_without_a_version(start_replicas, replica_count):
    replicas = await start_replicas(replica_count)
    log = replicas[0].log
    change = log.changes.get_next_change()
    await log.save_documents({"a": b"1", "b": b"", "c": b"\n3\n"}, FENCE)
    first = log.get_documents()
    assert change.is_set()
    await log.append_commit(build_commit(1, state=RetrainState.PUBLISHED), FENCE)
    assert await log.get_next_version() == 2
    assert log.get_documents() is first
    await log.append_commit(build_commit(2), FENCE, {"a": None})
    await log.republish_version(1, FENCE, lambda version: {"d": str(version).encode()})
    await log.save_documents({}, FENCE)
    assert first == {"a": b"1", "b": b"", "c": b"\n3\n"}
    for replica in replicas:
        assert await read_documents(replica) == {"b": b"", "c": b"\n3\n", "d": b"3"}
        assert replica.history.get_statistics().sequence_number == 4
    assert {entry.key for entry in await replicas[0].store.get_range("")} == {HEAD_KEY, FENCE.key}


@pytest.mark.parametrize("writes", [{}, {"a": b"2"}])
async def test_superseded_fence_saves_nothing(start_replicas, writes):
    leader, deposed, _ = await start_replicas()
    await leader.log.save_documents({"a": b"1"}, FENCE)
    with pytest.raises(CommitRejectedError, match="no longer the leader"):
        await deposed.log.save_documents(writes, ValueEquals(FENCE.key, b"0"))
    assert await read_documents(leader) == {"a": b"1"}


async def test_concurrent_commits_keep_each_other_s_documents(start_replicas):
    first, second, _ = await start_replicas()
    await asyncio.gather(
        first.log.append_commit(build_commit(1), FENCE, {"round": b""}),
        *(replica.log.save_documents({str(index): b""}, FENCE) for index, replica in enumerate([first, second] * 3)),
    )
    assert set(await read_documents(first)) == {"round", *"012345"}


@pytest.mark.parametrize("is_followed", [False, True])
async def test_commit_whose_answer_is_lost_is_applied_once(start_replicas, is_followed):
    leader, other, _ = await start_replicas()

    async def lose_answer(send_request):
        leader.store.on_transaction = None
        await send_request()
        if is_followed:
            await other.log.save_documents({"a": b"later"}, FENCE)
        raise UnknownOutcomeError("timeout")

    leader.store.on_transaction = lose_answer
    if is_followed:
        with pytest.raises(HistoryUnavailableError, match="may or may not be saved"):
            await leader.log.save_documents({"a": b"1"}, FENCE)
    else:
        await leader.log.save_documents({"a": b"1"}, FENCE)
    assert await read_documents(leader) == {"a": b"later" if is_followed else b"1"}
    assert leader.log.sequence_number == 1 + is_followed


async def test_documents_are_not_saved_without_a_majority(start_replicas):
    leader, *others = await start_replicas()
    for replica in others:
        await replica.stop()
    with pytest.raises(HistoryUnavailableError, match="2 of 3"):
        await leader.log.save_documents({"a": b"1"}, FENCE)
    assert await read_documents(leader) == {}


@pytest.mark.parametrize("version_count", [0, 12])
async def test_documents_survive_the_loss_of_each_disk_in_turn(start_replicas, version_count):
    replicas = await start_replicas()
    documents = {f"retrain/{index}": str(index).encode() for index in range(300)}
    for _ in range(version_count):
        await replicas[0].append_commit()
    await replicas[0].log.save_documents(documents, FENCE)
    for replica in replicas[::-1]:
        await replica.stop()
        shutil.rmtree(replica.data_directory)
        await replica.serve_routes()
        await replica.history.catch_up()
        assert replica.history.get_statistics().sequence_number == version_count + 1
        assert not replica.index.blobs.select_absent(read_head_digests(replica))
    await replicas[0].open_log()
    assert await read_documents(replicas[0]) == documents


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_superseded_documents_are_collected_without_failing_a_commit(start_replicas, replica_count):
    replicas = await start_replicas(replica_count, maintenance_interval_seconds=0.02)
    await replicas[0].log.save_documents({"constant": b"1"}, FENCE)
    for index in range(30):
        await replicas[0].log.save_documents({"toggle": str(index % 2).encode()}, FENCE)
    for replica in replicas:
        assert await read_documents(replica) == {"constant": b"1", "toggle": b"1"}
    await wait_until_async(lambda: all(item.index.blobs.list_digests() == read_head_digests(item) for item in replicas))
    assert (await read_head(replicas[0].store)).collection_count == 0


@pytest.mark.parametrize("damage_file", [flip_byte, lambda path: path.unlink()], ids=["altered", "deleted"])
@pytest.mark.parametrize("replica_count", [1, 3])
async def test_damaged_root_and_documents_are_repaired(start_replicas, damage_file, replica_count):
    replicas = await start_replicas(replica_count, scrub_interval_hours=0.05 / 3600, maintenance_interval_seconds=0.05)
    await replicas[0].log.save_documents({"a": b"1", "b": b"2"}, FENCE)
    await read_documents(replicas[-1])
    digests, blobs = read_head_digests(replicas[-1]), replicas[-1].index.blobs
    for digest in digests:
        damage_file(blobs.get_path(digest))
    await wait_until_async(lambda: len(blobs.read_intact_blobs(digests)) == 3)


async def test_documents_are_saved_below_min_free_bytes(start_replicas):
    leader, follower, _ = await start_replicas(min_free_bytes=2**60)
    with pytest.raises(CommitDelayedError, match="the disk is full"):
        await leader.append_commit()
    await leader.log.save_documents({"retrain": b"cancelled"}, FENCE)
    assert await read_documents(follower) == {"retrain": b"cancelled"}


@pytest.mark.parametrize("names", ["a", "abc", "bca"])
async def test_removed_model_has_no_channels_and_keeps_its_versions(start_replicas, names):
    leader, follower, _ = await start_replicas()
    for version, name in enumerate(names, 1):
        await leader.log.append_commit(build_commit(version, state=RetrainState.PUBLISHED), FENCE, {name: b""}, name)
    await leader.log.remove_model("a", FENCE, {"a": None})
    await leader.log.remove_model("a", FENCE, {"repeated": b""})
    await leader.log.append_commit(build_commit(len(names) + 2), FENCE, model_name="b")
    assert set(await read_documents(follower)) == {*names, "repeated"} - {"a"}
    assert {name for name in names if follower.log.get_channel(Channel.PUBLISHED, name)} == set(names) - {"a"}
    assert "a" not in follower.log.get_channel(Channel.HEAD).models
    assert (await follower.log.load_resume_state("retrain", model_name="a")).previous_checkpoint is None
    assert (await follower.log.read_version(names.index("a") + 1)).model_name == "a"
    assert await follower.log.read_version(len(names) + 1) is None


async def test_superseded_root_with_a_corrupt_header_is_collected(start_replicas):
    [replica] = await start_replicas(1, scrub_interval_hours=0.05 / 3600, maintenance_interval_seconds=0.05)
    await replica.log.save_documents({"a": b"1"}, FENCE)
    path = replica.index.blobs.get_path(replica.index.read_state().head.root_digest)
    await replica.log.save_documents({"a": b"2"}, FENCE)
    await wait_until_async(lambda: not path.exists())
    path.write_bytes(b"corrupt header")
    await wait_until_async(lambda: not path.exists())
