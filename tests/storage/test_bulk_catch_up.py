"""The catch-up of an emptied replica with a long history."""

import shutil

import pytest

from detnewton.storage.backup.operations import create_backup
from detnewton.storage.replication import entry_copy, wire
from testing.waiting import wait_until_async
from tests.storage.replicas import flip_byte, publish_versions

VERSION_COUNT = 30


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.fixture
async def packed_replicas(start_replicas, monkeypatch):
    """Return the leader, and an emptied replica that has caught up but has not opened its log."""
    monkeypatch.setattr(entry_copy, "_MIN_PACKED_COUNT", 10)
    monkeypatch.setattr(wire, "MAX_ENTRY_PAGE_BYTES", 10_000)
    leader, other, emptied = await start_replicas()
    await emptied.stop()
    shutil.rmtree(emptied.data_directory)
    await publish_versions(leader, VERSION_COUNT)
    await other.wait_until_complete(VERSION_COUNT)
    await emptied.serve_routes()
    await emptied.history.catch_up()
    return leader, emptied


async def test_packs_hold_every_entry_across_a_restart_and_are_unpacked(packed_replicas, tmp_path):
    leader, emptied = packed_replicas
    assert len(list(emptied.index.versions_path.iterdir())) < VERSION_COUNT / 3
    await emptied.stop()
    emptied.index.state_path.unlink()
    assert emptied.index.recover_state().version == VERSION_COUNT
    for version in range(1, VERSION_COUNT + 1):
        assert emptied.index.read_entry(version) == leader.index.read_entry(version)
    assert read_files(emptied.index.path / "outcomes") == read_files(leader.index.path / "outcomes")

    await emptied.start()
    await emptied.wait_until_complete(VERSION_COUNT)
    await wait_until_async(lambda: not emptied.index.packs.list_packs())
    assert read_files(emptied.index.versions_path) == read_files(leader.index.versions_path)
    assert create_backup(emptied.data_directory, tmp_path / "backup", allows_stale=True).version == VERSION_COUNT


@pytest.mark.parametrize("damage_pack", [flip_byte, lambda path: path.write_bytes(b"\xff" * 20)])
async def test_damaged_pack_is_repaired_from_a_peer(packed_replicas, damage_pack):
    leader, emptied = packed_replicas
    damage_pack(emptied.index.packs.get_path(min(emptied.index.packs.list_packs(), key=min)))

    await emptied.open_log()

    await wait_until_async(lambda: read_files(emptied.index.versions_path) == read_files(leader.index.versions_path))
