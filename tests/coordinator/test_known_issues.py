"""Open bugs of the schedule, the choice of a retrain's files, verdicts and the leader's writes."""

import base64
import os
from contextlib import suppress

import numpy as np
import pytest

from detnewton.client.failover import ReplicaPool
from detnewton.config.coordinator import SnapshotSettings
from detnewton.data.errors import DataUnavailableError
from detnewton.errors import DetnewtonError, InputError
from tests.coordinator.test_authority import write_file, write_snapshot
from tests.coordinator.test_follow_up import run_leader
from tests.coordinator.test_snapshots import create_files, run_listing
from tests.support.deployment import run_deployment
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.reference import compute_model_gap
from tests.support.shards import build_columns
from tests.support.waiting import wait_until


@expect_known_issue("a finished snapshot of three files looks the same")
def test_half_written_first_snapshot_is_incomplete(tmp_path):
    create_files(tmp_path / "hour-1", *(f"part-{index:05}.parquet" for index in range(3)))
    with suppress(DataUnavailableError):
        run_listing(SnapshotSettings(root=str(tmp_path), require_marker=False))
        check_expectation(False, "3 of 8 files were accepted as the whole snapshot")


@expect_known_issue("the retrain id does not depend on the files' change times")
def test_repeated_retrain_reads_a_file_that_was_replaced_with_its_size_and_time(tmp_path, start_cluster):
    columns = build_columns()
    (path,) = write_snapshot(tmp_path / "data", {"part.parquet": columns})
    client = start_cluster(tmp_path / "data", replica_count=1).client

    def retrain_snapshot():
        status = client.wait_for_retrain(client.submit_retrain("hour", gate=False), timeout_seconds=120)
        assert status.state == "published", status.reason
        return compute_model_gap(client.get_model(), [path])

    assert retrain_snapshot() <= 1e-8
    original = path.stat()
    write_file(path, columns | {"x0": -columns["x0"]})
    os.utime(path, ns=(original.st_atime_ns, original.st_mtime_ns))
    assert path.stat().st_size == original.st_size
    gap = retrain_snapshot()
    check_expectation(gap <= 1e-8, gap)


def test_shard_with_few_nanosecond_timestamps_is_trained_on(tmp_path):
    """`test_small_last_file_of_timestamps_is_trained_on` has the same rows in one directory."""
    columns = {"time": 1_800_000_000 * 10**9 + np.arange(1003) * 10**7, "label": np.arange(1003) % 2}
    for shard, rows in {"large": slice(1000), "small": slice(1000, None)}.items():
        write_snapshot(tmp_path / shard, {f"{shard}.parquet": {name: cells[rows] for name, cells in columns.items()}})
    init_options = ["--shard", "large", "--shard", "small", "--max-shard-rows", 1000]
    workers = [["--name", shard, "--data-directory", tmp_path / shard] for shard in ("large", "small")]
    with run_deployment(tmp_path, init_options, workers) as client:
        wait_until(lambda: len(client.get_status().workers) == 2)
        retrain_id = client.submit_retrain("hour", standardize=True, minimum_coverage=1.0, gate=False)
        status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.state == "published", status.reason


@pytest.mark.parametrize(
    ("method", "path", "fields", "long_field", "byte_count"),
    [
        pytest.param("PUT", "schedule", {}, "marker", 1_500_000, id="marker"),
        pytest.param("POST", "retrains", {"snapshot": "hour-1"}, "label", 800_000, id="label"),
    ],
)
@expect_known_issue("the size of a transaction is first checked when it is saved, and any error there ends the term")
async def test_oversized_request_does_not_end_the_term(
    deployment, monkeypatch, method, path, fields, long_field, byte_count
):
    """The value is random, because stored values are compressed. The client's retries would end later terms too."""
    value = base64.urlsafe_b64encode(np.random.default_rng(0).bytes(byte_count)).decode()
    fail_over = ReplicaPool._fail_over
    async with run_leader(deployment.config) as term:
        await deployment.send_write("PUT", "schedule", {"enabled": False})  # This waits for readiness.
        monkeypatch.setattr(
            ReplicaPool, "_fail_over", lambda pool, send, is_stale, _: fail_over(pool, send, is_stale, 0)
        )
        with pytest.raises(DetnewtonError) as error:
            await deployment.send_write(method, path, fields | {long_field: value})
        end_reason = term._end_reason
    assert end_reason or isinstance(error.value, InputError), error.value
    check_expectation(not end_reason, end_reason)
