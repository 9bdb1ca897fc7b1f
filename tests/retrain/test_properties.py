"""The state machine under duplicated, delayed and reordered replies, restarts, partitions, backups and failovers."""

import random
from dataclasses import replace

import pytest

from detnewton.data.synthetic.spec import Layout, ShardSizes
from detnewton.formats.codec import decode_value
from detnewton.formats.settings import TimingSettings
from detnewton.retrain.records import Checkpoint, RoundRecord
from detnewton.scheduler.messages import SplitFailure
from tests.retrain.datasets import assert_optimal, create_pool, generate_hour
from tests.retrain.simulation import Faults, Simulation

SMALL_HOUR = {"shard_count": 16, "rows_per_shard": 600, "feature_count": 4, "site_count": 2, "sizes": ShardSizes.ZIPF}
FAULT_SECONDS = 60


class RandomFaults(Faults):
    """Faults stop after FAULT_SECONDS, so that the retrain can finish."""

    def __init__(self, seed):
        self._seed, self._generator, self._now = seed, random.Random(seed), 0.0
        choices = dict.fromkeys(("delay", "death", "partition", "slowness", "load"), (0, 0.03, 0.2))
        self._rates = {kind: self._generator.choice(rates) for kind, rates in choices.items()}
        self._failover_rate = self._generator.choice([0, 0.002])

    def _has_fault(self, kind, subject, now):
        if now > FAULT_SECONDS or not self._rates[kind]:
            return False
        return random.Random(f"{self._seed} {kind} {subject} {now // 3}").random() < self._rates[kind]

    def get_delays(self, worker, round_number):
        is_late = self._now < FAULT_SECONDS and self._generator.random() < self._rates["delay"]
        return [self._generator.uniform(0, 20 if is_late else 0.3) for _ in range(self._generator.choice([1, 1, 2, 3]))]

    def is_alive(self, worker, now):
        self._now = now
        return not self._has_fault("death", worker, now)

    def is_reachable(self, worker, now):
        return not self._has_fault("partition", worker, now)

    def get_slowness(self, worker, now):
        return (6.0, 20.0) if self._has_fault("slowness", worker, 0) else (1.0, 1.0)

    def get_load_failure(self, worker, path, now):
        is_failing = self._has_fault("load", (worker, path), now)
        return SplitFailure(message="storage is unavailable", is_input_error=False) if is_failing else None

    def should_fail_over(self, now):
        return now < FAULT_SECONDS and self._generator.random() < self._failover_rate


def check_record(simulation, commit, files):
    """P1 and P3, from the files themselves and not from the machine's sizes."""
    record = decode_value(simulation.blobs[commit.record_digest], RoundRecord)
    table = decode_value(simulation.blobs[commit.checkpoint_digest], Checkpoint).decode_table(
        simulation.blobs.__getitem__
    )
    parts = [response.contribution for response in record.inputs.responses]
    workers = [part.worker for part in parts if not part.is_supplement]
    assert len(parts) == len({(part.worker, part.part_number) for part in parts})
    assert len(workers) == len(set(workers))
    assert set(record.response_tags) == {record.request.tag}
    rows = []
    for split in (table.get_split(index) for response in record.inputs.responses for index in response.splits):
        for file in split.files:
            row_count = len(files[file.path].labels)
            start, stop = (row_count * part // split.part_count for part in (split.part, split.part + 1))
            rows += [(file.path, row) for row in range(start, stop)]
    assert len(rows) == len(set(rows))
    assert 0.9 <= commit.summary.coverage <= len(rows) / sum(len(item.labels) for item in files.values()) + 1e-12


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
