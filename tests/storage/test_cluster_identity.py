"""Documents in backups, restores and forced recoveries, and the `cluster_id` that separates their histories."""

import asyncio
import shutil

import msgspec
import pytest

from detnewton.errors import InputError
from detnewton.formats.reports import RetrainState
from detnewton.storage.backup import history_copy
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.blobs.files import read_checksummed_file, write_checksummed_file
from detnewton.storage.consensus.compatibility import CLUSTER_VERSION
from detnewton.storage.consensus.directory import ForeignDiskError
from detnewton.storage.consensus.store import Put
from detnewton.storage.errors import HistoryUnavailableError, UnsupportedFormatError
from detnewton.storage.log.head import HEAD_KEY, build_legacy_head, read_head
from testing.retrains import publish_snapshot
from testing.snapshot_files import write_snapshots
from testing.waiting import wait_until, wait_until_async
from tests.storage.clusters import send_health_request
from tests.storage.replicas import FENCE, build_commit, flip_byte, read_documents


async def stop_replicas(replicas):
    for replica in replicas:
        await replica.stop()


def replace_disk(replica, source_directory):
    shutil.rmtree(replica.data_directory)
    shutil.copytree(source_directory, replica.data_directory)


@pytest.fixture
async def restore_deployment(start_replicas, tmp_path):
    """Return a replica that has saved documents, but no version, since a backup, and the replicas restored from it."""

    async def restore_replicas(replica_count=3, version_count=1):
        (original,) = await start_replicas(1)
        for _ in range(version_count):
            await original.append_commit(state=RetrainState.PUBLISHED)
        await original.log.save_documents({"queue": b"1", "rates": b"0.5"}, FENCE)
        create_backup(original.data_directory, tmp_path / "backup")
        for index in range(5):
            await original.log.save_documents({"rates": None, "abandoned": str(index).encode()}, FENCE)
        await original.stop()
        for index in range(replica_count):
            restore_backup(tmp_path / "backup", tmp_path / f"restored/replica-{index}", 0)
        replicas = await start_replicas(replica_count, name="restored")
        await replicas[0].log.confirm_head()
        return original, replicas

    return restore_replicas


@pytest.mark.parametrize("version_count", [0, 1])
async def test_restore_has_the_documents_of_the_backup_under_a_new_cluster_id(restore_deployment, version_count):
    original, replicas = await restore_deployment(version_count=version_count)
    for replica in replicas:
        assert await read_documents(replica) == {"queue": b"1", "rates": b"0.5"}
    (cluster_id,) = {replica.log.cluster_id for replica in replicas}
    assert cluster_id != original.log.cluster_id


@pytest.mark.parametrize("is_forced", [False, True])
async def test_disk_that_precedes_a_restore_supplies_nothing_and_does_not_start(restore_deployment, is_forced):
    original, (old, current, other) = await restore_deployment()
    await stop_replicas([old, current])
    replace_disk(old, original.data_directory)
    await old.serve_routes()
    await current.serve_routes()
    with pytest.raises(ForeignDiskError, match="start with an empty data directory"):
        await old.history.catch_up(force=is_forced)
    await current.history.catch_up(force=is_forced)
    await current.open_log()
    assert await read_documents(current) == {"queue": b"1", "rates": b"0.5"}
    await other.stop()
    with pytest.raises(HistoryUnavailableError, match="its cluster_id is initial"):
        await current.log.save_documents({"queue": b"2"}, FENCE)


def test_restored_replicas_restart_beside_a_disk_that_precedes_the_restore(start_cluster, tmp_path):
    data_directory = write_snapshots(tmp_path / "data", 3)
    original = start_cluster(data_directory)
    publish_snapshot(original, "hour-0")
    create_backup(original.state_directory, tmp_path / "backup")
    publish_snapshot(original, "hour-2")
    original.stop()
    names, directory = [f"replica-{index}" for index in range(3)], tmp_path / "restored/replicas"
    for name in names:
        restore_backup(tmp_path / "backup", directory / name, 0)
    cluster = start_cluster(data_directory, state_directory=directory.parent)
    for name in names:
        cluster.kill_node(name)
    shutil.rmtree(directory / "replica-2")
    shutil.move(original.state_directory / "replicas/replica-2", directory)
    for name in names:
        cluster.restart_node(name)
    wait_until(lambda: [send_health_request(url) for url in cluster.urls] == [200, 200, 503])
    assert cluster.client.get_model().snapshot == "hour-0"
    assert publish_snapshot(cluster, "hour-1").snapshot == "hour-1"
    assert "empty data directory" in cluster.client.get_status().replicas[2].reason
    with pytest.raises(HistoryUnavailableError, match="a restore separates the source"):
        create_backup(directory / "replica-2", tmp_path / "refused")


