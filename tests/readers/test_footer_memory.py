"""A parsed Parquet footer takes over 1 KB for each column chunk, which counts towards the memory limit."""

import gc
import multiprocessing
import re
import weakref
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cache.pipeline import SplitPipeline
from detnewton.errors import MemoryLimitError
from detnewton.loading.split_reader import check_batch_bytes
from detnewton.readers.parquet.pages import ParquetLayout
from testing.known_issues import check_expectation, expect_known_issue
from testing.loading import load_shard
from testing.parquet_pages import list_spans
from testing.split_sources import build_source, scan_sources
from testing.waiting import wait_until
from tests.readers.long_texts import DOCUMENTED_OVERHEAD_BYTES, MEMORY_LIMIT


def write_row_groups(path, row_group_count):
    columns = dict.fromkeys(["label", *(f"x{index}" for index in range(999))], np.arange(2 * row_group_count) % 2 / 1)
    pq.write_table(pa.table(columns), path, row_group_size=2)
    return path


def measure_resident_bytes(path, memory_limit):
    """Return the rows that are read, and then the peak resident size of this process."""
    row_count = scan_sources(SplitPipeline(memory_limit, 1, lambda: None), [build_source(path)])
    return row_count, 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])


def test_footer_of_300000_column_chunks_is_refused_or_read_within_the_limit(tmp_path, monkeypatch):
    monkeypatch.setenv("MALLOC_ARENA_MAX", "1")  # As `limit_heap_arenas` in a worker.
    path = write_row_groups(tmp_path / "a.parquet", 300)
    with pytest.raises(MemoryLimitError, match=r"its footer needs 450 MB.*write larger row groups") as raised:
        check_batch_bytes(build_source(path), MEMORY_LIMIT, [], numeric_names=["x0"])
    assert check_batch_bytes(build_source(path), raised.value.required_memory_limit, [], numeric_names=["x0"])

    for memory_limit, expected_row_count in (MEMORY_LIMIT, 0), (3 * 10**8, 600):
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            row_count, peak_byte_count = executor.submit(measure_resident_bytes, path, memory_limit).result()
        assert row_count == expected_row_count and peak_byte_count <= memory_limit + DOCUMENTED_OVERHEAD_BYTES


def test_open_splits_of_a_file_share_its_parsed_footer_only_while_it_is_unchanged(tmp_path):
    path = write_row_groups(tmp_path / "a.parquet", 3)
    first, second = (list_spans(path, [])[0].pages.layout for _ in range(2))
    assert first.metadata is second.metadata and first.chunks.jobs is second.chunks.jobs

    rewritten = list_spans(write_row_groups(path, 2), [])[0].pages.layout
    assert (len(first.chunks.jobs), len(rewritten.chunks.jobs)) == (3, 2)

    footer = weakref.ref(first.footer)
    del first, second
    gc.collect()
    assert footer() is None


@pytest.mark.parametrize(("memory_limit", "is_reserved"), [(10**8, True), (4 * 10**9, False)])
def test_footer_is_reserved_if_it_is_large_for_the_limit(tmp_path, memory_limit, is_reserved):
    source = build_source(write_row_groups(tmp_path / "a.parquet", 30))
    assert (check_batch_bytes(source, memory_limit, [], numeric_names=["x0"]) > 3 * 10**7) == is_reserved


def test_large_footer_is_parsed_only_within_a_reservation_that_the_overhead_completes(tmp_path, monkeypatch):
    monkeypatch.setattr("detnewton.readers.parquet.pages._PARSED_CHUNK_BYTES", 45_000)
    monkeypatch.setattr("detnewton.cache.split_loader.probe_split", lambda *arguments: probes.append(arguments))
    source, probes = build_source(write_row_groups(tmp_path / "a.parquet", 10)), []
    assert check_batch_bytes(source, 25 * 10**7, [], numeric_names=["x0"]) == pytest.approx(450e6 - 230e6, rel=0.01)
    assert scan_sources(SplitPipeline(25 * 10**7, 1, lambda: None), [source]) == 20
    assert not probes


@expect_known_issue("a load reserves at most 5/8 of the limit")
def test_footer_near_the_limit_is_reserved_in_full_or_refused(tmp_path):
    source = build_source(write_row_groups(tmp_path / "a.parquet", 60))
    footer_byte_count = check_batch_bytes(source, 10**9, [], numeric_names=["x0"])
    assert 8 * 10**7 < footer_byte_count < 10**8
    with suppress(MemoryLimitError):
        byte_count = check_batch_bytes(source, 10**8, [], numeric_names=["x0"])
        check_expectation(byte_count >= footer_byte_count, byte_count)


def test_footer_is_freed_after_its_load(tmp_path):
    """The columns are new to the process, so this file's schema enters the cache of plans."""
    pq.write_table(pa.table(dict.fromkeys(["label", "x0", "x1"], np.arange(2))), path := tmp_path / "a.parquet")
    pq.write_table(pq.read_table(path).replace_schema_metadata({"name": str(path)}), path)
    assert scan_sources(SplitPipeline(MEMORY_LIMIT, 1, lambda: None), [build_source(path)]) == 2

    def has_footer():
        return any(type(item) is ParquetLayout and item.file.path == str(path) for item in gc.get_objects())

    wait_until(lambda: not has_footer(), timeout_seconds=20)


def test_metadata_value_above_the_default_limit_of_arrow_is_read(tmp_path):
    table = pa.table({"x": [1.0, 2.0], "label": [0, 1]})
    with pq.ParquetWriter(tmp_path / "shard.parquet", table.schema) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"lineage": "a" * 101 * 10**6})
    assert load_shard(tmp_path).features.tolist() == [[1.0], [2.0]]
