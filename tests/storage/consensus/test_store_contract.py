"""The behaviour that SQLite and etcd must share."""

import asyncio
import contextlib
import uuid
from unittest.mock import patch

import msgspec
import pytest

from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus.etcd.store import open_etcd_store
from detnewton.storage.consensus.sqlite_store import open_sqlite_store
from detnewton.storage.consensus.store import (
    MAX_TRANSACTION_BYTES,
    Delete,
    Put,
    RevisionEquals,
    StoreEntry,
    ValueEquals,
)
from tests.storage.consensus.replica_set import ReplicaSet

# These tests check results, not availability, so a loaded machine must not cause elections or timeouts.
TIMEOUTS = ConsensusTimeouts(raft_election=5, read=30, write=30, unresponsive_member=50)


@pytest.fixture(scope="module")
def etcd_directory(tmp_path_factory):
    with ReplicaSet(tmp_path_factory.mktemp("etcd"), timeouts=TIMEOUTS) as replicas:
        replicas.start_new_cluster("abc")
        replicas.wait_until_ready("abc")
        yield replicas.directory / "b" / "consensus"


@pytest.fixture(params=["sqlite", "etcd"])
def store_context(request, tmp_path):
    if request.param == "sqlite":
        return open_sqlite_store(tmp_path)
    return open_etcd_store(request.getfixturevalue("etcd_directory"), TIMEOUTS)


@pytest.fixture
async def store(store_context):
    async with store_context as store:
        yield store


@pytest.fixture
def key():
    return f"{uuid.uuid4()}/"


@pytest.mark.parametrize("value", [b"", b"\0\xff", bytes(range(256)) * 5000], ids=["empty", "binary", "large"])
async def test_written_value_is_read_back_with_its_revision(store, key, value):
    assert await store.get(key) is None
    revision = await store.transact([], [Put(key, value)])
    assert await store.get(key) == await store.get(key, allow_stale=True) == StoreEntry(key, value, revision)
    assert await store.transact([ValueEquals(key, value)], [Delete(key)]) > revision
    assert await store.get_many([key, key + "absent"]) == [None, None]


async def test_transaction_applies_all_operations_or_none(store, key):
    first, second = key + "1", key + "2"
    revision = await store.transact([RevisionEquals(first, 0)], [Put(first, b"old")])
    operations = [Put(first, b"new"), Put(second, b"new")]
    true_conditions = [RevisionEquals(first, revision), ValueEquals(first, b"old"), RevisionEquals(second, 0)]
    for false_condition in [
        RevisionEquals(first, 0),
        RevisionEquals(second, revision),
        ValueEquals(first, b"other"),
        ValueEquals(second, b""),
    ]:
        assert await store.transact([*true_conditions, false_condition], operations) is None
    assert await store.get_many([first, second]) == [StoreEntry(first, b"old", revision), None]
    assert await store.transact(true_conditions, []) >= revision
    revision = await store.transact(true_conditions, operations)
    assert await store.get_many([first, second]) == [
        StoreEntry(first, b"new", revision),
        StoreEntry(second, b"new", revision),
    ]


async def test_one_of_concurrent_conditional_writes_wins(store, key):
    attempts = [store.transact([RevisionEquals(key, 0)], [Put(key, bytes([index]))]) for index in range(20)]
    [winner] = [index for index, revision in enumerate(await asyncio.gather(*attempts)) if revision]
    assert (await store.get(key)).value == bytes([winner])


async def test_range_is_ordered_bounded_and_paged(store, key):
    keys = [f"{key}{index:03}" for index in range(600)] + [key + "é", key + "\U0010ffff"]
    for start in range(0, len(keys), 128):
        await store.transact([], [Put(item, item.encode()) for item in keys[start : start + 128]])
    await store.transact([], [Put(key[:-1], b"before"), Put(key[:-1] + "0", b"after")])

    async def read_keys(prefix=key, **options):
        return [entry.key for entry in await store.get_range(prefix, **options)]

    assert await read_keys() == keys
    assert await read_keys(reverse=True) == keys[::-1]
    assert await read_keys(after=keys[9], limit=300) == keys[10:310]
    assert await read_keys(after=keys[400], limit=300, reverse=True) == keys[399:99:-1]
    assert await read_keys(limit=0) == await read_keys(after=keys[-1]) == await read_keys(key + "x") == []
    assert set(await read_keys("")) > set(keys)


async def test_every_concurrent_read_sees_the_writes_before_it(store, key):
    written = 0

    async def read_repeatedly():
        while written < 30:
            minimum = written
            entry = await store.get(key)
            assert (int(entry.value) if entry else 0) >= minimum

    async with asyncio.TaskGroup() as tasks:
        for _ in range(50):
            tasks.create_task(read_repeatedly())
        for value in range(1, 31):
            await store.transact([], [Put(key, str(value).encode())])
            written = value


async def test_watch_notifies_at_first_and_after_each_change(store, key):
    async with contextlib.aclosing(store.watch_prefix(key)) as changes:
        await anext(changes)
        for operation in [Put(key + "a", b"1"), Put(key + "b", bytes(500_000)), Delete(key + "a")]:
            await store.transact([], [operation])
            await anext(changes)


async def test_transactions_past_the_limits_are_refused(store, key):
    with pytest.raises(ValueError, match="129 operations"):
        await store.transact([], [Delete(f"{key}{index}") for index in range(129)])
    with pytest.raises(ValueError, match="one key twice"):
        await store.transact([], [Put(key, b""), Delete(key)])
    with pytest.raises(ValueError, match="bytes exceeds"):
        await store.transact([], [Put(key, bytes(MAX_TRANSACTION_BYTES))])
    assert await store.transact([], [Put(key, bytes(MAX_TRANSACTION_BYTES - len(key)))])


async def test_etcd_reads_pass_through_the_log_and_are_coalesced(etcd_directory, key):
    async with open_etcd_store(etcd_directory, TIMEOUTS) as store:
        await store.transact([], [Put(key, b"value")])
        index_before = (await store.gateway.get_status()).raft_index
        # The replicas add entries to the log too, at a steady rate, so the upper limit is on this store's requests.
        with patch.object(store.gateway, "call_method", wraps=store.gateway.call_method) as call_method:
            for _ in range(20):
                entries = await asyncio.gather(*(store.get(key) for _ in range(1000)))
        assert {entry.value for entry in entries} == {b"value"}
        assert 20 <= call_method.call_count < 100
        assert (await store.gateway.get_status()).raft_index - index_before >= 20


async def test_etcd_watch_continues_after_compaction(etcd_directory, key):
    async with (
        open_etcd_store(etcd_directory, TIMEOUTS) as store,
        contextlib.aclosing(store.watch_prefix(key)) as watch,
    ):
        await anext(watch)
        revision = await store.transact([], [Put("other", b"")])
        await store.gateway.call_method("kv/compaction", {"revision": revision, "physical": True}, msgspec.Raw)
        await store.transact([], [Put(key, b"")])
        await anext(watch)


async def test_response_may_exceed_the_default_message_limit_of_grpc(store, key):
    """A starting member reads every value, and the queue can hold many inputs of 1 MB. gRPC's default is 4 MiB."""
    keys, value = [f"{key}{index}" for index in range(8)], bytes(range(256)) * 4000
    for name in keys:
        await store.transact([], [Put(name, value)])
    assert [entry.value for entry in await store.get_range(key)] == [value] * len(keys)
    assert [entry.value for entry in await store.get_many(keys)] == [value] * len(keys)
