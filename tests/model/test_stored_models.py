"""Models that release 0.4.0 wrote score as they did, and can be exported and used as warm starts."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest

from detnewton import Model
from detnewton.evaluation.predictions import score_file
from testing.commands import run_command
from testing.exports import load_onnx, load_skops
from tests.model.write_stored_models import (
    MODEL_OPTIONS,
    OUTPUT_DIRECTORY,
    build_training_table,
    compute_probe_margins,
)

TABLE = build_training_table()


@pytest.mark.parametrize("name", MODEL_OPTIONS)
def test_stored_model_has_the_margins_of_its_release(name):
    model = Model.load(path := OUTPUT_DIRECTORY / f"{name}.json")
    assert model.encode_json() == path.read_bytes()
    assert compute_probe_margins(model) == json.loads(path.with_suffix(".margins.json").read_text())


@pytest.mark.parametrize("name", MODEL_OPTIONS)
def test_every_scorer_of_a_stored_model_agrees_on_its_training_rows(tmp_path, name):
    model = Model.load(OUTPUT_DIRECTORY / f"{name}.json")
    pq.write_table(TABLE, tmp_path / "rows.parquet")
    score_file(model, str(tmp_path / "rows.parquet"), tmp_path / "scores.parquet")
    frame = TABLE.append_column("vector[0]", TABLE["vector"].combine_chunks().flatten()).to_pandas()
    exported_scores = [load_export(model, tmp_path)(frame) for load_export in (load_onnx, load_skops)]
    for scores in pq.read_table(tmp_path / "scores.parquet")[0], *exported_scores:
        np.testing.assert_allclose(scores, model.predict_proba(TABLE), rtol=1e-12)


def test_stored_model_is_a_warm_start_of_a_typed_model(tmp_path):
    pq.write_table(TABLE, tmp_path / "rows.parquet")
    names, stored_path = "text,integer,boolean,words,decimal", OUTPUT_DIRECTORY / "categories.json"
    options = "--features", names, "--categorical", names, "--warm-start", stored_path, "--workers=1"
    result = run_command("train", "rows.parquet", *options, cwd=tmp_path)
    assert result.returncode == 0, result.stderr
    stored, model = Model.load(stored_path), Model.load(tmp_path / "model.json")
    assert (model.format_version, model.converged) == (4, True)
    expected, initial = dict(stored.list_terms()), dict(stored.change_encoding(model.encoding).list_terms())
    assert initial['integer="7"'] == expected['integer="7"']
    assert initial['decimal="7.00"'] == expected['decimal="7"']
