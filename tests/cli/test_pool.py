"""`cluster up --workers`: pools, windows and sites, on real processes."""

import json

import numpy as np
import pytest

from testing.commands import run_command
from testing.processes import run_process
from testing.reference import Dataset, compute_gap, compute_model_gap, read_dataset
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until
from tests.cli.partitions import publish_snapshot, write_partition


def test_workers_leave_and_join_while_file_names_change_every_hour(tmp_path, start_cluster):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers", 3, "--memory-limit", "400MB")
    workers = cluster.read_description()["workers"]
    assert [list(worker) for worker in workers] == [["name", "site", "pid", "command"]] * 3

    def check_hour(hour, row_counts):
        snapshot = f"dt=2027-03-01/hour={hour:02d}"
        paths = write_partition(tmp_path / "data" / snapshot, row_counts, hour)
        assert compute_model_gap(publish_snapshot(cluster, snapshot), paths) <= 1e-8

    check_hour(0, [200] * 40)
    cluster.kill_node(workers[0]["name"])
    check_hour(1, [8000])
    cluster.restart_node(workers[0]["name"])
    with run_process(workers[0]["command"]):
        wait_until(lambda: len(cluster.client.get_status().workers) == 4)
        check_hour(2, [6000, 1000, 0, 500, 500])
    assert run_command("audit", "--state-directory", cluster.state_directory).returncode == 0


@pytest.mark.parametrize("pool_options", [[], ["--workers", 2]], ids=["shards", "pool"])
def test_window_reaches_the_optimum_of_its_decayed_snapshots(tmp_path, start_cluster, pool_options):
    names = ["dt=2027-02-28/hour=23", *(f"dt=2027-03-01/hour={hour:02d}" for hour in range(3))]
    paths = {}
    for seed, name in enumerate(names):
        directory = tmp_path / "data" / name
        paths[name] = [write_columns(directory / f"{i}.parquet", build_columns(seed=(seed, i))) for i in range(2)]
        (directory / "_SUCCESS").touch()
    cluster = start_cluster(tmp_path / "data", "--window", 3, "--half-life", 2, *pool_options, replica_count=1)
    for index in (1, 2, 3):  # The first window has only two snapshots.
        model = publish_snapshot(cluster, names[index])
        window = names[max(index - 2, 0) : index + 1][::-1]
        rows = read_dataset([path for name in window for path in paths[name]], model.feature_names)
        weights = np.repeat(0.5 ** (np.arange(len(window)) / 2), 4000)
        dataset = Dataset(rows.features, rows.labels, weights)
        assert compute_gap(dataset, model.l2, model.coefficients, model.intercept) <= 1e-8


@pytest.mark.parametrize("layout", ["site_partition", "site_roots"])
def test_rows_stay_in_their_site(tmp_path, start_cluster, layout):
    data, sites = tmp_path / "data", ["eu", "us"]
    if layout == "site_partition":
        directories, setting = [data / f"hour-0/region={site}" for site in sites], "region"
    else:
        directories = [data / site / "hour-0" for site in sites]
        setting = "{" + ", ".join(f"{site} = {json.dumps(str(data / site))}" for site in sites) + "}"
    paths = [path for seed, path in enumerate(directories) for path in write_partition(path, [1000] * 3, seed)]
    options = ["--workers", 2, "--sites", "eu,us", "--relays", 1, "--tls", "--set", f"snapshots.{layout}={setting}"]
    cluster = start_cluster(data, *options, replica_count=1)
    cluster.kill_node("worker-1")
    retrain_id = cluster.client.submit_retrain("hour-0")
    wait_until(lambda: cluster.client.get_retrain(retrain_id).state == "delayed")
    cluster.restart_node("worker-1")
    assert compute_model_gap(publish_snapshot(cluster, "hour-0"), paths) <= 1e-8
