"""Cells that their writer distinguished stay distinct, and one value in several writers' notations stays one."""

import enum

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from detnewton import Model
from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.profiling import profile_split
from detnewton.model.categories import canonicalize_category, format_cell
from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from detnewton.objective.profile import ProfileSum, SplitProfile
from detnewton.readers.segment_columns import join_segment_parts, read_segment_parts
from detnewton.readers.tables import open_table
from testing.exports import load_onnx, load_skops
from testing.known_issues import check_expectation, expect_known_issue
from testing.models import build_encoded_model, build_model
from testing.tables import train_model

DISTINCT_CELLS = {
    "padding bytes": [b"\x01\x20", b"\x01\x09", b"\x02\x02"],
    "little-endian": [value.to_bytes(8, "little") for value in (1, 256, 32)],
}
CLICK_RATES = np.array([0.1, 0.5, 0.8])


def build_rows(cells):
    labels = (np.arange(100) < 100 * CLICK_RATES[:, None]).ravel()
    return pa.table({"code": [cell for cell in cells for _ in range(100)], "x": [0.0] * 300, "label": labels})


@pytest.mark.parametrize("layout", ["one file", "a file for each value"])
@pytest.mark.parametrize("name", DISTINCT_CELLS)
def test_each_distinct_cell_has_its_own_click_rate(tmp_path, name, layout):
    rows, directory = build_rows(cells := DISTINCT_CELLS[name]), tmp_path / "data"
    directory.mkdir()
    for index, start in enumerate(range(0, 300, step := 300 if layout == "one file" else 100)):
        pq.write_table(rows.slice(start, step), directory / f"{index}.parquet", row_group_size=100)
    train_model(directory, categorical=("code",)).save(tmp_path / "model.json")
    model, frame = Model.load(tmp_path / "model.json"), pd.DataFrame({"code": cells, "x": 0.0})
    assert model.format_version == 6
    np.testing.assert_allclose(expected := model.predict_proba(frame), CLICK_RATES, atol=0.02)
    score_file(model, str(directory), tmp_path / "scores.parquet")
    np.testing.assert_allclose(pq.read_table(tmp_path / "scores.parquet")[0], expected.repeat(100))
    frame["code"] = [cell.decode() for cell in cells]
    for load_export in load_onnx, load_skops:
        np.testing.assert_allclose(load_export(model, tmp_path)(frame), expected)
    for scorer in model, build_model(feature_names=["x"], coefficients=[1.0]):
        segments = evaluate_files(scorer, str(directory), DataSettings(), ["code"]).segments
        assert sorted(segment.click_rate for segment in segments) == pytest.approx(CLICK_RATES)


def test_type_does_not_depend_on_the_splits_of_a_file(tmp_path):
    rows = pa.table({"code": np.repeat(DISTINCT_CELLS["padding bytes"], 2**15)})
    pq.write_table(rows, tmp_path / "rows.parquet", row_group_size=2**15)
    (file,), total = find_files(str(tmp_path)), ProfileSum()
    for part in range(3):
        split = Split(FileEntry(0, "shard", "rows.parquet", file.size, True), part, 3)
        profile = profile_split(file, split, DataSettings(categorical=("code",)), ["code"])
        total.add_profile(decode_value(encode_value(profile), SplitProfile))
    assert total.build_encoding(["code"], False).columns[0].categories == ("\x01\t", "\x01 ", "\x02\x02")


@pytest.mark.parametrize("name", DISTINCT_CELLS)
def test_cross_distinguishes_the_categories_of_its_feature(tmp_path, name):
    pq.write_table(build_rows(cells := DISTINCT_CELLS[name]), tmp_path / "rows.parquet")
    model = train_model(tmp_path, categorical=("code",), cross=("code:x",))
    assert len(model.get_id_arrays()["code:x"][0]) == len(cells)


