"""`GET /v1/status` and `detnewton status` on real processes."""

import time
from contextlib import ExitStack

import pytest
from moto.server import ThreadedMotoServer

from detnewton import Client
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.leadership.expected_workers import SAVE_INTERVAL_SECONDS
from testing.commands import run_command
from testing.deployment import run_deployment, run_node
from testing.object_store import BUCKET, HOST, StoreProxy, create_client, format_uri
from testing.processes import run_process
from testing.shards import write_shards
from testing.waiting import wait_until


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

    with run_process(cluster.get_node("worker-0")["command"]):  # It has another name.
        wait_until(lambda: len(client.get_status().workers) == 2)
        assert count_workers(client) == {"east": (2, 2)}
        assert client.get_status().problems == []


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


def test_worker_whose_key_is_refused_is_reported_until_it_reads_again(tmp_path, monkeypatch, request, capfd):
    for name, value in {"EC2_METADATA_DISABLED": "true", "ACCESS_KEY_ID": "valid", "SECRET_ACCESS_KEY": "-"}.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    server = ThreadedMotoServer(HOST, port=0, verbose=False)
    server.start()
    request.addfinalizer(server.stop)
    store = create_client(port := server.get_host_and_port()[1])
    store.create_bucket(Bucket=BUCKET)
    for hour in range(3):
        for path in write_shards(tmp_path / f"hour-{hour}", shard_count=6, row_count=60_000, seed=hour):
            store.put_object(Bucket=BUCKET, Key=f"keys/hour-{hour}/{path.name}", Body=path.read_bytes())
        store.put_object(Bucket=BUCKET, Key=f"keys/hour-{hour}/_SUCCESS")

    with ExitStack() as stack:
        proxy, directory = stack.enter_context(StoreProxy(port)), tmp_path / "deployment"
        init_options = ["--data", format_uri(proxy.server_port, "keys", credentials="")]
        worker_options = ["--name=pool-default", "--threads=1"]
        client = stack.enter_context(run_deployment(directory, init_options, [worker_options]))
        [healthy] = wait_until(lambda: client.get_status().workers)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "revoked")
        stack.enter_context(run_node("worker", "--config", directory / "deployment.toml", *worker_options))
        wait_until(lambda: len(client.get_status().workers) == 2)

        def publish_hour(hour):
            assert client.wait_for_retrain(client.submit_retrain(f"hour-{hour}", window=2)).state == "published"

        publish_hour(0)
        assert client.get_status().problems == []
        proxy.failure_share, proxy.failure, proxy.failing_key = 1, (403, "InvalidAccessKeyId"), "revoked"
        publish_hour(1)  # The worker still answers for its cached splits of hour 0.
        status = client.get_status()
        [failed], [problem] = [worker for worker in status.workers if worker.error], status.problems
        assert failed.worker != healthy.worker and failed.worker in problem.actions[0].text
        assert problem.message == "1 of 2 connected workers failed in the latest retrain."
        assert all("access to bucket clicks is denied" in text for text in (problem.cause, capfd.readouterr().err))
        proxy.failure_share = 0
        publish_hour(2)
        wait_until(lambda: client.get_status().problems == [])


def test_shard_workers_report_the_bytes_of_their_files(tmp_path, start_cluster):
    paths = [write_shards(tmp_path / "data" / f"hour-{hour}", 2, 20_000 * (hour + 1), seed=hour) for hour in range(2)]
    client = start_cluster(tmp_path / "data", replica_count=1).client
    for hour in range(2):
        rounds = client.wait_for_retrain(client.submit_retrain(f"hour-{hour}")).rounds
        counts = [count for item in rounds for count in client.get_round(item.version).read_byte_counts.values()]
        assert counts == pytest.approx([path.stat().st_size for path in paths[hour]], rel=0.01)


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


def test_configured_model_is_stale_without_a_schedule_but_an_unconfigured_one_is_not(tmp_path, start_cluster):
    write_shards(tmp_path / "data" / "hour-1")
    settings = [
        "timing.deadline_seconds=0.5",
        "schedule.interval_seconds=0.5",
        "models.configured={schedule={interval_seconds=0.5}}",
    ]
    cluster = start_cluster(tmp_path / "data", *(f"--set={setting}" for setting in settings), replica_count=1)
    for name in ("unconfigured", "configured"):
        client = Client(cluster.urls, cluster.operator_token, model=name)
        assert client.wait_for_retrain(client.submit_retrain("hour-1")).state == "published"

    def list_stale_names():
        return [model.name for model in client.get_status().models if model.is_stale]

    wait_until(lambda: "configured" in list_stale_names())
    assert list_stale_names() == ["configured"]
    assert [item.model for item in client.get_status().problems if "is stale" in item.message] == ["configured"]


@pytest.mark.parametrize("options", [[], ["--relays", 2]])
def test_worker_that_stops_between_retrains_is_unresponsive_until_it_resumes(tmp_path, start_cluster, options):
    write_shards(tmp_path / "data" / "hour-1")
    cluster = start_cluster(tmp_path / "data", "--workers", 2, *options, replica_count=1)
    cluster.pause_node("worker-0")
    try:
        wait_until(lambda: count_workers(cluster.client) == {"default": (1, 2)})
        time.sleep(1)  # A worker that has just disconnected is briefly listed as unresponsive.
        assert [worker.state for worker in cluster.client.get_status().workers] == ["unresponsive", "connected"]
    finally:
        cluster.resume_node("worker-0")
    wait_until(lambda: count_workers(cluster.client) == {"default": (2, 2)})


@pytest.mark.parametrize("options", [[], ["--relays", 2]])
def test_worker_that_resumes_after_a_cancelled_retrain_is_responsive(tmp_path, start_cluster, options):
    write_shards(tmp_path / "data" / "hour-1", shard_count=2)
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)
    client = cluster.client
    cluster.pause_node("shard-0")
    try:
        retrain_id = client.submit_retrain("hour-1")
        wait_until(lambda: client.get_retrain(retrain_id).state == "delayed")
        client.cancel_retrain(retrain_id)
        assert list(count_workers(client).values()) == [(1, 2)]
    finally:
        cluster.resume_node("shard-0")
    wait_until(lambda: list(count_workers(client).values()) == [(2, 2)], timeout_seconds=18)
