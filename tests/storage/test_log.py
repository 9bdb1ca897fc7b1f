import asyncio

import msgspec
import pytest

from detnewton.formats.reports import RetrainState
from detnewton.storage.consensus.store import Put, StoreUnavailableError, UnknownOutcomeError, ValueEquals
from detnewton.storage.errors import CommitRejectedError, HistoryUnavailableError, UnknownVersionError
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.follower import Follower
from detnewton.storage.log.head import HEAD_KEY
from detnewton.storage.log.version_log import ResumeState
from detnewton.storage.replication.archive import Archive
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, build_commit


@pytest.mark.parametrize("replica_count", [1, 3, 5])
async def test_every_replica_serves_the_same_bytes_right_after_a_commit(start_replicas, replica_count):
    replicas = await start_replicas(replica_count)
    assert await replicas[-1].log.read_channel(Channel.LATEST) is None
    for state, published_version in [(None, 0), (RetrainState.PUBLISHED, 2), (RetrainState.REJECTED, 2)]:
        commit = await replicas[0].append_commit(state=state)
        for replica in replicas:
            latest = await replica.log.read_channel(Channel.LATEST)
            published = await replica.log.read_channel(Channel.PUBLISHED)
            assert latest.model_json == msgspec.json.encode(commit.model)
            assert latest.summary_json == msgspec.json.encode(commit.summary)
            assert (published.version if published else 0) == published_version
    log = replicas[-1].log
    assert [entry.version for entry in await log.read_page(None, 2)] == [3, 2]
    assert [entry.version for entry in await log.read_page(3, 100)] == [2, 1]
    assert [await log.read_version(version) for version in (-1, 0, 4, 10**30)] == [None] * 4


async def test_concurrent_readers_of_a_page_share_its_disk_reads(start_replicas, monkeypatch):
    (replica,) = await start_replicas(1)
    for _ in range(3):
        await replica.append_commit()
    read_versions, read_entry = [], Archive.read_entry

    async def record_read(archive, version):
        read_versions.append(version)
        return await read_entry(archive, version)

    monkeypatch.setattr(Archive, "read_entry", record_read)
    pages = await asyncio.gather(*(replica.log.read_page(None, 3) for _ in range(100)))
    assert {tuple(entry.version for entry in page) for page in pages} == {(3, 2, 1)}
    assert 1 <= read_versions.count(2) < 10


async def test_extra_writes_are_atomic_with_the_version(start_replicas):
    (replica,) = await start_replicas(1)
    await replica.log.save_documents({"old": b"x"}, FENCE)
    writes = {"new": b"y", "old": None}
    with pytest.raises(CommitRejectedError, match="no longer the leader"):
        await replica.log.append_commit(build_commit(1), ValueEquals(FENCE.key, b"superseded"), writes)
    assert await replica.log.confirm_head() is None
    assert replica.log.get_documents() == {"old": b"x"}
    await replica.log.append_commit(build_commit(1), FENCE, writes)
    await replica.log.get_next_version()
    assert replica.log.get_documents() == {"new": b"y"}


async def test_p2_leader_paused_before_its_transaction_cannot_reuse_the_version(start_replicas):
    old_leader, new_leader, _ = await start_replicas()
    is_paused, may_resume = asyncio.Event(), asyncio.Event()

    async def pause_transaction(send_request):
        is_paused.set()
        await may_resume.wait()
        return await send_request()

    old_leader.store.on_transaction = pause_transaction
    stale_append = asyncio.create_task(old_leader.append_commit(seed=1))
    await is_paused.wait()
    commit = await new_leader.append_commit(seed=2)
    may_resume.set()
    with pytest.raises(CommitRejectedError, match="taken"):
        await stale_append
    assert (await old_leader.log.read_version(1)).decode_model() == commit.model


@pytest.mark.parametrize("is_applied", [True, False])
async def test_unknown_outcome_saves_the_version_exactly_once(start_replicas, is_applied):
    leader, follower, _ = await start_replicas()

    async def lose_response(send_request):
        leader.store.on_transaction = None
        if is_applied:
            await send_request()
        raise UnknownOutcomeError("timed out")

    leader.store.on_transaction = lose_response
    commit = await leader.append_commit()
    assert [entry.decode_model() for entry in await follower.log.read_page(None, 10)] == [commit.model]
    assert await leader.log.get_next_version() == 2


