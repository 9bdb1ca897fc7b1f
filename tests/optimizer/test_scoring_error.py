"""`gap_bound` covers a reader's float64 rounding, also where it does not average over the rows."""

from fractions import Fraction

import numpy as np
import pytest
from scipy.special import expit

from detnewton.numerics.summation_orders import list_orders
from detnewton.optimizer.request import build_task
from tests.optimizer.datasets import assert_optimal, generate_rows, split_rows
from tests.optimizer.driver import Driver, Shard
from tests.optimizer.test_replay import assert_documented_replay

ROW_COUNT = 4000


def generate_timestamp_rows(kind, feature_count, term_size, seed=0):
    """Return `feature_count` columns that the model fits badly, then two timestamps with terms of about `term_size`."""
    generator = np.random.default_rng(seed)
    delays, counts = generator.exponential(size=ROW_COUNT), generator.poisson(1.5, (ROW_COUNT, feature_count))
    starts = generator.integers(1.7e12, 1.7001e12, ROW_COUNT)
    columns, margins = counts, 2 * np.sin(2 * counts[:, 0]) + 0.3 * counts[:, 0]
    if kind == "fractions":
        columns = np.log1p(counts)
    elif kind == "interaction":
        columns = counts > 1
        margins = 4 * (columns[:, 0] != columns[:, 1]) + 0.5 * columns[:, 0] - 1
    features = np.column_stack([columns, starts, starts + np.rint(1.7e12 / term_size * delays)])
    return features, generator.random(ROW_COUNT) < expit(margins - delays)


def compute_largest_error(model, features, labels, offsets=None):
    """Return the largest relative change of the loss over several readers and orders."""
    offsets = np.zeros(len(labels)) if offsets is None else offsets
    factors = np.array([*model.coefficients, model.intercept, 1.0])
    cells = np.column_stack([features, np.ones(len(labels)), offsets])
    is_large = np.abs(cells * factors).max(axis=0) > 1e3
    large_factors = list(map(Fraction, factors[is_large]))
    exact = cells[:, ~is_large] @ factors[~is_large]
    exact += [float(np.dot(large_factors, list(map(Fraction, row)))) for row in cells[:, is_large]]
    terms, generator = (cells * factors).T, np.random.default_rng(0)
    scored = [model.compute_margins(features, offsets), sum(terms), sum(terms[::-1])]
    scored += [sum(terms[generator.permutation(len(terms))]) for _ in range(50)]
    scored += [sum(terms[-3:1:-1], terms[0] + terms[1]) + terms[-2] + terms[-1]]
    exact_loss, *losses = np.logaddexp(0, (1 - 2.0 * labels) * np.array([exact, *scored])).mean(axis=1)
    return np.abs(np.array(losses) / exact_loss - 1).max()


def count_scoring_rounds(result):
    return sum(bool(build_task(entry.state).scoring_query) for entry in result.rounds)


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


def test_ordinary_columns_need_no_scoring_round():
    features, labels = generate_rows(ROW_COUNT)
    features[:, 0] += 1e4
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert result.model.converged and count_scoring_rounds(result) == 0


@pytest.mark.parametrize(("term_count", "large_count"), [(1, 1), (4, 2), (5, 2), (6, 6), (40, 1), (40, 3)])
def test_every_order_adds_each_term_once(term_count, large_count):
    terms, errors = list(2.0 ** np.arange(term_count)[:, None]), [np.zeros(1)] * large_count
    sums = {order.sum_terms(terms, errors).item() for order in list_orders(term_count, large_count)}
    assert sums == {2.0**term_count - 1}


def test_five_terms_have_105_orders_for_each_set_of_fused_products():
    assert len({(tuple(order.additions), order.fused_indices) for order in list_orders(5, 2)}) == 105 * 4
