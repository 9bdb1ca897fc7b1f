"""When a worker on a direct link returns to a relay that has recovered. No socket is used."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from detnewton.nodes.transport.frames import PathProbe, UpstreamStalled
from detnewton.nodes.transport.uplink import FALLBACK_RANK, Link, Uplink
from tests.network_faults.harness import build_assignment, build_request

SLOTS = ["first", "second"]


def build_assignments(epoch=1):
    return [replace(build_assignment(epoch), slot=slot, retrain_id=slot) for slot in SLOTS]


def build_requests(round_number, epoch=1):
    request = build_request(round_number, epoch=epoch)
    return [replace(request, slot=slot, tag=replace(request.tag, retrain_id=slot)) for slot in SLOTS]


@pytest.fixture
async def site():
    """Both slots are in round 1, and the restarted relay has not echoed a probe yet."""
    uplink = Uplink(listener := Mock())
    uplink.worker_name = "w"
    direct, relay = Link("replica", Mock(), rank=FALLBACK_RANK), Link("relay", Mock(), rank=0)
    for link in (direct, relay):
        uplink.add_link(link)
        uplink.handle_messages(link, [*build_assignments(), *build_requests(1)])
    assert uplink.active_link is direct
    return SimpleNamespace(uplink=uplink, listener=listener, direct=direct, relay=relay)


async def test_worker_that_returns_gets_no_earlier_round_from_its_relay(site):
    site.uplink.handle_messages(site.direct, build_requests(2))
    site.listener.handle_request.reset_mock()

    site.uplink.handle_messages(site.relay, [PathProbe("w")])
    assert site.uplink.active_link is site.relay and not site.direct.is_subscribed
    site.listener.handle_request.assert_not_called()

    site.uplink.handle_messages(site.relay, requests := build_requests(2))
    assert [call.args[0].tag for call in site.listener.handle_request.call_args_list] == [item.tag for item in requests]


async def test_relay_that_stalls_again_needs_another_probe(site):
    site.uplink.handle_messages(site.relay, [PathProbe("w"), UpstreamStalled()])
    site.uplink.handle_messages(site.direct, [*build_assignments(), *build_requests(2)])
    site.uplink.handle_messages(site.relay, build_requests(2))
    assert site.uplink.active_link is site.direct

    site.uplink.handle_messages(site.relay, [PathProbe("w")])
    assert site.uplink.active_link is site.relay


async def test_worker_does_not_return_to_a_relay_that_follows_the_previous_leader(site):
    site.uplink.handle_messages(site.direct, [*build_assignments(epoch=2), *build_requests(2, epoch=2)])
    site.uplink.handle_messages(site.relay, [PathProbe("w")])
    assert site.uplink.active_link is site.direct and site.direct.is_subscribed
