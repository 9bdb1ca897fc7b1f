import numpy as np
import pytest

from detnewton.formats.codec import encode_value
from detnewton.legacy.gate_baseline import convert_checkpoint
from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.ordinary_traffic import generate_ordinary_hours
from tests.validation.site_hours import SITES, build_hour, start_trainer
from tests.validation.trainer import Trainer

DEFECTS = pytest.mark.parametrize(
    ("defect", "cause"),
    [
        ({"intercept": -4.0}, "clicks are missing"),
        ({"intercept": 2.0}, "clicks are inflated"),
        ({"strength": 0.0, "intercept": -1.7}, "normalized entropy rose"),
        ({"sites": SITES[:3]}, "site 'south' has no rows"),
        ({"units": [1e6] * 4}, "column 'price' has other units"),
        ({"units": [100] * 4}, "column 'price' has other units"),
        ({"units": [0.01] * 4}, "column 'price' has other units"),
        ({"units": [1e4, 1, 1, 1]}, "column 'price' has other units"),
    ],
)


@DEFECTS
@pytest.mark.parametrize("is_first_window", [False, True])
def test_an_unfit_newest_snapshot_is_rejected_in_a_long_window(defect, cause, is_first_window):
    trainer, hours = start_trainer(12, window=12)
    result = (Trainer(window=12) if is_first_window else trainer).run_retrain([*hours, build_hour(12, **defect)])
    assert cause in "; ".join(result.violations)


@DEFECTS
@pytest.mark.parametrize("is_first_window", [False, True])
def test_unfit_older_snapshots_are_skipped_in_one_restart(defect, cause, is_first_window):
    trainer, hours = start_trainer(window=8)
    hours += [build_hour(number, **defect) for number in (6, 7, 8)] + [build_hour(9)]
    result = (Trainer(window=8) if is_first_window else trainer).run_retrain(hours)
    assert (result.violations, sorted(result.skipped)) == ([], ["hour-6", "hour-7", "hour-8"])
    assert all(cause in text for text in result.skipped.values())
    assert len(result.round_counts) == 2
    assert result.round_counts[0] == 2 or "entropy" in cause


def test_many_hours_of_unrelated_labels_do_not_get_the_healthy_one_rejected():
    trainer, hours = start_trainer(window=12)
    hours += [build_hour(number, strength=0.0, intercept=-1.7) for number in range(6, 17)] + [build_hour(17)]
    result = trainer.run_retrain(hours)
    assert (result.violations, len(result.skipped), len(result.round_counts)) == ([], 11, 2)


@DEFECTS
@pytest.mark.parametrize("absent_rounds", [{1}, {1, 2}, {2, 4, 6}])
def test_absent_splits_neither_hide_nor_cause_a_verdict(defect, cause, absent_rounds):
    def is_absent(round_number, hour, site):
        return round_number in absent_rounds and (hour.number == 6 or (hour.number, site) == (7, "west"))

    trainer, hours = start_trainer()
    result = trainer.run_retrain([*hours, build_hour(6, **defect), build_hour(7)], is_absent)
    assert (result.violations, list(result.skipped)) == ([], ["hour-6"])
    assert cause in result.skipped["hour-6"]


def test_only_snapshots_without_a_verdict_are_measured():
    trainer, hours = start_trainer()
    hours[3] = build_hour(3)
    query = trainer.run_retrain([*hours, build_hour(6)]).query
    assert query.score_ages == query.column_ages == [0, 3]
    assert Trainer().run_retrain(hours).query.column_ages == []


@pytest.mark.parametrize("sale_hour_count", [1, 60])
def test_the_usual_click_rate_is_accepted_after_a_sale(sale_hour_count):
    trainer, _ = start_trainer(window=1)
    for number, intercept in enumerate([-1.0] * sale_hour_count + [-2.0], start=6):
        assert trainer.run_retrain([build_hour(number, intercept=intercept)]).violations == []


def test_small_hours_do_not_hide_missing_clicks():
    trainer, _ = start_trainer(window=1, gate_max_loss_increase=1)
    for number in range(6, 26):
        assert trainer.run_retrain([build_hour(number, row_count=15)]).violations == []
    assert "clicks are missing" in trainer.run_retrain([build_hour(26, intercept=-3.3)]).violations[0]


@pytest.mark.parametrize("is_permanent", [False, True])
def test_an_override_of_the_units_mixes_none(is_permanent):
    trainer, hours = start_trainer()
    hours.append(build_hour(6, units=[1000] * 4))
    rejected = trainer.run_retrain(hours)
    assert rejected.violations and rejected.model.older_snapshots == []
    trainer.publish_result(rejected)
    result = trainer.run_retrain([*hours, build_hour(7, units=[1000 if is_permanent else 1] * 4)])
    assert result.violations == []
    assert result.model.older_snapshots == (["hour-6"] if is_permanent else [f"hour-{n}" for n in (5, 4, 3, 2)])


