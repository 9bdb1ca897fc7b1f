"""Scenarios in which one model cannot advance. The others must publish meanwhile."""

import asyncio

from detnewton.training.retrain.commit import ClosedRound
from testing.commands import run_command
from tests.faults.harness import faults
from tests.faults.harness.concurrent_workload import REQUESTS
from tests.faults.harness.snapshots import SHARDS
from tests.faults.harness.waiting import block_while_exists, wait_until


def install_step_hangs(directory):
    """Make the leader's step block for each retrain that has a file `hung-ID` in `directory`."""
    build_commit = ClosedRound.build_commit

    def build_after_hang(closed, *arguments):
        block_while_exists(directory / f"hung-{closed.round.collector.request.tag.retrain_id}")
        return build_commit(closed, *arguments)

    ClosedRound.build_commit = build_after_hang


async def run_retrains(trial, snapshot, *names):
    """Return the final status of each of `names`, which are keys of `REQUESTS`."""
    return await asyncio.gather(*(trial.clients.run_retrain(snapshot=snapshot, **REQUESTS[name]) for name in names))


async def stop_worker_of_selected_rows(trial):
    """The smallest shard has 2.7% of all rows, and 16% of those of `europe`. The leader dies while `europe` waits."""
    cluster, clients = trial.cluster, trial.clients
    trial.use_models()
    async with faults.kill_node(cluster, SHARDS[-1]):
        snapshot = cluster.snapshots.create_snapshot()
        retrain_id = await clients.submit_retrain(snapshot=snapshot, **REQUESTS["europe"])
        await run_retrains(trial, snapshot, "default", "candidate")
        await trial.wait_for_status(retrain_id, lambda status: status["state"] in ("delayed", "published"))
        async with faults.kill_node(cluster, await clients.find_leader()):
            await run_retrains(trial, cluster.snapshots.create_snapshot(), "default")
    await clients.wait_for_retrain(retrain_id)


async def hang_step_of_one_model(trial):
    """It needs `install_step_hangs`. A model with an absent label fails meanwhile."""
    cluster, clients = trial.cluster, trial.clients
    trial.use_models()
    snapshot = cluster.snapshots.create_snapshot()
    with cluster.worker_links.hold_messages(lambda _node, message: message["type"] == "Submission"):
        retrain_id = await clients.submit_retrain(snapshot=snapshot, **REQUESTS["europe"])
        (flag := cluster.directory / f"hung-{retrain_id}").touch()
    await wait_until(flag.with_suffix(".blocked").exists, "the step blocks")
    failing_id = await clients.submit_retrain(snapshot=snapshot, model="invalid", label="absent", features=["x1"])
    await run_retrains(trial, snapshot, "default", "conversion")
    await trial.wait_for_status(failing_id, lambda status: status["state"] == "failed" and status["is_input_error"])
    flag.unlink()
    await clients.wait_for_retrain(retrain_id)


async def withhold_answers_of_one_model(trial):
    """Two hours of the others interleave with its rounds, and a new leader resumes it. It leaves `backup`."""
    cluster, clients = trial.cluster, trial.clients
    trial.use_models()

    snapshot, withheld_ids = cluster.snapshots.create_snapshot(), []

    def is_withheld(_node, message):
        retrain_id, round_number, *_ = message["tag"] if message["type"] == "Submission" else (None, 0)
        return round_number > 1 and (retrain_id in withheld_ids or not withheld_ids)

    with cluster.worker_links.hold_messages(is_withheld):
        withheld_ids.append(await clients.submit_retrain(snapshot=snapshot, **REQUESTS["conversion"]))
        await trial.wait_for_status(withheld_ids[0], lambda status: status["round_count"] == 1)
        await run_retrains(trial, snapshot, "default", "europe")
        async with faults.pause_node(cluster, await clients.find_leader()):
            await run_retrains(trial, cluster.snapshots.create_snapshot(), "default", "europe")
        source = cluster.get_data_directory(await clients.find_leader())
        arguments = "backup", "--state-directory", source, "--output", cluster.directory / "backup"
        # The proxies accept only the nodes and the harness, so `backup` cannot confirm that `source` is current.
        backup = await asyncio.to_thread(run_command, *arguments, "--allow-stale")
        assert backup.returncode == 0, backup.stderr
    await clients.wait_for_retrain(withheld_ids[0])


SCENARIO_OPTIONS = {stop_worker_of_selected_rows: {}, withhold_answers_of_one_model: {"has_pool": True}}
