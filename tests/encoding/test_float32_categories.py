"""Above 2^24, a float32 and its text in a CSV file are different integers, but one category."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from detnewton.data.profiling import profile_split
from detnewton.data.snapshots import find_files
from detnewton.errors import InputError
from detnewton.export.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.objective.encoding import Encoding, InputColumn
from detnewton.objective.profile import ProfileSum, merge_profiles
from tests.support.commands import run_command
from tests.support.exports import load_onnx, load_skops
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.models import build_encoded_model

IDENTIFIERS = np.array([7, 123456792, -223456784, 2**30, 1e11, 1.2345679e20], np.float32)
WRITERS = {
    "rows.parquet": pq.write_table,
    "pandas.csv": lambda table, path: table.to_pandas().to_csv(path, index=False),
    "pyarrow.csv": pyarrow.csv.write_csv,
}


def write_files(directory, values):
    for name, write_table in WRITERS.items():
        write_table(pa.table({"x": np.tile(values, 5), "label": np.arange(5 * len(values)) % 2}), directory / name)


def build_model(directory, *names):
    profiles, total = [], ProfileSum()
    for name in names:
        (file,) = find_files(str(directory / name))
        split = Split(FileEntry(0, "shard", name, file.size, file.is_splittable))
        profiles.append(profile_split(file, split, DataSettings(categorical=("x",)), ["x"]))
    total.add_profile(merge_profiles(profiles))
    return build_encoded_model(total.build_encoding(["x"], allows_missing=False))


def predict_file(model, path):
    score_file(model, str(path), path.with_name("scores.parquet"))
    return pq.read_table(path.with_name("scores.parquet"))[0].to_numpy()


@pytest.mark.parametrize(
    "names",
    [["rows.parquet"], ["pandas.csv"], ["rows.parquet", "pandas.csv"], ["pyarrow.csv", "rows.parquet"]],
    ids=str,
)
def test_float32_category_is_the_same_in_every_file(tmp_path, names):
    write_files(tmp_path, IDENTIFIERS)
    model = build_model(tmp_path, *names)
    expected = predict_file(model, tmp_path / names[0])
    assert len(model.encoding.columns[0].categories) == len(IDENTIFIERS)
    assert len({*expected, *model.predict_proba({"x": "unseen"})}) == len(IDENTIFIERS) + 1
    scorers = model.predict_proba, load_onnx(model, tmp_path), load_skops(model, tmp_path)
    for name in WRITERS:
        path = tmp_path / name
        np.testing.assert_allclose(predict_file(model, path), expected, rtol=1e-12)
        is_text = path.suffix == ".csv"
        frames = [pd.read_csv(path, dtype=str), pd.read_csv(path)] if is_text else [pd.read_parquet(path)]
        for frame in frames:
            for predict_frame in scorers:
                np.testing.assert_allclose(predict_frame(frame[["x"]]), expected, rtol=1e-12, err_msg=name)


def test_float32_that_may_be_an_integer_category_is_refused(tmp_path):
    write_files(tmp_path, IDENTIFIERS[:3])
    model = build_model(tmp_path, "pyarrow.csv")
    with pytest.raises(InputError, match=r"123456792, which is either unseen or the float32 form of .* 123456790"):
        predict_file(model, tmp_path / "rows.parquet")
    floats, integers = pd.DataFrame({"x": IDENTIFIERS[:3]}), pd.DataFrame({"x": [123456790, 123456792]})
    for predict_frame in load_onnx(model, tmp_path), load_skops(model, tmp_path):
        assert np.isnan(predict_frame(floats)).tolist() == [False, True, True]
        np.testing.assert_allclose(predict_frame(integers), model.predict_proba(integers), rtol=1e-12)


@pytest.mark.parametrize(
    ("trained", "unseen"),
    [
        (np.array([123456792, 223456784]), [123456790, 123456790.0, "123456790", "123456790.0", "1.2345679E8"]),
        (np.array([123456792.0, 223456784.0]), [123456790, 123456790.0, "123456790"]),
        (np.array([123456790, 223456780]), [123456792, "123456792"]),
        (np.array([123456790, 223456781]), [123456792, 123456792.0, "123456792"]),
        (np.array([123456792, 223456784], np.float32), [123456791, "123456793", 123456800.0]),
    ],
)
def test_identifier_near_a_category_is_unseen(tmp_path, trained, unseen):
    write_files(tmp_path, trained)
    model, frame = build_model(tmp_path, "rows.parquet"), pd.DataFrame({"x": unseen}, dtype=object)
    for predict_frame in model.predict_proba, load_onnx(model, tmp_path), load_skops(model, tmp_path):
        np.testing.assert_allclose(predict_frame(frame), model.predict_proba({"x": ["a"] * len(frame)}), rtol=1e-12)


def test_model_without_aliases_matches_the_notation_of_a_float32(tmp_path):
    model = build_encoded_model(Encoding(columns=(InputColumn("x", ("123456792",)),), matches_values=True))
    frame = pd.DataFrame({"x": ["1.2345679e+08", "\t1.2345679e+08"]})
    for predict_frame in model.predict_proba, load_onnx(model, tmp_path), load_skops(model, tmp_path):
        np.testing.assert_allclose(predict_frame(frame), model.predict_proba({"x": [123456792] * 2}), rtol=1e-12)


@expect_known_issue("without a record of the type, a new integer id has the same cell")
@pytest.mark.parametrize("names", [("pyarrow.csv", "digits.csv"), ("digits.csv", "pyarrow.csv")], ids=str)
def test_float32_category_is_the_same_in_csv_files_without_exponents(tmp_path, names):
    write_files(tmp_path, IDENTIFIERS[:3])
    frame = pd.read_parquet(tmp_path / "rows.parquet")
    frame.to_csv(tmp_path / "digits.csv", index=False, float_format="%.0f")
    model = build_model(tmp_path, names[0])
    expected, scores = (predict_file(model, tmp_path / name) for name in names)
    assert len(set(expected)) == 3 and scores[0] == expected[0]
    check_expectation(np.allclose(scores, expected, rtol=1e-12), scores)


@pytest.mark.parametrize(
    "is_scored", [False, pytest.param(True, marks=expect_known_issue("scoring cannot see the type"))]
)
def test_rare_float64_identifier_that_resembles_a_float32_is_trained_on(tmp_path, is_scored):
    identifiers = np.append(np.tile([40000010.0, 40000020.0, 40000030.0], 100), [40000008.0] * 2)
    pq.write_table(pa.table({"x": identifiers, "label": np.arange(302) % 2}), tmp_path / "rows.parquet")
    result = run_command("train", tmp_path / "rows.parquet", "--categorical", "x", "--output", tmp_path / "model.json")
    assert result.returncode == 0, result.stderr
    if is_scored:
        result = run_command("predict", tmp_path / "model.json", tmp_path / "rows.parquet")
        check_expectation(result.returncode == 0, result.stderr)
