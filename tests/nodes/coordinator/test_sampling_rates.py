"""Which of the other models' sampling rates a window uses."""

import numpy as np

from testing.deployment import run_deployment
from testing.retrains import publish_retrain
from testing.shards import build_columns, write_columns
from testing.snapshot_files import write_hour
from tests.nodes.coordinator.backups import restore_history


def test_published_rates_of_another_model_count_between_own_snapshots(tmp_path):
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate"]
    with run_deployment(tmp_path / "first", options, workers) as client:
        for hour, rate in enumerate([0.2, 0.1, 0.2]):
            write_hour(root, hour, seed=hour)
            for model in ("default", "daily") if hour == 0 else ("default",):
                publish_retrain(client, f"hour-{hour}", model=model, negative_sampling_rate=rate)
    restore_history(tmp_path)
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        status = publish_retrain(client, "hour-2", model="daily", window=3, negative_sampling_rate=0.2)
    assert list(status.skipped_snapshots) == ["hour-1"]


def test_model_that_never_set_a_rate_does_not_state_those_of_another(tmp_path):
    root = tmp_path / "data"
    for hour in range(3):
        write_hour(root, hour, seed=hour)
    with run_deployment(tmp_path, ["--data", root, "--no-gate"], [["--name", "pool-default"]]) as client:
        publish_retrain(client, "hour-0", negative_sampling_rate=0.1)
        publish_retrain(client, "hour-1", model="ranking")
        assert not publish_retrain(client, "hour-2", window=3, negative_sampling_rate=0.1).skipped_snapshots


def test_rates_outlast_the_records_and_a_snapshot_of_another_form(tmp_path):
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate"]
    with run_deployment(tmp_path / "first", options, workers) as client:
        for hour, rate in enumerate([1.0, 1.0, 0.1, 0.1]):
            write_hour(root, hour, seed=hour)
            publish_retrain(client, f"hour-{hour}", negative_sampling_rate=rate)
        write_hour(root, "3-fixed", seed=9)  # Its name has another form.
        publish_retrain(client, "hour-3-fixed", allow_older=True, negative_sampling_rate=0.1)
    restore_history(tmp_path)
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        status = publish_retrain(client, "hour-3", model="challenger", window=4, negative_sampling_rate=0.1)
        assert sorted(status.skipped_snapshots) == ["hour-0", "hour-1"]
        assert not publish_retrain(client, "hour-3", model="other", window=4, offset="x0").skipped_snapshots
        status = publish_retrain(client, "hour-3", allow_older=True, window=4, negative_sampling_rate=0.1)
        assert sorted(status.skipped_snapshots) == ["hour-0", "hour-1"]


def test_superseded_request_skips_only_the_snapshots_that_have_its_column(tmp_path):
    root = tmp_path / "data"
    expected = {("weight", "absent"): [], ("offset", "absent"): [], ("weight", "W"): ["hour-1", "hour-2"]}
    for hour in 0, 1, 2, 3:
        columns = build_columns(seed=hour)
        weights = {"w": np.ones(len(columns["label"]))} if hour else {}
        write_columns(root / f"hour-{hour}/part.parquet", columns | weights)
    for hour in 0, 1, 3:
        (root / f"hour-{hour}/_SUCCESS").touch()
    with run_deployment(tmp_path, ["--data", root, "--no-gate"], [["--name", "pool-default"]]) as client:
        for index, ((role, column), skipped_names) in enumerate(expected.items()):
            settings = {"model": f"model-{index}", "features": ["x*"]}
            (root / "hour-2/_SUCCESS").unlink(missing_ok=True)
            retrain_id = client.submit_retrain("hour-2", **settings, **{role: column})
            publish_retrain(client, "hour-3", **settings)
            assert "superseded" in client.wait_for_retrain(retrain_id, timeout_seconds=60).reason
            (root / "hour-2/_SUCCESS").touch()
            assert sorted(publish_retrain(client, "hour-3", window=4, **settings).skipped_snapshots) == skipped_names
