import asyncio
import itertools
import shutil
import socket
import weakref
from types import SimpleNamespace

import aiohttp
import msgspec
import psutil
import pytest
from aiohttp import web

from detnewton.config.consensus import compute_majority
from detnewton.config.history import HistoryConfig
from detnewton.formats.codec import compute_digest
from detnewton.storage.errors import CommitDelayedError, HistoryUnavailableError
from detnewton.storage.log.head import read_head, replace_head
from detnewton.storage.replication import wire
from detnewton.storage.replication.recovery import has_every_version
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, build_commit

FULL_DISK = HistoryConfig(min_free_bytes=2**62)


def is_upload(request):
    return request.method == "POST" and request.path.endswith("/blobs")


async def never_respond(_request):
    await asyncio.Event().wait()


@pytest.mark.parametrize("replica_count", [3, 5, 7])
def test_catch_up_ends_exactly_when_no_minority_of_old_disks_can_hide_a_version(replica_count):
    """Replica 0 recovers. A replica that has caught up cannot have an old disk."""
    majority = compute_majority(replica_count)
    holder_sets = [set(holders) for holders in itertools.combinations(range(replica_count), majority)]
    for states in itertools.product(["absent", "recovering", "caught up"], repeat=replica_count - 1):
        copied = {index: state == "caught up" for index, state in enumerate(states, 1) if state != "absent"}
        candidates = [0, *(index for index, is_caught_up in copied.items() if not is_caught_up)]
        old_disk_sets = itertools.combinations(candidates, min(len(candidates), majority - 1))
        is_safe = all(holders & {0, *copied} - set(old) for old in old_disk_sets for holders in holder_sets)
        assert has_every_version(replica_count, copied.values()) == is_safe, states


async def test_catch_up_waits_for_the_only_disk_that_has_a_version(start_replicas):
    holder, first_wiped, second_wiped, *lagging = await start_replicas(5)
    for replica in lagging:
        await replica.stop()
    commit = await holder.append_commit()
    for replica in (holder, first_wiped, second_wiped):
        await replica.stop()
    for replica in (first_wiped, second_wiped):
        shutil.rmtree(replica.data_directory)
    for replica in (first_wiped, second_wiped, *lagging):
        await replica.serve_routes()
    catch_up = asyncio.create_task(first_wiped.history.catch_up())
    await wait_until_async(lambda: catch_up.done() or "replica-0 is unreachable" in (first_wiped.history.problem or ""))
    assert not catch_up.done()
    await holder.serve_routes()
    await catch_up
    assert first_wiped.has_blobs(commit)


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_p2_blobs_are_on_a_majority_before_the_transaction(start_replicas, replica_count):
    replicas = await start_replicas(replica_count)
    commit = build_commit(1, record_bytes=3 * wire.CHUNK_BYTES + 1)
    holder_counts = []

    async def count_holders(send_request):
        holder_counts.append(sum(replica.has_blobs(commit) for replica in replicas))
        return await send_request()

    for replica in replicas[compute_majority(replica_count) :]:
        replica.on_request = never_respond
    replicas[0].store.on_transaction = count_holders
    await replicas[0].log.append_commit(commit, FENCE)
    assert holder_counts == [compute_majority(replica_count)]


async def test_p2_nothing_is_saved_without_a_majority(start_replicas):
    leader, stopped, unresponsive = await start_replicas(transfer_timeout_seconds=0.5)
    await stopped.stop()
    unresponsive.on_request = never_respond
    with pytest.raises(HistoryUnavailableError, match="2 of 3 replicas must store") as error:
        await leader.append_commit()
    assert "replica-1 is unreachable" in str(error.value)
    assert "replica-2 timed out" in str(error.value)
    assert await leader.log.confirm_head() is None


async def test_full_disk_acknowledges_nothing_and_says_why(start_replicas):
    leader, full, other = await start_replicas()
    await full.stop()
    full.config = FULL_DISK
    await full.start()
    commit = await leader.append_commit()
    await wait_until_async(lambda: "the disk is full" in (full.history.problem or ""))
    assert not full.has_blobs(commit)
    await other.stop()
    with pytest.raises(CommitDelayedError, match=r"replica-1 answered 413: .*the disk is full"):
        await leader.append_commit()
    assert (await leader.log.confirm_head()).version == 1


