"""Loading into the memory of rows that were evicted."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_array_equal

from detnewton.errors import InputError
from detnewton.numerics.tile_memory import TileMemory
from testing.loading import load_shard
from testing.shards import build_columns, write_columns


def copy_tiles(directory, memory):
    return np.hstack(
        [block.tiles.read_columns(block.positions).ravel() for block in load_shard(directory, memory=memory).blocks]
    )


def test_reused_memory_does_not_change_a_cell_or_the_padding(tmp_path):
    memory = TileMemory()
    for row_count, feature_count, group_size in (
        (99_999, 5, 33_000),
        (70_001, 9, 10**6),
        (77, 2, 9),
        (99_999, 6, 50_000),
    ):
        invalid_columns = {f"x{index}": np.full(row_count, np.nan, np.float32) for index in range(12)}
        write_columns(tmp_path / "shard.parquet", build_columns(row_count) | invalid_columns)
        with pytest.raises(InputError):
            copy_tiles(tmp_path, memory)
        table = pa.table(build_columns(row_count, feature_count))
        pq.write_table(table, tmp_path / "shard.parquet", row_group_size=group_size)
        assert_array_equal(copy_tiles(tmp_path, memory), copy_tiles(tmp_path, None))


def test_only_unreferenced_tiles_are_reused():
    memory = TileMemory()
    referenced = memory.allocate_bytes(512)[:]
    referenced[:] = 1
    memory.allocate_bytes(512)[:] = 2
    reused = memory.allocate_bytes(51_200)
    assert_array_equal(reused[:512], 2)
    reused[:] = 3
    assert_array_equal(referenced, 1)


def test_evicted_tiles_are_reused_although_smaller_mappings_are_spare():
    evictable = []
    memory = TileMemory(lambda: bool(evictable) and evictable.pop() is not None)
    tiles, small_arrays = memory.allocate_bytes(2**20), [memory.allocate_bytes(2**17) for _ in range(64)]
    tiles[:] = 1
    evictable.append(tiles)
    del tiles, small_arrays
    assert memory.allocate_bytes(2**20).all()
    memory.limit_spare_bytes(2**20)
    assert memory.allocate_bytes(2**20).all()
