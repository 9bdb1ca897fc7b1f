"""Faulty hours that the gate must reject although a second change accompanies the fault."""

import numpy as np
import pytest

from tests.support.known_issues import check_expectation, expect_known_issue
from tests.verdicts.test_segments import build_hour
from tests.verdicts.trainer import Trainer


def list_violations(hours):
    """Publish all but the last of `hours`, and return the violations of the last."""
    trainer = Trainer()
    for hour in hours[:-1]:
        assert trainer.run_retrain([hour]).violations == []
    return trainer.run_retrain(hours[-1:]).violations


def mark_known_issue(value, reason):
    return pytest.param(value, marks=expect_known_issue(reason))


@pytest.mark.parametrize("column_count", [1, mark_known_issue(3, "a new segment is deducted once for each column")])
def test_a_new_campaign_does_not_excuse_a_country_without_clicks(column_count):
    hours = [build_hour(0), build_hour(1, de=0)]
    for hour in hours:
        columns = hour.sites["site"]
        is_new = columns['country="de"'] & (np.arange(len(columns["x"])) % 3 == 0) & (hour.number == 1)
        columns |= {f"campaign_{index}": is_new for index in range(column_count)}
    violations = list_violations(hours)
    check_expectation(violations, violations)


@pytest.mark.parametrize("outlier", [3, mark_known_issue(120, "only the farthest extreme is tried as a default value")])
def test_one_outlier_does_not_hide_a_default_value(outlier):
    hours = [build_hour(0), build_hour(1)]
    hours[1].sites["site"]["x"][::5] = -99
    hours[1].sites["site"]["x"][1] = outlier
    violations = list_violations(hours)
    check_expectation(violations, violations)


@expect_known_issue("each segment's shortfall must reach 5% of the clicks by itself")
def test_four_small_countries_without_clicks_are_rejected():
    shares = {"us": 0.44, "br": 0.4, "at": 0.04, "be": 0.04, "ch": 0.04, "dk": 0.04}
    violations = list_violations([build_hour(0, shares=shares), build_hour(1, shares=shares, at=0, be=0, ch=0, dk=0)])
    check_expectation(violations, violations)


@expect_known_issue("segments are compared only in a first window of three or more")
def test_a_first_window_of_two_is_rejected_if_a_country_has_lost_its_clicks():
    violations = Trainer(window=2).run_retrain([build_hour(0), build_hour(1, de=0)]).violations
    check_expectation(violations, violations)


@expect_known_issue("a segment's click rate has no upper limit")
def test_a_country_with_inverted_labels_is_rejected():
    shares = {"us": 0.9, "de": 0.1}
    hours = [build_hour(number, shares=shares) for number in range(2)]
    columns = hours[1].sites["site"]
    columns["label"] ^= columns['country="de"']
    violations = list_violations(hours)
    check_expectation(violations, violations)
