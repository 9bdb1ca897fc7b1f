"""A backup either holds everything that a restore needs, or fails and names what is missing."""

import asyncio
import errno
import shutil
from contextvars import ContextVar
from itertools import pairwise
from pathlib import Path

import pytest
from msgspec.structs import replace

from detnewton.config.history import HistoryConfig
from detnewton.errors import AuditError, InputError
from detnewton.formats.reports import RetrainState
from detnewton.storage.audit.auditor import audit_directory
from detnewton.storage.audit.chain import check_entry
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.blobs.store import BlobDirectory
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log import offline
from detnewton.storage.log.entry import Channel, build_placeholder_entry, build_round_entry
from detnewton.storage.log.index import VersionIndex
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, PUBLISHED, build_commit, flip_byte, publish_versions


@pytest.fixture
def short_arrival_timeout(monkeypatch):
    monkeypatch.setattr(offline, "ARRIVAL_TIMEOUT_SECONDS", 0.1, raising=False)


@pytest.mark.usefixtures("short_arrival_timeout")
@pytest.mark.parametrize("complete_count", [0, 2])
async def test_replica_that_refused_records_is_no_source(start_replicas, tmp_path, complete_count):
    leader, _, full = await start_replicas()
    await publish_versions(leader, complete_count)
    await full.wait_until_complete(complete_count)
    await full.stop()
    full.config = HistoryConfig(min_free_bytes=2**62)
    await full.start()
    await publish_versions(leader, 2)
    await full.log.confirm_head()
    with pytest.raises(CorruptFileError, match="has not been received"):
        create_backup(full.data_directory, tmp_path / "backup")
    with pytest.raises(CorruptFileError, match="has not been received"):
        restore_backup(full.data_directory, tmp_path / "restored", 0)
    assert create_backup(tmp_path / "cluster", tmp_path / "backup").blob_count == 2 * (complete_count + 2) + 1


async def test_backup_waits_for_a_record_that_is_in_transit(start_replicas, tmp_path, monkeypatch):
    (replica,) = await start_replicas(1)
    (commit,) = await publish_versions(replica, 1)
    await replica.stop()
    replica.index.open_for_writing()
    replica.index.update_state(complete_version=0)
    replica.index.blobs.get_path(commit.record_digest).unlink()
    blobs = {commit.record_digest: [commit.blobs[commit.record_digest]]}
    monkeypatch.setattr("time.sleep", lambda _: replica.index.blobs.write_blobs(blobs))
    assert create_backup(replica.data_directory, tmp_path / "backup").blob_count == 3


@pytest.mark.parametrize("paused_read", range(5))
async def test_backup_that_overlaps_an_expiry_restores(start_replicas, tmp_path, monkeypatch, paused_read):
    """The versions that the backup started with expire before its blob read number `paused_read`."""
    (replica,) = await start_replicas(1, max_record_bytes=2500, maintenance_interval_seconds=0.02)
    commits = await publish_versions(replica, 2)
    loop, read_blob, read_numbers = asyncio.get_running_loop(), BlobDirectory.read_blob, iter(range(100))

    is_speculative = ContextVar("is_speculative", default=False)
    is_speculative.set(True)  # The replica's tasks, which read roots, have started with the default.

    async def expire_versions():
        commits.extend(await publish_versions(replica, 3))
        await wait_until_async(lambda: replica.index.blobs.list_digests().isdisjoint(commits[1].blobs))

    def read_after_expiry(blobs, digest):
        if is_speculative.get() and next(read_numbers, None) == paused_read:
            asyncio.run_coroutine_threadsafe(expire_versions(), loop).result()
        return read_blob(blobs, digest)

    monkeypatch.setattr(BlobDirectory, "read_blob", read_after_expiry)
    report = await asyncio.to_thread(create_backup, replica.data_directory, tmp_path / "backup")
    assert len(commits) == 5
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 0)
    (restored,) = await start_replicas(1, name="restored")
    newest = commits[report.version - 1]
    assert restored.has_blobs(newest)
    assert (await restored.log.load_resume_state("next")).previous_checkpoint == newest.blobs[newest.checkpoint_digest]


