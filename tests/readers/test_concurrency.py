"""The number of retrains that a worker's memory holds at once."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from detnewton.cache.pipeline import SplitPipeline
from detnewton.cache.split_cache import SplitCache
from tests.readers.id_windows import FILE_COUNT, MODELS, count_clicks, write_hour

MODEL_COUNT = 40


def open_slots(pipeline, hours, **options):
    """`hours` has each slot's sources. Return a scan for each."""
    with pipeline.start_scans_together():
        for slot, sources in hours.items():
            pipeline.open_slot(slot, 0, snapshots := [sources[0].snapshot], MODELS["dense"], lambda: None)
            pipeline.allocate_splits(dict(enumerate(sources)), MODELS["dense"], snapshots, slot, **options)
        return [pipeline.start_scan(range(FILE_COUNT), slot=slot) for slot in hours]


def read_scans(pipeline, scans):
    with ThreadPoolExecutor(len(scans)) as executor:
        list(executor.map(lambda scan: list(map(count_clicks, pipeline.read_scan(scan))), scans))


def count_repeated_loads(hours, memory_limit, loaded_chunks):
    """Return the chunks that two further rounds load, and the estimate after round 1."""
    pipeline = SplitPipeline(memory_limit, 1, lambda: None)
    read_scans(pipeline, open_slots(pipeline, hours))
    estimate = min(pipeline.estimate_retrain_counts().values())
    loaded_chunks.clear()
    for _ in range(2):
        read_scans(pipeline, [pipeline.start_scan(range(FILE_COUNT), slot=slot) for slot in hours])
    return len(loaded_chunks), estimate


@pytest.fixture
def loaded_chunks(monkeypatch):
    indices, add_chunk = [], SplitCache.add_chunk
    monkeypatch.setattr(SplitCache, "add_chunk", lambda *call: indices.append(call[2]) or add_chunk(*call))
    return indices


@pytest.mark.parametrize("shares_files", [True, False])
def test_as_many_models_as_estimated_load_their_rows_once(tmp_path, loaded_chunks, shares_files):
    sources = [write_hour(tmp_path, hour, 10)[0] for hour in range(1 if shares_files else MODEL_COUNT)]
    hours = {f"model-{index}": sources[index % len(sources)] for index in range(MODEL_COUNT)}
    load_count, estimate = count_repeated_loads(hours, 6 * 10**6, loaded_chunks)
    assert load_count > 0 and 4 <= estimate < MODEL_COUNT

    assert count_repeated_loads(dict(list(hours.items())[: int(0.9 * estimate)]), 6 * 10**6, loaded_chunks)[0] == 0


def test_models_that_fit_are_not_limited(tmp_path, loaded_chunks):
    hours = dict.fromkeys(map("model-{}".format, range(MODEL_COUNT)), write_hour(tmp_path, 0, 10)[0])
    load_count, estimate = count_repeated_loads(hours, 10**8, loaded_chunks)
    assert load_count == 0 and estimate > 2 * MODEL_COUNT


@pytest.mark.parametrize(("vector_byte_count", "expected"), [(10**8, 3), (2 * 10**8, 1), (4 * 10**8, 1)])
def test_id_vectors_limit_the_count(tmp_path, vector_byte_count, expected):
    """Each model takes twice its vectors, and all of them up to 3/4 of the limit."""
    pipeline, hours = SplitPipeline(10**9, 1, lambda: None), dict.fromkeys("abcd", write_hour(tmp_path, 0, 10)[0])
    read_scans(pipeline, open_slots(pipeline, hours, vector_byte_count=vector_byte_count))
    assert pipeline.estimate_retrain_counts() == dict.fromkeys("abcd", expected)


@pytest.mark.parametrize(("large_count", "expected"), [(1, 0), (2, 1)])
def test_small_retrain_has_no_limit_beside_any_large_ones(tmp_path, large_count, expected):
    pipeline, (sources, _) = SplitPipeline(10**9, 1, lambda: None), write_hour(tmp_path, 0, 10)
    large_slots = dict.fromkeys("ab"[:large_count], sources)
    read_scans(pipeline, open_slots(pipeline, large_slots, vector_byte_count=4 * 10**8))
    read_scans(pipeline, open_slots(pipeline, {"small": sources}))
    assert pipeline.estimate_retrain_counts() == dict.fromkeys(large_slots, expected)


def test_small_matrices_fit_beside_a_model_that_exceeds_its_share(tmp_path):
    """The rows of slot `narrow` exceed 1/16 of the limit."""
    pipeline = SplitPipeline(4 * 10**6, 1, lambda: None)
    for hour, (slot, byte_count) in enumerate([("large", 18 * 10**5), ("narrow", 1000)]):
        hours = {slot: write_hour(tmp_path, hour, 10)[0]}
        read_scans(pipeline, open_slots(pipeline, hours, vector_byte_count=byte_count))
    assert pipeline.estimate_retrain_counts() == {"large": 2, "narrow": 2}
