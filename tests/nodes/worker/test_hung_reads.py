"""Files that hang take neither the memory nor the threads that a worker's other files need."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from detnewton.cache import loads as loads_module
from detnewton.cache import split_loader as loader_module
from detnewton.cache.pipeline import SplitPipeline
from detnewton.formats.settings import DataSettings
from detnewton.loading.probes import probe_split
from detnewton.loading.split_reader import SplitReader
from detnewton.nodes.worker import profiler as profiler_module
from detnewton.readers.parquet.span_input import SpanInput
from detnewton.readers.stores.data_file import DataFile
from testing.pipelines import start_pipeline, write_sources
from testing.shards import build_columns
from testing.split_sources import COLUMNS, build_source
from testing.waiting import wait_until
from tests.nodes.worker.profilers import create_profiler


@pytest.fixture(autouse=True)
def shorten_stall_timeouts(monkeypatch):
    for module in loads_module, profiler_module:
        monkeypatch.setattr(module, "_STALL_TIMEOUT_SECONDS", 0.05)


@pytest.fixture
def hang_midway(monkeypatch, reads):
    """Make a probe or a retained read of the byte at 10% of a stalled file block, as the decoding of a chunk does."""
    read_blocks, read_stored_ranges = DataFile.read_blocks, SpanInput._read_stored_ranges

    def read_controlled_blocks(file, start, stop):
        if start <= file.size // 10 < stop:
            reads.intercept_read(Path(file.path).stem)
        return read_blocks(file, start, stop)

    def read_controlled_ranges(source, ranges):
        if source.is_retained and any(start <= source._file.size // 10 < stop for start, stop in ranges):
            reads.intercept_read(Path(source._file.path).stem)
        return read_stored_ranges(source, ranges)

    monkeypatch.setattr(DataFile, "read_blocks", read_controlled_blocks)
    monkeypatch.setattr(SpanInput, "_read_stored_ranges", read_controlled_ranges)


def list_loaded_splits(pipeline):
    return [index for index, state in pipeline.get_states().items() if state.summary]


@pytest.mark.parametrize("hung_count", [32, 48, 100])
def test_many_hung_files_do_not_block_the_other_loads(tmp_path, reads, hung_count):
    gates = [reads.stall_file(f"part-{index:03}") for index in range(hung_count)]
    pipeline = start_pipeline(write_sources(tmp_path, [100] * (hung_count + 1)))
    wait_until(lambda: list_loaded_splits(pipeline) == [hung_count])  # `get_states` starts further loads.
    for gate in gates:
        gate.set()
    wait_until(lambda: len(list_loaded_splits(pipeline)) == hung_count + 1)


@pytest.mark.usefixtures("hang_midway")
def test_loads_that_resume_at_once_return_to_the_queue(tmp_path, monkeypatch, reads):
    def load_after_release(reader, *arguments):
        decoding_readers.append(reader)
        is_released.wait()
        return load_chunk(reader, *arguments)

    gates = [reads.stall_file(f"part-{index:03}") for index in range(100)]
    pipeline = start_pipeline(write_sources(tmp_path, [100] * 101))
    wait_until(lambda: list_loaded_splits(pipeline) == [100])
    wait_until(lambda: all(reads.counts[f"part-{index:03}"] for index in range(100)))
    decoding_readers, is_released, load_chunk = [], threading.Event(), SplitReader.load_chunk
    monkeypatch.setattr(SplitReader, "load_chunk", load_after_release)
    monkeypatch.setattr(loads_module, "_STALL_TIMEOUT_SECONDS", 1000)
    with pipeline._condition:
        for load in pipeline._state.loads:
            load.progress_time -= 2000
    try:
        for gate in gates[50:]:
            gate.set()
        wait_until(lambda: len(pipeline._state.loads) == 50 + len(decoding_readers))
        assert len(decoding_readers) == 35  # The usual three, and 32 more.
    finally:
        for gate in is_released, *gates:
            gate.set()
    wait_until(lambda: len(list_loaded_splits(pipeline)) == 101)


@pytest.mark.usefixtures("hang_midway")
def test_many_hung_files_do_not_block_the_other_profiles(tmp_path, reads, monkeypatch):
    def profile_controlled_split(file, *arguments):
        reads.intercept_read(Path(file.path).stem)
        return profile_split(file, *arguments)

    profile_split = profiler_module.profile_split
    monkeypatch.setattr(profiler_module, "profile_split", profile_controlled_split)
    monkeypatch.setattr(profiler_module, "_POLL_SECONDS", 0.01)
    gates, profiler = [reads.stall_file(f"part-{index:03}") for index in range(80)], create_profiler(tmp_path, 81)
    with ThreadPoolExecutor() as executor:
        try:
            future = executor.submit(profiler.create_part(0, list(range(81)), False))
            wait_until(lambda: profiler.get_progress()[80].completed_share == 1)
        finally:
            for gate in gates:
                gate.set()
        assert future.result(60).splits == list(range(81))


@pytest.mark.parametrize(
    ("hung_row_counts", "healthy_row_counts", "memory_limit"),
    [
        ([20_000] * 14, [20_000] * 6, 10**7),
        ([60_000] * 14, [60_000] * 6, 10**7),
        ([8000] * 14, [100_000] * 6, 10**7),
        ([100_000] * 14, [8000] * 6, 10**7),
        ([400_000], [100_000] * 50, 27 * 10**7),
    ],
    ids=["small", "large", "small hung", "large hung", "hung with buffers"],
)
def test_chunks_of_hung_parquet_files_leave_memory_for_the_other_files(
    request, tmp_path, reads, caplog, hung_row_counts, healthy_row_counts, memory_limit
):
    """The rows of all files do not fit in the limit. A sole hung file passes any probe, and keeps its chunk."""
    if len(hung_row_counts) > 1:
        request.getfixturevalue("hang_midway")
    sources, hung_count = {}, len(hung_row_counts)
    for index, row_count in enumerate(hung_row_counts + healthy_row_counts):
        pq.write_table(pa.table(build_columns(row_count, 2)), path := tmp_path / f"part-{index:03}.parquet")
        sources[index] = build_source(path)
    gates = [reads.stall_file(f"part-{index:03}") for index in range(hung_count)]
    pipeline, row_counts = SplitPipeline(memory_limit, 2, lambda: None), []
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    scan = pipeline.start_scan(sources)

    def count_rows():
        row_counts.extend(rows.row_count for _, _, rows in pipeline.read_scan(scan))

    def list_finished_splits():
        return [index for index, state in pipeline.get_states().items() if state.completed_share == 1]

    (thread := threading.Thread(target=count_rows, daemon=True)).start()
    wait_until(lambda: list_finished_splits() == list(range(hung_count, len(sources))))
    for gate in gates:
        gate.set()
    thread.join(60)
    assert sum(row_counts) == sum(hung_row_counts + healthy_row_counts)
    assert "exceeding memory_limit" not in caplog.text


def test_loads_of_many_small_files_keep_few_of_them_open(tmp_path, monkeypatch):
    """An open file with 400 columns takes 1.7 MB. Splits of 10 MB leave no memory free, and those of 10 kB all."""
    monkeypatch.setattr(SplitPipeline, "_run_load", lambda *_: None)
    monkeypatch.setattr(loads_module, "_STALL_TIMEOUT_SECONDS", 1000)
    pq.write_table(pa.table(build_columns(10, 2)), path := tmp_path / "a.parquet")
    source, columns = build_source(path), COLUMNS._replace(feature_names=tuple(map(str, range(400))))
    for file_count, byte_count, expected_count in (1, 10**4, 33), (100, 10**7, 3), (100, 10**4, 8):
        entry = replace(source.split.file, byte_count=40 * byte_count)
        splits = [replace(source.split, file=entry, part=index, part_count=40) for index in range(40)]
        sources = [source._replace(split=split, files=source.files * file_count) for split in splits]
        pipeline = SplitPipeline(3 * 10**8, 32, lambda: None)
        pipeline.allocate_splits(dict(enumerate(sources)), columns, ["hour"])
        assert len(pipeline._state.loads) == expected_count


def test_row_group_is_probed_once_for_all_its_chunks_and_scans(tmp_path, monkeypatch):
    pq.write_table(pa.table(build_columns(10**6, 2)), path := tmp_path / "a.parquet", row_group_size=500_000)
    pipeline, probed_row_groups = SplitPipeline(10**7, 2, lambda: None), []
    monkeypatch.setattr(loader_module, "probe_pages", lambda pages, _: probed_row_groups.extend(pages.row_groups))
    pipeline.allocate_splits({0: build_source(path)}, COLUMNS, ["hour"])
    for _ in range(2):
        row_counts = [rows.row_count for _, _, rows in pipeline.read_scan(pipeline.start_scan([0]))]
        assert sum(row_counts) == 10**6 and len(row_counts) > 4
    assert probed_row_groups == [0, 1]


def test_probe_of_a_parquet_split_reads_only_its_row_groups_and_columns(tmp_path, monkeypatch):
    pq.write_table(pa.table(build_columns(80_000, 3)), path := tmp_path / "a.parquet", 40_000)
    whole, ranges = build_source(path), []
    monkeypatch.setattr(DataFile, "read_blocks", lambda _file, start, stop: ranges.append(range(start, stop)) or ())
    probe_split(whole._replace(split=replace(whole.split, part=1, part_count=2)), DataSettings(), ["X0"], lambda: None)

    metadata = pq.read_metadata(path)
    chunks = {(index, k): metadata.row_group(index).column(k) for index in range(2) for k in range(4)}
    assert [
        (index, chunk.path_in_schema)
        for (index, _), chunk in chunks.items()
        if any(chunk.data_page_offset in item for item in ranges)
    ] == [(1, "x0"), (1, "label")]
