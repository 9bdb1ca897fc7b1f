"""The engine of a real worker: loads splits through the pipeline, and evaluates each part in a thread."""

import itertools
import logging
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import Executor
from contextlib import suppress
from functools import lru_cache, partial

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.cache.matrix_memory import find_vector_error
from detnewton.cache.pipeline import ColumnKey, Scan, ScanAbortedError, ScanItem, SplitPipeline, SplitSource
from detnewton.cache.scans import MemoryPolicy
from detnewton.datasets.fingerprint_cache import FingerprintCache
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import decode_value
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import DataSettings, compute_decay
from detnewton.formats.splits import Split, SplitSize
from detnewton.id_optimizer.task import IdTask
from detnewton.id_optimizer.worker_step import IdWorkerStep
from detnewton.model.id_types import StoredIdColumn
from detnewton.nodes.worker.engine import AllocatedSplit, PartResult, SplitProgress
from detnewton.nodes.worker.failures import describe_error, describe_failure
from detnewton.nodes.worker.inventory import Listing
from detnewton.nodes.worker.processors import Processors
from detnewton.nodes.worker.profiler import Profiler
from detnewton.nodes.worker.verification import SplitVerification
from detnewton.numerics.split_rows import SplitRows
from detnewton.objective.corrections import attach_id_files
from detnewton.objective.id_fields import plan_encoding
from detnewton.optimizer.summaries.anchor import build_anchor
from detnewton.optimizer.task import RoundTask, RowSource
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.request_retries import is_process_throttled
from detnewton.training.retrain.messages import Assignment, Columns, RoundRequest, WorkerIdentity
from detnewton.training.scheduler.division import Division, choose_first_splits
from detnewton.training.scheduler.messages import SplitFailure, compute_split_key

logger = logging.getLogger(__name__)

_ERROR_PAUSE_SECONDS = 0.5
_UNENCODED_CELLS = SplitFailure(
    message="the previous model has no feature for some of its cells, so the columns are profiled", is_input_error=True
)
_POLICIES = {
    None: MemoryPolicy.STREAM,
    RowSource.SUMMARIES: MemoryPolicy.SUMMARIZE,
    RowSource.CHECK_SAMPLES: MemoryPolicy.SUMMARIZE,
    RowSource.FILES: MemoryPolicy.RESUMMARIZE,
}


