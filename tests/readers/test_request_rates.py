"""The adaptive request rate and the deadlines of retries, on a virtual clock."""

import heapq
import itertools
import random
from contextlib import suppress
from typing import NamedTuple
from unittest.mock import Mock

import pytest

from detnewton.readers.stores.request_rates import RequestRate
from detnewton.readers.stores.request_retries import AttemptTimeoutError, RequestSender, ThrottledError, TransientError
from tests.readers.buckets import VirtualClock

LATENCY_SECONDS = 0.03


class Outcome(NamedTuple):
    seconds: float
    refused_share: float


def simulate_workers(worker_count, request_count, limit, seed, thread_count=32, is_refused=lambda _now: False):
    """Each worker needs `request_count` answers from a store whose token bucket holds one second of `limit`."""
    generator, order, events = random.Random(seed), itertools.count(), []
    rates = [RequestRate(0.0, generator) for _ in range(worker_count)]
    waiting_counts, unstarted_counts = [thread_count] * worker_count, [request_count - thread_count] * worker_count
    sleeping_workers = set(range(worker_count))
    token_count, refill_time, sent_count, last_answer_time = limit, 0.0, 0, 0.0

    def add_event(time, kind, worker):
        heapq.heappush(events, (time, next(order), kind, worker))

    for worker in range(worker_count):
        add_event(generator.uniform(0, 0.05), "wake", worker)
    while events:
        now, _, kind, worker = heapq.heappop(events)
        if kind == "wake":
            sleeping_workers.remove(worker)
        elif kind == "answer":
            rates[worker].record_answer(now)
            last_answer_time = now
            waiting_counts[worker] += unstarted_counts[worker] > 0
            unstarted_counts[worker] -= 1
        else:
            rates[worker].record_throttling(now)
            waiting_counts[worker] += 1
        while waiting_counts[worker] and worker not in sleeping_workers:
            if wait_seconds := rates[worker].take_token(now):
                sleeping_workers.add(worker)
                add_event(now + min(wait_seconds, 0.05), "wake", worker)
                break
            token_count, refill_time = min(token_count + limit * (now - refill_time), limit), now
            is_answered = token_count >= 1 and not is_refused(now)
            token_count -= is_answered
            waiting_counts[worker] -= 1
            sent_count += 1
            add_event(
                now + LATENCY_SECONDS * generator.uniform(0.7, 1.3), "answer" if is_answered else "refusal", worker
            )
    return Outcome(last_answer_time, 1 - worker_count * request_count / sent_count)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("worker_count", "request_count", "limit"), [(100, 100, 700), (100, 80, 300), (100, 400, 5500), (1, 200, 7)]
)
def test_workers_that_share_a_limit_use_it_with_few_refusals(worker_count, request_count, limit, seed):
    outcome = simulate_workers(worker_count, request_count, limit, seed)
    assert outcome.seconds < 1.3 * worker_count * request_count / limit
    assert outcome.refused_share < 0.2


def test_store_without_a_limit_delays_only_the_first_requests():
    assert simulate_workers(1, 10_000, 10**6, 0).seconds < 10_000 / 32 * LATENCY_SECONDS + 0.7


def test_rate_recovers_after_an_outage():
    outcome = simulate_workers(1, 10_000, 10**6, 0, is_refused=lambda now: 1 < now < 11)
    assert outcome.seconds < 10_000 / 32 * LATENCY_SECONDS + 10 + 10
    assert outcome.refused_share < 0.02


def send_failing_request(error_type, failure_seconds, is_store_answering=False):
    """Return the time of the request's success, or the negated time of its failure."""
    clock = VirtualClock()
    sender = RequestSender(clock.get_time, clock.sleep)

    def make_attempt(_timeout_seconds):
        if is_store_answering:
            sender.record_progress()
        if clock.time < failure_seconds:
            raise error_type("cause")

    try:
        sender.send_request(make_attempt)
    except error_type:
        return -clock.time
    return clock.time


@pytest.mark.parametrize(
    ("error_type", "is_store_answering", "deadline_seconds"),
    [
        (TransientError, False, 16),
        (TransientError, True, 16),
        (AttemptTimeoutError, False, 16),
        (AttemptTimeoutError, True, 300),
        (ThrottledError, False, 60),
        (ThrottledError, True, 300),
    ],
)
def test_request_is_repeated_until_its_deadline(error_type, is_store_answering, deadline_seconds):
    outage_seconds = deadline_seconds - 3
    assert outage_seconds <= send_failing_request(error_type, outage_seconds, is_store_answering) < outage_seconds + 3
    assert deadline_seconds <= -send_failing_request(error_type, 10**6, is_store_answering) < deadline_seconds + 3


@pytest.mark.parametrize("error_type", [PermissionError, FileNotFoundError, ConnectionError])
def test_other_error_is_not_repeated(error_type):
    assert send_failing_request(error_type, 1) == 0


def test_store_counts_as_throttling_only_while_it_repeatedly_throttles_and_also_answers():
    clock = VirtualClock()
    sender = RequestSender(clock.get_time, clock.sleep)

    def send_request(refusal_count):
        with suppress(ThrottledError):
            sender.send_request(Mock(side_effect=[*[ThrottledError] * refusal_count, "content"]))
        return sender.is_throttled()

    assert [send_request(refusal_count) for refusal_count in (0, 1, 1, 0)] == [False, False, True, True]
    clock.sleep(20)
    assert not send_request(0)
    assert not send_request(1000)


def test_timeout_doubles_until_a_slow_response_arrives_and_is_remembered():
    clock, timeouts = VirtualClock(), []

    def make_attempt(timeout_seconds):
        timeouts.append(timeout_seconds)
        clock.sleep(min(timeout_seconds, 18))
        if timeout_seconds < 18:
            raise AttemptTimeoutError
        return "page"

    sender = RequestSender(clock.get_time, clock.sleep)
    for pause_seconds in 0, 200, 400:
        clock.sleep(pause_seconds)
        assert sender.send_request(make_attempt) == "page"
    assert timeouts == [5, 10, 20, 20, 5, 10, 20]
