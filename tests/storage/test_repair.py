import asyncio
import shutil

import pytest
from msgspec.structs import replace

from detnewton.config.consensus import compute_majority
from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest
from detnewton.formats.reports import RetrainState
from detnewton.storage.backup.operations import create_backup
from detnewton.storage.blobs.files import write_checksummed_file
from detnewton.storage.errors import HistoryUnavailableError, UnsupportedFormatError
from detnewton.storage.log.documents import find_heads
from detnewton.storage.log.entry import EncodedEntry
from detnewton.storage.log.head import build_legacy_head
from detnewton.storage.replication import recovery
from detnewton.storage.replication.repair import Repairer
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, build_commit, flip_byte


def read_files(replica):
    paths = [path for name in ("blobs", "versions", "outcomes") for path in (replica.index.path / name).iterdir()]
    files = {path.relative_to(replica.index.path): path.read_bytes() for path in paths}
    root_digest = replica.index.read_state().head.root_digest
    superseded_digests = {head.root_digest for head in find_heads(replica.index.blobs)} - {root_digest}
    return {path: data for path, data in files.items() if path.name not in superseded_digests}


def has_files(replica, files):
    paths = {replica.index.path / name: data for name, data in files.items()}
    return all(path.exists() and path.read_bytes() == data for path, data in paths.items())


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_catch_up_restores_every_file_that_is_not_on_a_majority(start_replicas, tmp_path, disk):
    leader, other, recovering = await start_replicas()
    await leader.append_commit()
    await recovering.stop()
    shutil.copytree(recovering.data_directory, tmp_path / "old")
    (tmp_path / "empty").mkdir()
    await recovering.start()
    commits = [await leader.append_commit(state=RetrainState.PUBLISHED) for _ in range(12)]
    await leader.wait_until_complete(13)
    await other.wait_until_complete(13)
    await recovering.stop()
    await other.stop()
    for commit in commits[::2]:
        other.index.blobs.get_path(commit.record_digest).unlink()
    await other.serve_routes()
    shutil.rmtree(recovering.data_directory)
    shutil.copytree(tmp_path / disk, recovering.data_directory)
    await recovering.serve_routes()
    await recovering.history.catch_up()
    shared_names = {name for name in read_files(other) if name.parent.name == "blobs"}
    assert has_files(recovering, {name: data for name, data in read_files(leader).items() if name not in shared_names})
    assert recovering.history.get_statistics().version == 13
    assert [recovering.index.blobs.has_blob(commit.record_digest) for commit in commits] == [True, False] * 6
    await recovering.open_log()
    await recovering.wait_until_complete(13)
    assert has_files(recovering, read_files(leader))


async def test_peer_that_starts_late_does_not_make_the_catch_up_copy_every_blob(start_replicas):
    leader, late, emptied = await start_replicas()
    commits = [await leader.append_commit(state=RetrainState.PUBLISHED) for _ in range(4)]
    for replica in (late, emptied):
        await replica.wait_until_complete(4)
        await replica.stop()
    shutil.rmtree(emptied.data_directory)
    await emptied.serve_routes()
    catch_up = asyncio.create_task(emptied.history.catch_up())
    await wait_until_async(lambda: "waiting to copy" in (emptied.history.problem or ""))
    await late.serve_routes()
    await catch_up
    assert emptied.history.get_statistics().version == 4
    assert not any(emptied.index.blobs.has_blob(commit.record_digest) for commit in commits)


@pytest.mark.parametrize("holder_count", [1, 2])
async def test_replicas_that_catch_up_together_share_the_copy(start_replicas, monkeypatch, holder_count):
    monkeypatch.setattr(recovery, "_MIN_BATCH_LENGTH", 1)
    replicas = await start_replicas(5)
    blobs = {compute_digest(data): data for data in (str(index).encode() for index in range(256))}
    for replica in replicas:
        await replica.stop()
        await replica.serve_routes()
    for replica in replicas[:holder_count]:
        for digest, data in blobs.items():
            replica.index.blobs.get_path(digest).write_bytes(data)

    async def catch_up(replica):
        await replica.history.catch_up()
        # Until the others have finished, a blob may be on this disk and still on a minority.
        for digest in replica.index.blobs.select_absent(blobs):
            assert sum(other.index.blobs.has_blob(digest) for other in replicas) >= 3

    await asyncio.gather(*map(catch_up, replicas[holder_count:]))
    copy_counts = [sum(replica.index.blobs.has_blob(digest) for replica in replicas) for digest in blobs]
    assert min(copy_counts) >= 3
    assert sum(copy_counts) < 4 * len(blobs)


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_records_survive_the_loss_of_each_disk_before_any_background_copy(start_replicas, replica_count):
    replicas = await start_replicas(replica_count)
    commits = [await replicas[0].append_commit() for _ in range(3)]
    for replica in replicas:
        await replica.wait_until_complete(3)
    for replica in replicas:
        await replica.stop()
        await replica.serve_routes()
    for replica in replicas * 2:
        await replica.stop()
        shutil.rmtree(replica.data_directory)
        await replica.serve_routes()
        await replica.history.catch_up()
        for commit in commits:
            assert sum(other.has_blobs(commit) for other in replicas) >= compute_majority(replica_count)


