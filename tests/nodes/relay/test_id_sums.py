"""A relay sums the supplements of an id round, and the leader admits those sums."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.formats.codec import decode_value, encode_value
from detnewton.id_optimizer.state import IdLayout
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.task import IdTask
from detnewton.nodes.relay.aggregation import RoundAggregator
from detnewton.nodes.relay.site_sum import AnswerGroup, SiteSum, WorkerAnswer, combine_answers
from detnewton.numerics.ids.sparse_vectors import SparseSum
from detnewton.optimizer.task import RoundTask
from detnewton.training.retrain.collector import Collector
from detnewton.training.retrain.messages import Part, RejectionReason
from tests.network_faults.harness import build_contribution, build_request

LAYOUT = IdLayout(
    vocabulary_digest="",
    field_sizes=[3],
    heads=[],
    head_mean_squares=np.zeros(0),
    nodes=[],
    regressions=[],
    weight_sum=1.0,
    max_row_length=1,
    mean_square_sum=1.0,
)
ID_TASK = IdTask(dense=decode_value(build_request().task, RoundTask), field_count=1, layout=LAYOUT)
REQUEST = replace(build_request(), id_task=encode_value(ID_TASK))


def build_answer(worker, part_number, split_index, is_speculative=False):
    contribution = replace(build_contribution(worker, part_number), is_supplement=part_number > 1)
    id_sums = IdSums(gradients=[SparseSum.from_array(np.ones(3))])
    return WorkerAnswer(contribution, None, "east", Part([split_index], is_speculative), id_sums)


def create_aggregator(answers):
    aggregator = RoundAggregator(REQUEST, now=0)
    for answer in answers:
        aggregator.set_awaited(answer.contribution.worker, "east", True)
    for answer in answers:
        assert aggregator.add_answer(answer, now=0) is None
    return aggregator


def take_split_indices(aggregator):
    return [[answer.part.splits[0] for answer in group.answers] for group in aggregator.take_due_groups(now=100)]


def test_supplements_enter_the_sum_unless_they_are_speculative():
    answers = [build_answer("a", 1, 0), build_answer("a", 2, 1), build_answer("b", 1, 2), build_answer("b", 2, 3, True)]
    assert take_split_indices(create_aggregator(answers)) == [[0, 1, 2], [3]]


def test_answers_accumulate_while_a_sum_is_sent():
    aggregator = create_aggregator([build_answer("a", 2, 0)])
    aggregator.set_awaited("c", "east", True)
    aggregator.is_sending_id_sums = True
    aggregator.add_answer(build_answer("b", 2, 1), now=1)
    assert aggregator.get_flush_time() == math.inf and take_split_indices(aggregator) == []
    aggregator.is_sending_id_sums = False
    assert take_split_indices(aggregator) == [[0, 1]]


def test_sum_waits_for_a_part_that_is_on_its_way():
    aggregator = create_aggregator([build_answer("a", 1, 0)])
    aggregator.is_receiving_id_sums = True
    assert take_split_indices(aggregator) == []
    aggregator.add_answer(build_answer("b", 1, 1), now=99)
    aggregator.is_receiving_id_sums = False
    assert take_split_indices(aggregator) == [[0, 1]]


def test_last_awaited_answer_does_not_wait_for_the_sum_that_is_being_sent():
    aggregator = create_aggregator([build_answer("a", 1, 0)])
    aggregator.is_sending_id_sums = True
    assert take_split_indices(aggregator) == [[0]]


def test_answer_is_added_at_once_and_not_kept_in_its_batch():
    aggregator = create_aggregator([build_answer("a", 1, 0), build_answer("b", 1, 1)])
    for site_sum, answer in aggregator.take_additions():
        site_sum.add_answer(answer)
    [group] = aggregator.take_due_groups(now=100)
    assert [answer.id_sums for answer in group.answers] == [None, None]
    assert combine_answers(REQUEST.tag, group).id_sums.gradients[0].decode_array().tolist() == [2, 2, 2]


@pytest.mark.parametrize(("worker", "split_index"), [("b", 0), ("a", 1)], ids=["same_split", "second_step"])
def test_parts_that_exclude_each_other_enter_no_common_sum(worker, split_index):
    second = build_answer(worker, 0, split_index)
    assert take_split_indices(create_aggregator([build_answer("a", 1, 0), second])) == [[0], [split_index]]


@pytest.mark.parametrize(
    ("split_index", "is_speculative", "expected_reason"),
    [(1, False, None), (0, False, RejectionReason.OVERLAPPING_SUM), (1, True, RejectionReason.OVERLAPPING_SUM)],
)
def test_leader_admits_a_summed_supplement_of_other_splits(split_index, is_speculative, expected_reason):
    collector = Collector(REQUEST, None, split_count=2)
    answers, site_sum = [build_answer("a", 1, 0), build_answer("a", 2, split_index, is_speculative)], SiteSum()
    for answer in answers:
        site_sum.add_answer(answer)
    submission = combine_answers(REQUEST.tag, AnswerGroup(answers, site_sum))
    assert collector.add_submission(submission, lambda _worker, _part: ("east", 1.0)) == [expected_reason] * 2
    assert collector.is_covered.tolist() == [expected_reason is None] * 2
