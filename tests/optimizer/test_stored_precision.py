"""Columns whose cells float32 cannot all hold, and rows or splits that have no weight."""

import numpy as np
import pytest
from scipy.special import expit

from detnewton.numerics.moments import combine_stacked_moments
from detnewton.numerics.split_rows import build_split_rows
from testing.reference import Dataset, compute_gap
from tests.optimizer.driver import Driver, Shard

ROW_COUNT = 20_000


def generate_rows():
    generator = np.random.default_rng(1)
    features = generator.standard_normal((ROW_COUNT, 2))
    return features, (generator.random(ROW_COUNT) < expit(features.sum(axis=1) - 1)).astype(np.int8)


@pytest.mark.parametrize("memory_share", [None, 0.4])
@pytest.mark.parametrize("magnitude", [1e30, 1e45, 1e52, 1e54, 1e60, 1e90])
def test_model_with_a_saturated_extreme_cell_is_optimal_or_names_the_column(magnitude, memory_share):
    features, labels = generate_rows()
    features[0, 0], labels[0] = magnitude, 1

    result = Driver(memory_share=memory_share).run_retrain([Shard(features, labels)], l2=1e-6, max_rounds=200)

    if (model := result.model).converged:
        # With a positive coefficient the extreme row has no loss, so the other rows decide the gap.
        assert compute_gap(Dataset(features[1:], labels[1:]), 1e-6, model.coefficients, model.intercept) <= 1e-8
    else:
        assert magnitude > 1e45 and "column 'x0000' has values too extreme" in result.updates[-1].failure


def test_extreme_cells_of_both_labels_still_converge():
    features, labels = generate_rows()
    features[:100, 0] = 1e60

    assert Driver().run_retrain([Shard(features, labels)], l2=1e-6).model.converged


@pytest.mark.parametrize("held_out_value", [0.0, 1e30, 1e60])
def test_held_out_cell_does_not_change_the_precision_of_the_training_rows(held_out_value):
    features, labels = generate_rows()
    features[:, 0], is_held_out = 1e9 + 0.01 * features[:, 0], np.arange(ROW_COUNT) == 0
    features[0] = held_out_value

    rows = build_split_rows(features, labels, is_held_out=is_held_out)

    np.testing.assert_allclose(rows.moments.variances, (features[1:] - features[1]).var(axis=0), rtol=1e-9)
    np.testing.assert_allclose(rows.slices[0].block.restore_column(1)[0][1:ROW_COUNT], features[1:, 1], atol=1e-13)


def test_moments_of_parts_without_weight_are_omitted():
    scalars, vectors = np.array([[0.0, 0.0, 0.0], [2.0, 1.0, 0.0]]), np.array([[[0.0]] * 5, [[5], [1], [6], [4], [6]]])

    assert combine_stacked_moments(scalars[:1], vectors[:1]).weight_sum == 0
    assert combine_stacked_moments(scalars, vectors).minima.tolist() == [4]