@pytest.mark.parametrize("backup_name", ["monday", "backups/monday", "replicas/monday"])
@pytest.mark.parametrize("replicas_name", ["replicas", "disks", "."])
async def test_earlier_backup_does_not_hide_the_replicas(start_replicas, tmp_path, backup_name, replicas_name):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 1)
    create_backup(replica.data_directory, tmp_path / "state" / backup_name)
    await publish_versions(replica, 1)
    await replica.stop()
    data_directory = Path(shutil.copytree(replica.data_directory, tmp_path / "state" / replicas_name / "replica-0"))
    (data_directory / "consensus").mkdir()
    (data_directory / "consensus/store.sqlite").touch()
    assert create_backup(tmp_path / "state", tmp_path / "tuesday").version == 2
    flip_byte(VersionIndex(data_directory).get_entry_path(1))
    with pytest.raises(AuditError, match=str(data_directory)):
        audit_directory(tmp_path / "state")


async def test_directory_with_two_different_histories_is_refused(start_replicas, tmp_path):
    """A data directory that was moved aside before a restore can be longer than the one in use."""
    for name, count in [("old", 3), ("new", 2)]:
        (replica,) = await start_replicas(1, name=name)
        await publish_versions(replica, count)
        shutil.copytree(replica.data_directory, tmp_path / "state" / name)
    with pytest.raises(InputError, match="different histories at version 2"):
        create_backup(tmp_path / "state", tmp_path / "backup")


@pytest.mark.parametrize("damaged", ["record", "checkpoint", "state", "document"])
async def test_damaged_file_is_skipped_only_on_request(start_replicas, tmp_path, damaged):
    (replica,) = await start_replicas(1)
    commits = await publish_versions(replica, 3)
    await replica.log.save_documents({"queue": b"1"}, FENCE)
    await replica.stop()
    digests = {"record": commits[0].record_digest, "checkpoint": commits[2].checkpoint_digest}
    digests["document"] = replica.index.read_root(replica.index.read_state().head).documents["queue"]
    flip_byte(replica.index.blobs.get_path(digests[damaged]) if damaged in digests else replica.index.path / damaged)
    if damaged == "document":
        flip_byte(replica.index.spare_blobs.get_path(digests[damaged]))
    with pytest.raises(CorruptFileError, match="--skip-damaged"):
        create_backup(replica.data_directory, tmp_path / "backup")
    omissions = create_backup(replica.data_directory, tmp_path / "backup", skips_damaged=True).omissions
    expected = {"record": "up to version 1", "checkpoint": "gate's baseline", "state": "", "document": "control state"}
    assert expected[damaged] in "".join(omissions[-1:]) and bool(omissions) == (damaged != "state")

    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 3, skips_damaged=damaged == "checkpoint")
    (restored,) = await start_replicas(1, name="restored")
    assert [(await restored.log.read_version(v)).decode_model() for v in (1, 2, 3)] == [c.model for c in commits]
    assert restored.log.get_documents() == ({} if damaged == "document" else {"queue": b"1"})
    assert damaged == "checkpoint" or all(map(restored.has_blobs, commits[1:]))
    baseline = b"" if damaged == "checkpoint" else commits[2].blobs[commits[2].checkpoint_digest]
    assert (await restored.log.load_resume_state("next")).previous_checkpoint == baseline


async def test_restore_without_a_published_model_skips_the_versions(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    candidate = build_commit(1, state=RetrainState.CANDIDATE)
    await replica.log.append_commit(candidate, FENCE, is_candidate=True)
    await replica.log.confirm_head()
    create_backup(replica.data_directory, tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 9)
    (restored,) = await start_replicas(1, name="restored")
    assert await restored.log.read_channel(Channel.PUBLISHED) is None
    assert await restored.log.read_republished_version(1) is None
    assert await restored.log.read_version(9) is None
    promoted = await restored.log.republish_version(1, FENCE)
    assert (promoted.version, promoted.decode_model().coefficients) == (10, candidate.model.coefficients)


async def test_lack_of_descriptors_is_not_taken_for_a_lost_file(start_replicas, monkeypatch):
    leader, *peers = await start_replicas()
    (commit,) = await publish_versions(leader, 1)
    for peer in peers:
        await peer.wait_until_complete(1)
    open_path = Path.open

    def open_unless_checkpoint(path, *arguments, **options):
        if path.name == commit.checkpoint_digest and path.is_file():
            raise OSError(errno.EMFILE, "Too many open files")
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_unless_checkpoint)
    with pytest.raises(HistoryUnavailableError, match="Too many open files"):
        await leader.log.load_resume_state("next")
    leader.index.blobs.get_path(commit.checkpoint_digest).unlink()
    with pytest.raises(HistoryUnavailableError, match="answered 503"):
        await leader.log.load_resume_state("next")


