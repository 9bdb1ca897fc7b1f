"""Each snapshot of a window has its own sampling rate and its true age, and omitted columns count."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from testing.commands import run_command
from testing.reference import Dataset, compute_gap
from tests.validation.defective_hours import Hours, retrain_window


@pytest.fixture
def hours(tmp_path):
    hours = Hours(tmp_path / "data")
    for number in range(8):
        hours.write_hour(number)
    return hours


def test_a_window_skips_the_hours_of_another_or_an_unknown_sampling_rate(start_cluster, hours):
    client = start_cluster(hours.root, "--workers=1", "--window=5", replica_count=1).client
    assert retrain_window(client, 2, negative_sampling_rate=0.5).skipped_snapshots == {}
    status = retrain_window(client, 4, negative_sampling_rate=0.45)
    assert (status.state, client.get_model().older_snapshots) == ("published", [])
    assert "it has negative_sampling_rate = 0.5" in status.skipped_snapshots["hour-2"]
    assert "its rate is unknown" in status.skipped_snapshots["hour-3"]
    assert retrain_window(client, 6, negative_sampling_rate=0.45, l2=1e-5).state == "published"
    assert client.get_model().older_snapshots == ["hour-5", "hour-4"]


def test_a_rejected_hour_still_states_its_sampling_rate(start_cluster, hours):
    client = start_cluster(hours.root, "--workers=1", "--window=4", replica_count=1).client
    retrain_window(client, 3)
    assert retrain_window(client, 4, negative_sampling_rate=0.9, l2=100).state == "rejected"
    assert retrain_window(client, 5, negative_sampling_rate=0.9).state == "published"
    assert client.get_model().older_snapshots == ["hour-4"]


def test_skipped_hours_count_in_the_age_of_older_ones(start_cluster, hours):
    hours.write_hour(6, "truncated file")
    hours.write_hour(4, "lost clicks")
    cluster = start_cluster(hours.root, "--workers=2", "--window=5", "--half-life=1", replica_count=1)
    assert retrain_window(cluster.client, 7).state == "published"
    model = cluster.client.get_model()
    assert model.older_snapshots == ["hour-5", "hour-3"]
    table = pq.read_table(hours.list_paths("hour-7", "hour-5", "hour-3"))
    features = np.column_stack([table[name].to_numpy() for name in model.feature_names]).astype(float)
    weights = np.repeat([1, 1 / 4, 1 / 16], len(table) // 3)
    dataset = Dataset(features, table["label"].to_numpy().astype(float), weights, None)
    assert compute_gap(dataset, model.l2, model.coefficients, model.intercept) <= 1e-8
    cluster.stop()
    audit = run_command("audit", "--state-directory", cluster.state_directory)
    assert audit.returncode == 0, audit.stderr


def test_only_a_column_that_the_model_in_service_does_not_need_may_be_excluded(start_cluster, hours):
    for path in hours.list_paths("hour-0", "hour-1", "hour-2"):
        table = pq.read_table(path)
        pq.write_table(table.append_column("noise", [np.cos(np.arange(len(table)))]), path)
    client = start_cluster(hours.root, "--workers=1", replica_count=1).client
    retrain_window(client, 0)
    assert retrain_window(client, 1, exclude=["noise"]).state == "published"
    status = retrain_window(client, 2, exclude=["noise", "x0"])
    assert status.state == "rejected"
    assert status.gate.overall.candidate.log_loss > 1.01 * status.gate.overall.current.log_loss
    assert "the settings omit its column 'x0'" in status.reason
    client.override_gate(status.id)
    assert retrain_window(client, 3, exclude=["x0"]).state == "published"
