"""A cluster of real processes behind proxies: replicas, two relays, and either a pool or the shards' workers."""

import asyncio
import contextlib
import gc
import json
import os
import time
from pathlib import Path

from detnewton.cluster.nodes import CoordinatorNode, RelayNode, WorkerNode
from detnewton.cluster.ports import PortReservations
from detnewton.config.consensus import LOCAL_TIMEOUTS
from detnewton.config.coordinator import CoordinatorConfig, SnapshotSettings
from detnewton.config.deployment import DeploymentConfig, write_config
from detnewton.config.relay import RelayConfig
from detnewton.config.security import SecurityConfig
from detnewton.config.worker import WorkerConfig
from detnewton.formats.settings import TimingSettings, TrainingSettings
from detnewton.security.authority import create_credentials
from detnewton.security.credentials import read_token
from detnewton.security.tokens import Role
from testing.deployment import create_bootstrap_command
from tests.faults.harness.history import History
from tests.faults.harness.network import NODE_HOST, PROXY_HOST, Listener, Network
from tests.faults.harness.node import CONTEXT, NodeProcess
from tests.faults.harness.snapshots import SHARDS, Snapshots, get_site
from tests.faults.harness.sockets import list_socket_inodes
from tests.faults.harness.worker_links import WorkerLinks

CLIENT = "client"
"""The name of the harness's own process in a partition."""
RELAYS = ["relay-0", "relay-1"]
"""They serve site-0 and site-1. The workers of site-2 connect to the replicas."""
STANDBY = "standby"
WORKERS = [*SHARDS, STANDBY]
"""A primary worker has the name of its shard. The standby is in site-2 and holds the largest shard."""
POOL = [f"pool-{get_site(index)}:worker-{index}" for index in range(6)]
"""Each has a disk of its own."""
RESTRICTED_READERS = {SHARDS[2]: POOL[:2], SHARDS[-1]: POOL[:1]}
"""The pool's disks that hold these shards, of 10.7% and 2.7%. Every disk holds the others."""

# Shorter than the defaults, so that a fault of a few seconds makes the leader declare shards missing.
_TIMING = TimingSettings(straggler_grace_seconds=0.1, disconnect_grace_seconds=0.5, straggler_timeout_seconds=2.0)


