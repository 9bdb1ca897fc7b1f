"""`gap_bound` covers a reader's float64 rounding, also where it does not average over the rows."""

import numpy as np
import pytest
from scipy.special import expit

from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.summation_orders import list_column_orders, list_orders
from detnewton.optimizer.accuracy import scoring_error
from detnewton.optimizer.start import create_state, restart_optimizer
from tests.optimizer.datasets import assert_optimal, generate_rows, split_rows
from tests.optimizer.documented_replay import assert_documented_replay
from tests.optimizer.driver import Driver, Shard
from tests.optimizer.scoring_errors import (
    ROW_COUNT,
    compute_largest_error,
    count_scoring_rounds,
    generate_timestamp_rows,
)


@pytest.mark.parametrize("term_size", [3e7, 1e9])
@pytest.mark.parametrize(
    ("kind", "feature_count"), [("counts", 1), ("counts", 8), ("fractions", 3), ("interaction", 2), ("interaction", 60)]
)
def test_the_bound_covers_columns_with_few_values_beside_large_terms(kind, feature_count, term_size):
    features, labels = generate_timestamp_rows(kind, feature_count, term_size)
    result = Driver().run_retrain(split_rows(features, labels, 2))
    if kind != "fractions" or term_size < 1e8 or result.model.converged:
        assert result.model.converged
        assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound
    else:
        assert "subtract its offset" in result.updates[-1].failure


def test_a_restart_with_quantized_coefficients_replays_and_never_raises_the_loss():
    features, labels = generate_timestamp_rows("counts", 8, 1e9)
    driver, shards = Driver(), split_rows(features, labels, 2)
    cold, warm = driver.run_retrain(shards), driver.run_retrain(shards)
    assert any("integer columns are rounded" in entry.state.plan.reason for entry in cold.rounds)
    losses = [update.loss for update in cold.updates]
    assert losses == sorted(losses, reverse=True)
    assert_optimal(cold, shards)
    assert_optimal(warm, shards)
    assert_documented_replay(cold.rounds)


def test_the_bound_covers_a_large_offset_column():
    features, labels = generate_timestamp_rows("counts", 3, 1e6)
    features, offsets = features[:, :3], np.full(ROW_COUNT, 3e7)
    model = Driver().run_retrain([Shard(features, labels, offsets=offsets)]).model
    assert model.converged
    assert compute_largest_error(model, features, labels, offsets) <= model.gap_bound


def test_a_split_that_misses_rounds_is_scored_too():
    features, labels = generate_timestamp_rows("counts", 3, 3e7)
    result = Driver().run_retrain(split_rows(features, labels, 10), find_absent=lambda number: [number % 10])
    assert result.model.converged and not result.rounds[-1].inputs.absent_splits
    assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound


def test_standard_errors_follow_the_scoring_round():
    features, labels = generate_timestamp_rows("counts", 3, 3e7)
    result = Driver().run_retrain(split_rows(features, labels, 2), standard_errors=True)
    assert result.model.converged and result.model.standard_errors and count_scoring_rounds(result) == 1


@pytest.mark.parametrize("kind", ["zero-inflated fractions", "zero-inflated counts", "prices"])
def test_many_columns_with_frequent_values_converge_beside_timestamps(kind):
    generator = np.random.default_rng(0)
    features, labels = generate_timestamp_rows("counts", 24, 3e8)
    values = {
        "zero-inflated fractions": generator.normal(size=(ROW_COUNT, 24)) * (features[:, :24] > 0),
        "zero-inflated counts": generator.integers(1, 5000, (ROW_COUNT, 24)) * (features[:, :24] > 0),
        "prices": generator.choice([0.35, 1.99, 4.2], (ROW_COUNT, 24)),
    }
    features[:, :24] = values[kind]
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert result.model.converged and len(result.rounds) < 15
    assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound


@pytest.mark.parametrize("seed", [4, 5])
@pytest.mark.parametrize("interaction_size", [2, 3])
def test_the_bound_covers_an_interaction_of_fractions_among_many_columns(interaction_size, seed):
    """The pair is apart in the model, so no column order has it. The triple precedes a timestamp."""
    generator, row_count = np.random.default_rng(seed), 30_000
    starts, delays = generator.integers(1.7e12, 1.7001e12, row_count), generator.exponential(size=row_count)
    flags = generator.random((row_count, 60)) < 0.5
    interacting = [0, 37] if interaction_size == 2 else [0, 1, 2]
    labels = generator.random(row_count) < expit(6 * (flags[:, interacting].sum(axis=1) % 2) - 2 - delays)
    features = np.column_stack([0.37 * flags[:, :3], starts, starts + np.rint(3000 * delays), 0.37 * flags[:, 3:]])
    result = Driver().run_retrain(split_rows(features, labels, 2))
    terms = (features * result.model.coefficients).T
    group = [0, 39] if interaction_size == 2 else [0, 1, 2]
    grouped_sum = sum(terms[group])
    errors = (grouped_sum + terms[3]) - terms[3] - grouped_sum
    margins = result.model.compute_margins(features)
    change = errors @ (expit(margins) - labels) / np.logaddexp(0, (1 - 2.0 * labels) * margins).sum()
    assert result.model.converged and abs(change) <= result.model.gap_bound


