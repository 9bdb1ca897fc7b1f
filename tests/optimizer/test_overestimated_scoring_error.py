"""Columns with frequent values converge beside large terms, because their coefficients are shifted to add exactly."""

import numpy as np
import pytest
from scipy.special import expit

from detnewton.formats.codec import decode_value, encode_value
from detnewton.optimizer import scoring_error
from tests.optimizer.datasets import assert_optimal, split_rows
from tests.optimizer.driver import Driver
from tests.optimizer.test_replay import assert_documented_replay
from tests.optimizer.test_scoring_error import compute_largest_error, count_scoring_rounds, generate_timestamp_rows

ROW_COUNT, RATE_COLUMN_COUNT, LEVEL_COUNT = 3000, 23, 4


def generate_rate_rows():
    """Return columns of `LEVEL_COUNT` click rates each, then two millisecond timestamps with terms of about 1e9."""
    generator = np.random.default_rng(1)
    rates = generator.beta(2, 30, (LEVEL_COUNT, RATE_COLUMN_COUNT))
    levels = generator.integers(0, LEVEL_COUNT, (ROW_COUNT, RATE_COLUMN_COUNT))
    effects = generator.normal(size=rates.shape) / 5
    starts, delays = generator.integers(1.7e12, 1.7001e12, ROW_COUNT), generator.exponential(size=ROW_COUNT)
    features = np.column_stack([np.take_along_axis(rates, levels, 0), starts, starts + np.rint(1700 * delays)])
    margins = np.take_along_axis(effects, levels, 0).sum(axis=1) - delays - 1
    return features, generator.random(ROW_COUNT) < expit(margins)


def test_model_that_readers_score_within_the_tolerance_converges_beside_timestamps():
    features, labels = generate_rate_rows()
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert result.model.converged and count_scoring_rounds(result) == 2
    assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound
    assert_documented_replay(result.rounds)


@pytest.mark.parametrize("shard_count", [1, 40])
@pytest.mark.parametrize("column_offset", [0.0, 1e4])
def test_shifted_coefficients_are_optimal_in_cold_and_warm_retrains(column_offset, shard_count):
    features, labels = generate_rate_rows()
    features[:, :RATE_COLUMN_COUNT] += column_offset
    driver, shards = Driver(), split_rows(features, labels, shard_count)
    for result in (driver.run_retrain(shards), driver.run_retrain(shards)):
        assert_optimal(result, shards)
        assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound


def test_shifts_keep_the_zeros_of_a_lasso():
    features, labels = generate_rate_rows()
    model = Driver().run_retrain(split_rows(features, labels, 2), l1=2e-4).model
    assert model.converged and 0 in model.coefficients
    assert compute_largest_error(model, features, labels) <= model.gap_bound


def test_no_pairs_are_measured_among_sparse_columns(monkeypatch):
    features, labels = generate_timestamp_rows("counts", 24, 3e8)
    features[:, :24] = np.random.default_rng(0).normal(size=(len(labels), 24)) * (features[:, :24] > 0)
    monkeypatch.setattr(scoring_error, "_measure_pair_changes", lambda *arguments: pytest.fail("pairs were measured"))
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert result.model.converged
    assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound


def test_a_sparse_column_is_paired_with_one_whose_frequent_value_is_rounded():
    sparse, rare = np.random.default_rng(0).random((2, 1000))
    terms = [sparse * (sparse > 0.5), np.full(1000, 0.3), rare, np.full(1000, 2.0)]
    repeating_terms, other_terms = scoring_error._select_group_terms(terms, np.ones(1000))
    assert (list(repeating_terms), list(other_terms)) == ([1], [0])


def test_a_stored_query_without_shifts_keeps_its_bytes_and_its_answer_size():
    stored = {"term_indices": [0, 1], "large_count": 2, "column_positions": [0, 1], "measures_pairs": False}
    blob = encode_value(stored | {"rows_per_loss": None})
    query = decode_value(blob, scoring_error.ScoringQuery)
    assert encode_value(query) == blob and query.value_count == query.sum_count
