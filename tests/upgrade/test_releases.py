"""What each release stored is read, audited, restored and retrained on, through the commands and the HTTP API only.

The scripts `write_release_*.py` describe the archives.
"""

import contextlib
import json
import re
from itertools import product
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.formats.codec import read_format_version
from detnewton.storage.log.offline import iterate_chain, open_indexes, read_blob
from testing.commands import run_successfully
from testing.deployment import bootstrap_deployment, run_node
from testing.http import send_request
from testing.reference import Dataset, compute_gap, read_dataset
from tests.upgrade.stored_clusters import (
    assert_contains,
    assert_is_optimal,
    audit_directory,
    fetch_json,
    read_options,
    read_responses,
    reserve_ports,
    restore_backup,
)

MODEL_PATH = Path(__file__).parent / "release_0_1/model.json"
FORMAT_VERSIONS = {
    "release_0_1": 1,
    "release_0_2": 2,
    "release_0_3": 3,
    "release_0_4": 4,
    "release_0_5": 5,
    "release_0_5_1": 5,
}
RELEASES = list(FORMAT_VERSIONS)
RETRAIN_KEYS = ("snapshot", "state", "reason", "round_count", "rounds", "version", "gate", "submitted_at")

for_each_release = pytest.mark.parametrize("release", RELEASES)
since_release_0_2 = pytest.mark.parametrize("release", RELEASES[1:])
since_release_0_3 = pytest.mark.parametrize("release", RELEASES[2:])


def is_superseded_follow_up(status, partial_status):
    is_superseded = status["reason"] == "the partial model that it would replace is no longer in service"
    return is_superseded and (partial_status["snapshot"], partial_status["state"]) == (status["snapshot"], "published")


def assert_versions_are_served(cluster, responses):
    for path in filter(re.compile(r"/v1/(models|rounds)/\d+").fullmatch, responses):
        assert_contains(fetch_json(cluster, path), responses[path], path)
    version_count = responses["/v1/models/latest"]["version"]
    listing = fetch_json(cluster, f"/v1/models?limit=100&before={version_count + 1}")
    assert_contains(listing, responses["/v1/models?limit=100"], "the version list")


@for_each_release
@pytest.mark.parametrize(("name", "replica_count"), [("replicas-1", 1), ("replicas-3", 3), ("backup", 1)])
def test_audit_replays_every_round(extract_fixture, name, replica_count):
    directory = extract_fixture(name)
    responses = read_responses(directory)
    rounds = [body for path, body in responses.items() if path.startswith("/v1/rounds/")]
    assert {(body["kind"], body["uses_reference"]) for body in rounds} >= {("pooled", False), ("determinantal", True)}
    assert any(body["coverage"] < 1 for body in rounds)
    assert replica_count == 1 or any(body["absent_shards"] for body in rounds)
    if name == "backup":  # It omits the long vectors, which the replay of an id model's round needs.
        id_retrains = {item["id"] for item in responses["/v1/retrains"]["retrains"] if item.get("model") == "ids"}
        rounds = [body for body in rounds if body["retrain_id"] not in id_retrains]
    expected = {
        "replica_count": replica_count,
        "version_count": responses["/v1/models/latest"]["version"],
        "replayed_count": len(rounds),
    }
    assert_contains(audit_directory(directory / ("backup" if name == "backup" else "state")), expected, "the report")


def test_audit_replays_every_curvature(extract_fixture):
    report = audit_directory(extract_fixture("baselines"))
    assert report["replayed_count"] == report["version_count"] > 30


@pytest.fixture(params=[1, 3])
def stored_cluster(request, release, extract_fixture):
    """Yield a replica count and the directory of such a cluster."""
    directory = extract_fixture(f"replicas-{request.param}")
    with reserve_ports(directory / "state", request.param, release):
        yield request.param, directory


