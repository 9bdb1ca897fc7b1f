"""Retrain on real workers behind the traced replicas of `leader_load`, and check each model with an independent gap.

    python -m benchmarks.leader_real_load --workers 8 --sizes zipf --files 64 --rows 2000000
    python -m benchmarks.leader_real_load --workers 4 --models 10 100 --rows 80000 --features 20 --round-trip-ms 120
    python -m benchmarks.leader_real_load --workers 16 --hours 200 --rows 64000 --features 100 --pause 0 --growth

The last line has the warm time. Exits 1 unless every model was published with all rows and a gap of at most 1e-8.
"""

import argparse
import contextlib
import math
import os
import signal
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

from benchmarks.leader_cluster import LoadCluster, add_cluster_options
from benchmarks.pool_runs import write_files
from benchmarks.training_runs import MAX_GAP
from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton.cluster.nodes import WorkerNode, preload_libraries
from detnewton.security.authority import issue_credentials

MAX_SOURCE_COUNT = 1000
"""An hour with more files links each source file several times."""
THROTTLE_PERIOD_SECONDS = 0.1
GROWTH_HOUR_COUNT = 20
WORKER_NICENESS = 10


def throttle_workers(pids):
    """Let worker k run for the first 1/k of each period."""
    while True:
        start_time = time.monotonic()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        for rank in range(len(pids), 1, -1):
            time.sleep(max(0, start_time + THROTTLE_PERIOD_SECONDS / rank - time.monotonic()))
            os.kill(pids[rank - 1], signal.SIGSTOP)
        time.sleep(max(0, start_time + THROTTLE_PERIOD_SECONDS - time.monotonic()))


def compute_gap(model, linked_files):
    """`linked_files` has each source file with its number of links. A model that is absent or lacks rows gets inf."""
    if model is None or model.coverage < 1:
        return math.inf
    point = np.append(model.coefficients, model.intercept)
    columns = [int(name.removeprefix("x")) for name in model.feature_names]

    def sum_file(file, link_count):
        return [link_count * value for value in sum_derivatives(file.features[:, columns], file.labels, point)]

    totals = [0, 0.0, 0.0, 0.0]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for sums in executor.map(sum_file, *zip(*linked_files, strict=True)):
            totals = [total + value for total, value in zip(totals, sums, strict=True)]
    return estimate_gap(point, model.l2, [totals]) if model.row_count == totals[0] else math.inf


def describe_growth(cluster):
    directory, disk_usages = cluster.directory / "state" / "replicas" / cluster.leader, []
    for child in sorted(filter(os.path.isdir, directory.iterdir())):
        byte_counts = []
        for path in filter(os.path.isfile, child.rglob("*")):
            with contextlib.suppress(FileNotFoundError):
                byte_counts.append(512 * path.stat().st_blocks)
        disk_usages.append(f"{child.name} {sum(byte_counts) / 1e6:.0f} MB in {len(byte_counts)} files")
    names = [name for name in (cluster.leader, "relay-0", "worker-0") if name in cluster.processes]
    processes = {name: psutil.Process(cluster.processes[name].pid) for name in names}
    leader = processes[cluster.leader]
    processes |= {child.name(): child for child in leader.children()}
    sizes = ", ".join(f"{name} {process.memory_info().rss / 1e6:.0f}" for name, process in processes.items())
    return f"RSS MB: {sizes}; leader's descriptors {leader.num_fds()}; {', '.join(disk_usages)}"


def describe_rounds(cluster, result):
    client = cluster.create_client()
    rounds = [client.get_round(item.version) for item in result.status.rounds]
    megabytes = [byte_count / 1e6 for byte_count in rounds[0].read_byte_counts.values()] or [0]
    return (
        f"rounds {[(item.kind[0], round(item.timings['gather'], 1)) for item in rounds]}, "
        f"{sum(item.moved_split_count for item in rounds)} moved splits; MB read in round 1 by {len(megabytes)} "
        f"workers: {min(megabytes):.0f} to {max(megabytes):.0f}, {sum(megabytes):.0f} in all; "
        f"stored {[event.detail for event in result.measurement.events if event.is_upload]}"
    )


