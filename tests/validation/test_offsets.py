"""An offset may move if the clicks follow it, and otherwise has other units."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.offset_hours import FAULTS, build_hour, start_trainer
from tests.validation.trainer import Hour, Trainer


@FAULTS
@pytest.mark.parametrize("window", [1, 3])
def test_an_hour_whose_offset_has_other_units_is_rejected_and_then_skipped(transform, window):
    trainer, hours = start_trainer(window)
    hours.append(build_hour(3, transform))
    assert "offset column 'offset' has other units" in "; ".join(trainer.run_retrain(hours).violations)
    result = trainer.run_retrain([*hours, build_hour(4)])
    assert (result.violations, list(result.skipped)) == ([], ["hour-3"] * (window > 1))


@pytest.mark.parametrize("transform", [lambda offsets: 10 * offsets, lambda offsets: offsets + 4])
def test_a_first_window_skips_an_older_hour_whose_offset_has_other_units(transform):
    hours = [build_hour(0), build_hour(1, transform), build_hour(2)]
    result = Trainer(window=3, offset="offset").run_retrain(hours)
    assert (result.violations, list(result.skipped)) == ([], ["hour-1"])


@pytest.mark.parametrize(
    "change",
    [{"shift": 1.5}, {"shift": -1.5}, {"spread": 2.5}, {"sampling_rates": (0.1, 0.1)}, {"sampling_rates": (1.0, 0.05)}],
    ids=str,
)
@pytest.mark.parametrize("lift", [0.0, 0.75])
@pytest.mark.parametrize("window", [1, 3])
def test_an_offset_that_the_clicks_follow_may_move_even_as_a_sale_starts(change, lift, window):
    trainer, hours = start_trainer(window)
    result = trainer.run_retrain([*hours, build_hour(3, lift=lift, **change)])
    assert (result.violations, result.skipped) == ([], {})


def test_a_lasting_change_of_the_offset_needs_one_override():
    trainer, hours = start_trainer(3)
    for number in range(3, 8):
        hours.append(build_hour(number, lambda offsets: offsets + 2))
        result = trainer.run_retrain(hours)
        assert bool(result.violations) == (number == 3)
        trainer.publish_result(result)


def test_an_offset_is_not_compared_with_that_of_another_column():
    trainer, hours = start_trainer(1)
    trainer.settings = replace(trainer.settings, offset="other_offset")
    assert trainer.run_retrain([*hours, build_hour(3, lambda offsets: offsets + 2)]).violations == []


def build_drifted_hour(number, deviation, coefficient):
    """The clicks follow the offset exactly. The feature `campaign` has the true `coefficient`."""
    generator = np.random.default_rng(number)
    position, campaign, noise = generator.normal(size=(3, 20_000))
    offsets = deviation * noise - 2.5
    labels = generator.random(20_000) < expit(offsets - position + coefficient * campaign)
    return Hour(number, {"site": {"position": position, "campaign": campaign, "offset": offsets, "label": labels}})


@pytest.mark.parametrize("window", [1, 3])
@pytest.mark.parametrize(
    ("old_deviation", "new_deviation"),
    [
        (0.3, 0.9),
        (0.9, 0.3),
        pytest.param(0.9, 0.0, marks=expect_known_issue("A lost offset has the same rows.")),
    ],
)
def test_a_correct_offset_is_not_blamed_for_the_drift_of_a_feature(old_deviation, new_deviation, window):
    trainer, hours = Trainer(window=window, offset="offset"), [build_drifted_hour(n, old_deviation, 0) for n in (0, 1)]
    trainer.run_retrain(hours[:1])
    trainer.run_retrain(hours)
    result = trainer.run_retrain([*hours, build_drifted_hour(2, new_deviation, 0.9)])
    check_expectation((result.violations, result.skipped) == ([], {}), (result.violations, result.skipped))


@pytest.mark.parametrize("deviations", [(1e-4, 1e-3), (1e-3, 0.0), (0.0, 0.2)])
def test_a_constant_offset_has_the_limit_of_an_offset_that_is_not_rescaled(deviations):
    trainer = Trainer(window=1, offset="offset")
    for number, deviation, shift in (2, deviations[0], 0.0), (0, deviations[0], 0.0), (1, deviations[1], math.log(2.7)):
        hour = build_hour(number, shift=shift, spread=deviation, lift=1.5 - shift)
        assert trainer.run_retrain([hour]).violations == []


@pytest.mark.parametrize("transform", [lambda offsets: offsets + 4, lambda offsets: offsets - 4])
def test_a_wrong_offset_does_not_start_the_accepted_range_after_an_upgrade(transform):
    trainer = Trainer(window=1, offset="offset")
    result = trainer.run_retrain([build_hour(0)])
    traffic = [replace(item, offset=None) for item in result.review.baseline.traffic]
    result.review = replace(result.review, baseline=replace(result.review.baseline, traffic=traffic))
    trainer.publish_result(result)
    trainer.run_retrain([build_hour(1, transform)])
    assert [trainer.run_retrain([build_hour(number)]).violations for number in (2, 3)] == [[], []]
    hour = build_hour(4, lambda offsets: 2 * offsets - transform(offsets))  # The range includes the level of hour-1.
    assert "has other units" in "; ".join(trainer.run_retrain([hour]).violations)


@pytest.mark.parametrize("transform", [lambda offsets: 4 * offsets, lambda offsets: offsets + 4])
def test_a_wrong_offset_in_the_first_hour_does_not_start_the_accepted_range(transform):
    trainer = Trainer(window=1, offset="offset")
    trainer.run_retrain([build_hour(0, transform)])
    assert [trainer.run_retrain([build_hour(number)]).violations for number in (1, 2)] == [[], []]


@pytest.mark.parametrize(("shifts", "skipped"), [((0, 4, 0), ["hour-1"]), ((4, 0, 0), [])])
def test_one_published_level_and_the_newest_snapshot_judge_an_older_one(shifts, skipped):
    trainer = Trainer(window=2, offset="offset")
    hours = [build_hour(n, lambda offsets, shift=shift: offsets + shift) for n, shift in enumerate(shifts)]
    trainer.run_retrain(hours[:1])
    result = trainer.run_retrain(hours)
    assert (result.violations, list(result.skipped)) == ([], skipped)


def test_the_older_snapshots_of_a_window_add_no_offset_level_and_keep_their_own():
    trainer, hours = Trainer(window=3, offset="offset"), [build_hour(number) for number in range(3)]
    trainer.down_sites = {"south"}  # A snapshot with excluded splits is judged again in each window.
    for hour in hours:
        hour.sites["south"] = hour.sites["site"]
    trainer.run_retrain(hours[:1])
    traffic = trainer.run_retrain(hours).review.baseline.traffic
    assert [item.snapshot for item in traffic if item.offset] == ["hour-0", "hour-2"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A shifted first hour and a correct second one have these rows."
)
def test_a_shifted_offset_in_the_second_hour_is_rejected():
    trainer = Trainer(window=1, offset="offset")
    trainer.run_retrain([build_hour(0)])
    assert trainer.run_retrain([build_hour(1, lambda offsets: offsets + 4)]).violations


@expect_known_issue("two correct hours and a shifted one have these rows")
def test_a_correct_offset_is_accepted_after_two_first_hours_with_a_shifted_one():
    trainer = Trainer(window=1, offset="offset")
    for number in range(2):
        assert trainer.run_retrain([build_hour(number, lambda offsets: offsets + 4)]).violations == []
    violations = trainer.run_retrain([build_hour(2)]).violations
    check_expectation(not violations, violations)


def build_upstream_hour(number, factor=1.0, spread=1.0):
    """The feature `campaign` explains 99% of the offset's variance. The clicks follow `spread`, but not `factor`."""
    hour = build_drifted_hour(number, 0.1 * spread, spread)
    columns = hour.sites["site"]
    columns["offset"] = factor * (columns["offset"] + 2.5 + spread * columns["campaign"]) - 2.5
    return hour


