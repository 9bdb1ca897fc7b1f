"""A cluster's recorded sampling rates in a backtest, and after the deletion of the model that stated them."""

import json

import numpy as np
import pytest
from scipy.special import expit

from testing.commands import run_command
from testing.shards import write_columns

RATES = 0.25, 0.25, 1.0, 1.0


def write_hour(root, hour, rate, row_count=40_000):
    """Keep `rate` of the non-clicks."""
    generator = np.random.default_rng(hour)
    values = generator.normal(size=row_count)
    labels = generator.random(row_count) < expit(values - 2.5)
    is_kept = labels | (generator.random(row_count) < rate)
    write_columns(root / f"hour-{hour}/part.parquet", {"x": values[is_kept], "label": labels[is_kept].astype(np.int8)})
    (root / f"hour-{hour}/_SUCCESS").touch()


def publish_hour(cluster, hour, **fields):
    retrain_id = cluster.client.submit_retrain(f"hour-{hour}", negative_sampling_rate=RATES[hour], **fields)
    status = cluster.client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.state == "published", status.reason
    return status


@pytest.fixture
def cluster(tmp_path, start_cluster):
    for hour, rate in enumerate(RATES):
        write_hour(tmp_path / "data", hour, rate)
    return start_cluster(tmp_path / "data", "--workers=1", replica_count=1)


def test_backtest_scores_each_hour_at_its_recorded_rate(cluster, tmp_path):
    for hour in range(len(RATES)):
        publish_hour(cluster, hour)
    command = "backtest", "--state-directory", tmp_path / "state", "--json"
    result = run_command(*command)
    assert result.returncode == 0, result.stderr
    calibrations = [step["evaluation"]["calibration"] for step in json.loads(result.stdout)["steps"][1:]]
    assert calibrations == pytest.approx([1, 1, 1], abs=0.1)

    for rate in 0.25, 1:
        result = run_command(*command, "--negative-sampling-rate", rate)
        steps = json.loads(result.stdout)["steps"]
        assert result.returncode == 1 and [step["version"] is None for step in steps] == [False, False, True, True]
        assert "omit negative_sampling_rate" in steps[2]["reason"]
    assert run_command(*command, "--negative-sampling-rate", 0.5, "--first", "hour-2").returncode == 0


def test_window_of_a_recreated_model_skips_the_hours_of_another_rate(cluster):
    for hour in range(3):
        publish_hour(cluster, hour, model="ranking")
    cluster.client.delete_model("ranking")
    model = cluster.client.get_model(publish_hour(cluster, 3, model="ranking", window=4, gate=False).version)
    assert model.row_count == 80_000 and model.intercept == pytest.approx(-2.5, abs=0.1)


def test_backtest_of_a_recreated_model_refuses_the_hours_of_another_rate(cluster, tmp_path):
    for hour in range(3):
        publish_hour(cluster, hour, model="ranking")
    cluster.client.delete_model("ranking")
    publish_hour(cluster, 3, model="ranking")
    command = "backtest", "--state-directory", tmp_path / "state", "--model", "ranking", "--json"
    result = run_command(*command)
    assert result.returncode == 2 and "may be any of [0.25, 1.0]" in result.stderr
    assert run_command(*command, "--first", "hour-2").returncode == 0
    assert run_command(*command, "--last", "hour-1", "--negative-sampling-rate", 0.25).returncode == 0
