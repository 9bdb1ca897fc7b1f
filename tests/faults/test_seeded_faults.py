"""The start of the long run's schedule. `make faults` runs all of it."""

import itertools

import pytest

from tests.faults.harness.schedule import REPLICA_FAULTS, STAGED_FAULTS, add_speculative_tasks, draw_episodes
from tests.faults.harness.stages import Stage
from tests.faults.harness.trial import run_passing_trial

EPISODE_COUNT = 4


@pytest.mark.parametrize(
    ("replica_count", "seed", "has_pool"), [(3, 1, False), (3, 2, False), (5, 3, False), (3, 4, True)]
)
def test_seeded_faults_violate_no_promise(tmp_path, replica_count, seed, has_pool):
    episodes = draw_episodes(seed, replica_count)
    episodes = list(itertools.islice(add_speculative_tasks(episodes, seed) if has_pool else episodes, EPISODE_COUNT))
    result = run_passing_trial(
        tmp_path, lambda trial: trial.run_episodes(episodes), replica_count=replica_count, seed=seed, has_pool=has_pool
    )
    assert len(result.injected) == sum(len(episode.faults) for episode in episodes)
    assert result.findings.counts["retrains"] > EPISODE_COUNT


@pytest.mark.parametrize("replica_count", [3, 5])
def test_schedule_is_reproducible_complete_and_within_the_tolerance(replica_count):
    episodes = list(draw_episodes(1, replica_count))
    assert episodes == list(draw_episodes(1, replica_count))
    staged = {(episode.stage, (episode.faults[0].kind, episode.faults[0].role)) for episode in episodes}
    assert staged >= set(itertools.product(Stage, STAGED_FAULTS))
    assert {fault.kind for episode in episodes for fault in episode.faults} >= set(REPLICA_FAULTS)
    for episode in episodes:
        assert sum(fault.role in ("leader", "follower") for fault in episode.faults) <= replica_count // 2
