"""A column that turns into one new value makes its snapshot unfit. Columns that are constant for a reason do not."""

import re

import numpy as np
import pytest
from scipy.special import expit

from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.statistics.column_modes import combine_modes, sample_repeated_values
from tests.validation.trainer import Hour, Trainer

ROW_COUNT = 20_000


def build_hour(number, name="visit_count", value=0.0, share=0.0):
    """The `share` of the cells of the column `name` have `value`. Only the difference of bid and floor matters."""
    generator = np.random.default_rng(number)
    noise, floor, excess = generator.normal(size=(3, ROW_COUNT))
    columns = {"visit_count": generator.poisson(3, ROW_COUNT), "floor": 30 * floor, "bid": 30 * floor + excess}
    labels = generator.random(ROW_COUNT) < expit(0.45 * columns["visit_count"] + 0.7 * excess - 4)
    columns |= {"noise": noise, "score": 1.5 * labels + generator.normal(size=ROW_COUNT), "label": labels}
    columns[name] = np.where(generator.random(ROW_COUNT) < share, value, columns[name])
    return Hour(number, {"site": columns})


DEFAULT_VALUES = pytest.mark.parametrize(
    ("value", "share"), [(-99, 1), (-99, 0.6), (-99, 0.15), (-1, 0.9), (0, 1), (3.01, 1)]
)


@DEFAULT_VALUES
@pytest.mark.parametrize("window", [1, 4])
def test_a_newest_hour_with_a_default_value_needs_one_override(window, value, share):
    trainer, hours = Trainer(window=window), []
    for number in range(6):
        hours.append(build_hour(number, "visit_count", value, share * (number in (3, 4))))
        result = trainer.run_retrain(hours)
        message = "; ".join(result.violations)
        cause = f"has a default value: it is {value} in"
        if share < 0.8:
            cause = f"is outside .* it spans {value} to" if window == 1 else "has other units or extreme cells"
        assert re.search(f"'visit_count' {cause}", message) if number == 3 else not message
        trainer.publish_result(result)


@DEFAULT_VALUES
@pytest.mark.parametrize("is_first_window", [False, True])
def test_a_window_skips_an_older_hour_with_a_default_value(is_first_window, value, share):
    trainer, hours = Trainer(window=4), [build_hour(0), build_hour(1)]
    if not is_first_window:
        trainer.run_retrain(hours)
    result = trainer.run_retrain([*hours, build_hour(2, "visit_count", value, share), build_hour(3)])
    assert (result.violations, list(result.skipped)) == ([], ["hour-2"])


@pytest.mark.parametrize(("name", "is_rejected"), [("noise", False), ("floor", True)])
def test_only_a_column_that_the_model_needs_is_checked(name, is_rejected):
    trainer = Trainer()
    trainer.run_retrain([build_hour(0)])
    violations = trainer.run_retrain([build_hour(1, name, -99, 1)]).violations
    assert [f"{name!r} has a default value" in item for item in violations] == [True] * is_rejected


def test_a_categorical_column_may_not_turn_into_one_new_category():
    generator, trainer = np.random.default_rng(0), Trainer()
    for number, names in enumerate([list("abc"), list("abc"), list("ddc"), ["unknown"] * 3]):
        values, codes = generator.normal(size=ROW_COUNT), generator.integers(3, size=ROW_COUNT)
        columns = {f'device="{name}"': np.array(names)[codes] == name for name in names}
        columns |= {"device=other": np.zeros(ROW_COUNT), "x": values}
        columns["label"] = generator.random(ROW_COUNT) < expit(values + (codes == 2) - 2)
        violations = trainer.run_retrain([Hour(number, {"site": columns})]).violations
        assert bool(violations) == (number == 3)
    assert "column 'device' has a default value: it is \"unknown\" in 100% of the rows" in violations[0]


@pytest.mark.parametrize("window", [1, 4])
def test_columns_may_be_constant_within_an_hour(window):
    generator, trainer, hours = np.random.default_rng(0), Trainer(window=window), []
    for number in range(20, 32):
        is_late = generator.random(ROW_COUNT) < [0.3, 0.0, 0.02][number % 3]
        zones = generator.choice(3, ROW_COUNT, p=[0.8, 0.15, 0.05])
        is_shown = (generator.random(ROW_COUNT) < 0.6) * float(number < 23 or number == 27)
        columns = {
            "x": generator.normal(size=ROW_COUNT),
            "hour_of_day": np.full(ROW_COUNT, number % 24),
            "event_hour": (number - is_late) % 24,
            "local_hour": number - zones,
            "minute": 60 * number + generator.integers(3, size=ROW_COUNT),
            "is_rare": generator.random(ROW_COUNT) < 1 / ROW_COUNT,
            "is_shown": is_shown,
            "spend": is_shown * generator.gamma(2, 50, ROW_COUNT),
        }
        labels = generator.random(ROW_COUNT) < expit(columns["x"] + is_shown + 0.6 * zones - 3)
        hours.append(Hour(number, {"site": columns | {"label": labels}}))
        result = trainer.run_retrain(hours)
        assert (result.violations, result.skipped) == ([], {}), f"hour {number}"


def test_the_modes_of_parts_combine_by_weight():
    generator, parts = np.random.default_rng(0), []
    for row_count, share in (70_000, 1.0), (30_000, 0.0):
        features = generator.normal(size=(row_count, 2))
        features[generator.random(row_count) < share, 1] = -99.9
        parts += sample_repeated_values(build_split_rows(features, np.zeros(row_count)), 256)
    assert combine_modes(parts).get_entries().ravel().tolist() == pytest.approx([1, -99.9, 0.7])
