"""Save a month of hourly retrains at speed on three replicas in one process, and print what grows.

Run from the repository root: python -m benchmarks.history_month
"""

import argparse
import asyncio
import gc
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from detnewton.formats.reports import RetrainState
from detnewton.storage.consensus.sqlite_store import open_sqlite_store
from detnewton.storage.log.entry import Channel
from tests.storage.replicas import create_replicas

ROUND_COUNT = 5
RECORD_BYTES = 100_000
READER_COUNT = 1000


async def run_retrain(leader, hour):
    for _ in range(ROUND_COUNT - 1):
        await leader.append_commit(retrain_id=str(hour), record_bytes=RECORD_BYTES)
    return await leader.append_commit(retrain_id=str(hour), record_bytes=RECORD_BYTES, state=RetrainState.PUBLISHED)


async def print_usage(hour, replica):
    gc.collect()
    stored = await replica.store.get_range("history/")
    print(
        f"hour {hour}: {psutil.Process().memory_info().rss / 2**20:.0f} MiB resident, "
        f"{len(gc.get_objects())} objects, {sum(len(entry.value) for entry in stored)} bytes in the store, "
        f"{replica.history.get_statistics().record_bytes / 2**20:.1f} MiB of blobs"
    )


async def time_waiting_readers(leader, follower):
    after = (await follower.log.confirm_head()).version
    readers = [follower.log.wait_for_channel(Channel.LATEST, after, 60) for _ in range(READER_COUNT)]
    entries = asyncio.gather(*readers)
    await follower.log.confirm_head()
    start = time.perf_counter()
    await leader.append_commit()
    assert {entry.version for entry in await entries} == {after + 1}
    print(
        f"commit until {READER_COUNT} waiting readers have the version: {(time.perf_counter() - start) * 1000:.0f} ms"
    )


async def run_month(directory, hour_count):
    async with open_sqlite_store(directory) as store:
        replicas = await create_replicas(
            directory, store, 3, max_record_bytes=10 * 2**20, maintenance_interval_seconds=1
        )
        await asyncio.gather(*(replica.start() for replica in replicas))
        for hour in range(1, hour_count + 1):
            commit = await run_retrain(replicas[0], hour)
            assert (await replicas[2].log.read_channel(Channel.PUBLISHED)).decode_model() == commit.model
            if hour % 120 == 0 or hour == hour_count:
                await print_usage(hour, replicas[2])
        await time_waiting_readers(replicas[0], replicas[2])
        for replica in replicas:
            await replica.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=720)
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(run_month(Path(temporary_directory), parser.parse_args().hours))
