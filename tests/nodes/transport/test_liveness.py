import numpy as np

from detnewton.nodes.transport.channel import Heartbeat
from detnewton.optimizer.task import count_hessian_values
from detnewton.training.retrain.messages import Submission
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy


async def test_silent_worker_is_disconnected_and_reports_again(network):
    replica = await network.start_replica(heartbeat=Heartbeat(0.1, max_silent_intervals=10))
    proxy = await network.enter_async_context(TcpProxy(replica.url))
    replica.hub.set_assignment(build_assignment())
    network.start_scripted_worker("w", [proxy.url])
    await wait_until_async(lambda: replica.messages)

    proxy.stall_traffic()
    await wait_until_async(lambda: ("disconnect", "w") in replica.events)
    proxy.restore_traffic()

    await wait_until_async(lambda: len(replica.messages) >= 2)


async def test_transfer_longer_than_the_heartbeat_timeout_completes(network):
    """4 MB at 1 MB/s takes twice the timeout of 2 s."""
    replica = await network.start_replica(heartbeat=Heartbeat(0.1, max_silent_intervals=20))
    proxy = await network.enter_async_context(TcpProxy(replica.url, bytes_per_second=1e6))
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(request := build_request(dimension=1000, is_pooled=True))
    worker = network.start_scripted_worker("w", [proxy.url])
    await worker.wait_for_request(request)

    worker.submit(np.ones(count_hessian_values(1000)))

    await wait_until_async(lambda: replica.get_messages(Submission))
    assert replica.events == [("connect", "w")]
