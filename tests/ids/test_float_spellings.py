"""A data frame holds integer ids with a null as floats, and its CSV writer spells them as such."""

import re
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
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


def train_two_ids(directory, cells, **settings):
    rows = pa.table({"x": np.arange(90) % 7, "ad": pa.concat_arrays([pa.array(cells)] * 45), "label": [1, 0] * 45})
    pq.write_table(rows, directory / "rows.parquet")
    return train_model(directory / "rows.parquet", ids=("ad",), id_l2=1e-3, **settings)


@pytest.mark.parametrize("convert_id", [int, str])
@pytest.mark.parametrize(
    ("trained_id", "cell"),
    [
        (1234570, f"{1234567:g}"),
        (2**53, f"{2**53 + 1:.18e}"),
        (87654320, "8.765432E7"),
        (23_456_789_000, "2.3456789e+10"),
    ],
    ids=["digits", "float64", "java_float32", "arrow"],
)
def test_spelling_that_may_be_rounded_is_refused_in_scoring(tmp_path, trained_id, cell, convert_id):
    """A model of text ids has no `is_integer`, like every model of release 0.5.1."""
    model = train_two_ids(tmp_path, [convert_id(trained_id), convert_id(5)])
    (path := tmp_path / "rows.csv").write_text(f"x,ad,label\n0,5,1\n0,{cell},0\n")
    with pytest.raises(InputError, match=f"column 'ad', row 2: .*'{re.escape(cell)}' may be a rounded integer"):
        compute_loss(model, path)


def test_trained_text_that_looks_rounded_keeps_its_coefficient(tmp_path):
    model = train_two_ids(tmp_path, ["1.5e+10", "a"])
    (path := tmp_path / "rows.csv").write_text("x,ad,label\n0,1.5e+10,1\n0,1.5e+10,0\n")
    margin = model.intercept + model.find_id_coefficient("ad", "1.5e+10")
    assert margin > 1
    assert compute_loss(model, path) == pytest.approx(np.logaddexp(0, [margin, -margin]).mean(), rel=1e-6)


CONTAINERS = {
    "list": list,
    "numpy": lambda cells: np.array(cells, object),
    "arrow": pa.array,
    "dictionary": lambda cells: pa.array(["unused", *cells]).dictionary_encode()[1:],
    "lists": lambda cells: pa.array([[cell] for cell in cells]),
}


@pytest.mark.parametrize("container", CONTAINERS)
def test_integer_ids_take_every_exact_spelling_and_refuse_other_text(tmp_path, container):
    model = train_two_ids(tmp_path, [100_000, -7])

    def compute_margins(cells):
        return model.compute_margins({"x": [0] * len(cells), "ad": cells})

    spellings = {
        100_000: ["100000", "100000.0", "100000,00", "+100000", "0100000", " 100000 ", "1e+05", "1.00000E5"],
        -7: ["-7", "-07", "-7.", "-7,0e+00"],
        None: ["", "NA", "-", "null", "None", None, "8"],
    }
    for value, cells in spellings.items():
        expected = compute_margins([value] * len(cells))
        np.testing.assert_array_equal(compute_margins(CONTAINERS[container](cells)), expected)
    for cell in "abc", "7.5", "1,000", "1e5", "1.23457e+06", f"{2.0**53}", "--7", "7-", "true":
        with pytest.raises(InputError, match=rf"column 'ad': .*'{re.escape(cell)}'.*row index 2"):
            compute_margins(CONTAINERS[container](["-7", "NA", cell]))


@pytest.mark.parametrize(
    "cells", [[Decimal("1.00"), Decimal("2.00")], ["1", "2"], pa.nulls(2, pa.int64())], ids=["decimal", "text", "null"]
)
def test_column_that_does_not_declare_integer_ids_scores_any_text(tmp_path, cells):
    model = train_two_ids(tmp_path, cells)
    assert model.compute_margins({"x": [0, 0], "ad": ["abc", "0.5"]}).tolist() == [model.intercept] * 2


@pytest.mark.parametrize("writer", [*WRITERS, "r"])
def test_model_of_a_csv_file_equals_that_of_its_parquet_file(tmp_path, writer):
    pq.write_table(rows := create_rows(), path := tmp_path / "rows.parquet")
    if writer == "r":
        rows.to_pandas().to_csv(tmp_path / "rows.csv", index=False, na_rep="NA", float_format="%.17g")
    else:
        WRITERS[writer](rows.to_pandas(), tmp_path / "rows.csv")
    model, expected = (train_model(item, ids=("ad",), id_l2=1e-3) for item in (tmp_path / "rows.csv", path))
    np.testing.assert_array_equal(model.get_id_arrays()["ad"][0], expected.get_id_arrays()["ad"][0])
    np.testing.assert_allclose(model.compute_margins(rows), expected.compute_margins(rows), atol=1e-3)


def write_late_cell(path, cell):
    """The cell follows the rows from which a CSV file declares its type."""
    lines = [f"{index % 7},{('3', 'NA', '5')[index % 3]},{index % 5 // 4}" for index in range(30_000)]
    path.write_text("\n".join(["x,ad,label", *lines, f"0,{cell},1", ""]))
    return path


def test_spelling_that_may_be_rounded_is_refused_in_training(tmp_path):
    with pytest.raises(InputError, match=r"column 'ad', row 30001: .*'1.23457e\+06' may be a rounded .*write the ids"):
        train_model(write_late_cell(tmp_path / "rows.csv", "1.23457e+06"), ids=("ad",))


@pytest.mark.parametrize("cell", ["abc", "003"])
def test_late_text_cell_makes_a_csv_column_text(tmp_path, cell):
    model = train_model(write_late_cell(tmp_path / "rows.csv", cell), ids=("ad",))
    assert len(model.get_id_arrays()["ad"][0]) == 4
    assert model.find_id_coefficient("ad", cell) > 0 == model.find_id_coefficient("ad", "unseen")


def test_unsampled_text_file_makes_a_column_of_integers_text(tmp_path):
    for index in range(12):
        rows = create_rows([*"abcdef", None])[:100] if index == 11 else create_rows()
        pq.write_table(rows, tmp_path / f"{index:02}.parquet")
    model = train_model(tmp_path, ids=("ad",))
    assert len(model.get_id_arrays()["ad"][0]) == 12
    assert model.find_id_coefficient("ad", "a") != 0 == model.find_id_coefficient("ad", "unseen")


def test_text_ids_with_the_bytes_of_float_spellings_train(tmp_path):
    frame = create_rows([*range(6), None]).to_pandas()
    WRITERS["decimal_comma"](frame, float_path := tmp_path / "floats.csv")
    rows = create_rows([*(f"{index},0" for index in range(6)), None])
    WRITERS["decimal_comma"](rows.to_pandas(), text_path := tmp_path / "texts.csv")
    assert text_path.read_bytes() == float_path.read_bytes()
    pq.write_table(rows, path := tmp_path / "rows.parquet")
    model, expected_model = (train_model(item, ids=("ad",), id_l2=1e-3) for item in (text_path, path))
    assert compute_loss(model, path) == pytest.approx(compute_loss(expected_model, path), rel=1e-6)
