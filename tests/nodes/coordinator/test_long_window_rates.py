"""The sampling rates of the snapshots that the checkpoint in service does not name."""

import pytest

from testing.deployment import run_deployment
from testing.retrains import publish_retrain
from testing.snapshot_files import write_hour
from tests.nodes.coordinator.backups import restore_history

RATE = 0.3
WORKERS = [["--name", "pool-default"]]


@pytest.mark.parametrize(("default_hours", "expected"), [([0, 1, 2, 3, 4], []), ([0, 2, 3, 4], ["hour-1"])])
def test_old_experiment_with_another_rate_does_not_shorten_a_long_window(tmp_path, default_hours, expected):
    """Only if `default` has never published hour-1 is the rate of `trial` uncontradicted."""
    options = ["--data", tmp_path / "data", "--no-gate"]
    for hour in range(5):
        write_hour(tmp_path / "data", hour, seed=hour)
    with run_deployment(tmp_path / "first", options, WORKERS) as client:
        for hour in default_hours:
            publish_retrain(client, f"hour-{hour}", negative_sampling_rate=RATE)
        publish_retrain(client, "hour-1", model="trial", negative_sampling_rate=0.2)
    restore_history(tmp_path)
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], WORKERS) as client:
        for model in ("weekly", "default"):
            status = publish_retrain(
                client, "hour-4", model=model, window=5, allow_older=True, negative_sampling_rate=RATE
            )
            assert list(status.skipped_snapshots) == expected


def test_rate_of_a_reverted_snapshot_outlasts_a_restore(tmp_path):
    options = ["--data", tmp_path / "data", "--no-gate"]
    for hour in range(3):
        write_hour(tmp_path / "data", hour, seed=hour)
    with run_deployment(tmp_path / "first", options, WORKERS) as client:
        version = publish_retrain(client, "hour-0").version
        publish_retrain(client, "hour-1", negative_sampling_rate=0.5)
        client.revert_model(version)
    restore_history(tmp_path)
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], WORKERS) as client:
        assert list(publish_retrain(client, "hour-2", window=3).skipped_snapshots) == ["hour-1"]


def test_reverts_after_a_restore_keep_the_rates_of_their_snapshots(tmp_path):
    options = ["--data", tmp_path / "data", "--no-gate"]
    for hour in range(4):
        write_hour(tmp_path / "data", hour, seed=hour)
    with run_deployment(tmp_path / "first", options, WORKERS) as client:
        versions = [
            publish_retrain(client, f"hour-{hour}", negative_sampling_rate=rate).version
            for hour, rate in enumerate([RATE, 0.5, RATE])
        ]
    restore_history(tmp_path)
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], WORKERS) as client:
        client.revert_model(versions[1])
        client.revert_model(versions[0])
        status = publish_retrain(client, "hour-3", window=3, negative_sampling_rate=RATE)
        assert list(status.skipped_snapshots) == ["hour-1"]
