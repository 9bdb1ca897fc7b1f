"""Every scorer agrees on a column of each Arrow type that the readers accept, with and without nulls."""

from decimal import Decimal
from itertools import product

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.profiling import profile_split
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.objective.profile import ProfileSum
from testing.exports import load_onnx, load_skops
from testing.models import build_encoded_model

ROW_COUNT = 1200
NUMBERS = [
    pa.array([True, False]),
    pa.array([-128, 0, 7], pa.int8()),
    pa.array([0, 1, 255], pa.uint8()),
    pa.array([-5, 3, 20], pa.int64()),
    pa.array(np.array([0.1, -2.5, 3], np.float16)),
    pa.array([0.1, -2.5, 1e-7], pa.float32()),
    pa.array([0.1, -2.5, 1e-7], pa.float64()),
    pa.array(map(Decimal, ["0", "0.1", "-2.5"]), pa.decimal128(10, 2)),
    pa.array(map(Decimal, ["0", "1", "2"]), pa.decimal128(38, 18)),
    pa.array(map(Decimal, ["0", "1e-7", "0.12345678901234567890123"]), pa.decimal256(76, 38)),
]
CATEGORIES = [
    *(values for values in NUMBERS if not pa.types.is_floating(values.type)),
    pa.array(np.array([-2047, 0, 1080], np.float16)),
    pa.array([1000001.0, -0.0, 2.0**24 - 1], pa.float32()),
    pa.array([1e15, 2.0**53 - 1, 3.0]),
    pa.array([10**17 + 1, 10**17 + 2], pa.decimal128(38, 9)),
    pa.array(["1.1", "1.10", "1.2"]),
    pa.array(["news", "Zürich", "NA", "None", "x" * 200], pa.large_string()),
    pa.array([b"news", b"tv\0\0", b"7", b"entertainment", b"x" * 200], pa.binary()),
]


def name_column(values):
    return f"{values.type}-{values[0]}"


def draw_column(values, has_nulls, is_dictionary):
    """Return a column in two chunks, and each row's index in `values`, which is -1 for a null."""
    indices = np.random.default_rng(0).integers(-has_nulls, len(values), size=ROW_COUNT)
    arrow_indices = pa.array(indices, mask=indices < 0)
    column = pa.DictionaryArray.from_arrays(arrow_indices, values) if is_dictionary else values.take(arrow_indices)
    return pa.chunked_array([column[:100], column[100:]]), indices


def check_scorers(model, column, margins, path, settings):
    table, expected = pyarrow.feather.read_table(path), expit(margins + model.intercept)
    score_file(model, str(path), path.with_name("scores.parquet"))
    results = {
        "predict": pq.read_table(path.with_name("scores.parquet"))[0],
        "table": model.predict_proba(table),
        "array": model.predict_proba({"x": column.combine_chunks()}),
        "chunks": model.predict_proba({"x": column}),
        "lists": model.predict_proba(table.to_pydict()),
    }
    # pandas has no categorical type of float16.
    is_convertible = column.type != pa.dictionary(pa.int64(), pa.float16())
    frame = (table if is_convertible else pa.table({"x": column.cast(pa.float16())})).to_pandas()
    results["frame"] = model.predict_proba(frame)
    results["onnx"] = load_onnx(model, path.parent)(frame)
    results["skops"] = load_skops(model, path.parent)(frame)
    for name, probabilities in results.items():
        np.testing.assert_allclose(probabilities, expected, rtol=1e-12, err_msg=name)
    loss = np.logaddexp(0, np.where(table["label"], -1, 1) * (margins + model.intercept)).mean()
    assert evaluate_files(model, str(path), settings).log_loss == pytest.approx(loss, rel=1e-12)


def write_column(column, directory):
    """The chunks are combined, because Arrow's writer corrupts float16 dictionaries when it unifies them."""
    table = pa.table({"x": column.combine_chunks(), "label": np.arange(ROW_COUNT) % 2})
    pyarrow.feather.write_feather(table, directory / "rows.arrow")
    return directory / "rows.arrow"


