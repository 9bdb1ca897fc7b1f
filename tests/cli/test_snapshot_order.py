"""`--snapshot-pattern` and `--logical-time`, on real processes."""

import pytest

from detnewton import Model
from testing.commands import run_command
from tests.cli.partitions import publish_snapshot, write_partition
from tests.cli.training import train_model


def write_snapshots(root, names):
    for seed, name in enumerate(names):
        write_partition(root / name, [2000], seed)


@pytest.mark.parametrize("command", ["train", "sweep"])
def test_window_follows_a_declared_pattern(tmp_path, command):
    names = ["01-01-2027/id=7", "31-12-2026/id=7", "01-12-2026/id=7", "01-01-2027/id=6"]
    write_snapshots(tmp_path, names)
    options = "--window", 2, "--snapshot-pattern", "%d-%m-%Y/id=7", "--l2", 1e-3, "--output", tmp_path / "model.json"
    result = run_command(command, tmp_path / names[0], *options)
    assert result.returncode == 0, result.stderr
    assert list(Model.load(tmp_path / "model.json").older_snapshots) == names[1:2]


def test_train_reuses_its_state_directory_for_names_of_any_series(tmp_path):
    names = ["hour-7", "hour-2", "2027-03-01", "08-01-2027", "latest"]
    write_snapshots(tmp_path / "data", names)
    for name in names:
        model, _ = train_model(
            tmp_path / "data" / name, tmp_path / "model.json", "--state-directory", tmp_path / "state"
        )
        assert model.snapshot == name


def test_requested_window_of_wrapping_names_follows_its_logical_time(tmp_path, start_cluster):
    write_snapshots(tmp_path / "data", ["hour-00", "hour-01", "hour-02", "hour-23"])
    for name, time in (
        ("hour-23", "2026-12-31T23:00Z"),
        ("hour-00", "2027-01-01T00:30Z"),
        ("hour-01", "2027-01-01T01:00Z"),
    ):
        assert run_command("manifest", tmp_path / "data" / name, "--write", "--time", time).returncode == 0
    cluster = start_cluster(tmp_path / "data", "--workers", 1, replica_count=1)
    options = "--window", 3, "--snapshot-pattern", "hour-%H", "--logical-time", "2027-01-01T02:00+01:00"
    assert list(publish_snapshot(cluster, "hour-01", *options).older_snapshots) == ["hour-00", "hour-23"]


def test_logical_time_without_an_offset_is_refused():
    result = run_command("retrain", "latest", "--logical-time", "2027-03-01T05:00")
    assert result.returncode == 2 and "with a UTC offset" in result.stderr
