"""The labels that a state of release 0.5.0 shows stay reserved."""

import pytest

from detnewton import Client


@pytest.mark.parametrize("release", ["release_0_5"])
@pytest.mark.parametrize("name", ["replicas-1", "backup"])
def test_labels_of_stored_and_deleted_models_stay_reserved(name, extract_fixture, upgrade_cluster):
    extract_fixture("data")
    cluster = upgrade_cluster(extract_fixture(name))
    client = Client(cluster.urls, cluster.operator_token, model="new")
    status = client.wait_for_retrain(client.submit_retrain("hour-1", features=["*"]), timeout_seconds=120)
    assert {"converted", "viewed"} <= set(status.settings.reserved_columns)
