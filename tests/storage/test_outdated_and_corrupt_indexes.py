"""An old disk, a corrupt `history/state` or a corrupt file in `history/outcomes` is not taken for committed state."""

import asyncio
import json
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from detnewton.storage.backup.operations import create_backup
from detnewton.storage.blobs.files import read_checksummed_file, write_checksummed_file
from detnewton.storage.consensus.store import ValueEquals
from detnewton.storage.errors import CommitRejectedError, CorruptFileError, HistoryUnavailableError
from detnewton.storage.log import index as index_module
from detnewton.storage.log.documents import find_heads
from detnewton.storage.replication.repair import Repairer
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, PUBLISHED, append_id_model, flip_byte, publish_versions, read_documents


@pytest.mark.parametrize(
    "damage_file", [flip_byte, lambda path: path.write_bytes(b""), Path.unlink], ids=["altered", "emptied", "deleted"]
)
async def test_corrupt_outcome_files_are_rebuilt_when_they_are_read(start_replicas, damage_file):
    (replica,) = await start_replicas(1)
    for retrain_id in ("repeated", "other", "repeated"):
        await replica.append_commit(state=PUBLISHED, retrain_id=retrain_id)
    await replica.log.republish_version(2, FENCE)
    await replica.log.confirm_head()
    for path in (replica.index.outcomes.get_outcome_path("repeated"), replica.index.outcomes.get_republication_path(2)):
        damage_file(path)
    await replica.log.republish_version(2, FENCE)

    assert (await replica.log.read_outcome("repeated")).version == 3
    assert await replica.log.read_republished_version(2) == 4
    assert await replica.log.read_outcome("unknown") is None
    assert replica.index.outcomes.read_final_version("repeated") == 3


async def test_corrupt_outcome_file_beside_a_corrupt_entry_is_an_error_and_blocks_no_commit(start_replicas):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 2)
    for path in (replica.index.outcomes.get_outcome_path("0"), replica.index.get_entry_path(1)):
        flip_byte(path)
    with pytest.raises(HistoryUnavailableError, match="cannot be rebuilt"):
        await replica.log.read_outcome("0")
    await replica.append_commit(state=PUBLISHED, retrain_id="0")
    assert (await replica.log.confirm_head()).version == 3


def read_outcome_files(replica):
    return {path.name: path.read_bytes() for path in (replica.index.path / "outcomes").iterdir()}


async def save_repeated_outcomes(leader):
    for retrain_id in ("repeated", "other", "repeated"):
        await leader.append_commit(state=PUBLISHED, retrain_id=retrain_id)
    for _ in range(2):
        await leader.log.republish_version(2, FENCE)


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize("corrupt_version", [1, 2, 3])
async def test_outcome_files_are_repaired_after_a_corrupt_entry(start_replicas, corrupt_version, is_stopped):
    leader, damaged, _ = await start_replicas(maintenance_interval_seconds=3600 if is_stopped else 0.1)
    await save_repeated_outcomes(leader)
    await damaged.log.confirm_head()
    await damaged.wait_until_complete(5)
    expected_files = read_outcome_files(damaged)
    if is_stopped:
        await damaged.stop()
    for path in (damaged.index.get_entry_path(corrupt_version), *(damaged.index.path / "outcomes").iterdir()):
        flip_byte(path)
    if is_stopped:
        await damaged.start()
    else:
        lookups = map(damaged.log.read_outcome, ("repeated", "other"))
        await asyncio.gather(*lookups, damaged.log.read_republished_version(2), return_exceptions=True)
    await wait_until_async(lambda: read_outcome_files(damaged) == expected_files)


@pytest.mark.parametrize("has_checksum", [False, True])
@pytest.mark.parametrize("lost_count", [0, 1, 2, 3])
async def test_outcome_files_that_a_stopped_replica_lost_are_read_before_the_scrub(
    start_replicas, monkeypatch, lost_count, has_checksum
):
    """Without `has_checksum`, the state is that of an earlier release."""
    monkeypatch.setattr(Repairer, "scrub_files", AsyncMock())
    (replica,) = await start_replicas(1)
    await save_repeated_outcomes(replica)
    await replica.stop()
    expected_files = read_outcome_files(replica)
    for name in sorted(expected_files)[:lost_count]:
        (replica.index.path / "outcomes" / name).unlink()
    if not has_checksum:
        state = json.loads(read_checksummed_file(replica.index.state_path))
        state.pop("outcome_names_checksum", None)
        write_checksummed_file(replica.index.state_path, json.dumps(state).encode(), replica.data_directory)
    await replica.start()
    await replica.log.republish_version(2, FENCE)

    assert [(await replica.log.read_outcome(name)).version for name in ("repeated", "other")] == [3, 2]
    assert await replica.log.read_republished_version(2) == 4
    assert await replica.log.read_outcome("unknown") is None
    assert read_outcome_files(replica) == expected_files


