"""Hourly retrains of a pool on a store that throttles each worker: reads, times, peak memory and the checked gap.

A read is one hour's bytes, as the store counts them. `reads` ends with the renewal, and `idle_reads` has the rest,
until the store is idle. Each case is one more hour. Exits 1 if a gap exceeds 1e-8 or a model lacks rows.
Run from the repository root: python -m benchmarks.single_read
"""

import argparse
import itertools
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.throttled_store import build_environment, run_store
from benchmarks.training_runs import MAX_GAP
from benchmarks.verification import estimate_gap, sum_file_derivatives
from detnewton import Client
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config, write_config
from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.spec import Layout, ShardSizes, SyntheticSpec
from detnewton.formats.reports import RetrainState
from detnewton.numerics.limits import count_row_bytes
from testing.deployment import bootstrap_deployment
from testing.waiting import wait_until

CASES = {
    "cold": "the first hour",
    "warm": "no event",
    "kill": "SIGKILL to a tenth of the workers, late in the load",
    "kill-half": "SIGKILL to half of them",
    "terminate-half": "SIGTERM to half of them",
    "join": "a quarter of the workers start alone, and the others are started with the retrain",
}
_SIGNALS = {"kill": (0.1, signal.SIGKILL), "kill-half": (0.5, signal.SIGKILL), "terminate-half": (0.5, signal.SIGTERM)}
_COMMAND = [sys.executable, "-m", "detnewton"]
_TIMEOUT_SECONDS = 3600
_POLL_SECONDS = 0.05


class Deployment:
    """One replica and a pool. `stack` stops the processes."""

    def __init__(self, stack, directory, store_uri, memory_limit, notice_seconds):
        self.workers = []
        self._stack, self._directory, self._memory_limit, self._numbers = (
            stack,
            directory,
            memory_limit,
            itertools.count(),
        )
        self._config_path = directory / "deployment.toml"
        address = f"{HOST}:{stack.enter_context(PortReservations()).reserve_free_port()}"
        options = [f"--data={store_uri}", f"--replica={address}", "--site=main"]
        environment = build_environment("init")
        subprocess.run([*_COMMAND, "init", directory, *options], check=True, capture_output=True, env=environment)
        config = load_config(self._config_path)
        write_config(replace(config, worker=replace(config.worker, notice_seconds=notice_seconds)), self._config_path)
        self._start_node("replica-0", "coordinator", "--name=replica-0")
        token, ca_file = (
            (directory / "credentials/operator.token").read_text().strip(),
            directory / "credentials/ca.crt",
        )
        bootstrap_deployment(self._config_path)
        self.client = Client([f"https://{address}"], token, ca_file=ca_file, timeout_seconds=120)

    def start_workers(self, worker_count):
        """Start as many as the pool lacks."""
        for name in (f"worker-{next(self._numbers)}" for _ in range(worker_count - len(self.workers))):
            options = [
                "--name=pool-main",
                f"--worker-name={name}",
                "--threads=1",
                f"--memory-limit={self._memory_limit}",
            ]
            self.workers.append(self._start_node(name, "worker", *options))

    def signal_workers(self, worker_count, signal_number):
        for _ in range(worker_count):
            self.workers.pop().send_signal(signal_number)

    def wait_for_workers(self):
        wait_until(lambda: len(self.client.get_status().workers) == len(self.workers))

    def read_peak_rss_bytes(self):
        """Return the highest of the running workers since their start."""
        statuses = (Path(f"/proc/{worker.pid}/status").read_text() for worker in self.workers)
        return 1024 * max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) for status in statuses)

    def _start_node(self, name, *arguments):
        command = [*_COMMAND, *arguments, f"--config={self._config_path}"]
        with (self._directory / f"{name}.log").open("wb") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file, env=build_environment(name))
        self._stack.callback(process.wait)
        self._stack.callback(process.send_signal, signal.SIGINT)
        return process


def write_hour(root, hour, arguments):
    spec = SyntheticSpec(
        shard_count=arguments.files,
        rows_per_shard=arguments.rows // arguments.files,
        feature_count=arguments.features,
        layout=arguments.layout,
        sizes=ShardSizes.ZIPF,
        hour=hour,
        seed=arguments.seed,
    )
    return write_snapshot(spec, root / f"hour-{hour:03}")


def count_bytes(paths):
    return sum(path.stat().st_size for path in paths)


def compute_gap(model, paths):
    """Return the gap on every row of `paths`, or infinity if the model declares another row count."""
    point = np.append(model.coefficients, model.intercept)
    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        sums = list(executor.map(lambda path: sum_file_derivatives(path, model.feature_names, point), paths))
    return estimate_gap(point, model.l2, sums) if model.row_count == sum(item[0] for item in sums) else math.inf


def run_retrain(deployment, store, case, snapshot, hour_byte_count, arguments):
    """Return the retrain's final status. A signal is sent once the store has served `event_share` of the hour."""
    client, first_byte_count = deployment.client, store.get_served_byte_count()
    retrain_id = client.submit_retrain(snapshot, window=arguments.window, **arguments.settings)
    if case == "join":
        wait_until(lambda: any(w.read_byte_count or w.completed_share for w in list_workers(client, retrain_id)))
        deployment.start_workers(arguments.workers)
    elif case in _SIGNALS:
        event_byte_count = first_byte_count + arguments.event_share * hour_byte_count
        wait_until(lambda: store.get_served_byte_count() >= event_byte_count, _TIMEOUT_SECONDS)
        share, signal_number = _SIGNALS[case]
        deployment.signal_workers(math.ceil(share * arguments.workers), signal_number)
    status = client.wait_for_retrain(retrain_id, timeout_seconds=_TIMEOUT_SECONDS)
    if status.state is not RetrainState.PUBLISHED:
        sys.exit(f"the retrain of {snapshot} is {status.state}: {status.reason}")
    return status