@pytest.mark.parametrize("hour_count", [1, 2])
@pytest.mark.parametrize("window", [1, 3])
def test_a_rescaled_offset_that_the_features_explain_is_rejected(hour_count, window):
    trainer, hours = Trainer(window=window, offset="offset"), [build_upstream_hour(n) for n in range(hour_count)]
    for count in range(1, hour_count + 1):
        trainer.run_retrain(hours[:count])
    assert "has other units" in "; ".join(trainer.run_retrain([*hours, build_upstream_hour(2, factor=3)]).violations)
    assert trainer.run_retrain([*hours, build_upstream_hour(3, spread=2)]).violations == []


@pytest.mark.parametrize(
    "transform",
    [
        pytest.param(lambda offsets: 0.55 * (offsets[::-1] + 2.5) - 2.5, id="other rows"),
        pytest.param(lambda offsets: 0.3 * (offsets[::-1] + 2.5) - 2.5, id="other rows, narrower"),
        pytest.param(lambda offsets: -0.43 * (offsets + 2.5) - 2.5, id="negated"),
    ],
)
def test_a_narrower_offset_that_the_clicks_contradict_is_rejected(transform):
    trainer, hours = start_trainer(1)
    assert "has other units" in "; ".join(trainer.run_retrain([*hours, build_hour(3, transform)]).violations)
    assert trainer.run_retrain([*hours, build_hour(4, spread=0.4)]).violations == []


def test_an_offset_that_takes_over_the_effect_of_a_feature_is_accepted():
    """The model in service counts that effect twice, as it does with a rescaled offset."""
    trainer = Trainer(window=1, offset="offset")
    for number in range(2):
        trainer.run_retrain([build_drifted_hour(number, 0.1, 1.0)])
    assert trainer.run_retrain([build_upstream_hour(2)]).violations == []


