"""The transfers of an id model's rounds between sites, on one machine: bytes, parts, seconds and memory.

The scheduler, the relays, the workers' sessions and the transport are real, and use TLS. The workers train a tiny dense
model. Each request also has a vocabulary and a point, and each part also has a gradient over most of the ids.
Proxies limit every link. `--scale` multiplies the number of ids, the rates and the window, so the limits' seconds stay.

    python -m benchmarks.id_transfers --scale 0.25
"""

import argparse
import asyncio
import contextlib
import logging
import multiprocessing
import os
import random
import tempfile
import time
from dataclasses import dataclass, fields
from functools import partial
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.id_cluster import describe_usage
from detnewton.cluster.ports import PortReservations
from detnewton.config.relay import RelayConfig
from detnewton.datasets.listing import DataLocation
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import Curvature, TimingSettings
from detnewton.id_optimizer.state import IdLayout
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.task import IdTask
from detnewton.nodes.relay.process import run_relay
from detnewton.nodes.transport.dialer import Dialer, HandshakeRequest
from detnewton.nodes.transport.heap import HeapRetention
from detnewton.nodes.transport.runtime import raise_descriptor_limit, run_until_signal
from detnewton.nodes.worker.inventory import Storage
from detnewton.nodes.worker.service import WorkerService
from detnewton.nodes.worker.session import Session
from detnewton.numerics.ids.sparse_vectors import SparseSum
from detnewton.numerics.split_rows import warm_up_kernels
from detnewton.security.authority import issue_credentials
from detnewton.security.credentials import load_worker_credentials
from detnewton.security.http import create_session
from detnewton.training.retrain.collector import Collector
from detnewton.training.retrain.optimizers import DenseOptimizer
from testing.shards import write_shards
from testing.waiting import wait_until_async
from tests.network_faults.harness import Network
from tests.network_faults.leader import InMemoryLeader
from tests.network_faults.shaped_proxy import ShapedProxy, SharedRate

FIELD_COUNT = 26
SPLITS_PER_WORKER = 8
ROUND_TRIP_SECONDS = [0.2, 0.14, 0.08, 0.002]
"""Between the leader and each site."""
LOCAL_ROUND_TRIP_SECONDS = 0.001


@dataclass(frozen=True)
class Workload:
    """The defaults are those of 113 real machines with 16 million ids."""

    sites: int = 4
    site_workers: int = 25
    site_relays: int = 2
    rounds: int = 3
    scale: float = 1.0
    ids: int = 16_000_000
    compute_seconds: float = 7.0
    slow_share: float = 0.1
    max_slowdown: float = 1.5
    """`slow_share` of the workers take up to this multiple of `compute_seconds`, and the others at least 0.9 times."""
    pause_seconds: float = 2.0
    """The relays stop for this long in each round, as the first sum arrives. `--scale` shortens their own pauses."""
    leader_bytes_per_second: float = 250e6
    relay_bytes_per_second: float = 400e6
    window_bytes: int = 2_200_000
    suspicion_factor: float = 1.0
    timeout_seconds: float = 300.0

    @property
    def worker_count(self):
        return self.sites * self.site_workers

    @property
    def field_size(self):
        return round(self.ids * self.scale) // FIELD_COUNT

    def build_sums(self):
        generator = np.random.default_rng(0)
        values = generator.random(self.field_size) * (generator.random(self.field_size) < 0.9)
        return IdSums(gradients=[SparseSum.from_array(values)] * FIELD_COUNT)

    def compute_limit_seconds(self, vector_byte_count, answer_byte_count):
        """Return a round's time if each relay sends one sum, and only the hops of the vectors overlap."""
        leader_seconds = self.sites * self.site_relays / (self.scale * self.leader_bytes_per_second)
        relay_seconds = self.site_workers / self.site_relays / (self.scale * self.relay_bytes_per_second)
        download_seconds = vector_byte_count * max(leader_seconds, relay_seconds)
        compute_seconds = self.compute_seconds * (self.max_slowdown if self.slow_share else 1.0)
        compute_seconds += self.pause_seconds
        return download_seconds + compute_seconds + answer_byte_count * (leader_seconds + relay_seconds)


