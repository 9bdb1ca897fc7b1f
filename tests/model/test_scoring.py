"""`Model`, `predict` and the exports score raw rows as a hand-written encoding does."""

import json
import math

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.errors import InputError
from detnewton.evaluation.predictions import score_file
from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from testing.exports import load_onnx, load_skops
from testing.models import build_encoded_model, build_model

COLUMNS = (
    InputColumn("margin", has_indicator=True),
    InputColumn("site", ("007", "other"), has_indicator=True),
    InputColumn("a=b"),
    InputColumn("slot", ("1", "7")),
    InputColumn("is_new", ("false", "true")),
    InputColumn("id", ()),
)
MODEL = build_encoded_model(
    Encoding(columns=COLUMNS, allows_missing=True), offset_column="exposure", fill_values={"a=b": 1.5}
)
TABLE = pa.table(
    {
        "id": ["a", "b", None, "d"],
        "is_new": [True, False, None, True],
        "slot": [7, 1, None, 9],
        "a=b": [2, None, 1, 0],
        "site": ["007", "other", None, "7"],
        "margin": [0.5, None, math.nan, -1.0],
        "exposure": [0.1, 0.2, 0.3, 0.4],
    }
)
FEATURES = {
    "margin": [0.5, 0, 0, -1],
    "margin=missing": [0, 1, 1, 0],
    'site="007"': [1, 0, 0, 0],
    'site="other"': [0, 1, 0, 0],
    "site=other": [0, 0, 0, 1],
    "site=missing": [0, 0, 1, 0],
    '"a=b"': [2, 1.5, 1, 0],
    'slot="1"': [0, 1, 0, 0],
    'slot="7"': [1, 0, 0, 0],
    "slot=other": [0, 0, 1, 1],
    'is_new="false"': [0, 1, 0, 0],
    'is_new="true"': [1, 0, 0, 1],
    "is_new=other": [0, 0, 1, 0],
    "id=other": [1, 1, 1, 1],
}
EXPECTED = expit(MODEL.coefficients @ np.array(list(FEATURES.values())) + MODEL.intercept + [0.1, 0.2, 0.3, 0.4])
FRAME = TABLE.to_pandas()


@pytest.mark.parametrize(
    "rows",
    [TABLE, TABLE.to_pydict(), FRAME, FRAME.convert_dtypes(), FRAME.astype({"site": "category"}), FRAME.to_records()],
    ids=["arrow", "lists", "pandas", "nullable", "categories", "records"],
)
def test_model_scores_raw_rows(rows):
    assert MODEL.feature_names == list(FEATURES)
    np.testing.assert_allclose(Model.decode_json(MODEL.encode_json()).predict_proba(rows), EXPECTED, rtol=1e-14)


def test_model_scores_one_raw_row():
    np.testing.assert_allclose([MODEL.predict_proba(row)[0] for row in TABLE.to_pylist()], EXPECTED, rtol=1e-14)


@pytest.mark.parametrize("name", ["rows.parquet", "rows.csv"])
def test_predict_scores_raw_rows_and_keeps_raw_cells(tmp_path, name):
    pq.write_table(TABLE, tmp_path / "rows.parquet")
    FRAME.to_csv(tmp_path / "rows.csv", index=False)
    score_file(MODEL, str(tmp_path / name), tmp_path / "scores.parquet", ["margin"])
    scores = pq.read_table(tmp_path / "scores.parquet")
    np.testing.assert_allclose(scores["probability"], EXPECTED, rtol=1e-14)
    assert scores["margin"][1].as_py() in (None, "")


@pytest.mark.parametrize("load_export", [load_onnx, load_skops])
def test_export_scores_raw_rows(tmp_path, load_export):
    predict_frame = load_export(MODEL, tmp_path)
    np.testing.assert_allclose(predict_frame(FRAME), EXPECTED, rtol=1e-12)
    complete = pd.DataFrame(TABLE.to_pylist()[::3])
    np.testing.assert_allclose(predict_frame(complete), EXPECTED[::3], rtol=1e-12)


@pytest.mark.parametrize("load_export", [load_onnx, load_skops])
@pytest.mark.parametrize("columns", [COLUMNS[:1], COLUMNS[3:4]], ids=["numeric", "categorical"])
def test_export_with_one_kind_of_column(tmp_path, load_export, columns):
    model = build_encoded_model(Encoding(columns=columns, allows_missing=True))
    np.testing.assert_allclose(load_export(model, tmp_path)(FRAME), model.predict_proba(FRAME), rtol=1e-12)


@pytest.mark.parametrize(
    ("allows_missing", "changes", "expected"),
    [
        (False, {}, "column 'margin'.*(null|NaN)"),
        (True, {"exposure": [0, None, 0, 0]}, "column 'exposure'.*null"),
        (True, {"margin": [0, math.inf, 0, 0]}, "column 'margin'.*finite"),
        (True, {"site": [[1], [2], [3], [4]]}, "column 'site'"),
    ],
)
def test_cells_that_the_encoding_does_not_allow_are_refused(tmp_path, allows_missing, changes, expected):
    model = msgspec.structs.replace(MODEL, encoding=Encoding(columns=COLUMNS, allows_missing=allows_missing))
    table = pa.table(TABLE.to_pydict() | changes)
    pq.write_table(table, tmp_path / "rows.parquet")
    with pytest.raises(InputError, match=expected):
        model.predict_proba(table)
    with pytest.raises(InputError, match=expected):
        score_file(model, str(tmp_path / "rows.parquet"), tmp_path / "scores.csv")


def test_unknown_format_version_is_refused_in_a_response_too():
    with pytest.raises(msgspec.ValidationError, match="format_version 7"):
        msgspec.convert(msgspec.to_builtins(build_model()) | {"format_version": 7}, Model)


def test_only_an_encoded_model_has_a_format_version_that_older_readers_refuse():
    assert json.loads(build_model().encode_json())["format_version"] == 1
    content = json.loads(MODEL.encode_json())
    assert content["format_version"] == 3
    for changes in {"format_version": 1}, {"encoding": None}, {"feature_names": content["feature_names"][::-1]}:
        with pytest.raises(InputError, match="encoding"):
            Model.decode_json(json.dumps(content | changes))


@pytest.mark.parametrize(
    ("column", "matches_values", "fill_values", "expected_version"),
    [
        (InputColumn("x"), True, {"x": 1.5}, 3),
        (InputColumn("x"), False, {"x": 1.5}, 3),  # A retrain that resumed from a checkpoint of release 0.2.0.
        (InputColumn("x"), True, {"x": 0.0}, 2),
        (InputColumn("x", has_indicator=True), True, {}, 2),
        (InputColumn("x", ("7",), category_type=CategoryType.INTEGER), True, {}, 4),
        (InputColumn("x", ("7",)), True, {}, 3),
        (InputColumn("x", ("7",)), False, {}, 2),
    ],
)
def test_format_version_is_the_lowest_with_the_same_scores(column, matches_values, fill_values, expected_version):
    encoding = Encoding(columns=(column,), allows_missing=True, matches_values=matches_values)
    model = msgspec.structs.replace(build_encoded_model(encoding), fill_values=fill_values)
    assert json.loads(model.encode_json())["format_version"] == expected_version
    assert Model.decode_json(model.encode_json()) == model
