"""Measure the longest gaps in reads and publications during a rotation and faults of the replicas.

Three TLS replicas, a relay and two workers retrain without a pause, while real clients read and follow the model.
The clients' record is checked against P2 and P4, and the replicas' files by `detnewton audit`.
Run from the repository root: python -m benchmarks.routine_changes
"""

import argparse
import itertools
import logging
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import psutil

from detnewton import DetnewtonError, Model
from testing.commands import COMMAND
from testing.rolling_deployment import REPLICAS, run_rolling_deployment
from testing.shards import write_shards
from testing.waiting import wait_until

READERS = [f"reader-{index}" for index in range(4)]
FOLLOWERS = [f"follower-{index}" for index in range(50)]
STARTER = "starter"
"""Creates a new client with `allow_unconfirmed` for every read."""
FAULT_SECONDS = 8


class Observation(NamedTuple):
    start_time: float
    end_time: float
    model: Model
    is_confirmed: bool


class Benchmark:
    def __init__(self, deployment):
        self.is_stopping = threading.Event()
        self._deployment = deployment
        self._observations = defaultdict(list)
        self._publications = []
        """The time at which the operator learned of each, and its version."""
        self._failures = []
        self._create_clients("")

    def _create_clients(self, suffix):
        self._token_name = f"reader{suffix}"
        self._clients = {name: self._deployment.create_client(self._token_name) for name in READERS + FOLLOWERS}
        self._operator = self._deployment.create_client(f"operator{suffix}")

    def run_retrains(self):
        for hour in itertools.takewhile(lambda _: not self.is_stopping.is_set(), itertools.count()):
            directory = self._deployment.directory / "data" / f"hour-{hour:05}"
            write_shards(directory, row_count=5000, feature_count=10, seed=hour)
            (directory / "_SUCCESS").touch()
            status = self._operator.wait_for_retrain(self._operator.submit_retrain(directory.name), timeout_seconds=60)
            assert status.state == "published", status
            self._publications.append((time.monotonic(), status.version))

    def run_reader(self, name):
        observations = self._observations[name]
        while not self.is_stopping.wait(0.05):
            client = self._clients.get(name) or self._deployment.create_client(self._token_name, allow_unconfirmed=True)
            start_time = time.monotonic()
            try:
                if name in FOLLOWERS and observations:
                    model = client.wait_for_model(observations[-1].model.version, timeout_seconds=15)
                else:
                    model = client.get_model()
            except DetnewtonError as error:
                self._failures.append(f"{name}: {error}")
                continue
            if model:
                observations.append(Observation(start_time, time.monotonic(), model, client.is_model_confirmed()))

    def wait_for_publications(self, count):
        expected_count = len(self._publications) + count
        wait_until(lambda: len(self._publications) >= expected_count)

    def rotate_credentials(self):
        for phase, suffix in (("prepare", ".next"), ("activate", ""), ("finish", "")):
            self._deployment.rotate_credentials(phase)
            self._deployment.restart_nodes(self._operator, COMMAND)
            self._create_clients(suffix)
            self.wait_for_publications(2)

    def freeze_follower(self):
        self._freeze_processes(self._list_processes(self._list_replicas()[0]))

    def freeze_leader(self):
        self._freeze_processes(self._list_processes(self._list_replicas()[-1]))

    def freeze_etcd_member(self):
        """The follower then answers, but cannot confirm the head, as if it were cut off."""
        self._freeze_processes(self._list_processes(self._list_replicas()[0])[1:])

    def freeze_majority(self):
        self._freeze_processes(
            [process for name in self._list_replicas()[1:] for process in self._list_processes(name)]
        )

    def _list_replicas(self):
        """The leader is last."""
        leader = wait_until(lambda: self._operator.get_status().leader)
        return sorted(REPLICAS, key=lambda name: name == leader)

    def _list_processes(self, name):
        process = psutil.Process(self._deployment.processes[name].pid)
        return [process, *process.children()]

    def _freeze_processes(self, processes):
        for process in processes:
            process.suspend()
        time.sleep(FAULT_SECONDS)
        for process in reversed(processes):
            process.resume()
        for name in REPLICAS:
            self._deployment.wait_for_node(name, self._operator)

    def measure_event(self, event):
        self._create_clients("")  # The previous ones have left every replica that has failed.
        self.wait_for_publications(5)
        start_time, failure_count = time.monotonic(), len(self._failures)
        getattr(self, event)()
        self.wait_for_publications(2)
        publications = [item for item in self._publications if item[0] > start_time]
        wait_until(lambda: all(items[-1].model.version >= publications[-1][1] for items in self._observations.values()))

        def compute_gap(times):
            return max(end - start for start, end in itertools.pairwise([start_time, *times]))

        def compute_read_gap(name):
            return compute_gap(item.end_time for item in self._observations[name] if item.end_time > start_time)

        delay = max(
            next(item.end_time for item in self._observations[name] if item.model.version >= version) - published_time
            for name, (published_time, version) in itertools.product(FOLLOWERS, publications)
        )
        print(
            f"{event}: longest gap in reads {max(map(compute_read_gap, READERS)):.1f} s, with allow_unconfirmed "
            f"{compute_read_gap(STARTER):.1f} s, in publications "
            f"{compute_gap(item[0] for item in publications):.1f} s; "
            f"follower delay {delay:.1f} s; failed reads {self._failures[failure_count:]}",
            flush=True,
        )

    def check_record(self):
        for name, items in self._observations.items():
            assert all(a.model.version <= b.model.version for a, b in itertools.pairwise(items)), f"{name} went back"
        saved = {version: self._operator.get_model(version) for _, version in self._publications}
        observations = list(itertools.chain(*self._observations.values()))
        for item in observations:
            assert item.model == saved[item.model.version] and item.model.converged, item
            known = max(version for published_time, version in self._publications if published_time < item.start_time)
            assert item.model.version >= known or not item.is_confirmed, f"{item} is below version {known}"
        subprocess.run([*COMMAND, "audit", "--state-directory", self._deployment.directory / "state"], check=True)
        print(f"{len(observations)} reads of {len(saved)} publications violate no promise")


def main():
    events = ["rotate_credentials", *(name for name in vars(Benchmark) if name.startswith("freeze"))]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", nargs="+", choices=events, default=events)
    arguments = parser.parse_args()
    logging.getLogger("detnewton.client").setLevel(logging.ERROR)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_rolling_deployment(Path(directory), relay_count=1, worker_count=2) as deployment,
        ThreadPoolExecutor(len(READERS + FOLLOWERS) + 2) as executor,
    ):
        benchmark = Benchmark(deployment)
        tasks = [executor.submit(benchmark.run_retrains)]
        try:
            benchmark.wait_for_publications(1)
            tasks += [executor.submit(benchmark.run_reader, name) for name in (*READERS, *FOLLOWERS, STARTER)]
            for event in arguments.events:
                benchmark.measure_event(event)
        finally:
            benchmark.is_stopping.set()
            for task in tasks:
                task.result()
        benchmark.check_record()


if __name__ == "__main__":
    main()
