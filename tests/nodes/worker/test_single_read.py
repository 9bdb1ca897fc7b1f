"""A worker verifies the buffers that it decodes, and reads nothing twice for that."""

import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import xxhash
from msgspec.structs import replace
from pyarrow import feather

from detnewton.datasets import fingerprint
from detnewton.datasets.fingerprint import hash_file
from detnewton.datasets.listing import DataLocation, list_snapshot_files
from detnewton.formats.block_lists import select_regions
from detnewton.formats.fingerprints import combine_fingerprints
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSize
from detnewton.readers.stores import direct_io
from detnewton.readers.stores.data_file import LocalInput
from detnewton.training.scheduler.messages import FingerprintReport
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import build_columns
from testing.waiting import wait_until_async
from tests.nodes.worker.leader import get_last_report, unpack_files

ROW_GROUP_SIZE, ROW_GROUP_COUNT = 32_768, 4
FEATURE_COUNT = 20


def write_table(root, suffix="parquet"):
    """Return the file's path, entry and hashes."""
    (path := root / f"hour/part.{suffix}").parent.mkdir()
    table = pa.table(build_columns(ROW_GROUP_SIZE * ROW_GROUP_COUNT, FEATURE_COUNT))
    if suffix == "parquet":
        pq.write_table(table, path, ROW_GROUP_SIZE, use_dictionary=False, compression="none")
    elif suffix == "arrow":
        feather.write_feather(table, path, "uncompressed")
    else:
        pyarrow.csv.write_csv(table, path)
    [(entry, file)] = list_snapshot_files(DataLocation(str(root)), "hour").items()
    return path, entry, hash_file(file)


async def assign_listed_snapshot(leader, **fields):
    inventory = await leader.assign_window("hour", needs_feature_names=False, **fields)
    leader.feature_names = sorted(f"x{index}" for index in range(FEATURE_COUNT))
    return inventory


def allocate_parts(leader, entry, hashes, parts=(0,), part_count=1, is_copy=True, **options):
    splits = {}
    for part in parts:
        regions = select_regions(hashes.block_list, Split(entry, part, part_count))
        splits[part] = Split(replace(entry, fingerprint=f"{hashes.fingerprint} {regions}"), part, part_count)
    leader.allocate_splits(splits, fingerprint_digest=combine_fingerprints([hashes.fingerprint]) * is_copy, **options)


def invert_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


async def count_read_bytes(leader, task=None):
    """Return the reported bytes once every allocated split is answered."""
    leader.send_request(task)
    await wait_until_async(lambda: len(leader.list_answered_splits()) == len(leader.tasks))
    return leader.get_answers()[-1].parts[0].read_byte_count


@pytest.mark.parametrize(
    ("suffix", "part_count", "is_direct"),
    [("parquet", 1, False), ("parquet", 4, False), ("parquet", 4, True), ("arrow", 1, False), ("csv", 1, False)],
)
async def test_verification_adds_no_read_and_every_read_is_reported(
    start_worker, tmp_path, monkeypatch, suffix, part_count, is_direct
):
    monkeypatch.setattr(direct_io, "_is_cached", lambda _file: not is_direct)
    (_, entry, hashes), unverified_leader = write_table(tmp_path, suffix), start_worker()
    await assign_listed_snapshot(unverified_leader)
    unverified_leader.allocate_splits({part: Split(entry, part, part_count) for part in range(part_count)})
    unverified_byte_count = await count_read_bytes(unverified_leader)

    leader, first_count = start_worker(is_private=True), psutil.Process().io_counters().read_chars
    await assign_listed_snapshot(leader)
    allocate_parts(leader, entry, hashes, range(part_count), part_count)
    byte_count = await count_read_bytes(leader)

    assert entry.byte_count <= byte_count <= 1.03 * unverified_byte_count
    assert byte_count == pytest.approx(psutil.Process().io_counters().read_chars - first_count, rel=0.03)
    assert not leader.get_messages(FingerprintReport)


async def test_blocks_of_unselected_columns_are_not_read(start_worker, tmp_path, monkeypatch):
    monkeypatch.setattr(fingerprint, "_BLOCK_BYTES", 2**18)
    (_, entry, hashes), leader = write_table(tmp_path), start_worker()
    await assign_listed_snapshot(leader, data_settings=DataSettings(features=("x0", "x1")))
    leader.feature_names = ["x0", "x1"]
    allocate_parts(leader, entry, hashes, is_copy=False)
    assert await count_read_bytes(leader) < 0.3 * entry.byte_count


