"""Workers that nobody can replace, and that miss rounds. The result is always the optimum of all rows."""

from itertools import pairwise

import numpy as np
import pytest
from scipy.special import expit

from benchmarks.verification import estimate_model_gap
from detnewton.data.synthetic_spec import Layout
from tests.optimizer.datasets import generate_hour
from tests.optimizer.driver import Driver, Shard

UNUSUAL_SHARDS = (28, 29)


def generate_unusual_hour(hour):
    """Two of 30 shards have columns of their own, and the opposite relation between the others and the label."""
    truth, shards = np.random.default_rng(5).normal(size=(2, 24)) / 5, []
    for index in range(30):
        generator = np.random.default_rng([hour, index])
        features = generator.normal(size=(6000, 24))
        margins = features[:, 4:] @ (truth[0] + 0.05 * hour * truth[1])[4:] - 4
        if index in UNUSUAL_SHARDS:
            features[:, :4] += 0.5 * features[:, 4:8] + 1
            margins = -margins - 7 + 0.5 * features[:, :4] @ [1, -1, 1, -1]
        else:
            features[:, :4] = 0
        shards.append(Shard(features.astype(np.float32), generator.random(6000) < expit(margins)))
    return shards


def run_warm_hour(generate, find_absent):
    driver = Driver()
    driver.run_retrain(generate(0))
    result = driver.run_retrain(shards := generate(1), find_absent=find_absent)
    assert result.model.converged
    assert estimate_model_gap(result.model, shards) <= 1e-8
    losses = [update.loss for update in result.updates if update.loss is not None]
    assert all(0 < later <= earlier for earlier, later in pairwise(losses))
    return result


@pytest.mark.parametrize(("period", "phase"), [(1000, 0), *((4, phase) for phase in range(4)), (2, 0), (3, 1)])
def test_slow_unusual_shards_cost_at_most_three_delays(period, phase):
    result = run_warm_hour(generate_unusual_hour, lambda number: UNUSUAL_SHARDS if number % period != phase else ())
    waiting_count = run_warm_hour(generate_unusual_hour, lambda number: ()).model.round_count
    assert result.delay_count <= min(3, waiting_count)
    assert result.model.round_count <= 12


@pytest.mark.parametrize("layout", [Layout.SHUFFLED, Layout.REGIONAL, Layout.SKEWED])
def test_random_absences_cost_no_delay_and_few_rounds(layout):
    def generate(hour):
        return generate_hour(hour, layout=layout, shard_count=100, rows_per_shard=8000, feature_count=10)

    result = run_warm_hour(generate, lambda number: np.random.default_rng(number).choice(100, 2, replace=False))
    assert result.delay_count == 0
    assert result.model.round_count <= run_warm_hour(generate, lambda number: ()).model.round_count + 2


def test_an_estimate_is_never_reported_as_the_loss():
    result = run_warm_hour(generate_unusual_hour, lambda number: UNUSUAL_SHARDS if number < 3 else ())
    assert [update.loss == np.log(2) for update in result.updates[:3]] == [True, True, False]
