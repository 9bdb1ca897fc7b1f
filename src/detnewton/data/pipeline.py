"""Loads the allocated splits in background threads, and passes their chunks to one scan at a time.

A scan takes whichever chunk is ready, so reading overlaps with computing and a stalled read holds up only its own
split. If memory is full, a load evicts a chunk that the current scan has finished with. Each scan thus starts with a
full cache, and reads only the rest. See journal/split-cache.md.
"""

import logging
import math
import threading
from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

import pyarrow as pa

from detnewton.data.cache import CachedSplit, ColumnKey, FileKey, SplitCache, SplitKey
from detnewton.data.direct_io import bypass_page_cache
from detnewton.data.encoding_advice import explain_error
from detnewton.data.errors import DataUnavailableError
from detnewton.data.listing import measure_split
from detnewton.data.loading import ChunkSummary, SplitReader, summarize_split
from detnewton.data.snapshots import DataFile
from detnewton.data.system_memory import is_memory_scarce
from detnewton.data.tables import RowSpan
from detnewton.errors import InputError
from detnewton.formats.splits import Split, SplitSize, SplitSummary
from detnewton.numerics.split_rows import SplitRows
from detnewton.objective.encoding import group_feature_names

logger = logging.getLogger(__name__)

_SPARE_LOAD_COUNT = 1
"""Beyond the thread count, so that the threads decode while a load waits for storage."""
_REMOTE_LOAD_COUNT = 16
_REMOTE_BUFFER_BYTES = 32 * 2**20
_IO_THREAD_COUNT = 256
"""Arrow starts them on demand. With its default of 8, a few stalled reads would block all others."""
_DEADLOCK_TIMEOUT_SECONDS = 1.0
_HEADROOM_SHARE = 0.25
"""Of the allocated rows. In a virtual machine, a split takes up to five times as long to load into new pages."""
_LOADING_SHARE = 0.9
"""Of the progress of a chunk that must be loaded and then evaluated."""


class ScanAbortedError(Exception):
    """The scan was stopped, or a split of which it has taken a chunk is no longer allocated."""


class _LoadCancelledError(Exception):
    """The split is no longer allocated."""


@dataclass(frozen=True)
class LoadFailure:
    error: Exception
    size: SplitSize


@dataclass(eq=False)
class _AllocatedSplit:
    index: int
    split: Split
    file: DataFile | None
    cached: CachedSplit | None
    """Both are None if the file is not in the listing."""
    is_allocated: bool = True
    failure: LoadFailure | None = None
    estimated_row_count: int = 1
    scanned_chunks: set[int] = field(default_factory=set)
    completed_rows: dict[int, float] = field(default_factory=dict)
    """The progress of the current scan in each chunk."""
    was_read: bool = False
    """During the current scan."""

    def is_loaded(self) -> bool:
        """Return whether the current scan needs no more reading of it."""
        cached = self.cached
        if cached is None or cached.summary is None:
            return False
        return len(self.scanned_chunks | cached.chunks.keys()) == len(cached.chunk_summaries)

    def compute_completed_share(self) -> float:
        summary = self.cached and self.cached.summary
        if summary and not summary.row_count:
            return 1.0
        row_count = sum(self.completed_rows.values())
        return row_count / (summary.row_count if summary else max(self.estimated_row_count, 1.01 * row_count))


@dataclass(eq=False)
class Scan:
    """One pass over the allocated splits. It follows changes of the allocation until it is complete."""

    is_aborted: bool = False
    is_complete: bool = False
    version: int = 0
    """Once it is complete: the `version` of the allocation that it covered."""


