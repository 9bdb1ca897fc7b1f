"""A chunk that exceeds the cache's limit by itself."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

from detnewton.cache import admission as admission_module
from detnewton.cache.pipeline import ScanAbortedError, SplitPipeline
from testing.split_sources import COLUMNS, build_source, write_batches
from testing.waiting import wait_until
from tests.readers import id_windows
from tests.readers.id_windows import MODELS, allocate_window, scan_window, write_hour


@pytest.mark.parametrize("slot", ["dense", "all-ids"])
def test_chunk_above_the_limit_waits_for_no_timeout(tmp_path, monkeypatch, caplog, slot):
    monkeypatch.setattr(admission_module, "DEADLOCK_TIMEOUT_SECONDS", 60)
    hours, pipeline = [write_hour(tmp_path, 0, 10)], SplitPipeline(10**7, 2, lambda: None)
    indices, executor = allocate_window(pipeline, slot, hours), ThreadPoolExecutor(1)
    pipeline._cache.memory_limit = 10_000

    future = executor.submit(scan_window, pipeline, slot, indices)
    executor.shutdown(wait=False)

    assert sum(future.result(timeout=30)) == hours[0][1]
    assert "exceeding memory_limit" in caplog.text


def test_chunks_of_an_id_model_fit_beside_the_vectors_of_later_rounds(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(id_windows, "ROW_COUNT", 100_000)
    (sources, click_count), pipeline = write_hour(tmp_path, 0, 10), SplitPipeline(12 * 10**6, 2, lambda: None)
    indices = allocate_window(pipeline, "all-ids", [(sources, click_count)])
    assert sum(scan_window(pipeline, "all-ids", indices)) == click_count

    arguments = dict(enumerate(sources)), MODELS["all-ids"], ["hour-0"], "all-ids"
    pipeline.allocate_splits(*arguments, vector_byte_count=10**7)

    assert sum(scan_window(pipeline, "all-ids", indices)) == click_count
    assert "exceeding memory_limit" not in caplog.text


def test_batch_that_does_not_fit_beside_the_vectors_is_refused_with_a_sufficient_limit(tmp_path):
    def scan_batch(memory_limit):
        pipeline = SplitPipeline(memory_limit, 2, lambda: None)
        pipeline.allocate_splits({0: source}, COLUMNS, ["hour"])
        wait_until(lambda: pipeline.get_states()[0].is_resident or pipeline._state.splits[0].is_deferred)
        pipeline.allocate_splits({0: source}, COLUMNS, ["hour"], vector_byte_count=26 * 10**7)
        with suppress(ScanAbortedError):
            return sum(rows.row_count for _, _, rows in pipeline.read_scan(pipeline.start_scan([0]))), pipeline
        return 0, pipeline

    columns = dict.fromkeys(["x0", "x1", "label"], np.zeros(2**23))
    source = build_source(write_batches(tmp_path / "a.arrow", columns, 2**23, compression="zstd"))
    error = scan_batch(4 * 10**8)[1].get_states()[0].failure.error
    assert "for a batch of rows" in str(error) and "--memory-limit" in str(error)
    assert scan_batch(error.required_memory_limit)[0] == 2**23
