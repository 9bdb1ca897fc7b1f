"""A retrain whose record fits on no disk delays no other. The leader runs in the test's process."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leadership import leader
from detnewton.nodes.coordinator.reporting.status import read_retrain_status
from tests.nodes.coordinator.idle_leader import run_replica, submit_snapshot
from tests.storage.replicas import build_commit

FREE_BYTES = 50_000
RECORD_BYTES = {"hour-1": 60_000, "hour-2": 1000}


async def test_retrain_whose_record_fits_on_no_disk_does_not_block_the_next(deployment, monkeypatch):
    async def save_last_round(runner):
        record, snapshot = runner.retrain, runner.retrain.request.snapshot.name
        if snapshot == "hour-2":
            await may_publish.wait()
        async with term.lock_writes():
            fields = {"state": RetrainState.PUBLISHED, "retrain_id": record.id, "record_bytes": RECORD_BYTES[snapshot]}
            commit = build_commit(await term.log.get_next_version(), **fields)
            await term.save_commit(record, replace(commit, model=replace(commit.model, snapshot=snapshot)), 0.0)
        runner._on_commit(commit)

    async def wait_for_state(retrain_id, state):
        async with asyncio.timeout(60):
            while (await read_retrain_status(replica, retrain_id)).state != state:
                await asyncio.sleep(0.005)

    may_publish, disk_usage = (
        asyncio.Event(),
        SimpleNamespace(free=deployment.config.history.min_free_bytes + FREE_BYTES),
    )
    monkeypatch.setattr("shutil.disk_usage", lambda _path: disk_usage)
    monkeypatch.setattr(leader.RetrainRunner, "run", save_last_round)
    monkeypatch.setattr(leader, "FULL_DISK_BACKOFF_SECONDS", 3600)
    for snapshot in RECORD_BYTES:
        deployment.write_snapshot(snapshot)
    async with run_replica(deployment.config) as replica:
        term = replica.leader.term
        large_id = await submit_snapshot(term, deployment, "hour-1", model="large")
        await wait_for_state(large_id, "delayed")
        small_id = await submit_snapshot(term, deployment, "hour-2", model="small")
        await wait_for_state(small_id, "running")
        may_publish.set()
        await wait_for_state(small_id, "published")
        status = await read_retrain_status(replica, large_id)
        assert status.state == "delayed" and "failed write" in status.reason
