"""The splits that are allocated to a worker, and how far each scan has come with them. The pipeline holds the lock."""

import enum
from collections import deque
from dataclasses import dataclass, field

from detnewton.data.cache import CachedSplit
from detnewton.data.loading import SplitSource
from detnewton.formats.splits import SplitSize, SplitSummary
from detnewton.numerics.limits import count_row_bytes
from detnewton.optimizer.summaries.rows import SummarizedRows

_LOADING_SHARE = 0.9
"""Of the progress of a chunk that must be loaded and then evaluated."""
_MAX_UNFINISHED_SHARE = 0.999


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
class PipelineSplit:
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
    scan: "Scan | None" = None
    taken_chunks: set[int] = field(default_factory=set)
    finished_chunks: set[int] = field(default_factory=set)
    is_finished: bool = False
    """These three describe its current or last scan."""

    @property
    def priority(self) -> tuple[bool, bool]:
        """The lowest is loaded first."""
        return self.source.is_backup, self.scan is None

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
        if self.failure or (self.is_deferred and not self.scan):
            return False
        return self.cached.summary is None or any(map(self.needs_chunk, range(len(self.cached.chunk_summaries))))

    def list_finished_chunks(self) -> list[int]:
        """Return those in memory that no scan still needs."""
        return [index for index in self.cached.chunks if self.scan is None or index in self.finished_chunks]

    def list_evictable_chunks(self) -> list[int]:
        return [
            index for index in self.list_finished_chunks() if not self.scan or (self, index) != self.scan.last_chunk
        ]

    def evict_chunk(self, index: int) -> int:
        """Return the chunk's size in bytes."""
        self.is_deferred = True
        return self.cached.chunks.pop(index).byte_count

    def get_state(self) -> SplitState:
        cached = self.cached
        shares = dict.fromkeys(cached.chunks, _LOADING_SHARE) | dict.fromkeys(self.finished_chunks, 1.0)
        row_count = sum(share * cached.chunk_summaries[index].row_count for index, share in shares.items())
        row_count += _LOADING_SHARE * cached.decoded_row_count
        total = cached.summary.row_count if cached.summary else cached.estimated_row_count
        share = 1.0 if self.is_finished else min(row_count / (total or 1), _MAX_UNFINISHED_SHARE)
        summary = None if self.failure else cached.summary
        return SplitState(summary, self.failure, share, cached.is_resident, self.needs_memory)


@dataclass(eq=False)
class Scan:
    """One pass over some of the allocated splits."""

    policy: MemoryPolicy = MemoryPolicy.STREAM
    is_aborted: bool = False
    is_complete: bool = False
    indices: list[int] = field(default_factory=list)
    """Once it is complete: the splits that it covered, in ascending order."""
    splits: set[PipelineSplit] = field(default_factory=set)
    ready: deque[tuple[PipelineSplit, int]] = field(default_factory=deque)
    """The chunks that are in memory and not yet taken."""
    last_chunk: tuple[PipelineSplit, int] | None = None
    """The reader's loop variable refers to it until the next one arrives, so evicting it would free nothing."""
    is_evaluating: bool = False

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
