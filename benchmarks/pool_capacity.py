"""A pool that shrinks and grows, Zipf-sized files, and data beyond the memory limit. Each worker has one core.

Run from the repository root, on 6 cores or more: python -m benchmarks.pool_capacity
The case `stream` runs one worker for each core, up to 4.
"""

import argparse
import itertools
import mmap
import os
import random
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

from benchmarks.pool_runs import evict_files, link_snapshot, run_pool, run_retrain, write_files
from detnewton.cluster.topology import Topology
from detnewton.concurrency.resources import count_cores
from testing.waiting import wait_until

FEATURE_COUNT = 100
ZIPF_LAYOUTS = {
    "large files, one row group": (1.0, 20, None),
    "large files, many row groups": (1.0, 20, 20_000),
    "small files, one row group": (0.1, 200, None),
    "small files, many row groups": (0.1, 200, 1000),
}


def build_topology(worker_count, **settings):
    return Topology(pool_size=worker_count, overrides={"worker": {"thread_count": 1, **settings}})


def count_bytes(files):
    return sum(file.path.stat().st_size for file in files)


def count_reported_bytes(retrain):
    return sum((Counter(item.read_byte_counts) for item in retrain.rounds), Counter())


def list_workers(cluster):
    return [psutil.Process(worker.pid) for worker in cluster.publish_description().workers]


def pin_workers(workers):
    """Give each worker one core of its own."""
    for worker, core in zip(workers, sorted(os.sched_getaffinity(0))[: len(workers)], strict=True):
        for thread in worker.threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, {core})


def measure_resizing(directory, repeat_count, row_count):
    def run_hour(title, before_retrain=lambda: None):
        hour_files = generator.choices(files, k=120)
        snapshot = link_snapshot(directory / str(index) / "data" / f"hour-{next(hours):02}", hour_files)
        before_retrain()
        print(f"{title}: {run_retrain(client, snapshot, hour_files).describe()}", flush=True)

    def run_hours(worker_count):
        wait_until(lambda: len(client.get_status().workers) == worker_count)
        pids = [worker.pid for worker in cluster.publish_description().workers]
        pin_workers([psutil.Process(pid) for pid in pids[-worker_count:]])
        for _ in range(4):
            run_hour(f"{worker_count} workers")

    files, generator = write_files(directory / "files", [row_count // 20] * 40, FEATURE_COUNT), random.Random(0)
    for index in range(repeat_count):
        hours = itertools.count()
        with run_pool(build_topology(3), directory / str(index)) as (cluster, client):
            run_hours(3)
            kill_timer = threading.Timer(1, list_workers(cluster)[0].kill)
            run_hour("one killed after 1 s", kill_timer.start)
            run_hours(2)
            cluster.start_workers(cluster.topology.plan_pool(5, 5)[3:])
            run_hours(4)


def follow_allocations(client):
    """Return each worker's bytes in the last progress report of the next retrain."""
    [status] = wait_until(client.list_retrains)
    reports = [item.progress for item in client.follow_retrain(status.id, interval_seconds=0.05) if item.progress]
    return np.array([worker.byte_count for worker in reports[-1].workers])


def measure_reads(title, directory, files, repeat_count):
    for index in range(repeat_count):
        snapshot = link_snapshot(directory / str(index) / "data" / "hour", files)
        with run_pool(build_topology(6), directory / str(index)) as (cluster, client):
            pin_workers(workers := list_workers(cluster))
            initial_counts = np.array([worker.io_counters().read_chars for worker in workers])
            with ThreadPoolExecutor() as executor:
                allocations = executor.submit(follow_allocations, client)
                retrain, loads = run_retrain(client, snapshot, files), allocations.result()
            counts = [worker.io_counters().read_chars for worker in workers] - initial_counts
        print(
            f"{title}: read {counts.sum() / count_bytes(files):.2f}x the files, "
            f"reported {count_reported_bytes(retrain).total() / count_bytes(files):.2f}x; "
            f"the busiest worker holds {loads.max() / loads.mean():.2f}x the mean, "
            f"and read {counts.max() / counts.mean():.2f}x; {retrain.describe()}",
            flush=True,
        )


def measure_balance(directory, repeat_count, row_count):
    for title, (row_share, file_count, row_group_size) in ZIPF_LAYOUTS.items():
        sizes = np.random.default_rng(0).permutation(1 / np.arange(1, file_count + 1))
        row_counts = (row_share * row_count * sizes / sizes.sum()).astype(int)
        files = write_files(directory / title / "files", row_counts, FEATURE_COUNT, row_group_size)
        measure_reads(title, directory / title, files, repeat_count)


def measure_sharing(directory, repeat_count, row_count):
    for row_group_size in row_count // 5, row_count // 50:
        title = f"five files, row groups of {row_group_size}"
        files = write_files(directory / title / "files", [row_count // 5] * 5, FEATURE_COUNT, row_group_size)
        measure_reads(title, directory / title, files, repeat_count)


@contextmanager
def evict_continuously(files):
    """Keep the files out of the page cache, as on a machine without spare memory."""

    def repeat_eviction():
        while not is_finished.wait(0.2):
            evict_files(file.path for file in files)

    evict_files(file.path for file in files)
    is_finished = threading.Event()
    threading.Thread(target=repeat_eviction).start()
    try:
        yield
    finally:
        is_finished.set()


def read_bytes(path):
    with path.open("rb", buffering=0) as source, mmap.mmap(-1, 2**23) as buffer:
        while source.readinto(buffer):
            pass


def decode_file(path):
    pq.ParquetFile(path).read(use_threads=False)


def time_reading(read_file, files, thread_count):
    start_time = time.perf_counter()
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(read_file, (file.path for file in files)))
    return time.perf_counter() - start_time


def read_peak_bytes(process):
    return 1024 * int(Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0])


def measure_streaming(directory, repeat_count, row_count):
    files = write_files(directory / "files", [row_count // 40] * 100, FEATURE_COUNT)
    worker_count = min(count_cores(), 4)
    for index, is_cached in enumerate([True, False] * repeat_count):
        snapshot = link_snapshot(directory / str(index) / "data" / "hour", files)
        limit = count_bytes(files) // 5 // worker_count
        time_reading(read_bytes, files * is_cached, worker_count)
        with (
            run_pool(build_topology(worker_count, memory_limit=limit), directory / str(index)) as (cluster, client),
            nullcontext() if is_cached else evict_continuously(files),
        ):
            byte_seconds, arrow_seconds = (
                time_reading(read, files, worker_count) for read in (read_bytes, decode_file)
            )
            retrain = run_retrain(client, snapshot, files)
            excess = max(map(read_peak_bytes, list_workers(cluster))) - limit
        round_seconds = retrain.seconds / retrain.model.round_count
        print(
            f"{worker_count} workers, {'page cache' if is_cached else 'disk'}: peak {excess / 1e6:.0f} MB above the "
            f"limit; a round takes {round_seconds / arrow_seconds:.2f}x pyarrow's {arrow_seconds:.2f} s and "
            f"{round_seconds / byte_seconds:.2f}x read(2)'s {byte_seconds:.2f} s; {retrain.describe()}",
            flush=True,
        )


def main():
    cases = {"resize": measure_resizing, "zipf": measure_balance, "share": measure_sharing, "stream": measure_streaming}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rows", type=int, default=2_000_000, help="every case's size is proportional to it")
    arguments = parser.parse_args()
    for case in arguments.cases:
        with tempfile.TemporaryDirectory() as directory:
            cases[case](Path(directory), arguments.repeats, arguments.rows)


if __name__ == "__main__":
    main()
