"""An open bug: a retrain whose record fits on no disk blocks the queue. The leader runs in the test's process."""

from types import SimpleNamespace

from msgspec.structs import replace

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator import leader, operations
from tests.coordinator.idle_leader import run_leader, submit_snapshot
from tests.history.replicas import build_commit
from tests.support.waiting import wait_until_async

FREE_BYTES = 50_000
RECORD_BYTES = {"hour-1": 60_000, "hour-2": 1000}
MAX_ATTEMPT_COUNT = 20


async def test_retrain_whose_record_fits_on_no_disk_does_not_block_the_next(deployment, monkeypatch):
    """They train different models, because a newer snapshot supersedes a retrain of its own model."""

    async def submit_retrain(snapshot, model):
        return await submit_snapshot(term, deployment, snapshot, model=model)

    async def save_last_round(runner):
        record, snapshot = runner.retrain, runner.retrain.request.snapshot.name
        attempted_snapshots.append(snapshot)
        fields = {"state": RetrainState.PUBLISHED, "retrain_id": record.id}
        commit = build_commit(await term.log.get_next_version(), record_bytes=RECORD_BYTES[snapshot], **fields)
        async with term.lock_writes():
            await term.save_commit(record, replace(commit, model=replace(commit.model, snapshot=snapshot)), 0.0)

    def is_published():
        return term.state.retrains[small_id].attempt.state is RetrainState.PUBLISHED

    attempted_snapshots, disk_usage = [], SimpleNamespace(free=deployment.config.history.min_free_bytes + FREE_BYTES)
    monkeypatch.setattr("shutil.disk_usage", lambda _path: disk_usage)
    monkeypatch.setattr(leader.RetrainRunner, "run", save_last_round)
    monkeypatch.setattr(leader, "FULL_DISK_BACKOFF_SECONDS", 0.01)
    for snapshot in RECORD_BYTES:
        deployment.write_snapshot(snapshot)
    async with run_leader(deployment.config) as term:
        large_id, small_id = await submit_retrain("hour-1", "large"), await submit_retrain("hour-2", "small")
        attempted_snapshots.clear()
        await wait_until_async(lambda: is_published() or len(attempted_snapshots) > MAX_ATTEMPT_COUNT)
        if is_blocked := not is_published():
            await operations.cancel_retrain(term, large_id, revision=None)
            await wait_until_async(is_published)
    assert not is_blocked, attempted_snapshots
