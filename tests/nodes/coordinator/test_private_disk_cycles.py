"""A recurring name on workers' disks that no root lists, with real processes."""

import os

import pytest

from testing.deployment import run_deployment, run_node
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until
from tests.control.schedule_world import compute_unix_time

NAME, SHARDS = "hour=05", ("east", "west")


def write_shard(directory, shard, row_count, modification_hour):
    write_columns(staged_path := directory / "staged.parquet", build_columns(row_count, seed=SHARDS.index(shard)))
    (snapshot := directory / shard / NAME).mkdir(parents=True, exist_ok=True)
    (marker_path := directory / "_SUCCESS").touch()
    for path, name in (staged_path, f"{shard}.parquet"), (marker_path, "_SUCCESS"):
        os.utime(path, (compute_unix_time(modification_hour),) * 2)
        path.rename(snapshot / name)


@pytest.mark.parametrize(
    ("rewrite_hour", "is_correction"),
    [(7, True), pytest.param(30, False, marks=expect_known_issue("the leader has no modification times of shards"))],
    ids=["same_cycle", "next_cycle"],
)
def test_unfinished_retrain_takes_only_a_rewrite_of_its_own_cycle(tmp_path, rewrite_hour, is_correction):
    for shard in SHARDS:
        write_shard(tmp_path, shard, 1000, 6)
    options = {shard: ["--name", shard, "--data-directory", tmp_path / shard] for shard in SHARDS}
    with run_deployment(
        tmp_path, ["--shard=east", "--shard=west", "--max-shard-rows=2000"], [options["east"]]
    ) as client:
        retrain_id = client.submit_retrain(
            NAME, snapshot_pattern="hour=%H", logical_time=compute_unix_time(5), minimum_coverage=1
        )
        wait_until(lambda: "coverage is 33.3%" in client.get_retrain(retrain_id).reason)
        write_shard(tmp_path, "east", 1500, rewrite_hour)
        with run_node("worker", "--config", tmp_path / "deployment.toml", *options["west"]):
            status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
            row_count = client.get_model(status.version).row_count if status.state == "published" else None
    check_expectation((row_count == 2500) == is_correction, (status.state, row_count))
