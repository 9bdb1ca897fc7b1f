"""Uploads that take longer than the stall timeout, on links that lose nothing."""

import asyncio
import random
import time

import pytest
from msgspec.structs import replace

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport import channel, hub, negotiation
from detnewton.nodes.transport.frames import AssignmentCleared
from detnewton.training.retrain.messages import Submission
from detnewton.training.scheduler.messages import Inventory
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy
from tests.nodes.transport.upload_paths import build_hessian

TOPOLOGIES = ["direct", "behind_relay", "before_relay"]


async def start_upload_path(network, topology, bytes_per_second, dimension):
    """Return the replica, the worker, and the proxy of the one throttled link. The worker has the request."""
    replica = await network.start_replica()
    target_url = network.start_relay("relay", [replica.url])[0] if topology == "before_relay" else replica.url
    proxy = await network.enter_async_context(TcpProxy(target_url, bytes_per_second))
    if topology == "direct":
        worker = network.start_scripted_worker("w", [proxy.url])
    else:
        relay_url = proxy.url if topology == "before_relay" else network.start_relay("relay", [proxy.url])[0]
        worker = network.start_scripted_worker("w", [], [relay_url])
    await wait_until_async(lambda: len(worker.uplink.links) == 2 and proxy.count_connections() == 2)
    replica.hub.set_assignment(build_assignment())
    await wait_until_async(lambda: replica.get_messages(Inventory))
    replica.hub.send_allocation(build_allocation("w", [0]))
    replica.hub.set_request(request := build_request(dimension=dimension, is_pooled=True))
    await worker.wait_for_request(request)
    return replica, worker, proxy


@pytest.mark.parametrize("topology", TOPOLOGIES)
@pytest.mark.parametrize("seed", range(3))
async def test_slow_upload_crosses_once_and_counts_as_contact(network, topology, seed):
    generator = random.Random(seed)
    dimension = generator.randint(200, 320)
    hessian = build_hessian(dimension)
    replica, worker, _ = await start_upload_path(network, topology, hessian.nbytes / generator.uniform(3, 4), dimension)
    contacts, assignment_count = [], len(worker.assignments)
    replica.hub.on_transfer = contacts.extend

    worker.submit(hessian)
    for _ in range(2):
        await asyncio.sleep(1.2)
        worker.submit(hessian, is_repeat=True)
    await wait_until_async(lambda: replica.get_messages(Submission))
    await asyncio.sleep(1)

    assert len(worker.assignments) == assignment_count
    assert not any(link.channel.is_writing for link in worker.uplink.links)
    assert set(contacts) == {"w"} and len(contacts) >= 4
    contacts.clear()
    await asyncio.sleep(0.6)
    assert contacts == [] and len(replica.get_messages(Submission)) == 1


@pytest.mark.parametrize("dimension", [170, 1100], ids=["single_frame", "long_chunks"])
async def test_frame_that_takes_longer_than_the_stall_timeout_changes_no_path(network, dimension):
    _, worker, _ = await start_upload_path(network, "direct", 45_000, dimension)
    worker.submit(build_hessian(dimension))
    await asyncio.sleep(3)
    assert len(worker.assignments) == 1


async def test_first_record_of_a_long_frame_gets_a_receipt_without_a_timer(network, monkeypatch):
    monkeypatch.setattr(channel.MessageChannel, "_check_liveness", lambda _self: None)
    _, worker, _ = await start_upload_path(network, "direct", 45_000, 170)
    await asyncio.sleep(1)  # The receipt timers of the setup end.
    monkeypatch.setattr(channel, "_RECEIPT_INTERVAL_SECONDS", 3600)
    receipts = []
    monkeypatch.setattr(worker.uplink.active_link.channel, "_handle_receipt", receipts.append)

    worker.submit(build_hessian(170))

    await wait_until_async(lambda: receipts)


async def test_pause_shorter_than_the_upload_so_far_changes_no_path(network):
    replica, worker, proxy = await start_upload_path(network, "direct", 100_000, 340)
    worker.submit(build_hessian(340))
    await asyncio.sleep(3)
    proxy.stall_oldest_connection()
    await asyncio.sleep(2)
    proxy.restore_traffic()
    await wait_until_async(lambda: replica.get_messages(Submission))
    assert len(worker.assignments) == 1


@pytest.mark.parametrize("cause", ["new_path", "new_request", "end_of_retrain"])
@pytest.mark.parametrize(("version", "expected_count"), [(10, 0), (9, 1)])
async def test_abandoned_upload_is_cancelled_if_the_hub_supports_it(
    network, monkeypatch, cause, version, expected_count
):
    monkeypatch.setattr(negotiation, "PROTOCOL_VERSION", version)
    replica, worker, proxy = await start_upload_path(network, "direct", None, 3000)
    link = worker.uplink.active_link
    proxy.stall_oldest_connection()
    worker.submit(build_hessian(3000))
    await wait_until_async(lambda: link.channel.sent_byte_count > 10**6)
    if cause == "new_path":
        await wait_until_async(lambda: worker.uplink.active_link is not link)
    elif cause == "new_request":
        worker.uplink.handle_messages(link, [build_request(2)])
    else:
        worker.uplink.handle_messages(link, [AssignmentCleared()])
    link.channel.send(encode_value(replace(replica.get_messages(Inventory)[0], error="follows the upload")))

    proxy.restore_traffic()
    await wait_until_async(lambda: any(item.error for item in replica.get_messages(Inventory)))
    assert len(replica.get_messages(Submission)) == expected_count
    await wait_until_async(lambda: link.channel._confirmed_byte_count == link.channel.sent_byte_count)


async def test_hub_receives_no_more_than_its_budget_at_one_time(network, monkeypatch):
    hessian = build_hessian(250)
    monkeypatch.setattr(hub, "MAX_RECEIVING_BYTES", round(1.5 * hessian.nbytes), raising=False)
    replica = await network.start_replica()
    proxy = await network.enter_async_context(TcpProxy(replica.url, hessian.nbytes / 3))
    slow, fast = (
        network.start_scripted_worker("slow", [proxy.url]),
        network.start_scripted_worker("fast", [replica.url]),
    )
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(request := build_request(dimension=250, is_pooled=True))
    await wait_until_async(lambda: all(item.request and len(item.uplink.links) == 2 for item in (slow, fast)))
    contact_times = {}
    replica.hub.on_transfer = lambda workers: contact_times.update(dict.fromkeys(workers, time.monotonic()))

    slow.submit(hessian, request.tag)
    await asyncio.sleep(0.6)
    fast.submit(hessian, request.tag)
    submit_time = time.monotonic()

    await wait_until_async(lambda: len(replica.get_messages(Submission)) == 2)
    assert [item.contributions[0].worker for item in replica.get_messages(Submission)] == ["slow", "fast"]
    assert len(fast.assignments) == 1 and contact_times["fast"] > submit_time + 1
