"""A backup of the last disk recovers every model whose own entry is intact."""

import random
import shutil

import pytest

from detnewton.errors import DetnewtonError
from detnewton.formats.reports import RetrainState
from detnewton.storage.audit.auditor import audit_directory
from detnewton.storage.audit.chain import check_entry
from detnewton.storage.backup import staleness
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log import offline
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.index import VersionIndex
from testing.commands import run_audit, run_command
from testing.http import send_request
from testing.retrains import publish_snapshot
from testing.shards import write_shards
from testing.snapshot_files import write_snapshots
from testing.waiting import wait_until
from tests.storage.replicas import FENCE, append_id_model, build_commit, flip_byte, publish_versions, read_documents

MODEL_NAMES = ("default", "second", "third")
VERSION_COUNT = 14


async def test_damaged_entry_is_skipped_only_by_a_backup_on_request(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    commits = await publish_versions(replica, 3)
    await replica.stop()
    flip_byte(replica.index.get_entry_path(1))
    with pytest.raises(CorruptFileError, match=r"version 1: .*backup --skip-damaged"):
        create_backup(replica.data_directory, tmp_path / "backup")
    with pytest.raises(CorruptFileError, match=r"version 1: .*backup --skip-damaged"):
        restore_backup(replica.data_directory, tmp_path / "refused", 3, skips_damaged=True)
    assert "lost: 1." in create_backup(replica.data_directory, tmp_path / "backup", skips_damaged=True).omissions[0]
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 2)
    (restored,) = await start_replicas(1, name="restored")
    assert (await restored.log.read_channel(Channel.PUBLISHED)).decode_model() == commits[-1].model


@pytest.mark.parametrize("seed", range(12))
async def test_intact_versions_survive_seeded_damage(start_replicas, tmp_path, seed):
    generator = random.Random(seed)
    (replica,) = await start_replicas(1)
    entries = []
    for version in range(1, VERSION_COUNT + 1):
        if version > 1 and generator.random() < 0.25:
            entries.append(await replica.log.republish_version(generator.randrange(1, version), FENCE))
        else:
            state = generator.choice([None, RetrainState.PUBLISHED, RetrainState.CANDIDATE])
            arguments = FENCE, None, generator.choice(MODEL_NAMES), state is RetrainState.CANDIDATE
            entries.append(await replica.log.append_commit(build_commit(version, state=state), *arguments))
    await replica.stop()
    lost_versions = {[1, VERSION_COUNT, 2][seed % 3], *generator.sample(range(1, VERSION_COUNT + 1), seed % 5)}
    for version in lost_versions:
        generator.choice([flip_byte, lambda path: path.unlink()])(replica.index.get_entry_path(version))
    if seed % 2:
        flip_byte(replica.index.state_path)
        replica.index.get_entry_path(VERSION_COUNT).touch()  # Otherwise nothing shows that this version existed.

    assert create_backup(replica.data_directory, tmp_path / "backup", skips_damaged=True).version == VERSION_COUNT
    for number in range(2):
        restore_backup(tmp_path / "backup", tmp_path / f"restored/replica-{number}", VERSION_COUNT)
    *_, restored = await start_replicas(name="restored")
    for entry in entries:
        stored = await restored.log.read_version(entry.version)
        assert (stored and stored.model_json) == (None if entry.version in lost_versions else entry.model_json)
    for name in MODEL_NAMES:
        publications = [entry for entry in entries if entry.model_name == name and entry.is_published]
        intact = [entry for entry in publications if entry.version not in lost_versions]
        published = await restored.log.read_channel(Channel.PUBLISHED, name)
        assert bool(published) == bool(intact)
        if intact:
            assert published.decode_model().coefficients == intact[-1].decode_model().coefficients
            assert published.version >= publications[-1].version
            assert (await restored.log.load_resume_state("next", model_name=name)).previous_checkpoint != b""
    await restored.append_commit()
    await restored.log.confirm_head()
    chain = [encoded.entry for encoded in offline.iterate_chain(offline.open_indexes(restored.data_directory))]
    for parent, entry in zip([None, *chain], chain[:-1], strict=False):
        check_entry(entry, parent, lambda version: chain[version - 1])


