import datetime
import io
import os
from contextlib import nullcontext

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import CsvDialect, DataSettings
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.model.terms import sum_terms
from detnewton.readers.errors import DataUnavailableError
from testing.models import build_encoded_model, build_model

FEATURE_NAMES = [f"f{index}" for index in range(20)]
MODEL = build_model(feature_names=FEATURE_NAMES, coefficients=np.linspace(-1, 1, 20).tolist(), offset_column="position")
READERS = {".csv": pd.read_csv, ".parquet": pd.read_parquet, ".arrow": pd.read_feather}


def build_frame(row_count):
    values = np.random.default_rng(0).normal(size=(row_count, 21))
    frame = pd.DataFrame(values, columns=["position", *reversed(FEATURE_NAMES)])
    return frame.assign(request=pd.Categorical([f'id,"{index % 50}"' for index in range(row_count)]))


def compute_expected(frame):
    return expit(frame[FEATURE_NAMES].to_numpy() @ MODEL.coefficients + frame["position"].to_numpy() + MODEL.intercept)


@pytest.mark.parametrize("suffix", READERS)
def test_directory_is_scored_in_row_order_with_kept_columns(tmp_path, suffix):
    frame = build_frame(80_000)
    (tmp_path / "input").mkdir()
    frame[:79_000].to_parquet(tmp_path / "input" / "a.parquet", row_group_size=35_000)
    frame[79_000:].to_csv(tmp_path / "input" / "b.csv", index=False)
    output_path = tmp_path / f"scores{suffix}"
    assert score_file(MODEL, str(tmp_path / "input"), output_path, ["request"]) == 80_000
    output = READERS[suffix](output_path)
    assert list(output) == ["request", "probability"]
    assert list(output["request"]) == list(frame["request"])
    np.testing.assert_allclose(output["probability"], compute_expected(frame), rtol=1e-10)


@pytest.mark.parametrize("row_count", [0, 5])
def test_standard_output_gets_csv(tmp_path, capsysbinary, row_count):
    frame = build_frame(row_count)
    frame.to_parquet(tmp_path / "rows.parquet")
    score_file(MODEL, str(tmp_path / "rows.parquet"), None)
    output = pd.read_csv(io.BytesIO(capsysbinary.readouterr().out), dtype=float)
    np.testing.assert_allclose(output["probability"], compute_expected(frame), rtol=1e-10)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_invalid_cell_is_named_and_the_previous_output_is_kept(tmp_path, value):
    frame = build_frame(40_000)
    frame.loc[39_000, "f17"] = value
    frame.to_parquet(tmp_path / "rows.parquet", row_group_size=35_000)
    (tmp_path / "scores.csv").write_text("previous")
    with pytest.raises(InputError, match=r"rows\.parquet: column 'f17', row 39001"):
        score_file(MODEL, str(tmp_path / "rows.parquet"), tmp_path / "scores.csv")
    assert (tmp_path / "scores.csv").read_text() == "previous"
    assert len(list(tmp_path.iterdir())) == 2


@pytest.mark.parametrize(
    ("input_name", "output_name", "keep_columns", "message"),
    [
        ("no-offset.parquet", "scores.csv", [], "'position' is missing"),
        ("absent.parquet", "scores.csv", [], "does not exist"),
        ("rows.parquet", "rows.parquet", [], "would replace an input file"),
        ("rows.parquet", "scores.txt", [], "suffix must be one of"),
        ("rows.parquet", "scores.csv", ["absent"], "'absent' to keep occurs 0 times"),
        ("rows.parquet", "scores.csv", ["probability"], "cannot be kept"),
        ("rows.parquet", "scores.csv", ["tags"], "cannot hold the kept columns"),
    ],
)
def test_invalid_arguments_are_refused(tmp_path, input_name, output_name, keep_columns, message):
    build_frame(2).assign(tags=[[1], [2, 3]]).to_parquet(tmp_path / "rows.parquet")
    build_frame(2).drop(columns="position").to_parquet(tmp_path / "no-offset.parquet")
    with pytest.raises(InputError, match=message):
        score_file(MODEL, str(tmp_path / input_name), tmp_path / output_name, keep_columns)


SINGLE_FEATURE_MODEL = build_model(feature_names=["x"], coefficients=[1.0])


