"""Retrains of one input, on a local cluster that exists only for them."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from msgspec import structs

from detnewton.api import FINISHED_STATES, MAX_LIST_LENGTH, RetrainStatus
from detnewton.client import Client, NotFoundError, UnavailableError
from detnewton.cluster.local import START_TIMEOUT_SECONDS, LocalCluster, open_local_cluster
from detnewton.cluster.stalls import StallDetector
from detnewton.cluster.state import check_separation
from detnewton.cluster.topology import Topology
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.reports import Evaluation, RetrainState
from detnewton.formats.settings import TrainingSettings
from detnewton.model import Model

if TYPE_CHECKING:
    from detnewton.cluster.source import Source

HEALTH_CHECK_SECONDS = 0.5

Result = TypeVar("Result")


@dataclass(frozen=True)
class TrainingResult:
    model: Model
    """Check `converged`."""
    reason: str
    """Why the retrain ended."""
    held_out: Evaluation | None
    """None unless the model has converged and rows were held out."""
    violations: Sequence[str] = ()
    """The checks of the release gate that the model or its newest snapshot has failed."""
    files_digest: str | None = None
    is_published: bool = False
    """Also of a candidate that has been promoted. `model` is then the published copy."""


def fetch_result(client: Client, status: RetrainStatus) -> TrainingResult:
    """Return the result of a finished retrain, or raise its error if it ended without a model."""
    if status.is_input_error:
        raise InputError(status.reason)
    if status.version is None:
        raise DetnewtonError(status.reason)
    held_out = None
    if status.gate is not None and status.gate.is_held_out:
        overall = status.gate.overall
        held_out = Evaluation.from_metrics(overall.candidate, overall.row_count, overall.click_rate)
    violations = status.gate.violations if status.gate and status.state is RetrainState.REJECTED else []
    try:
        model = client.get_model(status.version)
    except NotFoundError:
        if status.state is not RetrainState.FAILED:
            raise
        raise DetnewtonError(status.reason) from None  # An id model's earlier rounds are no versions.
    is_published = status.state is RetrainState.PUBLISHED
    return TrainingResult(model, status.reason, held_out, violations, status.files_digest, is_published)


@dataclass(frozen=True)
class LocalTrainer:
    """The workers keep their rows between retrains."""

    cluster: LocalCluster
    snapshot: str
    local_paths: Sequence[str]
    """Of the snapshot's files, unless they are in an object store."""
    snapshot_pattern: str | None = None

    def run_retrain(
        self, on_status: Callable[[RetrainStatus], None] = lambda status: None, **fields: object
    ) -> TrainingResult:
        """`fields` are those of `RetrainRequest`. `on_status` is called after each round."""
        cluster, client = self.cluster, self.cluster.client
        if self.snapshot_pattern is not None:
            fields["snapshot_pattern"] = self.snapshot_pattern
        if isinstance(model := fields.get("initial_model"), Model):
            _provide_coefficients(cluster, model)

        def submit_retrain() -> str:
            retrain_id = client.submit_retrain(self.snapshot, allow_older=True, allow_label_change=True, **fields)
            # An interrupted run may have left a retrain that these workers cannot serve.
            for other in client.list_retrains(limit=MAX_LIST_LENGTH):
                if other.id != retrain_id and other.state not in FINISHED_STATES:
                    client.cancel_retrain(other.id)
            return retrain_id

        retrain_id = _call_with_retries(cluster, submit_retrain)
        status = _follow_retrain(cluster, retrain_id, StallDetector(self.local_paths), on_status)
        return _call_with_retries(cluster, lambda: fetch_result(client, status))


@contextlib.contextmanager
def open_trainer(
    location: Path | str,
    settings: TrainingSettings,
    *,
    worker_count: int | None = None,
    memory_limit: int | None = None,
    replica_count: int = 1,
    state_directory: Path | None = None,
    snapshot_pattern: str | None = None,
) -> Iterator[LocalTrainer]:
    """Yield a trainer for every row of `location`, the local path or object store URI of a directory or of one file.

    A pool of `worker_count` workers shares the files; `memory_limit` applies to each. Bad data raises `InputError`.
    """
    check_separation(Path(location), state_directory)
    # The gate skips unfit older snapshots. The model of a rejected retrain is returned too.
    settings = structs.replace(settings, minimum_coverage=1.0, gate=settings.window > 1)
    overrides = _build_overrides(memory_limit, is_temporary=state_directory is None, independent_windows=True)
    topology = Topology(replica_count=replica_count, pool_size=worker_count, training=settings, overrides=overrides)
    with open_local_cluster(topology, state_directory) as cluster:
        try:
            snapshot, local_paths = _start_nodes(cluster, str(location), snapshot_pattern)
            yield LocalTrainer(cluster, snapshot, local_paths, snapshot_pattern if settings.window > 1 else None)
        except InputError as error:
            from detnewton.loading.encoding_advice import extend_advice

            raise extend_advice(error, str(location), settings) from None


