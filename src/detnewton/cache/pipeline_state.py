"""The allocations, loads and scans of a pipeline, and the division of its memory limit."""

from collections.abc import Callable, Iterable
from functools import cache

from detnewton.cache.eviction import evict_chunks, evict_own_chunks
from detnewton.cache.loads import Load
from detnewton.cache.matrix_memory import (
    MAX_MATRIX_SHARE,
    estimate_model_bytes,
)
from detnewton.cache.scans import (
    MemoryPolicy,
    PipelineSplit,
    Scan,
    SlotAllocation,
)
from detnewton.cache.split_cache import (
    CachedSplit,
    SplitCache,
    count_split_bytes,
    set_mapped_allocation,
)
from detnewton.loading.split_reader import (
    estimate_open_file_bytes,
)
from detnewton.readers.stores.downloads import READ_AHEAD_BYTES

_REMOTE_LOAD_COUNT = 16
_REMOTE_FILE_COUNT = 128
"""The limit on remote files in all loads. A load of many packed files overlaps their requests by itself."""
_SPARE_LOAD_COUNT = 1
"""Beyond the thread count, so that the threads decode while a load waits for storage."""
_OPEN_FILE_BYTES = 48 * 10**6
"""The part of the process's overhead for the loads' open files. Under a larger memory limit, those take more."""
_RESERVE_SHARE = 1 / 16
_MAX_RESERVE_BYTES = 384 * 2**20
"""The reserve is the part of the limit that keeps no rows. It serves read buffers and streamed speculative tasks."""


