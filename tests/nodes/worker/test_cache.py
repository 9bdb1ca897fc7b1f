"""What a worker reads again, across rounds, retrains and windows."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cache.split_cache import SplitCache
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split
from detnewton.numerics.tile_memory import TileMemory
from detnewton.training.retrain.messages import Submission
from detnewton.training.scheduler.messages import FingerprintReport, Inventory
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until_async
from tests.nodes.worker.leader import unpack_files


def write_plain_file(path, seed, row_count=1000):
    """Files of one row count have one size."""
    values = np.random.default_rng(seed).random((2, row_count), np.float32)
    path.parent.mkdir(exist_ok=True)
    table = pa.table({"x": values[0], "label": (values[1] < 0.3).astype(np.float32)})
    pq.write_table(table, path, use_dictionary=False, compression="none", write_statistics=False)
    return path


async def run_retrain(leader, snapshots, paths, decays=None, **fields):
    await leader.assign_window(*snapshots, **fields)
    leader.allocate_files()
    await leader.run_round(paths, decays)


async def test_window_reads_only_its_new_snapshot(start_worker, tmp_path, reads):
    paths = [write_plain_file(tmp_path / f"hour-{hour}" / "part.parquet", hour) for hour in range(5)]
    leader = start_worker()
    for newest in (2, 3, 4):
        hours = range(newest, newest - 3, -1)
        snapshots, window = [f"hour-{hour}" for hour in hours], [paths[hour] for hour in hours]
        await leader.assign_window(*snapshots, half_life=1)
        await wait_until_async(lambda: leader.get_messages(FingerprintReport))
        leader.allocate_files()
        await leader.run_round(window, [1, 0.5, 0.25])

    assert list(reads.counts.values()) == [1] * 5
    assert sorted(leader.inventory.cached_keys) == sorted(task.key for task in leader.tasks if task.age > 0)
    repeated_byte_count = 4 * (pq.read_metadata(paths[4]).serialized_size + 8)  # Thrice to list, once to measure.
    repeated_byte_count += paths[4].stat().st_size  # The file that states the columns is hashed, as it may be a copy.
    assert leader.get_messages(Submission)[-1].parts[0].read_byte_count == pytest.approx(
        paths[4].stat().st_size + repeated_byte_count, abs=16
    )


async def test_older_snapshot_may_have_other_columns_but_the_newest_may_not(start_worker, tmp_path):
    new_path = write_columns(tmp_path / "new" / "part.parquet", build_columns(100, 3))
    old_columns = {name: values for name, values in build_columns(900, 5).items() if name != "x1"}
    old_path = write_columns(tmp_path / "old" / "part.parquet", old_columns | {"note": ["text"] * 900})
    leader = start_worker()
    await run_retrain(leader, ["new", "old"], [new_path, old_path])
    feature_names = leader.inventory.feature_names

    await leader.assign_window("old")
    leader.feature_names = feature_names
    leader.allocate_files()
    leader.send_request()

    assert (await wait_until_async(lambda: leader.collect_failures()))[0].is_input_error


async def test_features_of_a_file_are_read_again_only_if_it_changes(start_worker, tmp_path, reads):
    path, leader = write_plain_file(tmp_path / "hour" / "part.parquet", 0), start_worker()
    os.utime(path, (0, 0))
    for settings in (DataSettings(), DataSettings(features=("x",))) * 2:
        await run_retrain(leader, ["hour"], [path], data_settings=settings)
    assert reads.counts["hour/part"] == 1

    write_plain_file(path, 1)

    await run_retrain(leader, ["hour"], [path])


async def test_snapshot_that_left_the_window_gives_up_its_memory_below_the_limit(start_worker, tmp_path, reads):
    paths = [write_shards(tmp_path / f"hour-{hour}", shard_count=6, row_count=20_000) for hour in range(2)]
    leader = start_worker()
    for hour in (0, 1, 0):
        await run_retrain(leader, [f"hour-{hour}"], paths[hour])
    assert not leader.inventory.cached_keys and reads.counts.total() == 18


@pytest.mark.parametrize(("file_count", "row_count"), [(40, 3000), (1, 120_000)])
async def test_data_above_the_limit_is_streamed_within_it(
    start_worker, tmp_path, reads, monkeypatch, file_count, row_count
):
    paths = write_shards(tmp_path / "hour", shard_count=file_count, row_count=row_count)
    used_byte_counts, reserve_bytes = [], SplitCache.reserve_bytes

    def record_reservation(cache, *byte_counts):
        reserve_bytes(cache, *byte_counts)
        used_byte_counts.append(cache.used_byte_count)

    monkeypatch.setattr(SplitCache, "reserve_bytes", record_reservation)
    leader = start_worker(memory_limit=2 * 10**6)
    await run_retrain(leader, ["hour"], paths)
    chunk_count = reads.counts.total()
    for _ in range(3):
        await leader.run_round(paths)

    assert max(used_byte_counts) <= 2 * 10**6
    assert 3 * chunk_count < reads.counts.total() <= 4 * chunk_count - 3


async def test_streamed_split_whose_rows_change_is_a_failure(start_worker, tmp_path):
    paths = [write_plain_file(tmp_path / "hour" / f"part-{index}.parquet", index, 5000) for index in range(8)]
    for path in paths:
        os.utime(path, (0, 0))
    leader = start_worker(memory_limit=10**6)
    await run_retrain(leader, ["hour"], paths)
    for index, path in enumerate(paths):
        write_plain_file(path, 100 + index, 5000)
        os.utime(path, (0, 0))

    leader.send_request()

    await wait_until_async(lambda: len({*leader.collect_failures(), *leader.list_answered_splits()}) == len(paths))
    failures = leader.collect_failures()
    assert failures and all("it changed" in failure.message for failure in failures.values())
    assert failures.keys().isdisjoint(leader.list_answered_splits())

    # The next listing has the new change times, and the rows that are loaded then have other content hashes.
    await wait_until_async(lambda: len(leader.get_messages(Inventory)) > 1)
    files = unpack_files(leader.get_messages(Inventory)[-1].file_inventories[0])
    splits = {task.index: Split(files[task.index]) if task.index in failures else task.split for task in leader.tasks}
    leader.allocate_splits(splits, retried_splits=failures)
    await wait_until_async(lambda: failures.keys() <= set(leader.list_answered_splits()))
    summaries = [submission.parts[0].summaries for submission in leader.get_messages(Submission)]
    for index in failures:
        assert len({item[index].content_hash for item in summaries if index in item}) == 2


@pytest.mark.parametrize(("memory_limit", "mapping_count"), [(10**9, 4), (23 * 10**6, 0)])
async def test_idle_worker_faults_in_spare_pages_within_its_limit(
    start_worker, tmp_path, monkeypatch, memory_limit, mapping_count
):
    """The rows take 18.6 MB, so spare pages for half as many again are 4 mappings of 2 MiB."""
    results, grow_spare_bytes = [], TileMemory.grow_spare_bytes

    def record_growth(memory, max_byte_count):
        results.append(grow_spare_bytes(memory, max_byte_count))
        return results[-1]

    monkeypatch.setattr("detnewton.numerics.tile_memory._MIN_ROUNDED_BYTES", 2 * 2**20)
    monkeypatch.setattr("detnewton.cache.pipeline.is_memory_scarce", lambda: False)
    path = write_columns(tmp_path / "hour" / "part.parquet", build_columns(80_000, 38))
    leader = start_worker(memory_limit=memory_limit)
    await run_retrain(leader, ["hour"], [path])
    monkeypatch.setattr(TileMemory, "grow_spare_bytes", record_growth)

    leader.worker.handle_assignment(None, "")

    await wait_until_async(lambda: False in results)
    assert results == [True] * mapping_count + [False]


async def test_retrain_of_another_model_leaves_a_window_cached(start_worker, tmp_path, reads):
    paths = [write_plain_file(tmp_path / f"hour-{hour}" / "part.parquet", hour) for hour in (1, 0)]
    leader, other_settings = start_worker(), DataSettings(features=("x",))
    await run_retrain(leader, ["hour-1", "hour-0"], paths, slot="default")
    keys = sorted(task.key for task in leader.tasks)
    await run_retrain(leader, ["hour-1"], paths[:1], slot="other", data_settings=other_settings)

    await leader.assign_window("hour-1", "hour-0", slot="default")
    assert sorted(leader.inventory.cached_keys) == keys

    await run_retrain(leader, ["hour-1", "hour-0"], paths, slot="default")
    assert reads.counts == {"hour-1/part": 1, "hour-0/part": 1}


async def test_file_with_a_batch_above_the_limit_is_refused(start_worker, tmp_path):
    table, path = pa.table({"x": np.zeros(2**24), "label": np.zeros(2**24)}), tmp_path / "hour" / "part.arrow"
    path.parent.mkdir()
    with pa.ipc.new_file(path, table.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        writer.write_table(table)
    leader, baseline = start_worker(memory_limit=10**8), pa.default_memory_pool().total_bytes_allocated()
    await leader.assign_window("hour")
    leader.allocate_files()
    leader.send_request()

    failure = (await wait_until_async(lambda: leader.collect_failures()))[0]
    assert "record batches need 268 MB" in failure.message
    assert failure.required_memory_limit == pytest.approx(2**28 * 8 / 5, rel=0.001)
    assert pa.default_memory_pool().total_bytes_allocated() - baseline < 10**8
