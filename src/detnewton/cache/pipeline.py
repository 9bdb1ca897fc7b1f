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
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import cache

import numpy as np
import pyarrow as pa

from detnewton.cache.admission import DEADLOCK_TIMEOUT_SECONDS
from detnewton.cache.concurrency import estimate_retrain_counts
from detnewton.cache.loads import Load, has_parser_memory, list_reads
from detnewton.cache.matrix_memory import (
    choose_panel_bytes,
    compute_required_memory_limit,
)
from detnewton.cache.pipeline_state import PipelineState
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
from detnewton.cache.split_cache import (
    CachedSplit,
    ColumnKey,
    RowKey,
    get_row_key,
    trim_heap,
)
from detnewton.cache.split_loader import SplitLoader, list_input_names
from detnewton.errors import DetnewtonError
from detnewton.loading.probes import (
    MAX_STALLED_READ_COUNT,
    probe_split_in_process,
)
from detnewton.loading.split_reader import (
    PARSER_SHARE,
    SplitSource,
    estimate_parser_bytes,
)
from detnewton.numerics.panel_memory import PANEL_MEMORY
from detnewton.numerics.split_rows import SplitRows
from detnewton.optimizer.summaries.anchor import Anchor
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

_IO_THREAD_COUNT = 256
"""Arrow starts them on demand. With its default of 8, a few stalled reads would block all others."""
_HEADROOM_SHARE = 0.5
"""Of the allocated rows. In a virtual machine, a split takes up to five times as long to load into new pages."""


