"""Time the other commands and the HTTP reads on a running cluster of 3 replicas, after one retrain at 100 features.

Run from the repository root: python -m benchmarks.commands --workers 8
"""

import argparse
import asyncio
import contextlib
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp

from benchmarks.training_runs import generate_shards, time_command
from detnewton.nodes.transport.runtime import raise_descriptor_limit
from testing.cluster import RunningCluster

ROWS_PER_SHARD = 1500
READER_COUNT = 1000
READER_ARRIVAL_SECONDS = 2.0
READ_PATHS = ["/v1/models/published", "/v1/status", "/v1/rounds/1", "/v1/retrains", "/metrics"]


def print_times(name, durations):
    print(f"{name}: {1000 * statistics.median(durations):.0f} ({1000 * max(durations):.0f})")


async def read_body(session, url):
    async with session.get(url) as response:
        assert response.status == 200, await response.text()
        return await response.read()


async def time_read(session, url):
    start_time = time.perf_counter()
    await read_body(session, url)
    return time.perf_counter() - start_time


async def time_long_polls(session, cluster):
    """Return the seconds from the request that publishes a version until the last waiting reader has it."""
    version = cluster.client.get_model().version
    urls = [f"{url}/v1/models/published?after={version}&wait=30" for url in cluster.urls]
    bodies = asyncio.gather(*(read_body(session, urls[index % len(urls)]) for index in range(READER_COUNT)))
    await asyncio.sleep(READER_ARRIVAL_SECONDS)
    start_time = time.perf_counter()
    await asyncio.gather(asyncio.to_thread(cluster.client.revert_model, version), bodies)
    seconds = time.perf_counter() - start_time
    new_version = cluster.client.get_model().version  # A renewal may have taken `version + 1`.
    assert new_version > version
    assert set(bodies.result()) == {await read_body(session, f"{cluster.urls[0]}/v1/models/{new_version}")}
    return seconds


async def measure_reads(cluster, repeat_count):
    headers = {"Authorization": f"Bearer {cluster.reader_token}"}
    async with aiohttp.ClientSession(headers=headers, connector=aiohttp.TCPConnector(limit=0)) as session:
        for path in READ_PATHS:
            print_times(f"GET {path}", [await time_read(session, url + path) for url in cluster.urls * 10])
        print_times(
            f"{READER_COUNT} long polls", [await time_long_polls(session, cluster) for _ in range(repeat_count)]
        )


def run_benchmark(stack, worker_count, repeat_count):
    def measure_command(name, *options):
        print_times(name, [time_command(*name.split(), *options) for _ in range(repeat_count)])

    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    snapshots = [directory / "data" / f"hour-{hour}" for hour in range(repeat_count)]
    state = f"--state-directory={directory / 'state'}"
    print(f"{worker_count} workers, median (slowest) ms")
    measure_command("--help")
    sizes = worker_count, worker_count * ROWS_PER_SHARD, 100
    print_times("generate", [generate_shards(path, *sizes, f"--hour={hour}") for hour, path in enumerate(snapshots)])
    measure_command("manifest", snapshots[0])
    start_time = time.perf_counter()
    cluster = RunningCluster(directory / "data", directory / "state")
    stack.callback(cluster.stop)
    cluster.wait_until_ready()
    print_times("cluster up", [time.perf_counter() - start_time])
    print_times("retrain", [time_command("retrain", path.name, "--wait", state) for path in snapshots])
    for name in ("status", "model get", "model list"):
        measure_command(name, state)
    asyncio.run(measure_reads(cluster, repeat_count))
    measure_command("audit", state)
    print(f"versions: {cluster.client.get_model().version}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    raise_descriptor_limit()
    with contextlib.ExitStack() as exit_stack:
        run_benchmark(exit_stack, arguments.workers, arguments.repeats)
