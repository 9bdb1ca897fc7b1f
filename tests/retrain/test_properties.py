"""The state machine under duplicated, delayed, reordered and lost messages, restarts and failovers."""

import random

from hypothesis import given, settings
from hypothesis import strategies as st

from detnewton.data.synthetic_spec import Layout, ShardSizes
from detnewton.formats.codec import decode_value
from detnewton.formats.settings import TimingSettings
from detnewton.retrain.messages import RejectionReason
from detnewton.retrain.records import RoundRecord
from tests.retrain.datasets import assert_optimal, generate_hour
from tests.retrain.simulation import Network, Simulation

SMALL_HOUR = {"shard_count": 30, "rows_per_shard": 400, "feature_count": 5, "sizes": ShardSizes.ZIPF}


class UnreliableNetwork(Network):
    """Faults stop at `end_time`, so that the retrain can finish."""

    def __init__(self, seed, delay_rate, outage_rate, failover_rate, end_time=150):
        self._generator, self._seed, self._end_time = random.Random(seed), seed, end_time
        self._delay_rate, self._outage_rate, self._failover_rate = delay_rate, outage_rate, failover_rate

    def get_delays(self, worker, round_number):
        generator = self._generator
        limits = [40 if generator.random() < self._delay_rate else 3 for _ in range(generator.choice([1, 1, 2, 3]))]
        return [generator.uniform(1, limit) for limit in limits]

    def is_alive(self, worker, now):
        return now > self._end_time or random.Random(f"{self._seed} {worker} {now // 7}").random() >= self._outage_rate

    def should_fail_over(self, now):
        return now < self._end_time and self._generator.random() < self._failover_rate


class ShuffledNetwork(Network):
    def __init__(self, seed):
        self._generator = random.Random(seed)

    def get_delays(self, worker, round_number):
        return [self._generator.uniform(1, 3) for _ in range(2)]


@settings(max_examples=30, derandomize=True, deadline=None, database=None)
@given(
    seed=st.integers(0, 10_000),
    layout=st.sampled_from([Layout.SHUFFLED, Layout.REGIONAL]),
    delay_rate=st.sampled_from([0, 0.05, 0.3]),
    outage_rate=st.sampled_from([0, 0.02, 0.1]),
    failover_rate=st.sampled_from([0, 0.005]),
)
def test_promises_hold_on_an_unreliable_network(seed, layout, delay_rate, outage_rate, failover_rate):
    simulation = Simulation()
    for hour in range(2):
        shards = generate_hour(hour, layout=layout, seed=seed, **SMALL_HOUR)
        network = UnreliableNetwork(seed + hour, delay_rate, outage_rate, failover_rate)
        result = simulation.run_retrain(shards, network=network, standby_shards=list(shards)[:3], gate=False)
        assert_optimal(result, shards)
        row_counts = {name: len(rows.labels) for name, rows in shards.items()}
        for round_number, commit in enumerate(result.commits, start=1):
            inputs = decode_value(commit.blobs[commit.record_digest], RoundRecord).inputs
            counted = [item.shard for submission in inputs.submissions for item in submission.contributions]
            assert {submission.tag for submission in inputs.submissions} == {inputs.request.tag}
            assert inputs.request.tag.round_number == round_number
            assert len(counted) == len(set(counted))
            assert 10 * sum(row_counts[shard] for shard in counted) >= 9 * sum(row_counts.values())
        assert RejectionReason.DUPLICATE_SHARD in {rejection.reason for rejection in result.rejections}


def test_arrival_order_does_not_change_a_single_bit():
    timing, models = TimingSettings(straggler_grace_seconds=10), set()
    shards = generate_hour(layout=Layout.REGIONAL, **SMALL_HOUR)
    for seed in range(20):
        result = Simulation(timing=timing, should_verify=False).run_retrain(shards, network=ShuffledNetwork(seed))
        models.add(tuple(commit.model.encode_json() for commit in result.commits))
    assert len(models) == 1
