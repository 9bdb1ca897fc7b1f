"""A worker's messages, when allocations change and reads stall or fail."""

import asyncio
import errno
import random
import shutil
from unittest.mock import Mock

import pytest
from msgspec import structs
from msgspec.structs import replace

from detnewton.datasets.fingerprint import FileHashes, hash_file
from detnewton.datasets.listing import DataLocation, compute_change_digest, compute_site_digests, list_snapshot_files
from detnewton.datasets.snapshots import find_files
from detnewton.formats.fingerprints import combine_fingerprints
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSize
from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.worker.session import Session
from detnewton.optimizer.worker_step import WorkerStep
from detnewton.readers.errors import DataUnavailableError
from detnewton.training.retrain.messages import RejectionReason, Submission
from detnewton.training.scheduler.messages import (
    FingerprintReport,
    Inventory,
    TaskRole,
    WorkerProgress,
    compute_split_key,
)
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until_async
from tests.nodes.worker.leader import unpack_files


@pytest.fixture
def paths(tmp_path):
    return write_shards(tmp_path / "hour-0", shard_count=4, row_count=100)


def list_files(root):
    files = list_snapshot_files(DataLocation(str(root)), "hour-0")
    return {structs.replace(entry, version=""): file for entry, file in files.items()}


async def test_expected_listing_is_not_sent(start_worker, tmp_path, paths):
    leader, files = start_worker(), list_snapshot_files(DataLocation(str(tmp_path)), "hour-0")
    digests = compute_site_digests(files, compute_change_digest)

    for site_digests, expected_files in ((digests, None), (digests | {"site": "other"}, list(files))):
        assert (
            unpack_files((await leader.assign_window("hour-0", change_digests=[site_digests])).file_inventories[0])
            == expected_files
        )


async def test_inventory_follows_late_files_and_the_marker(start_worker, tmp_path):
    leader = start_worker("shard-0")
    inventory = await leader.assign_window("hour-0")
    assert (unpack_files(inventory.file_inventories[0]), inventory.is_input_error) == (
        [],
        False,
    ) and "hour-0" in inventory.error

    write_shards(tmp_path / "staging", shard_count=2)
    (tmp_path / "staging").rename(tmp_path / "hour-0")
    await wait_until_async(lambda: unpack_files(leader.get_messages(Inventory)[-1].file_inventories[0]))
    (tmp_path / "hour-0" / "_SUCCESS").touch()
    await wait_until_async(lambda: leader.get_messages(Inventory)[-1].file_inventories[0].is_marked)

    inventory = leader.get_messages(Inventory)[-1]
    assert ([entry.path for entry in unpack_files(inventory.file_inventories[0])], inventory.error) == (
        ["shard-0.parquet"],
        "",
    )


async def test_invalid_input_is_reported_and_the_next_snapshot_is_served(start_worker, tmp_path, paths):
    [path] = write_shards(tmp_path / "hour-1", shard_count=1)
    path.write_bytes(path.read_bytes()[:1000])
    leader = start_worker()

    inventory = await leader.assign_window("hour-1")
    assert inventory.is_input_error and "shard-0.parquet" in inventory.error
    assert (await leader.assign_window("../hour-0")).is_input_error
    await leader.assign_window("hour-0")
    leader.allocate_files()
    await leader.run_round(paths)


async def test_parts_of_a_file_cover_its_rows_once(start_worker, paths):
    leader = start_worker()
    entry = unpack_files((await leader.assign_window("hour-0")).file_inventories[0])[0]
    leader.allocate_splits({part: Split(entry, part, 7) for part in range(7)})
    await leader.run_round(paths[:1])


async def test_empty_file_needs_no_matching_features(start_worker, tmp_path, paths):
    write_columns(tmp_path / "hour-0" / "empty.parquet", build_columns(0, feature_count=2))
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files()
    await leader.run_round(paths)


