"""Directed scenarios. The product must pass each, and a broken build must fail the one that is aimed at its defect."""

import asyncio
import contextlib

from tests.faults.harness import faults
from tests.faults.harness.snapshots import SHARDS
from tests.faults.harness.stages import ShieldedTransaction, Stage
from tests.faults.harness.waiting import wait_until
from tests.faults.harness.worker_links import MessageFault

OBSERVATION_SECONDS = 2.0
"""How long a scenario watches for an event that must not occur."""


def list_others(trial, replica):
    return [name for name in trial.cluster.replicas if name != replica]


async def wait_for_new_version(trial):
    """Return when any client has read a new version, or after `OBSERVATION_SECONDS`."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(OBSERVATION_SECONDS):
            await trial.wait_for_versions()


async def repeat_submissions(trial):
    """Every submission arrives twice, after copies of ones from other rounds, retrains and leaders."""
    cluster = trial.cluster
    trial.start_retrains()
    async with (
        faults.disturb_submissions(cluster, MessageFault.DUPLICATE, 1.0),
        faults.disturb_submissions(cluster, MessageFault.REPLAY, 1.0),
    ):
        await trial.wait_for_versions(10)
        async with contextlib.AsyncExitStack() as stack:
            async with trial.stop_leader_at(Stage.ROUND_CLOSED) as leader:
                await stack.enter_async_context(faults.kill_node(cluster, leader))
            await trial.wait_for_versions(10)


async def lose_leader_disk_after_isolated_commit(trial):
    """The leader reaches etcd but not its peers' archives while it commits. Then its disk is lost."""
    cluster = trial.cluster
    trial.start_retrains()
    await trial.wait_for_retrains()
    async with contextlib.AsyncExitStack() as stack:
        async with trial.stop_leader_at(Stage.STEP_COMPUTED) as leader:
            isolation = faults.partition_node(cluster, leader, cluster.replicas, services=["http"], is_lossy=True)
            await stack.enter_async_context(isolation)
        await asyncio.sleep(OBSERVATION_SECONDS)
        await cluster.nodes[leader].kill()
    async with faults.empty_disk(cluster, leader):
        pass


async def resume_old_leader_before_successor_commits(trial):
    """The old leader sends its transaction when its successor has the same round open."""
    cluster = trial.cluster
    trial.start_retrains()
    await trial.wait_for_retrains()
    # A revert also stores blobs, but it has no round. Only a round's commit passes through both stages.
    async with trial.stop_leader_at(Stage.STEP_COMPUTED) as leader:
        node = cluster.nodes[leader]
        node.control.armed_stage = Stage.BLOBS_STORED
        node.control.shielded_transaction = ShieldedTransaction.ARMED
    await wait_until(lambda: not node.control.armed_stage and node.is_stopped(), f"{leader} has stored the blobs")
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(faults.pause_node(cluster, leader))
        others = list_others(trial, leader)
        async with trial.stop_leader_at(Stage.ROUND_CLOSED, others) as successor:
            # The third replica would replace the stopped successor after one lease, and could commit first.
            [third] = set(others) - {successor}
            async with faults.pause_node(cluster, third):
                await stack.aclose()
                await wait_until(
                    lambda: node.control.shielded_transaction == ShieldedTransaction.ANSWERED,
                    f"etcd answers the transaction of {leader}",
                )
    await trial.wait_for_retrains()


async def stop_worker_of_11_percent(trial):
    """The other shards hold 89.3% of the rows. Return the retrain's status while the worker is down."""
    async with faults.kill_node(trial.cluster, SHARDS[2]):
        retrain_id = await trial.clients.submit_retrain()
        await wait_for_new_version(trial)
        status = await trial.wait_for_status(retrain_id, lambda status: status["state"] in ("delayed", "published"))
    await trial.clients.wait_for_retrain(retrain_id)
    return status


async def isolate_follower(trial):
    """Readers keep reading from a follower that falls behind, and then catches up."""
    trial.start_retrains()
    await trial.wait_for_retrains()
    follower = list_others(trial, await trial.clients.find_leader())[0]
    async with faults.partition_node(trial.cluster, follower, trial.cluster.replicas):
        await trial.wait_for_versions(5)
        await trial.clients.read_model(follower, "latest")
    await trial.wait_until_healthy()
    await trial.wait_for_retrains()


async def run_two_retrains(trial):
    for _ in range(2):
        await trial.clients.run_retrain()