@pytest.mark.parametrize("minimum_version", [0, 3, 9])
@pytest.mark.parametrize("is_candidate", [False, True])
async def test_skipped_checkpoint_is_required_by_no_later_version(
    start_replicas, tmp_path, is_candidate, minimum_version
):
    (replica,) = await start_replicas(1)
    commits = [build_commit(1, state=RetrainState.CANDIDATE), build_commit(2, state=PUBLISHED)]
    await replica.log.append_commit(commits[0], FENCE, is_candidate=True)
    await replica.log.append_commit(commits[1], FENCE)
    await replica.log.confirm_head()
    await replica.stop()
    flip_byte(replica.index.blobs.get_path(commits[0 if is_candidate else 1].checkpoint_digest))
    restore_backup(replica.data_directory, tmp_path / "restored/replica-0", minimum_version, skips_damaged=True)

    (restored,) = await start_replicas(1, name="restored")
    assert (await restored.log.read_channel(Channel.PUBLISHED)).version > minimum_version
    assert create_backup(restored.data_directory, tmp_path / "first-backup").version > minimum_version
    baseline = commits[1].blobs[commits[1].checkpoint_digest] if is_candidate else b""
    assert (await restored.log.load_resume_state("next")).previous_checkpoint == baseline
    commit = build_commit(version := await restored.log.get_next_version(), state=PUBLISHED)
    await restored.log.append_commit(commit, FENCE, model_name="other")
    await restored.log.confirm_head()
    assert restored.index.read_state().complete_version == version
    assert create_backup(restored.data_directory, tmp_path / "backup").version == version
    (index,) = offline.open_indexes(tmp_path / "backup")
    assert index.state.expired_version == 1 and index.blobs.has_blob(commit.record_digest)
    entries = [encoded.entry for encoded in offline.iterate_chain([index])]
    for parent, entry in pairwise(entries[1:-1]):
        check_entry(entry, parent, lambda version: entries[version - 1])


@pytest.mark.parametrize("damaged_count", [1, 2, 3])
@pytest.mark.parametrize("minimum_version", [1, 9])
async def test_restores_of_intact_and_damaged_copies_have_one_history(
    start_replicas, tmp_path, minimum_version, damaged_count
):
    (replica,) = await start_replicas(1)
    (commit,) = await publish_versions(replica, 1)
    await replica.stop()
    for number in (2, 1, 0):
        if number == damaged_count - 1:
            flip_byte(replica.index.blobs.get_path(commit.checkpoint_digest))
        target = tmp_path / f"restored/replica-{number}"
        restore_backup(replica.data_directory, target, minimum_version, skips_damaged=number < damaged_count)
    assert len({index.state.digest for index in offline.open_indexes(tmp_path / "restored")}) == 1

    leader, *_, emptied = replicas = await start_replicas(name="restored")
    version = (await leader.log.confirm_head()).version
    baseline = b"" if damaged_count == 3 else commit.blobs[commit.checkpoint_digest]
    assert (await leader.log.load_resume_state("next")).previous_checkpoint == baseline
    await emptied.stop()
    shutil.rmtree(emptied.data_directory)
    await emptied.start()
    for replica in replicas:
        await replica.wait_until_complete(version)
        report = create_backup(replica.data_directory, tmp_path / f"backup-{replica.name}")
        assert ["gate's baseline" in omission for omission in report.omissions] == [True] * (damaged_count == 3)


async def test_skipped_blob_is_stored_when_a_round_produces_it_again(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    commit = await replica.append_commit(state=PUBLISHED, reference=b"reference")
    await replica.stop()
    flip_byte(replica.index.blobs.get_path(commit.reference_digest))
    restore_backup(replica.data_directory, tmp_path / "restored/replica-0", 1, skips_damaged=True)
    (restored,) = await start_replicas(1, name="restored")
    assert restored.has_blobs(await restored.append_commit(reference=b"reference"))


def test_placeholder_that_marks_lost_blobs_passes_the_audit():
    """Commit 1497da8 wrote such entries."""
    commit = build_commit(1, state=PUBLISHED)
    parent = build_round_entry(commit, None, committed_at=0.0)
    models = {name: state.mark_lost_blobs({commit.checkpoint_digest}) for name, state in parent.entry.models.items()}
    entry = replace(build_placeholder_entry(parent).entry, models=models)
    check_entry(entry, parent.entry, lambda _: parent.entry)
    assert not entry.get_blob_digests()
