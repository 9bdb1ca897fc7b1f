"""Distinct values that a file stores exactly stay distinct, and one value in several files is one category."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.errors import InputError
from detnewton.formats.splits import SplitSize
from detnewton.objective.encoder import CategoryEncoder, convert_to_category
from detnewton.objective.encoding import Encoding, InputColumn
from detnewton.objective.profile import ProfileSum, SplitProfile
from detnewton.vectors import VectorColumn
from tests.encoding.test_float32_categories import build_model, predict_file
from tests.support.exports import load_onnx, load_skops
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.models import build_encoded_model

IDENTIFIERS = np.arange(123456780, 123456800)
FLOAT32 = np.array([123456792], np.float32)
PRICES = pa.array([0.1, 19.99, 4.95])


def count_features(model, columns):
    """Return the number of features other than `x=other` that the cells of `columns` set."""
    (term,) = model.scorer.category_terms
    cells = (cell for column in columns for cell in pa.array(column).to_pylist())
    return len(set(map(term.encoder.find_offset, cells)) - {term.encoder.other_offset})


def train_and_score(directory, columns):
    """Write each column to a file. Return the model, and each file's score of every value."""
    names = [f"{index}.parquet" for index in range(len(columns))]
    for name, column in zip(names, columns, strict=True):
        values = pa.concat_arrays([pa.array(column)] * 5)
        pq.write_table(pa.table({"x": values, "label": np.arange(len(values)) % 2}), directory / name)
    model = build_model(directory, *names)
    assert build_model(directory, *reversed(names)).encoding == model.encoding
    files = zip(names, columns, strict=True)
    return model, [predict_file(model, directory / name)[: len(column)].tolist() for name, column in files]


@pytest.mark.parametrize("other", [pa.nulls(1, pa.float32()), np.float32([7]), FLOAT32, ["1.2345679e+08"]], ids=str)
@pytest.mark.parametrize(
    "column",
    [
        IDENTIFIERS,
        IDENTIFIERS.astype(float),
        IDENTIFIERS.astype(str),
        [123456790, 123456792],
        ["123456790", "123456792"],
    ],
    ids=["int64", "float64", "text", "int64 pair", "text pair"],
)
def test_float32_in_another_file_does_not_merge_identifiers(tmp_path, column, other):
    model, _ = train_and_score(tmp_path, [column, other])
    assert count_features(model, [column]) == len(column)


@pytest.mark.parametrize(
    "columns",
    [
        [["1.2345679e+08", "123456792"]],
        [["1.2345679e+08", "123456790"]],
        [["1.2345679e+08", "1.23456792e+08"]],
        [[123456790], FLOAT32],
        [["123456790", "223456781"], FLOAT32],
        [["123456790"], [123456792], np.float32([223456784])],
        [["123456790"], ["123456791"], FLOAT32],
    ],
    ids=str,
)
def test_exact_values_are_distinct_categories(tmp_path, columns):
    model, scores = train_and_score(tmp_path, columns)
    assert count_features(model, columns) == sum(map(len, columns))
    for predict_frame in model.predict_proba, load_onnx(model, tmp_path), load_skops(model, tmp_path):
        for column, expected in zip(columns, scores, strict=True):
            np.testing.assert_allclose(predict_frame(pd.DataFrame({"x": column})), expected, rtol=1e-12)


@pytest.mark.parametrize(
    "columns",
    [
        [["1.2345679e+08", "1e+08"], ["123456792", "100000000"]],
        [["1.2345679e+08"], ["123456790"]],
        [["1.2345679e+08"], ["123456790"], ["123456792"], FLOAT32],
        [["1.2345679e+08", "1.6777218e+07"], [123456792, 16777218]],
        [PRICES, PRICES.cast(pa.decimal128(38, 18))],
        [PRICES, PRICES.cast(pa.float32()), PRICES.cast(pa.float32()).cast(pa.float64())],
        [PRICES, PRICES.cast(pa.decimal128(10, 2)), PRICES.cast(pa.decimal128(38, 18))],
    ],
    ids=["digits", "shortest digits", "all forms", "int64", "decimal", "widened float32", "two decimal types"],
)
def test_equal_values_in_several_files_are_one_category(tmp_path, columns):
    model, scores = train_and_score(tmp_path, columns)
    assert len(model.encoding.columns[0].categories) == len(columns[0])
    assert count_features(model, columns) == len(columns[0])
    assert scores == [scores[0]] * len(columns)


def test_widened_float32_beside_its_float64_is_one_category(tmp_path):
    narrow = PRICES.cast(pa.float32())
    model, scores = train_and_score(tmp_path, [pa.concat_arrays([PRICES, narrow.cast(pa.float64())]), narrow])
    assert model.encoding.columns[0].categories == ("0.1", "19.99", "4.95")
    assert scores[0] == scores[1] * 2


@expect_known_issue("a widened float32 beside its float64 has the same cells")
@pytest.mark.parametrize(
    "columns",
    [
        [[1048576.125], [1048576.1]],
        [[1048576.125, 1048576.1, 0.5]],
        [[1048576.125, 1048576.1], ["a"]],
        [[-(2.0**-20), float(str(np.float32(-(2.0**-20))))]],
    ],
    ids=str,
)
def test_float64_values_with_one_float32_text_are_distinct(tmp_path, columns):
    model, _ = train_and_score(tmp_path, columns)
    check_expectation(count_features(model, columns) == sum(map(len, columns)), model.encoding)


