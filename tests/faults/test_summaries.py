"""Faults while the workers keep summaries. Every trial is checked against all promises and an independent solver."""

import itertools

import pytest

from tests.faults.harness import faults
from tests.faults.harness.schedule import add_speculative_tasks, draw_episodes
from tests.faults.harness.stages import Stage
from tests.faults.harness.trial import run_passing_trial


@pytest.mark.parametrize(("seed", "has_pool"), [(5, False), (6, True)])
def test_seeded_faults_violate_no_promise_beyond_memory(tmp_path, seed, has_pool):
    episodes = draw_episodes(seed, 3)
    episodes = list(itertools.islice(add_speculative_tasks(episodes, seed) if has_pool else episodes, 3))
    result = run_passing_trial(
        tmp_path, lambda trial: trial.run_episodes(episodes), seed=seed, has_pool=has_pool, has_summaries=True
    )
    assert all(result.findings.counts[f"rounds on {name}"] for name in ("summaries", "check_samples", "files"))


def test_new_leader_repeats_no_read_of_round_one(tmp_path):
    async def kill_leader(trial):
        clients = trial.clients
        submission = trial.cluster.snapshots.get_paths("hour-0").values()
        hour_byte_count = sum(path.stat().st_size for path in submission)
        trial.start_retrains()
        async with trial.stop_leader_at(Stage.ROUND_CLOSED) as leader:
            await trial.cluster.nodes[leader].kill()
        async with faults.kill_node(trial.cluster, leader):
            await trial.wait_for_retrains()
        first_round = await clients.fetch_json(await clients.find_leader(), "/v1/rounds/1")
        assert sum(first_round["read_byte_counts"].values()) < 0.1 * hour_byte_count

    run_passing_trial(tmp_path, kill_leader, has_summaries=True)
