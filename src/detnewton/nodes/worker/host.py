"""What a worker keeps across assignments: its splits, its listing and its last answer."""

import itertools
import logging
import threading
import traceback
from dataclasses import dataclass

import msgspec
import numpy as np

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.data.cache import ColumnKey, get_file_key
from detnewton.data.errors import DataUnavailableError
from detnewton.data.pipeline import ScanAbortedError, SplitSource
from detnewton.formats.codec import decode_value
from detnewton.formats.settings import DataSettings, compute_decay
from detnewton.formats.splits import FileEntry, Split
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.worker.inventory import Listing, Storage
from detnewton.nodes.worker.profiler import ProfileCache
from detnewton.nodes.worker.whole_pipeline import WholePipeline, WholeScan
from detnewton.numerics.split_rows import SplitRows
from detnewton.optimizer.task import Contribution, RoundTask
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from detnewton.retrain.messages import Allocation, Assignment, RoundRequest, RoundTag, Submission

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ScanResult:
    tag: RoundTag
    version: int
    """Of the pipeline's allocation that it covers."""
    contribution: Contribution
    hessian: np.ndarray | None

    def build_submission(self, allocation_number: int) -> Submission:
        contribution = msgspec.structs.replace(self.contribution, part_number=allocation_number)
        return Submission(tag=self.tag, contributions=[contribution], hessian=self.hessian)


class SplitHost:
    """Call the methods on the event loop. Loading continues through a reconnection and through a change of leader."""

    def __init__(self, storage: Storage, pipeline: WholePipeline) -> None:
        self.identity = storage.identity
        self.pipeline = pipeline
        self.profiles: ProfileCache = {}
        self._storage = storage
        self._retrain_id: str | None = None
        self._listing = Listing()
        self._step = self._create_step()
        self._step_lock = threading.Lock()
        self._answer: ScanResult | None = None
        self._hessian_source = 0
        """Stands for the round and the allocated splits at the start of the last scan."""

    async def list_files(self, assignment: Assignment, expected_digest: str | None) -> Listing:
        """A storage outage does not withdraw the files that were listed for the same retrain: they may be in memory."""
        if assignment.retrain_id != self._retrain_id:
            self._retrain_id, self._listing = assignment.retrain_id, Listing()
            self._step, self._answer = self._create_step(), None
        arguments = assignment.snapshots, assignment.data_settings, expected_digest, assignment.needs_fingerprints
        listing = await run_in_daemon_thread(self._storage.list_window, *arguments)
        listed_ages = {entry.age for entry in self._listing.files}
        errors = listing.listing_errors
        if not any(isinstance(errors.get(age), DataUnavailableError) for age in listed_ages):
            self._listing = listing
        return self._listing

    async def preload_window(self, preload: Preload) -> bool:
        """Start loading the worker's own shard. Return False if some of its files may still be missing."""
        if self.identity.shard is None:
            return True
        listing = await run_in_daemon_thread(self._storage.list_window, preload.snapshots, preload.data_settings)
        self._load_shard(listing, preload.data_settings)
        logger.info("preloading", extra={"snapshot": preload.snapshots[0], "file_count": len(listing.files)})
        return not any(isinstance(error, DataUnavailableError) for error in listing.listing_errors.values())

    def start_loading(self, assignment: Assignment, listing: Listing) -> None:
        """A worker with a shard credential will be allocated all its files, so it need not wait for the leader."""
        if self.identity.shard is not None:
            self._load_shard(listing, assignment.data_settings)

    def allocate_splits(self, assignment: Assignment, allocation: Allocation, listing: Listing) -> None:
        columns = ColumnKey(assignment.data_settings, tuple(allocation.feature_names), allocation.encoding)
        self._allocate(allocation.splits, listing, columns)

    def list_cached_splits(self, listing: Listing, settings: DataSettings) -> list[Split]:
        entries = {get_file_key(file): entry for entry, file in listing.files.items()}
        names = () if settings.needs_encoding else tuple(sorted(listing.feature_names))
        splits = (
            Split(entries[key.rows.files[0]], key.rows.part, key.rows.part_count)
            for key in list(self.pipeline._cache._splits)
            if key.rows.files[0] in entries
            and key.columns.settings == settings
            and names in ((), key.columns.feature_names)
        )
        return list(dict.fromkeys(splits))

    async def evaluate_request(self, assignment: Assignment, request: RoundRequest, blob: bytes | None) -> ScanResult:
        """Scan the allocated splits; raise `ScanAbortedError` if the scan is stopped."""
        previous, version = self._answer, self.pipeline.version
        if previous is not None and (previous.tag, previous.version) == (request.tag, version):
            return previous
        source = version << 32 | request.tag.round_number
        is_reopened, self._hessian_source = source == self._hessian_source, source
        arguments = self._step, self.pipeline.start_whole_scan(), source, request, blob, assignment.half_life
        answer = await run_in_daemon_thread(self._evaluate_scan, *arguments)
        self.pipeline.stop_whole_scan()
        if is_reopened and answer.version != version:
            raise ScanAbortedError  # The step may have reused a Hessian that lacks the splits added meanwhile.
        self._answer = answer
        return answer

    def _evaluate_scan(
        self,
        step: WorkerStep,
        scan: WholeScan,
        hessian_source: int,
        request: RoundRequest,
        blob: bytes | None,
        half_life: float | None,
    ) -> ScanResult:
        def apply_row_weights(index: int, split: SplitSource, rows: SplitRows) -> WeightedRows:
            return WeightedRows(index, rows, compute_decay(split.age, half_life), split.age)

        task = decode_value(request.task, RoundTask)
        chunks = itertools.starmap(apply_row_weights, self.pipeline.read_whole_scan(scan))
        try:
            with self._step_lock:
                result = step.evaluate(
                    task, blob, hessian_source, self.pipeline.count_rows(self.pipeline.sources), chunks
                )
        except Exception as error:
            traceback.clear_frames(error.__traceback__)  # They would hold chunks until a garbage collection.
            raise
        return ScanResult(request.tag, scan.version, *result)

    def _create_step(self) -> WorkerStep:
        return WorkerStep(self.identity.name, self.identity.site, self.pipeline.thread_count)

    def _load_shard(self, listing: Listing, settings: DataSettings) -> None:
        cached: dict[FileEntry, list[Split]] = {}
        for split in self.list_cached_splits(listing, settings):
            cached.setdefault(split.file, []).append(split)
        splits = [split for entry in listing.files for split in cached.get(entry, [Split(entry)])]
        if listing.feature_names and not settings.needs_encoding:
            columns = ColumnKey(settings, tuple(sorted(listing.feature_names)))
            self._allocate(dict(enumerate(splits, -len(splits))), listing, columns)

    def _allocate(self, splits: dict[int, Split], listing: Listing, columns: ColumnKey) -> None:
        files = {entry: ((file,), str(get_file_key(file))) for entry, file in listing.files.items()}
        found = {i: files.get(s.file, ((), "")) for i, s in splits.items()}
        sources = {i: SplitSource(s, found[i][0], found[i][1], s.file.age, False) for i, s in splits.items()}
        self.pipeline.allocate_all(sources, columns, {snapshot for _, snapshot in files.values()})