async def test_lookup_of_an_unknown_retrain_reads_no_entry_after_a_restart(start_replicas, monkeypatch):
    (replica,) = await start_replicas(1)
    await save_repeated_outcomes(replica)
    await replica.stop()
    replica.index.open_for_writing()
    monkeypatch.setattr(replica.index, "read_entry", pytest.fail)
    assert replica.index.outcomes.read_final_version("unknown") == 0


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("is_reversed", [False, True])
async def test_corrupt_state_adopts_no_root_of_a_failed_commit(
    start_replicas, tmp_path, monkeypatch, replica_count, is_reversed
):
    *_, damaged = replicas = await start_replicas(replica_count)
    await publish_versions(replicas[0], 1)
    await damaged.log.confirm_head()
    first_root_digest = replicas[0].index.read_state().head.root_digest
    with pytest.raises(CommitRejectedError):
        await damaged.log.save_documents({"schedule": b"failed"}, ValueEquals(FENCE.key, b"superseded"))
    blobs = damaged.index.blobs.read_intact_blobs(damaged.index.blobs.list_digests() - {first_root_digest})
    await replicas[0].log.save_documents({"schedule": b"saved"}, FENCE)
    for replica in replicas:
        await replica.log.confirm_head()
        replica.index.blobs.get_path(first_root_digest).unlink(missing_ok=True)
    await damaged.stop()
    # Whichever collections have run, the disk has the roots of the failed and of the saved commit.
    damaged.index.blobs.write_blobs({digest: [data] for digest, data in blobs.items()})
    assert [head.sequence_number for head in find_heads(damaged.index.blobs)] == [2, 2]
    flip_byte(damaged.index.state_path)
    report = create_backup(damaged.data_directory, tmp_path / "backup", skips_damaged=True)
    assert "may be a failed write's" in report.omissions[0]

    def find_ordered_heads(blobs):
        heads = sorted(find_heads(blobs), key=lambda head: head.root_digest, reverse=is_reversed)
        return sorted(heads, key=lambda head: head.sequence_number)

    monkeypatch.setattr(index_module, "find_heads", find_ordered_heads)
    await damaged.start()
    for replica in replicas:
        assert await read_documents(replica) == {"schedule": b"saved"}


async def test_catch_up_copies_no_expired_record_or_pruned_file_from_an_old_disk(start_replicas):
    leader, other, outdated = replicas = await start_replicas(max_record_bytes=25_000, maintenance_interval_seconds=0.1)
    old_commits = [await append_id_model(leader, b"pruned"), await append_id_model(leader, b"kept", "other")]
    old_commits += [await leader.append_commit(record_bytes=10_000) for _ in range(2)]
    await outdated.wait_until_complete(4)
    await outdated.stop()
    new_commit = await append_id_model(leader, b"replacement")
    await leader.log.coefficients.prune_files(new_commit.model.version, FENCE)
    for _ in range(3):
        await leader.append_commit(record_bytes=10_000)
    obsolete_digests = {old_commits[0].coefficient_digest, *(commit.record_digest for commit in old_commits)}
    for replica in (leader, other):
        await wait_until_async(lambda replica=replica: obsolete_digests.isdisjoint(replica.index.blobs.list_digests()))
        await replica.stop()
        replica.index.blobs.get_path(old_commits[1].coefficient_digest).unlink()
    assert obsolete_digests <= outdated.index.blobs.list_digests()

    for replica in replicas:
        await replica.serve_routes()
    await leader.history.catch_up()
    assert obsolete_digests.isdisjoint(leader.index.blobs.list_digests())
    assert leader.index.blobs.read_blob(old_commits[1].coefficient_digest) == b"kept"


@pytest.mark.parametrize("damage_file", [flip_byte, Path.unlink], ids=["altered", "deleted"])
async def test_rebuilt_state_tells_expired_records_from_lost_ones(start_replicas, tmp_path, monkeypatch, damage_file):
    monkeypatch.setattr("detnewton.storage.log.offline.ARRIVAL_TIMEOUT_SECONDS", 0)
    (replica,) = await start_replicas(1, max_record_bytes=3500, maintenance_interval_seconds=0.05)
    commits = await publish_versions(replica, 8)  # Three of them fit.
    await wait_until_async(lambda: not replica.index.blobs.has_blob(commits[4].record_digest))
    await replica.stop()
    damage_file(replica.index.state_path)
    await replica.start()
    assert create_backup(replica.data_directory, tmp_path / "backup").version == 8

    await replica.stop()
    damage_file(replica.index.state_path)
    replica.index.blobs.get_path(commits[5].record_digest).unlink()
    await replica.start()
    with pytest.raises(CorruptFileError, match="version 6"):
        create_backup(replica.data_directory, tmp_path / "incomplete-backup")