async def test_unknown_outcome_is_recognised_after_a_later_commit(start_replicas):
    leader, successor, _ = await start_replicas()

    async def lose_response(send_request):
        leader.store.on_transaction = None
        await send_request()
        await successor.log.confirm_head()
        await successor.append_commit()
        raise UnknownOutcomeError("timed out")

    leader.store.on_transaction = lose_response
    assert (await leader.append_commit()).model.version == 1
    assert await leader.log.get_next_version() == 3


async def test_p4_replica_without_a_quorum_fails_reads_and_waiting_readers(start_replicas):
    leader, follower, _ = await start_replicas()
    await leader.append_commit()
    await follower.log.confirm_head()
    waiter = asyncio.create_task(follower.log.wait_for_channel(Channel.LATEST, 1, 600))
    await follower.log.confirm_head()

    async def fail_read(_send_request):
        raise StoreUnavailableError("no quorum")

    follower.store.on_read = fail_read
    for read in (waiter, follower.log.read_channel(Channel.LATEST), follower.log.read_version(1)):
        with pytest.raises(HistoryUnavailableError, match="no quorum"):
            await read


async def test_p4_read_does_not_share_a_store_read_that_started_earlier(start_replicas):
    leader, follower, _ = await start_replicas()
    has_read, may_return = asyncio.Event(), asyncio.Event()

    async def delay_response(send_request):
        result = await send_request()
        has_read.set()
        await may_return.wait()
        return result

    follower.store.on_read = delay_response
    await has_read.wait()
    await leader.append_commit()
    read = asyncio.create_task(follower.log.read_channel(Channel.LATEST))
    await asyncio.sleep(0)
    may_return.set()
    assert (await read).version == 1


async def test_waiting_readers_share_store_reads_and_see_only_their_channel(start_replicas):
    leader, follower, _ = await start_replicas()
    read_count = 0

    async def count_read(send_request):
        nonlocal read_count
        read_count += 1
        return await send_request()

    follower.store.on_read = count_read
    waiters = [asyncio.create_task(follower.log.wait_for_channel(Channel.PUBLISHED, 0, 600)) for _ in range(1000)]
    await leader.append_commit()
    assert await follower.log.wait_for_channel(Channel.PUBLISHED, 0, 0.01) is None
    await leader.append_commit(state=RetrainState.PUBLISHED)
    assert {entry.version for entry in await asyncio.gather(*waiters)} == {2}
    assert read_count < 100


async def test_rolled_back_store_is_refused_until_recovery_is_forced(start_replicas):
    (replica,) = await start_replicas(1)
    await replica.append_commit()
    old_head = await replica.store.get(HEAD_KEY)
    commit = await replica.append_commit()
    await replica.stop()
    await replica.store.transact([], [Put(HEAD_KEY, old_head.value)])
    await replica.start()
    for request in (replica.log.confirm_head(), replica.append_commit()):
        with pytest.raises(HistoryUnavailableError, match="rolled back"):
            await request
    assert "store is at version 1" in replica.history.problem
    await replica.history.catch_up(force=True)
    assert (await replica.log.confirm_head()).decode_model() == commit.model
    assert replica.history.problem is None


async def test_replica_refuses_a_store_that_is_behind_a_peer(start_replicas):
    leader, lagging, _ = await start_replicas()
    await leader.append_commit()
    old_head = await leader.store.get(HEAD_KEY)

    async def return_old_head(_send_request):
        return [old_head]

    lagging.store.on_read = return_old_head
    await leader.append_commit()
    await wait_until_async(lambda: "holds the committed version 2" in (lagging.history.problem or ""))
    with pytest.raises(HistoryUnavailableError, match="stale"):
        await lagging.log.read_channel(Channel.LATEST)


async def test_republish_gives_old_coefficients_a_higher_version(start_replicas):
    leader, follower, _ = await start_replicas()
    first = await leader.append_commit(state=RetrainState.PUBLISHED, retrain_id="first", reference=b"reference")
    await leader.append_commit(state=RetrainState.PUBLISHED, retrain_id="second")
    unfinished = await leader.append_commit(retrain_id="third")
    await leader.log.republish_version(1, FENCE, lambda version: {"reverted": str(version).encode()})
    entry = await follower.log.read_channel(Channel.PUBLISHED)
    assert entry.decode_model() == msgspec.structs.replace(first.model, version=4)
    assert (entry.source_version, entry.summary_json) == (1, None)
    assert follower.log.get_documents() == {"reverted": b"4"}
    state = await follower.log.load_resume_state("third")
    assert state.checkpoint == unfinished.blobs[unfinished.checkpoint_digest]
    assert state.previous_checkpoint == first.blobs[first.checkpoint_digest]
    with pytest.raises(UnknownVersionError):
        await leader.log.republish_version(5, FENCE)


