"""Without a root: a correction between the last round and the publication."""

import asyncio

import pytest

from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.storage.log.entry import Channel
from testing.commands import run_successfully
from testing.deployment import run_node
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import submit_snapshot


def write_shard(directory, row_count):
    write_columns(staged_path := directory / "staged.parquet", build_columns(row_count))
    (directory / "hour-1").mkdir(exist_ok=True)
    staged_path.rename(directory / "hour-1/east.parquet")
    (directory / "hour-1/_SUCCESS").touch()


@pytest.mark.parametrize("request_time", ["before_publication", "after_publication", None])
async def test_correction_after_the_last_round_is_published(tmp_path, monkeypatch, request_time):
    disk, config_path = tmp_path / "east", tmp_path / "deployment/deployment.toml"
    write_shard(disk, 1000)
    build_commit, is_corrected = MachineDriver.build_commit, asyncio.Event()

    async def submit_retrain():
        return await submit_snapshot(leader.term, None, "hour-1", gate=False)

    async def correct_files(driver):
        draft = await build_commit(driver)
        if draft.record.outcome and not is_corrected.is_set():
            is_corrected.set()
            write_shard(disk, 1500)
            if request_time == "before_publication":
                await submit_retrain()
        return draft

    async def publish_snapshot():
        retrain_id = await submit_retrain()
        await wait_until_async(lambda: leader.term.saved_state.retrains[retrain_id].is_finished)
        return await read_row_count()

    async def read_row_count():
        return (await leader.term.log.read_channel(Channel.PUBLISHED)).decode_model().row_count

    def is_follow_up_finished():
        [retrain] = leader.term.saved_state.retrains.values()
        return retrain.is_finished and retrain.attempt.number > 1

    monkeypatch.setattr(MachineDriver, "build_commit", correct_files)
    with PortReservations() as ports:
        address = f"--replica={HOST}:{ports.reserve_free_port()}"
        run_successfully("init", config_path.parent, address, "--shard=east", "--max-shard-rows=2000")
        async with open_replica(load_config(config_path), "replica-0") as replica, asyncio.TaskGroup() as tasks:
            await replica.history.catch_up(force=False)
            task, leader = tasks.create_task(replica.run()), replica.leader
            with run_node("worker", "--config", config_path, "--name=east", "--data-directory", disk):
                await wait_until_async(lambda: leader.term and leader.hub.get_workers())
                row_count = await publish_snapshot()
                if request_time == "after_publication":
                    row_count = await publish_snapshot()
                elif request_time is None:  # The follow-up.
                    await wait_until_async(is_follow_up_finished)
                    row_count = await read_row_count()
            task.cancel()
    assert is_corrected.is_set()
    assert row_count == 1500
