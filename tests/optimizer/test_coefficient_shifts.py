"""Columns with frequent values converge beside large terms, because their coefficients are shifted to add exactly."""

import tracemalloc

import numpy as np
import pytest
from scipy.special import expit

from detnewton.formats.codec import decode_value, encode_value
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer import worker_step
from detnewton.optimizer.accuracy import scoring_error
from detnewton.optimizer.request import build_task
from tests.optimizer.datasets import assert_optimal, split_rows
from tests.optimizer.documented_replay import assert_documented_replay
from tests.optimizer.driver import Driver
from tests.optimizer.scoring_errors import compute_largest_error, count_scoring_rounds, generate_timestamp_rows

ROW_COUNT, RATE_COLUMN_COUNT, LEVEL_COUNT = 3000, 23, 4


def generate_rate_rows(values=None):
    """Return columns of `LEVEL_COUNT` click rates or `values`, then two timestamps with terms of about 1e9."""
    generator = np.random.default_rng(1)
    rates = generator.beta(2, 30, (LEVEL_COUNT, RATE_COLUMN_COUNT))
    if values is not None:
        rates[:] = np.array(values)[:, None]
    levels = generator.integers(0, LEVEL_COUNT, (ROW_COUNT, RATE_COLUMN_COUNT))
    effects = generator.normal(size=rates.shape) / 5
    starts, delays = generator.integers(1.7e12, 1.7001e12, ROW_COUNT), generator.exponential(size=ROW_COUNT)
    features = np.column_stack([np.take_along_axis(rates, levels, 0), starts, starts + np.rint(1700 * delays)])
    margins = np.take_along_axis(effects, levels, 0).sum(axis=1) - delays - 1
    return features, generator.random(ROW_COUNT) < expit(margins)


def generate_campaign_rows(seed):
    """Return 4 bids of 20 campaigns, whose few rows hold much of the loss, then two millisecond timestamps."""
    generator, row_count = np.random.default_rng(seed), 8000
    campaigns = generator.integers(0, 400, row_count)
    bids, effects = np.zeros((400, 4)), np.zeros(400)
    bids[:20], effects[:10] = generator.integers(50, 500, (20, 4)) / 100, 6
    starts, delays = generator.integers(1.7e12, 1.7001e12, row_count), generator.exponential(size=row_count)
    features = np.column_stack([bids[campaigns], starts, starts + np.rint(1200 * delays)])
    return features, generator.random(row_count) < expit(effects[campaigns] - delays / 2 - 4)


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


@pytest.mark.parametrize("values", [(0, 1 / 3, 2 / 3, 1), (0, 0.27, 0.61, 1), (1, 2.3, 4.1, 5)])
def test_fractions_between_an_integer_minimum_and_maximum_are_shifted(values):
    features, labels = generate_rate_rows(values)
    driver, shards = Driver(), split_rows(features, labels, 2)
    for result in (driver.run_retrain(shards), driver.run_retrain(shards)):
        assert_optimal(result, shards)
        assert count_scoring_rounds(result) <= 2
        assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound


@pytest.mark.parametrize("seed", [14, 17, 49])
def test_scoring_retries_do_not_return_to_one_quantized_point(seed):
    features, labels = generate_campaign_rows(seed)
    shards = split_rows(features, labels, 1)
    result = Driver().run_retrain(shards)
    assert_optimal(result, shards)
    assert count_scoring_rounds(result) > 2
    assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound
    assert_documented_replay(result.rounds)


def test_the_sample_for_shifts_does_not_grow_with_the_rows_of_a_speculative_worker():
    """The row count of a worker without primary splits is 0."""
    features, labels = generate_rate_rows()
    rounds = Driver().run_retrain(split_rows(features, labels, 1)).rounds
    task = next(build_task(entry.state) for entry in rounds if entry.state.plan.scoring_query)
    rows = build_split_rows(features, labels, None, None)

    def evaluate_splits(indices):
        splits = [worker_step.WeightedRows(index, rows, 1.0) for index in indices]
        tracemalloc.start()
        try:
            contribution, _ = worker_step.WorkerStep("backup", "default", 1).evaluate(task, None, 0, 0, splits)
            return contribution.curvature, tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    _, small_peak_bytes = evaluate_splits(range(4))
    answer, large_peak_bytes = evaluate_splits(range(24))
    assert (
        large_peak_bytes
        < small_peak_bytes + 5 * rows.slices[0].block.tiles.read_columns(rows.slices[0].block.positions).nbytes
    )
    assert answer[task.scoring_query.sum_count :].any()
    assert np.array_equal(answer, evaluate_splits(reversed(range(24)))[0])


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
