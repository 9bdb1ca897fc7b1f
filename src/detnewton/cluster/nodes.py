"""The three kinds of node. Each runs in the calling process, or gives the command that runs it in a new one."""

import os
import sys
from importlib import import_module
from pathlib import Path

import msgspec

from detnewton.config.deployment import DeploymentConfig
from detnewton.errors import InputError
from detnewton.readers.names import SUCCESS_MARKER

_WORKER_MODULES = ["detnewton.nodes.worker.process", "numpy.random", "pyarrow.compute"]


class CoordinatorNode(msgspec.Struct, frozen=True, tag=True):
    name: str
    force_recovery: bool = False
    config_path: str | None = None
    """The file of the configuration, if the node was started from one."""

    def build_command(self, config_path: Path, etcd_path: Path | None) -> list[str]:
        return _build_command("coordinator", config=config_path, name=self.name, etcd=etcd_path)

    def run(self, config: DeploymentConfig) -> None:
        from detnewton.nodes.coordinator.process import run_coordinator

        _import_store_client(config)
        config_path = Path(self.config_path) if self.config_path else None
        run_coordinator(config, self.name, force_recovery=self.force_recovery, config_path=config_path)


class RelayNode(msgspec.Struct, frozen=True, tag=True):
    name: str

    def build_command(self, config_path: Path) -> list[str]:
        return _build_command("relay", config=config_path, name=self.name)

    def run(self, config: DeploymentConfig) -> None:
        from detnewton.nodes.relay.process import run_relay

        _configure_node_logging(self.name, config)
        run_relay(config.get_relay(self.name), config.security, replica_urls=config.get_replica_urls())


class WorkerNode(msgspec.Struct, frozen=True, tag=True):
    name: str
    """The name of its credential."""
    shard: str | None = None
    site: str | None = None
    """By default, the site of a pool's credential."""
    data_directory: str | None = None
    preload_snapshot: str | None = None
    thread_count: int | None = None
    memory_limit: int | None = None
    """`thread_count` and `memory_limit` replace the values in the configuration's `[worker]`."""
    worker_name: str | None = None
    """Distinguishes the workers of a pool."""
    niceness: int = 0

    def build_command(self, config_path: Path) -> list[str]:
        """The command omits `worker_name`, so that each process that runs it joins a pool under a name of its own."""
        return _build_command(
            "worker",
            config=config_path,
            name=self.name,
            site=self.site,
            threads=self.thread_count,
            memory_limit=self.memory_limit,
        )

    def run(self, config: DeploymentConfig) -> None:
        from detnewton.datasets.listing import DataLocation
        from detnewton.nodes.transport.frames import Preload
        from detnewton.nodes.worker.process import run_worker
        from detnewton.security.credentials import load_worker_credentials

        os.nice(self.niceness)
        snapshots = config.snapshots
        if not (self.data_directory or snapshots.has_root):
            raise InputError("the worker has no data: pass --data-directory, or set snapshots.root")
        identity = load_worker_credentials(
            config.security, self.name, self.shard, worker_name=self.worker_name, site=self.site
        ).identity
        site_roots = snapshots.site_roots
        if site_roots and self.data_directory:
            site_roots = {identity.site: self.data_directory}
        _configure_node_logging(get_node_name(self), config)
        _import_store_client(config)
        data_settings = config.training.get_data_settings()
        run_worker(
            msgspec.structs.replace(
                config.worker,
                thread_count=self.thread_count or config.worker.thread_count,
                memory_limit=self.memory_limit or config.worker.memory_limit,
            ),
            config.security,
            name=self.name,
            shard=self.shard,
            site=identity.site,
            worker_name=self.worker_name,
            location=DataLocation(
                self.data_directory or snapshots.root, site_roots, snapshots.site_partition, config.list_markers()
            ),
            marker=config.schedule.marker or SUCCESS_MARKER,
            is_private=self.data_directory is not None,
            replica_urls=config.get_replica_urls(),
            relay_urls=config.get_relay_urls(identity.site),
            preload=Preload([self.preload_snapshot], data_settings) if self.preload_snapshot else None,
        )


Node = CoordinatorNode | RelayNode | WorkerNode


def get_node_name(node: Node) -> str:
    """Return the name under which the node logs. It is unique in a local cluster."""
    return node.worker_name if isinstance(node, WorkerNode) and node.worker_name else node.name


def _configure_node_logging(name: str, config: DeploymentConfig) -> None:
    from detnewton.observability.logs import LogFormat, configure_logging

    configure_logging(name, config.logging.level, LogFormat(config.logging.format))


def _build_command(role: str, **options: object) -> list[str]:
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items() if value is not None]
    return [sys.executable, "-P", "-m", "detnewton", role, *arguments]


def preload_libraries(*, for_workers: bool) -> None:
    """Do the work that forked nodes would otherwise each repeat."""
    _import_aiohttp()
    for name in _WORKER_MODULES if for_workers else ["detnewton.nodes.coordinator.process"]:
        import_module(name)
    if for_workers:
        from detnewton.numerics.split_rows import warm_up_kernels

        warm_up_kernels()


def _import_store_client(config: DeploymentConfig) -> None:
    """The import would otherwise delay the node's first retrain by over 0.1 s."""
    if any(root.startswith("s3://") for root in (config.snapshots.root or "", *config.snapshots.site_roots.values())):
        import_module("detnewton.readers.stores.s3_store")


def _import_aiohttp() -> None:
    """Skip the system's CA bundle, which aiohttp parses on import. Nodes trust only their deployment's CA.

    The variable is restored, because pyarrow needs that bundle for object stores.
    """
    environment = os.environ.copy()
    os.environ["SSL_CERT_FILE"] = os.devnull
    import_module("aiohttp")
    del os.environ["SSL_CERT_FILE"]
    os.environ.update(environment)