async def test_resume_state_holds_a_checkpoint_only_for_the_unfinished_attempt(start_replicas):
    leader, successor, _ = await start_replicas()
    published = await leader.append_commit(state=RetrainState.PUBLISHED, retrain_id="first", reference=b"old")
    unfinished = await leader.append_commit(retrain_id="second", reference=b"new")
    fresh = ResumeState(
        published_model=published.model,
        checkpoint=None,
        previous_checkpoint=published.blobs[published.checkpoint_digest],
        reference_blob=b"old",
    )
    assert await successor.log.load_resume_state("second") == msgspec.structs.replace(
        fresh,
        checkpoint=unfinished.blobs[unfinished.checkpoint_digest],
        reference_blob=b"new",
        previous_reference_blob=b"old",
    )
    assert await successor.log.load_resume_state("second", after_version=2) == fresh
    assert await successor.log.load_resume_state("third") == fresh
    await leader.append_commit(state=RetrainState.FAILED, retrain_id="second")
    assert await successor.log.load_resume_state("second") == fresh


async def test_outcome_is_found_by_retrain_id(start_replicas):
    leader, follower, _ = await start_replicas()
    await leader.append_commit(state=RetrainState.FAILED, retrain_id="../first")
    await leader.append_commit(state=RetrainState.PUBLISHED, retrain_id="../first")
    await leader.append_commit(retrain_id="second")
    await leader.log.republish_version(2, FENCE)
    assert (await follower.log.read_outcome("../first")).version == 2
    assert await follower.log.read_outcome("second") is None


@pytest.mark.parametrize("is_first_caller_cancelled", [False, True])
async def test_every_caller_waits_until_the_saved_version_is_indexed(
    start_replicas, monkeypatch, is_first_caller_cancelled
):
    (replica,) = await start_replicas(1)
    await replica.log.confirm_head()
    may_index, find_entries = asyncio.Event(), Follower._find_entries

    async def find_entries_later(follower, head):
        await may_index.wait()
        return await find_entries(follower, head)

    monkeypatch.setattr(Follower, "_find_entries", find_entries_later)
    await replica.log.append_commit(build_commit(1, state=RetrainState.PUBLISHED), FENCE)
    first = asyncio.create_task(replica.log.get_next_version())
    await asyncio.sleep(0)
    if is_first_caller_cancelled:
        first.cancel()
    second = asyncio.create_task(replica.log.get_next_version())
    await asyncio.sleep(0)
    may_index.set()
    assert await second == 2
    assert replica.log.get_channel(Channel.PUBLISHED).version == 1
    await asyncio.wait([first])


async def test_p4_waiting_reader_is_not_answered_from_a_store_read_that_started_earlier(start_replicas):
    leader, follower, _ = await start_replicas()
    has_read, is_released = asyncio.Event(), asyncio.Event()

    async def delay_first_version(send_request):
        if (result := await send_request()) is not None and not has_read.is_set():
            has_read.set()
            await is_released.wait()
        return result

    follower.store.on_read = delay_first_version
    await leader.append_commit()
    await has_read.wait()
    for _ in range(2):
        await leader.append_commit()
    waiter = asyncio.create_task(follower.log.wait_for_channel(Channel.LATEST, 0, 600))
    await asyncio.sleep(0)
    is_released.set()
    assert (await waiter).version == 3


async def test_listings_of_different_pages_are_limited_and_then_refused(start_replicas, monkeypatch):
    (replica,) = await start_replicas(1)
    for _ in range(8):
        await replica.append_commit()
    await replica.log.confirm_head()
    resumed, read_versions, read_entry = asyncio.Event(), [], Archive.read_resolved_entry

    async def read_after_resumption(archive, version):
        read_versions.append(version)
        await resumed.wait()
        return await read_entry(archive, version)

    monkeypatch.setattr(Archive, "read_resolved_entry", read_after_resumption)
    listings = [asyncio.create_task(replica.log.read_page(before, 1)) for before in range(2, 10)]
    await wait_until_async(lambda: len(read_versions) + sum(task.done() for task in listings) == len(listings))
    assert len(read_versions) <= 4
    resumed.set()
    for version, result in enumerate(await asyncio.gather(*listings, return_exceptions=True), 1):
        assert result[0].version == version if version in read_versions else isinstance(result, HistoryUnavailableError)
    pages = await asyncio.gather(*(replica.log.read_page(before, 1) for before in range(2, 10)))
    assert [page[0].version for page in pages] == list(range(1, 9))
