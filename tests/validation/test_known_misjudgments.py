"""Regression tests and open bugs of the gate: shifts, default values, click rates, promotions and corrected rows."""

import numpy as np
import pytest
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import publish_retrain, retrain_hour, run_retrain
from testing.shards import build_columns, write_columns
from tests.validation.campaign_hours import write_hour
from tests.validation.trainer import Hour, Trainer, compute_log_loss


def build_hour(number, generator, x, margins):
    other = generator.normal(size=len(x))
    labels = 1.0 * (generator.random(len(x)) < expit(margins + 0.5 * other - 2))
    return Hour(number, {"site": {"x": x, "other": other, "label": labels}})


def test_one_hour_in_former_units_does_not_discard_the_window():
    trainer, generator, hours = Trainer(window=6), np.random.default_rng(1), []
    for number in range(10):
        values = generator.normal(size=10_000)
        hours.append(build_hour(number, generator, 5 * values + 15 + 273 * (number in (4, 5, 6, 7, 9)), 0.8 * values))
    for count in range(1, 9):
        result = trainer.run_retrain(hours[:count])
        assert bool(result.violations) == (count == 5)
        trainer.publish_result(result)
    trainer.run_retrain(hours[:9])
    assert compute_log_loss(trainer.model, hours[9]) < 0.5


@pytest.mark.parametrize("step", [0, 0.1])
def test_default_value_is_rejected_in_a_column_whose_majority_value_changes(step):
    trainer, generator, hours = Trainer(window=3), np.random.default_rng(1), []
    for number in range(5):
        x = np.where(generator.random(20_000) < 0.6, 10 + number % 2 * step, generator.normal(10, 0.1, 20_000))
        is_default = (generator.random(20_000) < 0.05) & (number == 4)
        hours.append(build_hour(number, generator, np.where(is_default, 0, x), 8 * (x - 10)))
    for count in range(1, 5):
        assert not trainer.run_retrain(hours[:count]).violations
    assert trainer.run_retrain(hours).violations


def generate_click_rates(generator, row_count, feature_count, count_range, coefficient, deviation=0.0):
    features, counts = generator.normal(size=(row_count, feature_count)), generator.integers(*count_range, row_count)
    margins = coefficient * features.sum(axis=1) + generator.normal(-2.5, deviation, row_count)
    columns = {f"x{index:02}": values for index, values in enumerate(features.T)}
    return columns | {"weight": 1.0 * counts, "label": generator.binomial(counts, expit(margins)) / counts}


def check_last_hour_is_harmless(hours, fresh_columns):
    """The model in service may get at most 2% worse on `fresh_columns`."""
    trainer, losses = Trainer(weight="weight"), []
    for number, columns in enumerate(hours):
        violations = trainer.run_retrain([Hour(number, {"site": columns})]).violations
        assert not violations or number == len(hours) - 1
        losses.append(compute_log_loss(trainer.model, Hour(0, {"site": fresh_columns})))
    check_expectation(losses[-1] < 1.02 * losses[-2], losses)


def test_click_rates_of_a_ninth_of_the_rows_give_no_worse_model():
    generator = np.random.default_rng(3)
    *hours, fresh_columns = (
        generate_click_rates(generator, row_count, 30, (2000, 20_000), 0.1, 0.5)
        for row_count in (400, 400, 400, 42, 5000)
    )
    check_last_hour_is_harmless(hours, fresh_columns)


@expect_known_issue("the first hour of a lasting campaign has the same rows")
def test_a_few_rows_with_most_impressions_give_no_worse_model():
    generator = np.random.default_rng(1)
    *hours, fresh_columns = (generate_click_rates(generator, 3000, 10, (20, 200), 0.25) for _ in range(5))
    hours[-1]["weight"][:3], hours[-1]["label"][:3] = 10**5, 0.15
    check_last_hour_is_harmless(hours, fresh_columns)


def test_copied_rows_of_click_rates_give_no_worse_model():
    generator = np.random.default_rng(1)
    *hours, fresh_columns = (generate_click_rates(generator, 3000, 30, (2, 20), 0.1) for _ in range(5))
    hours[-1] = {name: np.tile(values[:80], 37) for name, values in hours[-1].items()}
    check_last_hour_is_harmless(hours, fresh_columns)


@pytest.mark.parametrize(
    "is_promotion_published",
    [False, pytest.param(True, marks=expect_known_issue("ids whose effects have ended look shuffled"))],
)
def test_hour_after_a_promotion_of_some_ads_is_published(start_cluster, tmp_path, is_promotion_published):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--ids=ad", replica_count=1)
    generator = np.random.default_rng(1)
    effects = generator.normal(0, 0.1, 200)
    for hour in range(2):
        x, ads = generator.normal(size=60_000), generator.integers(200, size=60_000)
        labels = generator.random(60_000) < expit(0.5 * x + effects[ads] + 2 * (ads < 20) * (hour == 0) - 2)
        write_hour(cluster, hour, {"x": x, "ad": ads, "label": 1 * labels})
    if is_promotion_published:
        publish_retrain(cluster.client, "hour-0")
    status = retrain_hour(cluster, 1, window=2)
    assert status.state == "published" or "no longer predict the clicks" in status.reason
    check_expectation(status.state == "published", status.reason)


@expect_known_issue("one column's mean dominates the comparison")
def test_rows_stay_in_sample_if_a_few_cells_of_one_column_are_corrected(start_cluster, tmp_path):
    columns = build_columns(100_000, seed=0)
    write_columns(path := tmp_path / "data/hour-1/part.parquet", columns)
    client = start_cluster(tmp_path / "data", "--workers=1", replica_count=1).client
    publish_retrain(client, "hour-1")
    write_columns(path, columns | {"x0": columns["x0"] + (np.arange(100_000) < 1000)})
    evaluation = run_retrain(client, "hour-1", publish=False).served_evaluation
    check_expectation(evaluation.is_in_sample, evaluation)


@expect_known_issue("other rows are held out, and the changed clicks do not confirm that the rows are the same")
def test_rows_stay_in_sample_if_late_clicks_redraw_a_large_holdout(start_cluster, tmp_path):
    columns = build_columns(20_000, seed=0)
    write_columns(path := tmp_path / "data/hour-1/part.parquet", columns)
    client = start_cluster(tmp_path / "data", "--workers=1", "--holdout-fraction=0.3", replica_count=1).client
    publish_retrain(client, "hour-1")
    columns["label"][np.flatnonzero(columns["label"] == 0)[:5]] = 1
    write_columns(path, {name: values[::-1] for name, values in columns.items()})
    evaluation = run_retrain(client, "hour-1", publish=False).served_evaluation
    check_expectation(evaluation.is_in_sample, evaluation)