async def test_running_replica_rewrites_its_corrupt_state(start_replicas):
    (replica,) = await start_replicas(1, maintenance_interval_seconds=0.02)
    await replica.append_commit()
    await replica.wait_until_complete(1)
    content = replica.index.state_path.read_bytes()
    flip_byte(replica.index.state_path)
    await wait_until_async(lambda: has_files(replica, {"state": content}))


async def test_catch_up_waits_for_enough_peers_and_says_why(start_replicas):
    _, stopped, recovering = await start_replicas()
    await stopped.stop()
    await recovering.stop()
    await recovering.serve_routes()
    catch_up = asyncio.create_task(recovering.history.catch_up())
    await wait_until_async(lambda: "replica-1 is unreachable" in (recovering.history.problem or ""))
    assert not catch_up.done()
    await stopped.start()
    await catch_up
    assert recovering.history.problem is None


async def test_replica_that_missed_uploads_serves_the_versions_and_fetches_their_blobs(start_replicas):
    leader, _, lagging = await start_replicas()
    await lagging.stop()
    commits = [await leader.append_commit() for _ in range(20)]
    await lagging.serve_routes()
    await lagging.open_log()
    assert (await lagging.log.confirm_head()).decode_model() == commits[-1].model
    await lagging.wait_until_complete(20)
    assert all(map(lagging.has_blobs, commits))


async def test_reads_replace_corrupt_files_from_a_peer(start_replicas):
    replicas = await start_replicas()
    commits = [await replicas[0].append_commit() for _ in range(2)]
    for replica in replicas:
        await replica.wait_until_complete(2)
    for replica in replicas[:2]:
        flip_byte(replica.index.blobs.get_path(commits[1].checkpoint_digest))
        flip_byte(replica.index.get_entry_path(1))
    checkpoint = commits[1].blobs[commits[1].checkpoint_digest]
    assert (await replicas[0].log.load_resume_state("retrain")).checkpoint == checkpoint
    assert (await replicas[0].log.read_version(1)).decode_model() == commits[0].model
    assert replicas[0].index.blobs.read_blob(commits[1].checkpoint_digest) == checkpoint
    assert replicas[0].index.read_entry(1).entry.decode_model() == commits[0].model


@pytest.mark.parametrize("damage_file", [flip_byte, lambda path: path.unlink()], ids=["altered", "deleted"])
async def test_restarted_replica_repairs_every_damaged_file(start_replicas, damage_file):
    replicas = await start_replicas()
    for state in (None, RetrainState.PUBLISHED, None):
        await replicas[0].append_commit(state=state)
    for replica in replicas:
        await replica.wait_until_complete(3)
    damaged = replicas[2]
    await damaged.stop()
    for path in damaged.index.path.rglob("*"):
        if path.is_file():
            damage_file(path)
    await damaged.start()
    await wait_until_async(lambda: has_files(damaged, read_files(replicas[0])))


async def test_scrub_repairs_files_that_nobody_reads(start_replicas):
    replicas = await start_replicas(scrub_interval_hours=0.05 / 3600)
    commits = [await replicas[0].append_commit(state=RetrainState.PUBLISHED) for _ in range(3)]
    for replica in replicas:
        await replica.wait_until_complete(3)
    flip_byte(replicas[1].index.blobs.get_path(commits[0].record_digest))
    replicas[1].index.get_entry_path(2).unlink()
    replicas[1].index.outcomes.get_outcome_path("retrain").unlink()
    await wait_until_async(lambda: has_files(replicas[1], read_files(replicas[0])))


async def test_lost_checkpoint_is_omitted_but_an_unreachable_one_is_an_error(start_replicas):
    replicas = await start_replicas()
    commit = await replicas[0].append_commit()
    for replica in replicas:
        await replica.wait_until_complete(1)
    for replica in replicas:
        flip_byte(replica.index.blobs.get_path(commit.checkpoint_digest))
    assert (await replicas[0].log.load_resume_state("retrain")).checkpoint is None
    await replicas[1].stop()
    await replicas[2].stop()
    with pytest.raises(HistoryUnavailableError, match="unreachable"):
        await replicas[0].log.load_resume_state("retrain")


