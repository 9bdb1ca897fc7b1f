"""The catalogs, registrations and recurring names of release 0.5.1. `write_release_0_5_1.py` describes the archives."""

import contextlib
import shutil
from functools import partial

import numpy as np
import pyarrow.parquet as pq
import pytest

from detnewton import Client, Model
from detnewton.cluster.ports import HOST, PortReservations
from testing.deployment import run_node
from testing.waiting import wait_until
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

FINGERPRINT_KINDS = ("shard", "sampled", "sequential", "paged")


@pytest.fixture
def release():
    return "release_0_5_1"


@pytest.fixture
def directory(extract_fixture):
    return extract_fixture("snapshots")


@pytest.fixture(params=["state", "backup"])
def cluster(request, release, directory, start_cluster):
    """This release, on the state directory of `snapshots` or on its restored backup."""
    state_directory = directory / ("state" if request.param == "state" else "restored")
    with contextlib.ExitStack() as stack:
        if request.param == "state":
            stack.enter_context(reserve_ports(state_directory, 1, release))
        else:
            restore_backup(directory, state_directory)
        options = read_options(directory)
        yield start_cluster(directory / "data", *options, replica_count=1, state_directory=state_directory)


def wait_for_model(client, retrain_id):
    status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.state == "published", status.reason
    return client.get_model(status.version)


def has_schedule_remedy(client, model_name):
    problems = client.get_status().problems
    return any(item.model == model_name and "manifest --write --time" in item.cause for item in problems)


def test_model_of_each_fingerprint_kind_trains_its_next_snapshot(directory, cluster):
    for kind in FINGERPRINT_KINDS:
        assert fetch_json(cluster, f"/v1/models/published?model={kind}")["snapshot"] == f"{kind}-3"
        model = wait_for_model(cluster.client, cluster.client.submit_retrain(f"{kind}-6", model=kind))
        assert_is_optimal(model, directory / "data", f"{kind}-6")
    cluster.stop()
    assert audit_directory(cluster.state_directory)["version_count"] >= model.version


def test_id_model_of_format_6_keeps_its_probabilities_and_trains_its_next_snapshot(directory, cluster):
    table = pq.read_table(directory / "data/paged-6/small.parquet")
    served_model = cluster.client.get_model(fetch_json(cluster, "/v1/models/published?model=typed_ids")["version"])
    for model in (served_model, Model.load(directory / "typed_ids.json")):
        assert model.format_version == 6
        np.testing.assert_allclose(model.predict_proba(table), np.load(directory / "typed_ids.npy"), rtol=1e-12)
    model = wait_for_model(cluster.client, cluster.client.submit_retrain("paged-6", model="typed_ids"))
    assert (model.snapshot, model.converged) == ("paged-6", True)


def test_models_of_recurring_names_stay_in_service_with_paused_schedules(directory, cluster):
    responses = read_responses(directory)
    for name, pattern in {"constant": "latest", "hourly": "hour-%H"}.items():
        path = f"/v1/models/published?model={name}"
        expected = {key: responses[path][key] for key in ("snapshot", "coefficients", "intercept")}
        assert_contains(fetch_json(cluster, path), expected, path)
        wait_until(partial(has_schedule_remedy, cluster.client, name))  # The first leader's term pauses it.
        schedule = fetch_json(cluster, f"/v1/schedule?model={name}")
        assert (schedule["settings"]["snapshot_pattern"], schedule["is_paused"]) == (pattern, True)


@pytest.mark.parametrize("path", ["snapshots/state", "snapshots/backup", "disks/deployment/state"])
def test_audit_replays_the_rounds(extract_fixture, tmp_path, path):
    extract_fixture(path.partition("/")[0])
    assert audit_directory(tmp_path / path)["replayed_count"] >= 9


def test_designated_workers_finish_their_retrain_and_train_the_next_hour(extract_fixture, tmp_path):
    directory = extract_fixture("disks")
    config_path, credential_directory = directory / "deployment/deployment.toml", directory / "deployment/credentials"
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(PortReservations()).reserve_free_port()
        config_path.write_text(config_path.read_text().replace(':9720"', f':{port}"'))
        stack.enter_context(run_node("coordinator", "--config", config_path, "--name", "replica-0"))
        for disk in (directory / "data").iterdir():
            shutil.copytree(disk, tmp_path / "all-shards", dirs_exist_ok=True)
            options = ["--name", disk.name, "--data-directory", disk]
            stack.enter_context(run_node("worker", "--config", config_path, *options))
        token = (credential_directory / "operator.token").read_text().strip()
        ca_file = str(credential_directory / "ca.crt")
        client = Client([f"https://{HOST}:{port}"], token, ca_file=ca_file, timeout_seconds=120)

        [unfinished_id] = [status.id for status in client.list_retrains() if status.snapshot == "hour-2"]
        assert_is_optimal(wait_for_model(client, unfinished_id), tmp_path / "all-shards", "hour-2")
        model = wait_for_model(client, client.submit_retrain("hour-3"))
        assert_is_optimal(model, tmp_path / "all-shards", "hour-3")
        [constant] = [status for status in client.get_status().models if status.name == "constant"]
        assert (constant.published_snapshot, constant.schedule.settings.snapshot_pattern) == ("latest", "latest")
        assert constant.schedule.is_paused and has_schedule_remedy(client, "constant")
    assert audit_directory(directory / "deployment/state")["version_count"] >= model.version