class Benchmark:
    def __init__(self, stack, arguments):
        self._arguments = arguments
        self._shards = [f"shard-{index:04}" for index in range(arguments.workers)]
        private_disks = {"root": None, "shards": self._shards, "max_shard_rows": arguments.rows}
        snapshot_settings = private_disks if arguments.designated else {"require_marker": True}
        self.cluster = LoadCluster(stack, arguments, {"snapshots": snapshot_settings})
        self._generator = np.random.default_rng(1)
        self.gaps = []
        self.cluster.start_servers()
        self._start_workers()
        source_count = min(arguments.files, MAX_SOURCE_COUNT)
        shares = 1 / np.arange(1, source_count + 1) if arguments.sizes == "zipf" else np.ones(source_count)
        row_counts = np.ceil(shares / shares.sum() * arguments.rows * source_count / arguments.files).astype(int)
        self._sources = write_files(
            self.cluster.directory / "files", [*row_counts] * 2, arguments.features, arguments.row_group or None
        )
        """Two versions of each source file: all of the first, then all of the second."""
        self.cluster.wait_for_workers(arguments.workers)
        if arguments.zipf_speeds:
            pids = [self.cluster.processes[f"worker-{index}"].pid for index in range(arguments.workers)]
            self.cluster.start_process("throttle", throttle_workers, pids)

    def _start_workers(self):
        cluster, arguments = self.cluster, self._arguments
        preload_libraries(for_workers=True)
        if arguments.designated:
            issue_credentials(cluster.credential_directory, workers={shard: [shard] for shard in self._shards})
        limits = {"thread_count": 1, "memory_limit": int(arguments.memory_limit)}
        for index, shard in enumerate(self._shards):
            site, name = cluster.site_names[index % arguments.sites], f"worker-{index}"
            if arguments.designated:
                disk = cluster.directory / "disks" / shard
                disk.mkdir(parents=True)
                node = WorkerNode(shard, shard, site, str(disk), **limits)
            else:
                node = WorkerNode(site, site=site, worker_name=name, **limits)
            cluster.start_process(name, node.run, cluster.config, niceness=WORKER_NICENESS)

    def _write_hour(self, hour):
        """Link a random version of each source file. Return the snapshot and the `linked_files` of `compute_gap`."""
        snapshot, file_count, source_count = f"hour-{hour:03}", self._arguments.files, len(self._sources) // 2
        versions = self._generator.integers(2, size=file_count) if file_count > 1 else hour % 2
        indices = np.arange(file_count) % source_count + source_count * versions
        snapshot_directories = set()
        for number, index in enumerate(indices):
            if self._arguments.designated:
                shard = self._shards[number % len(self._shards)]
                directory = self.cluster.directory / "disks" / shard / snapshot / shard
                snapshot_directories.add(directory.parent)
            else:
                directory = self.cluster.data_directory / snapshot
                snapshot_directories.add(directory)
            directory.mkdir(parents=True, exist_ok=True)
            os.link(self._sources[index].path, directory / f"part-{number:06}.parquet")
        for directory in snapshot_directories:
            (directory / "_SUCCESS").touch()
        return snapshot, [(self._sources[index], count) for index, count in enumerate(np.bincount(indices)) if count]

    def run_models(self, hour, model_count, is_last):
        """Request `model_count` models at once, and return the seconds until the last one has ended."""
        cluster, timeout_seconds = self.cluster, self._arguments.timeout
        snapshot, linked_files = self._write_hour(hour)

        def run_model(index):
            client = cluster.create_client(model=f"model-{index}", timeout_seconds=timeout_seconds)
            retrain_id = client.submit_retrain(snapshot, l2=1e-6 * (index + 1), curvature=self._arguments.curvature)
            submit_seconds = time.monotonic() - measurement.start_time
            status = client.wait_for_retrain(retrain_id, timeout_seconds=timeout_seconds)
            seconds = time.monotonic() - measurement.start_time
            model = client.get_model() if status.state == "published" else None
            return seconds, submit_seconds, status.round_count, model

        with cluster.measure_block(self._arguments.pause, is_last) as measurement:
            with ThreadPoolExecutor(model_count) as executor:
                results = list(executor.map(run_model, range(model_count)))
            seconds, submit_seconds, round_counts, models = zip(*results, strict=True)
        gaps = [compute_gap(model, linked_files) for model in models]
        self.gaps += gaps
        commit_seconds = [event.seconds for event in measurement.events if event.is_commit]
        upload_seconds = sum(event.seconds for event in measurement.events if event.is_upload)
        print(
            f"{model_count} models, {snapshot}: {model_count - models.count(None)} published; "
            f"first {min(seconds):.1f} s, median {statistics.median(seconds):.1f} s, last {max(seconds):.1f} s; "
            f"last POST answered {max(submit_seconds):.1f} s; {sum(round_counts)} rounds, {len(commit_seconds)} "
            f"commits: uploads {upload_seconds:.1f} s, transactions {sum(commit_seconds):.1f} s; "
            f"CPU s: leader {max(measurement.list_cpu_seconds('replica')):.1f}, "
            f"workers {sum(measurement.list_cpu_seconds('worker')):.1f}; "
            f"leader peak {cluster.read_peak_megabytes('replica'):.0f} MB; largest gap {max(gaps):.0e}",
            flush=True,
        )
        return max(seconds)

    def run_hours(self):
        """Train one model on consecutive hours, and return the seconds of each."""
        cluster, arguments, seconds = self.cluster, self._arguments, []
        start_time = time.monotonic()
        for hour in range(arguments.hours):
            snapshot, linked_files = self._write_hour(hour)
            result = cluster.run_retrain(snapshot, arguments.pause, is_last=hour == arguments.hours - 1)
            seconds.append(result.measurement.seconds)
            self.gaps.append(compute_gap(result.model, linked_files))
            if not result.is_complete:
                print(cluster.describe_retrain(result), flush=True)
            elif not arguments.growth:
                print(cluster.describe_retrain(result))
                print(f"  gap {self.gaps[-1]:.0e}; {describe_rounds(cluster, result)}", flush=True)
            elif hour % GROWTH_HOUR_COUNT == 0:
                recent_seconds = seconds[-GROWTH_HOUR_COUNT:]
                print(
                    f"{time.monotonic() - start_time:.0f} s, hour {hour}: "
                    f"median {statistics.median(recent_seconds):.2f} s, slowest {max(recent_seconds):.2f} s; "
                    f"{describe_growth(cluster)}",
                    flush=True,
                )
            if time.monotonic() > start_time + arguments.seconds:
                break
        return seconds