class Cluster:
    """Create it with `open_cluster`."""

    def __init__(
        self,
        directory,
        replica_count,
        seed,
        ports,
        has_pool,
        timeouts=LOCAL_TIMEOUTS,
        spare_count=0,
        site_partition=None,
    ):
        """A spare replica is not started, and only the spares' own configuration names it."""
        self.timeouts = timeouts
        self.directory = directory
        self.replicas = [f"replica-{index}" for index in range(replica_count)]
        self.spares = [f"replica-{replica_count + index}" for index in range(spare_count)]
        self.history = History()
        self.has_pool = has_pool
        self.workers = _plan_pool(directory) if has_pool else _plan_shard_workers()
        """By the name that the leader knows."""
        self.snapshots = Snapshots(directory, seed, self._plan_disks() if has_pool else None, site_partition)
        self.worker_links = WorkerLinks(self.history, seed)
        self.network = Network(self._find_socket_owner, self.worker_links)
        self.nodes = {}
        self._socket_owners = {}
        """Node names by socket inode, so that a burst of connections needs one scan of /proc."""
        self._worker_config = WorkerConfig(thread_count=1)
        self._http_ports = {name: ports.reserve_free_port() for name in self.replicas + self.spares + RELAYS}
        self._etcd_ports = {name: ports.reserve_free_port() for name in self.replicas + self.spares}
        create_credentials(
            directory / "credentials",
            replicas={name: [PROXY_HOST] for name in self._etcd_ports},
            relays={name: [PROXY_HOST] for name in RELAYS},
            workers={worker.name: [worker.shard] for worker in self.workers.values() if worker.shard},
            pools={worker.name: worker.site for worker in self.workers.values() if not worker.shard},
        )
        self.operator_token = read_token(directory / "credentials", Role.OPERATOR)

    def exceed_memory(self):
        """Give the workers far more rows than fit, so that they keep summaries. Call it before `create_nodes`."""
        self._worker_config, self.snapshots.row_factor = WorkerConfig(thread_count=1, memory_limit=10**6), 4
        self.snapshots.write_contents()

    def get_url(self, name, host=NODE_HOST):
        """By default, the URL bypasses the proxy: clients reach a replica that other nodes cannot."""
        return f"http://{host}:{self._http_ports[name]}"

    def get_data_directory(self, replica):
        return self.directory / "replicas" / replica

    def get_config_path(self, replica):
        """A replica reads this file only for `replica apply`. Its process starts from its node's `config`."""
        return self.directory / f"{replica}.toml"

    def distribute_config(self, replica_names):
        """Copy the configuration with `replica_names` to the machine of every replica."""
        for name in self._etcd_ports:
            write_config(self.build_config(replica_names), self.get_config_path(name))

    def create_history(self):
        """Do what `detnewton bootstrap` does. It blocks, and needs the proxies to run."""

        def check_replicas(_reason):
            assert [name for name in self.replicas if self.nodes[name].exit_code is not None] == []

        urls = list(map(self.get_url, self.replicas))
        command = create_bootstrap_command(self.build_config(self.replicas), urls, check_replicas)
        command.create_history(command.inspect_replicas())

    def log_event(self, message):
        """Add a line to the nodes' log."""
        timestamp = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime()) + f".{int(time.time() % 1 * 1000):03}Z"
        self.append_log(json.dumps({"time": timestamp, "node": "harness", "message": message}).encode() + b"\n")

    def append_log(self, data):
        with (self.directory / "nodes.log").open("ab") as log:
            log.write(data)

    def create_nodes(self, log_connection, install_defect):
        replicas = [CoordinatorNode(name, config_path=str(self.get_config_path(name))) for name in self._etcd_ports]
        servers = {node.name: node for node in (*replicas, *map(RelayNode, RELAYS))}
        target_names = self.spares if len(self.spares) % 2 else self.replicas + self.spares  # An odd number.
        for name, node in (servers | self.workers).items():
            config = self.build_config(target_names if name in self.spares else self.replicas)
            process = self.nodes[name] = NodeProcess(name, node, config, log_connection, install_defect)
            for service, ports in (("http", self._http_ports), ("etcd", self._etcd_ports)):
                if name in ports:
                    process.listeners.append(Listener(self.network, name, service, ports[name]))

    def _plan_disks(self):
        return {
            Path(worker.data_directory): [shard for shard in SHARDS if name in RESTRICTED_READERS.get(shard, POOL)]
            for name, worker in self.workers.items()
        }

    def build_config(self, replica_names):
        coordinators = tuple(
            CoordinatorConfig(
                name=name,
                url=self.get_url(name, PROXY_HOST),
                listen_host=NODE_HOST,
                data_directory=self.get_data_directory(name),
                etcd_peer_url=f"https://{PROXY_HOST}:{port}",
                etcd_listen_url=f"https://{NODE_HOST}:{port}",
            )
            for name, port in self._etcd_ports.items()
            if name in replica_names
        )
        relays = tuple(
            RelayConfig(name=name, site=get_site(index), port=self._http_ports[name], listen_host=NODE_HOST)
            for index, name in enumerate(RELAYS)
        )
        return DeploymentConfig(
            coordinators=coordinators,
            relays=relays,
            security=SecurityConfig(directory=str(self.directory / "credentials"), tls=False),
            worker=self._worker_config,
            snapshots=SnapshotSettings(root=str(self.snapshots.root), site_partition=self.snapshots.site_partition),
            training=TrainingSettings(weight="weight", l2=1e-5),
            timing=_TIMING,
            consensus=self.timeouts,
        )

    def _find_socket_owner(self, inode):
        if not inode:
            return None
        for name, node in self.nodes.items():
            if inode in self._socket_owners:
                break
            for process in node.list_processes():
                self._socket_owners |= dict.fromkeys(list_socket_inodes(process.pid), name)
        return self._socket_owners.get(inode) or (CLIENT if inode in list_socket_inodes(os.getpid()) else None)


def _plan_shard_workers():
    workers = {shard: WorkerNode(shard, shard, get_site(index)) for index, shard in enumerate(SHARDS)}
    return workers | {STANDBY: WorkerNode(STANDBY, SHARDS[0], get_site(2))}


def _plan_pool(directory):
    """The last worker has the lowest memory limit that is allowed."""
    return {
        name: WorkerNode(
            name.partition(":")[0],
            site=get_site(index),
            data_directory=str(directory / "disks" / str(index)),
            memory_limit=10**6 if name == POOL[-1] else None,
            worker_name=name.partition(":")[2],
        )
        for index, name in enumerate(POOL)
    }


@contextlib.asynccontextmanager
async def open_cluster(
    directory, replica_count, seed, install_defect=None, has_pool=False, has_summaries=False, **options
):
    """Start every node. Each first calls `install_defect`, if given. All log to `directory`/nodes.log."""
    loop = asyncio.get_running_loop()
    async with contextlib.AsyncExitStack() as stack:
        # A full garbage collection blocks every proxy. Under CPU load, that is an unplanned partition of all nodes.
        thresholds = gc.get_threshold()
        gc.set_threshold(*thresholds[:2], 100 * thresholds[2])
        stack.callback(gc.set_threshold, *thresholds)
        cluster = Cluster(directory, replica_count, seed, stack.enter_context(PortReservations()), has_pool, **options)
        if has_summaries:
            cluster.exceed_memory()
        # The log goes through a pipe, which a full disk does not affect.
        log_reader, log_writer = map(stack.enter_context, CONTEXT.Pipe(duplex=False))
        loop.add_reader(log_reader.fileno(), lambda: cluster.append_log(os.read(log_reader.fileno(), 1 << 16)))
        stack.callback(loop.remove_reader, log_reader.fileno())
        stack.push_async_callback(cluster.network.close_connections)
        cluster.create_nodes(log_writer, install_defect)
        for node in cluster.nodes.values():
            stack.push_async_callback(node.kill)
            if node.name not in cluster.spares:
                await node.start()
        await asyncio.to_thread(cluster.create_history)
        yield cluster
