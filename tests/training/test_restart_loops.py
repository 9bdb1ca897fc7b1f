"""A worker that keeps restarting without an answer is awaited no longer than a silent one."""

import pytest

from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.formats.settings import TimingSettings
from tests.training.simulation import Faults, Simulation, compute_model_gap, generate_shards


class RestartLoop(Faults):
    """Until `end_time`, `name` is down for 2 s in every `period_seconds`, and finishes no read."""

    def __init__(self, name, period_seconds, end_time=float("inf")):
        self._name, self._period_seconds, self._end_time = name, period_seconds, end_time

    def is_alive(self, worker, now):
        return worker != self._name or now >= self._end_time or now % self._period_seconds < self._period_seconds - 2

    def is_hung(self, worker, path, now):
        return worker == self._name and now < self._end_time


@pytest.mark.parametrize("period_seconds", [5, 12, 30])
def test_restart_loop_does_not_delay_the_retrain_until_its_deadline(period_seconds):
    files = generate_shards(SyntheticSpec(shard_count=12, rows_per_shard=500, feature_count=4))
    result = Simulation().run_retrain(files, faults=RestartLoop(name := min(files), period_seconds), timeout=700)
    assert result.model.missing_shards == [name] and compute_model_gap(result.model, files) <= 1e-8
    assert result.seconds < 2.5 * TimingSettings().straggler_timeout_seconds


def test_worker_that_recovers_after_several_restarts_is_included():
    files = generate_shards(SyntheticSpec(shard_count=12, rows_per_shard=500, feature_count=4))
    result = Simulation().run_retrain(files, faults=RestartLoop(min(files), 5, end_time=30), timeout=700)
    assert result.model.missing_shards == [] and compute_model_gap(result.model, files) <= 1e-8
