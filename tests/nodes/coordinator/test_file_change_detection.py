"""Repeating a finished retrain whose files differ from its own only in their change times."""

import os

from testing.reference import compute_model_gap
from testing.retrains import publish_retrain, stop_follow_ups
from testing.shards import build_columns
from testing.snapshot_files import write_file, write_snapshot


def test_repeated_retrain_reads_a_file_that_was_replaced_with_its_size_and_time(tmp_path, start_cluster):
    columns = build_columns()
    (path,) = write_snapshot(tmp_path / "data", {"part.parquet": columns})
    client = start_cluster(tmp_path / "data", replica_count=1).client
    first = publish_retrain(client, "hour", gate=False)
    stop_follow_ups(client)
    assert compute_model_gap(client.get_model(), [path]) <= 1e-8

    original = path.stat()
    write_file(path, columns | {"x0": -columns["x0"]})
    os.utime(path, ns=(original.st_atime_ns, original.st_mtime_ns))
    assert path.stat().st_size == original.st_size
    second = publish_retrain(client, "hour", gate=False)
    assert compute_model_gap(client.get_model(), [path]) <= 1e-8
    assert (second.id, second.follow_up_id, second.attempt) == (first.id, first.id, 2)
    assert publish_retrain(client, "hour", gate=False).version == second.version

    reverted = client.revert_model(first.version)
    path.chmod(0o600)
    assert publish_retrain(client, "hour", gate=False).version == second.version
    assert client.get_model().version == reverted.version


def test_follow_up_does_not_publish_less_coverage_than_the_model_in_service(tmp_path, start_cluster):
    files = {f"part-{index}.parquet": build_columns(seed=index) for index in range(12)}
    path, *_ = write_snapshot(tmp_path / "data", files)
    client = start_cluster(
        tmp_path / "data", "--workers=1", "--set=snapshots.max_shard_rows=2000", replica_count=1
    ).client
    publish_retrain(client, "hour", gate=False)
    stop_follow_ups(client)
    content, original = path.read_bytes(), path.stat()
    for data, expected_state in (bytes(len(content)), "failed"), (content, "published"):
        path.write_bytes(data)
        os.utime(path, ns=(original.st_atime_ns, original.st_mtime_ns))
        status = client.wait_for_retrain(client.submit_retrain("hour", gate=False), timeout_seconds=120)
        assert (status.state, client.get_model().coverage) == (expected_state, 1)
        assert ("its files are no correction" in status.reason) == (expected_state == "failed"), status.reason
