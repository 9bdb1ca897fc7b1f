"""Contributions in parts: supplements have sums, but no step, and no Hessian unless the round is pooled."""

from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.verification import estimate_model_gap
from detnewton.datasets.synthetic.spec import Layout
from detnewton.formats.codec import encode_value
from detnewton.optimizer.replay import verify_step
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import Response, RoundInputs
from detnewton.optimizer.task import ContributionLayout
from detnewton.optimizer.update import apply_round
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from tests.optimizer.certificates import check_certificates
from tests.optimizer.datasets import generate_hour
from tests.optimizer.documented_replay import assert_documented_replay
from tests.optimizer.driver import Driver, RoundLog

SPLIT_COUNT, WORKER_COUNT = 100, 4


class PartDriver(Driver):
    """`assign_splits(round_number)` returns each split's worker, and whether it is a supplement. Sites alternate."""

    def __init__(self, assign_splits):
        super().__init__()
        self._assign_splits = assign_splits

    def _run_round(self, state, reference, absent):
        if state.round_count == 0:
            self._steps = {}
        task, blob, parts = build_task(state), reference and encode_value(reference), defaultdict(list)
        for index, (worker, is_supplement) in enumerate(zip(*self._assign_splits(state.round_count + 1), strict=True)):
            parts[self._sites[index], worker, (index + 1) * bool(is_supplement)].append(index)
        responses, hessian_sums = [], {}
        for (site, worker, number), indices in parts.items():
            step = WorkerStep(f"{site}-{worker}", site, 1)
            step = step if number else self._steps.setdefault((site, worker), step)
            rows = [WeightedRows(index, self._splits[index], 1.0) for index in indices]
            row_count = sum(item.rows.row_count for item in rows)
            contribution, hessian = step.evaluate(task, blob, hash(tuple(indices)), row_count, rows, number > 0)
            assert ContributionLayout(task).is_well_formed(contribution, indices, row_count)
            assert (hessian is not None) == task.expects_hessian(contribution.worker, number > 0)
            responses.append(Response(site, indices, replace(contribution, part_number=number)))
            if hessian is not None:
                hessian_sums[site] = hessian_sums.get(site, 0) + hessian.astype(np.float64)
        inputs = RoundInputs(responses, hessian_sums, [], {}, sum(rows.row_count for rows in self._splits))
        update = apply_round(state, reference, inputs)
        reversed_inputs = replace(inputs, responses=responses[::-1])
        assert encode_value(apply_round(state, reference, reversed_inputs)) == encode_value(update)
        verify_step(state, reference, inputs, update.step, update.coefficients, update.intercept, update.reference)
        return RoundLog(state, reference, inputs, update)


def run_hours(assign_splits, layout, **settings):
    """Check the bound, the certificates and the replay of a cold and a warm retrain, and return their round counts."""
    driver, round_counts = PartDriver(assign_splits), []
    for hour in range(2):
        sizes = {"shard_count": SPLIT_COUNT, "rows_per_shard": 1500, "feature_count": 8}
        shards = generate_hour(hour, layout=layout, site_count=2, click_rate=0.1, **sizes)
        result = driver.run_retrain(shards, gate=False, **settings)
        assert result.model.converged
        assert estimate_model_gap(result.model, shards) <= result.model.gap_bound * 1.001
        check_certificates(result, shards)
        round_counts.append(result.model.round_count)
    assert_documented_replay(result.rounds)
    return round_counts


FIXED_WORKERS = np.arange(SPLIT_COUNT) // 2 % WORKER_COUNT


def draw_supplements(share):
    generator = np.random.default_rng(0)
    return lambda _: (FIXED_WORKERS, generator.permutation(SPLIT_COUNT) < share * SPLIT_COUNT)


@pytest.mark.parametrize("layout", [Layout.SHUFFLED, Layout.REGIONAL])
def test_a_few_percent_of_supplements_cost_no_round(layout):
    expected = run_hours(draw_supplements(0), layout)
    for share in (0.01, 0.05):
        assert run_hours(draw_supplements(share), layout) == expected


@pytest.mark.parametrize("curvature", ["auto", "pooled"])
@pytest.mark.parametrize("layout", [Layout.SHUFFLED, Layout.REGIONAL])
def test_half_of_the_rows_may_be_supplements(layout, curvature):
    assert run_hours(draw_supplements(0.5), layout, curvature=curvature)[1] <= 5


def test_renewal_averages_hessians_over_the_senders_without_supplements():
    shards = generate_hour(shard_count=SPLIT_COUNT, rows_per_shard=2000, layout=Layout.SHUFFLED)
    complete, partial = (PartDriver(draw_supplements(share)).run_retrain(shards).renewal for share in (0, 0.2))

    assert any(response.contribution.is_supplement for response in partial.inputs.responses)
    assert_documented_replay([complete, partial])
    # The last entry is the intercept's mean curvature. The supplements' weight in the divisor would lower it by 20%.
    expected, actual = (entry.update.reference.hessians[""][-1] for entry in (complete, partial))
    assert actual == pytest.approx(expected, rel=0.03)


def test_a_group_with_only_supplements_is_certified_by_pooling():
    assert run_hours(lambda _: (FIXED_WORKERS, np.arange(SPLIT_COUNT) % 2), Layout.REGIONAL)[1] <= 4


@pytest.mark.parametrize("layout", [Layout.SHUFFLED, Layout.REGIONAL])
def test_splits_may_change_workers_in_every_round(layout):
    generator = np.random.default_rng(0)

    def assign_splits(_round_number):
        workers = generator.choice(WORKER_COUNT, SPLIT_COUNT, p=generator.dirichlet(np.ones(WORKER_COUNT)))
        return workers, generator.random(SPLIT_COUNT) < 0.1

    assert run_hours(assign_splits, layout)[1] <= 5
