"""Directed scenarios. The product must pass each, and a broken build must fail the one that is aimed at its defect."""

import asyncio
import contextlib

from tests.faults.harness import faults
from tests.faults.harness.cluster import POOL, RESTRICTED_READERS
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

    def has_other_shards(status):
        return status["round_count"] or (status["progress"] and status["progress"]["coverage"] > 0.89)

    async with faults.kill_node(trial.cluster, SHARDS[2]):
        retrain_id = await trial.clients.submit_retrain()
        await trial.wait_for_status(retrain_id, has_other_shards)
        await wait_for_new_version(trial)
        status = await trial.wait_for_status(retrain_id, lambda status: status["state"] in ("delayed", "published"))
    await trial.clients.wait_for_retrain(retrain_id)
    return status


def is_speculative(message):
    return message["type"] == "Submission" and message["parts"][0][1]


def include_every_worker_in_plans(trial):
    """A pool's worker whose inventory is 0.1 s late may otherwise be the primary of no split."""
    for name in trial.cluster.replicas:
        trial.cluster.nodes[name].control.awaits_every_inventory = True


@contextlib.asynccontextmanager
async def keep_first_round_open(trial):
    """Yield the id of a new retrain, whose round 1 lacks the part of a shard's only reader during the block."""
    [only_reader] = RESTRICTED_READERS[SHARDS[-1]]
    include_every_worker_in_plans(trial)
    async with faults.withhold_submissions(trial.cluster, only_reader):
        yield await trial.clients.submit_retrain(minimum_coverage=1.0)


async def wait_for_first_part(trial, worker, retrain_id):
    return (await wait_until(lambda: trial.history.list_submissions(worker, retrain_id), f"{worker} sends a part"))[0]


async def release_part(trial, submission):
    """Deliver the withheld `submission` without its repeats, and return the leader's reply."""
    trial.cluster.worker_links.release_messages(lambda _, message: message.get("parts") is submission["parts"])
    return (await wait_until(lambda: trial.history.get_replies(submission), "the leader replies to the part"))[0]


async def answer_from_primary_and_speculative_task(trial, is_primary_first=False):
    """Two parts with a common split arrive in one open round. Return the retrain id and the replies, in that order."""
    history, primary = trial.history, POOL[2]

    def is_overlapping_speculative_task(node, message):
        if node not in POOL or not is_speculative(message):
            return False
        tasks = history.list_tasks(primary, tuple(message["tag"]))
        return any([task.split_index] == message["parts"][0][0] for task in tasks)

    def find_speculative_task():
        sent = ((node, message) for node in POOL for message in history.list_submissions(node, retrain_id))
        return next((message for node, message in sent if is_overlapping_speculative_task(node, message)), None)

    with trial.cluster.worker_links.hold_messages(is_overlapping_speculative_task):
        async with faults.withhold_submissions(trial.cluster, primary), keep_first_round_open(trial) as retrain_id:
            parts = [await wait_for_first_part(trial, primary, retrain_id)]
            parts.append(await wait_until(find_speculative_task, f"a speculative task of a split of {primary} is sent"))
            replies = [await release_part(trial, part) for part in (parts if is_primary_first else parts[::-1])]
    await trial.wait_for_versions()
    return retrain_id, replies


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
