"""Retrains whose columns, settings or window differ from those of earlier ones."""

import shutil

import numpy as np
import pytest
from scipy.special import expit

from detnewton.errors import DetnewtonError
from testing.retrains import publish_retrain
from testing.shards import write_columns
from tests.nodes.coordinator.plain_http import read_revision, send_write


@pytest.fixture
def write_hour(tmp_path):
    def write_hour(hour, seed=0, has_extra=False, has_prior_copy=False, strength=1.0):
        generator, directory = np.random.default_rng((hour, seed)), tmp_path / "data" / f"hour-{hour}"
        columns = {name: generator.normal(size=20_000) for name in ["a", "b", "prior"] + ["extra"] * has_extra}
        columns |= {"a_copy": columns["a"], "slot": generator.integers(3, size=20_000)}
        columns |= {"prior_copy": columns["prior"]} if has_prior_copy else {}
        margins = strength * (columns["a"] + columns["b"]) + columns["prior"] + 2 * (columns["slot"] == 1) - 3
        write_columns(directory / "shard-0.parquet", columns | {"label": generator.random(20_000) < expit(margins)})
        (directory / "_SUCCESS").touch()

    return write_hour


@pytest.fixture
def cluster(start_cluster, tmp_path, write_hour):
    for hour in range(3):
        write_hour(hour)
    return start_cluster(tmp_path / "data", "--workers=1", replica_count=1)


def test_gate_weighs_the_inputs_that_settings_drop_against_those_that_they_add(cluster):
    client, settings = cluster.client, {"exclude": ["a_copy"], "categorical": ["slot"], "offset": "prior"}
    publish_retrain(client, "hour-0", **settings)
    for cause, changed in {
        "omit its column 'b'": settings | {"reserved_columns": ["b"]},
        "its column 'slot' has become numeric": {"exclude": ["a_copy"], "offset": "prior"},
        "omit its column 'prior'": {"exclude": ["a_copy", "prior"], "categorical": ["slot"]},
    }.items():
        status = client.wait_for_retrain(client.submit_retrain("hour-1", **changed), timeout_seconds=60)
        assert status.state == "rejected" and cause in status.reason
    publish_retrain(client, "hour-1", **settings | {"exclude": ["a"]})


@pytest.mark.parametrize("sampling_rate", [1.0, 0.1])
def test_gate_rejects_an_added_offset_that_is_noise(cluster, write_hour, sampling_rate):
    write_hour(1, has_extra=True)
    client, settings = cluster.client, {"features": ["a", "b", "prior"], "negative_sampling_rate": sampling_rate}
    publish_retrain(client, "hour-0", **settings)
    status = client.wait_for_retrain(client.submit_retrain("hour-1", offset="extra", **settings), timeout_seconds=60)
    assert status.state == "rejected" and "expected log-loss" in status.reason


@pytest.mark.parametrize(
    ("served_features", "offset"),
    [(["a", "b"], "prior"), (["a", "b", "prior"], "prior"), (["a", "b", "prior"], "prior_copy")],
)
def test_gate_publishes_an_offset_that_adds_or_replaces_a_feature(cluster, write_hour, served_features, offset):
    write_hour(1, has_prior_copy=True)
    publish_retrain(cluster.client, "hour-0", features=served_features)
    publish_retrain(cluster.client, "hour-1", features=["a", "b"], offset=offset)


def test_gate_rejects_an_offset_that_does_not_replace_the_dropped_feature(cluster):
    client = cluster.client
    publish_retrain(client, "hour-0", features=["a", "b", "prior"])
    status = client.wait_for_retrain(
        client.submit_retrain("hour-1", features=["a"], offset="prior"), timeout_seconds=60
    )
    assert status.state == "rejected" and "omit its column 'b'" in status.reason


def test_gate_rejects_a_dropped_offset_in_a_more_predictable_hour(cluster, write_hour):
    write_hour(1, strength=1.4)
    client = cluster.client
    publish_retrain(client, "hour-0", features=["a", "b"], offset="prior")
    status = client.wait_for_retrain(client.submit_retrain("hour-1", features=["a", "b"]), timeout_seconds=60)
    assert status.state == "rejected" and "omit its column 'prior'" in status.reason


def test_gate_publishes_a_dropped_noise_column_in_a_less_predictable_hour(cluster, write_hour):
    write_hour(0, has_extra=True, strength=1.4)
    publish_retrain(cluster.client, "hour-0", features=["a", "b", "prior", "extra"])
    publish_retrain(cluster.client, "hour-1", features=["a", "b", "prior"])


def test_gate_publishes_a_renamed_offset_in_a_less_predictable_hour(cluster, write_hour):
    write_hour(0, strength=1.4)
    write_hour(1, has_prior_copy=True)
    publish_retrain(cluster.client, "hour-0", features=["a", "b"], offset="prior")
    publish_retrain(cluster.client, "hour-1", features=["a", "b"], offset="prior_copy")


def test_gate_publishes_a_replaced_column_in_a_less_predictable_hour(cluster, write_hour):
    write_hour(0, strength=1.4)
    publish_retrain(cluster.client, "hour-0", features=["a", "b"])
    publish_retrain(cluster.client, "hour-1", features=["a_copy", "b"])


def test_gate_publishes_a_replaced_column_that_has_weakened_more_than_the_others(cluster, write_hour):
    write_hour(0, strength=1.4)
    publish_retrain(cluster.client, "hour-0", features=["a", "b", "prior"])
    publish_retrain(cluster.client, "hour-1", features=["a_copy", "b", "prior"])


def test_repeated_request_with_a_shorter_window_keeps_a_revert_without_allow_older(cluster, write_hour, tmp_path):
    client = cluster.client
    older, newer = (publish_retrain(client, f"hour-{hour}", window=3) for hour in (1, 2))
    assert send_write(cluster, f"models/revert?revision={read_revision(cluster)}", {"version": older.version})[0] == 200
    shutil.rmtree(tmp_path / "data/hour-0")
    assert publish_retrain(client, "hour-2", window=3).version == newer.version
    write_hour(1, seed=1)
    with pytest.raises(DetnewtonError, match="--allow-older"):
        client.submit_retrain("hour-2", window=3)
    assert client.get_model().snapshot == "hour-1"
    corrected = publish_retrain(client, "hour-2", window=3, allow_older=True)
    assert corrected.id == newer.id and corrected.version > newer.version


def test_hours_that_lacked_a_withdrawn_feature_return_to_the_window(cluster, write_hour):
    write_hour(2, has_extra=True)
    write_hour(3)
    assert set(publish_retrain(cluster.client, "hour-2", window=4).skipped_snapshots) == {"hour-0", "hour-1"}
    assert publish_retrain(cluster.client, "hour-3", window=4).skipped_snapshots == {}


def test_new_model_uses_the_sampling_rates_of_another_unless_they_disagree(cluster):
    client = cluster.client
    for hour, rate in enumerate([0.5, 0.4, 0.4]):
        publish_retrain(client, f"hour-{hour}", negative_sampling_rate=rate, gate=False)
    status = publish_retrain(client, "hour-2", model="second", window=3, negative_sampling_rate=0.4)
    assert list(status.skipped_snapshots) == ["hour-0"]
    assert publish_retrain(client, "hour-2", model="unsampled", window=3).skipped_snapshots == {}


def test_schedule_is_refused_while_a_first_retrain_of_another_label_waits(cluster):
    cluster.client.submit_retrain("hour-9", model="sales", label="sale")
    path = f"schedule?model=sales&revision={read_revision(cluster)}"
    assert send_write(cluster, path, {"enabled": True}, "PUT")[0] == 409