class RoundMeasurement(NamedTuple):
    seconds: float
    limit_seconds: float
    part_count: int
    mean_answer_count: float
    max_answer_count: float
    """The bytes that a worker sent, in answers."""
    leader_answer_count: float
    """The bytes that the leader received, in answers."""


class PaddedWorker(WorkerService):
    """It hides the id task from its engine."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._links = []

    def handle_link_opened(self, link):
        self._links.append(link)

    def handle_request(self, request, reference_blob, slot):
        super().handle_request(request and replace(request, id_task=b"", vectors={}), reference_blob, slot)

    def count_sent_bytes(self):
        return sum(link.channel.sent_byte_count for link in self._links)


def run_site_workers(workload, security, data_directory, site, urls, counters):
    """`counters` receives each worker's sent bytes and, last for each site, the number of its parts."""
    sums, finish_part, generator = workload.build_sums(), Session.finish_part, random.Random(site)

    def finish_padded_part(session, number, result, _now):
        if result is None:
            finish_part(session, number, None, time.monotonic())
            return

        def send_part():
            finish_part(session, number, result._replace(id_sums=sums), time.monotonic())
            counters[workload.worker_count + site] += number in session._sent

        factor = (
            generator.uniform(1.0, workload.max_slowdown)
            if generator.random() < workload.slow_share
            else generator.uniform(0.9, 1.0)
        )
        seconds = factor * workload.compute_seconds * len(result.splits) / SPLITS_PER_WORKER
        asyncio.get_running_loop().call_later(seconds, send_part)

    async def serve_leader():
        replica_url, *relay_urls = urls
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            workers = []
            for index in range(workload.site_workers):
                credentials = load_worker_credentials(security, f"site-{site}", worker_name=f"worker-{index}")
                storage = Storage(DataLocation(str(data_directory)), credentials.identity, "_SUCCESS")
                workers.append(PaddedWorker(storage, 10**10, 2))
                session = create_session(credentials.token, credentials.ca_certificate_path, urls, HandshakeRequest)
                dialer = Dialer(await stack.enter_async_context(session), workers[-1].uplink, credentials.identity)
                first = index % len(relay_urls)
                tasks.create_task(workers[-1].run())
                tasks.create_task(dialer.connect_relays(relay_urls[first:] + relay_urls[:first], [replica_url]))
            while True:
                for index, worker in enumerate(workers):
                    counters[site * workload.site_workers + index] = worker.count_sent_bytes()
                await asyncio.sleep(0.05)

    warm_up_kernels()
    Session.finish_part = finish_padded_part
    run_until_signal(serve_leader())


def run_proxies(workload, bytes_per_second, routes, url_queue, received_byte_count):
    """Put a URL for each of `routes`, which are targets and round trips. Routes to one target share its rate."""

    async def forward_connections():
        rates = {url: [SharedRate(workload.scale * bytes_per_second) for _ in range(2)] for url, _ in routes}
        window_bytes = round(workload.scale * workload.window_bytes)
        proxies = [await ShapedProxy(url, rates[url], seconds, window_bytes).__aenter__() for url, seconds in routes]
        url_queue.put([proxy.url for proxy in proxies])
        while True:
            received_byte_count.value = sum(inward.byte_count for inward, _ in rates.values())
            await asyncio.sleep(0.05)

    raise_descriptor_limit()
    run_until_signal(forward_connections())


def run_with_log(role, function, *arguments):
    """Print the stalled transfers and the parts that take a second path."""
    logging.basicConfig(format=f"%(asctime)s {role}: %(message)s")
    for name, level in [("puller", logging.INFO), ("deliveries", logging.INFO), ("dialer", logging.ERROR)]:
        logging.getLogger(f"detnewton.nodes.transport.{name}").setLevel(level)
    function(*arguments)


