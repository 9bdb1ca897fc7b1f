"""A column of the model in service has left the files, and its checkpoint or its Hessian is lost."""

import numpy as np
import pytest
from scipy.special import expit

from detnewton.storage.log.offline import open_indexes
from testing.checkpoints import read_published_checkpoint
from testing.retrains import retrain_hour
from testing.shards import write_columns
from testing.waiting import wait_until
from tests.storage.replicas import flip_byte


def write_hour(directory, hour, click_share=1.0):
    """Only hour-0 has the column `age`, whose mean term is 2.25."""
    generator = np.random.default_rng(hour)
    columns = {"x": generator.normal(size=40_000), "age": generator.normal(15, 1, 40_000)}
    columns["label"] = generator.random(40_000) < click_share * expit(-4.5 + 0.8 * columns["x"] + 0.15 * columns["age"])
    if hour:
        del columns["age"]
    write_columns(directory / f"hour-{hour}/shard-0.parquet", columns)


def start_without_stored_fit(start_cluster, tmp_path, loss):
    """hour-0 is in service, and hour-2 lacks 90% of its clicks."""
    for hour, click_share in enumerate([1.0, 1.0, 0.1, 1.0]):
        write_hour(tmp_path / "data", hour, click_share)
    options = ["--set=history.record_retention_hours=0", "--set=history.maintenance_interval_seconds=0.05"]
    arguments = tmp_path / "data", "--workers=1", "--curvature=pooled", *options * (loss == "checkpoint")
    cluster = start_cluster(*arguments, replica_count=1)
    version = retrain_hour(cluster, 0).version
    if loss == "hessian":
        cluster.stop()
        (index,) = open_indexes(cluster.state_directory)
        flip_byte(index.blobs.get_path(read_published_checkpoint(index, index.state.version).reference_digest))
        cluster = start_cluster(*arguments, replica_count=1)
    else:
        assert retrain_hour(cluster, 1).state == "published"
        (index,) = open_indexes(cluster.state_directory)
        wait_until(lambda: not index.blobs.has_blob(read_published_checkpoint(index, version).digest))
        cluster.client.revert_model(version)
    return cluster


@pytest.mark.parametrize("loss", ["hessian", "checkpoint"])
def test_hour_without_most_clicks_is_rejected(start_cluster, tmp_path, loss):
    status = retrain_hour(start_without_stored_fit(start_cluster, tmp_path, loss), 2)
    assert status.state == "rejected" and "clicks are missing" in status.reason


@pytest.mark.parametrize("loss", ["hessian", "checkpoint"])
def test_healthy_hour_is_published(start_cluster, tmp_path, loss):
    status = retrain_hour(start_without_stored_fit(start_cluster, tmp_path, loss), 3)
    assert status.state == "published", status.reason
