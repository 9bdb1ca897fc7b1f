"""Writes Spark-style partitions, and publishes them with `detnewton retrain`."""

import uuid

from testing.commands import run_command
from testing.shards import build_columns, write_columns


def write_partition(directory, row_counts, seed, *, is_marked=True):
    """Write files with new names, as Spark does."""
    paths = [
        write_columns(directory / f"part-{index:05d}-{uuid.uuid4()}.parquet", build_columns(count, seed=(seed, index)))
        for index, count in enumerate(row_counts)
    ]
    if is_marked:
        (directory / "_SUCCESS").touch()
    return paths


def publish_snapshot(cluster, snapshot, *options):
    result = run_command("retrain", snapshot, "--wait", "--state-directory", cluster.state_directory, *options)
    assert result.returncode == 0, result.stderr
    model = cluster.client.get_model()
    assert (model.snapshot, model.coverage, model.missing_shards) == (snapshot, 1, [])
    return model