class Deployment:
    """Starts the processes around `leader`, which runs in this one."""

    def __init__(self, network, leader, workload, data_directory):
        self._network, self._workload = network, workload
        self._context = multiprocessing.get_context("spawn")
        self.processes = {"leader": [psutil.Process()]}
        self.counters = self._context.RawArray("q", workload.worker_count + workload.sites)
        routes = [(leader.url, seconds) for seconds in ROUND_TRIP_SECONDS[: workload.sites]]
        leader_urls, self.received_byte_count = self._start_proxies(workload.leader_bytes_per_second, routes)
        ports, security = network.enter_context(PortReservations()), network.security
        sites = [f"site-{index}" for index in range(workload.sites)]
        names = {site: [f"{site}-relay-{index}" for index in range(workload.site_relays)] for site in sites}
        relays = {name: ["127.0.0.1"] for site in sites for name in names[site]}
        issue_credentials(security.directory, relays=relays, pools={site: site for site in sites})
        for index, (site, leader_url) in enumerate(zip(sites, leader_urls, strict=True)):
            configs = [RelayConfig(name=name, site=site, port=ports.reserve_free_port()) for name in names[site]]
            for config in configs:
                self._start_process("relay", partial(run_relay, replica_urls=[leader_url]), config, security)
            routes = [(config.get_url(tls=True), LOCAL_ROUND_TRIP_SECONDS) for config in configs]
            urls = [leader_url, *self._start_proxies(workload.relay_bytes_per_second, routes)[0]]
            arguments = workload, security, data_directory, index, urls, self.counters
            self._start_process("a site's workers", run_site_workers, *arguments)

    def _start_process(self, role, function, *arguments):
        process = self._context.Process(target=run_with_log, args=(role, function, *arguments))
        process.start()
        self._network.callback(process.join)
        self._network.callback(process.kill)
        self.processes.setdefault(role, []).append(psutil.Process(process.pid))

    async def pause_relays(self):
        """Pause every relay once the leader has received an answer's worth of bytes."""
        end_byte_count = self.received_byte_count.value + 4 * FIELD_COUNT * self._workload.field_size
        await wait_until_async(lambda: self.received_byte_count.value > end_byte_count, timeout_seconds=3600)
        with contextlib.ExitStack() as stack:
            for process in self.processes["relay"]:
                process.suspend()
                stack.callback(process.resume)
            await asyncio.sleep(self._workload.pause_seconds)

    def _start_proxies(self, bytes_per_second, routes):
        url_queue, byte_count = self._context.SimpleQueue(), self._context.RawValue("q")
        self._start_process("proxy", run_proxies, self._workload, bytes_per_second, routes, url_queue, byte_count)
        return url_queue.get(), byte_count


@contextlib.contextmanager
def pad_requests(workload):
    """Make the leader's dense rounds transfer like an id model's, and check that each total has every part once."""
    layout = IdLayout(
        vocabulary_digest="",
        field_sizes=[workload.field_size] * FIELD_COUNT,
        heads=[],
        head_mean_squares=np.zeros(0),
        nodes=[],
        regressions=[],
        weight_sum=1.0,
        max_row_length=FIELD_COUNT,
        mean_square_sum=1.0,
    )
    id_count, gradient = FIELD_COUNT * workload.field_size, workload.build_sums().gradients[0].decode_array()
    vocabulary, select_parts = os.urandom(8 * id_count), Collector.select_parts
    add_up_id_sums, part_counts = Collector.add_up_id_sums, []

    def extend_request(optimizer, request):
        task = IdTask(dense=optimizer.task, field_count=FIELD_COUNT, layout=layout)
        vectors = {compute_digest(blob): blob for blob in (vocabulary, os.urandom(4 * id_count))}
        return replace(request, id_task=encode_value(task), vectors=vectors)

    def count_parts(collector):
        responses, hessians = select_parts(collector)
        part_counts.append(len(responses))
        return responses, hessians

    def check_total(collector):
        total = add_up_id_sums(collector).gradients[-1].decode_array()
        np.testing.assert_allclose(total, part_counts[-1] * gradient, rtol=1e-7)

    with (
        patch.object(DenseOptimizer, "extend_request", extend_request),
        patch.object(Collector, "select_parts", count_parts),
        patch.object(Collector, "add_up_id_sums", check_total),
    ):
        yield