async def test_start_with_a_corrupt_state_hides_no_version_behind_a_damaged_entry(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 5)
    await replica.log.save_documents({"queue": b"retrain"}, FENCE)
    await replica.stop()
    flip_byte(replica.index.state_path)
    flip_byte(replica.index.get_entry_path(3))
    VersionIndex(replica.data_directory).open_for_writing()

    with pytest.raises(DetnewtonError):
        create_backup(replica.data_directory, tmp_path / "refused")
    [source] = offline.open_indexes(replica.data_directory, rebuilds_state=True)
    staleness._reload_states([source])  # As while a backup waits for a commit.
    assert source.state.version == 5
    assert create_backup(replica.data_directory, tmp_path / "backup", skips_damaged=True).version == 5
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 0)
    (restored,) = await start_replicas(1, name="restored")
    assert [bool(await restored.log.read_version(version)) for version in range(1, 6)] == [1, 1, 0, 1, 1]
    assert await read_documents(restored) == {"queue": b"retrain"}


async def test_disk_without_an_intact_entry_is_refused(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 1)
    await replica.stop()
    flip_byte(replica.index.get_entry_path(1))
    with pytest.raises(CorruptFileError, match="every entry"):
        create_backup(replica.data_directory, tmp_path / "backup", skips_damaged=True)


def test_cluster_is_rebuilt_without_the_entry_of_its_published_model(start_cluster, tmp_path):
    """The renewal that follows the publication has the same model. The loss of any entry must pass the audit."""
    data_directory = write_snapshots(tmp_path / "data", 3)
    original = start_cluster(data_directory, replica_count=1)
    first_model = publish_snapshot(original, "hour-0")
    model = publish_snapshot(original, "hour-1")
    index = VersionIndex(original.state_directory / "replicas/replica-0")
    wait_until(lambda: index.read_state().version > model.version)
    original.stop()
    assert index.read_entry(model.version + 1).entry.is_renewal
    for version in range(1, model.version + 2):
        copy = shutil.copytree(index.path, tmp_path / f"copy-{version}/history").parent
        flip_byte(VersionIndex(copy).get_entry_path(version))
        create_backup(copy, tmp_path / f"backup-{version}", skips_damaged=True)
        assert audit_directory(tmp_path / f"backup-{version}").replayed_count >= model.version - 1

    target = ["--data-directory", tmp_path / "restored/replicas/replica-0", "--minimum-version", model.version + 1]
    assert run_command("restore", tmp_path / f"backup-{model.version}", *target).returncode == 0
    restored = start_cluster(data_directory, replica_count=1, state_directory=tmp_path / "restored")
    assert restored.client.get_model().coefficients == model.coefficients
    assert restored.client.get_model(first_model.version) == first_model
    version = publish_snapshot(restored, "hour-2").version
    restored.stop()
    assert run_audit(restored.state_directory)["version_count"] >= version


def test_intact_copy_stands_for_a_lost_publication(start_cluster, tmp_path):
    """Both publications are lost. Their renewals, and the revert from the second to the first, are intact."""
    data_directory = write_snapshots(tmp_path / "data", 3)
    original = start_cluster(data_directory, replica_count=1)
    index, models = VersionIndex(original.state_directory / "replicas/replica-0"), []
    for snapshot in ("hour-0", "hour-1"):
        models.append(publish_snapshot(original, snapshot))
        wait_until(lambda: index.read_state().version > models[-1].version)
    revert_version = original.client.revert_model(models[0].version).version
    original.stop()
    for model in models:
        flip_byte(index.get_entry_path(model.version))
    create_backup(original.state_directory, tmp_path / "backup", skips_damaged=True)
    restore_backup(tmp_path / "backup", tmp_path / "restored/replicas/replica-0", revert_version + 5)

    restored = start_cluster(data_directory, replica_count=1, state_directory=tmp_path / "restored")
    assert publish_snapshot(restored, "hour-1").snapshot == "hour-0"
    publish_snapshot(restored, "hour-2")
    for version, model in [(revert_version, models[0]), (models[1].version + 1, models[1])]:
        assert restored.client.revert_model(version).coefficients == model.coefficients
    restored.stop()
    run_audit(restored.state_directory)


