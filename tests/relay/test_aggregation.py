import random

import numpy as np
import pytest

from detnewton.nodes.relay.aggregation import Entry, RoundAggregator, combine_entries
from detnewton.retrain.messages import Rejection, RejectionReason
from tests.network_faults.harness import build_contribution, build_request

REQUEST = build_request(dimension=2, is_pooled=True)


def build_entry(shard, worker=None, value=1.0):
    return Entry(build_contribution(shard, worker or shard), np.full(3, value, np.float32))


def reject_entry(aggregator, shard, worker, reason):
    aggregator.handle_rejection(Rejection(reason=reason, shard=shard, worker=worker, tag=REQUEST.tag), now=0)


def take_workers(aggregator):
    return sorted(entry.contribution.worker for entry in aggregator.take_pending())


def test_sum_is_float64_and_independent_of_arrival_order():
    entries = [build_entry("a", value=2.0**40), build_entry("b", value=1.0), build_entry("c", value=2.0**-20)]
    forward, backward = (combine_entries(REQUEST.tag, order).hessian for order in (entries, entries[::-1]))
    assert forward.tolist() == backward.tolist() == [2.0**40 + 1] * 3


def test_flush_is_immediate_once_every_shard_has_reported():
    aggregator = RoundAggregator(REQUEST, {"a", "b", "c"}, now=0)
    assert aggregator.get_flush_time() is None
    aggregator.add_entry(build_entry("a"), now=3)
    aggregator.add_entry(build_entry("b"), now=3)
    assert 3 < aggregator.get_flush_time() <= 3.25
    aggregator.remove_awaited_shard("c")
    assert aggregator.get_flush_time() <= 3


def test_steady_arrivals_do_not_postpone_the_flush_indefinitely():
    aggregator = RoundAggregator(REQUEST, {"straggler"}, now=0)
    for index in range(100):
        aggregator.add_entry(build_entry(f"shard-{index}"), now=3 + 0.05 * index)
    assert aggregator.get_flush_time() < 4


@pytest.mark.parametrize(
    ("hessian", "reason"),
    [
        (np.array([1, np.nan, 1]), RejectionReason.NON_FINITE),
        (np.array([1, -np.inf, 1], np.float32), RejectionReason.NON_FINITE),
        (np.array([1, 1e200, 1]), RejectionReason.NON_FINITE),
        (np.ones(4), RejectionReason.MALFORMED),
        (np.ones(0), RejectionReason.MALFORMED),
        (None, RejectionReason.MALFORMED),
    ],
)
def test_invalid_hessian_enters_no_sum(hessian, reason):
    aggregator = RoundAggregator(REQUEST, {"a"}, now=0)
    assert aggregator.add_entry(Entry(build_contribution("a", "a"), hessian), now=0) is reason
    assert take_workers(aggregator) == []


def test_oversized_contribution_enters_no_batch():
    aggregator = RoundAggregator(build_request(), {"a"}, now=0)
    entry = Entry(build_contribution("a", "a", value_count=100_000), None)
    assert aggregator.add_entry(entry, now=0) is RejectionReason.OVERSIZED


def test_standby_is_forwarded_only_in_place_of_a_rejected_primary():
    aggregator = RoundAggregator(REQUEST, {"a", "b"}, now=0)
    for shard in "ab":
        aggregator.add_entry(build_entry(shard), now=0)
        aggregator.add_entry(build_entry(shard, f"{shard}-standby"), now=0)
    assert aggregator.add_entry(build_entry("a"), now=0) is RejectionReason.DUPLICATE_WORKER
    assert take_workers(aggregator) == ["a", "b"]

    reject_entry(aggregator, "a", "a", RejectionReason.NON_FINITE)
    reject_entry(aggregator, "b", "b", RejectionReason.DUPLICATE_SHARD)

    assert take_workers(aggregator) == ["a-standby"]


@pytest.mark.parametrize("seed", range(20))
def test_no_sum_holds_a_shard_twice_under_arbitrary_rejections(seed):
    generator, aggregator = random.Random(seed), RoundAggregator(REQUEST, set(), now=0)
    reasons = [RejectionReason.OVERLAPPING_SUM, RejectionReason.DUPLICATE_SHARD, RejectionReason.NOT_ANNOUNCED]
    for _ in range(500):
        shard = generator.choice("abc")
        worker = shard + generator.choice("012")
        if generator.random() < 0.6:
            aggregator.add_entry(build_entry(shard, worker), now=0)
        else:
            reject_entry(aggregator, shard, worker, generator.choice(reasons))
        if generator.random() < 0.2:
            shards = [worker[0] for worker in take_workers(aggregator)]
            assert len(shards) == len(set(shards))
