"""A TLS deployment on loopback whose nodes each have their own copy of the credentials, and restart one at a time."""

import contextlib
import shutil
import urllib.request

from detnewton import Client
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.security.tls import create_client_context
from testing.commands import COMMAND, run_successfully
from testing.deployment import bootstrap_deployment
from testing.processes import NodeProcesses
from testing.waiting import wait_until

REPLICAS = ["replica-0", "replica-1", "replica-2"]


def reserve_port_pair(ports):
    while True:
        port = ports.reserve_free_port()
        # `reserve_port` would accept a port that another test has reserved, while none of its nodes listens there.
        if ports._bind_port(port + 1, is_shared=False):
            return port


class RollingDeployment:
    def __init__(self, directory, ports, relay_count, worker_count):
        self.directory, self.processes = directory, NodeProcesses()
        self.credential_directory = directory / "operator" / "credentials"
        self.workers = [f"worker-{index}" for index in range(worker_count)]
        self.names = [*REPLICAS, *(f"relay-{index}" for index in range(relay_count)), *self.workers]
        addresses = [f"{HOST}:{reserve_port_pair(ports)}" for _ in REPLICAS]
        self.urls = [f"https://{address}" for address in addresses]
        options = [f"--replica={address}" for address in addresses]
        options += [f"--relay=default={HOST}:{ports.reserve_free_port()}" for _ in range(relay_count)]
        options += ["--data", directory / "data", "--state-root", directory / "state"]
        run_successfully("init", directory / "operator", *options)

    def rotate_credentials(self, phase):
        run_successfully("credential", "rotate", phase, "--config", self.directory / "operator/deployment.toml")

    def create_client(self, token_name, **options):
        token = (self.credential_directory / f"{token_name}.token").read_text().strip()
        return Client(self.urls, token, ca_file=self.credential_directory / "ca.crt", **options)

    def start_node(self, name, command=COMMAND):
        """Copy the operator's current files to the node, and start it."""
        machine = shutil.copytree(self.directory / "operator", self.directory / name, dirs_exist_ok=True)
        arguments = ["coordinator" if name in REPLICAS else "relay", "--name", name]
        if name in self.workers:
            arguments = ["worker", "--name", "pool-default", "--threads", "1"]
        with (self.directory / "nodes.log").open("ab") as log:
            self.processes.start_node(name, [*command, *arguments, "--config", machine / "deployment.toml"], stderr=log)

    def is_replica_ready(self, name):
        context = create_client_context(self.directory / name / "credentials/ca.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        with contextlib.suppress(OSError), opener.open(f"{self.urls[REPLICAS.index(name)]}/readyz", timeout=5):
            return True
        return False

    def wait_for_node(self, name, client):
        if name in REPLICAS:
            wait_until(lambda: self.is_replica_ready(name))
        elif name in self.workers:
            suffix = f"-{self.processes[name].pid}"
            wait_until(lambda: any(worker.worker.endswith(suffix) for worker in client.get_status().workers))

    def restart_nodes(self, client, command=COMMAND):
        for name in self.names:
            self.processes[name].terminate()
            assert self.processes[name].wait() == 0
            self.start_node(name, command)
            self.wait_for_node(name, client)


@contextlib.contextmanager
def run_rolling_deployment(directory, relay_count=0, worker_count=1):
    """The snapshots are in `directory`/data."""
    with PortReservations() as ports:
        deployment = RollingDeployment(directory, ports, relay_count, worker_count)
        with deployment.processes:
            for name in deployment.names:
                deployment.start_node(name)
            bootstrap_deployment(directory / "operator/deployment.toml")
            for name in deployment.names:
                deployment.wait_for_node(name, deployment.create_client("reader"))
            yield deployment
