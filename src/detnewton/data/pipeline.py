"""Loads the allocated splits in background threads, and passes their chunks to scans.

A scan takes whichever split is loaded, so reading overlaps with computing and a stalled read holds up only its own
split. If memory is full, a load evicts a chunk that its scan has finished with. Each scan thus starts with a full
cache, and reads only the rest. Under another `MemoryPolicy`, that chunk becomes a summary. See journal/split-cache.md.
"""

import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import partial

import numpy as np
import pyarrow as pa

from detnewton.data.cache import CachedSplit, ColumnKey, SplitCache, get_row_key, trim_heap
from detnewton.data.chunks import THREAD_BUFFER_BYTES, Chunk, ChunkSummary, Segment, summarize_split
from detnewton.data.columns import get_role_columns
from detnewton.data.compaction import Compactor
from detnewton.data.downloads import READ_AHEAD_BYTES, plan_requests
from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.loading import PARSER_SHARE, SplitReader, SplitSource, check_batch_bytes, estimate_parser_bytes
from detnewton.data.matrix_memory import (
    MAX_MATRIX_SHARE,
    check_matrix_bytes,
    compute_required_memory_limit,
    estimate_matrix_bytes,
)
from detnewton.data.probes import (
    MAX_STALLED_READ_COUNT,
    MAX_STALLED_READER_COUNT,
    probe_first_reads,
    probe_pages,
    probe_split,
)
from detnewton.data.scans import LoadFailure, MemoryPolicy, PipelineSplit, Scan, ScanAbortedError, SplitState
from detnewton.data.system_memory import is_memory_scarce
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import SplitSize
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.tile_memory import choose_page_size
from detnewton.optimizer.summaries.anchor import Anchor

__all__ = ["ColumnKey", "LoadFailure", "Scan", "ScanAbortedError", "SplitPipeline", "SplitSource", "SplitState"]

logger = logging.getLogger(__name__)

_SPARE_LOAD_COUNT = 1
"""Beyond the thread count, so that the threads decode while a load waits for storage."""
_REMOTE_LOAD_COUNT = 16
_REMOTE_FILE_COUNT = 128
"""In all loads. One of many packed files overlaps their requests by itself."""
_IO_THREAD_COUNT = 256
"""Arrow starts them on demand. With its default of 8, a few stalled reads would block all others."""
_DEADLOCK_TIMEOUT_SECONDS = 1.0
_STALL_TIMEOUT_SECONDS = 5.0
_HEADROOM_SHARE = 0.5
"""Of the allocated rows. In a virtual machine, a split takes up to five times as long to load into new pages."""
_RESERVE_SHARE = 1 / 16
_MAX_RESERVE_BYTES = 384 * 2**20
"""The reserve is the part of the limit in which no rows are kept: it serves read buffers and streamed backups."""
_MAX_LOADING_SHARE = 1 / 5
"""Of the rows' memory, which summaries leave to the chunks that are being loaded, unless two of those need more."""
_MAX_RETAINED_SHARE = 3 / 4
"""Of a chunk's maximum size: the stored bytes that are kept between the chunks of a row group."""
_DEFAULT_MEMORY_RATIO = 1.5
_STALLED_PARSER_SHARE = 0.75
"""As `PARSER_SHARE`, with the stalled reads. They keep their buffers, because all of them may resume at once."""


def has_parser_memory(byte_count: int, reads: Collection[tuple[int, bool]], memory_limit: int) -> bool:
    """Return whether buffers of `byte_count` fit beside `reads`, each a byte count and whether it is stalled."""
    total_bytes = sum(count for count, _ in reads)
    active_bytes = sum(count for count, is_stalled in reads if not is_stalled)
    fits_active = not active_bytes or active_bytes + byte_count <= PARSER_SHARE * memory_limit
    return not total_bytes or (fits_active and total_bytes + byte_count <= _STALLED_PARSER_SHARE * memory_limit)


def needs_full_probe(byte_count: int, reads: Iterable[tuple[int, bool]], memory_limit: int) -> bool:
    """Return whether stalled reads would hold more than `PARSER_SHARE` if one with `byte_count` stalled as well.

    Its files are then read once without a parser, so a file that hangs at any offset does so without its buffers.
    """
    return byte_count + sum(count for count, is_stalled in reads if is_stalled) > PARSER_SHARE * memory_limit


class _LoadCancelledError(Exception):
    """The load ends without a failure, and starts again if its split still needs it."""


@dataclass(eq=False)
class _Load:
    """It belongs to its cached split, so it continues if a new allocation has that under another index."""

    cached: CachedSplit
    owner: PipelineSplit | None
    parser_byte_count: int
    """Reserved from its start to its end, unless it stalls in the checks that precede parsing."""
    has_passed_checks: bool
    has_released_parser_bytes: bool = False
    reserved_byte_count: int = 0
    """For the rows of the chunk that it is decoding."""
    buffer_byte_count: int = 0
    """For decoding that chunk."""
    retained_byte_count: int = 0
    """For the column chunks of that chunk's row group, which its other chunks decode too."""
    retention: ExitStack = field(default_factory=ExitStack)
    """Closing it releases those column chunks."""
    unprobed_byte_count: int = 0
    """What that chunk reserves, if it reads local Parquet pages that were neither probed nor read before."""
    needs_memory: bool = False
    progress_time: float = field(default_factory=time.monotonic)

    def get_owner(self) -> PipelineSplit:
        if self.owner is None:
            raise _LoadCancelledError
        return self.owner

    @property
    def is_stalled(self) -> bool:
        return not self.needs_memory and time.monotonic() > self.progress_time + _STALL_TIMEOUT_SECONDS


