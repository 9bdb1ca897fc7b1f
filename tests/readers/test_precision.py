"""`train` against the optimum of float64 files, although workers store float32."""

import numpy as np
import pytest

from detnewton import Model
from testing.commands import run_command
from testing.loading import load_shard
from testing.reference import compute_model_gap
from testing.shards import write_columns
from tests.training.datasets import generate_rows


@pytest.mark.parametrize("deviation", [1e3, 1e4, 1e5, 1e6])
def test_collinear_float64_columns_reach_the_optimum(tmp_path, deviation):
    paths = []
    for seed in range(2):
        features, labels = generate_rows(row_count=2000, feature_count=2, seed=seed)
        a, b = deviation * features.T
        columns = {"a": a, "b": b, "total": a + b, "label": labels.astype(np.int8)}
        paths.append(write_columns(tmp_path / "data" / f"shard-{seed}.parquet", columns))
    result = run_command("train", tmp_path / "data", "--l2", "1e-6", "--output", tmp_path / "model.json")
    assert result.returncode == 0, result.stderr
    assert compute_model_gap(Model.load(tmp_path / "model.json"), paths) <= 1e-8


def test_large_row_group_keeps_the_rounding_errors_of_small_values(tmp_path):
    values = np.random.default_rng(0).standard_normal(220_000)
    flags = {f"flag{index}": values > 0 for index in range(20)}
    write_columns(tmp_path / "shard.parquet", {"x": values, **flags, "label": values > 1})
    np.testing.assert_allclose(load_shard(tmp_path).features[:, 0], values, rtol=1e-14)