async def test_problem_clears_when_the_disk_is_writable_again(start_replicas):
    (replica,) = await start_replicas(1)
    temporary_directory = replica.index.path / "incoming"
    await replica.log.confirm_head()
    temporary_directory.rmdir()
    with pytest.raises(HistoryUnavailableError, match="cannot write"):
        await replica.append_commit()
    assert "cannot write" in replica.history.problem
    temporary_directory.mkdir()
    await wait_until_async(lambda: replica.history.problem is None)
    await replica.append_commit()


async def test_memory_and_connections_held_for_a_paused_peer_are_bounded(start_replicas):
    """The peer is a socket that listens and never reads. Each blob is larger than the kernel's socket buffers."""

    class TrackedBlob(bytearray):
        pass

    def count_connections():
        connections = psutil.Process().net_connections()
        return sum(bool(connection.raddr) and connection.raddr.port == paused.port for connection in connections)

    def count_blobs():
        return sum(reference() is not None for reference in references)

    leader, _, paused = await start_replicas(transfer_timeout_seconds=600)
    await paused.stop()
    references = []
    with socket.create_server(("127.0.0.1", paused.port)):
        for version in range(1, 9):
            commit = build_commit(version, record_bytes=8 * 2**20)
            commit.blobs[commit.record_digest] = TrackedBlob(commit.blobs[commit.record_digest])
            references.append(weakref.ref(commit.blobs[commit.record_digest]))
            await leader.log.append_commit(commit, FENCE)
        await wait_until_async(lambda: count_blobs() <= 2)
        # Two uploads, and one state request from each running replica.
        await wait_until_async(lambda: count_connections() <= 4)


async def test_peer_that_answers_no_upload_fetches_every_version(start_replicas):
    leader, _, unresponsive = await start_replicas(transfer_timeout_seconds=600)
    unresponsive.on_request = never_respond
    commits = [await leader.append_commit(record_bytes=100_000) for _ in range(10)]
    await unresponsive.wait_until_complete(10)
    assert all(map(unresponsive.has_blobs, commits))


async def test_acknowledgement_is_void_if_its_sender_loses_its_disk_and_recovers_before_the_commit(start_replicas):
    """1. Replica 1 acknowledges. 2. It loses its disk. 3. It copies from replicas 2 to 4, which have no blob yet,
    while the leader does not answer it. 4. Replica 2 acknowledges. The commit must not count the first acknowledgement.
    """
    leader, wiped, slow, *others = await start_replicas(5, transfer_timeout_seconds=600)
    await leader.append_commit()
    for replica in (wiped, slow, *others):
        await replica.wait_until_complete(1)
    commit = build_commit(2)
    may_store = asyncio.Event()
    holder_names = []

    async def delay_upload(request):
        if is_upload(request):
            await may_store.wait()

    async def drop_upload(request):
        if is_upload(request):
            await never_respond(request)

    async def record_holders(send_request):
        holder_names.extend(replica.name for replica in (leader, wiped, slow, *others) if replica.has_blobs(commit))
        return await send_request()

    slow.on_request = delay_upload
    for replica in others:
        replica.on_request = drop_upload
    leader.on_request = never_respond
    leader.store.on_transaction = record_holders
    append = asyncio.create_task(leader.log.append_commit(commit, FENCE))
    await wait_until_async(lambda: wiped.has_blobs(commit))
    await wiped.stop()
    shutil.rmtree(wiped.data_directory)
    await wiped.start()
    may_store.set()
    await append
    assert holder_names == ["replica-0", "replica-1", "replica-2"]


async def test_replica_that_keeps_retrying_its_recovery_does_not_block_commits(start_replicas):
    async def refuse_state(request):
        if request.path.endswith("/state"):
            raise web.HTTPServiceUnavailable(text="no state")

    leader, other, recovering = await start_replicas()
    await leader.append_commit()
    await recovering.stop()
    shutil.rmtree(recovering.data_directory)
    other.on_request = refuse_state
    await recovering.serve_routes()
    catch_up = asyncio.create_task(recovering.history.catch_up())
    for _ in range(10):
        await leader.append_commit()
    await wait_until_async(lambda: "no state" in recovering.history.problem)
    assert not catch_up.done()
    catch_up.cancel()


