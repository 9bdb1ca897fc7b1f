"""Stored requests that this release refuses. `write_release_0_5_requests.py` describes the fixtures."""

import tomllib

import pytest
import tomli_w

from detnewton.config.deployment import load_config
from detnewton.errors import InputError
from testing.commands import run_command
from testing.http import send_request
from tests.upgrade.stored_clusters import audit_directory, restore_backup

CONDITION = "ts >= TIMESTAMP '2027-03-01T07-05'"


@pytest.fixture
def release():
    return "release_0_5"


def test_condition_that_this_release_refuses_fails_only_its_unfinished_retrain(
    extract_fixture, start_cluster, tmp_path
):
    directory = extract_fixture("requests")
    assert audit_directory(directory / "backup")["replayed_count"] > 0
    restore_backup(directory, tmp_path / "state")
    cluster = start_cluster(directory / "data", "--workers=1", replica_count=1)
    client = cluster.client
    statuses = {status.model: status for status in client.list_retrains()}
    assert (statuses["finished"].state, statuses["finished"].settings.where) == ("published", CONDITION)
    assert client.get_model(statuses["finished"].version).where == CONDITION
    assert (statuses["waiting"].state, statuses["waiting"].is_input_error) == ("failed", True)
    assert f"where {CONDITION!r} is invalid" in statuses["waiting"].reason

    body = {"snapshot": "latest", "model": "new", "where": CONDITION}
    code, _, text = send_request(f"{cluster.urls[0]}/v1/retrains", cluster.operator_token, "POST", body)
    assert code == 400 and "is invalid" in str(text)
    retrain_id = client.submit_retrain("latest", model="new", features=["x"], where="ts >= TIMESTAMP '2027/03/01'")
    assert client.wait_for_retrain(retrain_id, timeout_seconds=120).state == "published"


def test_option_with_an_invalid_condition_is_refused(tmp_path):
    result = run_command("init", tmp_path / "deployment", "--replica=127.0.0.1:7400", "--where", CONDITION)
    assert result.returncode == 2 and "is invalid: expected a date" in result.stderr, result.stderr


@pytest.mark.parametrize("table", [{"training": {"where": CONDITION}}, {"models": {"a": {"training": {"where": "("}}}}])
def test_configuration_with_an_invalid_condition_is_refused(extract_fixture, table):
    path = extract_fixture("deployment") / "deployment.toml"
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | table))
    with pytest.raises(InputError, match=r"invalid configuration .* where .* is invalid"):
        load_config(path)