async def test_stalled_read_is_reported_as_progress_and_ignored_once_its_split_is_covered(start_worker, paths, reads):
    reads.stall_file("hour-0/shard-0")
    reads.stall_file("hour-0/shard-1")
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files([2, 0, 1])
    leader.send_request()
    await wait_until_async(lambda: [m for m in leader.get_messages(WorkerProgress) if m.elapsed_seconds > 0.5])
    assert leader.get_completed_share() == pytest.approx(1 / 3, abs=0.02)
    assert not leader.get_answers()

    leader.allocate_files([2, 0, 1, 3], roles=dict.fromkeys([0, 1], TaskRole.COVERED))

    await wait_until_async(lambda: leader.list_answered_splits() == [2, 3])
    await leader.check_answer(paths[2:], part_count=len(leader.get_answers()))
    assert set(reads.counts.values()) == {1}
    await wait_until_async(lambda: leader.get_completed_share() == 1)


async def test_deferred_splits_follow_the_others_in_a_second_part(start_worker, paths):
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.send_request()

    leader.allocate_files(roles=dict.fromkeys([0, 1, 2], TaskRole.DEFERRED))

    await leader.check_answer(paths, part_count=2)
    assert [answer.parts[0].splits for answer in leader.get_answers()] == [[3], [0, 1, 2]]


async def test_pool_worker_starts_on_its_own_copies_and_forgets_those_that_it_does_not_get(
    start_worker, tmp_path, reads
):
    paths, leader = sorted(write_shards(tmp_path / "hour-0", shard_count=18, row_count=100)), start_worker()
    inventory = await leader.assign_window("hour-0")
    keys = [compute_split_key("hour-0", Split(file)) for file in unpack_files(inventory.file_inventories[0])]
    allocated, other = (index for index, key in enumerate(keys) if key in inventory.cached_keys)
    await wait_until_async(lambda: len(reads.counts) == 2)

    leader.allocate_files([allocated])
    await leader.run_round([paths[allocated]])

    assert list(reads.counts.values()) == [1, 1]
    cached_keys = (await leader.assign_window("hour-0")).cached_keys
    assert keys[allocated] in cached_keys and keys[other] not in cached_keys


async def test_evaluation_that_raises_is_reported_and_repeated_in_the_next_attempt(start_worker, paths, monkeypatch):
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files()
    with monkeypatch.context() as patch:
        patch.setattr(WorkerStep, "evaluate", Mock(side_effect=MemoryError("no room for the Hessian")))
        leader.send_request()
        failures = await wait_until_async(leader.collect_failures)
    assert sorted(failures) == [0, 1, 2, 3]
    assert failures[0].message == "evaluation failed: MemoryError: no room for the Hessian"

    leader.allocate_files(retried_splits=list(failures))

    await leader.check_answer(paths)


async def test_split_that_is_excluded_after_its_evaluation_leaves_the_sums(start_worker, paths, reads):
    gate = reads.stall_file("hour-0/shard-1")
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files([0, 1, 2])
    leader.send_request()
    await leader.wait_for_splits(2)

    leader.allocate_files([1, 2, 3])
    gate.set()

    await leader.check_answer(paths[1:])
    assert set(reads.counts.values()) == {1}


async def test_unavailable_split_is_reported_with_its_size_and_read_again_in_each_attempt(start_worker, paths, reads):
    reads.errors["hour-0/shard-1"] = DataUnavailableError(OSError(errno.EIO, "I/O error"))
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.send_request()
    for _ in range(3):
        leader.allocate_files(retried_splits=[1])
        await wait_until_async(
            lambda: leader.tasks[1].attempt in [f.attempt for f in leader.collect_failures().values()]
        )
    failures = leader.collect_failures()
    assert (list(failures), failures[1].is_input_error, failures[1].size) == ([1], False, SplitSize(100, 100))
    assert reads.counts["hour-0/shard-1"] >= 3
    assert await wait_until_async(leader.list_answered_splits) == [0, 2, 3]

    reads.errors.clear()
    leader.allocate_files(retried_splits=[1])

    await leader.check_answer(paths, part_count=2)


