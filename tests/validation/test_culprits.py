"""An hour that harms its windows is found, named and skipped."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.site_hours import build_hour, start_trainer
from tests.validation.trainer import Hour, Trainer, change_column, override_hour


def set_non_click_cell(hour, name, value):
    columns = hour.sites["east"]
    columns[name][np.flatnonzero(~columns["label"])[0]] = value
    return hour


@pytest.mark.parametrize("value", [1e5, 2.0**31, 3.4e38])
@pytest.mark.parametrize("is_retrained", [False, True])
def test_an_older_hour_with_one_extreme_cell_is_skipped(value, is_retrained):
    trainer, hours = start_trainer()
    hours.append(set_non_click_cell(build_hour(6), "relevance", value))
    if is_retrained and value < 1e38:
        assert "column 'relevance' has other units or extreme cells" in trainer.run_retrain(hours).violations[-1]
    result = trainer.run_retrain([*hours, build_hour(7), build_hour(8)])
    assert (result.violations, list(result.skipped)) == ([], ["hour-6"])
    assert "column 'relevance'" in result.skipped["hour-6"]


def test_a_first_window_skips_an_older_hour_with_an_extreme_cell():
    hours = [set_non_click_cell(build_hour(0), "relevance", 2.0**31), build_hour(1), build_hour(2)]
    result = Trainer(window=3).run_retrain(hours)
    assert (result.violations, list(result.skipped)) == ([], ["hour-0"])


def test_an_older_hour_with_a_few_huge_weights_is_skipped():
    trainer, hours = start_trainer(weight="weight")
    hours.append(change_column(build_hour(6), "weight", lambda _: np.where(np.arange(3000) < 10, 1e5, 1.0)))
    result = trainer.run_retrain([*hours, build_hour(7), build_hour(8)])
    assert (result.violations, list(result.skipped)) == ([], ["hour-6"])


@pytest.mark.parametrize("factor", [5, 10, 30])
@pytest.mark.parametrize("is_newest", [False, True])
def test_a_small_change_of_units_is_unfit_if_it_harms_the_other_hours(factor, is_newest):
    trainer, hours = start_trainer(window=4)
    hours.append(change_column(build_hour(6), "relevance", lambda values: factor * values))
    result = trainer.run_retrain(hours if is_newest else [*hours, build_hour(7)])
    assert (len(result.violations), list(result.skipped)) == ((1, []) if is_newest else (0, ["hour-6"]))
    assert "column 'relevance' has other units" in [*result.violations, *result.skipped.values()][0]


def test_a_small_change_of_units_needs_one_override():
    trainer, hours = start_trainer(window=4)
    for number in range(6, 12):
        hours.append(change_column(build_hour(number), "relevance", lambda values: 10 * values))
        result = trainer.run_retrain(hours)
        assert bool(result.violations) == (number == 6)
        trainer.publish_result(result)


@pytest.mark.parametrize(
    "transform",
    [lambda values: np.full_like(values, -9.0), lambda values: values + 273.15],
    ids=["default value", "kelvins"],
)
def test_an_hour_whose_shifted_column_harms_the_other_hours_is_unfit(transform):
    trainer, hours = start_trainer(window=4)
    result = trainer.run_retrain([*hours, change_column(build_hour(6), "relevance", transform), build_hour(7)])
    assert (result.violations, list(result.skipped)) == ([], ["hour-6"])


@pytest.mark.parametrize("hour_count", [1, 2, 3])
def test_hours_with_a_shifted_column_are_rejected_and_skipped_once_the_column_has_returned(hour_count):
    trainer, hours = start_trainer(window=4)
    for number in range(6, 6 + hour_count):
        hours.append(change_column(build_hour(number), "relevance", lambda values: values + 273.15))
        assert "'relevance' is outside its accepted range" in str(trainer.run_retrain(hours).violations)
    result = trainer.run_retrain([*hours, build_hour(6 + hour_count)])
    assert (result.violations, len(result.skipped)) == ([], hour_count)
    assert result.model.coefficients[result.model.feature_names.index("relevance")] == pytest.approx(1, abs=0.1)


def test_a_shift_that_fills_the_window_needs_one_override():
    trainer, hours = start_trainer(window=3)
    for number in range(6, 10):
        hours.append(change_column(build_hour(number), "relevance", lambda values: values + 273.15))
        result = trainer.run_retrain(hours)
        assert (len(result.violations), result.skipped) == (number == 6, {})
        trainer.publish_result(result)
    assert result.query.score_ages == [0]


def test_other_columns_are_judged_by_the_last_hour_while_a_shift_lasts():
    generator, trainer, hours = np.random.default_rng(0), Trainer(window=6), []
    for number in range(8):
        x, y = generator.normal(size=(2, 10_000)) * [[1], [number >= 4]]
        labels = generator.random(10_000) < expit(x + y - 2)
        columns = {"x": x + (20 if number >= 4 else 10), "y": y if number < 7 else np.full(10_000, -1.0)}
        hours.append(Hour(number, {"site": columns | {"label": labels}}))
        if number == 4:
            override_hour(trainer, hours, "'x' is outside its accepted range")
            continue
        violations = trainer.run_retrain(hours).violations
        assert ["column 'y' has a default value" in item for item in violations] == [True] * (number == 7)


def build_local_hour(number, zone_shares=(0.8, 0.15, 0.05)):
    generator = np.random.default_rng(number)
    values, zones = generator.normal(size=20_000), generator.choice(3, 20_000, p=zone_shares)
    columns = {"x": values, "hour": np.full(20_000, number), "local_hour": (number - zones) % 24}
    return Hour(number, {"site": columns | {"label": generator.random(20_000) < expit(values + zones - 3)}})


@expect_known_issue("a wraparound raises the deviation as a change of units does")
@pytest.mark.parametrize("zone_shares", [(0.8, 0.15, 0.05), (0.4, 0.35, 0.25)])
def test_a_local_hour_that_predicts_clicks_may_wrap_at_the_first_midnight(zone_shares):
    trainer, hours = Trainer(window=4), []
    for number in range(20, 29):
        hours.append(build_local_hour(number, zone_shares))
        result = trainer.run_retrain(hours)
        check_expectation((result.violations, result.skipped) == ([], {}), (number, result.violations, result.skipped))


@pytest.mark.parametrize("factor", [10, 0.1])
def test_a_price_whose_floor_has_changed_may_not_change_its_units(factor):
    generator, trainer, hours = np.random.default_rng(0), Trainer(window=3), []
    for number, (floor, unit) in enumerate([(2.0, 1), (2.0, 1), (2.5, 1), (2.5, factor)]):
        prices = floor + generator.uniform(0, 4, 30_000) * (generator.random(30_000) > 0.6)
        labels = generator.random(30_000) < expit(0.7 * prices - 4)
        hours.append(Hour(number, {"site": {"price": unit * prices, "label": labels}}))
        assert ("has other units" in "; ".join(trainer.run_retrain(hours).violations)) == (unit != 1)


def test_a_local_hour_may_not_change_its_units():
    trainer, hours = Trainer(window=4), [build_local_hour(number) for number in range(20, 23)]
    for hour_count in range(1, 4):
        assert trainer.run_retrain(hours[:hour_count]).violations == []
    hours.append(change_column(build_local_hour(23), "local_hour", lambda values: 10 * values))
    assert "column 'local_hour' has other units" in "; ".join(trainer.run_retrain(hours).violations)


@pytest.mark.parametrize("window", [2, 4])
def test_columns_may_shift_with_the_time_and_with_a_sale(window):
    generator, trainer, hours = np.random.default_rng(0), Trainer(window=window), []
    for number in (19, 20, 21, 22, 23, 24, 25, 40, 41, 42):
        is_sale, times = number in (22, 23, 25, 41), number + generator.random(20_000)
        columns = {
            "relevance": generator.normal(size=20_000),
            "timestamp": 1.8e9 + 3600 * times,
            "hour_of_day": np.full(20_000, number % 24.0),
            "price": generator.normal(12 if is_sale else 20, 2, 20_000),
            "has_banner": (generator.random(20_000) < 0.9) * float(not is_sale),
        }
        margins = columns["relevance"] - 0.1 * columns["price"] + columns["has_banner"] + 0.75 * is_sale - 1
        hours.append(Hour(number, {"site": columns | {"label": generator.random(20_000) < expit(margins)}}))
        result = trainer.run_retrain(hours)
        assert (result.violations, result.skipped) == ([], {}), f"hour {number}"


@pytest.mark.parametrize("window", [2, 4])
@pytest.mark.parametrize(("first_row_count", "first_number"), [(500, 0), (20_000, 0), (20_000, 2)])
def test_a_timestamp_whose_age_predicts_clicks_may_advance(window, first_row_count, first_number):
    """Before the hour `first_number`, it is missing."""
    generator, trainer, hours = np.random.default_rng(0), Trainer(window=window), []
    for number, row_count in zip([0, 1, 2, 3, 4, 65, 66], [first_row_count] + [20_000] * 6, strict=True):
        relevance, ages = generator.normal(size=row_count), generator.uniform(0, 900, row_count)
        labels = generator.random(row_count) < expit(relevance - ages / 500 - 1)
        is_missing = np.full(row_count, number < first_number)
        starts = np.where(is_missing, 0.0, 3600 * number - ages)
        columns = {"relevance": relevance, "session_start": starts, "is_missing": is_missing, "label": labels}
        hours.append(Hour(number, {"site": columns}))
        result = trainer.run_retrain(hours)
        assert (result.violations, result.skipped) == ([], {}), f"hour {number}"


@pytest.mark.parametrize("kind", ["two values", "signs", "sparse"])
@pytest.mark.parametrize("factor", [1, 100, 1e6])
def test_two_valued_and_sparse_columns_have_units(kind, factor):
    generator, trainer, hours = np.random.default_rng(0), Trainer(window=3), []
    draw_values = {
        "two values": lambda: generator.choice([0.5, 2.0], 3000),
        "signs": lambda: generator.choice([-1.0, 1.0], 3000),
        "sparse": lambda: generator.lognormal(0, 1.2, 3000) * (generator.random(3000) < 0.01),
    }[kind]
    for number, unit in enumerate([1, 1, factor]):
        hours.append(build_hour(number, sites=["east", "west"]))
        for columns in hours[-1].sites.values():
            columns |= {f"zero_{index}": np.zeros(3000) for index in range(200)}  # The sample has fewer rows.
            columns["amount"] = unit * draw_values()
        violations = trainer.run_retrain(hours).violations
        assert ["column 'amount' has other units" in item for item in violations] == [True] * (unit > 1)


def test_a_window_that_does_not_converge_repeats_without_the_hours_that_were_never_accepted():
    trainer, hours = start_trainer()
    trainer.settings = replace(trainer.settings, max_rounds=4)
    hours.append(change_column(build_hour(6, strength=8.0, intercept=-6.0), "weight", lambda _: np.full(3000, 30.0)))
    result = trainer.run_retrain([*hours, build_hour(7)])
    assert (result.violations, list(result.skipped)) == ([], ["hour-6"])
    assert "not converged" in result.skipped["hour-6"]


def build_wide_hour(number, signal_count, correlation, factor=1.0, mean=0.0):
    """Of 200 features with equal correlations, `signal_count` have equal coefficients."""
    generator, row_count = np.random.default_rng(number), 20_000
    features = (1 - correlation) ** 0.5 * generator.standard_normal((200, row_count), np.float32)
    features += correlation**0.5 * generator.standard_normal(row_count, np.float32)
    margins = features[:signal_count].sum(axis=0)
    labels = generator.random(row_count) < expit(margins / margins.std() - 2)
    columns = {f"x{index:03}": factor * (values + mean) for index, values in enumerate(features)}
    return Hour(number, {"site": columns | {"label": labels}})


@pytest.mark.parametrize(
    ("signal_count", "correlation", "factor", "mean"),
    [(4, 0.0, 10, 0), (200, 0.0, 10, 0), (200, 0.0, 4, 0), (200, 0.3, 10, 0), (200, 0.3, 0.1, 3)],
)
def test_a_small_change_of_the_units_of_many_columns_is_unfit(signal_count, correlation, factor, mean):
    trainer = Trainer(window=3, l2=1e-3)
    hours = [build_wide_hour(n, signal_count, correlation, factor if n == 2 else 1, mean) for n in range(4)]
    trainer.run_retrain(hours[:2])
    assert "has other units" in "; ".join(trainer.run_retrain(hours[:3]).violations)
    result = trainer.run_retrain(hours)
    assert (result.violations, list(result.skipped)) == ([], ["hour-2"])


def test_many_flags_may_become_more_frequent_as_a_sale_starts():
    generator, trainer, hours = np.random.default_rng(0), Trainer(window=2, l2=1e-4), []
    for number, (flag_rate, intercept) in enumerate([(0.01, -2.0), (0.01, -2.0), (0.2, -1.0)]):
        hours.append(build_hour(number, intercept=intercept))
        for columns in hours[-1].sites.values():
            columns |= {f"flag_{index}": generator.random(3000) < flag_rate for index in range(100)}
        assert trainer.run_retrain(hours).violations == []


@pytest.mark.parametrize(("row_count", "is_rejected"), [(3, True), (100, True), (300, False)])
def test_a_site_that_has_lost_nearly_all_of_its_rows_is_absent(row_count, is_rejected):
    trainer, _ = start_trainer(window=1)
    for number in (6, 7):
        hour = build_hour(number)
        hour.sites["east"] = {name: values[:row_count] for name, values in hour.sites["east"].items()}
        result = trainer.run_retrain([hour])
        cause = (
            f"site 'east' has only {row_count} of {9000 + row_count} rows, and had 25% of those of a recent snapshot"
        )
        assert result.violations == [cause] * (is_rejected and number == 6)
        trainer.publish_result(result)