def test_request_with_a_changed_window_does_not_undo_a_revert_after_a_lost_entry(start_cluster, tmp_path):
    data_directory = tmp_path / "data"
    for hour in (1, 2):
        write_shards(data_directory / f"hour-{hour}", seed=hour)
    original = start_cluster(data_directory, replica_count=1)
    first_version = publish_snapshot(original, "hour-1").version
    lost_version = original.client.wait_for_retrain(original.client.submit_retrain("hour-2", window=3)).version
    index = VersionIndex(original.state_directory / "replicas/replica-0")
    wait_until(lambda: index.read_state().version > lost_version)
    revert_version = original.client.revert_model(first_version).version
    original.stop()
    flip_byte(index.get_entry_path(lost_version))
    create_backup(original.state_directory, tmp_path / "backup", skips_damaged=True)
    restore_backup(tmp_path / "backup", tmp_path / "restored/replicas/replica-0", revert_version)

    write_shards(data_directory / "hour-0", seed=0)
    restored = start_cluster(data_directory, replica_count=1, state_directory=tmp_path / "restored")
    with pytest.raises(DetnewtonError, match="--allow-older"):
        restored.client.submit_retrain("hour-2", window=3)


def restore_without_deletion_entry(start_cluster, original, tmp_path):
    original.stop()
    index = VersionIndex(original.state_directory / "replicas/replica-0")
    versions = range(1, index.read_state().version + 1)
    [deletion_version] = [version for version in versions if index.read_entry(version).entry.is_removal]
    flip_byte(index.get_entry_path(deletion_version))
    create_backup(original.state_directory, tmp_path / "backup", skips_damaged=True)
    target = ["--data-directory", tmp_path / "restored/replicas/replica-0", "--minimum-version", versions.stop]
    assert run_command("restore", tmp_path / "backup", *target).returncode == 0
    return start_cluster(tmp_path / "data", replica_count=1, state_directory=tmp_path / "restored")


@pytest.mark.parametrize("later_step", ["none", "retrain", "candidate"])
def test_lost_deletion_entry_does_not_publish_the_deleted_model(start_cluster, tmp_path, later_step):
    data_directory = write_snapshots(tmp_path / "data", 2)
    original = start_cluster(data_directory, replica_count=1)
    client = original.client
    client.wait_for_retrain(client.submit_retrain("hour-0", model="deleted"))
    model = publish_snapshot(original, "hour-0")
    client.delete_model("deleted")
    if later_step == "retrain":
        model = publish_snapshot(original, "hour-1")
    elif later_step == "candidate":
        client.wait_for_retrain(client.submit_retrain("hour-1", model="deleted", publish=False))
    restored = restore_without_deletion_entry(start_cluster, original, tmp_path)
    assert restored.client.get_model().coefficients == model.coefficients
    assert send_request(f"{restored.urls[0]}/v1/models/published?model=deleted", restored.reader_token)[0] == 404
    restored.stop()
    run_audit(restored.state_directory)


@pytest.mark.parametrize("later_step", ["none", "candidate"])
def test_lost_deletion_entry_does_not_restore_an_unpublished_model(start_cluster, tmp_path, later_step):
    data_directory = write_snapshots(tmp_path / "data", 1)
    original = start_cluster(data_directory, replica_count=1)
    client = original.client
    for name in ("kept", "deleted"):
        client.wait_for_retrain(client.submit_retrain("hour-0", model=name, max_rounds=2))
    client.delete_model("deleted")
    if later_step == "candidate":
        client.wait_for_retrain(client.submit_retrain("hour-0", model="deleted", publish=False))
    restored = restore_without_deletion_entry(start_cluster, original, tmp_path)
    for name, expected_status in [("kept", 200), ("deleted", 404)]:
        url = f"{restored.urls[0]}/v1/models/latest?model={name}"
        assert send_request(url, restored.reader_token)[0] == expected_status
    restored.stop()
    run_audit(restored.state_directory)


async def test_pruned_version_does_not_replace_a_lost_publication(start_replicas, tmp_path):
    (replica,) = await start_replicas(1)
    for content, name in [(b"pruned", "default"), (b"lost", "default"), (b"intact", "other")]:
        await append_id_model(replica, content, name)
    await replica.log.coefficients.prune_files(2, FENCE)
    await replica.stop()
    flip_byte(replica.index.get_entry_path(2))
    report = create_backup(replica.data_directory, tmp_path / "backup", skips_damaged=True)
    assert "model 'default' has no version in service: version 1 was pruned" in report.omissions
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", 10)
    (restored,) = await start_replicas(1, name="restored")
    assert await restored.log.read_channel(Channel.PUBLISHED) is None
    assert (await restored.log.read_channel(Channel.PUBLISHED, "other")).source_version == 3
    assert create_backup(restored.data_directory, tmp_path / "next-backup").omissions == []
