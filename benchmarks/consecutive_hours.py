"""Consecutive hours on a pool in 4 sites with relays and 3 replicas, with uneven files and a fault in every third hour.

Run from the repository root: python -m benchmarks.consecutive_hours --workers 1000 --hours 100 --seed 1
"""

import argparse
import itertools
import json
import os
import signal
import statistics
import tempfile
import threading
from collections import Counter, defaultdict
from contextlib import contextmanager, nullcontext
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.pool_runs import link_snapshot, run_pool, run_retrain, write_files
from detnewton.cluster.nodes import CoordinatorNode
from detnewton.cluster.topology import Topology
from testing.waiting import wait_until

FAULTS = list(itertools.product(["kill", "freeze", "slow"], ["worker", "leader"]))
SLOW_PERIOD_SECONDS, SLOW_FACTOR = 0.2, 20


@contextmanager
def inject_fault(pid, action, delay_seconds):
    """Signal the node's process group, which includes its etcd member, from `delay_seconds` to the block's end."""

    def send_signals():
        is_finished.wait(delay_seconds)
        os.killpg(pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        while action == "slow" and not is_finished.wait(SLOW_PERIOD_SECONDS * (1 - 1 / SLOW_FACTOR)):
            os.killpg(pid, signal.SIGCONT)
            is_finished.wait(SLOW_PERIOD_SECONDS / SLOW_FACTOR)
            os.killpg(pid, signal.SIGSTOP)

    is_finished, thread = threading.Event(), threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()
        if action != "kill":
            os.killpg(pid, signal.SIGCONT)


def run_hours(directory, arguments):
    def is_healthy():
        status = client.get_status()
        return status.leader and all(r.is_ready for r in status.replicas) and len(status.workers) == len(workers)

    generator = np.random.default_rng(arguments.seed)
    sizes = generator.lognormal(size=3 * arguments.workers)
    files = write_files(directory / "files", np.ceil(sizes / sizes.mean() * arguments.rows / 2).astype(int), 100)
    topology = Topology(replica_count=3, site_count=4, relays_per_site=1, pool_size=arguments.workers)
    workers, seconds = topology.plan_pool(arguments.workers, arguments.workers), []
    seconds_by_fault, gaps = defaultdict(list), []
    faults = itertools.chain.from_iterable(generator.permutation(FAULTS) for _ in itertools.count())
    with run_pool(topology, directory) as (cluster, client):
        for hour in range(arguments.hours + 1):
            sample = [files[index] for index in generator.choice(len(files), 2 * arguments.workers, replace=False)]
            snapshot = link_snapshot(directory / "data" / f"hour-{hour:03}", sample)
            fault, action, title = nullcontext(), None, ""
            if hour and hour % 3 == 0:
                (action, role), index = next(faults), generator.integers(len(workers))
                group = cluster.server_group if role == "leader" else cluster.worker_group
                name = client.get_status().leader if role == "leader" else workers[index].worker_name
                delay_seconds = generator.uniform(0, 0.8) * min(seconds)
                fault = inject_fault(group.get_pid(name), action, delay_seconds)
                title = f", {action} {name} after {delay_seconds:.1f} s"
            with fault:
                retrain = run_retrain(client, snapshot, sample)
            seconds.append(retrain.seconds)
            gaps.append(retrain.gap)
            seconds_by_fault[f"{action} {role}" if action else "no fault" if hour else "cold"].append(retrain.seconds)
            print(f"hour {hour}: {retrain.describe()}, epoch {retrain.rounds[-1].epoch}{title}", flush=True)
            if action == "kill" and role == "leader":
                group.start_nodes([CoordinatorNode(name)])
            elif action == "kill":
                workers[index] = replace(workers[index], worker_name=f"replacement-{hour}")
                group.start_nodes([workers[index]])
            wait_until(is_healthy)
    median, slowest = statistics.median(seconds[1:]), max(seconds[1:])
    print(f"after the cold hour 0: median {median:.2f} s, slowest {slowest:.2f} s, ratio {slowest / median:.2f}")
    print(f"largest gap {max(gaps):.1e}")
    for kind, values in sorted(seconds_by_fault.items()):
        print(f"{kind}: {len(values)} hours, median {statistics.median(values):.2f} s, slowest {max(values):.2f} s")
    records = (json.loads(line) for line in cluster.state.log_path.read_text().splitlines() if line.startswith("{"))
    print("most frequent log messages:", Counter(record["message"][:60] for record in records).most_common(12))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--rows", type=int, default=500, help="for each worker")
    parser.add_argument("--hours", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="keeps the files and the logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_hours(options.directory or Path(temporary_directory), options)
