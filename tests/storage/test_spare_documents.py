"""A single replica repairs its control state from a second copy."""

import os
import shutil

import pytest

from detnewton import files
from detnewton.formats.reports import RetrainState
from detnewton.storage.backup.operations import create_backup, restore_backup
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
