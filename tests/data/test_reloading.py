"""Loading of a shard after another one."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from detnewton.nodes.worker.shard_host import ShardHost
from detnewton.nodes.worker.state import StateStore
from numpy.testing import assert_array_equal

from detnewton.data.fingerprint import FULL_HASH_BYTES
from detnewton.data.loading import load_shard
from detnewton.data.manifest import build_manifest
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings, RetrainSpec, TrainingSettings
from detnewton.numerics.tile_memory import TileMemory
from tests.support.shards import build_columns, write_columns


def compute_sums(directory, memory):
    shard, summary = load_shard(str(directory), "shard", DataSettings(), 2, memory)
    count = len(summary.feature_names)
    return np.append(*shard.compute_gradients(np.zeros(count), np.ones(count), np.full((1, count + 1), 0.1)))


def test_reused_memory_does_not_change_results(tmp_path):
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
            compute_sums(tmp_path, memory)
        table = pa.table(build_columns(row_count, feature_count))
        pq.write_table(table, tmp_path / "shard.parquet", row_group_size=group_size)
        assert_array_equal(compute_sums(tmp_path, memory), compute_sums(tmp_path, None))


def test_only_unreferenced_tiles_are_reused():
    memory = TileMemory()
    referenced = memory.allocate_tiles((1, 4, 32))[0]
    referenced[:] = 1
    memory.allocate_tiles((1, 4, 32))[:] = 2
    memory.reclaim_tiles()
    reused = memory.allocate_tiles((100, 4, 32))
    assert_array_equal(reused[0], 2)
    reused[:] = 3
    assert_array_equal(referenced, 1)


def test_edit_that_the_fingerprint_misses_changes_the_retrain_id_and_the_loaded_shard(tmp_path):
    values = np.zeros(FULL_HASH_BYTES // 8 + 1)
    values[1_000_000] = marker = 1234.5678
    path = tmp_path / "snapshot" / "shard.parquet"
    path.parent.mkdir()
    table = pa.table({"x": values, "label": np.zeros(len(values), bool)})
    pq.write_table(table, path, use_dictionary=False, compression="none", write_statistics=False)
    os.utime(path, (0, 0))
    host = ShardHost("shard", "worker", str(tmp_path), StateStore(None, "shard", "worker"), thread_count=2)

    def read_snapshot():
        manifest = build_manifest(str(path.parent), DataSettings())
        retrain_id = RetrainSpec(snapshot="snapshot", manifest=manifest, settings=TrainingSettings()).compute_id()
        return retrain_id, host.load_snapshot("snapshot", DataSettings())

    old_id, old_summary = read_snapshot()
    assert read_snapshot()[0] == old_id
    path.write_bytes(path.read_bytes().replace(np.float64(marker).tobytes(), np.float64(7).tobytes()))
    new_id, new_summary = read_snapshot()

    assert new_summary.fingerprint == old_summary.fingerprint
    assert new_id != old_id
    assert [old_summary.maxima[0], new_summary.maxima[0]] == [marker, 7]
