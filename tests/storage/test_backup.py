import asyncio
import shutil

import pytest

from detnewton.errors import InputError
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.reporting.versions import describe_version
from detnewton.storage.audit.auditor import audit_directory
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.consensus.directory import ForeignDiskError
from detnewton.storage.errors import CorruptFileError, UnknownVersionError
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.index import VersionIndex
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, build_commit, flip_byte


@pytest.fixture
async def deployment(start_replicas):
    replicas = await start_replicas()
    commits = [await replicas[0].append_commit(state=state) for state in (None, RetrainState.PUBLISHED, None)]
    for replica in replicas:
        await replica.wait_until_complete(3)
    return replicas, commits


@pytest.mark.parametrize(("replica_count", "restored_count"), [(1, 1), (3, 1), (5, 5)])
async def test_restored_deployment_continues_the_versions(
    deployment, start_replicas, tmp_path, replica_count, restored_count
):
    _, commits = deployment
    assert create_backup(tmp_path / "cluster", tmp_path / "backup").version == 3
    for index in range(restored_count):
        restore_backup(tmp_path / "backup", tmp_path / "restored" / f"replica-{index}", minimum_version=1)
    replicas = await start_replicas(replica_count, name="restored")
    await replicas[0].log.confirm_head()
    assert (await replicas[-1].log.read_channel(Channel.PUBLISHED)).decode_model() == commits[1].model
    assert all(map(replicas[-1].has_blobs, commits))
    assert (await replicas[-1].append_commit()).model.version == 4


async def test_restore_passes_the_version_that_readers_have_seen(deployment, start_replicas, tmp_path):
    _, commits = deployment
    create_backup(tmp_path / "cluster", tmp_path / "backup")
    for index in range(3):
        restore_backup(tmp_path / "backup", tmp_path / "restored" / f"replica-{index}", minimum_version=10)
    replicas = await start_replicas(name="restored")
    model = (await replicas[1].log.read_channel(Channel.PUBLISHED)).decode_model()
    assert (model.version, model.coefficients) == (11, commits[1].model.coefficients)


@pytest.mark.parametrize("minimum_version", [0, 1, 7])
async def test_restore_of_a_backup_without_versions_skips_the_minimum_version(
    start_replicas, tmp_path, minimum_version
):
    (source,) = await start_replicas(1)
    await source.log.save_documents({"schedule": b"paused"}, FENCE)
    create_backup(source.data_directory, tmp_path / "backup")
    for index in range(3):
        restore_backup(tmp_path / "backup", tmp_path / "restored" / f"replica-{index}", minimum_version)
    leader, _, follower = await start_replicas(name="restored")
    assert await follower.log.read_channel(Channel.PUBLISHED) is None
    assert follower.log.get_documents() == {"schedule": b"paused"}
    if minimum_version:
        assert audit_directory(follower.data_directory).version_count == minimum_version
    await leader.append_commit(state=RetrainState.PUBLISHED)
    assert (await follower.log.read_channel(Channel.PUBLISHED)).version == minimum_version + 1
    assert not any([await follower.log.read_version(version) for version in range(1, minimum_version + 1)])


@pytest.mark.parametrize("last_state", [None, RetrainState.REJECTED, RetrainState.CANDIDATE])
@pytest.mark.parametrize(
    ("minimum_version", "expected"),
    [(0, [1, 3]), (1, [6, 3]), (2, [6, 3]), (3, [6, 7]), (4, [6, 7]), (5, [6, 7]), (6, [7, 8])],
)
async def test_restore_republishes_each_model_up_to_the_minimum_version(
    start_replicas, tmp_path, last_state, minimum_version, expected
):
    """Readers may have seen `minimum_version` after the restore of an older backup."""
    (source,) = await start_replicas(1)
    rounds = [("default", RetrainState.PUBLISHED), ("other", None), ("other", RetrainState.PUBLISHED)]
    for version, (name, state) in enumerate([*rounds, ("default", None), ("default", last_state)], start=1):
        commit = build_commit(version, state=state, retrain_id=str(version))
        await source.log.append_commit(commit, FENCE, None, name, is_candidate=state == RetrainState.CANDIDATE)
    await source.log.confirm_head()
    restore_backup(source.data_directory, tmp_path / "restored/replica-0", minimum_version)
    (restored,) = await start_replicas(1, name="restored")
    published = [await restored.log.read_channel(Channel.PUBLISHED, name) for name in ("default", "other")]
    assert [entry.version for entry in published] == expected
    assert [entry.retrain_id for entry in published] == ["1", "3"]


@pytest.mark.usefixtures("deployment")
async def test_second_restore_passes_a_seen_version_that_equals_its_own(start_replicas, tmp_path):
    seen_version = 3  # As published by the restore of an older backup.
    restore_backup(tmp_path / "cluster", tmp_path / "restored/replica-0", seen_version)
    (replica,) = await start_replicas(1, name="restored")
    assert (await replica.log.read_channel(Channel.PUBLISHED)).version > seen_version


