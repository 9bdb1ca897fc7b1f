"""P5 for id models: a step does not depend on the order in which parts arrive, or on the relays that sum them."""

import dataclasses
import math
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.formats.codec import decode_value, encode_value
from detnewton.id_optimizer.sums import SumRemainders, add_id_sums
from detnewton.id_optimizer.task import build_id_task
from detnewton.id_optimizer.update import apply_id_round
from detnewton.id_optimizer.worker_step import IdWorkerStep
from detnewton.nodes.relay.site_sum import AnswerGroup, SiteSum, WorkerAnswer, combine_answers
from detnewton.numerics.ids.sparse_vectors import SparseSum, add_partial_sum, add_sparse_sums
from detnewton.optimizer.responses import RoundInputs
from detnewton.training.retrain.collector import Collector
from detnewton.training.retrain.messages import Part, Submission
from testing.id_problems import build_parts, create_problem_state, generate_problem
from testing.known_issues import check_expectation, expect_known_issue
from tests.faults.harness.decoding import decode_plain
from tests.faults.harness.id_recomputation import decode_sparse
from tests.network_faults.harness import build_request

WORKER_COUNT, RELAY_COUNT, ROW_COUNT = 12, 4, 6000
PROBLEM = dataclasses.replace(generate_problem(ROW_COUNT), decays=[1.0] * WORKER_COUNT)


