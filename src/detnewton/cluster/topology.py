"""Which nodes a local cluster has, and the deployment configuration that describes them."""

import contextlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, get_type_hints
from urllib.parse import urlsplit

import msgspec

from detnewton.cluster.nodes import WorkerNode
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.cluster.state import StateDirectory
from detnewton.concurrency.resources import count_cores
from detnewton.config.consensus import LOCAL_TIMEOUTS
from detnewton.config.coordinator import CoordinatorConfig, SnapshotSettings
from detnewton.config.deployment import DeploymentConfig, load_config
from detnewton.config.relay import RelayConfig
from detnewton.config.security import SecurityConfig
from detnewton.config.worker import DEFAULT_SITE
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import TimingSettings, TrainingSettings
from detnewton.formats.shard_listings import derive_worker_name

REPLICA_COUNTS = (1, 3, 5, 7)
MAX_POOL_SIZE = 10_000
_PUNCTUAL_WORKERS_PER_CORE = 20
"""More than these wait so long for a core that they would be suspected.

See journal/measurements/pool-on-one-machine.md.
"""
ADJUSTABLE_SECTIONS = (
    "consensus",
    "history",
    "logging",
    "models",
    "priority",
    "schedule",
    "snapshots",
    "timing",
    "training",
    "worker",
)


@dataclass(frozen=True, kw_only=True)
class Topology:
    replica_count: int = 1
    site_count: int = 1
    site_names: Sequence[str] = ()
    """The `site_count` names, if the data's layout fixes them."""
    relays_per_site: int = 0
    standbys_per_shard: int = 0
    pool_size: int | None = None
    """The number of workers that read any file. None runs one worker for each shard."""
    tls: bool = False
    training: TrainingSettings = field(default_factory=TrainingSettings)
    overrides: Mapping[str, Any] = field(default_factory=dict)
    """Values for the `ADJUSTABLE_SECTIONS` of the configuration, as nested tables."""

    def __post_init__(self) -> None:
        for name, values in self.overrides.items():
            if name not in ADJUSTABLE_SECTIONS:
                raise InputError(f"section {name!r} cannot be set; the sections are {', '.join(ADJUSTABLE_SECTIONS)}")
            if name != "priority" and not isinstance(values, dict):
                raise InputError(f"{name!r} is a section: expected SECTION.KEY=VALUE, got {name}={values!r}")
        if self.replica_count not in REPLICA_COUNTS:
            raise InputError(f"replica_count must be one of {REPLICA_COUNTS}, got {self.replica_count}")
        if self.pool_size is not None and not 1 <= self.pool_size <= MAX_POOL_SIZE:
            raise InputError(f"worker_count must be between 1 and {MAX_POOL_SIZE}, got {self.pool_size}")
        if self.pool_size is not None and self.standbys_per_shard:
            raise InputError("--standbys cannot be combined with --workers: in a pool, any worker replaces another")

    def get_site_name(self, index: int) -> str:
        names = self.site_names or [f"site-{number}" for number in range(self.site_count)]
        return names[index % self.site_count] if self.site_names or self.site_count > 1 else DEFAULT_SITE

    def plan_pool(self, worker_count: int, busy_count: int) -> list[WorkerNode]:
        """Return a pool's workers, each in the next site. The cores are divided among the `busy_count` with data."""
        sites = [self.get_site_name(index) for index in range(worker_count)]
        return [
            WorkerNode(
                derive_pool_name(site),
                site=site,
                thread_count=self._choose_thread_count(1 / busy_count),
                worker_name=f"worker-{index}",
            )
            for index, site in enumerate(sites)
        ]

    def _choose_thread_count(self, core_share: float) -> int | None:
        if "thread_count" in self.overrides.get("worker", {}):
            return None
        return max(1, round(count_cores() * core_share))

    def plan_shard_workers(self, known_sizes: Mapping[str, int], new_sizes: Mapping[str, int]) -> list[WorkerNode]:
        """Return each new shard's primary worker and its standbys, each in the next site. Sizes are in bytes.

        The cores are divided in proportion to size, because a round lasts as long as its slowest worker.
        """
        suffixes = ["", *(f"+standby{index + 1}" for index in range(self.standbys_per_shard))]
        total_size = max(1, sum(known_sizes.values()) + sum(new_sizes.values())) * len(suffixes)
        return [
            WorkerNode(
                derive_worker_name(shard) + suffix,
                shard,
                self.get_site_name(shard_index + copy_index),
                thread_count=self._choose_thread_count(size / total_size),
            )
            for shard_index, (shard, size) in enumerate(new_sizes.items(), len(known_sizes))
            for copy_index, suffix in enumerate(suffixes)
        ]