async def test_single_replica_recovers_from_a_crash_before_indexing(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    await replica.append_commit()
    await replica.log.confirm_head()

    async def copy_disk(send_request):
        shutil.copytree(replica.data_directory, tmp_path / "crashed")
        return await send_request()

    replica.store.on_transaction = copy_disk
    commit = await replica.append_commit()
    await replica.stop()
    shutil.rmtree(replica.data_directory)
    shutil.move(tmp_path / "crashed", replica.data_directory)
    await replica.start()
    assert (await replica.log.confirm_head()).decode_model() == commit.model


async def test_unknown_format_version_is_refused(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    await replica.stop()
    write_checksummed_file(replica.index.state_path, b'{"format_version": 3}', tmp_path)
    with pytest.raises(UnsupportedFormatError, match="format version 3"):
        await replica.start()


async def test_corrupt_expired_parent_of_a_partial_entry_is_repaired_without_a_scrub(start_replicas):
    leader, damaged, _ = await start_replicas()
    for version, name in enumerate("aba", 1):
        await leader.log.append_commit(build_commit(version), FENCE, model_name=name)
    await damaged.wait_until_complete(3)
    await damaged.stop()
    await damaged.serve_routes()  # Without its follower, whose read of the head would repair the parent first.
    archive = damaged.history._archive
    assert archive.index.read_entry(3).entry.is_partial
    archive.index.expire_records(2)
    flip_byte(archive.index.get_entry_path(2))
    repairer = Repairer(archive)
    with pytest.raises(HistoryUnavailableError):
        await repairer.repair_all_files()
    await repairer.repair_all_files()
    assert archive.index.read_entry(2).digest == leader.index.read_entry(2).digest


async def create_stopped_replicas(start_replicas):
    """Return three replicas with five versions."""
    replicas = await start_replicas()
    for _ in range(5):
        await replicas[0].append_commit(state=RetrainState.PUBLISHED)
    for replica in replicas:
        await replica.wait_until_complete(5)
    for replica in replicas:
        await replica.stop()
    return replicas


def rewrite_history(index, first_version, last_version):
    """Give `index` a history that diverges at `first_version`, as after a restore by release 0.4.0."""
    digest = index.read_entry(first_version).entry.parent_digest
    for version in range(first_version, 6):
        entry = replace(index.read_entry(version).entry, committed_at=1.0, parent_digest=digest)
        index.repair_entry(encoded := EncodedEntry.encode_entry(entry))
        if version <= last_version:
            digest = encoded.digest
        else:
            index.get_entry_path(version).unlink()
    index.state = index.read_state()
    head = build_legacy_head(last_version, digest)
    index.update_state(head=head, version=last_version, digest=digest, complete_version=last_version)


@pytest.mark.parametrize("damaged_versions", [[2], [5], [1, 2, 3], [2, 3, 4, 5]])
async def test_entry_is_repaired_only_from_the_same_history(start_replicas, damaged_versions):
    damaged, diverged, intact = await create_stopped_replicas(start_replicas)
    expected = damaged.index.read_entry(damaged_versions[0])
    rewrite_history(diverged.index, 1, 5)
    await diverged.serve_routes()
    await damaged.serve_routes()
    for version in damaged_versions:
        flip_byte(damaged.index.get_entry_path(version))
    with pytest.raises(HistoryUnavailableError):
        await damaged.history._archive.read_entry(damaged_versions[0])
    await intact.serve_routes()
    await damaged.history._archive.read_entry(damaged_versions[0])
    assert damaged.index.read_entry(damaged_versions[0]).digest == expected.digest


async def test_entry_is_repaired_although_no_replica_has_its_child(start_replicas):
    replicas = await create_stopped_replicas(start_replicas)
    expected = replicas[0].index.read_entry(2)
    flip_byte(replicas[0].index.get_entry_path(2))
    for replica in replicas:
        flip_byte(replica.index.get_entry_path(3))
        await replica.serve_routes()
    assert (await replicas[0].history._archive.read_entry(2)).digest == expected.digest


@pytest.mark.parametrize("damaged_versions", [[3], [3, 5]])
async def test_salvage_does_not_follow_a_shorter_history(start_replicas, tmp_path, damaged_versions):
    damaged, diverged, lost = await create_stopped_replicas(start_replicas)
    shutil.rmtree(lost.data_directory)
    rewrite_history(diverged.index, 3, 4)
    for version in damaged_versions:
        flip_byte(damaged.index.get_entry_path(version))
    with pytest.raises(InputError, match="different histories at version 4"):
        create_backup(damaged.data_directory.parent, tmp_path / "backup", skips_damaged=True)


async def test_stored_entry_of_another_history_is_replaced(start_replicas):
    replicas = await create_stopped_replicas(start_replicas)
    expected = replicas[0].index.read_entry(2)
    replicas[0].index.repair_entry(EncodedEntry.encode_entry(replace(expected.entry, committed_at=1.0)))
    for replica in replicas:
        await replica.serve_routes()
    digest = (await replicas[0].history._archive.read_entry(2)).digest
    assert digest == expected.digest


async def test_entry_is_repaired_despite_overlapping_damage(start_replicas):
    replicas = await create_stopped_replicas(start_replicas)
    expected = replicas[0].index.read_entry(1)
    for replica, versions in zip(replicas, [(1, 2), (2, 3), (2, 3)], strict=True):
        await replica.serve_routes()
        for version in versions:
            flip_byte(replica.index.get_entry_path(version))
    assert (await replicas[0].history._archive.read_entry(1)).digest == expected.digest
