"""Columns that cancel, are collinear, or are constant in some hours."""

import numpy as np
import pytest
from scipy.special import expit

from tests.differential.plain_lasso import compute_lasso_gap
from tests.optimizer.datasets import assert_optimal, generate_rows, split_rows
from tests.optimizer.documented_replay import assert_documented_replay
from tests.optimizer.driver import Driver, Shard

ROW_COUNT = 4000


def train_rows(features, labels, driver=None, **settings):
    return (driver or Driver()).run_retrain(split_rows(features.astype(float), labels, 2), **settings)


def score_loss(model, features, labels):
    return np.logaddexp(0, (1 - 2.0 * labels) * model.compute_margins(features.astype(float))).mean()


def draw_intervals(seed, base, span, duration, row_count=ROW_COUNT):
    generator = np.random.default_rng(seed)
    logarithms = generator.normal(size=row_count)
    starts = int(base) + generator.integers(int(span), size=row_count)
    durations = (duration * np.exp(logarithms)).astype(np.int64)
    return np.column_stack([starts, durations, starts + durations]), generator.random(row_count) < expit(logarithms - 1)


@pytest.mark.parametrize("settings", [{}, {"l1": 1e-4, "l2": 0.0}])
@pytest.mark.parametrize("sizes", [(2e12, 1e9, 1e5), (2e15, 1e9, 1e7), (2e15, 3e13, 1e8), (0, 1e11, 1e11)])
def test_an_exact_sum_column_scores_as_the_optimum_without_it(sizes, settings):
    driver = Driver()
    for hour in range(2):
        features, labels = draw_intervals(hour, *sizes)
        model, expected = train_rows(features, labels, driver, **settings).model, train_rows(features[:, :2], labels)
        assert model.converged and model.round_count <= 10
        expected_loss = score_loss(expected.model, features[:, :2], labels)
        assert score_loss(model, features, labels) == pytest.approx(expected_loss, rel=1e-8)


def test_a_sum_that_one_unsampled_row_breaks_is_not_exact():
    features, labels = draw_intervals(0, 0, 1e12, 1e11, 700_000)
    assert Driver().run_retrain([Shard(features.astype(float), labels)]).model.converged
    features[3 * 256, 2] += 1
    result = Driver().run_retrain([Shard(features.astype(float), labels)], max_rounds=10)
    assert not any(u.state.certificate and u.state.certificate.rounding.null_directions for u in result.updates)


def test_integers_that_were_rounded_on_reading_prove_no_dependence():
    failure = train_rows(*draw_intervals(0, 2e18, 1e15, 1e11), max_rounds=12).updates[-1].failure
    assert "equals a combination of other columns to within rounding" in failure


def test_an_optimum_that_float64_scoring_would_miss_is_not_converged():
    features, labels = generate_rows(ROW_COUNT)
    features[:, 0] += 1e11
    result = train_rows(features, labels)
    assert "column 'x0000'" in result.updates[-1].failure
    assert result.model.round_count <= 10


def test_timestamps_that_differ_by_a_short_delay_converge():
    generator = np.random.default_rng(0)
    starts, delays = generator.integers(1.8e12, 1.803e12, 20_000), generator.exponential(size=20_000)
    features = np.column_stack([starts, starts + np.rint(150 * delays)])
    assert train_rows(features, generator.random(20_000) < expit(-delays)).model.converged


def test_standardize_does_not_scale_up_the_rounding_error_of_a_constant():
    features, labels = generate_rows(ROW_COUNT)
    features[:, 0] = (1000 * features[:, 1] + 0.7) - 1000 * features[:, 1]
    model = train_rows(features, labels, standardize=True).model
    assert model.converged and abs(model.coefficients[0]) < 1e-6


def test_standardize_distinguishes_float32_rounding_from_a_small_range():
    features, labels = generate_rows(ROW_COUNT)
    is_positive, divisors = features[:, :2] > 0, np.arange(1, ROW_COUNT + 1, dtype=np.float32)
    expected = train_rows(is_positive * [2.0, 0.01], labels, standardize=True, l2=0.01).model.coefficients
    columns = np.column_stack([is_positive * [2.0, 0.01] + [20270102, 1e6], np.float32(0.7) * divisors / divisors])
    *coefficients, rounded = train_rows(columns, labels, standardize=True, l2=0.01).model.coefficients
    assert abs(rounded) < 1e-3 and coefficients == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("l2", [0.0, 1e-6])
@pytest.mark.parametrize("kind", ["sentinel", "odd categories", "even categories", "duplicate"])
def test_the_lasso_converges_on_collinear_columns(kind, l2):
    features, labels = generate_rows(ROW_COUNT)
    if kind == "sentinel":
        features[:, :2] = np.where(features[:, 2:3] > 1, 2**31 - 1, np.rint(10 * features[:, :2]))
    else:
        edges = [-1, 1] if kind == "odd categories" else [-1, 0, 1]
        extra = features[:, 1] if kind == "duplicate" else np.eye(len(edges) + 1)[np.digitize(features[:, 0], edges)]
        features = np.column_stack([features[:, 1:], extra])
    model = train_rows(features, labels, l1=1e-3, l2=l2).model
    assert model.converged and model.round_count <= 10
    shard = Shard(features, labels, np.ones(ROW_COUNT), np.zeros(ROW_COUNT))
    assert compute_lasso_gap([shard], 1e-3, l2, model.coefficients, model.intercept) <= model.gap_bound
    assert compute_lasso_gap([shard], 1e-3, l2, model.coefficients, model.intercept + 1e-3) > 1e-8


@pytest.mark.parametrize("is_precise", [False, True])
def test_hour_flags_and_campaigns_keep_the_reference(is_precise):
    driver, plain_driver, extra_round_counts = Driver(), Driver(), []
    for hour in range(4):
        features, labels = generate_rows(40_000, seed=hour)
        if is_precise:
            features[:, 0] = features[:, 1] + 1e-3 * features[:, 0]
        flags = np.tile(np.arange(4) == hour, (len(labels), 1))
        campaigns = flags & (np.random.default_rng(hour + 10).random(flags.shape) < 0.2)
        shards = split_rows(np.hstack([features, flags, campaigns]), labels, 2)
        result, expected = driver.run_retrain(shards), train_rows(features, labels, plain_driver)
        assert_optimal(result, shards)
        assert (result.updates[-1].reference.transform is not None) == is_precise
        if hour:
            assert result.updates[0].step.decision.uses_reference
            assert_documented_replay(result.rounds)
            extra_round_counts.append(result.model.round_count - expected.model.round_count)
    assert np.mean(extra_round_counts) < 0.5
