"""Every relay of a site has stalled connections to the leader, which the worker could reach directly."""

import asyncio

import pytest

from testing.waiting import wait_until_async
from tests.network_faults.harness import build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy


@pytest.mark.parametrize("is_idle", [False, True])
async def test_request_arrives_before_the_heartbeat_timeout_of_the_relays(network, is_idle):
    replica = await network.start_replica()
    upstream = await network.enter_async_context(TcpProxy(replica.url))
    relay_urls = [network.start_relay(name, [upstream.url])[0] for name in ("first", "second")]
    await wait_until_async(lambda: upstream.count_connections() == 4)
    worker = network.start_scripted_worker("w", [replica.url], relay_urls)
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(request := build_request())
    await worker.wait_for_request(request)
    await wait_until_async(lambda: worker.uplink.get_urls() == set(relay_urls))

    if is_idle:
        replica.hub.set_assignment(None)
        await wait_until_async(lambda: worker.uplink.active_link is None)

    upstream.stall_traffic()
    if is_idle:
        replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(request := build_request(2))

    async with asyncio.timeout(5):
        await worker.wait_for_request(request)
    assert worker.uplink.get_urls() == {replica.url, *relay_urls}
