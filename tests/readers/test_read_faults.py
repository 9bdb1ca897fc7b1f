"""Under read faults, each concurrent model equals an independent solver's on the intact rows, or has no result."""

import math
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

from detnewton.cache import loads as loads_module
from detnewton.cache.pipeline import ColumnKey, ScanAbortedError
from detnewton.cache.scans import MemoryPolicy
from detnewton.datasets import fingerprint
from detnewton.datasets.fingerprint_cache import FingerprintCache, FingerprintRequest
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.loading.feature_names import find_feature_names
from detnewton.nodes.worker.profiler import Profiler
from detnewton.readers.content_formats import resolve_part_formats
from detnewton.readers.names import FileFormat
from detnewton.readers.parquet import byte_ranges
from detnewton.readers.stores import downloads
from testing.waiting import wait_until
from tests.readers.faulty_store import FEATURE_NAMES, LABEL_NAMES, FaultyStore, Retrain, Worker

MAX_GAP = 1e-12
TIMEOUT_SECONDS = 60


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    """A model then reads and verifies little beyond its own columns."""
    monkeypatch.setattr(fingerprint, "_BLOCK_BYTES", 2**15)
    monkeypatch.setattr(downloads, "_SMALL_GAP_BYTES", 0)
    monkeypatch.setattr(downloads, "_GAP_SHARE", 0)
    byte_ranges._footer_sizes.clear()


@pytest.fixture
def executor():
    """A retrain that hangs fails its test at `TIMEOUT_SECONDS`."""
    yield (pool := ThreadPoolExecutor(8))
    pool.shutdown(wait=False)


@pytest.mark.parametrize("seed", range(40))
def test_concurrent_models_have_the_optimum_of_the_intact_rows_or_no_result(executor, caplog, seed):
    generator = random.Random(seed)
    store = FaultyStore(2, generator.choice(["none", "none", "zstd"]))
    worker = Worker(store, generator.choice([10**9, 10**9, 12 * 10**6]))
    fingerprint_kind = generator.choice(["paged", "paged", "paged", "sequential", None])
    # Without hashes, nothing can detect corrupt bytes that decode.
    kinds, is_permanent = ["error", *["corruption"] * 4 * bool(fingerprint_kind)], generator.random() < 0.3
    faulty_files = generator.sample(range(2), 2)

    def add_fault():
        name, count = generator.choice([*FEATURE_NAMES, *LABEL_NAMES, "footer"]), math.inf if is_permanent else 1
        store.add_fault(generator.choice(kinds), name, count, faulty_files.pop(), generator.randrange(2))

    def start_retrain(slot):
        names = FEATURE_NAMES[: generator.choice([4, 7, 8, 8])]
        age, priority = generator.randrange(2), generator.randrange(2)
        retrain = Retrain(worker, slot, names, generator.choice(LABEL_NAMES), fingerprint_kind, age, priority)
        if generator.random() < 0.4:
            retrain.preload_splits()
            if worker.pipeline.memory_limit == 10**9 and generator.random() < 0.7:
                retrain.wait_for_loads()
        return retrain

    for phase in range(2):
        if phase or generator.random() < 0.6:
            add_fault()
        retrains = [start_retrain(f"model-{phase}-{index}") for index in range(generator.randint(1, 3))]
        cancelled = start_retrain(f"cancelled-{phase}") if generator.random() < 0.5 else None
        if cancelled:
            worker.pipeline.set_policy(MemoryPolicy.HOLD, slot=cancelled.slot)
            cancelled.allocate_splits()
        futures = [executor.submit(retrain.fit_model) for retrain in retrains]
        if cancelled:
            worker.pipeline.close_slot(cancelled.slot)

        for retrain, future in zip(retrains, futures, strict=True):
            gap = future.result(TIMEOUT_SECONDS)
            assert is_permanent if gap is None else gap <= MAX_GAP, (retrain.slot, gap, retrain.failures)
    assert "exceeding memory_limit" not in caplog.text


def test_model_takes_no_column_from_a_preload_of_a_corrupt_copy():
    worker = Worker(FaultyStore())
    worker.store.add_fault("corruption", "x0", math.inf)
    retrains = []
    for label in LABEL_NAMES:
        retrains.append(retrain := Retrain(worker, label, label=label))
        retrain.preload_splits()
        retrain.wait_for_loads()

    assert [retrain.fit_model() for retrain in reversed(retrains)] == [None, None]


def test_retry_takes_no_column_that_failed_verification():
    worker = Worker(FaultyStore())
    assert Retrain(worker, "narrow", FEATURE_NAMES[:7]).fit_model() <= MAX_GAP
    fault = worker.store.add_fault("corruption", "x7")

    assert Retrain(worker, "wide", label="converted").fit_model() <= MAX_GAP and not fault.count


