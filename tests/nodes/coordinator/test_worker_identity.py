"""A worker that is restarted with another site or shard during a retrain serves its new files."""

import signal

import pytest

from testing.commands import run_command
from testing.processes import run_process
from testing.reference import compute_model_gap
from testing.shards import write_shards
from testing.waiting import wait_until


def wait_for_listing(client, retrain_id):
    """Return once the retrain has taken in the connected workers, and lacks coverage."""
    wait_until(lambda: "no usable worker" in client.get_retrain(retrain_id).reason)


def is_connected(client, name, site, shard):
    expected = name, site, shard, "connected"
    return any((item.worker, item.site, item.shard, item.state) == expected for item in client.get_status().workers)


@pytest.mark.parametrize("is_partial", [False, True], ids=["delayed", "partial"])
def test_worker_that_returns_with_the_correct_site_is_used(start_cluster, tmp_path, is_partial):
    paths = write_shards(tmp_path / "east/hour-1", shard_count=1, row_count=10_000)
    paths += write_shards(tmp_path / "west/hour-1", shard_count=1, row_count=500 if is_partial else 5000, seed=1)
    for path in paths:
        (path.parent / "_SUCCESS").touch()
    roots = f'--set=snapshots.site_roots={{east="{tmp_path}/east",west="{tmp_path}/west"}}'
    cluster = start_cluster(tmp_path / "east", "--sites=east,west", "--standbys=1", roots, replica_count=1)
    client, worker = cluster.client, next(w for w in cluster.read_description()["workers"] if w["site"] == "west")
    cluster.kill_node(worker["name"])
    with run_process([*worker["command"], "--site=east"], signal.SIGKILL):
        wait_until(lambda: is_connected(client, worker["name"], "east", worker["shard"]))
        retrain_id = client.submit_retrain("hour-1")
        if is_partial:
            assert client.wait_for_retrain(retrain_id, timeout_seconds=60).shard_errors
        else:
            wait_for_listing(client, retrain_id)
        cluster.restart_node(worker["name"])
        wait_until(lambda: client.get_retrain(retrain_id).state == "published")
        wait_until(lambda: client.get_model().coverage == 1)
    assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_worker_that_returns_with_a_credential_for_another_shard_is_used(start_cluster, tmp_path):
    paths = write_shards(tmp_path / "data/hour-1", shard_count=2)
    (tmp_path / "data/hour-1/_SUCCESS").touch()
    cluster = start_cluster(tmp_path / "data", "--standbys=1", replica_count=1)
    client, workers = cluster.client, cluster.read_description()["workers"]
    name = next(worker["name"] for worker in workers if worker["shard"] == "shard-0" != worker["name"])
    for worker in workers:
        if worker["shard"] == "shard-1":
            cluster.kill_node(worker["name"])
    wait_for_listing(client, retrain_id := client.submit_retrain("hour-1"))
    cluster.kill_node(name)
    config = cluster.state_directory / "local-cluster.toml"
    result = run_command("credential", "worker", "--config", config, "--name", name, "--shard", "shard-1")
    assert result.returncode == 0, result.stderr
    cluster.restart_node(name)
    assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
    assert compute_model_gap(client.get_model(), paths) <= 1e-8
