"""Id models that release 0.5.0 wrote score as they did, and their keys never mix with typed ones."""

import json
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings, TrainingSettings
from detnewton.training.retrain.id_start import _select_ids
from detnewton.validation.served_model import build_served_model
from testing.commands import run_command
from testing.id_rows import load_chunks, write_table
from tests.ids.write_stored_models import (
    MODEL_OPTIONS,
    OUTPUT_DIRECTORY,
    build_training_table,
    compute_probe_margins,
)

TABLE = build_training_table()
CROSSES = "flag:text", "count:text", "ad:text", "tags:text"


@pytest.mark.parametrize("name", MODEL_OPTIONS)
def test_stored_model_has_the_margins_of_its_release(tmp_path, name):
    model = Model.load(path := OUTPUT_DIRECTORY / f"{name}.json")
    expected = json.loads(path.with_suffix(".margins.json").read_text())
    assert model.encode_json() == path.read_bytes()
    assert compute_probe_margins(model) == expected["probes"]
    np.testing.assert_allclose(model.compute_margins(TABLE[:100]), expected["rows"], atol=1e-12)
    pq.write_table(TABLE[:100], tmp_path / "rows.parquet")
    score_file(model, str(tmp_path / "rows.parquet"), tmp_path / "scores.parquet")
    np.testing.assert_allclose(pq.read_table(tmp_path / "scores.parquet")[0], expit(expected["rows"]), rtol=1e-12)


def plan_typed_encoding(directory, name):
    settings = {
        "binary_ids": DataSettings(ids=("packed", "binary", "uuid", "text"), exclude=("flag", "ad", "tags")),
        "crosses": DataSettings(features=("text", "flag", "count"), ids=("text",), cross=CROSSES),
    }[name]
    return load_chunks(write_table(TABLE, directory / "rows.parquet"), settings)[0]


@pytest.mark.parametrize(
    ("name", "changed_names"), [("binary_ids", {"packed", "binary", "uuid"}), ("crosses", {"flag:text"})]
)
def test_warm_start_and_gate_share_only_fields_whose_keys_are_unchanged(tmp_path, name, changed_names):
    model, encoding = Model.load(OUTPUT_DIRECTORY / f"{name}.json"), plan_typed_encoding(tmp_path, name)
    assert encoding.list_id_field_names() == model.encoding.list_id_field_names()
    assert _select_ids(model, encoding.id_fields).keys() == set(encoding.list_id_field_names()) - changed_names
    fit, spec = mock.Mock(mean_terms=None), mock.Mock(implied_columns=(), settings=TrainingSettings())
    served = build_served_model(model, fit, spec, encoding.list_feature_names(), encoding, None)
    corrected_fields = [correction.id_term.field for correction in served.corrections if correction.id_term]
    assert corrected_fields == [field for field in model.id_fields if field.name in changed_names]


def test_stored_model_is_a_warm_start_of_a_typed_model(tmp_path):
    path, margins = write_table(TABLE, tmp_path / "rows.parquet"), []
    for options in [], ["--warm-start", OUTPUT_DIRECTORY / "binary_ids.json"]:
        result = run_command("train", path, *MODEL_OPTIONS["binary_ids"], *options, "--workers=1", cwd=tmp_path)
        assert result.returncode == 0, result.stderr
        model = Model.load(tmp_path / "model.json")
        assert (model.format_version, model.ids.id_counts) == (6, [5, 5, 5, 4])
        margins.append(model.compute_margins(TABLE))
    np.testing.assert_allclose(*margins, atol=0.02)
