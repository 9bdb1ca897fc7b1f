"""What the leader and the relays cost a retrain: before loading starts, during it, and between rounds.

This process is a real replica, on the last `--leader-cores` available cores. The relays are real processes, and share
the other cores with the workers of `light_workers`. Every connection uses TLS. The layouts are:

    shared       the leader lists a directory of sparse Parquet files
    file-shards  each file is on two workers' disks, and the leader has a manifest with one shard for each file
    site-shards  the same with one directory shard for each site

    python -m benchmarks.leader_scale --layout shared --files 20000
    python -m benchmarks.leader_scale --layout file-shards --files 3200 --window 24 --file-megabytes 34
    python -m benchmarks.leader_scale --workers 4000 --files 500000 --file-megabytes 26 --load-seconds 30
    python -m benchmarks.leader_scale --files 3200 --window 168 --file-megabytes 34

The last two need about 24 cores for the workers, or 2 with `--scripted-sites`.
"""

import argparse
import asyncio
import contextlib
import gc
import hashlib
import itertools
import math
import multiprocessing
import os
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from benchmarks.light_sites import run_site
from benchmarks.light_workers import FEATURE_NAMES, ONE_WAY_SECONDS, ROW_BYTES, SPEC, Workload, run_workers
from detnewton import Client
from detnewton.cluster.nodes import RelayNode
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.cluster.state import open_state_directory
from detnewton.cluster.topology import Topology, build_config
from detnewton.datasets.manifest import BlockManifestEntry, write_manifest
from detnewton.datasets.synthetic.rows import compute_true_model
from detnewton.formats.settings import DataSettings, ManifestEntry
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.transport.runtime import raise_descriptor_limit, run_until_signal
from detnewton.security.authority import create_credentials, issue_credentials
from detnewton.security.credentials import CredentialLayout, read_token
from detnewton.security.tokens import Role
from detnewton.training.retrain.collector import Collector
from detnewton.training.scheduler.workers import Worker
from testing.models import build_model

PROBE_SECONDS, SAMPLE_SECONDS = 0.01, 0.02
STALL_COUNT = 3
IDLE_SECONDS = 1.0
"""After each retrain. Its stalls count for that retrain."""


class Sample(NamedTuple):
    time: float
    leader_cpu_seconds: float
    relay_cpu_seconds: float
    sent_byte_count: int
    received_byte_count: int


