"""A data frame holds integer ids with a null as floats, and its CSV writer spells them as such."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import train_model

IDS = [0, -7, 117, 100000, 23_456_789_029, 23_456_789_001, None]
WRITERS = {
    "decimal_comma": lambda frame, path: frame.to_csv(path, index=False, sep=";", decimal=","),
    "exponent": lambda frame, path: frame.to_csv(path, index=False, float_format="%.18e"),
    "both": lambda frame, path: frame.to_csv(path, index=False, sep=";", decimal=",", float_format="%.12e"),
    "arrow": lambda frame, path: pyarrow.csv.write_csv(pa.Table.from_pandas(frame), path),
}


def create_rows(ids=IDS):
    generator = np.random.default_rng(0)
    indices, sites = generator.integers(len(IDS), size=1000), generator.integers(2, size=1000)
    labels = (generator.logistic(size=1000) < indices % 3 - sites).astype(int)
    return pa.table(
        {"x": generator.normal(size=1000), "ad": pa.array(ids).take(indices), "site": sites, "label": labels}
    )


def compute_loss(model, path):
    return evaluate_files(model, str(path), DataSettings()).log_loss


@pytest.mark.parametrize(
    ("last_id", "writer_names"), [(IDS[-2], list(WRITERS)), (23_456_789_000, ["decimal_comma", "exponent", "both"])]
)
def test_csv_file_scores_as_its_parquet_file(tmp_path, last_id, writer_names):
    pq.write_table(rows := create_rows([*IDS[:-2], last_id, None]), path := tmp_path / "rows.parquet")
    model = train_model(path, ids=("ad",), cross=("site:ad",), id_l2=1e-3)
    for name in writer_names:
        WRITERS[name](rows.to_pandas(), csv_path := tmp_path / f"{name}.csv")
        assert compute_loss(model, csv_path) == pytest.approx(compute_loss(model, path), rel=1e-6), name


@pytest.mark.parametrize(
    ("number", "cell", "expected_id"),
    [
        ("0,25", "3,0", "3"),
        ("0,25", "5,0", "5,0"),
        ("0.25", "3,0", None),
        ("0.25", "3e00", None),
        ("0.25", "3.5e+00", None),
        ("0.25", "3.0E0", "3"),
        ("0.25", "30e-1", None),
    ],
)
def test_trained_spelling_and_other_texts_are_not_taken_for_an_integer(tmp_path, number, cell, expected_id):
    rows = pa.table({"x": np.arange(90) % 7, "ad": ["3", "5", "5,0"] * 30, "label": [1, 1, 0] * 30})
    pq.write_table(rows, tmp_path / "rows.parquet")
    model = train_model(tmp_path / "rows.parquet", ids=("ad",), id_l2=1e-3)
    lines = [["x", "ad", "label"], [number, cell, "1"], [number, cell, "0"]]
    (path := tmp_path / "rows.csv").write_text("".join(";".join(line) + "\n" for line in lines))
    margin = model.compute_margins({"x": 0.25, "ad": expected_id}).item()
    assert compute_loss(model, path) == pytest.approx(np.logaddexp(0, [margin, -margin]).mean(), rel=1e-6)


@pytest.mark.parametrize(
    ("trained_id", "cell"),
    [
        (12345678, "1.2345678E7"),
        (-23456789029, "-2.3456789029E10"),
        (12345678, "1.2345678E+7"),
        (12345678, "1.2345678e+007"),
    ],
)
def test_exponent_needs_neither_a_sign_nor_two_digits_after_a_fraction(tmp_path, trained_id, cell):
    rows = pa.table({"x": np.arange(90) % 7, "ad": [trained_id, 5] * 45, "label": [1, 0] * 45})
    pq.write_table(rows, tmp_path / "rows.parquet")
    model = train_model(tmp_path / "rows.parquet", ids=("ad",), id_l2=1e-3)
    (path := tmp_path / "rows.csv").write_text(f"x,ad,label\n0,{cell},1\n0,{cell},0\n")
    margin = model.intercept + model.find_id_coefficient("ad", trained_id)
    assert compute_loss(model, path) == pytest.approx(np.logaddexp(0, [margin, -margin]).mean(), rel=1e-6)


@pytest.mark.parametrize(
    ("trained_id", "cell"),
    [(1234570, f"{1234567:g}"), (2**53, f"{2**53 + 1:.18e}"), (87654320, "8.765432E7")],
    ids=["digits", "float64", "java_float32"],
)
def test_rounded_spelling_does_not_get_the_coefficient_of_another_id(tmp_path, trained_id, cell):
    rows = pa.table({"x": np.arange(90) % 7, "ad": [trained_id, 5] * 45, "label": [1, 0] * 45})
    pq.write_table(rows, tmp_path / "rows.parquet")
    model = train_model(tmp_path / "rows.parquet", ids=("ad",), id_l2=1e-3)
    (path := tmp_path / "rows.csv").write_text(f"x,ad,label\n0,{cell},1\n0,{cell},0\n")
    expected = np.logaddexp(0, [model.intercept, -model.intercept]).mean()
    assert compute_loss(model, path) == pytest.approx(expected, rel=1e-6)


@expect_known_issue("an exponent form without the units digit may be another id that was rounded")
def test_id_whose_trailing_zeros_arrow_omits_is_found(tmp_path):
    rows = pa.table({"x": np.arange(90) % 7, "ad": [23_456_789_000, None] * 45, "label": [1, 0] * 45})
    pq.write_table(rows, path := tmp_path / "rows.parquet")
    model = train_model(path, ids=("ad",), id_l2=1e-3)
    WRITERS["arrow"](rows.to_pandas(), csv_path := tmp_path / "rows.csv")
    losses = compute_loss(model, path), compute_loss(model, csv_path)
    check_expectation(losses[0] == pytest.approx(losses[1], rel=1e-6), losses)


@expect_known_issue("training hashes the text of each cell")
def test_model_of_a_csv_file_with_decimal_commas_scores_integers(tmp_path):
    pq.write_table(rows := create_rows(), path := tmp_path / "rows.parquet")
    WRITERS["decimal_comma"](rows.to_pandas(), csv_path := tmp_path / "rows.csv")
    model = train_model(csv_path, ids=("ad",), id_l2=1e-3)
    losses = compute_loss(model, path), compute_loss(model, csv_path)
    check_expectation(losses[0] == pytest.approx(losses[1], rel=1e-6), losses)


def test_text_ids_with_the_bytes_of_float_spellings_train(tmp_path):
    frame = create_rows([*range(6), None]).to_pandas()
    WRITERS["decimal_comma"](frame, float_path := tmp_path / "floats.csv")
    rows = create_rows([*(f"{index},0" for index in range(6)), None])
    WRITERS["decimal_comma"](rows.to_pandas(), text_path := tmp_path / "texts.csv")
    assert text_path.read_bytes() == float_path.read_bytes()
    pq.write_table(rows, path := tmp_path / "rows.parquet")
    model, expected_model = (train_model(item, ids=("ad",), id_l2=1e-3) for item in (text_path, path))
    assert compute_loss(model, path) == pytest.approx(compute_loss(expected_model, path), rel=1e-6)
