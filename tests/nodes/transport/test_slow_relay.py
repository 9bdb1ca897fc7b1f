"""Workers leave a relay that is far slower than its site's others. A part takes a second path only after a failure."""

import asyncio

import pytest

from detnewton.training.retrain.messages import Acknowledgement, Submission
from detnewton.training.scheduler.messages import Inventory
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy
from tests.nodes.transport.upload_paths import build_hessian

DIMENSION = 1100
"""Its Hessian has 4.8 MB, which takes over 30 s on three connections of `SLOW_BYTES_PER_SECOND`."""
SLOW_BYTES_PER_SECOND = 45_000


async def start_site(network, upstream_rates=(None, None), worker_rate=None):
    """Return the replica, the relays' proxies, worker "w" of relay 0, and its peer.

    With `worker_rate`, the path of "w" to relay 0 has that rate, and the peer uses relay 0 instead of relay 1.
    """
    replica, relay_urls, proxies = await network.start_replica(), [], []
    for index, rate in enumerate(upstream_rates):
        proxies.append(await network.enter_async_context(TcpProxy(replica.url, rate)))
        relay_urls.append(network.start_relay(f"relay-{index}", [proxies[-1].url])[0])
        await wait_until_async(lambda: proxies[-1].count_connections() == 2)
    first_url = (await network.enter_async_context(TcpProxy(relay_urls[0], worker_rate))).url
    workers = [
        network.start_scripted_worker("w", [], [first_url, relay_urls[1]]),
        network.start_scripted_worker("peer", [], relay_urls if worker_rate else relay_urls[::-1]),
    ]
    await wait_until_async(lambda: all(len(worker.uplink.links) == 2 for worker in workers))
    replica.hub.set_assignment(build_assignment())
    await wait_until_async(lambda: len(replica.get_messages(Inventory)) >= len(workers))
    replica.hub.set_request(request := build_request(dimension=DIMENSION, is_pooled=True))
    for index, worker in enumerate(workers):
        replica.hub.send_allocation(build_allocation(worker.worker, [index]))
        await worker.wait_for_request(request)
    await wait_until_async(lambda: all(worker.allocation for worker in workers))
    return replica, proxies, *workers


def list_senders(replica):
    return [item.worker for submission in replica.get_messages(Submission) for item in submission.contributions]


async def repeat_until_delivered(replica, worker):
    """Repeat the offer as a session does."""
    async with asyncio.timeout(60):
        while worker.worker not in list_senders(replica):
            await wait_until_async(lambda: worker.request and worker.allocation)
            worker.submit(build_hessian(DIMENSION), is_repeat=True)
            await asyncio.sleep(0.5)


@pytest.mark.parametrize(
    "slow_link",
    [{"upstream_rates": (SLOW_BYTES_PER_SECOND, None)}, {"worker_rate": SLOW_BYTES_PER_SECOND}],
    ids=["upstream", "downstream"],
)
async def test_worker_leaves_a_slow_relay_and_does_not_return(network, slow_link):
    replica, _, worker, peer = await start_site(network, **slow_link)
    for item in (peer, worker):
        item.submit(build_hessian(DIMENSION))

    await wait_until_async(lambda: worker.uplink.active_link.rank == 1 and worker.request)
    await repeat_until_delivered(replica, worker)
    assert replica.hub.get_byte_counts()[1] < 2.9 * build_hessian(DIMENSION).nbytes

    replica.hub.set_request(request := build_request(2))
    await worker.wait_for_request(request)
    await asyncio.sleep(4)
    assert worker.uplink.active_link.rank == 1 and len(worker.assignments) == 2


@pytest.mark.parametrize(
    "slow_link",
    [{"upstream_rates": (SLOW_BYTES_PER_SECOND, None)}, {"worker_rate": SLOW_BYTES_PER_SECOND}],
    ids=["upstream", "downstream"],
)
async def test_worker_leaves_a_relay_that_downloads_slowly(network, slow_link):
    replica, _, worker, _ = await start_site(network, **slow_link)
    blob = bytes(10_000_000)
    replica.hub.set_request(request := build_request(2, reference_blob=blob), blob)
    await worker.wait_for_request(request)
    assert worker.uplink.active_link.rank == 1


async def test_workers_keep_their_relays_and_repeat_no_bytes_if_both_upload_slowly(network):
    replica, _, *workers = await start_site(network, (SLOW_BYTES_PER_SECOND,) * 2)
    statuses = []
    replica.hub.on_transfer_status = statuses.append
    for worker in workers:
        worker.submit(build_hessian(DIMENSION))
    await wait_until_async(lambda: statuses and len(statuses[-1].in_transit) == 2)
    for count in range(5, 40, 5):
        await wait_until_async(lambda count=count: len(statuses) > count)
        for worker in workers:
            worker.submit(build_hessian(DIMENSION), is_repeat=True)

    assert [len(worker.assignments) for worker in workers] == [1, 1]
    for worker in workers:
        assert sum(link.channel.sent_byte_count for link in worker.uplink.links) < 1.2 * build_hessian(DIMENSION).nbytes


async def test_part_takes_the_standby_relay_once_its_relay_has_stalled_upstream(network):
    replica, proxies, worker, _ = await start_site(network, (SLOW_BYTES_PER_SECOND, None))
    worker.submit(build_hessian(DIMENSION))
    await wait_until_async(lambda: replica.hub._puller.receiver.reserved_byte_count)

    proxies[0].stall_traffic()

    await repeat_until_delivered(replica, worker)
    replica.hub.send_acknowledgement(Acknowledgement(worker="w", tag=worker.request.tag, part_number=1))
    assert replica.hub._puller.receiver.reserved_byte_count == 0


async def test_repeated_offer_of_an_admitted_part_gets_its_acknowledgement_without_a_transfer(network):
    replica, _, worker, _ = await start_site(network)
    worker.submit(build_hessian(DIMENSION))
    await wait_until_async(lambda: replica.get_messages(Submission))
    acknowledgement = Acknowledgement(worker="w", tag=worker.request.tag, part_number=1)
    replica.hub.answers.record_reply(acknowledgement)  # It is lost on its way.

    worker.submit(build_hessian(DIMENSION), is_repeat=True)

    assert (await wait_until_async(lambda: worker.acknowledgements))[0] == acknowledgement
    assert sum(link.channel.sent_byte_count for link in worker.uplink.links) < 1.2 * build_hessian(DIMENSION).nbytes
