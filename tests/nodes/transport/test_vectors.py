"""Long vectors reach each node once, by digest."""

import gc
import weakref

import numpy as np
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy

VECTOR_BYTES = 5_000_000
VECTORS = [np.random.default_rng(seed).bytes(VECTOR_BYTES) for seed in range(3)]


def build_id_request(round_number, indices, epoch=1):
    vectors = {compute_digest(VECTORS[index]): VECTORS[index] for index in indices}
    return replace(build_request(round_number, epoch=epoch), vectors=vectors)


async def deliver_request(replica, workers, request):
    """Return the number of vectors that `replica` has sent so far."""
    replica.hub.set_request(request)
    for worker in workers:
        await worker.wait_for_request(request)
        assert worker.request.vectors == request.vectors
    return replica.hub.get_byte_counts()[0] // VECTOR_BYTES


async def test_each_vector_crosses_to_a_site_once_even_after_a_failover(network):
    first, second = await network.start_replica(), await network.start_replica()
    relay_url, _ = network.start_relay("relay", [first.url, second.url])
    workers = [network.start_scripted_worker(name, [], [relay_url]) for name in "ab"]
    first.hub.set_assignment(build_assignment())
    assert await deliver_request(first, workers, build_id_request(1, [0, 1])) == 2
    assert await deliver_request(first, workers, build_id_request(2, [0, 2])) == 3

    workers.append(network.start_scripted_worker("late", [], [relay_url]))
    second.hub.set_assignment(build_assignment(epoch=2))
    assert await deliver_request(second, workers, build_id_request(2, [0, 2], epoch=2)) == 0


async def test_request_that_is_replaced_during_its_transfer_does_not_block_the_next(network):
    replica = await network.start_replica()
    worker = network.start_scripted_worker("a", [replica.url])
    replica.hub.set_assignment(build_assignment())
    await deliver_request(replica, [worker], build_id_request(1, [0]))
    final_request, handle_messages = build_id_request(3, [2]), worker.uplink.handle_messages

    def replace_request(link, messages):
        worker.uplink.handle_messages = handle_messages
        replica.hub.set_request(final_request)
        handle_messages(link, messages)

    worker.uplink.handle_messages = replace_request
    replica.hub.set_request(build_id_request(2, [1]))
    await worker.wait_for_request(final_request)
    assert await deliver_request(replica, [worker], build_id_request(4, [0, 1])) == 4


async def test_worker_fetches_no_vector_of_a_request_that_it_refuses(network):
    replica = await network.start_replica()
    relay_url, _ = network.start_relay("relay", [replica.url])
    options = {"accepts_vectors": lambda byte_count: byte_count <= VECTOR_BYTES}
    worker = network.start_scripted_worker("a", [], [relay_url], **options)
    replica.hub.set_assignment(build_assignment())
    await deliver_request(replica, [worker], replace(build_id_request(1, [0]), vector_byte_count=VECTOR_BYTES))

    replica.hub.set_request(request := replace(build_id_request(2, [0, 1]), vector_byte_count=2 * VECTOR_BYTES))
    await worker.wait_for_request(request)

    assert worker.request.vectors == dict.fromkeys(request.vectors, b"")
    assert not worker.uplink.downloads.vectors


async def test_relay_forwards_chunks_before_it_has_the_vector_and_its_worker_counts_as_blocked(network):
    replica = await network.start_replica()
    proxy = await network.enter_async_context(TcpProxy(replica.url, 100_000))
    worker = network.start_scripted_worker("a", [], [network.start_relay("relay", [proxy.url])[0]])
    blocked_names = []
    replica.hub.on_transfer = blocked_names.extend
    replica.hub.set_assignment(build_assignment())
    vector = bytes(20 * VECTOR_BYTES)  # It takes over 2 minutes on 8 connections.

    replica.hub.set_request(replace(build_request(), vectors={(digest := compute_digest(vector)): vector}))

    vectors = worker.uplink.downloads.vectors
    await wait_until_async(lambda: digest in vectors and vectors[digest].has_chunk.any() and "a" in blocked_names)
    assert worker.request is None and replica.hub.is_sending_vectors("") and not replica.hub.is_sending_vectors("other")


async def test_download_resumes_at_another_relay(network):
    replica = await network.start_replica()
    relay_urls = [network.start_relay(name, [replica.url])[0] for name in ("first", "second")]
    proxy = await network.enter_async_context(TcpProxy(relay_urls[0], 500_000))
    worker = network.start_scripted_worker("a", [], [proxy.url, relay_urls[1]])
    await wait_until_async(lambda: len(worker.uplink.links) == 2)
    channels = [link.channel for link in worker.uplink.links]
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(request := build_id_request(1, [0]))
    await wait_until_async(lambda: sum(channel.received_byte_count for channel in channels) > 0.3 * VECTOR_BYTES)

    proxy.cut_connections()

    await worker.wait_for_request(request)
    assert worker.request.vectors == request.vectors
    assert sum(channel.received_byte_count for channel in channels) < 1.2 * VECTOR_BYTES


async def test_replaced_vector_is_freed_without_a_garbage_collection(network):
    replica = await network.start_replica()
    worker = network.start_scripted_worker("a", [replica.url])
    replica.hub.set_assignment(build_assignment())
    gc.disable()
    network.callback(gc.enable)
    await deliver_request(replica, [worker], build_id_request(1, [0]))
    payload = weakref.ref(*worker.uplink.downloads.vectors.values())

    await deliver_request(replica, [worker], build_id_request(2, [1]))

    await wait_until_async(lambda: payload() is None and not replica.hub.is_sending_vectors(""))