def test_without_the_gate_a_window_follows_the_newest_units():
    trainer, hours = start_trainer(gate=False)
    result = trainer.run_retrain([*hours, *(build_hour(number, units=[1000] * 4) for number in (6, 7))])
    assert (result.violations, result.model.older_snapshots) == ([], ["hour-6"])


def test_a_window_of_one_may_change_its_units():
    trainer, _ = start_trainer(window=1)
    assert trainer.run_retrain([build_hour(6, units=[1e6] * 4)]).violations == []


def test_a_constant_and_the_frequency_of_a_flag_may_change():
    trainer, hours = Trainer(window=3, standardize=True), []
    for number, value in enumerate([1.0, 1.0, 1e6, 0.0, 1e-3]):
        hours.append(build_hour(number))
        for columns in hours[-1].sites.values():
            columns.update(constant=np.full(3000, value), flag=np.arange(3000) < min(10 * value, 1500))
            columns["counter"] = 20.0**number - np.arange(3000) % 2
        result = trainer.run_retrain(hours)
        assert (result.violations, result.skipped) == ([], {})


@pytest.mark.parametrize(("name", "factor", "offset"), [("flag", 255, 0), ("flag", 1e6, 0), ("relevance", 0, -999)])
@pytest.mark.parametrize("unfit_number", [1, 3])
def test_a_scaled_flag_or_a_sentinel_in_every_row_has_other_units(name, factor, offset, unfit_number):
    hours = [build_hour(number) for number in range(4)]
    for hour in hours:
        for columns in hour.sites.values():
            columns["flag"] = np.arange(3000) % 3 == 0
            if hour.number == unfit_number:
                columns[name] = factor * columns[name] + offset
    result = Trainer(window=4).run_retrain(hours)
    [cause] = result.violations if unfit_number == 3 else [result.skipped.pop("hour-1"), *result.skipped]
    assert f"column {name!r} has other units" in cause and "nan" not in cause


@pytest.mark.parametrize("is_overridden", [False, True])
def test_an_override_or_the_configuration_retires_a_site(is_overridden):
    trainer = Trainer()
    trainer.configured_sites = list(SITES)
    trainer.run_retrain([build_hour(0)])
    rejected = trainer.run_retrain([build_hour(1, sites=SITES[1:])])
    assert rejected.violations == ["site 'east' has no rows, and had 25% of those of a recent snapshot"]
    if is_overridden:
        trainer.publish_result(rejected)
    else:
        trainer.configured_sites = list(SITES[1:])
    assert trainer.run_retrain([build_hour(2, sites=SITES[1:])]).violations == []


def test_a_late_snapshot_need_not_have_a_site_that_started_after_it():
    trainer, hours = Trainer(window=4), [build_hour(n, sites=SITES if n >= 2 else SITES[:3]) for n in range(4)]
    trainer.run_retrain([hours[0], hours[2]])
    assert trainer.run_retrain(hours).model.older_snapshots == ["hour-2", "hour-1", "hour-0"]


def test_the_baseline_of_an_earlier_release_judges_the_whole_window():
    trainer = Trainer(window=4)
    baseline = {"click_rate": 0.155, "site_click_rates": {}, "normalized_entropy": 0.87, "effective_click_count": 2000}
    trainer.baseline = convert_checkpoint(encode_value({"format_version": 2, "gate_baseline": baseline}))
    hours = [build_hour(0, intercept=-4.0), build_hour(1, intercept=-4.0), build_hour(2, strength=0.0), build_hour(3)]
    result = trainer.run_retrain(hours)
    assert (result.violations, sorted(result.skipped)) == ([], ["hour-0", "hour-1", "hour-2"])


@pytest.mark.parametrize(("window", "hour_count"), [(1, 168), (24, 30)])
def test_ordinary_traffic_is_never_rejected(window, hour_count):
    trainer, hours = Trainer(window=window, l2=1e-4), []
    for hour in generate_ordinary_hours(window, hour_count, row_count=3000):
        hours.append(hour)
        result = trainer.run_retrain(hours)
        assert (result.violations, result.skipped) == ([], {}), f"hour {hour.number}"


def test_inverted_labels_are_rejected_at_a_high_click_rate_and_accepted_by_an_override():
    trainer, inverted = Trainer(), build_hour(1, intercept=-1.0)
    trainer.run_retrain([build_hour(0, intercept=-1.0)])
    for columns in inverted.sites.values():
        columns["label"] = ~columns["label"]
    rejected = trainer.run_retrain([inverted])
    assert "clicks are inverted" in rejected.violations[0]
    trainer.publish_result(rejected)
    assert trainer.run_retrain([build_hour(2, intercept=-1.0)]).violations == []


@expect_known_issue("its rows have the distribution of an accepted hour before the sale")
def test_an_hour_of_a_sale_that_has_lost_half_of_its_clicks_is_rejected():
    trainer, _ = start_trainer(window=1)
    trainer.run_retrain([build_hour(6, intercept=-1.0)])
    hour = build_hour(7, intercept=-1.0)
    for columns in hour.sites.values():
        columns["label"] &= np.arange(3000) % 2 == 0
    check_expectation(trainer.run_retrain([hour]).violations, "published")
