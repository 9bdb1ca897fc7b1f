"""One test for each promise, on a running cluster. Every trial is also checked against all the other promises."""

import asyncio

from testing.commands import run_command
from tests.faults.harness import faults, scenarios
from tests.faults.harness.archive import Archive
from tests.faults.harness.history import Kind
from tests.faults.harness.snapshots import SHARDS
from tests.faults.harness.stages import Stage
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until
from tests.faults.harness.worker_links import MessageFault


def test_p1_round_combines_only_its_own_contributions_once_each(tmp_path):
    result = run_passing_trial(tmp_path, scenarios.repeat_submissions)
    assert {"duplicate_worker", "wrong_round", "wrong_retrain", "wrong_epoch"} <= set(result.history.rejection_counts)
    assert result.findings.counts["leader changes"] >= 1


def test_p1_follow_up_under_a_new_leader_has_rounds_of_its_own(tmp_path):
    async def return_worker_after_failover(trial):
        async with faults.kill_node(trial.cluster, SHARDS[4]):
            partial = await trial.clients.run_retrain()
            async with faults.kill_node(trial.cluster, await trial.clients.find_leader()):
                pass
        await trial.wait_for_status(
            partial["id"], lambda status: status["state"] == "published" and status["version"] > partial["version"]
        )
        await trial.clients.wait_for_retrain(partial["id"])

    counts = run_passing_trial(tmp_path, return_worker_after_failover).findings.counts
    assert counts["leader changes"] >= 1
    assert counts["published models"] > counts["published models with missing shards"] == 1


def test_p2_version_is_saved_only_on_a_majority(tmp_path):
    result = run_passing_trial(tmp_path, scenarios.lose_leader_disk_after_isolated_commit)
    assert result.findings.counts["leader changes"] >= 1


def test_p2_stale_leader_saves_nothing(tmp_path):
    result = run_passing_trial(tmp_path, scenarios.resume_old_leader_before_successor_commits)
    assert result.findings.counts["leader changes"] >= 1


def test_p2_versions_survive_a_restart_in_which_only_one_disk_has_them(tmp_path):
    """One follower misses the last versions, the leader returns with an old disk, and all restart together."""

    async def restart_with_stale_majority(trial):
        cluster = trial.cluster
        trial.start_retrains()
        await trial.wait_for_retrains()
        for name in cluster.replicas:
            await faults.save_disk(cluster, name)
        lagging = scenarios.list_others(trial, await trial.clients.find_leader())[0]
        await cluster.nodes[lagging].kill()
        await trial.wait_for_retrains(2)
        async with trial.stop_leader_at(Stage.COMMIT_CONFIRMED) as leader:
            await asyncio.gather(*(cluster.nodes[name].kill() for name in cluster.replicas))
        async with faults.restore_old_disk(cluster, leader):
            await cluster.nodes[lagging].start()
        for name in (leader, lagging):
            await wait_until(lambda n=name: trial.clients.fetch_json(n, "/healthz"), f"{name} answers requests")
        await asyncio.sleep(scenarios.OBSERVATION_SECONDS)
        for name in (leader, lagging):
            assert (await trial.clients.read_model(name, "latest"))[0] == 503
        [current] = set(cluster.replicas) - {leader, lagging}
        await cluster.nodes[current].start()

    run_passing_trial(tmp_path, restart_with_stale_majority)


def test_p3_round_is_delayed_below_90_percent(tmp_path):
    async def check_both_sides_of_the_limit(trial):
        status = await scenarios.stop_worker_of_11_percent(trial)
        assert (status["state"], status["rounds"], status["version"]) == ("delayed", [], None)
        assert status["progress"]["awaited_shards"] == [SHARDS[2]]
        assert 0.89 < status["progress"]["coverage"] < 0.9
        assert "below 90%" in status["reason"]
        async with faults.kill_nodes(trial.cluster, [SHARDS[4], SHARDS[9]]):
            status = await trial.clients.run_retrain()
        assert all(0.9 <= item["coverage"] < 0.91 for item in status["rounds"])
        model = await trial.clients.fetch_json(trial.cluster.replicas[0], f"/v1/models/{status['version']}")
        assert model["missing_shards"] == [SHARDS[4], SHARDS[9]]

    result = run_passing_trial(tmp_path, check_both_sides_of_the_limit)
    assert result.findings.counts["published models with missing shards"] == 1


def test_p4_readers_never_go_back_on_any_replica(tmp_path):
    result = run_passing_trial(tmp_path, scenarios.isolate_follower)
    reads = [item for item in result.history.operations if item.kind is Kind.LATEST and item.is_found]
    assert len({item.replica for item in reads}) == 3
    assert len({item.version for item in reads}) >= 10


def test_p5_steps_match_an_independent_recomputation_in_any_arrival_order(tmp_path):
    async def retrain_with_delayed_submissions(trial):
        await trial.clients.run_retrain()
        async with faults.disturb_submissions(trial.cluster, MessageFault.DELAY, 0.15):
            for _ in range(3):
                await trial.clients.run_retrain()
            # A round waits for most of these delays, so they alone may leave no shard absent.
            async with faults.withhold_submissions(trial.cluster, SHARDS[-1]):
                retrain = asyncio.create_task(trial.clients.run_retrain())
                await trial.wait_for_versions(2)
            await retrain

    result = run_passing_trial(tmp_path, retrain_with_delayed_submissions)
    assert result.findings.counts["rounds with absent shards"] > 0
    records = [stored.record for stored in Archive(tmp_path).read_rounds()]
    # A record lists its responses by name, so the order of arrival is taken from the response times.
    # The last retrain does not count, because the delays alone must give these orders.
    last_id = records[-1]["summary"]["retrain_id"]
    response_times = [item["summary"]["slowest_shards"] for item in records if item["summary"]["retrain_id"] != last_id]
    assert len({tuple(sorted(times, key=times.get)) for times in response_times}) > 5
    audit = run_command("audit", "--state-directory", tmp_path, env={"OPENBLAS_CORETYPE": "Nehalem"})
    assert audit.returncode == 0, audit.stderr