async def test_invalid_split_does_not_delay_the_others(start_worker, paths, reads):
    write_columns(paths[3], build_columns(70, feature_count=4))
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files()
    leader.send_request()
    failure = (await wait_until_async(leader.collect_failures))[3]
    assert failure.is_input_error and failure.size.row_count == 70
    assert "shard-3.parquet" in failure.message and "missing ['x4']" in failure.message
    await wait_until_async(leader.get_answers)

    leader.allocate_files([0, 1, 2])

    await leader.check_answer(paths[:3])


async def test_each_speculative_task_is_a_part_of_its_own_and_ends_with_its_request(start_worker, paths):
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files([0, 1])
    await leader.run_round(paths[:2])

    leader.allocate_files(roles=dict.fromkeys([2, 3], TaskRole.SPECULATIVE))

    await leader.check_answer(paths, part_count=3)
    assert all(answer.parts[0].is_speculative and answer.parts[0].is_kept for answer in leader.get_answers()[1:])
    leader.send_request()
    assert await wait_until_async(leader.list_answered_splits) == [0, 1]


async def test_unacknowledged_part_is_repeated_over_the_second_path(start_worker, paths):
    leader = start_worker()
    leader.is_acknowledging = False
    await leader.assign_window("hour-0", report_seconds=0.02)
    leader.allocate_files()
    await leader.run_round(paths)

    await wait_until_async(lambda: len(leader.repeats) >= 2)

    assert len({answer.contributions[0].part_number for answer in leader.get_answers() + leader.repeats}) == 1


async def test_only_the_newest_request_is_answered(start_worker, paths, reads):
    gate = reads.stall_file("hour-0/shard-1")
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files()
    leader.send_request()
    await leader.wait_for_splits(3)

    leader.send_request()
    gate.set()

    await leader.check_answer(paths)
    assert len(leader.get_messages(Submission)) == 1


async def test_splits_of_a_part_are_evaluated_again_only_if_it_was_stale(start_worker, paths):
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files([0, 1, 2])
    await leader.run_round(paths[:3])
    leader.allocate_files([1, 2])
    await wait_until_async(lambda: leader.get_completed_share() == 1)
    [answer] = leader.get_answers()

    leader.reject_answer(answer, RejectionReason.STALE_ALLOCATION)

    await leader.check_answer(paths[1:3])


async def test_everything_is_repeated_for_a_leader_that_forgot_the_worker(start_worker, paths):
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files()
    await leader.run_round(paths)
    [answer] = leader.messages[:] = leader.get_answers()

    leader.reject_answer(answer, RejectionReason.NOT_ANNOUNCED)

    await leader.check_answer(paths)
    assert isinstance(leader.messages[0], Inventory) and isinstance(leader.messages[-1], Submission)


async def test_loading_continues_through_a_change_of_leader_and_a_storage_outage(start_worker, tmp_path, paths, reads):
    gate = reads.stall_file("hour-0/shard-1")
    leader = start_worker()
    await leader.assign_window("hour-0", retrain_id="retrain")
    leader.allocate_files()
    leader.send_request()
    await leader.wait_for_splits(3)
    leader.worker.handle_assignment(None, "")
    await leader.assign_window("hour-0", retrain_id="retrain", epoch=2)
    leader.allocate_files()
    gate.set()
    await leader.run_round(paths)

    (tmp_path / "hour-0").rename(tmp_path / "offline")
    assert len((await leader.assign_window("hour-0", retrain_id="retrain", epoch=3)).cached_keys) == 4
    leader.allocate_files()

    await leader.run_round(sorted((tmp_path / "offline").iterdir()))
    assert set(reads.counts.values()) == {1}


