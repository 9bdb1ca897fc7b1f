"""Several models at once, with different labels, features and row filters. `long_run --models` runs more faults."""

import itertools
from functools import partial

import pytest

from tests.faults.harness import defects, delayed_models
from tests.faults.harness.schedule import add_backups, draw_episodes
from tests.faults.harness.trial import run_passing_trial, run_trial

EPISODE_COUNT = 2


def test_seeded_faults_violate_no_promise_of_any_model(tmp_path):
    async def run_episodes(trial):
        trial.use_models()
        await trial.run_episodes(itertools.islice(add_backups(draw_episodes(7, 3), 7), EPISODE_COUNT))

    result = run_passing_trial(tmp_path, run_episodes, seed=7, has_pool=True)
    assert result.findings.counts["interleaved rounds"]


@pytest.mark.parametrize("scenario", delayed_models.SCENARIO_OPTIONS)
def test_delayed_model_delays_no_other(tmp_path, scenario):
    run_passing_trial(tmp_path, scenario, **delayed_models.SCENARIO_OPTIONS[scenario])


def test_slow_step_and_failing_model_delay_no_other(tmp_path):
    install_hangs = partial(delayed_models.install_step_hangs, tmp_path)
    run_passing_trial(tmp_path, delayed_models.hang_step_of_one_model, install_defect=install_hangs)


def test_checker_catches_a_coverage_that_ignores_the_filter(tmp_path):
    options = {"install_defect": defects.count_unselected_rows, "awaits_recovery": False}
    findings = run_trial(tmp_path, delayed_models.stop_worker_of_selected_rows, **options).findings
    assert any("committed at coverage 0.8" in message for message in findings.violations["P3"])