class SplitHost:
    """An `Engine` for one assignment. `on_result` is called in another thread."""

    def __init__(
        self,
        identity: WorkerIdentity,
        assignment: Assignment,
        listing: Listing,
        pipeline: SplitPipeline,
        processors: Processors,
        fingerprints: FingerprintCache,
        on_result: Callable[[int, PartResult | None], None],
        previous: "SplitHost | None",
    ) -> None:
        self.listing = listing
        self._located_splits: dict[int, tuple[AllocatedSplit, Listing, tuple[DataFile, ...]]] = {}
        self._identity = identity
        self._assignment = assignment
        self._slot = assignment.slot
        self._pipeline = pipeline
        self._processors = processors
        self._fingerprints = fingerprints
        self._on_result = on_result
        self._profiler: Profiler | None = None
        self.renewal_anchor: tuple[np.ndarray, int] | None = None
        """With the window's length. Set once the retrain has published a model that rests on summaries."""
        pipeline.set_policy(MemoryPolicy.STREAM, slot=self._slot)
        self.columns: ColumnKey | None = _predict_columns(assignment, previous.columns if previous else None)
        """Those of its rounds, as far as they are known."""
        self._decode_columns = lru_cache(1)(lambda data: decode_value(data, Columns))
        self._is_encoding_provisional = False
        self._scans: dict[int, Scan] = {}
        self._splits: dict[int, AllocatedSplit] = {}
        self._unlisted: dict[int, SplitFailure] = {}
        self._evaluation_failures: dict[int, SplitFailure] = {}
        self._logged_failures: set[str] = set()
        is_same_retrain = previous is not None and previous._assignment.retrain_id == assignment.retrain_id
        self._hessians: _HessianCache = (
            previous._hessians if previous and is_same_retrain else _HessianCache(self._create_step())
        )
        self._idle_id_steps: list[IdWorkerStep] = []
        """At most one, for its caches. A part takes it while it runs."""

    @property
    def has_failures(self) -> bool:
        return bool(self._logged_failures)

    def release_caches(self) -> None:
        """Free the matrices and the profiles of its last request. Call it when no part is running."""
        self._hessians, self._idle_id_steps = _HessianCache(self._create_step()), []
        self._profiler = self.renewal_anchor = None
        self._pipeline.release_slot(self._slot)

    def select_cached_splits(self, splits: dict[int, tuple[str, Split]]) -> list[int]:
        """Return the keys of those that are in memory, or are being loaded."""
        keys, ages = [], {snapshot: age for age, snapshot in enumerate(self._assignment.snapshots)}
        for key, (snapshot, split) in splits.items():
            with suppress(DetnewtonError, KeyError):
                source = self._build_own_source(AllocatedSplit(split, ages[snapshot], is_speculative=False))
                keys += [key] * self._pipeline.is_cached(source)
        return keys

    def preload_splits(self) -> dict[int, tuple[str, Split]]:
        """Start on its own files without waiting for the leader: on all with a shard's credential, or else on a few."""
        listing, snapshots, settings = self.listing, self._assignment.snapshots, self._assignment.data_settings
        if not (names := listing.feature_names):
            return {}
        # A retrain mostly keeps the encoding of the previous one, which `self.columns` has.
        key = self.columns if settings.needs_encoding else _plan_columns(names, settings, listing.stored_id_columns)
        if key is None:
            return {}
        files = [item.entries for item in listing.snapshots.values()]
        if self._identity.shard is None:
            groups = [choose_first_splits(self._identity.name, files[0], listing.row_group_byte_count)]
        else:
            groups = [list(Division().build_splits(items)) for items in files]
        splits = [
            AllocatedSplit(split, age, is_speculative=False) for age, group in enumerate(groups) for split in group
        ]
        sources = dict(enumerate(map(self._build_preload_source, splits), -len(splits)))
        # A preload shares no tiles. Once the leader allocates the split, it can take those of the other retrain.
        sources = {i: s for i, s in sources.items() if not self._pipeline.is_loaded_by_other_slot(s, self._slot)}
        self._allocate_splits(sources, key)
        items = [(snapshots[age], item) for split, age, *_ in splits for item in (split, _remove_versions(split))]
        return {compute_split_key(*item): item for item in items}

    def list_preloading_files(self) -> list[DataFile]:
        """Return the files whose fingerprints a preload is about to supply."""
        sources = (source for source in self._pipeline.list_loading_sources() if source.split.part_count == 1)
        return [file for s in sources if s.verification and not s.verification.digest for file in s.files]

    def _allocate_splits(
        self,
        sources: dict[int, SplitSource],
        key: ColumnKey,
        expected_byte_count: float = 0,
        vector_byte_count: int = 0,
    ) -> None:
        snapshots, has_local_steps = self._assignment.snapshots, self._assignment.has_local_steps
        self.columns = key if sources else self.columns
        self._pipeline.allocate_splits(
            sources, key, snapshots, self._slot, has_local_steps, expected_byte_count, vector_byte_count
        )

    def set_splits(self, request: RoundRequest, splits: dict[int, AllocatedSplit], expected_byte_count: float) -> None:
        self._splits, self._unlisted, sources = splits, {}, {}
        self._evaluation_failures = {i: failure for i, failure in self._evaluation_failures.items() if i in splits}
        columns, settings = self._decode_columns(request.columns), self._assignment.data_settings
        refusal = find_vector_error(request.vector_byte_count or 0, self._pipeline.memory_limit)
        corrections = () if refusal else attach_id_files(columns.corrections, request.vectors)
        for index, split in splits.items():
            if refusal:
                self._unlisted[index] = describe_failure(refusal, SplitSize())
                continue
            try:
                sources[index] = self._build_source(index, split)._replace(corrections=corrections)
            except DetnewtonError as error:
                self._unlisted[index] = describe_failure(error, SplitSize())
        key = ColumnKey(settings, columns.names, columns.encoding)
        self._is_encoding_provisional = columns.is_provisional
        vector_byte_count = sum(map(len, request.vectors.values()))
        self._allocate_splits(sources if request.task else {}, key, expected_byte_count, vector_byte_count)
        if request.task:
            self._profiler = None
        else:
            self._profiler = self._profiler or Profiler(self._identity.name, settings, self._pipeline)
            self._profiler.set_splits(sources, list(columns.names), columns.sketched_names)

    def set_request(self, request: RoundRequest, reference_blob: bytes | None) -> None:
        if request.holds_rows or not request.task:
            self._pipeline.set_policy(MemoryPolicy.HOLD if request.holds_rows else MemoryPolicy.STREAM, slot=self._slot)
            return
        try:
            task = decode_value(request.task, RoundTask)
        except msgspec.DecodeError:
            return  # `_run_part` gets the same error, and reports it as a failure of its splits.
        frame = task.frame or task.summary_query.frame if task.summary_query else None
        build = partial(build_anchor, task.candidates[0], frame, reference_blob) if frame and reference_blob else None
        self._pipeline.set_policy(_POLICIES[task.row_source], build, self._slot)
        if build and task.summary_query and task.kind is RoundKind.RENEWAL:
            self.renewal_anchor = task.candidates[0], task.summary_query.window

    def start_part(
        self, number: int, request: RoundRequest, reference_blob: bytes | None, splits: list[int], is_supplement: bool
    ) -> None:
        evaluate: Callable[[], PartResult | None]
        if find_vector_error(request.vector_byte_count or 0, self._pipeline.memory_limit):
            self._on_result(number, None)  # The vectors were not fetched, and `set_splits` has failed every split.
            return
        if self._profiler is not None:
            evaluate = self._profiler.create_part(number, splits, is_supplement)
        else:
            self._scans = {other: scan for other, scan in self._scans.items() if not scan.is_complete}
            scan = self._scans[number] = self._pipeline.start_scan(() if request.is_pilot else splits, slot=self._slot)
            scan.indices = splits * request.is_pilot  # A pilot's part stands for them, whichever of their rows it has.
            source = request.tag.round_number, {index: self._splits[index].split for index in splits}, request.columns
            primaries = [index for index, split in self._splits.items() if not split.is_speculative]
            row_count = self._pipeline.estimate_row_count(primaries, self._slot)

            def evaluate() -> PartResult | None:
                return self._evaluate_scan(scan, request, reference_blob, row_count, None if is_supplement else source)

        threading.Thread(target=self._run_part, args=(number, splits, evaluate), daemon=True).start()

    def extend_part(self, number: int, splits: list[int]) -> bool:
        return number in self._scans and self._pipeline.extend_scan(self._scans[number], splits)

    def shrink_part(self, number: int, index: int) -> bool:
        if self._profiler is not None:
            return self._profiler.shrink_part(number, index)
        return number in self._scans and self._pipeline.shrink_scan(self._scans[number], index)

    def stop_part(self, number: int) -> None:
        if scan := self._scans.pop(number, None):
            self._pipeline.stop_scan(scan)
        elif self._profiler is not None:
            self._profiler.stop_part(number)

    def get_progress(self) -> dict[int, SplitProgress]:
        if self._profiler is not None:
            progress = self._profiler.get_progress()
        else:
            progress, is_queued = {}, self._pipeline.is_queued(self._slot)
            is_store_throttling = is_process_throttled()
            for index, state in self._pipeline.get_states(self._slot).items():
                failure = describe_failure(state.failure.error, state.failure.size) if state.failure else None
                evidence = state.summary.encoding_evidence if state.summary else None
                if self._is_encoding_provisional and evidence and evidence.has_unencoded_cells:
                    failure = failure or _UNENCODED_CELLS
                is_throttled = is_store_throttling and not (state.is_resident or failure)
                progress[index] = SplitProgress(
                    state.completed_share,
                    state.summary,
                    failure,
                    state.is_resident,
                    state.needs_memory,
                    is_queued or is_throttled,
                    is_throttled,
                )
        failures = self._unlisted | self._evaluation_failures
        progress |= {index: SplitProgress(failure=failure) for index, failure in failures.items()}
        for message in {item.failure.message for item in progress.values() if item.failure} - self._logged_failures:
            self._logged_failures.add(message)
            logger.warning("cannot load a split: %s", message)
        return progress

    def get_usage(self) -> tuple[int, int]:
        return self._pipeline.read_byte_count, self._pipeline.measure_capacity(self._slot)

    def _build_source(self, index: int, item: AllocatedSplit) -> SplitSource:
        """Return the source of an allocated split. None of its rows is used unless its files are the expected ones."""
        split, snapshot, digest = item.split, self._assignment.snapshots[item.age], item.fingerprint_digest
        file_inventory = self.listing.snapshots[snapshot].file_inventory
        if not (digest or file_inventory.reads_root or file_inventory.is_root_path or self._identity.is_designated):
            raise DataUnavailableError(f"file {split.file.path} is a copy, and its task has no fingerprint_digest")
        find_files = self.listing.find_files if digest else self.listing.locate_source_files
        # Each change of the allocation describes all of its splits again, and a packed one has hundreds of files.
        previous_item, listing, files = self._located_splits.get(index, (None, None, ()))
        if item != previous_item or listing is not self.listing:
            files = find_files(snapshot, split)
            self._located_splits[index] = item, self.listing, files
        source = SplitSource(split, files, snapshot, item.age, item.is_speculative)
        is_expected = bool(digest) or any(entry.fingerprint for entry in split.files)
        return self._add_verification(source, digest) if is_expected else source

    def _build_preload_source(self, item: AllocatedSplit) -> SplitSource:
        return self._add_verification(self._build_own_source(item), None)

    def _add_verification(self, source: SplitSource, digest: int | None) -> SplitSource:
        needs_whole_files = source.snapshot in self._assignment.worker_listed_snapshots
        verification = SplitVerification(self._fingerprints, source, digest, needs_whole_files)
        return source._replace(verification=verification)

    def _build_own_source(self, item: AllocatedSplit) -> SplitSource:
        """Return the source of a split that is not allocated, from the files that this worker has now."""
        snapshot, listing = self._assignment.snapshots[item.age], self.listing
        find_files = listing.locate_source_files if listing.snapshots[snapshot].files is None else listing.find_files
        return SplitSource(item.split, find_files(snapshot, item.split), snapshot, item.age, item.is_speculative)

    def _create_step(self) -> WorkerStep:
        def get_executor() -> Executor:
            return processors.get_executor(pipeline.rank_priority(slot))

        processors, pipeline, slot = self._processors, self._pipeline, self._slot  # The step may outlive this host.
        return WorkerStep(self._identity.name, self._identity.site, pipeline.thread_count, get_executor)

    def _run_part(self, number: int, splits: list[int], evaluate: Callable[[], PartResult | None]) -> None:
        result = None
        try:
            result = evaluate()
        except Exception as error:
            if not isinstance(error, ScanAbortedError):
                logger.exception("cannot evaluate the request")
                time.sleep(_ERROR_PAUSE_SECONDS)
                failure = SplitFailure(message=f"evaluation failed: {describe_error(error)}", is_input_error=False)
                self._evaluation_failures = self._evaluation_failures | dict.fromkeys(splits, failure)
            traceback.clear_frames(error.__traceback__)  # They would hold chunks until a garbage collection.
        self._on_result(number, result)

    def _evaluate_scan(
        self, scan: Scan, request: RoundRequest, blob: bytes | None, row_count: int, source: "_HessianSource | None"
    ) -> PartResult | None:
        """`source` is None for a supplement."""

        def apply_row_weights(index: int, item: SplitSource, rows: SplitRows) -> WeightedRows:
            decay = compute_decay(item.age, self._assignment.half_life, self._assignment.snapshot_ages)
            return WeightedRows(index, rows, decay, item.age, bool(item.corrections))

        def apply_batch_weights(item: ScanItem | None) -> WeightedRows | None:
            return apply_row_weights(*item) if item else None

        read_chunks = self._pipeline.read_resident_chunks if request.is_pilot else self._pipeline.read_scan
        cache, chunks = self._hessians, itertools.starmap(apply_row_weights, read_chunks(scan))
        try:
            if request.id_task:
                items = map(apply_batch_weights, self._pipeline.read_scan_in_batches(scan))
                return self._evaluate_ids(scan, request, row_count, items, is_supplement=source is None)
            task = decode_value(request.task, RoundTask)
            if request.is_pilot:
                resident = list(chunks)
                row_count = sum(item.rows.stored_row_count for item in resident)
                return PartResult(scan.indices, *self._create_step().evaluate(task, blob, 0, row_count, resident))
            if source is None:
                result = cache.step.create_supplement_step().evaluate(
                    task, blob, 0, row_count, chunks, is_supplement=True
                )
                return PartResult(scan.indices, *result)
            with cache.lock:
                is_repeated, cache.source = source == cache.source, None
                cache.source_id += not is_repeated
                result = cache.step.evaluate(task, blob, cache.source_id, row_count, chunks)
                if scan.indices == sorted(source[1]):
                    cache.source = source
                elif is_repeated and task.is_hessian_new:
                    return None  # The step has reused the Hessian of the splits with which the scan began.
            return PartResult(scan.indices, *result)
        finally:
            self._pipeline.stop_scan(scan)

    def _evaluate_ids(
        self,
        scan: Scan,
        request: RoundRequest,
        row_count: int,
        chunks: Iterable[WeightedRows | None],
        is_supplement: bool,
    ) -> PartResult:
        try:
            step = self._idle_id_steps.pop()
        except IndexError:
            step = IdWorkerStep(self._identity.name, self._identity.site, self._pipeline.thread_count)
        task = decode_value(request.id_task, IdTask)
        contribution, id_sums = step.evaluate(task, request.vectors, 0, row_count, chunks, is_supplement)
        self._idle_id_steps = [step]
        return PartResult(scan.indices, contribution, id_sums=id_sums)


