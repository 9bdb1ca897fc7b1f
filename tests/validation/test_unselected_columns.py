"""The gate charges a column that the settings drop only if the files have it, whichever node reads their schema."""

import numpy as np
import pytest
from scipy.special import expit

from testing.deployment import run_deployment
from testing.shards import write_columns


def write_hour(directory, hour, convert_scores):
    generator = np.random.default_rng(hour)
    relevance, scores = generator.normal(size=(2, 20_000))
    labels = generator.random(20_000) < expit(relevance + scores - 2)
    columns = {"relevance": relevance, "label": labels} | convert_scores(scores)
    write_columns(directory / f"hour-{hour}/part.parquet", columns)
    (directory / f"hour-{hour}/_SUCCESS").touch()


@pytest.mark.parametrize("has_root", [True, False], ids=["leader", "worker"])
@pytest.mark.parametrize("is_vector", [False, True], ids=["scalar", "vector"])
def test_dropped_column_is_charged_until_it_leaves_the_files(tmp_path, has_root, is_vector):
    def convert_scores(scores):
        return scores[:, None].tolist() if is_vector else scores

    directory = tmp_path / "data"
    write_hour(directory, 0, lambda scores: {"score": convert_scores(scores)})
    write_hour(directory, 1, lambda scores: {"score": convert_scores(scores)})
    write_hour(directory, 2, lambda scores: {"Score": convert_scores(scores)})
    write_hour(directory, 3, lambda scores: {})
    init_options = ["--data", directory] if has_root else ["--shard", "part", "--max-shard-rows", 20_000]
    worker_options = ["--name", "pool-default"] if has_root else ["--name", "part", "--data-directory", directory]
    with run_deployment(tmp_path, init_options, [worker_options]) as client:
        statuses = [
            client.wait_for_retrain(client.submit_retrain(f"hour-{hour}", features=features), timeout_seconds=120)
            for hour, features in enumerate([["relevance", "score"], *[["relevance"]] * 3])
        ]
    assert [status.state for status in statuses] == ["published", "rejected", "rejected", "published"]
    assert all("the settings omit its column 'score" in status.reason for status in statuses[1:3])
