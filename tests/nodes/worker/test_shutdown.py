"""A worker that gets SIGTERM waits only for retrains."""

import asyncio

import pytest

from testing.shards import write_shards


@pytest.mark.parametrize("attempt", [0, 1], ids=["probe", "retrain"])
async def test_probe_of_a_partial_model_does_not_delay_the_exit(start_worker, tmp_path, attempt):
    paths, leader = write_shards(tmp_path / "hour", shard_count=1), start_worker()
    await leader.assign_window("hour", attempt=attempt)
    leader.allocate_files()
    await leader.run_round(paths)

    task = asyncio.create_task(leader.worker.drain_session(notice_seconds=600))
    await asyncio.sleep(0)

    assert task.done() == (attempt == 0)
    leader.worker.handle_assignment(None, "")
    await task