class LeaderProbe:
    """Records when the leader's messages arrive and leave, and how long its event loop stalls."""

    def __init__(self, leader, relay):
        self.samples, self.delays, self.commits, self.stalls = [], [], [], []
        self._collection_seconds, self._wake_time, self._line_counts = 0.0, time.monotonic(), Counter()
        gc.callbacks.append(self._record_collection)
        self._hub, self._relay, self._arrival_times = leader.hub, relay, {}
        self._cause_time = 0.0
        """The arrival of the last message that the state machine has used. A late duplicate does not count."""
        self._stored_digests, self._excluded_clocks = set(), []
        self._observe_calls(leader, "handle_message", self._record_arrival)
        self._observe_calls(Worker, "set_inventory", lambda _, _worker, message, *_rest: self._record_use(message))
        self._observe_calls(
            Collector,
            "add_submission",
            lambda reasons, _, message, _find_claim: None in reasons and self._record_use(message),
        )
        self._observe_calls(leader, "_handle_commit", self._record_commit)
        self._observe_calls(leader.hub, "set_assignment", lambda _, item, *_slot: item and self.add_sample())
        self._observe_calls(leader.hub, "set_request", self._record_request)

    def get_cpu_seconds(self):
        """Return the CPU time of this process, without that of the sampling thread and of the client's thread."""
        return time.process_time() - sum(map(time.clock_gettime, self._excluded_clocks))

    def exclude_thread(self):
        self._excluded_clocks.append(time.pthread_getcpuclockid(threading.get_ident()))

    def add_sample(self):
        relay_seconds = sum(self._relay.cpu_times()[:2]) if self._relay else 0.0
        self.samples.append(
            Sample(time.monotonic(), self.get_cpu_seconds(), relay_seconds, *self._hub.get_byte_counts())
        )

    async def measure_stalls(self):
        """A stall is attributed to the garbage collector, or to the lines that were sampled most often during it."""
        threading.Thread(target=self._sample_lines, daemon=True).start()
        while True:
            start_collection_seconds = self._collection_seconds
            self._wake_time, self._line_counts = time.monotonic() + PROBE_SECONDS, Counter()
            await asyncio.sleep(PROBE_SECONDS)
            if (seconds := time.monotonic() - self._wake_time) > PROBE_SECONDS:
                lines = " ".join(f"{count}x{line}" for line, count in self._line_counts.copy().most_common(3))
                is_collection = self._collection_seconds - start_collection_seconds > seconds / 2
                self.stalls.append((seconds, "collection" if is_collection else lines))

    def _sample_lines(self):
        self.exclude_thread()
        while True:
            time.sleep(SAMPLE_SECONDS)
            for top_frame in (
                sys._current_frames().values() if time.monotonic() > self._wake_time + SAMPLE_SECONDS else ()
            ):
                for frame, line_number in traceback.walk_stack(top_frame):
                    if frame.f_globals.get("__name__", "").startswith("detnewton"):
                        self._line_counts[f"{Path(frame.f_code.co_filename).stem}:{line_number}"] += 1
                        break

    def _record_collection(self, phase, _details):
        if phase == "start":
            self._collection_start_time = time.monotonic()
        else:
            self._collection_seconds += time.monotonic() - self._collection_start_time

    def _observe_calls(self, target, name, callback):
        """`callback` receives the result and the arguments."""

        def call_method(*arguments):
            callback(result := method(*arguments), *arguments)
            return result

        method = getattr(target, name)
        setattr(target, name, call_method)

    def _record_arrival(self, _result, message):
        self._arrival_times[id(message)] = time.monotonic()

    def _record_use(self, message):
        self._cause_time = self._arrival_times[id(message)]

    def _record_request(self, *_arguments):
        self.delays.append(time.monotonic() - self._cause_time)
        self.add_sample()

    def _record_commit(self, _result, commit):
        byte_count = sum(len(blob) for digest, blob in commit.blobs.items() if digest not in self._stored_digests)
        self._stored_digests.update(commit.blobs)
        self.commits.append((commit.summary, byte_count))


