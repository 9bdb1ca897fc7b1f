"""Every relay of a site has stalled connections to the leader, which the worker could reach directly."""

import asyncio

from tests.network_faults.harness import build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.waiting import wait_until_async


@expect_known_issue("a worker with two connected relays has no direct path over which it could be told of the stall")
async def test_request_arrives_before_the_heartbeat_timeout_of_the_relays(network):
    replica = await network.start_replica()
    upstream = await network.enter_async_context(TcpProxy(replica.url))
    relay_urls = [network.start_relay(name, [upstream.url])[0] for name in ("first", "second")]
    await wait_until_async(lambda: upstream.count_connections() == 4)
    worker = network.start_scripted_worker("w", [replica.url], relay_urls)
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(request := build_request())
    await worker.wait_for_request(request)
    await wait_until_async(lambda: worker.uplink.get_urls() == set(relay_urls))

    upstream.stall_traffic()
    replica.hub.set_request(request := build_request(2))

    await asyncio.sleep(5)
    check_expectation(worker.request and worker.request.tag == request.tag, worker.uplink.get_urls())
