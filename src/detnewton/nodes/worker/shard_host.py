"""The one shard that a worker holds in memory."""

import gc
import logging
import time
from typing import NamedTuple

from detnewton.data.errors import DataUnavailableError
from detnewton.data.fingerprint import compute_fingerprint, compute_revision
from detnewton.data.loading import load_shard
from detnewton.data.snapshots import find_shard_files, get_snapshot_uri
from detnewton.formats.settings import DataSettings
from detnewton.nodes.worker.state import StateStore
from detnewton.numerics.dense_shard import warm_up_kernels
from detnewton.numerics.tile_memory import TileMemory
from detnewton.retrain.evaluation import Evaluator
from detnewton.retrain.messages import RoundRequest, ShardSummary, Submission

logger = logging.getLogger(__name__)


class _LoadedShard(NamedTuple):
    snapshot: str
    settings: DataSettings
    revision: str
    summary: ShardSummary
    evaluator: Evaluator


class ShardHost:
    """Every method blocks. Call them from one thread at a time."""

    def __init__(self, shard: str, worker: str, data_directory: str, state: StateStore, thread_count: int) -> None:
        self.shard = shard
        self.worker = worker
        self._data_directory = data_directory
        self._state = state
        self._thread_count = thread_count
        self._memory = TileMemory()
        self._loaded: _LoadedShard | None = None

    def warm_up(self) -> None:
        warm_up_kernels()

    def load_snapshot(self, snapshot: str, settings: DataSettings) -> ShardSummary:
        """Load the shard unless the same content is already in memory."""
        snapshot_uri = get_snapshot_uri(self._data_directory, snapshot)
        if summary := self._get_current_summary(snapshot, snapshot_uri, settings):
            return summary
        self._loaded = None  # Two shards may not fit in memory together.
        gc.collect()  # The traceback of a failed attempt holds its arrays in a reference cycle.
        start_time = time.monotonic()
        revision = compute_revision(find_shard_files(snapshot_uri, self.shard))
        data, summary = load_shard(snapshot_uri, self.shard, settings, self._thread_count, self._memory)
        evaluator = Evaluator(
            self.shard,
            self.worker,
            data,
            summary.feature_names,
            summary.training_row_count,
            summary.training_weight_sum,
            self._state,
        )
        self._loaded = _LoadedShard(snapshot, settings, revision, summary, evaluator)
        seconds = round(time.monotonic() - start_time, 3)
        logger.info("shard loaded", extra={"snapshot": snapshot, "row_count": summary.row_count, "seconds": seconds})
        return summary

    def has_dimension(self, dimension: int) -> bool:
        """Return whether the loaded shard has `dimension - 1` features. A shard with no rows has every dimension."""
        assert self._loaded is not None, "load_snapshot must succeed first"
        summary = self._loaded.summary
        return summary.row_count == 0 or len(summary.feature_names) + 1 == dimension

    def evaluate_request(self, request: RoundRequest, reference_blob: bytes | None) -> Submission:
        assert self._loaded is not None, "load_snapshot must succeed first"
        return self._loaded.evaluator.evaluate(request, reference_blob)

    def _get_current_summary(self, snapshot: str, snapshot_uri: str, settings: DataSettings) -> ShardSummary | None:
        loaded = self._loaded
        if loaded is None or (loaded.snapshot, loaded.settings) != (snapshot, settings):
            return None
        try:
            files = find_shard_files(snapshot_uri, self.shard)
            identity = compute_fingerprint(files), compute_revision(files)
        except DataUnavailableError:
            # A storage outage need not stop a retrain: the leader compares the fingerprint with the manifest's.
            return loaded.summary
        return loaded.summary if identity == (loaded.summary.fingerprint, loaded.revision) else None