async def test_resubmitted_retrain_never_gets_the_listing_of_its_previous_attempt(start_worker, paths):
    leader = start_worker()
    await leader.assign_window("hour-0", retrain_id="retrain")
    write_columns(paths[0], build_columns(200))

    inventory = await leader.assign_window("hour-0", retrain_id="retrain", attempt=2)

    assert unpack_files(inventory.file_inventories[0])[0].byte_count == paths[0].stat().st_size


async def test_stalled_fingerprints_do_not_block_those_of_later_snapshots(start_worker, tmp_path, reads, monkeypatch):
    leader, gate, stalled_paths = start_worker(is_private=True), reads.stall_file("fingerprints"), []

    def compute_stalled_fingerprint(file, _report_progress):
        if "hour-2" not in file.path:
            stalled_paths.append(file.path)
            gate.wait()
        return FileHashes(f"paged:{file.size}:content", "", "")

    monkeypatch.setattr("detnewton.datasets.fingerprint_cache.hash_file", compute_stalled_fingerprint)
    for hour in range(3):
        await wait_until_async(lambda hour=hour: len(stalled_paths) == hour)
        write_shards(tmp_path / f"hour-{hour}", shard_count=1)
        await leader.assign_window(f"hour-{hour}")

    reports = await wait_until_async(lambda: leader.get_messages(FingerprintReport))
    assert list(reports[0].snapshots) == ["hour-2"]


async def test_worker_survives_an_undecodable_request(start_worker, paths, caplog):
    leader = start_worker()
    await leader.assign_window("hour-0")
    leader.allocate_files()
    leader.send_request(task=b"\xc1")
    await wait_until_async(lambda: any(report.failures for report in leader.get_messages(WorkerProgress)))
    assert "cannot evaluate the request" in caplog.messages
    leader.send_request()
    leader.allocate_files(retried_splits=range(len(paths)))  # A leader offers failed splits again.
    await leader.check_answer(paths)


async def test_shard_is_loaded_before_its_allocation(start_worker, tmp_path, paths, reads):
    for hour in (1, 2):
        new_paths = write_shards(tmp_path / f"hour-{hour}", shard_count=1, row_count=100 + hour)
    leader = start_worker("shard-0", preload=Preload(["hour-0"], DataSettings()))
    await wait_until_async(lambda: reads.counts["hour-0/shard-0"])
    await leader.assign_window("hour-1")
    await wait_until_async(lambda: reads.counts["hour-1/shard-0"])

    leader.worker.handle_preload(Preload(["hour-2"], DataSettings()))
    await asyncio.sleep(0.1)
    assert not reads.counts["hour-2/shard-0"]
    leader.worker.handle_assignment(None, "")
    await wait_until_async(lambda: reads.counts["hour-2/shard-0"])

    cached_keys = (await leader.assign_window("hour-2")).cached_keys
    leader.allocate_files()
    assert [task.key in cached_keys for task in leader.tasks] == [True]
    await leader.run_round(new_paths)
    assert set(reads.counts.values()) == {1}


async def test_pool_worker_with_its_own_disk_reads_a_preloaded_file_once(start_worker, tmp_path, reads):
    paths = write_shards(tmp_path / "hour-0", shard_count=16, row_count=2000)
    for path in paths[1:]:
        shutil.copyfile(paths[0], path)  # All splits then have one `fingerprint_digest`.
    leader = start_worker(is_private=True)
    leader.worker.handle_preload(Preload(["hour-0"], DataSettings()))
    await wait_until_async(lambda: any(reads.counts.values()))
    inventory = await leader.assign_window("hour-0")
    fingerprint = hash_file(find_files(str(tmp_path))[0]).fingerprint
    splits = [Split(replace(file, fingerprint=fingerprint)) for file in unpack_files(inventory.file_inventories[0])]
    leader.allocate_splits(dict(enumerate(splits)), fingerprint_digest=combine_fingerprints([fingerprint]))
    await leader.run_round(paths)
    assert set(reads.counts.values()) == {1}


