import contextlib
import sqlite3

import pytest

from detnewton.config.consensus import ConsensusConfig, ReplicaConfig
from detnewton.errors import InputError
from detnewton.storage.consensus.service import open_consensus
from detnewton.storage.consensus.sqlite_store import open_sqlite_store
from detnewton.storage.consensus.store import Put, StoreEntry

SINGLE_REPLICA = ConsensusConfig((ReplicaConfig("a", "http://127.0.0.1:1"),))


def open_replica(directory, config=SINGLE_REPLICA):
    return open_consensus(config, "a", directory, session=None, certificates=None, before_voting=None)


async def test_entries_and_revisions_survive_reopening(tmp_path):
    async with open_sqlite_store(tmp_path) as store:
        revision = await store.transact([], [Put("key", b"value")])
    async with open_sqlite_store(tmp_path) as store:
        assert await store.get("key") == StoreEntry("key", b"value", revision)
        assert await store.transact([], [Put("key", b"value")]) > revision


async def test_second_user_of_the_directory_is_refused(tmp_path):
    async with open_sqlite_store(tmp_path):
        with pytest.raises(InputError, match="in use by another coordinator"):
            await open_sqlite_store(tmp_path).__aenter__()


async def test_unknown_format_version_is_refused(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "store.sqlite")) as connection:
        connection.execute("PRAGMA user_version = 2")
    with pytest.raises(InputError, match="format version 2"):
        await open_sqlite_store(tmp_path).__aenter__()


async def test_corrupt_database_is_refused(tmp_path):
    (tmp_path / "store.sqlite").write_bytes(b"x" * 8192)
    with pytest.raises(InputError, match="not a database"):
        await open_sqlite_store(tmp_path).__aenter__()


async def test_changed_replica_count_is_refused(tmp_path):
    async with open_replica(tmp_path):
        pass
    replicas = [ReplicaConfig(name, "", f"https://127.0.0.1:{port}") for port, name in enumerate("abc", 1)]
    with pytest.raises(InputError, match="3 are configured"):
        await open_replica(tmp_path, ConsensusConfig(tuple(replicas))).__aenter__()


async def test_single_replica_leads_with_increasing_epochs_across_restarts_and_restores(tmp_path):
    leaderships = []
    for directory in ["first", "first", "restored"]:
        async with open_replica(tmp_path / directory) as consensus, consensus.election.acquire_leadership() as current:
            assert (await consensus.election.read_leader()).epoch == current.epoch
            assert await consensus.store.transact([current.fence], [Put("key", b"")])
            for former in leaderships:
                assert former.epoch < current.epoch and former.lost.is_set()
                assert await consensus.store.transact([former.fence], [Put("key", b"")]) is None
            leaderships.append(current)