@pytest.mark.parametrize("suffix", READERS)
def test_string_views_are_kept(tmp_path, suffix):
    views = pa.array(["a", "b"], pa.string_view())
    table = pa.table({"x": [1, 2], "id": views, "kind": pa.DictionaryArray.from_arrays([1, 0], views)})
    with pa.ipc.new_file(tmp_path / "rows.arrow", table.schema) as writer:
        writer.write_table(table)
    score_file(SINGLE_FEATURE_MODEL, str(tmp_path / "rows.arrow"), tmp_path / f"scores{suffix}", ["id", "kind"])
    assert READERS[suffix](tmp_path / f"scores{suffix}")[["id", "kind"]].to_numpy().tolist() == [["a", "b"], ["b", "a"]]


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("b.orc", b"ORC", r"b\.orc: it may hold rows"),
        ("b.csv", b"x,id\n1,a\n,\n2,b\n", "column 'x', row 2: the cell is empty"),
        ("b.csv", b"x,id\n1,a\n,b\n,\n", "column 'x', row 2: the cell is empty"),
        ("b.csv", b"x,id\n1,caf\xe9\n", "column 'id' cannot be kept.*UTF8"),
    ],
)
def test_no_file_or_row_is_skipped(tmp_path, name, content, message):
    (tmp_path / "a.txt").write_text("x,id\n1,a\n\n")
    assert score_file(SINGLE_FEATURE_MODEL, str(tmp_path), None, ["id"]) == 1
    (tmp_path / name).write_bytes(content)
    with pytest.raises(InputError, match=message):
        score_file(SINGLE_FEATURE_MODEL, str(tmp_path), None, ["id"])


@pytest.mark.parametrize("names", [["x"], ["x", "y"]])
def test_last_rows_whose_cells_are_all_missing_are_scored(tmp_path, capsysbinary, names):
    columns = tuple(InputColumn(name, has_indicator=True) for name in names)
    model = build_encoded_model(Encoding(columns=columns, allows_missing=True))
    frame = pd.DataFrame(dict.fromkeys(names, (1.0, None, None, 2.0, None)))
    frame[:3].to_csv(tmp_path / "a.csv", index=False)
    frame[3:].to_csv(tmp_path / "b.csv", index=False)
    score_file(model, str(tmp_path), None)
    output = pd.read_csv(io.BytesIO(capsysbinary.readouterr().out))
    np.testing.assert_allclose(output["probability"], model.predict_proba(frame), rtol=1e-12)


def test_standard_output_is_empty_after_an_invalid_row(tmp_path, capsysbinary):
    (tmp_path / "a.csv").write_text("x\n1\n")
    (tmp_path / "b.csv").write_text("x\ninf\n")
    with pytest.raises(InputError, match="must be finite"):
        score_file(SINGLE_FEATURE_MODEL, str(tmp_path), None)
    assert capsysbinary.readouterr().out == b""


def test_text_numbers_have_one_separator_in_all_row_groups(tmp_path):
    pd.DataFrame({"x": ["1.500"] * 40_000 + ["1.000.000"]}).to_parquet(tmp_path / "rows.parquet", row_group_size=35_000)
    model = build_model(feature_names=["x"], coefficients=[1e-3], intercept=0.0)
    score_file(model, str(tmp_path / "rows.parquet"), tmp_path / "scores.csv")
    np.testing.assert_allclose(pd.read_csv(tmp_path / "scores.csv")["probability"][:-1], expit(1.5))


def test_assumed_decimal_point_is_refused_beside_a_file_with_thousands_points(tmp_path):
    (tmp_path / "a.tsv").write_text("x\tid\n1.500\ta\n")
    (tmp_path / "b.tsv").write_text("x\tid\n1.000.000\tb\n")
    with pytest.raises(InputError, match=r"column 'x' has a decimal comma in one file.*--decimal"):
        score_file(SINGLE_FEATURE_MODEL, str(tmp_path), None)


def test_few_timestamps_are_scored(tmp_path):
    pd.DataFrame({"x": 1_800_000_000 * 10**9 + np.arange(3)}).to_parquet(tmp_path / "rows.parquet")
    assert score_file(SINGLE_FEATURE_MODEL, str(tmp_path / "rows.parquet"), None) == 3


@pytest.mark.parametrize(
    ("first", "second", "is_kept"),
    [
        ([94110], ["01234"], False),
        ([datetime.date(2027, 1, 1)], [datetime.datetime(2027, 1, 1, 5)], False),
        (np.float32([0.5]), [0.1], False),
        ([94110], pa.array(["01234"]).dictionary_encode(), False),
        ([0.5], np.float32([np.nan]), True),
        (["01234"], [94110], True),
        (["01234"], [None], True),
    ],
)
def test_kept_column_of_another_type_is_unchanged_or_refused(tmp_path, first, second, is_kept):
    for name, values in ("a", first), ("b", second):
        pq.write_table(pa.table({"x": [1.0], "key": values}), tmp_path / f"{name}.parquet")
    with nullcontext() if is_kept else pytest.raises(InputError, match=r"b\.parquet: column 'key' cannot be kept"):
        assert score_file(SINGLE_FEATURE_MODEL, str(tmp_path), None, ["key"]) == 2