def run_benchmark(arguments):
    """Return the largest gap."""
    with contextlib.ExitStack() as stack:
        benchmark = Benchmark(stack, arguments)
        if arguments.models == [1]:
            seconds = benchmark.run_hours()
            summary = f"median warm hour: {statistics.median(seconds[1:] or seconds):.2f} s"
        else:
            counts = [max(arguments.models), *arguments.models]
            seconds = [benchmark.run_models(hour, count, hour == len(counts) - 1) for hour, count in enumerate(counts)]
            summary = f"last warm hour: {seconds[-1]:.1f} s"
        print(benchmark.cluster.describe_warnings())
    gaps = benchmark.gaps
    print(f"{sum(map(math.isfinite, gaps))} of {len(gaps)} published with all rows, largest gap {max(gaps):.0e}")
    print(summary)
    return max(gaps)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_cluster_options(parser)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--rows", type=int, default=500_000, help="in each hour")
    parser.add_argument("--features", type=int, default=100)
    parser.add_argument("--files", type=int, default=32, help="in each hour")
    parser.add_argument("--sizes", choices=["even", "zipf"], default="even")
    parser.add_argument("--row-group", type=int, default=32_768, help="rows; 0 is one for each file")
    parser.add_argument("--zipf-speeds", action="store_true", help="worker k runs for 1/k of the time")
    parser.add_argument("--designated", action="store_true", help="each worker has a shard on its disk; no root")
    parser.add_argument("--models", type=int, nargs="+", default=[1], help="a cold hour, and a warm one for each count")
    parser.add_argument("--hours", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=600, help="after which no hour starts")
    parser.add_argument("--pause", type=float, default=1.5, help="seconds after each hour")
    parser.add_argument("--memory-limit", type=float, default=2e9, help="of each worker, in bytes")
    parser.add_argument("--growth", action="store_true", help="print the memory and the disk use every 20 hours")
    sys.exit(0 if run_benchmark(parser.parse_args()) <= MAX_GAP else 1)
