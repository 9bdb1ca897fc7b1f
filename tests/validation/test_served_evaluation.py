"""Each retrain reports the metrics of the model in service on its newest snapshot, and the replicas export them."""

from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from prometheus_client.parser import text_string_to_metric_families
from scipy.special import expit

from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from testing.deployment import run_deployment
from testing.http import send_request
from testing.known_issues import check_expectation, expect_known_issue
from testing.metrics import compute_expected_metrics
from testing.retrains import retrain_hour
from testing.shards import write_columns
from testing.tables import run_retrain
from testing.waiting import wait_until
from tests.optimizer.datasets import generate_rows
from tests.validation.campaign_hours import count_read_bytes, generate_columns, write_hour


def check_evaluation(status, model, columns):
    labels, weights, probabilities = columns["label"], columns["weight"], expit(model.compute_margins(columns))
    evaluation, expected = status.served_evaluation, compute_expected_metrics(labels, probabilities, weights)
    assert (evaluation.version, evaluation.snapshot, evaluation.is_estimate) == (model.version, status.snapshot, False)
    assert evaluation.auc == pytest.approx(expected.pop("auc"), abs=3e-4)
    assert {name: getattr(evaluation, name) for name in expected} == pytest.approx(expected, rel=1e-6)
    bins, order = np.array(list(map(msgspec.structs.astuple, evaluation.calibration_bins))), np.argsort(probabilities)
    assert bins[:, 0] / weights.sum() == pytest.approx([0.1] * 10, abs=0.03)
    bounds = np.searchsorted(np.cumsum(weights[order]) - weights[order] / 2, np.cumsum(bins[:-1, 0]))
    for values, rows in zip(bins, np.split(order, bounds), strict=True):
        rates = np.average([probabilities[rows], labels[rows]], axis=1, weights=weights[rows])
        assert values == pytest.approx([weights[rows].sum(), *rates], rel=1e-5)


def write_weighted_hour(cluster, hour, click_share=1.0):
    columns, generator = generate_columns(hour, 8000), np.random.default_rng((hour, 1))
    columns["weight"] = generator.uniform(1, 5, 8000)
    columns["label"] *= generator.random(8000) < click_share
    write_hour(cluster, hour, columns)
    return columns


