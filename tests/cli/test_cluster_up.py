"""`detnewton cluster up` and the client commands, on real processes."""

import json
import signal
import stat
import urllib.request

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from acceptance.processes import is_running
from detnewton import Model
from testing.commands import run_command
from testing.reference import compute_model_gap
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until


def publish_snapshot(cluster, snapshot):
    status = cluster.client.wait_for_retrain(cluster.client.submit_retrain(snapshot), timeout_seconds=120)
    assert status.state == "published", status.reason
    return cluster.client.get_model()


def test_description_has_the_documented_form_and_its_commands_restart_nodes(tmp_path, start_cluster, monkeypatch):
    paths = write_shards(tmp_path / "data/hour-0", shard_count=2)
    cluster = start_cluster(tmp_path / "data")
    description = cluster.read_description()
    assert stat.S_IMODE((cluster.state_directory / "cluster.json").stat().st_mode) == 0o600
    assert list(description) == ["operator_token", "reader_token", "coordinators", "workers"]
    assert [list(node) for node in description["coordinators"]] == [
        ["name", "url", "pid", "data_directory", "command"]
    ] * 3
    assert [list(node) for node in description["workers"]] == [["name", "site", "shard", "pid", "command"]] * 2
    for url in cluster.urls:
        assert urllib.request.urlopen(f"{url}/readyz").status == 200

    monkeypatch.setenv("DETNEWTON_ETCD", str(tmp_path / "absent"))  # The commands do not depend on the environment.
    for name in (cluster.get_leader(), "shard-0"):
        pid = cluster.get_node(name)["pid"]
        cluster.kill_node(name)
        wait_until(lambda pid=pid: not psutil.pid_exists(pid))
        cluster.restart_node(name)
    wait_until(lambda: all(replica.is_ready for replica in cluster.client.get_status().replicas))
    assert compute_model_gap(publish_snapshot(cluster, "hour-0"), paths) <= 1e-8
    assert cluster.read_description() == description

    cluster.stop()
    assert cluster.process.returncode == 0
    assert not (cluster.state_directory / "cluster.json").exists()


def test_later_snapshots_with_new_shards_are_served(tmp_path, start_cluster):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    for hour, row_counts in enumerate([[2000, 2000], [2000, 2000, 100], [2000]]):
        # The third shard is small enough that a model could be published before its worker has started.
        paths = [
            write_columns(
                tmp_path / f"data/hour-{hour}/shard-{index}.parquet", build_columns(count, seed=(hour, index))
            )
            for index, count in enumerate(row_counts)
        ]
        if hour == 2:  # It lacks shards of the earlier snapshots.
            (tmp_path / "data/hour-2/_SUCCESS").touch()
        model = publish_snapshot(cluster, f"hour-{hour}")
        assert model.missing_shards == []
        assert compute_model_gap(model, paths) <= 1e-8
    assert [worker["shard"] for worker in cluster.read_description()["workers"]] == ["shard-0", "shard-1", "shard-2"]


def test_a_bad_shard_is_declared_missing_or_keeps_the_last_model_in_service(tmp_path, start_cluster):
    paths = write_shards(tmp_path / "data/hour-0", shard_count=2)
    write_shards(tmp_path / "data/hour-1", shard_count=2)
    for snapshot, row_count in (("hour-0", 100), ("hour-1", 2000)):
        columns = build_columns(row_count) | {"x0": np.full(row_count, np.nan)}
        write_columns(tmp_path / f"data/{snapshot}/bad.parquet", columns)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    model = publish_snapshot(cluster, "hour-0")
    assert model.missing_shards == ["bad"]
    assert compute_model_gap(model, paths) <= 1e-8

    result = run_command("retrain", "hour-1", "--wait", "--state-directory", cluster.state_directory)
    assert result.returncode == 2
    assert "bad.parquet" in result.stderr and "'x0'" in result.stderr
    assert cluster.client.get_model() == model


