"""`train`, `evaluate` and `sweep` with id fields, on real processes."""

import json
from collections import Counter

import numpy as np
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.datasets.synthetic.rows import generate_shard
from detnewton.datasets.synthetic.spec import SyntheticSpec
from testing.commands import run_command
from testing.id_rows import build_id_table, write_table

OPTIONS = ["--ids", "site,ad,t*", "--cross", "site:tags", "--bucket", "price", "--id-l2", "0.01", "--workers", 2]


def run_json_command(*arguments):
    result = run_command(*arguments, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout), result.stderr


def test_every_kind_of_field_is_trained_evaluated_and_warm_started(tmp_path):
    table, data, path = build_id_table(2000), tmp_path / "data", tmp_path / "model.json"
    data.mkdir()
    write_table(table[:1200], data / "a.parquet")
    write_table(table[1200:], data / "b.arrow")
    write_table(table[:0], data / "c.parquet")
    run_json_command("train", data, *OPTIONS, "--output", path)
    model, labels, sums = Model.load(path), table["label"].to_numpy(), Counter()
    margins = model.compute_margins(table)
    for row, residual in zip(table.to_pylist(), labels - expit(margins), strict=True):
        sums["ad", row["ad"]] += residual * (row["ad"] is not None)
        for tag in filter(None, row["tags"] or ()):
            sums["site:tags", row["site"], tag] += residual * bool(row["site"])
        vector = row["hashed"] or {"indices": [], "values": []}
        for index, value in zip(vector["indices"], vector["values"], strict=True):
            sums["hashed", index] += residual * value
    # At the optimum, each coefficient is its mean residual over the penalty.
    expected = np.array(list(sums.values())) / len(table) / 0.01
    np.testing.assert_allclose([model.find_id_coefficient(*key) for key in sums], expected, atol=0.012)
    assert expected.std() > 0.05 and len(model.id_fields) == 7
    evaluation, _ = run_json_command("evaluate", path, data)
    assert evaluation["log_loss"] == pytest.approx(np.mean(np.logaddexp(0, margins) - labels * margins))
    warm, _ = run_json_command("train", data, *OPTIONS, "--warm-start", path, "--output", path)
    assert warm["round_count"] < model.round_count


def test_train_reports_the_rows_of_dropped_ids_and_of_folded_categories(tmp_path):
    lines = [f"{index % 2},{f'rare-{index}' if index < 30 else index % 3}" for index in range(200)]
    (data := tmp_path / "a.csv").write_text("\n".join(["label,ad", *lines, ""]))
    model, log = run_json_command("train", data, "--ids", "ad", "--max-ids", 3, "--output", tmp_path / "a.json")
    assert model["feature_names"] == [] and model["ids"]["id_counts"] == [3]
    assert "dropped the 30 rarest ids, which occur in 30 rows" in log
    options = "--categorical", "ad", "--warm-start", tmp_path / "a.json"
    model, log = run_json_command("train", data, *options, "--output", tmp_path / "b.json")
    assert model["other_shares"] == {"ad": 0.15} and "15% in 'ad'; --ids" in log


def test_l1_is_refused_for_long_sparse_vectors(tmp_path):
    data = write_table(build_id_table().select(["label", "hashed"]), tmp_path / "a.parquet")
    result = run_command("train", data, "--l1", 0.01, "--output", tmp_path / "model.json")
    assert result.returncode == 2 and "l1 is not supported" in result.stderr


def test_sweep_compares_id_penalties_on_generated_rows(tmp_path):
    run_json_command("generate", tmp_path, "--shards", 2, "--features", 2, "--id-columns", 4, "--id-values", 300)
    report, _ = run_json_command("sweep", tmp_path, "--ids", "id*", "--id-l2", "3e-4,10", "--holdout-fraction", 0.5)
    assert [item["id_l2"] for item in report["candidates"]] == [10, 3e-4] and report["best"]["id_l2"] == 3e-4


def test_generated_ids_are_nested_and_a_few_are_new_each_hour():
    first, second = (
        generate_shard(
            SyntheticSpec(feature_count=1, rows_per_shard=200_000, id_column_count=2, id_value_count=2000, hour=hour), 0
        ).ids
        for hour in (0, 1)
    )
    assert len(set(zip(*first, strict=True))) == len(set(first[0])) > 5 * len(set(first[1]))
    assert 0.01 < len(set(second[0]) - set(first[0])) / 2000 < 0.03
