"""Copies of a row are no evidence, whereas independent rows with equal features are."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.trainer import Hour, Trainer

ROW_COUNT, COEFFICIENTS = 40_000, np.tile([0.1, -0.1], 25)


def generate_columns(generator, row_count, coefficients=COEFFICIENTS):
    features = generator.normal(size=(len(coefficients), row_count))
    labels = generator.random(row_count) < expit(coefficients @ features - 3)
    return {f"x{index}": values for index, values in enumerate(features)} | {"label": labels}


def generate_flagged_columns(generator, row_count):
    """`flag` is set in 10% of the rows. They have a click rate of 98%, and about two thirds of the clicks."""
    columns, is_flagged = generate_columns(generator, row_count), generator.random(row_count) < 0.1
    labels = np.where(is_flagged, generator.random(row_count) < 0.98, columns["label"])
    return columns | {"flag": 1.0 * is_flagged, "label": labels}


def generate_categories(generator, row_count, click_rates):
    """`click_rates` has one entry for each pair of categories."""
    categories = generator.integers(len(click_rates), size=(2, row_count))
    columns = {
        f"c{column}_{value}": 1.0 * (categories[column] == value)
        for column in (0, 1)
        for value in range(len(click_rates))
    }
    return columns | {"label": generator.random(row_count) < click_rates[tuple(categories)]}


def repeat_rows(columns, copy_counts):
    return {name: np.repeat(values, copy_counts) for name, values in columns.items()}


def run_retrain(trainer, columns, split_count=1):
    """Rows are dealt to the splits in turn."""
    splits = {
        f"site-{index}": {name: values[index::split_count] for name, values in columns.items()}
        for index in range(split_count)
    }
    return trainer.run_retrain([Hour(0, splits)])


def measure_increase(model, served, columns):
    margins = np.array([item.compute_margins(columns) for item in (model, served)])
    loss, served_loss = np.mean(np.logaddexp(0, margins) - columns["label"] * margins, axis=1)
    return loss / served_loss - 1


@pytest.mark.parametrize("row_count", [500, 1000, 2000])
@pytest.mark.parametrize("is_uniform", [True, False])
def test_a_small_hour_with_duplicate_rows_is_rejected(row_count, is_uniform):
    generator, trainer = np.random.default_rng(row_count), Trainer()
    served = run_retrain(trainer, generate_columns(generator, ROW_COUNT)).model
    copy_counts = ROW_COUNT // row_count if is_uniform else generator.geometric(row_count / ROW_COUNT, row_count)
    result = run_retrain(trainer, repeat_rows(generate_columns(generator, row_count), copy_counts))
    assert measure_increase(result.model, served, generate_columns(generator, ROW_COUNT)) > 0.04
    assert "most of its clicks are duplicate rows" in "; ".join(result.violations)
    assert run_retrain(trainer, generate_columns(generator, ROW_COUNT)).violations == []


@pytest.mark.parametrize("coefficients", [COEFFICIENTS, np.tile([0.2, -0.1], 25)], ids=["stable", "drifting"])
def test_a_complete_hour_with_duplicate_rows_is_published(coefficients):
    generator, trainer = np.random.default_rng(0), Trainer()
    run_retrain(trainer, generate_columns(generator, ROW_COUNT))
    assert run_retrain(trainer, repeat_rows(generate_columns(generator, ROW_COUNT, coefficients), 4)).violations == []


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_traffic_that_always_has_duplicate_rows_is_published(is_upgrade):
    generator, trainer = np.random.default_rng(0), Trainer()
    result = run_retrain(trainer, repeat_rows(generate_columns(generator, 8000), 10))
    if is_upgrade:
        baseline = result.review.baseline
        baseline = replace(baseline, served=replace(baseline.served, copy_factor=None))
        result.review = replace(result.review, baseline=baseline)
        trainer.publish_result(result)
    for row_count in 8000, 7000, 9000:
        assert run_retrain(trainer, repeat_rows(generate_columns(generator, row_count), 10)).violations == []


@pytest.mark.parametrize("deviation", [0.5, 3.0, 100.0])
def test_drifting_categorical_traffic_is_published(deviation):
    """With the largest `deviation` of the interactions, the categories determine the label."""
    generator, trainer = np.random.default_rng(0), Trainer()
    margins = deviation * (generator.normal(size=(20, 20)) + np.linspace(-1, 1, 20)) - 2
    for hour, row_count in enumerate([40_000, 20_000, 60_000, 30_000]):
        click_rates = expit(np.roll(margins, hour // 2 * 3, axis=1))
        assert run_retrain(trainer, generate_categories(generator, row_count, click_rates)).violations == []


def test_held_out_copies_of_training_rows_are_no_evidence():
    generator, trainer = np.random.default_rng(0), Trainer(holdout_fraction=0.1)

    def run_hour(row_count, copy_count):
        columns = repeat_rows(generate_columns(generator, row_count), copy_count)
        return run_retrain(trainer, columns | {"is_held_out": generator.random(row_count * copy_count) < 0.1})

    served = run_hour(ROW_COUNT, 1).model
    result = run_hour(1500, 40)
    assert measure_increase(result.model, served, generate_columns(generator, ROW_COUNT)) > 0.04
    assert "most of its clicks are duplicate rows" in "; ".join(result.violations)
    assert run_hour(ROW_COUNT, 4).violations == []


@expect_known_issue("only an increase of the mean number of copies counts")
def test_a_small_hour_is_rejected_after_a_complete_one_with_duplicates():
    generator, trainer = np.random.default_rng(0), Trainer()
    served = run_retrain(trainer, repeat_rows(generate_columns(generator, 20_000), 8)).model
    result = run_retrain(trainer, repeat_rows(generate_columns(generator, 1500), 12))
    assert measure_increase(result.model, served, generate_columns(generator, ROW_COUNT)) > 0.04
    check_expectation(result.violations, "published")


@expect_known_issue("the mean number of copies understates the variance of uneven ones")
def test_an_hour_with_many_copies_of_a_few_rows_is_rejected():
    generator, trainer = np.random.default_rng(0), Trainer()
    served = run_retrain(trainer, generate_columns(generator, ROW_COUNT)).model
    copy_counts = np.where(generator.random(ROW_COUNT) < 0.005, 200, 1)
    result = run_retrain(trainer, repeat_rows(generate_columns(generator, ROW_COUNT), copy_counts))
    assert measure_increase(result.model, served, generate_columns(generator, ROW_COUNT)) > 0.04
    check_expectation(result.violations, "published")


@expect_known_issue("workers compare only the rows of one block")
def test_a_small_hour_whose_duplicates_are_in_different_splits_is_rejected():
    generator, trainer = np.random.default_rng(0), Trainer()
    served = run_retrain(trainer, generate_columns(generator, ROW_COUNT), 20).model
    result = run_retrain(trainer, repeat_rows(generate_columns(generator, 2000), 20), 20)
    assert measure_increase(result.model, served, generate_columns(generator, ROW_COUNT)) > 0.04
    check_expectation(result.violations, "published")


@pytest.mark.parametrize(
    "copy_count", [1, pytest.param(20, marks=expect_known_issue("copies of a predictable click count as distinct"))]
)
def test_a_small_hour_with_predictable_clicks_is_rejected(copy_count):
    generator, trainer = np.random.default_rng(0), Trainer()
    served = run_retrain(trainer, generate_flagged_columns(generator, ROW_COUNT)).model
    result = run_retrain(trainer, repeat_rows(generate_flagged_columns(generator, 2000), copy_count))
    assert measure_increase(result.model, served, generate_flagged_columns(generator, ROW_COUNT)) > 0.04
    check_expectation(result.violations, "published")


@expect_known_issue("rows whose categories determine the label equal copies")
def test_an_hour_whose_categories_begin_to_determine_the_label_is_published():
    generator, trainer = np.random.default_rng(0), Trainer()
    labels = generator.random((20, 20)) < np.linspace(0.05, 0.3, 20)
    served = run_retrain(trainer, generate_categories(generator, 20_000, 0.5 * labels + 0.08)).model
    result = run_retrain(trainer, columns := generate_categories(generator, 20_000, labels))
    assert measure_increase(result.model, served, columns) < 0
    assert all("duplicate rows" in violation for violation in result.violations)
    check_expectation(not result.violations, result.violations)
