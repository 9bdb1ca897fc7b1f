"""A local cluster started by the real `cluster up` command, with fault injection."""

import contextlib
import json
import subprocess

import psutil

from acceptance.processes import is_running
from detnewton import Client
from testing.commands import COMMAND
from testing.processes import NodeProcesses, kill_processes, suspend_process
from testing.waiting import wait_until


class RunningCluster:
    """A node's name is a replica's or a relay's name, or the shard of a primary worker."""

    def __init__(self, data_directory, state_directory, *options, replica_count=3):
        self.data_directory = data_directory
        self.state_directory = state_directory
        self._restarted = NodeProcesses()
        arguments = [data_directory, "--replicas", replica_count, "--state-directory", state_directory, *options]
        self.process = subprocess.Popen([*COMMAND, "cluster", "up", *map(str, arguments)])

    def wait_until_ready(self):
        def is_ready():
            assert self.process.poll() is None, f"cluster up exited with status {self.process.returncode}"
            return (self.state_directory / "cluster.json").exists()

        wait_until(is_ready, timeout_seconds=180)
        description = self.read_description()
        self.urls = [coordinator["url"] for coordinator in description["coordinators"]]
        self.operator_token = description["operator_token"]
        self.reader_token = description["reader_token"]
        self.ca_file = description.get("ca_file")
        self.client = Client(self.urls, self.operator_token, ca_file=self.ca_file)

    def read_description(self):
        return json.loads((self.state_directory / "cluster.json").read_text())

    def get_node(self, name):
        """Return the node's entry in cluster.json."""
        description = self.read_description()
        nodes = description["coordinators"] + description["workers"] + description.get("relays", [])
        return next(node for node in nodes if name in (node.get("name"), node.get("shard")))

    def get_process(self, name):
        return psutil.Process(self._restarted[name].pid if name in self._restarted else self.get_node(name)["pid"])

    def get_leader(self):
        """Return the name of the leading replica, waiting for an election if there is none."""
        return wait_until(lambda: self.client.get_status().leader)

    def kill_node(self, name):
        """Send SIGKILL to the node, and wait until it and its etcd member have exited."""
        if name in self._restarted:
            self._restarted.kill_nodes([name])
        else:
            kill_processes([self.get_process(name)])

    def pause_node(self, name):
        suspend_process(self.get_process(name))

    def resume_node(self, name):
        self.get_process(name).resume()

    def restart_node(self, name, *options, entry_point=None):
        """Start a killed node with its `command` from cluster.json. `entry_point` replaces `python -m detnewton`."""
        command = [*self.get_node(name)["command"], *options]
        if entry_point:
            command[: command.index("detnewton") + 1] = entry_point
        self._restarted.start_node(name, command)

    def stop(self):
        """Stop the cluster with SIGTERM, and check that it leaves no process. Calling this twice is harmless."""
        self._restarted.kill_nodes(list(self._restarted))
        if self.process.poll() is None:
            descendants = psutil.Process(self.process.pid).children(recursive=True)
            self.process.terminate()
            self.process.wait(timeout=60)
            assert not list(filter(is_running, descendants))


@contextlib.contextmanager
def run_cluster(data_directory, state_directory, *options, replica_count=3):
    """Yield the ready `RunningCluster`."""
    cluster = RunningCluster(data_directory, state_directory, *options, replica_count=replica_count)
    try:
        cluster.wait_until_ready()
        yield cluster
    finally:
        cluster.stop()
