"""One retrain on a local cluster that exists only for it."""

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
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import TrainingSettings
from detnewton.model import Model

HEALTH_CHECK_SECONDS = 0.5

Result = TypeVar("Result")


@dataclass(frozen=True)
class TrainingResult:
    model: Model
    """Check `converged`."""
    reason: str
    """Why the retrain ended."""
    rounds: list[RoundOverview]


def train_model(
    location: Path | str,
    settings: TrainingSettings,
    *,
    worker_count: int | None = None,
    replica_count: int = 1,
    state_directory: Path | None = None,
    initial_model: Model | None = None,
    on_status: Callable[[RetrainStatus], None] = lambda status: None,
) -> TrainingResult:
    """Train on every row of `location`, the local path or object store URI of a directory or of one file.

    A directory gets one worker for each shard; a file is divided among `worker_count` workers, by default one. Bad data
    raises `InputError`. `on_status` is called after each round. The caller is not forked, so it may have threads.
    """
    if worker_count is not None and not 1 <= worker_count <= MAX_SHARD_COUNT:
        raise InputError(f"worker_count must be between 1 and {MAX_SHARD_COUNT}, got {worker_count}")
    check_separation(Path(location), state_directory)
    settings = structs.replace(settings, minimum_coverage=1.0, gate=False)
    topology = Topology(replica_count=replica_count, training=settings)
    with open_local_cluster(topology, state_directory) as cluster:
        retrain_id = _start_retrain(cluster, str(location), worker_count, initial_model)
        status = _follow_retrain(cluster, retrain_id, on_status)
        if status.is_input_error:
            raise InputError(status.reason)
        if (version := status.version) is None:
            raise DetnewtonError(status.reason)
        model = _call_with_retries(cluster, lambda: cluster.client.get_model(version))
    return TrainingResult(model, status.reason, status.rounds)


def _start_retrain(
    cluster: LocalCluster,
    location: str,
    worker_count: int | None,
    initial_model: Model | None,
) -> str:
    # The modules that load pyarrow are imported late, so that the launchers and then the nodes start meanwhile.
    from detnewton.cluster.shards import measure_shards
    from detnewton.cluster.source import prepare_source

    source = prepare_source(location, worker_count, cluster.state.scratch_directory)
    shard_sizes = measure_shards(source.get_uri())
    if not 1 <= len(shard_sizes) <= MAX_SHARD_COUNT:
        raise InputError(
            f"the directory {source.snapshot!r} has {len(shard_sizes)} shards: expected 1 to {MAX_SHARD_COUNT} "
            ".parquet, .arrow or .csv files, or directories of them"
        )
    cluster.start_nodes(source.root, shard_sizes, preload_snapshot=source.snapshot)

    from detnewton.data.manifest import build_manifest

    manifest = build_manifest(source.get_uri(), cluster.config.training.get_data_settings())

    def submit_retrain() -> str:
        retrain_id = cluster.client.submit_retrain(
            source.snapshot, manifest=manifest, initial_model=initial_model, allow_older=True
        )
        # An interrupted run may have left a retrain that these workers cannot serve.
        for other in cluster.client.list_retrains(limit=MAX_LIST_LENGTH):
            if other.id != retrain_id and other.state not in FINISHED_STATES:
                cluster.client.cancel_retrain(other.id)
        return retrain_id

    return _call_with_retries(cluster, submit_retrain)


def _follow_retrain(
    cluster: LocalCluster, retrain_id: str, on_status: Callable[[RetrainStatus], None]
) -> RetrainStatus:
    def follow_until_health_check() -> RetrainStatus:
        for status in cluster.client.follow_retrain(retrain_id, timeout_seconds=HEALTH_CHECK_SECONDS):
            on_status(status)
        return status

    while (status := _call_with_retries(cluster, follow_until_health_check)).state not in FINISHED_STATES:
        if status.progress and status.progress.shard_errors:
            raise InputError(next(iter(status.progress.shard_errors.values())))
    return status


def _call_with_retries(cluster: LocalCluster, call: Callable[[], Result]) -> Result:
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
