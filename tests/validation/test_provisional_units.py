"""Units that were measured on a part of the rows are measured again once the others have returned."""

import numpy as np
import pytest

from tests.validation.site_hours import SITES, build_currency_hour, build_hour
from tests.validation.trainer import Trainer, judge_hours


@pytest.mark.parametrize("small_site_unit", [1000, 1e6])
@pytest.mark.parametrize("max_price", [3.0, np.inf])
@pytest.mark.parametrize("partial_hour_count", [1, 3])
@pytest.mark.parametrize("has_follow_up", [False, True])
def test_complete_hours_are_accepted_after_partial_first_hours(
    small_site_unit, max_price, partial_hour_count, has_follow_up
):
    trainer, hours = Trainer(window=3), [build_currency_hour(n, 1, small_site_unit, max_price) for n in range(6)]
    for count in range(1, partial_hour_count + 1):
        assert judge_hours(trainer, hours[:count], ["south"]) == ([], [])
    for count in range(partial_hour_count + (not has_follow_up), 7):
        assert judge_hours(trainer, hours[:count]) == ([], [])
    [violation], _ = judge_hours(trainer, [*hours, build_currency_hour(6, 0.001, small_site_unit)])
    assert "column 'price' has other units" in violation


def test_a_complete_hour_is_accepted_if_the_missing_rows_never_return():
    trainer, first = Trainer(window=3), build_currency_hour(0)
    judge_hours(trainer, [first], ["south"])
    assert judge_hours(trainer, [build_currency_hour(1)]) == ([], [])


def test_a_column_that_is_added_during_an_outage_is_measured_again():
    trainer, hours = Trainer(window=2), [build_currency_hour(number) for number in range(4)]
    for columns in hours[0].sites.values():
        del columns["price"]
    judge_hours(trainer, hours[:1])
    assert judge_hours(trainer, hours[1:2], ["south"]) == ([], [])
    assert judge_hours(trainer, hours[1:3]) == ([], [])


def test_units_that_an_override_adopts_during_an_outage_are_measured_again():
    trainer, hours = Trainer(window=3), [build_currency_hour(0), *(build_currency_hour(n, 1e-6) for n in (1, 2))]
    judge_hours(trainer, hours[:1])
    trainer.down_sites = {"south"}
    trainer.publish_result(trainer.run_retrain(hours[:2]))
    assert judge_hours(trainer, hours) == ([], ["hour-0"])


@pytest.mark.parametrize("down_sites", [[], ["south"]])
@pytest.mark.parametrize("units", [[1000] * 4, [0.001] * 4, [1e4, 1, 1, 1]])
def test_a_change_of_units_is_rejected_after_a_partial_first_hour(units, down_sites):
    trainer, hours = Trainer(window=2), [build_hour(0), build_hour(1, units=units)]
    judge_hours(trainer, hours[:1], SITES[3:])
    assert "column 'price' has other units" in "; ".join(judge_hours(trainer, hours, down_sites)[0])


def test_a_complete_hour_that_partial_ones_outvote_returns_to_the_next_window():
    trainer, hours = Trainer(window=4), [build_currency_hour(number) for number in range(4)]
    hours[0].sites["central"] = hours[0].sites.pop("south")
    assert judge_hours(trainer, hours[:3], ["south"]) == ([], ["hour-0"])
    assert judge_hours(trainer, hours) == ([], [])
