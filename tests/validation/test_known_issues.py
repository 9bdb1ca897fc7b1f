"""Open bugs of the release gate: wrong offsets that pass, and healthy requests that do not."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation import site_hours
from tests.validation.offset_hours import build_hour, start_trainer
from tests.validation.trainer import Hour, Trainer, change_column, compute_log_loss


@pytest.mark.parametrize(
    "transform",
    [
        pytest.param(
            lambda offsets: offsets - 0.9,
            id="minus 0.9",
            marks=expect_known_issue("a sampling rate that follows a changed click rate has the same rows"),
        ),
        pytest.param(
            lambda offsets: (offsets + 2.5) / 4 - 2.5,
            id="spread divided by 4",
            marks=expect_known_issue("the features compensate for it, so the candidate is calibrated"),
        ),
    ],
)
def test_an_hour_whose_offset_is_moderately_wrong_is_rejected(transform):
    trainer, earlier_hours = start_trainer(1)
    served, next_hour = trainer.model, build_hour(4)
    result = trainer.run_retrain([*earlier_hours, build_hour(3, transform)])
    increase = compute_log_loss(result.model, next_hour) / compute_log_loss(served, next_hour) - 1
    assert increase > 0.04
    check_expectation(result.violations, f"published with a log-loss that is {increase:.1%} higher")


@expect_known_issue("earlier releases store no accepted offsets")
def test_a_wrong_offset_is_rejected_in_the_first_retrain_after_an_upgrade():
    trainer, earlier_hours = start_trainer(1)
    wrong_hours = [*earlier_hours, build_hour(4, lambda offsets: offsets + 2)]
    result = trainer.run_retrain([*earlier_hours, build_hour(3)])
    assert "has other units" in "; ".join(trainer.run_retrain(wrong_hours).violations)

    baseline = result.review.baseline
    traffic = [replace(item, offset=None) for item in baseline.traffic]
    result.review = replace(result.review, baseline=replace(baseline, traffic=traffic))
    trainer.publish_result(result)
    check_expectation(trainer.run_retrain(wrong_hours).violations, "published")


@expect_known_issue("the coefficient is biased toward 1 while the features explain the offset")
def test_an_offset_with_a_small_true_coefficient_may_grow():
    trainer, generator = Trainer(window=1, offset="offset"), np.random.default_rng(0)
    for number, deviation in enumerate([0.8, 0.8, 2.4]):
        relevance, noise = generator.normal(size=(2, 20_000))
        offsets = deviation * (0.9 * relevance + 0.4 * noise)
        labels = generator.random(20_000) < expit(0.3 * offsets + 0.5 * relevance - 2)
        hour = Hour(number, {"site": {"relevance": relevance, "offset": offsets, "label": labels}})
        served, result = trainer.model, trainer.run_retrain([hour])
    assert compute_log_loss(result.model, hour) < compute_log_loss(served, hour)
    check_expectation(not result.violations, result.violations)


@expect_known_issue("an upstream model that has changed for good has the same rows")
def test_a_rescaled_offset_that_the_features_explain_entirely_is_rejected():
    def build_explained_hour(number, factor):
        offsets, position = generator.normal(size=(2, 20_000))
        labels = generator.random(20_000) < expit(offsets - position - 2.5)
        columns = {"campaign": offsets, "position": position, "offset": factor * offsets - 2.5, "label": labels}
        return Hour(number, {"site": columns})

    trainer, generator = Trainer(window=1, offset="offset"), np.random.default_rng(0)
    for number in range(3):
        assert trainer.run_retrain([build_explained_hour(number, 1)]).violations == []
    served, result = trainer.model, trainer.run_retrain([build_explained_hour(3, 3)])
    next_hour = build_explained_hour(4, 1)
    increase = compute_log_loss(result.model, next_hour) / compute_log_loss(served, next_hour) - 1
    assert increase > 0.05
    check_expectation(result.violations, f"published with a log-loss that is {increase:.1%} higher")


@pytest.mark.parametrize(("factor", "shift"), [(10, 0), (1, 20)])
def test_a_first_window_skips_an_older_hour_with_a_small_change_of_units(factor, shift):
    window = [site_hours.build_hour(number) for number in range(4)]
    change_column(window[1], "relevance", lambda values: factor * values + shift)
    result = Trainer(window=4).run_retrain(window)
    coefficient = result.model.coefficients[result.model.feature_names.index("relevance")]
    assert (list(result.skipped), coefficient) == (["hour-1"], pytest.approx(1, abs=0.1))
