import math
import random

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.formats.codec import encode_value
from detnewton.formats.splits import SplitSummary
from detnewton.nodes.relay.aggregation import RoundAggregator
from detnewton.nodes.relay.site_sum import WorkerAnswer, combine_answers
from detnewton.nodes.transport.frames import compute_upstream_limit
from detnewton.training.retrain.messages import Part, RejectionReason
from tests.network_faults.harness import build_contribution, build_request

REQUEST = build_request(dimension=2, is_pooled=True)


def build_answer(worker, value=1.0, site="east"):
    hessian = None if value is None else np.full(3, value, np.float32)
    return WorkerAnswer(build_contribution(worker), hessian, site, Part([ord(worker[0])]))


def build_supplement(worker, part_number=2, is_speculative=False):
    contribution = replace(build_contribution(worker, part_number), is_supplement=True)
    return build_answer(worker)._replace(contribution=contribution, part=Part([0], is_speculative))


def create_aggregator(awaited_workers=(), request=REQUEST):
    aggregator = RoundAggregator(request, now=0)
    for worker in awaited_workers:
        aggregator.set_awaited(worker, "east", True)
    return aggregator


def take_workers(aggregator, now=100):
    return [sorted(answer.contribution.worker for answer in group.answers) for group in aggregator.take_due_groups(now)]


def take_submissions(aggregator):
    for site_sum, answer in aggregator.take_additions():
        site_sum.add_answer(answer)
    return [combine_answers(REQUEST.tag, group) for group in aggregator.take_due_groups(100)]


def sum_answers(answers):
    aggregator = create_aggregator(answer.contribution.worker for answer in answers)
    for answer in answers:
        aggregator.add_answer(answer, now=0)
    [submission] = take_submissions(aggregator)
    return submission.hessian


def test_sum_is_float64_and_independent_of_arrival_order():
    answers = [build_answer("a", 2.0**40), build_answer("b", 1.0), build_answer("c", 2.0**-20)]
    assert sum_answers(answers).tolist() == sum_answers(answers[::-1]).tolist() == [2.0**40 + 1] * 3


@pytest.mark.parametrize("max_byte_count", [0, 30])
def test_long_hessians_are_added_as_they_arrive(monkeypatch, max_byte_count):
    monkeypatch.setattr("detnewton.nodes.relay.site_sum._MAX_PENDING_HESSIAN_BYTES", max_byte_count)
    assert sum_answers([build_answer(name, 10.0**index) for index, name in enumerate("abcd")]).tolist() == [1111] * 3


def test_flush_is_immediate_once_every_allocation_is_answered():
    aggregator = create_aggregator("abc")
    assert aggregator.get_flush_time() == math.inf
    aggregator.add_answer(build_answer("a"), now=3)
    aggregator.add_answer(build_answer("b"), now=3)
    assert 3 < aggregator.get_flush_time() <= 3.25
    assert take_workers(aggregator, now=3) == []
    aggregator.set_awaited("c", "east", False)
    assert take_workers(aggregator, now=3) == [["a", "b"]]


def test_hessian_waits_only_for_workers_that_owe_one():
    aggregator = create_aggregator("abcd", build_request(dimension=2, hessian_senders="ab"))
    aggregator.add_answer(build_answer("a"), now=3)
    aggregator.add_answer(build_answer("c", None), now=3)
    assert take_workers(aggregator, now=3) == []
    aggregator.add_answer(build_answer("b"), now=3)
    assert take_workers(aggregator, now=3) == [["a", "b"]]
    assert take_workers(aggregator, now=3.01) == [["c"]]


def test_each_site_has_its_own_sum():
    aggregator = create_aggregator()
    for worker, site in zip("abc", ["east", "west", "east"], strict=True):
        aggregator.set_awaited(worker, site, True)
        aggregator.add_answer(build_answer(worker, site=site), now=0)
    assert take_workers(aggregator) == [["a", "c"], ["b"]]


def test_repeated_part_supplement_and_speculative_task_enter_no_sum():
    aggregator = create_aggregator("abcd")
    for answer in (*map(build_answer, "aab"), build_supplement("c"), build_supplement("d", is_speculative=True)):
        aggregator.add_answer(answer, now=0)
    assert take_workers(aggregator) == [["a", "b"], ["a"], ["c"], ["d"]]


def test_steady_arrivals_do_not_postpone_the_flush_indefinitely():
    aggregator = create_aggregator(["straggler", *(chr(1000 + index) for index in range(100))])
    for index in range(100):
        aggregator.add_answer(build_answer(chr(1000 + index)), now=3 + 0.05 * index)
    assert 3 < aggregator.get_flush_time() < 4


@pytest.mark.parametrize(
    ("hessian", "reason"),
    [
        (np.array([1, np.nan, 1]), RejectionReason.NON_FINITE),
        (np.array([1, -np.inf, 1], np.float32), RejectionReason.NON_FINITE),
        (np.array([1, 1e200, 1]), RejectionReason.NON_FINITE),
        (np.ones(4), RejectionReason.MALFORMED),
        (np.ones(0), RejectionReason.MALFORMED),
    ],
)
def test_invalid_hessian_enters_no_sum(hessian, reason):
    aggregator = create_aggregator("a")
    assert aggregator.add_answer(build_answer("a")._replace(hessian=hessian), now=0) is reason
    assert take_workers(aggregator) == []


def test_oversized_contribution_enters_no_batch():
    answer = build_answer("a", None)._replace(contribution=build_contribution("a", value_count=100_000))
    assert create_aggregator("a", build_request()).add_answer(answer, now=0) is RejectionReason.OVERSIZED


@pytest.mark.parametrize("seed", range(20))
def test_no_sum_holds_a_part_twice_under_arbitrary_rejections(seed):
    generator, aggregator = random.Random(seed), create_aggregator(a + b for a in "abc" for b in "012")
    for _ in range(500):
        worker = generator.choice("abc") + generator.choice("012")
        if generator.random() < 0.6:
            aggregator.add_answer(build_answer(worker), now=0)
        else:
            aggregator.resubmit_answer((worker, 1), now=0)
        if generator.random() < 0.2:
            for workers in take_workers(aggregator):
                assert len(workers) == len(set(workers))


@pytest.mark.parametrize("value", [1.0, None], ids=["sum", "plain"])
def test_large_parts_are_divided_among_submissions_within_the_message_limit(value):
    names, summary = [f"worker-{index:02}" for index in range(40)], SplitSummary("0" * 2000, 1, 1.0, 1, 1.0, 1.0, 1.0)
    part = Part(list(range(1000)), summaries=dict.fromkeys(range(1000), summary))
    aggregator = create_aggregator(names)
    for index, name in enumerate(names):
        own_part = replace(part, splits=[1000 * index + split for split in part.splits])
        aggregator.add_answer(build_answer(name, value)._replace(part=own_part), now=0)
    submissions = take_submissions(aggregator)
    assert max(len(encode_value(item)) for item in submissions) < compute_upstream_limit(REQUEST.dimension, 1)
    assert [item.worker for submission in submissions for item in submission.contributions] == names
    assert value is None or sum(submission.hessian for submission in submissions).tolist() == [40.0] * 3