@pytest.mark.parametrize("factor", [3, 10])
@pytest.mark.parametrize("faulty_number", [0, 1])
def test_the_labels_show_which_of_the_first_two_hours_has_a_rescaled_offset(factor, faulty_number):
    trainer, hours = Trainer(window=1, offset="offset"), [build_hour(number) for number in range(3)]
    hours[faulty_number] = build_hour(faulty_number, lambda offsets: factor * (offsets + 2.5) - 2.5)
    rejections = [bool(trainer.run_retrain([hour]).violations) for hour in hours]
    assert rejections == [False, faulty_number == 1, False]


@pytest.mark.parametrize("rates", [(0.1, 1.0, 0.1), (1.0, 0.1, 1.0), (0.1, 0.1, 1.0), (0.1, 1.0), (1.0, 0.1)], ids=str)
def test_a_first_window_accepts_an_hour_whose_offset_corrects_for_another_sampling_rate(rates):
    hours = [build_hour(number, sampling_rates=(rate, rate)) for number, rate in enumerate(rates)]
    result = Trainer(window=3, offset="offset").run_retrain(hours)
    assert (result.violations, result.skipped) == ([], {})


@pytest.mark.parametrize("lifts", [(0, -2, 0), (-1.3, 0), (-1.3, -1.3, 0, 0)], ids=str)
def test_a_first_window_with_an_offset_skips_the_hours_that_have_lost_clicks(lifts):
    hours = [build_hour(number, lift=lift) for number, lift in enumerate(lifts)]
    result = Trainer(window=4, offset="offset").run_retrain(hours)
    assert (result.violations, sorted(result.skipped)) == ([], [f"hour-{n}" for n, lift in enumerate(lifts) if lift])


@pytest.mark.parametrize("lifts", [(-2, 0), (-2, -2, 0, 0)], ids=str)
def test_a_first_window_with_an_offset_is_rejected_if_either_half_may_have_the_wrong_click_rate(lifts):
    hours = [build_hour(number, lift=lift) for number, lift in enumerate(lifts)]
    [violation] = Trainer(window=4, offset="offset").run_retrain(hours).violations
    assert "contradict each other" in violation


@expect_known_issue("the other half may have gained clicks instead")
@pytest.mark.parametrize("lifts", [(-2, 0), (-2, -2, 0, 0)], ids=str)
def test_a_first_window_with_an_offset_skips_a_half_that_has_lost_most_clicks(lifts):
    hours = [build_hour(number, lift=lift) for number, lift in enumerate(lifts)]
    result = Trainer(window=4, offset="offset").run_retrain(hours)
    actual = result.violations, sorted(result.skipped)
    check_expectation(actual == ([], [f"hour-{n}" for n, lift in enumerate(lifts) if lift]), actual)


@expect_known_issue("the information includes what an offset that corrects for sampling predicts")
def test_a_first_window_accepts_an_hour_beside_one_whose_sampling_rate_varies():
    hours = [build_hour(n, spread=0.0, sampling_rates=rates) for n, rates in enumerate([(1.0, 0.05), (1.0, 1.0)])]
    violations = Trainer(window=2, offset="offset").run_retrain(hours).violations
    assert all("barely predict" in message for message in violations)
    check_expectation(not violations, violations)


@pytest.mark.parametrize(("spread", "factor"), [(3, 1), (1, 3), (1, 2)])
def test_a_real_widening_of_an_imperfect_offset_is_distinguished_from_a_factor(spread, factor):
    """The offset's true coefficient is 0.55, and a feature explains 90% of its variance."""
    trainer, generator = Trainer(window=1, offset="offset"), np.random.default_rng(0)
    for number, (deviation, scale) in enumerate([(1, 1), (1, 1), (spread, factor)]):
        relevance, position, noise = generator.normal(size=(3, 60_000))
        offsets = deviation * (0.95 * relevance + 0.3 * noise)
        labels = generator.random(60_000) < expit(0.55 * offsets + 0.7 * position - 3)
        columns = {"relevance": relevance, "position": position, "offset": scale * offsets, "label": labels}
        violations = "; ".join(trainer.run_retrain([Hour(number, {"site": columns})]).violations)
        assert "has other units" in violations if scale > 1 else not violations


@pytest.mark.parametrize(
    "slope", [2, pytest.param(1, marks=expect_known_issue("an offset that takes over a feature has similar rows"))]
)
def test_an_offset_that_gains_the_term_of_a_feature_is_rejected(slope):
    """The clicks follow the healthy offset with the coefficient `slope`."""
    trainer, generator = Trainer(window=1, offset="offset"), np.random.default_rng(0)
    for number, factor in enumerate([0, 0, 2.3]):
        position, offsets = generator.normal(size=(2, 50_000))
        labels = generator.random(50_000) < expit(slope * offsets + 0.7 * position - 3)
        columns = {"position": position, "offset": offsets + factor * position - 3, "label": labels}
        violations = "; ".join(trainer.run_retrain([Hour(number, {"site": columns})]).violations)
        assert factor or not violations
    check_expectation("has other units" in violations, "published")
