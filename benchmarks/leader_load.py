"""Time warm retrains of light workers on real replicas, etcd and relays, then retrains with faults or polling clients.

Light workers read no rows: loading takes `--load-seconds`, and a round `--round-seconds`. The layouts are:

    shared       the leader lists a directory of sparse Parquet files
    file-shards  each file is on two workers' disks, and the manifest has a shard and hashes for each file
    site-shards  the same with one shard for each site

    python -m benchmarks.leader_load --round-trip-ms 120 --layout file-shards --timeline
    python -m benchmarks.leader_load --round-trip-ms 120 --scripted --workers 5000 --files 20000 --retrains 2
    python -m benchmarks.leader_load --round-trip-ms 120 --retrains 1 --faults freeze-leader:2:0.5 kill-site:1:2.5
    python -m benchmarks.leader_load --round-trip-ms 120 --scripted --retrains 1 --pollers dashboards:100:followers

The last line has the median time. Exits 1 unless every retrain was published with all rows.
"""

import argparse
import contextlib
import math
import multiprocessing
import signal
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from benchmarks.leader_cluster import LoadCluster, add_cluster_options
from benchmarks.leader_pollers import POLLERS, STARTS_PER_SECOND, run_pollers, summarize_requests
from benchmarks.leader_tracing import read_events
from benchmarks.light_sites import run_site
from benchmarks.light_snapshots import write_snapshot
from benchmarks.light_workers import CONNECT_INTERVAL_SECONDS, SharedRows, Workload, run_workers
from detnewton.datasets.synthetic.rows import compute_true_model
from detnewton.errors import DetnewtonError
from detnewton.numerics.split_rows import warm_up_kernels
from testing.models import build_model

FAULT_KINDS = ["kill-leader", "freeze-leader", "kill-relay", "freeze-relay", "kill-site", "freeze-site", "restart-half"]
PAUSE_SECONDS = 3.0
"""After each retrain, so that its renewal does not delay the next one."""
RECOVERY_SECONDS = 4.0
"""After a fault is undone, both before and after the wait for the workers."""
WORKER_NICENESS = 5


class Fault(NamedTuple):
    action: str
    target: str
    round_number: int
    delay_seconds: float
    """From the request of that round."""


class PollerLoad(NamedTuple):
    kind: str
    client_count: int
    target: str


def parse_fault(text):
    kind, round_number, delay_seconds = text.split(":")
    if kind not in FAULT_KINDS:
        raise argparse.ArgumentTypeError(f"KIND must be one of {FAULT_KINDS}, got {kind!r}")
    return Fault(*kind.split("-"), int(round_number), float(delay_seconds))


def parse_poller_load(text):
    kind, count, target = text.split(":")
    if kind not in POLLERS or target not in ("leader", "followers"):
        raise argparse.ArgumentTypeError(f"expected {'|'.join(POLLERS)}:COUNT:leader|followers, got {text!r}")
    return PollerLoad(kind, int(count), target)