def compute_answers(state, vectors, parts):
    answers = []
    for index, part in enumerate(parts):
        step = IdWorkerStep(f"worker-{index:02}", "site", 1)
        contribution, sums = step.evaluate(build_id_task(state), vectors, 0, ROW_COUNT // WORKER_COUNT, part)
        answers.append(WorkerAnswer(contribution, None, "site", Part([index]), sums))
    return answers


def collect_answers(state, answers, seed):
    """Return the leader's inputs and total. `seed` chooses the relays' groups and their order of arrival."""
    request = replace(build_request(), id_task=encode_value(build_id_task(state)))
    collector, generator = Collector(request, None, WORKER_COUNT), np.random.default_rng(seed)
    bounds = np.sort(generator.choice(np.arange(1, WORKER_COUNT), RELAY_COUNT - 1, replace=False))
    for group in np.split(generator.permutation(WORKER_COUNT), bounds):
        site_sum = SiteSum()
        for index in group:
            site_sum.add_answer(answers[index])
        message = encode_value(combine_answers(request.tag, AnswerGroup([answers[i] for i in group], site_sum)))
        assert not any(collector.add_submission(decode_value(message, Submission), lambda *_: ("site", 1.0)))
    responses, _ = collector.select_parts()
    return RoundInputs(responses, {}, [], {}, ROW_COUNT, float(ROW_COUNT)), collector.add_up_id_sums()


def decode_point(state, vectors):
    ids = np.frombuffer(vectors[state.point.ids_digest], np.float32).astype(np.float64)
    ids[state.layout.heads] += state.point.head_remainders
    return np.append(state.point.dense, ids)


def run_retrain(seed):
    """Return each round's parent state, vectors and answers, and the resulting point."""
    (state, vectors), parts, rounds = create_problem_state(PROBLEM), build_parts(PROBLEM, WORKER_COUNT), []
    while True:
        answers = compute_answers(state, vectors, parts)
        update = apply_id_round(state, vectors, *collect_answers(state, answers, seed))
        rounds.append((state, vectors, answers, decode_point(update.state, vectors | update.vectors)))
        state, vectors = update.state, vectors | update.vectors
        assert update.dense.failure is None
        if update.dense.gap_bound is not None:
            return rounds


@pytest.fixture(scope="module")
def rounds():
    return run_retrain(seed=0)


@pytest.fixture(params=[False, True], ids=["one addition", "an addition for each arrival"])
def pending_byte_limit(request, monkeypatch):
    if request.param:
        monkeypatch.setattr("detnewton.id_optimizer.sums._MAX_PENDING_BYTES", 0)


@pytest.mark.usefixtures("pending_byte_limit")
@pytest.mark.parametrize("seed", [1, 2])
def test_step_is_independent_of_order_and_grouping(rounds, seed):
    for (*_, origin), (state, vectors, answers, expected) in pairwise(rounds):
        update = apply_id_round(state, vectors, *collect_answers(state, answers, seed))
        actual = decode_point(update.state, vectors | update.vectors)
        assert np.linalg.norm(actual - expected) <= 1e-9 * np.linalg.norm(expected - origin)


@pytest.mark.usefixtures("pending_byte_limit")
def test_total_is_the_exact_sum_rounded_once(rounds):
    state, _, answers, _ = rounds[1]
    total = decode_plain(encode_value(collect_answers(state, answers, seed=1)[1]))
    parts = [decode_plain(encode_value(answer.id_sums)) for answer in answers]
    assert "remainders" not in total
    for name in "gradients", "curvatures", "regression_sums":
        expected = list(map(math.fsum, zip(*(decode_sparse(part[name]) for part in parts), strict=True)))
        assert expected and np.array_equal(decode_sparse(total[name]), np.float32(expected))
    for name in "head_gradient", "coarse_hessian":
        assert list(total[name]) == list(map(math.fsum, zip(*(part[name] for part in parts), strict=True)))


def test_error_bounds_the_rounding_of_partial_sums(rounds):
    parts = [answer.id_sums for answer in rounds[1][2]]
    groups = [add_id_sums(parts[index::RELAY_COUNT], is_partial=True) for index in range(RELAY_COUNT)]
    for field, total in enumerate(add_id_sums(groups).gradients):
        terms = [part.gradients[field] for part in parts]
        distance = np.linalg.norm(total.decode_array() - sum(term.decode_array() for term in terms))
        assert distance + math.fsum(term.error for term in terms) <= total.error * (1 + 1e-9)


@pytest.mark.parametrize("scale", [1e-44, 1e-38, 1.0, 1e30])
@pytest.mark.parametrize("spread", [1, 20])
def test_partial_sum_with_its_remainder_is_exact(scale, spread):
    generator = np.random.default_rng(0)
    terms = scale * generator.choice([-1, 0, 1], (13, 10_000)) * np.exp2(generator.uniform(0, spread, (13, 10_000)))
    parts, restored = [(SparseSum.from_array(term), None) for term in terms], np.zeros(10_000)
    rounded, remainder = add_sparse_sums(parts, keeps_remainder=True)
    add_partial_sum((rounded, remainder), restored)
    assert restored.tolist() == list(map(math.fsum, np.float32(terms).T.tolist()))
    assert spread > 1 or len(remainder.residual.values) < 0.01 * len(rounded.values)


def test_single_partial_sum_is_recorded_without_remainders(rounds):
    partial_sum = add_id_sums([answer.id_sums for answer in rounds[1][2]], is_partial=True)
    assert partial_sum.remainders and "remainders" not in decode_plain(encode_value(add_id_sums([partial_sum])))


def test_remainders_of_another_shape_are_malformed(rounds):
    state, _, answers, _ = rounds[1]
    task, sums = build_id_task(state), add_id_sums([answer.id_sums for answer in answers], is_partial=True)
    sparse, dense = sums.remainders.sparse, sums.remainders.dense
    assert sums.is_well_formed(task)
    for remainders in (
        SumRemainders(sparse[1:], dense),
        SumRemainders([sparse[1], sparse[0], *sparse[2:]], dense),
        SumRemainders([replace(sparse[0], codes=sparse[0].codes[1:]), *sparse[1:]], dense),
        SumRemainders(sparse, dense[:-1]),
        SumRemainders(sparse, [dense[0][1:], *dense[1:]]),
        SumRemainders(sparse, [dense[0] * np.nan, *dense[1:]]),
    ):
        assert not replace(sums, remainders=remainders).is_well_formed(task)


@expect_known_issue("the majority votes that shape the preconditioner depend on their order")
def test_steps_of_a_whole_retrain_are_independent_of_order_and_grouping(rounds):
    points = [(expected, actual) for (*_, expected), (*_, actual) in zip(rounds, run_retrain(seed=1), strict=False)]
    for (origin, _), (expected, actual) in pairwise(points):
        distance = np.linalg.norm(actual - expected)
        check_expectation(distance <= 1e-9 * np.linalg.norm(expected - origin), distance)
