"""Hung system calls keep neither the memory nor the threads that a worker's healthy files need."""

import fcntl
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pandas as pd
import psutil
import pytest

from detnewton.cache import loads as loads_module
from detnewton.cache import pipeline as pipeline_module
from detnewton.cache import split_loader as loader_module
from detnewton.cache.pipeline import SplitPipeline
from detnewton.datasets import fingerprint_cache
from detnewton.datasets.fingerprint_cache import FingerprintCache, FingerprintRequest
from detnewton.formats.settings import DataSettings
from detnewton.nodes.worker import profiler as profiler_module
from detnewton.nodes.worker.profiler import Profiler
from detnewton.readers.stores import process_probes, read_timeouts
from detnewton.readers.stores.read_timeouts import ReadTimer
from testing.shards import build_columns
from testing.split_sources import COLUMNS, build_source, write_batches
from testing.waiting import wait_until

HUNG_COUNT, FILE_COUNT, ROW_COUNT = 12, 15, 20_000
FORMATS = pytest.mark.parametrize("suffix", ["arrow", "csv", "parquet"])
KINDS = pytest.mark.parametrize("kind", ["loads", "profiles"])


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    for module in loads_module, profiler_module:
        monkeypatch.setattr(module, "_STALL_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(profiler_module, "_POLL_SECONDS", 0.01)
    monkeypatch.setattr(fingerprint_cache, "HANG_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(read_timeouts, "READ_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(process_probes, "PROBE_TIMEOUT_SECONDS", 0.1)


def write_files(directory, suffix, row_count=ROW_COUNT):
    sources = {}
    for index in range(FILE_COUNT):
        path, columns = directory / f"{index}.{suffix}", build_columns(row_count, 2, index)
        if suffix == "arrow":
            write_batches(path, columns, row_count // 4)
        else:
            getattr(pd.DataFrame(columns), f"to_{suffix}")(path, index=False)
        sources[index] = build_source(path)
    return sources


def intercept_reads(monkeypatch, intercept, min_byte_count=0):
    """Call `intercept` with the file's index in each `preadv`. Probes read through Arrow, and so pass."""
    preadv = os.preadv

    def read_after_interception(descriptor, buffers, *arguments):
        duplicate = os.dup(descriptor)  # As in the kernel, a blocked call outlives its descriptor.
        try:
            if len(buffers[0]) >= min_byte_count:
                intercept(int(Path(os.readlink(f"/proc/self/fd/{duplicate}")).stem))
            return preadv(duplicate, buffers, *arguments)
        finally:
            os.close(duplicate)

    monkeypatch.setattr(os, "preadv", read_after_interception)


def start_reader(kind, sources, executor):
    """Return a function that lists the finished splits, and the future of the total of their rows or profiles."""
    pipeline = SplitPipeline(4 * 10**6, 2, lambda: None)
    if kind == "profiles":
        profiler = Profiler("worker", DataSettings(missing="indicator"), pipeline)
        profiler.set_splits(sources, ["x0"])
        evaluate, get_states = profiler.create_part(0, list(sources), False), profiler.get_progress
        future = executor.submit(lambda: len(evaluate().splits))
    else:
        pipeline.allocate_splits(sources, COLUMNS, ["hour"])
        scan, get_states = pipeline.start_scan(sources), pipeline.get_states
        future = executor.submit(lambda: sum(rows.row_count for _, _, rows in pipeline.read_scan(scan)))
    return lambda: [index for index, state in get_states().items() if state.completed_share == 1], future


@KINDS
@FORMATS
def test_files_that_hang_after_their_probe_do_not_block_the_other_files(tmp_path, monkeypatch, kind, suffix):
    def intercept(index):
        if index < HUNG_COUNT:
            is_released.wait(120)

    sources, is_released = write_files(tmp_path, suffix), threading.Event()
    intercept_reads(monkeypatch, intercept, min_byte_count=ROW_COUNT)  # Footers are read before the reservation.
    for module in loader_module, profiler_module:
        for name in "probe_split", "probe_pages", "check_batch_bytes":
            monkeypatch.setattr(module, name, lambda *_, **__: 0, raising=False)
    with ThreadPoolExecutor() as executor:
        try:
            list_finished_splits, future = start_reader(kind, sources, executor)
            wait_until(lambda: list_finished_splits() == list(range(HUNG_COUNT, FILE_COUNT)))
        finally:
            is_released.set()
        wait_until(lambda: len(list_finished_splits()) == FILE_COUNT)
        assert future.result(60) == FILE_COUNT * (ROW_COUNT if kind == "loads" else 1)


def test_parsers_that_resume_at_once_do_not_wait_for_each_other(tmp_path, monkeypatch):
    """Three parsers leave a quarter of the limit, and a chunk needs more."""

    def intercept(index):
        started_indices.add(index)
        is_released.wait(120)

    sources, started_indices, is_released = write_files(tmp_path, "csv", 40_000), set(), threading.Event()
    intercept_reads(monkeypatch, intercept)
    monkeypatch.setattr(read_timeouts, "READ_TIMEOUT_SECONDS", 1000)
    with ThreadPoolExecutor() as executor:
        try:
            list_finished_splits, future = start_reader("loads", dict(list(sources.items())[:3]), executor)
            wait_until(lambda: list_finished_splits() or len(started_indices) == 3)
        finally:
            is_released.set()
        assert future.result(120) == 3 * 40_000


@FORMATS
def test_rows_are_unchanged_by_timeouts_at_random_reads(tmp_path, monkeypatch, suffix):
    """A slow read exceeds the first timeouts of its split."""

    def read_content_hashes():
        pipeline = SplitPipeline(4 * 10**6, 2, lambda: None)
        pipeline.allocate_splits(sources, COLUMNS, ["hour"])
        for _ in range(2):
            scan = pipeline.start_scan(sources)
            assert sum(rows.row_count for _, _, rows in pipeline.read_scan(scan)) == FILE_COUNT * ROW_COUNT
        return [state.summary.content_hash for state in pipeline.get_states().values()]

    sources, generators = write_files(tmp_path, suffix), list(map(np.random.default_rng, range(FILE_COUNT)))
    expected = read_content_hashes()
    monkeypatch.setattr(read_timeouts, "READ_TIMEOUT_SECONDS", 0.01)
    intercept_reads(monkeypatch, lambda index: time.sleep(0.03 * (generators[index].random() < 0.1)))
    assert read_content_hashes() == expected


@KINDS
def test_storage_whose_every_read_exceeds_the_timeout_is_read(tmp_path, monkeypatch, kind):
    sources = {0: write_files(tmp_path, "parquet", 100)[0]}
    monkeypatch.setattr(read_timeouts, "READ_TIMEOUT_SECONDS", 0.01)
    intercept_reads(monkeypatch, lambda _: time.sleep(0.05))
    with ThreadPoolExecutor() as executor:
        assert start_reader(kind, sources, executor)[1].result(60) == (100 if kind == "loads" else 1)


def test_abandoned_read_keeps_no_pages_of_its_buffer(tmp_path, monkeypatch):
    """The read of the eleventh block of 8 MiB hangs."""

    def intercept(_):
        if next(read_counter) == 10:
            is_released.wait(60)

    def wait_for_block(futures, _timeout_seconds=None):
        resident_sizes.append(psutil.Process().memory_info().rss)
        return wait(futures, 0 if len(resident_sizes) == 12 else 60)  # The first call opens the file.

    source, resident_sizes, is_released = write_files(tmp_path, "arrow", 100)[0], [], threading.Event()
    read_counter = itertools.count()
    monkeypatch.setattr(read_timeouts, "wait", wait_for_block)
    os.truncate(source.files[0].path, 10**8)
    intercept_reads(monkeypatch, intercept)
    file = source.files[0].limit_read_time(timer := ReadTimer(0))
    with file.open_local_input() as stream, pytest.raises(TimeoutError):
        stream.read_range(0, 10**8)
    byte_count = psutil.Process().memory_info().rss
    is_released.set()
    timer.wait_for_calls()
    assert byte_count < resident_sizes[11] - 5 * 10**7


@pytest.fixture
def lease_files(monkeypatch):
    """While a file has a lease, `open` blocks in every process. A reader may have 6 hung threads."""
    for module in pipeline_module, profiler_module, fingerprint_cache:
        monkeypatch.setattr(module, "PROCESS_PROBE_STALL_COUNT", 2, raising=False)
    for module in pipeline_module, profiler_module:
        monkeypatch.setattr(module, "MAX_STALLED_READ_COUNT", 6)
    monkeypatch.setattr(fingerprint_cache, "_MAX_HUNG_COUNT", 10)
    streams = []

    def lease(sources):
        for index in range(HUNG_COUNT):
            streams.append(open(sources[index].files[0].path, "rb"))  # noqa: SIM115
            fcntl.fcntl(streams[-1], fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
            fcntl.fcntl(streams[-1], fcntl.F_SETLEASE, fcntl.F_WRLCK)
        return release

    def release():
        for stream in streams:
            stream.close()

    yield lease
    release()


@KINDS
@FORMATS
def test_more_hung_files_than_threads_do_not_block_the_other_files(tmp_path, lease_files, kind, suffix):
    release = lease_files(sources := write_files(tmp_path, suffix, 100))
    with ThreadPoolExecutor() as executor:
        try:
            list_finished_splits, future = start_reader(kind, sources, executor)
            wait_until(lambda: list_finished_splits() == list(range(HUNG_COUNT, FILE_COUNT)))
        finally:
            release()
        wait_until(lambda: len(list_finished_splits()) == FILE_COUNT)
        assert future.result(60) == FILE_COUNT * (100 if kind == "loads" else 1)


def test_more_hung_files_than_threads_do_not_block_the_other_fingerprints(tmp_path, lease_files):
    def list_states():
        results = cache.poll_results([FingerprintRequest(*source.files) for source in sources.values()])
        return ["stalled" if item and item.is_stalled else item and bool(item.fingerprint) for item in results]

    release, cache = lease_files(sources := write_files(tmp_path, "csv", 100)), FingerprintCache()
    wait_until(lambda: list_states() == ["stalled"] * HUNG_COUNT + [True] * (FILE_COUNT - HUNG_COUNT))
    release()
    wait_until(lambda: list_states() == [True] * FILE_COUNT)


def test_files_pass_their_probe_while_killed_processes_do_not_end(tmp_path, monkeypatch, lease_files):
    lease_files(sources := write_files(tmp_path, "csv", 100))
    files = [(sources[0].files[0], [(0, 1)])]
    with pytest.raises(process_probes.ProbeTimeoutError):
        process_probes.probe_in_process(files, lambda: None)
    with subprocess.Popen([sys.executable, "-c", "import sys; sys.stdin.read()"], stdin=subprocess.PIPE) as process:
        monkeypatch.setattr(process_probes, "_killed_processes", [process] * 32)
        process_probes.probe_in_process(files, lambda: None)


def test_hung_probe_process_ends_after_its_worker(tmp_path, lease_files):
    lease_files(sources := write_files(tmp_path, "csv", 100))
    program = f"""
import os, subprocess, types
from detnewton.readers.stores import process_probes
class ReportingProcess(subprocess.Popen):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, stderr=subprocess.DEVNULL, **options)
        print(self.pid, flush=True)
subprocess.Popen = ReportingProcess
file = types.SimpleNamespace(path={sources[0].files[0].path!r})
process_probes.probe_in_process([(file, [(0, 1)])], lambda: os._exit(0))
"""
    process_id = int(subprocess.check_output([sys.executable, "-c", program], timeout=60))

    def has_ended():
        try:
            return psutil.Process(process_id).status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(has_ended, 30)
