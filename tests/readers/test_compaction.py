"""The memory policies, through the pipeline's public methods."""

import threading
from collections import deque

import numpy as np
import pytest

from detnewton.cache.pipeline import SplitPipeline
from detnewton.cache.scans import MemoryPolicy
from detnewton.nodes.worker.refresh import SummaryRefresh
from detnewton.optimizer.summaries.rows import SummarizedRows
from testing.pipelines import COLUMNS, set_anchor, write_sources
from testing.waiting import wait_until

MEMORY_LIMIT = 4 * 10**6
ROW_COUNTS = [5000] * 40


def scan_splits(pipeline, indices):
    """Return the rows that the chunks stand for, how many chunks were summaries, and the bytes that were read."""
    first_byte_count, chunks = pipeline.read_byte_count, pipeline.read_scan(pipeline.start_scan(indices))
    counts = list(map(lambda item: (item[2].row_count, isinstance(item[2], SummarizedRows)), chunks))  # noqa: C417
    return *np.sum(counts, axis=0), pipeline.read_byte_count - first_byte_count


@pytest.fixture
def sources(tmp_path):
    return write_sources(tmp_path, ROW_COUNTS)


@pytest.fixture
def pipeline(sources, used_byte_counts):
    """It has summarized the first half of the sources, and expects no more."""
    pipeline = SplitPipeline(MEMORY_LIMIT, 2, lambda: None)
    set_anchor(pipeline, -1.0)
    pipeline.allocate_splits({index: sources[index] for index in range(20)}, COLUMNS, ["hour"])
    scan_splits(pipeline, range(20))
    yield pipeline
    assert max(used_byte_counts) <= MEMORY_LIMIT


def test_summaries_are_thinned_for_more_splits_and_nothing_is_read_twice(pipeline, sources):
    half_byte_count = pipeline.read_byte_count
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    scan_splits(pipeline, sources)
    assert pipeline.read_byte_count == pytest.approx(2 * half_byte_count, rel=0.01)

    row_count, summary_count, read_byte_count = scan_splits(pipeline, sources)
    assert (row_count, read_byte_count) == (sum(ROW_COUNTS), 0) and summary_count > 30
    assert all(pipeline.is_cached(source) for source in sources.values())


@pytest.mark.parametrize("policy", [MemoryPolicy.STREAM, MemoryPolicy.RESUMMARIZE])
def test_exact_scan_receives_no_summary(pipeline, policy):
    pipeline.set_policy(policy)
    assert scan_splits(pipeline, range(20))[:2] == (sum(ROW_COUNTS[:20]), 0)


def test_summary_that_is_finished_during_an_exact_scan_is_discarded(sources, monkeypatch):
    has_started, may_finish, summarize_rows = threading.Event(), threading.Event(), SummarizedRows.__init__

    def summarize_slowly(*arguments):
        has_started.set()
        assert may_finish.wait(10)
        summarize_rows(*arguments)

    monkeypatch.setattr(SummarizedRows, "__init__", summarize_slowly)
    pipeline = SplitPipeline(MEMORY_LIMIT, 2, lambda: None)
    set_anchor(pipeline, -1.0)
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    assert has_started.wait(10)
    pipeline.set_policy(MemoryPolicy.STREAM)
    chunks = pipeline.read_scan(pipeline.start_scan(sources))
    may_finish.set()
    wait_until(lambda: pipeline.list_stale_splits({"": (np.zeros(9), 0)}))
    assert sum(rows.stored_row_count for _, _, rows in chunks) == sum(ROW_COUNTS)


def test_held_rows_are_not_evicted_while_the_leader_decides(sources):
    pipeline = SplitPipeline(MEMORY_LIMIT, 2, lambda: None)
    pipeline.set_policy(MemoryPolicy.HOLD)
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    wait_until(lambda: any(state.needs_memory for state in pipeline.get_states().values()))
    scan = pipeline.start_scan(())
    assert 4 <= len(deque(pipeline.read_resident_chunks(scan))) < 10
    pipeline.stop_scan(scan)

    set_anchor(pipeline, -1.0)
    assert scan_splits(pipeline, sources)[0] == sum(ROW_COUNTS)
    roomy = SplitPipeline(10**9, 2, lambda: None)
    roomy.allocate_splits(sources, COLUMNS, ["hour"])
    scan_splits(roomy, sources)
    assert pipeline.read_byte_count == pytest.approx(roomy.read_byte_count, rel=0.2), "some first pages are probed"


def test_preload_and_undecided_scan_keep_the_summaries_of_older_snapshots(pipeline, sources):
    summarized = [item[""] for item in pipeline.list_stale_splits({"": (np.zeros(9), 0)})]
    pipeline.set_policy(MemoryPolicy.STREAM)
    preloaded = {-index: sources[index]._replace(snapshot="next") for index in range(20, 40)}
    pipeline.allocate_splits(preloaded, COLUMNS, ["next", "hour"])
    wait_until(lambda: not pipeline.list_loading_sources())
    pipeline.set_policy(MemoryPolicy.HOLD)
    pipeline.allocate_splits({index: sources[index] for index in summarized}, COLUMNS, ["next", "hour"])
    scan = pipeline.start_scan(summarized)
    assert any(state.needs_memory for state in pipeline.get_states().values())
    pipeline.stop_scan(scan)

    assert all(state.is_resident for state in pipeline.get_states().values())


def test_refresh_moves_the_anchors_of_the_next_window_unless_it_is_stopped(pipeline):
    point = set_anchor(pipeline, -0.5)
    stale_splits, stopped = pipeline.list_stale_splits({"": (point, 0)}), SummaryRefresh(pipeline, {"": (point, 2)})
    stopped.stop_refresh()
    stopped.refresh_splits()
    SummaryRefresh(pipeline, {"": (point, 1)}).refresh_splits()
    assert pipeline.list_stale_splits({"": (point, 0)}) == stale_splits != []

    SummaryRefresh(pipeline, {"": (point, 2)}).refresh_splits()
    assert pipeline.list_stale_splits({"": (point, 0)}) == [] and scan_splits(pipeline, range(20))[2] == 0


def test_storage_outage_costs_a_refresh_one_split(pipeline, tmp_path):
    for path in tmp_path.glob("*.parquet"):
        path.unlink()
    SummaryRefresh(pipeline, {"": (set_anchor(pipeline, -0.5), 2)}).refresh_splits()
    assert sum(state.is_resident for state in pipeline.get_states().values()) == 19