@pytest.mark.parametrize("is_copy", [False, True])
async def test_changed_bit_fails_the_split_that_reads_it(start_worker, tmp_path, is_copy):
    path, _, hashes = write_table(tmp_path)
    invert_bit(path, path.stat().st_size * 5 // 8)
    leader = start_worker(is_private=is_copy)
    [entry] = unpack_files((await assign_listed_snapshot(leader)).file_inventories[0])
    allocate_parts(leader, entry, hashes, [1], ROW_GROUP_COUNT, is_copy)
    assert await count_read_bytes(leader) < 0.27 * entry.byte_count

    allocate_parts(leader, entry, hashes, [2], ROW_GROUP_COUNT, is_copy)
    leader.send_request()

    failure = (await wait_until_async(leader.collect_failures))[2]
    assert (failure.size, failure.is_input_error, leader.get_answers()) == (SplitSize(), not is_copy, [])
    if is_copy:
        assert (await wait_until_async(lambda: get_last_report(leader))).files[path.name] != hashes.fingerprint


@pytest.mark.parametrize("task", [None, b""], ids=["load", "profile"])
async def test_wrong_read_of_a_correct_file_fails_until_the_storage_recovers(start_worker, tmp_path, monkeypatch, task):
    (_, entry, hashes), leader = write_table(tmp_path), start_worker()
    read_range = LocalInput._read_unobserved_range

    def read_wrong_range(source, start, stop):
        content = bytearray(read_range(source, start, stop))
        if start <= 1000 < stop:
            content[1000 - start] ^= 1
        return memoryview(content)

    await assign_listed_snapshot(leader, data_settings=DataSettings(missing="mean" if task == b"" else None))
    with monkeypatch.context() as patch:
        patch.setattr(direct_io, "_is_cached", lambda _file: True)
        patch.setattr(LocalInput, "_read_unobserved_range", read_wrong_range)
        allocate_parts(leader, entry, hashes, is_copy=False)
        leader.send_request(task)
        failure = (await wait_until_async(leader.collect_failures))[0]
    assert "a second read matches" in failure.message and not (failure.is_input_error or leader.get_answers())
    allocate_parts(leader, entry, hashes, is_copy=False, retried_splits=[0])
    await wait_until_async(leader.get_answers)


@pytest.mark.parametrize("task", [None, b""], ids=["load", "profile"])
async def test_copy_that_cannot_be_decoded_is_no_input_error(start_worker, tmp_path, task):
    (path, entry, hashes), leader = write_table(tmp_path), start_worker(is_private=True)
    invert_bit(path, -1)
    await assign_listed_snapshot(leader)
    allocate_parts(leader, entry, hashes)
    leader.send_request(task)
    failure = (await wait_until_async(leader.collect_failures))[0]
    assert "differs from its expected fingerprint" in failure.message and not failure.is_input_error


@pytest.mark.parametrize("features", [(), ("x0", "x1")])
async def test_designated_worker_hashes_and_trains_from_one_read(start_worker, tmp_path, features):
    (_, entry, hashes), leader = write_table(tmp_path), start_worker("part", is_private=True)
    await leader.assign_window("hour", data_settings=DataSettings(features=features), worker_listed_snapshots=["hour"])
    assert (await wait_until_async(lambda: get_last_report(leader))).files == {entry.path: hashes.fingerprint}
    leader.allocate_files()
    assert await count_read_bytes(leader) < 1.03 * entry.byte_count


@pytest.mark.parametrize("features", [(), ("x0", "x1")])
@pytest.mark.parametrize("is_stale", [False, True])
async def test_preloaded_rows_are_verified_when_they_are_allocated(start_worker, tmp_path, reads, features, is_stale):
    (path, entry, hashes), leader = write_table(tmp_path), start_worker("part", is_private=True)
    if is_stale:
        invert_bit(path, 1000)
    await leader.assign_window("hour", data_settings=DataSettings(features=features))
    report = await wait_until_async(lambda: get_last_report(leader))
    assert (report.files, report.footers) == ({}, {entry.path: hashes.block_list.split()[-1]})
    await wait_until_async(lambda: not leader.worker._slots[""].host.list_preloading_files())

    allocate_parts(leader, entry, hashes)

    if is_stale:
        leader.send_request()
        await wait_until_async(leader.collect_failures)
        assert not leader.get_answers()
    else:
        assert await count_read_bytes(leader) < 1.03 * entry.byte_count
        assert reads.counts["hour/part"] == ROW_GROUP_COUNT


async def test_second_model_does_not_repeat_a_preload_and_takes_its_verified_tiles(start_worker, tmp_path, monkeypatch):
    monkeypatch.setattr(fingerprint, "_BLOCK_BYTES", 2**16)
    (_, entry, hashes), leader = write_table(tmp_path), start_worker("part", is_private=True)
    await leader.assign_window("hour", slot="first")
    host = leader.worker._slots["first"].host
    await wait_until_async(lambda: not host.list_preloading_files())
    allocate_parts(leader, entry, hashes)
    await count_read_bytes(leader)

    settings = DataSettings(features=("x1*",))
    await leader.assign_window("hour", slot="second", data_settings=settings)
    allocate_parts(leader, entry, hashes)
    await count_read_bytes(leader)

    assert host.get_usage()[0] < 1.15 * entry.byte_count


@pytest.mark.parametrize("is_stale", [False, True])
async def test_sequential_fingerprint_takes_one_more_read_for_all_parts(start_worker, tmp_path, is_stale):
    (path, entry, hashes), leader = write_table(tmp_path), start_worker()
    expected = f"{entry.byte_count}:{xxhash.xxh3_64_hexdigest(path.read_bytes() + b'x' * is_stale)}"
    await assign_listed_snapshot(leader)
    allocate_parts(leader, entry, hashes._replace(fingerprint=expected, block_list=""), range(4), 4, is_copy=False)
    if is_stale:
        leader.send_request()
        await wait_until_async(lambda: len(leader.collect_failures()) == 4)
        assert not leader.get_answers()
    else:
        assert await count_read_bytes(leader) == pytest.approx(2 * entry.byte_count, rel=0.03)


@expect_known_issue("the hash of format version 3 takes a read of its own")
async def test_sequential_fingerprint_of_an_undivided_file_takes_no_further_read(start_worker, tmp_path):
    (path, entry, hashes), leader = write_table(tmp_path), start_worker()
    expected = f"{entry.byte_count}:{xxhash.xxh3_64_hexdigest(path.read_bytes())}"
    await assign_listed_snapshot(leader)
    allocate_parts(leader, entry, hashes._replace(fingerprint=expected, block_list=""), is_copy=False)
    read_count = await count_read_bytes(leader) / entry.byte_count
    check_expectation(read_count < 1.1, read_count)
