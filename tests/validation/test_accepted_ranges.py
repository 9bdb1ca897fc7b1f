"""A model that fits values outside the accepted ranges at the cost of all other rows is rejected."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.statistics.outlier_rows import find_outlier_rows, plan_range_check
from testing.retrains import publish_retrain, run_retrain
from tests.validation.trainer import Hour, Trainer, change_column, compute_log_loss, override_hour

ROW_COUNT = 20_000


def build_hour(number):
    generator = np.random.default_rng(number)
    x, noise = generator.normal(size=(2, ROW_COUNT))
    ages, prices = generator.integers(18, 70, ROW_COUNT) * 1.0, generator.lognormal(0, 1.5, ROW_COUNT)
    labels = generator.random(ROW_COUNT) < expit(x + 0.07 * ages + 0.2 * np.log(prices) - 4.5)
    times = 1.8e9 + 3600 * (number + generator.random(ROW_COUNT))
    return Hour(
        number, {"site": {"x": x, "noise": noise, "age": ages, "price": prices, "time": times, "label": labels}}
    )


def replace_cells(value, stride):
    return lambda values: np.where(np.arange(ROW_COUNT) % stride == 0, value, values)


def publish_hours(window, hour_count=3):
    trainer, hours = Trainer(window=window), []
    for number in range(hour_count):
        hours.append(build_hour(number))
        assert trainer.run_retrain(hours).violations == []
    return trainer, hours


FAULTS = {
    "-99 in 1.5%": ("x", replace_cells(-99, 66)),
    "999 in 0.05%": ("x", replace_cells(999, 2000)),
    "-1 in a third of the ages": ("age", replace_cells(-1, 3)),
    "several values": (
        "x",
        lambda values: np.where(np.arange(ROW_COUNT) % 100 == 0, -50 * np.abs(values) - 20, values),
    ),
    "shift of some rows": ("x", lambda values: values + 32 * (np.arange(ROW_COUNT) % 5 == 0)),
    "kelvins": ("x", lambda values: values + 273.15),
    "shift by 8 deviations": ("x", lambda values: values - 8),
}


@pytest.mark.parametrize("window", [1, 3])
@pytest.mark.parametrize("fault", FAULTS)
def test_hour_with_harmful_values_is_rejected_and_leaves_later_windows(fault, window):
    trainer, hours = publish_hours(window)
    served_model, (name, transform) = trainer.model, FAULTS[fault]
    hours.append(change_column(build_hour(3), name, transform))
    result = trainer.run_retrain(hours)
    hours.append(build_hour(4))
    assert compute_log_loss(result.model, hours[4]) > 1.01 * compute_log_loss(served_model, hours[4])
    assert re.search(f"column {name!r}|the expected log-loss", str(result.violations))

    result = trainer.run_retrain(hours)
    assert (result.violations, list(result.skipped)) == ([], ["hour-3"] * (window > 1))


@pytest.mark.parametrize("window", [1, 3])
@pytest.mark.parametrize(
    "transform", [replace_cells(-99, 66), lambda values: values + 273.15], ids=["default", "shift"]
)
def test_one_override_accepts_new_values_and_the_return_to_the_former_ones(transform, window):
    trainer, hours = publish_hours(window)
    for number in range(3, 10):
        hours.append(change_column(build_hour(number), "x", transform) if number < 7 else build_hour(number))
        if number == 3:
            override_hour(trainer, hours, "column 'x'")
        else:
            assert trainer.run_retrain(hours).violations == [], number


@pytest.mark.parametrize("window", [1, 3])
def test_heavy_tails_timestamps_and_defaults_of_a_worthless_column_pass(window):
    trainer, hours = publish_hours(window, hour_count=12)
    result = trainer.run_retrain([*hours, change_column(build_hour(40), "noise", replace_cells(-99, 66))])
    assert (result.violations, result.skipped) == ([], {})


def test_a_shift_that_the_clicks_follow_passes():
    trainer, generator = Trainer(), np.random.default_rng(0)
    for number, mean in enumerate([20, 20, 20, 12]):
        prices = generator.normal(mean, 1, ROW_COUNT)
        labels = generator.random(ROW_COUNT) < expit(7 - 0.5 * prices)
        assert trainer.run_retrain([Hour(number, {"site": {"price": prices, "label": labels}})]).violations == []


def test_a_few_harmless_default_values_do_not_admit_many():
    trainer, _ = publish_hours(window=1)
    assert trainer.run_retrain([change_column(build_hour(3), "x", replace_cells(-25, ROW_COUNT))]).violations == []
    assert trainer.run_retrain([change_column(build_hour(4), "x", replace_cells(-25, 50))]).violations


def test_a_column_with_a_large_origin_has_no_default_value():
    trainer, hours = Trainer(window=2), []
    for number in range(4):
        hours.append(change_column(build_hour(number), "x", lambda values: values + 1e9))
        assert trainer.run_retrain(hours).violations == []


def test_workers_read_only_the_columns_that_leave_their_range_and_on_which_the_models_differ():
    features = np.random.default_rng(0).uniform(10, 20, (1000, 40))
    features[::10, 7], features[::4, 20], features[::3, 33] = 25, 5, 1e6
    rows = build_split_rows(features, np.zeros(1000))
    current_point, candidate = np.zeros(41), np.where(np.arange(41) == 20, 1e-3, 1.0)
    check = plan_range_check(np.repeat(np.float32([10, 20]), 40), rows.moments, [candidate], current_point)
    assert check.columns.tolist() == [7, 33]
    is_outlier, weights = find_outlier_rows(check, rows.slices[0].block, np.arange(1000), np.full(1000, 2.0))
    np.testing.assert_array_equal(is_outlier, (np.arange(1000) % 10 == 0) | (np.arange(1000) % 3 == 0))
    assert weights == {7: 200, 33: 668}


@pytest.mark.parametrize("settings", [{}, {"ids": ["ad"]}], ids=["dense", "ids"])
def test_cluster_rejects_a_rare_default_value(start_cluster, tmp_path, settings):
    for number in range(3):
        hour = change_column(build_hour(number), "x", replace_cells(-99, 66)) if number == 1 else build_hour(number)
        columns = {name: hour.sites["site"][name] for name in ("x", "age", "label")}
        table = pa.table(columns | {"ad": np.arange(ROW_COUNT) % 50})
        (directory := tmp_path / f"data/hour-{number}").mkdir(parents=True)
        for index in range(4):
            pq.write_table(table.slice(index * ROW_COUNT // 4, ROW_COUNT // 4), directory / f"{index}.parquet")
    client = start_cluster(tmp_path / "data", "--workers=2", replica_count=1).client
    publish_retrain(client, "hour-0", **settings)
    status = run_retrain(client, "hour-1", **settings)
    assert status.state == "rejected"
    assert "column 'x' is outside its accepted range in 1.5" in status.reason
    status = run_retrain(client, "hour-2", window=3, **settings)
    assert (status.state, list(status.skipped_snapshots)) == ("published", ["hour-1"])
