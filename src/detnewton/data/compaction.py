"""Frees a worker's memory without losing a read: chunks become summaries, and summaries get smaller samples."""

from collections.abc import Callable, Collection
from functools import cached_property
from typing import NamedTuple

import numpy as np

from detnewton.data.cache import CachedSplit, SplitCache
from detnewton.data.scans import PipelineSplit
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


class Compactor:
    """For one request. Hold the cache's condition, once, during every call."""

    def __init__(self, cache: SplitCache, build_anchor: Callable[[], Anchor]) -> None:
        self._cache = cache
        self._build_anchor = build_anchor
        self._running: set[SplitRows] = set()

    @property
    def is_busy(self) -> bool:
        return bool(self._running)

    @cached_property
    def _anchor(self) -> Anchor:
        return self._build_anchor()

    def compact_chunk(
        self, splits: Collection[PipelineSplit], budget: float, row_bytes: float, must_free: bool
    ) -> bool:
        """Replace one chunk by a smaller one, with the lock released meanwhile. Return False if none qualifies.

        The summaries of `row_bytes` of rows may take `budget`. With `must_free`, they are thinned below it too.
        """
        jobs = [_Compaction(split.cached, *item) for split in splits for item in split.cached.chunks.items()]
        summaries = [(job.rows, job) for job in jobs if isinstance(job.rows, SummarizedRows)]
        budget -= sum(anchor.byte_count for anchor in {rows.anchor for rows, _ in summaries})
        finished = (
            _Compaction(s.cached, index, s.cached.chunks[index]) for s in splits for index in s.list_finished_chunks()
        )
        job = next((j for j in finished if not (isinstance(j.rows, SummarizedRows) or j.rows in self._running)), None)
        if sum(rows.byte_count for rows, _ in summaries) > budget or (must_free and not job and not self._running):
            thinnable = (item for item in summaries if item[0].stored_row_count > _MIN_THINNED_ROW_COUNT)
            idle = [item for item in thinnable if item[0] not in self._running]
            job = max(idle, key=lambda item: item[0].share)[1] if idle else job
        if job is not None:
            self._run_job(job, min(max(_BUDGET_SHARE * budget / row_bytes, 1e-6), MAX_SHARE))
        return job is not None

    def _run_job(self, job: _Compaction, share: float) -> None:
        cached, index, rows = job
        generator = np.random.default_rng()  # No data can be arranged against a seed that is not known.
        self._running.add(rows)
        self._cache.condition.release()
        try:
            if isinstance(rows, SummarizedRows):
                summary = rows.thin_samples(min(share, _THINNING_FACTOR * rows.share), generator)
            else:
                summary = SummarizedRows(rows, self._anchor, share, generator)
        finally:
            self._cache.condition.acquire()
            self._running.remove(rows)
            self._cache.condition.notify_all()
        if cached.chunks.get(index) is rows:
            self._cache.add_chunk(cached, index, summary)
