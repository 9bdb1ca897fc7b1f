"""One budget holds rows, id dictionaries and buffers, and no reader waits for a load while it holds their memory."""

import gc
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cache import pipeline as pipeline_module
from detnewton.cache.pipeline import ColumnKey, SplitPipeline, SplitSource
from detnewton.cache.split_cache import CachedSplit, SplitCache
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.objective.id_fields import plan_encoding
from detnewton.readers.errors import DataUnavailableError
from testing.waiting import wait_until

ID_NAMES, FEATURE_NAMES = ("id0", "id1", "id2", "id3"), ("x0", "x1", "x2", "x3")
ROW_COUNT, FILE_COUNT = 2000, 3
TIMEOUT_SECONDS = 60


def build_columns(feature_names, id_names=()):
    settings = DataSettings(features=(*feature_names, *id_names), ids=id_names)
    names, encoding = plan_encoding([*feature_names, *id_names], settings, None)
    return ColumnKey(settings, tuple(names), encoding)


MODELS = {
    "all-ids": build_columns(FEATURE_NAMES, ID_NAMES),
    "one-id": build_columns(FEATURE_NAMES[:2], ID_NAMES[:1]),
    "dense": build_columns(FEATURE_NAMES[1:]),
}


@pytest.fixture
def executor():
    """A scan that hangs fails its test at `TIMEOUT_SECONDS`."""
    yield (pool := ThreadPoolExecutor(len(MODELS)))
    pool.shutdown(wait=False)


@pytest.fixture(autouse=True)
def disable_timeout_and_collector(monkeypatch):
    """Neither a deadlock timeout nor a garbage collection may be needed to free memory."""
    monkeypatch.setattr(pipeline_module, "_DEADLOCK_TIMEOUT_SECONDS", 10 * TIMEOUT_SECONDS)
    gc.disable()
    yield
    gc.enable()


def write_hour(directory, hour, id_count):
    """Return the hour's sources, and its click count."""
    (directory := directory / f"hour-{hour}").mkdir()
    generator, click_count = np.random.default_rng(hour), 0
    for index in range(FILE_COUNT):
        columns = {name: generator.random(ROW_COUNT, np.float32) for name in FEATURE_NAMES}
        columns |= {name: generator.integers(id_count, size=ROW_COUNT) for name in ID_NAMES}
        labels = generator.integers(2, size=ROW_COUNT)
        click_count += int(labels.sum())
        pq.write_table(pa.table(columns | {"label": labels}), directory / f"part-{index}.parquet")
    files = find_files(str(directory))
    entries = [FileEntry(0, "shard", file.path.rpartition("/")[2], file.size, True) for file in files]
    pairs = zip(entries, files, strict=True)
    return [SplitSource(Split(entry), (file,), directory.name, 0, False) for entry, file in pairs], click_count


def allocate_window(pipeline, slot, hours):
    """`hours` are results of `write_hour`, from the newest to the oldest. Return the splits' indices."""
    sources = [source._replace(age=age) for age, (items, _) in enumerate(hours) for source in items]
    snapshots = [items[0].snapshot for items, _ in hours]
    pipeline.open_slot(slot, 0, snapshots, MODELS[slot], lambda: None)
    pipeline.allocate_splits(dict(enumerate(sources)), MODELS[slot], snapshots, slot)
    return range(len(sources))


def count_clicks(item):
    return sum(round((part.block.labels * part.block.weights).sum()) for part in item[2].slices)


def scan_window(pipeline, slot, indices):
    """Return the click count of each batch. An id model keeps its chunks for as long as the pipeline allows."""
    scan = pipeline.start_scan(indices, slot=slot)
    if not MODELS[slot].encoding:
        return list(map(count_clicks, pipeline.read_scan(scan)))
    batch, counts = [], []
    for item in pipeline.read_scan_in_batches(scan):
        if item is None:
            counts.append(sum(map(count_clicks, batch)))
            batch.clear()
        else:
            batch.append(item)
    return counts


def release_all_splits(pipeline):
    for slot in MODELS:
        pipeline.close_slot(slot)
    pipeline.open_slot("other", 0, [], None, lambda: None)
    pipeline.allocate_splits({}, MODELS["dense"], [], "other")
    wait_until(lambda: not pipeline._loads)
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
    wait_until(lambda: not pipeline._loads)
    for split in pipeline._splits:
        pipeline._cache.forget_split(split.cached)
    del split
    pipeline.allocate_splits({}, MODELS["dense"], ["hour-0"], "dense")
    wait_until(lambda: pipeline._cache.used_byte_count == 0)


def test_load_fails_instead_of_exceeding_the_limit_and_succeeds_once_memory_is_free(tmp_path, monkeypatch):
    monkeypatch.setattr(pipeline_module, "_DEADLOCK_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(pipeline_module, "_MEMORY_TIMEOUT_SECONDS", 0.05)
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
    wait_until(lambda: not pipeline._loads)
    list_holders = CachedSplit.list_holders
    monkeypatch.setattr(CachedSplit, "list_holders", lambda *call: indices.append(call[1]) or list_holders(*call))

    with pipeline._condition:
        assert pipeline._evict_chunks(pipeline._splits, 1, lambda _: True) == 1

    assert len(indices) == FILE_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all models run at once, and evict each other's rows")
def test_models_that_fit_only_in_groups_load_their_rows_once(tmp_path, monkeypatch):
    def run_rounds(scan):
        slot = scan.allocation.slot
        for _ in range(4):
            list(map(count_clicks, pipeline.read_scan(scan)))
            scan = pipeline.start_scan(range(FILE_COUNT), slot=slot)
        pipeline.stop_scan(scan)
        pipeline.close_slot(slot)

    (sources, _), model_count, indices = write_hour(tmp_path, 0, 10), 20, []
    add_chunk = SplitCache.add_chunk
    monkeypatch.setattr(SplitCache, "add_chunk", lambda *call: indices.append(call[2]) or add_chunk(*call))
    pipeline = SplitPipeline(4 * 10**6, 1, lambda: None)
    with ThreadPoolExecutor(model_count) as executor:
        list(executor.map(run_rounds, start_many_models(pipeline, sources, model_count)))

    assert len(indices) == model_count * len({*indices}) * FILE_COUNT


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
