"""`train --where` gives the model of a copy of only the selected rows."""

import json

import numpy as np
import pyarrow as pa
import pytest

from testing.commands import run_command
from testing.filtered_rows import assert_same_model, compute_gap, generate_columns, train_model, write_parts

CONDITION = "country = 'de' AND click = 1"


def generate_conversions(row_count=6000):
    """Return columns that are null or invalid in many rows outside `CONDITION`, and the mask of that."""
    generator, columns = np.random.default_rng(1), generate_columns(row_count)
    countries, clicks = generator.choice(["de", "fr", "us"], row_count), generator.random(row_count) < 0.4
    is_selected = (countries == "de") & clicks

    def corrupt_values(values, replacements):
        values = np.where(is_selected, values, generator.choice(replacements, row_count))
        return pa.array(values, mask=~is_selected & (generator.random(row_count) < 0.3))

    return columns | {
        "country": countries,
        "click": clicks.astype(int),
        "label": corrupt_values(columns["label"], [-1, 7, 1]),
        "w": corrupt_values(generator.uniform(0.5, 2, row_count), [-1, np.nan, np.inf, 5]),
        "offset": corrupt_values(generator.normal(0, 0.1, row_count), [np.inf, 1e30]),
        "x0": corrupt_values(columns["x0"], [np.nan, -np.inf, 1e300]),
        "x1": np.where(is_selected, columns["x1"], np.float32(-3e29)),
        "device": corrupt_values(generator.integers(3, size=row_count), [0.5, 17, 1]),
    }, is_selected


@pytest.mark.parametrize(
    ("suffix", "options"),
    [
        ("parquet", ["--standardize", "--l2", 0.01, "--standard-errors"]),
        ("csv", ["--categorical", "device", "--missing", "indicator"]),
        ("arrow", ["--categorical", "device,country", "--l1", 0.001]),
    ],
)
def test_model_and_metrics_ignore_unselected_rows(tmp_path, suffix, options):
    columns, is_selected = generate_conversions()
    options = ["--weight", "w", "--offset", "offset", "--workers", 2, *options]
    model = train_model(write_parts(tmp_path / "all", columns, suffix=suffix), "--where", CONDITION, *options)
    options += ["--exclude", "country"] * (suffix != "arrow")
    expected = train_model(write_parts(tmp_path / "copy", columns, 4, is_selected, suffix), *options)
    assert_same_model(model, expected)
    assert (model["where"], model["row_count"]) == (CONDITION, is_selected.sum())
    assert model["fill_values"] == pytest.approx(expected["fill_values"])
    np.testing.assert_allclose(*(np.array(item["standard_errors"], float) for item in (model, expected)), rtol=1e-2)
    results = [run_command("evaluate", tmp_path / "all.json", tmp_path / name, "--json") for name in ("all", "copy")]
    metrics, expected_metrics = (json.loads(result.stdout) for result in results)
    for key in "row_count", "log_loss", "auc", "click_rate":
        assert metrics[key] == pytest.approx(expected_metrics[key], rel=1e-9)


def test_id_model_ignores_unselected_rows(tmp_path):
    columns, is_selected = generate_conversions()
    numbers = np.random.default_rng(2).integers(40, size=len(is_selected)) + 20 * ~is_selected
    columns |= {"user": [f"u{number}" for number in numbers], "tags": [[n, n + 1][: n % 3] for n in numbers.tolist()]}
    options = ["--weight", "w", "--offset", "offset", "--ids", "user,device,tags", "--exclude", "country"]
    options += ["--bucket", "x0", "--cross", "user:device"]
    model = train_model(write_parts(tmp_path / "all", columns), "--where", CONDITION, *options)
    expected = train_model(write_parts(tmp_path / "copy", columns, 4, is_selected), *options)
    assert_same_model(model, expected, tolerance=1e-2)
    assert model["ids"]["id_counts"] == expected["ids"]["id_counts"]
    assert model["ids"]["l2"] == pytest.approx(expected["ids"]["l2"])
    results = [
        run_command("evaluate", tmp_path / f"{name}.json", tmp_path / name, "--json") for name in ("all", "copy")
    ]
    assert json.loads(results[0].stdout)["log_loss"] == pytest.approx(json.loads(results[1].stdout)["log_loss"], 1e-3)


@pytest.mark.parametrize(("selectivity", "is_sorted"), [(0.001, False), (0.001, True), (0.26, True), (1, False)])
def test_converges_when_workers_have_few_selected_rows(tmp_path, selectivity, is_sorted):
    columns, ranks = generate_columns(200_000), np.random.default_rng(3).random(200_000)
    columns["rank"] = np.sort(ranks) if is_sorted else ranks
    options = "--where", f"rank < {selectivity}", "--exclude", "rank", "--workers", 4
    model = train_model(write_parts(tmp_path / "all", columns), *options)
    assert model["row_count"] == (ranks < selectivity).sum()
    assert compute_gap(model, columns, columns["rank"] < selectivity) <= 1e-8


@pytest.mark.parametrize(
    ("condition", "message"),
    [
        (
            "country = 'xx'",
            "positive sample weight among the rows that where \"country = 'xx'\"",
        ),
        ("country = de", "column 'de' of where is missing"),
        ("country = 1", "column 'country', row 1: where cannot compare the text"),
        ("country LIKE 'd%'", "is not supported"),
        ("country = 'de'", "column 'label', row"),
    ],
)
def test_error_names_its_cause(tmp_path, condition, message):
    directory = write_parts(tmp_path / "all", generate_conversions(400)[0])
    result = run_command("train", directory, "--output", tmp_path / "model.json", "--where", condition)
    assert result.returncode == 2
    assert message in result.stderr
