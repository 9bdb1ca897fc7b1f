"""Faults of an hour in a window of one, some of which the release gate publishes."""

import numpy as np
import pytest
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.trainer import Hour, Trainer, change_column, compute_log_loss

ROW_COUNT = 20_000


def build_hour(number):
    generator = np.random.default_rng(number)
    relevance, flags = generator.normal(size=ROW_COUNT), 1.0 * (generator.random(ROW_COUNT) < 0.2)
    labels = generator.random(ROW_COUNT) < expit(relevance + flags - 2.5)
    return Hour(number, {"site": {"relevance": relevance, "flag": flags, "label": labels}})


def insert_default(values):
    return np.where(np.arange(ROW_COUNT) % 70 == 0, -30.0, values)


@pytest.mark.parametrize(
    ("name", "transform"),
    [
        pytest.param("flag", np.zeros_like, marks=expect_known_issue("it equals a campaign that has ended")),
        ("relevance", insert_default),
        ("relevance", lambda values: np.where(np.arange(ROW_COUNT) % 250 == 0, -999.0, values)),
        ("relevance", lambda values: insert_default(values - 0.2)),
        pytest.param(
            "relevance", lambda values: 100 * values, marks=expect_known_issue("a window of one may change its units")
        ),
    ],
    ids=["stuck_flag", "rare_default", "distant_default", "default_and_drift", "other_units"],
)
def test_hour_with_a_faulty_column_is_rejected(name, transform):
    trainer = Trainer(window=1)
    for number in range(3):
        assert trainer.run_retrain([build_hour(number)]).violations == []
    served, result = trainer.model, trainer.run_retrain([change_column(build_hour(3), name, transform)])
    next_hour = build_hour(4)
    increase = compute_log_loss(result.model, next_hour) / compute_log_loss(served, next_hour) - 1
    assert increase > 0.01
    check_expectation(result.violations, f"published with a log-loss that is {increase:.1%} higher")


def test_a_column_that_varied_beyond_float32_may_not_become_constant():
    trainer, hours = Trainer(window=1), [build_hour(number) for number in range(3)]
    for hour in hours[:2]:
        change_column(hour, "relevance", lambda values: 1e8 + np.round(values))
        assert trainer.run_retrain([hour]).violations == []
    result = trainer.run_retrain([change_column(hours[2], "relevance", lambda values: np.full_like(values, 1e8 + 3))])
    assert result.violations


def test_a_rare_distant_value_that_the_clicks_follow_is_no_default():
    trainer, generator = Trainer(window=1), np.random.default_rng(0)
    for number in range(3):
        is_high = generator.random(ROW_COUNT) < 0.005 * (number == 2)
        bids = np.where(is_high, 6.0, generator.normal(1, 0.2, ROW_COUNT))
        hour = Hour(number, {"site": {"bid": bids, "label": generator.random(ROW_COUNT) < expit(2.5 * bids - 4.5)}})
        assert trainer.run_retrain([hour]).violations == []
