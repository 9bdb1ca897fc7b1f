"""A deployment made by `init`, whose nodes are started by their own commands."""

import contextlib
import tomllib

import pytest
import tomli_w

from detnewton import Model
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from testing.commands import run_command
from testing.deployment import run_node
from testing.reference import compute_model_gap
from testing.shards import write_shards


def test_nodes_from_init_train_over_tls(tmp_path):
    paths = write_shards(tmp_path / "data/hour-0", shard_count=2)
    config = ["--config", tmp_path / "deployment.toml"]
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(PortReservations())
        replica, relay = (f"{HOST}:{ports.reserve_free_port()}" for _ in range(2))
        options = ["--replica", replica, "--relay", f"eu={relay}", "--data", tmp_path / "data", "--shard", "shard-0"]
        assert run_command("init", tmp_path, *options).returncode == 0
        assert run_command("credential", "worker", *config, "--name", "second", "--shard", "shard-1").returncode == 0
        assert run_command("credential", "relay", *config, "--name", "relay-0").returncode == 0
        stack.enter_context(run_node("coordinator", *config, "--name", "replica-0"))
        stack.enter_context(run_node("relay", *config, "--name", "relay-0"))
        stack.enter_context(run_node("worker", *config, "--name", "shard-0"))
        stack.enter_context(run_node("worker", *config, "--name", "second", "--site", "eu"))
        connection = ["--url", f"https://{replica}", "--token-file", tmp_path / "credentials/operator.token"]
        connection += ["--ca-file", tmp_path / "credentials/ca.crt"]
        assert run_command("bootstrap", *connection).returncode == 0
        connection += ["--connect-timeout", 120]
        result = run_command("retrain", "hour-0", "--wait", *connection)
        assert result.returncode == 0, result.stderr
        model = Model.decode_json(run_command("model", "get", *connection).stdout)
    assert compute_model_gap(model, paths) <= 1e-8


def test_init_never_overwrites_a_deployment(tmp_path):
    assert run_command("init", tmp_path, "--replica", "a.invalid").returncode == 0
    contents = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    assert run_command("init", tmp_path, "--replica", "b.invalid").returncode == 2
    assert {path: path.read_bytes() for path in contents} == contents


def test_replica_replace_changes_only_that_replica(tmp_path):
    run_command("init", tmp_path, "--replica", "a.invalid", "--replica", "b.invalid", "--replica", "c.invalid")
    path, certificate_path = tmp_path / "deployment.toml", tmp_path / "credentials/replicas/replica-1/tls.crt"
    path.write_text(text := "# A comment.\n" + path.read_text())
    certificate = certificate_path.read_text()
    arguments = ["replica", "replace", "--config", path, "--name", "replica-1", "--address"]

    assert run_command(*arguments, "a.invalid").returncode == 2
    assert (path.read_text(), certificate_path.read_text()) == (text, certificate)

    assert run_command(*arguments, "d.invalid").returncode == 0
    move = '\n[[moves]]\nname = "replica-1"\nformer_url = "https://b.invalid:7400"\n'
    assert path.read_text() == text.replace("b.invalid", "d.invalid") + move
    assert [replica.move_count for replica in load_config(path).get_consensus_config().replicas] == [0, 1, 0]
    assert load_config(path).get_coordinator("replica-1").etcd_peer_url == "https://d.invalid:7401"
    assert certificate_path.read_text() != certificate


def test_init_warns_unless_a_late_weighted_shard_can_be_counted(tmp_path):
    options = ["--replica", "localhost", "--shard", "a", "--weight", "w", "--max-shard-rows", 100]
    assert "until snapshots.max_shard_weight is set" in run_command("init", tmp_path / "first", *options).stderr
    result = run_command("init", tmp_path / "second", *options, "--max-shard-weight", 250)
    assert "warning" not in result.stderr
    assert load_config(tmp_path / "second/deployment.toml").snapshots.max_shard_weight == 250


def test_replica_replace_keeps_the_api_url_scheme(tmp_path):
    run_command("init", tmp_path, "--replica", "a.invalid", "--replica", "b.invalid", "--replica", "c.invalid")
    path = tmp_path / "deployment.toml"
    document = tomllib.loads(path.read_text().replace('\nurl = "https://', '\nurl = "http://'))
    document.setdefault("security", {})["tls"] = False
    path.write_text(tomli_w.dumps(document))
    result = run_command("replica", "replace", "--config", path, "--name", "replica-1", "--address", "d.invalid")
    assert result.returncode == 0, result.stderr
    replica = load_config(path).get_coordinator("replica-1")
    assert (replica.url, replica.etcd_peer_url) == ("http://d.invalid:7400", "https://d.invalid:7401")


def write_listen_settings(directory, settings):
    """Give all three replicas `settings`, and return the configuration's path."""
    run_command("init", directory, "--replica", "a.invalid", "--replica", "192.0.2.2", "--replica", "c.invalid")
    path = directory / "deployment.toml"
    path.write_text(path.read_text().replace("\netcd_peer_url =", f"\n{tomli_w.dumps(settings)}etcd_peer_url ="))
    return path


@pytest.mark.parametrize(
    ("key", "value", "address", "expected"),
    [
        ("etcd_listen_url", "https://0.0.0.0:7401", "d.invalid:7500", "https://0.0.0.0:7501"),
        ("etcd_listen_url", "https://[::]:7401", "192.0.2.4:7500", "https://[::]:7501"),
        ("etcd_listen_url", "https://192.0.2.2:7401", "d.invalid", "https://0.0.0.0:7401"),
        ("etcd_listen_url", "https://192.0.2.2:8401", "192.0.2.4", "https://192.0.2.4:8401"),
        ("etcd_listen_url", "https://198.51.100.2:7401", "192.0.2.2:7500", "https://198.51.100.2:7501"),
        ("etcd_listen_url", "https://127.0.0.1:8401", "d.invalid", "https://127.0.0.1:8401"),
        ("listen_host", "192.0.2.2", "192.0.2.4", "192.0.2.4"),
    ],
)
def test_replica_replace_derives_the_listen_address(tmp_path, key, value, address, expected):
    path = write_listen_settings(tmp_path, {key: value})
    result = run_command("replica", "replace", "--config", path, "--name", "replica-1", "--address", address)
    assert result.returncode == 0, result.stderr
    assert [getattr(item, key) for item in load_config(path).coordinators] == [value, expected, value]


@pytest.mark.parametrize(
    ("key", "value", "address", "expected"),
    [
        ("etcd_listen_url", "https://198.51.100.2:7401", "d.invalid", "https://198.51.100.4:7401"),
        ("etcd_listen_url", "https://0.0.0.0:8401", "192.0.2.2:7500", "https://0.0.0.0:8401"),
        ("listen_host", "198.51.100.2", "d.invalid", "198.51.100.4"),
    ],
)
def test_replica_replace_requires_a_listen_address_that_it_cannot_derive(tmp_path, key, value, address, expected):
    path, option = write_listen_settings(tmp_path, {key: value}), f"--{key.replace('_', '-')}"
    text = path.read_text()
    arguments = ["replica", "replace", "--config", path, "--name", "replica-1", "--address", address]
    result = run_command(*arguments)
    assert (result.returncode, path.read_text()) == (2, text) and f"pass {option}" in result.stderr
    assert run_command(*arguments, option, expected).returncode == 0
    assert [getattr(item, key) for item in load_config(path).coordinators] == [value, expected, value]