@pytest.mark.parametrize(("replica_count", "restarted_count"), [(3, 3), (5, 2)])
def test_no_replica_copies_a_disk_of_another_restore_by_release_0_5(
    start_cluster, tmp_path, monkeypatch, replica_count, restarted_count
):
    monkeypatch.setattr(history_copy, "PROVISIONAL_SUFFIX", "")  # That release gave both restores one final id.
    data_directory = write_snapshots(tmp_path / "data", 3)
    original = start_cluster(data_directory, replica_count=1)
    publish_snapshot(original, "hour-0")
    original.stop()
    create_backup(original.state_directory, tmp_path / "backup")
    names = [f"replica-{index}" for index in range(replica_count)]

    def start_restored_cluster(directory):
        for name in names:
            restore_backup(tmp_path / "backup", directory / "replicas" / name, 0)
        return start_cluster(data_directory, replica_count=replica_count, state_directory=directory)

    abandoned = start_restored_cluster(tmp_path / "first")
    publish_snapshot(abandoned, "hour-2")
    abandoned.stop()
    cluster, directory = start_restored_cluster(tmp_path / "second"), tmp_path / "second/replicas"
    wait_until(lambda: all(send_health_request(url) == 200 for url in cluster.urls))
    for name in names[:restarted_count]:
        cluster.kill_node(name)
    for name in names[: replica_count // 2]:
        shutil.rmtree(directory / name)
    shutil.move(tmp_path / "first/replicas" / names[0], directory)
    for name in names[:restarted_count]:
        cluster.restart_node(name)

    wait_until(lambda: [send_health_request(url) for url in cluster.urls] == [503] + [200] * (replica_count - 1))
    assert cluster.client.get_model().snapshot == "hour-0"
    with pytest.raises(HistoryUnavailableError, match="a restore separates the source"):
        create_backup(directory / names[0], tmp_path / "refused")
    assert publish_snapshot(cluster, "hour-1").snapshot == "hour-1"
    assert "empty its data directory" in cluster.client.get_status().replicas[0].reason


async def test_empty_replica_copies_the_cluster_of_a_majority(restore_deployment):
    original, (old, emptied, current, *_) = await restore_deployment(5)
    await stop_replicas([old, emptied])
    replace_disk(old, original.data_directory)
    shutil.rmtree(emptied.data_directory)
    await old.serve_routes()
    await emptied.start()
    assert await read_documents(emptied) == await read_documents(current)


async def test_empty_replica_copies_nothing_while_no_cluster_has_a_majority(restore_deployment):
    original, (old, emptied, current) = await restore_deployment()
    await stop_replicas([old, emptied])
    replace_disk(old, original.data_directory)
    shutil.rmtree(emptied.data_directory)
    await old.serve_routes()
    await emptied.serve_routes()
    catch_up = asyncio.create_task(emptied.history.catch_up())
    await wait_until_async(lambda: "no cluster_id is on a majority" in (emptied.history.problem or ""))
    assert not emptied.index.blobs.list_digests()
    await old.stop()
    shutil.rmtree(old.data_directory)
    await old.serve_routes()
    await catch_up
    assert emptied.index.read_state().head == current.index.read_state().head


async def test_backup_does_not_salvage_an_entry_from_another_cluster(restore_deployment, tmp_path):
    original, (replica,) = await restore_deployment(1)
    await replica.stop()
    shutil.copytree(original.data_directory, tmp_path / "restored/old")
    flip_byte(replica.index.get_entry_path(1))
    with pytest.raises(InputError, match="a restore separates"):
        create_backup(tmp_path / "restored", tmp_path / "second", skips_damaged=True)


@pytest.mark.parametrize("has_version", [False, True])
async def test_confirmed_documents_survive_a_forced_recovery_from_an_old_store(start_replicas, has_version):
    leader, follower, lagging = replicas = await start_replicas()
    await leader.append_commit()
    await leader.log.save_documents({"retrain": b"queued"}, FENCE)
    old_head = await read_head(leader.store)
    await lagging.stop()
    if has_version:
        await leader.append_commit()
    await leader.log.save_documents({"retrain": b"cancelled"}, FENCE)
    await follower.log.confirm_head()
    await leader.store.transact([], [old_head.build_put()])
    with pytest.raises(HistoryUnavailableError, match="stale or was rolled back"):
        await follower.log.confirm_head()
    await stop_replicas(replicas)
    await follower.serve_routes()
    await lagging.serve_routes()
    await lagging.history.catch_up(force=True)
    await lagging.open_log()
    assert await read_documents(lagging) == {"retrain": b"cancelled"}
    assert await lagging.log.get_next_version() == 2 + has_version


async def test_version_that_was_indexed_just_before_a_crash_is_recovered_with_its_documents(start_replicas):
    (replica,) = await start_replicas(1)
    await replica.log.save_documents({"retrain": b"running"}, FENCE)
    old_head, old_state = await read_head(replica.store), replica.index.state_path.read_bytes()
    await replica.log.append_commit(build_commit(1), FENCE, {"retrain": b"published"})
    await replica.stop()
    replica.index.state_path.write_bytes(old_state)
    await replica.store.transact([], [old_head.build_put()])
    await replica.serve_routes()
    await replica.history.catch_up(force=True)
    await replica.open_log()
    assert await read_documents(replica) == {"retrain": b"published"}
    assert await replica.log.get_next_version() == 2


async def test_legacy_schedules_are_carried_until_there_are_documents(start_replicas, tmp_path):
    (original,) = await start_replicas(1)
    await original.append_commit(state=RetrainState.PUBLISHED)
    await original.stop()
    original.index.open_for_writing()
    original.index.update_state(head=build_legacy_head(1, original.index.state.digest))
    original.index.write_legacy_schedules(b'{"revision": 3}')
    create_backup(original.data_directory, tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 5)
    restored, _, emptied = await start_replicas(name="restored")
    await restored.log.confirm_head()
    assert emptied.log.read_legacy_schedules() == b'{"revision": 3}'
    await emptied.log.save_documents({"state": b"imported"}, FENCE)
    assert emptied.log.read_legacy_schedules() is None


async def test_higher_cluster_version_is_refused_in_the_store_and_on_the_disk(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    await replica.log.save_documents({"state": b""}, FENCE)
    state = msgspec.json.decode(read_checksummed_file(replica.index.state_path))
    state["head"]["cluster_version"] = CLUSTER_VERSION + 1
    await replica.store.transact([], [Put(HEAD_KEY, msgspec.json.encode(state["head"]))])
    with pytest.raises(HistoryUnavailableError, match=f"cluster_version {CLUSTER_VERSION + 1}"):
        await replica.log.confirm_head()
    assert "upgrade detnewton" in replica.history.problem
    await replica.stop()
    write_checksummed_file(replica.index.state_path, msgspec.json.encode(state), tmp_path)
    with pytest.raises(UnsupportedFormatError, match=f"cluster_version {CLUSTER_VERSION + 1}"):
        await replica.start()


@pytest.fixture
async def restore_twice(restore_deployment, start_replicas, tmp_path):
    """Return a replica of an abandoned restore, and the replicas of another restore with the same arguments."""

    async def restore_replicas(replica_count):
        _, (abandoned,) = await restore_deployment(1)
        for seed in range(3):
            await abandoned.append_commit(state=RetrainState.PUBLISHED, seed=seed)
        await abandoned.stop()
        for index in range(replica_count):
            restore_backup(tmp_path / "backup", tmp_path / f"second/replica-{index}", 0)
        replicas = await start_replicas(replica_count, name="second")
        await replicas[0].log.save_documents({"queue": b"second"}, FENCE)
        for replica in replicas:
            await replica.log.confirm_head()
        return abandoned, replicas

    return restore_replicas


async def test_empty_replica_copies_nothing_from_another_restore_of_the_same_backup(restore_twice, tmp_path):
    abandoned, (old, emptied, current, *_) = await restore_twice(5)
    await stop_replicas([old, emptied])
    replace_disk(old, abandoned.data_directory)
    shutil.rmtree(emptied.data_directory)
    await old.serve_routes()
    await emptied.start()
    assert await read_documents(emptied) == await read_documents(current) == {"queue": b"second", "rates": b"0.5"}
    assert emptied.index.read_state().version == 1
    with pytest.raises(ForeignDiskError):
        await old.history.catch_up()
    with pytest.raises(InputError, match="a restore separates"):
        create_backup(tmp_path / "second", tmp_path / "refused")


async def test_disk_with_only_the_backup_joins_its_restore_but_decides_between_no_two(restore_twice, tmp_path):
    abandoned, (old, restored, current) = await restore_twice(3)
    cluster_id = current.log.cluster_id
    await stop_replicas([old, restored])
    shutil.copytree(old.data_directory, tmp_path / "intact")
    replace_disk(old, abandoned.data_directory)
    shutil.rmtree(restored.data_directory)
    restore_backup(tmp_path / "backup", restored.data_directory, 0)
    assert restored.index.read_state().head.cluster_id == cluster_id
    await old.serve_routes()
    await restored.serve_routes()
    catch_up = asyncio.create_task(restored.history.catch_up())
    await wait_until_async(lambda: "no cluster_id is on a majority" in (restored.history.problem or ""))

    await old.stop()
    replace_disk(old, tmp_path / "intact")
    await old.serve_routes()
    await catch_up
    await restored.open_log()
    assert (await read_documents(restored))["queue"] == b"second"
    assert restored.log.cluster_id == cluster_id