class SplitPipeline:
    """Any thread may call the methods, and only the reading of a scan blocks.

    `on_change` is called in any thread when a split fails and when a scan has finished with one. It must not block.
    """

    def __init__(self, memory_limit: int, thread_count: int, on_change: Callable[[], None]) -> None:
        pa.set_io_thread_count(_IO_THREAD_COUNT)
        PANEL_MEMORY.max_byte_count = choose_panel_bytes(memory_limit)
        self.memory_limit = memory_limit
        self.thread_count = thread_count
        self._state = PipelineState(memory_limit, thread_count, on_change)
        self._cache, self._condition = self._state.cache, self._state.condition
        self._loader = SplitLoader(self._state)
        self._probed_splits: set[PipelineSplit] = set()
        """Those that a process is probing."""
        self._is_starting_scans = False

    @property
    def read_byte_count(self) -> int:
        return self._loader.read_byte_count

    def count_read_bytes(self, byte_count: int) -> None:
        self._loader.count_read_bytes(byte_count)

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
            allocation = self._state.get_allocation(slot)
            allocation.priority, allocation.snapshots, allocation.on_change = priority, snapshots, on_change
            allocation.is_open, allocation.columns, allocation.corrections = True, columns, ()
            if allocation.is_suspended:
                allocation.is_suspended = False
                self._start_loads()
            return not allocation.is_released

    def close_slot(self, slot: str) -> None:
        with self._condition:
            self._state.get_allocation(slot).is_open = False
            self._condition.notify_all()

    def release_slot(self, slot: str) -> None:
        """Free what a closed slot keeps for its last request. Its rows stay in the cache."""
        with self._condition:
            allocation = self._state.get_allocation(slot)
            allocation.set_policy(MemoryPolicy.STREAM, None)
            allocation.corrections, allocation.vector_byte_count = (), 0

    def rank_priority(self, slot: str) -> int:
        """Return how many higher priorities the running retrains have."""
        priority, allocations = self._state.allocations[slot].priority, list(self._state.allocations.values())
        return len({item.priority for item in allocations if item.priority > priority and item.is_open})

    def set_policy(
        self, policy: MemoryPolicy, build_anchor: Callable[[], Anchor] | None = None, slot: str = ""
    ) -> None:
        """Without `build_anchor`, no new summaries are made, and chunks are evicted instead."""
        with self._condition:
            self._state.get_allocation(slot).set_policy(policy, cache(build_anchor) if build_anchor else None)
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
            allocation = self._state.get_allocation(slot)
            previous, allocation.splits, allocation.snapshots = allocation.splits, {}, snapshots
            allocation.has_local_steps, allocation.expected_byte_count = has_local_steps, expected_byte_count
            allocation.vector_byte_count = vector_byte_count
            if columns.encoding or not columns.settings.needs_encoding:  # Otherwise they are being profiled.
                allocation.columns = columns
            allocation.is_released = allocation.is_suspended = False
            self._state.release_outdated_splits(allocation)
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
            self._state.reserve_matrices()
            self._state.update_owners()
            for split in previous.values():
                self._leave_scan(split)
            if not self._cache.evict_to_fit(0) and self._cache.memory_limit < previous_limit:
                excess = self._cache.used_byte_count - self._cache.memory_limit
                self._state.evict_chunks(
                    reversed(self._state.splits), excess, lambda item: item.policy is MemoryPolicy.STREAM
                )
            self._cache.reserve_bytes(0, 0)
            self._start_loads()

    def get_states(self, slot: str = "") -> dict[int, SplitState]:
        """Also start the loads that wait behind stalled ones, for which there is no event."""
        with self._condition:
            if any(load.is_stalled and load.owner for load in self._state.loads):
                self._start_loads()
            return {index: split.get_state() for index, split in self._state.get_allocation(slot).splits.items()}

    def is_queued(self, slot: str) -> bool:
        """Return whether other slots' work is advancing, and no read that `slot` waits for has stalled."""
        with self._condition:
            own, loads = self._state.get_allocation(slot), [load for load in self._state.loads if load.owner]
            stalled = (cached for load in loads if load.is_stalled for cached in load.cached.siblings)
            if any(cached.slot == slot and cached in self._state.owners for cached in stalled):
                return False
            return any(scan.allocation is not own and scan.is_evaluating for scan in self._state.scans) or any(
                load.get_owner().allocation is not own and not (load.is_stalled or load.needs_memory) for load in loads
            )

    def is_cached(self, source: SplitSource) -> bool:
        """Return whether the split is wholly in memory or is being loaded, for any model."""
        with self._condition:
            return any(
                cached.is_resident or (cached in self._state.owners and self._state.owners[cached].needs_load())
                for cached in self._cache.find_splits(source)
            )

    def is_loaded_by_other_slot(self, source: SplitSource, slot: str) -> bool:
        """Return whether the split is allocated to another running retrain, and `slot` has none of its rows."""
        with self._condition:
            siblings = self._cache.find_splits(source)
            is_allocated = any(
                self._state.owners[item].allocation.is_open for item in siblings if item in self._state.owners
            )
            return is_allocated and all(item.slot != slot for item in siblings)

    def list_loading_sources(self) -> list[SplitSource]:
        """Return the sources whose first load is running or queued, or none while a load is stalled."""
        with self._condition:
            if any(load.is_stalled and load.owner for load in self._state.loads):
                return []
            return [split.source for split in self._state.splits if not split.cached.summary and split.needs_load()]

    def estimate_capacity(self, slot: str = "") -> int:
        """Return how many bytes of files fit in memory, judging by the splits that were loaded last."""
        with self._condition:
            return self._state.estimate_capacity(slot)

    def measure_capacity(self, slot: str = "") -> int:
        """Return `estimate_capacity`, or 0 if no split has been loaded yet."""
        with self._condition:
            return 0 if self._state.get_allocation(slot).rows_per_byte is None else self.estimate_capacity(slot)

    def estimate_retrain_counts(self) -> dict[str, int]:
        """Return how many retrains like the running ones fit in memory together, for each slot that counts as one."""
        with self._condition:
            allocations = [item for item in self._state.allocations.values() if item.is_open and item.slot]
            return estimate_retrain_counts(
                allocations, self.memory_limit, self._state.reserve_byte_count, self.thread_count
            )

    def estimate_row_count(self, indices: Iterable[int], slot: str = "") -> int:
        """Return the selected rows that a scan of these splits receives. For unloaded ones, it follows from bytes."""
        with self._condition:
            allocation = self._state.get_allocation(slot)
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
                for split in self._state.get_allocation(slot).splits.values()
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
                target = min(
                    self._state.row_capacity, round((1 + _HEADROOM_SHARE) * self._state.count_allocated_bytes())
                )
                self._cache.reserve_bytes(0, 0)
                max_spare_bytes = 0 if self._state.scans or self._state.loads else target - self._cache.used_byte_count
            if not self._cache.memory.grow_spare_bytes(max_spare_bytes):
                return

    @contextmanager
    def reserve_buffers(self, byte_count: int) -> Iterator[None]:
        """Count the buffers of a read that loads no rows. Unallocated splits are evicted for them."""
        with self._condition:
            self._cache.evict_to_fit(byte_count)
            self._cache.reserve_bytes(0, byte_count)
            self._state.other_buffer_byte_count += byte_count
        try:
            yield
        finally:
            trim_heap()
            with self._condition:
                self._state.other_buffer_byte_count -= byte_count
                self._cache.release_bytes(byte_count)

    def start_scan(self, indices: Iterable[int], policy: MemoryPolicy | None = None, slot: str = "") -> Scan:
        """Scans must have disjoint splits. Read or stop each one, because its chunks hold memory until it does."""
        with self._condition:
            allocation = self._state.get_allocation(slot)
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
            self._state.scans.add(scan)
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
            self._state.scans.discard(scan)
            for split in list(scan.splits):
                scan.remove_split(split)
                self._state.trim_speculative_task(split)
            self._start_loads()

    def read_scan(self, scan: Scan) -> Iterator[ScanItem]:
        """Yield each chunk of each of the scan's splits once, with the split's index, or raise `ScanAbortedError`."""
        return filter(None, self.read_scan_in_batches(scan, holds_chunks=False))

    def read_scan_in_batches(self, scan: Scan, holds_chunks: bool = True) -> Iterator[ScanItem | None]:
        """As `read_scan`, for a reader that keeps chunks. It must release all of them when it receives None.

        That happens after the last chunk, and instead of a wait for the next one while a load waits for memory.
        """

        def must_release_chunks() -> bool:
            return bool(scan.held_chunks) and (scan.is_finished or any(load.needs_memory for load in self._state.loads))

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
                    self._state.trim_speculative_task(previous[0] if previous else split)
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
                    self._state.trim_speculative_task(split)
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
            loads = (load for load in self._state.loads if not splits.isdisjoint(load.list_owners()))
            is_loading = not all(load.needs_memory or load.is_stalled for load in loads)
            return is_loading and self._state.estimate_row_bytes() > self._state.row_capacity

        with self._condition:
            while not scan.is_aborted and is_filling():
                self._condition.wait(DEADLOCK_TIMEOUT_SECONDS)
            splits = (split for split in scan.allocation.splits.values() if not split.source.is_speculative)
            chunk_indices = {split: list(split.cached.chunks) for split in splits if split.cached.chunks}
            stalled = {load.cached for load in self._state.loads if load.is_stalled}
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
        return scan.ready[0] if scan.ready and any(load.needs_memory for load in self._state.loads) else None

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

    def _start_loads(self) -> None:
        """A load of a lower priority, or of a split that is no longer allocated, takes no other load's thread."""
        self._condition.notify_all()
        for load in self._state.loads:
            if load.parser_byte_count and not load.has_passed_checks and load.is_stalled:
                self._cache.release_bytes(load.parser_byte_count)
                load.parser_byte_count, load.has_released_parser_bytes = 0, True
            if len(load.members) > 1 and load.is_stalled:  # The read that hangs may be of one member's column.
                for member in load.members:
                    member.loads_alone = True
                load.members = []
                self._state.update_owners()
        splits = () if self._is_starting_scans else filter(PipelineSplit.needs_load, self._state.splits)
        needs_processes = sum(load.is_stalled for load in self._state.loads) >= PROCESS_PROBE_STALL_COUNT
        for split in sorted(splits, key=lambda split: (split.priority, split.probe_timeout_count)):
            if split.allocation.is_suspended or self._is_being_read(split.cached):
                continue
            if needs_processes and not (split.has_passed_probe or split.has_passed_checks):
                self._start_probe(split)
                continue
            loads = self._state.list_competing_loads(split)
            stalled_count = min(sum(load.is_stalled for load in loads), MAX_STALLED_READ_COUNT)
            if len(loads) - stalled_count >= self._state.choose_load_count(split):
                return
            parser_bytes = estimate_parser_bytes(split.source, len(split.cached.key.columns.feature_names))
            parser_bytes = min(parser_bytes, int(PARSER_SHARE * self._state.count_usable_bytes(split)))
            parser_bytes = max(parser_bytes, split.cached.batch_byte_count or 0)
            # Buffers above the share leave no memory for a second set, whatever the priorities.
            max_byte_count = max([parser_bytes, *(load.parser_byte_count for load in self._state.loads)])
            is_exclusive = parser_bytes and max_byte_count > PARSER_SHARE * self._cache.memory_limit
            reads = list_reads(self._state.loads if is_exclusive else loads)
            if not has_parser_memory(parser_bytes, reads, self._cache.memory_limit):
                return
            self._state.loads.append(load := self._create_load(split, parser_bytes))
            split.has_passed_checks = split.has_passed_probe = False
            if len(load.members) > len(load.list_owners()):
                self._state.update_owners()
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
            probe_split_in_process(split.source, columns.settings, list_input_names(columns), lambda: None)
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
        loads = (load for load in self._state.loads if load.members and load.cached.siblings is cached.siblings)
        return any(
            cached in (load.cached, *load.members) or (load.owner and not (load.is_stalled or cached.loads_alone))
            for load in loads
        )

    def _create_load(self, split: PipelineSplit, parser_byte_count: int) -> Load:
        source, first = split.source, split.cached
        siblings = {
            self._state.owners[cached].allocation: cached for cached in first.siblings if cached in self._state.owners
        }
        candidates = []
        for allocation in self._state.allocations.values() if first.may_share_load else ():
            if allocation is split.allocation or allocation.is_suspended:
                continue
            if not (self._has_matrix_memory(allocation) and allocation.columns):
                continue
            # A shared chunk's memory is free only once every member has summarized it.
            if split.allocation.get_anchor and allocation.priority < split.allocation.priority:
                continue
            if allocation in siblings:
                is_needed = self._state.owners[cached := siblings[allocation]].needs_load()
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
        return Load(members, self._state.owners, parser_byte_count, split.has_passed_checks, sibling, timer)

    def _has_matrix_memory(self, allocation: SlotAllocation) -> bool:
        columns, has_local_steps = allocation.columns, allocation.has_local_steps
        return columns is None or compute_required_memory_limit(columns, has_local_steps) <= self.memory_limit

    def _run_load(self, load: Load, source: SplitSource, member_count: int) -> None:
        failure = self._loader.read_split(load, source)
        if load.timer.has_expired:
            failure = None
            self._wait_for_storage(load)
        elif load.cached.batch_byte_count:
            if source.files[0].is_splittable:
                gc.collect()  # A parsed footer is part of a reference cycle.
            trim_heap()  # The last batch is freed after its last chunk.
        with self._condition:
            self._state.loads.remove(load)
            self._cache.release_bytes(load.parser_byte_count)
            for member in load.members:
                member.read_share = 0.0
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
                self._state.update_owners()
            self._start_loads()

    def _wait_for_storage(self, load: Load) -> None:
        """Keep a load whose read has timed out as a stalled one without memory, until that read returns."""
        gc.collect()  # The futures of its threads refer to their tracebacks, and so to its buffers.
        trim_heap()
        with self._condition:
            self._cache.release_bytes(load.parser_byte_count)
            load.parser_byte_count, load.unprobed_byte_count, load.progress_time = 0, 0, -math.inf
            self._start_loads()
        load.timer.wait_for_calls()


def _has_same_expectation(first: SplitSource, second: SplitSource) -> bool:
    """Otherwise the failure of one is not that of the other: a preload's may be due to a stale copy."""
    digests = {source.verification.digest if source.verification else 0 for source in (first, second)}
    return first.age == second.age and len(digests) == 1


def _is_unchanged(split: PipelineSplit, source: SplitSource, columns: ColumnKey) -> bool:
    old, key = split.source, split.cached.key
    has_same_rows = (old.split, old.files) == (source.split, source.files) or key.rows == get_row_key(source)
    has_same_role = (old.snapshot, old.age, key.columns) == (source.snapshot, source.age, columns)
    return has_same_rows and has_same_role and split.cached.is_valid_for(source)
