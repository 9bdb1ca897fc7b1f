"""`detnewton sweep` and `train --holdout-fraction`, checked against the independent solver on the same rows."""

import json

import numpy as np
import pytest
import xxhash
from deltalake import DeltaTable
from scipy.special import expit

from detnewton import Model
from detnewton.cluster.sweep import order_grid, train_candidates
from detnewton.cluster.training import fetch_result
from detnewton.errors import DetnewtonError
from detnewton.numerics.sampling import sample_rows
from testing.commands import run_command
from testing.metrics import compute_expected_metrics
from testing.models import build_model
from testing.reference import Dataset, compute_gap, read_dataset, solve_reference
from testing.shards import build_columns, write_columns, write_shards
from testing.tables import append_hours

FEATURE_NAMES = [f"x{index}" for index in range(60)]


def split_dataset(paths, fraction, **columns):
    """Return the training rows and the held-out rows."""
    dataset = read_dataset(paths, FEATURE_NAMES, **columns)
    sizes = [(len(read_dataset([path], ["x0"]).labels), xxhash.xxh3_64_intdigest(path.name.encode())) for path in paths]
    is_held_out = np.hstack([sample_rows(0, row_count, fraction, seed) for row_count, seed in sizes])
    weights = dataset.get_row_shares()
    return [Dataset(dataset.features[m], dataset.labels[m], weights[m]) for m in (~is_held_out, is_held_out)]


def check_metrics(reported, rows, coefficients, intercept, tolerance):
    expected = compute_expected_metrics(rows.labels, expit(rows.features @ coefficients + intercept), rows.weights)
    assert reported["auc"] == pytest.approx(expected["auc"], abs=0.002)
    assert reported == pytest.approx(expected | {"auc": reported["auc"]}, rel=tolerance)