@pytest.mark.parametrize("kind", ["counts", "fractions"])
def test_retries_of_the_scoring_round_are_limited(kind, monkeypatch):
    shards = split_rows(*generate_timestamp_rows(kind, 8, 3e7), 2)
    loss_sum = Driver().run_retrain(shards).updates[-1].loss * ROW_COUNT
    monkeypatch.setattr("detnewton.optimizer.update.bound_measured_change", lambda query, sums: 1.5e-8 * loss_sum)
    result = Driver().run_retrain(shards)
    assert "subtract its offset" in result.updates[-1].failure
    assert count_scoring_rounds(result) == 4 and len(result.rounds) < 25


@pytest.mark.parametrize("term_size", [4e9, 6e9])
def test_large_terms_take_few_scoring_rounds(term_size):
    features, labels = generate_timestamp_rows("counts", 8, term_size)
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert len(result.rounds) < 25
    assert count_scoring_rounds(result) <= 5


def generate_epoch_rows(row_count, feature_count, hourly_effect):
    generator = np.random.default_rng(0)
    seconds = generator.integers(0, 3600, row_count)
    features = np.column_stack([generator.normal(size=(row_count, feature_count)), 1.8e9 + seconds])
    return features, generator.random(row_count) < expit(hourly_effect * (seconds / 3600 - 0.5))


def test_epoch_seconds_among_many_columns_need_no_scoring_round():
    features, labels = generate_epoch_rows(ROW_COUNT, 100, 1.5)
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert result.model.converged and count_scoring_rounds(result) == 0
    assert compute_largest_error(result.model, features, labels) <= result.model.gap_bound


@pytest.mark.parametrize("weight", [1e-30, 1.0, 1e30])
def test_the_scoring_round_samples_the_rows(weight, monkeypatch):
    row_counts, measure_chunk = [], scoring_error._measure_chunk
    restored_counts, restore_column = [], RowBlock.restore_column

    def record_restored_count(block, column):
        restored_counts.extend([block.row_count] * (column == 0))
        return restore_column(block, column)

    def record_row_count(query, point, block, probabilities):
        row_counts.append(block.row_count)
        return measure_chunk(query, point, block, probabilities)

    monkeypatch.setattr(scoring_error, "_measure_chunk", record_row_count)
    monkeypatch.setattr(RowBlock, "restore_column", record_restored_count)
    features, labels = generate_epoch_rows(60_000, 10, 1.0)
    features[:, -1] += 2e11
    model = Driver().run_retrain(split_rows(features, labels, 3, np.full(len(labels), weight))).model
    assert model.converged and 15_000 < sum(row_counts) < 18_000
    assert sum(restored_counts) - sum(row_counts) < 3 * 2300  # Each shard's sample for the coefficients' shifts.
    assert compute_largest_error(model, features, labels) <= model.gap_bound


def test_the_column_orders_follow_the_published_model():
    models = {"initial_model": None, "published_model": None, "previous": None}
    state = create_state(TrainingSettings(), ["a", "b", "c"], model_feature_names=["c", "a", "b"], **models)
    ranks = restart_optimizer(state, "", is_cold=True).column_ranks
    query = scoring_error.build_query(np.ones(4), np.array([1.0, 4, 2, 3]), ranks, 1e-7, 1.0, False)
    assert [query.term_indices[position] for position in query.column_positions] == [2, 0, 1, 3]


def test_ordinary_columns_need_no_scoring_round():
    features, labels = generate_rows(ROW_COUNT)
    features[:, 0] += 1e4
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert result.model.converged and count_scoring_rounds(result) == 0


@pytest.mark.parametrize(("term_count", "large_count"), [(1, 1), (4, 2), (5, 2), (6, 6), (40, 1), (40, 3)])
def test_every_order_adds_each_term_once(term_count, large_count):
    terms, errors = list(2.0 ** np.arange(term_count)[:, None]), [np.zeros(1)] * large_count
    orders = list_orders(term_count, large_count) + list_column_orders(tuple(range(term_count)))
    sums = {order.sum_terms(terms, errors).item() for order in orders}
    assert sums == {2.0**term_count - 1}


def test_five_terms_have_105_orders_for_each_set_of_fused_products():
    assert len({(tuple(order.additions), order.fused_indices) for order in list_orders(5, 2)}) == 105 * 4
