"""Id models on a real cluster with relays: retrains, the gate, decisions, pruning, the audit and backups."""

import numpy as np
import pyarrow as pa
import pytest
from scipy.special import expit

from detnewton.client import NotFoundError
from detnewton.errors import DetnewtonError
from testing.commands import run_audit, run_command
from testing.id_rows import write_table
from testing.retrains import run_retrain
from testing.shards import write_columns
from testing.waiting import wait_until

IDS = {"ids": ["ad", "page"]}


def build_columns(seed, row_count=4000, is_inverted=False):
    generator = np.random.default_rng(seed)
    x, ads, pages = generator.standard_normal(row_count), *generator.integers(0, [[60], [10]], (2, row_count))
    probabilities = expit(0.5 * x + 1.5 * np.cos(ads) + 0.7 * np.sin(pages) - 1.5)
    labels = (generator.random(row_count) < probabilities) ^ is_inverted
    return {"x": x, "ad": ads, "page": pages, "label": labels.astype(np.int8)}, probabilities


@pytest.fixture
def data_directory(tmp_path):
    for hour in range(1, 6):
        for shard in range(4):
            columns, _ = build_columns((hour, shard), is_inverted=hour == 5)
            write_columns(tmp_path / "data" / f"hour-{hour}" / f"shard-{shard}.parquet", columns)
        (tmp_path / "data" / f"hour-{hour}" / "_SUCCESS").touch()
    return tmp_path / "data"


def check_retrain(client, hour, expected_state="published", **settings):
    status = run_retrain(client, f"hour-{hour}", **settings)
    assert status.state == expected_state, status.reason
    return status


def test_only_final_points_are_versions_and_they_stay_until_they_are_pruned(data_directory, start_cluster, tmp_path):
    cluster = start_cluster(data_directory, "--workers", 2, "--relays", 1, replica_count=1)
    client, (rows, probabilities) = cluster.client, build_columns(0)
    first, second = check_retrain(client, 1, **IDS), check_retrain(client, 2, window=2, **IDS)
    candidate = check_retrain(client, 3, "candidate", publish=False, **IDS)

    assert [item.version for item in client.list_versions()] == [candidate.version, second.version, first.version]
    assert np.abs(client.get_model().predict_proba(rows) - probabilities).mean() < 0.05
    with pytest.raises(NotFoundError, match="is a checkpoint of an id model"):
        client.get_model(first.version - 1)
    assert run_audit(cluster.state_directory)["replayed_count"] == candidate.version

    client.promote_candidate(candidate.version)
    reverted = client.revert_model(second.version)
    assert client.prune_coefficients(reverted.version - 1).file_count == 1
    with pytest.raises(NotFoundError, match="was removed by `detnewton model prune`"):
        client.get_model(first.version)
    with pytest.raises(DetnewtonError, match=f"version {first.version} was removed"):
        client.revert_model(first.version)
    assert client.get_model().ids == client.get_model(second.version).ids

    backup = run_command("backup", "--state-directory", cluster.state_directory, "--output", tmp_path / "backup")
    assert backup.returncode == 0, backup.stderr
    assert run_audit(tmp_path / "backup")["version_count"] == reverted.version + 1
    (tmp_path / "backup/history/blobs" / reverted.ids.sha256).unlink()
    assert reverted.ids.sha256 in run_command("audit", "--state-directory", tmp_path / "backup").stderr


def test_gate_scores_the_model_in_service_with_all_its_ids(data_directory, start_cluster):
    options = ["--set", "history.max_vector_bytes=1", "--set", "history.maintenance_interval_seconds=0.2"]
    cluster = start_cluster(data_directory, "--workers", 1, *options, replica_count=1)
    client = cluster.client

    def check_gate(hour, expected_state, **settings):
        shards = [build_columns((hour, shard), is_inverted=hour == 5)[0] for shard in range(4)]
        margins = [client.get_model().compute_margins(rows) * (1 - 2 * rows["label"]) for rows in shards]
        status = check_retrain(client, hour, expected_state, **settings)
        assert status.gate.overall.current.log_loss == pytest.approx(np.logaddexp(0, margins).mean(), rel=1e-4)
        return status

    check_retrain(client, 1, features=["x"])
    check_gate(2, "published", cross=["ad:page"], bucket=["x"], **IDS)
    assert "the settings omit its column 'ad'" in check_gate(3, "rejected", features=["x"]).reason
    check_gate(3, "rejected", features=["x", "page"], ids=["page"])
    check_gate(4, "published", **IDS)
    last = check_gate(5, "rejected", **IDS)

    wait_until(lambda: run_audit(cluster.state_directory)["expired_count"] >= len(last.rounds))


