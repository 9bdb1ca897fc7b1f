import asyncio
import shutil

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.errors import AuditError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.storage.audit import replay as audit_replay
from detnewton.storage.audit.auditor import AuditReport, audit_directory
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.log import offline
from detnewton.storage.log.documents import Root, build_document_blobs
from detnewton.storage.log.entry import EncodedEntry, build_removal_entry, build_republish_entry, build_round_entry
from detnewton.storage.log.index import VersionIndex
from detnewton.training.retrain.records import RoundRecord
from tests.storage.replicas import FENCE, flip_byte
from tests.training.simulation import Simulation, split_rows


@pytest.fixture(scope="module")
def commits():
    """Two real retrains. The second starts from the first one's model and reference."""
    generator = np.random.default_rng(0)
    simulation = Simulation(should_verify=False)
    result = []
    for curvature in ("pooled", "auto"):
        features = generator.normal(size=(4000, 4))
        labels = (generator.random(4000) < 1 / (1 + np.exp(1 - features.sum(axis=1)))).astype(float)
        result += simulation.run_retrain(split_rows(features, labels, 4), curvature=curvature, gate=False).commits
    return result


def commit_entry(index, encoded):
    for digest in index.read_document_digests(index.state.head):
        index.blobs.get_path(digest).unlink()
    head = index.state.head.build_successor(encoded.entry.version, encoded.digest)
    head, blobs = build_document_blobs(head, Root(), {"state": b"content"})
    index.blobs.write_blobs({digest: [data] for digest, data in blobs.items()})
    index.append_entries([encoded], head)


def write_replica(data_directory, commits):
    index = VersionIndex(data_directory)
    index.open_for_writing()
    parent = None
    for commit in commits:
        index.blobs.write_blobs({digest: [data] for digest, data in commit.blobs.items()})
        parent = build_round_entry(commit, parent, committed_at=0.0)
        commit_entry(index, parent)
    return index


@pytest.fixture
def indexes(tmp_path, commits):
    return [write_replica(tmp_path / f"replica-{number}", commits) for number in range(3)]


def test_intact_cluster_replica_backup_and_restore_pass(tmp_path, commits, indexes, tmp_path_factory):
    expected = AuditReport(
        replica_count=3, version_count=len(commits), replayed_count=len(commits), expired_count=0, lagging_replicas={}
    )
    assert audit_directory(tmp_path) == expected
    assert audit_directory(tmp_path / "replica-1") == replace(expected, replica_count=1)
    backup_directory, restored_directory = tmp_path_factory.mktemp("backup"), tmp_path_factory.mktemp("restored")
    create_backup(tmp_path, backup_directory)
    restore_backup(backup_directory, restored_directory, minimum_version=50)
    assert audit_directory(backup_directory) == replace(expected, replica_count=1)
    assert audit_directory(restored_directory) == replace(expected, replica_count=1, version_count=51)


def test_directory_without_versions_fails(tmp_path):
    write_replica(tmp_path / "started", [])
    (tmp_path / "empty").mkdir()
    for name in ("started", "empty", "absent"):
        with pytest.raises(AuditError, match="no saved version"):
            audit_directory(tmp_path / name)


@pytest.mark.parametrize(
    "damage_file",
    [flip_byte, lambda path: path.write_bytes(path.read_bytes()[:-1]), lambda path: path.unlink()],
    ids=["altered", "truncated", "deleted"],
)
@pytest.mark.parametrize("replica_number", [0, 2])
def test_damage_to_any_file_of_any_replica_fails(tmp_path, indexes, replica_number, damage_file):
    for path in [path for path in indexes[replica_number].path.rglob("*") if path.is_file()]:
        original = path.read_bytes()
        damage_file(path)
        with pytest.raises(AuditError, match=str(path)):
            audit_directory(tmp_path)
        path.write_bytes(original)


def test_lagging_and_empty_replicas_are_not_violations(tmp_path, commits):
    write_replica(tmp_path / "current", commits)
    write_replica(tmp_path / "old", commits[:2])
    write_replica(tmp_path / "without-blobs", [commits[0], *(replace(commit, blobs={}) for commit in commits[1:])])
    write_replica(tmp_path / "empty", [])
    report = audit_directory(tmp_path)
    assert report.lagging_replicas == {"old": 2, "without-blobs": 1, "empty": 0}
    assert report.replayed_count == len(commits)


def test_records_that_no_replica_has_received_fail(tmp_path, commits, monkeypatch):
    monkeypatch.setattr(offline, "ARRIVAL_TIMEOUT_SECONDS", 0)
    write_replica(tmp_path, [commits[0], *(replace(commit, blobs={}) for commit in commits[1:])])
    with pytest.raises(AuditError, match=r"version 2: .* has not been received"):
        audit_directory(tmp_path)


@pytest.mark.parametrize("damage_file", [flip_byte, lambda path: path.unlink()], ids=["altered", "deleted"])
def test_damaged_republication_index_fails(tmp_path, commits, damage_file):
    index = write_replica(tmp_path, commits)
    index.append_entries([build_republish_entry(index.read_entry(1).entry, index.read_entry(len(commits)), None, 0.0)])
    audit_directory(tmp_path)
    damage_file(index.path / "outcomes/republished-1")
    with pytest.raises(AuditError, match="republished-1 is missing or altered"):
        audit_directory(tmp_path)


