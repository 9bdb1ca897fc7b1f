"""Directed scenarios. The product must pass each, and a broken build must fail the one that is aimed at its defect."""

import asyncio
import contextlib

from tests.faults.harness import faults
from tests.faults.harness.cluster import POOL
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


async def wait_for_open_retrain(trial):
    """Return when an unfinished retrain has a request. Until then the leader may be in the last one's renewal."""
    await wait_until(
        lambda: any(tag[0] not in trial.history.retrains for _, tag in trial.history.requests), "a retrain starts"
    )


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
    await wait_for_open_retrain(trial)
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
    await wait_for_open_retrain(trial)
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


async def answer_from_old_and_new_owners(trial, is_old_owner_first=True):
    """A worker misses the move of its splits, and answers the same request as their new owners. Return the id."""
    links, old_owner = trial.cluster.worker_links, POOL[2]

    def is_answer_after_move(node, message):
        return node in POOL and message["type"] == "Submission" and message["contributions"][0][1] > 1

    def find_new_owner():
        answers = trial.history.find_overlapping_answers()
        return next((new for tag, old, new in answers if (tag[0], old) == (retrain_id, old_owner)), None)

    async with faults.withhold_moves(trial.cluster, old_owner), faults.withhold_submissions(trial.cluster, old_owner):
        with links.hold_messages(is_answer_after_move):
            retrain_id = await trial.clients.submit_retrain(minimum_coverage=1.0)
            new_owner = await wait_until(find_new_owner, "two owners of one split answer the same request")
            for name in (old_owner, new_owner) if is_old_owner_first else (new_owner, old_owner):
                links.release_messages(lambda node, message, name=name: node == name and "contributions" in message)
                await asyncio.sleep(0.1)
        await trial.wait_for_versions()
    return retrain_id


async def retrain_without_reader_of_8_percent(trial):
    """The leader lists a shard that no worker's disk holds."""
    return await trial.clients.run_retrain(unreadable_shards=[SHARDS[3]])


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