def test_gate_publishes_rare_ids_and_rejects_default_values_of_id_fields(tmp_path, start_cluster):
    def write_hour(hour, **defaults):
        for shard in range(2):
            columns, _ = build_columns((hour, shard))
            columns["user"] = np.random.default_rng((shard, hour, 1)).integers(0, 10**6, 4000)
            columns["hour"] = np.full(4000, hour)
            columns |= {name: np.full(4000, value) for name, value in defaults.items()}
            write_columns(tmp_path / "data" / f"hour-{hour}" / f"shard-{shard}.parquet", columns)
        (tmp_path / "data" / f"hour-{hour}" / "_SUCCESS").touch()

    for hour, defaults in enumerate([{}, {}, {"ad": ""}, {"page": -1}, {}, {"user": -1}], 1):
        write_hour(hour, **defaults)
    cluster = start_cluster(tmp_path / "data", "--workers", 2, "--ids", "ad,page,user,hour", replica_count=1)
    client = cluster.client

    check_retrain(client, 1)
    check_retrain(client, 2)
    assert "'ad' has a default value: it is missing in 100%" in check_retrain(client, 3, "rejected").reason
    assert "'page' has a default value: it is constant in 100%" in check_retrain(client, 4, "rejected").reason
    check_retrain(client, 5, "rejected", id_l2=1e-6)
    check_retrain(client, 5, window=4)
    assert {"hour-2", "hour-3", "hour-4"}.intersection(client.get_model().older_snapshots) == {"hour-2"}
    last = check_retrain(client, 6, window=2)  # `user` has no effect on the labels.
    assert run_audit(cluster.state_directory)["replayed_count"] == last.version


@pytest.mark.parametrize("tag_count", [8, 40])
def test_gate_publishes_a_healthy_hour_with_correlated_ids(tag_count, tmp_path, start_cluster):
    for hour in (1, 2):
        columns, _ = build_columns(hour, 80_000)
        users = np.random.default_rng((hour, 1)).integers(0, 10_000, (80_000, 1))
        columns["tags"] = list(users * tag_count + np.arange(tag_count))
        (directory := tmp_path / "data" / f"hour-{hour}").mkdir(parents=True)
        write_table(pa.table(columns), directory / "shard.parquet")
        (directory / "_SUCCESS").touch()
    client = start_cluster(tmp_path / "data", "--workers", 1, "--ids", "ad,page,tags", replica_count=1).client

    check_retrain(client, 1)
    check_retrain(client, 2)


def test_gate_scores_a_categorical_column_that_has_become_an_id_field(data_directory, start_cluster):
    client = start_cluster(data_directory, "--workers", 1, replica_count=1).client
    check_retrain(client, 1, categorical=["ad"], ids=["page"])
    shards = [build_columns((2, shard))[0] for shard in range(4)]
    margins = [client.get_model().compute_margins(rows) * (1 - 2 * rows["label"]) for rows in shards]

    status = check_retrain(client, 2, "rejected", id_l2=0.1, **IDS)
    swapped = check_retrain(client, 2, "rejected", l2=1, categorical=["ad", "page"])

    assert status.reason.endswith("in service; its column 'ad' has become an id field")
    assert swapped.reason.endswith("in service; its column 'page' has become categorical")
    assert status.gate.overall.current.log_loss == pytest.approx(np.logaddexp(0, margins).mean(), rel=1e-4)
