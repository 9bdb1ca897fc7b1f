"""A chunk that exceeds the cache's limit by itself."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from detnewton.cache import pipeline as pipeline_module
from detnewton.cache.pipeline import SplitPipeline
from tests.readers.id_windows import allocate_window, scan_window, write_hour


@pytest.mark.parametrize("slot", ["dense", "all-ids"])
def test_chunk_above_the_limit_waits_for_no_timeout(tmp_path, monkeypatch, caplog, slot):
    monkeypatch.setattr(pipeline_module, "_DEADLOCK_TIMEOUT_SECONDS", 60)
    hours, pipeline = [write_hour(tmp_path, 0, 10)], SplitPipeline(10**7, 2, lambda: None)
    indices, executor = allocate_window(pipeline, slot, hours), ThreadPoolExecutor(1)
    pipeline._cache.memory_limit = 10_000

    future = executor.submit(scan_window, pipeline, slot, indices)
    executor.shutdown(wait=False)

    assert sum(future.result(timeout=30)) == hours[0][1]
    assert "exceeding memory_limit" in caplog.text
