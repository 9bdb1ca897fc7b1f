import json
import subprocess
import sys
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from scipy.special import expit

from detnewton.errors import InputError
from detnewton.model import Model
from testing.models import build_model

MINIMAL_JSON = {
    "version": 12,
    "snapshot": "s",
    "feature_names": ["a"],
    "coefficients": [0.1],
    "intercept": -3.9,
    "l2": 1e-6,
    "converged": True,
    "coverage": 1,
    "missing_shards": [],
    "round_count": 4,
    "pooled_round_count": 0,
}
COLUMNS = {"clicks": [True, False], "note": ["x", "y"], "age": [4, 8], "bid": [1.0, 0.5]}
EXPECTED_MARGINS = np.array([0.5, -0.75])


def test_byte_order_mark_is_accepted(tmp_path):
    (tmp_path / "model.json").write_text(build_model().encode_json().decode(), "utf-8-sig")
    assert Model.load(tmp_path / "model.json") == build_model()


def test_minimal_json_loads_and_unknown_keys_are_ignored(tmp_path):
    (tmp_path / "model.json").write_text(json.dumps(MINIMAL_JSON | {"comment": {"a": 1}}))
    assert Model.load(tmp_path / "model.json").predict_proba([[39.0]]) == pytest.approx([0.5])


def test_save_and_load_keep_every_bit(tmp_path):
    model = build_model(coefficients=[0.1 + 0.2, 5e-324, -1e300], standard_errors=[0.5, None, 1.0], offset_column="é")
    model.save(tmp_path / "model.json")
    assert Model.load(tmp_path / "model.json") == model
    assert [path.name for path in tmp_path.iterdir()] == ["model.json"]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"coefficients": [1.0, 2.0]}, "coefficients has 2 values for 1 feature_names"),
        ({"coefficients": [None]}, r"coefficients\[0\]"),
        ({"intercept": float("nan")}, "not a valid model"),
        ({"feature_names": ["a", "a"], "coefficients": [1, 2]}, "repeats 'a'"),
        ({"format_version": 7, "coefficients": {}}, "format_version 7; this release reads 1 to 6"),
    ],
)
def test_invalid_file_is_refused_with_its_path_and_cause(tmp_path, changes, message):
    (tmp_path / "model.json").write_text(json.dumps(MINIMAL_JSON | changes))
    with pytest.raises(InputError, match=f"model.json .*{message}"):
        Model.load(tmp_path / "model.json")


def test_missing_and_truncated_files_are_refused(tmp_path):
    with pytest.raises(InputError, match="No such file"):
        Model.load(tmp_path / "model.json")
    with pytest.raises(InputError, match="truncated"):
        Model.decode_json(json.dumps(MINIMAL_JSON)[:-5])


@pytest.mark.parametrize(
    "convert",
    [dict, pd.DataFrame, pa.table, pa.record_batch, lambda data: pd.DataFrame(data).to_records(index=False)],
)
def test_tables_are_matched_by_name(convert):
    assert build_model().predict_proba(convert(COLUMNS)) == pytest.approx(expit(EXPECTED_MARGINS), rel=1e-15)


def test_single_rows_and_empty_input():
    model = build_model()
    for row in ([4, 1, 1], {"bid": Decimal(1), "age": 4, "clicks": 1}, pd.DataFrame(COLUMNS).iloc[0]):
        assert model.compute_margins(row).tolist() == [0.5]
    assert model.predict_proba(np.empty((0, 3))).shape == (0,)


@pytest.mark.parametrize("order", "CF")
def test_float32_rows_are_scored_in_float64(order):
    rows = np.random.default_rng(0).normal(1000, 0.01, (100_000, 3)).astype(np.float32, order=order)
    model = build_model(coefficients=[100.1, -50.3, 7.7], intercept=-57_500.0)
    expected = rows.astype(float) @ model.coefficients + model.intercept
    np.testing.assert_allclose(model.compute_margins(rows), expected, atol=1e-10)
    np.testing.assert_allclose(
        model.compute_margins(dict(zip(model.feature_names, rows.T, strict=True))), expected, atol=1e-10
    )


@pytest.mark.filterwarnings("error")
def test_extreme_margins_keep_their_precision():
    probabilities = build_model(intercept=0.0).predict_proba([[-2400, 0, 0], [-1e9, 0, 0], [1e9, 0, 0]])
    assert probabilities.tolist() == [pytest.approx(np.exp(-600), rel=1e-15, abs=0), 0, 1]


def test_offset_comes_from_its_column_or_the_argument_and_is_never_dropped():
    model = build_model(offset_column="position")
    table, matrix = COLUMNS | {"position": [1, 2]}, [[4, 1, 1], [8, 0.5, 0]]
    assert model.compute_margins(table).tolist() == [1.5, 1.25]
    assert model.compute_margins(table, offsets=0).tolist() == EXPECTED_MARGINS.tolist()
    assert model.compute_margins(matrix, offsets=[1, 2]).tolist() == [1.5, 1.25]
    for rows in (COLUMNS, matrix):
        with pytest.raises(InputError, match="'position'"):
            model.predict_proba(rows)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    ("rows", "offsets", "message"),
    [
        ({"age": [1], "clicks": [1]}, None, "missing column 'bid'"),
        (pd.DataFrame([[1, 2, 3, 4]], columns=["age", "bid", "bid", "clicks"]), None, "'bid' occurs 2 times"),
        (COLUMNS | {"bid": [1, np.nan]}, None, "'bid' is NaN or null at row index 1"),
        (pa.table(COLUMNS | {"clicks": [None, True]}), None, "'clicks' is NaN or null at row index 0"),
        (pd.DataFrame(COLUMNS | {"clicks": pd.array([True, None])}), None, "'clicks'.* null"),
        (np.ma.masked_equal([[1, 9, 3]], 9), None, "'bid' is NaN or null"),
        (COLUMNS | {"bid": ["a", "b"]}, None, "'bid' must hold numbers"),
        (COLUMNS | {"bid": [1.0]}, None, r"'bid' must have shape \(2,\)"),
        ([[1, 2, 3], [np.inf, 2, 3]], None, "'age' is infinite at row index 1"),
        ([[1, 2, 1e308]], None, "overflows at row index 0"),
        ([[1, 2]], None, r"shape \(row_count, 3\), got \(1, 2\)"),
        (COLUMNS, [1, 2, 3], r"offsets must be one number or have shape \(2,\)"),
        (COLUMNS, [1, np.nan], "'offsets' is NaN"),
    ],
)
def test_invalid_rows_are_refused(rows, offsets, message):
    with pytest.raises(InputError, match=message):
        build_model().predict_proba(rows, offsets)


def test_nan_is_refused_even_where_the_coefficient_is_zero():
    with pytest.raises(InputError, match="'bid' is NaN"):
        build_model(coefficients=[1.0, 0.0, 1.0]).predict_proba([[1, np.nan, 1]] * 10)


def test_scoring_imports_numpy_alone():
    script = (
        "import sys; from detnewton import Model; model = Model.decode_json(sys.argv[1]);"
        "assert 'numpy' not in sys.modules; model.predict_proba([1.0]);"
        "assert not {'numba', 'pyarrow', 'scipy', 'aiohttp', 'pandas'} & set(sys.modules)"
    )
    subprocess.run([sys.executable, "-c", script, json.dumps(MINIMAL_JSON)], check=True)
