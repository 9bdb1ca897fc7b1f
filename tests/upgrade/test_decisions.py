"""Each release's reverts, pauses and queued retrains hold after an upgrade. `write_decisions.py` describes them."""

import json

import pytest

from detnewton.errors import DetnewtonError
from tests.upgrade.stored_clusters import assert_is_optimal, audit_directory, fetch_json, read_responses

RELEASES = ["decisions_0_1", "decisions_0_2", "decisions_0_3", "decisions_0_4"]
REPLACED_REQUESTS = [("overridden", "hour-3"), ("promoted", "hour-2"), ("rollback", "hour-2")]


def fetch_published(cluster, model_name="default"):
    return fetch_json(cluster, f"/v1/models/published?model={model_name}")


def wait_for_publication(client, retrain_id):
    status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.state == "published", status.reason
    return client.get_model(status.version)


def assert_request_changes_nothing(cluster, model_name, snapshot):
    expected = fetch_published(cluster, model_name)
    try:
        cluster.client.wait_for_retrain(cluster.client.submit_retrain(snapshot, model=model_name), timeout_seconds=120)
    except DetnewtonError as error:
        assert "--allow-older" in str(error)
    assert fetch_published(cluster, model_name) == expected


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("name", ["replicas-1", "replicas-3", "backup"])
def test_decisions_and_queue_survive_the_upgrade(release, name, extract_fixture, upgrade_cluster):
    data_directory, late_directory, directory = map(extract_fixture, ("data", "late", name))
    ids, responses = json.loads((directory / "ids.json").read_text()), read_responses(directory)
    has_queue, has_named_models = name != "backup", release != "decisions_0_1"
    # No backup has the queue, and only those of release 0.4.0 have the schedule.
    has_pause = has_queue or release == "decisions_0_4"
    stored_count = audit_directory(directory / ("state" if has_queue else "backup"))["version_count"]
    for snapshot in ("hour-2", "hour-5") if has_pause else ("hour-2",):
        (data_directory / snapshot / "_READY").touch()
    cluster = upgrade_cluster(directory)
    client = cluster.client

    for stored in responses["/v1/retrains"]["retrains"]:
        if stored["state"] in ("published", "rejected") or (stored["state"] == "failed" and has_queue):
            status = client.get_retrain(stored["id"])
            assert (status.snapshot, status.state) == (stored["snapshot"], stored["state"])
            assert (status.version, status.reason) == (stored["version"], stored["reason"])
    if has_queue:
        assert client.get_retrain(ids["alias"]).id == client.get_retrain(ids["reverted"]).id
        assert client.get_retrain(ids["waiting"]).state == "pending"
        assert client.submit_retrain("hour-6", l2=0.002) == client.get_retrain(ids["waiting"]).id
        for role in ("unfinished", "queued") if has_named_models else ():
            assert_is_optimal(wait_for_publication(client, ids[role]), data_directory, "hour-5")

    for model_name, snapshot in [("default", "hour-2"), *(REPLACED_REQUESTS if has_named_models else ())]:
        assert_request_changes_nothing(cluster, model_name, snapshot)
        with pytest.raises(DetnewtonError, match="--allow-older"):
            client.submit_retrain(snapshot, model=model_name, l2=0.003)
    assert client.get_model().coefficients == responses["/v1/models/published"]["coefficients"]
    assert client.get_schedule().settings.enabled is not has_pause

    reverted_version = client.get_model().version
    client.reset_schedule()
    (data_directory / "hour-5/_READY").touch()
    assert_is_optimal(client.wait_for_model(reverted_version, timeout_seconds=120), data_directory, "hour-5")
    if has_queue:
        (late_directory / "hour-6").rename(data_directory / "hour-6")
        assert wait_for_publication(client, ids["waiting"]).l2 == 0.002
        assert_is_optimal(client.get_model(), data_directory, "hour-6")
    last_version = client.get_model().version
    cluster.stop()
    assert audit_directory(cluster.state_directory)["version_count"] >= last_version > stored_count


@pytest.mark.parametrize("release", RELEASES)
def test_old_ids_accept_an_override_and_a_cancellation_after_a_restart(extract_fixture, upgrade_cluster):
    _, directory = extract_fixture("data"), extract_fixture("replicas-1")
    ids = json.loads((directory / "ids.json").read_text())
    upgrade_cluster(directory).stop()
    client = upgrade_cluster(directory).client
    assert not client.get_schedule().settings.enabled
    assert client.override_gate(ids["rejected"]).snapshot == client.get_model().snapshot == "hour-4"
    assert client.get_retrain(ids["rejected"]).state == "published"
    assert client.cancel_retrain(ids["waiting"]).reason == "cancelled by an operator"


@pytest.mark.parametrize(
    ("release", "name"),
    [*((release, "replicas-1") for release in RELEASES[1:]), *((release, "backup") for release in RELEASES[2:])],
)
def test_window_skips_another_sampling_rate_and_a_rejected_snapshot(name, extract_fixture, upgrade_cluster):
    extract_fixture("data")
    client = upgrade_cluster(extract_fixture(name)).client
    retrain_id = client.submit_retrain("hour-3", model="sampled", window=3, negative_sampling_rate=0.8)
    assert wait_for_publication(client, retrain_id).older_snapshots == ["hour-2"]
    assert "negative_sampling_rate = 0.9" in client.get_retrain(retrain_id).skipped_snapshots["hour-1"]
    assert "hour-4" not in wait_for_publication(client, client.submit_retrain("hour-5", window=2)).older_snapshots
