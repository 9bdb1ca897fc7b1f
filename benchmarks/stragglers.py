"""Slow and dead workers on a running cluster of 3 replicas and 100 workers: 3 s rounds and 60 s delays, times SCALE.

python -m benchmarks.stragglers --layout regional --seed 401
"""

import argparse
import contextlib
import itertools
import os
import signal
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.datasets.synthetic.spec import Layout, SyntheticSpec
from testing.cluster import RunningCluster
from testing.waiting import wait_until
from tests.training.delayed_workers import replace_workers, set_reply_delays
from tests.training.faults import make_unusual
from tests.training.simulation import compute_model_gap, generate_shards

SCALE = 1 / 3
ROUND_SECONDS, DELAY_SECONDS = 3 * SCALE, 60 * SCALE


class Scenario:
    """A cluster with a published model, whose data has 7% unusual shards if `is_unusual`."""

    def __init__(self, stack, spec, *options, is_unusual=False):
        self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self._spec, self._hours = spec, itertools.count()
        self.slow_shards = [spec.get_shard_name(index) for index in range(4, 35, 5) if index < spec.shard_count]
        self._unusual_shards = self.slow_shards if is_unusual else []
        snapshot, _ = self.write_next_hour()
        self.cluster = RunningCluster(self._directory / "data", self._directory / "state", *options)
        stack.callback(self.cluster.stop)
        self.cluster.wait_until_ready()
        self.client = self.cluster.client
        self.pids = stack.enter_context(replace_workers(self.cluster))
        set_reply_delays(self.cluster, ROUND_SECONDS)
        self.client.wait_for_retrain(self.client.submit_retrain(snapshot))

    def write_next_hour(self):
        hour = next(self._hours)
        shards = make_unusual(generate_shards(replace(self._spec, hour=hour)), self._unusual_shards)
        directory = self._directory / "data" / f"hour-{hour:02}"
        directory.mkdir(parents=True)
        for name, rows in shards.items():
            columns = dict(zip(self._spec.get_feature_names(), rows.features.T, strict=True))
            pq.write_table(pa.table(columns | {"label": rows.labels}), directory / f"{name}.parquet")
        return directory.name, shards

    def run_hour(self, title, on_start=lambda retrain_id: None, **delays):
        snapshot, shards = self.write_next_hour()
        set_reply_delays(self.cluster, ROUND_SECONDS, DELAY_SECONDS, **delays)
        start = time.monotonic()
        retrain_id = self.client.submit_retrain(snapshot)
        on_start(retrain_id)
        status = self.client.wait_for_retrain(retrain_id)
        seconds, model = time.monotonic() - start, self.client.get_model()
        delay_count = sum(overview.timings["gather"] >= DELAY_SECONDS for overview in status.rounds)
        gap = compute_model_gap(model, shards)
        print(
            f"{title}: {seconds:.1f} s, {model.round_count} rounds ({model.pooled_round_count} pooled), "
            f"{delay_count} delays, coverage {model.coverage:.2f}, gap {gap:.1e}",
            flush=True,
        )
        assert status.state == "published" and gap <= 1e-8

    def kill_workers(self, indices):
        for index in indices:
            os.kill(self.pids[self._spec.get_shard_name(index)], signal.SIGKILL)


def run_slow_scenarios(stack, spec):
    scenario = Scenario(stack, spec)
    for _ in range(2):
        scenario.run_hour("random 2%", random_count=2)
    for hour in range(3):
        scenario.run_hour(f"one ordinary slow worker, hour {hour}", slow_workers=scenario.slow_shards[:1])


def run_unusual_scenarios(stack, spec):
    scenario = Scenario(stack, spec, is_unusual=True)
    for _ in range(2):
        scenario.run_hour("7% slow and unusual", slow_workers=scenario.slow_shards)


def run_standby_scenarios(stack, spec):
    scenario = Scenario(stack, spec, "--standbys=1", is_unusual=True)
    scenario.run_hour("undisturbed, standbys")
    scenario.run_hour("7% slow and unusual, standbys", slow_workers=scenario.slow_shards)


def run_dead_scenarios(stack, spec):
    scenario = Scenario(stack, spec)

    def kill_during(retrain_id, indices):
        wait_until(lambda: scenario.client.get_retrain(retrain_id).round_count)
        scenario.kill_workers(indices)

    def kill_and_restart(retrain_id):
        kill_during(retrain_id, range(5, 12))
        wait_until(lambda: scenario.client.get_retrain(retrain_id).state == "delayed")
        print(f"  delayed: {scenario.client.get_retrain(retrain_id).reason}")
        for index in range(12):
            scenario.cluster.restart_node(spec.get_shard_name(index))

    scenario.run_hour("5% die during the retrain", lambda retrain_id: kill_during(retrain_id, range(5)))
    scenario.run_hour("5% dead before the retrain")
    scenario.run_hour("12% dead, then restarted", kill_and_restart)


SCENARIOS = {
    "undisturbed": lambda stack, spec: Scenario(stack, spec).run_hour("undisturbed"),
    "slow": run_slow_scenarios,
    "unusual": run_unusual_scenarios,
    "standby": run_standby_scenarios,
    "dead": run_dead_scenarios,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layout", type=Layout, default=Layout.REGIONAL)
    parser.add_argument("--seed", type=int, default=401)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--workers", type=int, default=100, help="the shares in the scenarios' titles assume 100")
    arguments = parser.parse_args()
    spec = SyntheticSpec(shard_count=arguments.workers, feature_count=40, layout=arguments.layout, seed=arguments.seed)
    for run_scenarios in map(SCENARIOS.get, arguments.scenarios):
        with contextlib.ExitStack() as stack:
            run_scenarios(stack, spec)


if __name__ == "__main__":
    main()
