"""Show that etcd's database, log and memory stop growing under continuous writes and reads.

Run from the repository root: python -m benchmarks.consensus_growth --seconds 360

The rate is about 50 times that of an idle cluster, whose leader renews its lease four times a second.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

from detnewton.storage.consensus.etcd.store import open_etcd_store
from detnewton.storage.consensus.store import Put
from tests.storage.consensus.replica_set import ReplicaSet

WRITES_PER_SECOND = 200
REPORT_SECONDS = 30


async def write_and_report(replicas, seconds):
    directory = replicas.get_member_directory("a")
    [member] = replicas.get_members("a")
    async with open_etcd_store(directory.parent, replicas.timeouts) as store:
        start_time = time.monotonic()
        for second in range(1, seconds + 1):
            value = str(second).encode().ljust(1000)
            await asyncio.gather(*(store.transact([], [Put("key", value)]) for _ in range(WRITES_PER_SECOND)))
            assert (await store.get("key")).value == value
            await asyncio.sleep(start_time + second - time.monotonic())
            if second % REPORT_SECONDS == 0 or second == seconds:
                database_bytes = (directory / "member/snap/db").stat().st_size
                log_bytes = sum(path.stat().st_size for path in directory.glob("member/wal/*"))
                print(
                    f"{second * WRITES_PER_SECOND:7} writes: database {database_bytes / 1e6:.0f} MB, "
                    f"log {log_bytes / 1e6:.0f} MB, RSS {member.memory_info().rss / 1e6:.0f} MB",
                    flush=True,
                )


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=360)
    with tempfile.TemporaryDirectory() as directory, ReplicaSet(Path(directory)) as replicas:
        replicas.start_new_cluster("abc")
        replicas.wait_until_ready("abc")
        asyncio.run(write_and_report(replicas, parser.parse_args().seconds))


if __name__ == "__main__":
    run_benchmark()