def test_tls_relays_and_standbys(tmp_path, start_cluster):
    paths = write_shards(tmp_path / "data/hour-0", shard_count=2)
    cluster = start_cluster(tmp_path / "data", "--tls", "--sites", 2, "--relays", 1, "--standbys", 1, replica_count=1)
    assert cluster.urls[0].startswith("https://")
    assert {(site.site, site.worker_count) for site in cluster.client.get_status().sites} == {
        ("site-0", 2),
        ("site-1", 2),
    }
    cluster.kill_node("shard-0")
    cluster.kill_node("relay-1")
    cluster.restart_node("relay-1")
    assert compute_model_gap(publish_snapshot(cluster, "hour-0"), paths) <= 1e-8


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_a_signal_stops_every_process_and_a_later_run_continues(tmp_path, start_cluster, signal_number):
    write_shards(tmp_path / "data/hour-0", shard_count=2)
    cluster = start_cluster(tmp_path / "data")
    model = publish_snapshot(cluster, "hour-0")
    descendants = psutil.Process(cluster.process.pid).children(recursive=True)
    assert sum(process.name() == "etcd" for process in descendants) == 3
    cluster.pause_node("shard-0")
    cluster.pause_node("replica-0")
    cluster.process.send_signal(signal_number)
    assert cluster.process.wait() == (0 if signal_number == signal.SIGINT else -signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, descendants)))
    assert start_cluster(tmp_path / "data").client.get_model() == model


def test_a_state_directory_in_use_is_refused(tmp_path, start_cluster):
    write_shards(tmp_path / "data/hour-0", shard_count=1)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    description = cluster.read_description()
    result = run_command("train", "data/hour-0", "--state-directory", cluster.state_directory, cwd=tmp_path)
    assert result.returncode == 2
    assert "is in use" in result.stderr
    assert cluster.read_description() == description


def test_client_commands(tmp_path, start_cluster):
    write_shards(tmp_path / "data/hour-0", shard_count=2)
    rare_clicks = build_columns(4000) | {"label": np.arange(4000) % 200 == 0}
    write_columns(tmp_path / "data/hour-1/shard-0.parquet", rare_clicks)
    (tmp_path / "data/hour-1/_SUCCESS").touch()
    cluster = start_cluster(tmp_path / "data", "--l2", "1e-3", replica_count=1)
    environment = {"DETNEWTON_URLS": cluster.urls[0], "DETNEWTON_TOKEN": cluster.operator_token}

    def run_client(*arguments, expected_status=0):
        result = run_command(*arguments, env=environment)
        assert result.returncode == expected_status, result.stderr
        return result.stdout

    run_client("model", "get", expected_status=1)
    first = json.loads(run_client("retrain", "hour-0", "--wait", "--json"))
    model = Model.decode_json(run_client("model", "get"))
    assert (model.version, model.l2) == (first["version"], 1e-3)
    assert first["id"] in run_client("retrain", "hour-0")
    assert f"published version: {model.version}" in run_client("status")

    rejected = json.loads(run_client("retrain", "hour-1", "--wait", "--json", expected_status=1))
    assert rejected["state"] == "rejected"
    assert rejected["reason"] in run_client("retrain", "--id", rejected["id"])
    assert json.loads(run_client("model", "override", rejected["id"], "--json"))["snapshot"] == "hour-1"
    reverted = Model.decode_json(run_client("model", "revert", model.version, "--json"))
    assert (reverted.version, reverted.coefficients) == (rejected["version"] + 2, model.coefficients)
    published = json.loads(run_client("model", "list", "--published", "--json"))
    assert [item["version"] for item in published] == [reverted.version, reverted.version - 1, model.version]
    assert len(run_client("model", "list", "--limit", 2).splitlines()) == 3
    run_client("model", "export", model.version, "--format", "json", "--output", tmp_path / "export.json")
    assert Model.load(tmp_path / "export.json") == model

    (tmp_path / "token").write_text(cluster.reader_token + "\n")
    run_client("model", "get", "latest", "--token-file", tmp_path / "token")
    run_client("retrain", "hour-0", "--token-file", tmp_path / "token", expected_status=2)

    run_client("backup", "--state-directory", cluster.state_directory, "--output", tmp_path / "backup")
    target = ["--data-directory", tmp_path / "restored/replicas/replica-0"]
    run_client("restore", tmp_path / "backup", *target, "--minimum-version", reverted.version)
    restored = start_cluster(tmp_path / "data", replica_count=1, state_directory=tmp_path / "restored")
    assert restored.client.get_model(reverted.version) == reverted
    served = restored.client.get_model()
    assert served.version > reverted.version and replace(served, version=reverted.version) == reverted
