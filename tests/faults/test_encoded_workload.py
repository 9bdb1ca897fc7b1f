"""Seeded faults and hanging reads on packed, encoded files with a manifest. `DETNEWTON_TEST_SEEDS=N` runs N seeds."""

import asyncio
import itertools
import os
import random
from functools import partial

import pytest

from tests.faults.harness import faults
from tests.faults.harness.archive import Archive
from tests.faults.harness.cluster import POOL
from tests.faults.harness.encoded_workload import SETTINGS, SHARDS, EncodedSnapshots, hang_reads, install_hangs
from tests.faults.harness.schedule import draw_episodes, run_episode
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until

EPISODE_COUNT = 2


@pytest.mark.parametrize("changes_encoding", [False, True])
@pytest.mark.parametrize("seed", range(int(os.environ.get("DETNEWTON_TEST_SEEDS", "1"))))
def test_retrains_end_after_the_faults_and_the_next_hour_is_complete(tmp_path, seed, changes_encoding):
    generator, final_models = random.Random(seed), []

    async def restart_during_hang(trial):
        """No round can close before the hung file is excluded, so the worker restarts within one."""
        async with hang_reads(trial.cluster, generator.choice(SHARDS)) as is_blocked:
            retrain_id = await trial.clients.submit_retrain()
            await wait_until(is_blocked, "a read blocks")
            async with faults.kill_node(trial.cluster, generator.choice(POOL)):
                await asyncio.sleep(generator.uniform(0, 0.5))
            await asyncio.sleep(generator.choice([0.5, 3.0, 8.0]))
        await trial.clients.wait_for_retrain(retrain_id)

    async def run_faults(trial):
        cluster, clients = trial.cluster, trial.clients
        cluster.snapshots = await asyncio.to_thread(EncodedSnapshots, cluster, seed, changes_encoding)
        clients.submit_retrain = partial(clients.submit_retrain, **SETTINGS)
        for episode in itertools.islice(draw_episodes(seed, len(cluster.replicas)), EPISODE_COUNT):
            await restart_during_hang(trial)
            for name in cluster.replicas:
                await faults.save_disk(cluster, name)
            async with asyncio.TaskGroup() as tasks:
                faulting = tasks.create_task(run_episode(trial, episode))
                while not faulting.done():
                    await clients.run_retrain()
            await trial.wait_until_healthy()
        status = await clients.run_retrain()
        path = f"/v1/models/{status['version']}"
        final_models.append(await wait_until(lambda: clients.fetch_json(cluster.replicas[0], path), "it is served"))

    options = {"seed": seed, "has_pool": True, "install_defect": partial(install_hangs, tmp_path)}
    run_passing_trial(tmp_path, run_faults, **options)
    [model], archive = final_models, Archive(tmp_path)
    assert model["coverage"] == 1 and {"x1=missing", 'device="phone"'} <= set(model["feature_names"])
    is_changed = changes_encoding and int(model["snapshot"].removeprefix("hour-")) % 2 == 1
    assert ("x0=missing" in model["feature_names"]) == ('device="watch"' in model["feature_names"]) == is_changed
    [entry, *_] = archive.read_entries()[model["version"]]
    assert any(packed_files for _, (_, _, _, packed_files, *_) in archive.read_round(entry["record_digest"]).splits)
