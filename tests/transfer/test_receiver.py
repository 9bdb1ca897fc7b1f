"""The receiver's budget and its judgement of transfers, on a virtual clock."""

import random

import pytest

from detnewton.transfer.payloads import Payload, PayloadId
from detnewton.transfer.receiver import BudgetGroup, PayloadReceiver, Pull, PullState

STEP_SECONDS = 0.25


class ScriptedPeer:
    def __init__(self, bytes_per_second):
        self.bytes_per_second = bytes_per_second
        self.is_open = True
        self.is_requested = False
        self.arrived_byte_count = self.contact_count = self.request_count = self.reset_count = 0

    def request_chunks(self, _pull):
        assert not self.is_requested, "chunks were requested twice"
        self.is_requested = True
        self.request_count += 1

    def end_pull(self, _pull):
        self.is_requested = False

    def reset_connections(self):
        self.reset_count += 1


class Simulation:
    def __init__(self, byte_limit):
        self.receiver, self.now, self.pulls = PayloadReceiver(byte_limit), 0.0, []

    def add_pull(self, byte_count, bytes_per_second, site="east"):
        payload = Payload(PayloadId("0" * 32, byte_count))
        self.pulls.append(Pull(payload, ScriptedPeer(bytes_per_second), BudgetGroup(site, 0), str(len(self.pulls))))
        self.receiver.add_pull(self.pulls[-1], self.now)
        return self.pulls[-1]

    def advance_clock(self, seconds, consumes=True):
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            for pull in [pull for pull in self.pulls if pull.peer.is_requested]:
                pull.peer.arrived_byte_count += round(pull.peer.bytes_per_second * STEP_SECONDS)
                if pull.peer.arrived_byte_count >= pull.payload.id.byte_count:
                    self.receiver.complete_pull(pull, self.now)
                    if consumes:
                        self.receiver.remove_pull(pull, self.now)
            self.receiver.check_pulls(self.now)


@pytest.mark.parametrize("seed", range(10))
def test_every_payload_is_requested_once_within_the_budget_and_a_queue_stalls_none(seed):
    generator, simulation, sizes = random.Random(seed), Simulation(1000), {"a": 50, "b": 400, "c": 3000}
    for _ in range(200):
        site = generator.choice("abc")
        simulation.add_pull(sizes[site], generator.uniform(200, 400), site)
        simulation.advance_clock(generator.choice([0, 0, 0.25, 2]))
        admitted = [pull for pull in simulation.pulls if pull.has_credit]
        assert simulation.receiver.reserved_byte_count == sum(pull.payload.id.byte_count for pull in admitted)
        assert simulation.receiver.reserved_byte_count <= 1000 + sum(sizes.values())
        waiting_sites = {pull.group.site for pull in simulation.pulls if pull.state is PullState.WAITING}
        assert waiting_sites <= {pull.group.site for pull in admitted}
        assert not any(pull.state is PullState.STALLED for pull in simulation.pulls)
    while simulation.receiver.has_incomplete_pulls:
        simulation.advance_clock(1)
    assert {(pull.state, pull.peer.request_count) for pull in simulation.pulls} == {(PullState.COMPLETE, 1)}
    assert simulation.receiver.reserved_byte_count == 0


def test_budget_is_returned_by_the_consumer_and_not_on_arrival():
    simulation = Simulation(100)
    first, second = simulation.add_pull(100, 400), simulation.add_pull(100, 400)
    simulation.advance_clock(600, consumes=False)
    assert (first.state, second.state) == (PullState.COMPLETE, PullState.WAITING)
    simulation.receiver.remove_pull(first, simulation.now)
    assert second.state is PullState.RECEIVING


def test_sites_take_turns():
    simulation = Simulation(400)
    blocker = simulation.add_pull(400, 0, "other")
    pulls = [simulation.add_pull(100, 0, site) for site in "aaaabb"]
    simulation.receiver.remove_pull(blocker, 0.0)
    assert [pull.has_credit for pull in pulls] == [True, True, False, False, True, True]


