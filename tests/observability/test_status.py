"""`GET /v1/status` and `detnewton status` on real processes."""

import subprocess
import time

import pytest

from detnewton import Client
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.expected_workers import SAVE_INTERVAL_SECONDS
from tests.support.commands import run_command
from tests.support.shards import write_shards
from tests.support.waiting import wait_until


def count_workers(client):
    """Return (responsive, expected) by site."""
    return {
        site.site: (site.worker_count - site.unresponsive_worker_count, site.expected_worker_count)
        for site in client.get_status().sites
    }


def test_workers_stay_expected_across_leaders_until_replaced_or_forgotten(tmp_path, start_cluster):
    write_shards(tmp_path / "data" / "hour-1")
    cluster = start_cluster(tmp_path / "data", "--workers", 4, "--sites", "east,west")
    client, location = cluster.client, ["--state-directory", cluster.state_directory]

    def replace_leader():
        cluster.kill_node(leader := cluster.get_leader())
        wait_until(lambda: client.get_status().leader not in (None, leader))
        cluster.restart_node(leader)
        wait_until(lambda: all(replica.is_ready for replica in client.get_status().replicas))

    client.wait_for_retrain(client.submit_retrain("hour-1"))
    for name in ("worker-0", "worker-1", "worker-3"):
        cluster.kill_node(name)
    time.sleep(3 * SAVE_INTERVAL_SECONDS)
    replace_leader()
    assert count_workers(client) == {"east": (1, 2), "west": (0, 2)}
    output = run_command("status", *location).stdout
    assert "critical: Site west is down: 0 of 2 workers respond." in output
    assert "detnewton forget --site=west" in output and "disconnected: pool-east:worker-0" in output

    with pytest.raises(DetnewtonError, match="'pool-east:worker-2' is connected"):
        client.forget_workers(["pool-east:worker-0", "pool-east:worker-2"])
    with pytest.raises(DetnewtonError, match="operator token"):
        Client(cluster.urls, cluster.reader_token).forget_workers()
    assert run_command("forget", *location).returncode == 2
    assert run_command("forget", "--site=west", *location).stdout.count("forgot pool-west:") == 2
    replace_leader()
    assert count_workers(client) == {"east": (1, 2)}

    with subprocess.Popen(cluster.get_node("worker-0")["command"]) as replacement:  # It has another name.
        try:
            wait_until(lambda: len(client.get_status().workers) == 2)
            assert count_workers(client) == {"east": (2, 2)}
            assert client.get_status().problems == []
        finally:
            replacement.terminate()


def test_stopped_pool_worker_is_unresponsive_after_a_retrain_without_it(tmp_path, start_cluster):
    for hour in range(2):
        write_shards(tmp_path / "data" / f"hour-{hour}", seed=hour)
    cluster = start_cluster(tmp_path / "data", "--workers", 3, replica_count=1)
    client = cluster.client
    cluster.pause_node("worker-0")
    try:
        assert client.wait_for_retrain(client.submit_retrain("hour-0")).state == "published"
        assert count_workers(client) == {"default": (2, 3)}
        assert [problem.cause for problem in client.get_status().problems] == ["unresponsive: pool-default:worker-0"]
    finally:
        cluster.resume_node("worker-0")
    client.wait_for_retrain(client.submit_retrain("hour-1"))
    wait_until(lambda: count_workers(client) == {"default": (3, 3)}, timeout_seconds=10)


def test_leader_that_misses_one_request_is_not_reported_as_absent(tmp_path, start_cluster):
    write_shards(tmp_path / "data" / "hour-1")
    cluster = start_cluster(tmp_path / "data", "--set", "consensus.leader_lease=30")
    leader = cluster.get_leader()
    follower_urls = [url for url in cluster.urls if url != cluster.get_node(leader)["url"]]
    client, other_client = (Client([url], cluster.operator_token) for url in follower_urls)
    cluster.kill_node("shard-0")
    retrain_id = client.submit_retrain("hour-1")
    reason = wait_until(lambda: (status := client.get_retrain(retrain_id)).state == "delayed" and status.reason)
    assert "shard-0" in reason
    cluster.pause_node(leader)
    try:
        assert "shard-0" in client.get_retrain(retrain_id).reason
        assert other_client.get_retrain(retrain_id).reason != "no leader is answering"
        wait_until(lambda: client.get_retrain(retrain_id).reason == "no leader is answering", timeout_seconds=20)
    finally:
        cluster.resume_node(leader)
    wait_until(lambda: "shard-0" in client.get_retrain(retrain_id).reason)