def derive_pool_name(site: str) -> str:
    return f"pool-{derive_worker_name(site)}"


def build_config(
    topology: Topology, state: StateDirectory, ports: PortReservations, data_root: str, worker_count: int = 0
) -> DeploymentConfig:
    load_factor = (topology.pool_size or worker_count) / count_cores() / _PUNCTUAL_WORKERS_PER_CORE
    config = DeploymentConfig(
        coordinators=_build_coordinators(topology, state, ports),
        security=SecurityConfig(directory=str(state.credential_directory), tls=topology.tls),
        relays=tuple(
            RelayConfig(name=f"relay-{index}", site=topology.get_site_name(index), port=ports.reserve_free_port())
            for index in range(topology.site_count * topology.relays_per_site)
        ),
        snapshots=SnapshotSettings(
            root=None if "site_roots" in topology.overrides.get("snapshots", {}) else data_root,
            require_marker=False,
            trust_first_snapshot=True,
        ),
        training=topology.training,
        consensus=LOCAL_TIMEOUTS,
        timing=TimingSettings(suspicion_factor=max(load_factor, 1.0)),
    )
    sections = {name: _override_section(config, name, values) for name, values in topology.overrides.items()}
    try:
        return DeploymentConfig(**msgspec.structs.asdict(config) | sections)
    except ValueError as error:
        raise InputError(f"invalid setting: {error}") from error


def _build_coordinators(
    topology: Topology, state: StateDirectory, ports: PortReservations
) -> tuple[CoordinatorConfig, ...]:
    """Keep the ports of an earlier run. etcd stores its peer URLs, so those cannot change."""
    previous = load_config(state.config_path).coordinators if state.config_path.exists() else ()
    if previous and len(previous) != topology.replica_count:
        raise InputError(
            f"{state.path} holds a cluster of {len(previous)} replicas, not {topology.replica_count}: "
            f"pass --replicas {len(previous)} or use another state directory"
        )
    coordinators = []
    for index in range(topology.replica_count):
        port = peer_port = None
        if previous:
            with contextlib.suppress(DetnewtonError):
                port = _reserve_url_port(ports, previous[index].url)
            peer_port = _reserve_url_port(ports, previous[index].etcd_peer_url)
        elif topology.replica_count > 1:
            peer_port = ports.reserve_free_port()
        name = f"replica-{index}"
        coordinator = CoordinatorConfig(
            name=name,
            url=f"{'https' if topology.tls else 'http'}://{HOST}:{port or ports.reserve_free_port()}",
            data_directory=state.path / "replicas" / name,
            etcd_peer_url=f"https://{HOST}:{peer_port}" if peer_port else None,
        )
        coordinators.append(coordinator)
    return tuple(coordinators)


def _reserve_url_port(ports: PortReservations, url: str | None) -> int | None:
    if port := urlsplit(url or "").port:
        ports.reserve_port(port)
    return port


def merge_tables(base: Any, changes: Any) -> Any:
    """Return `base` with the values of `changes`. Tables are merged at every depth, and other values are replaced."""
    if not (isinstance(base, dict) and isinstance(changes, dict)):
        return changes
    return base | {key: merge_tables(base.get(key), value) for key, value in changes.items()}


def _override_section(config: DeploymentConfig, name: str, values: object) -> Any:
    section_type = get_type_hints(DeploymentConfig, include_extras=True)[name]
    try:
        return msgspec.convert(merge_tables(msgspec.to_builtins(getattr(config, name)), values), section_type)
    except ValueError as error:
        raise InputError(f"invalid setting in section {name!r}: {error}") from error
