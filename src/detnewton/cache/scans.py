"""The splits that are allocated to a worker, and how far each scan has come with them. The pipeline holds the lock."""

import enum
import math
import time
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from detnewton.cache.split_cache import CachedSplit, ColumnKey
from detnewton.formats.splits import SplitSize, SplitSummary
from detnewton.loading.split_reader import SplitSource
from detnewton.numerics.limits import count_row_bytes
from detnewton.objective.corrections import Correction
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.summaries.rows import SummarizedRows

_LOADING_SHARE = 0.9
"""Of the progress of a chunk that must be loaded and then evaluated."""
_MAX_UNFINISHED_SHARE = 0.999
_DEFAULT_MEMORY_RATIO = 1.5
_PIN_SECONDS = 10.0
"""For which other retrains wait for a retrain's next request, before they evict the rows that it holds."""


class MemoryPolicy(enum.Enum):
    """What happens to the rows that do not fit."""

    STREAM = enum.auto()
    """Each scan reads them again."""
    HOLD = enum.auto()
    """They wait, with `SplitState.needs_memory`, until the leader has chosen another policy."""
    SUMMARIZE = enum.auto()
    """Chunks that a scan has finished with become summaries, which later scans receive instead."""
    RESUMMARIZE = enum.auto()
    """The same, but a scan discards the summaries and reads their rows."""


class ScanAbortedError(Exception):
    """The scan was stopped, or a split of which it has taken a chunk has failed or is no longer allocated."""


@dataclass(frozen=True)
class LoadFailure:
    error: Exception
    size: SplitSize


@dataclass(frozen=True)
class SplitState:
    summary: SplitSummary | None
    failure: LoadFailure | None
    completed_share: float
    """Of its current or last scan, loading included. It is 1.0 only once that scan has finished with the split."""
    is_resident: bool
    """All its chunks are in memory."""
    needs_memory: bool = False


@dataclass(eq=False)
class SlotAllocation:
    """What one retrain needs of the pipeline."""

    slot: str
    on_change: Callable[[], None]
    priority: int = 0
    is_open: bool = True
    """Its retrain is running. Otherwise it lasts until another slot's next allocation."""
    is_released: bool = False
    """Another slot has removed splits from it."""
    snapshots: Sequence[str] = ()
    columns: ColumnKey | None = None
    corrections: tuple[Correction, ...] = ()
    """`columns` and `corrections` are those that its further splits are expected to have."""
    splits: dict[int, "PipelineSplit"] = field(default_factory=dict)
    has_local_steps: bool = True
    expected_byte_count: float = 0.0
    """Of the files that will finally be allocated, if that is more than now."""
    vector_byte_count: int = 0
    """Of the vectors of its last request, which belong to models with ids."""
    memory_ratio: float = _DEFAULT_MEMORY_RATIO
    rows_per_byte: float | None = None
    policy: MemoryPolicy = MemoryPolicy.STREAM
    get_anchor: Callable[[], Anchor] | None = None
    """Without it, no new summaries are made, and chunks are evicted instead."""
    has_scanned: bool = False
    """A scan has started under `policy`."""
    is_suspended: bool = False
    """Memory is full under `MemoryPolicy.HOLD`, and it is not pinned. It has no loads until the leader replies."""
    _pin_deadline: float = math.inf

    def set_policy(self, policy: MemoryPolicy, get_anchor: Callable[[], Anchor] | None) -> None:
        self.policy, self.get_anchor, self.has_scanned, self._pin_deadline = policy, get_anchor, False, math.inf
        self.is_suspended = False
        for split in self.splits.values():
            split.needs_memory = False
            split.is_deferred &= get_anchor is None

    @property
    def is_pinned(self) -> bool:
        """Whether it will soon be able to summarize its rows, so that evicting them now would cost another read."""
        if self.policy is MemoryPolicy.HOLD:
            is_waiting = any(split.needs_memory or split.needs_load() for split in self.splits.values())
        else:
            is_waiting = self.policy is MemoryPolicy.RESUMMARIZE and not self.has_scanned and bool(self.splits)
        return is_waiting and self.is_open and not self.is_suspended and time.monotonic() < self._pin_deadline

    def report_full_memory(self) -> None:
        """Call it while it is pinned and a load waits."""
        self._pin_deadline = min(self._pin_deadline, time.monotonic() + _PIN_SECONDS)
        splits = (split for split in self.splits.values() if split.needs_load() and not split.source.is_speculative)
        if self.policy is MemoryPolicy.HOLD and (split := next(splits, None)):
            split.report_full_memory()

    def estimate_row_bytes(self) -> float:
        """Return the memory that the rows of the final allocation would take, if they shared none."""
        file_byte_count = sum(split.source.split.byte_count for split in self.splits.values())
        return self.memory_ratio * max(file_byte_count, self.expected_byte_count, 1.0)


