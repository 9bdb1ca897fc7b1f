"""An id model's coefficient file outlives its record, on every replica and in backups, until it is pruned."""

import shutil

import pytest
from msgspec.structs import replace

from detnewton.formats.reports import RetrainState
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log.entry import Channel
from testing.waiting import wait_until_async
from tests.storage.replicas import EXPIRING, FENCE, append_id_model, build_commit, flip_byte


async def expire_record(replicas, commit):
    await replicas[0].append_commit(state=RetrainState.PUBLISHED)
    await wait_until_async(lambda: not any(replica.index.blobs.has_blob(commit.record_digest) for replica in replicas))


async def read_coefficients(replica, commit):
    path = await replica.log.coefficients.find_file(commit.coefficient_digest)
    return path and path.read_bytes()


async def test_checkpoint_moves_no_channel_and_resumes_its_retrain(start_replicas):
    (replica,) = await start_replicas(1)
    await append_id_model(replica, b"first")
    commit = replace(build_commit(2, retrain_id="next"), is_checkpoint=True)
    await replica.log.append_commit(commit, FENCE)

    assert (await replica.log.read_channel(Channel.LATEST)).version == 1
    assert (await replica.log.load_resume_state("next")).checkpoint == commit.blobs[commit.checkpoint_digest]


async def test_emptied_replica_fetches_the_file_of_an_expired_version(start_replicas):
    replicas = await start_replicas(**EXPIRING)
    await expire_record(replicas, commit := await append_id_model(replicas[0], b"first"))
    await replicas[2].stop()
    shutil.rmtree(replicas[2].data_directory)
    await replicas[2].start()

    await wait_until_async(lambda: all(item.index.blobs.has_blob(commit.coefficient_digest) for item in replicas))
    await replicas[2].wait_until_complete(2)
    await wait_until_async(lambda: replicas[2].index.read_state().must_hold_coefficients(1))


async def test_replica_without_the_file_of_an_expired_version_does_not_count_for_a_new_replica_set(start_replicas):
    replicas = await start_replicas(**EXPIRING)
    await expire_record(replicas, commit := await append_id_model(replicas[0], b"first"))
    await replicas[2].stop()
    shutil.rmtree(replicas[2].data_directory)
    replicas[2].config = replace(replicas[2].config, maintenance_interval_seconds=3600)
    await replicas[2].start()
    await replicas[2].wait_until_complete(2)
    names = [replicas[0].name, replicas[2].name, "added"]

    assert replicas[2].name in await replicas[0].history.wait_for_majority(names, replicas[0].name)

    assert await read_coefficients(replicas[2], commit) == b"first"
    assert await replicas[0].history.wait_for_majority(names, replicas[0].name) == []


async def test_corrupt_file_is_repaired_before_it_is_served(start_replicas):
    replicas = await start_replicas()
    commit = await append_id_model(replicas[0], b"first")
    for replica in replicas:
        await replica.wait_until_complete(1)
    paths = [replica.index.blobs.get_path(commit.coefficient_digest) for replica in replicas]
    flip_byte(paths[1])
    assert await read_coefficients(replicas[1], commit) == b"first"

    for path in paths:
        flip_byte(path)
    with pytest.raises(HistoryUnavailableError, match="no reachable replica has an intact coefficient file"):
        await read_coefficients(replicas[0], commit)


async def test_pruning_keeps_the_channels_and_later_copies_and_a_repetition_removes_nothing(start_replicas):
    replicas = await start_replicas(**EXPIRING)
    leader = replicas[0]
    reverted, old = await append_id_model(leader, b"reverted"), await append_id_model(leader, b"old")
    kept = [reverted, await append_id_model(leader, b"other", "other")]
    kept.append(await append_id_model(leader, b"rejected", "other", RetrainState.REJECTED))
    kept.append(await append_id_model(leader, b"version 5"))
    await leader.log.republish_version(1, FENCE)
    await leader.log.get_next_version()

    assert await leader.log.coefficients.prune_files(5, FENCE) == (1, len(b"old"))
    await append_id_model(leader, b"replacement", "other")
    assert await leader.log.coefficients.prune_files(5, FENCE) == (0, 0)

    await wait_until_async(lambda: not any(item.index.blobs.has_blob(old.coefficient_digest) for item in replicas))
    for replica in replicas:
        assert await read_coefficients(replica, old) is None
        for commit in kept:
            assert await read_coefficients(replica, commit) == commit.blobs[commit.coefficient_digest]


async def test_backup_has_the_file_of_an_expired_version_or_reports_its_loss(start_replicas, tmp_path):
    (source,) = await start_replicas(1, **EXPIRING)
    await expire_record([source], commit := await append_id_model(source, b"first"))
    create_backup(source.data_directory, tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", minimum_version=5)
    (restored,) = await start_replicas(1, name="restored")
    assert await read_coefficients(restored, commit) == b"first"

    source.index.blobs.get_path(commit.coefficient_digest).unlink()
    with pytest.raises(CorruptFileError, match="version 1: the coefficient file"):
        create_backup(source.data_directory, tmp_path / "refused")
    report = create_backup(source.data_directory, tmp_path / "partial", skips_damaged=True)
    assert report.omissions == ["version 1 lacks its coefficient file, and cannot be served"]
