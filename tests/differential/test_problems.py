"""The problem generators and the absence schedules."""

from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

from tests.differential.absences import SCHEDULES, select_influential_absences, select_intermittent_absences
from tests.differential.problems import TAGS, Hour, Shard, generate_problem, generate_real_problem

SEEDS = range(len(TAGS) + 2)


def build_uniform_hour(shard_count):
    generator = np.random.default_rng(0)
    shards = [
        Shard(generator.normal(size=(50, 2)), generator.integers(2, size=50), np.ones(50), np.zeros(50), "site-0")
        for _ in range(shard_count)
    ]
    return Hour(shards, 1e-6, ("first", "second"), (np.float64, np.float64))


def test_consecutive_seeds_include_every_tag():
    assert set().union(*(generate_problem(seed).tags for seed in SEEDS)) == {*TAGS, "plain"}


@pytest.mark.parametrize("seed", SEEDS)
def test_tables_are_reproducible_and_hold_the_exact_features(seed):
    for hour, repeated in zip(generate_problem(seed).hours, generate_problem(seed).hours, strict=True):
        for index, shard in enumerate(hour.shards):
            table = hour.build_table(index)
            assert table.equals(repeated.build_table(index))
            columns = [table[name].to_numpy().astype(np.longdouble) for name in hour.feature_names]
            assert np.array_equal(np.column_stack(columns), shard.features)


@pytest.mark.parametrize("file_name", ["table.csv", "table.parquet"])
def test_real_problem_draws_rows_of_the_table(tmp_path, file_name):
    identifiers = 2**60 + np.arange(600)
    frame = pd.DataFrame({"id": identifiers, "kind": "a", "click": identifiers % 2})
    (frame.to_csv if file_name.endswith("csv") else frame.to_parquet)(tmp_path / file_name, index=False)
    problems = (generate_real_problem(tmp_path / file_name, seed) for seed in range(20))
    table = next(problem for problem in problems if problem.tags == {"real"}).hours[0].build_table(1)
    assert set(table.column_names) == {"id", "kind_a", "label", "weight", "offset"}
    assert np.array_equal(table["id"].to_numpy() % 2, table["label"].to_numpy())


@pytest.mark.parametrize("name", [name for name in SCHEDULES if name != "none"])
def test_schedules_withhold_at_most_a_tenth_of_rows_and_weight(name):
    hour = build_uniform_hour(35)
    for shard in hour.shards[::3]:
        shard.weights[:] = 5
    schedule = [SCHEDULES[name](hour, round_number, 3) for round_number in range(12)]
    assert any(schedule)
    assert schedule == [SCHEDULES[name](replace(hour), round_number, 3) for round_number in range(12)]
    for absent in schedule:
        assert len(absent) <= 3
        assert sum(hour.shards[index].weights.sum() for index in absent) <= 0.1 * 50 * (12 * 5 + 23)


def test_intermittent_shard_answers_every_fourth_round():
    hour = build_uniform_hour(12)
    counts = [len(select_intermittent_absences(hour, round_number, 0)) for round_number in range(8)]
    assert sorted(counts[:4]) == [0, 1, 1, 1]
    assert counts[4:] == counts[:4]


def test_influential_schedule_withholds_the_only_shard_with_a_column():
    hour = build_uniform_hour(12)
    for shard in hour.shards[:7] + hour.shards[8:]:
        shard.features[:, 1] = 0
    assert select_influential_absences(hour, 1, 0) == {7}
