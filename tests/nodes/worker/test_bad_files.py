"""A worker's profiles fit in messages, and its hung files do not block the others."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd
import pytest

from detnewton.cache import loads as loads_module
from detnewton.cache import pipeline as pipeline_module
from detnewton.cache import split_loader as loader_module
from detnewton.cache.pipeline import SplitPipeline
from detnewton.datasets import fingerprint_cache
from detnewton.datasets.fingerprint import FileHashes
from detnewton.datasets.fingerprint_cache import FingerprintCache, FingerprintRequest
from detnewton.formats.codec import encode_value
from detnewton.formats.settings import DataSettings
from detnewton.loading.profiling import profile_split
from detnewton.nodes.worker import profiler as profiler_module
from detnewton.nodes.worker.profiler import Profiler
from detnewton.readers.stores.data_file import DataFile
from testing.pipelines import start_pipeline, write_sources
from testing.shards import build_columns
from testing.split_sources import COLUMNS, build_source, scan_sources, write_batches
from testing.waiting import wait_until
from tests.nodes.worker.profilers import FREQUENT_PAGE, create_profiler


@pytest.mark.parametrize("max_byte_count", [50_000, 400_000], ids=["below one profile", "above one profile"])
def test_profiles_are_divided_among_bounded_parts(tmp_path, monkeypatch, max_byte_count):
    monkeypatch.setattr(profiler_module, "MAX_PROFILE_BYTES", max_byte_count, raising=False)
    profiler, profiles = create_profiler(tmp_path, 8), {}
    for number in range(8):
        result = profiler.create_part(number, sorted(set(range(8)) - profiles.keys()), number > 0)()
        assert len(encode_value(result.profiles)) <= 2 * max_byte_count
        assert result.splits == list(result.profiles)
        counts = (profile.category_counts.get("page", {}) for profile in result.profiles.values())
        assert sum(item.get(FREQUENT_PAGE, 0) for item in counts) == 100 * len(result.splits)
        profiles |= result.profiles
    assert [profiles[index].size.row_count for index in range(8)] == [1000] * 8


def test_hung_files_do_not_block_the_other_profiles(tmp_path, monkeypatch):
    is_released, profile_split = threading.Event(), profiler_module.profile_split

    def profile_after_release(file, *arguments):
        if file.path.endswith(("000.parquet", "001.parquet")):
            is_released.wait()
        return profile_split(file, *arguments)

    monkeypatch.setattr(profiler_module, "profile_split", profile_after_release)
    monkeypatch.setattr(profiler_module, "_STALL_TIMEOUT_SECONDS", 0.05, raising=False)
    profiler = create_profiler(tmp_path, 5, thread_count=1)
    with ThreadPoolExecutor() as executor:
        try:
            future = executor.submit(profiler.create_part(0, list(range(5)), False))
            wait_until(lambda: sum(item.completed_share == 1 for item in profiler.get_progress().values()) == 3)
            assert all(profiler.shrink_part(0, index) for index in (0, 1))
            assert future.result(30).splits == [2, 3, 4]
        finally:
            is_released.set()
    assert profiler.create_part(1, [0, 1], True)().splits == [0, 1]


def test_hung_files_do_not_block_the_other_loads(tmp_path, monkeypatch, reads):
    monkeypatch.setattr(loads_module, "_STALL_TIMEOUT_SECONDS", 0.05)
    for index in range(4):
        reads.stall_file(f"part-{index:03}")
    pipeline = start_pipeline(write_sources(tmp_path, [100] * 6))
    wait_until(lambda: [index for index, state in pipeline.get_states().items() if state.summary] == [4, 5])


@pytest.mark.parametrize(
    ("hung_count", "options"),
    [
        (100, {}),
        pytest.param(
            260,
            {"timeout_seconds": 3},
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="256 files hang after a probe's read"),
        ),
    ],
)
def test_many_hung_files_do_not_block_the_other_fingerprints(tmp_path, monkeypatch, hung_count, options):
    files = [source.files[0] for source in write_sources(tmp_path, [10] * (hung_count + 2)).values()]
    is_released, cache = threading.Event(), FingerprintCache()

    def compute_after_release(file, _report_progress):
        if file in files[:hung_count]:
            is_released.wait()
        return FileHashes(file.path, "", "")

    def list_fingerprints():
        results = cache.poll_results([FingerprintRequest(file) for file in files])
        return [result.fingerprint for result in results if result and result.fingerprint]

    monkeypatch.setattr(fingerprint_cache, "hash_file", compute_after_release)
    monkeypatch.setattr(fingerprint_cache, "HANG_TIMEOUT_SECONDS", 0.05)
    try:
        wait_until(lambda: list_fingerprints() == [file.path for file in files[hung_count:]], **options)
    finally:
        is_released.set()
    wait_until(lambda: len(list_fingerprints()) == len(files))


HANG_CASES = pytest.mark.parametrize(("hung_count", "hangs_at_start"), [(2, False), (6, True)])


def stall_files(monkeypatch, reads, hung_count, hangs_at_start):
    """Each read of a split reserves the largest share of `memory_limit`. Return the gates of the hung files."""
    read_blocks = DataFile.read_blocks

    def read_controlled_blocks(file, start, stop):
        reads.intercept_read(Path(file.path).stem)
        return read_blocks(file, start, stop)

    if hangs_at_start:
        monkeypatch.setattr(DataFile, "read_blocks", read_controlled_blocks)
    for module, name in ((pipeline_module, "estimate_parser_bytes"), (profiler_module, "estimate_profile_bytes")):
        monkeypatch.setattr(module, name, lambda *_: 10**12)
    for module in loads_module, profiler_module:
        monkeypatch.setattr(module, "_STALL_TIMEOUT_SECONDS", 0.05)
    return [reads.stall_file(f"part-{index:03}") for index in range(hung_count)]


@HANG_CASES
def test_buffers_of_hung_files_do_not_block_the_other_loads(tmp_path, monkeypatch, reads, hung_count, hangs_at_start):
    def list_loaded_splits():
        return [index for index, state in pipeline.get_states().items() if state.summary]

    sources = write_sources(tmp_path, [100] * 8)
    gates = stall_files(monkeypatch, reads, hung_count, hangs_at_start)
    pipeline = start_pipeline(sources)
    wait_until(lambda: list_loaded_splits() == list(range(hung_count, 8)))
    for gate in gates:
        gate.set()
    wait_until(lambda: list_loaded_splits() == list(range(8)))


def test_load_that_has_given_up_its_buffers_probes_its_file(tmp_path, monkeypatch, reads):
    """It stalls in its checks, and then sees no other reader. Without a probe, several such loads can all hang."""
    check_batch_bytes, gate, probes = loader_module.check_batch_bytes, threading.Event(), []

    def check_slowly(*arguments, **options):
        gate.wait(60)
        return check_batch_bytes(*arguments, **options)

    stall_files(monkeypatch, reads, 0, hangs_at_start=False)
    monkeypatch.setattr(loader_module, "check_batch_bytes", check_slowly)
    monkeypatch.setattr(loader_module, "probe_split", lambda *arguments: probes.append(arguments))
    pipeline = start_pipeline(write_sources(tmp_path, [100]))
    wait_until(
        lambda: pipeline.get_states() and any(load.has_released_parser_bytes for load in [*pipeline._state.loads])
    )
    gate.set()
    wait_until(lambda: pipeline.get_states()[0].summary)
    assert probes


@HANG_CASES
def test_buffers_of_hung_files_do_not_block_the_other_profiles(
    tmp_path, monkeypatch, reads, hung_count, hangs_at_start
):
    def profile_controlled_split(file, *arguments):
        reads.intercept_read(Path(file.path).stem)
        return profile_split(file, *arguments)

    def count_profiles():
        return sum(item.completed_share == 1 for item in profiler.get_progress().values())

    profiler, profile_split = create_profiler(tmp_path, 8), profiler_module.profile_split
    monkeypatch.setattr(profiler_module, "profile_split", profile_controlled_split)
    gates = stall_files(monkeypatch, reads, hung_count, hangs_at_start)
    with ThreadPoolExecutor() as executor:
        try:
            future = executor.submit(profiler.create_part(0, list(range(8)), False))
            wait_until(lambda: count_profiles() == 8 - hung_count)
        finally:
            for gate in gates:
                gate.set()
        assert future.result(30).splits == list(range(8))


@pytest.mark.parametrize("is_profiled", [False, True], ids=["loads", "profiles"])
@pytest.mark.parametrize("suffix", ["arrow", "csv", "parquet"])
@pytest.mark.parametrize("hung_position", [0.1, 1.0])
def test_buffers_of_many_files_that_hang_midway_do_not_block_the_other_files(
    tmp_path, monkeypatch, reads, is_profiled, suffix, hung_position
):
    """Whoever reads the byte at `hung_position` of one of the first six files blocks, with or without a parser."""
    read_blocks = DataFile.read_blocks

    def read_controlled_blocks(file, start, stop):
        if start <= int(hung_position * (file.size - 1)) < stop:
            reads.intercept_read(Path(file.path).stem)
        return read_blocks(file, start, stop)

    def profile_controlled_split(file, *arguments):
        reads.intercept_read(Path(file.path).stem)
        return profile_split(file, *arguments)

    def list_finished_splits():
        if is_profiled:
            return [index for index, item in profiler.get_progress().items() if item.completed_share == 1]
        return [index for index, state in pipeline.get_states().items() if state.summary]

    sources = {}
    for index in range(8):
        path, columns = tmp_path / f"part-{index:03}.{suffix}", build_columns(100, 2)
        if suffix == "arrow":
            write_batches(path, columns, 50)
        else:
            getattr(pd.DataFrame(columns), f"to_{suffix}")(path, index=False)
        sources[index] = build_source(path)
    monkeypatch.setattr(DataFile, "read_blocks", read_controlled_blocks)
    monkeypatch.setattr(profiler_module, "profile_split", profile_controlled_split)
    gates = stall_files(monkeypatch, reads, 6, hangs_at_start=False)
    pipeline = SplitPipeline(10**9, 2, lambda: None)
    profiler = Profiler("worker", DataSettings(missing="indicator"), pipeline)
    with ThreadPoolExecutor() as executor:
        try:
            if is_profiled:
                profiler.set_splits(sources, ["x0"])
                executor.submit(profiler.create_part(0, list(sources), False))
            else:
                pipeline.allocate_splits(sources, COLUMNS, ["hour"])
            wait_until(lambda: list_finished_splits() == [6, 7])
        finally:
            for gate in gates:
                gate.set()
        wait_until(lambda: list_finished_splits() == list(sources))


def test_large_batch_waits_for_one_of_a_lower_priority(tmp_path, reads):
    paths = [write_batches(tmp_path / f"{seed}.arrow", build_columns(100_000, 50, seed), 100_000) for seed in range(2)]
    sources, pipeline = dict(enumerate(map(build_source, paths))), SplitPipeline(40 * 10**6, 2, lambda: None)
    gate = reads.stall_file("0")
    pipeline.allocate_splits({0: sources[0]}, COLUMNS, ["hour"])
    wait_until(lambda: reads.counts["0"])
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    scan = pipeline.start_scan([1])

    assert [load.owner.index for load in pipeline._state.loads] == [0]
    gate.set()
    assert sum(rows.row_count for _, _, rows in pipeline.read_scan(scan)) == 100_000


def test_loads_evict_rows_for_the_buffers_of_a_hung_profile(tmp_path, caplog):
    """The rows fit in the limit only without those buffers."""
    paths = [write_batches(tmp_path / f"{seed}.arrow", build_columns(40_000, 2, seed), 10_000) for seed in range(10)]
    pipeline = SplitPipeline(40 * 10**6, 2, lambda: None)
    with pipeline.reserve_buffers(22 * 10**6):
        assert scan_sources(pipeline, list(map(build_source, paths))) == 400_000
    assert "exceeding memory_limit" not in caplog.text
