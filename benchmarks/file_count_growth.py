"""The bytes that a retrain writes to etcd and exchanges with its workers, for 2M rows in 80 and in 20,000 files.

Run from the repository root: python -m benchmarks.file_count_growth
"""

import argparse
import asyncio
import itertools
import multiprocessing
import random
import re
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import aiohttp
import numpy as np

from benchmarks.pool_runs import link_snapshot, run_retrain, write_files
from detnewton import Client
from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.topology import Topology
from detnewton.nodes.worker.service import WorkerService
from detnewton.security.authority import issue_credentials
from detnewton.storage.consensus.etcd.gateway import SOCKET_NAME
from testing.waiting import wait_until

FEATURE_COUNT = 20
WORKER_COUNT = 4
IDLE_SECONDS = 4


def run_worker(node, config, queue):
    """After each retrain, put the bytes received and sent in each round on `queue`. Round 0 precedes the first."""
    handle_request, handle_assignment = WorkerService.handle_request, WorkerService.handle_assignment
    marks, channels = [(0, np.zeros(2))], []
    WorkerService.handle_link_opened = lambda _worker, link: channels.append(link.channel)

    def add_mark(round_number):
        marks.append((round_number, np.sum([(item.received_byte_count, item.sent_byte_count) for item in channels], 0)))

    def record_request(worker, request, reference_blob, slot):
        if request is not None:
            add_mark(request.tag.round_number)
        handle_request(worker, request, reference_blob, slot)

    def record_assignment(worker, assignment, slot):
        if assignment is None and len(marks) > 1:
            add_mark(0)
            queue.put([(number, stop - start) for (number, start), (_, stop) in itertools.pairwise(marks)])
            del marks[:-1]
        handle_assignment(worker, assignment, slot)

    WorkerService.handle_request, WorkerService.handle_assignment = record_request, record_assignment
    node.run(config)


async def read_written_bytes(socket_path):
    """Return the size of all keys and values that the etcd member has stored."""
    async with aiohttp.ClientSession(connector=aiohttp.UnixConnector(str(socket_path))) as session:
        metrics = await (await session.get("http://localhost/metrics")).text()
    return float(re.search(r"^etcd_debugging_mvcc_total_put_size_in_bytes (.*)", metrics, re.MULTILINE)[1])


def measure_retrain(client, snapshot, files, socket_path, queue):
    initial_byte_count = asyncio.run(read_written_bytes(socket_path))
    retrain = run_retrain(client, snapshot, files)
    byte_count, traffic = asyncio.run(read_written_bytes(socket_path)) - initial_byte_count, defaultdict(float)
    for _ in range(WORKER_COUNT):
        for round_number, byte_counts in queue.get(timeout=10):
            traffic[round_number] += byte_counts / 1000
    rounds = ", ".join(f"{received:.1f}/{sent:.1f}" for received, sent in traffic.values())
    print(f"{len(files)} files, {snapshot}: {byte_count / 1000:.1f} KB to etcd; {retrain.describe()}")
    print(f"  KB to/from all workers, before round 1 and in each round: {rounds}", flush=True)


def measure_cluster(directory, files, generator):
    topology, context = Topology(replica_count=3, pool_size=WORKER_COUNT), multiprocessing.get_context("spawn")
    nodes, queue = topology.plan_pool(WORKER_COUNT, WORKER_COUNT), context.Queue()
    (directory / "data").mkdir(parents=True)
    with open_local_cluster(topology, directory / "state") as cluster:
        cluster.start_servers(str(directory / "data"))
        issue_credentials(cluster.state.credential_directory, pools={nodes[0].name: nodes[0].site})
        cluster.wait_until_ready()
        workers = [context.Process(target=run_worker, args=(node, cluster.config, queue)) for node in nodes]
        for worker in workers:
            worker.start()
        try:
            client = Client(cluster.config.get_replica_urls(), cluster.publish_description().operator_token)
            wait_until(lambda: len(client.get_status().workers) == WORKER_COUNT)
            socket_path = next((directory / "state").rglob(SOCKET_NAME))
            initial_byte_count = asyncio.run(read_written_bytes(socket_path))
            time.sleep(IDLE_SECONDS)
            idle_byte_count = asyncio.run(read_written_bytes(socket_path)) - initial_byte_count
            print(f"idle: {idle_byte_count / IDLE_SECONDS / 1000:.2f} KB/s to etcd")
            for hour in "hour-0", "hour-1":
                link_snapshot(directory / "data" / hour, hour_files := generator.choices(files, k=len(files)))
                measure_retrain(client, hour, hour_files, socket_path, queue)
        finally:
            for worker in workers:
                worker.kill()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--files", type=int, nargs="+", default=[80, 20_000])
    arguments = parser.parse_args()
    for file_count in arguments.files:
        with tempfile.TemporaryDirectory() as directory:
            files = write_files(Path(directory, "files"), [arguments.rows // file_count] * file_count, FEATURE_COUNT)
            for index in range(arguments.repeats):
                measure_cluster(Path(directory, str(index)), files, random.Random(index))


if __name__ == "__main__":
    main()
