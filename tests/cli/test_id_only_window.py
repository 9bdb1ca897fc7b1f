"""A model that has ids and no dense feature, and the error of a failed id retrain."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton import Model
from detnewton.client import NotFoundError
from detnewton.cluster.training import fetch_result
from detnewton.errors import DetnewtonError
from detnewton.formats.reports import RetrainState
from testing.commands import run_successfully

ROW_COUNT, ID_COUNT = 10_000, 20


def test_window_without_dense_features_learns_the_ids(tmp_path):
    generator = np.random.default_rng(1)
    margins = generator.normal(size=ID_COUNT) - 1
    for hour in range(5):
        ids = generator.integers(ID_COUNT, size=ROW_COUNT)
        labels = (generator.logistic(size=ROW_COUNT) < margins[ids]).astype(np.int8)
        (snapshot := tmp_path / f"hour-{hour}").mkdir()
        pq.write_table(pa.table({"ad": ids, "label": labels}), snapshot / "part-0.parquet")
        (snapshot / "_SUCCESS").touch()

    options = ["--ids", "ad", "--window", 3, "--state-directory", tmp_path / "state"]
    for hour in range(2, 5):  # The later hours are also compared with the model in service.
        run_successfully("train", tmp_path / f"hour-{hour}", *options, "--output", tmp_path / "model.json")

    model = Model.load(tmp_path / "model.json")
    assert model.converged and model.row_count == 3 * ROW_COUNT
    np.testing.assert_allclose(model.predict_proba({"ad": np.arange(ID_COUNT)}), 1 / (1 + np.exp(-margins)), atol=0.04)


def test_failed_id_retrain_raises_its_own_reason():
    def get_model(version):
        raise NotFoundError(f"number {version} is a checkpoint of an id model")

    status = SimpleNamespace(is_input_error=False, version=3, gate=None, state=RetrainState.FAILED, reason="the cause")
    with pytest.raises(DetnewtonError, match="the cause"):
        fetch_result(SimpleNamespace(get_model=get_model), status)
