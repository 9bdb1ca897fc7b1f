"""One retrain on a local cluster that exists only for it."""

import os
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from msgspec import structs

from detnewton.api import FINISHED_STATES, MAX_LIST_LENGTH, MAX_SHARD_COUNT, RetrainStatus, RoundOverview
from detnewton.client import UnavailableError
from detnewton.cluster.local import START_TIMEOUT_SECONDS, LocalCluster, open_local_cluster
from detnewton.cluster.state import check_separation
from detnewton.cluster.topology import Topology
from detnewton.data.names import validate_name
from detnewton.errors import DetnewtonError, InputError
from detnewton.model import Model
from detnewton.protocol.settings import TrainingSettings

HEALTH_CHECK_SECONDS = 0.5
FALLBACK_SNAPSHOT_NAME = "data"

Result = TypeVar("Result")


@dataclass(frozen=True)
class TrainingResult:
    model: Model
    """Check `converged`."""
    reason: str
    """Why the retrain ended."""
    rounds: list[RoundOverview]


def train_model(
    shard_path: Path,
    settings: TrainingSettings,
    *,
    worker_count: int | None = None,
    replica_count: int = 1,
    state_directory: Path | None = None,
    initial_model: Model | None = None,
    on_status: Callable[[RetrainStatus], None] = lambda status: None,
) -> TrainingResult:
    """Train on every row of `shard_path`: a directory with one worker for each shard, or one file.

    A file is divided among `worker_count` workers, by default one. Bad data raises `InputError`. `on_status` is called
    at least once after each round. The calling process is not forked, so it may have threads.
    """
    _check_shard_path(shard_path, worker_count)
    check_separation(shard_path, state_directory)
    settings = structs.replace(settings, minimum_coverage=1.0, gate=False)
    topology = Topology(replica_count=replica_count, training=settings)
    with open_local_cluster(topology, state_directory) as cluster:
        snapshot_directory = _prepare_snapshot(
            shard_path.absolute(), worker_count or 1, cluster.state.scratch_directory
        )
        retrain_id = _start_retrain(cluster, snapshot_directory, initial_model)
        status = _follow_retrain(cluster, retrain_id, on_status)
        if status.is_input_error:
            raise InputError(status.reason)
        if (version := status.version) is None:
            raise DetnewtonError(status.reason)
        model = _call_cluster(cluster, lambda: cluster.client.get_model(version))
    return TrainingResult(model, status.reason, status.rounds)


def _check_shard_path(shard_path: Path, worker_count: int | None) -> None:
    if not shard_path.exists():
        raise InputError(f"{shard_path} does not exist")
    if worker_count is not None and not 1 <= worker_count <= MAX_SHARD_COUNT:
        raise InputError(f"worker_count must be between 1 and {MAX_SHARD_COUNT}, got {worker_count}")
    if worker_count is not None and shard_path.is_dir():
        raise InputError(f"{shard_path} is a directory, which has one worker for each shard: --workers divides a file")


def _prepare_snapshot(shard_path: Path, worker_count: int, scratch_directory: Path) -> Path:
    """Return a directory of shards whose name is a valid snapshot name."""
    name = os.path.basename(os.path.normpath(shard_path))
    try:
        validate_name("snapshot", name)
    except InputError:
        name = FALLBACK_SNAPSHOT_NAME
    if shard_path.is_dir() and shard_path.name == name:
        return shard_path
    snapshot_directory = scratch_directory / name
    if shard_path.is_dir():
        snapshot_directory.symlink_to(shard_path)
    else:
        from detnewton.data.splitting import split_file

        split_file(str(shard_path), snapshot_directory, worker_count)
    return snapshot_directory


def _start_retrain(cluster: LocalCluster, snapshot_directory: Path, initial_model: Model | None) -> str:
    # pyarrow is imported here, not at the top, so that the launchers have already started.
    from detnewton.cluster.shards import measure_shards

    shards = measure_shards(snapshot_directory)
    if not 1 <= len(shards) <= MAX_SHARD_COUNT:
        raise InputError(
            f"{snapshot_directory} has {len(shards)} shards: expected 1 to {MAX_SHARD_COUNT} "
            ".parquet, .arrow or .csv files, or directories of them"
        )
    snapshot = snapshot_directory.name
    cluster.start_nodes(snapshot_directory.parent, shards, preload_snapshot=snapshot)

    from detnewton.data.manifest import build_manifest

    manifest = build_manifest(str(snapshot_directory), cluster.config.training.get_data_settings())

    def submit_retrain() -> str:
        retrain_id = cluster.client.submit_retrain(snapshot, manifest=manifest, initial_model=initial_model)
        # An interrupted run may have left a retrain that these workers cannot serve.
        for other in cluster.client.list_retrains(limit=MAX_LIST_LENGTH):
            if other.id != retrain_id and other.state not in FINISHED_STATES:
                cluster.client.cancel_retrain(other.id)
        return retrain_id

    return _call_cluster(cluster, submit_retrain)


def _follow_retrain(
    cluster: LocalCluster, retrain_id: str, on_status: Callable[[RetrainStatus], None]
) -> RetrainStatus:
    def follow_briefly() -> RetrainStatus:
        for status in cluster.client.follow_retrain(retrain_id, timeout_seconds=HEALTH_CHECK_SECONDS):
            on_status(status)
        return status

    while (status := _call_cluster(cluster, follow_briefly)).state not in FINISHED_STATES:
        if status.progress and status.progress.shard_errors:
            raise InputError(next(iter(status.progress.shard_errors.values())))
    return status


def _call_cluster(cluster: LocalCluster, call: Callable[[], Result]) -> Result:
    """Repeat `call` while the replicas are unavailable, unless the retrain can no longer finish."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        if exits := cluster.worker_group.describe_exits():
            raise DetnewtonError(f"worker {exits[0]}")
        if len(exits := cluster.server_group.describe_exits()) > len(cluster.config.coordinators) // 2:
            raise DetnewtonError("; ".join(exits))
        try:
            return call()
        except UnavailableError:
            if time.monotonic() > deadline:
                raise