def add_hashes(entry, byte_count):
    """Return the entry of a file with three row groups. No light worker compares the hashes."""
    digest, page_count = hashlib.sha256(entry.shard.encode()).hexdigest()[:16], math.ceil(byte_count / 16384)
    fingerprint, bounds = f"paged:{byte_count}:{digest}", [page_count * index // 3 for index in range(4)]
    regions = [
        f"{entry.row_count // 3}:{start}:{stop}:{digest * math.ceil((stop - start) / 256)}"
        for start, stop in itertools.pairwise(bounds)
    ]
    blocks = {fingerprint: " ".join([*regions, f"0:{page_count - 1}:{page_count}:{digest}"])}
    sizes = {"shard": entry.shard, "row_count": entry.row_count, "weight_sum": entry.weight_sum}
    return BlockManifestEntry(**sizes, files={f"{entry.shard}.parquet": fingerprint}, blocks=blocks)


def write_snapshot(directory, workload):
    directory.mkdir(parents=True)
    entries, row_counts = map(workload.build_entry, range(workload.file_count)), defaultdict(int)
    table = pa.table({name: np.zeros(1, np.float32) for name in [*FEATURE_NAMES, "label"]})
    for index, entry in enumerate(entries):
        if workload.layout != "shared":
            row_counts[entry.shard] += entry.byte_count // ROW_BYTES
        elif index % 50_000 == 0:  # A file system limits the links to one file.
            pq.write_table(table, sink := pa.BufferOutputStream())
            with open(source := directory / entry.path, "wb") as file:
                file.seek(entry.byte_count - len(content := sink.getvalue()))
                file.write(content)
        else:
            os.link(source, directory / entry.path)
    if row_counts:
        manifest = [ManifestEntry(shard=name, row_count=count, weight_sum=count) for name, count in row_counts.items()]
        if workload.has_hashes:
            manifest = [add_hashes(entry, workload.file_byte_count) for entry in manifest]
        write_manifest(str(directory), DataSettings(), manifest)
    (directory / "_SUCCESS").touch()


def print_measurements(probe, start_times):
    steps = [Sample(*step) for step in np.diff(probe.samples, axis=0)]
    listing, planning, loading, last_round = *steps[:3], steps[-1]
    starts = np.array(start_times) - probe.samples[0].time + ONE_WAY_SECONDS
    rounds = (f"{summary.kind} {byte_count / 1e6:.1f}" for summary, byte_count in probe.commits)
    stalls = (f"{1000 * seconds:.0f} ({cause})" for seconds, cause in sorted(probe.stalls, reverse=True)[:STALL_COUNT])
    print(
        f"  POST to assignment {listing.time:.3f} s, last inventory to request {probe.delays[0]:.3f} s, "
        f"POST to request {listing.time + planning.time:.3f} s "
        f"(CPU {listing.leader_cpu_seconds:.3f} + {planning.leader_cpu_seconds:.3f} s)\n"
        f"  loading starts after {np.nanmin(starts):.2f} to {np.nanmax(starts):.2f} s with three wide-area messages, "
        f"and lasts {loading.time:.1f} s; cores: leader {loading.leader_cpu_seconds / loading.time:.2f}, "
        f"relay {loading.relay_cpu_seconds / loading.time:.2f}\n"
        f"  last answer to next request, ms: {[round(1000 * delay) for delay in probe.delays[1:]]}; "
        f"{sum(summary.moved_split_count for summary, _ in probe.commits)} speculative tasks\n"
        f"  longest stalls, ms: {', '.join(stalls)}\n"
        f"  MB stored: {', '.join(rounds)}; a late round sends {last_round.sent_byte_count / 1e6:.2f} MB "
        f"and receives {last_round.received_byte_count / 1e6:.1f} MB",
        flush=True,
    )


async def measure_retrains(config, workload, arguments, relay, start_times):
    directory, (coefficients, intercept) = Path(config.security.directory), compute_true_model(SPEC)
    ca_file = str(CredentialLayout(directory).ca_certificate_path)
    client = Client(config.get_replica_urls(), read_token(directory, Role.OPERATOR), ca_file=ca_file)
    # A fixed warm start gives every retrain the same rounds.
    model = build_model(feature_names=FEATURE_NAMES, coefficients=coefficients.tolist(), intercept=intercept)
    options = {
        "initial_model": model,
        "window": workload.window,
        "curvature": arguments.curvature,
        "minimum_coverage": 1,
    }
    async with open_replica(config, config.coordinators[0].name) as replica, asyncio.TaskGroup() as group:
        probe, leader = LeaderProbe(replica.leader, relay), replica.leader
        executor = ThreadPoolExecutor(1, initializer=probe.exclude_thread)
        call_client = partial(asyncio.get_running_loop().run_in_executor, executor)
        await replica.history.catch_up()
        tasks = [group.create_task(replica.run()), group.create_task(probe.measure_stalls())]
        while len(leader.hub.get_workers()) < workload.worker_count:
            await asyncio.sleep(0.1)
        await asyncio.sleep(IDLE_SECONDS)
        for index in range(workload.window - 1, workload.window - 1 + arguments.retrains):
            if arguments.failover and index == workload.window + arguments.retrains - 2:
                (term := leader.term).end("the benchmark starts another term")
                while leader.term in (term, None):
                    await asyncio.sleep(0.1)
            probe.samples, probe.delays, probe.commits, probe.stalls = [], [], [], []
            probe.add_sample()
            retrain_id = await call_client(partial(client.submit_retrain, f"hour-{index:03}", **options))
            status = await call_client(client.wait_for_retrain, retrain_id)
            seconds = time.monotonic() - probe.samples[0].time
            cpu_seconds = probe.get_cpu_seconds() - probe.samples[0].leader_cpu_seconds
            assert status.state == "published", status.reason
            assert (await call_client(client.get_model)).coverage == 1
            while leader._runners:
                await asyncio.sleep(0.1)
            await asyncio.sleep(IDLE_SECONDS)
            total_cpu_seconds = probe.get_cpu_seconds() - probe.samples[0].leader_cpu_seconds
            worker_seconds = 2 * ONE_WAY_SECONDS + max(workload.load_seconds, workload.round_seconds)
            worker_seconds += (status.round_count - 1) * workload.round_seconds
            print(
                f"hour-{index:03}: {status.reason}, {seconds:.1f} s, {seconds - worker_seconds:.2f} s without the "
                f"workers' time; leader CPU {cpu_seconds:.2f} s, {total_cpu_seconds:.2f} s with the renewal"
            )
            print_measurements(probe, start_times)
        for task in tasks:
            task.cancel()


def run_benchmark(stack, arguments):
    workload = Workload(
        layout=arguments.layout,
        worker_count=arguments.workers,
        site_count=4,
        file_count=arguments.files,
        file_byte_count=arguments.file_megabytes * 10**6,
        window=arguments.window,
        load_seconds=arguments.load_seconds,
        round_seconds=arguments.round_seconds,
        has_hashes=arguments.hashes,
    )
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    data_directory = arguments.data_directory or directory / "data"
    overrides = {"logging": {"level": "error"}}
    topology = Topology(
        site_count=workload.site_count, relays_per_site=int(arguments.relays), tls=True, overrides=overrides
    )
    state = stack.enter_context(open_state_directory(directory / "state"))
    config = build_config(topology, state, stack.enter_context(PortReservations()), str(data_directory))
    hosts = ({node.name: [HOST] for node in nodes} for nodes in (config.coordinators, config.relays))
    create_credentials(state.credential_directory, replicas=next(hosts), relays=next(hosts))
    sites = map(topology.get_site_name, range(workload.site_count))
    issue_credentials(state.credential_directory, pools={site: site for site in sites})
    context, cores = multiprocessing.get_context("fork"), sorted(os.sched_getaffinity(0))

    def start_process(target, *values):
        process = context.Process(target=target, args=values)
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
        return psutil.Process(process.pid)

    for index in range(workload.window - 1 + arguments.retrains):
        if not (snapshot_directory := data_directory / f"hour-{index:03}").exists():
            write_snapshot(snapshot_directory, workload)
    os.sched_setaffinity(0, cores[: -arguments.leader_cores] or cores)
    start_times, count = context.RawArray("d", workload.worker_count), arguments.worker_processes
    if arguments.scripted_sites:
        relays = [start_process(run_site, config, workload, index, start_times) for index in range(workload.site_count)]
    else:
        relays = [start_process(RelayNode(relay.name).run, config) for relay in config.relays]
        for index in range(count):
            start_process(run_workers, config, workload, range(index, workload.worker_count, count), start_times)
    os.sched_setaffinity(0, cores[-arguments.leader_cores :])
    run_until_signal(measure_retrains(config, workload, arguments, next(iter(relays), None), start_times))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layout", choices=["shared", "file-shards", "site-shards"], default="shared")
    parser.add_argument("--workers", type=int, default=800, help="a multiple of the 4 sites")
    parser.add_argument("--relays", action=argparse.BooleanOptionalAction, default=True, help="one for each site")
    parser.add_argument("--files", type=int, default=20_000, help="of each snapshot")
    parser.add_argument("--file-megabytes", type=int, default=131)
    parser.add_argument("--hashes", action="store_true", help="put them in the manifest; only for file-shards")
    parser.add_argument("--window", type=int, default=1)
    parser.add_argument("--load-seconds", type=float, default=4.0, help="of the newest snapshot")
    parser.add_argument("--round-seconds", type=float, default=1.0)
    parser.add_argument("--retrains", type=int, default=3)
    parser.add_argument("--curvature", default="auto")
    parser.add_argument("--worker-processes", type=int, default=3)
    parser.add_argument("--scripted-sites", action="store_true", help="use `light_sites`; only for the shared layout")
    parser.add_argument("--failover", action="store_true", help="run the last retrain in a new leader term")
    parser.add_argument("--leader-cores", type=int, default=2)
    parser.add_argument("--data-directory", type=Path, help="keeps the snapshots for another run with the same files")
    raise_descriptor_limit()
    threadpool_limits(1)
    with contextlib.ExitStack() as exit_stack:
        run_benchmark(exit_stack, parser.parse_args())