def test_removed_model_passes_in_a_replica_and_its_restore(tmp_path, commits):
    index = write_replica(tmp_path / "replica", commits)
    commit_entry(index, build_removal_entry("default", index.read_entry(len(commits)), 0.0))
    assert audit_directory(tmp_path / "replica").replayed_count == len(commits)
    restore_backup(tmp_path / "replica", tmp_path / "restored", minimum_version=50)
    assert audit_directory(tmp_path / "restored").version_count == 50


def test_root_of_another_commit_fails(tmp_path, commits):
    index = write_replica(tmp_path, commits)
    index.update_state(head=replace(index.state.head, sequence_number=99))
    with pytest.raises(AuditError, match="the head in"):
        audit_directory(tmp_path)


def test_restore_without_a_published_model_passes(tmp_path, commits):
    write_replica(tmp_path / "unpublished", commits[:1])
    restore_backup(tmp_path / "unpublished", tmp_path / "restored", minimum_version=5)
    assert audit_directory(tmp_path / "restored").version_count == 5


def test_replicas_with_different_contents_for_one_version_fail(tmp_path, commits):
    write_replica(tmp_path / "first", commits)
    write_replica(tmp_path / "second", [commits[0], replace(commits[1], model=replace(commits[1].model, intercept=0))])
    with pytest.raises(AuditError, match="version 2 violates P2"):
        audit_directory(tmp_path)


def test_entry_replaced_with_a_valid_checksum_breaks_the_chain(tmp_path, commits):
    index = write_replica(tmp_path, commits)
    index.repair_entry(EncodedEntry.encode_entry(replace(index.read_entry(1).entry, committed_at=1.0)))
    with pytest.raises(AuditError, match=r"version 2: .* names the parent digest"):
        audit_directory(tmp_path)


def test_p5_served_model_that_is_not_the_recorded_one_fails(tmp_path, commits):
    model = replace(commits[1].model, intercept=commits[1].model.intercept + 1e-6)
    write_replica(tmp_path, [commits[0], replace(commits[1], model=model)])
    with pytest.raises(AuditError, match="version 2 violates P5"):
        audit_directory(tmp_path)


@pytest.mark.parametrize("is_parallel", [False, True])
def test_p5_altered_step_with_consistent_checksums_fails(tmp_path, commits, monkeypatch, is_parallel):
    if is_parallel:
        monkeypatch.setattr(audit_replay, "_MAX_SERIAL_SECONDS", 0)
    commit = commits[2]
    record = decode_value(commit.blobs[commit.record_digest], RoundRecord)
    data = encode_value(replace(record, step=replace(record.step, step=record.step.step * (1 + 1e-7))))
    altered = replace(commit, blobs=commit.blobs | {compute_digest(data): data}, record_digest=compute_digest(data))
    write_replica(tmp_path, [*commits[:2], altered])
    with pytest.raises(AuditError, match="version 3: P5"):
        audit_directory(tmp_path)


def test_round_that_does_not_resume_the_previous_checkpoint_fails(tmp_path, commits):
    index = write_replica(tmp_path, [replace(commits[0], checkpoint_digest=commits[0].record_digest), commits[1]])
    index.expire_records(1)
    with pytest.raises(AuditError, match="version 2: the checkpoint that the round resumed"):
        audit_directory(tmp_path)


def test_round_out_of_order_does_not_hide_a_later_violation(tmp_path, commits):
    first = replace(commits[0], checkpoint_digest=commits[0].record_digest)
    altered = replace(commits[2], model=replace(commits[2].model, intercept=commits[2].model.intercept + 1e-6))
    write_replica(tmp_path, [first, commits[1], altered]).expire_records(1)
    with pytest.raises(AuditError, match="version 3 violates P5"):
        audit_directory(tmp_path)


def test_republished_model_that_differs_from_its_source_fails(tmp_path, commits):
    index = write_replica(tmp_path, commits)
    source = replace(index.read_entry(1).entry, model=msgspec.Raw(msgspec.json.encode(commits[1].model)))
    index.append_entries([build_republish_entry(source, index.read_entry(len(commits)), None, 0.0)])
    with pytest.raises(AuditError, match="differs from its source"):
        audit_directory(tmp_path)


async def test_audit_passes_during_commits_expiry_and_a_replica_rebuild(start_replicas, commits, tmp_path):
    replicas = await start_replicas(record_retention_hours=0, maintenance_interval_seconds=0.05)
    for commit in commits:
        append = asyncio.create_task(replicas[0].log.append_commit(commit, FENCE))
        if commit is not commits[0]:
            await asyncio.to_thread(audit_directory, tmp_path / "cluster")
        await append
        await replicas[0].log.confirm_head()
    await replicas[2].stop()
    shutil.rmtree(replicas[2].data_directory)
    restart = asyncio.create_task(replicas[2].start())
    while True:
        report = await asyncio.to_thread(audit_directory, tmp_path / "cluster")
        if restart.done() and report.expired_count == len(commits) - 1:
            break
    assert report.replayed_count == 1
