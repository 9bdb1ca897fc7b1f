"""Loads the allocated splits in background threads, and passes their chunks to scans.

A scan takes whichever split is loaded, so reading overlaps with computing and a stalled read holds up only its own
split. If memory is full, a load evicts a chunk that its scan has finished with. Each scan thus starts with a full
cache, and reads only the rest. Under another `MemoryPolicy`, that chunk becomes a summary. See
journal/decisions/split-cache.md. Concurrent retrains each have a slot, and one load serves all of them that need its
split.
"""

import copy
import gc
import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from functools import cache, partial

import numpy as np
import pyarrow as pa

from detnewton.cache.compaction import Compactor
from detnewton.cache.concurrency import estimate_retrain_counts
from detnewton.cache.eviction import evict_chunks, evict_own_chunks
from detnewton.cache.matrix_memory import (
    MAX_MATRIX_SHARE,
    check_matrix_bytes,
    choose_panel_bytes,
    compute_required_memory_limit,
    estimate_model_bytes,
    find_vector_error,
)
from detnewton.cache.scans import (
    LoadFailure,
    MemoryPolicy,
    PipelineSplit,
    Scan,
    ScanAbortedError,
    SlotAllocation,
    SplitState,
)
from detnewton.cache.sharing import choose_members, find_loaded_sibling
from detnewton.cache.slot_history import SlotHistory
from detnewton.cache.split_cache import (
    CachedSplit,
    ColumnKey,
    RowKey,
    SplitCache,
    count_split_bytes,
    get_row_key,
    set_mapped_allocation,
    trim_heap,
)
from detnewton.errors import DetnewtonError, InputError, MemoryLimitError
from detnewton.formats.splits import SplitSize
from detnewton.loading.chunks import THREAD_BUFFER_BYTES, Chunk, ChunkSummary, Segment, summarize_split
from detnewton.loading.probes import (
    MAX_STALLED_READ_COUNT,
    MAX_STALLED_READER_COUNT,
    limit_read_time,
    probe_first_reads,
    probe_pages,
    probe_split,
    probe_split_in_process,
)
from detnewton.loading.shared_loading import ColumnsEvictedError, SharedReader
from detnewton.loading.split_reader import (
    PARSER_SHARE,
    ChunkLayout,
    SplitReader,
    SplitSource,
    check_batch_bytes,
    estimate_open_file_bytes,
    estimate_parser_bytes,
)
from detnewton.numerics.panel_memory import PANEL_MEMORY
from detnewton.numerics.row_block import TilesFullError
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.tile_memory import choose_page_size
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.readers.columns import get_role_columns
from detnewton.readers.errors import DataUnavailableError, translate_read_errors
from detnewton.readers.parquet.byte_ranges import clear_footer_cache
from detnewton.readers.stores.downloads import READ_AHEAD_BYTES, plan_requests
from detnewton.readers.stores.process_probes import (
    MAX_PROBE_PROCESS_COUNT,
    PROCESS_PROBE_STALL_COUNT,
    ProbeTimeoutError,
)
from detnewton.readers.stores.read_timeouts import ReadTimer
from detnewton.readers.system_memory import is_memory_scarce

__all__ = [
    "ColumnKey",
    "LoadFailure",
    "Scan",
    "ScanAbortedError",
    "ScanItem",
    "SplitPipeline",
    "SplitSource",
    "SplitState",
]

logger = logging.getLogger(__name__)

ScanItem = tuple[int, SplitSource, SplitRows]
"""The index and the source of a split, and one of its chunks."""

_SPARE_LOAD_COUNT = 1
"""Beyond the thread count, so that the threads decode while a load waits for storage."""
_REMOTE_LOAD_COUNT = 16
_REMOTE_FILE_COUNT = 128
"""In all loads. One of many packed files overlaps their requests by itself."""
_OPEN_FILE_BYTES = 48 * 10**6
"""Of the process's overhead, for the loads' open files. Under a larger limit, they take more."""
_IO_THREAD_COUNT = 256
"""Arrow starts them on demand. With its default of 8, a few stalled reads would block all others."""
_DEADLOCK_TIMEOUT_SECONDS = 1.0
_STALL_TIMEOUT_SECONDS = 5.0
_MEMORY_TIMEOUT_SECONDS = 30.0
"""A pilot, or the evaluation of a stopped scan, holds chunks that no scan accounts for. It ends within this time."""
_HEADROOM_SHARE = 0.5
"""Of the allocated rows. In a virtual machine, a split takes up to five times as long to load into new pages."""
_RESERVE_SHARE = 1 / 16
_MAX_RESERVE_BYTES = 384 * 2**20
"""The reserve is the part of the limit that keeps no rows. It serves read buffers and streamed speculative tasks."""
_MAX_LOADING_SHARE = 1 / 5
"""Of the rows' memory, which summaries leave to the chunks that are being loaded, unless two of those need more."""
_MAX_BATCH_SHARE = 0.8
"""Of the rows' memory. Beside a larger batch, chunks do not become smaller."""
_MAX_RETAINED_SHARE = 3 / 4
"""Of a chunk's maximum size: the stored bytes that are kept between the chunks of a row group."""
_STALLED_PARSER_SHARE = 0.75
"""As `PARSER_SHARE`, with the stalled reads. They keep their buffers until their `ReadTimer` expires."""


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
    """It belongs to its cached splits, so it continues if a new allocation has them under other indices."""

    members: list[CachedSplit]
    """Those that it still serves. One without an owner is expected to get one."""
    owners: Mapping[CachedSplit, PipelineSplit]
    parser_byte_count: int
    """Reserved from its start to its end, unless it stalls in the checks that precede parsing."""
    has_passed_checks: bool
    loaded_sibling: CachedSplit | None
    """It supplies the tiles."""
    timer: ReadTimer
    """The loads for which it is disabled hold only chunks, of up to `PARSER_SHARE` together."""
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

    def __post_init__(self) -> None:
        self.cached = self.members[0]

    def list_owners(self) -> list[PipelineSplit]:
        return [self.owners[cached] for cached in self.members if cached in self.owners]

    @property
    def owner(self) -> PipelineSplit | None:
        return min(self.list_owners(), key=lambda split: split.priority, default=None)

    def get_owner(self) -> PipelineSplit:
        if (owner := self.owner) is None:
            raise _LoadCancelledError
        return owner

    def needs_chunk(self, cached: CachedSplit, index: int) -> bool:
        return self.owners[cached].needs_chunk(index) if cached in self.owners else index not in cached.chunks

    @property
    def is_stalled(self) -> bool:
        return not self.needs_memory and time.monotonic() > self.progress_time + _STALL_TIMEOUT_SECONDS


