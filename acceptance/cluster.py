"""A local cluster, controlled through `detnewton cluster up`, `cluster.json` and signals."""

import json
import os
import signal
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import psutil

from acceptance.processes import is_running, kill_processes, list_descendants, send_signal, wait_until

PROGRAM = [sys.executable, "-m", "detnewton"]
START_TIMEOUT_SECONDS = 180


@dataclass
class Node:
    role: str
    name: str
    target: str
    command: list[str]
    process: psutil.Process
    url: str = ""
    data_directory: Path | None = None


class Cluster:
    def __init__(self, data_directory: Path, state_directory: Path, options: list[str]) -> None:
        self.state_directory = state_directory
        self.log_path = state_directory.with_suffix(".log")
        self._command = [*PROGRAM, "cluster", "up", str(data_directory), f"--state-directory={state_directory}"]
        self._command += options
        self._supervisor: psutil.Popen | None = None
        self._restarted_processes: list[psutil.Popen] = []
        self.description: dict = {}
        self.nodes: list[Node] = []

    def start(self) -> None:
        supervisor = self._supervisor = self._start_process(self._command)
        description_path = self.state_directory / "cluster.json"
        wait_until(lambda: description_path.exists() or supervisor.poll() is not None, START_TIMEOUT_SECONDS)
        if not description_path.exists():
            raise RuntimeError(f"cluster up wrote no {description_path}: {self.log_path.read_text()[-2000:]}")
        self.description = json.loads(description_path.read_text())
        self.nodes = [
            self._build_node(role, index, entry)
            for role, key in [("replica", "coordinators"), ("worker", "workers"), ("relay", "relays")]
            for index, entry in enumerate(self.description.get(key, []))
        ]

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def restart_node(self, node: Node) -> None:
        node.process = self._start_process(node.command)
        self._restarted_processes.append(node.process)

    def stop(self) -> list[int]:
        """Stop every process of the cluster. Return the ids of those that had to be killed after SIGTERM."""
        roots = [process for process in [self._supervisor, *self._restarted_processes] if process]
        processes = roots + [descendant for root in roots for descendant in list_descendants(root)]
        send_signal(processes, signal.SIGCONT)
        send_signal(roots, signal.SIGTERM)
        wait_until(lambda: not any(map(is_running, processes)), 40)
        remaining_processes = list(filter(is_running, processes))
        kill_processes(remaining_processes)
        for root in roots:
            root.wait()
        self._supervisor, self._restarted_processes = None, []
        return [process.pid for process in remaining_processes]

    def read_logs(self) -> str:
        paths = [self.log_path, self.state_directory / "nodes.log"]
        return "".join(path.read_text(errors="replace") for path in paths if path.exists())

    def _start_process(self, command: list[str]) -> psutil.Popen:
        with self.log_path.open("a") as log:
            return psutil.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=build_environment())

    @staticmethod
    def _build_node(role: str, index: int, entry: dict) -> Node:
        name = entry.get("name", f"worker-{index}")
        data_directory = Path(entry["data_directory"]) if role == "replica" else None
        process = psutil.Process(entry["pid"])
        return Node(
            role, name, entry.get("shard") or name, entry["command"], process, entry.get("url", ""), data_directory
        )


def build_environment() -> dict[str, str]:
    """Return this process's environment with bytecode caching on, which saves seconds at each node's start."""
    return {key: value for key, value in os.environ.items() if key != "PYTHONDONTWRITEBYTECODE"}