def test_corrupt_response_reaches_no_model_that_has_the_snapshot_at_another_age():
    worker = Worker(FaultyStore())
    fault = worker.store.add_fault("corruption", "x0")
    retrains = [Retrain(worker, label, label=label, age=age) for age, label in enumerate(LABEL_NAMES)]
    with worker.pipeline.start_scans_together():
        for retrain in retrains:
            retrain.allocate_splits()
    retrains[0].wait_for_loads()

    assert max(retrain.fit_model() for retrain in reversed(retrains)) <= MAX_GAP and not fault.count


def test_verified_tiles_serve_a_second_model():
    worker = Worker(FaultyStore())
    assert Retrain(worker, "first").fit_model() <= MAX_GAP
    byte_count = worker.pipeline.read_byte_count

    assert Retrain(worker, "second", FEATURE_NAMES[2:], "converted").fit_model() <= MAX_GAP
    assert worker.pipeline.read_byte_count < 1.3 * byte_count


@pytest.mark.parametrize("kind", ["error", "hang"])
@pytest.mark.parametrize("fingerprint_kind", ["paged", None])
def test_unreadable_column_stops_only_the_model_that_uses_it(executor, monkeypatch, kind, fingerprint_kind):
    monkeypatch.setattr(loads_module, "_STALL_TIMEOUT_SECONDS", 0.5)
    worker = Worker(FaultyStore())
    fault = worker.store.add_fault(kind, "x6", math.inf)
    healthy = Retrain(worker, "healthy", FEATURE_NAMES[:4], fingerprint_kind=fingerprint_kind)
    affected = Retrain(worker, "affected", (*FEATURE_NAMES[:4], "x6"), fingerprint_kind=fingerprint_kind)
    try:
        affected.allocate_splits()
        healthy.allocate_splits()
        healthy.wait_for_loads()
        assert not worker.pipeline.get_states("healthy")[0].failure
        assert executor.submit(healthy.fit_model).result(TIMEOUT_SECONDS) <= MAX_GAP
        assert not worker.pipeline.get_states("affected")[0].summary
    finally:
        fault.release.set()


@pytest.mark.parametrize("fingerprint_kind", ["paged", "sequential", None])
@pytest.mark.parametrize("name", ["x1", "footer"])
def test_response_that_cannot_be_decoded_is_read_again(fingerprint_kind, name):
    worker = Worker(FaultyStore(compression="zstd"))
    fault = worker.store.add_fault("corruption", name)

    assert Retrain(worker, "model", fingerprint_kind=fingerprint_kind).fit_model() <= MAX_GAP and not fault.count


@pytest.mark.parametrize("fingerprint_kind", ["paged", None])
def test_response_that_cannot_be_profiled_is_read_again(fingerprint_kind):
    worker = Worker(FaultyStore(compression="zstd"))
    fault = worker.store.add_fault("corruption", "x1")
    profiler = Profiler("worker", DataSettings(missing="mean"), worker.pipeline)
    sources = Retrain(worker, "model", fingerprint_kind=fingerprint_kind).build_sources(is_preload=False)
    profiler.set_splits(dict(enumerate(sources)), list(FEATURE_NAMES))

    result = profiler.create_part(1, [0], False)()

    failure = profiler.get_progress()[0].failure
    assert not fault.count and (result.splits == [0] or not failure.is_input_error)


def test_corrupt_response_that_decodes_is_compared_with_a_sequential_fingerprint():
    worker = Worker(FaultyStore())
    assert Retrain(worker, "narrow", FEATURE_NAMES[:4], fingerprint_kind="sequential").fit_model() <= MAX_GAP
    fault = worker.store.add_fault("corruption", "x1")

    assert Retrain(worker, "wide", fingerprint_kind="sequential").fit_model() <= MAX_GAP and not fault.count


@pytest.mark.parametrize("fingerprint_kind", ["paged", None])
def test_file_that_never_decodes_is_invalid(fingerprint_kind):
    worker = Worker(FaultyStore(compression="zstd"))
    worker.store.add_fault("corruption", "footer", math.inf)
    retrain = Retrain(worker, "model", fingerprint_kind=fingerprint_kind)

    assert retrain.fit_model() is None and isinstance(retrain.failures[-1], InputError)


