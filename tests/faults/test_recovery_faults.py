"""Faults of replicas that are recovering, and of their databases. Set DETNEWTON_RECOVERY_SEED for other schedules."""

import asyncio
import os
import random
import re

import pytest

from tests.faults.harness import faults
from tests.faults.harness.stages import RecoveryStage
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until

SEED = int(os.environ.get("DETNEWTON_RECOVERY_SEED", "0"))
LEARNER_STAGES = {RecoveryStage.ADMISSION_IN_FLIGHT, RecoveryStage.LEARNER_SERVING, RecoveryStage.LEARNER_PROMOTED}
RECORD_PATTERN = re.compile(rb"history/head|coordinator/[a-z]+|consensus/leader")
RESTART_COUNT = 4


async def interrupt_recovery(cluster, name, stage, fault, seconds):
    """Start the stopped replica, and inject `fault` once it has reached `stage`."""
    node = cluster.nodes[name]
    await node.start(stage)
    await wait_until(lambda: not node.control.armed_stage and node.is_stopped(), f"{name} reaches {stage.name}")
    cluster.log_event(f"injecting: {fault.__name__} of {name} at the stage {stage.name}")
    async with fault(cluster, name):
        if fault is faults.fill_disk:
            node.resume()
        await asyncio.sleep(seconds)


def run_recovery_trial(directory, replica_count, items, inject_fault):
    """Await `inject_fault(cluster, names, item, generator)` for each item. `names` are the largest minority."""
    generator = random.Random(f"{SEED}/{replica_count}/{items}")

    async def run_scenario(trial):
        trial.start_retrains()
        await trial.wait_for_retrains()
        for item in items:
            names = generator.sample(trial.cluster.replicas, replica_count // 2)
            await inject_fault(trial.cluster, names, item, generator)
            await trial.wait_until_healthy()
            await trial.wait_for_versions(2)

    run_passing_trial(directory, run_scenario, replica_count=replica_count, seed=SEED)


def draw_faults(stages, replica_count, kinds):
    """Return each stage with one of `kinds`. The seed and `replica_count` rotate them."""
    return [(stage, kinds[(index + SEED + replica_count // 2) % len(kinds)]) for index, stage in enumerate(stages)]


@pytest.mark.parametrize("replica_count", [3, 5])
def test_replicas_that_fail_at_each_stage_of_their_return_violate_no_promise(tmp_path, replica_count):
    async def inject_fault(cluster, names, item, generator):
        stage, kind = item
        await asyncio.gather(*(cluster.nodes[name].kill() for name in names))
        seconds = generator.choice([0.05, 1.0, 2.5])
        await asyncio.gather(*(interrupt_recovery(cluster, n, stage, getattr(faults, kind), seconds) for n in names))

    items = draw_faults(RecoveryStage, replica_count, ["kill_node", "pause_machine", "empty_disk", "pause_node"])
    run_recovery_trial(tmp_path, replica_count, items, inject_fault)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_replicas_that_fail_at_each_stage_of_a_cluster_restart_violate_no_promise(tmp_path, replica_count):
    async def inject_fault(cluster, names, item, generator):
        stage, kind = item
        await asyncio.gather(*(cluster.nodes[name].kill() for name in cluster.replicas))
        seconds = generator.choice([0.05, 1.0, 2.5])
        await asyncio.gather(
            *(interrupt_recovery(cluster, name, stage, getattr(faults, kind), seconds) for name in names),
            *(cluster.nodes[name].start() for name in cluster.replicas if name not in names),
        )

    stages = [stage for stage in RecoveryStage if stage not in LEARNER_STAGES]
    items = draw_faults(stages, replica_count, ["kill_node", "pause_machine", "fill_disk", "pause_node"])
    run_recovery_trial(tmp_path, replica_count, items, inject_fault)


def flip_database_bits(cluster, name, generator):
    """Flip one bit in each of several records that the coordinators use, or in the revisions before them."""
    with (cluster.get_data_directory(name) / "consensus/etcd/member/snap/db").open("r+b") as file:
        data = file.read()
        for start in generator.sample(starts := [match.start() for match in RECORD_PATTERN.finditer(data)], 8):
            offset = start + generator.randrange(-20, 60)
            os.pwrite(file.fileno(), bytes([data[offset] ^ 1 << generator.randrange(8)]), offset)
    cluster.log_event(f"flipped bits in 8 of {len(starts)} records of {name}")


@pytest.mark.parametrize("replica_count", [3, 5])
def test_flipped_bits_in_databases_before_a_restart_violate_no_promise(tmp_path, replica_count):
    async def inject_fault(cluster, names, _index, generator):
        async with faults.kill_nodes(cluster, generator.sample(cluster.replicas, replica_count)):
            for name in names:
                flip_database_bits(cluster, name, generator)

    run_recovery_trial(tmp_path, replica_count, range(RESTART_COUNT), inject_fault)
