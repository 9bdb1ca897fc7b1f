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
from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from detnewton.objective.profile import ProfileSum, SplitProfile
from detnewton.readers.segment_columns import join_segment_parts, read_segment_parts
from detnewton.readers.tables import open_table
from testing.exports import load_onnx, load_skops
from testing.models import build_encoded_model, build_model
from testing.tables import train_model

DISTINCT_CELLS = {
    "zero decimals": ["1", "1.000", "500"],
    "decimal comma": ["1", "1,0", "500"],
    "versions": ["2.00", "2.000", "2.1"],
    "padding bytes": [b"\x01\x20", b"\x01\x09", b"\x02\x02"],
    "spaces": [b"a", b"a ", b" "],
    "little-endian": [value.to_bytes(8, "little") for value in (1, 256, 32)],
}
CLICK_RATES = np.array([0.1, 0.5, 0.8])


def build_rows(cells):
    labels = (np.arange(100) < 100 * CLICK_RATES[:, None]).ravel()
    return pa.table({"code": [cell for cell in cells for _ in range(100)], "x": [0.0] * 300, "label": labels})


@pytest.mark.parametrize(
    ("name", "layout"),
    [
        (name, layout)
        for name, cells in DISTINCT_CELLS.items()
        for layout in ("one file", "csv" if isinstance(cells[0], str) else "a file for each value")
    ],
)
def test_each_distinct_cell_has_its_own_click_rate(tmp_path, name, layout):
    rows, directory = build_rows(cells := DISTINCT_CELLS[name]), tmp_path / "data"
    directory.mkdir()
    if layout == "csv":
        pyarrow.csv.write_csv(rows, directory / "rows.csv")
    else:
        for index, start in enumerate(range(0, 300, step := 300 if layout == "one file" else 100)):
            pq.write_table(rows.slice(start, step), directory / f"{index}.parquet", row_group_size=100)
    train_model(directory, categorical=("code",)).save(tmp_path / "model.json")
    model, frame = Model.load(tmp_path / "model.json"), pd.DataFrame({"code": cells, "x": 0.0})
    assert model.format_version == 6
    np.testing.assert_allclose(expected := model.predict_proba(frame), CLICK_RATES, atol=0.02)
    score_file(model, str(directory), tmp_path / "scores.parquet")
    np.testing.assert_allclose(pq.read_table(tmp_path / "scores.parquet")[0], expected.repeat(100))
    frame["code"] = [cell.decode() if isinstance(cell, bytes) else cell for cell in cells]
    for load_export in load_onnx, load_skops:
        np.testing.assert_allclose(load_export(model, tmp_path)(frame), expected)
    for scorer in model, build_model(feature_names=["x"], coefficients=[1.0]):
        segments = evaluate_files(scorer, str(directory), DataSettings(), ["code"]).segments
        assert sorted(segment.click_rate for segment in segments) == pytest.approx(CLICK_RATES)


@pytest.mark.parametrize(("allows_exact_types", "expected"), [(True, ("1", "1.000", "500")), (False, ("1", "500"))])
def test_type_does_not_depend_on_the_splits_of_a_file(tmp_path, allows_exact_types, expected):
    rows = pa.table({"code": np.repeat(DISTINCT_CELLS["zero decimals"], 2**15)})
    pq.write_table(rows, tmp_path / "rows.parquet", row_group_size=2**15)
    (file,), total = find_files(str(tmp_path)), ProfileSum()
    for part in range(3):
        split = Split(FileEntry(0, "shard", "rows.parquet", file.size, True), part, 3)
        profile = profile_split(file, split, DataSettings(categorical=("code",)), ["code"])
        total.add_profile(decode_value(encode_value(profile), SplitProfile))
    assert total.build_encoding(["code"], False, allows_exact_types).columns[0].categories == expected


@pytest.mark.parametrize("name", ["zero decimals", "little-endian"])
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
