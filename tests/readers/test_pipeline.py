"""Scans, speculative tasks and packed splits, through the pipeline's public methods."""

import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from detnewton.cache.pipeline import ColumnKey, ScanAbortedError, SplitPipeline, SplitSource
from detnewton.datasets.fingerprint_cache import FingerprintCache
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split
from detnewton.loading.split_reader import SplitReader
from detnewton.nodes.worker.verification import SplitVerification
from testing.loading import LoadedRows
from testing.pipelines import COLUMNS, load_rows, start_pipeline, write_sources
from testing.waiting import wait_until


def pack_sources(sources):
    first, *others = (source.split.file for source in sources.values())
    files = tuple(source.files[0] for source in sources.values())
    return {0: SplitSource(Split(first, packed_files=tuple(others)), files, "hour", 0, False)}


def count_scanned_rows(pipeline, scan):
    counts = Counter()
    for index, _, rows in pipeline.read_scan(scan):
        counts[index] += rows.row_count
    return counts


def test_scan_grows_with_the_allocation_and_omits_a_failed_split(tmp_path):
    sources, changed = write_sources(tmp_path, [100, 200, 0, 300]), threading.Event()
    (tmp_path / "part-001.parquet").rename(tmp_path / "moved")
    pipeline = start_pipeline({0: sources[0]}, on_change=changed.set)
    scan = pipeline.start_scan([0])
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    assert pipeline.extend_scan(scan, [1, 2, 3])

    assert count_scanned_rows(pipeline, scan) == {0: 100, 3: 300}
    assert scan.indices == [0, 2, 3] and changed.is_set() and not pipeline.extend_scan(scan, [1])
    assert [state.completed_share for state in pipeline.get_states().values()] == [1, 0, 1, 1]
    assert pipeline.estimate_row_count([0, 3]) == 400
    assert pipeline.estimate_row_count([0, 1]) == pytest.approx(300, rel=0.1)

    (tmp_path / "moved").rename(tmp_path / "part-001.parquet")
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    assert pipeline.get_states()[1].failure and not pipeline.is_cached(sources[1])
    pipeline.allocate_splits({}, COLUMNS, ["hour"])
    sources[1] = sources[1]._replace(files=(find_files(str(tmp_path))[1],))  # A rename alters the change time.
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    assert count_scanned_rows(pipeline, pipeline.start_scan([1])) == {1: 200}


def test_removal_aborts_a_scan_only_after_it_has_taken_a_chunk(tmp_path):
    sources = write_sources(tmp_path, [100] * 3)
    pipeline = start_pipeline(sources)
    wait_until(lambda: all(state.is_resident for state in pipeline.get_states().values()))
    chunks = pipeline.read_scan(pipeline.start_scan(sources))
    assert next(chunks)[0] == 0
    pipeline.allocate_splits({0: sources[0]._replace(is_speculative=True), 2: sources[2]}, COLUMNS, ["hour"])
    assert next(chunks)[0] == 2
    assert pipeline.is_cached(sources[1])

    verification = SplitVerification(FingerprintCache(), sources[0], copy_digest=1)
    pipeline.allocate_splits({0: sources[0]._replace(verification=verification), 2: sources[2]}, COLUMNS, ["hour"])

    with pytest.raises(ScanAbortedError):
        next(chunks)


def test_split_can_leave_its_scan_between_its_chunks(tmp_path, monkeypatch):
    sources, load_chunk = write_sources(tmp_path, [40_000] * 3 + [100]), SplitReader.load_chunk
    sources = {1: sources.pop(3)} | pack_sources(sources)
    later_loads, is_stalled, is_resumed = [], threading.Event(), threading.Event()

    def stall_second_chunk(reader, chunk, *arguments):
        if reader.source == sources[1]:
            assert is_stalled.wait(10)
        elif chunk.first_row:
            later_loads.append((chunk.first_row, threading.current_thread()))
            is_stalled.set()
            assert is_resumed.wait(10)
        return load_chunk(reader, chunk, *arguments)

    monkeypatch.setattr(SplitReader, "load_chunk", stall_second_chunk)
    pipeline = start_pipeline(sources)
    chunks = pipeline.read_scan(scan := pipeline.start_scan(sources))
    assert next(chunks)[0] == 1 and pipeline.shrink_scan(scan, 0)
    assert not list(chunks) and scan.indices == [1]

    pipeline.allocate_splits({1: sources[1]}, COLUMNS, ["hour"])
    is_resumed.set()
    later_loads[0][1].join()
    assert [first_row for first_row, _ in later_loads] == [40_000]


def test_chunk_counts_the_whole_mapping_of_its_tiles(tmp_path, monkeypatch):
    monkeypatch.setattr("detnewton.numerics.tile_memory._MIN_ROUNDED_BYTES", 1000)
    [chunk] = load_rows(write_sources(tmp_path, [100])).chunks
    assert chunk.byte_count > len(chunk.slices[0].block.tiles.memory.base.base) == 2**21


