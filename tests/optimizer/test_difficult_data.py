"""The right optimum, or a clear error, on data that has broken other trainers."""

import re
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs
from scipy.special import expit

from detnewton.errors import InputError
from detnewton.formats.settings import Curvature
from tests.optimizer.datasets import assert_optimal, generate_hour, generate_rows, split_rows, train_optimal
from tests.optimizer.driver import Driver


def train_failing(shards, **options):
    with pytest.raises(InputError) as error:
        Driver().run_retrain(shards, **options)
    return str(error.value)


@pytest.mark.filterwarnings("error")
def test_large_feature_values_do_not_overflow():
    features, labels = generate_rows(1000)
    features[:5, 0] = np.linspace(750, 1000, 5)
    train_optimal(features, labels)


@pytest.mark.parametrize("outlier", [1e5, 1e7, 2.0**31, 2.0**63, 1e30])
def test_the_curvature_of_one_outlier_does_not_hide_a_gap(outlier):
    features, labels = generate_rows()
    features[np.flatnonzero(labels == 0)[0], 0] = outlier
    model = train_optimal(features, labels)
    assert model.coefficients[0] == pytest.approx(-1, abs=0.1)


def test_an_uncentred_column_gives_the_same_predictions():
    features, labels = generate_rows()
    features[:, 0] *= 0.01
    shifted = features + np.eye(6)[0] * 1000
    expected = train_optimal(features, labels).predict_proba(features)
    assert train_optimal(shifted, labels).predict_proba(shifted) == pytest.approx(expected, abs=1e-4)


def test_column_units_change_neither_predictions_nor_round_count():
    features, labels = generate_rows()
    scaled = features * np.logspace(-4, 6, 6)
    expected, actual = train_optimal(features, labels, l2=0.0), train_optimal(scaled, labels, l2=0.0)
    assert actual.predict_proba(scaled) == pytest.approx(expected.predict_proba(features), abs=1e-4)
    assert actual.round_count == expected.round_count


@pytest.mark.parametrize("l2", [0.0, 1e-6])
@pytest.mark.parametrize("value", [0.0, 1e9 + 0.1])
def test_a_column_that_becomes_constant_does_not_break_the_warm_start(l2, value):
    driver = Driver()
    train_optimal(*generate_rows(), driver=driver, l2=l2)
    features, labels = generate_rows(seed=1)
    features[:, 2] = value
    model = driver.run_retrain(split_rows(features, labels, 4), l2=l2).model
    expected = train_optimal(np.delete(features, 2, axis=1), labels, l2=l2)
    assert model.converged
    assert model.coefficients == pytest.approx(np.insert(expected.coefficients, 2, 0), abs=1e-3)
    features, labels = generate_rows(seed=2)
    features[:5000, 2] = 0
    train_optimal(features, labels, driver=driver, l2=l2)


def test_empty_shards_and_shards_without_clicks_are_ordinary():
    features, labels = generate_rows()
    labels[:5000] = 0
    shards = split_rows(features, labels, 4)
    shards.append(replace(shards[0], features=features[:0], labels=labels[:0]))
    assert_optimal(Driver().run_retrain(shards, standard_errors=True), shards)


@pytest.mark.parametrize(("label", "message"), [(0, "has no clicks: column 'label'"), (1, "has only clicks")])
def test_one_class_fails_with_a_plain_reason(label, message):
    features, labels = generate_rows(100)
    assert message in train_failing(split_rows(features, np.full_like(labels, label), 4))


@pytest.mark.parametrize("l2", [1e-4, 1e-6, 1e-10])
def test_duplicated_columns_share_the_coefficient(l2):
    features, labels = generate_rows()
    model = train_optimal(np.column_stack([features, features[:, 0]]), labels, l2=l2)
    assert model.coefficients[0] == pytest.approx(model.coefficients[-1], abs=1e-3)


def test_duplicated_columns_without_a_penalty_name_the_remedy():
    features, labels = generate_rows()
    reason = train_failing(split_rows(np.column_stack([features, features[:, 0]]), labels, 4), l2=0.0)
    assert "set l2 above 0" in reason
    assert "'x0000'" in reason or "'x0006'" in reason


@pytest.mark.parametrize("deviation", [1e-3, 1e-5, 1e-7])
def test_the_signal_between_nearly_collinear_columns_is_found(deviation):
    features, labels = generate_rows()
    features[:, 0] = features[:, 1] + deviation * features[:, 0]
    train_optimal(features.astype(np.float32), labels, l2=1e-14)