async def test_sums_do_not_depend_on_the_order_in_which_splits_finish_loading(start_worker, tmp_path, reads):
    paths = write_shards(tmp_path / "hour-0", shard_count=8, row_count=100)
    answers = []
    for delayed_index in (0, 4):
        gate, leader = reads.stall_file(f"hour-0/shard-{delayed_index}"), start_worker()
        await leader.assign_window("hour-0")
        leader.allocate_files()
        leader.send_request()
        await leader.wait_for_splits(7)
        gate.set()
        await leader.check_answer(paths)
        answers.append([array.tobytes() for array in leader.get_answers()[0].contributions[0].get_arrays()])
    assert answers[0] == answers[1]


async def test_part_that_finishes_as_its_split_is_withdrawn_is_not_sent(start_worker, tmp_path, monkeypatch):
    paths, leader = write_shards(tmp_path / "hour-0", shard_count=2), start_worker()
    finish_part = Session.finish_part

    def finish_part_after_allocation(*arguments):
        monkeypatch.setattr(Session, "finish_part", finish_part)
        leader.allocate_files([1])
        finish_part(*arguments)

    monkeypatch.setattr(Session, "finish_part", finish_part_after_allocation)
    await leader.assign_window("hour-0")
    leader.allocate_files()
    await leader.run_round(paths[1:])


@pytest.mark.parametrize("memory_limit", [10**6, 10**9])
@pytest.mark.parametrize("seed", range(3))
async def test_answer_covers_the_newest_allocation_under_random_changes_and_failures(
    start_worker, tmp_path, reads, seed, memory_limit
):
    paths = [
        write_columns(tmp_path / "hour" / f"part-{index}.parquet", build_columns(2000 * index)) for index in range(10)
    ]
    leader, generator = start_worker(memory_limit=memory_limit), random.Random(seed)
    await leader.assign_window("hour")
    for _ in range(6):
        failing_name = f"hour/part-{generator.randrange(10)}"
        reads.errors[failing_name] = DataUnavailableError("I/O error")
        leader.send_request()
        for _ in range(generator.randint(1, 4)):
            await asyncio.sleep(generator.random() / 100)
            indexes = generator.sample(range(10), generator.randint(1, 10))
            answer_count = len(leader.get_answers())
            leader.allocate_files(indexes)
            if answer_count:
                leader.send_request()
        reads.errors.clear()
        # A part may have been sent without the failed split, which then follows in a supplement.
        async with asyncio.timeout(10):
            while leader.list_answered_splits() != sorted(indexes):
                attempts = {(index, failure.attempt) for index, failure in leader.collect_failures().items()}
                if failed := [task.index for task in leader.tasks if (task.index, task.attempt) in attempts]:
                    leader.allocate_files(indexes, retried_splits=failed)
                await asyncio.sleep(0.005)
        await leader.check_answer([paths[index] for index in indexes], part_count=min(len(leader.get_answers()), 2))


async def test_unknown_category_fails_its_split_only_while_the_encoding_is_provisional(start_worker, tmp_path):
    write_columns(tmp_path / "hour-0" / "shard.parquet", {"site": ["news", "games"] * 10, "label": [0, 0, 1, 1] * 5})
    encoding = Encoding(columns=(InputColumn("site", ("news",), category_type=CategoryType.TEXT),), matches_values=True)
    leader = start_worker()
    await leader.assign_window("hour-0", data_settings=DataSettings(categorical=("site",)))
    leader.feature_names = sorted(encoding.list_feature_names())
    leader.send_request(encoding=encoding, is_provisional=True)
    leader.allocate_files()
    assert (await wait_until_async(leader.collect_failures))[0].is_input_error
    leader.send_request(encoding=encoding)
    leader.allocate_files(retried_splits=[0])
    await wait_until_async(leader.get_answers)
