"""The memory of a worker's Hessians does not grow with its threads or with its speculative tasks."""

import threading
import tracemalloc
from concurrent.futures import Executor, Future, ThreadPoolExecutor

import numpy as np

from detnewton.cache.pipeline import SplitPipeline
from detnewton.formats.codec import encode_value
from detnewton.formats.reports import RoundKind
from detnewton.numerics.hessian import HessianBuilder
from detnewton.numerics.panel_memory import PANEL_MEMORY
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.local_hessian import needs_bound
from detnewton.optimizer.request import build_task
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from tests.optimizer.datasets import generate_rows, split_rows
from tests.optimizer.driver import Driver

FEATURE_COUNT = 400
MATRIX_BYTES = 8 * FEATURE_COUNT**2


class ImmediateExecutor(Executor):
    def submit(self, function, /, *arguments):
        (future := Future()).set_result(function(*arguments))
        return future


def test_supplements_that_wait_for_rows_hold_one_matrix_each():
    """Each part has evaluated 8 chunks, and then waits for a further one."""
    features, labels = generate_rows(3000, FEATURE_COUNT)
    rounds = Driver().run_retrain(split_rows(features, labels, 1), curvature="pooled", max_rounds=3).rounds
    task, blob = build_task(rounds[1].state), rounds[1].reference and encode_value(rounds[1].reference)
    assert task.kind is RoundKind.POOLED
    rows, part_count = build_split_rows(features[:50], labels[:50], None, None), 10
    step, byte_counts = WorkerStep("backup", "default", 8, ImmediateExecutor), []

    def evaluate_part():
        def read_chunks():
            yield from (WeightedRows(index, rows, 1.0) for index in range(8))
            byte_counts.append(tracemalloc.get_traced_memory()[0])
            if len(byte_counts) < part_count:
                evaluate_part()

        hessians.append(step.create_supplement_step().evaluate(task, blob, 0, 0, read_chunks(), True)[1])

    hessians = []
    tracemalloc.start()
    try:
        evaluate_part()
    finally:
        tracemalloc.stop()
    assert (byte_counts[-1] - byte_counts[0]) / (part_count - 1) < 3 * MATRIX_BYTES
    chunks = [WeightedRows(index, rows, 1.0) for index in range(8)]
    expected = WorkerStep("backup", "default", 1).evaluate(task, blob, 0, 0, chunks, True)[1]
    assert len(hessians) == part_count and all(np.array_equal(hessian, expected) for hessian in hessians)


def test_float64_panels_of_all_threads_fit_in_a_share_of_the_memory_limit(monkeypatch):
    """Each thread waits for the others in its first panel, so all that are admitted hold theirs at once."""

    def gather_together(block, *arguments, **options):
        panel = gather_panel(block, *arguments, **options)
        with lock:
            byte_counts[threading.get_ident()] = 3 * panel.nbytes
            totals.append(sum(byte_counts.values()))
        try:
            barrier.wait(1)
        except threading.BrokenBarrierError:
            barrier.abort()
        with lock:
            del byte_counts[threading.get_ident()]
        return panel

    monkeypatch.setattr(PANEL_MEMORY, "max_byte_count", PANEL_MEMORY.max_byte_count)
    SplitPipeline(3 * 10**8, thread_count := 16, lambda: None)
    features, labels = generate_rows(5000, FEATURE_COUNT)
    rows, identity = build_split_rows(features, labels), np.eye(FEATURE_COUNT + 1)
    builder = HessianBuilder(np.zeros(FEATURE_COUNT), np.ones(FEATURE_COUNT), identity, identity, np.inf, 1.0, 1)
    block, gather_panel, byte_counts, totals = rows.slices[0].block, RowBlock.gather_panel, {}, []
    lock, barrier, margins = threading.Lock(), threading.Barrier(thread_count), np.zeros(len(block.weights), np.float32)
    monkeypatch.setattr(RowBlock, "gather_panel", gather_together)
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(builder.compute_hessian, block, margins, rows.moments) for _ in range(thread_count)]
        results = [future.result(120) for future in futures]
    assert max(totals) <= 32 * 10**6
    design = np.column_stack([features, np.ones(len(features))])
    for result in results:
        np.testing.assert_allclose(np.tril(result.matrix), np.tril(design.T @ design / 4), atol=1e-3)


def test_new_hessian_replaces_the_last_one_and_is_bounded_before_the_local_solve():
    """The peak adds 4 matrices to the caches. It added 9 when the last Hessian and both solvers coexisted."""
    features, labels = generate_rows(3000, FEATURE_COUNT)
    rounds = Driver().run_retrain(split_rows(features, labels, 1), curvature="determinantal", max_rounds=5).rounds
    task, reference = next(
        (task, item.reference)
        for item in rounds
        if (task := build_task(item.state)).kind is RoundKind.DETERMINANTAL
        and task.is_hessian_new
        and needs_bound(task)
    )
    step, blob = WorkerStep("worker", "default", 1), encode_value(reference)
    chunks = [WeightedRows(0, build_split_rows(features[:500], labels[:500]), 1.0)]
    tracemalloc.start()
    try:
        step.evaluate(task, blob, 0, 500, chunks)
        byte_count, _ = tracemalloc.get_traced_memory()
        tracemalloc.reset_peak()
        step.evaluate(task, blob, 1, 500, chunks)
        _, peak_byte_count = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert (peak_byte_count - byte_count) / MATRIX_BYTES < 6
