"""Inject random faults into replicas that run only consensus, and check that no acknowledged write is lost.

Run from the repository root: python -m benchmarks.consensus_soak --replicas 5 --seconds 600 --seed 1

An episode damages at most one disk, then crashes replicas and members at random moments of the recovery. Afterwards
every replica must become ready without an operator.
"""

import argparse
import collections
import contextlib
import random
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from tests.storage.consensus.replica_set import ReplicaSet, RequestError


class Workload:
    """Writes a new key for every number, so that a delayed write cannot hide or imitate a rollback."""

    def __init__(self, replicas):
        self.replicas = replicas
        self.acknowledged = []
        self.stopped = threading.Event()

    def write_continuously(self):
        number = 0
        while not self.stopped.wait(0.002):
            number += 1
            with contextlib.suppress(RequestError):
                name = random.choice(self.replicas.names)
                self.replicas.call_replica(name, "write_value", 0.3, key=f"n/{number}", value=str(number))
                self.acknowledged.append(number)

    def read_continuously(self, name):
        while not self.stopped.wait(0.005):
            for number in self.acknowledged[-1:]:
                with contextlib.suppress(RequestError):
                    value = self.replicas.call_replica(name, "read_value", 1, key=f"n/{number}")
                    assert value == str(number), f"replica {name} has lost write {number}"

    def check_all_writes(self):
        expected = {f"n/{number}" for number in list(self.acknowledged)}
        for name in self.replicas.names:
            assert expected <= set(self.replicas.retry_call(name, "list_keys", prefix="n/")), f"{name} has lost writes"


def run_episode(replicas, generator, counts):
    damaged = generator.choice(replicas.names)
    old_copy = replicas.directory / f"{damaged}.copy"
    lagging = generator.sample(replicas.names.replace(damaged, ""), generator.randint(0, len(replicas.names) // 2))
    if not old_copy.exists() or generator.random() < 0.7:
        shutil.rmtree(old_copy, ignore_errors=True)
        replicas.copy_disk(damaged)
    replicas.kill_replicas(lagging)
    time.sleep(generator.uniform(0.1, 1.5))
    replicas.kill_replicas([name for name in replicas.processes if name == damaged or generator.random() < 0.6])
    damage = generator.choice(["intact", "empty", "old", "old"])
    if damage != "intact":
        replicas.replace_disk(damaged, old_copy if damage == "old" else None)
    counts[damage] += 1
    for _ in range(generator.randint(0, 4)):
        replicas.start_replicas([name for name in replicas.names if name not in replicas.processes])
        time.sleep(generator.uniform(0.3, 1.5))
        for name in generator.sample(replicas.names, generator.randint(1, len(replicas.names))):
            fault = generator.choice(["crash", "member_crash"])
            counts[fault] += 1
            with contextlib.suppress(psutil.NoSuchProcess):
                if fault == "crash":
                    replicas.kill_replicas(name)
                else:
                    for member in replicas.get_members(name):
                        member.kill()
    replicas.start_replicas([name for name in replicas.names if name not in replicas.processes])
    start_time = time.monotonic()
    for name in replicas.names:
        replicas.retry_call(name, "read_value", key="n/")
    replicas.wait_until_ready(replicas.names)
    return time.monotonic() - start_time


def run_soak():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    generator, counts, durations = random.Random(arguments.seed), collections.Counter(), []
    with (
        tempfile.TemporaryDirectory() as directory,
        ReplicaSet(Path(directory), arguments.replicas) as replicas,
        ThreadPoolExecutor() as executor,
    ):
        replicas.start_new_cluster(replicas.names)
        replicas.wait_until_ready(replicas.names)
        workload = Workload(replicas)
        clients = [executor.submit(workload.read_continuously, name) for name in replicas.names]
        clients.append(executor.submit(workload.write_continuously))
        deadline = time.monotonic() + arguments.seconds
        try:
            while time.monotonic() < deadline and not any(client.done() for client in clients):
                durations.append(run_episode(replicas, generator, counts))
            workload.check_all_writes()
        finally:
            workload.stopped.set()
            for client in clients:
                client.result()
    durations.sort()
    print(f"{len(durations)} episodes {dict(counts)}, {len(workload.acknowledged)} acknowledged writes, none lost")
    print(f"recovery: median {durations[len(durations) // 2]:.1f} s, maximum {durations[-1]:.1f} s")


if __name__ == "__main__":
    run_soak()