@pytest.mark.parametrize(("has_nulls", "is_dictionary"), [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize("values", NUMBERS, ids=name_column)
def test_scorers_agree_on_a_numeric_column(tmp_path, values, has_nulls, is_dictionary):
    column, indices = draw_column(values, has_nulls, is_dictionary)
    model = build_encoded_model(Encoding(columns=(InputColumn("x", has_indicator=True),), allows_missing=True))
    slope, missing_margin = model.coefficients
    margins = np.array([*(slope * float(value) for value in values.to_pylist()), missing_margin])

    check_scorers(model, column, margins[indices], write_column(column, tmp_path), DataSettings(missing="indicator"))


@pytest.mark.parametrize(("has_nulls", "is_dictionary"), [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize("values", CATEGORIES, ids=name_column)
def test_scorers_agree_on_the_categories_of_the_training_file(tmp_path, values, has_nulls, is_dictionary):
    column, indices = draw_column(values, has_nulls, is_dictionary)
    path, settings, profiles = write_column(column, tmp_path), DataSettings(categorical=("x",)), ProfileSum()
    (file,) = find_files(str(path))
    split = Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable))
    profiles.add_profile(profile_split(file, split, settings, ["x"]))
    model = build_encoded_model(profiles.build_encoding(["x"], allows_missing=False))
    (term,) = model.scorer.category_terms
    margins = np.array([term.find_coefficient(cell) for cell in [*values.to_pylist(), None]])
    assert len({*margins[:-1], term.other_coefficient}) == len(values) + 1

    check_scorers(model, column, margins[indices], path, settings)


def build_category_model(*categories):
    return build_encoded_model(Encoding(columns=(InputColumn("x", categories),), matches_values=True))


def test_null_in_a_dictionary_column_is_refused_if_no_cell_may_be_missing():
    model = build_encoded_model(Encoding(columns=(InputColumn("x"),)))
    with pytest.raises(InputError, match="'x' is NaN or null at row index 1"):
        model.predict_proba(pa.table({"x": pa.array([1.0, None]).dictionary_encode()}))


def test_skops_scores_none_in_a_numeric_column_as_its_mean(tmp_path):
    model = build_encoded_model(Encoding(columns=(InputColumn("x"),), allows_missing=True), fill_values={"x": 3.0})
    scores = load_skops(model, tmp_path)(pd.DataFrame([{"x": None}]))
    np.testing.assert_allclose(scores, model.predict_proba({"x": 3.0}), rtol=1e-12)


def test_skops_matches_bytes_that_are_not_utf8(tmp_path):
    model = build_category_model("\\xff\\x80a" * 8)
    scores = load_skops(model, tmp_path)(pd.DataFrame({"x": [b"\xff\x80a" * 8, b"\xfe"]}))
    np.testing.assert_allclose(scores, expit(np.add(model.coefficients, model.intercept)), rtol=1e-12)


def test_score_of_a_decimal_does_not_depend_on_earlier_cells():
    model = msgspec.structs.replace(build_category_model("1.1", "1.10"), intercept=0.0)
    assert model.compute_margins({"x": [Decimal("1.1"), Decimal("1.10")]}).tolist() == model.coefficients[:2]


@pytest.mark.parametrize(
    ("cells", "dtype"), [([Decimal("1.1"), Decimal("1.10")], object), (["\x001.1", "\x001.10"], "string[python]")]
)
def test_score_of_a_cell_does_not_depend_on_the_length_of_its_frame(cells, dtype):
    model = msgspec.structs.replace(build_category_model("1.1", "1.10"), intercept=0.0)
    frame = pd.DataFrame({"x": cells * ROW_COUNT}, dtype=dtype)
    assert model.compute_margins(frame).tolist() == model.coefficients[:2] * ROW_COUNT


@pytest.mark.parametrize("load_export", [load_onnx, load_skops])
def test_export_gives_nan_for_an_identifier_that_a_float_has_rounded(tmp_path, load_export):
    model = build_category_model("7", str(10**17 + 1))
    predict_frame, exact = load_export(model, tmp_path), pd.DataFrame({"x": [7, 10**17 + 1, 10**17]})

    np.testing.assert_allclose(predict_frame(exact), model.predict_proba(exact), rtol=1e-12)
    assert np.isnan(predict_frame(exact[:2].astype(float))).tolist() == [False, True]


@pytest.mark.parametrize(
    ("categories", "load_export"),
    [
        *product([("7", "-30", "1200"), ("0.1", "-2.5", "3"), ("New York", "Zürich", "7")], [load_onnx, load_skops]),
        (("New York", "0.1"), load_onnx),
        (("New York", "0.1"), load_skops),
        (("New York", "1.1", "1.10", "-1e-07"), load_skops),
    ],
)
def test_export_scores_every_spelling_that_the_manual_lists(tmp_path, load_export, categories):
    cells = [padding.format(category) for category in categories for padding in ("{}", " {}", "{} ", " {} ")]
    model, numbers = build_category_model(*categories), []
    for number in (Decimal(category) for category in categories if category[-1].isdigit()):
        cells += [str(float(number)), str(float(np.float32(number)))]
        numbers += [Decimal(f"{number:.{scale}f}") for scale in range(1, 39)]
    predict_frame = load_export(model, tmp_path)
    frame = pd.DataFrame({"x": [*cells, "", "NULL", "NaN"]})
    np.testing.assert_allclose(predict_frame(frame), model.predict_proba(frame), rtol=1e-12)
    scores = predict_frame(frame := pd.DataFrame({"x": numbers}))
    np.testing.assert_allclose(scores, model.predict_proba(frame), rtol=1e-12)


@pytest.mark.parametrize("load_export", [load_onnx, load_skops])
def test_export_removes_the_padding_of_long_categories(tmp_path, load_export):
    categories = [f"{index} " + "é " * 60 + "end" for index in range(50)]
    frame = pd.DataFrame({"x": [*categories, *(f"   {category}  " for category in categories)]})
    model = build_category_model(*categories)
    np.testing.assert_allclose(load_export(model, tmp_path)(frame), model.predict_proba(frame), rtol=1e-12)


def test_skops_matches_a_fraction_whose_padding_is_not_ascii(tmp_path):
    column = InputColumn("x", ("5.5", "6.7"), aliases=("6.7\N{NO-BREAK SPACE}",))
    model = build_encoded_model(Encoding(columns=(column,), matches_values=True))
    for cells in ["5.5", *column.aliases, "8"], [5.5, 6.7, 8.0]:
        frame = pd.DataFrame({"x": cells})
        np.testing.assert_allclose(load_skops(model, tmp_path)(frame), model.predict_proba(frame), rtol=1e-12)


@pytest.mark.parametrize(
    "column",
    [
        InputColumn("x", (str(10**11),)),
        InputColumn("x", ("123456792",), aliases=("1.2345679e+08",)),
        InputColumn("x", ("5.5",)),
        InputColumn("x", (str(10**17 + 1),)),
    ],
    ids=["round integer", "float32", "fraction", "large integer"],
)
def test_skops_scores_an_unlisted_cell_that_is_not_ascii(tmp_path, column):
    model = build_encoded_model(Encoding(columns=(column,), matches_values=True))
    predict_frame = load_skops(model, tmp_path)
    frame = pd.DataFrame({"x": [f"{column.categories[0]}\N{NO-BREAK SPACE}", "Zürich"]})
    scores = predict_frame(frame)
    np.testing.assert_allclose(scores, model.predict_proba(frame), rtol=1e-12)


@pytest.mark.parametrize("identifier", [10**17, 10**17 + 1])
@pytest.mark.parametrize("dtype", ["Int64", "UInt64", "int64[pyarrow]"])
def test_skops_matches_a_large_identifier_beside_a_missing_cell(tmp_path, identifier, dtype):
    model = build_category_model("7", str(identifier))
    frame = pd.DataFrame({"x": pd.array([10**17, 10**17 + 1, None, 7], dtype)})
    np.testing.assert_allclose(load_skops(model, tmp_path)(frame), model.predict_proba(frame), rtol=1e-12)