class Benchmark:
    def __init__(self, cluster, arguments):
        self._cluster = cluster
        self._arguments = arguments
        self._workload = Workload(
            layout=arguments.layout,
            worker_count=arguments.workers,
            site_count=arguments.sites,
            file_count=arguments.files,
            file_byte_count=int(arguments.file_megabytes * 1e6),
            feature_count=arguments.features,
            load_seconds=arguments.load_seconds,
            round_seconds=arguments.round_seconds,
        )
        self._process_count = arguments.sites if arguments.scripted else arguments.worker_processes
        self._may_connect = multiprocessing.get_context("fork").Event()
        retrain_count = arguments.retrains + len(arguments.faults) + len(arguments.pollers)
        snapshots = [f"hour-{index:03}" for index in range(arguments.window - 1 + retrain_count)]
        for snapshot in snapshots:
            write_snapshot(cluster.data_directory / snapshot, self._workload)
        self._pending_snapshots = snapshots[arguments.window - 1 :]
        self.has_failure = False
        # A fixed warm start gives every retrain the same rounds.
        coefficients, intercept = compute_true_model(self._workload.spec)
        self._initial_model = build_model(
            feature_names=self._workload.feature_names, coefficients=coefficients.tolist(), intercept=intercept
        )

    def start_nodes(self):
        cluster = self._cluster
        cluster.start_servers(has_relays=not self._arguments.scripted)
        warm_up_kernels()
        self._rows = SharedRows(self._workload)
        for index in range(self._process_count):
            self._start_process(f"workers-{index}")
        if self._arguments.herd:
            time.sleep(2 + self._workload.worker_count / 1000)  # The processes create their sessions.
        with cluster.measure_block(pause_seconds=1) as measurement:
            self._may_connect.set()
            cluster.wait_for_workers(self._workload.worker_count)
        if self._arguments.herd:
            cpu_seconds = {name: round(seconds, 1) for name, seconds in measurement.cpu_seconds.items()}
            print(f"all workers joined after {measurement.seconds:.1f} s; CPU s {cpu_seconds}")

    def _start_process(self, name):
        cluster, workload = self._cluster, self._workload
        if name.startswith("replica"):
            return cluster.start_replica(name)
        if name.startswith("relay"):
            return cluster.start_relay(name)
        index = int(name.removeprefix("workers-"))
        if self._arguments.scripted:
            command = run_site, cluster.config, workload, index, self._rows
        else:
            indices = range(index, workload.worker_count, self._process_count)
            interval_seconds = 0 if self._arguments.herd else CONNECT_INTERVAL_SECONDS
            command = run_workers, cluster.config, workload, indices, self._rows, self._may_connect, interval_seconds
        return cluster.start_process(name, *command, niceness=WORKER_NICENESS)

    def run_retrain(self, on_submit=None):
        """Train the next snapshot, and return the seconds that it took."""
        snapshot = self._pending_snapshots.pop(0)
        settings = {"initial_model": self._initial_model, "window": self._arguments.window, "minimum_coverage": 1}
        result = self._cluster.run_retrain(snapshot, PAUSE_SECONDS, not self._pending_snapshots, on_submit, **settings)
        print(self._cluster.describe_retrain(result), flush=True)
        self.has_failure |= not result.is_complete
        return result.measurement.seconds

    def run_with_fault(self, fault):
        cluster, names = self._cluster, self._list_fault_targets(fault.target)
        has_ended, injections = threading.Event(), []

        def inject_fault(start_time):
            expected_detail = f"round {fault.round_number}"
            while not any(x.detail == expected_detail for x in read_events(cluster.directory, start_time, math.inf)):
                if has_ended.wait(0.1):
                    raise RuntimeError(f"the retrain ended without a request for {expected_detail}")
            time.sleep(fault.delay_seconds)
            print(f"{fault.action}-{fault.target} at {time.monotonic() - start_time:.2f} s", flush=True)
            for name in names:
                cluster.send_signal(name, signal.SIGSTOP if fault.action == "freeze" else signal.SIGKILL)
            for name in names if fault.action == "restart" else ():
                self._start_process(name)

        with ThreadPoolExecutor(1) as executor:
            try:
                self.run_retrain(lambda start_time: injections.append(executor.submit(inject_fault, start_time)))
            finally:
                has_ended.set()
        injections[0].result()
        if self._pending_snapshots:
            self._undo_fault(fault, names)

    def _list_fault_targets(self, target):
        """A site's workers have processes of their own only if `--worker-processes` is a multiple of `--sites`."""
        cluster = self._cluster
        relays = [
            item.name for item in cluster.config.relays if item.site == "site-0" and item.name in cluster.processes
        ]
        workers = [f"workers-{index}" for index in range(self._process_count)]
        return {
            "leader": [cluster.leader],
            "relay": relays[:1],
            "site": relays + workers[:: self._workload.site_count],
            "half": workers[: self._process_count // 2],
        }[target]

    def _undo_fault(self, fault, names):
        for name in names:
            if fault.action == "freeze":
                self._cluster.send_signal(name, signal.SIGCONT)
            elif fault.action == "kill":
                self._start_process(name)
        time.sleep(RECOVERY_SECONDS)
        self._cluster.wait_for_workers(self._workload.worker_count)
        time.sleep(RECOVERY_SECONDS)

    def run_with_pollers(self, load):
        cluster, log_path = self._cluster, self._cluster.directory / "requests"
        urls = [url for name, url in cluster.urls.items() if (name == cluster.leader) == (load.target == "leader")]
        log_path.write_text("")
        options = load.kind, load.client_count, urls, cluster.token, cluster.ca_file, log_path
        cluster.start_process("pollers", run_pollers, *options)
        time.sleep(PAUSE_SECONDS + load.client_count / STARTS_PER_SECOND)
        start_time = time.monotonic()
        try:
            self.run_retrain()
        except DetnewtonError as error:
            self.has_failure = True
            print(f"the retrain's client failed after {time.monotonic() - start_time:.1f} s: {error!r:.300}")
        cluster.send_signal("pollers", signal.SIGKILL)
        print(f"  {':'.join(map(str, load))}: {summarize_requests(log_path, start_time)}", flush=True)
        cluster.wait_for_workers(self._workload.worker_count)


def run_benchmark(arguments):
    """Return whether every retrain was published with all rows."""
    with contextlib.ExitStack() as stack:
        cluster = LoadCluster(stack, arguments)
        benchmark = Benchmark(cluster, arguments)
        benchmark.start_nodes()
        seconds = [benchmark.run_retrain() for _ in range(arguments.retrains)]
        for fault in arguments.faults:
            benchmark.run_with_fault(fault)
        for load in arguments.pollers:
            benchmark.run_with_pollers(load)
        print(cluster.describe_warnings())
    print(f"median without faults, after the first retrain: {statistics.median(seconds[1:] or seconds):.2f} s")
    return not benchmark.has_failure


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_cluster_options(parser)
    parser.add_argument("--layout", choices=["shared", "file-shards", "site-shards"], default="shared")
    parser.add_argument("--workers", type=int, default=864, help="a multiple of --sites")
    parser.add_argument("--files", type=int, default=21_600, help="of each snapshot")
    parser.add_argument("--file-megabytes", type=float, default=148)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--window", type=int, default=1)
    parser.add_argument("--load-seconds", type=float, default=4, help="of the newest snapshot")
    parser.add_argument("--round-seconds", type=float, default=1)
    parser.add_argument("--retrains", type=int, default=3, help="before any fault")
    parser.add_argument("--scripted", action="store_true", help="workers inside their relay; only for --layout shared")
    parser.add_argument("--worker-processes", type=int, default=4)
    parser.add_argument("--herd", action="store_true", help="all workers connect at once")
    fault_help = f"KIND:ROUND:DELAY_SECONDS, one retrain each; kinds: {', '.join(FAULT_KINDS)}"
    parser.add_argument("--faults", type=parse_fault, nargs="*", default=[], help=fault_help)
    poller_help = "dashboards|readers:COUNT:leader|followers, one retrain each"
    parser.add_argument("--pollers", type=parse_poller_load, nargs="*", default=[], help=poller_help)
    sys.exit(0 if run_benchmark(parser.parse_args()) else 1)
