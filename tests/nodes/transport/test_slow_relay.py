"""A worker leaves a relay whose transfers are slow, unless its standby relay is no better."""

import asyncio

import pytest

from detnewton.nodes.transport import hub
from detnewton.nodes.transport.receive_budget import ReceiveBudget, compute_size_class
from detnewton.training.retrain.messages import Submission
from detnewton.training.scheduler.messages import Inventory
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy
from tests.nodes.transport.upload_paths import build_hessian

DIMENSION = 1100
"""Its Hessian has 4.8 MB, which takes over 100 s at `SLOW_BYTES_PER_SECOND`."""
SLOW_BYTES_PER_SECOND = 45_000


async def start_site(network, upstream_rates=(None, None), downstream_rates=(None, None), names="w"):
    """Return the replica and the workers. The second worker prefers the second relay."""
    replica, relay_urls = await network.start_replica(), []
    for index, (upstream_rate, downstream_rate) in enumerate(zip(upstream_rates, downstream_rates, strict=True)):
        upstream = await network.enter_async_context(TcpProxy(replica.url, upstream_rate))
        relay_url, _ = network.start_relay(f"relay-{index}", [upstream.url])
        relay_urls.append((await network.enter_async_context(TcpProxy(relay_url, downstream_rate))).url)
        await wait_until_async(lambda proxy=upstream: proxy.count_connections() == 2)
    workers = [
        network.start_scripted_worker(name, [], relay_urls[index:] + relay_urls[:index])
        for index, name in enumerate(names)
    ]
    await wait_until_async(lambda: all(len(worker.uplink.links) == 2 for worker in workers))
    replica.hub.set_assignment(build_assignment())
    await wait_until_async(lambda: len(replica.get_messages(Inventory)) >= len(workers))
    replica.hub.set_request(request := build_request(dimension=DIMENSION, is_pooled=True))
    for index, worker in enumerate(workers):
        replica.hub.send_allocation(build_allocation(worker.worker, [index]))
        await worker.wait_for_request(request)
    return replica, workers


@pytest.mark.parametrize("slow_link", ["upstream_rates", "downstream_rates"])
async def test_worker_leaves_a_slow_relay_and_does_not_return(network, slow_link):
    replica, [worker] = await start_site(network, **{slow_link: (SLOW_BYTES_PER_SECOND, None)})
    worker.submit(build_hessian(DIMENSION))

    await wait_until_async(lambda: worker.uplink.active_link.rank == 1 and worker.request)
    worker.submit(build_hessian(DIMENSION))
    await wait_until_async(lambda: replica.get_messages(Submission))

    replica.hub.set_request(request := build_request(2))
    await worker.wait_for_request(request)
    await asyncio.sleep(4)
    assert worker.uplink.active_link.rank == 1 and len(worker.assignments) == 2


async def test_worker_leaves_a_relay_that_downloads_slowly(network):
    replica, [worker] = await start_site(network, (SLOW_BYTES_PER_SECOND, None))
    blob = bytes(5_000_000)
    replica.hub.set_request(request := build_request(2, reference_blob=blob), blob)
    await worker.wait_for_request(request)
    assert worker.uplink.active_link.rank == 1


async def test_workers_keep_their_relays_if_both_upload_slowly(network):
    _, workers = await start_site(network, (SLOW_BYTES_PER_SECOND,) * 2, names="vw")
    for worker in workers:
        worker.submit(build_hessian(DIMENSION))
        await asyncio.sleep(1)
    await wait_until_async(lambda: all(link.is_slow for worker in workers for link in worker.uplink.links))
    assert [len(worker.assignments) for worker in workers] == [1, 1]


async def test_wait_for_the_receive_budget_is_no_slow_transfer(network, monkeypatch):
    budgets = [budget := ReceiveBudget(1)]
    monkeypatch.setattr(hub, "ReceiveBudget", lambda limit: budgets.pop() if budgets else ReceiveBudget(limit))
    replica, [worker] = await start_site(network)
    with budget.reserve_bytes(1, asyncio.Event(), ("site", compute_size_class(build_hessian(DIMENSION).nbytes))):
        worker.submit(build_hessian(DIMENSION))
        await asyncio.sleep(5)
        assert not replica.get_messages(Submission)
    await wait_until_async(lambda: replica.get_messages(Submission))
    assert not any(link.is_slow for link in worker.uplink.links)
