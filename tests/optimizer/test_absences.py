"""Workers that nobody can replace, and that miss rounds. The result is always the optimum of all rows."""

from itertools import pairwise

import numpy as np
import pytest
from scipy.special import expit

from benchmarks.verification import estimate_model_gap
from detnewton.datasets.synthetic.spec import Layout
from detnewton.optimizer.in_memory import InMemorySplit, InMemoryWorkers
from tests.optimizer.datasets import assert_optimal, generate_hour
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
    assert [update.loss is None for update in result.updates[:3]] == [True, True, False]


class RelocatingDriver(Driver):
    """From round `first_round` on, workers of site-0 evaluate the splits of site-1."""

    def __init__(self, first_round):
        super().__init__()
        self._first_round = first_round

    def _run_round(self, state, reference, absent):
        if state.round_count + 1 == self._first_round:
            sites = [site.replace("site-1", "site-0") for site in self._sites]
            splits = [InMemorySplit(site, [rows]) for site, rows in zip(sites, self._splits, strict=True)]
            self._workers = InMemoryWorkers(splits, 1)
        return super()._run_round(state, reference, absent)


@pytest.mark.parametrize("first_round", [2, 3, 4])
def test_a_site_whose_splits_all_move_away_does_not_block_convergence(first_round):
    driver = RelocatingDriver(first_round)
    for hour in range(2):
        shards = generate_hour(hour, layout=Layout.REGIONAL, site_count=4)
        result = driver.run_retrain(shards)
        assert len(result.updates[0].step.frame.group_shares) == 4
        assert_optimal(result, shards)
        assert result.model.round_count <= 10


def test_no_step_is_taken_once_only_an_absent_split_can_change_the_estimate():
    result = run_warm_hour(lambda hour: generate_hour(hour, rows_per_shard=20_000), lambda number: [0] * (number > 2))
    solved = [update for update in result.updates if update.gap_bound is None and (update.gap_estimate or 1) < 1e-11]
    assert solved
    assert not any(update.step.step.any() for update in solved)
