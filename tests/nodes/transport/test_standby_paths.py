"""A stalled path is replaced by a standby path, without a disconnection or a cleared assignment."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest
from detnewton.training.retrain.messages import Acknowledgement, Rejection, RejectionReason, Submission
from detnewton.training.scheduler.messages import Inventory
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy

BLOB = bytes(300_000)
TOPOLOGIES = {
    "direct": (0, True, "worker_connection"),
    "two_relays-worker_connection": (2, False, "worker_connection"),
    "two_relays-frozen_relay": (2, True, "relay"),
    "two_relays-relay_connection": (2, True, "relay_connection"),
    "fallback-worker_connection": (1, True, "worker_connection"),
    "fallback-frozen_relay": (1, True, "relay"),
    "one_relay-worker_connection": (1, False, "worker_connection"),
    "one_relay-relay_connection": (1, False, "relay_connection"),
}


@pytest.fixture(params=TOPOLOGIES)
async def site(network, request):
    """One worker whose standby paths are open, and `stall_path`, which stalls its preferred path."""
    relay_count, has_fallback, stalled_component = TOPOLOGIES[request.param]
    replica = await network.start_replica()
    upstream = downstream = await network.enter_async_context(TcpProxy(replica.url))
    if relay_count:
        downstream = await network.enter_async_context(TcpProxy(network.start_relay("first", [upstream.url])[0]))
        relay_urls = [downstream.url, *(network.start_relay("second", [replica.url])[0] for _ in range(1, relay_count))]
        worker = network.start_scripted_worker("w", [replica.url] * has_fallback, relay_urls)
    else:
        worker = network.start_scripted_worker("w", [upstream.url])
    await wait_until_async(lambda: len(worker.uplink.links) == upstream.count_connections() == 2)

    def stall_path():
        if stalled_component == "relay":
            upstream.stall_traffic()
            downstream.stall_traffic()
        else:
            (upstream if stalled_component == "relay_connection" else downstream).stall_oldest_connection()

    return SimpleNamespace(replica=replica, worker=worker, stall_path=stall_path, proxies=[upstream, downstream])


async def test_lost_request_arrives_over_the_standby_path_and_the_worker_returns(site):
    hub, worker = site.replica.hub, site.worker
    hub.set_assignment(build_assignment())
    hub.set_request(request := build_request(1, reference_blob=BLOB), BLOB)
    await worker.wait_for_request(request)
    deliveries, handle_request = [], worker.handle_request

    def record_request(request, blob, slot):
        deliveries.append((request.tag.round_number, worker.allocation))
        handle_request(request, blob, slot)

    worker.handle_request = record_request
    site.stall_path()
    hub.send_allocation(allocation := build_allocation("w", [0]))
    hub.set_request(request := build_request(2, reference_blob=BLOB), BLOB)
    await worker.wait_for_request(request)
    worker.submit()
    await wait_until_async(lambda: site.replica.get_messages(Submission))
    assert worker.opened_link_count == 2

    for proxy in site.proxies:
        proxy.restore_traffic()
    await wait_until_async(lambda: [link.rank for link in worker.uplink.links if link.is_subscribed] == [0])
    await worker.wait_for_request(request)
    assert all(delivered == allocation for round_number, delivered in deliveries if round_number == 2)
    assert deliveries == sorted(deliveries, key=lambda delivery: delivery[0])
    assert None not in worker.assignments
    assert site.replica.events == [("connect", "w")]
    assert hub.get_byte_counts()[0] // len(BLOB) <= 2


async def test_assignment_arrives_after_a_stall_between_retrains(site):
    site.stall_path()
    site.replica.hub.set_assignment(build_assignment())

    await wait_until_async(lambda: site.replica.get_messages(Inventory))
    assert site.worker.opened_link_count == 2


@pytest.mark.parametrize("site", ["direct", "two_relays-frozen_relay", "fallback-frozen_relay"], indirect=True)
async def test_repeat_and_its_replies_use_the_standby_path(site, monkeypatch):
    monkeypatch.setattr("detnewton.nodes.transport.channel._STALL_INTERVAL_COUNT", 10**6)
    hub, worker = site.replica.hub, site.worker
    hub.set_assignment(build_assignment())
    hub.set_request(request := build_request())
    await worker.wait_for_request(request)
    await wait_until_async(lambda: all(link.epoch for link in worker.uplink.links))
    assert max(worker.uplink.links, key=lambda link: link.rank).channel.received_byte_count < 100
    site.stall_path()

    worker.submit(is_repeat=True)
    await wait_until_async(lambda: site.replica.get_messages(Submission))
    acknowledgements = [Acknowledgement(worker="w", tag=request.tag, part_number=number) for number in range(500)]
    for acknowledgement in acknowledgements:
        hub.send_acknowledgement(acknowledgement)
    hub.send_rejection(rejection := Rejection(reason=RejectionReason.ROUND_CLOSED, worker="w", tag=request.tag))

    assert await wait_until_async(lambda: worker.rejections) == [rejection]
    assert worker.acknowledgements == acknowledgements


async def test_references_of_alternating_models_arrive_once_before_their_retrains(network):
    replica = await network.start_replica()
    relay_url, _ = network.start_relay("relay", [replica.url])
    blobs = [BLOB + b"a", BLOB + b"b"]
    replica.hub.set_reference(compute_digest(blobs[0]), blobs[0])
    worker = network.start_scripted_worker("w", [], [relay_url])
    await wait_until_async(lambda: worker.uplink.references)
    replica.hub.set_reference(compute_digest(blobs[1]), blobs[1])
    await wait_until_async(lambda: len(worker.uplink.references) == 2)

    for round_number, blob in enumerate(blobs * 2):
        replica.hub.set_assignment(build_assignment())
        replica.hub.set_request(request := build_request(round_number, reference_blob=blob), blob)
        await worker.wait_for_request(request)
        assert worker.reference_blob == blob
    assert replica.hub.get_byte_counts()[0] // len(BLOB) == 2
    assert sum(link.channel.received_byte_count for link in worker.uplink.links) // len(BLOB) == 2


@pytest.mark.parametrize("site", ["fallback-worker_connection"], indirect=True)
async def test_suspicion_factor_delays_the_change_of_path(site):
    hub, worker = site.replica.hub, site.worker
    hub.set_assignment(replace(build_assignment(), suspicion_factor=100))
    hub.set_request(request := build_request())
    await worker.wait_for_request(request)
    site.stall_path()
    hub.set_request(build_request(2))
    worker.submit()

    await asyncio.sleep(1.5)
    assert [link.rank for link in worker.uplink.links if link.is_subscribed] == [0]