def list_workers(client, retrain_id):
    progress = client.get_retrain(retrain_id).progress
    return progress.workers if progress else []


def wait_until_idle(client, store, version, idle_seconds):
    """Return the served bytes when the renewal of `version` was saved, or None if none was."""
    byte_count, change_time, renewal_byte_count = None, time.monotonic(), None
    while time.monotonic() < change_time + idle_seconds:
        if byte_count != (byte_count := store.get_served_byte_count()):
            change_time = time.monotonic()
        if renewal_byte_count is None and client.list_versions(limit=1)[0].version > version:
            renewal_byte_count = store.get_served_byte_count()
        time.sleep(_POLL_SECONDS)
    return renewal_byte_count


def measure_case(deployment, store, case, window, arguments):
    """`window` has the files of each hour, newest last."""
    deployment.start_workers(arguments.workers)
    deployment.signal_workers(arguments.workers * 3 // 4 if case == "join" else 0, signal.SIGKILL)
    deployment.wait_for_workers()
    client, hour_byte_count = deployment.client, count_bytes(window[-1])
    start_time, start_byte_count = time.time(), store.get_served_byte_count()
    status = run_retrain(deployment, store, case, window[-1][0].parent.name, hour_byte_count, arguments)
    published_byte_count = store.get_served_byte_count()
    renewed_byte_count = wait_until_idle(client, store, status.version, arguments.idle_seconds) or published_byte_count
    return {
        "case": case,
        "seconds": round(status.finished_at - start_time, 1),
        "reads_until_published": round((published_byte_count - start_byte_count) / hour_byte_count, 3),
        "reads": round((renewed_byte_count - start_byte_count) / hour_byte_count, 3),
        "idle_reads": round((store.get_served_byte_count() - renewed_byte_count) / hour_byte_count, 3),
        "rounds": " ".join(f"{item.kind[0]}:{item.timings['gather']:.1f}" for item in status.rounds),
        "moved_splits": sum(client.get_round(item.version).moved_split_count for item in status.rounds),
        "peak_rss_mb": round(deployment.read_peak_rss_bytes() / 1e6),
        "gap": compute_gap(client.get_model(status.version), list(itertools.chain(*window))),
    }


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    case_help = "; ".join(f"{name}: {description}" for name, description in CASES.items())
    parser.add_argument("--cases", nargs="*", choices=list(CASES)[1:], default=None, help=f"after cold. {case_help}")
    parser.add_argument("--workers", type=int, default=10)
    parser.add_argument("--rows", type=int, default=32_000_000, help="in one hour")
    parser.add_argument("--features", type=int, default=20)
    parser.add_argument("--files", type=int, default=100, help="in one hour, with Zipf sizes")
    parser.add_argument("--layout", type=Layout, choices=list(Layout), default=Layout.REGIONAL)
    parser.add_argument("--window", type=int, default=1, help="in hours")
    parser.add_argument("--memory-ratio", type=float, default=16, help="the window's rows over all memory limits")
    parser.add_argument("--read-seconds", type=float, default=20, help="of one read by all workers; it sets the links")
    parser.add_argument("--event-share", type=float, default=0.85, help="of the hour that is read before a signal")
    parser.add_argument("--notice-seconds", type=float, default=10)
    parser.add_argument(
        "--idle-seconds", type=float, default=3, help="without a read, after which the next hour starts"
    )
    parser.add_argument("--settings", type=json.loads, default={}, help="further keys of the request, as JSON")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--log-directory", type=Path, help="a new directory that keeps the nodes' logs and state")
    return parser.parse_args()


def main():
    arguments, gaps = parse_arguments(), []
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="single-read-")))
        window = [write_hour(directory / "data", hour, arguments) for hour in range(arguments.window)]
        row_byte_count = arguments.window * arguments.rows * count_row_bytes(arguments.features)
        memory_limit = round(row_byte_count / arguments.memory_ratio / arguments.workers)
        bytes_per_second = count_bytes(window[-1]) / arguments.workers / arguments.read_seconds
        store = stack.enter_context(run_store(directory / "data", bytes_per_second))
        state_directory = arguments.log_directory or directory / "deployment"
        deployment = Deployment(stack, state_directory, store.uri, memory_limit, arguments.notice_seconds)
        deployment.start_workers(arguments.workers)
        deployment.wait_for_workers()
        print(
            f"{count_bytes(window[-1]) / 1e6:.0f} MB an hour; each of {arguments.workers} workers:",
            f"{bytes_per_second / 1e6:.1f} MB/s, a memory limit of {memory_limit / 1e6:.0f} MB,",
            f"{deployment.read_peak_rss_bytes() / 1e6:.0f} MB of RSS before any retrain",
            flush=True,
        )
        cases = list(CASES) if arguments.cases is None else ["cold", *arguments.cases]
        for hour, case in enumerate(cases, arguments.window - 1):
            if case != "cold":
                shutil.rmtree(window.pop(0)[0].parent)
                window.append(write_hour(directory / "data", hour, arguments))
            result = measure_case(deployment, store, case, window, arguments)
            gaps.append(result["gap"])
            print(json.dumps(result | {"gap": float(f"{result['gap']:.2g}")}), flush=True)
    sys.exit(not all(gap <= MAX_GAP for gap in gaps))


if __name__ == "__main__":
    main()
