"""A retrain id of release 0.3.0 depends on the other models, so it cannot be recomputed. No revert relies on that.

`write_reserved_columns.py` describes the archives. The backup has no record of any retrain's settings.
"""

import json
import os
import shutil

import pytest

from detnewton.client import Client
from detnewton.errors import DetnewtonError
from testing.commands import run_successfully

SALES_MODEL = '--set=models.sales={training={label="sale"}}'
VIEWS_MODEL = '--set=models.views={training={label="view"}}'

for_each_source = pytest.mark.parametrize("name", ["replicas-1", "backup"])


@pytest.fixture
def release():
    return "reserved_columns_0_3"


@pytest.fixture(autouse=True)
def data_directory(extract_fixture):
    """`hour-3` is moved out of it, so that the stored request for it keeps waiting."""
    directory = extract_fixture("data")
    (directory / "hour-3").rename(directory.parent / "hour-3")
    return directory


def read_ids(directory):
    return json.loads((directory / "ids.json").read_text())


def rewrite_manifest(snapshot_directory):
    (snapshot_directory / "_manifest.json").unlink(missing_ok=True)
    run_successfully("manifest", snapshot_directory, "--write")


def assert_request_keeps_the_revert(client, snapshot, **settings):
    try:
        client.wait_for_retrain(client.submit_retrain(snapshot, **settings), timeout_seconds=120)
    except DetnewtonError as error:
        assert "--allow-older" in str(error)
    assert client.get_model().snapshot == "hour-1"
    assert client.get_model("latest").version == client.get_model().version


@for_each_source
@pytest.mark.parametrize("options", [[SALES_MODEL], []], ids=["same_models", "model_removed"])
def test_repeated_request_does_not_undo_the_revert(name, options, data_directory, extract_fixture, upgrade_cluster):
    client = upgrade_cluster(extract_fixture(name), *options).client
    assert_request_keeps_the_revert(client, "hour-2", window=2)
    rewrite_manifest(data_directory / "hour-2")
    assert_request_keeps_the_revert(client, "hour-2", window=2)
    shutil.rmtree(data_directory / "hour-1")
    assert_request_keeps_the_revert(client, "hour-2", window=2)


@for_each_source
def test_due_retrain_does_not_undo_the_revert(name, data_directory, extract_fixture, upgrade_cluster):
    shutil.rmtree(data_directory / "hour-1")
    options = ["--set=training.window=2", "--set=schedule.enabled=true", "--set=schedule.interval_seconds=0.2"]
    options.append("--set=models.other={schedule={enabled=true, interval_seconds=0.2}}")
    cluster = upgrade_cluster(extract_fixture(name), *options)
    # `default` has priority, so its retrain of `hour-2` would have started before that of `other` has finished.
    other_client = Client(cluster.urls, cluster.reader_token, model="other")
    assert other_client.wait_for_model(0, timeout_seconds=120).snapshot == "hour-2"
    assert cluster.client.get_model("latest").snapshot == "hour-1"


def test_retrain_that_spans_the_upgrade_is_not_repeated(data_directory, extract_fixture, upgrade_cluster):
    client = upgrade_cluster(directory := extract_fixture("replicas-1"), SALES_MODEL).client
    (data_directory.parent / "hour-3").rename(data_directory / "hour-3")
    status = client.wait_for_retrain(read_ids(directory)["waiting"], timeout_seconds=120)
    assert status.state == "published" and "sale" not in client.get_model().feature_names
    client.revert_model(next(item.version for item in client.list_retrains() if item.snapshot == "hour-1"))
    rewrite_manifest(data_directory / "hour-3")
    assert client.submit_retrain("hour-3") == status.id
    assert_request_keeps_the_revert(client, "hour-3")


def test_reverted_rerun_is_not_repeated(data_directory, extract_fixture, upgrade_cluster):
    client = upgrade_cluster(directory := extract_fixture("replicas-1"), SALES_MODEL, VIEWS_MODEL).client
    reverted_version, retrain_id = (
        client.get_model().version,
        client.submit_retrain("hour-2", window=2, allow_older=True),
    )
    assert retrain_id == client.get_retrain(read_ids(directory)["reverted"]).id
    assert client.wait_for_model(reverted_version, timeout_seconds=120).snapshot == "hour-2"
    client.revert_model(reverted_version)
    assert_request_keeps_the_revert(upgrade_cluster(directory).client, "hour-2", window=2)


@for_each_source
def test_every_correction_of_a_reverted_snapshot_needs_allow_older(
    name, data_directory, extract_fixture, upgrade_cluster
):
    client = upgrade_cluster(directory := extract_fixture(name)).client
    reverted_version = client.get_model().version
    rewrite_manifest(data_directory / "hour-2")
    for version in (reverted_version, client.get_retrain(read_ids(directory)["reverted"]).version):
        for settings in ({}, {"reserved_columns": ["sale", "view"]}, {"exclude": ["sale"]}):
            client.revert_model(version)
            os.utime(data_directory / "hour-2/small.parquet")
            with pytest.raises(DetnewtonError, match=r"operator's last revert.*--allow-older") as refusal:
                client.submit_retrain("hour-2", window=2, **settings)
            assert "has been replaced" not in str(refusal.value)
            retrain_id = client.submit_retrain("hour-2", window=2, allow_older=True, **settings)
            assert client.wait_for_retrain(retrain_id, timeout_seconds=120).version == client.get_model().version
