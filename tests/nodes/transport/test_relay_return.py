"""When a worker whose direct link is always busy returns to a relay that has recovered. No socket is used."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.frames import PathProbe, UpstreamStalled, VectorBlob, VectorsMissing
from detnewton.nodes.transport.uplink import Link, Uplink
from testing.known_issues import check_expectation, expect_known_issue
from tests.network_faults.harness import build_assignment, build_request

SLOTS = ["first", "second"]


def build_slot_assignment(slot, epoch=1):
    return replace(build_assignment(epoch), slot=slot, retrain_id=slot)


def build_slot_request(slot, round_number, epoch=1, **fields):
    request = build_request(round_number, epoch=epoch)
    return replace(request, slot=slot, tag=replace(request.tag, retrain_id=slot), **fields)


@pytest.fixture
async def site():
    """Both slots are in round 1, and the restarted relay has echoed a probe."""
    uplink = Uplink(listener := Mock())
    uplink.worker_name = "w"
    direct = Link("replica", Mock(has_active_transfer=True), rank=2)
    relay = Link("relay", Mock(has_active_transfer=False), rank=0)
    for link in (direct, relay):
        uplink.add_link(link)
        uplink.handle_messages(link, [build_slot_assignment(slot) for slot in SLOTS])
        uplink.handle_messages(link, [build_slot_request(slot, 1) for slot in SLOTS])
    uplink.handle_messages(relay, [PathProbe("w")])
    return SimpleNamespace(uplink=uplink, listener=listener, direct=direct, relay=relay)


async def test_worker_returns_before_it_fetches_the_vectors_of_the_next_round(site):
    assert site.uplink.active_link is site.direct
    site.uplink.handle_messages(site.direct, [build_slot_request("first", 2)])
    site.listener.handle_request.reset_mock()

    request = build_slot_request("second", 2, vectors={"digest": b""})
    site.uplink.handle_messages(site.direct, [request])
    assert site.uplink.active_link is site.relay
    site.listener.handle_request.assert_not_called()  # The relay still has round 1.

    site.uplink.handle_messages(site.relay, [request])
    fetch_message = encode_value(VectorsMissing(["digest"]))
    for link, expected_count in [(site.direct, 0), (site.relay, 1)]:
        assert [call.args[0] for call in link.channel.send.call_args_list].count(fetch_message) == expected_count
    site.uplink.handle_messages(site.relay, [VectorBlob("digest", b"vector")])
    [call] = site.listener.handle_request.call_args_list
    assert (call.args[0].tag, call.args[0].vectors) == (request.tag, {"digest": b"vector"})


async def test_rounds_of_one_slot_do_not_interrupt_the_round_of_another(site):
    for round_number in range(2, 6):
        site.uplink.handle_messages(site.direct, [build_slot_request("first", round_number)])
        site.uplink.handle_messages(site.relay, [PathProbe("w")])
        assert site.uplink.active_link is site.direct

    site.uplink.handle_messages(site.direct, [build_slot_request("second", 2)])
    assert site.uplink.active_link is site.relay


async def test_relay_that_stalls_again_needs_another_probe(site):
    site.uplink.handle_messages(site.relay, [UpstreamStalled()])
    site.uplink.handle_messages(site.direct, [build_slot_request(slot, 2) for slot in SLOTS])
    assert site.uplink.active_link is site.direct

    site.uplink.handle_messages(site.relay, [PathProbe("w")])
    site.uplink.handle_messages(site.direct, [build_slot_request(slot, 3) for slot in SLOTS])
    assert site.uplink.active_link is site.relay


async def test_worker_does_not_return_to_a_relay_that_follows_the_previous_leader(site):
    site.uplink.handle_messages(site.direct, [build_slot_assignment(slot, epoch=2) for slot in SLOTS])
    site.uplink.handle_messages(site.direct, [build_slot_request(slot, 2, epoch=2) for slot in SLOTS])
    assert site.uplink.active_link is site.direct and site.direct.is_subscribed


@expect_known_issue("whole assignments are compared, and a relay of release 0.5.0 drops their newer fields")
async def test_worker_returns_to_a_relay_that_drops_newer_fields(site):
    assignments = [replace(build_slot_assignment(slot), searched_names=["ad"]) for slot in SLOTS]
    site.uplink.handle_messages(site.direct, assignments)
    site.uplink.handle_messages(site.direct, [build_slot_request(slot, 2) for slot in SLOTS])
    check_expectation(site.uplink.active_link is site.relay, site.uplink.active_link.url)
