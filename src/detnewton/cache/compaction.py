"""Frees a worker's memory without losing a read: chunks become summaries, and summaries get smaller samples."""

from collections.abc import Callable, Collection
from typing import NamedTuple

import numpy as np

from detnewton.cache.scans import MemoryPolicy, PipelineSplit
from detnewton.cache.split_cache import CachedSplit, SplitCache
from detnewton.numerics.split_rows import SplitRows
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.summaries.rows import MAX_SHARE, SummarizedRows

_THINNING_FACTOR = 0.8
"""Each thinning copies a summary, so it removes at least the rest."""
_MIN_THINNED_ROW_COUNT = 64
_BUDGET_SHARE = 0.95
"""Of the summaries' memory, for sampled rows. The rest is for padding and for chance."""


class _Compaction(NamedTuple):
    cached: CachedSplit
    chunk_index: int
    rows: SplitRows
    get_anchor: Callable[[], Anchor] | None = None


class Compactor:
    """Hold the cache's condition, once, during every call."""

    def __init__(self, cache: SplitCache) -> None:
        self._cache = cache
        self._running: set[SplitRows] = set()

    @property
    def is_busy(self) -> bool:
        return bool(self._running)

    def compact_chunk(
        self, splits: Collection[PipelineSplit], budget: float, row_bytes: float, must_free: bool
    ) -> bool:
        """Replace one chunk by a smaller one, with the lock released meanwhile. Return False if none qualifies.

        The summaries of `row_bytes` of rows may take `budget`. With `must_free`, they are thinned below it too.
        """
        jobs = [_Compaction(split.cached, *item) for split in splits for item in split.cached.chunks.items()]
        summaries = [(job.rows, job) for job in jobs if isinstance(job.rows, SummarizedRows)]
        budget -= sum(anchor.byte_count for anchor in {rows.anchor for rows, _ in summaries})
        job = self._choose_chunk(splits)
        if sum(rows.byte_count for rows, _ in summaries) > budget or (must_free and not job and not self._running):
            thinnable = (item for item in summaries if item[0].stored_row_count > _MIN_THINNED_ROW_COUNT)
            idle = [item for item in thinnable if item[0] not in self._running]
            job = max(idle, key=lambda item: item[0].share)[1] if idle else job
        if job is not None:
            self._run_job(job, min(max(_BUDGET_SHARE * budget / row_bytes, 1e-6), MAX_SHARE))
        return job is not None

    def _choose_chunk(self, splits: Collection[PipelineSplit]) -> _Compaction | None:
        """Return the finished chunk whose tiles the fewest retrains still hold, because it frees them soonest."""
        jobs: dict[object, _Compaction] = {}
        for split in splits:
            allocation, cached = split.allocation, split.cached
            if allocation.get_anchor and (allocation.has_scanned or allocation.policy is MemoryPolicy.SUMMARIZE):
                for index in split.list_finished_chunks():
                    if (rows := cached.chunks[index]).stored and rows not in self._running:
                        jobs.setdefault(rows.stored, _Compaction(cached, index, rows, allocation.get_anchor))
        return min(jobs.values(), key=lambda job: len(job.cached.list_holders(job.chunk_index)), default=None)

    def _run_job(self, job: _Compaction, share: float) -> None:
        cached, index, rows, get_anchor = job
        generator = np.random.default_rng()  # No data can be arranged against a seed that is not known.
        self._running.add(rows)
        self._cache.condition.release()
        try:
            if isinstance(rows, SummarizedRows):
                summary = rows.thin_samples(min(share, _THINNING_FACTOR * rows.share), generator)
            else:
                assert get_anchor is not None
                summary = SummarizedRows(rows, get_anchor(), share, generator)
        finally:
            self._cache.condition.acquire()
            self._running.remove(rows)
            self._cache.condition.notify_all()
        if cached.chunks.get(index) is rows:
            self._cache.add_chunk(cached, index, summary)