@dataclass(frozen=True)
class SeriesTrainer:
    """Trains candidates of any snapshots of one root. The workers keep their rows between them."""

    cluster: LocalCluster
    root: str
    snapshot_pattern: str | None

    def run_candidate(
        self, snapshot: str, baseline_version: int, on_status: Callable[[RetrainStatus], None]
    ) -> RetrainStatus:
        """Return the final status. The coefficient files of the versions below `baseline_version` are removed.

        Raise `InputError` if `snapshot` has no data file, for which the cluster would wait without a timeout.
        """
        from detnewton.cluster.source import describe_source

        describe_source(self.root, snapshot)
        cluster, client = self.cluster, self.cluster.client

        def submit_retrain() -> str:
            if baseline_version:
                client.prune_coefficients(baseline_version)
            return client.submit_retrain(
                snapshot, publish=False, baseline_version=baseline_version, snapshot_pattern=self.snapshot_pattern
            )

        return _follow_retrain(cluster, _call_with_retries(cluster, submit_retrain), StallDetector([]), on_status)


@contextlib.contextmanager
def open_series_trainer(
    root: str,
    first_snapshot: str,
    snapshot_pattern: str | None,
    settings: TrainingSettings,
    worker_count: int | None = None,
    memory_limit: int | None = None,
) -> Iterator[SeriesTrainer]:
    """The default `worker_count` follows from the size of `first_snapshot`."""
    from detnewton.cluster.source import describe_source

    source = describe_source(root, first_snapshot)
    overrides = _build_overrides(memory_limit, is_temporary=True, independent_windows=False)
    topology = Topology(replica_count=1, pool_size=worker_count, training=settings, overrides=overrides)
    with open_local_cluster(topology, None) as cluster:
        _start_pool(cluster, source)
        yield SeriesTrainer(cluster, root, snapshot_pattern)


def _build_overrides(
    memory_limit: int | None, *, is_temporary: bool, independent_windows: bool
) -> dict[str, dict[str, object]]:
    overrides: dict[str, dict[str, object]] = {
        "snapshots": {"trust_listing": True, "independent_windows": independent_windows}
    }
    if is_temporary:
        overrides["history"] = {"max_vector_bytes": 0}
    if memory_limit is not None:
        overrides["worker"] = {"memory_limit": memory_limit}
    return overrides


def _provide_coefficients(cluster: LocalCluster, model: Model) -> None:
    """A request only names the file of its `initial_model`. The replicas delete this copy once a round is saved."""
    if model.ids and model.ids.has_content:
        from detnewton.storage.log.index import VersionIndex

        for coordinator in cluster.config.coordinators:
            blobs = VersionIndex(Path(coordinator.data_directory)).blobs
            if not blobs.has_blob(model.ids.sha256):
                blobs.write_blobs({model.ids.sha256: [model.ids.get_table().content]})


def _start_nodes(cluster: LocalCluster, location: str, snapshot_pattern: str | None) -> tuple[str, list[str]]:
    """Return the name of the snapshot that `location` is, and the paths of its local files."""
    # This module loads pyarrow. It is imported late, so that the launchers start meanwhile.
    from detnewton.cluster.source import prepare_source

    pool_size = cluster.topology.pool_size
    source = prepare_source(
        location, pool_size, cluster.state.scratch_directory, cluster.topology.training, snapshot_pattern
    )
    _start_pool(cluster, source)
    return source.snapshot, [file.path for file in source.files if file.is_local]


def _start_pool(cluster: LocalCluster, source: "Source") -> None:
    from detnewton.cluster.source import choose_worker_count

    pool_size = cluster.topology.pool_size
    worker_count = pool_size or choose_worker_count(source.files, cluster.topology.training)
    is_divisible = any(file.is_splittable for file in source.files)
    busy_count = worker_count if is_divisible else min(worker_count, len(source.files))
    cluster.start_servers(source.root)
    cluster.start_workers(cluster.topology.plan_pool(pool_size or busy_count, busy_count))
    # A retrain allocates its splits among the workers that are connected when it starts.
    cluster.wait_until_ready()


def _follow_retrain(
    cluster: LocalCluster, retrain_id: str, stalls: StallDetector, on_status: Callable[[RetrainStatus], None]
) -> RetrainStatus:
    def follow_until_health_check() -> RetrainStatus:
        for status in cluster.client.follow_retrain(retrain_id, timeout_seconds=HEALTH_CHECK_SECONDS):
            on_status(status)
        return status

    while (status := _call_with_retries(cluster, follow_until_health_check)).state not in FINISHED_STATES:
        stalls.check_status(status, time.monotonic())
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