async def test_replica_that_recovers_onto_a_full_disk_does_not_block_commits(start_replicas):
    leader, _, recovering = await start_replicas()
    await leader.append_commit()
    await recovering.stop()
    shutil.rmtree(recovering.data_directory)
    recovering.config = FULL_DISK
    await recovering.serve_routes()
    catch_up = asyncio.create_task(recovering.history.catch_up())
    commits = [await leader.append_commit() for _ in range(10)]
    await wait_until_async(lambda: "the disk is full" in (recovering.history.problem or ""))
    assert (await leader.log.confirm_head()).version == 11
    assert not any(map(recovering.has_blobs, commits))
    catch_up.cancel()


async def test_full_disk_delays_only_its_own_readiness(start_replicas, monkeypatch):
    """One blob is on a single peer, so the replica has not caught up until it has stored that blob."""
    leader, _, full = await start_replicas()
    await full.stop()
    commit = await leader.append_commit()
    await leader.log.confirm_head()
    digest = compute_digest(b"unfinished")
    leader.index.blobs.write_blobs({digest: [b"unfinished"]})
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
        await asyncio.wait_for(full.start(), 30)
        assert "the disk is full" in full.history.problem
        async with aiohttp.ClientSession() as session, session.get(f"{full.url}{wire.ROUTE_PREFIX}/state") as response:
            assert msgspec.msgpack.decode(await response.read(), type=wire.ReplicaState).catch_up_id is None
    await wait_until_async(lambda: full.history.problem is None)
    assert full.index.blobs.has_blob(digest)
    await wait_until_async(lambda: full.has_blobs(commit))


def encode_upload(sizes, data):
    manifest = msgspec.msgpack.encode(sizes)
    return len(manifest).to_bytes(wire.MANIFEST_LENGTH_BYTES) + manifest + data


@pytest.mark.parametrize(
    "body",
    [
        pytest.param(b"", id="empty"),
        pytest.param(b"\xff\xff\xff\xff", id="oversized-manifest"),
        pytest.param(b"\x00\x00\x00\x01\xc1", id="malformed-manifest"),
        pytest.param(encode_upload({"../state": 1}, b"x"), id="invalid-digest"),
        pytest.param(encode_upload({compute_digest(b"x"): wire.MAX_BLOB_BYTES + 1}, b"x"), id="oversized-blob"),
        pytest.param(encode_upload({compute_digest(b"x"): 1}, b"y"), id="wrong-content"),
        pytest.param(encode_upload({compute_digest(b"xx"): 2}, b"x"), id="truncated"),
    ],
)
async def test_invalid_upload_is_refused_and_leaves_no_file(start_replicas, body):
    (replica,) = await start_replicas(1)
    async with aiohttp.ClientSession() as session:
        response = await session.post(f"{replica.url}{wire.ROUTE_PREFIX}/blobs", data=body)
    assert response.status == 400
    assert [path.name for path in replica.index.path.rglob("*") if path.is_file()] == ["state"]
    assert replica.history.problem is None


async def test_failed_fetch_of_a_new_head_is_no_conflict(start_replicas):
    """Otherwise a replica that then loses its quorum would refuse the versions that it has confirmed."""

    async def refuse_request(_request):
        raise web.HTTPServiceUnavailable

    *peers, lagging = await start_replicas()
    await peers[0].append_commit()
    await lagging.log.confirm_head()
    for replica in (*peers, lagging):
        replica.on_request = refuse_request

    async def refuse_download(request):
        if request.method != "POST":
            raise web.HTTPServiceUnavailable

    peers[1].on_request = refuse_download
    await peers[0].append_commit()
    with pytest.raises(HistoryUnavailableError):
        await lagging.log.confirm_head()
    assert lagging.history.problem is not None
    assert not lagging.log.has_conflict

    head = await read_head(lagging.store)
    assert await replace_head(lagging.store, head, msgspec.structs.replace(head, sequence_number=0))
    with pytest.raises(HistoryUnavailableError):
        await lagging.log.confirm_head()
    assert lagging.log.has_conflict
