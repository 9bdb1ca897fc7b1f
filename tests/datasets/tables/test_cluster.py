"""A table as the root of a running cluster."""

import contextlib

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from detnewton.errors import InputError
from testing.tables import (
    CLUSTER_OPTIONS,
    append_hours,
    assert_optimum,
    create_iceberg_table,
    create_rows,
    read_delta_rows,
    run_retrain,
    wait_for_model,
)
from testing.waiting import wait_until


@contextlib.contextmanager
def pause_retrain(cluster, snapshot, **fields):
    """Yield the id of a retrain whose files are listed, and which no worker has read."""
    names = [worker["name"] for worker in cluster.read_description()["workers"]]
    for name in names:
        cluster.pause_node(name)
    retrain_id = cluster.client.submit_retrain(snapshot, **fields)
    wait_until(lambda: cluster.client.get_retrain(retrain_id).state in ("running", "delayed"))
    yield retrain_id
    for name in names:
        cluster.resume_node(name)


def overwrite_hour(path, hour, seed):
    write_deltalake(path, create_rows(hour, seed), mode="overwrite", predicate=f"hour = {hour}")


def test_window_finds_the_sampling_rate_of_a_partition_under_its_submitted_name(tmp_path, start_cluster):
    def write_hour(hour):
        rows = create_rows(hour, hour).append_column("dt", pa.repeat("2027-03-01", 3000))
        write_deltalake(tmp_path / "table", rows, partition_by=["dt", "hour"], mode="append")
        return f"dt=2027-03-01/hour={hour}"

    name = write_hour(7)
    client = start_cluster(tmp_path / "table", *CLUSTER_OPTIONS).client
    run_retrain(client, name)
    run_retrain(client, write_hour(8), negative_sampling_rate=0.9)
    model = run_retrain(client, write_hour(9), negative_sampling_rate=0.9, window=2)
    assert (list(model.older_snapshots), model.row_count) == (["dt=2027-03-01/hour=8"], 6000)


def test_a_new_leader_reads_the_recorded_version(tmp_path, start_cluster):
    path = append_hours(tmp_path / "table", [1, 1, 2, 2, 3])
    cluster = start_cluster(path, *CLUSTER_OPTIONS)
    with pause_retrain(cluster, "hour=2", window=2) as retrain_id:
        overwrite_hour(path, 2, 9)
        DeltaTable(path).optimize.compact()
        cluster.kill_node(cluster.get_leader())
    model = wait_for_model(cluster.client, retrain_id)
    assert (model.table_version, model.older_snapshots) == ("4", ["hour=1"])
    assert_optimum(model, read_delta_rows(path, 4, [1, 2]))

    corrected = run_retrain(cluster.client, "hour=2", window=2)
    assert corrected.table_version == "6"
    assert_optimum(corrected, read_delta_rows(path, 6, [1, 2]))


def test_vacuum_compaction_and_deletion(tmp_path, start_cluster):
    path = append_hours(tmp_path / "table", [1, 1, 2, 2, 3])
    cluster = start_cluster(path, *CLUSTER_OPTIONS, replica_count=1)
    with pause_retrain(cluster, "hour=1") as retrain_id:
        DeltaTable(path).optimize.compact([("hour", "=", "1")])
        DeltaTable(path).vacuum(0, dry_run=False, enforce_retention_duration=False)
    model = wait_for_model(client := cluster.client, retrain_id)
    assert int(model.table_version) == DeltaTable(path).version()
    assert_optimum(model, read_delta_rows(path, 6, [1]))

    model = run_retrain(client, "hour=2", window=2)
    DeltaTable(path).optimize.compact()
    assert run_retrain(client, "hour=2", window=2).version == model.version

    DeltaTable(path).delete("x > 1")
    model = run_retrain(client, "hour=2", window=2, features=["x", "y", "hour"])
    assert model.feature_names == ["x", "y", "hour"]
    assert_optimum(model, read_delta_rows(path, DeltaTable(path).version(), [1, 2]))
    assert client.list_snapshots(first="hour=2").snapshots == ["hour=2", "hour=3"]
    with pytest.raises(InputError, match="no partition of the table"):
        client.submit_retrain("day=3")


def test_a_schedule_waits_for_the_next_partition_of_a_catalog_table(tmp_path, start_cluster, monkeypatch):
    monkeypatch.setenv("PYICEBERG_CATALOG__TEST__URI", f"sqlite:///{tmp_path}/catalog.db")
    table = create_iceberg_table(tmp_path)
    for seed, hour in enumerate([1, 2]):
        table.append(create_rows(hour, seed))
    (tmp_path / "empty").mkdir()
    root = 'snapshots.root="iceberg://test/ads.clicks"'
    client = start_cluster(
        tmp_path / "empty", *CLUSTER_OPTIONS, "--exclude", "hour", "--set", root, replica_count=1
    ).client
    client.set_schedule(enabled=True, interval_seconds=0.5, snapshot_pattern="hour=%N")
    first = client.wait_for_model(0, timeout_seconds=60)
    assert first.snapshot == "hour=1"
    assert_optimum(first, create_rows(1, 0))

    for seed, hour in enumerate([2, 3], 2):
        table.append(create_rows(hour, seed))
    second = client.wait_for_model(first.version, timeout_seconds=60)
    assert (second.snapshot, second.table_version) == ("hour=2", str(table.current_snapshot().snapshot_id))
    assert_optimum(second, pa.concat_tables([create_rows(2, 1), create_rows(2, 2)]))