@for_each_release
def test_cluster_continues_from_a_state_directory(release, extract_fixture, stored_cluster, start_cluster):
    data_directory, (replica_count, directory) = extract_fixture("data"), stored_cluster
    responses, state_directory = read_responses(directory), directory / "state"
    unfinished, *finished = responses["/v1/retrains"]["retrains"]
    assert unfinished["state"] == "delayed" and {status["state"] for status in finished} >= {"published", "rejected"}
    cluster = start_cluster(
        data_directory, *read_options(directory), replica_count=replica_count, state_directory=state_directory
    )
    assert_versions_are_served(cluster, responses)
    for path in (path for path in responses if "?model=" in path):
        assert_contains(fetch_json(cluster, path), responses[path], path)
    for status in finished:
        path = f"/v1/retrains/{status['id']}"
        # A follow-up that was superseded leaves its retrain as it was.
        expected = next((other for other in finished if is_superseded_follow_up(status, other)), status)
        assert_contains(fetch_json(cluster, path), {key: expected[key] for key in (*RETRAIN_KEYS, "settings")}, path)
    assert_contains(fetch_json(cluster, "/v1/schedule")["settings"], responses["/v1/schedule"]["settings"], "schedule")

    status = cluster.client.wait_for_retrain(unfinished["id"], timeout_seconds=120)
    assert status.state == "published", status.reason
    assert status.version > responses["/v1/models/latest"]["version"]
    assert_is_optimal(cluster.client.get_model(), data_directory, "hour-5")
    # It has restarted, because an older checkpoint has only an approximation of the model in service.
    assert status.rounds[0].version > responses["/v1/models/latest"]["version"]

    (data_directory / "hour-6" / responses["/v1/schedule"]["settings"]["marker"]).touch()
    assert_is_optimal(cluster.client.wait_for_model(status.version, timeout_seconds=120), data_directory, "hour-6")

    published = [status for status in finished if status["state"] == "published"]
    first_version = min(status["version"] for status in published if status.get("model", "default") == "default")
    first_model = responses[f"/v1/models/{first_version}"]
    reverted = cluster.client.revert_model(first_model["version"])
    assert reverted.coefficients == first_model["coefficients"]
    cluster.stop()
    report = audit_directory(state_directory)
    assert (report["version_count"], report["expired_count"]) == (reverted.version, 0)
    indexes = open_indexes(state_directory)
    # Release 0.5.1 refuses a `cluster_version` above 2, and earlier ones support less.
    assert max(index.state.head.cluster_version for index in indexes) > 2
    for encoded in iterate_chain(indexes):
        entry, stored_version = encoded.entry, json.loads(encoded.data)["format_version"]
        is_new = entry.version > max(responses[path]["version"] for path in responses if "/v1/rounds/" in path)
        digests = [entry.record_digest, entry.checkpoint.digest] if entry.record_digest else []
        assert stored_version == (5 if is_new else FORMAT_VERSIONS[release]), entry.version
        for digest in digests:
            blob_version = read_format_version(read_blob(indexes, entry.version, digest))
            assert blob_version == (5 if is_new else FORMAT_VERSIONS[release]), entry.version


@since_release_0_3
def test_retrain_ids_and_paused_schedule_continue(release, extract_fixture, stored_cluster, start_cluster):
    data_directory, (replica_count, directory) = extract_fixture("data"), stored_cluster
    assert (data_directory / "hour-6/shard-0.parquet").stat().st_size > 4 * 2**20
    manifest = json.loads((data_directory / "hour-6/_manifest.json").read_text())
    assert manifest["format_version"] == {"release_0_3": 2, "release_0_4": 3}.get(release, 4)
    statuses = read_responses(directory)["/v1/retrains"]["retrains"]
    ids = {(status["model"], status["snapshot"]): status["id"] for status in statuses if status["state"] != "candidate"}
    cluster = start_cluster(
        data_directory, *read_options(directory), replica_count=replica_count, state_directory=directory / "state"
    )
    client = cluster.client
    assert fetch_json(cluster, "/v1/schedule?model=lasso")["settings"]["enabled"] is False
    ids = {key: client.get_retrain(old_id).id for key, old_id in ids.items()}
    assert client.submit_retrain("hour-1", model="conversion", label="converted") == ids["conversion", "hour-1"]
    for name, snapshot in [("lasso", "hour-2"), ("windowed", "hour-2"), ("encoded", "hour-2"), ("default", "hour-5")]:
        assert client.submit_retrain(snapshot, model=name) == ids[name, snapshot], name

    status = client.wait_for_retrain(client.submit_retrain("hour-6", model="lasso"), timeout_seconds=120)
    assert status.state == "published" and status.gate.overall.current, status.reason
    assert 0 < np.count_nonzero(client.get_model(status.version).coefficients) < 3