@dataclass(eq=False)
class PipelineSplit:
    allocation: SlotAllocation
    index: int
    source: SplitSource
    cached: CachedSplit
    failure: LoadFailure | None = None
    is_deferred: bool = False
    """It does not fit in memory, so only a scan makes it load."""
    needs_memory: bool = False
    """`MemoryPolicy.HOLD` keeps a scan from finishing with it."""
    has_passed_checks: bool = False
    """Its last load ended after its checks, only to reserve its buffers, so the next one does not repeat them."""
    has_passed_probe: bool = False
    """A process has read its files since its last load started."""
    probe_timeout_count: int = 0
    read_timeout_count: int = 0
    """Each counts the consecutive attempts that have ended with a timeout."""
    scan: "Scan | None" = None
    taken_chunks: set[int] = field(default_factory=set)
    finished_chunks: set[int] = field(default_factory=set)
    is_finished: bool = False
    """These three describe its current or last scan."""

    @property
    def priority(self) -> tuple[int, bool, bool]:
        """The lowest is loaded first."""
        return -self.allocation.priority, self.source.is_speculative, self.scan is None

    @property
    def is_streamed_speculative_task(self) -> bool:
        """With summaries, a speculative task gets memory as a primary does. Otherwise each round would read it."""
        return self.source.is_speculative and self.allocation.get_anchor is None

    def report_full_memory(self) -> None:
        if not self.needs_memory:
            self.needs_memory = True
            self.allocation.on_change()

    def estimate_row_count(self, rows_per_byte: float | None) -> float:
        if rows_per_byte is None:
            rows_per_byte = 1 / count_row_bytes(len(self.cached.key.columns.feature_names))
        return (
            self.cached.summary.selected_row_count
            if self.cached.summary
            else rows_per_byte * self.source.split.byte_count
        )

    def needs_chunk(self, index: int) -> bool:
        return index not in self.cached.chunks and not (self.scan and index in self.taken_chunks)

    def needs_load(self) -> bool:
        if self.failure or (self.is_deferred and not self.scan) or self.cached.is_resident:
            return False
        return self.cached.summary is None or any(map(self.needs_chunk, range(len(self.cached.chunk_summaries))))

    def list_finished_chunks(self) -> list[int]:
        """Return those in memory that no scan still needs."""
        return [index for index in self.cached.chunks if self.scan is None or index in self.finished_chunks]

    def list_evictable_chunks(self) -> list[int]:
        return [
            index for index in self.list_finished_chunks() if not (self.scan and self.scan.is_referenced(self, index))
        ]

    def get_state(self) -> SplitState:
        cached = self.cached
        shares = dict.fromkeys(cached.chunks, _LOADING_SHARE) | dict.fromkeys(self.finished_chunks, 1.0)
        row_count = sum(share * cached.chunk_summaries[index].row_count for index, share in shares.items())
        row_count += _LOADING_SHARE * cached.decoded_row_count
        total = cached.summary.row_count if cached.summary else cached.estimated_row_count
        share = max(row_count / (total or 1), _LOADING_SHARE * cached.read_share)
        share = 1.0 if self.is_finished else min(share, _MAX_UNFINISHED_SHARE)
        summary = None if self.failure else cached.summary
        return SplitState(summary, self.failure, share, cached.is_resident, self.needs_memory)


@dataclass(eq=False)
class Scan:
    """One pass over some of the allocated splits."""

    allocation: SlotAllocation
    policy: MemoryPolicy = MemoryPolicy.STREAM
    is_aborted: bool = False
    is_complete: bool = False
    indices: list[int] = field(default_factory=list)
    """Once it is complete: the splits that it covered, in ascending order."""
    splits: set[PipelineSplit] = field(default_factory=set)
    ready: deque[tuple[PipelineSplit, int]] = field(default_factory=deque)
    """The chunks that are in memory and not yet taken."""
    last_chunk: tuple[PipelineSplit, int] | None = None
    """The reader's threads may still evaluate it, so it is evicted only if no other chunk is left."""
    held_chunks: set[tuple[PipelineSplit, int]] = field(default_factory=set)
    """Those in the reader's batch, to which it refers although it has finished with them."""
    is_evaluating: bool = False

    def is_referenced(self, split: PipelineSplit, index: int) -> bool:
        return (split, index) == self.last_chunk or (split, index) in self.held_chunks

    def add_split(self, split: PipelineSplit) -> None:
        split.scan, split.taken_chunks, split.finished_chunks, split.is_finished = self, set(), set(), False
        self.splits.add(split)
        self.ready.extend((split, index) for index in sorted(split.cached.chunks) if self.admit_chunk(split, index))

    def admit_chunk(self, split: PipelineSplit, index: int) -> bool:
        """Return False for a summary if the scan needs every row. It is then discarded, unless the rows are held."""
        if self.policy is MemoryPolicy.SUMMARIZE or not isinstance(split.cached.chunks[index], SummarizedRows):
            return True
        if self.policy is MemoryPolicy.HOLD:
            split.needs_memory = True
        else:
            del split.cached.chunks[index]
        return False

    def remove_split(self, split: PipelineSplit) -> None:
        split.scan = None
        self.splits.remove(split)
        self.ready = deque(item for item in self.ready if item[0] is not split)

    @property
    def is_finished(self) -> bool:
        return all(split.is_finished for split in self.splits)