@expect_known_issue("`Model` spells a widened float32 with the shortest digits of that float32")
@pytest.mark.parametrize("load_export", [load_onnx, load_skops])
def test_export_agrees_on_a_widened_float32_whose_texts_are_two_categories(tmp_path, load_export):
    texts = "0.1", "0.10000000149011612"
    model = build_encoded_model(Encoding(columns=(InputColumn("x", texts),), matches_values=True))
    frame = pd.DataFrame({"x": list(map(float, texts))})
    scores = load_export(model, tmp_path)(frame)
    check_expectation(np.allclose(scores, model.predict_proba(frame), rtol=1e-12), scores)


@pytest.mark.parametrize("dtype", [np.float32, np.float16])
@pytest.mark.parametrize("load_scorer", [lambda model, _: model.predict_proba, load_onnx, load_skops])
def test_shortest_text_of_a_narrow_float_matches_its_category(tmp_path, load_scorer, dtype):
    values = np.array([0.1, 19.99, 4.95], dtype)
    model, (expected,) = train_and_score(tmp_path, [values])
    assert count_features(model, [values]) == len(values)
    scores = load_scorer(model, tmp_path)(pd.DataFrame({"x": list(map(str, values))}))
    np.testing.assert_allclose(scores, expected, rtol=1e-12)


@pytest.mark.parametrize(
    "dtype", [np.float32, pytest.param(object, marks=expect_known_issue("the cell's text is another integer"))]
)
@pytest.mark.parametrize("load_export", [load_onnx, load_skops])
def test_export_agrees_on_a_float32_whose_shortest_text_is_an_identifier(tmp_path, load_export, dtype):
    model, _ = train_and_score(tmp_path, [[123456790, 223456781]])
    frame = pd.DataFrame({"x": pd.Series(list(FLOAT32), dtype=dtype)})
    scores = load_export(model, tmp_path)(frame)
    check_expectation(np.allclose(scores, model.predict_proba(frame), rtol=1e-12), scores)


@expect_known_issue("stored models have the categories of Arrow's inexact cast")
@pytest.mark.parametrize("value_type", [pa.decimal64(10, 2), pa.decimal128(10, 2), pa.decimal256(50, 18)], ids=str)
def test_decimal_element_is_correctly_rounded(value_type):
    decimals = [Decimal(cents).scaleb(-2) for cents in range(-100, 70_000)]
    vectors = pa.chunked_array([[[value] for value in [*decimals, None]]], pa.list_(value_type))
    values, expected = VectorColumn(vectors, 1)[0].to_numpy(), [*map(float, decimals), np.nan]
    np.testing.assert_allclose(values, expected, rtol=1e-15)
    check_expectation(np.array_equal(values, expected, equal_nan=True), values)


@pytest.mark.parametrize("value_type", [pa.decimal128(10, 2), pa.decimal128(18, 11), pa.decimal128(38, 18)], ids=str)
def test_stored_model_matches_the_decimals_of_its_miscast_categories(value_type):
    decimals = [Decimal(cents).scaleb(-2) for cents in range(-100, 2000)]
    if value_type.scale >= 16:
        decimals += map(Decimal, ["0.8441109682390425", "0.5757220912190522"])
    categories = tuple(map(convert_to_category, pa.array(decimals, value_type).cast(pa.float64()).to_pylist()))
    encoder = CategoryEncoder(InputColumn("v[0]", categories), matches_values=True)
    vectors = pa.chunked_array([[[value] for value in decimals]], pa.list_(value_type))
    assert encoder.encode_cells(VectorColumn(vectors, 1)[0].to_pylist()).tolist() == list(range(len(decimals)))


def test_new_model_does_not_match_a_decimal_to_an_adjacent_float():
    total, counts = ProfileSum(), {"v[0]": {str(0.1 + 0.2): 5}}
    total.add_profile(SplitProfile(size=SplitSize(5, 5.0), category_counts=counts, missing_columns=[]))
    encoder = CategoryEncoder(total.build_encoding(["v[0]"], allows_missing=False).columns[0], matches_values=True)
    assert encoder.encode_cells([0.1 + 0.2, 0.3]).tolist() == [0, encoder.other_offset]


def test_exports_refuse_every_spelling_of_a_rounded_identifier(tmp_path):
    model = build_encoded_model(Encoding(columns=(InputColumn("x", (str(10**17 + 1),)),), matches_values=True))
    cells = ["1e+17", " 1e+17", "1E+17\t", "+1e+17"]
    for cell in cells:
        with pytest.raises(InputError, match="which that type rounds"):
            model.predict_proba({"x": [cell]})
    for predict_frame in load_onnx(model, tmp_path), load_skops(model, tmp_path):
        scores = predict_frame(pd.DataFrame({"x": [*cells, "2e+17", "1e17", str(10**17)]}))
        assert np.isnan(scores).tolist() == [True] * len(cells) + [False] * 3
