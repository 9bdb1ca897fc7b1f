"""The baseline follows outages, late snapshots, overrides and changes of the window."""

import pytest
from msgspec.structs import replace

from tests.validation.site_hours import SITES, build_hour, start_trainer
from tests.validation.trainer import Trainer, override_hour


def build_scaled_hour(number, **factors):
    hour = build_hour(number)
    for columns in hour.sites.values():
        columns["position"] = columns["price"][::-1] + 1
        columns.update({name: factor * columns[name] for name, factor in factors.items()})
    return hour


@pytest.mark.parametrize("cause", [None, "other units", "clicks are missing"])
@pytest.mark.parametrize("outage_hour_count", [1, 3])
def test_rows_that_were_excluded_are_judged_once_their_site_returns(cause, outage_hour_count):
    def build_uneven_hour(number):
        hour = build_hour(number, row_count=10_000)
        hour.sites["south"] = {name: values[:2500] for name, values in hour.sites["south"].items()}
        return hour

    trainer, hours = Trainer(window=6), [build_uneven_hour(number) for number in range(4 + outage_hour_count)]
    columns = hours[3].sites["south"]
    columns["price"] *= 1000 if cause == "other units" else 1
    columns["label"] &= cause != "clicks are missing"
    trainer.run_retrain(hours[:3])
    trainer.down_sites = {"south"}
    for end in range(4, len(hours)):
        result = trainer.run_retrain(hours[:end])
        assert (result.violations, result.skipped) == ([], {})
    trainer.down_sites = set()
    result = trainer.run_retrain(hours)
    assert (result.violations, list(result.skipped)) == ([], ["hour-3"] if cause else [])
    assert cause is None or cause in result.skipped["hour-3"]
    snapshots = [item.snapshot for item in result.review.baseline.traffic]
    assert snapshots == [f"hour-{hour.number}" for hour in hours]
    assert trainer.run_retrain([*hours, build_uneven_hour(9)]).query.score_ages == [0]


@pytest.mark.parametrize(
    ("change", "cause"), [({"intercept": -4.0}, "clicks are missing"), ({"units": [1000] * 4}, "other units")]
)
def test_an_override_during_an_outage_holds_when_the_snapshot_is_judged_again(change, cause):
    trainer, hours = start_trainer()
    trainer.down_sites = {"south"}
    hours.append(build_hour(6, **change))
    override_hour(trainer, hours, cause)
    for number in (7, 8):
        hours.append(build_hour(number, **change))
        result = trainer.run_retrain(hours)
        assert result.violations == [] and "hour-6" in result.model.older_snapshots


@pytest.mark.parametrize("remaining_sites", [SITES[:1], SITES[:3]])
@pytest.mark.parametrize("is_rewritten", [False, True])
def test_a_late_snapshot_does_not_undo_the_retirement_of_a_site(remaining_sites, is_rewritten):
    trainer = Trainer(window=6, gate_max_loss_increase=0.05)
    hours = [build_hour(number, sites=SITES if number < 2 else remaining_sites) for number in range(5)]
    accepted = [hours[0], build_hour(1)] if is_rewritten else hours[:1]
    trainer.run_retrain(accepted)
    override_hour(trainer, [*accepted, hours[2]], "site 'south' has no rows")
    for end in (4, 5):
        result = trainer.run_retrain(hours[:end])
        assert (result.violations, result.skipped) == ([], {})
    assert trainer.run_retrain([*hours, build_hour(5)]).violations == []
    assert "site 'south' has no rows" in "; ".join(trainer.run_retrain([build_hour(6, sites=SITES[:3])]).violations)


@pytest.mark.parametrize("factors", [{}, {"price": 1000}, {"relevance": 1000}])
def test_each_column_may_return_to_its_units_after_several_overrides(factors):
    trainer, hours = Trainer(window=3), [build_scaled_hour(number) for number in range(2)]
    trainer.run_retrain(hours)
    for change in ({"price": 1000}, {"price": 1000, "relevance": 1000}, {"price": 1e6, "relevance": 1000}):
        hours.append(build_scaled_hour(len(hours), **change))
        override_hour(trainer, hours, "other units")
    assert "'position'" in trainer.run_retrain([*hours, build_scaled_hour(5, **factors, position=1000)]).violations[0]
    result = trainer.run_retrain([*hours, build_scaled_hour(5, **factors)])
    assert (result.violations, result.model.older_snapshots) == ([], [])


def test_replaced_units_do_not_excuse_a_column_that_they_lack():
    trainer = Trainer(window=2, gate_max_loss_increase=1)
    hours = [build_hour(number, units=[1000 if number > 1 else 1] * 4) for number in range(3)]
    trainer.run_retrain(hours[:2])
    override_hour(trainer, hours, "other units")
    hours = [build_scaled_hour(number, position=1000 if number == 5 else 1) for number in (3, 4, 5)]
    for hour in hours:
        for columns in hour.sites.values():
            del columns["price"]
    assert trainer.run_retrain(hours[:2]).violations == []
    assert "column 'position' has other units" in "; ".join(trainer.run_retrain(hours).violations)


@pytest.mark.parametrize(
    ("served_unit", "unit", "is_rejected"), [(1, 1000, True), (1000, 1000, False), (1000, 1, False)]
)
def test_the_units_outlast_a_model_with_a_window_of_one(served_unit, unit, is_rejected):
    trainer, hours = start_trainer(window=2)
    hours += [build_hour(6, units=[served_unit] * 4), build_hour(7, units=[unit] * 4)]
    trainer.settings = replace(trainer.settings, window=1)
    trainer.publish_result(trainer.run_retrain(hours[:7]))
    trainer.settings = replace(trainer.settings, window=2)
    result = trainer.run_retrain(hours)
    assert bool(result.violations) == is_rejected
    assert result.model.older_snapshots == ["hour-6"] * (unit == served_unit)
