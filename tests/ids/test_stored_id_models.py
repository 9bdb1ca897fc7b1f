"""Id models that release 0.5.0 wrote score as they did."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.evaluation.predictions import score_file
from tests.ids.write_stored_models import (
    MODEL_OPTIONS,
    OUTPUT_DIRECTORY,
    build_training_table,
    compute_probe_margins,
)

TABLE = build_training_table()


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
