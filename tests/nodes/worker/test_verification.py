"""A worker uses no row, size or profile of a file that is not the one that the leader expects."""

import os

import pytest
from msgspec.structs import replace

from detnewton.datasets import fingerprint_cache
from detnewton.datasets.fingerprint import hash_file
from detnewton.datasets.listing import DataLocation, compute_change_digest, compute_site_digests, list_snapshot_files
from detnewton.formats.fingerprints import combine_fingerprints
from detnewton.formats.splits import Split, SplitSize
from detnewton.training.scheduler.messages import FingerprintReport
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until_async
from tests.nodes.worker.leader import get_last_report, unpack_files


@pytest.fixture
def paths(tmp_path):
    return write_shards(tmp_path / "hour", shard_count=6, row_count=100)


def list_files(root):
    return list_snapshot_files(DataLocation(str(root)), "hour")


@pytest.mark.parametrize("task", [None, b""], ids=["load", "profile"])
@pytest.mark.parametrize("change", ["truncated", "same_size_and_time"])
async def test_copy_that_changes_after_its_fingerprint_gives_no_rows_and_no_size(start_worker, tmp_path, change, task):
    (path := tmp_path / "hour/part.csv").parent.mkdir()
    path.write_text("x0,label\n" + "1,0\n2,1\n" * 50)
    leader, status = start_worker("part", is_private=True), path.stat()
    entry = unpack_files(
        (
            await leader.assign_window("hour", needs_feature_names=False, worker_listed_snapshots=["hour"])
        ).file_inventories[0]
    )[0]
    fingerprint = (await wait_until_async(lambda: get_last_report(leader))).files["part.csv"]
    path.write_text("x0,label\n" + "2,0\n1,1\n" * (5 if change == "truncated" else 50))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    leader.feature_names = ["x0"]
    leader.allocate_splits({0: Split(entry)}, fingerprint_digest=combine_fingerprints([fingerprint]))
    leader.send_request(task)

    failure = (await wait_until_async(leader.collect_failures))[0]
    assert (failure.size, failure.is_input_error, leader.get_answers()) == (SplitSize(), False, [])
    await wait_until_async(lambda: get_last_report(leader).files != {"part.csv": fingerprint})


async def test_file_that_is_truncated_while_it_is_loaded_gives_no_size(start_worker, paths, reads):
    gate, leader = reads.stall_file("hour/shard-0"), start_worker()
    await leader.assign_window("hour")
    leader.allocate_files([0])
    leader.send_request()
    await wait_until_async(lambda: reads.counts["hour/shard-0"])
    write_columns(paths[0], build_columns(10))
    gate.set()

    failure = (await wait_until_async(leader.collect_failures))[0]
    assert (failure.size, failure.is_input_error) == (SplitSize(), False)


async def test_cached_rows_are_not_used_under_another_fingerprint(start_worker, tmp_path, paths):
    leader, (entry, file) = start_worker(is_private=True), next(iter(list_files(tmp_path).items()))
    await leader.assign_window("hour")
    leader.allocate_splits({0: Split(entry)}, fingerprint_digest=combine_fingerprints([hash_file(file).fingerprint]))
    await leader.run_round(paths[:1])

    for attempt, digest in enumerate((combine_fingerprints([f"{file.size}:0"]), 0)):
        leader.messages.clear()
        leader.allocate_splits({attempt + 1: Split(entry)}, fingerprint_digest=digest)
        leader.send_request()
        await wait_until_async(lambda attempt=attempt: attempt + 1 in leader.collect_failures())
        assert not leader.get_answers()


async def test_reader_of_the_root_reads_only_a_mismatching_file_again_and_sends_no_report(
    start_worker, tmp_path, paths, monkeypatch
):
    leader, files, hashed_paths = start_worker(), list_files(tmp_path), []

    def record_path(file, report_progress):
        hashed_paths.append(file.path)
        return hash_file(file, report_progress)

    monkeypatch.setattr(fingerprint_cache, "hash_file", record_path)
    await leader.assign_window("hour", change_digests=[compute_site_digests(files, compute_change_digest)])
    (valid, file), (stale, _), *_ = files.items()
    fingerprint = hash_file(file).fingerprint
    leader.allocate_splits(
        {i: Split(replace(entry, fingerprint=fingerprint)) for i, entry in enumerate((valid, stale))}
    )
    leader.send_request()

    await wait_until_async(lambda: leader.collect_failures() and leader.get_answers())
    failure = leader.collect_failures()[1]
    assert failure.is_input_error and failure.size == SplitSize() and "manifest's fingerprint" in failure.message
    assert leader.list_answered_splits() == [0] and hashed_paths == [str(paths[1])]
    assert not leader.get_messages(FingerprintReport)


async def test_designated_worker_hashes_its_files_in_the_roots_path_if_it_is_their_source(
    start_worker, tmp_path, paths
):
    leader = start_worker("shard-0")
    assert (await leader.assign_window("hour", worker_listed_snapshots=["hour"])).file_inventories[0].is_root_path
    report = await wait_until_async(lambda: get_last_report(leader))
    assert report.files == {paths[0].name: hash_file(next(iter(list_files(tmp_path).values()))).fingerprint}


async def test_hung_and_failed_reads_cost_only_their_files_and_are_tried_again(
    start_worker, tmp_path, reads, monkeypatch
):
    paths = write_shards(tmp_path / "hour/part", shard_count=6, row_count=100)
    names = [f"part/{path.name}" for path in paths]

    def intercept_read(file, report_progress):
        reads.intercept_read(os.path.basename(file.path))
        return hash_file(file, report_progress)

    def count_results():
        report = get_last_report(leader)
        return report and (len(report.files), len(report.errors))

    monkeypatch.setattr(fingerprint_cache, "hash_file", intercept_read)
    monkeypatch.setattr(fingerprint_cache, "HANG_TIMEOUT_SECONDS", 0.2)
    gates, leader = [reads.stall_file(path.name) for path in paths[:4]], start_worker("part", is_private=True)
    reads.errors[paths[4].name] = OSError(5, "Input/output error")
    await leader.assign_window("hour", needs_feature_names=False, worker_listed_snapshots=["hour"])

    await wait_until_async(lambda: count_results() == (1, 5))
    report = get_last_report(leader)
    assert list(report.files) == names[5:] and "has not answered" in report.errors[names[0]]
    assert sorted(report.stalled_paths) == names[:4]
    reads.errors.clear()
    for gate in gates:
        gate.set()
    await wait_until_async(lambda: count_results() == (6, 0))
