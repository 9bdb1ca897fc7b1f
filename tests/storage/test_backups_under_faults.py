"""Seeded backups during commits, reverts, schedule changes, expiry and disk faults."""

import asyncio
import random
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from detnewton.errors import DetnewtonError
from detnewton.formats.reports import RetrainState
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.log import offline
from tests.storage.replicas import FENCE, build_commit, flip_byte

MODEL_NAMES = ("default", "second", "third")
BACKUP_COUNT = 8


async def read_resume_states(replica):
    """Return everything from the archive that each model's next retrain starts from."""
    return [await replica.log.load_resume_state("retrain", model_name=name) for name in MODEL_NAMES]


class Workload:
    """One document counts its changes, and another is written with each version."""

    def __init__(self, leader, generator):
        self.leader, self.generator = leader, generator
        self.expected_by_version = {}
        self.change_count = 0

    async def save_version(self):
        leader, generator = self.leader, self.generator
        if generator.random() < 0.3:
            self.change_count += 1
            await leader.log.save_documents({"schedule": b"%d" % self.change_count}, FENCE)
        version = await leader.log.get_next_version()
        writes = {"version": b"%d" % version}
        if version > 1 and generator.random() < 0.15:
            await leader.log.republish_version(generator.randrange(max(1, version - 8), version), FENCE, writes)
        else:
            state = generator.choice([None, None, RetrainState.PUBLISHED, RetrainState.REJECTED])
            commit = build_commit(version, state=state, reference=generator.randbytes(50))
            await leader.log.append_commit(commit, FENCE, writes, generator.choice(MODEL_NAMES))
        self.expected_by_version[version] = await read_resume_states(leader), self.change_count


async def inject_fault(replica, config, generator):
    kind = generator.choice(["none", "empty", "full", "corrupt"])
    await replica.stop()
    replica.config = replace(config, min_free_bytes=2**62) if kind == "full" else config
    if kind == "empty":
        shutil.rmtree(replica.data_directory)
    if kind == "corrupt":
        paths = sorted(path for path in replica.index.path.rglob("*") if path.is_file())
        flip_byte(generator.choice(paths))
    await replica.start()


@pytest.mark.parametrize("seed", range(3))
async def test_each_backup_fails_or_restores_the_next_retrains_inputs(start_replicas, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(offline, "ARRIVAL_TIMEOUT_SECONDS", 0.2)
    leader, _, faulty = await start_replicas(max_record_bytes=5000, maintenance_interval_seconds=0.05)
    generator, workload = random.Random(seed), Workload(leader, random.Random(f"workload-{seed}"))
    await workload.save_version()
    for number in range(BACKUP_COUNT):
        await inject_fault(faulty, leader.config, generator)
        source = leader if number % 4 == 0 else faulty
        path = tmp_path / f"backup-{number}"
        backup = asyncio.create_task(asyncio.to_thread(create_backup, source.data_directory, path))
        for _ in range(generator.randrange(2, 8)):
            await workload.save_version()
        with suppress(*([DetnewtonError] if source is faulty else [])):
            await backup
        if backup.exception():
            assert not list(path.glob("*"))
            continue
        expected_states, change_count = workload.expected_by_version[backup.result().version]
        assert backup.result().omissions == []
        restore_backup(path, tmp_path / f"restored-{number}/replica-0", 0)
        (restored,) = await start_replicas(1, name=f"restored-{number}")
        assert await read_resume_states(restored) == expected_states
        assert int(restored.log.get_documents().get("schedule", 0)) >= change_count
        assert int(restored.log.get_documents()["version"]) == backup.result().version
        await restored.stop()
