"""Several models and candidates in one version chain."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from detnewton.errors import AuditError
from detnewton.formats.reports import RetrainState
from detnewton.storage.audit.chain import check_entry
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.log.entry import Channel, build_round_entry
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, build_commit

ROUNDS = [
    ("default", False, RetrainState.PUBLISHED),
    ("other", False, RetrainState.PUBLISHED),
    ("other", False, None),
    ("default", True, None),
    ("default", False, RetrainState.REJECTED),
]


async def append_rounds(replica):
    commits = []
    for version, (model_name, is_candidate, state) in enumerate(ROUNDS, start=1):
        commits.append(build_commit(version, state=state, retrain_id=str(version)))
        await replica.log.append_commit(commits[-1], FENCE, None, model_name, is_candidate)
    await replica.wait_until_complete(len(ROUNDS))
    return commits


async def read_versions(replica, channel):
    return [(await replica.log.read_channel(channel, name)).version for name in ("default", "other")]


async def test_every_models_channels_and_checkpoints_outlive_the_records(start_replicas):
    (replica,) = await start_replicas(1, record_retention_hours=1e-9, maintenance_interval_seconds=0.02)
    commits = await append_rounds(replica)
    await wait_until_async(lambda: not any(replica.has_blobs(commit) for commit in commits[:-1]))
    assert await read_versions(replica, Channel.PUBLISHED) == [1, 2]
    assert await read_versions(replica, Channel.LATEST) == [5, 3]
    checkpoints = [commit.blobs[commit.checkpoint_digest] for commit in commits]
    other = await replica.log.load_resume_state("3", model_name="other")
    candidate = await replica.log.load_resume_state("4", is_candidate=True)
    assert (other.checkpoint, other.previous_checkpoint) == (checkpoints[2], checkpoints[1])
    assert (candidate.checkpoint, candidate.previous_checkpoint) == (checkpoints[3], checkpoints[0])


async def test_restore_passes_the_minimum_version_for_every_model(start_replicas, tmp_path):
    commits = await append_rounds((await start_replicas(1))[0])
    create_backup(tmp_path / "cluster", tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored" / "replica-0", minimum_version=10)
    (replica,) = await start_replicas(1, name="restored")
    assert await read_versions(replica, Channel.PUBLISHED) == [11, 12]
    assert (await replica.log.read_version(12)).decode_model() == replace(commits[1].model, version=12)


async def test_entries_of_many_models_have_the_size_of_a_few(start_replicas, tmp_path):
    leader, *others = await start_replicas(max_record_bytes=1, maintenance_interval_seconds=0.05)
    names, commits = [f"model-{index}" for index in range(30)], {}
    for version, name in enumerate([*names, *names, *names[:7]], start=1):
        commits[name] = build_commit(version, state=RetrainState.PUBLISHED, retrain_id=str(version))
        await leader.log.append_commit(commits[name], FENCE, None, name)
    await leader.wait_until_complete(version)
    sizes = [leader.index.get_entry_path(number).stat().st_size for number in range(1, version + 1)]
    assert sum(sizes[-30:]) / 30 < 2 * sizes[0]

    await wait_until_async(lambda: leader.history.get_statistics().expired_version == version - 1)
    await asyncio.to_thread(create_backup, leader.data_directory, tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored" / "replica-0", minimum_version=0)
    (restored,) = await start_replicas(1, name="restored")
    await others[0].stop()
    shutil.rmtree(others[0].data_directory)
    await others[0].start()
    await others[0].wait_until_complete(version)
    for replica in (leader, others[0], restored):
        (older,) = await replica.log.read_page(version, 1)
        assert older.get_state(names[-1]).published_version == 60
        for name, commit in commits.items():
            assert replica.index.blobs.has_blob(commit.checkpoint_digest)
            assert (await replica.log.read_channel(Channel.PUBLISHED, name)).decode_model() == commit.model


@pytest.mark.parametrize("model_name", ["default", "other"])
def test_audit_finds_a_candidate_that_moves_a_channel(model_name):
    parent = build_round_entry(build_commit(1, state=RetrainState.PUBLISHED), None, 0.0)
    entry = build_round_entry(build_commit(2, state=RetrainState.CANDIDATE), parent, 0.0, "other", True).entry
    check_entry(entry, parent.entry, None)
    state = replace(entry.get_state(model_name), published_version=2)
    with pytest.raises(AuditError, match=f"the state of model '{model_name}'"):
        check_entry(replace(entry, models=entry.models | {model_name: state}), parent.entry, None)