@pytest.mark.parametrize(("memory_limit", "is_kept"), [(10**8, True), (4 * 10**6, False)])
def test_speculative_task_leaves_the_primaries_in_memory(tmp_path, used_byte_counts, memory_limit, is_kept):
    sources = write_sources(tmp_path, [4000] * 10 + [20_000])
    speculative_task = sources.pop(10)._replace(is_speculative=True)
    pipeline = start_pipeline(sources, memory_limit)
    count_scanned_rows(pipeline, pipeline.start_scan(sources))
    pipeline.allocate_splits(sources | {10: speculative_task}, COLUMNS, ["hour"])

    assert count_scanned_rows(pipeline, pipeline.start_scan([10])) == {10: 20_000}
    assert [state.is_resident for state in pipeline.get_states().values()] == [True] * 10 + [is_kept]
    assert max(used_byte_counts) <= memory_limit
    fitting_row_count = pipeline.estimate_capacity() / sources[0].split.byte_count * 4000
    assert fitting_row_count == pytest.approx(memory_limit / 81, rel=0.15)


@pytest.mark.parametrize("seed", range(4))
def test_concurrent_scans_cover_their_splits_within_the_limit(tmp_path, used_byte_counts, seed):
    generator = random.Random(seed)
    row_counts = [generator.randrange(1, 9000) for _ in range(16)]
    sources = write_sources(tmp_path, row_counts)
    pipeline = start_pipeline({}, 3 * 10**6)
    for _ in range(6):
        speculative_task, *primaries = generator.sample(range(16), generator.randrange(2, 16))
        allocation = {
            k: sources[k]._replace(is_speculative=k == speculative_task) for k in (speculative_task, *primaries)
        }
        pipeline.allocate_splits(allocation, COLUMNS, ["hour"])
        scans = [pipeline.start_scan(indices) for indices in (primaries[::3], primaries[1::3], [speculative_task])]
        with ThreadPoolExecutor(3) as executor:
            counts = sum(executor.map(count_scanned_rows, [pipeline] * 3, scans), Counter())
        assert counts == {k: row_counts[k] for k in allocation if k not in primaries[2::3]}
    assert max(used_byte_counts) <= 3 * 10**6


def test_speculative_task_reclaims_the_reserve_from_cached_splits_that_became_primaries(tmp_path, used_byte_counts):
    sources = write_sources(tmp_path, [256] * 100 + [20_000])
    speculative_task = sources.pop(100)._replace(is_speculative=True)
    pipeline = start_pipeline({}, 2 * 10**6)
    for index, source in sources.items():
        pipeline.allocate_splits({index: source}, COLUMNS, ["hour"])
        count_scanned_rows(pipeline, pipeline.start_scan([index]))
    cached = {index: source for index, source in sources.items() if pipeline.is_cached(source)}
    pipeline.allocate_splits(cached | {100: speculative_task}, COLUMNS, ["hour"])

    assert count_scanned_rows(pipeline, pipeline.start_scan([100])) == {100: 20_000}
    assert max(used_byte_counts) <= 2 * 10**6


def test_packing_changes_neither_the_rows_nor_the_held_out_ones(tmp_path):
    def widen_column(index, columns):
        columns["x0"] = columns.pop("x0").astype(np.float64 if index % 2 else np.float32)

    sources = write_sources(tmp_path, [50, 0, 1, 700, 40_000, 3, 20], widen_column)
    separate, packed = load_rows(sources), load_rows(pack_sources(sources))
    assert len(packed.chunks) <= 3
    np.testing.assert_array_equal(packed.features, separate.features)
    for name in "labels", "weights":
        np.testing.assert_array_equal(packed.get_column(name), separate.get_column(name))


def test_error_in_a_packed_split_names_the_file_and_its_row(tmp_path):
    def insert_infinity(index, columns):
        columns["x3"][6] = np.inf if index == 2 else 0

    pipeline = start_pipeline(pack_sources(write_sources(tmp_path, [10] * 4, insert_infinity)))
    assert not count_scanned_rows(pipeline, pipeline.start_scan([0]))
    failure = pipeline.get_states()[0].failure
    assert "part-002.parquet: column 'x3', row 7: a value must be finite" in str(failure.error)
    assert failure.size.row_count == 40


def test_part_of_a_row_group_counts_all_the_bytes_that_it_reads(tmp_path):
    source = write_sources(tmp_path, [5000])[0]
    pipeline = start_pipeline({part: source._replace(split=Split(source.split.file, part, 5)) for part in range(5)})
    count_scanned_rows(pipeline, pipeline.start_scan(range(5)))
    assert pipeline.read_byte_count == pytest.approx(5 * source.files[0].size, rel=0.01)


@pytest.mark.parametrize("uses_arrow", [False, True])
def test_vector_row_group_above_the_limit_is_decoded_in_batches(tmp_path, monkeypatch, used_byte_counts, uses_arrow):
    if uses_arrow:
        monkeypatch.setattr("detnewton.readers.vector_columns.decode_vectors", lambda *_arguments: None)
    monkeypatch.setattr("detnewton.readers.vector_columns._BATCH_CELL_COUNT", 1)
    values = np.random.default_rng(0).random((30_000, 3))
    source = write_sources(tmp_path, [30_000], lambda _index, columns: columns.update(v=list(values)))[0]
    pipeline, names = SplitPipeline(10**6, 2, lambda: None), ("v[0]", "v[1]", "v[2]")
    pipeline.allocate_splits({0: source}, ColumnKey(DataSettings(features=("v",)), names), ["hour"])
    parts = [LoadedRows(names, [], [rows]).features for _, _, rows in pipeline.read_scan(pipeline.start_scan([0]))]
    np.testing.assert_allclose(np.vstack(parts), values, rtol=1e-14)
    assert len(parts) > 5 and max(used_byte_counts) <= 10**6
