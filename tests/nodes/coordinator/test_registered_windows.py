"""The registrations of a window's older snapshots, under recurring names. On real processes."""

import os

from testing.deployment import run_deployment
from testing.reference import compute_model_gap
from testing.shards import build_columns
from testing.snapshot_files import write_file

DAY_SECONDS = 86_400


def test_window_skips_an_older_hour_that_still_has_the_previous_days_files(tmp_path):
    def write_hour(hour, seed):
        name = f"hour={hour:02}"
        path = write_file(tmp_path / "disk" / name / "part/0.parquet", build_columns(seed=seed))
        for root in ("disk", "root"):
            (tmp_path / root / name).mkdir(parents=True, exist_ok=True)
            (tmp_path / root / name / "_SUCCESS").touch()
        return path

    def publish_hour(day, hour):
        options = {"snapshot_pattern": "hour=%H", "logical_time": day * DAY_SECONDS + hour * 3600, "window": 2}
        retrain_id = client.submit_retrain(f"hour={hour:02}", gate=False, **options)
        status = client.wait_for_retrain(retrain_id, timeout_seconds=90)
        assert status.state == "published", status.reason
        return client.get_model()

    paths = [write_hour(0, seed=0)]
    init_options = ["--data", tmp_path / "root", "--shard", "part", "--max-shard-rows", 2000]
    with run_deployment(tmp_path, init_options, [["--name", "part", "--data-directory", tmp_path / "disk"]]) as client:
        publish_hour(20_000, 0)
        paths.append(write_hour(1, seed=1))
        model = publish_hour(20_000, 1)
        assert model.older_snapshots == ["hour=00"] and compute_model_gap(model, paths) <= 1e-8
        paths = [write_hour(1, seed=2)]
        model = publish_hour(20_001, 1)
        assert not model.older_snapshots and compute_model_gap(model, paths) <= 1e-8


def test_designated_worker_supplies_no_files_beside_an_earlier_cycles_marker(tmp_path):
    """The first marker is from a cycle that no retrain has listed."""
    directory, start_time = tmp_path / "disk/hour=00", 20_000 * DAY_SECONDS

    def write_marker(unix_time):
        (directory / "_SUCCESS").touch()
        os.utime(directory / "_SUCCESS", (unix_time, unix_time))

    def publish_cycle(logical_time, seed):
        retrain_id = client.submit_retrain("hour=00", gate=False, snapshot_pattern="hour=%H", logical_time=logical_time)
        for status in client.follow_retrain(retrain_id, timeout_seconds=90):
            if "still has the marker of another due time" in status.reason:
                break
        assert status.state == "delayed", status.reason
        paths = [directory / "part/0.parquet", write_file(directory / "part/1.parquet", build_columns(seed=seed))]
        write_marker(logical_time + 3600)
        status = client.wait_for_retrain(retrain_id, timeout_seconds=90)
        assert status.state == "published", status.reason
        assert compute_model_gap(client.get_model(), paths) <= 1e-8

    write_file(directory / "part/0.parquet", build_columns(seed=0))
    write_marker(start_time - DAY_SECONDS + 3600)
    init_options = ["--shard", "part", "--max-shard-rows", 4000]
    with run_deployment(tmp_path, init_options, [["--name", "part", "--data-directory", tmp_path / "disk"]]) as client:
        publish_cycle(start_time, seed=1)
        (directory / "part/1.parquet").unlink()
        write_file(directory / "part/0.parquet", build_columns(seed=2))
        publish_cycle(start_time + DAY_SECONDS, seed=3)
