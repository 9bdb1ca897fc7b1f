"""Replica processes with real etcd members, and the faults that tests inject into them."""

import asyncio
import contextlib
import http.client
import json
import os
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import msgspec

from detnewton.cluster.ports import PortReservations
from detnewton.config.consensus import LOCAL_TIMEOUTS, ConsensusConfig, ReplicaConfig
from detnewton.security.authority import create_credentials
from detnewton.storage.consensus.etcd.gateway import GatewayError, open_gateway
from testing.http import OPENER
from testing.processes import NodeProcesses, suspend_process
from testing.waiting import wait_until

PROCESS_SCRIPT = Path(__file__).with_name("replica_process.py")


class RequestError(Exception):
    pass


def is_member(process):
    """A replica also runs `etcd --version`, which stays in the replica's process group."""
    with contextlib.suppress(ProcessLookupError):
        return os.getpgid(process.pid) == process.pid
    return False


class ReplicaSet(contextlib.ExitStack):
    """The replicas are named a, b, c and so on. A method that takes `names` accepts a string such as "ab"."""

    def __init__(self, directory, replica_count=3, timeouts=LOCAL_TIMEOUTS):
        super().__init__()
        self.directory = directory
        self.names = "abcde"[:replica_count]
        self.timeouts = timeouts
        self.ports = self.enter_context(PortReservations())
        self.replicas = {name: self.create_address(name) for name in self.names}
        self.processes = self.enter_context(NodeProcesses())
        create_credentials(directory / "credentials", replicas={name: ["127.0.0.1"] for name in self.names})

    def create_address(self, name):
        http_port, etcd_port = self.ports.reserve_free_port(), self.ports.reserve_free_port()
        return ReplicaConfig(name, f"http://127.0.0.1:{http_port}", f"https://127.0.0.1:{etcd_port}")

    def get_config(self):
        return ConsensusConfig(tuple(self.replicas.values()), self.timeouts)

    def start_replicas(self, names):
        for name in names:
            arguments = [msgspec.json.encode(self.get_config()), name, self.directory / name]
            command = [sys.executable, PROCESS_SCRIPT, *arguments, self.directory / "credentials"]
            self.processes.start_node(name, command)

    def start_new_cluster(self, names):
        self.start_replicas(names)
        wait_until(lambda: self.retry_call(names[0], "bootstrap"))

    def kill_replicas(self, names):
        """SIGKILL only the replica processes. Their members must follow."""
        self.processes.kill_nodes(names)

    def exempt_from_eviction(self, name):
        """Keep `name` a voter. Under CPU load, a test's set-up can exceed any valid `timeouts.eviction`."""
        (self.directory / f"{name}.exempt").touch()

    def get_process(self, name):
        return self.processes.get_process(name)

    def get_members(self, name):
        """Return the replica's etcd process in a list, which is empty if none runs."""
        children = self.get_process(name).children() if self.processes[name].poll() is None else []
        return [child for child in children if is_member(child)]

    def call_replica(self, name, method, timeout_seconds=30, **arguments):
        url = f"{self.replicas[name].url}/test/{method}"
        try:
            with OPENER.open(url, json.dumps(arguments).encode(), timeout_seconds) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            raise RequestError(error.read().decode()) from None
        except (OSError, http.client.HTTPException) as error:
            raise RequestError(repr(error)) from None

    def fetch_refusal(self, name, path, body):
        """Return the text of the error with which the replica must answer a request from a peer."""
        try:
            OPENER.open(self.replicas[name].url + path, json.dumps(body).encode(), 30).close()
        except urllib.error.HTTPError as error:
            return error.read().decode()
        raise AssertionError(f"{name} accepted {path}")

    def retry_call(self, name, method, **arguments):
        def try_call():
            with contextlib.suppress(RequestError):
                return [self.call_replica(name, method, **arguments)]

        return wait_until(try_call)[0]

    def get_problem(self, name):
        return self.retry_call(name, "get_state")["problem"]

    def wait_until_ready(self, names):
        wait_until(lambda: all(self.get_problem(name) is None for name in names))

    def wait_for_problem(self, name, text):
        return wait_until(lambda: text in (problem := self.get_problem(name) or "") and problem)

    def wait_for_leader(self, names):
        """Return the name and the state of the one replica among `names` that leads."""

        def find_leader():
            states = {name: self.retry_call(name, "get_state") for name in names}
            leaders = [(name, state) for name, state in states.items() if state["epoch"]]
            return leaders[0] if len(leaders) == 1 else None

        return wait_until(find_leader)

    def call_member(self, name, method, timeout_seconds=60, **body):
        async def call_gateway():
            async with asyncio.timeout(timeout_seconds), open_gateway(self.directory / name / "consensus") as gateway:
                return await gateway.call_method(method, body, dict)

        return asyncio.run(call_gateway())

    def try_member_call(self, name, method, **body):
        """Return None on an error. etcd never answers a membership change that Raft has dropped."""
        with contextlib.suppress(GatewayError, TimeoutError):
            return self.call_member(name, method, self.timeouts.write, **body)

    def wait_for_raft_leader(self, names):
        def is_raft_leader(name):
            status = self.call_member(name, "maintenance/status")
            return status.get("leader") == status["header"]["member_id"]

        return wait_until(lambda: next(filter(is_raft_leader, names), None))

    def move_raft_leader(self, target):
        member_id = self.call_member(target, "maintenance/status")["header"]["member_id"]
        self.call_member(self.wait_for_raft_leader(self.names), "maintenance/transfer-leadership", targetID=member_id)

    def write_version(self, name, version):
        assert self.retry_call(name, "write_value", key="version", value=str(version))

    def read_version(self, name):
        return int(self.retry_call(name, "read_value", key="version"))

    def get_member_directory(self, name):
        return self.directory / name / "consensus" / "etcd"

    def copy_disk(self, name):
        """Return a copy of the member's data at one instant. The member is paused meanwhile."""
        copy = self.directory / f"{name}.copy"
        members = self.get_members(name) if name in self.processes else []
        for member in members:
            suspend_process(member)
        subprocess.run(["cp", "--archive", "--sparse=always", self.get_member_directory(name), copy], check=True)
        for member in members:
            member.resume()
        return copy

    def replace_disk(self, name, copy=None):
        """Replace the data of a stopped replica by `copy`, or by nothing."""
        shutil.rmtree(self.get_member_directory(name))
        if copy:
            copy.rename(self.get_member_directory(name))
