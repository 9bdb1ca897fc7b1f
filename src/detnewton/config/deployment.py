"""The one TOML file that describes a deployment. Every node reads the same file."""

import tomllib
from collections.abc import Mapping
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

import msgspec
import tomli_w
from msgspec.structs import replace

from detnewton.config.consensus import ConsensusConfig, ConsensusTimeouts, ReplicaConfig
from detnewton.config.coordinator import (
    MAX_PRIORITY,
    CoordinatorConfig,
    LoggingSettings,
    ModelConfig,
    Priority,
    ReplicaMove,
    ScheduleSettings,
    SnapshotSettings,
)
from detnewton.config.history import HistoryConfig
from detnewton.config.relay import RelayConfig
from detnewton.config.security import SecurityConfig
from detnewton.config.worker import WorkerConfig
from detnewton.errors import InputError
from detnewton.files import write_atomically
from detnewton.formats.settings import DEFAULT_MODEL, ModelName, TimingSettings, TrainingSettings

FORMAT_VERSION = 1


class DeploymentConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = FORMAT_VERSION
    coordinators: tuple[CoordinatorConfig, ...]
    moves: tuple[ReplicaMove, ...] = ()
    security: SecurityConfig
    relays: tuple[RelayConfig, ...] = ()
    worker: WorkerConfig = WorkerConfig()
    snapshots: SnapshotSettings = SnapshotSettings()
    schedule: ScheduleSettings = ScheduleSettings()
    priority: Priority = 1
    """Of the default model."""
    training: TrainingSettings = TrainingSettings()
    """The settings of scheduled retrains, and the defaults of requested ones."""
    models: dict[ModelName, ModelConfig] = {}
    """The models other than `default`, which `training` and `schedule` describe."""
    timing: TimingSettings = TimingSettings()
    history: HistoryConfig = HistoryConfig()
    consensus: ConsensusTimeouts = ConsensusTimeouts()
    logging: LoggingSettings = LoggingSettings()

    def __post_init__(self) -> None:
        if self.format_version != FORMAT_VERSION:
            raise ValueError(f"format_version is {self.format_version}; this release reads {FORMAT_VERSION}")
        self.get_consensus_config()
        self.training.validate_condition()
        _require_distinct("coordinator urls", self.get_replica_urls())
        _require_distinct("relay names", [relay.name for relay in self.relays])
        _require_distinct("snapshots.shards", list(self.snapshots.shards))
        scheme = "https" if self.security.tls else "http"
        for url in self.get_replica_urls():
            if not url.startswith(f"{scheme}://"):
                raise ValueError(f"security.tls is {str(self.security.tls).lower()}, so {url!r} must use {scheme}://")
        self.snapshots.validate_schedule(self.schedule)
        if DEFAULT_MODEL in self.models:
            raise ValueError(f"models.{DEFAULT_MODEL} is not allowed: [training] and [schedule] configure that model")
        for name, model in self.models.items():
            try:
                self.get_training(name).validate_condition()
                self.snapshots.validate_schedule(model.schedule)
            except (ValueError, msgspec.ValidationError) as error:
                raise ValueError(f"models.{name}: {error}") from error

    def list_markers(self) -> frozenset[str]:
        """Return the markers of every model's schedule."""
        return frozenset({self.schedule.marker, *(model.schedule.marker for model in self.models.values())} - {""})

    def get_training(self, model_name: str, request: Mapping[str, Any] | None = None) -> TrainingSettings:
        """Return `[training]`, changed by the model's own table and then by the settings among `request`."""
        requested = {key: value for key, value in (request or {}).items() if key in TrainingSettings.__struct_fields__}
        inherited = msgspec.to_builtins(self.training)
        changes = self.models.get(model_name, ModelConfig()).training | requested
        if self._has_own_label(model_name, changes.get("label", self.training.label)):
            # Both correct the log-odds of the default model's label.
            del inherited["negative_sampling_rate"], inherited["offset"]
        return reserve_columns(msgspec.convert(inherited | changes, TrainingSettings), set())

    def list_implied_columns(self, model_name: str, label: str) -> set[str]:
        """Return the configured labels, and the offset that `model_name` does not inherit if it predicts `label`."""
        names = {self.training.label, *(model.training.get("label") for model in self.models.values())}
        if self._has_own_label(model_name, label):
            names.add(self.training.offset)
        return {name for name in names if name}

    def _has_own_label(self, model_name: str, label: str) -> bool:
        return model_name != DEFAULT_MODEL and label != self.training.label

    def get_priority(self, model_name: str, publish: bool) -> int:
        """The queue and the workers serve a higher one first. Candidates come last."""
        if not publish:
            return -MAX_PRIORITY - 1
        return self.priority if model_name == DEFAULT_MODEL else self.models.get(model_name, ModelConfig()).priority

    def get_schedule(self, model_name: str) -> ScheduleSettings:
        return self.schedule if model_name == DEFAULT_MODEL else self.models.get(model_name, ModelConfig()).schedule

    def get_coordinator(self, name: str) -> CoordinatorConfig:
        coordinators = {coordinator.name: coordinator for coordinator in self.coordinators}
        if name not in coordinators:
            raise InputError(f"no coordinator is named {name!r}; the configuration has {list(coordinators)}")
        return coordinators[name]

    def get_relay(self, name: str) -> RelayConfig:
        relays = {relay.name: relay for relay in self.relays}
        if name not in relays:
            raise InputError(f"no relay is named {name!r}; the configuration has {list(relays)}")
        return relays[name]

    def get_replica_urls(self) -> list[str]:
        return [coordinator.url for coordinator in self.coordinators]

    def get_relay_urls(self, site: str) -> list[str]:
        """A revoked relay is omitted, because it would receive the workers' tokens."""
        relays = [relay for relay in self.relays if relay.name not in self.security.revoked_names]
        return [relay.get_url(self.security.tls) for relay in relays if relay.site == site]

    def get_consensus_config(self) -> ConsensusConfig:
        names = [move.name for move in self.moves]
        replicas = [
            ReplicaConfig(c.name, c.url, c.etcd_peer_url, c.etcd_listen_url, names.count(c.name))
            for c in self.coordinators
        ]
        return ConsensusConfig(tuple(replicas), self.consensus)