@pytest.mark.parametrize(
    ("first", "second", "delimiter"), [("7", "7.0", ","), ("7", "7,0", ";"), ("7", "7.00", ","), ("7.00", "7.00", ",")]
)
def test_one_integer_in_the_notations_of_two_writers_is_one_category(tmp_path, first, second, delimiter):
    pq.write_table(pa.table({"code": [first] * 20, "label": [0, 1] * 10}), tmp_path / "0.parquet")
    lines = [f"code{delimiter}label", *(f"{second}{delimiter}{index % 2}" for index in range(20))]
    (tmp_path / "1.csv").write_text("\n".join([*lines, ""]))
    model = train_model(tmp_path, categorical=("code",))
    assert (model.encoding.columns[0].categories, model.format_version) == (("7",), 4)


def test_binary_column_of_padded_text_is_text(tmp_path):
    pq.write_table(build_rows([b"US ", b"DE ", b"FRA"]), tmp_path / "rows.parquet")
    model = train_model(tmp_path, categorical=("code",))
    np.testing.assert_allclose(model.predict_proba({"code": ["US", "DE", "FRA"], "x": [0] * 3}), CLICK_RATES, atol=0.02)


@pytest.mark.parametrize("padding", [b" ", b"\0"])
@pytest.mark.parametrize("other_cells", [[b""], [b""] * 20, [b"US"] * 20, [b"C\x1aT"]])
def test_padded_binary_text_is_text_beside_blank_unpadded_and_rare_cells(tmp_path, padding, other_cells):
    pq.write_table(build_rows([cell.ljust(3, padding) for cell in (b"US", b"DE", b"FRA")]), tmp_path / "0.parquet")
    cells = [cell or 3 * padding for cell in other_cells]
    pq.write_table(build_rows(["US"] * 3)[: len(cells)].set_column(0, "code", pa.array(cells)), tmp_path / "1.parquet")
    model = train_model(tmp_path, categorical=("code",), missing="indicator")
    scores = model.predict_proba({"code": ["US", "DE", "US ", "DE "], "x": [0] * 4})
    assert scores[0] == scores[2] < scores[1] == scores[3] == pytest.approx(0.5, abs=0.02)


EQUAL_TEXTS = [
    ["US ", "US", " US", "US\0\0", "US \0", "US \0\0"],
    ["7.0", "7", "7.00 "],
    ["True", "true "],
    ["   ", "", "NULL"],
]


@pytest.mark.parametrize("cross", [None, ("code:x",)])
@pytest.mark.parametrize("other_cells", [["a"], ["M\x1aX"], ["\x01 ", "\x01\t", "\x01"], ["\t", "\n", " \0\0"]])
def test_other_categories_do_not_change_which_binary_texts_are_equal(tmp_path, other_cells, cross):
    groups = [*EQUAL_TEXTS, *([cell] for cell in other_cells)]
    rates = np.linspace(0.1, 0.9, len(groups))
    labels = (np.arange(100) < 100 * rates[:, None]).ravel()
    cells = [group[index % 2 % len(group)].encode() for group in groups for index in range(100)]
    pq.write_table(pa.table({"code": cells, "x": [0.0] * len(cells), "label": labels}), tmp_path / "rows.parquet")
    model = train_model(tmp_path, categorical=("code",), cross=cross, missing="indicator")
    frame = pd.DataFrame({"code": pd.Series([cell for group in groups for cell in group], dtype=object), "x": 0.0})
    scores, lengths = model.predict_proba(frame), list(map(len, groups))
    assert len(set(scores)) == len(groups)
    np.testing.assert_allclose(scores, rates.repeat(lengths), atol=0.02)
    segments = evaluate_files(model, str(tmp_path / "rows.parquet"), DataSettings(), ["code"]).segments
    assert sorted(segment.row_count for segment in segments) == [100] * len(groups)
    if not cross:
        np.testing.assert_allclose(load_skops(model, tmp_path)(frame), scores)
        is_listed = [not cell.startswith("US") or "\0" not in cell for cell in frame["code"]]
        np.testing.assert_allclose(load_onnx(model, tmp_path)(frame), np.where(is_listed, scores, np.nan))


