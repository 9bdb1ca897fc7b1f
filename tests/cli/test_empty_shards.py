"""The writer of a shard without rows may not know its columns or their types."""

import numpy as np
import pandas as pd
import pytest

from detnewton import Model
from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from testing.commands import run_command
from testing.models import build_model

FRAME = pd.DataFrame({"x": np.arange(600) % 5, "id": np.arange(600) % 2, "w": 2.0, "label": np.arange(600) % 7 < 2})
EMPTY_FRAMES = {
    "no columns": pd.DataFrame([]),
    "text types": FRAME[:0].astype("string"),
    "null types": pd.DataFrame(columns=FRAME.columns),
}
MODEL = build_model(feature_names=["x"], coefficients=[0.1], intercept=0.0)


@pytest.fixture
def snapshot(tmp_path):
    (directory := tmp_path / "data").mkdir()
    FRAME.to_parquet(directory / "part-1.parquet")
    return directory


def write_empty_shards(directory, frame):
    frame.to_parquet(directory / "part-0.parquet")
    frame.to_feather(directory / "part-2.feather")


@pytest.mark.parametrize("kind", ["no columns", "text types"])
@pytest.mark.parametrize("options", [[], ["--categorical=id", "--missing=indicator"]], ids=["plain", "encoded"])
def test_empty_shards_are_trained_on(snapshot, kind, options):
    write_empty_shards(snapshot, EMPTY_FRAMES[kind])
    if options:
        result = run_command("manifest", snapshot, "--write", "--weight=w")
        assert result.returncode == 0, result.stderr
    result = run_command("train", snapshot, "--json", "--weight=w", "--output", snapshot.parent / "a.json", *options)
    assert result.returncode == 0, result.stderr
    assert Model.decode_json(result.stdout).row_count == len(FRAME)


@pytest.mark.parametrize("kind", EMPTY_FRAMES)
def test_empty_shards_are_scored_and_do_not_decide_the_kept_types(snapshot, kind):
    write_empty_shards(snapshot, EMPTY_FRAMES[kind])
    path = snapshot.parent / "scores.parquet"
    assert score_file(MODEL, str(snapshot), path, ["id"]) == len(FRAME)
    pd.testing.assert_series_equal(pd.read_parquet(path)["id"], FRAME["id"])
    assert evaluate_files(MODEL, str(snapshot), DataSettings(weight="w")).row_count == len(FRAME)


def test_input_without_rows_needs_one_file_with_the_columns(tmp_path):
    (directory := tmp_path / "data").mkdir()
    write_empty_shards(directory, EMPTY_FRAMES["no columns"])
    with pytest.raises(InputError, match="column 'x' is missing"):
        score_file(MODEL, str(directory), None)
    FRAME[:0].to_parquet(directory / "part-1.parquet")
    path = tmp_path / "scores.parquet"
    assert score_file(MODEL, str(directory), path, ["id"]) == 0
    assert list(pd.read_parquet(path)) == ["id", "probability"]


def test_csv_row_without_a_header_is_not_an_empty_shard(snapshot):
    (snapshot / "part-0.csv").write_text("3,1,2,0\n")
    with pytest.raises(InputError, match="no header"):
        score_file(MODEL, str(snapshot), None)
    result = run_command("train", snapshot, "--output", snapshot.parent / "a.json")
    assert result.returncode == 2 and "no header" in result.stderr
