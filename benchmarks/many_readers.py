"""Time how fast many TLS readers get a new model of 400 features, and what they add to a retrain.

Phases with and without readers alternate. The readers are coroutines that poll as `Client.follow_models` does.
A delay runs from the start of the last round's commit. The last phase kills a follower, whose readers then reconnect.
Run from the repository root: python -m benchmarks.many_readers --readers 10000
"""

import argparse
import asyncio
import gc
import itertools
import multiprocessing
import os
import random
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import uvloop

from detnewton.api import EPOCH_HEADER, HEARTBEAT_OPTION, HEARTBEAT_SECONDS, LEADER_HEADER
from detnewton.nodes.transport.runtime import raise_descriptor_limit
from detnewton.security.credentials import read_token
from detnewton.security.tls import create_client_context
from detnewton.security.tokens import Role
from testing.rolling_deployment import REPLICAS, run_rolling_deployment
from testing.shards import write_shards
from testing.waiting import wait_until

LEADER_PATTERN = re.compile(LEADER_HEADER.encode() + rb": \S+:(\d+)")
PROCESS_COUNT = 2
REQUEST_TIMEOUT_SECONDS = 3.0
HANDSHAKE_COUNT = 100
"""At once, in one process. More would time out in the reader's own event loop."""


class ReaderGroup:
    """The readers of one process."""

    def __init__(self, deployment, counts):
        """`counts` is shared memory for the number of held polls and of failed requests."""
        self.receipts = []
        self._ports = [urlsplit(url).port for url in deployment.urls]
        self._context = create_client_context(deployment.credential_directory / "ca.crt")
        token = read_token(deployment.credential_directory, Role.READER)
        self._headers = f"Host: replica\r\nAuthorization: Bearer {token}\r\nConnection: {HEARTBEAT_OPTION}\r\n\r\n"
        self._handshakes = asyncio.Semaphore(HANDSHAKE_COUNT)
        self._counts = counts

    async def follow_models(self, index, version):
        has_left_leader, ports = False, random.Random(index).sample(self._ports, len(self._ports))
        while True:
            port, writer, is_held = ports[0], None, False
            try:
                async with self._handshakes, asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                    reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=self._context)
                while True:
                    header, body = await self._send_poll(reader, writer, version, 300 if is_held else 1)
                    if body:
                        version = int(re.search(rb'"version": ?(\d+)', body)[1])
                        self.receipts.append((index, version, time.time()))
                    if EPOCH_HEADER.encode() in header and not has_left_leader:
                        has_left_leader = True
                        break
                    if not is_held and (match := LEADER_PATTERN.search(header)):
                        ports.sort(key=int(match[1]).__eq__)
                    self._counts[0] += not is_held
                    is_held = True
            except (OSError, EOFError):
                self._counts[1] += 1
            self._counts[0] -= is_held
            ports.sort(key=port.__eq__)
            if writer:
                writer.transport.abort()

    async def _send_poll(self, reader, writer, version, wait_seconds):
        writer.write(
            f"GET /v1/models/published?after={version}&wait={wait_seconds} HTTP/1.1\r\n{self._headers}".encode()
        )
        status = 100
        while status == 100:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS + HEARTBEAT_SECONDS):
                header = await reader.readuntil(b"\r\n\r\n")
            status = int(header[9:12])
        if status not in (200, 204):
            raise ConnectionError(f"HTTP status {status}")
        length = re.search(rb"Content-Length: (\d+)", header)
        return header, await reader.readexactly(int(length[1]) if length else 0)


def run_readers(deployment, indices, version, counts, stop_event, queue):
    async def collect_receipts():
        group = ReaderGroup(deployment, counts)
        async with asyncio.TaskGroup() as tasks:
            for index in indices:
                tasks.create_task(group.follow_models(index, version))
            await asyncio.to_thread(stop_event.wait)
            queue.put(group.receipts)
            os._exit(0)

    gc.disable()  # Real readers do not wait for collections of the objects of 5,000 others.
    uvloop.run(collect_receipts())