def read_report(*arguments):
    result = run_command(*arguments, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("worker_count", [1, 3])
def test_train_reports_the_metrics_of_the_held_out_rows(tmp_path, worker_count):
    paths = []
    for index, row_count in enumerate([3000, 200, 1]):
        weights = np.random.default_rng(index).gamma(1, size=row_count)
        columns = build_columns(row_count, 60, index) | {"weight": weights}
        paths.append(write_columns(tmp_path / "data" / f"{index}.parquet", columns))
    options = ["--holdout-fraction", 0.2, "--weight", "weight", "--workers", worker_count]
    report = read_report("train", tmp_path / "data", *options, "--output", tmp_path / "model.json")
    model = Model.load(tmp_path / "model.json")
    assert Model.decode_json(json.dumps(report)) == model
    held_out = split_dataset(paths, 0.2, weight="weight")[1]
    check_metrics(report["held_out"], held_out, model.coefficients, model.intercept, 1e-5)


def test_training_rows_are_never_reported_as_held_out(tmp_path):
    path = write_columns(tmp_path / "rows.parquet", build_columns(200))
    result = run_command("train", path, "--holdout-fraction", 1e-9, "--output", tmp_path / "model.json")
    assert result.stdout.splitlines()[-1] == "no row is held out"
    result = run_command("sweep", path, "--holdout-fraction", 1e-9)
    assert result.returncode == 2
    assert "raise --holdout-fraction" in result.stderr


def test_local_sweep_names_and_writes_the_best_model(tmp_path):
    paths = write_shards(tmp_path / "data", shard_count=3, row_count=300, feature_count=60)
    options = ["--l2", "1e-6,10", "--l2", "0.03", "--holdout-fraction", 0.4, "--output", tmp_path / "best.json"]
    report = read_report("sweep", tmp_path / "data", *options)
    training, held_out = split_dataset(paths, 0.4)
    assert [candidate["l2"] for candidate in report["candidates"]] == [10, 0.03, 1e-6]
    for candidate in report["candidates"]:
        check_metrics(candidate["held_out"], held_out, *solve_reference(training, candidate["l2"]), 1e-3)
    assert report["best"] == report["candidates"][1]
    model = Model.load(tmp_path / "best.json")
    assert compute_gap(training, 0.03, model.coefficients, model.intercept) <= 1e-8


def test_sweep_on_a_cluster_shares_the_loaded_splits_and_publishes_nothing(tmp_path, start_cluster):
    write_shards(tmp_path / "data" / "hour-0", feature_count=60)
    cluster = start_cluster(tmp_path / "data", "--workers", 2, "--holdout-fraction", 0.1, replica_count=1)
    client, connection = cluster.client, ["--state-directory", cluster.state_directory]
    assert run_command("retrain", "hour-0", "--wait", *connection).returncode == 0
    published = client.get_model()
    arguments = ["sweep", "--snapshot", "hour-0", "--l2", "1e-2,1e-4", "--l1", "0,0.01", *connection]
    report = read_report(*arguments)
    assert client.get_model() == client.get_model("latest") == published
    candidates = report["candidates"]
    assert [candidate["nonzero_count"] == 60 for candidate in candidates] == [False, False, True, True]
    for candidate in candidates:
        for overview in client.get_retrain(candidate["retrain_id"]).rounds:
            assert not any(client.get_round(overview.version).read_byte_counts.values())
    version = report["best"]["version"]
    text = run_command(*arguments).stdout.splitlines()
    assert [int(line.split()[-1]) for line in text[1:5]] == [candidate["version"] for candidate in candidates]
    assert f"model promote {version}`" in text[-1]
    assert client.promote_candidate(version).coefficients == client.get_model(version).coefficients


def test_sweep_fails_if_a_file_is_replaced_by_one_with_the_same_row_count(tmp_path, start_cluster):
    path = write_columns(tmp_path / "data" / "hour-0" / "part.parquet", build_columns(2000, seed=0))
    path.with_name("_SUCCESS").touch()
    client = start_cluster(tmp_path / "data", "--workers", 1, "--holdout-fraction", 0.1, replica_count=1).client

    def run_retrain(**fields):
        return fetch_result(client, client.wait_for_retrain(client.submit_retrain("hour-0", publish=False, **fields)))

    results = train_candidates(order_grid([1e-2, 1e-4], [0.0]), run_retrain, None)
    first = next(results)
    write_columns(tmp_path / "corrected.parquet", build_columns(2000, seed=1)).replace(path)

    assert next(results).model.row_count == first.model.row_count
    with pytest.raises(DetnewtonError, match="has changed since the first candidate"):
        next(results)


def test_sweep_compares_no_candidate_that_has_a_reserved_label_as_a_feature(tmp_path, start_cluster):
    columns = build_columns(2000, seed=0)
    columns["converted"] = columns["label"] * (columns["x0"] > 0)
    write_columns(tmp_path / "data" / "hour-0" / "part.parquet", columns).with_name("_SUCCESS").touch()
    client = start_cluster(tmp_path / "data", "--workers", 1, "--holdout-fraction", 0.1, replica_count=1).client

    def run_retrain(**fields):
        return fetch_result(client, client.wait_for_retrain(client.submit_retrain("hour-0", publish=False, **fields)))

    grid = order_grid([1e-1, 1e-2], [0.0])
    results = train_candidates(grid, run_retrain, None)
    assert "converted" in next(results).model.feature_names
    client.wait_for_retrain(client.submit_retrain("hour-0", model="conversions", label="converted"))
    with pytest.raises(DetnewtonError, match=r"only some candidates have the features .*converted"):
        list(results)

    repeated = list(train_candidates(grid, run_retrain, None))
    assert [result.model.feature_names for result in repeated] == [["x0", "x1", "x2", "x3", "x4"]] * 2
    assert run_retrain(**grid[0].get_fields(), minimum_coverage=1.0).model.version == repeated[0].model.version


def test_sweep_fails_if_a_column_of_ids_is_reserved_in_its_course(tmp_path, start_cluster):
    columns = build_columns(2000, seed=0)
    columns |= {"converted": columns["label"] * (columns["x0"] > 0), "campaign": (columns["x1"] * 5).astype(int)}
    write_columns(tmp_path / "data" / "hour-0" / "part.parquet", columns).with_name("_SUCCESS").touch()
    client = start_cluster(tmp_path / "data", "--workers", 1, "--holdout-fraction", 0.1, replica_count=1).client

    def run_retrain(**fields):
        retrain_id = client.submit_retrain("hour-0", publish=False, ids=["c*"], **fields)
        return fetch_result(client, client.wait_for_retrain(retrain_id))

    next(results := train_candidates(order_grid([1e-1, 1e-2], [0.0]), run_retrain, None))
    client.wait_for_retrain(client.submit_retrain("hour-0", model="conversions", label="converted"))
    with pytest.raises(DetnewtonError, match=r"only some candidates have the features .*converted"):
        list(results)


def test_sweep_after_a_compaction_trains_its_earlier_candidates_again(tmp_path, start_cluster):
    root = append_hours(tmp_path / "table", [1, 1, 2])
    client = start_cluster(root, "--workers", 1, "--holdout-fraction", 0.2, replica_count=1).client

    def run_retrain(**fields):
        return fetch_result(client, client.wait_for_retrain(client.submit_retrain("hour=1", publish=False, **fields)))

    [first] = train_candidates(order_grid([1e-1], [0.0]), run_retrain, None)
    DeltaTable(root).optimize.compact()
    results = list(train_candidates(order_grid([1e-1, 1e-2], [0.0]), run_retrain, None))
    assert first.model.version not in [result.model.version for result in results]
    assert len({round(result.held_out.row_count * result.held_out.click_rate) for result in results}) == 1


def test_sweep_without_a_converged_candidate_exits_1(tmp_path):
    path = write_columns(tmp_path / "rows.parquet", build_columns())
    result = run_command("sweep", path, "--l2", "1e-3,1e-4", "--max-rounds", 1, "--output", tmp_path / "best.json")
    assert result.returncode == 1
    assert "no candidate converged" in result.stderr
    assert not (tmp_path / "best.json").exists()


def test_consecutive_penalties_are_adjacent():
    assert order_grid([1, 3, 2, 3], [0, 5]) == [
        (3, 5, None),
        (2, 5, None),
        (1, 5, None),
        (1, 0, None),
        (2, 0, None),
        (3, 0, None),
    ]
    assert order_grid([1, 3, 2], [0, 5], build_model(l2=1.5)) == [
        (1, 0, None),
        (2, 0, None),
        (3, 0, None),
        (3, 5, None),
        (2, 5, None),
        (1, 5, None),
    ]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("data --l2 1,x", "expected comma-separated numbers"),
        ("data --l2 1,-1", "invalid --l2 -1"),
        ("data --l1 nan", "invalid --l1 nan"),
        ("data --holdout-fraction 0", "must be positive"),
        ("data --state-directory state", "pass --snapshot"),
        ("data --output absent/model.json", "not a writable directory"),
        ("--snapshot hour-0 --workers 2", "apply to DATA"),
    ],
)
def test_bad_usage_exits_2_with_the_cause(tmp_path, arguments, message):
    result = run_command("sweep", *arguments.split(), cwd=tmp_path)
    assert result.returncode == 2
    assert message in result.stderr


