"""Seeded histories of id models with minimal retention, backed up after a crash and the loss of a minority of disks.

The expected versions and files are those that the test itself has sent.
"""

import asyncio
import random
import shutil

import pytest

from detnewton.formats.codec import compute_digest
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.replica_list import ReplicaList
from tests.storage.replicas import EXPIRING, FENCE, append_id_model

MODEL_NAMES = ("default", "other")


class AcknowledgedHistory:
    def __init__(self, leader, generator):
        self.leader, self.generator = leader, generator
        self.contents = {}
        """By version: its model's name and its coefficient file. A pruning removes those that it may have deleted."""
        self.published_versions = {}
        self.documents = {}

    async def run_operation(self, kind):
        log, name = self.leader.log, self.generator.choice(MODEL_NAMES)
        if kind == "revert" and self.contents:
            source_version = self.generator.choice(sorted(self.contents))
            self.record_publication(
                (await log.republish_version(source_version, FENCE)).version, *self.contents[source_version]
            )
        elif kind == "prune" and self.contents:
            await log.coefficients.prune_files(await log.get_next_version() - 1, FENCE)
            self.contents = {version: self.contents[version] for version in self.published_versions.values()}
        elif kind == "delete" and name in self.published_versions:
            await log.remove_model(name, FENCE)
            del self.published_versions[name]
        elif kind == "train":
            commit = await append_id_model(self.leader, content := self.generator.randbytes(100), name)
            self.record_publication(commit.model.version, name, content)
        else:
            self.documents[name] = self.generator.randbytes(10)
            await log.save_documents(self.documents, FENCE)

    def record_publication(self, version, name, content):
        self.contents[version], self.published_versions[name] = (name, content), version


@pytest.mark.parametrize("seed", range(12))
async def test_backup_has_every_acknowledged_change_or_is_refused(start_replicas, tmp_path, seed):
    generator, replica_count, is_last_commit_indexed = random.Random(seed), (1, 3, 5)[seed % 3], seed % 4 > 0
    replicas = await start_replicas(replica_count, **EXPIRING)
    history = AcknowledgedHistory(replicas[0], generator)
    for kind in generator.choices(["train", "revert", "prune", "delete", "schedule"], [4, 2, 1, 1, 1], k=seed + 1):
        await history.run_operation(kind)
    states = [replica.index.state_path.read_bytes() for replica in replicas]
    await history.run_operation(generator.choice(["train", "revert", "schedule"]))
    last_version = await replicas[0].log.get_next_version() - 1
    for replica in replicas:
        await replica.log.confirm_head()
        await replica.wait_until_complete(last_version)
    replica_list = ReplicaList(urls={replica.name: replica.url for replica in replicas}, ca_certificate=None)
    for replica, state in zip(replicas, states, strict=True):
        await replica.stop()
        replica.index.write_replica_list(replica_list)
        if not is_last_commit_indexed:
            replica.index.state_path.write_bytes(state)
    for replica in generator.sample(replicas, generator.randint(0, replica_count // 2)):
        shutil.rmtree(replica.data_directory)

    if not is_last_commit_indexed:
        with pytest.raises(HistoryUnavailableError, match="may lack"):
            await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "backup")
        return
    assert (await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "backup")).omissions == []
    restore_backup(tmp_path / "backup", tmp_path / "restored/replica-0", last_version + 3)
    (restored,) = await start_replicas(1, name="restored")
    assert await restored.log.get_next_version() > last_version + 3
    assert restored.log.get_documents() == history.documents
    for version, (_, content) in history.contents.items():
        digest = (await restored.log.read_version(version)).coefficient_digest
        assert (await restored.log.coefficients.find_file(digest)).read_bytes() == content
    for name in MODEL_NAMES:
        entry, version = await restored.log.read_channel(Channel.PUBLISHED, name), history.published_versions.get(name)
        assert (entry and entry.coefficient_digest) == (version and compute_digest(history.contents[version][1]))
