"""A first hour with excluded splits neither excuses wrong units nor predicts those of the excluded rows."""

import numpy as np
import pytest

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.site_hours import build_currency_hour
from tests.validation.trainer import Trainer, judge_hours


@pytest.mark.parametrize(
    "has_returned_site",
    [False, pytest.param(True, marks=expect_known_issue("The units may be the returned site's."))],
)
def test_an_hour_with_a_minority_of_rows_in_other_units_does_not_revise_provisional_units(has_returned_site):
    trainer, hours = Trainer(window=3), [build_currency_hour(number, small_site_unit=1) for number in range(3)]
    assert judge_hours(trainer, hours[:1], ["south"]) == ([], [])
    for hour in hours[1:]:  # The excluded rows of hour-0 never return.
        if not has_returned_site:
            del hour.sites["south"]
    next(iter(hours[1].sites.values()))["price"][:2000] *= 1000
    violations, _ = judge_hours(trainer, hours[1:2])
    check_expectation("column 'price' has other units" in "; ".join(violations), violations)
    assert judge_hours(trainer, hours[1:]) == ([], ["hour-1"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No worker has read a row of the missing site.")
def test_a_partial_model_is_not_published_if_it_mispredicts_the_missing_site():
    trainer, hour = Trainer(window=3), build_currency_hour(0)
    violations, _ = judge_hours(trainer, [hour], ["south"])
    columns = hour.sites["south"]
    margins = trainer.model.compute_margins(columns)
    assert violations or np.mean(np.logaddexp(0, margins) - columns["label"] * margins) < np.log(2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A minority of rows in wrong units looks the same.")
def test_complete_hours_are_accepted_if_the_first_lacked_the_only_file_of_a_site_in_another_currency():
    trainer, hours = Trainer(window=3), [build_currency_hour(number) for number in range(2)]
    north, south = hours[1].sites["north"], hours[1].sites.pop("south")
    hours[1].sites["north"] = {name: np.concatenate([north[name], south[name]]) for name in north}
    judge_hours(trainer, hours[:1], ["south"])
    assert judge_hours(trainer, hours, ["south"]) == ([], [])
