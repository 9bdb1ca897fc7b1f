"""Id models under the seeded faults, and broken builds for the checker's part on them. `long_run --ids` runs more."""

import itertools

import pytest

from detnewton.id_optimizer import sums
from detnewton.training.retrain import collector
from tests.faults.harness import defects, scenarios
from tests.faults.harness.schedule import add_speculative_tasks, draw_episodes
from tests.faults.harness.trial import run_passing_trial, run_trial

EPISODE_COUNT = 2


@pytest.mark.parametrize(("seed", "has_pool"), [(1, False), (4, True)])
def test_seeded_faults_violate_no_promise(tmp_path, seed, has_pool):
    async def run_episodes(trial):
        trial.use_ids()
        episodes = add_speculative_tasks(draw_episodes(seed, 3), seed) if has_pool else draw_episodes(seed, 3)
        await trial.run_episodes(itertools.islice(episodes, EPISODE_COUNT))

    result = run_passing_trial(tmp_path, run_episodes, seed=seed, has_pool=has_pool)
    assert result.findings.counts["published models"] > EPISODE_COUNT and result.history.download_count


def install_both_defects():
    defects.lengthen_id_step()
    defects.count_id_sums_twice()


def test_checker_catches_a_wrong_step_and_a_wrong_sum(tmp_path):
    async def run_retrain(trial):
        trial.use_ids()
        await trial.clients.run_retrain()

    violations = run_trial(tmp_path, run_retrain, install_defect=install_both_defects).findings.violations
    assert any("the step of version" in message for message in violations["P5"])
    assert any("the id sums of version" in message for message in violations["P1"])
    assert "P5" in violations["audit"][0]


def count_speculative_tasks_at_once():
    collector._MAX_SPECULATIVE_ID_BYTES = sums._MAX_PENDING_BYTES = 0


def test_speculative_task_beyond_the_leaders_memory_replaces_its_primary_and_a_lost_shard_is_declared(tmp_path):
    async def run_scenarios(trial):
        trial.use_ids()
        retrain_id, replies = await scenarios.answer_from_primary_and_speculative_task(trial)
        assert replies == ["accepted", "stale_allocation"]
        await trial.clients.wait_for_retrain(retrain_id)
        await scenarios.retrain_without_reader_of_8_percent(trial)

    result = run_passing_trial(tmp_path, run_scenarios, has_pool=True, install_defect=count_speculative_tasks_at_once)
    assert result.findings.counts["published models with missing shards"]
