"""A running local cluster."""

import contextlib
import math
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from detnewton.client import Client, UnavailableError
from detnewton.cluster.bootstrap import BootstrapCommand, HistoryExistsError
from detnewton.cluster.description import (
    ClusterDescription,
    CoordinatorDescription,
    RelayDescription,
    WorkerDescription,
    write_description,
)
from detnewton.cluster.nodes import CoordinatorNode, Node, RelayNode, WorkerNode, get_node_name
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.cluster.processes import NodeGroup, open_node_groups
from detnewton.cluster.state import StateDirectory, open_state_directory
from detnewton.cluster.topology import Topology, build_config
from detnewton.concurrency.resources import count_cores
from detnewton.config.deployment import DeploymentConfig, write_config
from detnewton.errors import DetnewtonError, InputError
from detnewton.readers.system_memory import find_default_memory_limit
from detnewton.storage.consensus.binary import find_etcd

START_TIMEOUT_SECONDS = 180.0
POLL_INTERVAL_SECONDS = 0.002
_WEIGHT_RATIO_PER_NICENESS = 1.25


class LocalCluster:
    """Create it with `open_local_cluster`, then call `start_servers` and `start_workers`."""

    config: DeploymentConfig
    client: Client
    """Has the operator's token. It gives up after a second, so that its caller can check whether nodes have died."""

    def __init__(
        self,
        topology: Topology,
        state: StateDirectory,
        ports: PortReservations,
        groups: tuple[NodeGroup, NodeGroup],
    ) -> None:
        self.state = state
        self.worker_group, self.server_group = groups
        self.topology = topology
        self._ports = ports
        self._workers: list[WorkerNode] = []

    def start_servers(self, data_root: str, worker_count: int = 0) -> None:
        """Start the replicas and the relays, without waiting for them. `worker_count` is for a cluster with no pool."""
        # Imported here and not above, so that the launchers have already started.
        from detnewton.security import authority, credentials
        from detnewton.security.tokens import Role

        self.config = build_config(self.topology, self.state, self._ports, data_root, worker_count)
        directory = self.state.credential_directory
        is_new = not authority.has_credentials(directory)
        if is_new:
            self.state.bootstrap_marker_path.touch()
        (authority.create_credentials if is_new else authority.issue_credentials)(
            directory,
            replicas={coordinator.name: [HOST] for coordinator in self.config.coordinators},
            relays={relay.name: [HOST] for relay in self.config.relays},
        )
        write_config(self.config, self.state.config_path)
        replicas: list[Node] = [CoordinatorNode(coordinator.name) for coordinator in self.config.coordinators]
        self.server_group.start_nodes(replicas + [RelayNode(relay.name) for relay in self.config.relays])
        self._operator_token = credentials.read_token(directory, Role.OPERATOR)
        self._reader_token = credentials.read_token(directory, Role.READER)
        self._ca_file = str(credentials.CredentialLayout(directory).ca_certificate_path) if self.topology.tls else None
        urls = self.config.get_replica_urls()
        self.client = Client(urls, self._operator_token, ca_file=self._ca_file, timeout_seconds=1.0)

    def start_workers(self, workers: Sequence[WorkerNode]) -> None:
        """Unless the configuration sets a limit, these workers and the earlier ones share the machine's memory."""
        from detnewton.security.authority import issue_credentials

        if workers and self.config.worker.memory_limit is None:
            memory_limit = find_default_memory_limit(len(self._workers) + len(workers))
            workers = [replace(worker, memory_limit=memory_limit) for worker in workers]
        issue_credentials(
            self.state.credential_directory,
            workers={worker.name: [worker.shard] for worker in workers if worker.shard is not None},
            pools={worker.name: worker.site for worker in workers if worker.shard is None and worker.site},
        )
        niceness = _choose_niceness(len(self._workers) + len(workers))
        self.worker_group.add_launchers(len(self._workers) + len(workers))
        self._wait_until_forked(self.server_group)  # A worker that finds no replica backs off.
        self.worker_group.start_nodes([replace(worker, niceness=niceness) for worker in workers])
        self._workers += workers

    def _wait_until_forked(self, group: NodeGroup) -> None:
        while not group.has_started_all():
            self.describe_exits()
            time.sleep(POLL_INTERVAL_SECONDS)

    def describe_exits(self) -> list[str]:
        """Return a sentence for each node that has exited."""
        return self.server_group.describe_exits() + self.worker_group.describe_exits()

    def wait_until_ready(self) -> None:
        """Wait until every replica is ready, one of them leads, and every worker is connected to it."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        self._require_history()
        while problem := self._find_start_problem():
            self._check_exits()
            if time.monotonic() > deadline:
                raise DetnewtonError(f"the cluster is not ready after {START_TIMEOUT_SECONDS:g} s: {problem}")
            time.sleep(POLL_INTERVAL_SECONDS * (1 + len(self._workers) / 20))  # The status lists every worker.

    def _check_exits(self) -> None:
        if exits := self.describe_exits():
            raise DetnewtonError(f"the cluster did not start: {exits[0]}")

    def _require_history(self) -> None:
        """Create the history of a new state directory, unless one was restored into it. Any other must have one."""
        command = BootstrapCommand(
            self.config.get_replica_urls(),
            self._operator_token,
            self._ca_file,
            timeout_seconds=START_TIMEOUT_SECONDS,
            interval_seconds=POLL_INTERVAL_SECONDS * len(self.config.coordinators),
            report_wait=lambda _reason: self._check_exits(),
        )
        with contextlib.suppress(HistoryExistsError):
            request = command.inspect_replicas()
            if not self.state.bootstrap_marker_path.exists():
                raise InputError(
                    f"the state directory {self.state.path} has been used, but its replicas have no data: restore a "
                    "backup into their data directories, or use a new state directory"
                )
            command.create_history(request)
        self.state.bootstrap_marker_path.unlink(missing_ok=True)

    def _find_start_problem(self) -> str | None:
        if not (self.worker_group.has_started_all() and self.server_group.has_started_all()):
            return "some nodes have not been started"
        try:
            status = self.client.get_status()
        except UnavailableError as error:
            return str(error)
        for replica in status.replicas:
            if not replica.is_ready:
                return f"{replica.name} is not ready: {replica.reason}"
        if not any(replica.is_leader for replica in status.replicas):
            return "no replica leads"
        if len(status.workers) < len(self._workers):
            return f"{len(status.workers)} of {len(self._workers)} workers are connected"
        return None

    def publish_description(self) -> ClusterDescription:
        """Write and return `cluster.json`, once every requested node has a pid."""
        self._wait_until_forked(self.worker_group)
        path = self.state.config_path
        etcd_path = find_etcd() if self.topology.replica_count > 1 else None
        description = ClusterDescription(
            operator_token=self._operator_token,
            reader_token=self._reader_token,
            coordinators=[
                CoordinatorDescription(
                    name=coordinator.name,
                    url=coordinator.url,
                    pid=self.server_group.get_pid(coordinator.name),
                    data_directory=str(coordinator.data_directory),
                    command=CoordinatorNode(coordinator.name).build_command(path, etcd_path),
                )
                for coordinator in self.config.coordinators
            ],
            workers=[
                WorkerDescription(
                    name=get_node_name(worker),
                    site=str(worker.site),
                    shard=worker.shard,
                    pid=self.worker_group.get_pid(get_node_name(worker)),
                    command=worker.build_command(path),
                )
                for worker in self._workers
            ],
            relays=[
                RelayDescription(
                    name=relay.name,
                    pid=self.server_group.get_pid(relay.name),
                    command=RelayNode(relay.name).build_command(path),
                )
                for relay in self.config.relays
            ],
            ca_file=self._ca_file,
        )
        write_description(self.state.path, description)
        return description


def _choose_niceness(worker_count: int) -> int:
    """Give all workers together the scheduling weight of one process for each core, so that no hub starves."""
    return round(math.log(max(worker_count / count_cores(), 1), _WEIGHT_RATIO_PER_NICENESS))


@contextlib.contextmanager
def open_local_cluster(topology: Topology, state_directory: Path | None) -> Iterator[LocalCluster]:
    """Yield a cluster that has no node yet. No process outlives the block, or the calling process."""
    if sys.platform != "linux":
        raise DetnewtonError(f"a local cluster needs Linux, not {sys.platform}")
    if topology.replica_count > 1:
        find_etcd()
    with (
        open_state_directory(state_directory) as state,
        PortReservations() as ports,
        open_node_groups(state) as groups,
    ):
        yield LocalCluster(topology, state, ports, groups)
