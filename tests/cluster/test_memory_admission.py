"""The admission of concurrent retrains, with a replica and a worker as separate processes."""

import numpy as np
from scipy.special import expit

from testing.deployment import run_deployment
from testing.retrains import publish_retrain
from testing.shards import write_columns, write_shards
from testing.waiting import wait_until

FEATURE_COUNT, ROW_COUNT = 1000, 3000
WIDE_SETTINGS = {"curvature": "lbfgs", "max_rounds": 10_000, "l2": 1e-12}


def write_ill_conditioned_snapshot(directory):
    """L-BFGS has not converged on it after 150 rounds, so its retrains run until the test cancels them."""
    generator = np.random.default_rng(0)
    factors = generator.standard_normal((FEATURE_COUNT, ROW_COUNT))
    rotation = np.linalg.qr(generator.standard_normal((FEATURE_COUNT, FEATURE_COUNT)))[0]
    features = (rotation * np.logspace(0, -4, FEATURE_COUNT)) @ factors
    labels = generator.random(ROW_COUNT) < expit(factors[0])
    columns = {f"x{index}": column.astype(np.float32) for index, column in enumerate(features)}
    write_columns(directory / "part.parquet", columns | {"label": labels.astype(np.int8)})


def test_wide_retrains_run_one_at_a_time_and_a_small_one_runs_beside_them(tmp_path):
    def is_waiting(retrain_id):
        return "holds 1 at once" in client.get_retrain(retrain_id).reason

    def wait_for_round(retrain_id):
        round_count = client.get_retrain(retrain_id).round_count
        wait_until(lambda: client.get_retrain(retrain_id).round_count > round_count, timeout_seconds=120)

    write_ill_conditioned_snapshot(tmp_path / "data/wide")
    write_shards(tmp_path / "data/small")
    worker_options = ["--name", "pool-default", "--threads", "1", "--memory-limit", "200MB"]
    for name in "wide", "small":
        (tmp_path / "data" / name / "_SUCCESS").touch()
    with run_deployment(tmp_path / "deployment", ["--data", tmp_path / "data"], [worker_options]) as client:
        wait_for_round(first := client.submit_retrain("wide", model="first", **WIDE_SETTINGS))
        second = client.submit_retrain("wide", model="second", **WIDE_SETTINGS)
        wait_until(lambda: is_waiting(second), timeout_seconds=120)

        publish_retrain(client, "small", model="small", timeout_seconds=120)

        wait_for_round(first)
        wait_until(lambda: is_waiting(second), timeout_seconds=120)
        assert client.cancel_retrain(first).is_cancelled
        wait_for_round(second)
        assert not is_waiting(second)
        assert client.cancel_retrain(second).is_cancelled