@pytest.mark.parametrize("fingerprint_kind", ["paged", "sequential"])
@pytest.mark.parametrize("is_corrupt", [False, True])
def test_pilot_takes_the_chunks_of_an_unfinished_load_only_if_they_are_intact(fingerprint_kind, is_corrupt):
    """The split's first chunk fits in memory, and its second does not."""
    worker = Worker(FaultyStore(), 3 * 10**6)
    retrain = Retrain(worker, "model", fingerprint_kind=fingerprint_kind)
    retrain.build_sources(is_preload=False)[0].verify_whole_files()
    fault = worker.store.add_fault("corruption", "x0", int(is_corrupt))
    worker.pipeline.set_policy(MemoryPolicy.HOLD, slot="model")
    retrain.allocate_splits()
    wait_until(lambda: worker.pipeline.get_states("model")[0].needs_memory)

    scan = worker.pipeline.start_scan((), slot="model")
    row_counts = [rows.row_count for _, _, rows in worker.pipeline.read_resident_chunks(scan)]
    worker.pipeline.stop_scan(scan)

    assert not fault.count and not worker.pipeline.get_states("model")[0].summary
    assert bool(row_counts) != is_corrupt


def test_corrupt_response_that_decodes_is_detected_with_a_sequential_fingerprint():
    worker = Worker(FaultyStore())
    assert Retrain(worker, "narrow", FEATURE_NAMES[:4], fingerprint_kind="sequential").fit_model() <= MAX_GAP
    fault = worker.store.add_fault("corruption", "x1")

    assert Retrain(worker, "wide", fingerprint_kind="sequential").fit_model() <= MAX_GAP and not fault.count


def test_corrupt_response_for_a_sequential_fingerprint_is_read_again():
    worker = Worker(FaultyStore())
    fault = worker.store.add_fault("corruption", "label")

    assert Retrain(worker, "model", fingerprint_kind="sequential").fit_model() <= MAX_GAP and not fault.count


@pytest.mark.parametrize("name", ["x1", "footer"])
def test_background_hash_is_not_that_of_a_corrupt_response(name):
    store, cache = FaultyStore(), FingerprintCache()
    ((path, file),) = store.files.items()
    fault, requests = store.add_fault("corruption", name), [FingerprintRequest(file)]

    wait_until(lambda: cache.poll_results(requests)[0])

    assert cache.poll_results(requests)[0].fingerprint == store.hashes[path].fingerprint and not fault.count


def test_reported_hash_is_not_that_of_a_corrupt_preload():
    worker = Worker(FaultyStore())
    ((path, file),) = worker.store.files.items()
    fault, requests = worker.store.add_fault("corruption", "x1"), [FingerprintRequest(file)]
    retrain = Retrain(worker, "model")
    (source,) = retrain.build_sources(is_preload=True)
    (hashed_file,) = source.start_reading().files
    list(hashed_file.read_blocks(0, file.size))
    source.verify_reads(lambda: None)

    wait_until(lambda: worker.fingerprints.poll_results(requests)[0])

    assert worker.fingerprints.poll_results(requests)[0].fingerprint == worker.store.hashes[path].fingerprint
    assert not fault.count


def test_schema_is_read_again_after_a_corrupt_footer():
    store = FaultyStore()
    fault = store.add_fault("corruption", "footer")

    names, *_ = find_feature_names(list(store.files.values()), DataSettings(exclude=("converted",)))

    assert names == list(FEATURE_NAMES) and not fault.count


def test_corrupt_magic_number_does_not_make_a_part_text():
    store = FaultyStore()
    fault, (file,) = store.add_fault("corruption", "magic"), store.files.values()

    assert resolve_part_formats({"part-0": file})["part-0"].format is FileFormat.PARQUET and not fault.count


def test_repeated_read_of_a_segment_column_is_compared():
    """The rows exceed the memory, so the second scan reads the first row group again."""
    worker = Worker(FaultyStore(), 3 * 10**6)
    (source,) = Retrain(worker, "model").build_sources(is_preload=False)
    settings = DataSettings(features=FEATURE_NAMES[:7], segments=("converted",))
    worker.pipeline.allocate_splits({0: source}, ColumnKey(settings, FEATURE_NAMES[:7]), ["hour"], "model")

    def count_conversions(item):
        (column,) = item[2].slices[0].segment_columns
        return sum(np.count_nonzero(column.codes == code) for code, name in enumerate(column.names) if "1" in name)

    def scan_split():
        return sum(map(count_conversions, worker.pipeline.read_scan(worker.pipeline.start_scan([0], slot="model"))))

    assert scan_split() == sum(table["converted"].to_numpy().sum() for table in worker.store.tables.values())
    # Any one of that row group's chunks may still be in memory, so two are corrupted.
    faults = [worker.store.add_fault("corruption", "converted", quarter=quarter) for quarter in (1, 3)]
    with suppress(ScanAbortedError):
        scan_split()
    assert not any(fault.count for fault in faults)
    assert "changed since they were first read" in str(worker.pipeline.get_states("model")[0].failure)