class SplitPipeline:
    """Any thread may call the methods, and only `read_scan` blocks.

    `on_change` is called in any thread when a split fails and when a scan has finished with one. It must not block.
    """

    def __init__(self, memory_limit: int, thread_count: int, on_change: Callable[[], None]) -> None:
        pa.set_io_thread_count(_IO_THREAD_COUNT)
        self.memory_limit = memory_limit
        self.thread_count = thread_count
        self.read_byte_count = 0
        self._on_change = on_change
        self._decode_semaphore = threading.Semaphore(thread_count)
        self._cache = SplitCache(memory_limit)
        self._condition = self._cache.condition
        self._splits: dict[int, PipelineSplit] = {}
        self._snapshots: Collection[str] = ()
        self._loads: dict[CachedSplit, _Load] = {}
        self._scans: set[Scan] = set()
        self._other_buffer_byte_count = 0
        """Of `reserve_buffers`. Such a read may hang for as long as the loads that follow it run."""
        self._memory_ratio = _DEFAULT_MEMORY_RATIO
        self._rows_per_byte: float | None = None
        self._has_local_steps = True
        self._policy = MemoryPolicy.STREAM
        self._compactor: Compactor | None = None
        self.expected_byte_count = 0.0
        """Of the files that will finally be allocated, if that is more than now."""
        self._reserve_matrices(0)

    def _reserve_matrices(self, byte_count: int) -> None:
        """Leave the rest of the limit to the cache."""
        limit = self.memory_limit - min(byte_count, int(MAX_MATRIX_SHARE * self.memory_limit))
        self._cache.memory_limit = limit
        self._reserve_byte_count = min(round(_RESERVE_SHARE * limit), _MAX_RESERVE_BYTES)
        self._row_capacity = limit - self._reserve_byte_count

    def set_policy(self, policy: MemoryPolicy, build_anchor: Callable[[], Anchor] | None = None) -> None:
        """Without `build_anchor`, no new summaries are made, and chunks are evicted instead."""
        with self._condition:
            self._policy, self._compactor = policy, Compactor(self._cache, build_anchor) if build_anchor else None
            for split in self._splits.values():
                split.needs_memory = False
                split.is_deferred &= build_anchor is None
            self._start_loads()

    def allocate_splits(
        self,
        sources: Mapping[int, SplitSource],
        columns: ColumnKey,
        snapshots: Collection[str],
        model: str = "",
        has_local_steps: bool = True,
    ) -> None:
        """Replace the allocation, given in loading order. An unchanged split keeps its load, its scan and its failure.

        `snapshots` is the window of `model`. Cached splits outside every model's window give up their memory first.
        The matrix estimates apply only if `has_local_steps`, because other methods can need far fewer matrices.
        """
        with self._condition:
            previous, self._splits, self._snapshots = self._splits, {}, frozenset(snapshots)
            self._cache.set_window(model, columns.settings, self._snapshots)
            for index, source in sources.items():
                if index in previous and _is_unchanged(previous[index], source, columns):
                    self._splits[index] = previous.pop(index)
                    self._splits[index].source = source
                else:
                    self._splits[index] = PipelineSplit(index, source, self._cache.get_split(source, columns))
                self._splits[index].cached.adopt_expectation(source)
            for split in previous.values():
                self._leave_scan(split)
            for split in self._splits.values():
                split.is_deferred &= not previous
            self._has_local_steps = has_local_steps
            self._reserve_matrices(estimate_matrix_bytes(columns, self.thread_count) if has_local_steps else 0)
            self._apply_allocation()

    def get_states(self) -> dict[int, SplitState]:
        """Also start the loads that wait behind stalled ones, for which there is no event."""
        with self._condition:
            if any(load.owner and load.is_stalled for load in self._loads.values()):
                self._start_loads()
            return {index: split.get_state() for index, split in self._splits.items()}

    def is_cached(self, source: SplitSource, settings: DataSettings) -> bool:
        """Return whether the split is wholly in memory or is being loaded, with any features."""
        with self._condition:
            return any(
                cached.is_resident or any(s.cached is cached and s.needs_load() for s in self._splits.values())
                for cached in self._cache.find_splits(source, settings)
            )

    def list_loading_sources(self) -> list[SplitSource]:
        """Return the sources whose first load is running or queued, or none while a load is stalled."""
        with self._condition:
            if any(load.owner and load.is_stalled for load in self._loads.values()):
                return []
            return [split.source for split in self._splits.values() if not split.cached.summary and split.needs_load()]

    def estimate_capacity(self) -> int:
        """Return how many bytes of files fit in memory, judging by the splits that were loaded last."""
        return round(self._row_capacity / self._memory_ratio)

    def estimate_row_count(self, indices: Iterable[int]) -> int:
        """Return the selected rows that a scan of these splits receives. For unloaded ones, it follows from bytes."""
        with self._condition:
            splits = [self._splits[index] for index in indices if index in self._splits]
            row_count = sum(split.estimate_row_count(self._rows_per_byte) for split in splits)
            for split in splits if self._policy is MemoryPolicy.SUMMARIZE else ():
                summaries = split.cached.find_summarized_chunks().values() if split.cached.summary else ()
                row_count -= sum(rows.selected_row_count - rows.stored_row_count for rows in summaries)
            return round(row_count)

    def list_stale_splits(self, point: np.ndarray, max_age: int) -> list[int]:
        """Return the splits with a summary whose anchor is not `point`, from the oldest summary to the newest."""
        with self._condition:
            stale = [
                (rows.serial_number, split.index)
                for split in self._splits.values()
                for rows in split.cached.find_summarized_chunks().values()
                if split.source.age <= max_age and not np.array_equal(rows.anchor.point, point)
            ]
        return list(dict.fromkeys(index for _, index in sorted(stale)))

    def prepare_headroom(self) -> None:
        """Fault in spare pages for the splits that may be taken over in the next retrain. Return when work arrives."""
        while not is_memory_scarce():
            with self._condition:
                target = min(self._row_capacity, round((1 + _HEADROOM_SHARE) * self._count_allocated_bytes()))
                max_spare_bytes = 0 if self._scans or self._loads else target - self._cache.used_byte_count
            if not self._cache.memory.grow_spare_bytes(max_spare_bytes):
                return

    @contextmanager
    def reserve_buffers(self, byte_count: int) -> Iterator[None]:
        """Count the buffers of a read that loads no rows. Unallocated splits are evicted for them."""
        with self._condition:
            self._cache.evict_to_fit(byte_count)
            self._cache.reserve_bytes(0, byte_count)
            self._other_buffer_byte_count += byte_count
        try:
            yield
        finally:
            trim_heap()
            with self._condition:
                self._other_buffer_byte_count -= byte_count
                self._cache.release_bytes(byte_count)

    def start_scan(self, indices: Iterable[int], policy: MemoryPolicy | None = None) -> Scan:
        """Scans must have disjoint splits. Read or stop each one, because its chunks hold memory until it does."""
        scan = Scan(policy or self._policy)
        self.extend_scan(scan, indices)
        return scan

    def extend_scan(self, scan: Scan, indices: Iterable[int]) -> bool:
        """Add the splits that are allocated and have not failed. Return False instead if the scan has ended."""
        with self._condition:
            if scan.is_complete or scan.is_aborted:
                return False
            splits = [self._splits[index] for index in indices if index in self._splits]
            if shared := [split.index for split in splits if split.scan not in (None, scan)]:
                raise ValueError(f"splits {shared} already belong to another scan")
            self._scans.add(scan)
            for split in splits:
                if not split.failure and not split.scan:
                    scan.add_split(split)
                    self._update_finished(split)
            if any(split.needs_memory for split in splits):
                self._on_change()
            self._start_loads()
            return True

    def shrink_scan(self, scan: Scan, index: int) -> bool:
        """Remove a split, and return True, unless the scan is complete or has taken one of its chunks."""
        with self._condition:
            if (split := self._splits.get(index)) and split.scan is scan:
                if split.taken_chunks:
                    return False
                scan.remove_split(split)
                self._condition.notify_all()
            return not scan.is_complete

    def stop_scan(self, scan: Scan) -> None:
        with self._condition:
            scan.is_aborted, scan.is_evaluating, scan.last_chunk = not scan.is_complete, False, None
            scan.ready.clear()
            self._scans.discard(scan)
            for split in list(scan.splits):
                scan.remove_split(split)
                self._trim_backup(split)
            self._start_loads()

    def read_scan(self, scan: Scan) -> Iterator[tuple[int, SplitSource, SplitRows]]:
        """Yield each chunk of each of the scan's splits once, with the split's index, or raise `ScanAbortedError`."""
        while True:
            with self._condition:
                self._condition.wait_for(lambda: scan.is_aborted or scan.is_finished or self._find_chunk(scan))
                if scan.is_aborted:
                    raise ScanAbortedError
                if (chunk := self._find_chunk(scan)) is None:
                    scan.is_complete, scan.indices = True, sorted(split.index for split in scan.splits)
                    self.stop_scan(scan)
                    return
                scan.ready.remove(chunk)
                if not scan.admit_chunk(*chunk):  # A compaction that began before the scan has replaced it.
                    self._start_loads()
                    self._on_change()
                    continue
                previous, scan.last_chunk, (split, index) = scan.last_chunk, chunk, chunk
                self._trim_backup(previous[0] if previous else split)
                self._condition.notify_all()
                split.taken_chunks.add(index)
                scan.is_evaluating = True
                items = [(split.index, split.source, split.cached.chunks[index])]
            yield items.pop()  # No local variable may keep an evicted chunk in memory.
            with self._condition:
                if not scan.is_aborted:
                    scan.is_evaluating = False
                    split.finished_chunks.add(index)
                    self._trim_backup(split)
                    self._update_finished(split)

    def is_streaming(self, scan: Scan) -> bool:
        """Return whether a chunk that `scan` has yielded was evicted, so that its consumer must not keep chunks."""
        with self._condition:
            return any(not split.taken_chunks <= split.cached.chunks.keys() for split in scan.splits)

    def read_resident_chunks(self, scan: Scan) -> Iterator[tuple[int, SplitSource, SplitRows]]:
        """Yield the primaries' chunks that are in memory, once no more fit. `scan` has no splits, and can stop it."""

        def is_filling() -> bool:
            loads = (load for load in self._loads.values() if load.owner and not load.owner.source.is_backup)
            is_loading = not all(load.needs_memory or load.is_stalled for load in loads)
            return is_loading and self._estimate_row_bytes() > self._row_capacity

        with self._condition:
            while not scan.is_aborted and is_filling():
                self._condition.wait(_DEADLOCK_TIMEOUT_SECONDS)
            splits = (split for split in self._splits.values() if not split.source.is_backup)
            items = [(split.index, split.source, rows) for split in splits for rows in split.cached.chunks.values()]
        while items and not scan.is_aborted:
            yield items.pop()
        if scan.is_aborted:
            raise ScanAbortedError

    def _find_chunk(self, scan: Scan) -> tuple[PipelineSplit, int] | None:
        """A split can leave its scan until a chunk is taken, so that waits for its load, unless memory is full."""
        for split, index in scan.ready:
            if split.taken_chunks or not split.needs_load():
                return split, index
        return scan.ready[0] if scan.ready and any(load.needs_memory for load in self._loads.values()) else None

    def _apply_allocation(self) -> None:
        owners = {split.cached: split for split in sorted(self._splits.values(), key=lambda s: -s.source.age)}
        self._cache.set_allocated(owners, self._snapshots)
        self._cache.evict_to_fit(0)  # The matrices may have lowered the cache's limit.
        self._cache.reserve_bytes(0, 0)
        for load in self._loads.values():
            load.owner = owners.get(load.cached)
        self._start_loads()

    def _leave_scan(self, split: PipelineSplit) -> None:
        if split.scan and split.taken_chunks:
            self.stop_scan(split.scan)
        elif split.scan:
            split.scan.remove_split(split)

    def _update_finished(self, split: PipelineSplit) -> None:
        self._condition.notify_all()
        is_finished = split.cached.summary and len(split.finished_chunks) == len(split.cached.chunk_summaries)
        if split.scan and is_finished and not split.is_finished:
            split.is_finished = True
            self._on_change()

    def _is_streamed_backup(self, split: PipelineSplit) -> bool:
        """Beside summaries, a backup gets memory as a primary does, or else it would be read in each round."""
        return split.source.is_backup and self._compactor is None

    def _trim_backup(self, split: PipelineSplit) -> None:
        """A backup is kept whole or not at all."""
        if self._is_streamed_backup(split) and (
            not split.finished_chunks <= split.cached.chunks.keys()
            or self._count_allocated_bytes() > self._row_capacity
        ):
            _evict_chunks([split], math.inf)

    def _start_loads(self) -> None:
        """A load of a lower priority, or of a split that is no longer allocated, takes no other load's thread."""
        self._condition.notify_all()
        for load in self._loads.values():
            if load.parser_byte_count and not load.has_passed_checks and load.is_stalled:
                self._cache.release_bytes(load.parser_byte_count)
                load.parser_byte_count, load.has_released_parser_bytes = 0, True
        for split in sorted(self._splits.values(), key=lambda split: split.priority):
            if split.cached in self._loads or not split.needs_load():
                continue
            loads = self._list_competing_loads(split)
            stalled_count = min(sum(load.is_stalled for load in loads), MAX_STALLED_READ_COUNT)
            if len(loads) - stalled_count >= self._choose_load_count(split.source):
                return
            parser_bytes = estimate_parser_bytes(split.source, len(split.cached.key.columns.feature_names))
            parser_bytes = min(parser_bytes, int(PARSER_SHARE * self._count_usable_bytes(split)))
            parser_bytes = max(parser_bytes, split.cached.batch_byte_count or 0)
            # Buffers above the share leave no memory for a second set, whatever the priorities.
            max_byte_count = max([parser_bytes, *(load.parser_byte_count for load in self._loads.values())])
            is_exclusive = parser_bytes and max_byte_count > PARSER_SHARE * self._cache.memory_limit
            reads = _list_reads(self._loads.values() if is_exclusive else loads)
            if not has_parser_memory(parser_bytes, reads, self._cache.memory_limit):
                return
            self._loads[split.cached] = load = _Load(split.cached, split, parser_bytes, split.has_passed_checks)
            split.has_passed_checks = False
            self._cache.evict_to_fit(parser_bytes)
            self._cache.reserve_bytes(0, parser_bytes)
            threading.Thread(target=self._run_load, args=(load, split.source), daemon=True).start()

    def _list_competing_loads(self, split: PipelineSplit) -> list[_Load]:
        return [load for load in self._loads.values() if load.owner and load.owner.priority <= split.priority]

    def _choose_load_count(self, source: SplitSource) -> int:
        """Small remote loads overlap their latency, as far as their responses fit beside the rows."""
        local_count = self.thread_count + _SPARE_LOAD_COUNT
        if not source.response_byte_count:
            return local_count
        byte_count = self._memory_ratio * source.split.byte_count + source.response_byte_count
        fitting_count = max(
            int((self._cache.memory_limit - self._count_allocated_bytes()) / byte_count), 1 + _SPARE_LOAD_COUNT
        )
        useful_count = min(2 * local_count * READ_AHEAD_BYTES // source.response_byte_count, _REMOTE_LOAD_COUNT)
        return min(fitting_count, max(min(useful_count, _REMOTE_FILE_COUNT // len(source.files)), local_count))

    def _run_load(self, load: _Load, source: SplitSource) -> None:
        cached, failure, parser_byte_count = load.cached, None, load.parser_byte_count
        # A split that is streamed can gain from the page cache, if the machine has memory beyond the limit.
        is_direct = cached.summary is None or is_memory_scarce()
        source = source.count_reads(self.count_read_bytes)._replace(corrections=cached.corrections)
        reader = SplitReader(
            source,
            *cached.key.columns,
            is_direct=is_direct,
            decode_semaphore=self._decode_semaphore,
            dictionaries=self._cache.dictionaries,
        )
        is_decoding = False
        try:
            # A repeated read is compared with the content hashes of the verified chunks instead.
            reader.source = source._replace(
                verification=None if cached.summary else cached.verification
            ).start_reading()
            if not load.has_passed_checks:
                self._check_files(load, source, parser_byte_count)
            is_decoding = True
            self._load_split(load, reader)
        except _LoadCancelledError:
            pass
        except Exception as error:
            logger.debug("cannot load %s", source.files[0].path, exc_info=True)
            error.__context__ = error.__cause__ = None  # Tracebacks hold the chunk's arrays.
            failure = LoadFailure(error.with_traceback(None), SplitSize())
            if is_decoding:
                failure = LoadFailure(*source.attribute_failure(reader.explain_error(error), reader.measure_size()))
        if cached.batch_byte_count:
            trim_heap()  # The last batch is freed after its last chunk.
        with self._condition:
            del self._loads[cached]
            self._cache.release_bytes(load.parser_byte_count)
            if load.owner and failure and _has_same_expectation(load.owner.source, source):
                load.owner.failure, load.owner.is_finished = failure, False
                self._leave_scan(load.owner)
                cached.chunks.clear()
                self._on_change()
            elif load.owner:
                self._update_finished(load.owner)
            self._start_loads()

    def _check_files(self, load: _Load, source: SplitSource, byte_count: int) -> None:
        """Measure the batches and probe the files. `byte_count` is the load's reservation before any stall."""
        cached = load.cached
        report_progress = partial(self._record_progress, load, 0, 0.0)
        settings, feature_names, encoding = cached.key.columns
        with self._condition:
            has_many_stalls = sum(other.is_stalled for other in self._loads.values()) >= MAX_STALLED_READER_COUNT
        if has_many_stalls or (byte_count and cached.batch_byte_count is None):
            probe_first_reads(source, report_progress)
        column_names = encoding.list_input_names() if encoding else list(feature_names)
        if cached.batch_byte_count is None:
            cached.batch_byte_count = check_batch_bytes(
                source,
                self.memory_limit,
                encoding.list_text_names() if encoding else (),
                report_progress,
                matrix_byte_count=self.memory_limit - self._cache.memory_limit,
                numeric_names=[*get_role_columns(settings), *column_names],
                min_required_limit=compute_required_memory_limit(cached.key.columns) if self._has_local_steps else 0,
            )
        if self._has_local_steps:  # Last, so that the limit in its error also holds the batches.
            check_matrix_bytes(cached.key.columns, self.memory_limit)
        with self._condition:
            reads = self._list_unprobed_reads()
        if has_many_stalls or needs_full_probe(
            max(byte_count, cached.batch_byte_count), reads, self._cache.memory_limit
        ):
            probe_split(source, settings, column_names, report_progress)
        with self._condition:
            if load.has_released_parser_bytes or cached.batch_byte_count > load.parser_byte_count:
                load.get_owner().has_passed_checks = True
                raise _LoadCancelledError  # `_start_loads` reserves the buffers and the batches.
            load.has_passed_checks = True

    def _list_unprobed_reads(self) -> list[tuple[int, bool]]:
        """Return the reads for `needs_full_probe`. Chunks count as stalled, because they can fill the whole limit."""
        reads = _list_reads(load for load in self._loads.values() if load.has_passed_checks)
        chunk_byte_count = sum(load.unprobed_byte_count for load in self._loads.values()) * self._needs_chunk_probes()
        return [*reads, (self._other_buffer_byte_count + chunk_byte_count, True)]

    def _needs_probe(self, byte_count: int) -> bool:
        reads = self._list_unprobed_reads()
        return self._needs_chunk_probes() and needs_full_probe(byte_count, reads, self._row_capacity)

    def _needs_chunk_probes(self) -> bool:
        """Summaries can make room for hung chunks, so their one read is not doubled by probes until a load has hung."""
        return self._compactor is None or any(load.is_stalled for load in self._loads.values())

    def _load_split(self, load: _Load, reader: SplitReader) -> None:
        cached, chunk_count = load.cached, 0
        reader.has_large_pages = bool(cached.batch_byte_count) and reader.source.files[0].is_splittable
        with self._condition:
            # Half of the memory leaves room to load one chunk while another is evaluated.
            batch_share = (cached.batch_byte_count or 0) / self._row_capacity
            share = (1 - max(PARSER_SHARE * bool(load.parser_byte_count), batch_share)) / 2
            cached.max_chunk_bytes = cached.max_chunk_bytes or int(share * self._count_usable_bytes(load.get_owner()))
            cached.max_chunk_bytes -= cached.max_chunk_bytes % choose_page_size(cached.max_chunk_bytes)
            if load.parser_byte_count:
                self._wait_for_memory(load, 0, 0)
                self._cache.reserve_bytes(0, 0)  # The evicted rows' pages would remain as spare ones beside a batch.
        with load.retention:
            for index, chunk in enumerate(reader.read_chunks(cached.max_chunk_bytes)):
                chunk_count += 1
                with self._condition:
                    cached.estimated_row_count = reader.estimated_row_count
                    is_needed = load.get_owner().needs_chunk(index)
                if is_needed and chunk.segments[-1].is_continued and not load.retained_byte_count:
                    self._retain_row_group(load, reader.source, index, chunk.segments[-1])
                if is_needed:
                    self._load_chunk(load, reader, index, chunk)
                if not chunk.segments[-1].is_continued:
                    load.retention.close()
        if cached.summary is None:
            reader.source.verify_reads(partial(self._record_progress, load, 0, 0.0))
        with self._condition:
            if cached.verification and not cached.verification.is_passed:
                raise _LoadCancelledError  # A preloaded split has been allocated meanwhile.
            if chunk_count != len(cached.chunk_summaries):
                raise self._reject_change(cached)
            cached.has_exact_features = reader.has_exact_features
            cached.summary = cached.summary or summarize_split(cached.chunk_summaries)
            loaded = [split for split in self._splits.values() if split.cached.summary]
            if chunks := [chunk for split in loaded for chunk in split.cached.chunk_summaries]:
                file_byte_count = sum(split.source.split.byte_count for split in loaded)
                self._memory_ratio = sum(chunk.byte_count for chunk in chunks) / file_byte_count
                self._rows_per_byte = sum(c.row_count - c.unselected_row_count for c in chunks) / file_byte_count

    def _retain_row_group(self, load: _Load, source: SplitSource, index: int, segment: Segment) -> None:
        """Keep the column chunks of chunk `index` until `load.retention` is closed, if they fit."""
        if (pages := segment.span.pages) is None or source.response_byte_count >= source.split.byte_count:
            return
        ranges = [item for item in pages.list_chunk_ranges() if 0 <= item[0] < item[1] <= pages.layout.file.size]
        ranges = plan_requests(ranges, gap_share=0)
        byte_count = sum(stop - start for start, stop in ranges)
        if not 0 < byte_count <= _MAX_RETAINED_SHARE * load.cached.max_chunk_bytes:
            return

        def has_memory(loads: Iterable[_Load]) -> bool:
            reads = [(other.retained_byte_count, False) for other in loads]
            return has_parser_memory(byte_count, reads, self._cache.memory_limit)

        with self._condition:
            load.needs_memory = True
            self._condition.notify_all()
            # A stalled load may never release its bytes, and one of a lower priority may wait for this one.
            while not has_memory(o for o in self._list_competing_loads(load.get_owner()) if not o.is_stalled):
                self._condition.wait(_DEADLOCK_TIMEOUT_SECONDS)
            load.needs_memory, load.progress_time = False, time.monotonic()
            if not has_memory(self._loads.values()):
                return
            load.retained_byte_count = byte_count
            self._cache.reserve_bytes(0, byte_count)
            load.retention.callback(self._release_row_group, load)
            self._wait_for_memory(load, 0, 0)
            if not load.retained_byte_count:
                return
            self._cache.reserve_bytes(0, 0)
            is_first_read = source.files[0].is_local and index >= len(load.cached.chunk_summaries)
            needs_probe = is_first_read and self._needs_probe(byte_count)
            load.unprobed_byte_count = byte_count if is_first_read and not needs_probe else 0
        report_progress = partial(self._record_progress, load, 0, 0.0)
        if needs_probe:
            probe_pages(pages, report_progress)
        load.retention.enter_context(pages.input.retain_ranges(ranges))
        if is_first_read:  # As a probe would, this blocks before the chunk's memory is reserved.
            with translate_read_errors(segment.context):
                pages.input.fill_buffers(report_progress)

    def _release_row_group(self, load: _Load) -> None:
        with self._condition:
            self._cache.release_bytes(load.retained_byte_count)
            load.retained_byte_count = 0

    def _load_chunk(self, load: _Load, reader: SplitReader, index: int, chunk: Chunk) -> None:
        row_bytes = chunk.byte_count
        with self._condition:
            thread_count = self._choose_thread_count(load.get_owner(), chunk.peak_byte_count)
            if reader.has_large_pages and (load.cached.batch_byte_count or 0) > THREAD_BUFFER_BYTES:
                thread_count = 1  # Only one page is reserved.
            # Few loads run at once under a limit that clips these terms, so the process's constant covers the rest.
            byte_count = min(thread_count * THREAD_BUFFER_BYTES, 3 * row_bytes, self._reserve_byte_count)
            response_bytes = sum(segment.span.buffer_byte_count for segment in chunk.segments)
            byte_count += chunk.peak_byte_count + max(response_bytes - load.parser_byte_count, 0)
            byte_count = max(min(byte_count, load.cached.max_chunk_bytes), row_bytes)
            is_first_read = reader.source.files[0].is_local and index >= len(load.cached.chunk_summaries)
            # A later slice of a row group reads the same pages as its first.
            spans = [item.span for item in chunk.segments if is_first_read]
            pages = [s.pages for s in spans if s.pages and (index == 0 or s.first_row == s.pages.first_row)]
            pages = [item for item in pages if not item.input.is_retained]
            needs_probe = self._needs_probe(byte_count)
            load.unprobed_byte_count = byte_count if pages and not needs_probe else 0
        for span_pages in pages if needs_probe else ():
            probe_pages(span_pages, partial(self._record_progress, load, 0, 0.0))
        with self._condition:
            self._wait_for_memory(load, row_bytes, byte_count - row_bytes)
            self._cache.reserve_bytes(row_bytes, byte_count - row_bytes)
            load.reserved_byte_count, load.progress_time = row_bytes, time.monotonic()
            load.buffer_byte_count = byte_count - row_bytes
        result = None
        try:
            report_progress = partial(self._record_progress, load, chunk.row_count)
            result = reader.load_chunk(chunk, self._cache.memory, thread_count, report_progress)
        finally:
            if chunk.peak_byte_count > row_bytes or not all(segment.span.pages for segment in chunk.segments):
                trim_heap()
            with self._condition:
                load.reserved_byte_count = load.buffer_byte_count = load.unprobed_byte_count = 0
                load.cached.decoded_row_count = 0.0
                self._cache.release_bytes(byte_count)
                if result is not None:
                    self._publish_chunk(load.get_owner(), index, *result)
                    del result

    def _wait_for_memory(self, load: _Load, row_bytes: int, buffer_bytes: int) -> None:
        def evict_to_fit() -> bool:
            has_memory = self._evict_to_fit(load, row_bytes, buffer_bytes)
            if has_memory or not (load.retained_byte_count and any(other.is_stalled for other in self._loads.values())):
                return has_memory
            load.retention.close()  # The memory that stalled loads leave may hold only the chunk.
            return evict_to_fit()

        load.needs_memory = True
        self._condition.notify_all()
        while not self._condition.wait_for(evict_to_fit, _DEADLOCK_TIMEOUT_SECONDS):
            if self._is_deadlocked() and not load.get_owner().needs_memory:
                logger.warning("exceeding memory_limit=%d to load %s", self.memory_limit, load.cached.path)
                break
        load.needs_memory, load.progress_time = False, time.monotonic()

    def _choose_thread_count(self, split: PipelineSplit, chunk_byte_count: int) -> int:
        """Whole splits side by side are fastest, so a load gets more threads only if the others leave them idle."""
        loading = [load.owner.source.split.byte_count for load in self._loads.values() if load.owner]
        byte_share = split.source.split.byte_count / (sum(loading) or 1.0)
        fitting_count = max(self._cache.memory_limit // chunk_byte_count - 1, 1)
        thread_count = max(round(self.thread_count * byte_share), math.ceil(self.thread_count / fitting_count))
        # A sole load needs a thread that waits for storage while the others decode.
        thread_count += len(loading) == 1 or fitting_count == 1
        return min(thread_count, self._reserve_byte_count // THREAD_BUFFER_BYTES + 2)

    def _count_allocated_bytes(self, *, includes_backups: bool = True) -> int:
        return sum(self._count_bytes(s) for s in self._splits.values() if includes_backups or not s.source.is_backup)

    def _count_bytes(self, split: PipelineSplit) -> int:
        load = self._loads.get(split.cached)
        return split.cached.byte_count + (load.reserved_byte_count if load else 0)

    def _count_usable_bytes(self, split: PipelineSplit) -> int:
        file_byte_count = sum(other.source.split.byte_count for other in self._splits.values())
        is_streamed_backup = self._is_streamed_backup(split) and file_byte_count > self.estimate_capacity()
        return self._reserve_byte_count if is_streamed_backup else self._row_capacity

    def _compute_capacity(self, buffer_bytes: int) -> int:
        """Return the memory for rows beside the reads' buffers and `buffer_bytes`."""
        parser_bytes = self._other_buffer_byte_count + sum(other.parser_byte_count for other in self._loads.values())
        parser_bytes += sum(other.retained_byte_count for other in self._loads.values())
        parser_bytes += sum(other.buffer_byte_count for other in self._loads.values() if other.is_stalled)
        return min(self._row_capacity, self._cache.memory_limit - buffer_bytes - parser_bytes)

    def _estimate_row_bytes(self) -> float:
        """Return the memory that the rows of the final allocation would take."""
        file_byte_count = sum(split.source.split.byte_count for split in self._splits.values())
        return self._memory_ratio * max(file_byte_count, self.expected_byte_count, 1.0)

    def _compact_to_fit(self, load: _Load, row_bytes: int, buffer_bytes: int) -> bool:
        """Summarize and thin until the chunk fits. Return False if it must wait for chunks that are in use."""
        while compactor := self._compactor:
            split, splits, capacity = load.get_owner(), self._splits.values(), self._compute_capacity(buffer_bytes)
            may_compact = split.scan or self._policy is MemoryPolicy.SUMMARIZE
            if self._count_allocated_bytes() + row_bytes <= capacity or not may_compact:
                break
            loading_bytes = min((len(self._loads) + 1) * row_bytes, _MAX_LOADING_SHARE * capacity)
            budget = capacity - min(max(loading_bytes, 2 * row_bytes), max(capacity / 2, row_bytes))
            is_waiting = any(map(self._has_unfinished_chunk, splits))
            is_waiting |= any(other.reserved_byte_count and not other.is_stalled for other in self._loads.values())
            if not compactor.compact_chunk(splits, budget, self._estimate_row_bytes(), must_free=not is_waiting):
                return not (is_waiting or compactor.is_busy)
        return True

    def _evict_to_fit(self, load: _Load, row_bytes: int, buffer_bytes: int) -> bool:
        """Return whether a chunk can be loaded now. Raise `_LoadCancelledError` if waiting will not help."""
        if not self._compact_to_fit(load, row_bytes, buffer_bytes):
            return False
        split, splits = load.get_owner(), self._splits.values()
        is_backup, capacity = self._is_streamed_backup(split), self._compute_capacity(buffer_bytes)
        excess: float = self._count_allocated_bytes(includes_backups=is_backup) + row_bytes - capacity
        if excess > 0 and self._policy is MemoryPolicy.HOLD and not is_backup:
            if not split.needs_memory:
                split.needs_memory = True
                self._on_change()
            return False
        # A preload must not evict the summaries of older snapshots, which each stand for many times their size.
        if not split.scan and excess + self._cache.count_protected_bytes() * (self._policy is MemoryPolicy.STREAM) > 0:
            for other in splits:
                other.is_deferred |= other.priority >= split.priority
            raise _LoadCancelledError
        if is_backup and excess > 0:
            self._check_streamable(split, row_bytes)
            # Splits that were cached before their allocation may occupy the reserve.
            kept = sorted((s for s in splits if not (s.source.is_backup and s.scan)), key=lambda s: s.priority)
            _evict_chunks(reversed(kept), sum(map(self._count_bytes, kept)) - self._row_capacity)
            # Two backups that each hold half of the reserve would wait for each other.
            running = [other for other in splits if other.source.is_backup and other.scan and self._count_bytes(other)]
            if split not in running and not all(other.is_finished for other in running):
                return False
        elif not is_backup:
            primaries = [other for other in reversed(splits) if not other.source.is_backup]
            excess = _evict_chunks((other for other in primaries if other.scan), excess)
            if excess > 0 and not any(self._has_unfinished_chunk(other) for other in primaries):
                excess = _evict_chunks(primaries, excess)
            if excess > 0:
                return False
            backups = (other for other in reversed(splits) if other.source.is_backup)
            _evict_chunks(backups, self._count_allocated_bytes() + row_bytes - capacity)
        return self._cache.evict_to_fit(row_bytes + buffer_bytes)

    def _check_streamable(self, split: PipelineSplit, row_bytes: int) -> None:
        """Start a backup again with smaller chunks if two of them do not fit in the reserve."""
        _evict_chunks([split], math.inf)
        if min(row_bytes, split.cached.max_chunk_bytes) <= self._reserve_byte_count // 2:
            return
        if split.taken_chunks:
            raise DataUnavailableError(f"file {split.cached.path}: memory_limit leaves no room for its backup")
        scan = split.scan
        assert scan is not None
        scan.remove_split(split)
        split.cached.chunks, split.cached.chunk_summaries, split.cached.summary = {}, [], None
        split.cached.max_chunk_bytes = self._reserve_byte_count // 2
        scan.add_split(split)
        raise _LoadCancelledError

    def _has_unfinished_chunk(self, split: PipelineSplit) -> bool:
        load = self._loads.get(split.cached)
        is_decoding = load is not None and load.reserved_byte_count > 0 and not load.is_stalled
        return split.scan is not None and (is_decoding or not split.cached.chunks.keys() <= split.finished_chunks)

    def _is_deadlocked(self) -> bool:
        """Return whether nothing will free memory, which a stalled read may hold. A load then exceeds the limit."""
        stall_time = time.monotonic() - _STALL_TIMEOUT_SECONDS
        if self._compactor and self._compactor.is_busy:
            return False
        return not any(scan.ready or scan.is_evaluating for scan in self._scans) and not any(
            (load.owner and not load.owner.source.is_backup) or load.progress_time > stall_time
            for load in self._loads.values()
            if load.reserved_byte_count
        )

    def count_read_bytes(self, byte_count: int) -> None:
        with self._condition:
            self.read_byte_count += byte_count

    def _record_progress(self, load: _Load, row_count: int, share: float) -> None:
        with self._condition:
            split = load.get_owner()
            if load.is_stalled:
                active_count = sum(not other.is_stalled for other in self._list_competing_loads(split))
                if active_count >= self._choose_load_count(split.source) + MAX_STALLED_READER_COUNT:
                    raise _LoadCancelledError  # Many loads have resumed at once, so this one waits for its turn.
            split.cached.decoded_row_count += share * row_count
            load.progress_time = time.monotonic()

    def _publish_chunk(self, split: PipelineSplit, index: int, rows: SplitRows, summary: ChunkSummary) -> None:
        cached = split.cached
        if index == len(cached.chunk_summaries) and cached.summary is None:
            cached.chunk_summaries.append(summary)
        elif cached.chunk_summaries[index : index + 1] != [summary]:
            raise self._reject_change(cached)
        self._cache.add_chunk(cached, index, rows)
        if split.scan:
            split.scan.ready.append((split, index))
        else:
            self._trim_backup(split)

    def _reject_change(self, cached: CachedSplit) -> Exception:
        self._cache.forget_split(cached)
        return DataUnavailableError(f"file {cached.path}: its rows changed since they were first read")


def _list_reads(loads: Iterable[_Load]) -> list[tuple[int, bool]]:
    return [(load.parser_byte_count, load.is_stalled) for load in loads]


def _has_same_expectation(first: SplitSource, second: SplitSource) -> bool:
    """Otherwise the failure of one is not that of the other: a preload's may be due to a stale copy."""
    digests = {source.verification.digest if source.verification else 0 for source in (first, second)}
    return first.age == second.age and len(digests) == 1


def _is_unchanged(split: PipelineSplit, source: SplitSource, columns: ColumnKey) -> bool:
    old, key = split.source, split.cached.key
    has_same_rows = (old.split, old.files) == (source.split, source.files) or key.rows == get_row_key(source)
    has_same_role = (old.snapshot, old.age, key.columns) == (source.snapshot, source.age, columns)
    return has_same_rows and has_same_role and split.cached.is_valid_for(source)


def _evict_chunks(splits: Iterable[PipelineSplit], byte_count: float) -> float:
    """Evict chunks that no scan needs until they add up to `byte_count`. Return how many bytes are still missing."""
    for split in splits if byte_count > 0 else ():
        for index in reversed(split.list_evictable_chunks()):
            if (byte_count := byte_count - split.evict_chunk(index)) <= 0:
                return byte_count
    return byte_count
