"""One budget holds rows, id dictionaries and buffers, and no reader waits for a load while it holds their memory."""

import gc
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from detnewton.cache import admission as admission_module
from detnewton.cache.pipeline import SplitPipeline
from detnewton.cache.split_cache import CachedSplit
from detnewton.readers.errors import DataUnavailableError
from testing.waiting import wait_until
from tests.readers.id_windows import (
    FILE_COUNT,
    ID_NAMES,
    MODELS,
    ROW_COUNT,
    allocate_window,
    scan_window,
    write_hour,
)

TIMEOUT_SECONDS = 60


@pytest.fixture
def executor():
    """A scan that hangs fails its test at `TIMEOUT_SECONDS`."""
    yield (pool := ThreadPoolExecutor(len(MODELS)))
    pool.shutdown(wait=False)


@pytest.fixture(autouse=True)
def disable_timeout_and_collector(monkeypatch):
    """Neither a deadlock timeout nor a garbage collection may be needed to free memory."""
    monkeypatch.setattr(admission_module, "DEADLOCK_TIMEOUT_SECONDS", 10 * TIMEOUT_SECONDS)
    gc.disable()
    yield
    gc.enable()


def release_all_splits(pipeline):
    for slot in MODELS:
        pipeline.close_slot(slot)
    pipeline.open_slot("other", 0, [], None, lambda: None)
    pipeline.allocate_splits({}, MODELS["dense"], [], "other")
    wait_until(lambda: not pipeline._state.loads)
    with pipeline._condition:
        pipeline._cache.evict_to_fit(pipeline.memory_limit + 1)


def test_rows_that_fit_are_one_batch(tmp_path, executor):
    hours, pipeline = [write_hour(tmp_path, hour, 100) for hour in range(4)], SplitPipeline(10**9, 2, lambda: None)
    future = executor.submit(scan_window, pipeline, "all-ids", allocate_window(pipeline, "all-ids", hours))
    assert future.result(TIMEOUT_SECONDS) == [sum(count for _, count in hours)]


@pytest.mark.parametrize("id_count", [10, 10**9])
def test_id_window_beyond_memory_is_scanned_in_batches_within_the_limit(tmp_path, executor, used_byte_counts, id_count):
    """With distinct ids, the dictionaries of the window take twice the limit. A load adds its ids afterwards."""
    hours, memory_limit = [write_hour(tmp_path, hour, id_count) for hour in range(12)], 4 * 10**6
    pipeline = SplitPipeline(memory_limit, 1, lambda: None)
    indices = allocate_window(pipeline, "all-ids", hours)
    for _ in range(3):
        counts = executor.submit(scan_window, pipeline, "all-ids", indices).result(TIMEOUT_SECONDS)
        assert sum(counts) == sum(count for _, count in hours) and len(counts) > 1
    assert max(used_byte_counts) <= memory_limit + 2 * 44 * len(ID_NAMES) * np.clip(id_count, 256, ROW_COUNT)


def test_replaced_splits_free_their_memory_at_once(tmp_path):
    hours, pipeline = [write_hour(tmp_path, 0, 10)], SplitPipeline(10**9, 2, lambda: None)
    scan_window(pipeline, "dense", allocate_window(pipeline, "dense", hours))
    wait_until(lambda: not pipeline._state.loads)
    for split in pipeline._state.splits:
        pipeline._cache.forget_split(split.cached)
    del split
    pipeline.allocate_splits({}, MODELS["dense"], ["hour-0"], "dense")
    wait_until(lambda: pipeline._cache.used_byte_count == 0)


def test_load_fails_instead_of_exceeding_the_limit_and_succeeds_once_memory_is_free(tmp_path, monkeypatch):
    monkeypatch.setattr(admission_module, "DEADLOCK_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(admission_module, "_MEMORY_TIMEOUT_SECONDS", 0.05)
    hours, pipeline = [write_hour(tmp_path, 0, 10)], SplitPipeline(10**7, 2, lambda: None)
    with pipeline.reserve_buffers(10**7):
        assert scan_window(pipeline, "dense", allocate_window(pipeline, "dense", hours)) == []
    errors = [state.failure.error for state in pipeline.get_states("dense").values()]
    assert all(type(error) is DataUnavailableError and "memory_limit=10000000" in str(error) for error in errors)

    pipeline.allocate_splits({}, MODELS["dense"], ["hour-0"], "dense")

    assert sum(scan_window(pipeline, "dense", allocate_window(pipeline, "dense", hours))) == hours[0][1]


def start_many_models(pipeline, sources, model_count):
    """Return a scan for each model. The models share their tiles, and each has its own labels and weights."""
    slots = [f"model-{index}" for index in range(model_count)]
    with pipeline.start_scans_together():
        for slot in slots:
            pipeline.open_slot(slot, 0, ["hour-0"], MODELS["dense"], lambda: None)
            pipeline.allocate_splits(dict(enumerate(sources)), MODELS["dense"], ["hour-0"], slot)
        return [pipeline.start_scan(range(len(sources)), slot=slot) for slot in slots]


def test_eviction_examines_the_holders_of_shared_tiles_once(tmp_path, monkeypatch):
    (sources, _), pipeline, indices = write_hour(tmp_path, 0, 10), SplitPipeline(10**9, 2, lambda: None), []
    for scan in start_many_models(pipeline, sources, 20)[1:]:
        list(pipeline.read_scan(scan))
    wait_until(lambda: not pipeline._state.loads)
    list_holders = CachedSplit.list_holders
    monkeypatch.setattr(CachedSplit, "list_holders", lambda *call: indices.append(call[1]) or list_holders(*call))

    with pipeline._condition:
        assert pipeline._state.evict_chunks(pipeline._state.splits, 1, lambda _: True) == 1

    assert len(indices) == FILE_COUNT


@pytest.mark.parametrize("seed", range(20))
def test_generated_hours_end_with_every_row_and_free_all_memory(tmp_path, executor, used_byte_counts, seed):
    def run_retrain(slot, hour):
        generator = random.Random(f"{seed} {slot} {hour}")
        window = hours[hour::-1][: generator.randint(1, 6)]
        indices = allocate_window(pipeline, slot, window)
        for _ in range(generator.randint(0, 2)):
            assert sum(scan_window(pipeline, slot, indices)) == sum(count for _, count in window)
        if generator.random() < 0.5:  # A cancellation.
            next(pipeline.read_scan_in_batches(scan := pipeline.start_scan(indices, slot=slot)))
            pipeline.stop_scan(scan)
        pipeline.close_slot(slot)

    generator = random.Random(seed)
    memory_limit, id_count = generator.choice([2, 4, 8]) * 10**6, generator.choice([10, 1000, 10**9])
    hours = [write_hour(tmp_path, hour, id_count) for hour in range(8)]
    pipeline = SplitPipeline(memory_limit, 1, lambda: None)
    for hour in range(len(hours)):
        slots = generator.sample(list(MODELS), generator.randint(1, len(MODELS)))
        for future in [executor.submit(run_retrain, slot, hour) for slot in slots]:
            future.result(TIMEOUT_SECONDS)
    release_all_splits(pipeline)

    assert max(used_byte_counts) <= memory_limit + 4 * 44 * len(ID_NAMES) * np.clip(id_count, 256, ROW_COUNT)
    wait_until(lambda: pipeline._cache.used_byte_count == 0)
