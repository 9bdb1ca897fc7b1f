"""An old disk, a corrupt `history/state` or a corrupt file in `history/outcomes` is not taken for committed state."""

from pathlib import Path

import pytest

from detnewton.storage.backup.operations import create_backup
from detnewton.storage.consensus.store import ValueEquals
from detnewton.storage.errors import CommitRejectedError, HistoryUnavailableError
from detnewton.storage.log import index as index_module
from detnewton.storage.log.documents import find_heads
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
    for path in (replica.index.get_outcome_path("repeated"), replica.index.get_republication_path(2)):
        damage_file(path)
    await replica.log.republish_version(2, FENCE)

    assert (await replica.log.read_outcome("repeated")).version == 3
    assert await replica.log.read_republished_version(2) == 4
    assert await replica.log.read_outcome("unknown") is None
    assert replica.index.read_final_version("repeated") == 3


async def test_corrupt_outcome_file_beside_a_corrupt_entry_is_an_error_and_blocks_no_commit(start_replicas):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 2)
    for path in (replica.index.get_outcome_path("0"), replica.index.get_entry_path(1)):
        flip_byte(path)
    with pytest.raises(HistoryUnavailableError, match="cannot be rebuilt"):
        await replica.log.read_outcome("0")
    await replica.append_commit(state=PUBLISHED, retrain_id="0")
    assert (await replica.log.confirm_head()).version == 3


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