def run_retrain(deployment, client, hour, options):
    """Return its seconds and its status."""
    directory = deployment.directory / "data" / f"hour-{hour:03}"
    paths = write_shards(directory, shard_count=4, row_count=25_000, feature_count=options.features, seed=hour)
    (directory / "_SUCCESS").touch()
    start_time = time.monotonic()
    status = client.wait_for_retrain(client.submit_retrain(directory.name), timeout_seconds=120)
    seconds = time.monotonic() - start_time
    assert status.state == "published", status
    time.sleep(2)
    for path in paths:
        path.unlink()
    return round(seconds, 2), status


def describe_delays(receipts, status, reader_count):
    times = {index: receipt_time for index, version, receipt_time in reversed(receipts) if version >= status.version}
    delays = np.array(list(times.values())) - status.rounds[-1].committed_at
    return f"delay p50, p99, max {np.percentile(delays, [50, 99, 100]).round(2)} s, {reader_count - len(times)} missed"


def run_phase(deployment, client, hours, options, kills_follower):
    context, reader_count = multiprocessing.get_context("fork"), options.readers
    counts, stop_event, queue = (
        [context.RawArray("q", 2) for _ in range(PROCESS_COUNT)],
        context.Event(),
        context.SimpleQueue(),
    )
    version, leader = client.get_model().version, client.get_status().leader

    def wait_for_readers():
        wait_until(lambda: sum(item[0] for item in counts) == reader_count, timeout_seconds=120)

    for index, process_counts in enumerate(counts):
        arguments = deployment, range(index, reader_count, PROCESS_COUNT), version, process_counts, stop_event, queue
        context.Process(target=run_readers, args=arguments, daemon=True).start()
    wait_for_readers()
    results = [("readers", *run_retrain(deployment, client, next(hours), options)) for _ in range(options.retrains)]
    print(f"{sum(item[1] for item in counts)} failed requests")
    if kills_follower:
        deployment.processes[next(name for name in REPLICAS if name != leader)].kill()
        start_time = time.monotonic()
        with ThreadPoolExecutor() as executor:
            retrain = executor.submit(run_retrain, deployment, client, next(hours), options)
            time.sleep(0.5)
            wait_for_readers()
            seconds, failure_count = time.monotonic() - start_time, sum(item[1] for item in counts)
            print(f"every reader holds a poll {seconds:.1f} s after the kill; {failure_count} failed requests")
        results.append(("readers, follower killed", *retrain.result()))
        print(f"the leader was {leader} and is {client.get_status().leader}")
    stop_event.set()
    receipts = [receipt for _ in counts for receipt in queue.get()]
    for label, seconds, status in results:
        commit_seconds = status.rounds[-1].committed_at - status.submitted_at
        print(
            f"{label}: retrain {seconds} s, {commit_seconds:.2f} s to its commit, "
            f"{describe_delays(receipts, status, reader_count)}",
            flush=True,
        )
    time.sleep(3)
    return [seconds for label, seconds, _ in results if label == "readers"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", type=int, default=10_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--retrains", type=int, default=3, help="in each phase")
    parser.add_argument("--features", type=int, default=400)
    options, hours = parser.parse_args(), itertools.count()
    raise_descriptor_limit()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_rolling_deployment(Path(directory), worker_count=2) as deployment,
    ):
        client = deployment.create_client("operator")
        baseline_seconds, loaded_seconds = [], []
        for index in range(options.repeats):
            run_retrain(
                deployment, client, next(hours), options
            )  # It is cold, or answers the previous phase's abandoned polls.
            for _ in range(options.retrains):
                seconds, status = run_retrain(deployment, client, next(hours), options)
                commit_seconds = status.rounds[-1].committed_at - status.submitted_at
                print(f"no readers: retrain {seconds} s, {commit_seconds:.2f} s to its commit", flush=True)
                baseline_seconds.append(seconds)
            loaded_seconds += run_phase(deployment, client, hours, options, index == options.repeats - 1)
    print(
        f"median retrain: {np.median(baseline_seconds):.2f} s without readers, {np.median(loaded_seconds):.2f} s with"
    )


if __name__ == "__main__":
    main()
