"""`detnewton evaluate`, checked against scikit-learn's metrics."""

import json

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit
from sklearn.metrics import roc_auc_score

from detnewton.numerics.margin_histogram import MarginHistogram
from detnewton.numerics.metrics import compute_auc
from testing.commands import run_command
from testing.metrics import compute_expected_metrics
from testing.models import build_model
from testing.shards import build_columns, write_columns

COLUMNS = build_columns(5000, feature_count=3)
COLUMNS["x0"] = COLUMNS["x0"].round()
FRAME = pd.DataFrame(COLUMNS).rename(columns={"label": "click"}).astype(float)
FRAME["importance"] = np.random.default_rng(0).gamma(2, size=len(FRAME))
MARGINS = 0.8 * FRAME["x0"].to_numpy() - 1.5


def evaluate_model(directory, location, *options, **fields):
    model = build_model(
        **{"feature_names": ["x0"], "coefficients": [0.8], "intercept": -1.5, "label": "click"} | fields
    )
    model.save(directory / "model.json")
    return run_command("evaluate", directory / "model.json", location, *options)


@pytest.mark.parametrize(
    ("options", "fields", "offsets", "weights"),
    [
        ([], {}, 0.0, None),
        (["--weight", "importance"], {"offset_column": "x1"}, FRAME["x1"], FRAME["importance"]),
        (["--offset", "x2", "--label", "click"], {"offset_column": "absent", "label": None}, FRAME["x2"], None),
        (["--negative-sampling-rate", "0.25"], {}, np.log(4), None),
    ],
)
def test_metrics_of_a_directory_are_exact(tmp_path, options, fields, offsets, weights):
    frame = FRAME.assign(click=2 * FRAME["click"] - 1) if options else FRAME
    write_columns(tmp_path / "data" / "a.parquet", frame[:3000].to_dict("list"))
    frame[3000:].iloc[:, ::-1].to_csv(tmp_path / "data" / "b.csv", index=False)
    result = evaluate_model(tmp_path, tmp_path / "data", "--json", *options, **fields)
    expected = compute_expected_metrics(FRAME["click"], expit(MARGINS + offsets), weights)
    assert json.loads(result.stdout) == pytest.approx(expected, rel=1e-10)


def test_text_shows_undefined_metrics_for_one_class(tmp_path):
    path = write_columns(tmp_path / "rows.parquet", {"x0": [1.875, 1.875], "click": [0, 0]})
    expected = "2 rows, click rate 0: log-loss 0.6931472, normalized entropy -, calibration -, AUC -\n"
    assert evaluate_model(tmp_path, path).stdout == expected


@pytest.mark.parametrize(
    ("columns", "options", "message"),
    [
        ({"x0": [1.0]}, [], "column 'click' is missing"),
        ({"click": [1]}, [], "column 'x0' is missing"),
        ({"x0": [1.0, 2.0], "click": [0, 2]}, [], "column 'click', row 2"),
        ({"x0": [1.0, 2.0], "click": [0, -1]}, [], "both 0 and -1"),
        ({"x0": [1.0, np.nan], "click": [0, 1]}, [], "column 'x0', row 2"),
        ({"x0": [1.0], "click": [1], "w": [0.0]}, ["--weight", "w"], "no row with a positive sample weight"),
        ({"x0": np.zeros(0), "click": np.zeros(0)}, [], "no row with a positive sample weight"),
    ],
)
def test_bad_input_exits_2_with_the_cause(tmp_path, columns, options, message):
    result = evaluate_model(tmp_path, write_columns(tmp_path / "rows.parquet", columns), *options)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr


@pytest.mark.parametrize(("center", "scale"), [(0.0, 1.0), (-7.0, 1e-6), (0.0, 1e6)])
def test_full_histogram_keeps_the_auc_at_any_scale_and_in_any_order(center, scale):
    generator = np.random.default_rng(0)
    scores, weights = generator.standard_normal(200_000), generator.gamma(2, size=200_000)
    labels, results = generator.random(len(scores)) < expit(scores - 3), []
    for order in np.arange(len(scores)), np.argsort(scores):
        histogram = MarginHistogram(max_bin_count=4096)
        for rows in np.array_split(order, 70):
            histogram.add_rows(center + scale * scores[rows], labels[rows], weights[rows])
        results.append(histogram.compute_weights())
    np.testing.assert_allclose(*results)
    assert 2048 <= results[0].shape[1] <= 4096
    expected = roc_auc_score(labels, scores, sample_weight=weights)
    assert compute_auc(np.append(np.zeros(3), results[0])) == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize("unweighted_name", ["a.csv", "c.csv"])
def test_weight_column_is_required_in_every_file_if_one_has_it(tmp_path, unweighted_name):
    (directory := tmp_path / "data").mkdir()
    FRAME.to_csv(directory / "b.csv", index=False)
    FRAME[:10].drop(columns="importance").to_csv(directory / unweighted_name, index=False)
    result = evaluate_model(tmp_path, directory, weight_column="importance")
    assert result.returncode == 2
    assert f"{unweighted_name}: column 'importance' is missing" in result.stderr


@pytest.mark.parametrize("empty_name", ["a.csv", "c.parquet"])
def test_weight_column_of_an_empty_file_is_ignored(tmp_path, empty_name):
    (directory := tmp_path / "data").mkdir()
    FRAME.drop(columns="importance").to_csv(directory / "b.csv", index=False)
    expected = evaluate_model(tmp_path, directory, weight_column="importance").stdout
    write_empty_file = FRAME[:0].to_csv if empty_name.endswith(".csv") else FRAME[:0].to_parquet
    write_empty_file(directory / empty_name, index=False)
    result = evaluate_model(tmp_path, directory, weight_column="importance")
    assert (result.returncode, result.stdout) == (0, expected), result.stderr


def test_files_with_different_negative_labels_are_refused(tmp_path):
    write_columns(tmp_path / "data" / "a.parquet", {"x0": [1.0, 2.0], "click": [0, 1]})
    write_columns(tmp_path / "data" / "b.parquet", {"x0": [1.0, 2.0], "click": [-1, -1]})
    result = evaluate_model(tmp_path, tmp_path / "data")
    assert result.returncode == 2
    assert "b.parquet: column 'click' has both 0 and -1" in result.stderr
