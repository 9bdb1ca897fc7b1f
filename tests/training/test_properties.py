"""The state machine under duplicated, delayed and reordered replies, restarts, partitions, speculative tasks and
failovers.
"""

import random
from dataclasses import replace

import pytest

from detnewton.datasets.synthetic.spec import Layout, ShardSizes
from detnewton.formats.settings import TimingSettings
from tests.training.datasets import assert_optimal, create_pool, generate_hour
from tests.training.random_faults import RandomFaults
from tests.training.records import check_record
from tests.training.simulation import Faults, Simulation

SMALL_HOUR = {"shard_count": 16, "rows_per_shard": 600, "feature_count": 4, "site_count": 2, "sizes": ShardSizes.ZIPF}


def run_random_hours(seed):
    simulation, generator = Simulation(), random.Random(seed)
    layout, topology = generator.choice([Layout.SHUFFLED, Layout.REGIONAL]), seed % 4
    for hour in range(2):
        files = generate_hour(hour, layout=layout, seed=seed, click_rate=0.1, **SMALL_HOUR)
        files = {path: replace(rows, byte_count=len(rows.labels) * 2_000_000) for path, rows in files.items()}
        options = (
            {"standby_shards": list(files)[:3]}
            if topology == 0
            else {"workers": create_pool(files, topology % 3 or None)}
        )
        result = simulation.run_retrain(files, faults=RandomFaults(2 * seed + hour), gate=False, timeout=900, **options)
        assert result.outcome is not None, result.progress.reason
        assert_optimal(result, files)
        assert [summary.round_number for summary in result.summaries] == list(range(1, len(result.commits) + 1))
        for commit in filter(None, [*result.commits, result.renewal]):
            check_record(simulation, commit, files)
        yield result


@pytest.mark.parametrize("seed", range(16))
def test_promises_hold_under_random_faults(seed):
    assert len(list(run_random_hours(seed))) == 2


def test_arrival_order_does_not_change_the_steps():
    class ShuffledReplies(Faults):
        def __init__(self, seed):
            self._generator = random.Random(seed)

        def get_delays(self, worker, round_number):
            return [self._generator.uniform(0, 0.4) for _ in range(2)]

    files, timing = generate_hour(layout=Layout.REGIONAL, **SMALL_HOUR), TimingSettings(straggler_grace_seconds=10)
    results = [Simulation(timing=timing).run_retrain(files, faults=ShuffledReplies(seed)) for seed in range(8)]
    assert len({tuple(commit.model.encode_json() for commit in result.commits) for result in results}) == 1
