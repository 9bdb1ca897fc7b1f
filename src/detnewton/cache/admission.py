"""Decides when a chunk may be loaded, and makes room for it by eviction or by summaries."""

import logging
import time
from collections.abc import Iterable
from functools import partial

from detnewton.cache.compaction import Compactor
from detnewton.cache.eviction import evict_own_chunks
from detnewton.cache.loads import Load, LoadCancelledError
from detnewton.cache.matrix_memory import (
    find_vector_error,
)
from detnewton.cache.pipeline_state import PipelineState
from detnewton.cache.scans import (
    MemoryPolicy,
    PipelineSplit,
    SlotAllocation,
)
from detnewton.loading.split_reader import (
    PARSER_SHARE,
    ChunkLayout,
)
from detnewton.readers.errors import DataUnavailableError

logger = logging.getLogger(__name__)

DEADLOCK_TIMEOUT_SECONDS = 1.0
_MEMORY_TIMEOUT_SECONDS = 30.0
"""A pilot, or the evaluation of a stopped scan, holds chunks that no scan accounts for. It ends within this time."""
_MAX_LOADING_SHARE = 1 / 5
"""The share of the rows' memory that summaries leave to loading chunks, unless two such chunks need more."""


class ChunkAdmission:
    """Hold the state's condition during every call."""

    def __init__(self, state: PipelineState) -> None:
        self._state, self._cache, self._condition = state, state.cache, state.condition
        self._compactor = Compactor(state.cache)

    def wait_for_memory(self, load: Load, row_bytes: int, buffer_bytes: int) -> None:
        """Raise `DataUnavailableError` if memory that cannot be evicted stays in use, as that of a hung read does."""

        def evict_to_fit() -> bool:
            while not self._evict_to_fit(load, row_bytes, buffer_bytes):
                if self._evict_idle_chunks(load, row_bytes + buffer_bytes, includes_summaries=bool(deadlock_time)):
                    continue
                if not (
                    load.retained_byte_count and (deadlock_time or any(other.is_stalled for other in self._state.loads))
                ):
                    return False
                load.retention.close()  # The remaining memory may hold only the chunk.
            return True

        def admit_oversized_chunk() -> bool:
            """Once no work holds memory, a wait cannot help a chunk that exceeds the limit by itself."""
            owner, byte_count = load.get_owner(), row_bytes + buffer_bytes
            if not row_bytes or load.parser_byte_count + byte_count <= self._cache.memory_limit or owner.needs_memory:
                return False
            if not self._is_deadlocked() or any(item.is_pinned for item in self._state.allocations.values()):
                return False
            self._cache.evict_to_fit(byte_count)
            self._check_oversized_chunk(load, byte_count)
            return True

        load.needs_memory, deadlock_time = True, 0.0
        self._condition.notify_all()
        while not self._condition.wait_for(lambda: evict_to_fit() or admit_oversized_chunk(), DEADLOCK_TIMEOUT_SECONDS):
            # A pinned retrain may not know that memory is full, because its own loads wait behind this one.
            owner = load.get_owner()
            if not self._is_deadlocked() or self._wait_for_pinned(owner.allocation) or owner.needs_memory:
                deadlock_time = 0.0
                continue
            deadlock_time, byte_count = deadlock_time or time.monotonic(), row_bytes + buffer_bytes
            if self._cache.evict_to_fit(byte_count):
                break  # Only the reserve is left.
            if self._has_surplus_parser(load):
                raise LoadCancelledError
            if load.parser_byte_count + byte_count > self._cache.memory_limit:
                self._check_oversized_chunk(load, byte_count)
                break
            if time.monotonic() > deadlock_time + _MEMORY_TIMEOUT_SECONDS:
                stalled_count = sum(other.is_stalled for other in self._state.loads)
                raise DataUnavailableError(
                    f"file {load.cached.path}: its next {byte_count} bytes do not fit in memory_limit="
                    f"{self._state.memory_limit}, because {self._cache.used_byte_count} bytes have stayed in use for "
                    f"{_MEMORY_TIMEOUT_SECONDS:g} s; {stalled_count} reads are stalled"
                )
        load.needs_memory, load.progress_time = False, time.monotonic()

    def _has_surplus_parser(self, load: Load) -> bool:
        """Loads that resume after a stall can hold more than `PARSER_SHARE`, and so leave no room for any chunk."""
        loads = [other for other in self._state.loads if other.needs_memory and other.parser_byte_count and other.owner]
        if load not in loads or load is min(loads, key=lambda other: other.get_owner().priority):
            return False
        return sum(other.parser_byte_count for other in loads) > PARSER_SHARE * self._cache.memory_limit

    def _check_oversized_chunk(self, load: Load, byte_count: int) -> None:
        """`check_batch_bytes` admits a batch above a small limit, because the process's allowance covers it.

        Raise `MemoryLimitError` if id vectors, which arrive after that check, have taken the allowance too.
        """
        vector_byte_count = load.get_owner().allocation.vector_byte_count
        if error := find_vector_error(vector_byte_count, self._state.memory_limit, load.parser_byte_count + byte_count):
            raise error
        logger.warning("exceeding memory_limit=%d to load %s", self._state.memory_limit, load.cached.path)

    def _compute_capacity(self, buffer_bytes: int) -> int:
        """Return the memory for rows beside the reads' buffers and `buffer_bytes`."""
        parser_bytes = self._state.other_buffer_byte_count + sum(other.parser_byte_count for other in self._state.loads)
        parser_bytes += sum(other.retained_byte_count for other in self._state.loads)
        parser_bytes += sum(other.buffer_byte_count for other in self._state.loads if other.is_stalled)
        return min(self._state.row_capacity, self._cache.memory_limit - buffer_bytes - parser_bytes)

    def _displace_other_retrains(self, load: Load, row_bytes: int, buffer_bytes: int) -> None:
        """Take memory from those that have ended, have a lower priority or stream, unless the load serves them."""

        def compute_excess() -> int:
            return self._state.count_allocated_bytes() + row_bytes - self._compute_capacity(buffer_bytes)

        def may_evict(other: SlotAllocation) -> bool:
            is_streaming = other.policy is MemoryPolicy.STREAM and any(s.is_deferred for s in other.splits.values())
            return other not in served and other.priority - is_streaming < split.allocation.priority

        split, served = load.get_owner(), {owner.allocation for owner in load.list_owners()}
        if len(served) < len(self._state.allocations) and compute_excess() > 0:
            if self._state.release_outdated_splits(split.allocation):
                self._state.update_owners()
            self._state.evict_chunks(
                reversed(self._state.splits), compute_excess(), may_evict, includes_summaries=False
            )

    def _wait_for_pinned(self, own: SlotAllocation) -> bool:
        """Return whether another retrain is about to summarize the rows that it holds."""
        pinned = [other for other in self._state.allocations.values() if other is not own and other.is_pinned]
        for other in pinned:
            other.report_full_memory()
        return bool(pinned)

    def _compact_to_fit(self, load: Load, row_bytes: int, buffer_bytes: int) -> bool:
        """Summarize and thin until the chunk fits. Return False if it must wait for chunks that are in use."""
        while self._state.has_anchor():
            split, splits, capacity = load.get_owner(), self._state.splits, self._compute_capacity(buffer_bytes)
            may_compact = split.scan or split.allocation.policy is MemoryPolicy.SUMMARIZE
            if (excess := self._state.count_allocated_bytes() + row_bytes - capacity) <= 0 or not may_compact:
                break
            loading_bytes = min((len(self._state.loads) + 1) * row_bytes, _MAX_LOADING_SHARE * capacity)
            budget = capacity - min(max(loading_bytes, 2 * row_bytes), max(capacity / 2, row_bytes))
            compact_chunk = partial(self._compactor.compact_chunk, splits, budget, self._state.estimate_row_bytes())
            if compact_chunk(must_free=False):
                continue
            if split.allocation.get_anchor is None:
                return not self._compactor.is_busy
            if (
                self._state.evict_chunks(splits, excess, lambda item: not (item.get_anchor or item.is_pinned), False)
                < excess
            ):
                continue
            is_waiting = self._wait_for_pinned(split.allocation) or any(map(self._has_unfinished_chunk, splits))
            is_waiting |= any(other.reserved_byte_count and not other.is_stalled for other in self._state.loads)
            if is_waiting or not compact_chunk(must_free=True):
                return not (is_waiting or self._compactor.is_busy)
        return True

    def _evict_to_fit(self, load: Load, row_bytes: int, buffer_bytes: int) -> bool:
        """Return whether a chunk can be loaded now. Raise `LoadCancelledError` if waiting will not help."""

        def evict(splits: Iterable[PipelineSplit], byte_count: float) -> float:
            return self._state.evict_chunks(splits, byte_count, lambda other: other is own or not other.is_pinned)

        def compute_excess() -> int:
            """Evictions free more than their chunks' bytes if they remove the last references to id dictionaries."""
            return self._state.count_allocated_bytes(includes_speculative_tasks=is_speculative) + row_bytes - capacity

        self._displace_other_retrains(load, row_bytes, buffer_bytes)
        if not self._compact_to_fit(load, row_bytes, buffer_bytes):
            return False
        split = load.get_owner()
        own, is_speculative, capacity = (
            split.allocation,
            split.is_streamed_speculative_task,
            self._compute_capacity(buffer_bytes),
        )
        splits = sorted(self._state.splits, key=lambda other: (other.allocation is own, -other.allocation.priority))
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
            raise LoadCancelledError
        if is_speculative and excess > 0:
            self._check_streamable(split, row_bytes)
            # Splits that were cached before their allocation may occupy the reserve.
            kept = sorted((s for s in splits if not (s.source.is_speculative and s.scan)), key=lambda s: s.priority)
            evict(reversed(kept), self._state.count_bytes(kept) - self._state.row_capacity)
            # Two speculative tasks that each hold half of the reserve would wait for each other.
            running = [other for other in splits if other.source.is_speculative and other.scan]
            running = [other for other in running if self._state.count_bytes([other])]
            if split not in running and not all(other.is_finished for other in running):
                return False
        elif not is_speculative:
            primaries = [other for other in reversed(splits) if not other.source.is_speculative]
            if evict((other for other in primaries if other.scan and other.allocation is own), excess) < excess:
                excess = compute_excess()
            if excess > 0 and not any(self._has_unfinished_chunk(other) for other in primaries):
                for scan in (scan for scan in self._state.scans if scan.allocation is not own):
                    scan.last_chunk = None  # The last chunks of many scans can fill the memory.
                excess = compute_excess() if evict(primaries, excess) < excess else excess
            if excess > 0:
                return False
            speculative_tasks = (other for other in reversed(splits) if other.source.is_speculative)
            evict(speculative_tasks, self._state.count_allocated_bytes() + row_bytes - capacity)
        if not self._cache.evict_to_fit(row_bytes + buffer_bytes):
            self._abandon_expected_splits()
        return self._cache.evict_to_fit(row_bytes + buffer_bytes)

    def _evict_idle_chunks(self, load: Load, byte_count: int, includes_summaries: bool) -> bool:
        """If no running work will free memory, evict by all bytes in use. Return whether anything has changed."""
        split = load.get_owner()
        if split.needs_memory or not self._is_deadlocked():
            return False
        if not includes_summaries and (split.source.is_speculative or not split.scan or self._state.has_anchor()):
            return False
        if scans := [scan for scan in self._state.scans if scan.last_chunk]:
            for scan in scans:
                scan.last_chunk = None
            return True
        excess = self._cache.used_byte_count + byte_count - self._cache.memory_limit
        splits = sorted(self._state.splits, key=lambda other: other.priority)[::-1]
        return self._state.evict_chunks(splits, excess, lambda other: not other.is_pinned, includes_summaries) < excess

    def _hold_split(self, split: PipelineSplit) -> None:
        """Report that memory is full. A load that waits for the pilot blocks other retrains, so the pin limits it."""
        split.report_full_memory()
        own = split.allocation
        if any(
            other.allocation is not own and other.allocation.is_open and other.needs_load()
            for other in self._state.splits
        ):
            own.report_full_memory()
        if not own.is_pinned:
            own.is_suspended = True
            for other in own.splits.values():  # The leader must learn of it, whichever splits it has requested.
                if other.needs_load() and not other.source.is_speculative:
                    other.report_full_memory()
            raise LoadCancelledError

    def _abandon_expected_splits(self) -> None:
        """Make the chunks evictable that were loaded for retrains whose allocations lack them."""
        for load in self._state.loads:
            if (owners := load.list_owners()) and len(owners) < len(load.members):
                load.members = [owner.cached for owner in owners]
                self._state.update_owners()

    def _check_streamable(self, split: PipelineSplit, row_bytes: int) -> None:
        """Start a speculative task again with smaller chunks if two of them do not fit in the reserve."""
        evict_own_chunks(split)
        if min(row_bytes, split.cached.layout.max_byte_count) <= self._state.reserve_byte_count // 2:
            return
        if split.taken_chunks:
            raise DataUnavailableError(
                f"file {split.cached.path}: memory_limit leaves no room for its speculative task"
            )
        scan = split.scan
        assert scan is not None
        scan.remove_split(split)
        split.cached.chunks, split.cached.chunk_summaries, split.cached.summary = {}, [], None
        split.cached.layout, split.cached.loads_alone = ChunkLayout(self._state.reserve_byte_count // 2), True
        scan.add_split(split)
        raise LoadCancelledError

    def _has_unfinished_chunk(self, split: PipelineSplit) -> bool:
        loads = (load for load in self._state.loads if load.reserved_byte_count and split.cached in load.members)
        is_decoding = any(not load.is_stalled for load in loads)
        if split.scan is None:
            return False
        return is_decoding or bool(split.scan.held_chunks) or not split.cached.chunks.keys() <= split.finished_chunks

    def _is_deadlocked(self) -> bool:
        """Return whether no running work will free memory, which a stalled read may hold."""
        if self._compactor.is_busy:
            return False
        return not any(scan.ready or scan.is_evaluating or scan.held_chunks for scan in self._state.scans) and not any(
            (load.owner and not load.owner.source.is_speculative) or load.has_recent_progress
            for load in self._state.loads
            if load.reserved_byte_count
        )
