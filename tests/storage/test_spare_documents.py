"""A single replica repairs its control state from a second copy."""

import errno
import os
import shutil
from contextlib import suppress
from types import SimpleNamespace

import pytest

from detnewton import files
from detnewton.formats.reports import RetrainState
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.blobs.store import BlobDirectory
from detnewton.storage.errors import HistoryUnavailableError
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, flip_byte, read_documents

DOCUMENTS = {"workers": b"names", "queue": b"retrain"}


@pytest.mark.parametrize("damage_file", [flip_byte, lambda path: path.unlink()], ids=["corrupt", "absent"])
@pytest.mark.parametrize("name", ["root", "queue"])
async def test_single_replica_starts_with_damaged_control_state(start_replicas, name, damage_file):
    [replica] = await start_replicas(1)
    await replica.append_commit(state=RetrainState.PUBLISHED)
    await replica.log.save_documents(DOCUMENTS, FENCE)
    await replica.stop()
    head = replica.index.read_state().head
    digest = {"root": head.root_digest, **replica.index.read_root(head).documents}[name]
    # Each start needs the copy that the previous one has repaired.
    for directory in ("blobs", "spare", "blobs"):
        damage_file(replica.index.path / directory / digest)
        await replica.start()
        assert await read_documents(replica) == DOCUMENTS
        await replica.stop()


async def test_second_copy_survives_a_power_loss_just_after_the_commit(start_replicas, monkeypatch, tmp_path):
    [replica] = await start_replicas(1)
    synced_versions, fsync = set(), os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        synced_versions.add(((status := os.fstat(descriptor)).st_ino, status.st_mtime_ns))

    async def commit_and_copy_synced_files(send_request):
        revision = await send_request()
        shutil.copytree(replica.index.path, tmp_path / "image")
        for path in (replica.index.path / "spare").glob("*"):
            if (path.stat().st_ino, path.stat().st_mtime_ns) not in synced_versions:
                (tmp_path / "image/spare" / path.name).unlink()
        return revision

    monkeypatch.setattr(files, "is_sync_enabled", True)
    monkeypatch.setattr(os, "fsync", record_fsync)
    await replica.log.save_documents({"workers": DOCUMENTS["workers"]}, FENCE)
    replica.store.on_transaction = commit_and_copy_synced_files
    await replica.log.save_documents(DOCUMENTS, FENCE)
    replica.store.on_transaction = None
    await replica.stop()
    shutil.rmtree(replica.index.path)
    (tmp_path / "image").rename(replica.index.path)
    for path in replica.index.blobs.path.iterdir():
        flip_byte(path)

    await replica.start()

    assert await read_documents(replica) == DOCUMENTS


async def test_second_copy_has_only_the_current_documents(start_replicas):
    [replica] = await start_replicas(1)
    for index in range(5):
        await replica.log.save_documents(DOCUMENTS | {"queue": str(index).encode()}, FENCE)
    await read_documents(replica)
    assert len(list((replica.index.path / "spare").iterdir())) == len(DOCUMENTS) + 1


async def commit_without_second_copy(replica, patch):
    """The disk fills between the two writes, and stays full until `patch` is undone. Return the queue's digest."""

    def write_unless_spare(blobs, *arguments):
        if blobs.path.name == "spare":
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write_blobs(blobs, *arguments)

    write_blobs = BlobDirectory.write_blobs
    await replica.log.save_documents(DOCUMENTS | {"queue": b"outdated"}, FENCE)
    patch.setattr(BlobDirectory, "write_blobs", write_unless_spare)
    await replica.log.save_documents(DOCUMENTS, FENCE)
    digest = replica.index.read_root(replica.index.read_state().head).documents["queue"]
    assert not replica.index.spare_blobs.has_blob(digest)
    return digest


async def test_second_copy_is_written_without_a_commit_once_the_disk_has_room(start_replicas, monkeypatch):
    [replica] = await start_replicas(1)
    with monkeypatch.context() as patch:
        digest = await commit_without_second_copy(replica, patch)
    await wait_until_async(lambda: replica.index.spare_blobs.has_blob(digest))
    await replica.stop()
    flip_byte(replica.index.blobs.get_path(digest))
    await replica.start()
    assert await read_documents(replica) == DOCUMENTS


@pytest.mark.parametrize(("free_bytes", "is_written"), [(8 * 2**20, False), (9 * 2**20, True)])
async def test_repeated_write_leaves_the_space_that_a_commit_needs(start_replicas, monkeypatch, free_bytes, is_written):
    [replica] = await start_replicas(1)
    with monkeypatch.context() as patch:
        digest = await commit_without_second_copy(replica, patch)
        monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=free_bytes))
        await replica.history._archive.repair_spare_blobs()  # Waits for a periodic one that has read the real usage.
    await replica.history._archive.repair_spare_blobs()
    assert replica.index.spare_blobs.has_blob(digest) == is_written


@pytest.mark.parametrize(
    "must_serve", [False, pytest.param(True, marks=expect_known_issue("the disk has had room for only one copy"))]
)
async def test_outdated_second_copy_is_never_served(start_replicas, monkeypatch, must_serve):
    [replica] = await start_replicas(1)
    digest = await commit_without_second_copy(replica, monkeypatch)
    await replica.stop()
    flip_byte(replica.index.blobs.get_path(digest))
    await replica.start()
    documents = None
    with suppress(HistoryUnavailableError):
        documents = await read_documents(replica)
    assert documents in (None, DOCUMENTS)
    check_expectation(documents or not must_serve, documents)


async def test_backup_takes_a_corrupt_document_from_the_second_copy(start_replicas, tmp_path):
    [replica] = await start_replicas(1)
    await replica.append_commit(state=RetrainState.PUBLISHED)
    await replica.log.save_documents(DOCUMENTS, FENCE)
    await replica.stop()
    flip_byte(replica.index.blobs.get_path(replica.index.read_root(replica.index.read_state().head).documents["queue"]))
    assert create_backup(replica.data_directory, tmp_path / "backup").omissions == []
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 0)
    [restored] = await start_replicas(1, name="restored")
    assert await read_documents(restored) == DOCUMENTS