@pytest.mark.parametrize("cross", [None, ("code:x",)])
@pytest.mark.parametrize("width", [1, 4, 8])
def test_packed_zero_is_not_missing(tmp_path, width, cross):
    pq.write_table(build_rows(cells := [bytes(width), (1).to_bytes(width, "little"), None]), tmp_path / "rows.parquet")
    scores = train_model(tmp_path, categorical=("code",), cross=cross).predict_proba({"code": cells, "x": [0] * 3})
    np.testing.assert_allclose(scores, CLICK_RATES, atol=0.02)


@pytest.mark.parametrize(
    "other_cell", [b"MX", pytest.param(b"M\x1a\0X", marks=expect_known_issue("the cell equals a packed 0"))]
)
def test_text_of_only_nuls_is_missing(tmp_path, other_cell):
    pq.write_table(build_rows([bytes(4), b"US \0\0", other_cell]), tmp_path / "rows.parquet")
    scores = train_model(tmp_path, categorical=("code",)).predict_proba({"code": [None, "US"], "x": [0] * 2})
    assert scores[1] == pytest.approx(CLICK_RATES[1], abs=0.02)
    check_expectation(scores[0] == pytest.approx(CLICK_RATES[0], abs=0.02), scores)


@pytest.mark.parametrize(("byte_order", "width"), [("little", 4), ("little", 8), ("big", 4), ("big", 8)])
def test_packed_integers_are_distinct_categories(byte_order, width):
    spellings = (format_cell(value.to_bytes(width, byte_order)) for value in range(20_000))
    assert len({canonicalize_category(spelling, CategoryType.BINARY) for spelling in spellings}) == 20_000


@pytest.mark.parametrize("cells", [[1, 2, 3], ["1", "2", "3"]])
def test_appended_exports_with_other_zero_decimals_keep_a_column_integer(tmp_path, cells):
    pq.write_table(build_rows(cells), tmp_path / "0.parquet")
    appended = pa.concat_tables(map(build_rows, [["1", "2", "3"], ["1.00", "2.00", "3.00"]]))
    pyarrow.csv.write_csv(appended, tmp_path / "1.csv")
    model = train_model(tmp_path, categorical=("code",))
    np.testing.assert_allclose(model.predict_proba({"code": [1, 2, 3], "x": [0] * 3}), CLICK_RATES, atol=0.02)


@expect_known_issue("the cells equal one value as two writers spell it")
@pytest.mark.parametrize(
    "cells", [["1", "1.000", "500"], ["1", "1,0", "500"], ["2.00", "2.000", "2.1"], [b"a", b"a ", b"b"]]
)
def test_categories_that_differ_in_zero_decimals_or_spaces_stay_distinct(tmp_path, cells):
    pq.write_table(build_rows(cells), tmp_path / "rows.parquet")
    scores = train_model(tmp_path, categorical=("code",)).predict_proba({"code": cells, "x": [0] * 3})
    check_expectation(np.allclose(scores, CLICK_RATES, atol=0.02), scores)


@expect_known_issue("the cells equal one value as two writers spell it")
def test_gate_has_a_segment_for_each_number_of_zero_decimals(tmp_path):
    pq.write_table(build_rows(["1", "1.000", "500"]), tmp_path / "rows.parquet")
    (span,) = open_table(find_files(str(tmp_path))[0], DataSettings()).read_spans(["code"])
    row_counts = np.bincount(join_segment_parts(list(read_segment_parts(span, "code"))).codes).tolist()
    check_expectation(row_counts == [100] * 3, row_counts)


def test_null_scores_as_na_among_the_integer_ids_of_a_csv_file(tmp_path):
    pyarrow.csv.write_csv(
        build_rows(["1", "2", "NA"]), tmp_path / "rows.csv", pyarrow.csv.WriteOptions(quoting_style="none")
    )
    margins = train_model(tmp_path, ids=("code",)).compute_margins({"code": ["NA", None], "x": [0, 0]})
    assert margins[0] == margins[1]


def test_array_that_drops_trailing_bytes_is_refused():
    column = InputColumn("code", ("\x01\x00",), category_type=CategoryType.BINARY)
    with pytest.raises(InputError, match="drops the trailing NUL bytes"):
        build_encoded_model(Encoding(columns=(column,))).predict_proba({"code": np.array([b"\x01\x00"])})