class SplitPipeline:
    """Any thread may call the methods, and only `read_scan` blocks. `on_failure` is called in a loading thread."""

    def __init__(self, memory_limit: int, thread_count: int, on_failure: Callable[[], None]) -> None:
        pa.set_io_thread_count(_IO_THREAD_COUNT)
        self.memory_limit = memory_limit
        self.thread_count = thread_count
        self.read_byte_count = 0.0
        self.version = 0
        """Increases whenever the set of allocated splits changes."""
        self._on_failure = on_failure
        self._cache = SplitCache(memory_limit)
        self._condition = self._cache.condition
        self._splits: dict[int, _AllocatedSplit] = {}
        self._queued: deque[_AllocatedSplit] = deque()
        self._loading: dict[CachedSplit, _AllocatedSplit] = {}
        """A load belongs to its cached split, so it continues if a new allocation has that under another index."""
        self._reserving: set[CachedSplit] = set()
        self._incomplete: set[_AllocatedSplit] = set()
        """Those that the current scan needs more reading of."""
        self._ready: deque[tuple[_AllocatedSplit, int]] = deque()
        self._evictable: list[tuple[CachedSplit, int]] = []
        self._scan: Scan | None = None
        self._is_scan_evaluating = False

    def allocate_splits(
        self, splits: Mapping[int, tuple[Split, DataFile | None]], columns: ColumnKey, window: Collection[FileKey]
    ) -> None:
        """Replace the allocation, and try its unavailable splits again. An unchanged split keeps its progress."""
        with self._condition:
            previous, self._splits = self._splits, {}
            for index, (split, file) in splits.items():
                self._splits[index] = self._bind_split(previous.get(index), index, split, file, columns)
            for index, old in previous.items():
                old.is_allocated = self._splits.get(index) is old
                if not old.is_allocated and old.scanned_chunks:
                    self.stop_scan()
            self.version += self._splits != previous
            by_age = sorted(self._splits.values(), key=lambda allocated: -allocated.split.file.age)
            self._cache.set_allocated((allocated.cached for allocated in by_age if allocated.cached), window)
            self._plan_work()

    def list_cached_keys(self) -> list[SplitKey]:
        """Return the splits that are in memory, wholly or in part, or are being loaded."""
        with self._condition:
            allocated = (allocated.cached.key for allocated in self._splits.values() if allocated.cached)
            return list(dict.fromkeys([*self._cache.list_keys(), *allocated]))

    def get_results(self) -> dict[int, SplitSummary | LoadFailure]:
        """Return the outcome of each allocated split that has one."""
        with self._condition:
            splits = self._splits.items()
            return {index: result for index, s in splits if (result := s.failure or (s.cached and s.cached.summary))}

    def count_rows(self) -> int:
        """Return the allocation's row count, or 0 unless every split has been loaded."""
        with self._condition:
            summaries = [allocated.cached and allocated.cached.summary for allocated in self._splits.values()]
            return sum(summary.row_count for summary in summaries if summary) if all(summaries) else 0

    def compute_completed_share(self) -> float:
        """The leader assumes the allocation's order, so a cached split counts once those before it are loaded."""
        with self._condition:
            splits, completed, is_in_order = self._splits.values(), 0.0, True
            for allocated in splits:
                if is_in_order or allocated.was_read:
                    completed += allocated.split.byte_count * allocated.compute_completed_share()
                is_in_order &= allocated not in self._incomplete
            return min(completed / (sum(s.split.byte_count for s in splits) or 1.0), 1.0)

    def prepare_headroom(self) -> None:
        """Fault in spare pages for the splits that may be taken over in the next retrain. Return when work arrives."""
        while not is_memory_scarce():
            with self._condition:
                chunks = (rows for s in self._splits.values() if s.cached for rows in s.cached.chunks.values())
                target = min(self.memory_limit, round((1 + _HEADROOM_SHARE) * sum(rows.byte_count for rows in chunks)))
                max_spare_bytes = 0 if self._scan or self._loading else target - self._cache.used_byte_count
            if not self._cache.memory.grow_spare_bytes(max_spare_bytes):
                return

    def start_scan(self) -> Scan:
        with self._condition:
            self.stop_scan()
            self._scan = Scan()
            return self._scan

    def stop_scan(self) -> None:
        with self._condition:
            if self._scan is None:
                return
            self._scan.is_aborted, self._scan = not self._scan.is_complete, None
            self._is_scan_evaluating = False
            for allocated in self._splits.values():
                allocated.scanned_chunks.clear()
                allocated.completed_rows.clear()
                allocated.was_read = False
            self._plan_work()

    def read_scan(self, scan: Scan) -> Iterator[tuple[int, Split, SplitRows]]:
        """Yield each chunk of each allocated split once, with the split's index. Raise `ScanAbortedError` instead of
        ending otherwise. A failed split makes it wait until a retry succeeds or the split is no longer allocated."""
        while taken := self._take_chunk(scan):
            allocated, index = taken
            assert allocated.cached is not None
            with self._condition:
                if scan.is_aborted:
                    raise ScanAbortedError
                items = [(allocated.index, allocated.split, allocated.cached.chunks[index])]
            yield items.pop()  # No local variable may keep an evicted chunk in memory.
            with self._condition:
                if scan is self._scan:
                    allocated.completed_rows[index] = allocated.cached.chunk_summaries[index].row_count
                    self._evictable.append((allocated.cached, index))
                    self._is_scan_evaluating = False
                    self._condition.notify_all()

    def _take_chunk(self, scan: Scan) -> tuple[_AllocatedSplit, int] | None:
        with self._condition:
            self._condition.wait_for(lambda: scan.is_aborted or self._ready or not self._incomplete)
            if scan.is_aborted:
                raise ScanAbortedError
            if not self._ready:
                scan.is_complete, scan.version = True, self.version
                return None
            allocated, index = self._ready.popleft()
            allocated.scanned_chunks.add(index)
            self._is_scan_evaluating = True
            return allocated, index

    def _bind_split(
        self, old: _AllocatedSplit | None, index: int, split: Split, file: DataFile | None, columns: ColumnKey
    ) -> _AllocatedSplit:
        if file is None:
            error = DataUnavailableError(f"file {split.file.path} of {split.file.byte_count} bytes is not listed")
            return _AllocatedSplit(index, split, None, None, failure=LoadFailure(error, SplitSize()))
        cached = self._cache.get_split(file, split, columns)
        if old is not None and old.split == split and old.cached is cached:
            if old.failure is not None and not isinstance(old.failure.error, InputError):
                old.failure = None
            return old
        return _AllocatedSplit(index, split, file, cached)

    def _plan_work(self) -> None:
        """Derive the queues from the allocation and from the state of the scan."""
        splits = self._splits.values()
        owners = {allocated.cached: allocated for allocated in splits if allocated.cached}
        self._loading = {cached: owners.get(cached, allocated) for cached, allocated in self._loading.items()}
        self._incomplete = {s for s in splits if s.failure or s.cached in self._loading or not s.is_loaded()}
        self._queued = deque(s for s in splits if s in self._incomplete and not s.failure)
        self._ready = deque((s, k) for cached, s in owners.items() for k in cached.chunks if k not in s.scanned_chunks)
        self._evictable = [
            item for item in self._evictable if item[0] in owners and item[1] in owners[item[0]].scanned_chunks
        ]
        self._start_loads()

    def _start_loads(self) -> None:
        self._condition.notify_all()
        while self._queued and self._has_free_thread(self._queued[0]):
            allocated = self._queued.popleft()
            assert allocated.cached is not None
            if allocated.cached not in self._loading:
                self._loading[allocated.cached] = allocated
                threading.Thread(target=self._run_load, args=(allocated,), daemon=True).start()

    def _has_free_thread(self, candidate: _AllocatedSplit) -> bool:
        """The load of a split that is no longer allocated does not count, because it may be stalled."""
        is_local = candidate.file is not None and candidate.file.is_local
        max_count = max(self.thread_count + _SPARE_LOAD_COUNT, 0 if is_local else _REMOTE_LOAD_COUNT)
        return sum(allocated.is_allocated for allocated in self._loading.values()) < max_count

    def _choose_thread_count(self, cached: CachedSplit, chunk_byte_count: int) -> int:
        """Whole splits side by side are fastest, so a load gets more threads only if the others leave them idle."""
        loading = [allocated.split.byte_count for allocated in self._loading.values() if allocated.is_allocated]
        byte_share = self._loading[cached].split.byte_count / (sum(loading) or 1.0)
        fitting_count = max(self.memory_limit // chunk_byte_count - 1, 1)
        return max(round(self.thread_count * byte_share), math.ceil(self.thread_count / fitting_count))

    def _run_load(self, allocated: _AllocatedSplit) -> None:
        file, split, cached = allocated.file, allocated.split, allocated.cached
        assert file is not None and cached is not None
        failure = None
        try:
            self._load_split(file, split, cached)
        except _LoadCancelledError:
            pass
        except Exception as error:
            logger.debug("cannot load %s", file.path, exc_info=True)
            error.__context__ = error.__cause__ = None  # Tracebacks hold the chunk's arrays.
            cause, (settings, feature_names, encoding) = error.with_traceback(None), cached.key.columns
            if isinstance(cause, InputError):
                cause = explain_error(cause, file, settings, split, group_feature_names(feature_names, encoding))
            failure = LoadFailure(cause, measure_split(file, split, settings))
        with self._condition:
            allocated = self._loading.pop(cached)
            if allocated.is_allocated and allocated.split == split and failure is not None:
                allocated.failure = failure
            elif allocated.is_allocated and not allocated.is_loaded():
                self._queued.appendleft(allocated)
            else:
                self._incomplete.discard(allocated)
            self._start_loads()
        if failure:
            self._on_failure()

    def _load_split(self, file: DataFile, split: Split, cached: CachedSplit) -> None:
        # A split that is streamed can gain from the page cache, if the machine has memory beyond the limit.
        if split.file.is_splittable and (cached.summary is None or is_memory_scarce()):
            file = bypass_page_cache(file)
        reader = SplitReader(file, split, *cached.key.columns)
        cached.has_exact_features = reader.has_exact_features
        chunk_count = 0
        # Half of the limit leaves memory to load one chunk while another is evaluated.
        for index, span in enumerate(reader.read_chunks(self.memory_limit // 2)):
            chunk_count += 1
            with self._condition:
                allocated = self._get_owner(cached)
                allocated.estimated_row_count = reader.estimated_row_count
                is_needed = index not in cached.chunks and index not in allocated.scanned_chunks
            if is_needed:
                self._load_chunk(reader, cached, index, span)
        if cached.summary is None:
            reader.check_unchanged()
        with self._condition:
            if chunk_count != len(cached.chunk_summaries):
                raise self._reject_change(cached)
            cached.summary = cached.summary or summarize_split(cached.chunk_summaries)
            self.read_byte_count += 0 if split.file.is_splittable else file.size

    def _load_chunk(self, reader: SplitReader, cached: CachedSplit, index: int, span: RowSpan) -> None:
        byte_count = span.row_count * reader.row_byte_count
        if not reader.file.is_local:  # Many such loads run at once, each with a response and its decoded columns.
            byte_count += max(min(2 * byte_count, _REMOTE_BUFFER_BYTES, self.memory_limit // 2 - byte_count), 0)
        with self._condition:
            evict_to_fit = partial(self._evict_to_fit, cached, byte_count)
            while not self._condition.wait_for(evict_to_fit, _DEADLOCK_TIMEOUT_SECONDS):
                if self._is_deadlocked():
                    logger.warning("exceeding memory_limit=%d to load %s", self.memory_limit, reader.file.path)
                    break
            self._cache.reserve_bytes(byte_count)
            self._reserving.add(cached)
            thread_count = self._choose_thread_count(cached, byte_count)
            # A sole load needs a thread that waits for storage while the others decode.
            thread_count += len(self._reserving) == 1 and not reader.file.has_read_ahead
        chunk = None
        try:
            report_progress = partial(self._record_progress, cached, index, span.row_count)
            chunk = reader.load_chunk(span, self._cache.memory, thread_count, report_progress)
        finally:
            with self._condition:
                self._reserving.remove(cached)
                self._cache.release_bytes(byte_count)
                if chunk is not None:
                    self._publish_chunk(cached, index, *chunk)
                    del chunk

    def _evict_to_fit(self, cached: CachedSplit, byte_count: int) -> bool:
        self._get_owner(cached)
        has_capacity = self._cache.evict_to_fit(byte_count)
        while not has_capacity and self._evictable:
            evicted, index = self._evictable.pop()
            evicted.chunks.pop(index)
            has_capacity = self._cache.has_capacity(byte_count)
        return has_capacity

    def _is_deadlocked(self) -> bool:
        """Return whether nothing will free memory, which a stalled read may hold. A load then exceeds the limit."""
        is_loading = any(self._loading[other].is_allocated for other in self._reserving)
        return not (self._ready or self._is_scan_evaluating or is_loading)

    def _record_progress(self, cached: CachedSplit, index: int, row_count: int, share: float) -> None:
        with self._condition:
            allocated = self._get_owner(cached)
            completed_rows, allocated.was_read = allocated.completed_rows, True
            completed_rows[index] = completed_rows.get(index, 0.0) + _LOADING_SHARE * share * row_count
            if allocated.split.file.is_splittable:
                self.read_byte_count += allocated.split.byte_count * share * row_count / allocated.estimated_row_count

    def _publish_chunk(self, cached: CachedSplit, index: int, rows: SplitRows, summary: ChunkSummary) -> None:
        allocated = self._get_owner(cached)
        if index == len(cached.chunk_summaries) and cached.summary is None:
            cached.chunk_summaries.append(summary)
        elif cached.chunk_summaries[index : index + 1] != [summary]:
            raise self._reject_change(cached)
        self._cache.add_chunk(cached, index, rows)
        self._ready.append((allocated, index))

    def _reject_change(self, cached: CachedSplit) -> Exception:
        self._cache.forget_split(cached)
        return DataUnavailableError(f"file {cached.key.file[0]}: its rows changed since they were first read")

    def _get_owner(self, cached: CachedSplit) -> _AllocatedSplit:
        if not self._loading[cached].is_allocated:
            raise _LoadCancelledError
        return self._loading[cached]
