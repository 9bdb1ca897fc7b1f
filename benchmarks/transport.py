"""Times the hub's share of a round: broadcast, gather, decoding and identity checks, with TLS.

The hub, the relays and the connections are the product's. Workers are simulated, many to a process, and answer with
constant arrays of the real sizes. Every round is checked for one contribution from each worker, and a pooled round for
the exact Hessian sum.

    python benchmarks/transport.py --workers 1000
    python benchmarks/transport.py --workers 4000 --relays 4
    python benchmarks/transport.py --workers 1000 --relays 4 --pooled --compute-seconds 3
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import statistics
import tempfile
import time

import numpy as np
import psutil
from aiohttp import web

from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.relay import RelayConfig
from detnewton.config.security import SecurityConfig
from detnewton.formats.codec import encode_value
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.nodes.relay.process import run_relay
from detnewton.nodes.transport.dialer import Dialer
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.runtime import raise_descriptor_limit, run_until_signal
from detnewton.nodes.transport.uplink import Uplink
from detnewton.optimizer.task import Contribution, RoundTask, count_hessian_values
from detnewton.retrain.messages import Assignment, Part, RoundRequest, RoundTag, Submission
from detnewton.scheduler.messages import (
    PROGRESS_INTERVAL_SECONDS,
    Allocation,
    Holding,
    Inventory,
    Role,
    Task,
    WorkerProgress,
)
from detnewton.security.authority import create_credentials
from detnewton.security.credentials import load_replica_credentials, load_worker_credentials
from detnewton.security.http import create_session
from detnewton.security.tls import create_server_context

CANDIDATE_COUNT = 4
SPLITS_PER_WORKER = 20
IDLE_SECONDS = 5


class SimulatedWorker:
    def __init__(self, name, hessian, options):
        self.uplink = Uplink(self)
        self._name, self._hessian, self._options = name, hessian, options
        self._generator = random.Random(name)

    def handle_assignment(self, assignment):
        if assignment:
            self.uplink.send_message(
                Inventory(retrain_id="", assignment_number=0, worker=self._name, holdings=[Holding()])
            )

    def handle_allocation(self, _allocation):
        self._report_progress()

    def _report_progress(self):
        self.uplink.send_message(WorkerProgress(retrain_id="", request_digest="", worker=self._name))

    def handle_request(self, request, _reference_blob):
        if request:
            steps = np.ones(2 * request.dimension, np.float32)
            contribution = Contribution(
                self._name, 1, np.ones(request.dimension), np.ones(0), np.ones(3), steps, steps[:140]
            )
            submission = Submission(
                tag=request.tag,
                contributions=[contribution],
                parts=[Part(list(range(SPLITS_PER_WORKER)))],
                hessian=self._hessian,
            )
            delay = self._options.compute_seconds * self._generator.lognormvariate(0, 0.1)
            for report_delay in np.arange(
                self._generator.uniform(0, PROGRESS_INTERVAL_SECONDS), delay, PROGRESS_INTERVAL_SECONDS
            ):
                asyncio.get_running_loop().call_later(float(report_delay), self._report_progress)
            asyncio.get_running_loop().call_later(delay, self.uplink.send_message, submission)

    def ignore_event(self, *_arguments):
        pass

    handle_link_opened = handle_link_closed = handle_preload = handle_rejection = ignore_event


async def serve_workers(security, urls_by_name, options):
    hessian = np.ones(count_hessian_values(options.features + 1), np.float32) if options.pooled else None
    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        for name, url in urls_by_name:
            credentials = load_worker_credentials(security, "pool", worker_name=name)
            session = create_session(credentials.token, credentials.ca_certificate_path, [url])
            dialer = Dialer(
                await stack.enter_async_context(session),
                SimulatedWorker(credentials.identity.name, hessian, options).uplink,
                credentials.identity,
            )
            tasks.create_task(dialer.connect_relays([url], []) if options.relays else dialer.connect_replicas([url]))


def run_workers(*arguments):
    run_until_signal(serve_workers(*arguments))


class Gatherer:
    def __init__(self, worker_count):
        self._worker_count = worker_count
        self.start_phase()

    def start_phase(self, message_type=Submission):
        self._message_type = message_type
        self.workers, self.hessians, self.is_complete = [], [], asyncio.Event()

    def handle_connect(self, worker):
        self._add_workers([worker.identity.name])

    def handle_disconnect(self, worker):
        self.workers.append(None)

    def handle_message(self, message):
        if isinstance(message, Submission) and message.hessian is not None:
            self.hessians.append(message.hessian)
        if isinstance(message, self._message_type):
            self._add_workers([entry.worker for entry in getattr(message, "contributions", [message])])
        return []

    def _add_workers(self, workers):
        self.workers += workers
        if len(self.workers) >= self._worker_count:
            self.is_complete.set()

    async def time_phase(self):
        """Return wall and CPU milliseconds until every worker has answered."""
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        await self.is_complete.wait()
        result = 1000 * (time.perf_counter() - start_time), 1000 * (time.process_time() - start_cpu_time)
        assert len(set(self.workers)) == len(self.workers) == self._worker_count and None not in self.workers
        assert not self.hessians or (sum(self.hessians) == self._worker_count).all()
        return result


def send_allocations(hub):
    split = Split(FileEntry(0, "region=east", f"region=east/part-00000-{'0' * 36}.c000.snappy.parquet", 1, True))
    for index, worker in enumerate(hub.get_workers()):
        indices = range(index * SPLITS_PER_WORKER, (index + 1) * SPLITS_PER_WORKER)
        tasks = [Task(split_index, 1, Role.PRIMARY, 0, split_index, split) for split_index in indices]
        hub.send_allocation(
            Allocation(worker=worker.identity.name, number=1, layout_id="", request_digest="", tasks=tasks)
        )


async def measure_hub(security, port, options):
    credentials, gatherer = load_replica_credentials(security, "replica"), Gatherer(options.workers)
    hub, application = Hub(credentials.verifier, gatherer), web.Application()
    hub.add_routes(application)
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    await web.TCPSite(
        runner, HOST, port, ssl_context=create_server_context(credentials.tls, HOST), backlog=4096
    ).start()
    print("connect: {:.0f} ms wall, {:.0f} ms hub CPU".format(*await gatherer.time_phase()))
    await asyncio.sleep(IDLE_SECONDS + 0.04 * options.workers / (options.relays or 1))  # Standby connections open.
    gatherer.start_phase(Inventory)
    hub.set_assignment(Assignment(retrain_id="", epoch=1, snapshots=[""], data_settings=DataSettings()))
    print("inventories: {:.0f} ms wall, {:.0f} ms hub CPU".format(*await gatherer.time_phase()))
    gatherer.start_phase(WorkerProgress)
    asyncio.get_running_loop().call_soon(send_allocations, hub)
    print("allocations: {:.0f} ms wall, {:.0f} ms hub CPU".format(*await gatherer.time_phase()))
    kind = RoundKind.POOLED if options.pooled else RoundKind.DETERMINANTAL
    point = np.ones(options.features + 1)
    task = encode_value(RoundTask(kind=kind, candidates=[point] * CANDIDATE_COUNT, base=point))
    rounds = []
    for round_number in range(options.rounds):
        gatherer.start_phase()
        request = RoundRequest(
            tag=RoundTag("", round_number, 1, ""),
            dimension=options.features + 1,
            reference_digest=None,
            task=task,
        )
        asyncio.get_running_loop().call_soon(hub.set_request, request)
        rounds.append((*await gatherer.time_phase(), len(gatherer.hessians)))
    for label, values in zip(("round wall ms", "round hub CPU ms", "Hessians"), zip(*rounds, strict=True), strict=True):
        print(f"{label}: median {statistics.median(values):.0f}, range {min(values):.0f} to {max(values):.0f}")
    start_cpu_time = time.process_time()
    await asyncio.sleep(IDLE_SECONDS)
    print(f"idle hub CPU: {(time.process_time() - start_cpu_time) / IDLE_SECONDS:.1%} of one core")
    print(f"hub RSS: {psutil.Process().memory_info().rss >> 20} MiB")
    await runner.cleanup()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--relays", type=int, default=0)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--pooled", action="store_true")
    parser.add_argument("--compute-seconds", type=float, default=0, help="median delay of a reply, spread by 10%%")
    parser.add_argument("--worker-processes", type=int, default=8)
    return parser.parse_args()


def main():
    options = parse_options()
    raise_descriptor_limit()
    with tempfile.TemporaryDirectory() as directory, PortReservations() as ports, contextlib.ExitStack() as stack:

        def start_process(function, *arguments, **keywords):
            process = multiprocessing.get_context("fork").Process(target=function, args=arguments, kwargs=keywords)
            process.start()
            stack.callback(process.join)
            stack.callback(process.terminate)

        security, port = SecurityConfig(directory=directory), ports.reserve_free_port()
        names = [f"worker-{index:04}" for index in range(options.workers)]
        relays = [
            RelayConfig(name=f"relay-{i}", site="", port=ports.reserve_free_port()) for i in range(options.relays)
        ]
        create_credentials(
            directory,
            replicas={"replica": [HOST]},
            relays={relay.name: [HOST] for relay in relays},
            pools={"pool": "site"},
        )
        replica_urls = [f"https://{HOST}:{port}"]
        for relay in relays:
            start_process(run_relay, relay, security, replica_urls=replica_urls)
        urls = [relay.get_url(tls=True) for relay in relays] or replica_urls
        urls_by_name = [(name, urls[index % len(urls)]) for index, name in enumerate(names)]
        for index in range(options.worker_processes):
            start_process(run_workers, security, urls_by_name[index :: options.worker_processes], options)
        run_until_signal(measure_hub(security, port, options))


if __name__ == "__main__":
    main()