_HessianSource = tuple[int, dict[int, Split], bytes]
"""A round's number, the splits of a first primary part, and the request's columns."""


class _HessianCache:
    """It outlives a change of leader, after which a round is repeated."""

    def __init__(self, step: WorkerStep) -> None:
        self.step = step
        self.lock = threading.Lock()
        self.source: _HessianSource | None = None
        self.source_id = 0


def _plan_columns(
    names: list[str], settings: DataSettings, stored_id_columns: list[StoredIdColumn] | None
) -> ColumnKey:
    names, encoding = plan_encoding(names, settings, stored_id_columns)
    return ColumnKey(settings, tuple(sorted(names)), encoding)


def _predict_columns(assignment: Assignment, previous: ColumnKey | None) -> ColumnKey | None:
    """An encoding that depends on a profile is mostly that of the `previous` retrain."""
    settings = assignment.data_settings
    if assignment.feature_names and not settings.needs_encoding:
        with suppress(DetnewtonError):  # The leader gets the same error.
            return _plan_columns(assignment.feature_names, settings, assignment.stored_id_columns)
    return previous if previous and previous.settings == settings else None


def _remove_versions(split: Split) -> Split:
    """Return `split` as the leader plans it if only a producer's manifest names the files."""
    file, *packed_files = (replace(file, version="", change_time_ns=0) for file in split.files)
    return replace(split, file=file, packed_files=tuple(packed_files))
