"""Which rows the evaluation of the model in service covers, and whether that model was trained on them."""

import numpy as np
import pytest

from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import publish_retrain, retrain_hour, run_retrain, stop_follow_ups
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
    assert row_count == 10_000


@pytest.mark.parametrize(
    ("name", "settings"),
    [("latest", {}), ("hour-1", {"window": 2}), ("hour-1", {"gate": False}), ("hour-1", {"holdout_fraction": 0.01})],
)
def test_replaced_files_are_in_sample_only_if_they_keep_the_rows(start_cluster, tmp_path, name, settings):
    columns, path = build_columns(5000, seed=1), tmp_path / f"data/{name}/part.parquet"
    for directory in path.parent, tmp_path / "data/hour-0":
        write_columns(directory / path.name, columns if directory == path.parent else build_columns(5000, seed=0))
        (directory / "_SUCCESS").touch()
    client = start_cluster(tmp_path / "data", "--workers=1", replica_count=1).client
    publish_retrain(client, name, **settings)
    stop_follow_ups(client)
    replacements = {
        "more new rows": (build_columns(6000, seed=2), False),
        "as many new rows": (build_columns(5000, seed=3), False),
        "new rows with the same labels": (build_columns(5000, seed=4) | {"label": columns["label"]}, False),
        "reversed": ({column: values[::-1] for column, values in columns.items()}, True),
        "corrected": ({column: values[25:] for column, values in columns.items()}, True),
        "new rows with one equal column": (build_columns(5000, seed=5) | {"x0": columns["x0"]}, False),
        "late labels": (columns | {"label": np.where(np.arange(5000) % 50, columns["label"], 1)}, True),
    }
    for change, (replacement, expected) in replacements.items():
        write_columns(path, replacement)
        (path.parent / "_SUCCESS").touch()
        assert run_retrain(client, name, publish=False, **settings).served_evaluation.is_in_sample == expected, change


@pytest.mark.parametrize("has_numeric_strata", [False, True])
def test_new_rows_of_a_stratified_sample_are_not_in_sample(start_cluster, tmp_path, has_numeric_strata):
    indices, path = np.arange(4000), tmp_path / "data/hour-1/part.parquet"
    labels = 1 * (indices // 16 % 5 == 0)
    strata = {"country": indices % 4, "position": indices // 4 % 4, "label": labels}
    settings = {} if has_numeric_strata else {"categorical": ["country", "position"]}
    first, second = (
        strata | {name: generator.normal(0.3 * labels) for name in ("x0", "x1")}
        for generator in map(np.random.default_rng, range(2))
    )
    write_columns(path, first)
    client = start_cluster(tmp_path / "data", "--workers=1", replica_count=1).client
    publish_retrain(client, "hour-1", **settings)
    stop_follow_ups(client)
    write_columns(path, second)
    assert not run_retrain(client, "hour-1", publish=False, **settings).served_evaluation.is_in_sample


@pytest.mark.parametrize("category_count", [4, 40])
def test_numeric_features_after_many_categories_are_compared(start_cluster, tmp_path, category_count):
    indices, path = np.arange(4000), tmp_path / "data/hour-1/part.parquet"
    strata = {"country": indices % category_count, "label": 1 * (indices // 40 % 5 == 0)}
    first, second = (
        strata | {f"x{index}": generator.normal(0.3 * strata["label"]) for index in range(10)}
        for generator in map(np.random.default_rng, range(2))
    )
    write_columns(path, first)
    client = start_cluster(tmp_path / "data", "--workers=1", replica_count=1).client
    publish_retrain(client, "hour-1", categorical=["country"])
    stop_follow_ups(client)
    for columns, expected in (second, False), ({name: values[25:] for name, values in first.items()}, True):
        write_columns(path, columns)
        status = run_retrain(client, "hour-1", publish=False, categorical=["country"])
        assert status.served_evaluation.is_in_sample == expected


@expect_known_issue("the strata's equal means lower the mean square of the differences")
def test_new_rows_with_one_feature_beside_many_strata_are_not_in_sample(start_cluster, tmp_path):
    indices, path = np.arange(4000), tmp_path / "data/hour-1/part.parquet"
    strata = {"country": indices % 40, "label": 1 * (indices // 40 % 5 == 0)}
    first, second = (strata | {"x": np.random.default_rng(seed).normal(0.3 * strata["label"])} for seed in range(2))
    write_columns(path, first)
    client = start_cluster(tmp_path / "data", "--workers=1", replica_count=1).client
    publish_retrain(client, "hour-1", categorical=["country"])
    stop_follow_ups(client)
    write_columns(path, second)
    evaluation = run_retrain(client, "hour-1", publish=False, categorical=["country"]).served_evaluation
    check_expectation(not evaluation.is_in_sample, evaluation)


def test_a_large_holdout_does_not_make_new_rows_in_sample(start_cluster, tmp_path):
    write_columns(path := tmp_path / "data/hour-1/part.parquet", columns := build_columns(5000, seed=0))
    client = start_cluster(tmp_path / "data", "--workers=1", "--holdout-fraction=0.3", replica_count=1).client
    publish_retrain(client, "hour-1")
    stop_follow_ups(client)
    for seed in range(6):
        write_columns(path, build_columns(5000, seed=seed) if seed else {k: v[::-1] for k, v in columns.items()})
        assert run_retrain(client, "hour-1", publish=False).served_evaluation.is_in_sample == (seed == 0)