def test_sweep_and_evaluate_take_raw_categories_and_missing_values(tmp_path):
    columns = build_columns(3000)
    columns["x0"] = np.array(["low", "middle", "high"])[np.digitize(columns["x0"], [-0.5, 0.5])]
    columns["x1"][::7] = np.nan
    path, model_path = write_columns(tmp_path / "rows.parquet", columns), tmp_path / "best.json"
    options = ["--categorical", "x0", "--missing", "indicator", "--l2", "1,1e-4", "--output", model_path]
    assert read_report("sweep", path, *options)["best"]["l2"] == 1e-4
    expected = compute_expected_metrics(columns["label"], Model.load(model_path).predict_proba(columns))
    assert read_report("evaluate", model_path, path) == pytest.approx(expected, rel=1e-9)


def test_a_strong_penalty_does_not_shorten_the_window_on_a_cluster(tmp_path, start_cluster):
    for hour in range(3):
        path = write_columns(tmp_path / "data" / f"hour-{hour}" / "part.parquet", build_columns(5000, seed=hour))
        path.with_name("_SUCCESS").touch()
    cluster = start_cluster(tmp_path / "data", "--workers", 1, replica_count=1)
    connection = "--state-directory", cluster.state_directory
    assert run_command("retrain", "hour-2", "--wait", *connection).returncode == 0

    report = read_report("sweep", "--snapshot", "hour-2", "--window", 3, "--l2", "10,1e-4", *connection)

    assert report["best"]["l2"] == 1e-4
    for candidate in report["candidates"]:
        assert cluster.client.get_model(candidate["version"]).older_snapshots == ["hour-1", "hour-0"]


def test_repeated_sweep_advises_a_command_that_publishes_its_promoted_candidate(tmp_path, start_cluster):
    for hour in range(2):
        write_columns(tmp_path / "data" / f"hour-{hour}" / "part.parquet", build_columns(2000, seed=hour))
        (tmp_path / "data" / f"hour-{hour}" / "_SUCCESS").touch()
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--set=training.gate=false", replica_count=1)
    client, connection = cluster.client, ["--state-directory", cluster.state_directory]

    def publish_best_candidate():
        output = run_command("sweep", "--snapshot=hour-0", "--l2=0.1,0.001", *connection).stdout
        result = run_command(*output.split("`")[1].split()[1:], *connection)
        assert result.returncode == 0, result.stderr
        return client.get_model().coefficients

    expected = publish_best_candidate()
    assert publish_best_candidate() == expected
    assert client.wait_for_retrain(client.submit_retrain("hour-1")).state == "published"
    assert client.get_model().coefficients != expected
    assert publish_best_candidate() == expected