@pytest.mark.parametrize(("receiving_seconds", "timeout_seconds"), [(0, 3), (0.5, 1.5), (4, 5), (100, 10)])
def test_timeout_grows_with_the_time_that_the_transfer_has_taken(receiving_seconds, timeout_seconds):
    simulation = Simulation(10**6)
    pull = simulation.add_pull(10**6, 100)
    simulation.advance_clock(receiving_seconds)
    pull.peer.bytes_per_second = 0
    simulation.advance_clock(timeout_seconds - STEP_SECONDS)
    assert (pull.state, pull.peer.reset_count) == (PullState.RECEIVING, 0)
    simulation.advance_clock(STEP_SECONDS)
    assert (pull.state, pull.peer.reset_count) == (PullState.STALLED, 1)
    pull.peer.bytes_per_second = 100
    simulation.advance_clock(STEP_SECONDS)
    assert pull.state is PullState.RECEIVING


@pytest.mark.parametrize(("is_running", "reset_count"), [(True, 1), (False, 0)])
def test_connections_are_replaced_before_the_timeout_only_if_the_sender_runs(is_running, reset_count):
    simulation = Simulation(10**6)
    pull = simulation.add_pull(10**6, 100)
    simulation.advance_clock(20)
    pull.peer.bytes_per_second = 0
    for _ in range(8):
        pull.peer.contact_count += is_running
        simulation.advance_clock(STEP_SECONDS)
    assert (pull.state, pull.peer.reset_count) == (PullState.RECEIVING, reset_count)


def test_stalled_payload_yields_its_memory_and_stays_stalled_until_bytes_arrive():
    simulation = Simulation(100)
    stalled, waiting = simulation.add_pull(100, 0), simulation.add_pull(100, 100)
    simulation.advance_clock(3)
    assert (stalled.has_credit, waiting.state) == (False, PullState.RECEIVING)
    simulation.advance_clock(2)
    assert (stalled.has_credit, stalled.state, waiting.state) == (True, PullState.STALLED, PullState.COMPLETE)


@pytest.mark.parametrize(
    ("rates", "sites", "expected"),
    [
        ([100, 1000, 1000], "aaa", [True, False, False]),
        ([200, 1000, 1000], "aaa", [False] * 3),
        ([4, 4, 4], "aaa", [False] * 3),
        ([4, 1000, 1000], "abb", [False] * 3),
        ([100, 10**7], "aa", [True, False]),
    ],
    ids=["one_slow", "within_the_factor", "slow_link", "slow_site", "other_has_completed"],
)
def test_transfer_is_slow_only_beside_the_others_of_its_site(rates, sites, expected):
    simulation = Simulation(10**7)
    pulls = [simulation.add_pull(10**6, rate, site) for rate, site in zip(rates, sites, strict=True)]
    simulation.advance_clock(5)
    assert [pull.state is PullState.STALLED for pull in pulls] == expected
    assert not any(pull.peer.reset_count for pull in pulls)


@pytest.mark.parametrize(("grace_seconds", "is_slow"), [(1, True), (7, False)])
def test_transfer_that_will_end_sooner_than_a_repetition_is_not_slow(grace_seconds, is_slow):
    simulation = Simulation(10**9)
    pull, _ = simulation.add_pull(2**22, 2**17), simulation.add_pull(2**22, 2**24)  # It takes 32 s.
    pull.grace_seconds = grace_seconds
    simulation.advance_clock(5)
    assert pull.is_slow == is_slow


def test_payload_of_a_closed_peer_is_stalled_and_resumes_with_another_peer():
    simulation = Simulation(10**6)
    pull = simulation.add_pull(10**6, 100)
    pull.peer.is_open = False
    simulation.advance_clock(STEP_SECONDS)
    assert pull.state is PullState.STALLED
    simulation.receiver.move_pull(pull, ScriptedPeer(100), simulation.now)
    simulation.advance_clock(STEP_SECONDS)
    assert pull.state is PullState.RECEIVING
