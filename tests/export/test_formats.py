import json
import sys

import numpy as np
import onnxruntime
import pandas as pd
import pytest
import skops.io
from scipy.special import expit

from detnewton.errors import DetnewtonError, InputError
from detnewton.model.export.formats import ExportFormat, export_model
from detnewton.model.export.verification import verify_scores
from testing.models import build_model

# The first column has mean 1e6 and deviation 0.01, which float32 cannot resolve.
MODEL = build_model(coefficients=[100.1, -1.5, 0.0], intercept=-100.1e6 - 8, offset_column="position")
ROWS = np.random.default_rng(0).normal([1e6, 0, 0, 0], [0.01, 3, 1, 1], (1000, 4))
EXPECTED = expit(100.1 * (ROWS[:, 0] - 1e6) - 1.5 * ROWS[:, 1] + ROWS[:, 3] - 8)


def test_onnx_runtime_gives_the_same_scores(tmp_path):
    export_model(MODEL, ExportFormat.ONNX, tmp_path / "model.onnx")
    session = onnxruntime.InferenceSession(tmp_path / "model.onnx", providers=["CPUExecutionProvider"])
    metadata = session.get_modelmeta()
    assert json.loads(metadata.custom_metadata_map["input_columns"]) == ["age", "bid", "clicks", "position"]
    assert metadata.version == 12
    np.testing.assert_allclose(session.run(["probability"], {"features": ROWS})[0], EXPECTED, rtol=1e-7)


def test_skops_file_loads_without_trusted_types_and_gives_the_same_scores(tmp_path):
    export_model(MODEL, ExportFormat.SKOPS, tmp_path / "model.skops")
    estimator = skops.io.load(tmp_path / "model.skops")
    frame = pd.DataFrame(ROWS, columns=["age", "bid", "clicks", "position"])
    np.testing.assert_allclose(estimator.predict_proba(frame)[:, 1], EXPECTED, rtol=1e-7)
    with pytest.raises(ValueError, match="same order"):
        estimator.predict_proba(frame[["bid", "age", "clicks", "position"]])


@pytest.mark.parametrize("export_format", ExportFormat)
@pytest.mark.parametrize("coefficients", [[0.0, 0.0, 0.0], [1e-12, 1e9, -1e-300]])
def test_degenerate_coefficients_pass_verification(tmp_path, export_format, coefficients):
    export_model(build_model(coefficients=coefficients), export_format, tmp_path / "model")
    assert (tmp_path / "model").stat().st_size > 0


@pytest.mark.parametrize(
    "coefficients", [[-1.5, 100.1, 0, 1], [100.1, -1.5, 0, 0], [100.1, -1.5, 1e-9, 1], np.float32([100.1, -1.5, 0, 1])]
)
def test_verification_detects_a_wrong_or_rounded_coefficient(coefficients):
    with pytest.raises(DetnewtonError, match="does not score as model version 12"):
        verify_scores(MODEL, lambda rows, _: expit(rows @ coefficients + MODEL.intercept), "test")


def test_missing_library_names_the_extra_and_writes_nothing(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "skops.io", None)
    with pytest.raises(InputError, match="`export` extra"):
        export_model(MODEL, ExportFormat.SKOPS, tmp_path / "model.skops")
    assert list(tmp_path.iterdir()) == []