@pytest.mark.parametrize("command", ["predict", "evaluate"])
def test_file_that_is_replaced_while_it_is_scored_is_an_error(tmp_path, monkeypatch, command):
    frame = pd.DataFrame({"x": np.arange(80_000) / 80_000, "label": 0})
    path, correction = tmp_path / "rows.parquet", tmp_path / "correction.parquet"
    for rows, target in (frame, path), (frame[::-1], correction):
        rows.to_parquet(target, index=False, row_group_size=40_000, compression=None, use_dictionary=False)
    os.utime(path, (0, 0))

    def replace_and_sum(*arguments):
        margins = sum_terms(*arguments)
        if correction.exists():
            correction.rename(path)
        return margins

    monkeypatch.setattr("detnewton.evaluation.span_margins.sum_terms", replace_and_sum)
    with pytest.raises(DataUnavailableError, match="changed while it was being read"):
        if command == "predict":
            score_file(SINGLE_FEATURE_MODEL, str(path), None)
        else:
            evaluate_files(SINGLE_FEATURE_MODEL, str(path), DataSettings())


@pytest.mark.parametrize("empty_row_count", [3, 300])
def test_empty_rows_that_the_model_cannot_score_are_omitted_only_at_the_end(tmp_path, monkeypatch, empty_row_count):
    monkeypatch.setattr("detnewton.readers.csv.rows._BLOCK_BYTES", 37)
    monkeypatch.setattr("detnewton.readers.csv.rows._LOOKAHEAD_BYTES", 30)
    (path := tmp_path / "rows.csv").write_text(content := "x,id\n" + "1,a\n" * 50 + ",\r\n" * empty_row_count)
    assert score_file(SINGLE_FEATURE_MODEL, str(path), None) == 50
    path.write_text(content + "2,b\n")
    with pytest.raises(InputError, match="row 51: the cell is empty"):
        score_file(SINGLE_FEATURE_MODEL, str(path), None)


def test_hard_link_to_a_file_that_is_being_scored_is_no_change(tmp_path, monkeypatch):
    (path := tmp_path / "rows.csv").write_text("x\n1\n")
    change_time_ns = path.stat().st_ctime_ns

    def link_and_sum(*arguments):
        while path.stat().st_ctime_ns == change_time_ns:  # The file system's clock may be coarse.
            (tmp_path / "backup").unlink(missing_ok=True)
            os.link(path, tmp_path / "backup")
        return sum_terms(*arguments)

    monkeypatch.setattr("detnewton.evaluation.span_margins.sum_terms", link_and_sum)
    assert score_file(SINGLE_FEATURE_MODEL, str(path), None) == 1


def test_only_the_scored_file_contradicts_an_assumed_point_in_another_column(tmp_path):
    model = build_model(feature_names=["x", "y"], coefficients=[1.0, 0.0], intercept=0.0, decimal_comma_columns=["y"])
    (path := tmp_path / "rows.tsv").write_text("x\ty\n1.500\t0.5\n")
    score_file(model, str(path), tmp_path / "scores.csv")
    np.testing.assert_allclose(pd.read_csv(tmp_path / "scores.csv")["probability"], [expit(1.5)])
    path.write_text("x\ty\n1.500\t0,5\n")
    with pytest.raises(InputError, match=r"'y' has a decimal comma, and column 'x'.*--decimal"):
        score_file(model, str(path), None)


def test_rows_with_both_decimal_marks_are_scored_with_a_stated_point(tmp_path):
    model = build_model(feature_names=["x", "y"], coefficients=[1.0, -1.0], intercept=0.0, decimal_comma_columns=["y"])
    (path := tmp_path / "rows.tsv").write_text("x\ty\n12.629\t11,87\n")
    with pytest.raises(InputError, match="'y' has a decimal comma, and column 'x'"):
        model.predict_proba({"x": ["12.629"], "y": ["11,87"]})
    score_file(model, str(path), tmp_path / "scores.csv", dialect=CsvDialect(decimal="."))
    np.testing.assert_allclose(pd.read_csv(tmp_path / "scores.csv")["probability"], [expit(12.629 - 11.87)])


def test_decimal_comma_in_another_file_contradicts_an_assumed_point_in_another_column(tmp_path):
    model = build_model(feature_names=["x", "y"], coefficients=[1.0, 0.0], intercept=0.0)
    (tmp_path / "a.tsv").write_text("x\ty\n2.155\t12\n546\t12\n")
    (tmp_path / "b.tsv").write_text("x\ty\n546\t12,53\n")
    with pytest.raises(InputError, match="--decimal"):
        score_file(model, str(tmp_path), None)