class SplitPipeline:
    """Any thread may call the methods, and only the reading of a scan blocks.

    `on_change` is called in any thread when a split fails and when a scan has finished with one. It must not block.
    """

    def __init__(self, memory_limit: int, thread_count: int, on_change: Callable[[], None]) -> None:
        pa.set_io_thread_count(_IO_THREAD_COUNT)
        PANEL_MEMORY.max_byte_count = choose_panel_bytes(memory_limit)
        self.memory_limit = memory_limit
        self.thread_count = thread_count
        self.read_byte_count = 0
        self._on_change = on_change
        self._decode_semaphore = threading.Semaphore(thread_count)
        self._cache = SplitCache(memory_limit)
        self._condition = self._cache.condition
        self._allocations: dict[str, SlotAllocation] = {}
        self._splits: list[PipelineSplit] = []
        """Of all allocations."""
        self._owners: dict[CachedSplit, PipelineSplit] = {}
        self._loads: list[_Load] = []
        self._probed_splits: set[PipelineSplit] = set()
        """Those that a process is probing."""
        self._scans: set[Scan] = set()
        self._other_buffer_byte_count = 0
        """Of `reserve_buffers`. Such a read may hang for as long as the loads that follow it run."""
        self._compactor = Compactor(self._cache)
        self._slot_history = SlotHistory()
        self._is_starting_scans = self._is_reservation_clipped = False
        self._reserve_matrices()

    def _reserve_matrices(self) -> None:
        """Also reserve the id vectors, and leave the rest of the limit to the cache."""
        byte_count = estimate_model_bytes(self._allocations.values(), self.thread_count, self.memory_limit)
        limit = self.memory_limit - min(byte_count, int(MAX_MATRIX_SHARE * self.memory_limit))
        if (is_clipped := byte_count > MAX_MATRIX_SHARE * self.memory_limit) != self._is_reservation_clipped:
            self._is_reservation_clipped = is_clipped
            set_mapped_allocation(is_clipped)  # The estimate includes freed heap memory, which is thus avoided.
        self._cache.memory_limit = limit
        self._reserve_byte_count = min(round(_RESERVE_SHARE * limit), _MAX_RESERVE_BYTES)
        self._row_capacity = limit - self._reserve_byte_count

    def _get_allocation(self, slot: str) -> SlotAllocation:
        if slot not in self._allocations:
            self._allocations[slot] = SlotAllocation(slot, self._on_change)
        return self._allocations[slot]

    def open_slot(
        self,
        slot: str,
        priority: int,
        snapshots: Sequence[str],
        columns: ColumnKey | None,
        on_change: Callable[[], None],
    ) -> bool:
        """Announce a retrain. Other slots' loads of `snapshots` now also decode its expected `columns`.

        Return whether the slot still has the splits of its last allocation.
        """
        with self._condition:
            allocation = self._get_allocation(slot)
            allocation.priority, allocation.snapshots, allocation.on_change = priority, snapshots, on_change
            allocation.is_open, allocation.columns, allocation.corrections = True, columns, ()
            if allocation.is_suspended:
                allocation.is_suspended = False
                self._start_loads()
            return not allocation.is_released

    def close_slot(self, slot: str) -> None:
        with self._condition:
            self._get_allocation(slot).is_open = False
            self._condition.notify_all()

    def release_slot(self, slot: str) -> None:
        """Free what a closed slot keeps for its last request. Its rows stay in the cache."""
        with self._condition:
            allocation = self._get_allocation(slot)
            allocation.set_policy(MemoryPolicy.STREAM, None)
            allocation.corrections, allocation.vector_byte_count = (), 0

    def rank_priority(self, slot: str) -> int:
        """Return how many higher priorities the running retrains have."""
        priority, allocations = self._allocations[slot].priority, list(self._allocations.values())
        return len({item.priority for item in allocations if item.priority > priority and item.is_open})

    def set_policy(
        self, policy: MemoryPolicy, build_anchor: Callable[[], Anchor] | None = None, slot: str = ""
    ) -> None:
        """Without `build_anchor`, no new summaries are made, and chunks are evicted instead."""
        with self._condition:
            self._get_allocation(slot).set_policy(policy, cache(build_anchor) if build_anchor else None)
            self._start_loads()

    def allocate_splits(
        self,
        sources: Mapping[int, SplitSource],
        columns: ColumnKey,
        snapshots: Sequence[str],
        slot: str = "",
        has_local_steps: bool = True,
        expected_byte_count: float = 0.0,
        vector_byte_count: int = 0,
    ) -> None:
        """Replace the allocation, given in loading order. An unchanged split keeps its load, its scan and its failure.

        `snapshots` is the window of `slot`. Cached splits outside every slot's window give up their memory first.
        Methods without `has_local_steps` need fewer matrices.
        """
        with self._condition:
            allocation = self._get_allocation(slot)
            previous, allocation.splits, allocation.snapshots = allocation.splits, {}, snapshots
            allocation.has_local_steps, allocation.expected_byte_count = has_local_steps, expected_byte_count
            allocation.vector_byte_count = vector_byte_count
            if columns.encoding or not columns.settings.needs_encoding:  # Otherwise they are being profiled.
                allocation.columns = columns
            allocation.is_released = allocation.is_suspended = False
            self._release_outdated_splits(allocation)
            self._cache.set_window(slot, columns.settings, frozenset(snapshots))
            for index, source in sources.items():
                if index in previous and _is_unchanged(previous[index], source, columns):
                    split = previous.pop(index)
                    split.source = source
                else:
                    split = PipelineSplit(allocation, index, source, self._cache.get_split(source, columns, slot))
                allocation.splits[index], allocation.corrections = split, source.corrections
                split.cached.adopt_expectation(source)
            for split in allocation.splits.values():
                split.is_deferred &= not previous
            previous_limit = self._cache.memory_limit
            self._reserve_matrices()
            self._update_owners()
            for split in previous.values():
                self._leave_scan(split)
            if not self._cache.evict_to_fit(0) and self._cache.memory_limit < previous_limit:
                excess = self._cache.used_byte_count - self._cache.memory_limit
                self._evict_chunks(reversed(self._splits), excess, lambda item: item.policy is MemoryPolicy.STREAM)
            self._cache.reserve_bytes(0, 0)
            self._start_loads()

    def _release_outdated_splits(self, current: SlotAllocation) -> bool:
        """Remove the splits of ended retrains, and return whether there were any. Call `_update_owners` next."""
        splits = []
        for other in self._allocations.values() if current.is_open else ():
            window = set(other.snapshots if other.is_open else ())
            outdated = [index for index, split in other.splits.items() if split.source.snapshot not in window]
            splits += [other.splits.pop(index) for index in outdated if other is not current]
        for split in splits:
            split.allocation.is_released = True
            if scan := split.scan:
                scan.is_aborted = True
                scan.remove_split(split)
        self._cache.release_splits(split.cached for split in splits)
        return bool(splits)

    def get_states(self, slot: str = "") -> dict[int, SplitState]:
        """Also start the loads that wait behind stalled ones, for which there is no event."""
        with self._condition:
            if any(load.is_stalled and load.owner for load in self._loads):
                self._start_loads()
            return {index: split.get_state() for index, split in self._get_allocation(slot).splits.items()}

    def is_queued(self, slot: str) -> bool:
        """Return whether other slots' work is advancing, and no read that `slot` waits for has stalled."""
        with self._condition:
            own, loads = self._get_allocation(slot), [load for load in self._loads if load.owner]
            stalled = (cached for load in loads if load.is_stalled for cached in load.cached.siblings)
            if any(cached.slot == slot and cached in self._owners for cached in stalled):
                return False
            return any(scan.allocation is not own and scan.is_evaluating for scan in self._scans) or any(
                load.get_owner().allocation is not own and not (load.is_stalled or load.needs_memory) for load in loads
            )

    def is_cached(self, source: SplitSource) -> bool:
        """Return whether the split is wholly in memory or is being loaded, for any model."""
        with self._condition:
            return any(
                cached.is_resident or (cached in self._owners and self._owners[cached].needs_load())
                for cached in self._cache.find_splits(source)
            )

    def is_loaded_by_other_slot(self, source: SplitSource, slot: str) -> bool:
        """Return whether the split is allocated to another running retrain, and `slot` has none of its rows."""
        with self._condition:
            siblings = self._cache.find_splits(source)
            is_allocated = any(self._owners[item].allocation.is_open for item in siblings if item in self._owners)
            return is_allocated and all(item.slot != slot for item in siblings)

    def list_loading_sources(self) -> list[SplitSource]:
        """Return the sources whose first load is running or queued, or none while a load is stalled."""
        with self._condition:
            if any(load.is_stalled and load.owner for load in self._loads):
                return []
            return [split.source for split in self._splits if not split.cached.summary and split.needs_load()]

    def estimate_capacity(self, slot: str = "") -> int:
        """Return how many bytes of files fit in memory, judging by the splits that were loaded last."""
        with self._condition:
            return round(self._row_capacity / self._get_allocation(slot).memory_ratio)

    def measure_capacity(self, slot: str = "") -> int:
        """Return `estimate_capacity`, or 0 if no split has been loaded yet."""
        with self._condition:
            return 0 if self._get_allocation(slot).rows_per_byte is None else self.estimate_capacity(slot)

    def estimate_retrain_counts(self) -> dict[str, int]:
        """Return how many retrains like the running ones fit in memory together, for each slot that counts as one."""
        with self._condition:
            allocations = [item for item in self._allocations.values() if item.is_open and item.slot]
            return estimate_retrain_counts(allocations, self.memory_limit, self._reserve_byte_count, self.thread_count)

    def estimate_row_count(self, indices: Iterable[int], slot: str = "") -> int:
        """Return the selected rows that a scan of these splits receives. For unloaded ones, it follows from bytes."""
        with self._condition:
            allocation = self._get_allocation(slot)
            splits = [allocation.splits[index] for index in indices if index in allocation.splits]
            row_count = sum(split.estimate_row_count(allocation.rows_per_byte) for split in splits)
            for split in splits if allocation.policy is MemoryPolicy.SUMMARIZE else ():
                summaries = split.cached.find_summarized_chunks().values() if split.cached.summary else ()
                row_count -= sum(rows.selected_row_count - rows.stored_row_count for rows in summaries)
            return round(row_count)

    def list_stale_splits(self, points: Mapping[str, tuple[np.ndarray, int]]) -> list[dict[str, int]]:
        """`points` has, by slot, a point and the largest age that matters.

        Return the splits with a summary whose anchor is another point, the oldest summary first, as indices by slot.
        """
        with self._condition:
            stale = [
                (rows.serial_number, split)
                for slot, (point, max_age) in points.items()
                for split in self._get_allocation(slot).splits.values()
                for rows in split.cached.find_summarized_chunks().values()
                if split.source.age <= max_age and not np.array_equal(rows.anchor.point, point)
            ]
        groups: dict[RowKey, dict[str, int]] = {}
        for _, split in sorted(stale, key=lambda item: item[0]):
            groups.setdefault(split.cached.key.rows, {})[split.allocation.slot] = split.index
        return list(groups.values())

    @contextmanager
    def start_scans_together(self) -> Iterator[None]:
        """The scans that start within the context share their loads."""
        with self._condition:
            self._is_starting_scans = True
            try:
                yield
            finally:
                self._is_starting_scans = False
                self._start_loads()

    def prepare_headroom(self) -> None:
        """Fault in spare pages for the splits that may be taken over in the next retrain. Return when work arrives."""
        while not is_memory_scarce():
            with self._condition:
                target = min(self._row_capacity, round((1 + _HEADROOM_SHARE) * self._count_allocated_bytes()))
                self._cache.reserve_bytes(0, 0)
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

    def start_scan(self, indices: Iterable[int], policy: MemoryPolicy | None = None, slot: str = "") -> Scan:
        """Scans must have disjoint splits. Read or stop each one, because its chunks hold memory until it does."""
        with self._condition:
            allocation = self._get_allocation(slot)
            scan, allocation.has_scanned = Scan(allocation, policy or allocation.policy), True
            self.extend_scan(scan, indices)
        return scan

    def extend_scan(self, scan: Scan, indices: Iterable[int]) -> bool:
        """Add the splits that are allocated and have not failed. Return False instead if the scan has ended."""
        with self._condition:
            if scan.is_complete or scan.is_aborted:
                return False
            splits = [scan.allocation.splits[index] for index in indices if index in scan.allocation.splits]
            if shared := [split.index for split in splits if split.scan not in (None, scan)]:
                raise ValueError(f"splits {shared} already belong to another scan")
            self._scans.add(scan)
            for split in splits:
                if not split.failure and not split.scan:
                    scan.add_split(split)
                    self._update_finished(split)
            if any(split.needs_memory for split in splits):
                scan.allocation.on_change()
            self._start_loads()
            return True

    def shrink_scan(self, scan: Scan, index: int) -> bool:
        """Remove a split, and return True, unless the scan is complete or has taken one of its chunks."""
        with self._condition:
            if (split := scan.allocation.splits.get(index)) and split.scan is scan:
                if split.taken_chunks:
                    return False
                scan.remove_split(split)
                self._condition.notify_all()
            return not scan.is_complete

    def stop_scan(self, scan: Scan) -> None:
        with self._condition:
            scan.is_aborted, scan.is_evaluating, scan.last_chunk = not scan.is_complete, False, None
            scan.ready.clear()
            scan.held_chunks.clear()
            self._scans.discard(scan)
            for split in list(scan.splits):
                scan.remove_split(split)
                self._trim_speculative_task(split)
            self._start_loads()

    def read_scan(self, scan: Scan) -> Iterator[ScanItem]:
        """Yield each chunk of each of the scan's splits once, with the split's index, or raise `ScanAbortedError`."""
        return filter(None, self.read_scan_in_batches(scan, holds_chunks=False))

    def read_scan_in_batches(self, scan: Scan, holds_chunks: bool = True) -> Iterator[ScanItem | None]:
        """As `read_scan`, for a reader that keeps chunks. It must release all of them when it receives None.

        That happens after the last chunk, and instead of a wait for the next one while a load waits for memory.
        """

        def must_release_chunks() -> bool:
            return bool(scan.held_chunks) and (scan.is_finished or any(load.needs_memory for load in self._loads))

        while True:
            with self._condition:
                self._condition.wait_for(
                    lambda: scan.is_aborted or scan.is_finished or self._find_chunk(scan) or must_release_chunks()
                )
                if scan.is_aborted:
                    raise ScanAbortedError
                if (chunk := self._find_chunk(scan)) is None and not scan.held_chunks:
                    scan.is_complete, scan.indices = True, sorted(split.index for split in scan.splits)
                    self.stop_scan(scan)
                    return
                items: list[ScanItem | None] = [None]
                if chunk is not None:
                    scan.ready.remove(chunk)
                    if not scan.admit_chunk(*chunk):  # A compaction that began before the scan has replaced it.
                        self._start_loads()
                        scan.allocation.on_change()
                        continue
                    previous, scan.last_chunk, (split, index) = scan.last_chunk, chunk, chunk
                    self._trim_speculative_task(previous[0] if previous else split)
                    self._condition.notify_all()
                    split.taken_chunks.add(index)
                    if holds_chunks:
                        scan.held_chunks.add(chunk)
                    items = [(split.index, split.source, split.cached.chunks[index])]
                scan.is_evaluating = True
            yield items.pop()  # No local variable may keep an evicted chunk in memory.
            with self._condition:
                if not scan.is_aborted:
                    scan.is_evaluating = False
                    if chunk is None:
                        scan.last_chunk = None
                        scan.held_chunks.clear()
                    else:
                        split.finished_chunks.add(index)
                    self._trim_speculative_task(split)
                    self._update_finished(split)

    def read_resident_chunks(self, scan: Scan) -> Iterator[ScanItem]:
        """Yield the primaries' chunks that are in memory, once no more fit. `scan` has no splits, and can stop it.

        The bytes of an unfinished load are verified first. Its chunks are omitted if that fails, or if it has stalled.
        """

        def check_aborted() -> None:
            if scan.is_aborted:
                raise ScanAbortedError

        def is_filling() -> bool:
            splits = {split for split in scan.allocation.splits.values() if not split.source.is_speculative}
            loads = (load for load in self._loads if not splits.isdisjoint(load.list_owners()))
            is_loading = not all(load.needs_memory or load.is_stalled for load in loads)
            return is_loading and self._estimate_row_bytes() > self._row_capacity

        with self._condition:
            while not scan.is_aborted and is_filling():
                self._condition.wait(_DEADLOCK_TIMEOUT_SECONDS)
            splits = (split for split in scan.allocation.splits.values() if not split.source.is_speculative)
            chunk_indices = {split: list(split.cached.chunks) for split in splits if split.cached.chunks}
            stalled = {load.cached for load in self._loads if load.is_stalled}
            # The copies leave `is_passed` to the loads, which continue to add to the same hashes.
            unverified = {s: copy.copy(s.cached.verification) for s in chunk_indices if not s.cached.summary}
        for split, verification in unverified.items():
            is_pending = verification and verification.digest and not verification.is_passed
            try:
                if split.cached not in stalled:
                    split.source._replace(verification=verification if is_pending else None).verify_reads(check_aborted)
                    continue
            except DetnewtonError:  # The load reports it when it ends.
                logger.debug("cannot verify the loaded chunks of %s", split.cached.path, exc_info=True)
            del chunk_indices[split]
        with self._condition:
            items = [
                (split.index, split.source, split.cached.chunks[index])
                for split, indices in chunk_indices.items()
                for index in indices
                if index in split.cached.chunks
            ]
        while items and not scan.is_aborted:
            yield items.pop()
        check_aborted()

    def _find_chunk(self, scan: Scan) -> tuple[PipelineSplit, int] | None:
        """A split can leave its scan until a chunk is taken, so that waits for its load, unless memory is full."""
        for split, index in scan.ready:
            if split.taken_chunks or not split.needs_load():
                return split, index
        return scan.ready[0] if scan.ready and any(load.needs_memory for load in self._loads) else None

    def _update_owners(self) -> None:
        allocations = [item for item in self._allocations.values() if item.is_open or item.splits]
        self._splits = [split for allocation in allocations for split in allocation.splits.values()]
        self._owners.clear()
        self._owners.update((split.cached, split) for split in sorted(self._splits, key=lambda s: -s.source.age))
        expected = [cached for load in self._loads if load.owner for cached in load.members]
        self._cache.set_allocated([*self._owners, *expected], {name for item in allocations for name in item.snapshots})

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
            split.allocation.on_change()

    def _trim_speculative_task(self, split: PipelineSplit) -> None:
        """A speculative task's split is kept whole or not at all."""
        if split.is_streamed_speculative_task and (
            not split.finished_chunks <= split.cached.chunks.keys()
            or self._count_allocated_bytes() > self._row_capacity
        ):
            evict_own_chunks(split)

    def _start_loads(self) -> None:
        """A load of a lower priority, or of a split that is no longer allocated, takes no other load's thread."""
        self._condition.notify_all()
        for load in self._loads:
            if load.parser_byte_count and not load.has_passed_checks and load.is_stalled:
                self._cache.release_bytes(load.parser_byte_count)
                load.parser_byte_count, load.has_released_parser_bytes = 0, True
            if len(load.members) > 1 and load.is_stalled:  # The read that hangs may be of one member's column.
                for member in load.members:
                    member.loads_alone = True
                load.members = []
                self._update_owners()
        splits = () if self._is_starting_scans else filter(PipelineSplit.needs_load, self._splits)
        needs_processes = sum(load.is_stalled for load in self._loads) >= PROCESS_PROBE_STALL_COUNT
        for split in sorted(splits, key=lambda split: (split.priority, split.probe_timeout_count)):
            if split.allocation.is_suspended or self._is_being_read(split.cached):
                continue
            if needs_processes and not (split.has_passed_probe or split.has_passed_checks):
                self._start_probe(split)
                continue
            loads = self._list_competing_loads(split)
            stalled_count = min(sum(load.is_stalled for load in loads), MAX_STALLED_READ_COUNT)
            if len(loads) - stalled_count >= self._choose_load_count(split):
                return
            parser_bytes = estimate_parser_bytes(split.source, len(split.cached.key.columns.feature_names))
            parser_bytes = min(parser_bytes, int(PARSER_SHARE * self._count_usable_bytes(split)))
            parser_bytes = max(parser_bytes, split.cached.batch_byte_count or 0)
            # Buffers above the share leave no memory for a second set, whatever the priorities.
            max_byte_count = max([parser_bytes, *(load.parser_byte_count for load in self._loads)])
            is_exclusive = parser_bytes and max_byte_count > PARSER_SHARE * self._cache.memory_limit
            reads = _list_reads(self._loads if is_exclusive else loads)
            if not has_parser_memory(parser_bytes, reads, self._cache.memory_limit):
                return
            self._loads.append(load := self._create_load(split, parser_bytes))
            split.has_passed_checks = split.has_passed_probe = False
            if len(load.members) > len(load.list_owners()):
                self._update_owners()
            self._cache.evict_to_fit(parser_bytes)
            self._cache.reserve_bytes(0, parser_bytes)
            threading.Thread(target=self._run_load, args=(load, split.source, len(load.members)), daemon=True).start()

    def _start_probe(self, split: PipelineSplit) -> None:
        """Splits that have hung before get half of the processes, so that they delay none of a lower priority."""
        max_count = MAX_PROBE_PROCESS_COUNT // (2 if split.probe_timeout_count else 1)
        if split not in self._probed_splits and len(self._probed_splits) < max_count:
            self._probed_splits.add(split)
            threading.Thread(target=self._run_probe, args=(split,), daemon=True).start()

    def _run_probe(self, split: PipelineSplit) -> None:
        columns, has_passed = split.cached.key.columns, True
        try:
            probe_split_in_process(split.source, columns.settings, _list_input_names(columns), lambda: None)
        except ProbeTimeoutError:
            has_passed = False
        finally:
            with self._condition:
                self._probed_splits.remove(split)
                split.has_passed_probe = has_passed
                split.probe_timeout_count = 0 if has_passed else split.probe_timeout_count + 1
                self._start_loads()

    def _is_being_read(self, cached: CachedSplit) -> bool:
        """A split also waits for another retrain's load of its rows, whose columns it then need not read."""
        loads = (load for load in self._loads if load.members and load.cached.siblings is cached.siblings)
        return any(
            cached in (load.cached, *load.members) or (load.owner and not (load.is_stalled or cached.loads_alone))
            for load in loads
        )

    def _create_load(self, split: PipelineSplit, parser_byte_count: int) -> _Load:
        source, first = split.source, split.cached
        siblings = {self._owners[cached].allocation: cached for cached in first.siblings if cached in self._owners}
        candidates = []
        for allocation in self._allocations.values() if first.may_share_load else ():
            if allocation is split.allocation or allocation.is_suspended:
                continue
            if not (self._has_matrix_memory(allocation) and allocation.columns):
                continue
            # A shared chunk's memory is free only once every member has summarized it.
            if split.allocation.get_anchor and allocation.priority < split.allocation.priority:
                continue
            if allocation in siblings:
                is_needed = self._owners[cached := siblings[allocation]].needs_load()
            elif is_needed := allocation.is_open and source.snapshot in allocation.snapshots and not first.summary:
                expected = source._replace(
                    age=allocation.snapshots.index(source.snapshot),
                    verification=None,
                    corrections=allocation.corrections,
                )
                cached = self._cache.get_split(expected, allocation.columns, allocation.slot)
                is_needed = not (cached.chunk_summaries or source.is_speculative)
            if is_needed and not self._is_being_read(cached):
                candidates.append((allocation.priority, cached))
        is_splittable = all(file.is_splittable for file in source.files)
        candidates *= self._has_matrix_memory(split.allocation)
        members = choose_members(first, split.allocation.priority, candidates, is_splittable)
        sibling = find_loaded_sibling(members) if is_splittable else None
        for cached in members:
            cached.layout = (sibling or first).layout
        timer = ReadTimer(split.read_timeout_count, is_enabled=parser_byte_count > 0)
        return _Load(members, self._owners, parser_byte_count, split.has_passed_checks, sibling, timer)

    def _has_matrix_memory(self, allocation: SlotAllocation) -> bool:
        columns, has_local_steps = allocation.columns, allocation.has_local_steps
        return columns is None or compute_required_memory_limit(columns, has_local_steps) <= self.memory_limit

    def _list_competing_loads(self, split: PipelineSplit) -> list[_Load]:
        return [load for load in self._loads if (owner := load.owner) and owner.priority <= split.priority]

    def _choose_load_count(self, split: PipelineSplit) -> int:
        """Local loads need memory for their open files. Small remote ones overlap their latency, as far as they fit."""
        local_count, source = self.thread_count + _SPARE_LOAD_COUNT, split.source
        if not source.response_byte_count:
            feature_count = len(split.cached.key.columns.feature_names)
            file_bytes = estimate_open_file_bytes(source, feature_count, self._row_capacity)
            fitting_count = max(self._reserve_byte_count, _OPEN_FILE_BYTES) // file_bytes
            if fitting_count < local_count:  # They also get half of what the allocated rows will leave free.
                row_bytes = sum(item.allocation.memory_ratio * item.source.split.byte_count for item in self._splits)
                free_bytes = self._cache.memory_limit - max(int(row_bytes), self._cache.used_byte_count)
                fitting_count = max(fitting_count, free_bytes // 2 // file_bytes)
            return min(local_count, max(fitting_count, 1 + _SPARE_LOAD_COUNT))
        byte_count = split.allocation.memory_ratio * source.split.byte_count + source.response_byte_count
        fitting_count = max(
            int((self._cache.memory_limit - self._count_allocated_bytes()) / byte_count), 1 + _SPARE_LOAD_COUNT
        )
        useful_count = min(2 * local_count * READ_AHEAD_BYTES // source.response_byte_count, _REMOTE_LOAD_COUNT)
        return min(fitting_count, max(min(useful_count, _REMOTE_FILE_COUNT // len(source.files)), local_count))

    def _run_load(self, load: _Load, source: SplitSource, member_count: int) -> None:
        failure = self._read_split(load, source)
        if load.timer.has_expired:
            failure = None
            self._wait_for_storage(load)
        elif load.cached.batch_byte_count:
            if source.files[0].is_splittable:
                gc.collect()  # A parsed footer is part of a reference cycle.
            trim_heap()  # The last batch is freed after its last chunk.
        with self._condition:
            self._loads.remove(load)
            self._cache.release_bytes(load.parser_byte_count)
            owners = load.list_owners()
            for owner in owners:
                if failure and _has_same_expectation(owner.source, source):
                    owner.failure, owner.is_finished = failure, False
                    self._leave_scan(owner)
                    owner.cached.chunks.clear()
                    self._cache.forget_split(owner.cached)  # Its hashes may be those of corrupt bytes.
                    owner.allocation.on_change()
                if load.timer.has_expired or not owner.needs_load():
                    owner.read_timeout_count = owner.read_timeout_count + 1 if load.timer.has_expired else 0
                self._update_finished(owner)
            if member_count > max(len(owners), 1):
                self._update_owners()
            self._start_loads()

    def _wait_for_storage(self, load: _Load) -> None:
        """Keep a load whose read has timed out as a stalled one without memory, until that read returns."""
        gc.collect()  # The futures of its threads refer to their tracebacks, and so to its buffers.
        trim_heap()
        with self._condition:
            self._cache.release_bytes(load.parser_byte_count)
            load.parser_byte_count, load.unprobed_byte_count, load.progress_time = 0, 0, -math.inf
            self._start_loads()
        load.timer.wait_for_calls()

    def _read_split(self, load: _Load, source: SplitSource) -> LoadFailure | None:
        cached, failure, parser_byte_count = load.cached, None, load.parser_byte_count
        # A split that is streamed can gain from the page cache, if the machine has memory beyond the limit.
        is_direct = cached.summary is None or is_memory_scarce()
        source = source.count_reads(self.count_read_bytes)
        timed_source = limit_read_time(source, load.timer)
        readers = {member: self._create_reader(member, timed_source, is_direct) for member in list(load.members)}
        reader = readers.get(cached) or self._create_reader(cached, timed_source, is_direct)
        if list(readers) != [cached] or load.loaded_sibling:
            with self._condition:
                sibling = load.loaded_sibling
                chunks = sibling.chunks if sibling and sibling.has_every_row else {}
                reader = SharedReader(reader, list(readers.values()), [rows.stored for rows in chunks.values()])
        is_decoding = False
        try:
            # A repeated read is compared with the content hashes of the verified chunks instead.
            with self._condition:
                verification = cached.verification if len(readers) == 1 and not cached.summary else None
            reader.source = reader.source._replace(verification=verification).start_reading()
            if not load.has_passed_checks:
                self._check_files(load, source, parser_byte_count)
            is_decoding = True
            self._load_split(load, reader, readers)
        except (_LoadCancelledError, ColumnsEvictedError):
            pass
        except Exception as error:
            logger.debug("cannot load %s", source.files[0].path, exc_info=True)
            error.__context__ = error.__cause__ = None  # Tracebacks hold the chunk's arrays.
            clear_footer_cache()
            if isinstance(reader, SharedReader):  # The cause may be a column that only one member reads.
                for member in load.members:
                    member.loads_alone, member.batch_byte_count = True, None
            elif is_decoding and not load.timer.has_expired:
                failure = _diagnose_failure(cached, reader, error.with_traceback(None))
            else:
                failure = LoadFailure(error.with_traceback(None), SplitSize())
        return failure

    def _create_reader(self, cached: CachedSplit, source: SplitSource, is_direct: bool) -> SplitReader:
        return SplitReader(
            source._replace(corrections=cached.corrections),
            *cached.key.columns,
            is_direct=is_direct,
            decode_semaphore=self._decode_semaphore,
            dictionaries=self._cache.dictionaries,
            layout=cached.layout,
        )

    def _check_files(self, load: _Load, source: SplitSource, byte_count: int) -> None:
        """Measure the batches and probe the files. `byte_count` is the load's reservation before any stall."""
        cached = load.cached
        report_progress = partial(self._record_progress, load, 0, 0.0)
        with self._condition:
            keys, has_local_steps = (
                [item.key.columns for item in load.members],
                load.get_owner().allocation.has_local_steps,
            )
            has_many_stalls = sum(other.is_stalled for other in self._loads) >= MAX_STALLED_READER_COUNT
        if has_many_stalls or (byte_count and cached.batch_byte_count is None):
            probe_first_reads(source, report_progress)
        inputs = list(map(_list_input_names, keys))
        if cached.batch_byte_count is None:
            cached.batch_byte_count = check_batch_bytes(
                source,
                self.memory_limit,
                list({name for key in keys if key.encoding for name in key.encoding.list_text_names()}),
                report_progress,
                matrix_byte_count=self.memory_limit - self._cache.memory_limit,
                numeric_names=list(set().union(*inputs, *(get_role_columns(key.settings) for key in keys))),
                min_required_limit=compute_required_memory_limit(cached.key.columns, has_local_steps),
            )
        # Last, so that the limit in its error also holds the batches.
        check_matrix_bytes(cached.key.columns, self.memory_limit, has_local_steps)
        with self._condition:
            reads = self._list_unprobed_reads()
            byte_count = max(byte_count, cached.batch_byte_count)
            needs_probe = has_many_stalls or needs_full_probe(byte_count, reads, self._cache.memory_limit)
            # Other loads have taken its buffers, and `reads` omits them until they have passed their checks too.
            needs_probe |= load.has_released_parser_bytes
            # A probe would parse a large footer without its reservation. With that, the load has a timer.
            if not needs_probe or (cached.batch_byte_count and source.files[0].is_splittable):
                self._pass_checks(load)
                return
        probe_split(source, keys[0].settings, inputs[0], report_progress)
        with self._condition:
            self._pass_checks(load)

    def _pass_checks(self, load: _Load) -> None:
        if load.has_released_parser_bytes or (load.cached.batch_byte_count or 0) > load.parser_byte_count:
            load.get_owner().has_passed_checks = True
            raise _LoadCancelledError  # `_start_loads` reserves the buffers and the batches.
        load.has_passed_checks = True

    def _list_unprobed_reads(self) -> list[tuple[int, bool]]:
        """Return the reads for `needs_full_probe`. Chunks count as stalled, because they can fill the whole limit."""
        reads = _list_reads(load for load in self._loads if load.has_passed_checks)
        chunk_byte_count = sum(load.unprobed_byte_count for load in self._loads) * self._needs_chunk_probes()
        return [*reads, (self._other_buffer_byte_count + chunk_byte_count, True)]

    def _needs_probe(self, byte_count: int) -> bool:
        reads = self._list_unprobed_reads()
        return self._needs_chunk_probes() and needs_full_probe(byte_count, reads, self._row_capacity)

    def _needs_chunk_probes(self) -> bool:
        """Summaries can make room for hung chunks, so their one read is not doubled by probes until a load has hung."""
        return not self._has_anchor() or any(load.is_stalled for load in self._loads)

    def _has_anchor(self) -> bool:
        return any(item.get_anchor and (item.is_open or item.splits) for item in self._allocations.values())

    def _load_split(self, load: _Load, reader: SplitReader, readers: Mapping[CachedSplit, SplitReader]) -> None:
        cached, layout, chunk_count = load.cached, load.cached.layout, 0
        reader.has_large_pages = bool(cached.batch_byte_count) and reader.source.files[0].is_splittable
        with self._condition:
            # Half of the memory leaves room to load one chunk while another is evaluated.
            usable_bytes, capacity = self._count_usable_bytes(load.get_owner()), self._row_capacity
            if _count_slot_bytes(load.members):  # A layout is permanent, and the id vectors arrive only in round 1.
                capacity = min(capacity, int((1 - _RESERVE_SHARE) * (1 - MAX_MATRIX_SHARE) * self.memory_limit))
            batch_share = min((cached.batch_byte_count or 0) / capacity, _MAX_BATCH_SHARE)
            share = (1 - max(PARSER_SHARE * bool(load.parser_byte_count), batch_share)) / 2
            layout.max_byte_count = layout.max_byte_count or int(share * min(usable_bytes, capacity))
            layout.max_byte_count -= layout.max_byte_count % choose_page_size(layout.max_byte_count)
            if load.parser_byte_count:
                self._wait_for_memory(load, 0, 0)
                self._cache.reserve_bytes(0, 0)  # The evicted rows' pages would remain as spare ones beside a batch.
        with load.retention:
            for index, chunk in enumerate(reader.read_chunks(layout.max_byte_count)):
                chunk_count += 1
                with self._condition:
                    load.get_owner()
                    for member in load.members:
                        member.estimated_row_count = reader.estimated_row_count
                    needed = {member: readers[member] for member in load.members if load.needs_chunk(member, index)}
                if needed and chunk.segments[-1].is_continued and not load.retained_byte_count:
                    self._retain_row_group(load, reader.source, index, chunk.segments[-1])
                if needed:
                    self._load_chunk(load, reader, needed, index, chunk)
                if not chunk.segments[-1].is_continued:
                    load.retention.close()
        if not all(member.summary for member in readers):
            reader.source.verify_reads(partial(self._record_progress, load, 0, 0.0))
        with self._condition:
            for member in load.members:
                if isinstance(reader, SharedReader) and readers[member] not in reader.members:
                    member.loads_alone = True
                elif not member.verification or member.verification.is_passed:  # Else a preload has been allocated.
                    self._finish_split(member, readers[member], chunk_count)

    def _finish_split(self, cached: CachedSplit, reader: SplitReader, chunk_count: int) -> None:
        if chunk_count != len(cached.chunk_summaries):
            raise self._reject_change(cached)
        cached.has_exact_features = reader.has_exact_features
        cached.summary = cached.summary or summarize_split(cached.chunk_summaries)
        allocation = self._get_allocation(cached.slot)
        loaded = [split for split in allocation.splits.values() if split.cached.summary]
        if chunks := [chunk for split in loaded for chunk in split.cached.chunk_summaries]:
            file_byte_count = sum(split.source.split.byte_count for split in loaded)
            allocation.memory_ratio = sum(chunk.byte_count for chunk in chunks) / file_byte_count
            allocation.rows_per_byte = sum(c.row_count - c.unselected_row_count for c in chunks) / file_byte_count

    def _retain_row_group(self, load: _Load, source: SplitSource, index: int, segment: Segment) -> None:
        """Keep the column chunks of chunk `index` until `load.retention` is closed, if they fit."""
        if (pages := segment.span.pages) is None or source.response_byte_count >= source.split.byte_count:
            return
        ranges = [item for item in pages.list_chunk_ranges() if 0 <= item[0] < item[1] <= pages.layout.file.size]
        ranges = plan_requests(ranges, gap_share=0)
        byte_count = sum(stop - start for start, stop in ranges)
        if not 0 < byte_count <= _MAX_RETAINED_SHARE * load.cached.layout.max_byte_count:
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
            if not has_memory(self._loads):
                return
            load.retained_byte_count, load.timer.is_enabled = byte_count, True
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

    def _load_chunk(
        self, load: _Load, reader: SplitReader, readers: Mapping[CachedSplit, SplitReader], index: int, chunk: Chunk
    ) -> None:
        is_one_block = not isinstance(reader, SharedReader) or reader.decodes_one_block
        feature_names = frozenset(reader.feature_names)
        if is_one_block:
            chunk = self._add_slot_budget(load, feature_names, chunk)
        row_bytes, peak_bytes = chunk.byte_count, chunk.peak_byte_count
        if isinstance(reader, SharedReader) and reader.view_row_byte_count:
            row_bytes = peak_bytes = chunk.row_count * reader.view_row_byte_count
        with self._condition:
            thread_count = self._choose_thread_count(load.get_owner(), chunk.peak_byte_count)
            if reader.has_large_pages and (load.cached.batch_byte_count or 0) > THREAD_BUFFER_BYTES:
                thread_count = 1  # Only one page is reserved.
            # Few loads run at once under a limit that clips these terms, so the process's constant covers the rest.
            byte_count = min(thread_count * THREAD_BUFFER_BYTES, 3 * row_bytes, self._reserve_byte_count)
            response_bytes = sum(segment.span.buffer_byte_count for segment in chunk.segments)
            byte_count += peak_bytes + max(response_bytes - load.parser_byte_count, 0)
            byte_count = max(min(byte_count, load.cached.layout.max_byte_count), row_bytes)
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
            slot_bytes = min(chunk.row_count * _count_slot_bytes(load.members), row_bytes)
            self._cache.reserve_bytes(row_bytes - slot_bytes, byte_count - row_bytes + slot_bytes)
            load.reserved_byte_count, load.progress_time = row_bytes, time.monotonic()
            load.buffer_byte_count = byte_count - row_bytes
            untimed = (o.reserved_byte_count + o.buffer_byte_count for o in self._loads if not o.timer.is_enabled)
            load.timer.is_enabled |= sum(untimed) > PARSER_SHARE * self._row_capacity
        results = {}
        try:
            report_progress = partial(self._record_progress, load, chunk.row_count)
            arguments = chunk, self._cache.memory, thread_count, report_progress
            if isinstance(reader, SharedReader):
                results = reader.load_members(readers.values(), *arguments)
            else:
                results = {reader: reader.load_chunk(*arguments)}
        except TilesFullError:
            load.cached.has_exceeded_slot_limit = True
            raise _LoadCancelledError from None
        finally:
            if chunk.peak_byte_count > row_bytes or not all(segment.span.pages for segment in chunk.segments):
                trim_heap()
            with self._condition:
                load.reserved_byte_count = load.buffer_byte_count = load.unprobed_byte_count = 0
                self._cache.release_bytes(byte_count)
                for member in readers:
                    member.decoded_row_count = 0.0
                    if isinstance(reader, SharedReader) and readers[member] not in reader.members:
                        member.loads_alone, load.members = True, [item for item in load.members if item is not member]
                if results:
                    if is_one_block:
                        self._slot_history.record_rows(feature_names, next(iter(results.values()))[0])
                    load.get_owner()
                    for member in (member for member in load.members if readers.get(member) in results):
                        self._publish_chunk(member, index, *results[readers[member]])
                    results.clear()

    def _add_slot_budget(self, load: _Load, feature_names: frozenset[str], chunk: Chunk) -> Chunk:
        """A load that exceeds a predicted limit starts again, so it gets one only if memory is scarce."""
        with self._condition:
            byte_count = len(self._loads) * chunk.peak_byte_count + self._reserve_byte_count
            is_scarce = not self._cache.has_capacity(byte_count + self._cache.memory.count_spare_bytes())
            is_limited = is_scarce and not load.cached.has_exceeded_slot_limit
            slot_count = max(segment.plan.slot_count for segment in chunk.segments)
            return replace(chunk, slot_budget=self._slot_history.plan_budget(feature_names, slot_count, is_limited))

    def _wait_for_memory(self, load: _Load, row_bytes: int, buffer_bytes: int) -> None:
        """Raise `DataUnavailableError` if memory that cannot be evicted stays in use, as that of a hung read does."""

        def evict_to_fit() -> bool:
            while not self._evict_to_fit(load, row_bytes, buffer_bytes):
                if self._evict_idle_chunks(load, row_bytes + buffer_bytes, includes_summaries=bool(deadlock_time)):
                    continue
                if not (load.retained_byte_count and (deadlock_time or any(other.is_stalled for other in self._loads))):
                    return False
                load.retention.close()  # The remaining memory may hold only the chunk.
            return True

        def admit_oversized_chunk() -> bool:
            """Once no work holds memory, a wait cannot help a chunk that exceeds the limit by itself."""
            owner, byte_count = load.get_owner(), row_bytes + buffer_bytes
            if not row_bytes or load.parser_byte_count + byte_count <= self._cache.memory_limit or owner.needs_memory:
                return False
            if not self._is_deadlocked() or any(item.is_pinned for item in self._allocations.values()):
                return False
            self._cache.evict_to_fit(byte_count)
            self._check_oversized_chunk(load, byte_count)
            return True

        load.needs_memory, deadlock_time = True, 0.0
        self._condition.notify_all()
        while not self._condition.wait_for(
            lambda: evict_to_fit() or admit_oversized_chunk(), _DEADLOCK_TIMEOUT_SECONDS
        ):
            # A pinned retrain may not know that memory is full, because its own loads wait behind this one.
            owner = load.get_owner()
            if not self._is_deadlocked() or self._wait_for_pinned(owner.allocation) or owner.needs_memory:
                deadlock_time = 0.0
                continue
            deadlock_time, byte_count = deadlock_time or time.monotonic(), row_bytes + buffer_bytes
            if self._cache.evict_to_fit(byte_count):
                break  # Only the reserve is left.
            if self._has_surplus_parser(load):
                raise _LoadCancelledError
            if load.parser_byte_count + byte_count > self._cache.memory_limit:
                self._check_oversized_chunk(load, byte_count)
                break
            if time.monotonic() > deadlock_time + _MEMORY_TIMEOUT_SECONDS:
                raise DataUnavailableError(
                    f"file {load.cached.path}: its next {byte_count} bytes do not fit in memory_limit="
                    f"{self.memory_limit}, because {self._cache.used_byte_count} bytes have stayed in use for "
                    f"{_MEMORY_TIMEOUT_SECONDS:g} s; {sum(other.is_stalled for other in self._loads)} reads are stalled"
                )
        load.needs_memory, load.progress_time = False, time.monotonic()

    def _has_surplus_parser(self, load: _Load) -> bool:
        """Loads that resume after a stall can hold more than `PARSER_SHARE`, and so leave no room for any chunk."""
        loads = [other for other in self._loads if other.needs_memory and other.parser_byte_count and other.owner]
        if load not in loads or load is min(loads, key=lambda other: other.get_owner().priority):
            return False
        return sum(other.parser_byte_count for other in loads) > PARSER_SHARE * self._cache.memory_limit

    def _check_oversized_chunk(self, load: _Load, byte_count: int) -> None:
        """`check_batch_bytes` admits a batch above a small limit, because the process's allowance covers it.

        Raise `MemoryLimitError` if id vectors, which arrive after that check, have taken the allowance too.
        """
        vector_byte_count = load.get_owner().allocation.vector_byte_count
        if error := find_vector_error(vector_byte_count, self.memory_limit, load.parser_byte_count + byte_count):
            raise error
        logger.warning("exceeding memory_limit=%d to load %s", self.memory_limit, load.cached.path)

    def _choose_thread_count(self, split: PipelineSplit, chunk_byte_count: int) -> int:
        """Whole splits side by side are fastest, so a load gets more threads only if the others leave them idle."""
        loading = [load.owner.source.split.byte_count for load in self._loads if load.owner]
        byte_share = split.source.split.byte_count / (sum(loading) or 1.0)
        fitting_count = max(self._cache.memory_limit // chunk_byte_count - 1, 1)
        thread_count = max(round(self.thread_count * byte_share), math.ceil(self.thread_count / fitting_count))
        # A sole load needs a thread that waits for storage while the others decode.
        thread_count += len(loading) == 1 or fitting_count == 1
        return min(thread_count, self._reserve_byte_count // THREAD_BUFFER_BYTES + 2)

    def _count_allocated_bytes(self, *, includes_speculative_tasks: bool = True) -> int:
        return self._count_bytes(s for s in self._splits if includes_speculative_tasks or not s.source.is_speculative)

    def _count_bytes(self, splits: Iterable[PipelineSplit]) -> int:
        cached = {split.cached for split in splits}
        loads = (load for load in self._loads if not cached.isdisjoint(load.members))
        return count_split_bytes(cached) + sum(load.reserved_byte_count for load in loads)

    def _count_usable_bytes(self, split: PipelineSplit) -> int:
        file_byte_count = sum(other.source.split.byte_count for other in split.allocation.splits.values())
        is_streamed = split.is_streamed_speculative_task and file_byte_count > self.estimate_capacity(
            split.allocation.slot
        )
        return self._reserve_byte_count if is_streamed else self._row_capacity

    def _compute_capacity(self, buffer_bytes: int) -> int:
        """Return the memory for rows beside the reads' buffers and `buffer_bytes`."""
        parser_bytes = self._other_buffer_byte_count + sum(other.parser_byte_count for other in self._loads)
        parser_bytes += sum(other.retained_byte_count for other in self._loads)
        parser_bytes += sum(other.buffer_byte_count for other in self._loads if other.is_stalled)
        return min(self._row_capacity, self._cache.memory_limit - buffer_bytes - parser_bytes)

    def _estimate_row_bytes(self) -> float:
        """Return the memory that the rows would take, without sharing, of all retrains that may summarize theirs."""
        allocations = (item for item in self._allocations.values() if item.policy is not MemoryPolicy.STREAM)
        return sum(item.estimate_row_bytes() for item in allocations if item.splits) or 1.0

    def _evict_chunks(
        self,
        splits: Iterable[PipelineSplit],
        byte_count: float,
        may_evict: Callable[[SlotAllocation], bool],
        includes_summaries: bool = True,
    ) -> float:
        return evict_chunks(splits, byte_count, self._owners, cache(may_evict), includes_summaries)

    def _displace_other_retrains(self, load: _Load, row_bytes: int, buffer_bytes: int) -> None:
        """Take memory from those that have ended, have a lower priority or stream, unless the load serves them."""

        def compute_excess() -> int:
            return self._count_allocated_bytes() + row_bytes - self._compute_capacity(buffer_bytes)

        def may_evict(other: SlotAllocation) -> bool:
            is_streaming = other.policy is MemoryPolicy.STREAM and any(s.is_deferred for s in other.splits.values())
            return other not in served and other.priority - is_streaming < split.allocation.priority

        split, served = load.get_owner(), {owner.allocation for owner in load.list_owners()}
        if len(served) < len(self._allocations) and compute_excess() > 0:
            if self._release_outdated_splits(split.allocation):
                self._update_owners()
            self._evict_chunks(reversed(self._splits), compute_excess(), may_evict, includes_summaries=False)

    def _wait_for_pinned(self, own: SlotAllocation) -> bool:
        """Return whether another retrain is about to summarize the rows that it holds."""
        pinned = [other for other in self._allocations.values() if other is not own and other.is_pinned]
        for other in pinned:
            other.report_full_memory()
        return bool(pinned)

    def _compact_to_fit(self, load: _Load, row_bytes: int, buffer_bytes: int) -> bool:
        """Summarize and thin until the chunk fits. Return False if it must wait for chunks that are in use."""
        while self._has_anchor():
            split, splits, capacity = load.get_owner(), self._splits, self._compute_capacity(buffer_bytes)
            may_compact = split.scan or split.allocation.policy is MemoryPolicy.SUMMARIZE
            if (excess := self._count_allocated_bytes() + row_bytes - capacity) <= 0 or not may_compact:
                break
            loading_bytes = min((len(self._loads) + 1) * row_bytes, _MAX_LOADING_SHARE * capacity)
            budget = capacity - min(max(loading_bytes, 2 * row_bytes), max(capacity / 2, row_bytes))
            compact_chunk = partial(self._compactor.compact_chunk, splits, budget, self._estimate_row_bytes())
            if compact_chunk(must_free=False):
                continue
            if split.allocation.get_anchor is None:
                return not self._compactor.is_busy
            if self._evict_chunks(splits, excess, lambda item: not (item.get_anchor or item.is_pinned), False) < excess:
                continue
            is_waiting = self._wait_for_pinned(split.allocation) or any(map(self._has_unfinished_chunk, splits))
            is_waiting |= any(other.reserved_byte_count and not other.is_stalled for other in self._loads)
            if is_waiting or not compact_chunk(must_free=True):
                return not (is_waiting or self._compactor.is_busy)
        return True

    def _evict_to_fit(self, load: _Load, row_bytes: int, buffer_bytes: int) -> bool:
        """Return whether a chunk can be loaded now. Raise `_LoadCancelledError` if waiting will not help."""

        def evict(splits: Iterable[PipelineSplit], byte_count: float) -> float:
            return self._evict_chunks(splits, byte_count, lambda other: other is own or not other.is_pinned)

        def compute_excess() -> int:
            """Evictions free more than their chunks' bytes if they remove the last references to id dictionaries."""
            return self._count_allocated_bytes(includes_speculative_tasks=is_speculative) + row_bytes - capacity

        self._displace_other_retrains(load, row_bytes, buffer_bytes)
        if not self._compact_to_fit(load, row_bytes, buffer_bytes):
            return False
        split = load.get_owner()
        own, is_speculative, capacity = (
            split.allocation,
            split.is_streamed_speculative_task,
            self._compute_capacity(buffer_bytes),
        )
        splits = sorted(self._splits, key=lambda other: (other.allocation is own, -other.allocation.priority))
        excess = compute_excess()
        if excess > 0 and not is_speculative:
            self._wait_for_pinned(own)
            if own.policy is MemoryPolicy.HOLD:
                self._hold_split(split)
                return False
        # A preload must not evict the summaries of older snapshots, which each stand for many times their size.
        if not split.scan and excess + self._cache.count_protected_bytes() * (own.policy is MemoryPolicy.STREAM) > 0:
            for other in own.splits.values():
                other.is_deferred |= other.priority >= split.priority
            raise _LoadCancelledError
        if is_speculative and excess > 0:
            self._check_streamable(split, row_bytes)
            # Splits that were cached before their allocation may occupy the reserve.
            kept = sorted((s for s in splits if not (s.source.is_speculative and s.scan)), key=lambda s: s.priority)
            evict(reversed(kept), self._count_bytes(kept) - self._row_capacity)
            # Two speculative tasks that each hold half of the reserve would wait for each other.
            running = [other for other in splits if other.source.is_speculative and other.scan]
            running = [other for other in running if self._count_bytes([other])]
            if split not in running and not all(other.is_finished for other in running):
                return False
        elif not is_speculative:
            primaries = [other for other in reversed(splits) if not other.source.is_speculative]
            if evict((other for other in primaries if other.scan and other.allocation is own), excess) < excess:
                excess = compute_excess()
            if excess > 0 and not any(self._has_unfinished_chunk(other) for other in primaries):
                for scan in (scan for scan in self._scans if scan.allocation is not own):
                    scan.last_chunk = None  # The last chunks of many scans can fill the memory.
                excess = compute_excess() if evict(primaries, excess) < excess else excess
            if excess > 0:
                return False
            speculative_tasks = (other for other in reversed(splits) if other.source.is_speculative)
            evict(speculative_tasks, self._count_allocated_bytes() + row_bytes - capacity)
        if not self._cache.evict_to_fit(row_bytes + buffer_bytes):
            self._abandon_expected_splits()
        return self._cache.evict_to_fit(row_bytes + buffer_bytes)

    def _evict_idle_chunks(self, load: _Load, byte_count: int, includes_summaries: bool) -> bool:
        """If no running work will free memory, evict by all bytes in use. Return whether anything has changed."""
        split = load.get_owner()
        if split.needs_memory or not self._is_deadlocked():
            return False
        if not includes_summaries and (split.source.is_speculative or not split.scan or self._has_anchor()):
            return False
        if scans := [scan for scan in self._scans if scan.last_chunk]:
            for scan in scans:
                scan.last_chunk = None
            return True
        excess = self._cache.used_byte_count + byte_count - self._cache.memory_limit
        splits = sorted(self._splits, key=lambda other: other.priority)[::-1]
        return self._evict_chunks(splits, excess, lambda other: not other.is_pinned, includes_summaries) < excess

    def _hold_split(self, split: PipelineSplit) -> None:
        """Report that memory is full. A load that waits for the pilot blocks other retrains, so the pin limits it."""
        split.report_full_memory()
        own = split.allocation
        if any(
            other.allocation is not own and other.allocation.is_open and other.needs_load() for other in self._splits
        ):
            own.report_full_memory()
        if not own.is_pinned:
            own.is_suspended = True
            for other in own.splits.values():  # The leader must learn of it, whichever splits it has requested.
                if other.needs_load() and not other.source.is_speculative:
                    other.report_full_memory()
            raise _LoadCancelledError

    def _abandon_expected_splits(self) -> None:
        """Make the chunks evictable that were loaded for retrains whose allocations lack them."""
        for load in self._loads:
            if (owners := load.list_owners()) and len(owners) < len(load.members):
                load.members = [owner.cached for owner in owners]
                self._update_owners()

    def _check_streamable(self, split: PipelineSplit, row_bytes: int) -> None:
        """Start a speculative task again with smaller chunks if two of them do not fit in the reserve."""
        evict_own_chunks(split)
        if min(row_bytes, split.cached.layout.max_byte_count) <= self._reserve_byte_count // 2:
            return
        if split.taken_chunks:
            raise DataUnavailableError(
                f"file {split.cached.path}: memory_limit leaves no room for its speculative task"
            )
        scan = split.scan
        assert scan is not None
        scan.remove_split(split)
        split.cached.chunks, split.cached.chunk_summaries, split.cached.summary = {}, [], None
        split.cached.layout, split.cached.loads_alone = ChunkLayout(self._reserve_byte_count // 2), True
        scan.add_split(split)
        raise _LoadCancelledError

    def _has_unfinished_chunk(self, split: PipelineSplit) -> bool:
        loads = (load for load in self._loads if load.reserved_byte_count and split.cached in load.members)
        is_decoding = any(not load.is_stalled for load in loads)
        if split.scan is None:
            return False
        return is_decoding or bool(split.scan.held_chunks) or not split.cached.chunks.keys() <= split.finished_chunks

    def _is_deadlocked(self) -> bool:
        """Return whether no running work will free memory, which a stalled read may hold."""
        stall_time = time.monotonic() - _STALL_TIMEOUT_SECONDS
        if self._compactor.is_busy:
            return False
        return not any(scan.ready or scan.is_evaluating or scan.held_chunks for scan in self._scans) and not any(
            (load.owner and not load.owner.source.is_speculative) or load.progress_time > stall_time
            for load in self._loads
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
                if active_count >= self._choose_load_count(split) + MAX_STALLED_READER_COUNT:
                    raise _LoadCancelledError  # Many loads have resumed at once, so this one waits for its turn.
            for cached in load.members:
                cached.decoded_row_count += share * row_count
            load.progress_time = time.monotonic()

    def _publish_chunk(self, cached: CachedSplit, index: int, rows: SplitRows, summary: ChunkSummary) -> None:
        assert index not in cached.chunks, f"chunk {index} of {cached.path} was loaded twice"
        if index == len(cached.chunk_summaries) and cached.summary is None:
            cached.chunk_summaries.append(summary)
        elif cached.chunk_summaries[index : index + 1] != [summary]:
            raise self._reject_change(cached)
        self._cache.add_chunk(cached, index, rows)
        if (split := self._owners.get(cached)) and split.scan:
            split.scan.ready.append((split, index))
        elif split:
            self._trim_speculative_task(split)

    def _reject_change(self, cached: CachedSplit) -> Exception:
        self._cache.forget_split(cached)
        return DataUnavailableError(f"file {cached.path}: its rows changed since they were first read")


def _count_slot_bytes(splits: Iterable[CachedSplit]) -> int:
    """Return the bytes of one row's id slots. They are on the heap, so they cannot take spare tile pages."""
    encodings = (cached.key.columns.encoding for cached in splits)
    return 4 * sum(len(encoding.id_fields or ()) for encoding in encodings if encoding)


def _list_input_names(columns: ColumnKey) -> list[str]:
    return columns.encoding.list_input_names() if columns.encoding else list(columns.feature_names)


def _list_reads(loads: Iterable[_Load]) -> list[tuple[int, bool]]:
    return [(load.parser_byte_count, load.is_stalled) for load in loads]


def _diagnose_failure(cached: CachedSplit, reader: SplitReader, error: Exception) -> LoadFailure | None:
    """Return the failure of a load that served only `cached`, or None if its files must be read again to decide."""
    source = reader.source
    if isinstance(error, MemoryLimitError):
        return LoadFailure(error, SplitSize())
    if cached.summary and isinstance(error, InputError):
        error = DataUnavailableError(f"{error}; an earlier read of its rows succeeded")
    if source.may_have_corrupt_response(error) and not cached.has_decoding_error:
        cached.has_decoding_error = True
        return None
    source = source._replace(verification=cached.verification)
    return LoadFailure(*source.attribute_failure(reader.explain_error(error), reader.measure_size()))


def _has_same_expectation(first: SplitSource, second: SplitSource) -> bool:
    """Otherwise the failure of one is not that of the other: a preload's may be due to a stale copy."""
    digests = {source.verification.digest if source.verification else 0 for source in (first, second)}
    return first.age == second.age and len(digests) == 1


def _is_unchanged(split: PipelineSplit, source: SplitSource, columns: ColumnKey) -> bool:
    old, key = split.source, split.cached.key
    has_same_rows = (old.split, old.files) == (source.split, source.files) or key.rows == get_row_key(source)
    has_same_role = (old.snapshot, old.age, key.columns) == (source.snapshot, source.age, columns)
    return has_same_rows and has_same_role and split.cached.is_valid_for(source)
