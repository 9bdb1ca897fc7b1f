"""Nothing that is carried from an earlier hour makes a retrain fail where a cold start succeeds."""

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.errors import InputError
from tests.optimizer.datasets import assert_optimal, generate_rows, split_rows
from tests.optimizer.documented_replay import assert_documented_replay
from tests.optimizer.driver import Driver


@pytest.mark.parametrize(("bound", "cell"), [(5000, 0), (5000, -3), (-(10**6), 2)])
def test_a_cell_near_zero_replaces_the_carried_origin(bound, cell):
    driver = Driver()
    for hour in range(3):
        features, labels = generate_rows(8000, seed=hour)
        features[:, 0] = bound * (1 + 20 * np.abs(features[:, 0]))
        features[:, 1:3] = np.rint(10 * features[:, 1:3])
        features[:, 3] = features[:, 1] + features[:, 2]
        if hour:
            features[7, 0] = cell
        shards = split_rows(features, labels, 4)
        result = driver.run_retrain(shards)
        assert_optimal(result, shards)
        assert result.updates[-1].reference.transform is not None
        assert result.model.round_count <= 10


def test_a_failed_warm_start_is_followed_by_a_cold_start_with_all_rounds():
    (features, labels), driver = generate_rows(8000), Driver()
    shards = split_rows(features, labels, 4)
    cold = Driver().run_retrain(shards, curvature="pooled").model
    collinear = np.column_stack([features[:, 0] + 1e-5 * features[:, 1], features[:, 0], features[:, 2:]])
    driver.run_retrain(split_rows(collinear, labels, 4), curvature="pooled")
    start = replace(cold, coefficients=[1.7 * value for value in cold.coefficients], intercept=1.7 * cold.intercept)
    result = driver.run_retrain(shards, initial_model=start, curvature="pooled", max_rounds=cold.round_count)
    assert_optimal(result, shards)
    assert result.model.round_count == 2 * cold.round_count
    assert (result.model.coefficients, result.model.intercept) == (cold.coefficients, cold.intercept)
    losses = [update.loss for update in result.updates]
    assert losses == sorted(losses, reverse=True)
    assert_documented_replay(result.rounds)


def test_the_cold_start_is_tried_once():
    driver = Driver()
    driver.run_retrain(split_rows(*generate_rows(8000), 4))
    result = driver.run_retrain(split_rows(*generate_rows(8000, seed=1), 4), max_rounds=2)
    assert (result.updates[-1].failure, result.model.round_count) == ("not converged after max_rounds = 2", 4)


def test_a_dependent_column_without_a_penalty_is_refused_after_a_warm_start():
    (features, labels), driver = generate_rows(8000), Driver()
    driver.run_retrain(split_rows(features, labels, 4), l2=0.0)
    features[:, 0] = features[:, 1]
    with pytest.raises(InputError, match="is a linear combination of other columns"):
        driver.run_retrain(split_rows(features, labels, 4), l2=0.0)
