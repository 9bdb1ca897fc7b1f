import re
import shutil
import subprocess
import time
from pathlib import Path

from detnewton.observability.metrics import CoordinatorMetrics, ReplicaReadings
from testing.http import send_request
from testing.programs import require_program
from testing.prometheus import parse_samples
from testing.shards import write_shards
from testing.waiting import wait_until

REPOSITORY = Path(__file__).parents[2]


def test_unknown_values_export_no_sample_and_site_names_stay_text():
    site = 'a"} 1\ndetnewton_leader 1'
    state = ReplicaReadings(is_leader=False, is_ready=False, worker_counts={site: 7})
    samples = parse_samples(CoordinatorMetrics().render_text(state).decode())
    assert samples["detnewton_connected_workers", site] == 7
    assert samples["detnewton_leader",] == samples["detnewton_rejections_total", "non_finite"] == 0
    assert ("detnewton_published_version",) not in samples


def fetch_samples(cluster, url):
    return parse_samples(send_request(f"{url}/metrics", cluster.reader_token)[2].decode())


def test_replica_without_a_quorum_exports_no_stored_state(tmp_path, start_cluster):
    write_shards(tmp_path / "data" / "hour-0")
    cluster = start_cluster(tmp_path / "data")
    cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-0"))
    survivor, *others = cluster.client.get_status().replicas
    names = {f"detnewton_{name}" for name in ("latest_version", "last_retrain_state", "published_version")}
    names |= {"detnewton_expected_workers", "detnewton_failed_workers"}

    def fetch_names():
        return {name for name, *_ in fetch_samples(cluster, survivor.url)}

    wait_until(lambda: names <= fetch_names())
    for replica in others:
        cluster.kill_node(replica.name)
    wait_until(lambda: (s := fetch_samples(cluster, survivor.url))["detnewton_ready",] == s["detnewton_leader",] == 0)
    assert not names & fetch_names()


def test_revert_keeps_the_age_in_the_metrics_and_in_the_client(tmp_path, start_cluster):
    for hour in range(2):
        write_shards(tmp_path / "data" / f"hour-{hour}", seed=hour)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    client = cluster.client
    first = client.wait_for_retrain(client.submit_retrain("hour-0"))
    trained_at = client.get_status().models[0].published.committed_at
    client.wait_for_retrain(client.submit_retrain("hour-1"))
    wait_until(lambda: time.time() > trained_at + 4)  # HTTP dates have a resolution of 1 s.
    client.revert_model(first.version)

    samples = fetch_samples(cluster, cluster.urls[0])
    assert samples["detnewton_published_timestamp_seconds",] == trained_at
    assert samples["detnewton_model_published_timestamp_seconds", "default"] == trained_at
    client.get_model()
    assert client.get_model_age_seconds() >= 3


def test_running_cluster_exports_every_metric_that_the_alerts_and_docs_name(tmp_path, start_cluster):
    for hour in range(2):
        write_shards(tmp_path / "data" / f"hour-{hour}", row_count=20_000, seed=hour)
    cluster = start_cluster(tmp_path / "data", "--sites", 2, replica_count=1)

    def fetch_text():
        return send_request(f"{cluster.urls[0]}/metrics", cluster.reader_token)[2].decode()

    start_time = time.time()
    status = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-0", curvature="determinantal"))
    cluster.kill_node("shard-0")
    cluster.client.submit_retrain("hour-1")
    wait_until(lambda: parse_samples(fetch_text()).get(("detnewton_retrain_delayed",)))
    text = fetch_text()
    samples = parse_samples(text)
    assert samples["detnewton_published_version",] == status.version
    assert start_time <= samples["detnewton_published_timestamp_seconds",] <= time.time()
    assert samples["detnewton_connected_workers", "site-0"] == 1
    assert samples["detnewton_expected_workers", "site-0"] == 2
    assert samples["detnewton_retrains_total", "published"] == samples["detnewton_last_retrain_state", "published"] == 1
    assert (
        sum(value for key, value in samples.items() if key[0] == "detnewton_rounds_total" and key[1] != "renewal")
        == status.round_count
    )

    exported_names = set(re.findall(r"^# TYPE (detnewton_\w+)", text, re.MULTILINE))
    assert set(re.findall(r"detnewton_\w+", (REPOSITORY / "deploy" / "alerts.yml").read_text())) <= exported_names
    documented_names = set(re.findall(r"`(\w+)", (REPOSITORY / "docs" / "reference.md").read_text()))
    assert {name.removeprefix("detnewton_") for name in exported_names if "_created" not in name} <= documented_names
    require_program("promtool", shutil.which("promtool"))
    result = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
    assert (result.returncode, result.stderr.strip()) == (0, "")