def test_one_hot_groups_are_collinear_with_the_intercept():
    features, labels = generate_rows()
    categories = np.digitize(features[:, 0], [-3, -1, 0, 1, 3])
    train_optimal(np.column_stack([features[:, 1:], np.eye(6)[categories]]), labels, shard_count=8, l2=1e-8)


def test_shards_with_fewer_rows_than_features():
    train_optimal(*generate_rows(1500, 50, strength=0.3), shard_count=50, l2=1e-4)


def test_rare_clicks_with_sample_weights():
    shards = generate_hour(click_rate=0.0005, has_weights=True, has_offsets=True, rows_per_shard=20_000)
    assert_optimal(Driver().run_retrain(shards), shards)


@pytest.mark.parametrize("l2", [1e-4, 1e-8])
def test_nearly_separable_data(l2):
    train_optimal(*generate_rows(strength=40), l2=l2)


@pytest.mark.parametrize("curvature", [Curvature.AUTO, Curvature.LBFGS])
def test_separable_data_without_a_penalty_is_not_called_converged(curvature):
    features, _ = generate_rows(2000)
    shards = split_rows(features, 1.0 * (features[:, 0] > 1), 4)
    result = Driver().run_retrain(shards, l2=0.0, curvature=curvature, max_rounds=1000)
    assert not result.model.converged
    assert "l2" in result.updates[-1].failure


def test_a_run_cut_short_is_not_converged():
    features, labels = generate_rows(2000, 2)
    features = np.column_stack([features[:, 0] > 0, 40_000 + 5000 * features[:, 1]])
    train_optimal(features, labels)
    result = Driver().run_retrain(split_rows(features, labels, 4), max_rounds=1)
    assert (result.updates[-1].failure, result.model.converged) == ("not converged after max_rounds = 1", False)


def test_a_warm_start_on_the_same_data_stops_unchanged():
    driver, rows = Driver(), generate_rows()
    first = train_optimal(*rows, driver=driver)
    second = train_optimal(*rows, driver=driver)
    assert second.round_count <= 2
    assert [*second.coefficients, second.intercept] == pytest.approx([*first.coefficients, first.intercept], rel=1e-14)
    train_optimal(*rows, driver=driver, l2=0.1)


@pytest.mark.parametrize("factor", [-1, 3, 1e6, 1e13, 1e40, 1e300])
def test_a_bad_warm_start_costs_few_rounds(factor):
    rows = generate_rows()
    cold = train_optimal(*rows)
    initial_model = structs.replace(cold, coefficients=[factor * value for value in cold.coefficients])
    assert train_optimal(*rows, initial_model=initial_model).round_count <= cold.round_count + 3


@pytest.mark.parametrize("shard_count", [1, 7, 100])
@pytest.mark.parametrize("is_sorted", [False, True])
def test_every_split_gives_one_optimum(shard_count, is_sorted):
    features, labels = generate_rows()
    order = np.argsort(labels, kind="stable") if is_sorted else slice(None)
    train_optimal(features[order], labels[order], shard_count)


@pytest.mark.parametrize("keeps_variance", [False, True])
def test_a_carried_reference_does_not_hide_a_feature_that_became_rare(keeps_variance):
    """With `keeps_variance`, the column's moments stay the same while its curvature falls 1,000 times."""
    driver, generator = Driver(), np.random.default_rng(0)
    for hour in range(2):
        features, _ = generate_rows(200_000, seed=hour)
        features[:, 0] = (generator.random(200_000) < 0.3) * (np.arange(200_000) < 100_000)
        is_kept = generator.random(200_000) < (0.001 if hour else 1)
        if keeps_variance:
            features[(features[:, 0] > 0) & ~is_kept, 1] -= 30
            features[(features[:, 0] == 0) & (generator.random(200_000) < 0.15 * (1 - hour)), 1] -= 30
        else:
            features[:, 0] *= is_kept
        labels = 1.0 * (generator.random(200_000) < expit(features[:, :3].sum(axis=1) - 2.5))
        assert train_optimal(features, labels, driver=driver).pooled_round_count > 0


