"""A recurring name on workers' disks that no root lists, with real processes."""

import contextlib
import os
import time

import pytest

from testing.deployment import run_deployment, run_node
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until

SHARDS = "east", "west"
HOUR_SECONDS = 3600


def write_shard(directory, name, shard, row_count, modification_time):
    write_columns(staged_path := directory / "staged.parquet", build_columns(row_count, seed=SHARDS.index(shard)))
    (snapshot := directory / shard / name).mkdir(parents=True, exist_ok=True)
    (marker_path := directory / "_SUCCESS").touch()
    for path, file_name in (staged_path, f"{shard}.parquet"), (marker_path, "_SUCCESS"):
        os.utime(path, (modification_time,) * 2)
        path.rename(snapshot / file_name)


@contextlib.contextmanager
def run_rewritten_retrain(directory, period_age_hours, write_age_hours, rewrite_age_hours=0):
    """`east` has 1,000 rows when the retrain registers it, and then 1,500. Only then does `west` join with 1,000."""
    logical_time = int(time.time()) - period_age_hours * HOUR_SECONDS
    name = time.strftime("hour=%H", time.gmtime(logical_time))
    for shard in SHARDS:
        write_shard(directory, name, shard, 1000, time.time() - write_age_hours * HOUR_SECONDS)
    options = {shard: ["--name", shard, "--data-directory", directory / shard] for shard in SHARDS}
    init_options = ["--shard=east", "--shard=west", "--max-shard-rows=2000"]
    with run_deployment(directory, init_options, [options["east"]]) as client:

        def submit_retrain(**options):
            request = {"snapshot_pattern": "hour=%H", "logical_time": logical_time, "minimum_coverage": 1}
            return client.submit_retrain(name, **request, **options)

        retrain_id = submit_retrain()
        wait_until(lambda: "coverage is 33.3%" in client.get_retrain(retrain_id).reason)
        write_shard(directory, name, "east", 1500, time.time() - rewrite_age_hours * HOUR_SECONDS)
        with run_node("worker", "--config", directory / "deployment.toml", *options["west"]):
            yield client, retrain_id, submit_retrain


def wait_for_row_count(client, retrain_id):
    status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.state == "published", status.reason
    return client.get_model(status.version).row_count


@pytest.mark.parametrize(("period_age_hours", "write_age_hours"), [(2, 1), (200, 1)], ids=["same_cycle", "replay"])
def test_unfinished_retrain_takes_a_correction(tmp_path, period_age_hours, write_age_hours):
    with run_rewritten_retrain(tmp_path, period_age_hours, write_age_hours) as (client, retrain_id, _):
        assert wait_for_row_count(client, retrain_id) == 2500


@pytest.mark.parametrize(
    ("rewrite_age_hours", "is_correction"),
    [(198, True), (175, False)],
    ids=["same_cycle", "next_cycle"],
)
def test_rewrite_that_is_dated_before_the_request_is_taken_only_in_its_own_cycle(
    tmp_path, rewrite_age_hours, is_correction
):
    """As of a copy that keeps the modification times. The files arrive after the request."""
    with run_rewritten_retrain(tmp_path, 200, 199, rewrite_age_hours) as (client, retrain_id, _):
        for status in client.follow_retrain(retrain_id, timeout_seconds=120):
            if "next period began" in status.reason:
                break
        assert status.state == "published" or "next period began" in status.reason, status
        row_count = client.get_model(status.version).row_count if status.state == "published" else None
    assert row_count == (2500 if is_correction else None), status


@pytest.mark.parametrize("allow_older", [False, True])
def test_unfinished_retrain_takes_a_rewrite_of_the_next_period_only_on_request(tmp_path, allow_older):
    with run_rewritten_retrain(tmp_path, 25, 24) as (client, retrain_id, submit_retrain):
        for status in client.follow_retrain(retrain_id, timeout_seconds=120):
            if "next period began" in status.reason:
                break
        assert status.state == "delayed", status
        assert submit_retrain(allow_older=allow_older) == retrain_id
        assert wait_for_row_count(client, retrain_id) == 2500


def submit_hour(client, logical_time, **settings):
    request = {"snapshot_pattern": "hour=%H", "logical_time": logical_time, "minimum_coverage": 1}
    return client.submit_retrain(format_hour(logical_time), **request, **settings)


def format_hour(logical_time):
    return time.strftime("hour=%H", time.gmtime(logical_time))


def run_both_shards(directory, *init_options):
    workers = [["--name", shard, "--data-directory", directory / shard] for shard in SHARDS]
    return run_deployment(directory, ["--shard=east", "--shard=west", "--max-shard-rows=2000", *init_options], workers)


@contextlib.contextmanager
def run_retrain_with_late_shard(directory, period_age_hours, write_age_hours):
    """`east` is registered with 1,000 rows before `west` gets its first 1,500."""
    logical_time = int(time.time()) - period_age_hours * HOUR_SECONDS
    write_shard(directory, format_hour(logical_time), "east", 1000, time.time() - write_age_hours * HOUR_SECONDS)
    with run_both_shards(directory) as client:
        retrain_id = submit_hour(client, logical_time)
        wait_until(lambda: "coverage is 33.3%" in client.get_retrain(retrain_id).reason)
        write_shard(directory, format_hour(logical_time), "west", 1500, time.time())
        yield client, retrain_id, logical_time


def test_first_listing_of_a_shard_adds_the_files_of_the_next_period_only_on_request(tmp_path):
    with run_retrain_with_late_shard(tmp_path, 25, 24) as (client, retrain_id, logical_time):
        for status in client.follow_retrain(retrain_id, timeout_seconds=120):
            if "next period began" in status.reason:
                break
        assert status.state == "delayed", status
        assert submit_hour(client, logical_time) == retrain_id
        assert wait_for_row_count(client, retrain_id) == 2500


@pytest.mark.parametrize(("period_age_hours", "write_age_hours"), [(2, 1), (200, 1)], ids=["same_cycle", "replay"])
def test_first_listing_of_a_late_shard_adds_its_files(tmp_path, period_age_hours, write_age_hours):
    with run_retrain_with_late_shard(tmp_path, period_age_hours, write_age_hours) as (client, retrain_id, _):
        assert wait_for_row_count(client, retrain_id) == 2500


@expect_known_issue("only the newest snapshot's listings are compared with the name's next period")
def test_window_of_a_whole_cycle_skips_the_files_of_the_next_period(tmp_path):
    first_time = int(time.time()) - 25 * HOUR_SECONDS

    def write_hour(hour):
        logical_time = first_time + hour * HOUR_SECONDS
        for shard in SHARDS:
            write_shard(tmp_path, format_hour(logical_time), shard, 1000 + hour, logical_time + HOUR_SECONDS)
        (directory := tmp_path / "root" / format_hour(logical_time)).mkdir(parents=True, exist_ok=True)
        (directory / "_SUCCESS").touch()
        os.utime(directory / "_SUCCESS", (logical_time + HOUR_SECONDS,) * 2)

    write_hour(0)
    with run_both_shards(tmp_path, "--data", tmp_path / "root") as client:
        assert wait_for_row_count(client, submit_hour(client, first_time)) == 2000
        write_hour(23)
        write_hour(24)
        row_count = wait_for_row_count(client, submit_hour(client, first_time + 23 * HOUR_SECONDS, window=24))
    check_expectation(row_count == 2 * 1023, row_count)