class PipelineState:
    """What `SplitPipeline`, `SplitLoader` and `ChunkAdmission` share. Hold `condition` during every access."""

    def __init__(self, memory_limit: int, thread_count: int, on_change: Callable[[], None]) -> None:
        self.memory_limit, self.thread_count, self._on_change = memory_limit, thread_count, on_change
        self.cache = SplitCache(memory_limit)
        self.condition = self.cache.condition
        self.allocations: dict[str, SlotAllocation] = {}
        self.splits: list[PipelineSplit] = []
        """The splits of all allocations."""
        self.owners: dict[CachedSplit, PipelineSplit] = {}
        self.loads: list[Load] = []
        self.scans: set[Scan] = set()
        self.other_buffer_byte_count = 0
        """The bytes of `SplitPipeline.reserve_buffers`, whose read may hang for as long as the later loads run."""
        self._is_reservation_clipped = False
        self.reserve_matrices()

    def reserve_matrices(self) -> None:
        """Also reserve the id vectors, and leave the rest of the limit to the cache."""
        byte_count = estimate_model_bytes(self.allocations.values(), self.thread_count, self.memory_limit)
        limit = self.memory_limit - min(byte_count, int(MAX_MATRIX_SHARE * self.memory_limit))
        if (is_clipped := byte_count > MAX_MATRIX_SHARE * self.memory_limit) != self._is_reservation_clipped:
            self._is_reservation_clipped = is_clipped
            set_mapped_allocation(is_clipped)  # The estimate includes freed heap memory, which is thus avoided.
        self.cache.memory_limit = limit
        self.reserve_byte_count = min(round(_RESERVE_SHARE * limit), _MAX_RESERVE_BYTES)
        self.row_capacity = limit - self.reserve_byte_count

    def get_allocation(self, slot: str) -> SlotAllocation:
        if slot not in self.allocations:
            self.allocations[slot] = SlotAllocation(slot, self._on_change)
        return self.allocations[slot]

    def release_outdated_splits(self, current: SlotAllocation) -> bool:
        """Remove the splits of ended retrains, and return whether there were any. Call `_update_owners` next."""
        splits = []
        for other in self.allocations.values() if current.is_open else ():
            window = set(other.snapshots if other.is_open else ())
            outdated = [index for index, split in other.splits.items() if split.source.snapshot not in window]
            splits += [other.splits.pop(index) for index in outdated if other is not current]
        for split in splits:
            split.allocation.is_released = True
            if scan := split.scan:
                scan.is_aborted = True
                scan.remove_split(split)
        self.cache.release_splits(split.cached for split in splits)
        return bool(splits)

    def update_owners(self) -> None:
        allocations = [item for item in self.allocations.values() if item.is_open or item.splits]
        self.splits = [split for allocation in allocations for split in allocation.splits.values()]
        self.owners.clear()
        self.owners.update((split.cached, split) for split in sorted(self.splits, key=lambda s: -s.source.age))
        expected = [cached for load in self.loads if load.owner for cached in load.members]
        self.cache.set_allocated([*self.owners, *expected], {name for item in allocations for name in item.snapshots})

    def trim_speculative_task(self, split: PipelineSplit) -> None:
        """A speculative task's split is kept whole or not at all."""
        if split.is_streamed_speculative_task and (
            not split.finished_chunks <= split.cached.chunks.keys() or self.count_allocated_bytes() > self.row_capacity
        ):
            evict_own_chunks(split)

    def list_competing_loads(self, split: PipelineSplit) -> list[Load]:
        return [load for load in self.loads if (owner := load.owner) and owner.priority <= split.priority]

    def choose_load_count(self, split: PipelineSplit) -> int:
        """Local loads need memory for their open files. Small remote ones overlap their latency, as far as they fit."""
        local_count, source = self.thread_count + _SPARE_LOAD_COUNT, split.source
        if not source.response_byte_count:
            feature_count = len(split.cached.key.columns.feature_names)
            file_bytes = estimate_open_file_bytes(source, feature_count, self.row_capacity)
            fitting_count = max(self.reserve_byte_count, _OPEN_FILE_BYTES) // file_bytes
            if fitting_count < local_count:  # They also get half of what the allocated rows will leave free.
                row_bytes = sum(item.allocation.memory_ratio * item.source.split.byte_count for item in self.splits)
                free_bytes = self.cache.memory_limit - max(int(row_bytes), self.cache.used_byte_count)
                fitting_count = max(fitting_count, free_bytes // 2 // file_bytes)
            return min(local_count, max(fitting_count, 1 + _SPARE_LOAD_COUNT))
        byte_count = split.allocation.memory_ratio * source.split.byte_count + source.response_byte_count
        fitting_count = max(
            int((self.cache.memory_limit - self.count_allocated_bytes()) / byte_count), 1 + _SPARE_LOAD_COUNT
        )
        useful_count = min(2 * local_count * READ_AHEAD_BYTES // source.response_byte_count, _REMOTE_LOAD_COUNT)
        return min(fitting_count, max(min(useful_count, _REMOTE_FILE_COUNT // len(source.files)), local_count))

    def has_anchor(self) -> bool:
        return any(item.get_anchor and (item.is_open or item.splits) for item in self.allocations.values())

    def count_allocated_bytes(self, *, includes_speculative_tasks: bool = True) -> int:
        return self.count_bytes(s for s in self.splits if includes_speculative_tasks or not s.source.is_speculative)

    def count_bytes(self, splits: Iterable[PipelineSplit]) -> int:
        cached = {split.cached for split in splits}
        loads = (load for load in self.loads if not cached.isdisjoint(load.members))
        return count_split_bytes(cached) + sum(load.reserved_byte_count for load in loads)

    def count_usable_bytes(self, split: PipelineSplit) -> int:
        if not split.is_streamed_speculative_task:
            return self.row_capacity
        file_byte_count = sum(other.source.split.byte_count for other in split.allocation.splits.values())
        is_streamed = file_byte_count > self.estimate_capacity(split.allocation.slot)
        return self.reserve_byte_count if is_streamed else self.row_capacity

    def estimate_row_bytes(self) -> float:
        """Return the memory that the rows would take, without sharing, of all retrains that may summarize theirs."""
        allocations = (item for item in self.allocations.values() if item.policy is not MemoryPolicy.STREAM)
        return sum(item.estimate_row_bytes() for item in allocations if item.splits) or 1.0

    def evict_chunks(
        self,
        splits: Iterable[PipelineSplit],
        byte_count: float,
        may_evict: Callable[[SlotAllocation], bool],
        includes_summaries: bool = True,
    ) -> float:
        return evict_chunks(splits, byte_count, self.owners, cache(may_evict), includes_summaries)

    def estimate_capacity(self, slot: str) -> int:
        """Return how many bytes of files fit in memory, judging by the splits that were loaded last."""
        return round(self.row_capacity / self.get_allocation(slot).memory_ratio)

    @property
    def min_row_capacity(self) -> int:
        """The value of `row_capacity` if the models take their largest share of the limit."""
        return int((1 - _RESERVE_SHARE) * (1 - MAX_MATRIX_SHARE) * self.memory_limit)
