"""A decimal id has the same coefficient in every scale."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from detnewton.model.ids.table import IdTable
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import train_model

NUMBERS = [None, *map(Decimal, ["0.5", "-0.5", "0.05", "10.5", "1", "10", "0", "1.25", "100.2"])]
ROW_COUNT = 600


def create_rows(scales, numbers=NUMBERS):
    generator = np.random.default_rng(0)
    first, second, listed = generator.integers(len(numbers), size=(3, ROW_COUNT))
    first_type, second_type = (pa.decimal128(38, scale) for scale in scales)
    lists = [[numbers[index], numbers[1]][: index % 3] for index in listed]
    columns = {
        "x": generator.normal(size=ROW_COUNT),
        "bid": pa.array([numbers[index] for index in first], first_type),
        "floor": pa.array([numbers[index] for index in second], second_type),
        "prices": pa.array(lists, pa.list_(second_type)),
        "site": generator.choice(["a", "b"], ROW_COUNT),
        "label": generator.logistic(size=ROW_COUNT) < first % 3 - second % 2,
    }
    return pa.table(columns)


def train_rows(directory, rows, **settings):
    pq.write_table(rows, directory / "train.parquet")
    return train_model(directory / "train.parquet", features=("x", *settings.get("ids", ())), id_l2=1e-3, **settings)


@pytest.mark.parametrize(
    "settings",
    [
        {"ids": ("bid", "prices")},
        {"cross": ("bid:site", "site:floor")},
        {"cross": ("bid:floor", "bid:prices")},
    ],
    ids=["columns", "crosses_with_text", "crosses_of_decimals"],
)
def test_rows_score_as_in_the_training_scale(tmp_path, settings):
    model = train_rows(tmp_path, rows := create_rows((3, 3)), **settings)
    expected = model.compute_margins(rows)
    expected_loss = np.logaddexp(0, np.where(rows["label"], -expected, expected)).mean()
    for scales in (4, 3), (2, 2), (2, 18), (35, 4):
        rescaled = create_rows(scales)
        for container in rescaled, rescaled.to_pandas(), rescaled.to_pydict():
            np.testing.assert_allclose(model.compute_margins(container), expected, atol=1e-12)
        single_margins = [model.compute_margins(row).item() for row in rescaled[:40].to_pylist()]
        np.testing.assert_allclose(single_margins, expected[:40], atol=1e-12)
        pq.write_table(rescaled, path := tmp_path / "rescaled.parquet", row_group_size=250)
        assert evaluate_files(model, str(path), DataSettings()).log_loss == pytest.approx(expected_loss, rel=1e-6)


def test_other_numbers_and_texts_stay_unseen(tmp_path):
    model = train_rows(tmp_path, create_rows((2, 2)), ids=("bid",))
    cells = [None, Decimal("5"), Decimal("0.005"), Decimal("1.05"), Decimal("0.501"), Decimal("NaN"), "0.500", "0.5"]
    margins = model.compute_margins({"x": [0] * 10, "bid": [*cells, Decimal("0.500"), "0.50"]})
    assert set(margins[:-2]) == {model.intercept}
    assert margins[-2] == margins[-1] != model.intercept
    assert model.find_id_coefficient("bid", Decimal("5E-1")) == pytest.approx(margins[-1] - model.intercept)


def test_model_with_several_scales_of_a_number_keeps_each_coefficient(tmp_path):
    cells = ["0.5", "0.50"] * 100
    model = train_rows(tmp_path, pa.table({"x": np.arange(200) % 7, "bid": cells, "label": [0, 1] * 100}), ids=("bid",))
    expected = model.compute_margins({"x": [0] * 3, "bid": ["0.5", "0.50", "0.50"]})
    assert expected[0] < expected[1]
    margins = model.compute_margins({"x": [0] * 3, "bid": list(map(Decimal, ["0.5", "0.50", "0.500"]))})
    assert margins.tolist() == expected.tolist()


@pytest.mark.parametrize(
    ("trained_scales", "scales"),
    [
        ((2, 18), (9, 18)),
        ((18, 2), (18, 9)),
        ((9, 9), (18, 12)),
        ((2, 4), (3, 18)),
        pytest.param((2, 9), (3, 18), marks=expect_known_issue("only some of the 1,444 pairs of scales are looked up")),
    ],
)
def test_cross_of_decimals_scores_as_in_its_training_scales(tmp_path, trained_scales, scales):
    model = train_rows(tmp_path, rows := create_rows(trained_scales), cross=("bid:floor",))
    error = np.abs(model.compute_margins(create_rows(scales)) - model.compute_margins(rows)).max()
    check_expectation(error < 1e-12, error)


def test_lookups_of_an_unseen_pair_are_linear_in_the_number_of_scales(tmp_path, monkeypatch):
    model = train_rows(tmp_path, create_rows((2, 2)), cross=("bid:floor",))
    key_counts, find_coefficients = [], IdTable.find_coefficients

    def count_keys(table, keys, *arguments, **options):
        key_counts.append(keys.size)
        return find_coefficients(table, keys, *arguments, **options)

    monkeypatch.setattr(IdTable, "find_coefficients", count_keys)
    model.compute_margins(create_rows((2, 2), [Decimal("7.25"), Decimal("8.25")]))
    assert ROW_COUNT <= sum(key_counts) <= 5 * 38 * ROW_COUNT