def build_typed_model(categories, category_type=CategoryType.INTEGER):
    column = InputColumn("x", tuple(map(str, categories)), category_type=category_type)
    return build_encoded_model(Encoding(columns=(column,), matches_values=True))


@pytest.mark.parametrize("load_export", [load_onnx, load_skops])
@pytest.mark.parametrize("category_type", [CategoryType.INTEGER, CategoryType.TEXT])
def test_export_scores_nan_for_exactly_the_floats_that_may_be_rounded(tmp_path, load_export, category_type):
    integers = [7, 999, 2047, 2048, 2050, 9999, 60000, 10**6, 2**24 - 1, 2**24, 2**24 + 1, 17 * 10**6, 10**8, 10**12]
    model = build_typed_model(integers := [*integers, *(-value for value in integers)], category_type)
    predict_frame = load_export(model, tmp_path)
    for dtype, limit in ("float16", 2**11), ("float32", 2**24), ("float64", 2**53):
        values = np.array([value for value in integers if abs(value) <= float(np.finfo(dtype).max)])
        scores, is_exact = predict_frame(pd.DataFrame({"x": values.astype(dtype)})), np.abs(values) < limit
        assert np.isnan(scores[~is_exact]).all()
        np.testing.assert_allclose(scores[is_exact], model.predict_proba({"x": values[is_exact]}))


@pytest.mark.parametrize("dtype", ["Float32", "float32[pyarrow]", "Float64", "float64[pyarrow]"])
def test_skops_scores_nan_for_a_nullable_float_that_may_be_rounded(tmp_path, dtype):
    model = build_typed_model([7, 2**24, 2**24 + 1])
    scores = load_skops(model, tmp_path)(pd.DataFrame({"x": pd.Series([7, None, 2**24], dtype=dtype)}))
    expected = model.predict_proba({"x": [7, None, 2**24]})
    np.testing.assert_allclose(scores, [*expected[:2], np.nan if "32" in dtype else expected[2]])


def test_onnx_scores_an_integer_with_an_exponent(tmp_path):
    model, values = build_typed_model([-120, 0, 7, 1234567]), [-120, 0, 7, 1234567, 8]
    texts = [[f"{value:e}", f"{value:.18e}", f"{value}0e-1", f" {value / 100:.8f}E2"] for value in values]
    texts[3][2] = "1234567.0e0"
    scores = load_onnx(model, tmp_path)(pd.DataFrame({"x": np.ravel(texts)}))
    np.testing.assert_allclose(scores, model.predict_proba({"x": np.repeat(values, 4)}))


def test_gate_has_a_segment_for_each_binary_value(tmp_path):
    pq.write_table(build_rows(DISTINCT_CELLS["padding bytes"]), tmp_path / "rows.parquet")
    (span,) = open_table(find_files(str(tmp_path))[0], DataSettings()).read_spans(["code"])
    column = join_segment_parts(list(read_segment_parts(span, "code")))
    assert np.bincount(column.codes).tolist() == [100] * 3


def test_member_of_an_integer_enumeration_is_its_value(tmp_path):
    placement = enum.Enum("Placement", {"BANNER": 1, "VIDEO": 2, "NATIVE": 3}, type=int)
    pq.write_table(build_rows([1, 2, 3]), tmp_path / "rows.parquet")
    untyped = Encoding(columns=(InputColumn("code", ("1", "2")),), matches_values=True)
    models = [train_model(tmp_path, **{setting: ("code",)}) for setting in ("categorical", "ids")]
    for model in *models, build_encoded_model(untyped):
        margins = [model.compute_margins({"code": cells, "x": [0] * 3}) for cells in (list(placement), [1, 2, 3])]
        np.testing.assert_array_equal(*margins)


@expect_known_issue("the cells equal one text with two kinds of padding")
def test_packed_integers_that_differ_in_a_last_space_byte_are_distinct_categories():
    spellings = (format_cell(value.to_bytes(8, "little")) for value in (16_961, 2_114_113))
    categories = {canonicalize_category(spelling, CategoryType.BINARY) for spelling in spellings}
    check_expectation(len(categories) == 2, categories)
