"""Open bugs of the evaluation of the model in service."""

import numpy as np
import pytest

from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import retrain_hour
from testing.shards import build_columns, write_columns


@pytest.mark.parametrize("worker_count", [1, 2])
def test_row_count_includes_a_file_whose_weights_are_all_zero(start_cluster, tmp_path, worker_count):
    for hour in 1, 2:
        for weight in 0, 1:
            columns = build_columns(5000, seed=(hour, weight)) | {"w": np.full(5000, float(weight))}
            write_columns(tmp_path / f"data/hour-{hour}/shard-{weight}/part.parquet", columns)
    cluster = start_cluster(tmp_path / "data", f"--workers={worker_count}", "--weight=w", replica_count=1)
    assert retrain_hour(cluster, 1).state == "published"
    row_count = retrain_hour(cluster, 2).served_evaluation.row_count
    check_expectation(row_count == 10_000, row_count)


@expect_known_issue("a snapshot is recognized by its name")
def test_new_rows_under_the_served_name_are_not_in_sample(start_cluster, tmp_path):
    write_columns(path := tmp_path / "data/hour-1/part.parquet", build_columns(5000, seed=1))
    cluster = start_cluster(tmp_path / "data", "--workers=1", replica_count=1)
    assert retrain_hour(cluster, 1).state == "published"
    write_columns(path, build_columns(6000, seed=2))
    evaluation = retrain_hour(cluster, 1).served_evaluation
    assert evaluation.row_count == 6000
    check_expectation(not evaluation.is_in_sample, evaluation.is_in_sample)