def test_standard_errors_match_the_inverse_hessian():
    features, labels = generate_rows()
    features = features * np.logspace(-2, 2, 6) + 5
    model = train_optimal(features, labels, standard_errors=True, l2=0.0)
    design, probabilities = np.column_stack([features, np.ones(len(labels))]), model.predict_proba(features)
    expected = np.sqrt(np.diag(np.linalg.inv(design.T * probabilities * (1 - probabilities) @ design)))
    assert [*model.standard_errors, model.intercept_standard_error] == pytest.approx(expected, rel=1e-4)


@settings(max_examples=40, derandomize=True, deadline=None, database=None)
@given(
    seed=st.integers(0, 10_000),
    shard_count=st.integers(1, 12),
    feature_count=st.integers(1, 12),
    row_count=st.sampled_from([200, 2000, 10_000]),
    l2=st.sampled_from([1e-8, 1e-6, 1e-3, 1.0]),
    strength=st.sampled_from([0.0, 1.0, 5.0]),
)
def test_the_stated_gap_bound_holds_on_random_problems(seed, shard_count, feature_count, row_count, l2, strength):
    features, labels = generate_rows(row_count, feature_count, seed, strength=strength)
    generator = np.random.default_rng(seed)
    transforms = [np.positive, np.exp, lambda column: column > 2, lambda column: column * 1e3 + 1e5]
    features = np.column_stack([transforms[generator.integers(4)](column) for column in features.T]).astype(np.float32)
    order = np.argsort(features[:, 0]) if seed % 2 else slice(None)
    weights = generator.exponential(10.0 ** (seed % 7 - 3), row_count) if seed % 3 else None
    train_optimal(features[order], labels[order], shard_count, weights, l2=l2)


def test_a_sentinel_in_most_rows_does_not_round_away_the_others():
    features, labels = generate_rows()
    features[np.flatnonzero(labels == 0)[:12_000], 0] = 2.0**63
    assert train_optimal(features, labels).coefficients[0] == pytest.approx(-1, abs=0.1)


def test_a_sentinel_that_the_warm_start_saturates_does_not_block_a_change_of_sign():
    driver = Driver()
    for sign in (1, -1):
        features, labels = generate_rows()
        features[:, 0] *= sign
        features[np.flatnonzero(labels == 0)[:3], 0] = 2.0**63
        assert train_optimal(features, labels, driver=driver).coefficients[0] < 0


def test_an_offset_that_float64_cannot_cancel_ends_unconverged_and_names_the_column():
    features, labels = generate_rows()
    features[:, 5] = 4e15 + np.round(4 * features[:, 5])
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert not result.model.converged
    assert "column 'x0005'" in result.updates[-1].failure


def test_a_sampled_hessian_never_misses_a_rare_feature():
    features, labels = generate_rows(2_000_000, 3)
    features[:, 1:] = 0
    features[np.arange(1, 7) * 300_000 + 300, 1] = features[np.arange(1, 7) * 290_000 + 600, 2] = np.arange(1, 7) * 30
    labels[np.arange(1, 7, 2) * 300_000 + 300] = labels[np.arange(1, 7, 2) * 290_000 + 600] = 1
    result = Driver().run_retrain(split_rows(features.astype(np.float32), labels, 1))
    assert result.model.converged
    assert result.updates[-1].state.rejected_step_count == 0


def test_duplicates_that_the_penalty_cannot_separate_are_named_with_a_remedy_that_works():
    generator = np.random.default_rng(0)
    features = generator.normal(size=(4000, 3))
    labels = generator.random(4000) < 1 / (1 + np.exp(-features[:, 1]))
    features[:, 1:] = 1e12 * features[:, 1:2]
    shards = split_rows(features, labels, 4)
    failure = Driver().run_retrain(shards, max_rounds=15).updates[-1].failure
    assert re.search("column 'x000[12]' equals a combination of other columns .* set standardize", failure)
    assert Driver().run_retrain(shards, standardize=True).model.converged


@pytest.mark.parametrize("weight", [1.0, 1e-6])
def test_ratios_with_a_tiny_denominator_need_few_rounds(weight):
    generator = np.random.default_rng(3)
    ratios = generator.poisson(2, (40_000, 3)) / (generator.poisson(9, (40_000, 3)) + 1e-9)
    labels = generator.random(40_000) < expit(np.log1p(ratios) @ [0.4, -0.3, 0.2] - 2)
    assert train_optimal(ratios, labels, 2, np.full(40_000, weight)).round_count <= 10