def test_metrics_agree_with_scikit_learn(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=2", "--relays=1", "--weight=weight", replica_count=1)
    cases = [
        ({}, "published"),
        ({"window": 3, "half_life": 1, "holdout_fraction": 0.2}, "published"),
        ({"exclude": ["price"], "holdout_fraction": 0.2}, "rejected"),
        ({"max_rounds": 2, "warm_start": False}, "failed"),
        ({"ids": ["campaign"], "offset": "prior"}, "published"),
        ({"ids": ["campaign"], "offset": "prior", "window": 2, "gate": False}, "published"),
        ({"features": ["x"], "gate": False, "publish": False}, "candidate"),
    ]
    write_weighted_hour(cluster, 0)
    assert retrain_hour(cluster, 0).served_evaluation is None
    for hour, (settings, expected_state) in enumerate(cases, 1):
        columns, model = write_weighted_hour(cluster, hour), cluster.client.get_model()
        status = retrain_hour(cluster, hour, **settings)
        assert status.state == expected_state, status.reason
        check_evaluation(status, model, columns)


@pytest.mark.parametrize("settings", [{}, {"categorical": ["size"]}], ids=["numeric", "categorical"])
def test_omitted_column_that_a_file_lacks_is_missing_there_as_in_evaluate(start_cluster, tmp_path, settings):
    for hour, index in np.ndindex(2, 2):
        generator = np.random.default_rng((hour, index))
        columns = {"x": generator.normal(size=3000), "size": generator.integers(3, size=3000)}
        columns["label"] = generator.logistic(size=3000) < columns["x"] + (-2 if index else columns["size"])
        stored = {name: values for name, values in columns.items() if name != "size" or not index}
        write_columns(tmp_path / f"data/hour-{hour}/{index}.parquet", stored)
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--missing=indicator", replica_count=1)
    assert retrain_hour(cluster, 0, **settings).state == "published"
    expected = evaluate_files(cluster.client.get_model(), str(tmp_path / "data/hour-1"), DataSettings())
    actual = retrain_hour(cluster, 1, features=["x"]).served_evaluation
    assert (actual.log_loss, actual.calibration) == pytest.approx((expected.log_loss, expected.calibration), rel=1e-6)


def write_hours_with_a_rare_column(directory, shard=""):
    """Only a small file in the middle has the column `size`."""
    for hour, index in np.ndindex(2, 5):
        generator, row_count = np.random.default_rng((hour, index)), 1000 if index == 3 else 3000
        columns = {"x": generator.normal(size=row_count), "size": generator.integers(3, size=row_count)}
        columns["label"] = generator.logistic(size=row_count) < columns["x"] + (columns["size"] if index == 3 else -2)
        stored = {name: values for name, values in columns.items() if name != "size" or index == 3}
        write_columns(directory / f"hour-{hour}" / shard / f"{index}.parquet", stored)
        (directory / f"hour-{hour}/_SUCCESS").touch()


@pytest.mark.parametrize("settings", [{}, {"ids": ["size"]}], ids=["numeric", "ids"])
def test_omitted_column_of_only_an_unsampled_file_is_scored_as_in_evaluate(start_cluster, tmp_path, settings):
    write_hours_with_a_rare_column(tmp_path / "data")
    cluster = start_cluster(tmp_path / "data", "--workers=1", replica_count=1)
    assert retrain_hour(cluster, 0, missing="indicator", **settings).state == "published"
    expected = evaluate_files(cluster.client.get_model(), str(tmp_path / "data/hour-1"), DataSettings())
    actual = retrain_hour(cluster, 1, features=["x"]).served_evaluation
    assert actual.log_loss == pytest.approx(expected.log_loss, rel=1e-6)


def test_omitted_column_of_only_an_unsampled_file_is_found_on_a_workers_disk(tmp_path):
    write_hours_with_a_rare_column(tmp_path / "disk", "east")
    worker_options = ["--name", "east", "--data-directory", tmp_path / "disk"]
    with run_deployment(tmp_path, ["--shard=east", "--max-shard-rows=13000"], [worker_options]) as client:
        model = run_retrain(client, "hour-0", missing="indicator")
        status = client.wait_for_retrain(client.submit_retrain("hour-1", features=["x"]), timeout_seconds=120)
    expected = evaluate_files(model, str(tmp_path / "disk/hour-1/east"), DataSettings())
    assert status.served_evaluation.log_loss == pytest.approx(expected.log_loss, rel=1e-6)


@pytest.mark.parametrize(
    "settings",
    [{"features": ["x"]}, pytest.param({"ids": ["bid"]}, marks=expect_known_issue("a shared field is matched by key"))],
    ids=["omitted", "shared"],
)
def test_decimal_ids_of_another_scale_are_scored_as_in_training(start_cluster, tmp_path, settings):
    generator = np.random.default_rng(0)
    x, indices = generator.normal(size=3000), generator.integers(3, size=3000)
    columns = {"x": x, "label": generator.logistic(size=3000) < x + 2 * (indices - 1)}
    for hour in range(2):
        bids = pa.array([index + Decimal("0.5") for index in indices.tolist()], pa.decimal128(6, hour + 1))
        write_columns(tmp_path / f"data/hour-{hour}/0.parquet", columns | {"bid": bids})
    cluster = start_cluster(tmp_path / "data", "--workers=1", replica_count=1)
    assert retrain_hour(cluster, 0, ids=["bid"]).state == "published"
    expected_loss = evaluate_files(cluster.client.get_model(), str(tmp_path / "data/hour-0"), DataSettings()).log_loss
    loss = retrain_hour(cluster, 1, **settings).served_evaluation.log_loss
    check_expectation(loss == pytest.approx(expected_loss, rel=1e-6), (loss, expected_loss))


def read_gauges(cluster, replica_name):
    _, _, body = send_request(cluster.get_node(replica_name)["url"] + "/metrics", token=cluster.reader_token)
    return {
        (sample.name.removeprefix("detnewton_model_served_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(body.decode())
        for sample in family.samples
        if sample.name.startswith("detnewton_model_served_")
    }


def test_gauges_show_each_models_last_new_snapshot_after_a_failover(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    cluster, expected = start_cluster(tmp_path / "data", "--workers=1", "--weight=weight"), {}
    for hour, click_share in enumerate([1, 1, 1, 0.3]):
        write_weighted_hour(cluster, hour, click_share)
    for name, hour, expected_state in ("default", 3, "rejected"), ("other", 2, "published"):
        retrain_hour(cluster, 1, model=name)
        evaluation = (status := retrain_hour(cluster, hour, model=name)).served_evaluation
        assert (status.state, evaluation.is_in_sample) == (expected_state, False)
        expected |= {
            (key, name): getattr(evaluation, key) for key in ("log_loss", "normalized_entropy", "auc", "version")
        }
        expected["calibration_ratio", name] = evaluation.calibration
        for index, item in enumerate(evaluation.calibration_bins):
            expected["bin_predicted_ratio", str(index), name] = item.predicted_rate
            expected["bin_actual_ratio", str(index), name] = item.click_rate
    assert expected["calibration_ratio", "default"] == pytest.approx(1 / 0.3, rel=0.1)

    assert retrain_hour(cluster, 2, model="other", l2=1e-5).served_evaluation.is_in_sample
    assert retrain_hour(cluster, 3, model="other", publish=False).served_evaluation
    assert retrain_hour(cluster, 0, model="other", allow_older=True).served_evaluation
    cluster.kill_node(leader := cluster.get_leader())

    for name in {node["name"] for node in cluster.read_description()["coordinators"]} - {leader}:
        assert wait_until(lambda name=name: read_gauges(cluster, name)) == expected


def test_summaries_give_estimates_without_another_read(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--memory-limit=40MB", replica_count=1)
    for hour in range(2):
        features, labels = generate_rows(2_000_000, 1, seed=hour, intercept=-1 - hour / 5, strength=1 + hour / 10)
        write_hour(cluster, hour, columns := {"x": features[:, 0], "label": labels})
    model = cluster.client.get_model(retrain_hour(cluster, 0).version)
    status = retrain_hour(cluster, 1)

    expected = compute_expected_metrics(labels, model.predict_proba(columns))
    assert status.served_evaluation.is_estimate
    assert status.served_evaluation.auc == pytest.approx(expected.pop("auc"), abs=0.01)
    assert {name: getattr(status.served_evaluation, name) for name in expected} == pytest.approx(expected, rel=1e-3)
    file_bytes = sum(path.stat().st_size for path in (tmp_path / "data/hour-1").iterdir())
    assert count_read_bytes(cluster.client, status) < 1.5 * file_bytes


def test_pilot_keeps_the_ids_of_the_model_in_service(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--memory-limit=12MB", replica_count=1)
    for hour, row_count in enumerate([5000, 600_000]):
        features, labels = generate_rows(row_count, 1, seed=hour, intercept=-1)
        write_hour(cluster, hour, columns := {"x": features[:, 0], "ad": np.arange(row_count) % 5, "label": labels})
    model = cluster.client.get_model(retrain_hour(cluster, 0, ids=["ad"]).version)
    status = retrain_hour(cluster, 1, exclude=["ad"])

    assert (status.state, status.attempt) == ("published", 1)
    expected = compute_expected_metrics(labels, model.predict_proba(columns))
    assert status.served_evaluation.log_loss == pytest.approx(expected["log_loss"], rel=0.01)


def test_metrics_count_only_the_selected_rows(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=2", "--weight=weight", "--where=x > 0", replica_count=1)
    write_weighted_hour(cluster, 0)
    retrain_hour(cluster, 0)
    columns, model = write_weighted_hour(cluster, 1), cluster.client.get_model()
    selected = {name: np.asarray(values)[columns["x"] > 0] for name, values in columns.items()}
    status = retrain_hour(cluster, 1)
    assert status.served_evaluation.row_count == len(selected["x"])
    check_evaluation(status, model, selected)
