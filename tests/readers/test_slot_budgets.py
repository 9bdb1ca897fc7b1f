"""Memory is reserved for the cells that a chunk is predicted to have, and a wrong prediction only costs a read."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose

from detnewton.cache.pipeline import ColumnKey, SplitPipeline
from detnewton.formats.settings import DataSettings
from detnewton.numerics.row_block import RowBlockBuilder, RowRoles, SlotBudget, TilesFullError
from detnewton.numerics.tile_memory import TileMemory
from testing.split_sources import build_source

NAMES = tuple(f"x{index}" for index in range(64))
ROW_COUNT = 20_000
"""A file takes 11.5 MB if its cells are float64 values, and 2.3 MB if they are flags."""


def write_source(path, values):
    columns = dict(zip(NAMES, values, strict=True)) | {"label": np.arange(ROW_COUNT) % 2}
    pq.write_table(pa.table(columns), path, compression="none")
    return build_source(path)


def draw_flags(generator):
    return generator.integers(2, size=(len(NAMES), ROW_COUNT)).astype(np.float64)


def scan_means(pipeline, sources):
    """Return each split's column means, and check the limit at every chunk."""
    pipeline.allocate_splits(dict(enumerate(sources)), ColumnKey(DataSettings(), NAMES), ["hour"])
    means = np.zeros((len(sources), len(NAMES)))
    for index, _, rows in pipeline.read_scan(pipeline.start_scan(range(len(sources)))):
        means[index] += rows.row_count / ROW_COUNT * rows.moments.means
        assert pipeline._cache.used_byte_count <= pipeline.memory_limit
        del rows
    return means


def test_flags_stored_as_doubles_fill_the_limit_with_1_byte_cells(tmp_path):
    values = draw_flags(np.random.default_rng(0))
    sources = [write_source(tmp_path / f"{index}.parquet", values) for index in range(22)]
    pipeline = SplitPipeline(60 * 10**6, 1, lambda: None)
    assert_allclose(scan_means(pipeline, sources), [values.mean(axis=1)] * len(sources))
    assert all(state.is_resident for state in pipeline.get_states().values())


def test_chunks_that_exceed_the_prediction_are_loaded_whole(tmp_path, monkeypatch):
    generator, refusals, store_columns = np.random.default_rng(0), [], RowBlockBuilder.store_columns

    def record_refusals(builder, *arguments):
        try:
            return store_columns(builder, *arguments)
        except TilesFullError as error:
            refusals.append(str(error))
            raise

    monkeypatch.setattr(RowBlockBuilder, "store_columns", record_refusals)
    files = [draw_flags(generator)] * 24 + [generator.random((len(NAMES), ROW_COUNT))] * 2
    sources = [write_source(tmp_path / f"{index}.parquet", values) for index, values in enumerate(files)]
    pipeline = SplitPipeline(60 * 10**6, 1, lambda: None)
    expected = np.array([values.mean(axis=1) for values in files])
    assert_allclose(scan_means(pipeline, sources[:24]), expected[:24])
    assert not refusals
    for _ in range(2):
        assert_allclose(scan_means(pipeline, sources), expected)
    assert refusals and not any(state.failure for state in pipeline.get_states().values())


def test_a_builder_stays_within_its_budget():
    zeros = np.zeros(1000, bool)
    builder = RowBlockBuilder(0, 8, RowRoles(zeros, ~zeros, zeros, zeros), TileMemory(), SlotBudget(1, 2))
    builder.store_columns(range(5), [np.arange(1000.0) % 2] * 5)
    with pytest.raises(TilesFullError):
        builder.store_columns([5], [np.arange(1000.0)])


def test_a_mapping_keeps_its_content_when_it_grows_and_returns_at_its_final_size():
    memory = TileMemory()
    memory.allocate_bytes(4096)[:] = 1
    tiles = memory.close_mapping(memory.open_mapping(4096, 2**24), 8192)
    assert (tiles[:4096] == 1).all() and memory.count_spare_bytes() == 0
    del tiles
    assert memory.count_spare_bytes() == 8192
    memory.open_mapping(8192, 2**24)
    assert memory.count_spare_bytes() == 8192
