"""Several models at once, with different labels, features and row filters. `long_run --models` runs more faults."""

import itertools
import json
from functools import partial

import pytest

from testing.commands import run_command
from testing.deployment import run_deployment
from tests.faults.harness import defects, delayed_models
from tests.faults.harness.checker import DRIFT_REJECTION
from tests.faults.harness.schedule import add_speculative_tasks, draw_episodes
from tests.faults.harness.trial import run_passing_trial, run_trial

EPISODE_COUNT = 2


@pytest.mark.parametrize("has_ids", [False, True])
def test_seeded_faults_violate_no_promise_of_any_model(tmp_path, has_ids):
    async def run_episodes(trial):
        trial.use_models(has_ids)
        await trial.run_episodes(itertools.islice(add_speculative_tasks(draw_episodes(7, 3), 7), EPISODE_COUNT))

    findings = run_trial(tmp_path, run_episodes, seed=7, has_pool=True).findings
    # The timing decides which hours meet, so this bug's expected failure is in test_rejected_id_models.py.
    findings.violations.pop(DRIFT_REJECTION, None)
    assert not findings.violations, f"{findings.describe_violations()}\nSee nodes.log in {tmp_path}"
    assert findings.counts["interleaved rounds"]


def test_model_that_lacks_its_selected_rows_delays_no_other(tmp_path):
    run_passing_trial(tmp_path, delayed_models.stop_worker_of_selected_rows)


def test_model_without_answers_delays_no_other_and_survives_a_restore(tmp_path):
    """The backup has two hours of two models, and the first round of a third."""
    result = run_passing_trial(tmp_path, delayed_models.withhold_answers_of_one_model, has_pool=True)
    statuses = {status["model"]: status for status in result.history.retrains.values()}
    arguments = "--data-directory", tmp_path / "restored/replica-0", "--minimum-version", 200
    assert run_command("restore", tmp_path / "backup", *arguments).returncode == 0
    options = ["--data", tmp_path / "snapshots", "--state-root", tmp_path / "restored"]
    with run_deployment(tmp_path / "second", options, [["--name", "pool-default"]]) as client:
        assert client.wait_for_retrain(statuses["conversion"]["id"], timeout_seconds=120).state == "published"
        versions = {item.name: item.published_version for item in client.list_models()}
        for name, status in statuses.items():
            model, expected = client.get_model(versions[name]), json.loads(*result.history.bodies[status["version"]])
            assert model.version > 200 and model.retrain_id == status["id"]
            assert model.coefficients == pytest.approx(expected["coefficients"], abs=2e-3 * (name == "conversion"))
    assert run_command("audit", "--state-directory", tmp_path / "restored").returncode == 0


def test_slow_step_and_failing_model_delay_no_other(tmp_path):
    install_hangs = partial(delayed_models.install_step_hangs, tmp_path)
    run_passing_trial(tmp_path, delayed_models.hang_step_of_one_model, install_defect=install_hangs)


def test_checker_catches_a_coverage_that_ignores_the_filter(tmp_path):
    options = {"install_defect": defects.count_unselected_rows, "awaits_recovery": False}
    findings = run_trial(tmp_path, delayed_models.stop_worker_of_selected_rows, **options).findings
    assert any("committed at coverage 0.8" in message for message in findings.violations["P3"])
