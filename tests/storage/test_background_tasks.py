"""An unexpected exception in one of a replica's background tasks is logged, and does not end the task."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from detnewton.config.consensus import ConsensusConfig, ConsensusTimeouts, ReplicaConfig
from detnewton.storage.consensus.election import Election, FailureDetection
from detnewton.storage.consensus.etcd.gateway import Gateway
from detnewton.storage.consensus.etcd.store import open_etcd_store
from detnewton.storage.consensus.lease import LeaseRenewer
from detnewton.storage.consensus.service import open_consensus
from detnewton.storage.consensus.sqlite_store import open_sqlite_store
from detnewton.storage.log.collector import GarbageCollector
from detnewton.storage.log.follower import Follower
from detnewton.storage.replication.local import LocalArchive
from detnewton.storage.replication.peer import PeerArchive
from detnewton.storage.replication.repair import Repairer
from testing.waiting import wait_until_async


def fail_first_call(monkeypatch, owner, method_name):
    """Make each instance's first call raise. Return the list of the instances whose later calls went through."""
    original, failed, retried = getattr(owner, method_name), [], []

    def call_method(self, *arguments):
        if self not in failed:
            failed.append(self)
            raise KeyError("injected")
        retried.append(self)
        return original(self, *arguments)

    monkeypatch.setattr(owner, method_name, call_method)
    return retried


def has_logged_traceback(caplog):
    return any(record.levelname == "ERROR" and record.exc_info[0] is KeyError for record in caplog.records)


async def test_missing_blob_is_repaired_after_an_unexpected_exception(start_replicas, monkeypatch, caplog):
    fail_first_call(monkeypatch, Repairer, "repair_all_files")
    leader, _, damaged = await start_replicas(maintenance_interval_seconds=0.05)
    commit = await leader.append_commit()
    await damaged.wait_until_complete(1)
    await wait_until_async(lambda: "injected" in caplog.text)
    damaged.index.blobs.get_path(commit.record_digest).unlink()
    await wait_until_async(lambda: damaged.has_blobs(commit), timeout_seconds=20)


@pytest.mark.parametrize(
    ("owner", "method_name"),
    [
        (Follower, "follow_store"),
        (Follower, "confirm_periodically"),
        (LocalArchive, "recheck_disk"),
        (Repairer, "scrub_files"),
        (GarbageCollector, "collect_garbage"),
        (PeerArchive, "refresh_state"),
    ],
)
async def test_archive_task_runs_again(start_replicas, monkeypatch, caplog, owner, method_name):
    retried = fail_first_call(monkeypatch, owner, method_name)
    await start_replicas(maintenance_interval_seconds=0.05, scrub_interval_hours=0.1 / 3600)
    await wait_until_async(lambda: retried, timeout_seconds=20)
    assert has_logged_traceback(caplog)


async def test_watch_of_the_leader_runs_again(tmp_path, monkeypatch, caplog):
    retried = fail_first_call(monkeypatch, Election, "_observe_entry")
    config = ConsensusConfig((ReplicaConfig("a", "http://127.0.0.1:1"),))
    async with open_consensus(config, "a", tmp_path, session=None, certificates=None, before_voting=None):
        await wait_until_async(lambda: retried, timeout_seconds=20)
    assert has_logged_traceback(caplog)


async def test_watch_of_etcd_reconnects(tmp_path, monkeypatch, caplog):
    async def stream_changes(*_):
        yield
        await asyncio.Event().wait()

    monkeypatch.setattr(Gateway, "stream_changes", stream_changes)
    fail_first_call(monkeypatch, Gateway, "stream_changes")
    async with open_etcd_store(tmp_path, ConsensusTimeouts()) as store, asyncio.timeout(20):
        store.set_problem(None)
        changes = store.watch_prefix("key")
        await anext(changes)
        await changes.aclose()
    assert has_logged_traceback(caplog)


async def test_leader_that_cannot_renew_its_lease_steps_down(tmp_path, monkeypatch, caplog):
    fail_first_call(monkeypatch, LeaseRenewer, "renew_until_lost")
    async with open_sqlite_store(tmp_path) as store, asyncio.timeout(20):
        election = Election(store, "a", ConsensusTimeouts(), FailureDetection(None, None))
        async with election.acquire_leadership() as leadership:
            await leadership.wait_until_lost()
    assert has_logged_traceback(caplog)


async def test_replica_stops_although_an_exception_replaces_the_cancellation_of_a_task(start_replicas, monkeypatch):
    async def repair_all_files(_self):
        if is_started.is_set():
            return
        is_started.set()
        try:
            await asyncio.Event().wait()
        except asyncio.CancelledError:
            raise OSError("injected") from None

    is_started = asyncio.Event()
    monkeypatch.setattr("detnewton.concurrency.tasks.CANCELLATION_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(Repairer, "repair_all_files", repair_all_files)
    (replica,) = await start_replicas(1, maintenance_interval_seconds=0.05)
    await is_started.wait()
    monkeypatch.setattr("detnewton.storage.log.appender.Appender.finish_indexing", lambda _: asyncio.sleep(0.01))
    await asyncio.wait_for(replica.stop(), 20)


async def test_cancelled_repair_fetches_nothing_more(start_replicas, monkeypatch):
    async def raise_cancellation(_self):
        raise asyncio.CancelledError

    (replica,) = await start_replicas(1)
    await replica.stop()
    monkeypatch.setattr(Repairer, "_fetch_missing_documents", raise_cancellation)
    monkeypatch.setattr(Repairer, "_fetch_missing_blobs", AsyncMock(side_effect=OSError("injected")))
    await replica.serve_routes()
    with pytest.raises(asyncio.CancelledError):
        await Repairer(replica.history._archive).repair_all_files()
