"""Time what the loss of the leader in the middle of a retrain adds, and the longest read outage on the other replicas.

The cluster is a real `cluster up` with 3 replicas and a deployment's default timeouts. A kill or a pause affects the
leader and its etcd member together. Every model is checked against an independent solver.
Run from the repository root: python -m benchmarks.leader_failover --trials 20
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from detnewton import Client
from detnewton.config.consensus import ConsensusTimeouts
from detnewton.formats.settings import TrainingSettings
from detnewton.storage.consensus.etcd.gateway import open_gateway
from testing.cluster import RunningCluster
from testing.http import send_request
from testing.reference import compute_objective, read_dataset, solve_reference
from testing.shards import write_shards
from testing.waiting import wait_until

FEATURE_COUNT = 20
READ_INTERVAL_SECONDS = 0.01


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--faults", nargs="+", choices=["kill", "pause"], default=["kill", "pause"])
    parser.add_argument("--etcd-roles", nargs="+", choices=["follower", "leader"], default=["follower", "leader"])
    return parser.parse_args()


class Benchmark:
    def __init__(self, cluster, paths):
        self._cluster = cluster
        self._paths = paths
        self._dataset, l2 = read_dataset(paths, [f"x{index}" for index in range(FEATURE_COUNT)]), TrainingSettings().l2
        self._objective_limit = compute_objective(self._dataset, l2, *solve_reference(self._dataset, l2)) * (1 + 1e-8)
        self._hours = itertools.count(1)
        self._replicas = {item["name"]: item for item in cluster.read_description()["coordinators"]}

    def run_trial(self, fault, etcd_role):
        """Return the seconds of an undisturbed retrain, of a disturbed one, and of the longest read outage."""
        leader = self._cluster.get_leader()
        others = [name for name in self._replicas if name != leader]
        asyncio.run(self._move_etcd_leader(leader if etcd_role == "leader" else others[0]))
        urls = [self._replicas[name]["url"] for name in others]
        client = Client(urls, self._cluster.operator_token)
        undisturbed_seconds = self._time_retrain(client, lambda: None, expected_epoch_count=1)
        process = self._cluster.get_process(leader)
        processes = [process, *process.children()]

        def inject_fault():
            for item in processes:
                item.kill() if fault == "kill" else item.suspend()

        with self._measure_read_gaps(urls) as gaps:
            disturbed_seconds = self._time_retrain(client, inject_fault, expected_epoch_count=2)
        if fault == "kill":
            self._cluster.restart_node(leader)
        else:
            for item in processes:
                item.resume()
        wait_until(lambda: all(replica.is_ready for replica in client.get_status().replicas))
        return undisturbed_seconds, disturbed_seconds, max(gaps)

    def _time_retrain(self, client, inject_fault, expected_epoch_count):
        """Run a cold retrain, and call `inject_fault` as soon as its first round is readable."""
        snapshot = self._cluster.data_directory / f"hour-{next(self._hours)}"
        snapshot.mkdir()
        for path in self._paths:
            (snapshot / path.name).hardlink_to(path)
        (snapshot / "_SUCCESS").touch()
        head_version = client.get_status().latest_version or 0
        start_time = time.monotonic()
        retrain_id = client.submit_retrain(snapshot.name, warm_start=False)
        client.wait_for_model(head_version, channel="latest")
        inject_fault()
        status = client.wait_for_retrain(retrain_id)
        model = client.get_model(status.version)
        elapsed_seconds = time.monotonic() - start_time
        epochs = {client.get_round(item.version).epoch for item in status.rounds}
        assert len(epochs) >= expected_epoch_count, "the retrain ended before the fault"
        assert status.state == "published" and not model.missing_shards, status
        assert compute_objective(self._dataset, model.l2, model.coefficients, model.intercept) <= self._objective_limit
        return elapsed_seconds

    @contextlib.contextmanager
    def _measure_read_gaps(self, urls):
        """Yield a list that receives the time between consecutive successful reads, for each replica."""
        gaps, is_stopped = [], threading.Event()

        def read_until_stopped(url):
            success_time, is_current = time.monotonic(), False
            while not (is_stopped.wait(READ_INTERVAL_SECONDS) and is_current):
                if is_current := send_request(f"{url}/v1/models/latest", self._cluster.reader_token)[0] == 200:
                    gaps.append(time.monotonic() - success_time)
                    success_time = time.monotonic()

        with ThreadPoolExecutor() as executor:
            readers = [executor.submit(read_until_stopped, url) for url in urls]
            try:
                yield gaps
            finally:
                is_stopped.set()
            for reader in readers:
                reader.result()

    async def _move_etcd_leader(self, target):
        async with contextlib.AsyncExitStack() as stack:
            gateways = {
                name: await stack.enter_async_context(open_gateway(Path(item["data_directory"]) / "consensus"))
                for name, item in self._replicas.items()
            }
            statuses = {name: await gateway.get_status() for name, gateway in gateways.items()}
            [current] = [name for name, status in statuses.items() if status.leader == status.header.member_id]
            body = {"targetID": str(statuses[target].header.member_id)}
            await gateways[current].call_method("maintenance/transfer-leadership", body, dict)


def format_distribution(values):
    percentiles = np.percentile(values, [0, 50, 90, 100])
    return "min {:.2f}, median {:.2f}, 90th percentile {:.2f}, max {:.2f}".format(*percentiles)


def main():
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        data_directory = Path(directory) / "data"
        paths = write_shards(data_directory / "hour-0", shard_count=8, row_count=20_000, feature_count=FEATURE_COUNT)
        timeout_option = f"--set=consensus.raft_election={ConsensusTimeouts().raft_election}"
        cluster = RunningCluster(data_directory, Path(directory) / "state", timeout_option)
        stack.callback(cluster.stop)
        cluster.wait_until_ready()
        benchmark = Benchmark(cluster, paths)
        for fault, etcd_role in itertools.product(arguments.faults, arguments.etcd_roles):
            trials = [benchmark.run_trial(fault, etcd_role) for _ in range(arguments.trials)]
            undisturbed, disturbed, outages = zip(*trials, strict=True)
            added = [seconds - statistics.median(undisturbed) for seconds in disturbed]
            print(
                f"{fault} of the leader, whose etcd member is the {etcd_role} (load average {os.getloadavg()[0]:.0f})"
            )
            for title, values in (("undisturbed retrain", undisturbed), ("added", added), ("read outage", outages)):
                print(f"  {title} (s): {format_distribution(values)}", flush=True)


if __name__ == "__main__":
    main()
