"""Under read faults, each concurrent model equals an independent solver's on the intact rows, or has no result."""

import math
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from detnewton.cache import pipeline as pipeline_module
from detnewton.cache.scans import MemoryPolicy
from detnewton.datasets import fingerprint
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.nodes.worker.profiler import Profiler
from detnewton.readers.parquet import byte_ranges
from detnewton.readers.stores import downloads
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
    monkeypatch.setattr(pipeline_module, "_STALL_TIMEOUT_SECONDS", 0.5)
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