@for_each_release
def test_restored_backup_is_served_and_retrained_on(release, extract_fixture, start_cluster, tmp_path):
    data_directory, directory = extract_fixture("data"), extract_fixture("backup")
    responses = read_responses(directory)
    restore_backup(directory, tmp_path / "state")
    cluster = start_cluster(data_directory, *read_options(directory), replica_count=1)
    assert_versions_are_served(cluster, responses)
    paths = [path for path in responses if path.startswith("/v1/models/published")]
    for version, path in enumerate(sorted(paths, key=lambda path: responses[path]["version"]), 101):
        # Since 0.5.0 a backup has the queue, whose retrain of `default` replaces the copy.
        is_replaced = FORMAT_VERSIONS[release] >= 5 and "?model=" not in path
        model = fetch_json(cluster, f"/v1/models/{version}" if is_replaced else path)
        assert_contains(model, responses[path] | {"version": version}, path)

    status = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-6"), timeout_seconds=120)
    assert status.state == "published", status.reason
    assert_is_optimal(cluster.client.get_model(), data_directory, "hour-6")
    cluster.stop()
    assert audit_directory(tmp_path / "state")["version_count"] >= status.version > 101


@since_release_0_2
def test_named_models_and_candidate_continue_from_a_backup(extract_fixture, start_cluster, tmp_path):
    data_directory, directory = extract_fixture("data"), extract_fixture("backup")
    responses = read_responses(directory)
    restore_backup(directory, tmp_path / "state")
    cluster = start_cluster(data_directory, *read_options(directory), replica_count=1)
    client = cluster.client

    def train_model(snapshot, name):
        status = client.wait_for_retrain(client.submit_retrain(snapshot, model=name), timeout_seconds=120)
        assert status.state == "published" and status.gate.overall.current, status.reason
        return client.get_model(status.version)

    [candidate] = [status for status in responses["/v1/retrains"]["retrains"] if status["state"] == "candidate"]
    promoted = client.promote_candidate(candidate["version"])
    assert promoted.coefficients == responses[f"/v1/models/{candidate['version']}"]["coefficients"]

    windowed = train_model("hour-6", "windowed")
    rows = read_dataset(sorted(data_directory.glob("hour-[56]/*.parquet")), windowed.feature_names)
    dataset = Dataset(rows.features, rows.labels, np.repeat([0.5, 1], len(rows.labels) // 2))
    assert compute_gap(dataset, windowed.l2, windowed.coefficients, windowed.intercept) <= 1e-8

    encoded = train_model("hour-6", "encoded")
    assert set(encoded.feature_names) == set(responses["/v1/models/published?model=encoded"]["feature_names"])
    cluster.stop()
    assert audit_directory(tmp_path / "state")["version_count"] >= encoded.version


@pytest.mark.parametrize("release", RELEASES[4:])
@pytest.mark.parametrize("name", ["replicas-1", "replicas-3", "backup"])
def test_id_model_and_deleted_model_continue(name, extract_fixture, upgrade_cluster):
    data_directory, directory = extract_fixture("data"), extract_fixture(name)
    table = pq.read_table(data_directory / "hour-6/small.parquet")
    expected = np.load(extract_fixture("models") / "ids.npy")
    cluster = upgrade_cluster(directory)
    client = cluster.client

    version = fetch_json(cluster, "/v1/models/published?model=ids")["version"]
    # `expected` is of the cluster with one replica. The other one has converged to the same optimum.
    np.testing.assert_allclose(client.get_model(version).predict_proba(table), expected, atol=0.01)
    assert send_request(f"{cluster.urls[0]}/v1/models/published?model=deleted", cluster.reader_token)[0] == 404

    retrain_id = client.submit_retrain("hour-6", model="reserved", features=["position", "*ed"])
    status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.state == "failed" and "*ed" in status.reason, status
    status = client.wait_for_retrain(client.submit_retrain("hour-6", model="ids"), timeout_seconds=120)
    assert status.state == "published", status.reason


def test_deployment_retrains_from_a_manifest_and_a_model_file(extract_fixture):
    data_directory, directory = extract_fixture("data"), extract_fixture("deployment")
    assert (data_directory / "hour-6/_manifest.json").exists()
    config_path, credential_directory = directory / "deployment.toml", directory / "credentials"
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(PortReservations())
        replica_port, relay_port = ports.reserve_free_port(), ports.reserve_free_port()
        text = config_path.read_text().replace(':7400"', f':{replica_port}"').replace("= 7410", f"= {relay_port}")
        config_path.write_text(re.sub(r'(?m)^root = ".*"', f'root = "{data_directory}"', text))
        stack.enter_context(run_node("coordinator", "--config", config_path, "--name", "replica-0"))
        stack.enter_context(run_node("relay", "--config", config_path, "--name", "relay-0"))
        for path in (data_directory / "hour-6").glob("*.parquet"):
            site = ["--site", "eu"] if path.stem == "small" else []
            stack.enter_context(run_node("worker", "--config", config_path, "--name", path.stem, *site))
        bootstrap_deployment(config_path)
        connection = ["--url", f"https://{HOST}:{replica_port}", "--connect-timeout", 120]
        connection += ["--token-file", credential_directory / "operator.token"]
        connection += ["--ca-file", credential_directory / "ca.crt"]
        run_successfully(
            "retrain", "hour-6", "--wait", "--minimum-coverage", 1, "--warm-start", MODEL_PATH, *connection
        )
        model = Model.decode_json(run_successfully("model", "get", *connection))
    assert model.l2 == 1e-4
    assert_is_optimal(model, data_directory, "hour-6")


def test_model_file_gives_the_documented_probabilities(extract_fixture):
    table = pq.read_table(extract_fixture("data") / "hour-6/small.parquet")
    stored = json.loads(MODEL_PATH.read_text())
    features = np.column_stack([table[name].to_numpy() for name in stored["feature_names"]]).astype(float)
    expected = expit(features @ stored["coefficients"] + stored["intercept"])
    np.testing.assert_allclose(Model.load(MODEL_PATH).predict_proba(table), expected, rtol=1e-12)


@pytest.mark.parametrize(
    ("release", "name"),
    [
        *product(RELEASES[1:], ("default", "windowed", "encoded")),
        *product(RELEASES[2:], ("conversion", "lasso")),
        *product(RELEASES[4:], ("ids",)),
    ],
)
def test_model_file_gives_the_probabilities_of_its_release(extract_fixture, tmp_path, name):
    data_path, model_path = extract_fixture("data") / "hour-6/small.parquet", extract_fixture("models") / f"{name}.json"
    expected = np.load(model_path.with_suffix(".npy"))
    assert Model.load(model_path).format_version == json.loads(model_path.read_text())["format_version"]
    np.testing.assert_allclose(Model.load(model_path).predict_proba(pq.read_table(data_path)), expected, rtol=1e-12)
    run_successfully("predict", model_path, data_path, "--output", tmp_path / "scores.parquet")
    np.testing.assert_allclose(pq.read_table(tmp_path / "scores.parquet")["probability"], expected, rtol=1e-12)