def reserve_columns(settings: TrainingSettings, names: set[str]) -> TrainingSettings:
    """Only names that `settings` would select are added, so that other settings keep their retrain ids."""
    selected = {
        name
        for name in names - {settings.label, settings.weight, settings.offset, *settings.features}
        if any(fnmatchcase(name, pattern) for pattern in settings.features or ["*"])
        and not any(fnmatchcase(name, pattern) for pattern in settings.exclude)
    }
    reserved = selected.union(settings.reserved_columns or ())
    return replace(settings, reserved_columns=tuple(sorted(reserved)) or msgspec.UNSET)


def _require_distinct(description: str, values: list[str]) -> None:
    seen_values = set()
    for value in values:
        if value in seen_values:
            raise ValueError(f"{description} must be distinct, but {value!r} is repeated")
        seen_values.add(value)


def load_config(path: Path) -> DeploymentConfig:
    """Read and validate `path`. Relative paths in it are resolved against its directory."""
    try:
        config = msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), DeploymentConfig, dec_hook=_decode_path)
    except OSError as error:
        raise InputError(f"cannot read the configuration {path}: {error.strerror}") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise InputError(f"invalid configuration {path}: {error}") from error
    return _resolve_paths(config, path.absolute().parent)


def _decode_path(_expected_type: type, value: Any) -> Path:
    if not isinstance(value, str):
        raise TypeError(f"Expected a path, got `{type(value).__name__}`")
    return Path(value)


def _resolve_paths(config: DeploymentConfig, base_directory: Path) -> DeploymentConfig:
    def resolve_root(root: str) -> str:
        return root if "://" in root else str(base_directory / root)

    root = config.snapshots.root
    site_roots = {site: resolve_root(site_root) for site, site_root in config.snapshots.site_roots.items()}
    return replace(
        config,
        coordinators=tuple(replace(c, data_directory=base_directory / c.data_directory) for c in config.coordinators),
        security=replace(config.security, directory=str(base_directory / config.security.directory)),
        snapshots=replace(config.snapshots, root=None if root is None else resolve_root(root), site_roots=site_roots),
    )


def write_config(config: DeploymentConfig, path: Path) -> None:
    document = _remove_nulls(msgspec.to_builtins(config, enc_hook=str, order="deterministic"))
    # An inline value, which `tomli_w` writes if it is empty or short, would not allow a table to be appended.
    if not document["models"]:
        del document["models"]
    tables = [f"[[{name}]]\n{tomli_w.dumps(item)}" for name in ("relays", "moves") for item in document.pop(name)]
    write_atomically(path, "\n".join([tomli_w.dumps(document), *tables]).encode(), mode=0o600)


def _remove_nulls(value: Any) -> Any:
    """TOML has no null. Every optional field defaults to None, so omitting it loses nothing."""
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_nulls(item) for item in value]
    return value
