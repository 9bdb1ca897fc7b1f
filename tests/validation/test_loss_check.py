"""A model replaces the one in service only on evidence that it is not clearly worse."""

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.validation.baseline import build_unknown_baseline
from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.population import Population
from tests.validation.trainer import Hour, Trainer


def measure_increase(population, result, served):
    return population.compute_log_loss(result.model) / population.compute_log_loss(served) - 1


@pytest.mark.parametrize("row_count", [60, 300, 500, 700, 1000, 3000])
@pytest.mark.parametrize("holdout_fraction", [0.0, 0.01])
def test_an_overfitted_hour_is_rejected_also_if_it_is_separable(row_count, holdout_fraction):
    population, trainer = Population(row_count, 60, 0.02), Trainer(holdout_fraction=holdout_fraction)
    served = trainer.run_retrain([population.draw_hour(40_000, holdout_fraction=holdout_fraction)]).model
    for _ in range(3):
        result = trainer.run_retrain([population.draw_hour(row_count, holdout_fraction=holdout_fraction)])
        assert measure_increase(population, result, served) > 0.05
        assert "in service" in result.violations[0]


def test_a_first_model_is_published_however_few_its_rows_and_a_larger_hour_replaces_it():
    population, trainer = Population(0, 60, 0.02), Trainer()
    assert trainer.run_retrain([population.draw_hour(300)]).violations == []
    assert "the rows are too few" in trainer.run_retrain([population.draw_hour(300)]).violations[0]
    assert trainer.run_retrain([population.draw_hour(10_000)]).violations == []


def test_a_small_recent_hour_does_not_excuse_the_next_one():
    population, trainer = Population(1, 40, 0.03), Trainer()
    trainer.run_retrain([population.draw_hour(2000)])
    served = trainer.run_retrain([population.draw_hour(60_000)]).model
    result = trainer.run_retrain([population.draw_hour(2000)])
    assert measure_increase(population, result, served) > 0.05 and result.violations


@pytest.mark.parametrize(("feature_count", "row_count"), [(20, 1000), (100, 2500)])
def test_regularized_hours_with_at_most_one_click_for_each_feature_keep_publishing(feature_count, row_count):
    population, trainer = Population(1, feature_count, 0.02), Trainer(l2=0.01)
    for _ in range(20):
        assert trainer.run_retrain([population.draw_hour(row_count)]).violations == []


def test_a_small_hour_is_published_if_the_traffic_has_changed():
    trainer = Trainer()
    served = trainer.run_retrain([Population(2, 20, 0.1).draw_hour(50_000)]).model
    population = Population(3, 20, 0.1)
    result = trainer.run_retrain([population.draw_hour(1000)])
    assert measure_increase(population, result, served) < 0 and result.violations == []


def test_weights_of_sampled_non_clicks_do_not_count_as_a_small_hour():
    population, trainer = Population(4, 40, 0.003), Trainer(weight="weight")
    served = trainer.run_retrain([population.draw_hour(3_000_000, 0.01, is_weighted=True)]).model
    result = trainer.run_retrain([population.draw_hour(1_200_000, 0.01, is_weighted=True)])
    assert measure_increase(population, result, served) < 0.01 and result.violations == []


def test_weights_of_sampled_non_clicks_do_not_hide_missing_clicks():
    population, trainer = Population(5, 4, 0.001), Trainer(weight="weight", gate_max_loss_increase=1)
    hours = [population.draw_hour(3_000_000, 0.001, is_weighted=True) for _ in range(2)]
    trainer.run_retrain(hours[:1])
    columns = hours[1].sites["site"]
    is_kept = ~columns["label"] | (np.arange(len(columns["label"])) % 3 == 0)
    result = trainer.run_retrain([Hour(2, {"site": {name: values[is_kept] for name, values in columns.items()}})])
    assert "clicks are missing" in result.violations[0]


def test_rare_clicks_are_all_scored():
    population, trainer = Population(6, 2, 0.0004), Trainer()
    hours = [population.draw_hour(2_000_000) for _ in range(2)]
    trainer.run_retrain(hours[:1])
    hours[1].sites["site"]["label"] = np.roll(hours[1].sites["site"]["label"], 1)
    assert "normalized entropy rose" in trainer.run_retrain(hours[1:]).violations[-1]


def test_the_sample_does_not_follow_the_order_of_the_rows():
    population, trainer = Population(7, 2, 0.5), Trainer()
    for number, shift in enumerate([0, 1]):
        columns = population.draw_hour(170_000).sites["site"]
        rows = np.column_stack([np.flatnonzero(columns["label"] == label)[:80_000] for label in (1, 0)]).ravel()
        unrelated_rows = np.random.default_rng(0).permutation(rows)
        columns = {
            name: values[unrelated_rows if shift and name != "label" else rows] for name, values in columns.items()
        }
        result = trainer.run_retrain([Hour(number, {"site": columns})])
    assert "normalized entropy rose" in "; ".join(result.violations)


@pytest.mark.parametrize("row_count", [2000, 50_000])
def test_row_count_stands_in_for_the_volume_of_a_model_without_a_baseline(row_count):
    population, trainer = Population(10, 60, 0.1), Trainer()
    served = trainer.run_retrain([population.draw_hour(50_000)]).model
    trainer.run_retrain([population.draw_hour(50_000)])
    trainer.model, trainer.baseline = served, build_unknown_baseline(replace(served, row_count=50_000))
    result = trainer.run_retrain([population.draw_hour(row_count)])
    assert bool(result.violations) == (row_count == 2000) == (measure_increase(population, result, served) > 0.01)


@expect_known_issue("at 3 clicks for each feature, models of equal volume differ by 5% by chance")
def test_no_model_of_a_small_hour_is_published_if_it_is_5_percent_worse_by_chance():
    population, trainer = Population(9, 20, 0.03), Trainer()
    for _ in range(2):
        served = trainer.run_retrain([population.draw_hour(2000)]).model
    result = trainer.run_retrain([population.draw_hour(2000)])
    increase = measure_increase(population, result, served)
    check_expectation(result.violations or increase <= 0.05, increase)
