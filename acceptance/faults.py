"""Node failures. Each is a context manager: the fault lasts for the `with` block, and is added to the record."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from acceptance.client import Client
from acceptance.cluster import Node
from acceptance.disks import copy_directory, corrupt_directory, erase_directory
from acceptance.processes import is_running, kill_processes, list_descendants, pause_processes, wait_until
from acceptance.record import Fault, read_clock

DISK_FAULTS = ("empty_disk", "old_disk", "corrupt_disk")


class FaultInjector:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.cluster = client.cluster
        self.rng = client.rng

    @contextlib.contextmanager
    def pause_nodes(self, nodes: list[Node], includes_etcd: bool = True) -> Iterator[None]:
        processes = [node.process for node in nodes]
        if includes_etcd:
            processes += [child for node in nodes for child in list_descendants(node.process)]
        with pause_processes(processes), self._record_faults("pause" if includes_etcd else "pause_process", nodes):
            yield

    @contextlib.contextmanager
    def kill_nodes(self, nodes: list[Node], disk_faults: dict[str, str] | None = None) -> Iterator[None]:
        """Kill `nodes`, and restart them after the block. `disk_faults` maps replica names to `DISK_FAULTS`."""
        exited_names = [node.name for node in nodes if not is_running(node.process)]
        self.client.record.add_observation("exits", names=exited_names).expect("nodes_keep_running", names=[])
        children = [child for node in nodes for child in list_descendants(node.process)]
        kill_processes([node.process for node in nodes])
        wait_until(lambda: not any(map(is_running, children)), 30)
        with self._record_faults("kill", nodes, disk_faults):
            for node in nodes:
                if node.data_directory:
                    change_disk(node.data_directory, (disk_faults or {}).get(node.name), self.rng)
            yield
        for node in nodes:
            self.cluster.restart_node(node)

    @contextlib.contextmanager
    def pause_etcd(self, replica: Node) -> Iterator[None]:
        with pause_processes(list_descendants(replica.process)), self._record_faults("pause_etcd", [replica]):
            yield

    @contextlib.contextmanager
    def kill_etcd(self, replica: Node) -> Iterator[None]:
        kill_processes(list_descendants(replica.process))
        with self._record_faults("kill_etcd", [replica]):
            yield

    def find_leader(self) -> Node:
        """Return the leader, or a random replica while there is none."""
        replicas = self.cluster.list_nodes("replica")
        leader_name = self.client.send("GET", "/v1/status").answer.get("leader")
        return next((node for node in replicas if node.name == leader_name), self.rng.choice(replicas))

    def inject_replica_faults(self, kind: str, includes_leader: bool = True) -> None:
        """Apply the fault `kind` to a minority of the replicas or, as its name says, to more, and heal it."""
        replicas = self.cluster.list_nodes("replica")
        leader = self.find_leader()
        followers = self.rng.sample([node for node in replicas if node is not leader], len(replicas) - 1)
        ordered = [leader, *followers] if includes_leader else [*followers, leader]
        minority = ordered[: max(1, len(replicas) // 2)]
        majority = ordered[: len(replicas) // 2 + 1]
        disk_faults = {node.name: self.rng.choice(DISK_FAULTS) for node in ordered[: len(replicas) // 2]}
        faults = {
            "kill": lambda: self.kill_nodes(minority),
            "pause": lambda: self.pause_nodes(minority),
            "pause_process": lambda: self.pause_nodes(minority, includes_etcd=False),
            "pause_etcd": lambda: self.pause_etcd(minority[0]),
            "kill_etcd": lambda: self.kill_etcd(minority[0]),
            "damage_disk": lambda: self.kill_nodes(minority, disk_faults),
            "interrupt_recovery": lambda: self._interrupt_recovery(minority, disk_faults),
            "pause_majority": lambda: self.pause_nodes(majority),
            "kill_majority": lambda: self.kill_nodes(majority),
            "restart_all": lambda: self.kill_nodes(replicas, disk_faults),
            "restart_one_of_four": lambda: self._restart_during_outage(ordered[1], ordered[0]),
            "restart_four": lambda: self._restart_without_proof(ordered[-1], ordered[:-1], None),
            "restart_four_with_empty_disk": lambda: self._restart_without_proof(
                ordered[-1], ordered[:-1], "empty_disk"
            ),
        }
        with faults[kind]():
            time.sleep(self.rng.choice([0.1, 0.7, 2.5, 4.0]))
        self.client.wait_until_ready(replicas)

    def inject_data_plane_faults(self, stop_event: threading.Event) -> None:
        """Kill and pause random workers and relays until `stop_event` is set."""
        while not stop_event.wait(self.rng.uniform(0.5, 3)):
            relays = self.cluster.list_nodes("relay")
            candidates = relays if relays and self.rng.random() < 0.3 else self.cluster.list_nodes("worker")
            nodes = self.rng.sample(candidates, min(len(candidates), self.rng.choice([1, 1, 2])))
            with self.rng.choice([self.kill_nodes, self.pause_nodes])(nodes):
                stop_event.wait(self.rng.choice([0.1, 0.8, 2, 8]))

    @contextlib.contextmanager
    def _interrupt_recovery(self, replicas: list[Node], disk_faults: dict[str, str]) -> Iterator[None]:
        with self.kill_nodes(replicas, disk_faults):
            yield
        wait_until(lambda: self.client.send_once("GET", "/healthz", replica=replicas[0]).status == 200, 60)
        time.sleep(self.rng.uniform(0, 1))
        with self.kill_nodes(replicas):
            pass

    @contextlib.contextmanager
    def _restart_during_outage(self, dead: Node, restarted: Node) -> Iterator[None]:
        """With five replicas, one recovers from an old disk while another is dead."""
        with self.kill_nodes([dead]):
            with self.kill_nodes([restarted], {restarted.name: "old_disk"}):
                yield
            self.client.wait_until_ready([node for node in self.cluster.list_nodes("replica") if node is not dead])

    @contextlib.contextmanager
    def _restart_without_proof(self, dead: Node, restarted: list[Node], disk_fault: str | None) -> Iterator[None]:
        """Four of five replicas restart, the first with `disk_fault`. They must wait for the fifth."""
        with self.kill_nodes([dead]):
            with self.kill_nodes(restarted, {restarted[0].name: disk_fault} if disk_fault else None):
                yield
            time.sleep(20)
            for replica in restarted:
                self.client.send_once("GET", "/readyz", replica=replica).expect("waits_for_proof", 503)

    @contextlib.contextmanager
    def _record_faults(self, kind: str, nodes: list[Node], disk_faults: dict[str, str] | None = None) -> Iterator[None]:
        kinds = disk_faults or {}
        faults = [Fault(kinds.get(node.name, kind), node.role, node.name, node.target, read_clock()) for node in nodes]
        self.client.record.faults.extend(faults)
        yield
        for fault in faults:
            fault.end = read_clock()


def change_disk(data_directory: Path, disk_fault: str | None, rng: random.Random) -> None:
    """Apply `disk_fault` to a stopped replica. The first call also keeps a copy, which `old_disk` restores."""
    old_copy = data_directory.parents[2] / f"old-{data_directory.name}"
    if not old_copy.exists() and data_directory.exists():
        copy_directory(data_directory, old_copy)
    if disk_fault == "empty_disk":
        erase_directory(data_directory)
    elif disk_fault == "old_disk":
        copy_directory(old_copy, data_directory)
    elif disk_fault == "corrupt_disk":
        corrupt_directory(data_directory, rng)