@pytest.mark.usefixtures("deployment")
async def test_skipped_numbers_name_no_model(start_replicas, tmp_path):
    """Readers may have seen other models under them."""
    restore_backup(tmp_path / "cluster", tmp_path / "restored/replica-0", minimum_version=10)
    (replica,) = await start_replicas(1, name="restored")
    assert [await replica.log.read_version(version) for version in range(4, 11)] == [None] * 7
    assert [entry.version for entry in await replica.log.read_page(None, 20) if entry.is_published] == [11, 2]
    with pytest.raises(UnknownVersionError):
        await replica.log.republish_version(7, FENCE)


async def test_backup_during_commits_and_expiry_is_consistent(start_replicas, tmp_path):
    leader, *_ = await start_replicas(max_record_bytes=5000, maintenance_interval_seconds=0.05)
    await leader.append_commit()
    await leader.log.confirm_head()
    for attempt in range(10):
        backup = asyncio.create_task(asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / str(attempt)))
        while not backup.done():
            await leader.append_commit()
        index = VersionIndex(tmp_path / str(attempt))
        state = index.read_state()
        assert state.version == backup.result().version
        assert index.read_entry(state.version).digest == state.digest
        for version in range(state.expired_version + 1, state.complete_version + 1):
            assert all(map(index.blobs.read_blob, index.read_entry(version).entry.get_blob_digests()))


async def test_backup_takes_a_corrupt_file_from_another_replica_or_fails(deployment, tmp_path):
    replicas, commits = deployment
    for replica in replicas[:2]:
        flip_byte(replica.index.blobs.get_path(commits[0].record_digest))
        flip_byte(replica.index.get_entry_path(2))
    assert create_backup(tmp_path / "cluster", tmp_path / "backup").blob_count == 6 + 1  # With the root.
    flip_byte(replicas[2].index.blobs.get_path(commits[0].record_digest))
    with pytest.raises(CorruptFileError, match="version 1"):
        create_backup(tmp_path / "cluster", tmp_path / "failed")
    assert list((tmp_path / "failed").iterdir()) == []


@pytest.mark.parametrize(("source_version", "origin"), [(None, "retrain"), (2, "revert"), (4, "override")])
async def test_restored_model_keeps_its_origin(deployment, start_replicas, tmp_path, source_version, origin):
    (leader, *_), _ = deployment
    await leader.append_commit(state=RetrainState.REJECTED)
    if source_version:
        await leader.log.republish_version(source_version, FENCE)
    await leader.log.confirm_head()
    restore_backup(leader.data_directory, tmp_path / "first", minimum_version=10)
    restore_backup(tmp_path / "first", tmp_path / "restored" / "replica-0", minimum_version=20)
    (replica,) = await start_replicas(1, name="restored")
    published = await replica.log.read_channel(Channel.PUBLISHED)
    assert (await describe_version(replica.log, published)).origin == origin
    assert published.is_operator_choice == bool(source_version)


@pytest.mark.usefixtures("deployment")
async def test_root_of_a_new_file_system_counts_as_empty(tmp_path):
    for name in ("backup", "restored"):
        (tmp_path / name / "lost+found").mkdir(parents=True)
    create_backup(tmp_path / "cluster", tmp_path / "backup")
    assert restore_backup(tmp_path / "backup", tmp_path / "restored", minimum_version=3).version == 4


async def test_backup_restored_into_a_running_deployment_stops_only_that_replica(deployment, tmp_path):
    (leader, other, restored), _ = deployment
    create_backup(tmp_path / "cluster", tmp_path / "backup")
    await restored.stop()
    await leader.append_commit()
    await other.wait_until_complete(4)
    shutil.rmtree(restored.data_directory)
    restore_backup(tmp_path / "backup", restored.data_directory, minimum_version=20)
    poll_paths = []

    async def record_poll(request):
        poll_paths.append(request.path)

    restored.on_request = record_poll
    await restored.serve_routes()
    catch_up = asyncio.create_task(restored.history.catch_up())
    await wait_until_async(lambda: catch_up.done() or "empty data directory" in (restored.history.problem or ""))
    await wait_until_async(lambda: len(poll_paths) >= 4)
    assert (await other.log.confirm_head()).version == 4
    assert (await leader.append_commit()).model.version == 5
    with pytest.raises(ForeignDiskError, match="empty data directory"):
        await catch_up


async def test_existing_data_is_never_overwritten(deployment, tmp_path):
    replicas, _ = deployment
    create_backup(tmp_path / "cluster", tmp_path / "backup")
    with pytest.raises(InputError, match="not an empty directory"):
        create_backup(tmp_path / "cluster", tmp_path / "backup")
    with pytest.raises(InputError, match="not an empty directory"):
        restore_backup(tmp_path / "backup", replicas[0].data_directory, minimum_version=3)
    with pytest.raises(InputError, match="no saved version"):
        create_backup(tmp_path / "absent", tmp_path / "second")