async def measure_rounds(directory, workload, heap=None):
    """Print and return a `RoundMeasurement` for each round. The last is of an unfinished round after a timeout."""
    raise_descriptor_limit()
    snapshot_directory = directory / "data" / "hour-0"
    write_shards(snapshot_directory, SPLITS_PER_WORKER * workload.worker_count, row_count=200)
    answer_byte_count, measurements, samples = len(encode_value(workload.build_sums())), [], []
    is_finished = asyncio.Event()

    async def end_round(request):
        await asyncio.sleep(0.1)  # The other processes update their counters.
        counters = np.array([*deployment.counters, deployment.received_byte_count.value])
        samples.append((time.monotonic(), counters))
        if len(samples) > 1:
            changes, count = counters - samples[-2][1], workload.worker_count
            vector_byte_count = FIELD_COUNT * workload.field_size * (12 if len(samples) == 2 else 4)
            measurement = RoundMeasurement(
                samples[-1][0] - samples[-2][0],
                workload.compute_limit_seconds(vector_byte_count, answer_byte_count),
                int(changes[count:-1].sum()),
                changes[:count].mean() / answer_byte_count,
                changes[:count].max() / answer_byte_count,
                changes[-1] / answer_byte_count,
            )
            measurements.append(measurement)
            print(f"round {len(measurements)}{'' if request else ', unfinished'}: {describe_round(measurement)}")
        if len(measurements) == workload.rounds:
            is_finished.set()
            await asyncio.Event().wait()
        if workload.pause_seconds:
            network.start_task(deployment.pause_relays())

    async with Network(directory) as network:
        leader = await network.start_replica(InMemoryLeader)
        leader.hub.on_id_rounds = heap.set_needed if heap else lambda _is_running: None
        leader.timing = TimingSettings(suspicion_factor=workload.suspicion_factor)
        deployment = Deployment(network, leader, workload, snapshot_directory.parent)
        await wait_until_async(
            lambda: sum(map(bool, leader.get_routes().values())) == workload.worker_count, timeout_seconds=300
        )
        await asyncio.sleep(3)  # The standby connections open.
        print(f"{workload.worker_count} workers; an answer has {answer_byte_count / 1e6:.1f} MB")
        with pad_requests(workload):
            tasks = [asyncio.create_task(leader.run_retrain(snapshot_directory, end_round, curvature=Curvature.POOLED))]
            tasks.append(asyncio.create_task(is_finished.wait()))
            done, pending = await asyncio.wait(tasks, timeout=workload.timeout_seconds, return_when="FIRST_COMPLETED")
            for task in pending:
                task.cancel()
            for task in done:
                task.result()
            if not done:
                await asyncio.wait([asyncio.create_task(end_round(None))], timeout=1)
        for role, processes in deployment.processes.items():
            largest = max(processes, key=lambda process: sum(process.cpu_times()[:2]))
            print(f"{role}: {describe_usage(largest, 0.0)}")
    return measurements


def describe_round(item):
    return (
        f"{item.seconds:.1f} s, limit {item.limit_seconds:.1f} s; {item.part_count} parts; in answers, workers sent "
        f"{item.mean_answer_count:.2f} (at most {item.max_answer_count:.2f}) and the leader received "
        f"{item.leader_answer_count:.1f}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for field in fields(Workload):
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=field.type, default=field.default)
    with tempfile.TemporaryDirectory() as directory:
        run_with_log(
            "leader",
            uvloop.run,
            measure_rounds(Path(directory), Workload(**vars(parser.parse_args())), HeapRetention()),
        )


if __name__ == "__main__":
    main()
